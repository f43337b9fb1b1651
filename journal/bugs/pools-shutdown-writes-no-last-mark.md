# A pool's hosts lost their network before their replicas stopped, so no last mark landed

- State: fixed
- Harm: revoked state
- Found by: a tester of 0.7.0
- Test: `test_a_pools_shutdown_ends_the_replicas_before_the_network` in `testing/faults/tests/test_marks_bucket.py`

**How it showed.** With systemd's order acted out, images from before the last update served after a clean shutdown.

**Cause.** The agent's unit spares the replicas, so nothing ended them until every unit had stopped.

**Fix.** A second unit, `quorumwatch-replicas`, stops after the agent and before the network. Its stop ends whatever is left in the agent's control group, and waits. A hook in the agent's own unit would have missed a host whose agent was stopped earlier. The test acts systemd out too.
