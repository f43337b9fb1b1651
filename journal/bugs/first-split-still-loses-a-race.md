# With one fee coin and three blocks left after an outage, the first close to freeze took the whole coin

- State: fixed
- Harm: money
- Found by: a rerun of a tester's reproduction
- Test: `the_first_close_leaves_the_only_coin_to_be_split_for_those_that_have_yet_to_freeze` in `crates/claims/tests/chain/last_blocks.rs`, and the three after it

**How it showed.** The scene of [the first split](first-split-misses-late-closes.md) won 1 of 16 HTLCs on a busy machine. With two blocks left, one coin could win none.

**Cause.** Coins were dealt among the claims that existed. Freezes end one by one, so the first close saw nobody to leave its coin to. Likewise a split took the change of a close in the moment before its HTLCs had their claim.

**Fix.** In an HTLC's last three blocks, [the deal](../last-blocks.md) counts it from its obligation, whether or not it has a claim yet.

**Cost.** An HTLC whose channel cannot close keeps coins from others for those blocks.
