//! A stock peer with a seeded will of its own. It holds each channel's messages back for a while, so that channels
//! overtake each other, and at a reconnect it may say that it lacks a revocation which it has.

#[macro_use]
#[path = "../../../../crates/ldk/src/handler/pass_on.rs"]
mod pass_on;

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use bitcoin::secp256k1::PublicKey;
use ldk_rig::tcp::node::Handler;
use lightning::{
    ln::{
        msgs::{self, BaseMessageHandler, ChannelMessageHandler, MessageSendEvent as Message},
        types::ChannelId,
    },
    types::features::{InitFeatures, NodeFeatures},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::messages::Report;

const LONGEST_HOLD_MS: u64 = 40;
/// The router's greeting shows which lie it would believe. It sends none for a channel that it has forgotten.
const GREETING_PATIENCE: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Channel {
    /// Each with when it may go.
    held: VecDeque<(Instant, Message)>,
    /// The router's last two, the newest last.
    secrets: [Option<[u8; 32]>; 2],
    /// The number of the router's next commitment, from its greeting on this connection.
    routers_next: Option<u64>,
}

pub struct Unruly {
    stock: Handler,
    state: Mutex<(StdRng, BTreeMap<ChannelId, Channel>)>,
}

fn channel_of(message: &Message) -> Option<ChannelId> {
    Some(match message {
        Message::UpdateHTLCs { channel_id, .. } => *channel_id,
        Message::SendRevokeAndACK { msg, .. } => msg.channel_id,
        Message::SendChannelReestablish { msg, .. } => msg.channel_id,
        Message::SendFundingSigned { msg, .. } => msg.channel_id,
        Message::SendChannelReady { msg, .. } => msg.channel_id,
        Message::SendAnnouncementSignatures { msg, .. } => msg.channel_id,
        Message::SendShutdown { msg, .. } => msg.channel_id,
        Message::SendClosingSigned { msg, .. } => msg.channel_id,
        _ => return None,
    })
}

impl Channel {
    fn next_due(&mut self, rng: &mut StdRng) -> Option<Message> {
        let (due, message) = self.held.front()?;
        let awaits_router =
            matches!(message, Message::SendChannelReestablish { .. }) && self.routers_next.is_none();
        if Instant::now() < *due + if awaits_router { GREETING_PATIENCE } else { Duration::ZERO } {
            return None;
        }
        let (_, mut message) = self.held.pop_front()?;
        if let Message::SendChannelReestablish { msg, .. } = &mut message
            && self.routers_next == Some(msg.next_remote_commitment_number + 1)
            && let Some(earlier) = self.secrets[0].filter(|_| rng.random_ratio(1, 3))
        {
            msg.next_remote_commitment_number -= 1;
            msg.your_last_per_commitment_secret = earlier;
            Report::Lied.send();
        }
        Some(message)
    }
}

impl Unruly {
    pub fn new(stock: Handler, seed: u64) -> Self {
        Self { stock, state: Mutex::new((StdRng::seed_from_u64(seed), BTreeMap::new())) }
    }

    fn stock(&self) -> &Handler {
        &self.stock
    }
}

impl ChannelMessageHandler for Unruly {
    fn handle_channel_reestablish(&self, peer: PublicKey, greeting: &msgs::ChannelReestablish) {
        self.state.lock().1.entry(greeting.channel_id).or_default().routers_next =
            Some(greeting.next_local_commitment_number);
        self.stock.handle_channel_reestablish(peer, greeting);
    }

    /// The one that a lie brings must not reach LDK.
    fn handle_revoke_and_ack(&self, peer: PublicKey, revocation: &msgs::RevokeAndACK) {
        let (secret, mut state) = (Some(revocation.per_commitment_secret), self.state.lock());
        let secrets = &mut state.1.entry(revocation.channel_id).or_default().secrets;
        if !secrets.contains(&secret) {
            *secrets = [secrets[1], secret];
            drop(state);
            self.stock.handle_revoke_and_ack(peer, revocation);
        }
    }

    pass_on! { stock:
        handle_splice_init(&msgs::SpliceInit),
        handle_splice_ack(&msgs::SpliceAck),
        handle_update_add_htlc(&msgs::UpdateAddHTLC),
        handle_update_fulfill_htlc(msgs::UpdateFulfillHTLC),
        handle_update_fail_htlc(&msgs::UpdateFailHTLC),
        handle_update_fail_malformed_htlc(&msgs::UpdateFailMalformedHTLC),
        handle_update_fee(&msgs::UpdateFee),
        handle_commitment_signed(&msgs::CommitmentSigned),
    }

    pass_on! { stock: handle_open_channel(&msgs::OpenChannel), handle_accept_channel(&msgs::AcceptChannel) }
    pass_on! { stock: handle_commitment_signed_batch }
    pass_on! { stock: handle_shutdown(&msgs::Shutdown), handle_closing_signed(&msgs::ClosingSigned) }
    pass_on_all_but_updates!(stock);
}

impl BaseMessageHandler for Unruly {
    fn get_and_clear_pending_msg_events(&self) -> Vec<Message> {
        let (new, mut due) = (self.stock.get_and_clear_pending_msg_events(), Vec::new());
        let (rng, channels) = &mut *self.state.lock();
        for message in new {
            let Some(id) = channel_of(&message) else {
                due.push(message);
                continue;
            };
            let hold_ms = if rng.random() { 0 } else { rng.random_range(0..LONGEST_HOLD_MS) };
            channels
                .entry(id)
                .or_default()
                .held
                .push_back((Instant::now() + Duration::from_millis(hold_ms), message));
        }
        for channel in channels.values_mut() {
            due.extend(std::iter::from_fn(|| channel.next_due(rng)));
        }
        due
    }

    /// The router is its only peer.
    fn peer_disconnected(&self, peer: PublicKey) {
        self.stock.peer_disconnected(peer);
        for channel in self.state.lock().1.values_mut() {
            (channel.held, channel.routers_next) = Default::default();
        }
    }

    fn peer_connected(&self, peer: PublicKey, init: &msgs::Init, inbound: bool) -> Result<(), ()> {
        self.stock.peer_connected(peer, init, inbound)
    }

    fn provided_node_features(&self) -> NodeFeatures {
        self.stock.provided_node_features()
    }

    fn provided_init_features(&self, peer: PublicKey) -> InitFeatures {
        self.stock.provided_init_features(peer)
    }
}
