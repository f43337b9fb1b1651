# A short fee wallet can win a fifth less than the best choice of claims would

- State: open
- Harm: money
- Found by: the developers
- Test: `a_short_wallet_keeps_95_percent_of_the_optimum_under_flat_fees` in `crates/claims/tests/chain/optimum.rs`

**How it showed.** Of 39 drawn scenes under flat fees, four keep under the promised 90% of the exact optimum, and the worst 81%. The mean is 96%.

**Cause.** The ledger chooses greedily, and margins and splits take fees that the optimum does not pay. Those four wallets pay for only one to three channels. In the worst, four transactions leave 14,000 sat, which is too little for a claim of 2,145,139 sat on a channel that is closed already.

**Tried.** [Trying the dearest channels first](short-wallet-drops-the-dearest-htlc.md). The worst scene was at 61% before.

**Left to try.** An exact choice when the wallet pays for only a few channels.
