# An adopted channel's monitor got the peer's next commitment before the claim that it builds on

- State: fixed
- Harm: stops
- Found by: CI, in the failover example's debug build
- Test: `both_payments_end`, `so_they_do_after_a_kill_at_each_commit` and `on_full_disks_the_monitor_gets_the_secret_and_closes_without_the_claim` in `crates/ldk/tests/node/crossings.rs`

**When.** A peer's commitment with a claim crossed one of ours, and its revocation came before the store had that commitment. A debug build stopped at an assertion of LDK's. No release had this.

**Cause.** Our commitment [waits for the store](../ldk-faults.md#a-commitment-that-cannot-be-saved), and a revocation passes it. We had judged an update by its first step. But LDK adds the peer's next commitment to the revocation's update, and that one already lacks the claimed HTLC.
So for a while the monitor knew a commitment without the HTLC, and not that the HTLC was paid. By reading, that commitment is not signed until both are applied, and we found no order that loses coins. LDK does not provide for the state, though.

**Fix.** Only an update's first step passes. The others join the last update that waits, so every commitment reaches the monitor in LDK's order.

**Rejected.** The revocation could wait whole. On full disks the monitor would then take a revoked commitment for a valid one. At the close it would get the secret, and refund a failed HTLC that the peer can still claim on that commitment.
