# A replica whose node refused `getmempoolentry` kept its fee coins, and an HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester who followed up others' leads
- Test: `a_replica_whose_node_fails_leaves_the_only_fee_coin_to_the_others` in `crates/claims/tests/chain/failing_calls.rs`

**How it showed.** Nobody paid for a peer's cheap commitment in 18 blocks, beside four sound nodes.

**Cause.** Only a broadcast could show that a replica was unable to send, and this one never got that far.

**Fix.** Reading the mempool is [judged as broadcasts are](failing-broadcasts-keep-coins.md), whether it fails or hangs.

**Cost.** None.
