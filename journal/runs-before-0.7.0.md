# What was not checked, and what failed, on the way to 0.7.0

## Not checked

- **No second reader or tester:** wire 5, the pool's upgrade, `recover`'s silence, root's files, the equal retry and its rule in the simulator's judge, and most fixes of the testers' finds. Nor two changed set-ups: the wallet of `test_forwards_of_a_calm…`, and the narrowed warning in the test of a change of bucket.
- **Read by someone else, but with no tester:** the testers' own mends of a superseded replica's new life and of a late put's call for `attest`, and of a store that stopped copying. Vouchers in a cell that is short of cores have no test. `own_cores` has met neither separate hosts nor a real cgroup partition, and the spacing's last thresholds were not timed alone.
- **Weaker, by second readers:** LDK's `waiting_closes::…last_step` and `borrowed_funding`, and the judge in `optimum.rs` by 1.5%. The simulator's restores no longer ask that a held close is kept. [Older ones](checks-of-0.6.0.md#checks-that-had-become-weaker) remain.
- **No tester either:** the mends that testers made themselves, the split ahead of admission, the deferred commitment's mend, and the restaged `lost_forwards` scene. The crowd's rules had only three runs of one scene by someone else. Contests were modelled after the code, and revocation, the deferred commitment and the doubt from a close have no model.
- **Looser:** four cases in the simulator's judges ([three](bugs/judge-miscounts-bad-disks.md), and the restores' operator may dismiss a contest), `two_blocks_are_enough…`, and four tests whose wallets grew by a tenth.
- [Three mutants](mutants.md#left) of the fees survive. Nobody else has read the 22 tests that the others brought.
- [The check of the promises](checks-of-0.7.0.md) ran at 1fb12df7 on a crowded machine, and [the earlier finds](finds-on-0.7.0.md) at 76cfb72d, without 147 controls and five inputs. The claims have had four fixes since, which met only the tests and sieges, and in part the simulator.
- The simulator takes a disk for bad as soon as a whole copy of it starts, which is looser than waiting until the witness has moved. A test of a stranded node's failed channel has only the old folder.
- No test pauses a node with a forward's signatures in hand, or has `recover` win an HTLC whose preimage comes after images have tripped.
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
| Storm 2353, and 26 of 60 blind sieges | The storm's judge left no time for a bid, but its trace showed [a split](bugs/unconfirmed-split-starves-a-claim.md) and [climbs](bugs/blind-climbs-lose-insured-htlcs.md) that lost HTLCs. Both are fixed |
| Storm 61001325, 1 of 8,000 | [A late put](bugs/late-put-calls-for-attest.md), which is fixed |
| A zone that reboots before a successor has rejoined, 1 of 21 | [Mended](bugs/zone-reboot-after-a-repair-once-asked-for-replace.md) on the virtual clock. That it was this run's cause is inferred |
| 10,000 closes on five hosts, the first of two plays | [The simulated chain was starved](pool-on-machines.md#closes-and-power-cuts), and mined five blocks in 0.7 s |
| New tests of Core Lightning: a standby's refusal 2 of 5, fresh addresses 1 of 10, and a sweep within 90 blocks once | The signer closed its socket before it printed. The others mined before the broadcast, by reading. All are mended |
| Two rounds on real disks, and the testers of the flush and of Core Lightning | A late copy that was refused, a store that stopped copying, two revoked commitments and a standby that ended its node. No release had them, and all are fixed |
| 600 nodes on two cores, and 200 at twice the top rate | Gaps of 12 and 27 s, and of 2.6 s. [Seen](bugs/overload-starves-one-node.md) |
| Two new tests of asking three replicas | They failed their first, guessed limits, and were loosened |
| CI at 86f30281, in `ldk_routing` | The scene ordered a cooperative close straight after a payment, and LDK refuses one while a monitor update is in flight. That cause is from reading. The scene now waits until LDK takes the order |
| `ldk_routing`, 4 of 7 copies that ran at once, at a load of 250 | All had passed the mended close. The scenes of an adopted close then failed with "B has not read the payment", and once in waiting for its commitment to be saved. The rig waited 300 ms for a first payment to settle. Without that pause the first error came in 6 of 6 runs, and in none once the rig waits for the HTLC to go |
| 20,000 storms, 3 seeds, and 20,000 answers, 1, at 76cfb72d. None of 20,000 restores | The judge [mounted the wrong copy](bugs/judge-miscounts-bad-disks.md), and [wanted an ended preimage](bugs/judge-wants-an-ended-preimage.md) |
| Insured sieges, 1 of 20,000 | [Small coins](bugs/small-coins-cap-a-padded-close.md). A tester then found [a gap in that fix](bugs/close-with-small-coins-misses-a-small-rise.md). None of 10,800 fresh ones lost after the first fix, and none of 3,800 after the second |
| Blind sieges with ordered closes: 18 of 63, 9 of 180, and then 3 of 2,877 and 1 of 2,362 of all blind kinds | The first two are fixed, and so are [two of the three](bugs/unguided-closes-leave-too-little.md). The other two seeds are [fixed since](bugs/blind-claim-misses-its-last-block.md) |
| Sieges with small coins, 1 of 600 | With its 20 inputs the close would have cost more than the HTLC. The judge counts one |
| The check of the promises, six runs | Starved replicas, the player's retries, and a checker that was outdated or too strict. [Each is listed](checks-of-0.7.0.md) |
| The earlier finds and fault inputs, 24 and 19 more that passed only in a copy | Outdated set-ups, and two promises that the changelog now calls weaker. [Each is listed](finds-on-0.7.0.md). `twin_replica` failed five times on five busy cores, and passed in both its forms on ten idle ones |
| The fuzzer of the log, three times | Faults of the target, which is mended |
| The claims' tests in the `sim` profile | One overflows a stack of 2 MiB, and passes with a larger one and in the default profile |
| A minute at 18,000 a second, and the first run of `update_cost.py` | A p99 of 55 ms. The script ran beside builds, and passed on the idle machine |
