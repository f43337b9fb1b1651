# Runs of the mutants

[Testing](../docs/testing.md#mutants) has the method, and [simulator.md](simulator.md#what-it-missed-at-first) what the first survivors changed.

Each table gives the first failing seed and its rule, and how many of the edited crate's tests fail. Seed numbers move with any change to the code,
and each row is from that mutant's latest run.

## As a set, for 0.7.0

All 815 mutants of 1fb12df7 ran. Directed tests caught 795 and the simulator 18, and two survived. None went unplayed, and none showed a bug in the product.
Of the 795, 22 had first survived at 76cfb72d, and have a new test or scene.

Two fixes of `claims` came later, f6d45a87 and b112bd55. At 60a1adf4, which has both, their three mutants were caught, and the 229 that a test in `claims/tests/chain` had caught ran again.
Two more survived there. So four of its 818 are [left](#left). The other 584 did not run again on that code.

**Method.** It is that of [the run after 0.5.0](#as-a-set-after-050), and its tools were again not kept.

1. All mutants were in one build, those of constants too. A probe before each edited statement showed which tests reach it. Most tests had 6 s for that. Replays and the tests of the command line, the simulator and the model's searches were left out.
2. Four seconds of the likeliest tests caught 623 of the 799 at 76cfb72d. For most of the rest, reading the tests' names found a catcher sooner than the ranking did.
3. A catch on the real clock had to fail twice, and pass with no mutant. A failing seed had to pass with no mutant.
4. At 1fb12df7 each mutant met its catcher once more, and that test ran with no mutant. This exposed one false catch: a build had replaced the test's program for a moment. Another test catches that mutant.

`update-needs-no-flush` counts as caught since its test, which takes 0.03 s, had not ended after 15 s.
A survivor did not meet every test, or the runner's 20,000 seeds, so some had a catcher that was not tried. Each test below was seen to fail with its mutant and to pass without. The causes are mostly from reading.

| mutant | why it survived | now caught by |
| --- | --- | --- |
| `rejoin-keeps-no-shares` | The real disks of its test no longer lose their tails, probably since they contest the images. | `the_shares_of_tails_that_rejoins_drop_keep_the_revoked_state_unsigned` |
| `earlier-shares-are-forgotten` | The same. | `also_if_one_of_the_three_has_given_a_later_share` |
| `merge-keeps-no-shares` | The same. | `a_tail_that_gives_way_to_a_copied_veto_leaves_its_share` |
| `outranked-tail-is-not-listed` | No test had a lower tail that only its summary shows. | `what_an_outranked_tail_had_accepted_is_copied` |
| `doubt-stays-behind` | No store in its test copied the tail. It takes a backup of a replica's present store. | `nor_with_the_copy_that_a_backup_beside_it_has_taken` |
| `real-disk-does-not-trip` | Its test asks only that nobody serves. | `a_real_disk_that_meets_three_tripped_stores_trips_too` |
| `lagging-disk-trips` | Beside three tripped stores, that disk trips anyway. | `one_that_missed_the_proven_update_does_not_trip_beside_a_single_image` |
| `exposed-store-keeps-its-damage` | The fault shows only after the next reboot. | `so_is_one_that_then_reboots` |
| `two-puts-in-flight` | No test had two puts of a value under way at a new epoch. | `a_new_epoch_does_not_rank_a_put_above_a_later_one` |
| `values-listed-before-their-flush` | The bench flushes at once, and 225 seeds missed it. | `a_page_of_values_waits_for_the_flush` |
| `two-votes-accept` | No test had exactly two votes. | `two_votes_accept_nobody` |
| `drain-beside-a-failure` | It had no directed test. The random histories were not tried. | `no_drain_begins_beside_a_replica_that_is_down` |
| `anothers-preimage-hides-a-failure` | Its test's HTLC is taken back on chain, which another rule covers. | `so_does_one_that_its_close_lacks` |
| `anothers-forward-sets-a-deadline` | The neighbour in its test has no preimage. | `a_neighbour_that_has_the_preimage_too_and_pays_it_onward_sets_it_none` |
| `listing-misses-steps-in-flight` | Its test's step goes out a second time, which tells the listing. | `nor_is_one_whose_step_goes_out_only_once` |
| `stuck-header-stops-the-climb` | A blind penalty climbs anyway. | `a_header_that_stays_ahead_does_not_put_off_the_climb_past_a_pin` |
| `full-clusters-keep-their-rank` | It cost its tests at most a block. | `nor_do_they_hold_up_an_htlc_that_is_worth_less_than_theirs` |
| `stuck-split-is-forgotten` | The HTLC was still won, in its last block. | `it_does_not_wait_for_another_split_until_its_last_chance` |
| `never-announce-again` | The tests end while a replacement can still be paid for. | `a_claim_with_no_budget_left_for_a_replacement_is_sent_again_as_it_is` |
| `short-wallets-choose-greedily` | It stays over the 90% that the test asks for. | `a_wallet_that_pays_for_few_channels_chooses_the_best_of_them` |
| `awaited-split-dawdles` | Its edit had come to miss the blind climb, and the test had a block to spare. | `a_split_that_a_claim_waits_for_doubles_its_bid`, with a further scene |
| `report-a-forward-twice` | LDK drops the duplicate by itself while the incoming channel is open. | `its_block_reports_no_second_forward_once_the_incoming_channel_has_closed` |

For the fee wallet, what worked was to play a grid of scenes with and without the mutant, and keep one in which they differ.

The first scene above restores five images together with their witnesses, which nothing exposes. The three real disks then keep the revoked state unsigned, but all lose the update itself, so no commitment is signed at all.

**Mended.** `freeze-keeps-no-shares`, `oldest-tokens`, `anothers-forward-sets-a-deadline` and `anothers-settling-sets-a-deadline` no longer compiled.
`height-outlasts-an-outage` is deleted. The height that it kept now only refuses HTLCs that have expired, and `old-height-outruns-the-pongs` has its rule.

### Left

None is marked harmless, since that was not shown. So a full run of `run.py` may fail on these four.

- `blocked-split-keeps-its-coin` survives, as it did after 0.5.0. It passed 122 tests that reach it and 300 sieges, and changed no result in 228 further scenes. Its clause may be needless.
- `first-part-keeps-the-coins` was caught at 76cfb72d by a test of three blind sieges. At 1fb12df7 it passed that, and 617 further insured sieges.
- `blind-claim-takes-crumbs` and `small-blind-claim-goes-by-the-estimate` were caught at 1fb12df7 by seeds of blind sieges with closes, and pass those at 60a1adf4. They also passed 78 such sieges each. The second loses an HTLC in `Siege::blind(44)`, which passes with no mutant. A test now plays that seed, which leaves three.

A test of a few drawn sieges loses its hold on a rule whenever the bids change. These three need scenes of their own.

Where blocks tell their rates, a split's doubling changed no result in 16 scenes or in the tests that were tried. The mutant now removes it in both cases, and only the blind one is tested.

## As a set, after 0.5.0

All 602 mutants of a73596a8 ran. Directed tests caught 550 and the simulator 24. Of the other 28, five had gone stale or drifted, one is caught only in some runs, 21 now have a test, and one still survives.

**Method.** The run used the edits of `testing/mutants/run.py`, in one build.

1. Each edited function got one body for each of its mutants, chosen by an environment variable. The ten mutants of a constant had a build each.
2. Each test ran once with no mutant, which showed the edited functions that it calls. Replays, fault tests and the model's searches were left out, and so was any test that holds an expected failure.
3. Each mutant met the tests that call its function, the likeliest and cheapest first, up to the first failure. Most that passed then met up to 600 seeds.
4. A catch on the real clock had to fail twice, and pass with no mutant in between. A failing seed had to pass with no mutant.

A survivor did not meet every test, or the runner's 20,000 seeds, so some had a catcher that was not tried. Each test below was seen to fail with its mutant and to pass without.

| mutant | why it survived | now caught by |
| --- | --- | --- |
| `ignore-a-choice-of-no-state` | The test's opening no longer reached any replica. | `rival_freezes_of_an_unsaved_opening_end_alike`, which now checks its scene |
| `rejoin-keeps-no-shares` | Meeting its image also makes a real disk keep its shares. | `the_last_update_outlasts_images_that_empty_disks_have_replaced` |
| `progress-not-noted` | Kept shares back the rule up. | `one_whose_shares_are_not_on_record_needs_a_proof` |
| `doubted-tail-spreads` | No rejoin had a doubted peer's page among its first. | `a_rejoin_that_three_trusted_replicas_serve_copies_no_tail_from_a_doubted_one` |
| `acceptances-ignore-the-vector` | No look outlasted a disk that had answered it. | `a_look_does_not_count_the_acceptance_of_a_disk_that_has_been_replaced` |
| `polls-ignore-the-vector` | It had no directed test. | `an_answer_under_an_older_vector_does_not_count_and_is_asked_for_again` |
| `replacement-votes-unannounced` | In the test, a later message told the peers anyway. | `a_replacement_votes_only_once_three_peers_could_expose_the_disk_that_it_replaces` |
| `twins-bid-at-once` | The test's twin bid too seldom to show it. | `a_replica_that_is_outbid_again_and_again_waits_between_its_bids` |
| `tripped-store-keeps-its-witnesses` | No test of the store tripped one. | `an_image_that_has_tripped_no_longer_exposes_the_real_disk` |
| `bad-sector-is-a-torn-end` | The durable witness backs the rule up. | `with_no_witness_a_bad_sector_does_not_pass_for_a_torn_end_either` |
| `step-across-a-reorg` | The tests' reorgs bring only empty blocks. | `a_cheat_is_punished_though_its_block_replaces_one_that_has_just_been_read` |
| `recovery-awaits-no-htlc` | No Rust test asked whether a recovery is finished. | `a_recovery_is_not_finished_while_a_preimage_could_still_give_it_an_htlc` |
| `premiums-whatever-the-wallet` | The tests that it met won with full premiums too. | `a_tight_wallet_pays_less_premium_so_that_the_last_closes_have_coins` |
| `starved-claims-climb-blind` | In the tests, the first bid after the top-up confirmed. | `the_blocks_that_a_starved_close_has_missed_do_not_count_against_it_after_a_top_up` |
| `full-clusters-keep-their-rank` | The HTLC was won later, and still in time. | `they_do_not_even_hold_the_others_up` |
| `full-replicas-keep-coins` | The test's full replicas paid promptly. | `replicas_with_full_disks_keep_no_fee_coins`, which now checks who paid |
| `one-block-shows-a-pin` | Its test also holds an expected failure. | `one_slow_old_block_is_not_taken_for_a_pin_while_there_is_time_for_another` |
| `bulky-commitments-count-as-ours` | The penalty also follows what a block paid. | `nor_do_they_put_off_its_climb_where_blocks_do_not_tell_their_rates` |
| `drain-blocks-a-repair` | The drain ended by itself a second later. | `a_drain_that_cannot_go_on_gives_way_to_a_repair`, which now checks when |
| `cln-forward-undefended` | The connector declines the test's forward before it asks the cluster. | `a_forward_is_declined_by_a_cluster_without_the_chain` |
| `keep-a-greeting-to-itself` | The node's scenes have the secret shown another way. | `a_peers_greeting_is_shown_until_a_step_has_released_a_secret`, a unit test |

The scene for `starved-claims-climb-blind` lost its HTLC with no mutant, which was [a bug](bugs/top-up-waits-for-its-split.md). After its fix the mutant survived again, so the test also has a top-up with four blocks left.
`skip-the-takeover-read`, `outbid-claims-keep-their-rank` and `idle-closes-keep-their-rank` passed the tests of their own rules, and got one too.

**Mended.** `born-by-themselves` and `tombstone-with-no-vote` no longer compiled, which `--check` does not see. The second also needed a test.
The edits of `hint-ends-the-scan`, `preimage-pays-anothers-offer` and `reservations-by-value-alone` still applied, but no longer caused their faults. All five are caught now.

**Left.**

- `blocked-split-keeps-its-coin` survives. Its clause in `is_split_stuck` holds in five of the tests of `claims`, and changes the verdict of none. It changed no result in over 70 further scenes, and passed 450 seeds. The clause may be needless, which was not shown.
- `overlook-a-batch` failed its test in 4 runs of 8. The test passed every run with no mutant.

**Later code.** The mutants that were added or changed up to 06e6dfc0 ran in the same way, and two survived. `stale-ended-offers` got a test, and the test of `old-store-gets-votes` an assertion.
The rest of the set did not run again on that code.

**The simulator alone**, at 3be39154:

| mutant | first seed that fails |
| --- | --- |
| `answer-outruns-the-witness` | 68: a restored store is exposed |
| `unreadable-value-is-absent` | 20: an exclusion copies everything |
| `lost-store-denies-a-put` | 177: three disks hold a saved value |
| `peers-error-skips-the-wait` | 18 of `--restores`: an unordered close waits for a proof |
| `failed-witness-flush-is-ignored` | none in 1,000, or in 800 of `--restores` |
| `emptied-peer-denies-its-page` | none in 800, or in 800 of `--restores` |
| `any-secret-is-proof`, `secret-numbers-wrap`, `behind-replica-votes` | none in 800 of `--rogues` |
| `proof-is-not-copied`, `frozen-commitment-goes-out-behind`, `outdated-commitment-goes-out`, `client-carries-doubted-lives` | none in 600 of `--rogues` |

## The last ones of 0.4.0

Of the 40 that were added or adapted after 9905501, 31 ran, most of them only against the tests of their own rule. `stored-record-hides-a-missed-one` and `outputs-of-tiny-forwards-are-cheap` survived, and each now has a test.
`end-a-doubt-at-any-close` survives the LDK tests `closed_channels` and `recoveries`, including the one that was written for it. Why was not traced. The nine that did not run are older ones in `ldk` whose text was adapted.

## As a set, after 0.3.0

All 301 mutants of 56ad129 ran. Directed tests caught 271, the simulator 26, and four survived. None is marked harmless, and none showed a bug in the product.

The run used the edits of `testing/mutants/run.py` in a quicker order:

1. Each mutant met its own crate's tests, up to the first failure, and then 1,000 seeds. With no mutant, those seeds pass.
2. The 21 that passed met the tests of the likeliest dependent crate, which caught 18: `claims` 12, `quorum` 4 and `model` 2. The other three also passed all tests of `claims` and 5,000 seeds.
3. Doubtful catches ran again, without the expected failures of open bugs.
   - All 16 in `store`. The scratch copy was in memory, where `refuses_a_witness_on_a_disk` fails with no mutant, and that had passed for a catch of ten. Without that test, one survived.
   - Three whose first failure was an expected one. An ordinary test catches each.
   - Three in `ldk`, since the machine was loaded. Each failed a test of its own rule, which passes with no mutant.

The survivors did not meet the tests of the remaining dependent crates, or the runner's 20,000 seeds, and the one in `store` met only that crate's tests.
Each now has a test that was seen to fail with it and to pass without.

| mutant | why it survived | now caught by |
| --- | --- | --- |
| `commitment-stops-announcing` | The test ended 24 blocks after the HTLC's expiry, and the mutant announces until 25. | `a_commitment_at_its_limit_is_announced_again_until_its_forward_is_lost`, which now covers BOLT 2's 34 blocks |
| `return-at-an-earlier-fee` | No test's claim came back at a bid that it had already paid. That takes an eviction after announcements have added over 100 sat. | `a_claim_that_is_evicted_after_an_announcement_does_not_return_as_an_earlier_transaction` |
| `old-backup-is-a-stranger` | In the test, every new store knew one of the backup's lives, and so did not need the origin. | `a_backup_is_kin_to_stores_that_all_joined_while_its_machine_was_down` |
| `one-failed-read-is-damage` | The test of passing errors fails every read of a file, which is never taken for a bad sector. | `a_block_of_the_records_that_fails_for_a_moment_costs_nothing` |

Two more got a test in their own crate. Only the model's test of the acceptor had caught `lowest-choice-wins`, and only a test of another alarm in `claims` had caught `laggard-is-a-setback`.

Fixes up to 3cbb264 added 26 mutants and changed the edits of three. Each ran at f8abb50, 3adbae8, 892e374 or 3cbb264, and a test of its own crate caught it. The rest of the set did not run again on that code.

## As a set, for 0.3.0

The mutants ran in 24 shares at af24317 and 39e76ce, with 5,000 seeds each. Of 242, directed tests caught 208 and the simulator 28. The other six were still among the tests of
dependent crates when the run was stopped, and each was then applied alone. `voucher-for-any-point` fails a test in `quorum`. The rest needed work, as did one from an earlier run of the set.

| mutant | why it survived | now |
| --- | --- | --- |
| `limits-of-each-replica` | Only openings still carry terms, and the test used later steps. | A test of an opening catches it. |
| `prune-on-a-doubted-look` | A peer's close is first vetted by trusted replicas, which hid the rule. | A test with our own close catches it. |
| `outbid-from-own-means-only` | Every test's close needed a coin anyway. | A test in which the commitment pays the going rate by itself catches it. |
| `copy-from-a-later-life` | An empty store no longer answers a fetch. It also passed 20,000 seeds. | The test uses an old disk, and catches it. |
| `revocation-needs-a-receipt` | The new test revoked a commitment that the saved state had too. | The test is mended, and catches it. |
| `preimage-serves-one-channel` | A second way to share a preimage backed up the first. | The mutant removes both, and two tests catch it. No test needs the first way alone. |

`accept-any-saved-seq` was marked harmless, and the model's test of the acceptor now catches it. A mutant that only a dependent crate's test catches took over ten minutes, mostly in builds.

## Up to the first release, c3ff13a

Of 94 mutants the simulator caught 78, and directed tests caught the 15 that it missed. One is harmless, since another rule backs it up.
Directed tests alone caught 65. "Missed" means in 3,000 seeds.

| mutant | fault | simulator | tests that fail |
| --- | --- | --- | --- |
| `broadcast-with-no-look` | A claim goes out though no majority answered. | seed 3: a minority broadcasts nothing | 3 |
| `close-on-own-record` | A replica closes for a deadline on its own record's word. | seed 436: no needless close |  |
| `close-on-a-doubted-look` | Doubted replicas count in the look that decides a close. | seed 5: no needless close |  |
| `penalties-need-trust` | Penalties wait for three trusted replicas. | seed 205: penalties in time | 2 |
| `ignore-history` | A penalty takes only the HTLCs that are still listed. | seed 138: penalties in time | 17 |
| `ignore-second-stage` | The outputs of HTLC transactions are not followed. | seed 2: claims in time | 10 |
| `ignore-reorgs` | Closes and claims are not undone by a reorg. | seed 3: claims in time | 2 |
| `never-raise-a-bid` | A claim that is in the mempool is left there at any fee. | seed 23: claims in time | 5 |
| `ignore-deadlines` | No channel closes for an offered HTLC. | seed 5: claims in time | 2 |
| `tail-lifts-a-deadline` | An update that was never saved takes away the saved state's deadline. | missed | 1 |
| `prune-before-burial` | A channel is forgotten as soon as its claims confirm. | seed 2: only a finished channel is pruned | 3 |
| `prune-on-a-doubted-look` | Doubted replicas count in the look that decides to prune. | missed | 1 |
| `step-across-a-reorg` | A block is taken though a reorg has just replaced its parent. | missed | 1 |
| `trust-any-disk` | A whole store is trusted with no witness. | seed 6: three disks hold a saved update | 3 |
| `witness-of-any-position` | A witness vouches for a store that never reached its position. | seed 16: three disks hold a saved update | 7 |
| `witness-left-behind` | The witness is written once in each run, and not after every flush. | seed 33: three disks hold the epoch | 9 |
| `keep-an-unflushed-frame` | A frame that may be only in the page cache is not flushed at the start. | seed 287: three disks hold a freeze | 2 |
| `doubted-replica-votes` | A doubted replica gives shares, votes and trusted reads. | seed 81: a read is current | 1 |
| `doubted-replica-promises` | A doubted replica promises an epoch. | seed 1430: one writer at a time |  |
| `ignore-the-vector` | Quorums count answers under any vectors. | seed 42: claims in time | 1 |
| `shares-ignore-the-vector` | Shares given under different vectors combine. | seed 44: three disks hold a saved update |  |
| `polls-ignore-the-vector` | Reads, seals, facts and rejoins count answers under an older vector. | seed 94: a majority finishes all work |  |
| `same-incarnation` | A rejoin keeps the old incarnation. | seed 96: three disks hold a saved update | 2 |
| `ignore-own-later-life` | A replica that hears of a higher incarnation of itself goes on. | seed 417: three disks hold a saved update |  |
| `page-before-flush` | A peer answers a rejoin before it has flushed the new vector. | seed 0: a page follows its vector's flush |  |
| `rejoin-from-two` | A rejoin needs only two trusted peers. | seed 15: three disks hold a saved update | 4 |
| `rejoin-from-the-doubted` | A rejoin counts doubted peers as trusted. | seed 326: a rejoin copies everything | 1 |
| `rejoin-skips-the-epoch` | A rejoin does not merge the epochs. | seed 8: three disks hold the epoch | 1 |
| `rejoin-before-the-copies` | A page counts as merged before its records are copied. | seed 0: a rejoin copies everything | 2 |
| `rejoin-ends-after-one-page` | The first page of a rejoin ends it. | seed 35: a rejoin copies everything |  |
| `rejoin-past-a-short-page` | A page is taken to reach as far as the longest answer. | seed 12067: a rejoin copies everything |  |
| `copy-from-a-later-life` | A rejoin takes a copy from a peer that has lost its disk since it listed the record. | seed 1527: three disks hold a saved update | 1 |
| `rejoin-after-three-lost` | Three empty stores rejoin as if nothing were lost. | seed 54: a rejoin copies everything | 1 |
| `accept-after-a-seal` | A sealed channel takes updates. | seed 0: a freeze keeps every saved update | 2 |
| `freeze-at-own-state` | The freezer chooses its own newest state. | seed 57: no revoked state is frozen |  |
| `freeze-at-the-look` | The freezer chooses from what it saw before the seal. | seed 3: no revoked state is frozen | 1 |
| `freeze-ignores-tails` | The freezer prefers the saved state to a tail. | seed 1: no revoked state is frozen | 4 |
| `ignore-accepted-choice` | The freezer ignores a choice that may have a certificate. | seed 136: three disks hold a freeze | 1 |
| `lowest-choice-wins` | Of two choices, the one with the lower ballot is kept. | seed 1132: three disks hold a freeze |  |
| `vote-under-lower-ballot` | A replica votes though it has promised a higher ballot. | seed 3368: three disks hold a freeze | 1 |
| `vote-before-flush` | A replica votes before the flush. | seed 0: three disks hold a freeze |  |
| `seal-before-flush` | A replica answers a seal before the flush. | seed 2: three disks hold a saved update | 1 |
| `copy-lifts-a-seal` | Copying a newer state lifts the seal. | seed 89: three disks hold a freeze |  |
| `certify-any-choice` | A certificate is attached to a choice that it is not for. | missed | 1 |
| `two-are-a-majority` | A writer takes two answers for a majority. | seed 1: three disks hold a saved fact | 36 |
| `freeze-for-a-stale-reason` | A replica freezes for a reason that it found before a long sleep. | missed | 1 |
| `refuse-a-dropped-signature` | A frozen channel's close is reported as refused when its signing job is dropped. | missed | 1 |
| `deadline-from-own-height` | A deadline is counted from a height that no majority has reported. | missed | 1 |
| `confirm-an-unsealed-order` | A close is confirmed before three replicas hold its intent. | seed 403: three disks hold a forced close | 1 |
| `closing-at-one-seal` | A writer is told that a channel is closing before its freeze is over. | seed 1: closing is final | 1 |
| `ignore-a-choice-of-no-state` | The freezer prefers an unsaved opening to an accepted choice of no state. | missed | 1 |
| `tombstone-with-no-vote` | A freeze that finds no state leaves its tombstone with no vote. | seed 293: only a finished channel is pruned | 1 |
| `share-before-flush` | A replica gives its share before the flush. | seed 1: three disks hold a saved update |  |
| `facts-before-flush` | A replica acknowledges facts before the flush. | seed 4: three disks hold a saved fact |  |
| `update-needs-no-flush` | An accepted update waits for some later flush. | seed 0: three disks hold a saved update | 2 |
| `release-with-no-check` | The secret is locked up for an update that nobody checked. | seed 1: no secret for an invalid update | 2 |
| `show-unchecked-tail` | A record leaves a replica with its tail unchecked. | seed 1: no invalid tail is shown | 4 |
| `read-unchecked-tail` | A new writer is shown a tail that is not checked. | seed 1: no invalid tail is shown |  |
| `view-own-unchecked-tail` | A look starts from the replica's own unchecked tail. | seed 1: no revoked state is frozen | 1 |
| `verdict-for-another-tail` | A late verdict is applied to whatever tail is there now. | seed 21: no invalid tail is shown |  |
| `settle-without-receipt` | Any receipt settles any tail. | seed 0: only saved updates settle | 1 |
| `withdraw-on-trust` | A replica drops its tail on the writer's word. | seed 9: three disks hold a saved update |  |
| `accept-any-saved-seq` | An update is acknowledged because another is saved in its place. | harmless |  |
| `accept-lower-stamp` | A tail gives way to one with a lower stamp. | seed 9: three disks hold a saved update |  |
| `copy-lower-stamp` | A copied tail replaces one with a higher stamp. | seed 1248: three disks hold a saved update |  |
| `unchecked-revocation` | A revocation is kept as a fact with no check. | seed 1: no false fact is kept | 2 |
| `refuse-on-doubted-data` | A fact is refused for what a doubted disk lacked. | missed | 1 |
| `merge-drops-facts` | A copy does not bring its facts. | seed 2: a rejoin copies everything | 1 |
| `copy-without-history` | A replica copies a state without the history up to it. | seed 1: history is whole | 3 |
| `state-before-all-history` | A state is taken with the first part of a long history. | missed | 2 |
| `skip-the-epoch` | A replica serves a writer whose epoch is superseded. | seed 5: one writer at a time | 1 |
| `promise-before-flush` | A replica answers a promise before the flush. | seed 1: three disks hold the epoch |  |
| `skip-the-restamp` | A tail that is saved again keeps its old stamp. | seed 3: three disks hold a saved update |  |
| `shares-ignore-the-stamp` | Shares of different attempts combine. | seed 3: three disks hold a saved update |  |
| `skip-the-takeover-read` | A new writer takes the first replica's word for where a channel stands. | seed 64: three disks hold a saved update |  |
| `takeover-ignores-tails` | A new writer does not save again the tail that it finds. | seed 2: three disks hold a saved update | 1 |
| `takeover-takes-any-tail` | A new writer does not prefer the highest stamp. | seed 114: three disks hold a saved update |  |
| `keep-tips-across-epochs` | A writer that takes a new epoch does not read its channels again. | seed 4556: three disks hold a saved update | 1 |
| `never-fenced` | A superseded writer takes a new epoch and goes on. | seed 5: one writer at a time | 1 |
| `refuse-a-sent-update` | An update that went out is reported as refused. | seed 10: refused changes nothing | 3 |
| `refuse-a-sent-close` | A close that a replica may act on is reported as refused. | seed 225: no needless close | 1 |
| `drop-an-unknown-update` | Another update takes the place of one whose caller has given up. | seed 331: a rejoin copies everything | 1 |
| `prune-before-the-freeze` | A buried channel is pruned while its freeze is unfinished. | missed | 1 |
| `prune-before-a-late-revocation` | A superseded close is forgotten while its revocation would still be of use. | seed 2079: only a finished channel is pruned | 1 |
| `one-refusal-for-two-orders` | A repeated refusal is taken to answer a later order too. | missed | 1 |
| `copy-counts-under-any-epoch` | A look counts a tail that was copied under a later writer's promise. | seed 1012: three disks hold a saved update | 1 |
| `copy-counts-after-a-seal` | A look counts a tail that was copied after a seal. | seed 12: no revoked state is frozen | 1 |
| `doubted-tail-counts` | A look counts a doubted replica's tail. | missed | 1 |
| `two-settle-a-tail` | A look settles a tail that two accept. | seed 0: only saved updates settle | 1 |
| `any-tails-settle` | A look adds up the acceptances of different tails. | seed 15: only saved updates settle |  |
| `settle-another-tail` | A look settles the replica's own tail, whichever three accepted. | seed 12: only saved updates settle |  |
| `acceptances-ignore-the-vector` | A look counts acceptances under any vectors. | seed 59: only saved updates settle |  |
| `receipts-stay-lost` | A writer leaves a lost receipt until the channel's next step. | seed 1: a node replaces lost receipts | 3 |
| `preimage-on-a-stale-replica` | A replica that is far behind counts towards saving a preimage. | missed | 3 |

## The last fixes

The 27 mutants that were added or changed after the whole run were built into one tree, and played against the nearest tests of the protocol and the chain. All were caught.

## Births

These ran with the change that [births.md](births.md) describes.

| mutant | fault | simulator | tests that fail |
| --- | --- | --- | --- |
| `born-by-themselves` | Empty stores form a cluster with no bootstrap unless one holds a channel, and all births are one. | seed 20: a rejoin copies everything | 15 |
| `births-merge` | A replica takes messages of any birth. | seed 116: a majority finishes all work | 2 |
| `node-takes-any-birth` | A node follows whichever birth a majority has. | seed 190: three disks hold the epoch | 1 |
| `any-empty-store-is-a-founder` | An empty store that joins a cluster does not count as lost. | seed 20: a rejoin copies everything | 4 |
| `found-on-any-store` | A late request founds a cluster on a store that it did not name. | missed in 600 | 1 |
| `replaced-disk-looks-good` | A disk that returns after its replacement has voted does not count as lost. | seed 26: three disks hold a saved update | 1 |
| `replacement-votes-unannounced` | A rebuilt store votes before a quorum knows that it has taken another's place. | missed in 600 | 1 |
| `keys-of-any-birth` | Every birth has the same keys for a channel. | missed in 600 | 1 |
| `witness-exposes-nothing` | A store that stops short of its own witness does not count as lost. | missed in 600 | 3 |
