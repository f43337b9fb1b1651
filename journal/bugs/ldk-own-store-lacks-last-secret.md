# An LDK node's own store lacked its last secret, so after a rollback its force close published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester of the LDK router
- Test: `the_last_secret_of_a_received_payment_stops_the_cluster` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** The machines went back to images that were one commitment old. The node started on its current store and closed. The peer, which owned 3,900,000 sat, took 9,996,977.

**Cause.** A secret reached the record only with the next write, and none follows when our revocation ends an exchange.

**Fix.** The signer writes each secret before LDK gets it, in either kind of store.

**Cost.** One more write for each commitment of ours. In the cluster's store it joins a commit, and nothing waits for it.
