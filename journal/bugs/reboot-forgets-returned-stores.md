# A reboot while the newer stores are being put back can make the cluster forget those that have returned

- State: open
- Harm: stops
- Found by: the simulator, in one of 200,000 restores
- Test: `a_reboot_during_the_way_back_forgets_no_store_that_has_returned` in `testing/sim/tests/open_bugs.rs`

**How it showed.** In seed 460197456 a replica rebooted after the first newer store was back. As the second came back, it began the setback again, with no store counted. Four newer stores were then back, and the cluster was still behind with two counted.

**Cause.** A store that cannot prove itself may be a backup from an earlier setback. So `ProofWait::end_here` begins an inherited setback again if the wait ends with no word from a peer. Here it ended within 42 ms of the start, on a lossy network and beside a forked channel, though peers had stayed up. What ended it was not traced.

**Tried.** Nothing yet. The replica could hold the new beginning back until its peers have answered its pings. A mistake there lets one setback's ending pass for another's, which can publish a revoked commitment, so it needs the model of restores first.
