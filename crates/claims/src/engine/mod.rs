//! What joins the tracker, the resolver and the broadcaster.

mod prospect;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::ScriptBuf;
use channel::ChannelName;
use consensus::Notice;
use quorum::{Channel, Time};
use signer::Signer;

use self::status::Reporter;
use crate::broadcaster::attempts::{Attempts, Cleared};
use crate::broadcaster::listing::Listings;
use crate::broadcaster::peers::{Heartbeat, Peers};
use crate::broadcaster::pending::Pending;
use crate::chronicle::{Chronicle, Milestone};
use crate::plan::market::{Gauge, Market};
use crate::resolver::case::Vetting;
use crate::resolver::forecast::Forecast;
use crate::resolver::outlay::Outlays;
use crate::resolver::wallet::Wallet;
use crate::task::{Finding, Work};
use crate::tracker::Tracker;
use crate::tracker::channels::Channels;
use crate::tracker::coin_hint::CoinHints;
use crate::tracker::strays::Strays;
use crate::{Command, Report, Task};

/// With the records that they replace, these fit a core's cache.
pub(crate) const RECORDS_READ_AHEAD: usize = 32;
/// Saving one costs nearly as much as saving all of a channel's, but updates wait for the whole of a command.
const PREIMAGES_PER_COMMAND: usize = 128;
/// A replica answers every look, however long it takes. But one that this process slept through is void after this.
const LOOK_KEEPS: Duration = Duration::from_secs(5);

/// Feed it events, call [`Engine::tick`], then carry out [`Engine::take_effects`].
pub struct Engine {
    pub(crate) now: Time,
    pub(crate) sweep_script: ScriptBuf,
    pub(crate) fee_script: ScriptBuf,
    pub(crate) channels: Channels,
    pub(crate) strays: Strays,
    pub(crate) tracker: Tracker,
    pub(crate) forecast: Forecast,
    pub(crate) gauge: Gauge,
    pub(crate) wallet: Wallet,
    pub(crate) coin_hints: CoinHints,
    pub(crate) outlays: Outlays,
    pub(crate) pending: Pending,
    pub(crate) attempts: Attempts,
    pub(crate) peers: Peers,
    pub(crate) chronicle: Chronicle,
    pub(crate) listings: Listings,
    /// The cluster is proven to have lost updates, so any commitment of ours may be revoked.
    pub(crate) is_cluster_behind: bool,
    /// A rescue makes no fee coins ready for closes from our side, and its history never grows.
    pub(crate) is_rescue: bool,
    /// Whether it takes the funding outputs of channels between our own nodes, as only a rescue may.
    pub(crate) sweeps_own_channels: bool,
    reporter: Reporter,
    /// By token, which is also the order in which they began.
    looks: BTreeMap<u64, Look>,
    next_token: u64,
    pub(crate) effects: Effects,
}

#[derive(Default)]
pub struct Effects {
    /// To be applied to the replica, in order.
    pub commands: Vec<Command>,
    pub tasks: Vec<Task>,
    /// For the log.
    pub milestones: Vec<(ChannelName, Milestone)>,
}

pub(crate) struct Look {
    id: ChannelName,
    began: Time,
    /// What its view will show about the channel's close. Nothing, if it began before that was seen.
    pub vetting: Vetting,
    /// The saved updates that the replica had written by then. They are flushed before a view comes.
    pub stored: u64,
    purpose: Purpose,
}

pub(crate) enum Purpose {
    Review {
        trusted_only: bool,
    },
    /// Only to learn whether three trusted replicas answer.
    Probe,
    Send(Box<Cleared>),
}

impl Engine {
    /// Then hand it every record that the replica holds.
    pub fn new(replica: u8, signer: &Signer, now: Time) -> Self {
        Self {
            now,
            sweep_script: signer.sweep_script().to_owned(),
            fee_script: signer.fee_script().to_owned(),
            channels: Channels::default(),
            strays: Strays::new(signer),
            tracker: Tracker::default(),
            forecast: Forecast::default(),
            gauge: Gauge::default(),
            wallet: Wallet::default(),
            coin_hints: CoinHints::default(),
            outlays: Outlays::default(),
            pending: Pending::default(),
            attempts: Attempts::default(),
            peers: Peers::new(replica, now),
            chronicle: Chronicle::default(),
            listings: Listings::default(),
            is_cluster_behind: false,
            is_rescue: false,
            sweeps_own_channels: false,
            reporter: Reporter::default(),
            looks: BTreeMap::new(),
            next_token: 0,
            effects: Effects::default(),
        }
    }

    /// For a replica that the others have outvoted, so that its claims are weighed with the output they will have.
    pub fn follow_sweep_address(&mut self, signer: &Signer) {
        signer.sweep_script().clone_into(&mut self.sweep_script);
    }

    /// Takes the replica's newest record of a channel. Earlier ones may be skipped.
    pub fn changed(&mut self, record: Arc<Channel>) {
        let (id, stored) = (record.id, record.saved_count());
        let record = self.channels.missed.add_to(record);
        self.take_record(record);
        self.channels.index.set_stored(id, stored);
    }

    /// The same for many records, which costs less than taking each alone.
    pub fn changed_all(&mut self, records: &[Arc<Channel>]) {
        for some in records.chunks(RECORDS_READ_AHEAD) {
            let held = some.iter().filter_map(|record| self.channels.index.get(record.id));
            quorum::read_ahead(some.iter().chain(held).map(Arc::as_ref));
            some.iter().for_each(|record| self.changed(record.clone()));
        }
    }

    pub fn notice(&mut self, now: Time, notice: Notice) {
        self.now = now;
        match notice {
            Notice::Looked { token, view, is_flushed, .. } => {
                if let Some(look) = self.looks.remove(&token) {
                    let stored = if is_flushed { look.stored } else { 0 };
                    self.looked(Look { stored, ..look }, view);
                }
            }
            Notice::Missed(view) => self.take_missed(view),
            Notice::MissedHtlcs { id, htlcs } => self.take_missed_htlcs(id, htlcs),
            Notice::ClusterBehind => {
                self.is_cluster_behind = true;
                let frozen = self
                    .channels
                    .index
                    .records_from(ChannelName::MIN)
                    .filter(|record| record.frozen().is_some());
                Vec::from_iter(frozen.map(|record| record.id)).into_iter().for_each(|id| self.refresh(id));
            }
            Notice::Asked(asker, question) => self.listings.ask(asker, question),
            Notice::AddedNode(node) => self.strays.watch_for(node),
            Notice::ProofWaitOver => self.end_proof_wait(),
            Notice::LateHtlcs { id, htlcs } => self.set_late_htlcs(id, htlcs),
            Notice::Saving(is_saving) => self.set_saving(is_saving),
            Notice::Gossip { from, bytes } => self.hear(from, &bytes),
        }
    }

    pub fn finished(&mut self, now: Time, report: Report) {
        self.now = now;
        match report.0 {
            Finding::Followed(step) => self.followed(*step),
            Finding::ClosesRead((closes, blocks)) => self.closes_read(closes, blocks),
            Finding::PastRatesRead(blocks) => self.past_rates_read(blocks),
            Finding::FoundEmptyBlocks { era, heights } => self.found_empty_blocks(era, heights),
            Finding::PreimagesSearched(blocks) => self.preimages_searched(blocks),
            Finding::FeesRead(asked, fees) => self.fees_read(asked, fees),
            Finding::WalletScanned { era, coins } => self.wallet_scanned(era, coins),
            Finding::HintChecked { era, hint, coins } => self.hint_checked(era, hint, coins),
            Finding::CoinsChecked(coins, taken) => self.coins_checked(coins, taken),
            Finding::FoundLeaving(coins) => self.found_leaving(coins),
            Finding::Checked(checkup) => self.checked(checkup),
            Finding::LookedUp { era, tip, batch, answers } => self.looked_up(era, tip, batch, answers),
            Finding::Identified(priority, closures) => self.identified(priority, closures),
            Finding::Surveyed(priority, claims, standings) => self.surveyed(priority, claims, standings),
            Finding::Probed(changes) => self.mempool_probed(changes),
            Finding::SpendersRead(readings) => self.spenders_read(readings),
            Finding::FoundCloses(closes) => self.found_closes(closes),
            Finding::Sent(priority, orders, verdicts) => self.sent(priority, orders, verdicts),
        }
    }

    /// If only recurring work is left, no tick is needed until then, unless an event or a record comes.
    pub fn idle_until(&self) -> Option<Time> {
        let is_idle = self.pending.is_empty()
            && self.looks.is_empty()
            && self.channels.cases.is_empty()
            && self.channels.knows_every_close()
            && !self.channels.index.has_changed()
            && self.wallet.is_ready()
            && self.listings.is_idle();
        let tracker = self.tracker.idle_until(self.now).filter(|_| is_idle)?;
        Some(tracker.min(self.peers.next_beat()).min(self.forecast.next_step))
    }

    /// To be called after each batch of events, and at least every 20 ms unless it is [idle](Engine::idle_until).
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        let has_news = self.gauge.read_node(self.tracker.market(now));
        let (chain, chain_changed) = self.tracker.take_view(now);
        if self.peers.take_beat(now, has_news || chain_changed) {
            let sending = self.attempts.take_sending();
            self.command(Command::Beat(Heartbeat {
                height: self.tracker.height(),
                able: self.is_able_to_send(),
                has_wallet: self.wallet.is_usable(),
                quote: if self.tracker.has_say_on_fees(now) { self.gauge.quote } else { Default::default() },
                sending,
                punishing: self.attempts.plan().is_punishing,
                chain,
            }));
        }
        let woke = self.peers.awake_since();
        while let Some(late) = self.looks.first_entry().filter(|look| woke >= look.get().began + LOOK_KEEPS) {
            let look = late.remove();
            self.looked(look, None);
        }
        self.track();
        self.start_preimage_watch();
        self.start_finding_closes();
        if let Some(market) = self.market().filter(|_| self.peers.is_settled(now)) {
            self.start_reviews();
            self.advance_forecast(&market);
            self.follow_market(market);
            if self.gauge.is_settled(now, &market, self.pending.has_undone_penalties()) {
                self.advance_attempts(&market);
            }
        }
        self.report_cover();
        self.report();
        self.answer_askers();
    }

    pub fn take_effects(&mut self) -> Effects {
        // They go first, since no channel may be pruned, nor the node told, before they are kept.
        let shown = std::mem::take(&mut self.channels.unsaved_preimages);
        let learning = shown.chunks(PREIMAGES_PER_COMMAND).map(|some| Command::LearnPreimages(some.to_vec()));
        let claimed = std::mem::take(&mut self.channels.unsaved_claims);
        let keeping = claimed.chunks(PREIMAGES_PER_COMMAND).map(|some| Command::KeepClaims(some.to_vec()));
        self.effects.commands.splice(..0, learning.chain(keeping));
        std::mem::take(&mut self.effects)
    }

    /// What bids rest on. `None` while nothing may be sent.
    pub(crate) fn market(&self) -> Option<Market> {
        let quotes = self.peers.quotes(self.now).map(|(quote, height)| {
            if height < self.tracker.height() { self.gauge.superseded(quote) } else { quote }
        });
        let market =
            self.gauge.agreed(&self.tracker.market(self.now)?, quotes, self.peers.is_only_sender(self.now));
        Some(Market {
            awaits_blocks: market.last_block.is_none() && self.is_reading_past_rates(),
            clusters: self.tracker.siblings.clusters(),
            ..market
        })
    }

    pub(crate) fn command(&mut self, command: Command) {
        self.effects.commands.push(command);
    }

    pub(crate) fn start(&mut self, work: Work) {
        self.effects.tasks.push(Task(work));
    }

    pub(crate) fn look(&mut self, id: ChannelName, trusted_only: bool, purpose: Purpose) {
        let token = self.next_token;
        self.next_token += 1;
        let vetting = match (self.channels.cases.contains_key(&id), trusted_only) {
            (false, _) => Vetting::Own,
            (true, false) => Vetting::AnyMajority,
            (true, true) => Vetting::TrustedMajority,
        };
        let stored = self.channels.index.stored(id);
        // A peer that is able to send may never have heard of the channel.
        let is_left_to_us = matches!(&purpose, Purpose::Send(cleared) if cleared.have_all_had_a_turn);
        let has_able_peer = self.peers.has_able_peer(self.now) && !is_left_to_us;
        self.looks.insert(token, Look { id, began: self.now, vetting, stored, purpose });
        self.command(Command::Look { id, trusted_only, has_able_peer, token });
    }

    fn looked(&mut self, look: Look, view: Option<Arc<Channel>>) {
        if let Some(view) = &view {
            self.take_view(&look, view);
        }
        match look.purpose {
            Purpose::Review { trusted_only } => self.reviewed(look.id, view.as_deref(), trusted_only),
            Purpose::Probe => self.probed(view.is_some()),
            Purpose::Send(cleared) => self.cleared(*cleared, view.is_some()),
        }
    }
}
