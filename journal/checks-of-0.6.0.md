# The checks of 0.6.0

What had been loosened, run and not run when 0.6.0 was released. [Open work](open-work.md) has what is left today.

## Checks that had become weaker

| check | now |
| --- | --- |
| LDK's restores on whole images | 14 scenes run again, by kind |
| Four bugs of images that got an easier fault | Open again, with their scenes |
| A fenced node was restarted before it was judged | Removed, and the bug is fixed |
| Watches that ended inside the wait for a proof | 150 s again |
| Tests that required a loss | Expected failures, or bounds. A second reader calls six of them weaker, since they drop the losing case or bound a fee: `expiries`, `pins`, `mempool`, `estimates`, `relay` and `far_htlcs` |
| `ldk_failover` on 64 channels | Eight again, with at most 5 payments on each |
| Small forwards only with slots | An expected failure |
| Four closes outside the storm of `ldk_routing` | Back |
| A halved guarantee | Back, and the code follows |
| Small segments, a wait before a flood, a harmless mutant | The mutant is caught. A second reader finds the other two right |
| The change of an earlier claim | It asserts its trigger |
| The sieges' ceilings and two judges | The ceilings are unchanged. The short wallet is judged by its worst scene, and the pin's bound is back for two blocks |

Newly looser, by second readers, and to be put right:

- The simulator's test of coverage may take 2,000 seeds, where it took 205, and the scene of a last holder replaces two of 28 focuses.
- Two scenes of forwards have wallets a tenth larger, one of fees runs at 5,000 sat/vB and not 900, and one of withdrawals builds its conflict by hand.
- The gateway's flood may come 20 times.
- The LDK rig's payers wait for a free slot, so at most 15 payments are in flight, and 5 on each channel of `ldk_failover`.
- No test on real processes blacks out a successor that has copied and been accepted. The judge of traces excuses a hasty repair that joins late, and the pool's world never forgets that a cell has ailed.
- No LDK scene has a peer greet a running node again on images. The test of an awaited split was eased by a block after it failed.
- LDK's declined payer passes with any number of forwards under 48, and has no second payer.
- The simulator lets absent replicas return if a value's last holder could read it for less than 400 ms before it left. Nobody has checked that, nor the rewritten scenes of LDK's expired offer, unsaved claim and start beside full disks.

## Not yet run

- 20,000 of the other kinds than plain seeds and sieges, those of the wallet among them, any siege on 0.5.0, the audit's storms, and the steps on the clock five times in a row.
- The simulator alone finds an answer that outruns the witness, a peer's `error` that skips the wait, and two of three mutants of lost values. It [does not find](mutants.md) a witness's failed flush, an emptied peer's denial, or any of seven mutants that a rogue node could use.
- Many of the older new tests, and some of the latest, were not seen to fail without their fixes. Those with a mutant were.
- No tester has tried the three mends that came after the last check: the refused look of a replica of 0.5.0, and both connectors' holds of a forward with no height. Their finds pass, and their three mutants were not played. Nor has one played LDK's doubts, thin penalties, and preimages among several nodes.
- What LDK's marks and Core Lightning's further flushes cost an update. Nor what their checks of stale offers cost. The cluster's own wait went from 1.47 to 2.56 ms at p50 and from 3.24 to 5.02 at p99, in medians of three runs of 0.5.0 and of 430c299d. An earlier three gave 2.42 and 4.31 at 18128463, which is about what [the witness](durable-witness.md) alone had cost. The later runs spread from 2.33 to 2.74, and from 4.25 to 6.01.

An independent tester cut the power 320 times in compactions of values, 120 times in shipments and 315 times in migrations from 0.5.0, with unflushed writes dropped, and nothing was lost. Some cuts of shipments came after the rejoin had ended.

## Failed runs

[CI](ci.md#steadiness) has those of the tests that were repeated. Beside them:

| run | cause |
| --- | --- |
| Testers of the fixes showed 17 faults, 14 of them regressions | Each has its file |
| Three tests of the workers' queues | Their replica no longer gives keys before it has caught up. They use another light job |
| `a_peer_s_secret_stops_every_close`, once at a load of 110 | A close ended as unknown, and was not asked again |
| LDK's `backup-one-write-old`, 2 of 10 | It seems to have taken gossip for the forward. It then passed 16 of 16 |
| LDK's `a_close_that_waits_for_the_chain…`, once | Not proven. It now waits for the heights to be withdrawn |
| Core Lightning's `the_journal_proves_a_cluster_old`, once | Its set-up read a status once |
| The quick mass cheat took four blocks, and a takeover of `ldk_failover` 4.2 s, once each | Both ran beside builds, at a load of 200 to 300. Both passed at about 70 |
| Later testers showed 28 faults, and the testers of those fixes 22 more | Each has its file |
| Restores 31, 2472, 4694 and 5193 | The first two [fenced the only writer](dated-lives.md), and are mended. The third is [open](bugs/quick-return-strands-a-saved-update.md). In the last, the simulator took the birth from an empty store |
| Two of CI's tests on the clock, at ff7c95a6 | [A race in `withdraw`](bugs/withdraw-refused-while-reading.md), and a scene whose trigger a fix had removed |
| 39 of Core Lightning's tests in CI, with a `lightningd` on the path | `.ci/run` did not build the connector for them, and now does |
| LDK's `an_adopted_channel_waits_for_its_peers_proof`, once in CI | [A bug](bugs/ldk-start-skips-the-proof-wait.md) |
| A debug `ldk_fleet`, 6 of 7 times at a load of about 300 | Not proven: a payment failed. It passed 6 of 6 at a lower load |
| `test_a_channel_on_other_terms_is_declined`, once at a load of 450 | It sleeps after a disconnect, which is not mended. It needs a real `lightningd` |
| LDK's `the_real_disks_end…` and `an_adopted_proof_alone…`, once each | Not proven. Their set-ups now wait longer |
| The reproduction of a standby's stale header, 2 of 6 after its fix | The standby starts. The cluster seems to have closed a channel whose settlement the kill had cut short |
| Eight of 225 reproductions of older bugs, beside builds. Four more were not played | See below |

Of those eight, `full_in_mass_close` and `read_error_once history` passed at a lower load. `paid_on_closed_channel` allows 2 s for forwards to resume: under load 0.5.0 fails it too, and with 8 s it passes.
All 229 were played again at 4492d4e5, beside builds, and 226 were right. `pruned_room_on_full_disks` fills the disks with values, which the quota now prevents, so it needs a replacement. `mended_without_rows` missed its moment for the power cut.
`full_in_mass_close` had 586 of 600 channels frozen in time, at a load of about 160, and has not been rerun.

Later runs, at a load of 150 to 300:

| run | cause |
| --- | --- |
| Three testers showed 29 faults, and four testers of the fixes 23 more | Each has its file, or a paragraph in that of the fix |
| The replay `blackout` at ac045252 | [A fix](bugs/spent-channel-takes-steps.md) stalled a step for a minute, and was taken out |
| The replays `cheats_in_mass_close`, `closes_overflow`, `mass_close_five_nodes` and `pool_splits`, in the same run | Late penalties, late closes and a stall of 5 s, beside builds. Not traced |
| Six tests of the protocol at 06e6dfc0, and 23 of 51 seeds of moves | Offers wait for a height, which their rigs did not give |
| LDK's declined payer, with its old bound back | It forwards nothing, which is now marked as [the open bug](bugs/ldk-one-payer-stops-all-forwards.md) |
| `test_an_operators_requests_hold_up_no_update`, once | It waited 2.2 s against 2. Not proven |
| LDK's `only_a_close_that_the_node_orders…`, once under a mutant | By reading, it read the order once. It now waits for it |
| `ldk_fleet` and `the_history_limit_forces_no_close` on a slow machine | A channel's 15 slots were full. Their payers now wait |
| Five drains at once, 4 of 10, and a test of an old store, 2 of 10 | Peers did not answer a copying successor's pings, and `admit` had a race. Both are mended |
| Of the 229 reproductions of older bugs, at a657a7b8, `pruned_room_on_full_disks`. The other 228 were right, `full_in_mass_close` among them | It fills the disks with values, which the quota prevents. A copy that fills them with other data passed, after one whose single filler left them short of full |
| The reproductions of a removed node's values, and of scattered frees | The same. The first has a replacement in `operator/nodes.rs`, and a copy of the second passed |
| A whole CI run at 18128463 did not link LDK's tests | Its incremental cache came from a build that had been killed. It was cleared, and the run begun again |
| 4 of 20,000 seeds at 18128463. All of 20,000 sieges passed | [An open bug](bugs/values-stay-stuck-after-a-storm.md) |

The last runs, most at a load of 200 to 600:

| run | cause |
| --- | --- |
| CI at fcf5c33a, three tests | [CI](ci.md#steadiness) has each |
| Three testers showed 18 faults, and two testers of the fixes 7 more, six of them regressions | Each has its file, or shares that of its cause |
| The replays `blackout`, `cheats_in_mass_close` and `pool_splits` in CI at 6246084d, and `blackout` in 3 of 4 runs beside builds | Late claims or a stall, at a load of 100 to 600. All passed on a calm machine at 2373e8b3 |
| `test_all_five_move_by_hand…`, 6 of 33 | Its set-up read a status once and sent `move` once, which is mended. One update took 1.6 s, and one report was lost |
| Core Lightning's `a_recovery_collects…`, once, and two other scripted scenes | The first was declined a forward, for an unknown cause. The others opened before the signer had its terms |
| The reproduction of a late first split, 1 of 4 | [Listed](bugs/dear-last-closes-leave-a-claim-no-coin.md) |
| The reproduction of a twin replica, 2 of 6 | Updates were slow before the twin started, and all were saved |
| Five storms of a recorded load, with a few stalls | One was [a preimage beside full disks](bugs/full-disks-count-for-a-shared-preimage.md). The rest look like starvation, which is not proven |
| A panic of a replica's chain thread in its timer, once, and one scene that lost 1,760,000 sat | Neither repeated, in 390 stops and two reruns |

## The last check

At 4c519685, someone who wrote none of the fixes played the reproductions again, with their controls.

| set | right | the rest |
| --- | --- | --- |
| Those of this round's list | 359 of 366 | Two open bugs, and five set-ups that a fix has outdated. Adapted copies of two passed |
| Those of older fixed bugs | 227 of 228 | The twin replica, above |
| Those that the later testers wrote | 164 of 176 | Open bugs, three outdated set-ups, and the cost of a preimage beside full disks |

Two that fill the disks with values were left out, since the quota prevents that.

Another, who wrote none either, played records at that commit, mostly on a crowded machine. None lost data or sent a revoked state.

| run | result |
| --- | --- |
| 3,000 updates a second over 40,000 channels, with a pause, two kills, 10,000 closes and 60 cheats, three times | **Failed each time on closes in time.** At a load of 500, 6,143 were late. At 140 and 50, [2 and 33](bugs/mass-close-misses-the-sixth-block.md). Every cheat was punished in time |
| A pool of 100 nodes and 20,000 channels at 500 updates a second, with 17 moves | Kept, by both checkers |
| Four records of routing nodes under about 45 faults each, two with power cuts that drop unflushed writes | Three kept. In one a paused gateway died of a SIGHUP from an unknown sender, and one `status` reached no replica |
| Two storms of LDK and three of Core Lightning, one of each from 0.5.0 | Passed, by their own checks |
| The stores of five releases, and two upgrades from 0.5.0 under load, one rolling with 41 claims pending | Nothing lost |
| The README's commands, but for those of cargo | Passed. `ldk_failover` took 4.1 s for a takeover at a load of 300, and 1.3 s at most at 60 |
| Three fuzzers, four minutes each, with no sanitizer | No crash |

Not played: a pool at its full size or its upgrade, power cuts at the full rate, and the changelog's upgrade steps 1 and 4 to 6.
