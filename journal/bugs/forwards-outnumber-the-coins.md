# A coin that is too small to split backed more forwards than it could claim in time

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `one_coin_backs_one_forward_until_its_split_has_confirmed` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** Four coins of 720,000 sat admitted 50 forwards, each from its own channel. The node died, and 36 were lost with 2,492,250 sat left in the wallet. Release 0.3.0 loses some too.

**Cause.** Forwards were admitted by the wallet's sum. A coin pays for one transaction a block, a forward takes two, and a coin under 750,000 sat is never split.

**Fix.** Such a coin counts for at most 250,000 sat, which backs about four forwards of different channels (`claims/src/resolver/wallet.rs`).

**Cost.** A wallet of such coins admits as little as a third of the forwards that it did.

**Since.** [Coins follow obligations](../insured-rate.md), so such a coin is split too, and counts in full.
