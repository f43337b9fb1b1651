# If the only node that takes transactions has a high floor, no penalty is sent

- State: fixed
- Harm: late penalty
- Found by: an independent tester of the fixes to fees
- Test: `the_only_node_that_takes_transactions_gets_its_floor_for_a_claim_that_cannot_wait` in `crates/claims/tests/chain/rates.rs`

**How it showed.** Four nodes refused broadcasts, and a past burst had left the fifth's floor at 400 sat/vB. Its replica bid the going rate of 2, which its node refused.

**Cause.** A replica with a wild floor left its claims to the others, whether or not any of them could send (`claims/src/plan/market.rs`).

**Fix.** Once no other replica has been able to send for 10 s, a claim that cannot wait pays that floor, within its budget. The others still wait. A refusal counts for 15 s: a tester showed that one from long ago had a wild floor paid at once.
