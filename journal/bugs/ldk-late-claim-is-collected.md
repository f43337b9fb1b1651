# After `save_preimage`, the cluster closed a channel to collect a payment that LDK had failed

- State: fixed
- Harm: wrong answer
- Found by: a tester of the LDK router
- Test: `a_claim_that_ldk_does_not_take_is_not_collected` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** A claim came two blocks after LDK's deadline, with the payer away. The cluster collected 500,000 sat that the node's books showed as failed.

**Cause.** The preimage went to the cluster before LDK had decided.

**Fix.** It waits in the store until LDK lists an HTLC with its hash as fulfilled, and is dropped once LDK has failed them all. LDK says nothing of a part on a closed channel, so that is still collected, even if LDK has given it up.

**Cost.** With the payer away, the preimage can reach the cluster half a second later.
