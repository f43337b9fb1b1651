# A forward that timed out on chain turns into "paid" when a retry with the same hash succeeds at the same node

- State: fixed
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `a_timed_out_forward_stays_failed_whatever_preimage_comes_later`, the test before it and the three after it in `crates/claims/tests/chain/refunds.rs`

**How it showed.** Paris got `HtlcFailed` and refunded, and the payer revoked. Once another node saved the preimage, Paris got `Preimage` for the timed-out HTLC, and a read showed no failure.

**Cause.** An offered HTLC counts as paid whenever its node holds the preimage. Paris came to hold it through a commitment that was revoked, but still listed.

**Fix.** A replica [stores each failure](../outcomes.md) that it tells, and the tombstone keeps it. An HTLC that we took back on chain stays failed, wherever its hash is paid later.

**Cost.** A preimage from another channel is told on a closing one about 0.1 s later. Each failure takes 38 bytes of its tombstone.
