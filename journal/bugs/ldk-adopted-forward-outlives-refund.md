# After a long cut, an LDK router sent a waiting forward over an adopted channel, although the payer had taken its HTLC back

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `an_offer_that_has_expired_meanwhile_is_not_sent_over_an_adopted_channel` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** The forward's commit waited out the cut, and the router's Bitcoin node returned late. The payer was refunded on chain, and the payee then collected 900,000 sat.

**Cause.** [Only the writer withheld signatures](waiting-forward-outlives-its-refund.md), and the node signs an adopted channel's itself.

**Fix.** The handler applies the writer's rule to each offer on an adopted channel. It holds the message, and what follows on that channel. Refusing in the signer would have needed LDK's retries, which can overtake a monitor's write.
The test then still failed 2 times in 10. A replica that had reconnected counted with its height from before the outage, until its first pong. It now counts for none.

**Cost.** After an outage such forwards [wait until the cluster has a height](ldk-adopted-forward-hangs.md).
