# A withdrawal that only miners still held pinned our closes

- State: fixed
- Harm: money
- Found by: a tester of public reports of faults
- Test: `claims_keep_off_the_coins_of_a_withdrawal_that_only_miners_hold` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** A spike drove a withdrawal of 1,400 coins out of our nodes. Five HTLCs expired beside 100 unspent coins.

**Cause.** Its coins counted as free again, and claims took those first. At the miners each would have had to outbid the whole withdrawal.

**Fix.** In a wallet large enough for a withdrawal, claims take coins in the order in which a withdrawal keeps them. That needs no memory, so it outlasts restarts. Coins that were seen to leave also come last, and back no forward, for the two weeks that a mempool keeps a transaction.

**Cost.** A climb in such a wallet may need a second coin, where it began with a larger one.
