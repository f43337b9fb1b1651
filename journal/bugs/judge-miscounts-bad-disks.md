# The simulator took a third disk, or put an outdated one back, and then demanded what only two bad disks allow

- State: fixed
- Harm: minor
- Found by: the simulator, in 8 seeds
- Test: `values_are_put_and_read_again_after_every_storm` in `testing/sim/tests/seeds.rs`, for the first row. The others were replayed before and after

The first three looked like lost data, since a value could never be read again. In each row the replicas did the only safe thing.

| seed | what happened | the judge now |
| --- | --- | --- |
| 7696, 12187, 19687 | Two of a put's three holders were emptied while the third's reads failed. They rejoined with the stamp alone, and so counted as sound. Then the third was emptied, before any peer could have had the bytes. The promise needs each value to be left on one replica. | spares the last copy, but only on a replica whose reads it has made to fail. So a rejoin that takes a stamp needlessly is caught as before |
| 19687, once that copy was spared | The holder could read for 500 ms before it was cut off, but all copying of values was cut for that whole time. | counts its 400 ms from the end of such a cut |
| 8171, with `--answers` | An empty stand-in put its rejoin on record and died. The real disk returned, passed its witness, and was trusted for 2 ms until a peer disowned it. Two old images followed, so three stores had nothing to vouch for them. | counts a disowned disk towards the two until it has rejoined. It must still hold all that it saved |
| 2264 | Under `trust_after_reboot` a copy of a disk went on in the original's life, and saved an update. Both counted as current, and the operator mounted the older. | takes a shelved disk for current only if no other has flushed data in its place since |
| 70011074, 70016754, 70017714 | A copy that lacked nothing started beside the store's witness, which then followed it. The operator mounted the original, and the witness rightly exposed that as a third bad disk. | takes a copy that starts whole, and holds the same records, values and promises, for the current disk in the original's place |

**Checked** by a second reader, for the last row only: in each seed the rule applies to exactly the store that the old judge called sound and that started as blank, and the copy has its original's last vote. Two seeds then serve. In 70017714 the count becomes three bad disks, so the judge no longer asks for service. That is looser: an original that lacks no data counts as bad from its copy's start until it is trusted again, even if the witness has not moved. The other disks must still hold all that was saved.
