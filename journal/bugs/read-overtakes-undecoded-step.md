# A read overtook a step that had reached the gateway just before it, and the step was saved afterwards

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' requests
- Test: `test_a_read_overtakes_no_step_of_its_own_connection` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** A node's connection stood still for longer than its deadline, so it read its channels. In 88 of 88 tries the read lacked the step, which was saved a millisecond later, and its HTLC closed the idle channel.

**Cause.** A read waited only for the steps that were [in line](read-overtakes-waiting-step.md). A batch, or a large request, is decoded in another task, which could run after the read's.

**Fix.** A read first waits until every `Update` and `Batch` that began before it on its connection has put its steps in line. It waits for those of other connections too, once they have arrived whole.

**Cost.** A request that stops halfway holds up its own connection's reads for up to 10 s.
