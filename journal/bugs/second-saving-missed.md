# A replica that was away sets no deadline for a second payment to a known hash

- State: open
- Harm: money
- Found by: a reading of the code
- Test: `a_replica_that_missed_the_second_saving_of_a_preimage_closes_for_its_htlc` in `crates/claims/tests/chain/payers.rs`

**How it showed.** An HTLC arrives with a hash whose preimage is saved already, and the node accepts it as a payment by saving that preimage again, while one replica is away. The payer stays offline. If that replica is later the only one that sees the chain, the channel is not closed and the payer takes the HTLC back. A forward is safe if its outgoing HTLC is in a commitment that the cluster holds.

**Cause.** Saving a preimage again changes no record, so there is nothing for that replica to copy. The three or more that heard it do set the deadline.

**Tried.** Nothing yet. A replica could ask its peers, shortly before such an HTLC would fall due, whether any of them counts it. Storing which HTLCs count would also mend `twins-after-restart`, and takes a new kind of fact.
