# The asyncio writer refuses a saved step as invalid when it is resent behind a trimmed HTLC's preimage

- State: open
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `faults/tests/open/test_aio_refuses_a_saved_step.py`

**How it showed.** The channel's newest saved step, resent as the rules ask, got `Refused`, `INVALID_ARGUMENT`, `CAUSE_OUT_OF_ORDER`. By client.md such a step is never saved, and the node should "fail the channel". It takes any one `Unknown`, and then a fact that fails, as a trimmed HTLC's preimage always does.

**Cause.** The code in clients/python/quorumwatch/_order.py makes up the cluster's own final refusal, with no read, veto or ticket behind it. The caller cannot tell the two apart.

**Left to try.** Give a step that was never sent a refusal that passes, such as `CAUSE_OVERLOADED`, as _batches.py does. Those say nothing of an earlier try.
