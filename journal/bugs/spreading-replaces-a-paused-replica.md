# A pool that was evening out a zone replaced a paused replica before its host was given up

- State: fixed
- Harm: minor
- Found by: `replay` of a growing pool
- Test: `spreading_leaves_a_host_that_has_just_fallen_silent_its_whole_wait` in `crates/pool/tests/pool/progress.rs`

**How it showed.** In one of two runs a successor joined 4 s after a host was paused, with `repair_after_s` at 10. The run's logs are gone, so the cause is from reading, and from the same scene in simulated time.

**Cause.** The placer believes a host's last report for up to 4 s, and ordered a spreading move away from it meanwhile. Peers do not know why a successor was started, and voted the silent replica out.

**Fix.** Spreading moves only a replica that its peers call ready. Since that too can be a moment old, the agent marks such a successor, and peers then vote for it only in a drain.
The judge was wrong too: it blamed a successor that set out during a pause even if it joined after the host was back, or given up. It now looks at both moments.

**Cost.** None.
