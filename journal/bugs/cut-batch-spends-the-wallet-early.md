# A batch that is cut to a short fee wallet spends it at once, so its smallest HTLCs are lost even if fees then fall

- State: limit
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_short_wallet_does_not_wait_for_fees_to_fall_and_loses_only_what_it_could_not_pay_for` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and a silent payer owed 50 HTLCs. Blocks asked 50 sat/vB, and 35 from 12 blocks before the expiry. The wallet paid for 41 at the higher rate, and the peer took nine of 270,000 sat. The whole batch would have confirmed at the lower rate.

**Cause.** [The cut](short-wallet-claims-none-of-a-batch.md) brought this in. It goes out as soon as the close confirms, at whatever blocks ask then.

**Why the cut stays.** Without it, all 50 are lost unless fees fall. With it, the loss is limited to the smallest HTLCs, and a top-up saves those too.

**Tried.** [Keeping the dearest](cut-batch-drops-the-largest.md) lowered the loss from 7,160,000 to 2,430,000 sat. Waiting before the cut was not tried. It would use up the blocks that the claim needs against a rise or a pin.

**Why it is a limit.** Falling and rising fees look alike beforehand, and waiting loses more on a rise. The test asserts that [the ledger](../fee-wallet-ledger.md) claims at least 90% of what the wallet could pay for at the first rate.
