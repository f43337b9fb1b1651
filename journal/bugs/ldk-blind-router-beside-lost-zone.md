# With two replicas down, a router that got no blocks forwarded expired HTLCs

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `dead_replicas_and_unfit_nodes_have_no_say_in_the_height` in `crates/writer/src/tidings.rs`

**How it showed.** A third replica shared the router's failed Bitcoin node. 200 blocks behind, the router forwarded 900,000 sat that the payer took back.

**Cause.** The cluster's height was the third highest of all five, though one fit replica admits forwards. By reading, one `Overloaded` also ended the task that follows it.

**Fix.** It is the upper median of the live replicas that believe their nodes. The guard asks again after a passing error.

**Cost.** With only one or two fit nodes, one that is wrongly ahead can pause forwards.
