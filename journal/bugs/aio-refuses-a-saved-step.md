# The asyncio writer refuses a saved step as invalid when it is resent behind a trimmed HTLC's preimage

- State: fixed
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `test_a_bad_step_fails_only_the_steps_built_on_it` in `clients/python/tests/test_aio.py`

**How it showed.** The channel's newest saved step, resent as the rules ask, got `Refused`, `INVALID_ARGUMENT`, `CAUSE_OUT_OF_ORDER`. By client.md such a step is never saved, and the node should "fail the channel". It takes any one `Unknown`, and then a fact that fails, as a trimmed HTLC's preimage always does.

**Cause.** The code in clients/python/quorumwatch/_order.py makes up the cluster's own final refusal, with no read, veto or ticket behind it. The caller cannot tell the two apart.

**Fix.** A step that was never sent is refused as `CAUSE_OVERLOADED`, which passes and says nothing of an earlier try.

**Cost.** A node sends such a step again, and gets the final answer from the cluster.
