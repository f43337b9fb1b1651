# An LDK node could have the cluster give up an outgoing HTLC before it had the preimage

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK node
- Test: `a_step_does_not_begin_before_the_earlier_facts_are_saved` in `crates/ldk/src/signing/facts.rs`

**How it showed.** The node's line stalled as a forward was settled, came back for 10 ms, and the node died. The cluster had the step and no preimage, so the next peer was paid and the payer took 2,000,000 sat back.

**Cause.** A step set out right behind the facts, and only its answer waited for them. With no majority each is sent again on a timer of its own, so either could be first.

**Fix.** A step sets out only once the earlier facts are saved.

**Cost.** A node with its own store can wait one more round trip. With the store in the cluster, the facts travel beside the commit.
