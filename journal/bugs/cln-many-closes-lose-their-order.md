# A third of 200 parallel closes reached the cluster as unordered

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `a_call_waits_for_room_in_the_nodes_queue` in `crates/cln/src/signer/rpc.rs`, and `an_order_outlasts_a_command_that_fails` in `crates/cln/tests/scripted/life.rs`

**How it showed.** The operator closed 200 channels at once, and 60 to 71 were to pay only what they were worth.

**Cause.** A connection to `lightningd` fails at once while its queue of 128 is full, and any error passed for "not ordered".

**Fix.** A call waits for room. Any other error is logged and retried for 30 s, and only then does the close go on unordered.
