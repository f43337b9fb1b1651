//! What a node does with LDK's events and the check's commands.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use bitcoin::secp256k1::PublicKey;
use ldk_rig::{
    chain,
    services::ROUTING_FEE_MSAT,
    tcp::node::{self, Node, Signer},
};
use lightning::{
    events::{Event, ReplayEvent, bump_transaction::BumpTransactionEvent},
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{PaymentId, RecipientOnionFields},
        types::ChannelId,
    },
    routing::router::{Path, Route, RouteHop},
    types::payment::{PaymentHash, PaymentPreimage, PaymentSecret},
};
use parking_lot::Mutex;
use simchain::Control;
use tokio::runtime::Handle;

use crate::messages::{Channel, Command, Hop, Invoice, Name, Report, Settings};

pub const CHANNEL_SAT: u64 = 16_000_000;
/// Lifts the other end above its reserve, so that its capacity shows its balance.
pub const PUSHED_MSAT: u64 = 1_000_000_000;
/// LDK lets a peer have four offers that it has not accepted yet.
const OFFERS_AT_ONCE: usize = 4;
/// Outlasts the blocks that a run mines.
const EXPIRY_BLOCKS: u32 = 144;
const BROADCAST_EVERY: Duration = Duration::from_millis(20);

pub struct App<S: Signer> {
    node: Arc<Node<S>>,
    chain: Control,
    pub is_in_storm: bool,
    pub is_stopping: AtomicBool,
    /// How many more channels each peer is to be offered.
    to_open: Mutex<HashMap<PublicKey, usize>>,
    ids: Mutex<HashMap<Name, PublicKey>>,
    /// The channels that have become usable in this process.
    ready: Mutex<HashSet<ChannelId>>,
    /// `None` while payments are claimed as they come.
    held: Mutex<Option<Vec<PaymentPreimage>>>,
}

fn refused(cause: impl std::fmt::Debug) -> anyhow::Error {
    anyhow!("LDK refused: {cause:?}")
}

/// The check sees that the node has gone.
fn exit_on_error(outcome: Result<()>) {
    if let Err(error) = outcome {
        eprintln!("{error:#}");
        std::process::exit(1);
    }
}

impl<S: Signer> App<S> {
    pub fn start(node: &Arc<Node<S>>, settings: &Settings) -> Result<Arc<Self>> {
        let chain = tokio::task::block_in_place(|| Control::new(&settings.chain_url))?;
        let app = Arc::new(Self {
            node: node.clone(),
            chain,
            is_in_storm: settings.storm.is_some(),
            is_stopping: false.into(),
            to_open: <_>::default(),
            ids: <_>::default(),
            ready: <_>::default(),
            held: <_>::default(),
        });
        let (obeying, broadcasting, runtime) = (app.clone(), app.clone(), Handle::current());
        std::thread::spawn(move || exit_on_error(obeying.obey(&runtime)));
        std::thread::spawn(move || exit_on_error(broadcasting.broadcast()));
        Ok(app)
    }

    fn broadcast(&self) -> Result<()> {
        loop {
            let may_go = |tx: &mut _| self.node.guard.as_ref().is_none_or(|guard| guard.may_broadcast(tx));
            let ready: Vec<_> = self.node.host.outgoing.lock().extract_if(.., may_go).collect();
            ready.iter().try_for_each(|tx| chain::broadcast(&self.chain, tx))?;
            std::thread::sleep(BROADCAST_EVERY);
        }
    }

    pub fn handle(&self, event: Event) -> Result<(), ReplayEvent> {
        exit_on_error(self.react(event));
        Ok(())
    }

    fn react(&self, event: Event) -> Result<()> {
        let (manager, guard) = (&self.node.manager, self.node.guard.as_ref());
        match event {
            Event::OpenChannelRequest { temporary_channel_id: id, counterparty_node_id: peer, .. } => {
                // This and the funding fail if the peer has gone meanwhile.
                drop(manager.accept_inbound_channel_from_trusted_peer_0conf(&id, &peer, 0, None));
            }
            Event::FundingGenerationReady {
                temporary_channel_id: id,
                counterparty_node_id: peer,
                output_script,
                ..
            } => {
                let tx =
                    tokio::task::block_in_place(|| chain::funding(&self.chain, output_script, CHANNEL_SAT))?;
                drop(manager.funding_transaction_generated(id, peer, tx));
                self.offer_next(peer)?;
            }
            Event::PaymentClaimable { purpose, .. } => {
                let preimage = purpose.preimage().context("the payment has no preimage")?;
                if let Some(held) = &mut *self.held.lock() {
                    held.push(preimage);
                    Report::Held.send();
                    return Ok(());
                }
                self.claim(preimage);
            }
            Event::PaymentClaimed { payment_hash, .. } => Report::Claimed(payment_hash.0).send(),
            Event::PaymentSent { payment_hash, .. } => Report::Sent(payment_hash.0).send(),
            Event::PaymentFailed { payment_id, .. } => Report::Failed(payment_id.0).send(),
            Event::ChannelReady { channel_id, .. } if self.is_in_storm && self.node.store.is_none() => {
                self.ready.lock().insert(channel_id);
                let channel = manager
                    .list_channels()
                    .into_iter()
                    .find(|it| it.channel_id == channel_id && it.is_outbound);
                channel
                    .and_then(|it| it.get_outbound_payment_scid())
                    .into_iter()
                    .for_each(|id| Report::Ready(id).send());
            }
            // A kill may end an opening. Whether a channel had opened is for the peers to say, who are never killed.
            Event::ChannelClosed { channel_id, reason, .. } => {
                let is_open = !self.is_in_storm || self.ready.lock().contains(&channel_id);
                (if is_open { Report::Closed } else { Report::Dropped })(format!("{channel_id}: {reason}"))
                    .send();
            }
            // A real node would add a child that pays more. The cluster does that for the guarded channels.
            Event::BumpTransaction(BumpTransactionEvent::ChannelClose {
                channel_id, commitment_tx, ..
            }) if guard.is_some_and(|guard| guard.is_adopted(channel_id)) => {
                self.node.host.outgoing.lock().push(commitment_tx);
            }
            _ => {}
        }
        Ok(())
    }

    fn claim(&self, preimage: PaymentPreimage) {
        match &self.node.guard {
            Some(guard) => guard.claim(preimage),
            None => self.node.manager.claim_funds(preimage),
        }
    }

    fn offer_next(&self, peer: PublicKey) -> Result<()> {
        if let Some(left @ 1..) = self.to_open.lock().get_mut(&peer) {
            *left -= 1;
            self.node
                .manager
                .create_channel(peer, CHANNEL_SAT, PUSHED_MSAT, 0, None, None)
                .map_err(refused)?;
        }
        Ok(())
    }

    fn id_of(&self, name: Name) -> PublicKey {
        *self.ids.lock().entry(name).or_insert_with(|| node::id_of(name))
    }

    /// The node ends with its input, so that none outlives the check.
    fn obey(&self, runtime: &Handle) -> Result<()> {
        for line in std::io::stdin().lines() {
            self.carry_out(serde_json::from_str(&line?)?, runtime)?;
            self.node.peers.process_events();
        }
        std::process::exit(0)
    }

    fn carry_out(&self, command: Command, runtime: &Handle) -> Result<()> {
        let manager = &self.node.manager;
        match command {
            Command::Open { peer, channels } => {
                let peer = self.id_of(peer);
                while self.node.peers.peer_by_node_id(&peer).is_none() {
                    std::thread::sleep(BROADCAST_EVERY);
                }
                self.to_open.lock().insert(peer, channels);
                (0..OFFERS_AT_ONCE).try_for_each(|_| self.offer_next(peer))?;
            }
            Command::TryToOpen { peer } => {
                drop(manager.create_channel(self.id_of(peer), CHANNEL_SAT, PUSHED_MSAT, 0, None, None));
            }
            Command::CloseAll => {
                for channel in manager.list_usable_channels() {
                    manager
                        .close_channel(&channel.channel_id, &channel.counterparty.node_id)
                        .map_err(refused)?;
                }
            }
            Command::ListChannels => {
                Report::Channels(manager.list_channels().iter().map(describe).collect()).send()
            }
            Command::MakeInvoices(count) => {
                let made = (0..count).map(|_| manager.create_inbound_payment(None, 86_400, None));
                let invoices =
                    made.map(|made| made.map(|(hash, secret)| Invoice { hash: hash.0, secret: secret.0 }));
                Report::Invoices(invoices.collect::<Result<_, _>>().map_err(refused)?).send();
            }
            Command::Pay { invoice, sat, hops } => self.pay(invoice, sat, hops),
            Command::DropConnections => self.node.peers.disconnect_all_peers(),
            Command::Hold => *self.held.lock() = Some(Vec::new()),
            Command::ClaimHeld => {
                let held = self.held.lock().take();
                held.into_iter().flatten().for_each(|preimage| self.claim(preimage));
            }
            Command::Close { is_adopted, is_forced } => self.close(is_adopted, is_forced)?,
            Command::WriteLargeValues { bytes } => {
                let store = self.node.store.clone().context("the node has no store")?;
                runtime.spawn(
                    async move { while store.write("", "", "large", vec![7; bytes]).await.is_ok() {} },
                );
            }
            Command::Stop => {
                self.is_stopping.store(true, Ordering::Relaxed);
                // It asks for the manager to be written, which wakes the background processor.
                manager.signer_unblocked(Some((manager.get_our_node_id(), ChannelId::new_zero())));
            }
        }
        Ok(())
    }

    fn close(&self, is_adopted: bool, is_forced: bool) -> Result<()> {
        let (manager, guard) =
            (&self.node.manager, self.node.guard.as_ref().context("the node has no guard")?);
        let is_it = |channel: &ChannelDetails| guard.is_adopted(channel.channel_id) == is_adopted;
        let channels = manager.list_usable_channels().into_iter().filter(is_it);
        let channel = channels
            .max_by_key(|channel| channel.pending_outbound_htlcs.len())
            .context("there is no such channel")?;
        let (id, peer) = (&channel.channel_id, &channel.counterparty.node_id);
        let closed = if is_forced {
            guard.force_close(&**manager, id, peer, "told to close".to_owned())
        } else {
            manager.close_channel(id, peer)
        };
        closed.map_err(refused)
    }

    fn pay(&self, invoice: Invoice, sat: u64, hops: [Hop; 2]) {
        let manager = &self.node.manager;
        let hops = hops.into_iter().zip([ROUTING_FEE_MSAT, sat * 1000]).map(|(hop, fee_msat)| RouteHop {
            pubkey: self.id_of(hop.to),
            node_features: manager.node_features(),
            short_channel_id: hop.short_id,
            channel_features: manager.channel_features(),
            fee_msat,
            cltv_expiry_delta: EXPIRY_BLOCKS,
            maybe_announced_channel: false,
        });
        let route =
            Route { paths: vec![Path { hops: hops.collect(), blinded_tail: None }], route_params: None };
        let onion = RecipientOnionFields::secret_only(PaymentSecret(invoice.secret));
        if manager
            .send_payment_with_route(route, PaymentHash(invoice.hash), onion, PaymentId(invoice.hash))
            .is_err()
        {
            Report::Failed(invoice.hash).send();
        }
    }
}

fn describe(channel: &ChannelDetails) -> Channel {
    Channel {
        short_ids: [channel.get_outbound_payment_scid(), channel.inbound_scid_alias]
            .map(Option::unwrap_or_default),
        funding: channel.funding_txo.map(|funding| funding.txid.to_string()).unwrap_or_default(),
        is_outbound: channel.is_outbound,
        is_usable: channel.is_usable,
        is_confirmed: channel.confirmations > Some(0),
        htlcs: channel.pending_inbound_htlcs.len() + channel.pending_outbound_htlcs.len(),
        balance_msat: channel.outbound_capacity_msat,
    }
}
