# A claim takes a fee coin that miners still see spent by an expired claim of ours

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_claim_does_not_take_a_coin_that_miners_may_see_spent` in `crates/claims/tests/chain/resending.rs`

**How it showed.** The miner refused the new claim, which our nodes had accepted.

**Cause.** A coin was free again as soon as our nodes had dropped its spender.

**Fix.** A coin that has been offered comes after any other of half its size.
