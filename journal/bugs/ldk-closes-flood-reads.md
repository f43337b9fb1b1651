# Many cooperative closes at once flooded the cluster with reads

- State: fixed
- Harm: minor
- Found by: a developer, in a run of many routers
- Test: `waiting_closes_stall_on_one_report_of_no_majority` in `crates/ldk/src/signing/stalls.rs`

**How it showed.** With a thousand closes waiting for their signatures, the cluster signed none.

**Cause.** Each close read its channel every 50 ms, to learn whether there was a majority.

**Fix.** They all hear that from the one question about forwards, which the writer answers from memory.
