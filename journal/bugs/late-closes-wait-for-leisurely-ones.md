# A close that was one block late lost its coin to closes that had 144 blocks

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `late_closes_get_coins_before_leisurely_ones` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** With four coins, four of eight urgent closes confirmed in block 17, after 60 leisurely ones. No release has it.

**Cause.** The fix for `idle-closes-take-an-htlcs-coins` put a late close without HTLCs behind every other claim.

**Fix.** It goes just behind the last claim with an HTLC that is due within 18 blocks, and keeps its place if there is none (`claims/src/broadcaster/plan.rs`).
