# In rare simulated runs a claim was late, or a penalty paid a little over its budget

- State: fixed
- Harm: money
- Found by: the simulator's seeds and sieges
- Test: `a_penalty_that_a_passing_bluff_refused_pays_no_more_for_that` in `crates/claims/tests/chain/resending/narrow_spots.rs`, and those of the entries below

**How it showed.** Eight seeds failed. Every change shifts what a seed does, so each was replayed at its own commit.

**Cause.** By their logs:

| seed | at | cause |
| --- | --- | --- |
| 21251711, 21863917 | 39e76ce | [an HTLC waited three blocks for each rise](htlc-waits-for-each-rise.md) |
| 21949245 | 39e76ce | [closes took the only coin from its split](closes-take-coin-from-split.md) |
| siege 23033215 | 39e76ce | [a passing bluff raised a penalty](passing-bluff-raises-penalty.md) |
| siege 23080841 | 39e76ce | [a claim took a coin that the miner saw spent](coin-held-at-miners.md) |
| 24002099 | 4e86476 | [a limit left out further coins](limit-omits-further-coins.md). That fix alone makes the seed pass |
| siege 310029410 | 4e86476 | [a blind bid climbed from the floor](blind-bid-climbs-from-floor.md) |
| siege 310024573 | 4e86476 | [a dear block set the penalties' fee](dear-block-raises-penalties.md), which is open |

**Fix.** Each cause has its own entry and a directed test.
