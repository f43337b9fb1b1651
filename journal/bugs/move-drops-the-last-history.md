# A move voted out the replica with the only whole copy of a channel's history

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `a_successor_has_not_copied_while_only_the_incumbent_has_some_history` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** All five disks were full, the same rows had rotted on four, and the fifth replica was moved. A cheat's HTLC of 3,000,000 sat then got no penalty. No release had this bug.

**Cause.** [The fix for values](drain-drops-the-last-good-copy.md) left history to a wait of 5 s, in which the peers were to mend from the incumbent. Full peers mend nothing, and the successor then took the state with a gap.

**Fix.** A successor takes no gap before it holds its slot, so it has not copied.

**Cost.** While some history is whole on none of the three peers that a successor follows, a live replica cannot be drained. Peers with room mend that, if any replica has the rows. Once it is stopped, it is replaced as before.
