# A peer's false revocation costs the good preimage beside it

- State: fixed
- Harm: minor
- Found by: a tester of the clients
- Test: `a_false_revocation_does_not_cost_the_preimage_beside_it` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** The call was refused as `CAUSE_SECRET_OFF_CHAIN`. The node ordered a forced close, which is all that channel-rules.md tells it to do. Its invoice's HTLC of 1,000,000 sat was never claimed. The refusal does say that nothing changed. It takes a hostile peer, and a node that saves a preimage and a revocation in one `SaveFacts`.

**Cause.** One bad fact drops the set (crates/consensus/src/serve/offered.rs). Only unknown preimages are sorted out (crates/client/src/writer.rs), and facts go singly only without a trusted majority (crates/writer/src/queries.rs).

**Fix.** A replica keeps the true preimages of a set that it refuses.

**Cost.** That refusal waits for a flush.
