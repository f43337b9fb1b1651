# `recover` and salvaging replicas ignored a preimage on a channel that no record has

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_preimage_is_found_on_a_channel_that_no_record_has` in `crates/claims/tests/chain/rescues.rs`

**How it showed.** Only in the test. The store had the payer's HTLC and lacked the onward channel, whose peer showed the preimage in a block.

**Cause.** Only the outputs of known closes were watched. Following our balance to its close would not do, since a close may have none.

**Fix.** While nothing can be saved and a received HTLC on a close lacks its preimage, whole blocks are searched, from the tip back to 2,016 before that close. What they show only defends received HTLCs.

**Cost.** Up to 2,016 old blocks are read once in a run, also by a sound cluster that has such an HTLC during an outage.
