# After a plain blackout, `status` could ask for `attest` for a quarter of a second

- State: fixed
- Harm: minor
- Found by: the simulator
- Test: `puts_that_land_after_the_next_process_has_read_call_for_no_operator` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** In one of 8,000 storms, 61001325 at commit 9b197bac, as "a plain blackout needs no operator". The power went 9 ms after the cluster's birth, with all five first marks on their way.

**Cause.** A put of the last run landed after the new run had read the mark, so the claim failed its condition. Any failure counted as a bucket that is away, although the next try succeeds.

**Fix.** A store that only lacks its claim asks for `attest` from the second failure in a row.
