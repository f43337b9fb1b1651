//! Stands between the `PeerManager` and the `ChannelManager`, for what LDK shows neither its signer nor its store.

mod closes;
mod declines;
#[macro_use]
mod pass_on;
mod splices;
mod stale_offers;
mod unheard;

use std::{
    collections::{HashMap, HashSet},
    mem,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bitcoin::secp256k1::PublicKey;
use channel::Side;
use lightning::{
    ln::{
        channel_state::{ChannelDetails, ChannelShutdownState},
        channelmanager::AChannelManager,
        msgs::{self, BaseMessageHandler, ChannelMessageHandler, MessageSendEvent},
    },
    sign::NodeSigner,
    types::features::{InitFeatures, NodeFeatures},
};
use parking_lot::{Mutex, RwLock};

use self::{closes::HeldBack, stale_offers::StaleOffers, unheard::Unheard};
use crate::{
    convert::LdkChannelId,
    desk::Desk,
    losses::proofs,
    signing::{adopted::Adoption, stalls},
};

/// The `PeerManager`'s `chan_handler`, from [`Guard::channel_handler`](crate::Guard::channel_handler).
///
/// It shows the cluster a peer's proof that the node is behind, on which LDK would panic. And it keeps a repeated
/// fulfil from reaching a channel whose holding cell is due to be freed, on which LDK 0.2 would panic too. It
/// also holds back the messages that would turn a cooperative close into a forced one, aborts splices, and has
/// LDK fail each forward that the cluster could not defend.
pub struct ChannelHandler<M, K> {
    manager: M,
    keys: K,
    desk: Arc<Desk>,
    adoption: Arc<Adoption>,
    /// The number of our commitment on each adopted channel that LDK has greeted the peer on, until it resumes.
    adopted_numbers: Mutex<HashMap<(PublicKey, LdkChannelId), u64>>,
    closes: Mutex<HeldBack>,
    /// Shared by the calls that let a channel sign again, and exclusive for a fulfil. A peer can repeat one at any time.
    holding_cells: RwLock<()>,
    has_cells_to_free: AtomicBool,
    early: Mutex<Early>,
    unheard: Unheard,
    stale_offers: Mutex<StaleOffers>,
}

/// LDK frees its holding cells only as it hands out messages, so those wait here for the `PeerManager`.
#[derive(Default)]
struct Early {
    messages: Vec<MessageSendEvent>,
    /// The peers that have left since. They must not get these on another connection.
    gone: HashSet<PublicKey>,
}

impl<M: Deref<Target: AChannelManager>, K> ChannelHandler<M, K> {
    pub(crate) fn new(manager: M, keys: K, desk: Arc<Desk>, adoption: Arc<Adoption>) -> Self {
        desk.commits.completions.hand_out_only_when_asked(true);
        let (adopted_numbers, closes, holding_cells, has_cells_to_free, early, unheard) = Default::default();
        Self {
            manager,
            keys,
            desk,
            adoption,
            adopted_numbers,
            closes,
            holding_cells,
            has_cells_to_free,
            early,
            unheard,
            stale_offers: Mutex::default(),
        }
    }

    fn ldk(&self) -> &impl ChannelMessageHandler {
        self.manager.get_cm()
    }

    /// LDK takes up finished writes, and frees every cell that it can, in this one call.
    fn take_messages(&self) -> Vec<MessageSendEvent> {
        self.has_cells_to_free.store(false, Ordering::Relaxed);
        let take = || self.manager.get_cm().get_and_clear_pending_msg_events();
        let mut messages = self.desk.commits.completions.ask(take);
        declines::drop_release_paths(&mut messages);
        splices::drop_acks(&mut messages);
        self.desk.end_keyless_openings(&mut messages, self.manager.get_cm());
        self.desk.limiting.terms.lower_our_slots(&mut messages, self.manager.get_cm());
        for message in &messages {
            if let MessageSendEvent::SendChannelReestablish { node_id, msg } = message
                && self.desk.adopted.lock().contains(msg.channel_id)
                // LDK answers with a zero for a channel that it has closed.
                && let Some(ours) = msg.next_local_commitment_number.checked_sub(1)
            {
                self.adopted_numbers.lock().insert((*node_id, msg.channel_id), ours);
            }
        }
        messages
    }

    fn take_greeting(&self, peer: PublicKey, greeting: &msgs::ChannelReestablish) {
        let _shared = self.holding_cells.read_recursive();
        let id = greeting.channel_id;
        let ours = self.adopted_numbers.lock().get(&(peer, id)).copied();
        // The peer is at our commitment, or lacks only our last revocation.
        let lead = ours.and_then(|ours| ours.checked_sub(greeting.next_remote_commitment_number));
        let is_in_step = matches!(lead, Some(0 | 1));
        // The channel can move on from then. After any other greeting LDK would still weigh the next one.
        if is_in_step {
            self.adopted_numbers.lock().remove(&(peer, id));
        }
        self.ldk().handle_channel_reestablish(peer, greeting);
        self.has_cells_to_free.store(true, Ordering::Relaxed);
        // LDK closes if the peer has a commitment that it has not built.
        if is_in_step && self.adoption.awaits_peer(id) && self.open_channel(peer, id).is_some() {
            self.adoption.note_resumed(id);
        }
    }

    fn take_commitment(&self, link: (PublicKey, LdkChannelId), take: impl FnOnce()) {
        if self.unheard.drops(link, &self.desk) {
            return;
        }
        self.desk.take_commitment(link, self.manager.get_cm(), take);
        self.desk.bursts.lock().signed(link);
    }

    fn is_stalled(&self, peer: PublicKey, id: LdkChannelId) -> bool {
        self.desk.named(peer, id).is_some_and(|channel| self.desk.stalls.contains(channel.id))
    }

    /// LDK tells the number of an adopted channel's commitment only in its own greeting.
    fn adopted_number(&self, peer: PublicKey, id: LdkChannelId) -> Option<u64> {
        let _exclusive = self.holding_cells.write();
        if !self.adopted_numbers.lock().contains_key(&(peer, id)) {
            self.early.lock().messages.extend(self.take_messages());
        }
        self.adopted_numbers.lock().get(&(peer, id)).copied()
    }

    fn open_channel(&self, peer: PublicKey, id: LdkChannelId) -> Option<ChannelDetails> {
        let channels = self.manager.get_cm().list_channels_with_counterparty(&peer);
        channels.into_iter().find(|ldk| ldk.channel_id == id)
    }

    /// LDK checks the greeting's secret against a point, and would panic without that.
    fn has_point_for(&self, peer: PublicKey, greeting: &msgs::ChannelReestablish) -> bool {
        let id = greeting.channel_id;
        let unlisted =
            || self.desk.funded_by(&self.open_channel(peer, id)?.funding_redeem_script?.to_p2wsh());
        let Some(secret) = proofs::secret_in(greeting) else { return true };
        let channel = self.desk.named(peer, id).or_else(unlisted);
        channel.is_none_or(|channel| self.desk.reserve_point(&channel, secret.number))
    }

    /// False if the greeting proves that the node has lost state, or may prove it.
    fn admits(&self, peer: PublicKey, greeting: &msgs::ChannelReestablish) -> bool {
        let (id, secret) = (greeting.channel_id, proofs::secret_in(greeting));
        let adopted = self.desk.adopted.lock().keys_of(id);
        let ours = adopted.and_then(|_| self.adopted_number(peer, id));
        if let Some((keys_id, secret)) = adopted.zip(secret)
            && !self.adoption.is_written_off(keys_id)
            && !self.adoption.hear_secret(id, keys_id, secret, ours)
        {
            return false;
        }
        // For a closed one LDK would have the peer close, which then never sends its proof again.
        let guarded =
            self.desk.named(peer, id).map_or_else(|| self.desk.closed_with_id(id), |open| vec![open]);
        guarded.iter().all(|channel| {
            let is_harmless = secret.is_none_or(|secret| self.desk.hear_secret(channel, secret));
            channel.ledger.lock().is_greeted |= is_harmless;
            is_harmless
        })
    }
}

impl<M, K> Drop for ChannelHandler<M, K> {
    fn drop(&mut self) {
        self.desk.commits.completions.hand_out_only_when_asked(false);
    }
}

impl<M: Deref<Target: AChannelManager>, K: Deref<Target: NodeSigner>> ChannelMessageHandler
    for ChannelHandler<M, K>
{
    fn handle_channel_reestablish(&self, peer: PublicKey, greeting: &msgs::ChannelReestablish) {
        let is_admitted = self.admits(peer, greeting);
        // The peer's next greeting may be the one that stops the cluster.
        if self.desk.only_listens() {
            return;
        }
        if !is_admitted || !self.has_point_for(peer, greeting) {
            // The manager would send an error for a channel that it has closed, and the peer would never greet again.
            let action = msgs::ErrorAction::DisconnectPeer { msg: None };
            return self.early.lock().messages.push(MessageSendEvent::HandleError { node_id: peer, action });
        }
        if !self.closes.lock().keeps_greeting(peer, greeting) {
            self.take_greeting(peer, greeting);
        }
    }

    fn handle_update_fulfill_htlc(&self, peer: PublicKey, fulfil: msgs::UpdateFulfillHTLC) {
        let _exclusive = self.holding_cells.write();
        if self.has_cells_to_free.load(Ordering::Relaxed) {
            let mut early = self.early.lock();
            early.messages.extend(self.take_messages());
        }
        self.ldk().handle_update_fulfill_htlc(peer, fulfil);
    }

    fn handle_update_add_htlc(&self, peer: PublicKey, htlc: &msgs::UpdateAddHTLC) {
        if self.unheard.contains((peer, htlc.channel_id)) {
            return;
        }
        let (link, manager) = ((peer, htlc.channel_id), self.manager.get_cm());
        let pays_node = || declines::pays_node(htlc, &self.keys, manager.current_best_block().height);
        if !self.desk.declines(link, htlc, manager, pays_node) {
            self.ldk().handle_update_add_htlc(peer, htlc);
        } else if self.desk.refuse_htlc_hold(manager).is_ok() {
            self.ldk().handle_update_add_htlc(peer, &declines::marked(htlc));
        } else {
            self.unheard.insert(link);
        }
    }

    fn handle_commitment_signed(&self, peer: PublicKey, commitment: &msgs::CommitmentSigned) {
        self.take_commitment((peer, commitment.channel_id), || {
            self.ldk().handle_commitment_signed(peer, commitment)
        });
    }

    fn handle_commitment_signed_batch(
        &self,
        peer: PublicKey,
        id: LdkChannelId,
        batch: Vec<msgs::CommitmentSigned>,
    ) {
        self.take_commitment((peer, id), || self.ldk().handle_commitment_signed_batch(peer, id, batch));
    }

    fn handle_shutdown(&self, peer: PublicKey, shutdown: &msgs::Shutdown) {
        if self.unheard.contains((peer, shutdown.channel_id)) {
            return;
        }
        match self.open_channel(peer, shutdown.channel_id) {
            Some(ldk) if ldk.channel_shutdown_state == Some(ChannelShutdownState::ShutdownInitiated) => {
                self.closes.lock().keep_answer(peer, shutdown, !ldk.is_outbound)
            }
            _ => self.ldk().handle_shutdown(peer, shutdown),
        }
    }

    fn handle_closing_signed(&self, peer: PublicKey, closing: &msgs::ClosingSigned) {
        if self.unheard.contains((peer, closing.channel_id)) {
            return;
        }
        let answer = self.closes.lock().take_answer((peer, closing.channel_id));
        answer.iter().for_each(|shutdown| self.ldk().handle_shutdown(peer, shutdown));
        self.ldk().handle_closing_signed(peer, closing);
    }

    fn handle_update_fee(&self, peer: PublicKey, fee: &msgs::UpdateFee) {
        if self.unheard.contains((peer, fee.channel_id)) {
            return;
        }
        self.desk.limiting.state.lock().note_new_fee((peer, fee.channel_id));
        self.ldk().handle_update_fee(peer, fee);
    }

    fn handle_open_channel(&self, peer: PublicKey, open: &msgs::OpenChannel) {
        let mut open = open.clone();
        self.desk.limiting.terms.lower_slots_in_open(&mut open, Side::Counterparty);
        self.desk
            .limiting
            .terms
            .note_dust_limit(open.common_fields.funding_pubkey, open.common_fields.dust_limit_satoshis);
        self.ldk().handle_open_channel(peer, &open);
    }

    fn handle_accept_channel(&self, peer: PublicKey, accept: &msgs::AcceptChannel) {
        let (mut accept, channels) =
            (accept.clone(), self.manager.get_cm().list_channels_with_counterparty(&peer));
        self.desk.limiting.terms.lower_slots_in_accept(&mut accept, Side::Counterparty, &channels);
        self.desk
            .limiting
            .terms
            .note_dust_limit(accept.common_fields.funding_pubkey, accept.common_fields.dust_limit_satoshis);
        self.ldk().handle_accept_channel(peer, &accept);
    }

    fn handle_splice_init(&self, peer: PublicKey, init: &msgs::SpliceInit) {
        let _exclusive = self.holding_cells.write();
        splices::take_and_abort(self.manager.get_cm(), peer, init);
        self.has_cells_to_free.store(true, Ordering::Relaxed);
    }

    fn handle_splice_ack(&self, peer: PublicKey, ack: &msgs::SpliceAck) {
        let _shared = self.holding_cells.read_recursive();
        splices::abort(self.manager.get_cm(), peer, ack.channel_id);
        self.has_cells_to_free.store(true, Ordering::Relaxed);
    }

    fn handle_revoke_and_ack(&self, peer: PublicKey, revocation: &msgs::RevokeAndACK) {
        let link = (peer, revocation.channel_id);
        if self.unheard.drops(link, &self.desk) {
            return;
        }

        self.ldk().handle_revoke_and_ack(peer, revocation);
    }

    pass_on! { ldk:
        handle_update_fail_htlc(&msgs::UpdateFailHTLC),
        handle_update_fail_malformed_htlc(&msgs::UpdateFailMalformedHTLC),
    }

    pass_on_all_but_updates!(ldk);
}

impl<M: Deref<Target: AChannelManager>, K> BaseMessageHandler for ChannelHandler<M, K> {
    fn get_and_clear_pending_msg_events(&self) -> Vec<MessageSendEvent> {
        let _shared = self.holding_cells.read_recursive();
        let mut messages = mem::take(&mut *self.early.lock()).messages;
        // Held throughout, so that nothing from a connection that ends meanwhile stays for the next.
        let mut closes = self.closes.lock();
        let is_stuck = self.desk.is_store_stuck();
        for (peer, ours, theirs) in closes.resume(|peer, id| is_stuck || self.is_stalled(peer, id)) {
            messages.extend(ours);
            theirs.iter().for_each(|greeting| self.take_greeting(peer, greeting));
        }
        for (peer, shutdown) in closes.take_due_answers(|link| self.desk.bursts.lock().is_adding(link)) {
            self.ldk().handle_shutdown(peer, &shutdown);
        }
        messages.extend(self.take_messages());
        let channels_with = |peer: &_| self.manager.get_cm().list_channels_with_counterparty(peer);
        closes.sift(&mut messages, channels_with, || self.desk.commits.save_next());
        let mut tidings = None;
        self.stale_offers.lock().sift(&mut messages, |htlc| {
            tidings.get_or_insert_with(|| self.desk.fresh_tidings()).is_stale_offer(htlc.cltv_expiry)
        });
        messages.extend(self.unheard.hang_ups(&self.desk));
        // A peer would close on an old greeting or an error, and then never greet again.
        if self.desk.only_listens() {
            messages.clear();
        }
        messages
    }

    fn peer_connected(&self, peer: PublicKey, init: &msgs::Init, inbound: bool) -> Result<(), ()> {
        self.desk.has_handler.store(true, Ordering::Relaxed);
        self.desk.require_block_source()?;
        self.desk.refuse_htlc_hold(self.manager.get_cm())?;
        if self.early.lock().gone.contains(&peer) {
            return Err(());
        }
        self.adopted_numbers.lock().retain(|(other, _), _| *other != peer);
        let mut closes = self.closes.lock();
        self.ldk().peer_connected(peer, init, inbound)?;
        closes.forget(peer);
        self.stale_offers.lock().forget(peer);
        let is_stuck = self.desk.is_store_stuck();
        if is_stuck || !self.desk.stalls.is_empty() {
            for channel in self.manager.get_cm().list_channels_with_counterparty(&peer) {
                if stalls::may_time_out(&channel) && (is_stuck || self.is_stalled(peer, channel.channel_id)) {
                    closes.park(peer, channel.channel_id);
                }
            }
        }
        self.desk.connections.connected(peer);
        Ok(())
    }

    fn peer_disconnected(&self, peer: PublicKey) {
        self.ldk().peer_disconnected(peer);
        self.closes.lock().forget(peer);
        self.stale_offers.lock().forget(peer);
        self.unheard.forget(peer);
        self.desk.connections.disconnected(peer);
        self.desk.bursts.lock().disconnected(peer);
        let mut early = self.early.lock();
        if !early.messages.is_empty() {
            early.gone.insert(peer);
        }
    }

    fn provided_node_features(&self) -> NodeFeatures {
        self.ldk().provided_node_features()
    }

    fn provided_init_features(&self, peer: PublicKey) -> InitFeatures {
        self.ldk().provided_init_features(peer)
    }
}
