# With thousands of closes, `recover` swept nothing for minutes after each block

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_close_that_no_record_explains_is_not_read_again_with_each_block` in `crates/claims/tests/chain/rescues.rs`

**How it showed.** With 8,000 closes and a block every 5 s, nothing was swept in 12 blocks.

**Cause.** Without stores every close stays unexplained. Each was read again at every review, and sweeps give way to such readings, as to possible cheats.

**Fix.** A rescue's history never grows, so it reads a close again only for a changed record, or if it is a cheat, whose rows a bad disk may yet give.
