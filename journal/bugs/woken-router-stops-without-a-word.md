# Once, a replaced LDK router that woke from a pause stopped without saying that it was fenced

- State: seen
- Harm: minor
- Found by: a run of `ldk_failover` on a crowded machine
- Test: none of its own. The check `with_a_sleeper` in `testing/ldk-rig/examples/ldk_failover/takeovers.rs` failed once

**How it showed.** The old router's output ended with no report of `Fenced`, no error and no panic. It was right to stop, and no channel had closed.

**Cause.** Not known. Each of its own ways to exit prints something. The rig also takes a line that it cannot parse for the end, and does not record the exit status, so a signal would look the same.
