# A rise in fees during a split ahead of need raised the alarm for claims that are not worth their fee

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `a_replica_whose_own_share_is_spent_asks_for_no_coins_while_others_have_some` in `crates/claims/tests/chain/alarms.rs`

**How it showed.** "1 claims are not worth the going fee rate", for 0 sat.

**Cause.** Such a split may pay twice the rate at which it was planned, and counted as a claim beyond that.

**Fix.** Only a split that claims wait for counts. The other is planned again after the next block.
