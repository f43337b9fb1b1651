# A replica that reaches only doubted peers reports no lag, and its stale view admits forwards

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_trusted_replica_is_not_current_by_the_word_of_doubted_peers` in `crates/consensus/tests/protocol/doubts.rs`

**How it shows.** A replica misses an update, and is cut off with two peers on old disks. Its `lag_ms` says that it holds all that was saved.

**Cause.** `lag_ms` and the cover for forwards counted any two peers' listings.

**Fix.** A trusted replica counts only trusted peers. A doubted one is not ready anyway, and still says how far it has copied.
Ending the cover with that refused even the node's own payments beside a peer in mid-rejoin. So the cover goes on with its true age, and the writer adds what it has admitted since.

**Cost.** With only two trusted replicas and one that has been rejoining for over 30 s, no HTLC is offered until it has finished.
