# A gateway that a blackout had restarted refused revocations and preimages until three replicas were trusted

- State: fixed
- Harm: money
- Found by: an independent tester of the core protocol
- Test: `test_a_gateway_that_a_blackout_restarted_passes_on_a_revocation` in `testing/faults/tests/test_core_facts.py`

**How it showed.** Three replicas and the gateway returned from a blackout. Every `SaveFacts` was refused for want of a majority and reached no replica, and a cheat with 5,998,778 sat went unpunished.

**Cause.** Facts need no epoch, but the gateway had no client at all until three trusted replicas had promised it one.

**Fix.** `client::Connecting` is the node's client while it takes over, and saves facts. The gateway passes facts through it from its start. Until it is the writer such a call ends as unknown, since the gateway may have been replaced.
An LDK node needs its values to start, so it has no fact to save before it is the writer.
