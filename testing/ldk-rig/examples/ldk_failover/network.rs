//! The router between its payers and payees, and an account of their payments that is kept apart from LDK's.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use lab::Cluster;
use ldk_rig::services::ROUTING_FEE_MSAT;

use crate::{
    messages::{Channel, Command, Hash, Hop, Invoice, Name, Report, Settings, Storage},
    process::{Life, Process},
};

pub const ROUTER: Name = b'R';
/// Above the dust limit, so that each has an output and a signature.
const PAYMENT_SAT: u64 = 500;
/// Worth claiming on chain.
const HELD_PAYMENT_SAT: u64 = 100_000;
const INVOICES_AT_ONCE: usize = 512;
/// Only a stuck run waits this long for a report.
const PATIENCE: Duration = Duration::from_secs(300);
const POLL_EVERY: Duration = Duration::from_millis(100);

/// What one process has reported.
#[derive(Default)]
pub struct Heard {
    address: Option<SocketAddr>,
    pub stages: Option<Vec<(String, u128)>>,
    channels: Option<Vec<Channel>>,
    invoices: Vec<Invoice>,
    has_invoices_coming: bool,
    holds_a_payment: bool,
    pub is_fenced: bool,
    pub is_gone: bool,
}

struct Peer {
    name: Name,
    process: Process,
    /// Its channels' short ids, for the direction that payments take.
    short_ids: Vec<u64>,
}

#[derive(Default)]
pub struct Account {
    /// Each with when it set out.
    pub under_way: HashMap<Hash, Instant>,
    /// When each payment that arrived set out, and how long it took.
    pub waits: Vec<(Instant, Duration)>,
    pub failed: usize,
    sent: HashSet<Hash>,
    claimed: HashSet<Hash>,
    /// What the payers, the router and the payees should hold.
    balances_msat: [u64; 3],
}

pub struct Network {
    pub cluster: Arc<Cluster>,
    pub router: Option<Process>,
    pub storage: Storage,
    pub account: Account,
    pub heard: HashMap<Life, Heard>,
    /// Why channels have closed. While this is `None`, any close is a miss.
    pub closes: Option<Vec<String>>,
    pub lies: usize,
    /// If set, a payment waits until each of its channels has fewer than this under way.
    pub most_on_a_channel: Option<usize>,
    routes: HashMap<Hash, [u64; 2]>,
    dropped: Vec<String>,
    storm: Option<u64>,
    /// The payers, and then as many payees.
    peers: Vec<Peer>,
    channels: usize,
    payments: usize,
    verbose: bool,
    reporter: mpsc::Sender<(Life, Report)>,
    reports: mpsc::Receiver<(Life, Report)>,
}

impl Network {
    pub fn start(cluster: &Arc<Cluster>, storage: Storage, peers: u8, verbose: bool) -> Result<Self> {
        Self::in_storm(cluster, storage, peers, None, verbose)
    }

    pub fn in_storm(
        cluster: &Arc<Cluster>,
        storage: Storage,
        peers: u8,
        storm: Option<u64>,
        verbose: bool,
    ) -> Result<Self> {
        let (router, account, heard, closes) = Default::default();
        let (cluster, (reporter, reports)) = (cluster.clone(), mpsc::channel());
        let mut network = Self {
            cluster,
            router,
            storage,
            account,
            heard,
            closes,
            lies: 0,
            most_on_a_channel: None,
            routes: HashMap::new(),
            dropped: Vec::new(),
            storm,
            peers: Vec::new(),
            channels: 0,
            payments: 0,
            verbose,
            reporter,
            reports,
        };
        for name in 1..=peers {
            let process = network.start_node(&network.settings(name, Storage::None, Vec::new()))?;
            network.peers.push(Peer { name, process, short_ids: Vec::new() });
        }
        network.run_until("the peers to listen", |network| {
            network.heard.values().all(|heard| heard.address.is_some())
        })?;
        network.start_router()?;
        network.await_routing()?;
        Ok(network)
    }

    fn settings(&self, name: Name, storage: Storage, peers: Vec<(Name, SocketAddr)>) -> Settings {
        let chain_url = self.cluster.layout().chain.url.clone();
        Settings { name, storage, chain_url, peers, storm: self.storm, verbose: self.verbose }
    }

    fn start_node(&mut self, settings: &Settings) -> Result<Process> {
        let process = Process::start(settings, self.reporter.clone())?;
        self.heard.insert(process.life(), Heard::default());
        Ok(process)
    }

    /// A guarded one is given the bundle and the seed of its identity, and nothing else.
    pub fn router_settings(&self) -> Settings {
        let address = |peer: &Peer| Some((peer.name, self.heard[&peer.process.life()].address?));
        self.settings(ROUTER, self.storage.clone(), self.peers.iter().filter_map(address).collect())
    }

    pub fn start_router(&mut self) -> Result<()> {
        self.router = Some(self.start_node(&self.router_settings())?);
        Ok(())
    }

    pub fn stop_router(&mut self) -> Result<()> {
        let router = self.router.take().expect("the router is on");
        router.tell(&Command::Stop)?;
        self.run_until("the router to stop", |network| network.heard[&router.life()].is_gone)
    }

    /// Each peer's.
    pub fn short_ids(&self) -> Vec<Vec<u64>> {
        self.peers.iter().map(|peer| peer.short_ids.clone()).collect()
    }

    /// The first of two peers pays the second over these channels, and is killed once the second holds the payment.
    pub fn pay_and_vanish(&mut self, [first, second]: [u64; 2]) -> Result<()> {
        let (name, life) = (self.peers[1].name, self.peers[1].process.life());
        [Command::Hold, Command::MakeInvoices(1)]
            .iter()
            .try_for_each(|command| self.peers[1].process.tell(command))?;
        self.run_until("an invoice", |network| !network.heard[&life].invoices.is_empty())?;
        let hops = [Hop { to: ROUTER, short_id: first }, Hop { to: name, short_id: second }];
        let invoice = self.heard[&life].invoices[0];
        self.peers[0].process.tell(&Command::Pay { invoice, sat: HELD_PAYMENT_SAT, hops })?;
        self.run_until("the payment to be held", |network| network.heard[&life].holds_a_payment)?;
        self.peers.remove(0);
        Ok(())
    }

    pub fn router(&self) -> &Process {
        self.router.as_ref().expect("the router is on")
    }

    /// By then it has fenced any other.
    pub fn await_listening(&mut self) -> Result<()> {
        let life = self.router().life();
        self.run_until("the router to listen", |network| network.heard[&life].address.is_some())
    }

    pub fn await_routing(&mut self) -> Result<()> {
        let life = self.router().life();
        self.run_until("the router to start", |network| network.heard[&life].stages.is_some())
    }

    pub fn tell_peers(&self, command: &Command) -> Result<()> {
        self.peers.iter().try_for_each(|peer| peer.process.tell(command))
    }

    pub fn tell_peer(&self, place: usize, command: &Command) -> Result<()> {
        self.peers[place].process.tell(command)
    }

    /// Starts on one more channel with that peer, and does not wait for it.
    pub fn begin_opening(&self, place: usize) -> Result<()> {
        if place < self.peers.len() / 2 {
            self.tell_peer(place, &Command::TryToOpen { peer: ROUTER })
        } else {
            self.router().tell(&Command::TryToOpen { peer: self.peers[place].name })
        }
    }

    /// Each payer opens zero-conf channels to the router, and the router to each payee.
    pub fn open(&mut self, channels: usize) -> Result<()> {
        let count = self.peers.len();
        self.open_each(&Vec::from_iter((0..count).map(|place| (channels + place) / count)))
    }

    /// The same, with a number for each peer.
    pub fn open_each(&mut self, counts: &[usize]) -> Result<()> {
        let payers = self.peers.len() / 2;
        for (place, (peer, &channels)) in self.peers.iter().zip(counts).enumerate() {
            let (opener, other) =
                if place < payers { (&peer.process, ROUTER) } else { (self.router(), peer.name) };
            opener.tell(&Command::Open { peer: other, channels })?;
        }
        self.channels += counts.iter().sum::<usize>();
        self.await_channels(
            "the channels to be usable with no block",
            |channel| channel.is_usable,
            || Ok(()),
        )?;
        let cluster = self.cluster.clone();
        let mine = || Ok(cluster.chain().mine(1).map(drop)?);
        let lists = self.await_channels("the channels to confirm", |channel| channel.is_confirmed, mine)?;
        for (place, (peer, list)) in self.peers.iter_mut().zip(&lists).enumerate() {
            peer.short_ids =
                list.iter().map(|channel| channel.short_ids[usize::from(place >= payers)]).collect();
        }
        self.account.balances_msat = self.balances(&lists);
        Ok(())
    }

    /// Returns each peer's channels, and then the router's, once none is missing and all pass the test.
    fn await_channels(
        &mut self,
        what: &str,
        test: impl Fn(&Channel) -> bool,
        between_tries: impl Fn() -> Result<()>,
    ) -> Result<Vec<Vec<Channel>>> {
        let (mut most, mut progressed) = (0, Instant::now());
        loop {
            let (asked, lists) = (Instant::now(), self.list_channels()?);
            let passed = lists.iter().flatten().filter(|channel| test(channel)).count();
            if passed == 2 * self.channels {
                return Ok(lists);
            }
            if passed > most {
                (most, progressed) = (passed, Instant::now());
            }
            ensure!(
                progressed.elapsed() < PATIENCE,
                "waited in vain for {what}: {passed} of {} ends are",
                2 * self.channels
            );
            between_tries()?;
            std::thread::sleep(POLL_EVERY + 4 * asked.elapsed());
        }
    }

    pub fn list_channels(&mut self) -> Result<Vec<Vec<Channel>>> {
        self.tell_peers(&Command::ListChannels)?;
        self.router().tell(&Command::ListChannels)?;
        let lives: Vec<_> =
            self.peers.iter().map(|peer| &peer.process).chain(&self.router).map(Process::life).collect();
        self.run_until("lists of channels", |network| {
            lives.iter().all(|life| network.heard[life].channels.is_some())
        })?;
        Ok(lives.iter().filter_map(|life| self.heard.get_mut(life)?.channels.take()).collect())
    }

    fn balances(&self, lists: &[Vec<Channel>]) -> [u64; 3] {
        let (payers, rest) = lists.split_at(self.peers.len() / 2);
        let (payees, router) = rest.split_at(payers.len());
        [payers, router, payees].map(|lists| lists.iter().flatten().map(|channel| channel.balance_msat).sum())
    }

    /// Keeps `window` payments under way.
    pub fn pay_until(&mut self, window: usize, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        while !is_done(self) {
            while self.account.under_way.len() < window && self.pay()? {}
            self.take_report("a payment")?;
        }
        Ok(())
    }

    /// The same, by the clock. Payments fail at once while the router is away, so they are topped up only now and then.
    pub fn pay_till(&mut self, window: usize, end: Instant) -> Result<()> {
        while Instant::now() < end {
            while self.account.under_way.len() < window && self.pay()? {}
            let pause_end = end.min(Instant::now() + POLL_EVERY);
            while let Ok(next) =
                self.reports.recv_timeout(pause_end.saturating_duration_since(Instant::now()))
            {
                self.note(next, "time to pass")?;
            }
        }
        Ok(())
    }

    /// Waits for every payment to end at both ends, however many channels there are.
    pub fn await_quiet(&mut self) -> Result<()> {
        self.run_until("the last payments", |network| network.account.under_way.is_empty())?;
        self.run_until("the payees' receipts", |network| {
            network.account.claimed.is_superset(&network.account.sent)
        })?;
        ensure!(self.account.claimed == self.account.sent, "a payee was paid, and its payer refunded");
        Ok(())
    }

    /// Until `count` more have arrived.
    pub fn route(&mut self, window: usize, count: usize) -> Result<()> {
        let (goal, failed) = (self.account.waits.len() + count, self.account.failed);
        self.pay_until(window, |network| {
            network.account.waits.len() >= goal || network.account.failed > failed + 10_000
        })?;
        ensure!(self.account.waits.len() >= goal, "the payments keep failing");
        Ok(())
    }

    /// Starts one payment, over each payer's channels in turn. Returns false if it has to wait for an invoice or a slot.
    pub fn pay(&mut self) -> Result<bool> {
        let payers = self.peers.len() / 2;
        let (place, round) = (self.payments % payers, self.payments / payers);
        let (payer, payee) = (&self.peers[place], &self.peers[payers + (place + round) % payers]);
        let heard = self.heard.get_mut(&payee.process.life()).context("the payee never started")?;
        if heard.invoices.len() < INVOICES_AT_ONCE / 2
            && !std::mem::replace(&mut heard.has_invoices_coming, true)
        {
            payee.process.tell(&Command::MakeInvoices(INVOICES_AT_ONCE))?;
        }
        let hop = |to, peer: &Peer| Hop { to, short_id: peer.short_ids[round % peer.short_ids.len()] };
        let hops = [hop(ROUTER, payer), hop(payee.name, payee)];
        let route = [hops[0].short_id, hops[1].short_id];
        self.routes.retain(|hash, _| self.account.under_way.contains_key(hash));
        let taken = |hop: usize| self.routes.values().filter(|other| other[hop] == route[hop]).count();
        if self.most_on_a_channel.is_some_and(|most| taken(0).max(taken(1)) >= most) {
            return Ok(false);
        }
        let Some(invoice) = heard.invoices.pop() else { return Ok(false) };
        self.routes.insert(invoice.hash, route);
        self.account.under_way.insert(invoice.hash, Instant::now());
        self.payments += 1;
        payer.process.tell(&Command::Pay { invoice, sat: PAYMENT_SAT, hops }).map(|()| true)
    }

    /// Waits for every payment to end, and compares each node's channels with the account.
    pub fn settle(&mut self) -> Result<()> {
        self.await_quiet()?;
        let is_quiet = |channel: &Channel| channel.is_usable && channel.htlcs == 0;
        let lists = self.await_channels("the channels to be quiet", is_quiet, || Ok(()))?;
        ensure!(self.account.claimed == self.account.sent, "a payee was paid, and its payer refunded");
        let (held, owed) = (self.balances(&lists), self.account.balances_msat);
        ensure!(
            held == owed,
            "the payers, the router and the payees hold {held:?} msat, and should hold {owed:?}"
        );
        Ok(())
    }

    pub fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        while !is_done(self) {
            self.take_report(what)?;
        }
        Ok(())
    }

    fn take_report(&mut self, awaited: &str) -> Result<()> {
        let next = self.reports.recv_timeout(PATIENCE);
        self.note(next.with_context(|| format!("waited {} s for {awaited}", PATIENCE.as_secs()))?, awaited)
    }

    fn note(&mut self, (life, report): (Life, Report), awaited: &str) -> Result<()> {
        let is_needed =
            self.peers.iter().map(|peer| &peer.process).chain(&self.router).any(|node| node.life() == life);
        let (heard, account) = (self.heard.entry(life).or_default(), &mut self.account);
        match report {
            Report::Listening(address) => heard.address = Some(address),
            Report::Routing(stages) => heard.stages = Some(stages),
            Report::Channels(channels) => heard.channels = Some(channels),
            Report::Invoices(invoices) => {
                heard.invoices.extend(invoices);
                heard.has_invoices_coming = false;
            }
            Report::Sent(hash) => {
                let started = account.under_way.remove(&hash).context("a payment has ended twice")?;
                account.waits.push((started, started.elapsed()));
                account.sent.insert(hash);
                let [payers, router, payees] = &mut account.balances_msat;
                *payers -= PAYMENT_SAT * 1000 + ROUTING_FEE_MSAT;
                *router += ROUTING_FEE_MSAT;
                *payees += PAYMENT_SAT * 1000;
            }
            Report::Failed(hash) => account.failed += usize::from(account.under_way.remove(&hash).is_some()),
            Report::Held => heard.holds_a_payment = true,
            Report::Claimed(hash) => drop(account.claimed.insert(hash)),
            Report::Closed(reason) => match &mut self.closes {
                Some(closes) => closes.push(reason),
                None => bail!("a channel has closed: {reason}. Before that: {:#?}", self.dropped),
            },
            Report::Ready(short_id) => {
                let payer = self.peers.iter_mut().find(|peer| peer.process.life() == life);
                payer.context("only a peer reports its channels")?.short_ids.push(short_id);
            }
            Report::Dropped(reason) => self.dropped.push(reason),
            Report::Lied => self.lies += 1,
            Report::Fenced => heard.is_fenced = true,
            Report::Gone if is_needed => bail!("a node has stopped, while the check waited for {awaited}"),
            Report::Gone => heard.is_gone = true,
        }
        Ok(())
    }
}
