//! A guarded LDK node between two stock ones, on five replica processes. A pays C through B, as in `ldk_routing`,
//! whose nodes these are. `LDK_LOG=1` prints their logs.

mod adopted_greetings;
mod closed_channels;
mod cooperation;
mod declines;
mod kept_proofs;
mod limits;
mod moves;
mod openings;
mod preimages;
mod proofs;
mod recoveries;
mod refunds;
mod repeats;
mod restores;
mod scene;
mod store;
mod unordered_closes;
mod unseen_forwards;
mod waiting_closes;
mod waiting_forwards;

#[allow(dead_code, reason = "the example uses more of it")]
#[path = "../../examples"]
mod rig {
    #[path = "ldk_routing/by_hand.rs"]
    pub mod by_hand;
    #[path = "common/chain.rs"]
    pub mod chain;
    #[path = "ldk_routing/closes.rs"]
    pub mod closes;
    #[path = "ldk_routing/crashes.rs"]
    pub mod crashes;
    #[path = "ldk_routing/disk.rs"]
    pub mod disk;
    #[path = "ldk_routing/early_revocation.rs"]
    pub mod early_revocation;
    #[path = "ldk_routing/faults.rs"]
    pub mod faults;
    #[path = "ldk_routing/link.rs"]
    pub mod link;
    #[path = "common/local_cluster.rs"]
    pub mod local_cluster;
    #[path = "ldk_routing/node.rs"]
    pub mod node;
    #[path = "ldk_routing/old_cluster.rs"]
    pub mod old_cluster;
    #[path = "ldk_routing/payments.rs"]
    pub mod payments;
    #[path = "common/services.rs"]
    pub mod services;
    #[path = "ldk_routing/signing.rs"]
    pub mod signing;
    #[path = "ldk_routing/world.rs"]
    pub mod world;
}

use std::{num::NonZero, sync::Arc, thread};

use anyhow::Result;
use channel::Limits;
use clap::Parser;
use lab::Cluster;
use libtest_mimic::{Arguments, Trial};

use crate::rig::{
    by_hand, chain, closes, crashes, disk, early_revocation, faults, link, local_cluster, node, old_cluster,
    payments, services, signing, world,
};

/// Each test keeps about this many busy.
const CORES_FOR_EACH: usize = 4;

#[derive(Parser)]
struct Process {
    #[command(subcommand)]
    role: local_cluster::Role,
}

fn trial(name: &str, test: fn(&Arc<Cluster>) -> Result<()>, limits: Limits) -> Trial {
    Trial::test(name, move || {
        let adjust = |options: &mut lab::ClusterOptions| {
            (options.partitions, options.chain_cuts) = (true, true);
            (options.channels, options.limits) = (0, limits);
        };
        local_cluster::run(adjust, |cluster, _| test(cluster)).map_err(|cause| format!("{cause:#}").into())
    })
}

macro_rules! trials {
    ($($test:path $(=> $limits:expr)?),* $(,)?) => {
        vec![$(trial(stringify!($test), $test, None$(.or(Some($limits)))?.unwrap_or_default())),*]
    };
}

fn main() -> Result<()> {
    if let Ok(process) = Process::try_parse() {
        return process.role.play();
    }
    let mut arguments = Arguments::from_args();
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert(cores.div_ceil(CORES_FOR_EACH));
    let trials = trials![
        waiting_forwards::a_forward_is_not_repeated_though_no_proof_comes,
        waiting_forwards::a_second_recovery_refunds_no_forward_of_a_channel_that_was_in_doubt,
        waiting_forwards::a_guarded_refund_waits_across_a_restart_until_every_peer_has_greeted,
        waiting_forwards::an_adopted_refund_waits_across_a_restart_until_every_peer_has_greeted,
        waiting_forwards::a_refund_waits_for_the_operator_if_a_peer_is_gone,
        waiting_forwards::a_guarded_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch,
        waiting_forwards::an_adopted_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch,
        waiting_forwards::a_payer_cannot_revoke_its_way_to_a_refund_after_a_restart,
        waiting_forwards::an_offer_from_before_the_backup_is_no_repeat,
        waiting_forwards::a_late_verdict_closes_no_channel_for_an_htlc_that_was_collected,
        waiting_forwards::a_waiting_forward_is_not_refunded_though_another_htlc_has_its_hash,
        waiting_forwards::a_lost_channel_closes_none_of_a_forward_to_another_peer,
        waiting_forwards::a_recovery_keeps_an_adopted_channel_whose_htlcs_crossed,
        closed_channels::a_repeat_stays_held_across_a_restart_though_its_incoming_channel_has_closed,
        closed_channels::a_channel_that_closed_before_the_backup_holds_up_no_forward,
        closed_channels::a_channel_that_closed_after_the_backup_still_holds_up_a_repeat,
        closed_channels::a_refund_waits_only_until_the_peers_known_commitment_is_buried,
        closed_channels::a_close_at_a_commitment_that_the_backup_lacks_ends_no_doubt,
        unseen_forwards::a_forward_over_a_channel_that_is_newer_than_the_backup_is_not_repeated,
        unseen_forwards::a_forward_over_a_guarded_channel_that_has_closed_since_is_not_repeated,
        unseen_forwards::a_forward_that_is_newer_than_both_backups_is_not_refunded,
        unseen_forwards::an_offer_for_a_closed_channel_does_not_pass_for_another_forward,
        unseen_forwards::a_lost_channel_closes_none_for_a_forward_that_another_peer_fails,
        unordered_closes::a_close_that_ldk_begins_at_a_block_is_no_order,
        unordered_closes::a_peers_error_is_no_order_after_a_crash,
        unordered_closes::a_peers_error_is_no_order_though_no_replica_knows_the_height,
        recoveries::a_recoverys_doubt_outlives_an_early_restart,
        adopted_greetings::a_queued_claim_hides_no_peer_that_is_ahead,
        adopted_greetings::a_peer_that_is_ahead_does_not_vouch_for_a_closed_channel,
        adopted_greetings::an_unanswered_fee_update_keeps_no_doubt,
        adopted_greetings::a_restart_closes_no_channel_for_a_refund_that_is_only_queued,
        adopted_greetings::a_revocation_that_takes_a_held_refund_closes_the_channel,
        adopted_greetings::a_forward_that_expired_before_a_recovery_is_refunded,
        adopted_greetings::a_greeting_frees_a_closed_channels_commitment_across_a_restart,
        recoveries::a_half_committed_forward_is_not_refunded,
        recoveries::a_lost_forward_is_not_repeated_over_another_channel,
        recoveries::a_waiting_forward_is_not_refunded_while_a_channel_is_in_doubt,
        recoveries::a_waiting_forward_is_not_refunded_before_a_guarded_proof,
        recoveries::a_proof_counts_though_its_verdict_is_late,
        recoveries::one_kept_proof_holds_back_every_adopted_commitment,
        recoveries::a_restart_refunds_nothing_if_the_nodes_backup_was_the_newer,
        recoveries::nothing_is_refunded_that_an_adopted_channel_was_forwarding,
        recoveries::a_plain_start_loses_no_doubt_of_a_kept_proof,
        recoveries::a_plain_start_goes_on_after_an_adopted_channel_is_given_up,
        recoveries::an_adopted_channel_closes_once_its_peer_has_vouched,
        recoveries::an_adopted_channel_in_doubt_waits_across_restarts_for_the_operator,
        recoveries::a_kept_proof_does_not_stop_a_node_on_the_newer_stores,
        recoveries::a_recovery_doubts_the_payments_of_a_channel_whose_peer_shows_nothing,
        kept_proofs::a_node_is_told_to_stop_only_once_the_proof_is_saved,
        kept_proofs::a_proof_that_comes_twice_does_not_reach_ldk,
        kept_proofs::a_plain_start_doubts_the_payments_of_a_loss_that_was_proven_before,
        kept_proofs::an_adopted_channels_proof_outlives_the_node_that_saw_it,
        kept_proofs::an_adopted_channels_proof_outlives_an_outage,
        kept_proofs::a_proof_for_a_channel_that_ldk_has_closed_stops_the_node,
        kept_proofs::a_recovery_doubts_the_payments_of_a_loss_that_was_proven_before,
        kept_proofs::a_recovery_doubts_a_payment_over_an_adopted_channel,
        restores::a_node_that_has_read_a_backup_closes_nothing_on_the_newer_stores,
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
        declines::forwards_onto_an_adopted_channel_count_against_the_wallet,
        declines::only_a_close_that_the_node_orders_is_paid_for_at_any_price,
        declines::no_htlc_is_intercepted_while_forwards_are_declined,
        limits::a_peers_new_fee_is_judged_by_the_nodes_own_dust_limit,
        limits::a_peers_new_fee_is_judged_by_the_nodes_own_fixed_limit,
        proofs::a_proof_that_meets_an_outage_is_not_lost,
        limits::a_payers_dust_closes_no_channel,
        limits::the_fee_of_a_payers_small_htlcs_closes_no_channel,
        limits::the_history_limit_forces_no_close => Limits { max_past_htlcs: 16, ..Limits::default() },
        limits::a_fee_update_of_the_nodes_own_forces_no_close,
        limits::a_new_channel_does_not_block_while_the_cluster_is_away,
        limits::openings_that_wait_for_keys_go_on_once_the_cluster_is_back,
        moves::a_move_that_cannot_retire_the_old_store_leaves_it_as_it_was,
        moves::a_second_greeting_on_an_adopted_channel_proves_nothing,
        moves::the_node_can_sign_for_every_output_that_is_its_to_sweep,
        openings::no_funding_goes_out_before_the_cluster_has_a_commitment,
        openings::an_opening_that_never_reached_the_cluster_is_closed,
        openings::a_backup_that_lacks_an_unused_channel_is_refused,
        preimages::a_second_payment_with_a_saved_hash_is_collected_while_the_node_is_off,
        proofs::a_node_without_the_handler_gets_no_peer_and_no_signature,
        proofs::a_node_that_outlives_a_restore_gets_no_revoked_commitment_closed,
        refunds::a_backup_refunds_nothing_that_the_node_has_claimed_since,
        refunds::a_proof_that_the_cluster_knows_doubts_no_other_channel,
        refunds::a_payment_that_fails_after_a_recovery_is_not_in_doubt,
        refunds::recovery_does_not_fail_an_own_payment_that_was_paid,
        proofs::ldks_close_waits_for_a_proof_after_all_five_were_down,
        repeats::a_fulfil_that_is_repeated_late_is_claimed_once,
        refunds::recovery_refunds_nothing_if_the_paying_channel_was_pruned_before,
        refunds::a_backup_from_the_middle_of_a_forward_refunds_nothing,
        refunds::a_backup_from_before_a_forward_does_not_repeat_it_after_the_prune,
        refunds::paying_an_old_invoice_after_a_recovery_closes_nothing,
        restores::a_peers_proof_is_shown_though_the_node_is_current,
        restores::a_record_has_the_last_secret_that_was_released_before_it,
        restores::a_start_that_does_not_meet_a_prune_is_not_behind,
        store::no_step_sets_out_before_its_commit_is_saved,
        restores::an_adopted_channel_waits_for_its_peers_proof,
        preimages::a_node_that_cannot_start_still_saves_its_preimages,
        restores::an_idle_standby_proves_a_restore,
        restores::a_running_node_puts_back_what_a_restore_took_from_its_store,
        restores::a_node_that_starts_on_backups_writes_nothing_before_the_proof,
        restores::a_node_that_has_read_a_backup_stops_when_the_newer_stores_return,
        restores::a_proof_counts_for_an_adopted_channel_that_ldk_has_closed,
        restores::a_recovery_doubts_the_payments_of_a_channel_whose_peer_proves_the_loss,
        restores::a_lost_channel_holds_up_no_other,
        restores::a_channel_that_the_backups_lack_holds_up_no_other,
        restores::a_lost_channel_that_the_backups_lack_is_listed,
        openings::a_crash_while_the_first_record_is_written_leaves_a_node_that_starts,
        store::blocks_during_an_outage_do_not_fill_the_store,
        store::writes_that_wait_count_as_much_as_saved_ones,
        store::a_monitor_does_not_grow_with_settled_payments,
        declines::the_first_forward_after_a_start_is_declined,
        proofs::a_proof_for_a_channel_that_ldk_has_closed_reaches_the_cluster,
        refunds::a_standby_refunds_nothing_that_a_cut_off_node_has_settled,
        refunds::a_standby_does_not_fail_its_own_payment_that_can_be_claimed,
        refunds::recovery_refunds_nothing_that_was_settled_since_the_backup,
        refunds::recovery_refunds_nothing_after_the_paying_channel_is_pruned,
        refunds::an_adopted_channel_refunds_nothing_that_a_lost_step_has_settled,
    ];
    libtest_mimic::run(&arguments, trials).exit()
}
