# An LDK node forwarded from guarded channels onto an adopted one without limit, though the fee wallet could not claim the incoming HTLCs

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `forwards_onto_an_adopted_channel_count_against_the_wallet` in `crates/ldk/tests/node/declines.rs`

**How it showed.** At 50 sat/vB, with 500,000 sat in the wallet, the node forwarded 150 payments of 100,000 sat. The payer fell silent, the payee claimed, and all 150 went back to the payer.

**Cause.** The guard stopped counting an incoming HTLC once any channel had a saved offer with its hash, since the replicas then count that offer. But they never see an adopted channel.

**Fix.** An HTLC on a guarded channel is counted by the guard until a guarded channel offers it onward, or it is failed or claimed.
