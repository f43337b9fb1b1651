# A replica that was away sets no deadline for a second payment to a known hash

- State: fixed
- Harm: money
- Found by: a reading of the code
- Test: `a_replica_that_missed_the_second_saving_of_a_preimage_closes_for_its_htlc` in `crates/claims/tests/chain/payers.rs`

**How it showed.** An HTLC arrives with a hash whose preimage is saved already, and the node accepts it as a payment by saving that preimage again, while one replica is away. The payer stays offline. If that replica is later the only one that sees the chain, the channel is not closed and the payer takes the HTLC back. A forward is safe if its outgoing HTLC is in a commitment that the cluster holds.

**Cause.** Saving a preimage again changes no record, so there is nothing for that replica to copy. The three or more that heard it do set the deadline.

**Fix.** A replica with a late HTLC near its deadline asks the others' watchers what they make of it (`claims/src/tracker/expiries/lateness.rs`). It counts the HTLC if one of them does, unless three call it late. Any three include one that heard the second saving.
Storing the second saving was weighed. It takes a new kind of fact, which a replica of 0.3.0 could not copy during an upgrade.

**Cost.** 16 bytes for each such HTLC, four times a second, between each pair of replicas. Replicas of 0.3.0 give no opinion, and are judged as before.
