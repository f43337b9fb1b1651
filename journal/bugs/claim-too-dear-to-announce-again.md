# A claim that has spent its budget cannot be announced again to a miner that has dropped it

- State: limit
- Harm: money
- Found by: the simulator's sieges
- Test: `a_claim_is_announced_again_until_it_pays_nearly_all_that_it_takes` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** Sieges failed on it until 6724ea2 stopped counting such blocks, and the restored rule meets it in about one of 20,000. In the test a timeout pays 57,380 sat of an HTLC of 60,000, fees fall, and the peer evicts it at the miner ten times. It then stays out.

**Cause.** Nodes do not announce the same bytes twice, and take other bytes only for a higher fee. A claim that pays nearly all it claims has no room for that.

**Tried.** Each bid holds back room for announcements, also when it has [borrowed](borrowed-budget-leaves-no-room.md), and a batch is [divided while a part can still replace it](small-htlcs-divided-too-late.md). No fix is complete: each announcement raises the fee, so enough evictions take it past the HTLC's value, and the claim would then pay more than it saves. What is lost is the part of the HTLC that the fee had left.

**Bound.** By then the claim pays over nine tenths of the HTLC.
