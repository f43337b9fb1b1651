# In their last block, HTLCs of unequal size need a fee coin each, so one is lost though the only coin could pay for both

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `the_only_coin_pays_for_two_last_htlcs_of_any_sizes` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** An outage left two blocks to HTLCs of 400,000 and 100,000 sat on one channel. The smaller expired, with 70,000 sat of the one coin's 600,000 spent.

**Cause.** Batches keep sizes apart even in the last block. [The rehearsal](../last-blocks.md) can divide one, and never joins two.

**Fix.** A channel's claims by preimage share a transaction whatever their sizes. Sizes were kept apart so that a pin on a small HTLC could not spend a large one's budget, and no peer can pin these before their expiry. After it they go by size again, and a batch that is attacked is divided.

**Cost.** In a wallet that is too short for its HTLCs, a larger batch can take coins that another channel needed. [The trials](../insured-rate.md) have three such scenes in sixty.
