# An LDK node could fund a channel that the cluster had no commitment for, and so could never close

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK node
- Test: `no_funding_goes_out_before_the_cluster_has_a_commitment` in `crates/ldk/tests/node/openings.rs`

**How it showed.** The replicas' disks filled as a zero-conf channel opened. The peer reconnected and sent a commitment. The funding went out, and after a restart 9,000,000 sat stayed locked.

**Cause.** A reconnect has LDK ask again for our second point, get it, and say `channel_ready`. The peer's commitment 1 then took the place of the unsaved commitment 0, and `may_broadcast` took any later number as proof that the first was saved.

**Fix.** The signer refuses a second commitment until the cluster has the first, and `may_broadcast` waits for that very fact. Withholding the point for longer is no way out: a peer can have LDK ask for any point, and LDK panics on an error there.

**Cost.** A zero-conf channel whose peer reconnects and pays before the cluster has saved the opening is closed.
