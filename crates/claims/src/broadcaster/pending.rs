//! The claims that have not confirmed, and what this replica knows of each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, FeeRate, OutPoint, Weight};
use channel::ChannelName;
use quorum::Time;
use signer::onchain::FeeCoin;

use crate::broadcaster::orders::means;
use crate::broadcaster::state::{Progress, State};
use crate::plan::bidding::Bid;
use crate::plan::bids::Rank;
use crate::plan::grants::Grant;
use crate::plan::market::fee_at;
use crate::plan::price::{Miss, promised_reach};
use crate::resolver::claim::{Claim, Key, Parent, Slot};
use crate::tracker::deadlines::{AFTER_REORG, LEISURELY};
use crate::tracker::parts::Offers;

/// A new block also ends the wait.
const LONGEST_RETRY: Duration = Duration::from_secs(5);
/// For a penalty, and for any claim that has been evicted.
const LONGEST_URGENT_RETRY: Duration = Duration::from_millis(400);
/// For one that the node took, and that its mempool lacks.
const LONGEST_QUEUED: Duration = Duration::from_secs(3);

/// Two fifths of a fee coin. An operator need not be woken for less that is not worth its fee.
const NEGLIGIBLE: Amount = Amount::from_sat(100_000);

pub(crate) struct Entry {
    pub(super) claim: Arc<Claim>,
    /// Set by each plan.
    pub(super) bid: Option<Bid>,
    /// Set by each plan: the blocks by which it may pass its deadline, since so many were empty.
    pub(super) respite: u32,
    /// Set by each plan: its grant can get it mined, and there are coins for it once the more urgent ones have theirs.
    pub(super) funded: bool,
    pub(super) grant: Grant,
    /// Set by each plan, in its last chance: the further coins that it is to take.
    pub(super) dealt: Option<Vec<FeeCoin>>,
    /// Blocks have kept leaving it out although it paid enough.
    pub(super) seems_pinned: bool,
    /// What any replica last had it pay, which this one's mempool may not show yet.
    pub(super) offered: Amount,
    pub(super) progress: Progress,
    /// Set by each plan: another replica sends this claim, and this one only checks that it has.
    pub(super) is_deputy: bool,
    /// What it was last known to pay in the mempool.
    pub(super) paid: Option<Amount>,
    /// The transaction that pays that. It is only for the operator.
    pub(super) in_mempool: Option<quorum::Unconfirmed>,
    /// Its rate in a block that has been undone, until the mempool is asked.
    pub(super) rate_before_reorg: Option<FeeRate>,
    /// The fee coins that it holds, there or in an attempt.
    pub(super) coins: Vec<FeeCoin>,
    /// How many the mempool last showed it to have, whether or not the wallet knows them yet.
    pub(super) coins_seen: usize,
    /// The height of its first bid that a block could have taken and did not. Nothing resets it.
    pub(super) since: Option<u32>,
    /// The same, where nothing explained that.
    pub(super) skipped_since: Option<u32>,
    /// Its own, or that of the batch that it was then a part of.
    pub(super) miss: Option<Miss>,
    /// Replacements that the node found underpaid, in a row.
    pub(super) refusals: u32,
    /// What the last of them offered.
    pub(super) refused_fee: Amount,
    pub(super) trouble: Option<Trouble>,
    /// The first and the last time, in a row, that this replica's share was too small for it.
    pub(super) ran_short: Option<(Time, Time)>,
    /// A block has spent one of its outputs, or it rests on this replica's record alone. It raises no alarm.
    pub(super) is_provisional: bool,
    /// A commitment whose funding output the node did not know. A peer may never publish it.
    pub(super) spends_nothing: bool,
    /// What it paid in the mempool when the last block passed it over.
    fee_passed_over: Option<Amount>,
    /// A penalty that had been sent too shortly before that block to have reached its miner. Dividing it, as if it were
    /// pinned, would replace what the next block is about to take.
    pub(super) was_on_its_way: bool,
    /// The fee at which it is to be announced again, before the next block.
    pub(super) to_echo: Option<Amount>,
    /// Its highest rate since the last block, in a transaction that was evicted or that another replica sent.
    pub(super) rate_offered: Option<FeeRate>,
    /// Since when the node has taken it each time, and its mempool has lacked it just after.
    pub(super) queued_since: Option<Time>,
    /// The same has happened since it last got straight in.
    was_queued: bool,
    /// It has lost its place in the mempool since the last block.
    pub(super) was_evicted: bool,
    /// No rival has taken that place, so it is about to be sent again.
    pub(super) is_coming_back: bool,
    /// Its last attempt could not get it into the mempool.
    pub(super) was_blocked: bool,
    /// This replica has read the mempool for it, or has failed to.
    pub(super) was_tried: bool,
    /// It had been tried, and was worth its fee, when the last block came. Miners need not have seen it.
    pub(super) was_owed: bool,
    /// When it was last looked at, no number of coins would have got it past a rival.
    pub(super) is_outbid: bool,
    /// What a rival paid then.
    pub(super) rival_fee: Option<Amount>,
    /// What outbidding a rival, or paying for their commitment, would take from the fee wallet.
    pub(super) rival_price: Option<Amount>,
    /// Our anchor on a commitment of theirs whose mempool cluster had no room for a child, since the last block.
    pub(super) full_cluster: Option<OutPoint>,
    /// The node has refused it with a further coin, since the last block.
    pub(super) cannot_grow: bool,
}

/// Why a claim is not in the mempool at its bid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// This replica had too few. Another may have enough.
    NoCoins,
    Refused(String),
}

impl Trouble {
    /// A refusal is told at once. Any other failure may pass, or be part of an outage.
    pub fn of<T>(call: &Result<T, bitcoind::Error>) -> Option<Self> {
        call.as_ref().err().filter(|error| error.is_refusal()).map(|error| Self::Refused(error.to_string()))
    }
}

impl Entry {
    fn new(claim: Claim) -> Self {
        Self {
            spends_nothing: claim.is_unfunded,
            claim: Arc::new(claim),
            bid: None,
            respite: 0,
            funded: false,
            grant: Grant::default(),
            dealt: None,
            seems_pinned: false,
            offered: Amount::ZERO,
            progress: Progress::default(),
            is_deputy: false,
            paid: None,
            in_mempool: None,
            rate_before_reorg: None,
            coins: Vec::new(),
            coins_seen: 0,
            since: None,
            skipped_since: None,
            miss: None,
            refusals: 0,
            refused_fee: Amount::ZERO,
            trouble: None,
            ran_short: None,
            is_provisional: false,
            fee_passed_over: None,
            was_on_its_way: false,
            to_echo: None,
            rate_offered: None,
            queued_since: None,
            was_queued: false,
            was_evicted: false,
            is_coming_back: false,
            was_blocked: false,
            was_tried: false,
            was_owed: false,
            is_outbid: false,
            rival_fee: None,
            rival_price: None,
            full_cluster: None,
            cannot_grow: false,
        }
    }

    /// There is no hurry to spend what does not exist.
    pub fn deadline(&self, height: u32) -> u32 {
        if self.spends_nothing || self.claim.is_unfunded { height + LEISURELY } else { self.claim.deadline }
    }

    pub(super) fn last_in_time(&self, height: u32) -> u32 {
        self.deadline(height) + self.respite
    }

    pub(super) fn rank(&self, height: u32) -> Rank {
        Rank::of(&self.claim, self.last_in_time(height), height)
    }

    /// The highest at which they may have it. A commitment needs no child to offer its own.
    pub(super) fn rate_for_miners(&self) -> Option<FeeRate> {
        let Parent { fee, weight } = self.claim.parent;
        self.best_rate().max(self.rate_before_reorg).max(self.claim.is_commitment().then(|| fee / weight))
    }

    /// A small claim that waits for lower fees. It may wait for years, so it raises no alarm and holds nothing up.
    pub fn is_negligible(&self) -> bool {
        self.bid.is_some_and(|bid| bid.is_priced_out)
            && self.claim.key.channel.is_some()
            && self.claim.stake.value() < NEGLIGIBLE
    }

    /// A cheater's rival may as well confirm, since we take its output too.
    pub fn is_left_to_rival(&self) -> bool {
        self.claim.is_penalty && self.rival_fee.is_some() && self.claim.stake.contested.is_empty()
    }

    /// A penalty that is not known to be in the mempool may have a rival there.
    pub fn was_passed_over(&self) -> bool {
        (self.since.is_some() || self.miss.is_some())
            && (!self.claim.is_penalty || self.paid.is_some() || !self.claim.stake.contested.is_empty())
    }

    /// Ends an attempt that leaves nothing to do for now.
    pub fn rest(&mut self, state: State) {
        self.was_blocked = matches!(state, State::Blocked(_));
        self.progress.enter(state);
        (self.refusals, self.ran_short, self.queued_since) = (0, None, None);
    }

    /// No failure is final: only a block ends a claim.
    pub fn retry_later(&mut self, now: Time) {
        let is_urgent = self.claim.is_penalty || self.progress.is_disturbed;
        self.progress.retry_later(now, if is_urgent { LONGEST_URGENT_RETRY } else { LONGEST_RETRY });
    }

    /// It is on its way back from the network, or was evicted at once. The same bytes go again until the mempool has them.
    pub fn await_arrival(&mut self, now: Time) {
        self.was_queued = true;
        self.queued_since.get_or_insert(now);
        self.progress.retry_later(now, LONGEST_QUEUED);
    }

    /// A copy that gets straight in shows an eviction, and nodes do not announce the same bytes twice.
    pub fn note_arrival(&mut self, is_copy: bool) {
        if std::mem::take(&mut self.was_queued) && is_copy {
            self.to_echo = self.paid;
            self.progress.wake();
        }
    }

    pub fn retry_now(&mut self) {
        self.progress.end_pause();
        self.refusals = 0;
    }

    /// Whether miners could have taken it since the last block, but for a rival.
    pub fn was_offered(&self) -> bool {
        self.paid.is_some() || self.rate_offered.is_some()
    }

    pub(super) fn rate_paid(&self) -> Option<FeeRate> {
        let coins = if self.coins.is_empty() { self.coins_seen } else { self.coins.len() };
        Some((self.paid? + self.claim.parent.fee) / self.claim.weight_with(coins))
    }

    pub fn passed_over_at(&self) -> Option<(Amount, FeeRate)> {
        self.fee_passed_over.zip(self.miss.map(|miss| miss.rate))
    }

    pub fn set_bid(&mut self, bid: Bid) {
        if self.is_outbid && self.bid.is_some_and(|last| bid.rival_limit > last.rival_limit) {
            self.progress.wake();
        }
        self.bid = Some(bid);
    }

    /// The coins that it holds cannot pay even the going rate, so it has yet to make its bid.
    pub fn is_starved(&self) -> bool {
        let most = || means(&self.claim, &self.coins) + self.claim.parent.fee;
        let needed = |bid: Bid| fee_at(bid.going_rate, self.claim.weight_with(self.coins.len()));
        !self.coins.is_empty() && self.bid.is_some_and(|bid| most() < needed(bid))
    }

    pub(super) fn block_passed(&mut self, miss: Option<Miss>, was_just_sent: bool) {
        (self.miss, self.fee_passed_over) = (miss, miss.and(self.paid));
        self.was_on_its_way = self.claim.is_penalty && was_just_sent;
        // One that is not worth its fee has an alarm of its own.
        self.was_owed =
            self.was_tried && self.bid.is_some_and(|bid| !bid.is_priced_out) && !self.is_left_to_rival();
        (self.rate_offered, self.to_echo) = (None, None);
        self.progress.wake();
        (self.was_evicted, self.full_cluster, self.cannot_grow) = (false, None, false);
    }

    /// What the fee wallet has to add for this bid, if it is needed at all.
    pub fn fee_from_coins(&self, bid: Bid) -> Option<Amount> {
        let usual = || bid.needs_coins(&self.claim).then(|| bid.fee(&self.claim, 1));
        self.rival_price.or_else(usual)
    }

    /// Whether its last bid needs the fee wallet, and it holds no coin.
    pub fn lacks_coins(&self) -> bool {
        self.coins.is_empty() && self.bid.is_some_and(|bid| self.fee_from_coins(bid).is_some())
    }

    /// A commitment that is out alone, although its bid needs a child.
    pub fn awaits_its_coin(&self) -> bool {
        let Parent { fee, weight } = self.claim.parent;
        self.claim.is_commitment() && self.best_rate() <= Some(fee / weight) && self.lacks_coins()
    }

    pub fn set_funded(&mut self, funded: bool) {
        if funded && !self.funded && !self.progress.is_rejected() {
            self.progress.wake();
        }
        self.funded = funded;
    }

    /// A penalty that is this replica's to send, is not known to be out, and is not failing.
    pub fn is_punishing(&self) -> bool {
        self.claim.is_penalty && !self.is_deputy && self.progress.is_under_way()
    }
}

#[derive(Default)]
pub(crate) struct Pending {
    pub(super) entries: BTreeMap<Key, Entry>,
    /// Penalties on new outputs, until their first attempt is seen to have ended.
    untried: BTreeSet<Key>,
    /// The rates of the claims that each of the last blocks ended, the newest first. A reorg returns them at those.
    ended: [BTreeMap<Key, FeeRate>; AFTER_REORG as usize],
}

pub(super) fn keys_of(channel: Option<ChannelName>) -> RangeInclusive<Key> {
    Key { channel, slot: Slot::Commitment }..=Key { channel, slot: Slot::Split }
}

impl Pending {
    /// Makes `claims` the channel's only ones. Returns whether anything changed.
    pub fn set(&mut self, channel: Option<ChannelName>, claims: Vec<Claim>) -> bool {
        let mut old: BTreeMap<_, _> = self.entries.extract_if(keys_of(channel), |_, _| true).collect();
        // Regrouping outputs must not take their bid back to its start, or lower its end.
        let mut climbs = BTreeMap::new();
        for entry in old
            .values()
            .filter(|entry| entry.since.is_some() || entry.miss.is_some() || entry.rate_offered.is_some())
        {
            let reach = promised_reach(&entry.claim).max(entry.claim.inherited_reach);
            let climb = (
                [entry.since, entry.skipped_since].map(|height| height.map(Reverse)),
                entry.miss,
                entry.rate_offered,
                reach,
            );
            climbs.extend(entry.claim.outpoints.iter().map(|outpoint| (*outpoint, climb)));
        }
        let in_batches: BTreeSet<_> = old.values().flat_map(|entry| entry.claim.outpoints.clone()).collect();
        let mut changed = false;
        for mut claim in claims {
            let climb = claim.outpoints.iter().filter_map(|outpoint| climbs.get(outpoint)).max();
            let (since, miss, rate_offered, reach) =
                climb.copied().unwrap_or(([None; 2], None, None, FeeRate::ZERO));
            let [since, skipped_since] = since.map(|since| since.map(|Reverse(height)| height));
            let earlier = old.remove(&claim.key);
            let same = earlier.as_ref().filter(|entry| entry.claim.outpoints == claim.outpoints);
            if claim.is_penalty {
                claim.inherited_reach = same.map_or(reach, |entry| entry.claim.inherited_reach);
            }
            let is_regrouped =
                same.is_none() && claim.outpoints.iter().all(|output| in_batches.contains(output));
            if claim.is_penalty && claim.outpoints.iter().all(|output| !in_batches.contains(output)) {
                self.untried.insert(claim.key);
            }
            let entry = match earlier {
                Some(entry) if *entry.claim == claim => entry,
                Some(entry) if entry.claim.outpoints == claim.outpoints => {
                    changed = true;
                    let Entry { coins, coins_seen, paid, fee_passed_over, was_on_its_way, .. } = entry;
                    let new = Entry {
                        since,
                        skipped_since,
                        miss,
                        rate_offered,
                        was_owed: entry.was_owed,
                        ..Entry::new(claim)
                    };
                    Entry {
                        coins,
                        coins_seen,
                        paid,
                        in_mempool: entry.in_mempool,
                        fee_passed_over,
                        was_on_its_way,
                        rate_before_reorg: entry.rate_before_reorg,
                        ..new
                    }
                }
                earlier => {
                    changed = true;
                    let coins = earlier.map_or(Vec::new(), |entry| entry.coins);
                    let mut entry =
                        Entry { coins, since, skipped_since, miss, rate_offered, ..Entry::new(claim) };
                    entry.rate_before_reorg =
                        self.ended.iter_mut().find_map(|ended| ended.remove(&entry.claim.key));
                    // The many parts of a batch may be more than their sender has coins for.
                    entry.progress.is_disturbed = is_regrouped && entry.claim.takes_coins();
                    entry
                }
            };
            self.entries.insert(entry.claim.key, entry);
        }
        changed || !old.is_empty()
    }

    /// Keeps the rate of the claim on an output that a block has spent.
    pub fn note_mined(&mut self, id: ChannelName, outpoint: OutPoint) {
        let mut entries = self.entries.range(keys_of(Some(id)));
        if let Some((key, entry)) = entries.find(|(_, entry)| entry.claim.outpoints[0] == outpoint) {
            self.ended[0].extend(entry.rate_for_miners().map(|rate| (*key, rate)));
        }
    }

    pub fn age_ended(&mut self) {
        self.ended.rotate_right(1);
        self.ended[0].clear();
    }

    pub fn offers(&self) -> Offers {
        let offer = |entry: &Entry| Some((entry.claim.outpoints[0], entry.rate_for_miners()?));
        Offers(self.entries.values().filter_map(offer).collect())
    }

    /// Returns whether anything changed.
    pub fn mark_provisional(&mut self, id: ChannelName, is_provisional: impl Fn(&Claim) -> bool) -> bool {
        let mut changed = false;
        for entry in self.of_channel(id) {
            let now = is_provisional(&entry.claim);
            changed |= std::mem::replace(&mut entry.is_provisional, now) != now;
        }
        changed
    }

    pub fn has_untried_penalties(&mut self) -> bool {
        let is_untried = |entry: &Entry| entry.progress.is_under_way() && !entry.was_offered();
        while self.untried.first().is_some_and(|key| !self.entries.get(key).is_some_and(is_untried)) {
            self.untried.pop_first();
        }
        !self.untried.is_empty()
    }

    /// Whether a reorg has put one back that is yet to be tried. Its next block may be its third, and come at once.
    pub fn has_undone_penalties(&self) -> bool {
        self.untried
            .iter()
            .filter_map(|key| self.entries.get(key))
            .any(|entry| entry.rate_before_reorg.is_some())
    }

    /// Of the claims that miners could have taken since the last block.
    pub fn weight_offered(&self) -> Weight {
        self.entries
            .values()
            .filter(|entry| entry.was_offered())
            .map(|entry| entry.claim.usual_weight())
            .sum()
    }

    pub fn split(&self) -> Option<&Claim> {
        self.entries.get(&Key { channel: None, slot: Slot::Split }).map(|entry| &*entry.claim)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Leaves out those that may wait for ever, which must not hold up withdrawals from the fee wallet.
    pub fn count_owed(&self) -> usize {
        self.entries.values().filter(|entry| !entry.spends_nothing && !entry.is_negligible()).count()
    }

    pub fn has_only_negligible(&self, id: ChannelName) -> bool {
        let mut entries = self.entries.range(keys_of(Some(id))).peekable();
        entries.peek().is_some() && entries.all(|(_, entry)| entry.is_negligible())
    }

    pub(super) fn of_channel(&mut self, id: ChannelName) -> impl Iterator<Item = &mut Entry> {
        self.entries.range_mut(keys_of(Some(id))).map(|(_, entry)| entry)
    }

    /// All but the fee wallet's split, which loses nothing by being late.
    pub fn of_channels(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.iter().filter(|(key, _)| key.channel.is_some()).map(|(_, entry)| entry)
    }

    /// `None` if the claim has ended or changed since an attempt took it.
    pub fn current(&mut self, claim: &Arc<Claim>) -> Option<&mut Entry> {
        self.entries.get_mut(&claim.key).filter(|entry| Arc::ptr_eq(&entry.claim, claim))
    }
}
