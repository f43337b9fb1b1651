# With no height, an LDK router sent a waiting forward from an adopted channel, although the payer had taken its HTLC back

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_forward_from_an_adopted_channel_waits_for_a_height` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** A forward onto a guarded channel waited out a long cut, and the payer was refunded on chain. The router's Bitcoin node returned late, and no replica had a height. The payee then collected 900,000 sat.

**Cause.** With no height the writer [takes an offer for the node's own payment](own-payment-waits-for-a-height.md) if no guarded channel has received its hash. The handler, which can ask LDK, judged only offers on adopted channels.

**Fix.** The handler [judges the offers](ldk-adopted-forward-outlives-refund.md) on every channel. Holding them only while there is no height would not do: the first height may be the one that shows the offer to be stale, and the writer has signed by then.
The first height wakes the node's loop. A forced close does not wait.

**Cost.** Such a forward holds its onward channel until there is a height, as one from a guarded channel does. Each batch of messages with an offer takes two more locks. With no height, each offer also lists LDK's payments and channels.

The guess at an own payment has since given way to [the age of the last height](../heights.md), so a forward waits only if it may be stale.
