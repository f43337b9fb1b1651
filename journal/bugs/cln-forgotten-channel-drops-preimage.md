# A forward is lost if it settles after Core Lightning has forgotten its incoming channel

- State: fixed
- Harm: money
- Found by: a tester of Core Lightning
- Test: `a_channel_that_the_node_has_forgotten_gets_its_preimage` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** The payee settled 500,000 sat 110 blocks after a close that the node did not recognise. The guarded incoming HTLC expired unclaimed.

**Cause.** A preimage was saved only on the channels on which the node still had an HTLC with its hash.

**Fix.** It is also saved on every closing channel that has received its hash by the cluster's state.
