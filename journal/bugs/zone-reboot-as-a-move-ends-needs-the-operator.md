# If two machines rebooted between a successor's acceptance and the end of its rejoin, the cluster waited for the operator

- State: fixed
- Harm: stops
- Found by: a review
- Test: `test_a_zone_that_reboots_before_a_successor_has_rejoined_comes_back_by_itself` in `testing/faults/tests/test_moves.py`

**How it showed.** With all five up, the cluster refuses updates and closes until `replace`. Nothing is lost. After a drain the window is one comparison of summaries, since [the copying comes first](zone-reboot-during-a-move-needs-the-operator.md). After a repair it is the whole copy.

**Cause.** A copy from peers may lack an update that only the incumbent and the two rebooted machines hold, and those two may be old images. So it counts as a lost store, and a comparison of all five takes that only on the operator's word. The model loses an update without that rule (`CopyCountsAsLost`).

**Fix.** The rebooted two claim their [marks](../marks.md), but that alone leaves images from the window. So the successor also asks under which of its slot's lives each peer was last trusted. If all four knew that the incumbent's votes were void, and two are still trusted, it needs no `replace`: whoever voted beside the incumbent holds that update, even as an image. A peer that accepts a silent replica's successor voids those votes at once.

**What still takes `replace`** is a third restart, or a power cut in the one round trip before the two have flushed that news.
