# Claims by preimage took turns on one coin, and the last one expired

- State: fixed
- Harm: money
- Found by: the sieges of the fee wallet
- Test: `a_queue_of_claims_has_the_last_coins_split` in `crates/claims/tests/chain/wallet_sieges.rs`

**How it showed.** In 1 of 1,000 sieges, an HTLC expired with over 400,000 sat of surplus. One or two claims confirmed in each block.

**Cause.** The wallet was down to coins that are too small to be split ahead of need. No peer can pin a claim by preimage, so the first one took a whole coin, and left none to split for the others.

**Fix.** While over twice as many reserved claims wait as there are free coins, those that have time wait for a split (`claims/src/plan/holdings.rs`). A short wallet does not pay for that.

**Cost.** One block, and the split's fee.
