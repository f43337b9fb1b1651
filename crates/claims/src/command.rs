//! What the engine asks of its replica.

use std::sync::Arc;

use channel::{ChannelName, Htlc, Preimage};
use consensus::{Asker, Replica};
use quorum::{
    ChainStatus, CloseStatus, Event, FirstBids, Intent, MAJORITY, Story, Time, Trust, UnclaimedHtlc, Unpaid,
    WalletMeasure, replicas,
};

use crate::Heartbeat;
use crate::gossip::Gossip;

#[derive(Clone, Debug)]
pub enum Command {
    Look {
        id: ChannelName,
        trusted_only: bool,
        /// A lost store may hold only part of a channel, so it leaves claims to a peer if any can send.
        has_able_peer: bool,
        token: u64,
    },
    /// Up to the commitment with this number.
    ReadMissedHistory(ChannelName, u64),
    Freeze(ChannelName, Intent),
    /// For these HTLCs, which are due.
    FreezeDue(ChannelName, Intent, Vec<Htlc>),
    /// For a close on the chain that the record explains.
    FreezeClosed(ChannelName, Intent),
    FreezeForPeer(ChannelName, Intent),
    LearnPreimages(Vec<(ChannelName, Preimage)>),
    /// Those of them that have paid for an HTLC that we offered on that channel.
    KeepClaims(Vec<(ChannelName, channel::PaymentHash)>),
    KeepFirstBids(ChannelName, FirstBids),
    Prune(ChannelName),
    FlagMisfunded(ChannelName),
    FlagSpent(ChannelName),
    /// The channel has closed at a commitment with this number, which we have signed and the record lacks.
    WeighCommitment(ChannelName, u64),
    SetCover(Option<WalletMeasure>),
    ReportFinalClose(ChannelName, Unpaid),
    ReportOverdue(ChannelName, Vec<UnclaimedHtlc>),
    SetRead(ChannelName, bool),
    SetClose(ChannelName, CloseStatus<Arc<Story>>),
    ForgetFindings(ChannelName),
    SetUnfunded(std::collections::BTreeMap<channel::NodeId, u64>),
    Beat(Heartbeat),
    /// For the other replicas' engines.
    Tell(Vec<u8>),
    TellOne(u8, Vec<u8>),
    Publish(Event),
    SetStatus(ChainStatus),
    TellClaims(Asker, quorum::ClaimsPage),
    TellStories(Asker, quorum::StoriesPage),
}

impl Command {
    pub fn apply(self, replica: &mut Replica, now: Time) {
        match self {
            Self::Look { id, trusted_only, has_able_peer, token } => {
                let leaves_to_peers = has_able_peer && replica.is_lost();
                replica.look(now, id, trusted_only || leaves_to_peers, token)
            }
            Self::ReadMissedHistory(id, number) => replica.read_missed_history(now, id, number),
            Self::Freeze(id, intent) | Self::FreezeDue(id, intent, _) | Self::FreezeClosed(id, intent)
                if replica.relies_on_peers() =>
            {
                tell_peers(replica, now, &Gossip::Freeze(id, intent).encode());
            }
            Self::Freeze(id, intent) | Self::FreezeForPeer(id, intent) => replica.freeze(now, id, intent),
            Self::FreezeDue(id, intent, htlcs) => replica.freeze_for(now, id, intent, htlcs),
            Self::FreezeClosed(id, intent) => replica.freeze_closed(now, id, intent),
            Self::LearnPreimages(shown) => replica.learn_preimages(&shown),
            Self::KeepClaims(claimed) => replica.keep_claims(&claimed),
            Self::KeepFirstBids(id, bids) => replica.keep_first_bids(id, bids),
            Self::Prune(id) => replica.prune(id),
            Self::FlagMisfunded(id) => replica.flag_misfunded(id),
            Self::ReportFinalClose(id, unpaid) => replica.report_final_close(now, id, unpaid),
            Self::ReportOverdue(id, htlcs) => replica.report_overdue(now, id, htlcs),
            Self::SetRead(id, is_read) => replica.set_read(id, is_read),
            Self::SetClose(id, status) => replica.set_close(id, status),
            Self::ForgetFindings(id) => replica.forget_findings(id),
            Self::FlagSpent(id) => replica.flag_spent(id),
            Self::WeighCommitment(id, number) => replica.weigh_commitment(id, number),
            Self::SetCover(cover) => replica.set_cover(now, cover),
            Self::SetUnfunded(channels) => replica.set_unfunded(channels),
            Self::Publish(event) => replica.publish(event),
            Self::TellClaims(asker, page) => replica.tell_claims(asker, page),
            Self::TellStories(asker, page) => replica.tell_stories(asker, page),
            Self::SetStatus(status) => replica.set_chain(status),
            Self::Tell(news) => tell_peers(replica, now, &news),
            Self::TellOne(peer, news) => replica.gossip(peer, news),
            Self::Beat(mut beat) => {
                replica.hear_watcher(now);
                // Only the replica knows whether a majority answers it, and whether it has its channels and hears of freezes.
                let status = replica.status(now);
                let is_blank = matches!(status.trust, Trust::Doubted { blank: true, .. });
                beat.able &= 1 + status.live_peers.len() >= MAJORITY && !is_blank && !status.disk.is_hung;
                // A full disk may be slow to learn of closes, so it must hold no coins back.
                beat.has_wallet &= !status.disk.is_full;
                beat.chain.is_trusted = status.trust == Trust::Trusted;
                replica.gossip_heartbeat(Gossip::Beat(beat).encode(), !beat.sending && !beat.punishing);
            }
        }
    }
}

fn tell_peers(replica: &mut Replica, now: Time, bytes: &[u8]) {
    let me = replica.status(now).replica;
    replicas().filter(|peer| *peer != me).for_each(|peer| replica.gossip(peer, bytes.to_vec()));
}
