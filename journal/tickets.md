# A step carries a ticket

**The problem.** A node acts on a read that lacks its last step: it fails the incoming HTLC back. If that step was only held up in the network, it
[was saved afterwards](bugs/late-request-follows-read.md). The late request has the same bytes as one that the node sends again, so the gateway alone could not tell them apart.

**The rule.** Each `Saved` and each `Channel` carries the gateway's newest ticket, and each step sends one back. A read or a step voids every earlier ticket
for its channel. The refusal of a void ticket carries the newest, so only a caller that is still waiting can get the step saved.

| option | result |
| --- | --- |
| A lease, or `grpc-timeout` | Nothing bounds a delay. |
| A read raises `seq` | It [forked restored channels](bugs/read-forks-restored-channel-later.md). |
| Only a read voids tickets. This was the first design | A refusal is a promise too. A forward is held up, sent again and declined. The node fails it back, and the first copy is then admitted. The model finds that run without `StepVoidsTickets`. |
| The ticket names the writer's epoch | The epoch can change within one run, which voids nothing that matters. A count from a random start needs one field, and another run's ticket fits with a chance under 10⁻⁹. |
| The ticket goes in headers | A batch's headers leave before its steps have entered, and a proxy may drop them. |
| A step with no ticket is let through | It would keep the wrong answer for every caller that did not change. |
| A fixed table of floors, by a hash of the id | With 4,096 steps in flight and 2²⁰ slots, 0.4% of them would be sent back. Two generations of a map send none back. |

**What it replaced.** A read used to wait for every request that had begun to arrive, and then for its channel's steps in the gateway's line. A step that a read overtakes now just has a void ticket, so both waits went.

**A trap.** Steady reads of one channel void each resend before it arrives. So reads wait up to 500 ms for a step that was sent back.

**The check.** `testing/faults/tests/test_core_answers.py` drives 24 channels through a proxy that holds, repeats and reorders calls, while the gateway and two replicas are killed six times.
A run had 606 saved steps, 426 unknown ones, 153 refusals, 498 reads, 3,216 lines of lists and 490 late requests, and no answer proved untrue. Against 0.4.0 the checker reports 326 findings.

A close needs no ticket. It must never be delayed, and a late one is still an order that the node gave.
