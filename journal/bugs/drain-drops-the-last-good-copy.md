# A drain voted out the replica with the only readable copy of saved values

- State: fixed
- Harm: lost data
- Found by: a tester of the fixes
- Test: `a_successor_has_not_copied_while_no_peer_can_read_a_value` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** Two disks were full, some values had rotted unnoticed on two others, and the fifth replica was drained. The node could no longer read its values. No release had this bug.

**Cause.** The successor [followed only the full peers](successor-copies-full-peers.md), so nobody met the damage. A value that a peer could not give also counted as copied.

**Fix.** A successor follows three peers, and has not copied while it lacks a value's bytes. Its reads show the damage to the peers, which mend it from the incumbent. [A gap in history](move-drops-the-last-history.md) holds the copy up too.

**Cost.** While a value is unreadable on all four peers and the incumbent cannot give it, no live replica moves, not even a hung one. A new put of the value ends that. An incumbent that is stopped is replaced as before.
