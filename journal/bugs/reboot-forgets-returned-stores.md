# A reboot while the newer stores were being put back could make the cluster forget those that had returned

- State: fixed
- Harm: stops
- Found by: the simulator, in one of 200,000 restores
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** In seed 460197456 a replica rebooted after the first newer store was back. As the second came back, it began the setback again, with no store counted. Four newer stores were then back, and the cluster was still behind with two counted.

**Cause.** A store that cannot prove itself may be a backup from an earlier setback. So `ProofWait::end_here` begins an inherited setback again if the wait ends with no word from a peer. Here a proof ended it within 42 ms of the start, while a lossy network had kept back the pongs of the peers that had stayed up.

**Fix.** A proof no longer ends the wait of a replica whose setback came with its store. Only the pongs can tell a blackout from one reboot.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
