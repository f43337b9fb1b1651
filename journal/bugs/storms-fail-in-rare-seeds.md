# A few storms in 20,000 break a rule of the simulator, and none is explained yet

- State: seen
- Harm: wrong answer
- Found by: the simulator, at commit ceb2dbf7
- Test: none yet. Run `quorumwatch-sim --replay SEED` at that commit

Each may be the product's fault or the judge's.

| seed | rule | what the trace shows |
| --- | --- | --- |
| 2264 | three disks hold a saved update | Disks are unplugged and replugged throughout, two starts are `Exact`, and three replicas end on empty disks. The rule breaks as one of those starts. |
| 7696, 12187, and 19687 (not read) | a majority puts and reads values | Two replicas are emptied at once. The peers then report a value as damaged for good, so puts succeed and reads never do. It resembles [an earlier bug](values-stay-stuck-after-a-storm.md). |
| 16242 | refused changes nothing | An update is refused with `NodeRemoved` just after a blackout, though a close has frozen its state. |
| 9761 | claims in time | A sweep. Not read. |
| 11569 | penalties in time | An offered HTLC. Not read. |
| 12771 | no false alarm | Claims wait for fee coins. Not read. |
