# `close --file` stalled on channels with a proven loss, left sound ones open, and blamed the majority

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_peer_s_secret_stops_closes_until_the_loss_is_accepted` in `crates/quorumwatch/tests/operator/decisions.rs`

**How it showed.** After `accept-loss`, with 1,500 such channels among 1,650, `close` waited out its timeout, froze 97, and reported "no majority answered in time" for the rest.

**Cause.** It retried `ClusterBehind`, so those channels kept their places among the 1,024 in flight.

**Fix.** It reports that refusal at once.
