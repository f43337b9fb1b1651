# A step that is held up on its way to the gateway can be saved after a read has not shown it

- State: open
- Harm: wrong answer
- Found by: an independent tester of clients' requests
- Test: `test_a_step_that_is_held_up_is_not_saved_after_a_read` in `faults/tests/test_core_gateway.py`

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

So a step must carry something that the read has given out, such as a token to send back with `follows`. That is a new field, which protects only the nodes that are changed to set it. A Rust or LDK node is not affected, since each of its runs has an epoch.
