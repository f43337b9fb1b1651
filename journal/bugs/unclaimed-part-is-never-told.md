# An overdue HTLC got no event if another part of its payment had settled

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `an_overdue_part_is_told_although_another_has_settled` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** A part of 15,000 sat was not worth its fee. The node heard nothing of it, and the cluster force-closed the healthy incoming channel.

**Cause.** `HtlcUnclaimed` was withheld if the node had the preimage. That dated from when any preimage told an HTLC as paid.

**Fix.** It is withheld only for an HTLC that is told as paid, or that only a revoked commitment lists. A node that has the preimage settles upstream on it.
Two older tests expected a saved preimage to clear `unclaimed_htlcs`. They now require that it stays, and is not shown as paid.

**A sibling.** The gateway's read still left such an HTLC out, as a tester found. It now goes by what is paid too, and `a_read_shows_an_unclaimed_htlc…` in `crates/gateway/src/replies.rs` shows that.
