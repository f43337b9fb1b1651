# Dropping a Core Lightning channel whose funding was withheld holds its refunds for ever

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_channel_that_was_never_funded_owes_nothing` in `crates/cln/tests/scripted/refunds.rs`

**How it showed.** The node failed a forward back at `close`. The refund was held until the payer closed its own channel.

**Cause.** The cluster reports no end for an HTLC whose funding never exists.

**Fix.** A channel that the node has dropped with its funding withheld owes nothing.
