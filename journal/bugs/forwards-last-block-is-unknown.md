# A forward's last block was spent on splitting the only coin

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_timeout_in_its_last_block_waits_for_no_split` in `crates/claims/tests/chain/last_forwards.rs`

**How it showed.** An outage left a forward of 2,000,000 sat two blocks, with one coin of 250,000 sat. The close took the first, and a split of its change the second, so the forward was lost. 0.5.0 lost it too.

**Cause.** A timeout was due no sooner than six blocks after its commitment, so it seemed able to wait for a split.

**Fix.** It is due by [its last block](last-timeout-ignores-the-blocks.md), and its spare blocks are counted from that.

**Cost.** In its last two blocks a timeout may hold a whole coin, which a pin then holds up. So may one whose last block has passed, as a late received HTLC does.
