//! The HTLCs that the fee wallet may have to pay for, on an open channel or a closed one, and what they cost.

use std::cmp::Reverse;

use channel::{Direction, Htlc, PaymentHash, added};
use policy::{HtlcBatch, Prices};
use quorum::Channel;
use rustc_hash::FxHashSet;

use crate::plan::budget::{OVERHEAD_WEIGHT, WHOLE};
use crate::plan::deadlines::{ABANDONED, RECEIVED_LEAD};

const _: () = assert!(OVERHEAD_WEIGHT.to_wu() == Prices::OVERHEAD_WU && WHOLE == Prices::WORTHWHILE_PERCENT);

/// An HTLC that nothing can resolve counts for this long after its expiry, by when its payer has had its refund.
const BLOCKS_TO_LAPSE: u32 = 144;
/// A balance with no longer a delay is back before a distant HTLC needs its fees.
pub(crate) const LONGEST_LOAN: u32 = 144;
const DISTANT_BLOCKS: u32 = LONGEST_LOAN + RECEIVED_LEAD;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Obligation {
    pub sat: u64,
    pub expiry: u32,
    pub title: Title,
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
    /// Our commitment has so many HTLC outputs, and pays this much itself.
    Unconfirmed {
        outputs: usize,
        own_fee_sat: u64,
    },
    Confirmed,
}

/// Those of one channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Obligations {
    pub close: Close,
    /// Batch by batch, with the largest of each first.
    pub htlcs: Vec<Obligation>,
    /// It may have claims, and none of its HTLCs can end off chain any more.
    pub is_closing: bool,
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

impl Title {
    pub fn of(direction: Direction, is_earned: bool) -> Self {
        match direction {
            Direction::Offered => Self::Offered,
            Direction::Received if is_earned => Self::Earned,
            Direction::Received => Self::Unearned,
        }
    }
}

pub(crate) fn has_lapsed(expiry: u32, height: u32) -> bool {
    height.saturating_sub(expiry) > BLOCKS_TO_LAPSE
}

pub(crate) fn known_hashes(record: &Channel) -> FxHashSet<PaymentHash> {
    record.preimages().map(|preimage| preimage.hash()).collect()
}

impl Obligations {
    pub fn new(close: Close, mut htlcs: Vec<Obligation>) -> Self {
        htlcs.sort_by_key(|htlc| (htlc.batch(), Reverse(htlc.sat)));
        Self { close, htlcs, is_closing: false }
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
            title: Title::of(htlc.direction, known.contains(&htlc.payment_hash) && !late.contains(htlc)),
            vout: None,
        });
        Self::new(Close::Unconfirmed { outputs, own_fee_sat }, htlcs.collect())
    }

    /// Of a frozen channel that lacks its funding, which no block may ever end.
    pub fn of_unfunded(record: &Channel, late: &[Htlc], height: u32) -> Self {
        // The peer chooses when its HTLCs expire, but nodes forward none that lasts over two weeks.
        let latest =
            record.seal.as_ref().map_or(u32::MAX, |seal| seal.intent.height().saturating_add(ABANDONED));
        let mut all = Self::of_unspent(record, late);
        all.htlcs.retain(|htlc| {
            !has_lapsed(
                if htlc.title == Title::Offered { htlc.expiry } else { htlc.expiry.min(latest) },
                height,
            )
        });
        all
    }

    /// Its HTLCs have over a day in which to end off chain, and the wallet has as long to be refilled.
    pub fn is_distant(&self, height: u32) -> bool {
        !self.is_closing && self.htlcs.iter().all(|htlc| htlc.expiry.saturating_sub(height) > DISTANT_BLOCKS)
    }

    pub fn have_lapsed(&self, height: u32) -> bool {
        self.htlcs.iter().all(|htlc| has_lapsed(htlc.expiry, height))
    }

    pub fn close_sat(&self, prices: Prices) -> u64 {
        match self.close {
            Close::Unconfirmed { outputs, own_fee_sat } => {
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
