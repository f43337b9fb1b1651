# On a channel that we fund and that always has dust, gateway restarts make outputs that have gone add up, which can close the channel

- State: fixed
- Harm: stops
- Found by: a developer, who followed a lead
- Test: `what_outputs_may_have_cost_a_funder_does_not_add_up_over_new_writers` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Our part of the fee was over half the limit, a third of it dust, and the peer's dust took the whole fee over the limit. The writer restarted each time that an HTLC was pending. An honest step was refused in the eighth round.

**Cause.** [What an output may have cost](settled-dust-hides-outputs.md) is given back as it goes. A fee mark holds only the sum, so a new writer gives nothing back. It errs only towards refusing.

**Tried.** Nothing yet. The mark would need a further field, which earlier releases must still read. Giving it back without one would let settled dust hide our money again.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred.
