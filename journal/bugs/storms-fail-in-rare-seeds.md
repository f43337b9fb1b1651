# A few storms in 20,000 break a rule of the simulator, and some are not explained yet

- State: seen
- Harm: wrong answer
- Found by: the simulator, at commit ceb2dbf7
- Test: none yet. Run `quorumwatch-sim --replay SEED` at that commit, or at f43736e8

Each may be the product's fault or the judge's. Six other seeds are traced: one to [a wrong answer](removed-nodes-step-is-called-refused.md), and five to [the judge](judge-miscounts-bad-disks.md).

| seed | rule | what the trace shows |
| --- | --- | --- |
| 9761 | claims in time | A sweep. Not read. |
| 11569 | penalties in time | After two empty blocks the three penalties of one cheat jump to about 1,000 sat/vB. The one on an HTLC of 5,000,000 sat stops at 961, and misses the third block that takes the others. Why it stops was not traced. |
| 12771 | no false alarm | Claims wait for fee coins. Not read. |
