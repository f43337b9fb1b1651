# For a while before any release, each restart of a replica raised a waiting close's fee by a fifth

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `restarts_with_slow_scans_raise_no_fee` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** A close with an HTLC at stake paid 27,367 sat. After a rolling restart with no block it paid up to 53,808.

**Cause.** A replica that starts [reads a claim's misses from its fee](restart-forgets-climb.md). Until it had scanned the wallet it left out the weight of the fee coins, and took the wallet for too empty to pay a premium. Both made the opening bid look like a climb.

**Fix.** It counts the coins that the mempool shows (`claims/src/broadcaster/pending.rs`), and assumes full premiums until it has scanned (`claims/src/broadcaster/plan.rs`).
