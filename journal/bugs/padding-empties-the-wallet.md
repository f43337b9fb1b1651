# Payers that fill their slots after admission can take the fee wallet past its insured rate, and win HTLCs

- State: open
- Harm: money
- Found by: an independent tester of admission
- Test: `an_htlc_that_is_worth_its_padded_close_is_won_though_every_payer_pads` in `crates/claims/tests/chain/insured.rs`

**How it showed.** A wallet of 3,000,000 sat admitted 12 payments of 2,000,000 sat on 12 channels. Each payer then added 49 HTLCs of 400 sat. At 200 sat/vB, 8 were lost, though each was worth its padded close. Without the padding none was.

**Cause.** Admission counts a commitment's outputs as they are. Once they grow, nothing more is admitted, but what was admitted is short. It differs from [padding that outweighs an HTLC](padding-after-the-forward.md), which no wallet mends.

**Left to try.** Counting each channel with an HTLC of ours as if its free slots were filled, up to what its HTLCs could repay. With 50 slots that is 485,000 sat a channel, so the recommended wallet's spare coins would serve about 45 channels with large HTLCs at once. It has not been built.
