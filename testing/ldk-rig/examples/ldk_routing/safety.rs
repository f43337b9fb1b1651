//! Ways to lose money or a channel, each tried on a cluster of its own.

use std::sync::Arc;

use anyhow::Result;
use lab::Cluster;
use ldk_rig::{old_cluster, world::World};

use crate::{adopted, backups, cooperation, early_revocation, limits, races, retries};

/// They start in this order, so those that mine hundreds of blocks come first.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Check {
    /// The cluster prunes a channel while B is off
    AdoptedBesidePruned,
    /// B's store goes back to just before a forward
    BackupOneWriteOld,
    /// Only LDK's part of B's store goes back
    BackupOfLdkAlone,
    /// A revokes before B has signed, to have a payment forwarded
    EarlyRevocation,
    /// The same messages, with LDK's own signer
    ControlEarlyRevocation,
    /// C revokes before B has signed, to have a payment refunded
    EarlyRevocationForRefund,
    /// C asks for B's last secret again, and sends its next commitment meanwhile
    RetriedSecret,

    /// C asks for B's last signature again, and revokes meanwhile
    RetriedSignature,
    /// B closes an adopted channel just after an update is saved, and is killed
    AdoptedClose,
    /// The same just before it is saved
    AdoptedCloseUnsaved,
    /// C repeats a fulfil as A reconnects, and a standby takes over
    RepeatedFulfil,
    /// The same fulfil, through the guard's handler
    RepeatedFulfilHandled,
    /// A reconnects while B owes it a signature
    SignatureOwed,
    /// B is killed as a channel's first monitor is saved
    KilledOpening,
    /// B's store fills up, and is emptied
    FullStore,
    /// No replica can see the chain
    BlindCluster,
    /// B writes its graph and announces channels with the cluster out of reach
    WithoutWaiting,
    /// Every replica has an old disk, and B's newest store is moved in
    OldCluster,
    /// The same, with B's store as old as they are
    OldClusterAndStore,
    /// B restarts before a cooperative close has confirmed
    CooperativeRestart,
    /// Timers tick while a cooperative close has no majority
    CooperativeOutage,
}

pub fn run(cluster: &Arc<Cluster>, check: Check, verbose: bool) -> Result<()> {
    let guarded = || World::start(cluster, verbose);

    let stock = || World::start(cluster, verbose);
    match check {
        Check::EarlyRevocation => early_revocation::for_forward(&mut guarded()?),
        Check::ControlEarlyRevocation => early_revocation::control(&mut stock()?),
        Check::EarlyRevocationForRefund => early_revocation::for_refund(&mut guarded()?),
        Check::RetriedSecret => retries::for_a_secret(&mut guarded()?),

        Check::RetriedSignature => retries::for_a_signature(&mut guarded()?),
        Check::AdoptedClose => adopted::closing_at_a_new_commitment(stock()?, true),
        Check::AdoptedCloseUnsaved => adopted::closing_at_a_new_commitment(stock()?, false),
        Check::AdoptedBesidePruned => adopted::beside_a_pruned_channel(stock()?),
        Check::RepeatedFulfil => races::repeated_fulfil_and_takeover(&mut guarded()?),
        Check::RepeatedFulfilHandled => races::repeated_fulfil_through_the_handler(&mut guarded()?),
        Check::SignatureOwed => races::reconnect_with_a_signature_owed(&mut guarded()?),
        Check::KilledOpening => races::kill_as_a_channel_opens(&mut guarded()?),
        Check::FullStore => limits::full_store(&mut guarded()?),
        Check::BlindCluster => limits::blind_cluster(&mut guarded()?),
        Check::WithoutWaiting => limits::without_waiting(&mut guarded()?),
        Check::OldCluster => old_cluster::shown_by_the_node(&mut guarded()?),
        Check::OldClusterAndStore => old_cluster::shown_by_a_peer(&mut guarded()?),
        Check::BackupOneWriteOld => backups::one_write_old(&mut guarded()?),
        Check::BackupOfLdkAlone => backups::of_ldk_alone(&mut guarded()?),
        Check::CooperativeRestart => cooperation::across_a_restart(&mut guarded()?),
        Check::CooperativeOutage => cooperation::across_an_outage(&mut guarded()?),
    }
}
