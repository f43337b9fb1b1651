# A few storms in 20,000 break a rule of the simulator, and most are not explained yet

- State: seen
- Harm: wrong answer
- Found by: the simulator, at commit ceb2dbf7
- Test: none yet. Run `quorumwatch-sim --replay SEED` at that commit, or at f43736e8

Each may be the product's fault or the judge's.

| seed | rule | what the trace shows |
| --- | --- | --- |
| 2264 | three disks hold a saved update | **The judge's fault.** Under `trust_after_reboot` a copy of a disk is trusted in the same life, so the judge counts both it and its shelved original as current, and puts the older one back. With that one check off, the replica finds that disk lost, all five end with the update, and no other rule breaks. The judge is not mended. |
| 7696, 12187, and 19687 (not read) | a majority puts and reads values | Two replicas are emptied at once. The peers then report a value as damaged for good, so puts succeed and reads never do. It resembles [an earlier bug](values-stay-stuck-after-a-storm.md). |
| 16242 | refused changes nothing | An update is refused with `NodeRemoved` just after a blackout, though a close has frozen its state. |
| 9761 | claims in time | A sweep. Not read. |
| 11569 | penalties in time | After two empty blocks the three penalties of one cheat jump to about 1,000 sat/vB. The one on an HTLC of 5,000,000 sat stops at 961, and misses the third block that takes the others. Why it stops was not traced. |
| 12771 | no false alarm | Claims wait for fee coins. Not read. |
| 8171, with `--answers` | a majority finishes all work | Three replicas have had old disks put in, one on a new machine, and none of them rejoins in 100 s. The cluster may be right to wait, but the judge takes it to be within the fault model. |
