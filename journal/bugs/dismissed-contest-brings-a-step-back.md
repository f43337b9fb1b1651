# A step that a read did not show can come back with the real disk of an image that served

- State: limit
- Harm: wrong answer
- Found by: a tester of contests, who was also the second reader of this argument
- Test: `it_can_with_a_real_disk_whose_contest_the_operator_has_dismissed` in `crates/consensus/tests/protocol/writers/tails.rs`

**When.** A step reaches too few replicas, and the power is cut. One of them starts on an image from [the window](../../docs/promises.md#the-window), and a read does not show the step. The real disk returns before the channel's next step, and the operator ends its [contest](../contests.md).

**Why nothing can work.** In a second run the step was saved, all five are images, and the operator's word is false. The bytes and the word are the same. If an HTLC falls due, the cluster has three choices.

| it signs | which breaks |
| --- | --- |
| the earlier commitment | the second run, where that is revoked and 0.6.0 did not sign it |
| neither | the first run, whose HTLC is undefended within the faults covered |
| the step's | the first run's read |

The last costs least. The step is valid, the peer has signed it, and the node finds it in its next read. A veto at the read leads to one of the other two, and a silent peer proves nothing.

**Tried.** Dropping the tail once the contest is dismissed. The read stayed true, but the sound channel could not be closed, and after a false word seven tests lost the last update.
Hiding the step from reads until a close adopts it would narrow the limit, and is not built.
