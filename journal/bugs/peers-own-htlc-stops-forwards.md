# A peer's own small HTLCs can stop forwards onto its channel, if we have little balance there

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for forwards
- Test: `a_peers_own_htlcs_stop_no_forward_onto_its_channel` in `crates/claims/tests/chain/forwards/padding.rs`

**How it showed.** On a balance of 400,000 sat, the peer added 49 HTLCs of 354 sat and one of 25,000. Forwards of up to 300,000 sat were then declined as `OnwardPadded`, which closes nothing. A distant payer can do the same with payments that it holds.

**Cause.** [A forward is declined](forward-drains-padded-channel.md) if any HTLC of the onward commitment could not pay for it alone. The writer does not know which received HTLCs were paid onward, and leaves the other large ones out of the budget.

**Tried.** Nothing yet. The rule stays, since the bug that it mends loses money. The other HTLCs would add to the budget only if they fall due no later, so a sum needs their expiries too. Nor may the forward count, since it can be settled at once and leave the other HTLC priced out.

**Fix.** Only the small HTLCs that we offer count as padding of the onward commitment. The peer could add its own after the forward anyway.
