# If two machines rebooted while a successor copied, the cluster waited for the operator

- State: fixed
- Harm: stops
- Found by: a review
- Test: `test_a_zone_that_reboots_during_a_drain_comes_back_by_itself` in `testing/faults/tests/test_moves.py`

**How it showed.** A healthy replica was drained. Before its successor had copied everything, the two machines of another zone lost power and came back. With all five up, the cluster refused updates and closes until `replace`. Nothing was lost. Without the move it would not have stopped at all, and a pool makes such moves by itself when it spreads.

**Cause.** The incumbent was shut out when its successor was accepted, which was before the copying. Two trusted peers are too few for a rejoin, and a comparison of all five takes an empty store only on the operator's word.

**Fix.** The successor [copies first](../moves.md#copying-before-the-votes), while the incumbent still votes, and peers vote a live replica out only for one whose copy is current.

**Cost.** A refused successor has copied in vain. None on an update's path.

**What remains.** The rejoin after the acceptance is short, but [it is there](zone-reboot-as-a-move-ends-needs-the-operator.md).
