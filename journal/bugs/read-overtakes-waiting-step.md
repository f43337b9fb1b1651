# A read overtook a step that waited in the gateway's line, and the step was saved afterwards

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' requests
- Test: `a_read_or_a_step_voids_the_earlier_tickets_of_its_own_channel` in `crates/gateway/src/tickets.rs`

**How it showed.** A node sent 6,500 steps to a cluster with slow disks, was killed, and read its channels. Ten of ten showed no HTLC, and were closed for one soon after.

**Cause.** The gateway gives the writer 4,096 updates at a time. Reads have a line of their own, and the writer orders one only behind the steps that it has.

**Fix.** A read waits until the channel's steps have left the line. Since 0.5.0 it [voids their tickets](../../docs/gateway.md#late-requests) instead.

**Cost.** Such a read can wait for up to 10 s more.
