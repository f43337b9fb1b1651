# Restored stores published a revoked commitment within two seconds of their start, before the node could show its proof

- State: fixed
- Harm: revoked state
- Found by: an independent tester of suspected losses
- Test: `restored_stores_close_nothing_before_a_peer_has_had_a_minute_to_show_its_proof` in `crates/claims/tests/chain/behind.rs`

**How it showed.** All five stores were put back to a backup with an HTLC whose expiry had long passed. Its commitment went out 0.3 to 1.7 s after the start, even beside a running gateway whose links came back 2 s later.

**Cause.** After a restart of all five, a stored HTLC got no grace, and nothing waited for a node.

**Fix.** After a time when all five were down at once, a close that nobody ordered waits until a majority has served for 60 s. A setback ends the wait, and a secret that proves nothing does not, or a peer could pick the moment. Every process starts with the wait ahead of it, and takes over what a peer has left of it, so a rolling restart starts none and a restart forgets none. The rule that skips the grace also held when no peer had been heard, and now needs two.

**Cost.** After every blackout, and after a restart of all five processes at once, a close for an HTLC's deadline goes out up to 60 s later, even if the HTLC is lost by that. It misses a block after about one blackout in ten.
