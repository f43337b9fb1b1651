# A step that is held up on its way to the gateway can be saved after a read has not shown it

- State: open
- Harm: wrong answer
- Found by: an independent tester of clients' requests
- Test: `test_a_step_that_is_held_up_is_not_saved_after_a_read` in `faults/tests/test_core_gateway.py`

**How it showed.** A forward's request was held up for 4 s, and its node died. The restarted node read the channel without it, and the request then arrived. Its HTLC closed the idle channel. It undoes nothing that was saved, and a busy channel's next step is refused until the node reads again.

**Cause.** A read changes no `seq`, so the request still follows the saved state. It has the same bytes as a step that the node sends again.

**Tried.** Reads once raised `seq`, which [forked restored channels](read-forks-restored-channel-later.md). A gateway that ends older steps at each read would let any reader refuse the live node's next step. One that goes by connections is wrong behind a proxy. It takes a field in which a node names its run, and an order among those, which changes every node.
