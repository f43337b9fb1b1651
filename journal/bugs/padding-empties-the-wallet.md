# Payers that fill their slots after admission took the fee wallet past its insured rate, and won HTLCs

- State: fixed
- Harm: money
- Found by: an independent tester of admission
- Test: `an_htlc_that_is_worth_its_padded_close_is_won_though_every_payer_pads` in `crates/claims/tests/chain/insured.rs`

**How it showed.** A wallet of 3,000,000 sat admitted 12 payments of 2,000,000 sat on 12 channels. Each payer then added 49 HTLCs of 400 sat. At 200 sat/vB, 8 were lost, though each was worth its padded close. Without the padding none was.

**Cause.** Admission counted a commitment's outputs as they were. Once they grew, nothing more was admitted, but what had been was short. It differs from [padding that outweighs an HTLC](padding-after-the-forward.md), which no wallet mends.

**Fix.** A channel counts as if its free slots were filled, up to what its HTLCs hold (`Prices::padded_sat`). The replicas' measure, the writer's bookings, the recommended reserve and `status` all go by that.

**Cost.** Up to 537,500 sat for a channel with 50 slots, and 5,200,000 for one without limits. [The journal](../insured-rate.md#free-slots) has the forwards that this declines.
