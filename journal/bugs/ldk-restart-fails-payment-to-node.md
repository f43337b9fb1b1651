# A restart failed a payment to an LDK node, on a channel whose forwards were declined

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `a_declined_payer_stops_no_other_and_can_still_pay_the_node` in `crates/ldk/tests/node/declines.rs`

**How it showed.** The node was killed before it had opened the HTLC's onion. No release had this.

**Cause.** The guard had marked the HTLC to be held, and after a start LDK's setting for holds was off.

**Fix.** The guard [marks no HTLC any more](ldk-decline-erases-onward-channel.md). The test pays the node over such a channel, but has no restart at that moment.
