//! The HTLCs that the fee wallet may have to pay for, on an open channel or a closed one, and what they cost.

use std::cmp::Reverse;

use bitcoin::OutPoint;
use channel::{Direction, Htlc, PaymentHash, added};
use policy::{HtlcBatch, Prices};
use quorum::{Channel, HashPrefix, prefix};
use rustc_hash::FxHashSet;

use crate::resolver::budget::{DELAYED_INPUT_WEIGHT, OVERHEAD_WEIGHT, WHOLE};
use crate::resolver::case::{Case, Fate};
use crate::tracker::deadlines::{ABANDONED, PROMPT, last_block};
use crate::tracker::identify::{Kind, Role};
use crate::tracker::index::slots;

const _: () = assert!(OVERHEAD_WEIGHT.to_wu() == Prices::OVERHEAD_WU && WHOLE == Prices::WORTHWHILE_PERCENT);

/// An HTLC that nothing can resolve counts for this long after its expiry, by when its payer has had its refund.
const BLOCKS_TO_LAPSE: u32 = 144;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Obligation {
    pub sat: u64,
    pub expiry: u32,
    /// The last before its payer can take a refund.
    pub last_block: u32,
    pub title: Title,
    pub hash: HashPrefix,
    /// A block has come that could have had our timeout of it, so the peer may be pinning that.
    pub is_overdue: bool,
    /// Its output, once our commitment has confirmed.
    pub vout: Option<u32>,
}

/// Whose money an HTLC is, should the peer fall silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Title {
    Offered,
    /// Received, and we hold its preimage.
    Earned,
    /// Received, and still the payer's. The offered HTLC that pays it onward stands for it.
    Unearned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Close {
    /// Our commitment has so many HTLC outputs, and pays this much itself. The peer can still fill the free slots.
    Unconfirmed {
        outputs: usize,
        own_fee_sat: u64,
        free_slots: usize,
    },
    Confirmed,
}

/// Those of one channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Obligations {
    pub close: Close,
    /// Batch by batch, with the largest of each first.
    pub htlcs: Vec<Obligation>,
}

impl Obligation {
    pub fn batch(&self) -> HtlcBatch {
        let direction = if self.title == Title::Offered { Direction::Offered } else { Direction::Received };
        HtlcBatch::of(direction, self.expiry, self.sat)
    }

    pub fn is_ours(&self) -> bool {
        self.title != Title::Unearned
    }
}

/// The peer chooses when its HTLCs expire, but nodes forward none that lasts over two weeks.
pub(crate) fn last_use_of_received(expiry: u32, closed: u32) -> u32 {
    expiry.min(closed.saturating_add(ABANDONED))
}

impl Title {
    fn counted_expiry(self, expiry: u32, closed: u32) -> u32 {
        if self == Self::Offered { expiry } else { last_use_of_received(expiry, closed) }
    }

    fn of(direction: Direction, is_earned: bool) -> Self {
        match direction {
            Direction::Offered => Self::Offered,
            Direction::Received if is_earned => Self::Earned,
            Direction::Received => Self::Unearned,
        }
    }
}

fn has_lapsed(expiry: u32, height: u32) -> bool {
    height.saturating_sub(expiry) > BLOCKS_TO_LAPSE
}

fn known_hashes(record: &Channel) -> FxHashSet<PaymentHash> {
    record.preimages().map(|preimage| preimage.hash()).collect()
}

impl Obligations {
    pub fn new(close: Close, mut htlcs: Vec<Obligation>) -> Self {
        htlcs.sort_by_key(|htlc| (htlc.batch(), Reverse(htlc.sat)));
        Self { close, htlcs }
    }

    /// Of a channel whose funding is unspent. The `late` HTLCs came after their preimage, and call for no close.
    pub fn of_unspent(record: &Channel, late: &[Htlc]) -> Self {
        // We may have signed an HTLC that our own commitment does not have yet.
        let (mut listed, mut outputs) = (Vec::new(), 0);
        for commitment in record.states().flat_map(|state| record.unrevoked_commitments(state)) {
            listed.extend(added(&listed, &commitment.htlcs));
            outputs = outputs.max(commitment.htlcs.len());
        }
        let ours = record.current().and_then(|state| state.holder.as_ref());
        let own_fee_sat = ours.map_or(0, |ours| ours.commitment.fee_sat);
        let known = known_hashes(record);
        let htlcs = listed.iter().map(|htlc| Obligation {
            sat: htlc.amount_sat(),
            expiry: htlc.cltv_expiry,
            last_block: last_block(record, htlc.direction, htlc.payment_hash, htlc.cltv_expiry),
            title: Title::of(htlc.direction, known.contains(&htlc.payment_hash) && !late.contains(htlc)),
            hash: prefix(&htlc.payment_hash),
            is_overdue: false,
            vout: None,
        });
        let offered = listed.iter().filter(|htlc| htlc.direction == Direction::Offered).count();
        let free_slots =
            if record.frozen().is_some() { 0 } else { (offered + slots(record)).saturating_sub(outputs) };
        Self::new(Close::Unconfirmed { outputs, own_fee_sat, free_slots }, htlcs.collect())
    }

    /// Of a frozen channel, which no block may ever end if it lacks its funding or is not worth closing at these `prices`.
    pub fn of_frozen(record: &Channel, late: &[Htlc], height: u32, is_funded: bool, prices: Prices) -> Self {
        let closed = record.seal.as_ref().map_or(u32::MAX, |seal| seal.intent.height());
        let mut all = Self::of_unspent(record, late);
        if !is_funded || all.worthwhile(prices).next().is_none() {
            all.htlcs.retain(|htlc| !has_lapsed(htlc.title.counted_expiry(htlc.expiry, closed), height));
        }
        all
    }

    /// Of a close that has confirmed. Until it has been read, it is taken for ours.
    pub fn of_case(record: &Channel, case: &Case, height: u32, prices: Prices) -> Self {
        let Some(closure) = &case.closure else {
            return Self { close: Close::Confirmed, ..Self::of_unspent(record, &[]) };
        };
        let known = known_hashes(record);
        let is_ours = matches!(closure.kind, Kind::Holder(_));
        let htlcs = closure.outputs.iter().filter(|_| !case.resolved).filter_map(|output| {
            let (Role::Htlc(htlc), sat) = (output.role, output.value.to_sat()) else { return None };
            let title = Title::of(htlc.direction, known.contains(&htlc.payment_hash));
            let expiry = title.counted_expiry(htlc.cltv_expiry, case.spend.height);
            let is_live = match title {
                // On their commitment an HTLC pays for its own claim. An offered one still stands for the incoming one.
                Title::Earned | Title::Unearned if !is_ours => false,
                Title::Unearned => height < expiry,
                Title::Offered | Title::Earned => {
                    prices.is_worth_claiming(sat) || !has_lapsed(expiry, height)
                }
            };
            let fate = case.fates.get(&OutPoint::new(case.spend.txid, output.vout));
            let is_overdue = is_ours && title == Title::Offered && height > expiry.max(case.spend.height);
            let obligation = Obligation {
                sat,
                expiry,
                last_block: last_block(record, htlc.direction, htlc.payment_hash, expiry),
                title,
                hash: prefix(&htlc.payment_hash),
                is_overdue,
                vout: is_ours.then_some(output.vout),
            };
            // One that the peer has taken stands for the incoming one until the preimage is saved.
            let hash = &htlc.payment_hash;
            let is_unsaved = title == Title::Offered && case.revealed.contains(hash) && !known.contains(hash);
            let has_ended =
                matches!(fate, Some(Fate::Spent(spend)) if !is_unsaved || height > spend.height + PROMPT);
            (is_live && !has_ended).then_some(obligation)
        });
        Self::new(Close::Confirmed, htlcs.collect())
    }

    pub fn may_become_ours(&self, height: u32) -> bool {
        let may_be_forwarded = |htlc: &Obligation| last_use_of_received(htlc.expiry, height) == htlc.expiry;
        self.htlcs
            .iter()
            .any(|htlc| !has_lapsed(htlc.expiry, height) && (htlc.is_ours() || may_be_forwarded(htlc)))
    }

    pub fn have_lapsed(&self, height: u32) -> bool {
        self.htlcs.iter().all(|htlc| has_lapsed(htlc.expiry, height))
    }

    pub fn close_sat(&self, prices: Prices) -> u64 {
        match self.close {
            Close::Unconfirmed { outputs, own_fee_sat, .. } => {
                prices.close_sat(outputs).saturating_sub(own_fee_sat)
            }
            Close::Confirmed => 0,
        }
    }

    /// What the close and the claims on these of its HTLCs take from the wallet. Nothing, if there are none.
    pub fn cost_sat<'a>(&self, prices: Prices, htlcs: impl Iterator<Item = &'a Obligation>) -> u64 {
        let mut htlcs = htlcs.map(|htlc| (htlc.batch(), htlc.sat)).peekable();
        if htlcs.peek().is_none() {
            return 0;
        }
        self.close_sat(prices) + prices.claims_sat(htlcs)
    }

    pub fn free_slots(&self) -> usize {
        if let Close::Unconfirmed { free_slots, .. } = self.close { free_slots } else { 0 }
    }

    /// Of the close with its free slots filled, and a claim on every HTLC.
    pub fn size_vb(&self) -> u64 {
        let unit = Prices::at_sat_vb(1);
        let close_vb = match self.close {
            Close::Unconfirmed { outputs, free_slots, .. } => unit.close_sat(outputs + free_slots),
            Close::Confirmed => 0,
        };
        close_vb + unit.claims_sat(self.htlcs.iter().map(|htlc| (htlc.batch(), u64::MAX)))
    }

    pub fn last_blocks(&self) -> impl Iterator<Item = u32> {
        self.htlcs.iter().filter(|htlc| htlc.is_ours()).map(|htlc| htlc.last_block)
    }

    pub fn has_earned(&self) -> bool {
        self.htlcs.iter().any(|htlc| htlc.title == Title::Earned)
    }

    /// What is worth claiming at one rate, priced at another. With none of ours, the close that a preimage would call for.
    pub fn defence_sat(&self, chosen_at: Prices, prices: Prices) -> u64 {
        let unearned =
            self.htlcs.iter().filter(|htlc| !htlc.is_ours() && chosen_at.is_worth_claiming(htlc.sat));
        if self.gains(chosen_at, self.worthwhile(chosen_at)) {
            self.cost_sat(prices, self.worthwhile(chosen_at))
        } else if self.gains(chosen_at, unearned) {
            self.close_sat(prices)
        } else {
            0
        }
    }

    /// Whether anything is left of these HTLCs once they are swept.
    fn gains<'a>(&self, prices: Prices, htlcs: impl Iterator<Item = &'a Obligation> + Clone) -> bool {
        let sweep_sat = prices.fee_sat(DELAYED_INPUT_WEIGHT.to_wu() * htlcs.clone().count() as u64);
        value_sat(htlcs.clone()) > self.cost_sat(prices, htlcs) + sweep_sat
    }

    /// What ours cost, as admission counts it. Nobody admitted the peer's outputs, so those add no more than ours could
    /// ever repay, which is also the most that is reserved for them.
    pub fn admitted_cost_sat(&self, prices: Prices) -> u64 {
        let ours = self.htlcs.iter().filter(|htlc| htlc.is_ours());
        let offered = ours.clone().filter(|htlc| htlc.title == Title::Offered);
        let for_offered_sat = prices.close_sat(offered.clone().count())
            + prices.claims_sat(offered.map(|htlc| (htlc.batch(), htlc.sat)));
        self.cost_sat(prices, ours.clone()).min(for_offered_sat + value_sat(ours))
    }

    /// Ours that bring more than they cost, in a batch that does too, on a channel that does too.
    pub fn worthwhile(&self, prices: Prices) -> impl Iterator<Item = &Obligation> + Clone {
        let counts = move |htlc: &&Obligation| htlc.is_ours() && prices.is_worth_claiming(htlc.sat);
        let batches = self.htlcs.chunk_by(|one, next| one.batch() == next.batch());
        let batches = batches.map(move |batch| batch.iter().filter(counts)).filter(move |batch| {
            value_sat(batch.clone()) > prices.claims_sat(batch.clone().map(|htlc| (htlc.batch(), htlc.sat)))
        });
        let htlcs = batches.flatten();
        let cost_sat = self.cost_sat(prices, htlcs.clone());
        let gains = cost_sat > 0 && value_sat(htlcs.clone()) > cost_sat;
        htlcs.take_while(move |_| gains)
    }
}

pub(crate) fn value_sat<'a>(htlcs: impl Iterator<Item = &'a Obligation>) -> u64 {
    htlcs.map(|htlc| htlc.sat).sum()
}

/// The transactions that these HTLCs take, given batch by batch.
pub(crate) fn count_batches<'a>(htlcs: impl Iterator<Item = &'a Obligation>) -> u64 {
    let mut last = None;
    htlcs.filter(|htlc| last.replace(htlc.batch()) != last).count() as u64
}
