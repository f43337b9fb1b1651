# After an outage the split served only the first channels to freeze

- State: fixed
- Harm: money
- Found by: a tester of earlier testers' leads
- Test: `a_split_is_replaced_when_more_claims_wait_for_it` in `crates/claims/tests/chain/large_coins.rs`, and the two after it

**How it showed.** With one coin and three blocks left, 3 of 16 HTLCs were won. With two blocks left none was, where one could be.

**Cause.** The first plan's split stood until the next block, though more freezes ended just after it. And a claim left the coin to be split for others that no split could save.

**Fix.** A split is replaced when it has too few pieces. A claim in its last block goes first, and leaves a coin only for claims that still have a block to spare. While coins are few, it takes no second one for a premium, and a close leaves its claim's fee in its change.

**Cost.** Each replacement pays the relay increment again.
