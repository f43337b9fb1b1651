//! The three nodes, taking turns on one thread, and what they have reported.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bitcoin::{OutPoint, Transaction, hashes::Hash};
use lab::Cluster;
use lightning::{
    events::{ClosureReason, Event, PathFailure},
    ln::{channel_state::ChannelDetails, types::ChannelId},
    routing::gossip::NetworkUpdate,
    sign::{KeysManager, SpendableOutputDescriptor},
    types::payment::PaymentHash,
};
use quorumwatch_ldk::Guard;

use crate::{
    chain,
    disk::{Disk, Image},
    node::{Identity, Node},
    payments::{Hop, Path},
    scene::resent,
    signing::{OldBackup, Signing},
};

pub const CHANNEL_SAT: u64 = 16_000_000;
/// Only a stuck run takes this long over one wait.
pub const PATIENCE: Duration = Duration::from_secs(120);
const LATE: Duration = Duration::from_secs(5);
const NAP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Books {
    pub sent: HashSet<PaymentHash>,
    pub failed: HashSet<PaymentHash>,
    /// The payee has had `PaymentClaimed`.
    pub claimed: HashSet<PaymentHash>,
    /// The hash of each `PaymentClaimed` that B has had, and `None` for each `PaymentForwarded`.
    pub reports_of_b: Vec<Option<PaymentHash>>,
    /// A failure has had a payer delete these channels from its graph.
    pub erased_channels: HashSet<u64>,
    /// LDK has failed these, and the guard says that they may have been paid.
    pub in_doubt: HashSet<PaymentHash>,
    pub intercepted: HashSet<PaymentHash>,
    /// The payee claims every payment but these. They are true once they have reached it.
    pub held: HashMap<PaymentHash, bool>,
    /// What A and C can spend on chain. B's money goes to the cluster's sweep address.
    pub coins: HashMap<OutPoint, (char, u64)>,
    pub broadcast_by_b: Vec<Transaction>,
    /// The next channel names this output as its funding, and gets no transaction.
    pub false_funding: Option<lightning::chain::transaction::OutPoint>,
    /// While false, a channel that closes is a miss.
    pub expects_closes: bool,
    /// Why B has closed a channel for a message of its peer's.
    pub objections_of_b: HashMap<ChannelId, String>,
    pub takes_zero_conf: bool,
    pub failed_splices: usize,
    /// What LDK has called spendable for B, with each channel.
    pub outputs_of_b: Vec<(ChannelId, SpendableOutputDescriptor)>,
}

pub struct World<S: Signing> {
    pub cluster: Arc<Cluster>,
    pub a: Node<KeysManager>,
    /// `None` while it is switched off.
    pub b: Option<Node<S>>,
    pub c: Node<KeysManager>,
    pub books: Books,
    /// For its next start.
    pub b_identity: Identity,
}

impl<S: Signing> World<S> {
    pub fn start(cluster: &Arc<Cluster>, verbose: bool) -> Result<Self> {
        let identity = |name| Identity {
            name,
            seed: rand::random(),
            verbose,
            recovers: false,
            has_handler: true,
            has_watch: true,
            caps_fees: true,
            first_tip: None,
            syncs_first: false,
        };
        let mut world = Self {
            cluster: cluster.clone(),
            a: Node::start(identity('A'), Image::new(), cluster)?,
            b: None,
            c: Node::start(identity('C'), Image::new(), cluster)?,
            books: Books::default(),
            b_identity: identity('B'),
        };
        world.restart_b(Image::new())?;
        Ok(world)
    }

    pub fn b(&self) -> &Node<S> {
        self.b.as_ref().expect("B is on")
    }

    /// Stops B with no warning, and returns what its disk holds, which is nothing if it is guarded.
    pub fn crash_b(&mut self) -> Image {
        self.a.disconnect();
        self.c.disconnect();
        self.b.take().expect("B is on").disk.image()
    }

    pub fn start_b(&mut self, image: Image) -> Result<()> {
        self.b.insert(Node::start(self.b_identity, image, &self.cluster)?).follow_chain(&self.cluster)
    }

    /// Returns false if the guard refuses the image for its age.
    pub fn try_start_b(&mut self, image: Image) -> Result<bool> {
        match self.start_b(image) {
            Err(error) if error.is::<OldBackup>() => Ok(false),
            started => started.map(|()| true),
        }
    }

    pub fn recover_b(&mut self, image: Image) -> Result<()> {
        let identity = Identity { recovers: true, ..self.b_identity };
        self.b.insert(Node::start(identity, image, &self.cluster)?).follow_chain(&self.cluster)
    }

    pub fn connect_b(&mut self) -> Result<()> {
        let b = self.b.as_mut().context("B is off")?;
        b.connect(&mut self.a)?;
        b.connect(&mut self.c)?;
        self.run_until("B to reconnect", |world| {
            let is_ready = |node: &Node<_>| {
                node.is_connected() && node.manager.list_channels().iter().all(|channel| channel.is_usable)
            };
            is_ready(&world.a) && is_ready(&world.c)
        })
    }

    pub fn restart_b(&mut self, image: Image) -> Result<()> {
        self.start_b(image)?;
        self.connect_b()
    }

    pub fn turn_of_a_and_c(&mut self) -> Result<()> {
        take_turn(&mut self.a, &mut self.books, &self.cluster)?;
        take_turn(&mut self.c, &mut self.books, &self.cluster)
    }

    pub fn turn_of_b(&mut self) -> Result<()> {
        self.b.as_mut().map_or(Ok(()), |b| take_turn(b, &mut self.books, &self.cluster))
    }

    /// Sleeps briefly if nothing is on its way but the cluster's answers.
    pub fn nap_if_idle(&self) {
        let Some(b) = &self.b else { return std::thread::sleep(NAP) };
        if self.a.is_idle() && b.is_idle() && self.c.is_idle() {
            b.signing.wait(NAP);
        }
    }

    pub fn turn(&mut self) -> Result<()> {
        self.turn_of_a_and_c()?;
        self.turn_of_b()?;
        self.nap_if_idle();
        Ok(())
    }

    pub fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&Self) -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_done(self) {
            ensure!(started.elapsed() < PATIENCE, "waited {} s for {what}", PATIENCE.as_secs());
            self.turn()?;
        }
        Ok(())
    }

    pub fn run_for(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        self.run_until("time to pass", |_| started.elapsed() > time)
    }

    /// Gives turns to B alone, which so gets no answer to what it sends.
    pub fn run_b_for(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < time {
            self.turn_of_b()?;
            std::thread::sleep(NAP);
        }
        Ok(())
    }

    /// B's guard saves and hears the cluster, but LDK takes up no finished write, so what it holds back stays held.
    pub fn let_the_guard_work(&self, time: Duration) {
        let started = Instant::now();
        while started.elapsed() < time {
            self.b().signing.process(&*self.b().manager);
            std::thread::sleep(NAP);
        }
    }

    /// In a plain turn B forwards only while every peer is connected. A real node does not wait for that.
    pub fn forward_for(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        self.run_until("time to pass", |world| {
            world.b().manager.process_pending_htlc_forwards();
            started.elapsed() > time
        })
    }

    /// Mines, and lets every node and replica that is on see the blocks.
    pub fn mine(&mut self, blocks: u32) -> Result<()> {
        let height = Some(self.cluster.chain().mine(blocks)?.height);
        self.a.follow_chain(&self.cluster)?;
        self.c.follow_chain(&self.cluster)?;
        self.b.iter().try_for_each(|b| b.follow_chain(&self.cluster))?;
        self.turn()?;
        self.run_until("the replicas to see a block", |world| {
            let status = |replica| world.cluster.observer().status_of(replica).wait();
            (0..5).all(|replica| status(replica).is_ok_and(|status| status.chain.height == height))
        })
    }

    /// Opens a public channel from A to B, and one from B to C.
    pub fn open_path(&mut self) -> Result<Path> {
        let label = self.offer_path()?;
        self.confirm_path(label)
    }

    pub fn confirm_path(&mut self, label: u128) -> Result<Path> {
        self.mine(6)?;
        // The guard blocks LDK for at most 0.5 s, which a busy machine can miss. LDK asks again at the next block.
        let started = Instant::now();
        self.run_until("the announcement", |world| world.is_announced(label) || started.elapsed() > LATE)?;
        if !self.is_announced(label) {
            self.run_until("the announcement's signature", |world| {
                !world.b().signing.awaits_announcement_signature()
            })?;
            eprintln!("An announcement is late, so one more block is mined.");
            self.mine(1)?;
        }
        self.await_announcement(label)
    }

    fn funded_with(&self, label: u128) -> Vec<ChannelDetails> {
        let all = self.a.manager.list_channels().into_iter().chain(self.b().manager.list_channels());
        all.filter(|channel| channel.user_channel_id == label).collect()
    }

    /// Gets both fundings into the mempool, and returns the label that their funders know the channels by.
    pub fn offer_path(&mut self) -> Result<u128> {
        let refused = |cause| anyhow!("LDK refused to open a channel: {cause:?}");
        let (label, b) = (rand::random(), self.b());
        self.a.manager.create_channel(b.id(), CHANNEL_SAT, 0, label, None, None).map_err(refused)?;
        b.manager.create_channel(self.c.id(), CHANNEL_SAT, 0, label, None, None).map_err(refused)?;
        self.await_fundings(|world| world.funded_with(label))?;
        Ok(label)
    }

    pub fn await_fundings(&mut self, two_channels: impl Fn(&Self) -> Vec<ChannelDetails>) -> Result<()> {
        self.run_until("the funding to be broadcast", |world| {
            let txids: Vec<_> =
                two_channels(world).iter().filter_map(|channel| Some(channel.funding_txo?.txid)).collect();
            let entries = world.cluster.chain().node(async |node| node.mempool_entries(&txids).await);
            entries.is_ok_and(|entries| entries.iter().flatten().count() == 2)
        })
    }

    /// A checks the signatures of both ends' funding keys before it adds a channel to its graph.
    fn is_announced(&self, label: u128) -> bool {
        let (graph, channels) = (self.a.graph.read_only(), self.funded_with(label));
        channels.iter().all(|channel| channel.is_usable)
            && channels[0].short_channel_id.is_some_and(|id| graph.channel(id).is_some())
    }

    pub fn await_announcement(&mut self, label: u128) -> Result<Path> {
        let announced = self.run_until("the channels to be announced", |world| world.is_announced(label));
        let channels = self.funded_with(label);
        let usable = channels.iter().filter(|channel| channel.is_usable).count();
        announced.with_context(|| format!("{usable} of the two channels are usable"))?;
        Path::new(&channels[0], &channels[1])
    }

    /// The cluster's name for a channel of B's.
    pub fn cluster_id(&self, hop: &Hop) -> Result<client::ChannelId> {
        self.cluster_ids(hop)?.pop().context("the cluster does not have the channel")
    }

    /// Every channel that names this one's funding, the most used last.
    pub fn cluster_ids(&self, hop: &Hop) -> Result<Vec<client::ChannelId>> {
        let mut channels = resent(|| self.cluster.observer().list(client::ChannelId(0), 100))?;
        let is_it = |funding: channel::Funding| funding.txid == hop.funding.txid.to_byte_array();
        channels.retain(|channel| channel.funding.is_some_and(is_it));
        channels.sort_by_key(|channel| channel.holder_number);
        Ok(channels.iter().map(|channel| channel.id).collect())
    }

    pub fn coins_sat(&self, owner: char) -> u64 {
        self.books.coins.values().filter(|(name, _)| *name == owner).map(|(_, sat)| sat).sum()
    }

    pub fn has_htlcs(&self, id: ChannelId) -> bool {
        let all = [self.a.channel(id), self.b().channel(id), self.c.channel(id)];
        all.iter().flatten().any(|end| end.pending_inbound_htlcs.len() + end.pending_outbound_htlcs.len() > 0)
    }
}

impl World<KeysManager> {
    /// Stops B, moves its store into the cluster, and starts it with the guard.
    pub fn move_in(mut self) -> Result<World<Guard>> {
        self.run_for(Duration::from_millis(100))?;
        let image = self.crash_b();
        let mut world = self.move_image_in(image)?;
        world.restart_b(Image::new())?;
        Ok(world)
    }

    /// B is off, and stays so.
    pub fn move_image_in(self, image: Image) -> Result<World<Guard>> {
        Guard::move_in(&self.cluster.node()?, &Disk::holding(image))?;
        let Self { cluster, a, c, books, b_identity, .. } = self;

        Ok(World { cluster, a, b: None, c, books, b_identity })
    }
}

fn take_turn(node: &mut Node<impl Signing>, books: &mut Books, cluster: &Cluster) -> Result<()> {
    for event in node.handle()? {
        react(node, event, books, cluster)?;
    }
    for tx in node.send()? {
        chain::broadcast(cluster.chain(), &tx)?;
        if node.identity.name == 'B' {
            books.broadcast_by_b.push(tx);
        }
    }
    Ok(())
}

fn react(node: &Node<impl Signing>, event: Event, books: &mut Books, cluster: &Cluster) -> Result<()> {
    let (name, manager) = (node.identity.name, &node.manager);
    let refused = |cause| anyhow!("{name}'s LDK refused: {cause:?}");
    match event {
        Event::OpenChannelRequest { temporary_channel_id: id, counterparty_node_id: peer, .. }
            if books.takes_zero_conf =>
        {
            manager.accept_inbound_channel_from_trusted_peer_0conf(&id, &peer, 0, None).map_err(refused)?;
        }
        Event::OpenChannelRequest { temporary_channel_id: id, counterparty_node_id: peer, .. } => {
            manager.accept_inbound_channel(&id, &peer, 0, None).map_err(refused)?;
        }
        Event::FundingGenerationReady {
            temporary_channel_id,
            counterparty_node_id,
            output_script,
            channel_value_satoshis,
            ..
        } => {
            if let Some(outpoint) = books.false_funding.take() {
                return manager
                    .unsafe_manual_funding_transaction_generated(
                        temporary_channel_id,
                        counterparty_node_id,
                        outpoint,
                    )
                    .map_err(refused);
            }
            let tx = chain::funding(cluster.chain(), output_script, channel_value_satoshis)?;
            manager
                .funding_transaction_generated(temporary_channel_id, counterparty_node_id, tx)
                .map_err(refused)?;
        }
        Event::PaymentClaimable { payment_hash, purpose, .. } => match books.held.get_mut(&payment_hash) {
            Some(has_arrived) => *has_arrived = true,
            None => node.claim(purpose.preimage().context("the payment has no preimage")?),
        },
        // A splice out has no input of the node's wallet.
        Event::FundingTransactionReadyForSigning {
            channel_id,
            counterparty_node_id,
            unsigned_transaction,
            ..
        } => {
            manager
                .funding_transaction_signed(&channel_id, &counterparty_node_id, unsigned_transaction)
                .map_err(refused)?;
        }
        Event::SpliceFailed { .. } => books.failed_splices += 1,
        Event::HTLCIntercepted { payment_hash, .. } => drop(books.intercepted.insert(payment_hash)),
        Event::PaymentPathFailed {
            failure:
                PathFailure::OnPath {
                    network_update:
                        Some(NetworkUpdate::ChannelFailure { short_channel_id, is_permanent: true }),
                },
            ..
        } => drop(books.erased_channels.insert(short_channel_id)),
        Event::PaymentClaimed { payment_hash, .. } => {
            books.claimed.insert(payment_hash);
            books.reports_of_b.extend((name == 'B').then_some(Some(payment_hash)));
        }
        Event::PaymentForwarded { .. } if name == 'B' => books.reports_of_b.push(None),
        Event::PaymentSent { payment_hash, .. } => drop(books.sent.insert(payment_hash)),
        Event::PaymentFailed { payment_id, payment_hash, .. }
            if node.signing.may_have_been_paid(payment_id, payment_hash) =>
        {
            books.in_doubt.extend(payment_hash);
        }
        Event::PaymentFailed { payment_hash, .. } => books.failed.extend(payment_hash),
        Event::ChannelClosed { reason, .. } if !books.expects_closes => {
            bail!("{name} lost a channel: {reason}")
        }
        Event::ChannelClosed { channel_id, reason: ClosureReason::ProcessingError { err }, .. }
            if name == 'B' =>
        {
            books.objections_of_b.insert(channel_id, err);
        }
        // A guarded node ignores this and `BumpTransaction`: the cluster sweeps, and pays the fees.
        Event::SpendableOutputs { outputs, channel_id } if name == 'B' => {
            books.outputs_of_b.extend(outputs.into_iter().filter_map(|output| Some((channel_id?, output))));
        }
        Event::SpendableOutputs { outputs, .. } => {
            for descriptor in outputs {
                let value = match &descriptor {
                    SpendableOutputDescriptor::StaticOutput { output, .. } => output.value,
                    SpendableOutputDescriptor::DelayedPaymentOutput(delayed) => delayed.output.value,
                    SpendableOutputDescriptor::StaticPaymentOutput(payment) => payment.output.value,
                };
                books
                    .coins
                    .insert(descriptor.spendable_outpoint().into_bitcoin_outpoint(), (name, value.to_sat()));
            }
        }
        _ => {}
    }
    Ok(())
}
