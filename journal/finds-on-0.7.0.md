# The earlier finds and the fault inputs on 0.7.0

A tester who wrote none of the code played both sets, and the fuzzers, on the programs of 76cfb72d. That is before the last changes to blind claims and to Core Lightning's recovery. The runs had five cores of a machine at a load of 40 to 220.

None showed a loss, a wrong answer or a published revoked state. Two showed a promise that is weaker than in 0.6.0. `twin_replica` needed more cores.

| set | cases | played | right as written | right in an adapted copy only | not right |
| --- | --- | --- | --- | --- | --- |
| finds of 0.6.0: rollbacks | 9 | 9 | 6 | 3 | 0 |
| claims | 2 | 2 | 2 | 0 | 0 |
| answers | 6 | 6 | 6 | 0 | 0 |
| operators | 8 | 8 | 7 | 1 | 0 |
| scale | 2 | 2 | 2 | 0 | 0 |
| Core Lightning | 7 | 7 | 7 | 0 | 0 |
| older finds, with the trigger | 189 | 189 | 171 | 10 | 8 |
| their controls | 180 | 33 | 29 | 1 | 3 |
| fault inputs | 230 | 225 | 204 | 8 | 13 |

Two of the 204 failed first, beside other runs, and passed when played once more. `paid_on_closed_channel` allows 2 s for forwards to resume, and `latent_damage three 2` found no history on disk yet.

The four controls that failed belong to scenes in the tables below. A rollback scene that was right as written may have been so because marks kept its images from serving.

There was no time for the other controls, or for `plans_starve_closes`, `frees_stop_puts`, `idle_sockets`, `restart_amid_mass_close` and `jammed_neighbours`. Releases 0.1.0 and 0.2.0 were debug builds.

## What is weaker, or undecided

| scene | what it showed | the project's test |
| --- | --- | --- |
| `client_one_payer_stops_all_forwards`, and its control | It also fails with 75 sat/vB insured. With 3,000,000 sat, 16 held forwards had another channel's 500,000 sat declined, which passed before them. 50,000 sat still passed, and with 6,000,000 sat both did. The room that a payer must leave does not count the next forward's free slots. | `a_payer_with_the_usual_slots_leaves_room_for_another` is less strict, since it ignores free slots. |
| `blind_close_hangs_up`, also `long` | 10 of 20 payments failed, and no close was forced. As many fail with no close at all. By reading, they are those to the node, which [`may_settle`](../docs/channel-rules.md#payments-to-the-node) refuses while no replica has the chain. In 0.6.0 it went on receiving. | `a_close_that_waits_for_the_chain_holds_up_no_other_channel` pays only from the node. |
| `twin_replica image`, twice, and `replaced` | Under 99% of the updates were saved within a second. They were as slow before the twin started. It needs four idle cores, and every run shared its five. | Both passed on ten idle cores, at 1fb12df7. |

## Outdated set-ups that passed in a copy

Each copy keeps the fault and the judgement, except where its row says so. Those marked * were played only in the copy.

| scene | cause | the copy |
| --- | --- | --- |
| `outside_one_disk_passes_for_two`, `outside_cloud_disks_share_a_serial` | Mainnet needs `marks`. | sets `marks = "operator"` |
| `defaults_failing_backup_alerts_nobody` | The `faults` package has moved. | finds `deploy/` |
| `core_one_node_stops_every_rebuild`, `core_node_trips_a_sound_cluster`, `store_open_to_all`, `mended_without_rows`*, `operator_flood_stops_updates`* | They speak wire 4. | speaks wire 5 |
| `router_adopted_proof_spares_the_cluster`, `restored_closes_before_proof peer`, `proven_behind`* (two cases) | Marks keep the images from serving. | rolls the marks back too, as in the window |
| `router_running_node_keeps_its_proof`, where the peer greets again | The channel does not resume on the images. | does the same, and does not wait for that |
| `leads_four_real_disks_lose_their_update` | A real disk stops the images. | does not wait for them to serve |
| `nodes_neighbour_leaves_no_pin_budget`, `nodes_neighbour_spends_incoming_close` | The wallet is short of the insured rate. | insures 75 sat/vB, with 7 slots, and opens the neighbour's unlimited channel after the forward |
| `client_booked_forward_is_refused` | The same. | insures 75, and books as many as are granted |
| `client_priced_out_closes_stop_forwards` | The same. | insures 75, and forwards 50,000 sat in place of 500,000 |
| `htlc_flood`, `forwards_on_withdrawn_coins` | The same: none of the 966 forwards is admitted. | insures 75, and demands 483. They admit 966 and 483, and lose none. |

The copies for a short wallet took up to four tries to get a forward admitted. One cause is that [a booking counts the most slots of any channel](insured-rate.md), also of another node's.

## Outdated set-ups that a test replaces

The tester read each of these tests, and ran none.

| scene | cause | replacement |
| --- | --- | --- |
| `client_payers_dust_closes_channel` | Its node states no dust limit, which [the fix does not cover](bugs/payers-dust-closes-channel.md). | `test_a_payers_dust_closes_no_channel` |
| `checks_only_gateway_is_fenced` | [The way back](marks.md#the-way-back) is gone. | `test_a_gateway_is_not_shut_out_by_its_own_earlier_runs` |
| `proof_outgrown returned` and `before` | The same. Inside the window a copy sent nothing revoked, and closed nothing. | `test_a_step_that_is_sent_again_does_not_outgrow_the_proof`, `test_steps_that_outgrow_the_lost_one_before_any_proof_get_nothing_revoked_closed` |
| `old_acceptance_ends_new_setback` | The same. | `test_the_end_of_one_loss_does_not_end_a_second_on_older_images` |
| `stores_return_unseen` | The same. | `test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved`, which demands a recovery in place of a close |
| `preimage_refused_while_behind` | The same. Inside the window the preimage stays `Unknown`, and the cluster never resumes. | `test_a_preimage_for_an_htlc_that_only_the_real_disks_hold_is_not_refused` restores only the stores. It does not show that `recover` wins that HTLC after whole images. |
| `router_pruned_backup_fails_paid` | An LDK node has no store of its own. | `a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel` |
| `ldk_restart_drops_held_funding` | The same. | `an_opening_whose_held_funding_is_lost_ends`, `a_standby_sends_the_funding_that_was_held` |
| `backup_lacks_channel` | The same. | `a_backup_that_lacks_an_unused_channel_is_refused` |
| `recover_refunds_paid` | The same. | `a_forward_that_was_paid_since_the_backup_is_collected` |
| `fee_coin_logged_as_claimed` | The second claim no longer spends the first's change. | `the_change_of_an_earlier_claim_is_not_told_as_claimed` |
| `cln_restart_drops_unsaved_preimage` | Since 0.6.0 its settlement does not end in the outage. | `a_preimage_outlives_a_restart_in_an_outage`, which judges the save and not the claim |
| `store_removed_node_keeps_values` | Since 0.6.0 the quota keeps values from filling a disk. | `a_nodes_values_are_freed_only_on_the_operators_word_after_its_removal` |
| `store_frees_find_no_room` | The same. | `scattered_frees_give_room_back_with_no_free_block` |
| `pruned_room_on_full_disks` | The same. | `a_disk_that_is_too_full_for_a_checkpoint_gets_pruned_room_back_and_then_goes_on` |

## The LDK node

The finds' node was written for 0.6.0. Ported by the changelog's row for LDK, with the connector's signatures at hand, it built at the first try. The row leaves out that `read_monitors` now returns `SavedMonitors`, and that the block source must be retried while it lags. The page that it links to has both. Scenes for a node with its own store played on the cluster's, with no move. The tool for values needed no change.

## The fuzzers

Each ran for 240 s on one shared core, on stable Rust with overflow checks and no sanitizer. The README's command had stopped working when the folder moved, and now has `--fuzz-dir`.

| target | inputs | result |
| --- | --- | --- |
| `message` | 292,758 | no failure |
| `trace` | 232,658 | no failure |
| `log` | 285,517 | no failure, after three mends of the target |

`log` first failed three times, each by a fault of the target:

1. After 6,126 inputs. It had its own copy of `Meta::lost`, which did not clear the rejoins of a store with no birth. It now calls that.
2. After 373,071. It logged a value's id of over 2^31, which puts a checkpoint's keys out of order. A replica refuses ids from 2^20 on.
3. After 54,478. It set the count of votes to 2^64 - 1, and then voted.
