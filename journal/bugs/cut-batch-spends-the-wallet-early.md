# A batch that is cut to a short fee wallet spends it at once, so its smallest HTLCs are lost even if fees then fall

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_short_wallet_claims_every_htlc_once_fees_have_fallen_far_enough` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and a silent payer owed 50 HTLCs. Blocks asked 50 sat/vB, and 35 from 12 blocks before the expiry. The wallet paid for 41 at the higher rate, and the peer took nine of 270,000 sat. The whole batch would have confirmed at the lower rate.

**Cause.** [The cut](short-wallet-claims-none-of-a-batch.md) brought this in. It goes out as soon as the close confirms, at whatever blocks ask then.

**Why the cut stays.** Without it, all 50 are lost unless fees fall. With it, the loss is limited to the smallest HTLCs, and a top-up saves those too.

**Tried.** [Keeping the dearest](cut-batch-drops-the-largest.md) lowered the loss from 7,160,000 to 2,430,000 sat. Waiting before the cut was not tried. It would use up the blocks that the claim needs against a rise or a pin.

**Left to try.** Delaying the cut while the expiry is far, and measuring what that loses on a rise. The test also asserts that [the ledger](../fee-wallet-ledger.md) claims at least 90% of what the wallet could pay for at the first rate.
