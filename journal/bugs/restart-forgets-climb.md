# After all five restart, a claim that blocks pass over starts its climb again, and loses to a pin that it could outbid

- State: fixed
- Harm: money
- Found by: a reading of the code
- Test: `replicas_that_restart_take_up_a_climb_where_it_was` in `crates/claims/tests/chain/outlays.rs`

**How it showed.** A claim on an HTLC of 1,000,000 sat bid 845,923 in its last block in time. With a restart after its fifth miss it bid 197,701.

**Cause.** A bid at most doubles with each miss, and the misses are counted in memory (`claims/src/broadcaster/pending.rs`).

**Fix.** Until its first new block, a replica works out from a contested claim's fee in the mempool how many misses would explain it (`claims/src/resolver/resume.rs`). That raises no fee until another block passes the claim over.

**Cost.** A fall in fees can pass for a few misses. A claim that the mempool has lost too still starts again.

**Since then.** The [price rule](../price.md) has replaced this fix, and its test still holds.
