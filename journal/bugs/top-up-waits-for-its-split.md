# Where blocks did not tell their rates, claims waited for the split of a one-coin top-up until the HTLC was lost

- State: fixed
- Harm: money
- Found by: a developer, while writing a test for a mutant
- Test: `a_split_that_a_claim_waits_for_doubles_its_bid` in `crates/claims/tests/chain/splits.rs`

**How it showed.** The nodes gave no block statistics. They estimated 10 sat/vB, and blocks asked 14. The wallet got one coin of 5,000,000 sat 8 to 14 blocks before an HTLC of as much expired, and the HTLC was lost.

**Cause.** Every split climbed as if it had 144 blocks, from 10 to 12 sat/vB in six. And once it counted as stuck, no claim counted as waiting for it, though none had got its coin.

**Fix.** A split that a claim waits for doubles with each block that leaves it out, up to four times the going rate. A claim with money at risk waits until it has a coin.

**Tried.** Climbing as a claim does in its last block took the split's whole budget at once, 109,397 sat where 14,457 did.

**Cost.** Such a split pays more after a miner has ignored it.
