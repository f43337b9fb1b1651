# Open work

One page lists [every open bug](../docs/known-issues.md), worst first, and each bug's file says what was tried. This has what that list cannot show.

## Next, worst first

1. **A loss:** [blind claims can outspend their insurance](bugs/blind-claims-can-outspend-their-insurance.md), in 2 of 128 sieges in which no node answers `getblockstats` and the estimates are stale. It goes before more speed work. The first mend, `plan/unseen.rs`, has had no tester. Branch `held-blind` has its mutant, and a rule that leaves 1 loss in 1,086. It is held back because that loss, seed 32053, is new and not traced.
2. **Worse than 0.6.0.** The replicas take 15% more CPU at 3,000 updates a second. The recommended wallet admits 17 large forwards on separate channels at once. The real disk of a single image stops a sound cluster until `attest --not-rolled-back`, and [can then bring back a denied step](bugs/unvetoed-step-comes-back.md). In a busy cell a failure costs a call up to 20 ms more. One writer now has one reader, and its 30,000 a second on separate machines has not been repeated.
3. **Nearly every target of speed and scale is missed** ([one machine](time-table.md#every-target-at-9b197bac), [the pool](pool-on-machines.md)). Five hosts do not hold their share, so 15 were not run. Not begun: pacing a returning replica's load and look-ups, the duty's travel, and the waits at a million channels. Branch `held-hops` has an LDK hop of two commits in place of three, which awaits its tester, and two designs for the gateway that lost. `overload-starves-one-node` and `full-pool-makes-updates-wait` are still seen.
4. **Core Lightning** [cannot start beside a cluster that is behind](bugs/cln-cannot-start-beside-a-cluster-that-is-behind.md). The trial's week was repeated by a reader of the code, without Prometheus, the books, a fee spike or a drain. The standby's fencing and the close script have no model.
5. **Runs that are owed on today's code:** 20,000 each of storms, answers and insured sieges, and all the mutants. Commits of this release have since had about 21,000 storms, 1,200 answers and 2,900 sieges. Fresh storms find a new fault about every 8,000.
6. **One planner** was not attempted, and `crates/claims/src` has grown. `forks.rs` stays, for images that a false word or an earlier release lets in.
7. `claims` and `ledger` were timed up to 160,000 closes. `ledger` would take over 2 s for 40,000 that all have anchors.
8. **The manual** has 38,000 words against 35,000, since `docs/performance.md` is uncut and mostly from earlier releases. So `scripts/check_docs.py` fails, and is not in CI. Its commands were not run again after the rewrite, and protocol rules were mostly checked against the old text. `scripts/update_cost.py` has never built the last release itself.

## Gaps known from reading, with no test

- If a replica is moved or emptied during a change of bucket, nobody voids its old mark, and the operator must delete it. A mark that is first read after `attest` exposes an image only if the replica has not restarted in between.
- Machines that outlive their network by over 10 s lapse, so that blackout needs `attest`. A loop device counts as a second disk. Off mainnet, a folder of marks inside the store passes `--check`.
- Neither connector states its new offers, since both ask before they forward. Core Lightning's receipt is not saved under a small quota, and it never holds a forward between two unguarded channels.
- LDK can repeat `PaymentClaimed` at a start, as stock LDK does. Its `recover` may wait on full disks beside an undecided step. Each blackout uses up to 512 of a node's ids. Its cap on the rate is 25 sat/vB until the guard first looks at the channels.
- A yes to `may_forward` or `may_settle` books its cost until the next measure, so the recommended wallet admits about 100 small ones a second, and 16 large ones.
- A payment of the node's own that is open a whole delta after its expiry gets a false last chance, and can take a smaller HTLC's coin. Three scenes of mixed expiries [lose more](insured-rate.md) in wallets that admission now declines.
- Full disks cannot store the roster, so a superseded replica starts again as a lost one. `status --wait` only warns of a pending move. A doubted store forgets an added node at a restart, until that node connects.
- A node that does not use the writer can make any number of records.
- A full ZFS disk blocks an upgrade. Copies can fill a smaller disk whatever the quota, and a long backlog of puts can use the freezes' reserve. A node with over 4,096 adopted channels cannot close them all on disks that are down to their reserve.
- If a value is unreadable on all five replicas, no live one moves until it is put again. Nor can one be drained while its peers cannot give some history.
- Pools: a machine that has never served cannot check its first bundle if it is addressed by name. One with a new address stays the old host. A successor that never gets within 2 s of the load copies for ever.
- A replica that has missed a revocation and reaches no peer still takes `attest`, `replace` and `admit` from the thief. A gateway that stalls through its pause of 3 s can pass a thief's call on.
- A store that loses its power, and begins to rejoin while its witness is away, can end as unwitnessed where 0.6.0's was whole. It keeps its answers, but needs `attest` in a blackout.

## Not checked

- **No second reader or tester:** wire 5, the pool's upgrade, `recover`'s silence, root's files, the equal retry and its rule in the simulator's judge, and most fixes of the testers' finds. Nor two changed set-ups: the wallet of `test_forwards_of_a_calm…`, and the narrowed warning in the test of a change of bucket.
- **Read by someone else, but with no tester:** the testers' own mends of a superseded replica's new life and of a late put's call for `attest`, and of a store that stopped copying. Vouchers in a cell that is short of cores have no test. `own_cores` has met neither separate hosts nor a real cgroup partition, and the spacing's last thresholds were not timed alone.
- **Weaker, by second readers:** LDK's `waiting_closes::…last_step` and `borrowed_funding`, and the judge in `optimum.rs` by 1.5%. The simulator's restores no longer ask that a held close is kept. [Older ones](checks-of-0.6.0.md#checks-that-had-become-weaker) remain.
- **No tester either:** the mends that testers made themselves, the split ahead of admission, the deferred commitment's mend, and the restaged `lost_forwards` scene. The crowd's rules had only three runs of one scene by someone else. Contests were modelled after the code, and revocation, the deferred commitment and the doubt from a close have no model.
- **Looser:** four cases in the simulator's judges ([three](bugs/judge-miscounts-bad-disks.md), and the restores' operator may dismiss a contest), `one_coin_backs…`, `two_blocks_are_enough…`, and four tests whose wallets grew by a tenth.
- Most new mutants were only checked for staleness. Those of the marks and five of the answers were played, and caught.
- Many ported LDK scenes were not repeated ten times. Three scenes of images have no twin with a landed mark.
- Marks have met only SeaweedFS. A pool's units have not run under systemd, and no real LDK store of 0.6.0 was upgraded.

## Failed runs

| run | cause |
| --- | --- |
| CI at 652dbe0e, at a load of 100 to 250: the replays `mass_close`, `mass_cheat_two_down` and `node_loops` | Late claims and a stall, not traced. The same build passed them at a load of 40. Signatures then gave way to any busy program, and now do so only beside 128 writers |
| The same run: the fuzzers' build, a test of the pool's agent, and `test_forwards_of_a_calm…` | A missing module; a test that moved its bundle's path; a wallet with 0.5% of room. All are mended |
| 20,000 storms at ceb2dbf7, 9 seeds | One deadlock, and [eight that are since traced](bugs/storms-fail-in-rare-seeds.md) |
| Storms 155 and 2878 and answers 1913, on earlier commits | A false alarm of fee coins, "a paid HTLC never fails", and a judge that outran the replicas. None was traced, and the seeds now draw differently |
| Stale offers, 12 of 2,000 | [A bug of 0.6.0](bugs/recall-outlasts-its-height.md), which is fixed |
| Insured sieges, 12 of 14,833 | All are mended |
| The surge of 1,000 nodes: freezes over 2 s in 7 of the 12 runs of four earlier builds, and 2 of 5 at f43736e8 | [The journal](closes-before-updates.md) has each |
| Core Lightning's `a_cluster_on_old_stores…[peer]`, 1 of 5 | [Fixed](bugs/cln-error-misses-the-peer.md) |
| Tests of the bucket, 8 of 340, and that of a change of bucket, 2 of 4 | The rig used up the server's volumes, and the test forbade a warning that is right |
| LDK's cooperative close in an outage, 1 of 6 and then 1 of 12, and `none_is_reported_while_the_cluster_is_away`, once | A commit that had met an outage did not count as stuck, which is fixed. The others raced in their set-ups |
| Three cases of the reproduction of one disk that passes for two | Its mainnet layout lacks `marks`, which `init` now demands. A copy with `marks = "operator"` passes. `test_witness_guard.py` replaces it |
| An upgrade from 0.6.0 under load, with a reboot of all five | The script waited for the wrong status before `attest`. It then passed, as did the upgrades by restart, by kill and of a pool |
| The testers of the marks, the insured rate and the answers | Two revoked broadcasts or missed rollbacks, four losses and a stale offer. Each is fixed or has its file |
| CI at a3bc9b34, at a load of 75 to 165, in six places | A rare path that no storm drew; [a replica's own lock](bugs/restart-meets-its-own-lock.md); a test of the old handshake; a metric that exists only in trouble; LDK's assertion on a deferred commitment; a scene that waited for ever for a fee bump. All are mended |
| CI at 3d0af30d, in three tests | The memory of a pruned channel; a wallet that is now split; a scene that took one replica's doubt for all five's. All are mended. That scene's first mend failed 1 of 10, since it wanted equal counts from all five, and the second passed 50 of 50 |
| 40,000 storms, 12,500 answers, 4,000 sieges and 8,000 later storms | Two silent waits for `attest`, a lost preimage, a budget spent twice, and four false contests. All are fixed. Seed 1842 met a rule that was taken out again |
| Insured sieges, 2 of 1,254 and then 1 of 100 | Too few coins, and admission before the first split. Both are fixed |
| `ldk_failover`, once | [Seen](bugs/woken-router-stops-without-a-word.md) |
| `hosts` and `share` on a starved host; `reconnect` before P-256; 600 nodes on two cores | Overload, with stalls over 5 s in the last two. [The journal](crowd-queue.md) has them |
| The reproduction of a backup that alerts nobody | It looks for `deploy` beside the old place of `faults`. A copy with the new path passes, and `test_monitoring.py` replaces it |
| The testers of contests, admission and certificates | A merge of values, a false doubt, a false stop, two security holes and a revocation that did nothing. All are fixed |
| Storm 2353, and 26 of 60 blind sieges | The storm's judge left no time for a bid, but its trace showed [a split](bugs/unconfirmed-split-starves-a-claim.md) and [climbs](bugs/blind-climbs-lose-insured-htlcs.md) that lost HTLCs. Both are fixed, but for item 1 |
| Storm 61001325, 1 of 8,000 | [A late put](bugs/late-put-calls-for-attest.md), which is fixed |
| A zone that reboots before a successor has rejoined, 1 of 21 | [Mended](bugs/zone-reboot-after-a-repair-once-asked-for-replace.md) on the virtual clock. That it was this run's cause is inferred |
| 10,000 closes on five hosts, the first of two plays | [The simulated chain was starved](pool-on-machines.md#closes-and-power-cuts), and mined five blocks in 0.7 s |
| New tests of Core Lightning: a standby's refusal 2 of 5, fresh addresses 1 of 10, and a sweep within 90 blocks once | The signer closed its socket before it printed. The others mined before the broadcast, by reading. All are mended |
| Two rounds on real disks, and the testers of the flush and of Core Lightning | A late copy that was refused, a store that stopped copying, two revoked commitments and a standby that ended its node. No release had them, and all are fixed |
| 600 nodes on two cores, and 200 at twice the top rate | Gaps of 12 and 27 s, and of 2.6 s. [Seen](bugs/overload-starves-one-node.md) |
| Two new tests of asking three replicas | They failed their first, guessed limits, and were loosened |
| CI at 86f30281, in `ldk_routing` | The scene ordered a cooperative close straight after a payment, and LDK refuses one while a monitor update is in flight. That cause is from reading. The scene now waits until LDK takes the order, and nobody else has read that change |
| `ldk_routing`, 4 of 7 copies that ran at once, at a load of 250 | All had passed the mended close. The scenes of an adopted close then failed with "B has not read the payment", and once in waiting for its commitment to be saved. **Not traced.** It is not an unsettled first payment, for which the scene already waits |
