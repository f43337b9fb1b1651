# An LDK recovery on restored stores can refund a forwarded HTLC, if another with its hash had come in over a channel that closed before the backup

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `an_offer_for_a_closed_channel_does_not_pass_for_another_forward` in `crates/ldk/tests/node/unseen_forwards.rs`

**How it showed.** In the test. One HTLC was on offer to a third peer, and its incoming channel had closed. A second with that hash was waiting at the backup, and was forwarded after it. The recovery refunded the second. With the first channel left open the refund is held up.

**Cause.** `waiting` counts the incoming HTLCs of open channels against the offers with their hash, so the first offer passed for the forward of the second HTLC.

**Tried.** No fix. LDK does not list which offer is for which HTLC. The incoming HTLCs of closed channels would have to be counted too, from their monitors.
