# If two machines reboot while a replica moves, the cluster waits for the operator

- State: open
- Harm: stops
- Found by: a review
- Test: `test_a_zone_that_reboots_during_a_drain_comes_back_by_itself` in `faults/tests/test_moves.py`

**How it showed.** A healthy replica was drained. Before its successor had copied everything, the two machines of another zone lost power and came back. With all five up, the cluster refused updates and closes until `replace`. Nothing was lost. Without the move it would not have stopped at all, and a pool makes such moves by itself when it spreads.

**Cause.** The incumbent is shut out when its successor is accepted, which is before the copying. Two trusted peers are too few for a rejoin, and a comparison of all five takes an empty store only on the operator's word.

**Tried.** Nothing was built. A successor that copied before it asked for votes would shorten the window to the last few updates.
