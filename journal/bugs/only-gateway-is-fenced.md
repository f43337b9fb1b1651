# The only gateway was told `fenced` when the real machines replaced whole images

- State: fixed
- Harm: wrong answer
- Found by: a tester of the checks that had become weaker
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** A gateway had restarted twice since the images were taken, and once on them. After the runbook's way back every update was answered `fenced`. Release 0.4.0 had [mended that](gateway-fenced-by-its-own-past.md).

**Cause.** Both histories count epochs on from the backup, so the real disks' last writer looked like a successor. The fix went with the setbacks, and both the simulator and the fault test restarted the node before they judged.

**Fix.** While three stores have tripped and their last writer still runs, they lift its epoch far above any that a peer names, and the real disks store that. With no proof, a real disk that finds that its image has served forgets whom it heard announced, and keeps its promise. Both restarts are gone from the tests.

Sparing epochs with the writer's own mark would let two copies of a gateway run, and would not help a writer with no mark. A lift by a fixed amount failed in the simulator's second loss, whose real disks had been lifted once.
Restore 2472 then showed that tripped stores no longer told the lifted epoch once they had restarted. They now tell it whenever the writer pings.

**Cost.** The writer takes a new epoch, and reads its channels again. If all five are swapped at once, the real disks never meet an image, and can still fence it: see [the hasty way back](hasty-way-back-trips-the-real-disks.md).
