# `GetSettings` gives the replaced sweep address on one cut-off replica's word

- State: open
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `faults/tests/open/test_settings_give_old_sweep_address.py`

**How it showed.** With the new address in force on four replicas, `GetSettings` gave the old one, and a close to it got `CAUSE_CLOSING_WRONG_DESTINATION`. A node cannot change its `shutdown` or upfront script, so those channels can only close by force. It takes a change of the sweep address while replica 0 is cut off from its peers.

**Cause.** The code in crates/gateway/src/replies.rs takes the first replica that names an address, and that replica counts its absent peers' old votes.

**Left to try.** Answer only with an address that three replicas name.
