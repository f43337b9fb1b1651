# A replica whose broadcasts failed quickly kept its fee coins, and an HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester of the chain logic
- Test: `a_replica_whose_node_fails_leaves_the_only_fee_coin_to_the_others` in `crates/claims/tests/chain/failing_calls.rs`

**How it showed.** One node dropped each broadcast, or rejected it by a policy of its own. Beside four sound nodes, a close got no child in 18 blocks, and 1,000,000 sat expired.

**Cause.** A replica stood aside only for a listed refusal, or for a broadcast that hung.

**Fix.** It stands aside after any broadcast that does not get in, until one does or 15 s have passed (`claims/src/broadcaster/health.rs`). A rejection for a rival does not count, or a pin would disable all five.
Failing each call in each way showed two more ways to the same loss, which count too: a node that says yes to a package and drops it, and look-ups that keep failing.

**Cost.** One more call for each batch of closes. If all five stand aside, each uses every coin, so they collide and try again.

**Left.** A node that falsely names a rival or a missing input is believed.
