# An LDK recovery hung without a word for as long as the replicas' disks were full

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** With five full disks, `open_to_recover` had not returned after 30 s. So the node ordered no close, and watched no adopted channel.

**Cause.** It waited until its mark was saved, and full replicas refuse that put. This was a regression of the fix of `ldk-restart-forgets-a-recoverys-doubt` (3227c24).

**Fix.** It waits for 5 s, and then returns with an `Alarm`. The save goes on meanwhile. Until it is done, a plain restart would lack the recovery's doubts, as the alarm says.

The test covers only the wait, because filling a disk takes a mount. The tester's script, which mounts one, passes too.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
