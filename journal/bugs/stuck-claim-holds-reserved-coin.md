# A claim that could not confirm held the coin that another needed, and that HTLC was lost

- State: fixed
- Harm: money
- Found by: the judge of a short wallet's optimum, and the sieges of a short wallet
- Test: `a_climb_against_a_hidden_pin_leaves_free_the_coins_that_others_have_reserved` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** A claim on 13,000 sat that was not worth its fee held the wallet's one large coin. A batch on 11,800,000 sat got only a worn one, and was lost. Likewise, a climb against a hidden pin took every coin, although it paid only the surplus.

**Cause.** The plan counted coins by their worth, whoever held them. A transaction holds up its coins' change too.

**Fix.** Such a claim gives its coins up to one that can confirm, and [holds no coin that another has reserved](pins-hold-every-coin.md).
