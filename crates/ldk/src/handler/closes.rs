//! The messages that would turn a cooperative close into a forced one if they went at once. It does no I/O.

use std::collections::HashMap;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::{
    channel_state::{ChannelDetails, OutboundHTLCStateDetails},
    msgs::{ChannelReestablish, MessageSendEvent, Shutdown},
};

use crate::convert::LdkChannelId;

#[derive(Default)]
pub(super) struct HeldBack {
    /// The greetings, ours and theirs, of channels whose close is stalled. Until those are exchanged both ends take
    /// the channel for disconnected and run no timer on it, while the peer's other channels go on.
    parked: HashMap<(PublicKey, LdkChannelId), (Option<MessageSendEvent>, Option<ChannelReestablish>)>,
    /// LDK answers `shutdown` at once, also ahead of an HTLC that is waiting for its signature. BOLT 2 forbids that.
    shutdowns: Vec<(PublicKey, Shutdown)>,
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

    /// Takes out what has to wait, and adds the shutdowns that no longer do.
    pub fn sift(
        &mut self,
        messages: &mut Vec<MessageSendEvent>,
        channels_with: impl Fn(&PublicKey) -> Vec<ChannelDetails>,
    ) {
        let mut channels = HashMap::new();
        let mut is_adding = |peer: &PublicKey, shutdown: &Shutdown| {
            let channels = channels.entry(*peer).or_insert_with(|| channels_with(peer)).iter();
            let mut htlcs = channels
                .filter(|it| it.channel_id == shutdown.channel_id)
                .flat_map(|it| &it.pending_outbound_htlcs);
            htlcs.any(|htlc| htlc.state == Some(OutboundHTLCStateDetails::AwaitingRemoteRevokeToAdd))
        };
        let due = self.shutdowns.extract_if(.., |(peer, shutdown)| !is_adding(peer, shutdown));
        let mut sifted: Vec<_> =
            due.map(|(node_id, msg)| MessageSendEvent::SendShutdown { node_id, msg }).collect();
        for message in messages.drain(..) {
            match message {
                MessageSendEvent::SendShutdown { node_id, msg } if is_adding(&node_id, &msg) => {
                    self.shutdowns.push((node_id, msg));
                }
                MessageSendEvent::SendChannelReestablish { node_id, ref msg } => {
                    match self.parked.get_mut(&(node_id, msg.channel_id)) {
                        Some((ours, _)) => *ours = Some(message),
                        None => sifted.push(message),
                    }
                }
                message => sifted.push(message),
            }
        }
        *messages = sifted;
    }

    /// LDK sends it all again on the next connection.
    pub fn forget(&mut self, peer: PublicKey) {
        self.parked.retain(|(other, _), _| *other != peer);
        self.shutdowns.retain(|(other, _)| *other != peer);
    }
}
