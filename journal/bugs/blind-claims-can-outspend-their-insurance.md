# If no node says what blocks took and the estimates are stale, a full fee wallet can still lose HTLCs at the insured rate

- State: open
- Harm: money
- Found by: a test
- Test: `even_if_it_divides_a_batch_or_meets_the_last_two_blocks` in `crates/claims/tests/chain/insured.rs`

**How it shows.** In [the blind sieges](blind-climbs-lose-insured-htlcs.md), 2 of 128 fresh seeds lose HTLCs. In both, admission had filled the wallet, and fees rose from 2 to exactly the insured 200 sat/vB.

**Cause.** The bids now go by the insured rate, but the ledger and the batches still go by the estimate.

- Seed 2096: after three missed blocks the batches are divided, as if pinned. Each HTLC then pays for 274 vB, where admission counted 166, and the last three find no coins.
- Seed 2009: an outage leaves two blocks. The closes and claims bid 206 sat/vB, but pay up to 300. By reading, `deal_last_coins` adds up to half as a margin, out of a surplus that is counted at the estimate. Two later HTLCs find no coins.

**Next.** While blocks tell nothing, the surplus should leave out the HTLCs' insurance. A short wallet could divide no batch before a block has left out the insured rate, but by then a half may be unable to replace the whole, so a real pin would hold longer.

**Until it is mended,** let every replica's Bitcoin node answer `getblockstats`.
