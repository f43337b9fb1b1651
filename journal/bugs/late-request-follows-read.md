# A step that is held up on its way to the gateway can be saved after a read has not shown it

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' requests
- Test: `test_a_step_that_is_held_up_is_not_saved_after_a_read` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** A forward's request was held up for 4 s, and its node died. The restarted node read the channel without it, and the request then arrived. Its HTLC closed the idle channel. It undoes nothing that was saved, and a busy channel's next step is refused until the node reads again.

**Cause.** A read changes no `seq`, so the request still follows the saved state. It has the same bytes as a step that the node sends again.

**Tried.** Reads once raised `seq`, which [forked restored channels](read-forks-restored-channel-later.md).

**Why the gateway alone cannot fix it.** Compare two runs behind a proxy, which the docs allow. In the first, the node sends a step and dies, its next run reads the channel, and then the step arrives. In the second, the node reads the channel and then sends that step. The gateway gets the same bytes in the same order on the same connection. It must save the step in the second run, so it saves it in the first.

| a rule that needs no change of nodes | fails because |
| --- | --- |
| Refuse the first step after a read, and save it when it comes again | The docs have a node repeat a step after a timeout, so any number of copies may be on their way. A refusal carries nothing that a node sends back. |
| Make the read or the step wait | No delay bounds the network's. |
| Refuse steps on connections that are older than the read's, or ping those | A proxy keeps its connections and answers pings itself. A node may use four connections, and any reader could refuse its next step. |
| Go by `grpc-timeout` | It counts from the request's arrival. |

**Fix.** A step carries a [ticket](../tickets.md), and a read voids the earlier ones. A Rust or LDK node was not affected, since each of its runs has an epoch. The test used to keep the earlier run alive and waiting. Such a call may rightly be saved after the read, so the test now sends what a dead run leaves behind.
