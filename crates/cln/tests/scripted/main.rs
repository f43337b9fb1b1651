//! The real signer and a real cluster, under a script that plays Core Lightning and its peers.

mod channels;
mod close_to;
mod crashes;
mod database;
mod full_disks;
mod health;
mod journal;
mod life;
mod lightningd;
mod losses;
mod old_state;
mod preimages;
mod refunds;
mod releases;
mod restores;
mod revoked;
mod rpc;
mod secret;
mod spent;
mod standby;
mod starts;
mod stranded;
mod terms;
mod unguarded;
mod wire;

use anyhow::Result;
use clap::Parser;
use ldk_rig::local_cluster;
use libtest_mimic::{Arguments, Trial};
use lightningd::Node;

#[derive(Parser)]
enum Role {
    #[command(flatten)]
    Cluster(local_cluster::Role),
    Hsmd,
    Channeld {
        build: releases::Build,
    },
}

fn trial(name: &str, scene: fn(&mut Node) -> Result<()>) -> Trial {
    let cuts_chain = name.ends_with("without_the_chain");
    Trial::test(name, move || {
        let played = local_cluster::run(
            |options| options.chain_cuts = cuts_chain,
            |cluster, folder| scene(&mut Node::new(cluster, folder.join("cln"))?),
        );
        Ok(played.map_err(|error| format!("{error:#}"))?)
    })
}

macro_rules! trials {
    ($($scene:path,)*) => { vec![$(trial(stringify!($scene), $scene)),*] };
}

fn main() -> Result<()> {
    match Role::try_parse() {
        Ok(Role::Cluster(role)) => return role.play(),
        Ok(Role::Hsmd) => return wire::play_stock_hsmd(),
        Ok(Role::Channeld { build }) => return releases::play_channeld(build),
        Err(_) => {}
    }
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(3);
    let trials = trials![
        crashes::nothing_that_is_paid_onward_is_refunded_or_left_unclaimed,
        full_disks::a_waiting_step_holds_no_close,
        full_disks::nor_another_channels_after_a_restart,
        full_disks::nor_do_two_full_disks_beside_an_absent_replica,
        full_disks::nor_does_an_opening_that_a_crash_has_cut_short,
        crashes::nor_if_the_onward_channel_is_unguarded,
        crashes::nor_if_the_incoming_channel_is_unguarded,
        losses::a_paid_htlc_is_collected_after_the_node_has_died,
        losses::a_refund_waits_until_its_forward_has_failed_on_chain,
        losses::a_refund_waits_while_the_cluster_is_unheard,
        losses::a_refund_whose_forward_is_paid_is_claimed_instead,
        losses::a_payment_that_onchaind_misses_is_not_taken_for_failed,
        losses::a_reused_hash_holds_up_no_other_refund,
        losses::an_unguarded_channel_is_given_the_preimage_that_the_node_missed,
        losses::a_guarded_coin_is_reserved_and_never_reaches_the_stock_signer,
        losses::a_forward_that_cannot_be_defended_is_declined_in_its_turn,
        losses::a_forward_is_declined_by_a_cluster_without_the_chain,
        old_state::a_backup_that_lacks_only_a_preimage_neither_refunds_nor_forwards,
        old_state::a_database_that_lacks_anything_resumes_no_channel,
        old_state::an_unguarded_channel_is_known_after_a_start_without_it,
        old_state::a_recovery_collects_what_the_backup_has_missed,
        old_state::the_journal_proves_a_cluster_old,
        old_state::a_host_that_was_refused_after_a_move_does_not_start_in_an_outage,
        old_state::a_host_that_was_left_by_a_move_signs_nothing_revoked,
        old_state::a_copy_of_the_whole_node_does_not_start_in_an_outage,
        old_state::a_node_that_was_found_old_does_not_start_in_an_outage,
        old_state::a_peer_proves_a_cluster_old,
        old_state::the_folder_proves_a_cluster_and_a_database_old_together,
        old_state::also_if_that_database_lacks_the_channel,
        old_state::the_folder_shows_a_database_to_be_old_without_the_cluster,
        old_state::of_two_nodes_only_one_runs,
        stranded::a_node_starts_for_its_wallet_and_leaves_once_its_channels_are_gone,
        stranded::a_node_that_has_left_forwards_freely_under_a_new_cluster,
        stranded::no_folder_lets_it_sign_or_revoke_a_commitment,
        stranded::a_start_that_needs_a_cluster_which_is_behind_says_what_to_do,
        stranded::it_waits_for_no_announcement_and_takes_no_close,
        stranded::no_node_is_stranded_beside_a_cluster_that_may_serve,
        unguarded::a_recovery_collects_what_was_settled_onward,
        unguarded::a_recovery_closes_no_channel_that_may_have_moved_on,
        unguarded::a_preimage_from_a_close_is_collected_after_the_node_has_died,
        unguarded::a_close_that_the_database_lacks_fails_no_htlc_before_its_expiry,
        unguarded::a_backup_that_lacks_only_the_forward_refunds_nothing,
        unguarded::a_backup_repeats_no_forward_while_the_cluster_is_unheard,
        unguarded::nothing_crosses_after_a_recovery,
        unguarded::a_recovery_holds_back_only_the_preimages_of_its_own_htlcs,
        unguarded::a_forward_with_no_room_for_its_value_is_declined,
        preimages::an_invoice_is_not_paid_in_an_outage,
        preimages::a_failed_part_does_not_block_its_invoice,
        preimages::replicas_that_do_not_serve_claim_with_a_preimage_of_a_node_that_starts_beside_them,
        preimages::an_invoice_is_failed_back_by_a_cluster_without_the_chain,
        unguarded::a_stray_htlc_holds_back_no_preimage_of_a_channel_opened_since_a_recovery,
        life::a_close_is_at_the_commitment_that_the_node_has_stored,
        life::a_commitment_over_the_limits_is_refused_before_it_is_stored,
        life::only_the_operators_close_is_an_order,
        life::an_order_outlasts_a_command_that_fails,
        life::a_splice_never_reaches_channeld,
        life::a_peer_cannot_open_a_second_channel_with_the_same_id,
        life::an_opening_that_a_crash_has_ended_leaves_its_row_free,
        preimages::a_close_is_searched_whatever_onchaind_calls_it,
        preimages::a_search_lasts_while_an_incoming_htlc_does,
        preimages::a_channel_that_the_node_has_forgotten_gets_its_preimage,
        preimages::a_preimage_outlives_a_restart_in_an_outage,
        preimages::one_replica_keeps_a_preimage_whose_disk_is_lost,
        preimages::one_replica_keeps_a_preimage_after_a_start_in_the_outage,
        preimages::a_preimage_outlives_its_disk_with_no_replica,
        preimages::a_fulfil_goes_on_once_one_replica_is_back,
        preimages::onchaind_gets_its_point_without_the_cluster,
        preimages::only_an_invoice_that_the_node_has_settled_is_claimed,
        preimages::a_close_for_a_preimage_that_only_the_node_has_is_paid_for,
        preimages::the_node_is_told_of_a_fulfil_that_was_never_committed,
        refunds::a_forward_whose_record_is_gone_holds_its_refund,
        refunds::a_payment_to_the_node_is_refunded_without_a_majority,
        refunds::a_small_forward_is_given_up_though_its_close_never_confirms,
        refunds::a_channel_that_was_never_funded_owes_nothing,
        restores::a_backup_that_lacks_only_a_refund_is_old,
        restores::a_recovery_forwards_nothing_that_was_refunded,
        restores::a_recovered_node_settles_a_forward_that_was_paid,
        restores::a_close_to_claim_what_the_node_has_failed_is_paid_for,
        restores::a_payment_that_was_paid_is_not_failed_after_pruning,
        restores::our_pruned_close_shows_a_backup_to_be_old,
        restores::a_peers_pruned_close_shows_a_backup_to_be_old,
        restores::a_peers_pruned_close_leaves_the_newest_database_level,
        revoked::a_recovery_that_is_cut_short_runs_again,
        revoked::another_old_database_after_a_recovery_is_doubted_too,
        revoked::a_commitment_that_the_journal_shows_revoked_is_not_signed,
        revoked::no_history_has_a_commitment_both_signed_and_revoked,
        journal::a_migration_survives_a_crash_between_any_two_rows,
        journal::a_migration_onto_an_old_database_spoils_nothing,
        journal::a_database_from_before_the_migration_is_old,
        journal::a_recovery_survives_a_crash_between_any_two_rows,
        journal::a_new_folder_signs_no_unguarded_commitment_before_the_start_is_level,
        journal::an_announcement_is_signed_before_any_row_can_be_read,
        journal::a_reply_to_lightningd_waits_for_no_row,
        secret::the_secret_is_sealed_before_an_opening_and_read_plain,
        secret::a_node_whose_secret_cannot_be_sealed_does_not_start,
        secret::a_node_leaves_once_its_closes_are_buried_and_can_come_back,
        standby::a_standby_waits_and_then_needs_only_the_database,
        standby::of_hosts_that_hear_the_same_silence_one_opens_the_database,
        standby::a_replaced_host_with_no_mark_refuses_before_it_opens_the_database,
        standby::a_marked_host_starts_only_with_a_majority,
        standby::a_hung_node_gives_way,
        standby::a_host_is_reported_hung_from_its_takeover_until_its_node_answers,
        standby::a_host_that_can_say_nothing_takes_over_all_the_same,
        standby::a_host_doubts_a_database_that_another_has_recovered,
        standby::a_standby_on_an_old_database_resumes_nothing,
        standby::a_standby_with_a_database_of_its_own_meets_no_peer,
        standby::a_standby_needs_the_nodes_own_secret_and_bundle,
        standby::a_standby_takes_no_copy_of_the_secret_from_before_the_seal,
        spent::a_removed_node_starts_without_its_cluster,
        spent::with_no_cluster_the_chain_ends_each_htlc,
        spent::so_it_does_under_a_new_cluster_which_refunds_nothing,
        spent::a_channel_binds_its_bundle_while_an_htlc_can_be_claimed,
        spent::so_it_does_while_a_forward_can_be_refunded,
        starts::a_later_line_for_a_daemon_is_refused,
        starts::a_first_start_fences_no_other_program,
        starts::a_new_journal_hides_no_wrong_bundle,
        starts::a_stub_from_an_emergency_recovery_makes_no_state_old,
        starts::an_announcement_is_signed_after_a_start_without_a_majority,
        starts::json_that_only_the_node_accepts_stops_no_hook,
        starts::no_label_makes_a_hook_fail,
        unguarded::a_reconnect_in_an_outage_holds_no_new_payments_refund,
        unguarded::a_forward_that_is_stale_once_it_is_saved_is_not_signed,
        unguarded::offers_go_by_the_age_of_the_nodes_tip_beside_a_cluster_without_the_chain,
        unguarded::a_forward_that_went_out_once_is_not_repeated_when_it_is_stale,
        unguarded::a_saved_forward_is_sent_again_in_an_outage,
        terms::a_peer_with_a_high_dust_limit_gets_no_channel_from_the_node,
        close_to::the_tap_names_the_script_and_the_hook_does_not,
        close_to::a_peer_without_upfront_scripts_is_funded,
        close_to::a_refusal_names_what_would_pass,
        close_to::a_channel_whose_ends_close_to_one_address_is_funded_with_a_warning,
        close_to::by_default_no_channel_closes_elsewhere,
        close_to::each_channel_gets_a_fresh_address_and_a_failed_opening_uses_none,
        close_to::a_new_sweep_address_forces_no_close_and_a_node_that_is_struck_off_redirects_none,
        close_to::a_descriptor_that_cannot_serve_stops_the_start,
        releases::a_point_release_that_passes_the_replay_resumes_a_channel,
        releases::any_other_release_is_refused_with_its_cause,
        releases::an_operators_profile_admits_other_bytes_and_no_other_order,
        releases::the_older_line_is_read_and_answered_in_its_own_layout,
        health::a_hung_node_is_reported,
        health::the_signer_ends_with_the_stock_one,
        health::a_lost_majority_is_reported,
        health::a_declined_forward_is_reported,
        health::the_cluster_has_a_channels_peer_and_short_id_through_updates_and_a_reorg,
        terms::the_cap_lowers_no_rate_to_under_the_floor,
        terms::a_rate_follows_a_spike_as_far_as_the_fee_limit_allows,
        terms::a_peer_can_fill_its_slots_at_the_opening_rate,
        terms::an_opening_with_no_room_for_the_peers_htlcs_is_declined,
        terms::a_funder_tells_its_closing_output_from_the_peers,
        terms::a_close_that_is_refused_again_and_again_is_forced,
    ];
    libtest_mimic::run(&arguments, trials).exit()
}
