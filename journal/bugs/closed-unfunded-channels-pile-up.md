# Unfunded channels escape their limit once they are closed, and are never pruned if we have a balance in them

- State: fixed
- Harm: stops
- Found by: the documents, which admit it
- Test: `channels_that_were_never_funded_count_towards_the_limit_after_they_are_closed` in `crates/claims/tests/chain/fundings.rs`, and `closed_channels_that_were_never_funded_cost_no_broadcasts_and_a_late_funding_is_still_found` there

**How it showed.** 30,000 of them cost each replica 6 s of CPU for each block.

**Cause.** Only open channels count towards `max_unfunded_channels` (`claims/src/tracker/funding.rs`). A closed one is kept because its funding may still confirm.

**Fix.** A closed channel counts until it has lacked its funding for 2,016 blocks, as one that is left open does, and never for over that long past its deadline. A first fix left out every close that the cluster had forced, and a tester got round the limit with cooperative closes. So closing is no way round the limit, and no peer fills it for good. Once its promised funding has been missing for 6 blocks, a closed channel has no claim, and 128 such channels are looked up for each block, in turn.

**Cost.** Closing a peer's unfunded channels no longer makes room at once: raise `max_unfunded_channels` instead. The record of one with a balance of ours is still kept, since its funding may come.
