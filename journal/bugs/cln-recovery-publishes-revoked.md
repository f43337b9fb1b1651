# After a recovery, the connector had Core Lightning publish a revoked commitment of an unguarded channel

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `test_a_recovery_publishes_no_revoked_commitment_of_an_unguarded_channel` in `testing/faults/tests/test_cln_unguarded.py`

**How it showed.** The backup held a forward from an unguarded channel. The payee claimed it on chain, the payer was given the preimage and went away, and the node recovered from the backup. It then closed the unguarded channel of 5,000,000 sat at the backup's commitment.

**Cause.** The connector ordered a close to claim an HTLC that was paid onward, and gave the node the preimage, with which the node closes by itself. Nothing had shown that channel to be level.

**Fix.** Unless the preimage is from a close that no recovery ordered, both wait until the payer has reestablished the channel, or it is closing anyway.
