# After a claim, the cluster collected an earlier attempt that the LDK node had refused, and nobody reported the money

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `a_refused_attempt_that_the_cluster_collects_is_named` and `one_that_is_refunded_is_not` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node failed an attempt while its peer was away, and was then paid the same invoice over another channel. The cluster closed the first channel and took its 500,000 sat too. The node had one `PaymentClaimed`.

**Cause.** A preimage counts wherever the node has its hash, and LDK knows only of the HTLCs that it has claimed.

**Fix.** The claim's commit notes each HTLC that gets its preimage and that LDK has not taken. If its channel closes before it is refunded, an `Alarm` names its amount, expiry and hash.
The tester's script expected the refund. That is not promised: a deadline for only some HTLCs of a hash would weaken the defence of forwards. The tests require the report in its place, once and across a restart, and none for an attempt that is refunded.

**Left.** This missed [an attempt that comes after the claim](ldk-later-attempt-is-collected-unnamed.md). That fix also looks at a forward's preimage, which no test tries.
