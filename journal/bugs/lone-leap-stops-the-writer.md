# One old store that its peers could not dial stopped every update, even after it was switched off

- State: fixed
- Harm: stops
- Found by: independent testers of the core and of the operator's tools, and the simulator
- Test: `one_old_store_that_its_peers_cannot_reach_stops_no_update` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** A replica rejoined on a backup from before a round of reboots. No step was saved until the gateway restarted, while `status` said SERVING. Seed 510009124 did the same with no partition. No release had this bug.

**Cause.** [The store raised its promise](writer-keeps-backups-tip.md) by 65,536 epochs, alone. The writer bid one more, which is one past what a replica allows at once unless a peer has told it of the rise.

**Fix.** It raises its promise by one, which is enough to make the writer read again.
