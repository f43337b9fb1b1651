//! Relays what `lightningd` and the peer say to one `channeld`.
//!
//! Each message is judged on its way to the daemon, and so before any request to the signer that it leads to.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    future::pending,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::Duration,
};

use anyhow::anyhow;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};

use super::{channel::Channel, daemons::Tapped, log, node::Node, payments::Incoming};
use crate::{
    protocol::{
        daemon::{self, Init, Order},
        hsm::Client,
        peer::{self, BoltId, FromPeer},
    },
    release,
    rules::{feerates::Cap, guarded::Stage, refunds::Arrival},
    socket::{Frame, Sender, Socket},
};

/// Our old `channel_reestablish` ends the peer's daemon, and an `error` that reaches it just then is lost.
const ERRORS: usize = 4;
/// Also after the last: a node that fails a channel hangs up for good, even on an `error` that has not left yet.
const ERROR_EVERY: Duration = Duration::from_secs(1);

struct Relay {
    node: &'static Node,
    client: Client,
    chain: [u8; 32],
    id: BoltId,
    guarded: Option<Arc<Channel>>,
    cap: Option<Cap>,
    incoming: Mutex<HashMap<u64, Incoming>>,
}

/// `lightningd` matches the replies to its offers by their order. This has one item for each that it awaits, with
/// the reply if the offer is declined.
type Replies = tokio::sync::Mutex<VecDeque<Option<Vec<u8>>>>;

/// `named` gets the channel's id, which no request to the signer has.
pub async fn relay(
    node: &'static Node,
    client: Client,
    named: Arc<OnceLock<BoltId>>,
    mut master: Tapped,
    peer: Tapped,
) -> Option<()> {
    let version = master.daemon.message().await?;
    let first = master.outer.ask(version).await?;
    let Some(mut init) = Init::parse(&first, release::layout()) else {
        log::stop(anyhow!("cannot read channeld's first message")).await
    };
    _ = named.set(init.channel);
    let guarded = node.in_row(client.dbid);
    let limits = guarded.as_ref().and_then(|it| it.params.limits.filter(|_| it.params.holder_is_funder));
    let cap = limits.map(|limits| Cap::at(init.feerate_per_kw, limits, init.dust_limit_sat));
    init.most_offers = init.most_offers.min(cap.map_or(u16::MAX, |cap| cap.offers));
    let relay =
        Relay { node, client, chain: init.chain, id: init.channel, guarded, cap, incoming: Mutex::default() };
    let relay = Arc::new(relay);

    let refunds = master.outer.unless_closed(relay.begin(&mut init)).await?;
    master.daemon.sender.send(init.encode()).await;
    let mut held = JoinSet::new();
    for (id, order) in refunds {
        held.spawn(relay.clone().refund_later(id, order.into(), master.daemon.sender.clone()));
    }
    // This outlives the daemon, which hands the peer's socket on to closingd.
    tokio::spawn(relay.clone().relay_peer(peer));
    relay.relay_master(master, held).await;
    Some(())
}

impl Relay {
    /// Returns the refunds that it has taken out.
    async fn begin(&self, init: &mut Init<'_>) -> Vec<(u64, Vec<u8>)> {
        if let Some(channel) = &self.guarded {
            tokio::select! {
                biased;
                () = channel.reached(Stage::Lost) => return Vec::new(),
                _ = self.node.level.wait() => init.short_id.into_iter().for_each(|id| self.announce(id)),
            }
        }
        let existing = init.htlcs.iter().filter(|existing| existing.is_incoming());
        let existing: Vec<_> =
            existing.map(|one| Incoming { channel: self.id, id: one.id, htlc: one.htlc }).collect();
        self.node.payments.lock().reconnect(self.id, &existing);
        self.incoming.lock().extend(existing.iter().map(|incoming| (incoming.id, *incoming)));
        let (mut preimages, mut refunds) = (Vec::new(), Vec::new());
        for existing in init.htlcs.iter_mut().filter(|existing| existing.is_incoming()) {
            let id = existing.id;
            preimages.extend(existing.preimage);
            if self.is_in_doubt(id) {
                refunds.extend(existing.take_refund().map(|order| (id, order)));
            }
        }
        self.save(preimages).await;
        refunds
    }

    async fn relay_master(self: Arc<Self>, Tapped { mut outer, mut daemon }: Tapped, mut held: JoinSet<()>) {
        let (lightningd, channeld, replies) =
            (outer.sender.clone(), daemon.sender.clone(), Replies::default());
        let down = async {
            while let Some(frames) = outer.frames().await {
                let settled =
                    frames.iter().filter_map(|frame| Order::parse(frame.bytes())?.preimage()).collect();
                self.save(settled).await;
                for mut frame in frames {
                    match Order::parse(frame.bytes()) {
                        Some(Order::Offer(htlc)) if !self.offer(htlc, &replies, &lightningd).await => {
                            continue;
                        }
                        Some(Order::Refund { id }) if self.is_in_doubt(id) => {
                            while held.try_join_next().is_some() {}
                            held.spawn(self.clone().refund_later(id, frame, channeld.clone()));
                            continue;
                        }
                        Some(Order::Refund { id } | Order::Fulfil { id, .. }) => self.remove(id),
                        Some(Order::Confirmed(short_id)) => self.announce(short_id),
                        Some(Order::Feerate(asked)) if let Some(cap) = self.cap => {
                            frame = daemon::with_feerate(frame.bytes(), asked.min(cap.per_kw)).into();
                        }
                        _ => {}
                    }
                    channeld.send(frame).await;
                }
            }
            channeld.finish();
            pending().await
        };
        let up = async {
            while let Some(frame) = daemon.frame().await {
                let (is_reply, mut replies) = (daemon::is_offer_reply(frame.bytes()), replies.lock().await);
                lightningd.send(frame).await;
                if is_reply {
                    replies.pop_front();
                    send_declined(&mut replies, &lightningd).await;
                }
            }
        };
        tokio::select! { () = down => {}, () = up => {} }
    }

    /// An unguarded channel does not wait for a majority. Its peer could claim on chain meanwhile, unseen by the cluster.
    async fn save(&self, preimages: Vec<channel::Preimage>) {
        match &self.guarded {
            _ if preimages.is_empty() => {}
            Some(channel) => _ = self.node.save_preimages(preimages, Some(channel)).await,
            None => self.node.keep_preimages(preimages).await,
        }
    }

    /// Whether the daemon is to hear of it.
    async fn offer(&self, htlc: channel::Htlc, replies: &Replies, lightningd: &Sender) -> bool {
        let refusal = self.node.admit_offer(htlc, self.id).await.err();
        let mut replies = replies.lock().await;
        replies.push_back(
            refusal.as_ref().map(|why| daemon::declined_offer(&why.to_string(), release::layout())),
        );
        send_declined(&mut replies, lightningd).await;
        if let Some(why) = &refusal {
            tracing::warn!("no forward over channel {}: {why}", self.id);
            self.node.health.note_declined_forward();
        }
        refusal.is_none()
    }

    async fn relay_peer(self: Arc<Self>, Tapped { mut outer, mut daemon }: Tapped) {
        let (peer, channeld) = (outer.sender.clone(), daemon.sender.clone());
        let down = async {
            while let Some(frames) = self.hear(&mut outer, &channeld).await {
                let fulfil = |frame: &Frame| match FromPeer::parse(frame.bytes())? {
                    FromPeer::Fulfil(preimage) => Some(preimage),
                    _ => None,
                };
                let shown = Vec::from_iter(frames.iter().filter_map(fulfil));
                self.save(shown.clone()).await;
                // Once its HTLC has left the commitments, the payee never shows a preimage again.
                if self.guarded.is_none() {
                    join_all(shown.into_iter().map(|preimage| self.node.await_second_copy(preimage))).await;
                }
                for frame in frames {
                    if let Some(frame) = self.judge(frame).await {
                        channeld.send(frame).await;
                    }
                }
            }
            channeld.finish();
            pending().await
        };
        tokio::select! { () = down => {}, _ = self.tell_peer(&mut daemon, &peer) => {} }
    }

    /// A forward from a guarded channel must show in the cluster before the peer has it signed. The database has it
    /// only by then, so an earlier save would make a plain crash look like a restore.
    async fn tell_peer(&self, channeld: &mut Socket, peer: &Sender) -> Option<()> {
        let mut offers = Vec::new();
        loop {
            let frame = channeld.frame().await?;
            if let Some(FromPeer::Add { htlc, .. }) = FromPeer::parse(frame.bytes())
                && (self.guarded.is_some() || self.node.has_guarded_source(htlc.payment_hash))
            {
                offers.push(htlc);
            }
            if peer::is_commitment(frame.bytes()) && !offers.is_empty() {
                if self.guarded.is_none() {
                    channeld.unless_closed(self.node.save_offers(self.id)).await?;
                }
                // Also for one that went out before: the peer may never have had it.
                channeld.unless_closed(self.node.await_fresh(&offers)).await?;
                offers.clear();
            }
            peer.send(frame).await;
        }
    }

    /// The peer's next messages. A channel that is given up hears only an `error`, so that the node fails it too.
    async fn hear(&self, peer: &mut Socket, channeld: &Sender) -> Option<Vec<Frame>> {
        let is_lost = match &self.guarded {
            None if self.node.is_stranded() => true,
            None => return peer.frames().await,
            Some(channel) => tokio::select! {
                biased;
                () = channel.reached(Stage::Closing) => channel.stage() == Stage::Lost,
                frames = peer.frames() => return frames,
            },
        };
        if is_lost {
            for _ in 0..ERRORS {
                let error = peer::error(self.id, "we have lost this channel's state: please close it");
                peer.sender.send(error).await;
                _ = timeout(ERROR_EVERY, async { while peer.frames().await.is_some() {} }).await;
            }
        }
        channeld.send(peer::error(self.id, "quorumwatch has given this channel up")).await;
        None
    }

    async fn judge(&self, frame: Frame) -> Option<Frame> {
        match (FromPeer::parse(frame.bytes()), &self.guarded) {
            (Some(FromPeer::Add { id, htlc }), _) => self.add(id, htlc),
            (Some(FromPeer::Reestablish(ours)), Some(channel)) => {
                _ = self.node.check_secret(channel, ours).await
            }
            // The node would store the splice before it asked the signer. It passes this on to the peer instead.
            (Some(FromPeer::Splice), Some(channel)) => {
                channel.awaits_abort.store(true, Ordering::Relaxed);
                return Some(peer::abort(self.id, "a guarded channel cannot be spliced").into());
            }
            (Some(FromPeer::Abort), Some(channel)) if channel.awaits_abort.swap(false, Ordering::Relaxed) => {
                return None;
            }
            _ => {}
        }
        self.guarded.as_ref().is_none_or(|channel| channel.stage() != Stage::Lost).then_some(frame)
    }

    /// A peer that repeats an id must not change what is known of the first.
    fn add(&self, id: u64, htlc: channel::Htlc) {
        if let Entry::Vacant(place) = self.incoming.lock().entry(id) {
            let incoming = place.insert(Incoming { channel: self.id, id, htlc });
            self.node.payments.lock().insert(*incoming, Arrival::ThisConnection);
        }
    }

    fn remove(&self, id: u64) {
        if let Some(incoming) = self.incoming.lock().remove(&id) {
            self.node.payments.lock().remove(incoming);
        }
    }

    fn get(&self, id: u64) -> Option<Incoming> {
        self.incoming.lock().get(&id).copied()
    }

    fn is_in_doubt(&self, id: u64) -> bool {
        self.get(id).is_some_and(|incoming| self.node.debt(&incoming).is_some())
    }

    /// The channel's other HTLCs go on meanwhile.
    async fn refund_later(self: Arc<Self>, id: u64, order: Frame, channeld: Sender) {
        if let Some(incoming) = self.get(id) {
            self.node.await_refund(incoming).await;
        }
        self.remove(id);
        channeld.send(order).await;
    }

    /// Labels the channel, and has its announcement signed before `lightningd`'s main loop asks for it.
    fn announce(&self, short_id: u64) {
        if let (Some(channel), Some(us)) = (&self.guarded, self.node.lightningd.get()) {
            self.node.label(channel, self.client.peer, Some(short_id));
            let text = peer::announcement(self.chain, short_id, us.id, self.client.peer, &channel.params);
            tokio::spawn(self.node.sign_announcement(channel.clone(), text));
        }
    }
}

async fn send_declined(replies: &mut VecDeque<Option<Vec<u8>>>, lightningd: &Sender) {
    while let Some(reply) = replies.pop_front_if(|reply| reply.is_some()).flatten() {
        lightningd.send(reply).await;
    }
}
