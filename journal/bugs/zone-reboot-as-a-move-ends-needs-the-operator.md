# If two machines reboot between a successor's acceptance and the end of its rejoin, the cluster waits for the operator

- State: open
- Harm: stops
- Found by: a review
- Test: `test_a_zone_that_reboots_before_a_successor_has_rejoined_comes_back_by_itself` in `faults/tests/test_moves.py`

**How it showed.** With all five up, the cluster refuses updates and closes until `replace`. Nothing is lost. After a drain the window is one comparison of summaries, since [the copying comes first](zone-reboot-during-a-move-needs-the-operator.md). After a repair it is the whole copy.

**Cause.** A copy from peers may lack an update that only the incumbent and the two rebooted machines hold, and those two may be old images. So it counts as a lost store, and a comparison of all five takes that only on the operator's word. The model loses an update without that rule (`CopyCountsAsLost`).

**Left to try.** The superseded incumbent could stay up until its successor holds all that it held, promises included, and so vouch for that store. That is a new safety rule, and needs a model of lives and witnesses.
