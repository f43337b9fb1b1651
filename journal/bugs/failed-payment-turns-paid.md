# A forward that timed out on chain turns into "paid" when a retry with the same hash succeeds at the same node

- State: open
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `a_timed_out_forward_stays_failed_whatever_preimage_comes_later` and the test before it in `crates/claims/tests/chain/refunds.rs`

**How it showed.** Paris got `HtlcFailed` and refunded, and the payer revoked. Once another node saved the preimage, Paris got `Preimage` for the timed-out HTLC, and a read showed no failure.

**Cause.** An offered HTLC counts as paid whenever its node holds the preimage. Paris came to hold it through a commitment that was revoked, but still listed.

**Fixed so far.** Another node's saved preimage goes only to a node with the hash in an unrevoked commitment, which mends that scene. The answer still changes if the retry ends at the same node, or elsewhere before the payer has revoked. A preimage that the chain shows is not held back either.

**Left to try.** A final timeout must outrank a later preimage, and yield to an earlier one. After a restart nothing says which came first, so the outcome has to be stored and copied, which changes the disk and the wire.
