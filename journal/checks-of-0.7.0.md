# The checks of 0.7.0

A tester who wrote none of the release listed its promises, recorded what clients sent and got back while replicas failed under load, and judged each record.

**The commit is 1fb12df7.** No run lost data, sent a revoked state or gave a wrong answer. Two runs at that commit failed, one by its rig and one by its checker.
Two fixes of the claims came later, f6d45a87 and b112bd55, and nothing here has played them.

**The machine was never calm.** The runs had nine cores of a shared virtual machine whose load was 50 to 150. So the waits below say nothing of speed.

## The promises

*Replays* are judged by the player's checker and by [the audit](../testing/audit/README.md). *Loads* play three routing nodes with two gateways each, their peers and a writer of values, and a third checker judges every call, event and block. *Routers* have two stock Core Lightning nodes pay each other through a guarded one.

| promise | how it was checked |
| --- | --- |
| Saved means a majority, and survives any minority | Replays and loads. With unflushed writes dropped: the drill, the second replay, two loads and the routers |
| No revoked broadcast, and none from a stale copy | Every submission in replays and loads. A router's stock peer also takes our last close |
| Strict order, and batches leak nothing | Every secret and signature in replays and loads |
| A minority refuses | Partitions in the first replay, and ones of six shapes in loads |
| Cheats are punished in 3 blocks | 124 cheats in replays, and those of loads, routers and the upgrade. Not with pins, or past a block's room |
| A replica catches up on 90,000 updates | Both replays at full size |
| 10,000 closes in 6 blocks, beside slow channels | Both, with three channels of 966 HTLCs. Not with relay delay |
| One writer, and *fenced* is final | Rivals, and takeovers in loads |
| Values are kept | Loads |
| Answers are whole, reads stay true and errors are true | Loads |
| Each HTLC on chain has one outcome, and a failure is 6 deep | Loads, with repeated hashes and reorgs. Not trimmed HTLCs |
| Nodes stay apart | Loads and the pool, with equal channel ids. No hostile node |
| A node needs no disk | The LDK router, and the LDK examples |
| A blackout resumes unaided, and waits while the bucket is away | The drill, routers and the second replay |
| Marked images sign nothing, and the real disks resume in any order | The drill, routers and loads |
| A bad bucket stops nothing that runs | Down, hung, slow, emptied and restored in loads. Not another cluster's |
| Full, hung and damaged disks, and deleted witnesses | One load |
| Moves need no other edit, and a pool repairs itself | Loads, routers and the second replay; the pool |
| Earlier stores open whole, and the upgrade loses nothing | Below |
| A lost cluster is recovered | Only from each release's archive |
| **Not checked** | Images from inside the window, proofs, forks and doubts beyond the LDK examples' own scenes; wrong clocks; twins; unfit Bitcoin nodes; a short wallet; `may_settle`; a standby of Core Lightning; revoked certificates; mainnet's guards; speed; Bitcoin Core |

## The runs at 1fb12df7

| run | result |
| --- | --- |
| 3,000 updates a second over 40,000 channels for 150 s: a pause of 30 s, 10,000 closes as fees jump, 60 cheats, two kills, an image, partitions and a blackout | Kept, by both checkers. All closes took at most 6 blocks, and all penalties 2. The machine did not keep up from the closes on, and updates queued for up to 59 s. Two stalls: 3.3 s while a partition left two trusted replicas and one that was rebuilding, and 4.1 s for the blackout's restart |
| The same traffic on ext4 images that drop unflushed writes: the pause, a bucket that is down, hung and emptied, a zone's power cut, an image, two blackouts and a move | **Failed, on a stall of 9.9 s**, by both checkers. All else was kept, with closes in 6 blocks and waits of up to 8 s. See below |
| A pool of 200 nodes, 4 cells and 60,000 channels at 1,500 updates a second, which grows to 15 hosts, with 21 moves, a lost zone and a scrambled map | Kept, by both. The longest wait was 0.6 s |
| `faults.blackouts`, as seeds 21 and 22 with 50 of each, and marks in SeaweedFS | 100 blackouts resumed unaided. 100 restores were refused, and lost nothing of 44,000 updates |
| Four loads: 23,453 steps under 175 faults. One has the Python client of 0.6.0, and makes none of the new calls | Three kept. **That one failed one check of 147,204.** See below |
| The first of those records, doctored in 18 ways | Each was caught |
| Core Lightning 26.12.1 as the router, and then the example `ldk_node`: three each of nine faults, and a move | Kept: 1,301 and 1,458 payments, no close, and exact books. A cheat was then punished, and an ordered close swept |
| Both routers again, begun on 0.6.0 and upgraded with 20 and 28 HTLCs pending | Kept: 587 and 692 payments, with one of each fault afterwards |
| `audit.upgrade` from 0.6.0, under load with claims pending, and `--age-s 100` | Kept. The longest wait was 2.1 s |
| The stores of six releases | 14 of 14 tests |
| The tests of 0.6.0's Python client, with that client | 23 of 23 |
| `audit.rivals --load` | Kept |
| Core Lightning's own storm, and its test of the upgrade | Passed |
| `ldk_routing`, and the README's `ldk_failover` and `ldk_fleet` | Passed |

The routers' faults are a kill of the router, kills and pauses of replicas, power cuts, a blackout, one with the bucket down, a hung bucket, two old images, and three to five marked ones.

Of the changelog's upgrade steps, the bucket, `--check`, the joint restart and the nodes' changes were played. The wallet's top-up, the lock-out of old images, the units, the package and a pool's upgrade were not.

### The stall of 9.9 s was the player's

An image took 17 s to rejoin, and the script fell 27 s behind. So the second blackout and the move came while the player was resolving HTLCs after the trace, mostly on channels that had closed.
All five were trusted 4.3 s after their start, and from then on the record has about 265 answers of *closing* a second.

After an outage the player retries one request at a time, and lets the rest go at the first success. *Closing* does not count as one. So it took 6 s more to reach an open channel, whose step was saved at once. The run was not repeated, and the player is not mended.

### The load's one failed check was too strict

A forward was declined as `IncomingClosed`, and the checker found its incoming channel open. The step had a second offer, which the checker overlooked since that channel had also received its hash.
The node had just ordered that channel closed, with an unknown outcome, and a writer declines such forwards.

## The runs before the code was frozen

These were at 76cfb72d, on five cores, at a load of 40 to 220.

| run | result |
| --- | --- |
| The first replay at full size | **Failed: 184 of 10,040 closes took 7 blocks.** All else was kept. The replicas took 4.1 of the five cores, and the block after a rise in fees had 1,496 of our transactions where others had 3,600. That they rebid too slowly is inferred. The audit's checker passed it |
| Seven loads: 37,139 steps under 262 faults | Four kept. **Three failed**, as the next rows say |
| A read no longer showed a preimage | The checker was outdated. A read hides it once our timeout has taken the output back, unless a received HTLC needs it. The check now allows just that |
| A cut had carried no bytes before it began | The rig's check of itself. The replica was 0.8 s old |
| 14 calls ended as *unknown* where a refusal was due | Each began within 0.3 s of a new cut or of the gateway's start. A writer counts the replicas that it heard in the last 500 ms, and the checker those of the instant |
| Two records, doctored | 17 of 18 caught in the first, which had no takeover to doctor, and 18 in the second |
| 100 blackouts and 100 restores, three routers, the upgrade, six releases' stores, the old client, rivals, a small pool and a small replay on images | Passed |
| The drill and a trial of its new check, twice each | They timed out, in drafts of that check |

The loads' checker was written for 0.6.0. Two more of its checks changed with [the outcomes](outcomes.md): an output that we took back may fail beside a preimage, and only `paid_hashes` counts as told. Two are new: marked images save nothing, and an HTLC is paid only if its own close shows or lacks it.

## What the check changed

- The drill took a dead gateway for one that refused. It now waits until the gateway reaches all five, and requires a refusal. A dead gateway and a serving cluster were each seen to fail it.
- The window lacked images from before the upgrade, which ignore marks.
- The README's "any two lost or restored disks" holds only without `trust_after_reboot`.
