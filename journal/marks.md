# After a blackout, three stores must be vouched for from outside

**The problem.** An image of a virtual machine takes both of its disks, so its [durable witness](durable-witness.md) passes it. Five images looked like five sound machines, and the cluster served first and repaired afterwards. All seven open bugs of 0.6.0 that published a revoked state or lost data began there, and about ten more. Three releases had made the repairs larger, and the list no shorter.

So the cluster now finds a rollback before it acts. The rule is in [the protocol](../docs/protocol.md#marks).

## Which memory

| memory | images that pass | cost | verdict |
| --- | --- | --- | --- |
| The operator alone | Whatever is attested by habit | Each blackout waits for a person while HTLCs expire | The fallback |
| An era, written at each cold start | All since that start | Almost none | Too wide |
| **A mark each second that no answer waits for, with a lapse** | **Those of the last second, or of ten if the bucket fails then** | Five small puts and five flushes of a witness a second | **Chosen** |
| A lease that stops the votes | The same | The bucket's outage stops the cluster | No gain |
| An outside write for each update | None | The bucket's round trip on every update | Too slow |
| A notary of ours that holds the witness | None, unless it is restored too | Three more machines on every update's path, probably in the same backup job | The runner-up |
| The node's host | All, once a standby has taken over | Nodes have no disk and no trust, and closes would need one | No |
| The pool's etcd | As for a bucket | It may share the hosts' images, and its repair empties it | No |
| Peers' greetings | All, if a peer lies or stays away | They see no value and no freeze | Only a tripwire |

Only the chosen one was built. A mark cannot replace the witness: a backup, an update and a prompt power cut would publish a revoked state again.

## Marking sooner

A mark could set out with the first vote after a quiet second, or with every vote. The model still reaches the window then, since a put that no answer waits for can be lost with the power. For a quiet cluster it would shrink from a second to the bucket's round trip. A busy one gains nothing without more puts, and each would flush the witness just when the next update comes. The period is a setting, which buys the same for any traffic, so there is no second schedule.

## What changed from the first design

| first | built | why |
| --- | --- | --- |
| The object counts the slot's votes, and a stand-in continues that count. | It has the life and the count of the last vote, and a finished rejoin covers all earlier lives. | A stand-in that is rebuilt while the bucket is away never learns the count. Its predecessor's votes would expose it, and three of those would end a sound cluster. |
| The lapse goes by the clock, with its deadline in the witness in memory. | It counts the time in which the store may vote, in the durable witness. Each start adds a period. | An image from a time with no votes passes anyway, since it is the same as one from just before. This needs no clock across restarts. |
| A store that rejoins with no claim becomes unproven. | One that passes goes on marking, and one that does not marks only once its rejoin has ended. | Rolling reboots would otherwise leave stores unproven just when a blackout is likeliest. |
| A proof, a wait, doubts and kept shares could all go. | They stay. | Each prevents a revoked broadcast inside the window that 0.6.0 prevented. |
| `replace` could go. | It stays, and vouches for nothing. | One image from the window would pass beside two unmounted disks with nobody's word. |

A store of 0.6.0 has no token. Letting it pass where the bucket has no object would let every old image pass beside an emptied bucket. So it is vouched for by the witness in memory through an upgrade, and otherwise needs `attest`. Founders do pass an absent object, which is a window of their first second.

## Wrong guesses

- **Every flush shows that the store's disk works.** An idle replica probes its log after a second with no flush. A mark each second flushes only the witness, and would have put that probe off for ever.
- **Replay counts every vote.** It skips the changes to a damaged record. Their votes went uncounted, so a store with one bad block was exposed by its own mark, and lost for every record. The store's crash tests found that.
- **`trust_after_reboot` could rejoin and be cut short by its claim.** A rejoin takes a new life, which would hide from the store that its last one had been retired. It now waits one period for the claim in its old life.
- **Claims alone spare a move the operator.** Two rebooted machines that claim may still be images from the window, beside a successor that has copied nothing. [The fix](bugs/zone-reboot-as-a-move-ends-needs-the-operator.md) asks what each knew when it was last trusted.

## The way back

Release 0.6.0 let real disks take the place of tripped images, one at a time, and merged the two histories. That needed tripped stores to forget their rejoins and withdraw their witnesses, and epochs that leapt, were lifted and [counted on from the date](dated-lives.md). All of that is gone, and commit 07e58f69 is the last release that has it. A proof is final, and a tripped store copies nothing.

A real disk that is started beside images which still serve [stops them](contests.md).
