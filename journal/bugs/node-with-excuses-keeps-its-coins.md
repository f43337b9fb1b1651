# A Bitcoin node that falsely named a rival or a missing input kept its replica's fee coins from the others

- State: fixed
- Harm: money
- Found by: a review
- Test: `with_blocks_to_spare_the_only_fee_coin_is_not_kept_by_a_node_that_makes_excuses` in `crates/claims/tests/chain/failing_calls.rs`, and the one before it

**How it showed.** One node answered every broadcast with "insufficient fee", "mempool min fee not met" or "missing inputs". Its replica had the only coin, so a close was late and an HTLC of 900,000 sat expired.

**Cause.** Such answers count as no failure, or a peer's pin would disable all five replicas. The others stepped in, but had no coin.

**Fix.** A replica whose claim has lacked coins for 1.5 s borrows the free coins of those that have sent nothing for as long. A busy replica keeps its own.

**Cost.** Such a claim goes out some seconds later than a sound payer would have sent it.
