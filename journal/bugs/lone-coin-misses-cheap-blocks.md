# With one fee coin, a priced-out close offers nothing, misses a cheap block, and its HTLC is lost

- State: open
- Harm: money
- Found by: a tester of the fixes to the fee wallet
- Test: `faults/tests/open/test_lone_coin_misses_cheap_blocks.py`

**How it showed.** The HTLC of 90,000 sat expired, and 28,314 sat went on a split that nothing used, 2 of 2. 0.5.0 wins it for about 71,000 sat, and so does this build with the same sum in three coins. It takes plain use: a wallet of one coin, two channels, 150 sat/vB and one cheap block.

**Cause.** The code in crates/claims/src/plan/holdings.rs (f6e5d90d): a `Hopeless` claim may hold half of the wallet, which the only coin exceeds, and gets no split. So no child waits in the mempool. The cheap block then gives it a reservation, but the cap of half (broadcaster/plan.rs) makes it wait for a split at the full rate, after which it is priced out again.

**Left to try.** Let a priced-out claim with HTLCs hold the coin while nothing else is reserved, or split the wallet's only coin ahead of need.

Release 0.5.0 wins this HTLC. The same scene on the virtual clock did not show the loss.
