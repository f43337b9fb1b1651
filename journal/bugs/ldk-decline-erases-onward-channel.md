# A forward that an LDK node declined had payers delete its onward channel from their graphs

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_declined_payer_stops_no_other_and_can_still_pay_the_node` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With a tight fee wallet, one channel's 36th forward failed as `unknown_next_peer`, which is permanent. A stock payer forgot the onward channel for a week. No release had this.

**Cause.** The fix for [one payer](ldk-one-payer-stops-all-forwards.md) used `fail_intercepted_htlc`, which has no other code.

**Fix.** That fix is undone. By reading, LDK has no other way: forwarding a parked HTLC into a failure trips an assertion in debug builds, and `temporary_node_failure` hits payments to the node too.

**Cost.** That bug is open again.
