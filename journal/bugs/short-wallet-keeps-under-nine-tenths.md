# A short fee wallet can win a fifth less than the best choice of claims would

- State: open
- Harm: money
- Found by: the developers
- Test: `a_short_wallet_keeps_95_percent_of_the_optimum_under_flat_fees` in `crates/claims/tests/chain/optimum.rs`

**How it showed.** Of 39 drawn scenes under flat fees, four keep under the promised 90% of the exact optimum, and the worst 81%. The mean is 96%.

**Cause.** Not traced for each scene. The ledger chooses greedily, and margins and splits take fees that the optimum does not pay.

**Tried.** [Trying the dearest channels first](short-wallet-drops-the-dearest-htlc.md). The worst scene was at 61% before.
