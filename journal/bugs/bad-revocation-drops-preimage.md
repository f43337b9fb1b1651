# A peer's false revocation costs the good preimage beside it

- State: open
- Harm: minor
- Found by: a tester of the clients
- Test: `faults/tests/open/test_bad_revocation_drops_preimage.py`

**How it showed.** The call was refused as `CAUSE_SECRET_OFF_CHAIN`. The node ordered a forced close, which is all that channel-rules.md tells it to do. Its invoice's HTLC of 1,000,000 sat was never claimed. The refusal does say that nothing changed. It takes a hostile peer, and a node that saves a preimage and a revocation in one `SaveFacts`.

**Cause.** One bad fact drops the set (crates/consensus/src/offered.rs). Only unknown preimages are sorted out (crates/client/src/writer.rs), and facts go singly only without a trusted majority (crates/writer/src/queries.rs).

**Left to try.** Keep each true fact of a set, and name the bad ones.
