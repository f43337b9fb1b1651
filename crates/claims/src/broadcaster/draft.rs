//! Deciding what to send for a claim, given what the mempool holds and what another replica has sent.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint};
use signer::onchain::Payment;

use crate::broadcaster::orders::means;
use crate::broadcaster::pending::Entry;
use crate::broadcaster::shared::Latest;
use crate::broadcaster::state::{State, Watch};
use crate::broadcaster::survey::{Sighting, Standing};
use crate::plan::bidding::{Bid, Offer};
use crate::plan::market::{HIGHEST_BELIEVED, Market, fee_at, scaled};
use crate::resolver::budget::less;
use crate::resolver::claim::Claim;

/// One way to get a claim mined.
#[derive(Clone, Debug)]
pub(crate) struct Draft {
    /// The claim, or the same with their commitment for its parent.
    pub(super) priced: Arc<Claim>,
    /// Our anchor on their commitment, if the fee is to go through it.
    pub(super) their_anchor: Option<OutPoint>,
    pub(super) standing: Standing,
    /// Fixed before the majority round, so that the round follows whatever called for it.
    pub(super) bid: Bid,
    /// A rival has to be replaced.
    is_outbidding: bool,
    /// That of a transaction which has been sent before, and is to be sent as it is.
    pub(super) copy: Option<Payment>,
    /// What the claim paid when it was last in this mempool, if it has been evicted since.
    pub(super) evicted_fee: Option<Amount>,
    /// The claim cannot wait or has waited long, and the last block took less than it paid, so miners may lack it or hold a rival.
    pub(super) was_skipped: bool,
    /// The same, but it has left our mempool since.
    pub(super) was_skipped_and_dropped: bool,
    pub(super) watch: Watch,
}

/// It may be a cheat, and getting that mined is worth no more than a penalty's premium unless it has HTLCs of ours.
fn most_for_their_close(claim: &Claim, bid: Bid, market: &Market) -> Amount {
    if !claim.stake.contested.is_empty() || market.is_blind() {
        return Amount::MAX_MONEY;
    }
    // Signatures may come out shorter than was allowed for.
    let rate = scaled(bid.going_rate, 1990).max(scaled(bid.to_beat, 1100));
    less(fee_at(rate, claim.weight_with(1)), claim.parent.fee)
}

impl Draft {
    /// The cheaper of replacing what is there, and paying for their commitment.
    pub fn cheapest(entry: &Entry, bid: Bid, sighting: &Sighting, market: &Market, height: u32) -> Self {
        let replacing = Self {
            priced: entry.claim.clone(),
            their_anchor: None,
            standing: sighting.standing,
            bid,
            is_outbidding: sighting.is_contested(),
            copy: None,
            was_skipped: false,
            was_skipped_and_dropped: false,
            evicted_fee: None,
            watch: Watch { rate: bid.capped_rate(&entry.claim), height, probes: sighting.probes.clone() },
        };
        let Some(theirs) = sighting.theirs else { return replacing };
        let priced = Arc::new(Claim { parent: theirs.parent, ..Claim::clone(&entry.claim) });
        let anchored = Self {
            bid: Bid { limit: bid.limit.min(most_for_their_close(&priced, bid, market)), ..bid },
            priced,
            their_anchor: Some(theirs.anchor),
            standing: theirs.standing,
            is_outbidding: false,
            ..replacing.clone()
        };
        match replacing.offer(market, (1, Amount::MAX_MONEY), entry.refusals) {
            _ if entry.full_cluster == Some(theirs.anchor) => replacing,
            _ if entry.claim.is_only_a_child() => anchored,
            _ if sighting.prefers_child && anchored.full_price() <= bid.limit => anchored,
            Offer::Pay(fee) if fee.max(replacing.full_price()) < anchored.full_price() => replacing,
            _ => anchored,
        }
    }

    /// What a child has to pay for the bid, whatever the budget.
    fn full_price(&self) -> Amount {
        let whole = fee_at(self.bid.rate, self.priced.weight_with(1));
        whole.checked_sub(self.priced.parent.fee).unwrap_or(Amount::ZERO)
    }

    /// The same at an earlier bid and height.
    pub fn as_of(&self, bid: Bid, height: u32) -> Self {
        Self {
            bid,
            watch: Watch { rate: bid.capped_rate(&self.priced), height, ..self.watch.clone() },
            ..self.clone()
        }
    }

    /// For a part that has to replace our transaction on the whole, which may take more than the part brings.
    pub fn outbidding_our_own(self) -> Self {
        Self { standing: Standing { paid: None, ..self.standing }, is_outbidding: true, ..self }
    }

    /// After a reorg, what spent a split's pieces hangs on it. That is all ours, so its fees are no part of the budget.
    /// Nor is that of a larger split which has to give way to the one that claims wait for.
    pub fn with_means_for_descendants(mut self, sighting: &Sighting) -> Self {
        let gives_way = |weight| self.priced.is_rushed && weight > self.priced.weight;
        let own =
            sighting.spends.iter().filter(|spend| !gives_way(spend.weight)).map(|spend| spend.fee).sum();
        let unused = less(self.priced.most_from_change(), self.priced.own_means);
        let more = less(self.standing.conflicts, own).min(unused);
        if more > Amount::ZERO && !sighting.is_contested() {
            Arc::make_mut(&mut self.priced).own_means += more;
            self.bid.limit += more;
        }
        self
    }

    pub fn copying(self, payment: Payment) -> Self {
        Self { copy: Some(payment), ..self }
    }

    pub fn offer(&self, market: &Market, coins: (usize, Amount), refusals: u32) -> Offer {
        self.bid.offer(&self.priced, &self.standing, market, coins, refusals)
    }

    /// Whether a raise is better made with the coins at hand, which can pay `means`. A further one has to be paid for
    /// at the old rate, and that may pass the bid.
    pub fn would_overshoot(&self, market: &Market, (coins, means): (usize, Amount), refusals: u32) -> bool {
        let with_one_more = self.offer(market, (coins + 1, Amount::MAX_MONEY), refusals);
        self.standing.coins == Some(coins)
            && coins > 0
            && matches!(with_one_more, Offer::Pay(fee) if fee > self.bid.fee(&self.priced, coins + 1))
            && matches!(self.offer(market, (coins, means), refusals), Offer::Pay(_))
    }

    pub fn would_pay_with(&self, coins: usize, market: &Market, refusals: u32) -> bool {
        self.bid.would_pay(&self.priced, &self.standing, market, coins, refusals)
    }

    pub fn needs_coins(&self, market: &Market, refusals: u32) -> bool {
        self.bid.needs_coins(&self.priced)
            || self.is_outbidding && self.priced.takes_coins() && !self.would_pay_with(0, market, refusals)
    }

    /// Whether anything would be sent, were there coins enough.
    pub fn would_pay(&self, entry: &Entry, market: &Market) -> bool {
        let coins = if self.needs_coins(market, entry.refusals) { entry.coins.len().max(1) } else { 0 };
        self.would_pay_with(coins, market, entry.refusals)
    }

    /// Whether replacing what is there costs more than the claim may pay even when all of its HTLCs are due.
    pub fn is_past_any_budget(&self, market: &Market) -> bool {
        let most =
            self.priced.limit(u32::MAX, self.bid.opening_rate, self.bid.going_rate).max(self.bid.limit);
        self.standing.conflicts + fee_at(market.increment, self.priced.weight_with(1)) > most
    }

    /// What the fee wallet would have to add because of a rival.
    pub fn rival_price(&self, market: &Market, refusals: u32) -> Option<Amount> {
        let has_rival = self.is_outbidding || self.their_anchor.is_some();
        match self.offer(market, (1, Amount::MAX_MONEY), refusals) {
            Offer::Pay(fee) if has_rival && self.needs_coins(market, refusals) => {
                fee.checked_sub(self.priced.own_means)
            }
            _ => None,
        }
    }

    /// As it would stand had `latest` reached our node. `None` if it has, or never could.
    pub fn behind(&self, latest: &Latest, market: &Market) -> Option<Self> {
        let (Payment { fee, coins }, claim) = (&latest.payment, &self.priced);
        let to_enter = self.standing.conflicts + fee_at(market.increment, claim.weight_with(coins.len()));
        // The sender may know of a higher rate than we do, or have borrowed from the channel's other claims.
        let most_believed = self.bid.limit.max(claim.limit(u32::MAX, HIGHEST_BELIEVED, FeeRate::ZERO));
        let is_on_its_way = !latest.has_arrived
            && latest.their_anchor == self.their_anchor
            && *fee <= most_believed.min(means(claim, coins))
            && (self.standing.conflicts == Amount::ZERO || *fee >= to_enter);
        let standing = Standing {
            paid: Some(*fee),
            conflicts: *fee,
            has_rival: false,
            needs_announcing: false,
            coins: Some(coins.len()),
            ..self.standing
        };
        is_on_its_way.then(|| Self { standing, ..self.clone() })
    }

    /// The state of a claim for which nothing more is sent.
    pub fn into_rest(self) -> State {
        if self.standing.paid.is_some() { State::InMempool(self.watch) } else { State::Blocked(self.watch) }
    }
}
