# Open work

One page lists [every open bug](../docs/known-issues.md), worst first, and each bug's file says what was tried. This has what that list cannot show.

## Next, worst first

1. **Eight of 20,000 storms fail** ([the seeds](bugs/storms-fail-in-rare-seeds.md)). One is the judge's fault. The others are not traced: a late penalty, a late sweep, a false refusal, a false alarm, and three with a value that cannot be read. So is one of 15,500 seeds of answers. At 0.6.0's last check, 4 of 20,000 failed, all from one bug that is fixed.
2. **An admitted HTLC can still be lost at the insured rate:** `padding-empties-the-wallet`, `ordered-closes-spend-the-insurance` and `last-premiums-leave-crumbs`. Ten of 14,833 sieges lose one. Counting the free slots in admission would end the first.
3. **Worse than 0.6.0, inside the window:** `restored-values-merge-by-stamp` and `ldk-stopped-cluster-keeps-the-monitors`. With `distant-fork-goes-unmarked`, the first comes from the one merge that is left, of a real disk beside serving images. A returning disk's count of votes could refuse it.
4. **Worse than 0.6.0, in time.** With five replicas on one core, closes were late in 6 of 6 runs, against 1 of 3 (`plans-starve-closes`). In a surge of 1,000 nodes, closes and penalties are now in time, but two of five runs had a freeze over 2 s, and updates fall to 190–540 a second from 1,000–1,800. The p99 at 3,000 a second [rose by a sixth](time-table.md).
5. **The other open losses and wrong answers:** `barely-worthwhile-penalty-waits`, whose fix made closes late and was taken out, `ldk-no-ballast-needs-a-restart`, `ldk-images-repeat-a-forward` and `unvetoed-step-comes-back`.
6. **One planner** was not attempted, and `crates/claims/src` has grown.
7. The README's speeds and `docs/performance.md` are from earlier releases. The table of stalls in `docs/storage.md` predates the marks.

## Gaps known from reading, with no test

- If a replica is moved or emptied during a change of bucket, nobody voids its old mark, and the operator must delete it. A mark that is first read after `attest` exposes an image only if the replica has not restarted in between.
- Machines that outlive their network by over 10 s lapse, so that blackout needs `attest`. A loop device counts as a second disk. Off mainnet, a folder of marks inside the store passes `--check`.
- Neither connector states its new offers, since both ask before they forward. Core Lightning's receipt is not saved under a small quota, and it never holds a forward between two unguarded channels.
- LDK can repeat `PaymentClaimed` at a start, as stock LDK does. Its `recover` may wait on full disks beside an undecided step. Each blackout uses up to 512 of a node's ids. Its cap on the rate is 25 sat/vB until the guard first looks at the channels, and no alarm names the channels that hold that cap down.
- A yes to `may_forward` or `may_settle` books its cost until the next measure, so the recommended wallet admits about 200 a second.
- A payment of the node's own that is open a whole delta after its expiry gets a false last chance, and can take a smaller HTLC's coin. Three scenes of mixed expiries [lose more](insured-rate.md) in wallets that admission now declines.
- Full disks cannot store the roster, so a superseded replica starts again as a lost one. `status --wait` only warns of a pending move. A doubted store forgets an added node at a restart, until that node connects.
- A node that does not use the writer can make any number of records.
- A full ZFS disk blocks an upgrade. Copies can fill a smaller disk whatever the quota, and a long backlog of puts can use the freezes' reserve. A node with over 4,096 adopted channels cannot close them all on disks that are down to their reserve.
- If a value is unreadable on all five replicas, no live one moves until it is put again. Nor can one be drained while its peers cannot give some history.
- Pools: a machine that has never served cannot check its first bundle if it is addressed by name. One with a new address stays the old host. A successor that never gets within 2 s of the load copies for ever.

## Not checked

- **No second reader or tester:** wire 5, the pool's upgrade, `recover`'s silence, root's files, the equal retry and its rule in the simulator's judge, and most fixes of the testers' finds. Nor two changed set-ups: the wallet of `test_forwards_of_a_calm…`, and the narrowed warning in the test of a change of bucket.
- **Weaker, by second readers:** LDK's `waiting_closes::…last_step` and `borrowed_funding`, and the judge in `optimum.rs` by 1.5%. The simulator's restores no longer ask that a held close is kept. [Older ones](checks-of-0.6.0.md#checks-that-had-become-weaker) remain.
- Most new mutants were only checked for staleness. Those of the marks and five of the answers were played, and caught.
- Many ported LDK scenes were not repeated ten times. Three scenes of images have no twin with a landed mark.
- Marks have met only SeaweedFS. Nothing has run under systemd, and no real LDK store of 0.6.0 was upgraded.
- The simulator's own sieges did not run. Stale offers had 20,000 seeds and answers 15,500, both at f71cbd15.

## Failed runs

| run | cause |
| --- | --- |
| CI at 652dbe0e, at a load of 100 to 250: the replays `mass_close`, `mass_cheat_two_down` and `node_loops` | Late claims and a stall, not traced. The same build passed them at a load of 40. Signatures then gave way to any busy program, and now do so only beside 128 writers |
| The same run: the fuzzers' build, a test of the pool's agent, and `test_forwards_of_a_calm…` | A missing module; a test that moved its bundle's path; a wallet with 0.5% of room. All are mended |
| 20,000 storms at ceb2dbf7, 9 seeds | One deadlock, which is fixed, and the eight above |
| Storms 155 and 2878 and answers 1913, on earlier commits | A false alarm of fee coins, "a paid HTLC never fails", and a judge that outran the replicas. None was traced, and the seeds now draw differently |
| Stale offers, 12 of 2,000 | [A bug of 0.6.0](bugs/recall-outlasts-its-height.md), which is fixed |
| Insured sieges, 12 of 14,833 | Two are mended, and ten are open |
| The surge of 1,000 nodes: freezes over 2 s in 7 of the 12 runs of four earlier builds, and 2 of 5 at f43736e8 | [The journal](closes-before-updates.md) has each |
| Core Lightning's `a_cluster_on_old_stores…[peer]`, 1 of 5 | [Seen](bugs/cln-error-misses-the-peer.md). Nothing revoked went out |
| Tests of the bucket, 8 of 340, and that of a change of bucket, 2 of 4 | The rig used up the server's volumes, and the test forbade a warning that is right |
| LDK's cooperative close in an outage, 1 of 6 and then 1 of 12, and `none_is_reported_while_the_cluster_is_away`, once | A commit that had met an outage did not count as stuck, which is fixed. The others raced in their set-ups |
| Three cases of the reproduction of one disk that passes for two | Its mainnet layout lacks `marks`, which `init` now demands. A copy with `marks = "operator"` passes. `test_witness_guard.py` replaces it |
| An upgrade from 0.6.0 under load, with a reboot of all five | The script waited for the wrong status before `attest`. It then passed, as did the upgrades by restart, by kill and of a pool |
| The testers of this work | Two revoked broadcasts or missed rollbacks, four losses and a stale offer. Each is fixed or has its file |
