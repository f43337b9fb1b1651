# `init` promised 250 pending forwards to a wallet that admitted 130

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `the_recommended_wallet_admits_the_forwards_that_init_names` in `crates/claims/tests/chain/room.rs`

**How it showed.** The wallet for 50 channels declined forwards of 100,000 sat after 130.

**Cause.** The figure was a constant from before the insured rate.

**Fix.** `init` names the number of the dearest forwards that fit, by admission's own prices.
