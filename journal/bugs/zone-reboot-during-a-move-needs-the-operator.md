# If two machines reboot while a replica moves, the cluster waits for the operator

- State: open
- Harm: stops
- Found by: a review
- Test: `test_a_zone_that_reboots_during_a_drain_comes_back_by_itself` in `faults/tests/test_moves.py`

**How it showed.** A healthy replica was drained. Before its successor had copied everything, the two machines of another zone lost power and came back. With all five up, the cluster refused updates and closes until `replace`. Nothing was lost. Without the move it would not have stopped at all, and a pool makes such moves by itself when it spreads.

**Cause.** The incumbent is shut out when its successor is accepted, which is before the copying. Two trusted peers are too few for a rejoin, and a comparison of all five takes an empty store only on the operator's word.

**Tried.** Nothing was built. A successor that copied before it asked for votes would shorten the window to the last few updates.

Letting a drain stand in for `replace` was rejected on paper. An update can be on the incumbent and the two rebooted machines alone. If both come back silently old, the comparison loses it although the incumbent's disk is whole. With no move, that takes three old disks.

This is no limit, since the incumbent could leave all that it holds with its peers. On paper that takes three steps:

1. The four others [exclude](../exclusion.md) the incumbent before its successor is accepted. Two trusted peers are then enough for a rebooted one.
2. The successor copies while the slot is still excluded. Today it is readmitted before its first page, so the first step alone would not cover the copying.
3. It then stops counting as lost, and rejoins like a whole store. Otherwise the wait remains for the length of that rejoin.

The first stops the incumbent's votes while it still holds the slot, and the model of moves shows that several drains can then stop together. The third is a new rule of trust. Both need one model of moves and exclusion together, and each move would list every record three times.
