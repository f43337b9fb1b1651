# An LDK router forwards a whole burst before it declines, even past what the fee wallet can defend

- State: fixed
- Harm: money
- Found by: the documents' own limits
- Test: `a_burst_is_forwarded_only_as_far_as_the_wallet_covers_it` in `crates/ldk/tests/node/declines.rs`

**How it showed.** At 2,000 sat/vB, with a wallet that covered some of them, all 31 payments of a burst were forwarded.

**Cause.** LDK asks nobody before it forwards, and cannot take an HTLC back. The guard declines for the whole node, once the replicas have measured the need, about twice a second.

**Fix.** The channel handler counts the HTLCs that each `revoke_and_ack` frees, with those that the replicas have yet to measure, and has forwards declined before LDK gets the message (`ldk/src/payments/bursts.rs`).

**Cost.** The whole burst is declined, and all forwards for at least 5 s. Only LDK can open an onion, so payments to the node count too, and a peer can cause such a pause with more HTLCs than the wallet could defend. While HTLCs come in, the guard lists LDK's channels every 400 ms.
