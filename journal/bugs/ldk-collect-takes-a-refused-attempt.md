# `guard.collect` closed the channel of an attempt that the node had refused, and took its money unnamed

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `collect_stops_no_refund_of_a_refused_attempt` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node refused an attempt while its peer was away, and collected a second one for the same invoice. When the first peer returned, its channel was closed and its 500,000 sat were taken too, with no alarm.

**Cause.** [An earlier fix](ldk-collected-payment-is-refunded.md) forbade the refund of every HTLC with the hash. It also sent the preimage ahead of the claim, which then found no HTLC to note.

**Fix.** `collect` still forbids them all at once. The next `process` lets go of those that LDK has failed, if it holds another attempt with that hash and their deadline has not passed since the call. They are noted for the alarm, and so is any other that the claim leaves out.
With no other attempt, the failed one is what the node has paid for, and is still collected.

**Left.** A peer that returns between the call and that `process`, or after a kill between them, still has its channel closed. So does one whose attempt is followed only by one on a closed channel.
