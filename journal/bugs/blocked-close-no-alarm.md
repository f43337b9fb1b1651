# A close that is kept out of the mempool from the start raises no alarm

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `a_close_that_a_pin_keeps_out_from_the_start_raises_its_alarm_when_it_is_late` in `crates/claims/tests/chain/mempool.rs`

**How it showed.** A peer pinned a commitment with no anchor of ours beyond our budget. Ours was 12 blocks past its deadline when an HTLC of 150,000 sat expired, and no replica said so.

**Cause.** The alarm needed a missed block, and only a claim that had been in the mempool could miss one.

**Fix.** A claim that was blocked when the last block came is late at its deadline too. Its bids are as before.
