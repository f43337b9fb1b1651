# A replica that has caught up sets no deadline for an HTLC whose preimage it holds

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records under load
- Test: `a_replica_that_has_caught_up_closes_for_every_part_of_a_payment` and the two tests after it in `crates/claims/tests/chain/payers.rs`

**How it showed.** One replica was down for 4 s while five payments came in, each in two parts on two channels. Later it alone saw the chain. It closed one channel of each pair, and the payers took back 10,000,000 sat on the others.

**Cause.** An HTLC that comes after its preimage sets no deadline. The replica judged that by the order in which records reached it, but copies come in any order. It could also miss a whole forward, which is what makes such an HTLC count.

**Fix.** An HTLC is late only if the replica is sure to have held every HTLC that was saved before the preimage: it has caught up to the moment when it learned the preimage, or has copied nothing since it was last caught up. The history that comes with a copy shows the forwards that it missed.

**Cost.** A replica that misses both a preimage and a late HTLC cannot tell their order, and counts the HTLC, as one that has restarted does. A payer who then refuses to have it failed gets the channel closed.
