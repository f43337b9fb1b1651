# `GetSettings` gives the replaced sweep address on one cut-off replica's word

- State: fixed
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `testing/faults/tests/test_sweep_address_in_force.py`

**How it showed.** With the new address in force on four replicas, `GetSettings` gave the old one, and a close to it got `CAUSE_CLOSING_WRONG_DESTINATION`. A node cannot change its `shutdown` or upfront script, so those channels can only close by force. It takes a change of the sweep address while replica 0 is cut off from its peers.

**Cause.** The code in crates/gateway/src/replies.rs takes the first replica that names an address, and that replica counts its absent peers' old votes.

**Fix.** The gateway answers only with an address that three replicas report as agreed.

**Cost.** `GetSettings` is refused for a moment while the replicas differ.
