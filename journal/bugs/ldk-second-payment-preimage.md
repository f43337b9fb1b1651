# A second payment with the same hash, which an LDK node had claimed, set no deadline in the cluster

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK node
- Test: `a_second_payment_with_a_saved_hash_is_collected_while_the_node_is_off` in `crates/ldk/tests/node/preimages.rs`

**How it showed.** The second HTLC crossed the fulfil of the first. The node claimed its 3,000,000 sat while the payer was away, and then stopped. The HTLC expired on an open channel.

**Cause.** The guard sent a preimage to each channel only once while the hash was there. An HTLC that comes after its preimage counts only once that is saved again.

**Fix.** `save_preimage` always sends it, and so does a claim of a payment that may have gone out over an adopted channel.
