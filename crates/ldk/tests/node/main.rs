//! A guarded LDK node between two stock ones, on five replica processes. A pays C through B.
//! `LDK_LOG=1` prints their logs, and `LDK_ADDED_NODE=1` gives B a bundle from `node add` in every scene.

mod adopted_backups;
mod block_sources;
mod claims;
mod cooperation;
mod crossings;
mod declines;
mod example;
mod fees;
mod full_disks;
mod history;
mod images;
mod keys;
mod kills;
mod lost_forwards;
mod mishaps;
mod moves;
mod old_slots;
mod openings;
mod outcomes;
mod preimages;
mod proofs;
mod recoveries;
mod refunds;
mod repeats;
mod restores;
mod spikes;
mod splices;
mod store;
mod unordered_closes;
mod waiting_closes;

use std::{env, num::NonZero, sync::Arc, thread};

use anyhow::Result;
use clap::Parser;
use lab::Cluster;
use ldk_rig::{local_cluster, twins};
use libtest_mimic::{Arguments, Trial};
use policy::Limits;

/// Each test keeps about this many busy.
const CORES_FOR_EACH: usize = 4;

#[derive(Parser)]
enum Role {
    #[command(flatten)]
    Cluster(local_cluster::Role),
    Example(example::ldk_node::Options),
}

fn trial(name: &str, test: impl Fn(&Arc<Cluster>) -> Result<()> + Send + 'static, limits: Limits) -> Trial {
    // A third of the scenes, whatever their subject.
    let is_added = name.len().is_multiple_of(3) || env::var_os("LDK_ADDED_NODE").is_some();
    Trial::test(name, move || {
        let adjust = |options: &mut lab::ClusterOptions| {
            (options.partitions, options.chain_cuts) = (true, true);
            (options.channels, options.limits) = (0, limits);
            options.added_node = is_added.then(|| "paris".parse().expect("it is a valid name"));
        };
        local_cluster::run(adjust, |cluster, _| test(cluster)).map_err(|cause| format!("{cause:#}").into())
    })
}

macro_rules! trials {
    ($($test:path $(=> $limits:expr)?),* $(,)?) => {
        vec![$(trial(stringify!($test), $test, None$(.or(Some($limits)))?.unwrap_or_default())),*]
    };
}

macro_rules! twins {
    ($($scene:path),* $(,)?) => {
        [$(trial(concat!("marked::", stringify!($scene)), |cluster| twins::play($scene, cluster), Limits::default())),*]
    };
}

fn main() -> Result<()> {
    match Role::try_parse() {
        Ok(Role::Cluster(role)) => return role.play(),
        Ok(Role::Example(options)) => return example::ldk_node::run(options),
        Err(_) => {}
    }
    let mut arguments = Arguments::from_args();
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert(cores.div_ceil(CORES_FOR_EACH));
    let mut trials = trials![
        lost_forwards::restored_stores_repeat_none_over_a_newer_channel,
        lost_forwards::restored_stores_repeat_none_over_a_channel_that_has_closed,
        lost_forwards::restored_stores_refund_none_that_is_newer_than_both_backups,
        lost_forwards::restored_stores_refund_none_beside_an_orphaned_offer,
        lost_forwards::restored_stores_lose_none_that_a_third_peer_fails,
        lost_forwards::a_recovery_repeats_none_over_a_newer_channel,
        lost_forwards::a_recovery_repeats_none_over_a_channel_that_has_closed,
        lost_forwards::a_recovery_refunds_none_over_a_channel_that_has_moved,
        lost_forwards::a_recovery_refunds_none_beside_an_orphaned_offer,
        lost_forwards::a_recovery_loses_none_that_a_third_peer_fails,
        recoveries::a_forward_that_was_paid_since_the_backup_is_collected,
        recoveries::a_node_with_no_backup_collects_its_forward,
        recoveries::the_nodes_own_preimages_collect_their_htlcs,
        recoveries::every_payment_that_was_pending_may_have_been_paid,
        recoveries::a_second_recovery_closes_channels_only_if_state_is_lost_again,
        recoveries::the_old_manager_is_refused_after_a_recovery,
        recoveries::no_node_starts_until_an_interrupted_recovery_is_repeated,
        recoveries::another_clusters_store_closes_nothing,
        recoveries::a_store_with_an_earlier_releases_doubts_is_refused,
        adopted_backups::a_proof_stops_every_start_until_a_recovery,
        adopted_backups::old_monitors_carry_a_preimage_from_one_close_to_another,
        adopted_backups::a_forward_is_collected_though_its_onward_channel_has_moved,
        adopted_backups::a_claim_from_before_the_recovery_is_found_by_a_later_start,
        adopted_backups::a_forward_is_collected_across_a_reorg,
        adopted_backups::a_guarded_channel_gets_the_preimage_from_an_adopted_one_that_has_moved,
        adopted_backups::a_recovery_needs_no_proof,
        adopted_backups::a_backups_proof_leaves_a_guarded_htlc_defended,
        adopted_backups::so_it_does_once_three_machines_have_rebooted_in_turn,
        adopted_backups::a_plain_start_does_not_make_a_backup_current,
        adopted_backups::a_proof_counts_for_a_channel_that_ldk_has_closed,
        adopted_backups::a_node_is_told_to_stop_only_once_the_proof_is_saved,
        adopted_backups::an_earlier_releases_proof_stops_every_start_until_a_recovery,
        adopted_backups::a_needless_recovery_withholds_no_commitment,
        adopted_backups::a_needless_recovery_refunds_a_forward_that_has_expired,
        adopted_backups::a_needless_recovery_closes_nothing_for_a_queued_refund,
        proofs::a_proof_for_a_channel_that_ldk_has_closed_stops_both,
        proofs::a_proof_that_meets_an_outage_is_not_lost,
        proofs::a_peers_proof_is_shown_though_the_node_is_current,
        proofs::a_recovery_shows_the_stores_secrets_before_it_closes,
        proofs::a_node_that_outlives_a_restore_gets_no_revoked_commitment_closed,
        proofs::an_idle_standby_gets_no_revoked_commitment_closed,
        proofs::a_node_without_the_handler_gets_no_peer_and_no_signature,
        proofs::a_start_that_does_not_meet_a_prune_is_not_behind,
        refunds::a_standby_refunds_nothing_that_a_cut_off_node_has_settled,
        refunds::a_standby_does_not_fail_its_own_payment_that_can_be_claimed,
        refunds::a_backup_refunds_nothing_if_the_paying_channel_was_pruned_before,
        refunds::a_backup_from_the_middle_of_a_forward_refunds_nothing,
        refunds::a_backup_from_before_a_forward_does_not_repeat_it_after_the_prune,
        refunds::a_backup_refunds_nothing_that_the_node_has_claimed_since,
        refunds::a_backup_does_not_fail_an_own_payment_that_a_pruned_channel_has_paid,
        refunds::the_clusters_own_store_is_refused_if_it_lacks_a_step,
        unordered_closes::a_close_that_ldk_begins_at_a_block_is_no_order,
        unordered_closes::a_peers_error_is_no_order_after_a_crash,
        unordered_closes::a_peers_error_is_no_order_though_no_replica_knows_the_height,
        cooperation::a_standby_sends_the_last_secret_of_a_frozen_channel,
        cooperation::a_cooperative_freeze_that_ends_after_the_takeover_forces_nothing,
        cooperation::a_standby_knows_of_the_shutdown_of_a_frozen_channel,
        cooperation::a_payment_on_a_channel_whose_shutdown_is_forgotten_closes_it,
        cooperation::an_adopted_channels_close_is_signed_only_once_its_shutdown_is_saved,
        cooperation::a_close_that_waits_for_a_monitor_is_hung_up_on,
        cooperation::a_shutdown_goes_out_only_once_it_is_saved,
        store::a_failure_that_is_not_saved_is_in_doubt,
        cooperation::a_shutdown_does_not_overtake_an_htlc,
        cooperation::a_close_that_waits_for_the_chain_holds_up_no_other_channel,
        waiting_closes::a_close_outlasts_an_outage_that_holds_its_last_update,
        waiting_closes::a_close_outlasts_an_outage_that_holds_its_shutdown,
        waiting_closes::an_adopted_channels_close_outlasts_an_outage,
        declines::a_burst_is_forwarded_only_as_far_as_the_wallet_covers_it,
        declines::a_declined_payer_stops_no_other_and_can_still_pay_the_node,
        old_slots::a_start_gives_an_old_channel_its_slots,
        declines::forwards_onto_an_adopted_channel_count_against_the_wallet,
        declines::a_burst_counts_though_its_commitment_comes_in_a_batch,
        history::an_htlc_after_the_peers_shutdown_forces_no_close,
        keys::a_greeting_from_long_ago_does_not_block_while_the_cluster_is_away,
        unordered_closes::a_close_that_a_peer_stalls_is_no_order,
        unordered_closes::an_order_outlives_a_crash,
        unordered_closes::only_a_close_that_the_node_orders_is_paid_for_at_any_price,
        declines::no_htlc_is_intercepted_while_forwards_are_declined,
        fees::a_payers_dust_closes_no_channel,
        fees::the_fee_of_a_payers_small_htlcs_closes_no_channel,
        fees::a_channel_without_limits_of_its_own_has_its_dust_capped,
        fees::a_peer_is_told_of_the_slots_whoever_funds,
        fees::a_peer_with_a_high_dust_limit_gets_no_channel,
        fees::a_peers_new_fee_is_judged_by_the_nodes_own_dust_limit,
        fees::a_peers_new_fee_is_judged_by_the_nodes_own_fixed_limit,
        fees::a_peers_new_fee_is_not_judged_by_the_guards_cap_on_dust => Limits { max_feerate_sat_vb: 1, max_dust_sat: 1_719, ..Limits::default() },
        fees::a_fee_update_of_the_nodes_own_forces_no_close,
        history::the_history_limit_forces_no_close => Limits { max_past_htlcs: 16, ..Limits::default() },
        keys::a_new_channel_does_not_block_while_the_cluster_is_away,
        keys::openings_that_wait_for_keys_go_on_once_the_cluster_is_back,
        moves::a_move_that_cannot_retire_the_old_store_leaves_it_as_it_was,
        moves::a_second_greeting_on_an_adopted_channel_proves_nothing,
        moves::the_node_can_sign_for_every_output_that_is_its_to_sweep,
        openings::no_funding_goes_out_before_the_cluster_has_a_commitment,
        openings::an_opening_that_never_reached_the_cluster_is_closed,
        openings::the_static_backup_names_each_peer_also_on_a_new_host,
        openings::a_backup_that_lacks_an_unused_channel_is_refused,
        preimages::a_second_payment_with_a_saved_hash_is_collected_while_the_node_is_off,
        repeats::a_fulfil_that_is_repeated_late_is_claimed_once,
        store::no_step_sets_out_before_its_commit_is_saved,
        store::blocks_during_an_outage_do_not_fill_the_store,
        store::writes_that_wait_count_as_much_as_saved_ones,
        store::a_monitor_grows_by_at_most_169_bytes_for_a_lone_payment,
        declines::the_first_forward_after_a_start_is_declined,
        proofs::the_last_secret_of_a_received_payment_stops_the_cluster,
        images::an_idle_standby_stops_them_with_no_peer,
        images::an_idle_standby_stops_them_beside_its_peers,
        images::an_adopted_proof_keeps_no_guarded_one_out,
        images::a_restart_after_an_adopted_proof_still_hears_the_guarded_one,
        images::no_greeting_clears_a_cluster_whose_current_store_is_proven_old,
        images::a_copy_of_a_current_store_is_a_backup, images::an_adopted_channel_is_recovered_after_a_proof_has_stopped_the_images,
        waiting_closes::a_close_outlasts_an_outage_that_holds_its_last_step,
        openings::a_channel_is_announced_at_the_first_block_after_a_late_signature,
        openings::an_announcement_does_not_overtake_channel_ready,
        lost_forwards::whole_images_refund_none_that_is_newer_than_both_backups,
        lost_forwards::whole_images_refund_none_over_a_channel_that_has_moved,
        lost_forwards::whole_images_refund_none_beside_an_orphaned_offer,
        lost_forwards::whole_images_lose_none_that_a_third_peer_fails,
        lost_forwards::whole_images_repeat_one_over_a_newer_channel,
        lost_forwards::whole_images_repeat_none_over_a_channel_that_has_closed,
        restores::a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks,
        restores::a_current_node_signs_nothing_after_a_rollback_under_it,
        restores::a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks,
        restores::an_adopted_channel_waits_for_its_peers_proof,
        restores::a_channel_that_the_images_lack_stops_them,
        restores::a_rollback_under_a_node_takes_nothing_from_its_store,
        restores::an_idle_node_puts_its_store_back_and_the_real_disks_may_return,
        restores::rolling_reboots_have_the_node_fetch_no_large_value,
        restores::a_long_run_on_images_hides_no_fork,
        restores::a_short_run_on_images_hides_no_fork, restores::images_that_have_served_keep_their_history_and_the_real_disks_refuse,
        restores::removals_free_room_after_a_blackout,
        restores::a_node_on_images_stops_when_the_real_disks_return_under_it,
        restores::an_adopted_proof_alone_stops_the_images,
        outcomes::a_claim_that_ldk_does_not_take_is_not_collected,
        outcomes::a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel,
        outcomes::the_node_hears_of_an_htlc_that_is_left_unclaimed,
        outcomes::a_preimage_in_the_mempool_settles_upstream,
        spikes::an_adopted_channels_commitment_pays_its_way,
        spikes::a_guarded_channel_beside_an_adopted_one_keeps_within_its_limit,
        fees::a_payer_who_fills_the_slots_in_a_spike_closes_no_channel,
        spikes::a_guarded_channel_follows_its_peers_floor,
        mishaps::a_node_that_gets_no_blocks_forwards_nothing,
        mishaps::a_start_lowers_the_deltas_that_an_earlier_release_has_raised,
        mishaps::a_full_channel_whose_peer_is_away_leaves_the_node_idle => Limits { max_past_htlcs: 16, ..Limits::default() },
        mishaps::another_clusters_bundle_changes_nothing,
        mishaps::an_opening_whose_held_funding_is_lost_ends,
        mishaps::an_opening_that_fails_is_not_listed_as_open,
        block_sources::a_standby_gets_no_older_tip_and_the_header_that_its_source_lacks,
        block_sources::a_node_that_is_taken_back_at_its_start_closes_nothing,
        block_sources::a_standby_that_starts_a_day_later_keeps_its_managers_header,
        block_sources::a_stale_header_outlives_the_buried_ones,
        full_disks::a_node_starts_and_closes_beside_two_full_disks_and_an_absent_replica,
        full_disks::so_it_does_if_those_disks_have_missed_a_payment,
        full_disks::a_node_starts_though_its_last_step_is_undecided,
        full_disks::the_sweepers_write_does_not_wait_and_no_commit_overtakes_it,
        full_disks::a_standby_knows_a_claim_that_the_cluster_collects,
        full_disks::so_does_one_that_starts_after_the_cluster_has_closed,
        claims::a_start_claims_no_second_payment_with_a_known_hash,
        claims::nor_one_that_came_over_another_channel, claims::a_plain_claim_funds_raises_an_alarm_and_is_collected,
        full_disks::a_claims_preimage_does_not_wait_for_room,
        full_disks::a_node_that_lives_closes_for_such_a_claim,
        full_disks::a_removal_frees_room_after_a_blackout,
        mishaps::beside_blind_replicas_an_adopted_channel_forwards_and_pays,
        mishaps::so_it_does_one_that_came_before_the_start,
        mishaps::a_forward_from_an_adopted_channel_waits_for_a_height,
        mishaps::that_forward_holds_up_no_close,
        mishaps::an_own_payment_over_a_guarded_channel_waits_for_no_height,
        mishaps::an_offer_that_has_expired_meanwhile_is_not_sent_over_an_adopted_channel,
        claims::one_that_ldk_has_reported_outlives_a_kill,
        claims::on_a_closed_channel_only_one_before_ldks_deadline_is_collected,
        full_disks::so_is_one_whose_node_has_never_had_room,
        full_disks::a_cooperative_close_that_waits_for_room_can_be_forced,
        mishaps::nor_does_one_that_has_just_heard_of_them,
        full_disks::one_more_payment_holds_no_close,
        full_disks::that_payment_arrives_once_there_is_room,
        mishaps::a_standby_sends_the_funding_that_was_held,
        example::allows_for_a_peers_fee_with_no_estimate,
        example::logs_in_with_the_newest_cookie,
        mishaps::an_old_manager_beside_the_newest_records_is_refused,
        full_disks::an_adopted_channel_is_closed_and_no_successor_resumes_it,
        restores::a_real_disk_among_the_images_ends_no_doubt,
        example::forwards_is_replaced_and_closes,
        full_disks::a_commitment_that_came_as_the_disks_filled_is_signed_and_swept,
        full_disks::so_is_a_second_channels,
        full_disks::a_node_that_has_saved_nothing_since_its_start_closes_too,
        claims::one_that_the_cluster_could_not_collect_is_failed,
        declines::a_channel_full_of_declined_htlcs_goes_on,
        declines::a_node_that_holds_htlcs_takes_no_peer,
        kills::a_claim_outlives_each_saved_write,
        kills::a_claim_outlives_each_lost_write,
        kills::a_forward_outlives_each_saved_write,
        kills::a_forward_outlives_each_lost_write,
        claims::on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected,
        claims::none_is_reported_while_the_cluster_is_away,
        claims::a_start_saves_the_preimage_of_one_that_ldk_has_taken,
        claims::so_it_does_from_an_earlier_releases_record,
        claims::an_earlier_releases_record_is_claimed_only_if_ldk_takes_it,
        claims::a_late_start_fails_one_that_the_cluster_is_not_collecting,
        full_disks::a_payment_whose_arrival_is_not_saved_is_not_collected,
        full_disks::a_preimage_that_the_node_hands_over_is_collected,
        full_disks::a_start_after_the_pruning_names_the_claim_in_an_alarm,
        outcomes::so_does_one_on_the_peers_commitment,
        outcomes::so_does_one_that_came_in_over_an_adopted_channel,
        outcomes::its_block_reports_no_second_forward_once_the_incoming_channel_has_closed,
        proofs::nor_does_one_without_the_watch,
        splices::the_nodes_own_is_aborted,
        splices::a_peers_is_aborted_whatever_the_nodes_setting,
        full_disks::the_one_before_is_if_the_disks_did_not_take_it,
        full_disks::a_monitor_closes_for_a_preimage_that_came_after_such_a_commitment,
        full_disks::both_payments_end_once_there_is_room,
        crossings::both_payments_end,
        crossings::so_they_do_after_a_kill_at_each_commit,
        crossings::on_full_disks_the_monitor_gets_the_secret_and_closes_without_the_claim,
        lost_forwards::nor_do_they_while_the_replicas_have_yet_to_see_that_close,
        lost_forwards::a_close_in_a_plain_blackout_holds_no_forward,
        full_disks::no_refund_is_signed_for_a_payment_that_the_node_collects,
        full_disks::nor_does_a_standby_sign_one,
        claims::a_later_payment_with_a_collected_hash_is_refunded,
        claims::a_refused_attempt_that_the_cluster_collects_is_named,
        claims::one_that_is_refunded_is_not,
        claims::collect_stops_no_refund_of_a_refused_attempt,
        claims::an_attempt_that_is_refused_after_the_claim_is_named,
        claims::an_expired_attempt_bars_no_retry,
        store::a_failure_is_in_doubt_while_the_loop_stalls,
        openings::a_node_starts_after_a_funding_that_its_manager_has_not_sent,
        openings::a_close_outlasts_an_outage_in_which_its_funding_confirms,
        splices::a_channel_that_was_spliced_before_its_move_closes_cooperatively,
        splices::a_standby_finishes_its_forced_close,
        history::nor_does_a_funders_however_late,
        openings::a_peers_small_channel_is_judged_by_its_own_dust_limit,
        declines::nor_by_a_node_that_has_only_adopted_channels,
    ];
    // Each other scene of images is the same as one of these until the machines go back.
    trials.extend(twins![
        lost_forwards::whole_images_refund_none_that_is_newer_than_both_backups,
        lost_forwards::whole_images_refund_none_over_a_channel_that_has_moved,
        lost_forwards::whole_images_refund_none_beside_an_orphaned_offer,
        lost_forwards::whole_images_lose_none_that_a_third_peer_fails,
        lost_forwards::whole_images_repeat_one_over_a_newer_channel,
        lost_forwards::whole_images_repeat_none_over_a_channel_that_has_closed,
        images::an_idle_standby_stops_them_with_no_peer,
        images::an_idle_standby_stops_them_beside_its_peers,
        images::an_adopted_proof_keeps_no_guarded_one_out,
        images::no_greeting_clears_a_cluster_whose_current_store_is_proven_old,
        proofs::a_proof_for_a_channel_that_ldk_has_closed_stops_both,
        proofs::the_last_secret_of_a_received_payment_stops_the_cluster,
        proofs::a_recovery_shows_the_stores_secrets_before_it_closes,
        proofs::a_node_that_outlives_a_restore_gets_no_revoked_commitment_closed,
        proofs::an_idle_standby_gets_no_revoked_commitment_closed,
        restores::a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks,
        restores::a_current_node_signs_nothing_after_a_rollback_under_it,
        restores::an_adopted_channel_waits_for_its_peers_proof,
        restores::a_channel_that_the_images_lack_stops_them,
        restores::a_rollback_under_a_node_takes_nothing_from_its_store,
        restores::an_idle_node_puts_its_store_back_and_the_real_disks_may_return,
    ]);
    libtest_mimic::run(&arguments, trials).exit()
}
