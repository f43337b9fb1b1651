//! Following the chain: its blocks, and what they mean for each channel.
//!
//! How far the node is believed rests on three states: its `Contact`, its `Fitness`, and the `Verdict` of
//! the other replicas. Claims need only contact, so that no doubt holds up a penalty.

pub(crate) mod agreement;
mod alarms;
mod blocks;
pub(crate) mod channels;
pub(crate) mod coin_hint;
pub(crate) mod deadlines;
pub(crate) mod empty_blocks;
pub(crate) mod expiries;
pub(crate) mod fitness;
pub(crate) mod follow;
mod follower;
mod funding;
pub(crate) mod identify;
pub(crate) mod index;
pub(crate) mod look_ups;
pub(crate) mod parts;
pub(crate) mod past;
pub(crate) mod past_rates;
pub(crate) mod preimage_search;
pub(crate) mod recent;
mod refunds;
mod replay;
mod reviews;
pub(crate) mod siblings;
pub(crate) mod story;
pub(crate) mod strays;
mod unread;

use std::time::Duration;

use bitcoin::OutPoint;
use channel::ChannelName;
use quorum::Time;

use self::agreement::{Agreement, ChainView, Verdict};
use self::expiries::{Expiries, GRACE};
use self::fitness::{Checker, Fitness};
use self::follower::Follower;
use self::funding::Fundings;
use self::index::Arrival;
use self::look_ups::{Lane, LookUps};
use self::past_rates::PastRates;
use self::recent::Recent;
use self::refunds::Refunds;
use self::reviews::Reviews;
use crate::engine::Engine;
use crate::plan::market::Market;
use crate::plan::promise::EmptyBlocks;

#[derive(Default)]
pub(crate) struct Tracker {
    pub siblings: siblings::Siblings,
    pub empty_blocks: EmptyBlocks,
    follower: Follower,
    checker: Checker,
    agreement: Agreement,
    look_ups: LookUps,
    fundings: Fundings,
    expiries: Expiries,
    past_rates: PastRates,
    preimage_search: preimage_search::PreimageSearch,
    recent: Recent,
    refunds: Refunds,
    reviews: Reviews,
    /// The first tick.
    started: Option<Time>,
    /// What the last heartbeat said.
    told: ChainView,
}

impl Tracker {
    /// Of the last block that has been read.
    pub fn height(&self) -> u32 {
        self.follower.tip.map_or(0, |tip| tip.height)
    }

    /// The same for an operator, who must not be given a height from a false chain.
    pub fn shown_height(&self, now: Time) -> Option<u32> {
        let is_false =
            matches!(self.agreement.dispute(now), Some(Verdict::Ahead { .. } | Verdict::OtherChain));
        self.follower.tip.filter(|_| !is_false).map(|tip| tip.height)
    }

    /// The height that deadlines may be counted from.
    pub fn believed_height(&self, now: Time) -> Option<u32> {
        self.level_height(now).filter(|_| self.checker.fitness == Fitness::Fit && self.is_agreed())
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.follower.is_reachable(now)
    }

    /// The next poll, if nothing else is to be done.
    pub fn idle_until(&self, now: Time) -> Option<Time> {
        let is_idle = self.believed_height(now).is_some()
            && !self.told.is_new
            && self.reviews.is_idle()
            && self.expiries.is_idle();
        is_idle.then(|| self.follower.next_idle_poll())
    }

    /// How long the node takes over its simplest call.
    pub fn node_delay(&self) -> Duration {
        self.follower.delay
    }

    /// Whether the node answers, and nothing is known against it.
    pub fn is_ready(&self, now: Time) -> bool {
        self.is_reachable(now)
            && self.checker.fitness == Fitness::Fit
            && self.agreement.dispute(now).is_none()
    }

    /// Whether the others should wait for this replica's turn to send.
    pub fn takes_turns(&self, now: Time) -> bool {
        self.is_reachable(now) && (self.unfitness(now).is_none() || !self.agreement.has_peer_with_a_say(now))
    }

    /// Whether the others should count this replica's last reading of the market.
    pub fn has_say_on_fees(&self, now: Time) -> bool {
        self.level_height(now).is_some() && self.takes_turns(now)
    }

    /// `None` while nothing may be sent.
    pub fn market(&self, now: Time) -> Option<Market> {
        self.follower.market_for_bids(now)
    }

    pub fn do_look_ups_fail(&self) -> bool {
        self.look_ups.failure.is_some()
    }

    pub fn is_looking_up_suspects(&self) -> bool {
        self.look_ups.has_suspects()
    }

    /// As [`Tracker::ask`], for an output that a penalty may be waiting for.
    pub fn ask_first(&mut self, outpoint: OutPoint, channel: ChannelName) {
        self.look_ups.ask(Lane::Suspect, (outpoint, Some(channel)));
    }

    pub fn ask_last(&mut self, outpoint: OutPoint, channel: ChannelName) {
        self.look_ups.ask(Lane::Routine, (outpoint, Some(channel)));
    }

    /// Has the node asked what spent an output of a channel, or else of the fee wallet.
    pub fn ask(&mut self, outpoint: OutPoint, channel: Option<ChannelName>) {
        self.look_ups.ask(Lane::Urgent, (outpoint, channel));
    }

    pub fn hear(&mut self, now: Time, from: u8, view: ChainView) {
        self.agreement.hear(now, from, view);
    }

    /// What to tell the others, and whether it has changed since the last call.
    pub fn take_view(&mut self, now: Time) -> (ChainView, bool) {
        let own = self.follower.level_tip(now).filter(|_| self.checker.fitness == Fitness::Fit);
        let mut view = self.agreement.view(now, own);
        view.is_new = self.started.is_none_or(|started| now < started + GRACE);
        (view, std::mem::replace(&mut self.told, view) != view)
    }

    fn arrival(&self, now: Time) -> Arrival {
        match (self.started, self.level_height(now)) {
            (None, _) => Arrival::BeforeStart,
            (_, None) => Arrival::OffChain,
            (_, Some(height)) => Arrival::AtHeight(self.agreement.mined_height(now, height)),
        }
    }

    fn level_height(&self, now: Time) -> Option<u32> {
        self.follower.level_tip(now).map(|tip| tip.height)
    }

    fn is_agreed(&self) -> bool {
        self.agreement.verdict == Verdict::Agreed
    }

    fn unfitness(&self, now: Time) -> Option<String> {
        match &self.checker.fitness {
            Fitness::Unfit { cause } => Some(cause.clone()),
            Fitness::Unchecked | Fitness::Fit => {
                self.agreement.dispute(now).map(|verdict| verdict.to_string())
            }
        }
    }
}

impl Engine {
    /// The tracker's part of a tick.
    pub(crate) fn track(&mut self) {
        self.tracker.started.get_or_insert(self.now);
        self.start_checkup();
        self.judge_chain();
        self.tend_expiries();
        self.tend_channels();
        self.tend_strays();
        self.report_refunds();
        // After the claims, since the first of them calls for a poll at once.
        self.follow();
        self.recheck_fundings();
        self.start_reading_recent_blocks();
        self.start_reading_past_rates();
        self.start_finding_empty_blocks();
        self.start_look_ups();
        self.start_reading_fees();
        self.start_preimage_search();
    }

    fn judge_chain(&mut self) {
        self.tracker.agreement.judge(self.now, self.peers.me, self.tracker.follower.level_tip(self.now));
    }
}
