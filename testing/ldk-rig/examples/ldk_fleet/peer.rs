//! A stock LDK node with channels to one router. It is never restarted, so it stores nothing.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use bitcoin::secp256k1::PublicKey;
use ldk_rig::{
    chain,
    services::{self, ROUTING_FEE_MSAT, Services},
    tcp::{
        block_sync::Chain,
        node::{self, Host, Keys, Name, Node, Signer, Stages},
        storage,
    },
};
use lightning::{
    events::Event,
    ln::{
        channelmanager::{PaymentId, RecipientOnionFields},
        types::ChannelId,
    },
    routing::router::{Path, Route, RouteHop},
    sign::KeysManager,
    types::payment::PaymentHash,
    util::config::UserConfig,
};
use parking_lot::Mutex;
use simchain::Control;
use tokio::{net::TcpListener, task::block_in_place, time::sleep};

use crate::{
    account::{Account, Payment},
    lookout::Lookout,
    plan::{self, ROUTER},
};

pub const CHANNEL_SAT: u64 = 16_000_000;
/// The peer funds each channel, and gives the router this much of it.
pub const PUSHED_SAT: u64 = CHANNEL_SAT / 2;
/// LDK lets a peer have four offers that it has not accepted yet.
const OFFERS_AT_ONCE: usize = 4;
/// Outlasts the blocks that a run mines.
const EXPIRY_BLOCKS: u32 = 144;
/// Hundreds of peers share a machine.
const POLL_EVERY: Duration = Duration::from_secs(3);
/// As in the background processor.
const PING_EVERY: Duration = Duration::from_secs(10);
const PINGS_PER_TICK: u32 = 6;

pub struct Peer {
    pub name: Name,
    pub node: Arc<Node<KeysManager>>,
    router: PublicKey,
    chain: Arc<Control>,
    account: Arc<Mutex<Account>>,
    to_open: AtomicU16,
}

/// One end of a payment: a peer, and a channel's short id for that direction.
pub type End<'a> = (&'a Peer, u64);

pub fn basics(name: Name) -> (Keys, Host, UserConfig) {
    let mut config = services::config();
    config.channel_handshake_config.announce_for_forwarding = false;
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    config.accept_forwards_to_priv_channels = true;
    let host = Services::new(name.into(), false);
    (Arc::new(node::keys_of(name)), Arc::new(host), config)
}

pub async fn keep_time<S: Signer>(node: Arc<Node<S>>) {
    // The nodes of a fleet start together, and real ones do not.
    sleep(PING_EVERY.mul_f64(rand::random())).await;
    for ping in rand::random_range(0..PINGS_PER_TICK).. {
        sleep(PING_EVERY).await;
        node.peers.timer_tick_occurred();
        if ping % PINGS_PER_TICK == 0 {
            node.manager.timer_tick_occurred();
        }
    }
}

fn refused(cause: impl std::fmt::Debug) -> anyhow::Error {
    anyhow!("LDK refused: {cause:?}")
}

impl Peer {
    pub async fn start(
        name: Name,
        address: SocketAddr,
        (chain_url, chain): (&str, Arc<Control>),
        account: Arc<Mutex<Account>>,
    ) -> Result<Arc<Self>> {
        let (basics, source) = (basics(name), Chain::at(chain_url, POLL_EVERY)?);
        let (stored, watched) = (storage::none(&basics.0), account.clone());
        let wrap = |handler| Arc::new(Lookout(handler, watched)) as _;
        let (node, follow) = Node::assemble(stored, basics, source, wrap, &mut Stages::begin()).await?;
        tokio::spawn(follow);
        tokio::spawn(keep_time(node.clone()));
        tokio::spawn(node.clone().listen(TcpListener::bind(plan::to_bind(address)).await?));
        let peer =
            Arc::new(Self { name, node, router: node::id_of(ROUTER), chain, account, to_open: 0.into() });
        tokio::spawn(peer.clone().run());
        Ok(peer)
    }

    async fn run(self: Arc<Self>) {
        loop {
            self.node.take_turn(&|event| {
                if let Err(miss) = self.react(event) {
                    self.account.lock().miss.get_or_insert(miss);
                }
                Ok(())
            });
            self.node.next_turn().await;
        }
    }

    fn react(&self, event: Event) -> Result<()> {
        let manager = &self.node.manager;
        match event {
            Event::FundingGenerationReady { temporary_channel_id, output_script, .. } => {
                let tx = block_in_place(|| chain::funding(&self.chain, output_script, CHANNEL_SAT))?;
                manager.funding_transaction_generated(temporary_channel_id, self.router, tx).map_err(refused)
            }
            Event::ChannelPending { .. } => self.offer_next(),
            Event::PaymentClaimable { payment_hash, amount_msat, purpose, .. } => {
                self.account.lock().claimed(payment_hash, self.name, amount_msat)?;
                manager.claim_funds(purpose.preimage().context("the payment has no preimage")?);
                Ok(())
            }
            Event::PaymentSent { payment_hash, .. } => self.account.lock().arrived(payment_hash),
            Event::PaymentFailed { payment_id, .. } => self.account.lock().failed(PaymentHash(payment_id.0)),
            Event::ChannelClosed { reason, .. } if !self.account.lock().expects_closes => {
                bail!("a channel has closed: {reason}")
            }
            _ => Ok(()),
        }
    }

    pub fn is_connected(&self) -> bool {
        self.node.peers.peer_by_node_id(&self.router).is_some()
    }

    /// The payer's own LDK would then fail the payment, and the router would never see it.
    pub fn is_full(&self, channel: ChannelId) -> bool {
        let channels = self.node.manager.list_channels_with_counterparty(&self.router);
        channels
            .iter()
            .any(|it| it.channel_id == channel && it.is_usable && it.next_outbound_htlc_limit_msat == 0)
    }

    pub fn open(&self, channels: u16) -> Result<()> {
        self.to_open.store(channels, Ordering::Relaxed);
        (0..OFFERS_AT_ONCE).try_for_each(|_| self.offer_next())?;
        self.node.peers.process_events();
        Ok(())
    }

    fn offer_next(&self) -> Result<()> {
        if self.to_open.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)).is_ok()
        {
            let offer =
                self.node.manager.create_channel(self.router, CHANNEL_SAT, PUSHED_SAT * 1000, 0, None, None);
            offer.map_err(refused)?;
        }
        Ok(())
    }

    pub fn close_all(&self) -> Result<()> {
        for channel in self.node.manager.list_channels() {
            self.node.manager.close_channel(&channel.channel_id, &self.router).map_err(refused)?;
        }
        self.node.peers.process_events();
        Ok(())
    }

    /// Blocks.
    pub fn broadcast(&self) -> Result<()> {
        let outgoing = std::mem::take(&mut *self.node.host.outgoing.lock());
        outgoing.iter().try_for_each(|tx| chain::broadcast(&self.chain, tx))
    }
}

pub fn pay((payer, first): End, (payee, second): End, sat: u64, started: Instant) -> Result<()> {
    let manager = &payer.node.manager;
    let (hash, secret) = payee.node.manager.create_inbound_payment(None, 86_400, None).map_err(refused)?;
    let hop = |pubkey, short_channel_id, fee_msat| RouteHop {
        pubkey,
        node_features: manager.node_features(),
        short_channel_id,
        channel_features: manager.channel_features(),
        fee_msat,
        cltv_expiry_delta: EXPIRY_BLOCKS,
        maybe_announced_channel: false,
    };
    let payee_id = payee.node.manager.get_our_node_id();
    let hops = vec![hop(payer.router, first, ROUTING_FEE_MSAT), hop(payee_id, second, sat * 1000)];
    let route = Route { paths: vec![Path { hops, blinded_tail: None }], route_params: None };
    payer.account.lock().set_out(hash, Payment { payer: payer.name, payee: payee.name, sat }, started);
    let onion = RecipientOnionFields::secret_only(secret);
    if manager.send_payment_with_route(route, hash, onion, PaymentId(hash.0)).is_err() {
        return payer.account.lock().failed(hash);
    }
    payer.node.peers.process_events();
    Ok(())
}
