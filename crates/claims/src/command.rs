//! What the engine asks of its replica.

use channel::{ChannelName, NodeId, Preimage};
use quorum::{ChainStatus, Covers, Event, FailedHtlc, Intent, MAJORITY, Replica, Time, Trust, replicas};
use std::collections::{BTreeMap, BTreeSet};

use crate::Heartbeat;

#[derive(Clone, Debug)]
pub enum Command {
    Look {
        id: ChannelName,
        trusted_only: bool,
        token: u64,
    },
    Freeze(ChannelName, Intent),
    LearnPreimages(ChannelName, BTreeSet<Preimage>),
    Prune(ChannelName),
    FlagMisfunded(ChannelName),
    FlagSpent(ChannelName),
    SetCover(Option<Covers>),
    ReportFinalClose(ChannelName, Vec<FailedHtlc>),
    ForgetFindings(ChannelName),
    SetUnfunded(BTreeMap<NodeId, u64>),
    Beat(Heartbeat),
    /// The watcher is running, and has nothing to tell its peers.
    Pulse,
    /// For the other replicas' engines.
    Tell(Vec<u8>),
    Publish(Event),
    SetStatus(ChainStatus),
}

impl Command {
    pub fn apply(self, replica: &mut Replica, now: Time) {
        match self {
            Self::Look { id, trusted_only, token } => replica.look(now, id, trusted_only, token),
            Self::Freeze(id, intent) => replica.freeze(now, id, intent),
            Self::LearnPreimages(id, preimages) => replica.learn_preimages(id, preimages),
            Self::Prune(id) => replica.prune(id),
            Self::FlagMisfunded(id) => replica.flag_misfunded(id),
            Self::ReportFinalClose(id, failed) => replica.report_final_close(id, failed),
            Self::ForgetFindings(id) => replica.forget_findings(id),
            Self::FlagSpent(id) => replica.flag_spent(id),
            Self::SetCover(cover) => replica.set_cover(now, cover),
            Self::SetUnfunded(channels) => replica.set_unfunded(channels),
            Self::Publish(event) => replica.publish(event),
            Self::SetStatus(status) => replica.set_chain(status),
            Self::Tell(news) => tell_peers(replica, now, &news),
            Self::Pulse => replica.hear_watcher(now),
            Self::Beat(mut beat) => {
                replica.hear_watcher(now);
                // Only the replica knows whether a majority answers it, and whether it has its channels.
                let status = replica.status(now);
                let is_blank = matches!(status.trust, Trust::Doubted { blank: true, .. });
                beat.able &= 1 + status.live_peers.len() >= MAJORITY && !is_blank;
                beat.chain.is_trusted = status.trust == Trust::Trusted;
                tell_peers(replica, now, &beat.encode());
            }
        }
    }
}

fn tell_peers(replica: &mut Replica, now: Time, bytes: &[u8]) {
    let me = replica.status(now).replica;
    replicas().filter(|peer| *peer != me).for_each(|peer| replica.gossip(peer, bytes.to_vec()));
}
