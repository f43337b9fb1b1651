# Three replicas outvote the two that know that a late HTLC is owed, and it is lost

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_replica_that_hears_the_second_saving_before_its_htlc_does_not_call_that_late` in `crates/claims/tests/chain/payers.rs`

**How it showed.** One replica missed the update with a second payment to a known hash, and two others missed the second saving of its preimage. Nothing closed, and 2,000,000 sat reached their expiry. It came with [the replicas' comparing](second-saving-missed.md), and no release has it.

**Cause.** That fix relied on each of the three that hear the saving to count the HTLC. One that heard it first and copied the HTLC afterwards called it late, if an earlier HTLC with the hash was still on the channel.

**Fix.** Every saving of a preimage counts as learning it anew. An HTLC that is copied before the replica has caught up with that moment is not late.
