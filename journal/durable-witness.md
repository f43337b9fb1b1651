# A witness that outlasts a reboot

## The problem

The only witness lay in memory, so after a blackout a restored store looked like a current one. Six known issues came from that, and two of them published a revoked commitment. A review then found [a third way](bugs/restored-stores-forget-a-freeze.md), which no proof from a peer could ever catch: the backups had lost a freeze, and no update.

We had written that only a counter in hardware could tell the two apart. That was wrong. Any memory outside the restore will do.

## The options

| memory | result |
| --- | --- |
| A TPM's counter | An emulator took 0.5 ms for an increment, or 23 ms through its tools. Real chips are said to be slower and to wear out, so the counter cannot follow each flush. Restoring the emulator's state turned it back from 610 to 510. |
| The identity of the store's files | `cp -a` over a store kept every inode and time of birth. It would also condemn a complete, current copy. |
| Asking each channel's peer | A model broke it with a lying peer, and with the lost freeze. |
| A file on a second disk, as one more condition | Chosen. |
| The same file as a proof of its own | Built, as `trust_after_reboot`, and off. See below. |

## Not disowning the real disk

Exposing a backup is easy. The work was in making sure that a backup which is started by mistake changes nothing that the real disk needs, since three lost stores stop the cluster for good.

- The witness first followed every store that was whole. But a lagging replica's backup can be its real disk byte for byte, and starting it would then expose the original. Now no doubted store writes the durable witness until it has the pages to rejoin. Its checkpoints remember the frame at which the witness rests.
- A lost store takes no incarnation until then either. That is needed less than we expected: a new incarnation only costs the real disks their proof. It is what lets three of them resume alone after a restore with no reboot.
- Deferring the incarnation opened a hole. A rejoin relied on a peer's new life to notice that the peer had been restored between its page and its copies. A store with no life of its own therefore names none in its copies, and gives no page.
- An unwitnessed store first logged that it was lost when its rejoin began. An original disk would then have been lost for good by a power cut. It now just withholds the new witness's id until it is trusted.
- A new rule of the simulator says that a run which destroys no disk must be able to resume. One of its first 4,000 seeds broke it, by [three unfinished rejoins](bugs/three-half-rejoins-stop-the-cluster.md).

## Witnesses that are as old as the backup

A backup of a whole host by `rsync` or `tar` takes the witness along. File identity is no use for the store, but it suits the witness, which should never be copied: a copy is born later, and makes no store whole. A wrong guess costs only an `attest`. The disk's serial number does the same for a cloned disk. That part has run only on a fake sysfs.

We thought that a random id made a witness which had been left behind harmless. It [still vouched](bugs/abandoned-witness-vouches-for-a-backup.md) for the backup of that very moment.

The default folder is in the bundle, the one place that every cluster file has and no restore of a store touches. Beside the data folder, it would share that disk's snapshots and its lack of room.

## Every answer waits

At first only seals and promises waited for the witness's flush, and we allowed the others 50 ms. No timer bounds a flush, and [restored stores published a revoked commitment](bugs/lazy-witness-vouches-for-a-backup.md).

| when the witness is flushed | verdict |
| --- | --- |
| In the background | The model signs a revoked state (`UpdateWaits`) |
| Beside the log's flush of the same frame | A power cut can leave the witness a frame ahead. The sound store then has the very bytes of a backup that lacks one answered update, so it must count as exposed, and a blackout under load could stop the cluster for good (`LogFirst`) |
| Beside the log's flush of the next frame | Safe, and not built. An update still waits for two flushes. On paper it saves half a flush of queueing |
| Beside the same frame, with a copy of that frame in the witness | Not built at first, since it puts secrets on that disk and needs a new format. [Built since](side-by-side.md) |
| **After the log, before any answer** | Chosen for 0.6.0. It deleted a thread, a brake and three locks |

At 3,000 updates a second on 40,000 channels, with five replicas on one idle machine of 32 cores and store and witness on one disk, the p50 went from 1.92 to 2.96 ms and the p99 from 4.36 to 5.54 ms. Those are medians of three alternating runs of 20 s. The CPU was unchanged.

The simulator's `WitnessStalls` lets writes reach the page cache and completes no flush. The flush is tried again and again there, where a real one would block. The new fault changed what every seed draws, and the first 205 no longer met a second birth. Which rare path they meet is chance, so that test now plays further seeds until it has met each. It judges all of them as before.

## What it cost at first

The witness was written before each answer and flushed beside the updates. A write took 6.6 µs of CPU on ext4, and a flush, at most 25 a second, took 170 µs.

At 3,000 updates a second on a quiet machine of 32 cores, over five alternating turns against 0.4.0, the p50 went from 1.46 to 1.50 ms, the p99 from 3.10 to 3.27 ms, and the replicas' CPU from 4.91 to 5.12 cores. That build had other changes too.
Ten more turns with all of those changes gave 1.46 and 1.50 ms again, and 5.02 and 5.15 cores. The worst turns were 1.62 and 1.65 ms, and 5.10 and 5.42 cores.

One or two restored stores after a blackout used to pass unnoticed, and rejoin. They are now lost, and wait for `replace`. Sparing them that would let two whole images beside one restored store publish a revoked state, with no word from anybody.

## Trust after a reboot

| | by default | with `trust_after_reboot` |
| --- | --- | --- |
| time stalled under overlapping faults | 10.2% | 0.1% |
| under repairs | 30.3% | 0.1% |
| under long partitions | 23.4% | 0.1% |
| an update's p50 and p99 | 3.2 and 14.6 ms | 3.9 and 16.7 ms |

That was before every answer waited, so the last row no longer differs. The stalls are the simulator's, with five seeds a row. The waits are of 1,500 single updates through the gateway, alternating between two clusters, with a debug build on a busy machine. They show only that the second flush costs far more than the 3% at which every answer would have waited for it.

The model signs a revoked state with that setting after a single whole image, so it is off. Peers could narrow that risk by remembering each replica's newest frame. That is not built.

## The wait for a proof

The plan was to keep what is left of the minute in the witness in memory. It is in the store's own record instead, and is believed only under a witness. That needs no new path from the replica to its witness, and costs 60 small flushes after a blackout.

## Earlier reproductions

| reproduction | now | test |
| --- | --- | --- |
| `third_bad_disk backup`, `cluster_behind_node` | The restored store needs `replace`. | `test_a_wrong_replace_beside_a_restored_store_refuses` |
| `proven_behind restarted` | The backups never become ready. | `test_five_restored_stores_refuse…` |
| `health_on_other_birth` | The second bootstrap needs a bundle that names no birth. | `a_node_does_not_take_another_births_replicas_for_trusted_ones` |
