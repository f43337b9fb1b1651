# Open work

The README lists [every open bug](../README.md#known-issues), worst first, and each bug's file says what was tried. This has what that list cannot show.

## Next, worst first

1. **Regressions that are still open.** `doubt-leaves-an-htlc-undefended` loses an HTLC that 0.5.0 wins. `ldk-third-reboot-stalls-node` and `ldk-trial-frees-no-room` come from the same fixes, which stay since they end revoked states. `lone-coin-is-too-dear-for-a-small-htlc` is the rest of one in the fee wallet.
2. **Losses with a fix left to try.** Each file names it.
   - The fee wallet's last blocks: `first-split-still-loses-a-race`, which has no test yet, `last-claims-share-coins-badly`, `short-wallet-misses-a-last-rise`, `small-htlcs-take-the-only-coin` and `short-wallet-keeps-under-nine-tenths`. Each mend there has added a case to the dealing of coins, which wants one rule.
   - `fees-outgrow-wallet`, `unseen-rival-delays-claim` and `barely-worthwhile-penalty-waits`.
   - `neighbours-preimage-on-one-disk`, `cln-cut-off-disk-takes-preimage` and `ldk-refused-claim-on-closed-channel`.
   - Whole images: `distant-fork-goes-unmarked`, `ldk-images-repeat-a-forward`, `ldk-two-acting-histories-keep-one` and `restored-values-merge-by-stamp`.
3. **Open, though a second reader accepts that no fix can work:** `unvetoed-step-comes-back`, `slow-old-block-looks-like-a-pin` and `cut-batch-spends-the-wallet-early`. So are the two that publish a revoked state, short of memory outside the five machines. The figures for `padding-after-the-forward` have had no second reader.
4. **Moves.** The voters must follow the placer's rule, and a successor must copy before it asks for votes. The model has no hung replica yet. Nobody has traced the successor that "replaced a replica whose host was not yet given up".
5. **The pages' disagreements with each other** have not been gone through, and the figures of `ldk_failover` predate its 15 slots.

## Gaps in fixes, known from reading, with no test

Those that could lose money come first.

- A standby on the library of 0.5.0 does not see the mark of a close that had no token, and could revoke the published commitment. That rule has no model, and nor has Core Lightning's refusal to sign a revoked commitment.
- Replicas of 0.5.0 never get a node's doubt, so they may close such a channel. A gateway of 0.5.0 still reads a timed-out HTLC as paid after a retry.
- LDK: a commitment that arrives just as the disks fill needs a restart, or its forward is lost. On a node's own store, an exit within milliseconds of a claim leaves the preimage to the next start.
- `recover` still empties the fee wallet if all five salvaging replicas are down. A doubted store forgets an added node at a restart, until that node connects.
- A Bitcoin node that falsely names a rival or a missing input is believed. One claim that every node rejects may mark all five as unable to send.
- A dropped withdrawal's coins back no forwards while it can still confirm. One random scene with a short wallet won under half of what 0.5.0 won, and closes in their last chance that were ordered one by one once lost 4 of 6 where the earlier build lost 2.
- A node that speaks the wire can make any number of records.
- A full ZFS disk blocks an upgrade. Copies can fill a smaller disk whatever the quota. Several nodes' puts can exceed a full rejoin's 8 MiB, and a long backlog of puts can use the freezes' reserve. A fast writer once reached 150% of its quota and filled three disks of 128 MiB. Neighbours can shrink a node's quota below its use.
- A funded Core Lightning channel with under 30 slots now gets the fee limit of 30, which raises it for operators who had chosen fewer. LDK's cap on the rate is 25 sat/vB until the guard first looks at the channels.
- An agent that is started with another host's bundle acts as that host. Taking in a pool's copied operator's bundle may overwrite a newer roster.
- `lag_ms` and the cover for forwards still count doubted peers. A replica of 0.5.0 polls a doubted new one without a pause. The wire has new messages under its old number.
- Untried leads: `HtlcFailed` came 10 blocks late once, inside the wait for a proof. A read lacked a told failure once, 4 s after four Bitcoin nodes had gone. Updates that wait on full disks may block reads, and `check_secret` may never end beside a full and lagging replica.
- The changes to the systemd units have not run under systemd. The fees of a mass close were not measured again.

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
| Small segments, a wait before a flood, a harmless mutant | The mutant is caught. The other two were argued to be right, and nobody has checked that |
| The change of an earlier claim | It asserts its trigger |
| The sieges' ceilings and two judges | The ceilings are unchanged. The short wallet is judged by its worst scene, and the pin's bound is back for two blocks |

Newly looser, by second readers, and to be put right:

- The simulator's test of coverage may take 2,000 seeds, where it took 205, and the scene of a last holder replaces two of 28 focuses.
- Two scenes of forwards have wallets a tenth larger, one of fees runs at 5,000 sat/vB and not 900, and one of withdrawals builds its conflict by hand.
- The gateway's flood may come 20 times. No test shows that `move` repeats its order.
- The simulator's `came_late` excuses a late HTLC that was forwarded again, and `is_of_use` cannot catch a stale `EndedOffer`.
- The LDK rig's payers wait for a free slot, so at most 15 payments are in flight, and 5 on each channel of `ldk_failover`. Core Lightning's scene at 151 sat/vB now passes by a declined opening.

## Not yet run

- 20,000 seeds or sieges of any kind, any siege on 0.5.0, the mutants as a whole, and the audit's storms. The simulator draws failing witnesses, but found neither of their mutants.
- The steps on the clock five times in a row. About 55 new tests, and LDK's older scenes on images, were not seen to fail without their fixes.
- No tester has tried the latest fixes of pools and full disks, LDK's claims, heights and fundings, the wallet's last two changes, or the mends of regressions.
- What LDK's marks and Core Lightning's further flushes cost an update. The cluster's own wait went from 1.63 to 2.48 ms at p50 and from 3.62 to 4.27 at p99, in medians of three runs of 0.5.0 and of 4492d4e5. That is about what [the witness](durable-witness.md) alone had cost.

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
