//! The messages that would turn a cooperative close into a forced one if they went at once. It does no I/O.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::{
    channel_state::{ChannelDetails, OutboundHTLCStateDetails},
    msgs::{ChannelReestablish, ErrorAction, MessageSendEvent, Shutdown},
};

use crate::{convert::LdkChannelId, payments::bursts::Link, store::Saving};

/// No message tells that no HTLC will follow. The peer's own follow within one write to its disk.
const TIME_FOR_LATE_HTLCS: Duration = Duration::from_millis(500);
/// But a peer that funds tells so with its `closing_signed`. LDK's own timer for that has not begun.
const TIME_FOR_A_FUNDER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct HeldBack {
    /// The greetings, ours and theirs, of channels whose close is stalled. Until those are exchanged both ends take
    /// the channel for disconnected and run no timer on it, while the peer's other channels go on.
    parked: HashMap<(PublicKey, LdkChannelId), (Option<MessageSendEvent>, Option<ChannelReestablish>)>,
    shutdowns: Vec<HeldShutdown>,
    /// Peers' answers to our `shutdown`, which may have overtaken their HTLCs in the same way, and when each is due.
    answers: HashMap<Link, (Shutdown, Instant)>,
}

/// LDK answers `shutdown` at once, also ahead of an HTLC that is waiting for its signature, which BOLT 2 forbids. And
/// a standby that lacks the shutdown would add an HTLC after it.
struct HeldShutdown {
    peer: PublicKey,
    shutdown: Shutdown,
    /// Until the cluster's store has it.
    saving: Option<Saving>,
    /// A `closing_signed` must not overtake it.
    behind: Vec<MessageSendEvent>,
}

impl HeldShutdown {
    fn release(self) -> impl Iterator<Item = MessageSendEvent> {
        [MessageSendEvent::SendShutdown { node_id: self.peer, msg: self.shutdown }]
            .into_iter()
            .chain(self.behind)
    }
}

impl HeldBack {
    pub fn park(&mut self, peer: PublicKey, id: LdkChannelId) {
        self.parked.insert((peer, id), (None, None));
    }

    pub fn keeps_greeting(&mut self, peer: PublicKey, greeting: &ChannelReestablish) -> bool {
        let parked = self.parked.get_mut(&(peer, greeting.channel_id));
        parked.map(|(_, theirs)| *theirs = Some(greeting.clone())).is_some()
    }

    /// The greetings of the channels that can go on.
    pub fn resume(
        &mut self,
        is_stalled: impl Fn(PublicKey, LdkChannelId) -> bool,
    ) -> Vec<(PublicKey, Option<MessageSendEvent>, Option<ChannelReestablish>)> {
        let resumed = self.parked.extract_if(|(peer, id), _| !is_stalled(*peer, *id));
        resumed.map(|((peer, _), (ours, theirs))| (peer, ours, theirs)).collect()
    }

    pub fn keep_answer(&mut self, peer: PublicKey, shutdown: &Shutdown, peer_funds: bool) {
        let due = Instant::now() + if peer_funds { TIME_FOR_A_FUNDER } else { TIME_FOR_LATE_HTLCS };
        self.answers.entry((peer, shutdown.channel_id)).or_insert((shutdown.clone(), due));
    }

    pub fn take_answer(&mut self, link: Link) -> Option<Shutdown> {
        self.answers.remove(&link).map(|(shutdown, _)| shutdown)
    }

    /// LDK takes none while the peer has yet to sign for an HTLC.
    pub fn take_due_answers(&mut self, is_adding: impl Fn(Link) -> bool) -> Vec<(PublicKey, Shutdown)> {
        let due = self.answers.extract_if(|link, (_, due)| *due <= Instant::now() && !is_adding(*link));
        due.map(|((peer, _), (shutdown, _))| (peer, shutdown)).collect()
    }

    /// Takes out what has to wait, and adds the shutdowns that no longer do.
    pub fn sift(
        &mut self,
        messages: &mut Vec<MessageSendEvent>,
        channels_with: impl Fn(&PublicKey) -> Vec<ChannelDetails>,
        save: impl Fn() -> Saving,
    ) {
        let mut channels = HashMap::new();
        let mut is_adding = |peer: &PublicKey, shutdown: &Shutdown| {
            let channels = channels.entry(*peer).or_insert_with(|| channels_with(peer)).iter();
            let mut htlcs = channels
                .filter(|it| it.channel_id == shutdown.channel_id)
                .flat_map(|it| &it.pending_outbound_htlcs);
            htlcs.any(|htlc| htlc.state == Some(OutboundHTLCStateDetails::AwaitingRemoteRevokeToAdd))
        };
        let mut is_due = |held: &mut HeldShutdown| {
            held.saving.take_if(|saving| saving.try_recv().is_ok());
            held.saving.is_none() && !is_adding(&held.peer, &held.shutdown)
        };
        let mut sifted: Vec<_> =
            self.shutdowns.extract_if(.., &mut is_due).flat_map(HeldShutdown::release).collect();
        for message in messages.drain(..) {
            match message {
                MessageSendEvent::SendShutdown { node_id: peer, msg: shutdown } => {
                    let mut held = HeldShutdown { peer, shutdown, saving: Some(save()), behind: Vec::new() };
                    if is_due(&mut held) { sifted.extend(held.release()) } else { self.shutdowns.push(held) }
                }
                MessageSendEvent::SendClosingSigned { node_id, ref msg } => {
                    let link = (node_id, msg.channel_id);
                    let held = self.shutdowns.iter_mut().find(|it| (it.peer, it.shutdown.channel_id) == link);
                    held.map_or(&mut sifted, |held| &mut held.behind).push(message);
                }
                MessageSendEvent::SendChannelReestablish { node_id, ref msg } => {
                    match self.parked.get_mut(&(node_id, msg.channel_id)) {
                        Some((ours, _)) => *ours = Some(message),
                        None => sifted.push(message),
                    }
                }
                // LDK's timer misses the greeting that is kept from it.
                MessageSendEvent::HandleError {
                    node_id,
                    action: ErrorAction::DisconnectPeerWithWarning { ref msg },
                } if self.parked.contains_key(&(node_id, msg.channel_id)) => {}
                message => sifted.push(message),
            }
        }
        *messages = sifted;
    }

    /// LDK sends it all again on the next connection.
    pub fn forget(&mut self, peer: PublicKey) {
        self.parked.retain(|(other, _), _| *other != peer);
        self.answers.retain(|(other, _), _| *other != peer);
        self.shutdowns.retain(|held| held.peer != peer);
    }
}
