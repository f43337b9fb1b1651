# While fewer than three replicas are trusted, a closing channel does not tell of another channel's preimage

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_closing_channel_tells_another_channels_preimage_while_no_majority_is_trusted` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** With four machines back from a blackout, only one of a payment's two parts was told as paid. No release had this bug.

**Cause.** A replica [first catches up](../outcomes.md), in case it has missed a failure. Only trusted peers counted for that.

**Fix.** Any two peers count.

Since [the chain decides an output](../outcomes.md#the-chain-decides-an-output), another channel's preimage is told only for an HTLC that the close lacks, and waits for no catch-up. The test has such HTLCs now.
