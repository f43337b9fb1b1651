# An LDK node never heard of a small payment whose HTLC the cluster had left unclaimed

- State: fixed
- Harm: minor
- Found by: a tester of the LDK router
- Test: `the_node_hears_of_an_htlc_that_is_left_unclaimed` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** 300 blocks after its expiry, a payment of 400 sat was pending with no event or notice.

**Cause.** The guard dropped `HtlcUnclaimed`.

**Fix.** It passes that on as an `Alarm` with the hash and the amount at risk. A new kind of `Notice` would break programs that match them all. LDK still lists the payment, which the peer can still claim.
