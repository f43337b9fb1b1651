# A cluster that has lost data only salvages

## The problem

Release 0.4.0 let stores that were proven to be behind stay trusted, and repaired them in place. A *setback* had a name, a rank, eight forerunners, a set of returned stores, a set of recovered ones and the operator's `accept-loss`.
Nine open bugs were in that machinery, and one of them published a revoked state. With the [durable witness](durable-witness.md), only whole images of three machines get as far as a proof.

## The options

| option | result |
| --- | --- |
| Keep setbacks, and mend the nine | Not built. Their files list what was tried, and each try opened another case. |
| A stored flag under which trusted stores refuse updates | Not built. The stores would still vouch for rejoins, so something must count the real disks that have returned, which is a setback again. |
| A proven store becomes a lost store | Chosen. "Three stores are lost" existed, and so did its way back. |

So the proof adds no mode. It needs only rules that keep a tripped store from harming the real disks:

| rule | without it |
| --- | --- |
| A store trips only if it lived one of the named incarnations, or is trusted and lacks the state. | A real disk that had missed the proven update trips. The plan was to spare only stores that hold the state, but each of three disks can lack a different proof. |
| A tripped store forgets all rejoins, and its peers disregard those of an image that has yet to trip. | The images' later incarnations expose the real disks. |
| It withdraws its witnesses. | [They expose the real disk](bugs/tripped-store-exposes-real-disk.md). The simulator missed this, since it always swapped both devices across a reboot. Real processes showed it, and the simulator now draws both. |
| A verdict counts under any vector. | `check_secret` never ends once the stores are doubted. The protocol's tests asked too soon to see it, and 22 of the first 56 seeds failed. |

## Nobody may trip a sound cluster

The stop is now final, so a false proof costs every channel.

- A record keeps how far any dropped tail had come. The field is zero once the saved state has passed it, so an ordinary update writes nothing more.
- That alone is not enough. A rejoin copies a record only if its summary adds something, and a tail with a lower stamp did not. So a summary has two bytes of the highest accepted commitment. The model fails without them.
- A receipt covers its birth, channel and `seq`. That replaced showing whole updates, and the writer's notice that it shows no bare receipt. Its key lies beside the channel keys, where a node's own would.
- The receipt inside an update is no longer weighed. Only writers of 0.3.0 relied on that.

## What it costs

- After a real loss no channel stays open, and the cluster answers no read or list.
- A proof no longer ends the wait of a minute, so that runs after the way back too.
- Three things need more care after whole images, and none after restored stores. The node had to be restarted, [until that was mended](bugs/only-gateway-is-fenced.md). With no proof, the real disks' last 250 ms were not protected, since brought tails are gone. [Kept shares](kept-shares.md) have since mended that.
  And if the images saved anything and all five are swapped at once, that is a second loss, and its proof [trips the real disks for good](bugs/hasty-way-back-trips-the-real-disks.md). `status` therefore says when to take the next.

A real machine that returns among images with no proof [can drop its last update](bugs/rejoin-drops-real-disks-update.md). The commit "Keep the tails of a real machine that returns among images" kept the tails of any whole store whose peers had all rebooted since it ran.
It was taken out again. One image among sound replicas sees the same bytes, so an unsaved step could have come back within the faults that are covered.

## The tests

The earlier reproductions waited for setbacks and `accept-loss`. Their scenes are in `testing/faults/tests/test_behind_*.py`, on whole images, on restored stores or on both.

| reproduction | test | what is judged differently |
| --- | --- | --- |
| `proof_outgrown returned` | `a_step_that_is_sent_again…` | |
| `proof_outgrown accepted` | `without_the_real_disks…` | The spare channel is swept after its peer's close, and is not closed by us. |
| `proof_outgrown before` | `steps_that_outgrow…` | |
| `saved_while_behind`, both | `a_reply_to_a_lost_signature…` | |
| `preimage_refused_while_behind` | `a_preimage_for_an_htlc…` | One block lasts for the wait of a minute. |
| `old_acceptance_ends_new_setback` | `the_end_of_one_loss…` | The first loss ends with its disks' return. For 150 s nothing may serve. |
| `restored_closes_before_proof`, both | `images_wait_for…` | |
| `returning_store_aborts` | `channels_that_both_histories_closed…` | |
| `stores_return_unseen` | `the_real_disks_return_with_no_reboot…` | All five return. Three need `replace` for the rest. |
| `newer_stores_stop_cluster` | `the_real_disks_resume_though…` | |
| `gateway_fenced_by_its_past` | `a_gateway_is_not_shut_out…` | |
| `receipt_proves_any_channel` | `a_receipt_proves_nothing…` | |
| `close_stuck_on_lost_channels` | `a_close_of_many_channels…` | No channel closes. |
| `third_bad_disk backup`, `cluster_behind_node` | `a_backup_beside_two_unmounted_disks…` | The backup is now known to be old, so it needs `replace`. |
| `proven_behind restarted` | `our_secret_among_the_peers…` | It runs on images, since no gateway can start on restored stores. |
