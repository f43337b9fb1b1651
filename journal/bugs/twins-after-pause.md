# A payer's twins close a channel after a replica has copied the first forward

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for catching up
- Test: `a_replica_that_has_copied_the_first_forward_still_knows_a_late_htlc` in `crates/claims/tests/chain/payers.rs`

**How it showed.** One replica was paused while a payment was forwarded and settled, and caught up. The payer then sent HTLCs with that hash, which the node failed at once, and after 2 blocks the channel was force-closed. It came with the fix of `caught-up-replica-never-closes`, and was in no release.

**Cause.** A forward that a copy showed was taken for a second one, after which no HTLC with its hash was late for as long as the preimage was held.

**Fix.** Such a forward makes HTLCs count only until the replica has caught up to that moment, since its incoming HTLC was saved before it.
