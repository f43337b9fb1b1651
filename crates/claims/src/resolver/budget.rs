//! The one budget rule: a claim may pay in proportion to what we would lose without it, and to how soon.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Weight};
use channel::{ChannelState, Direction, Htlc};
use quorum::Channel;
use rustc_hash::FxHashSet;
use signer::onchain::HtlcClaim;

use crate::resolver::market::{HIGHEST_BELIEVED, fee_at};
use crate::resolver::reserve::close_cost;
use crate::tracker::deadlines::{PREIMAGE_MARGIN, PROMPT};

// The percentages of a contested output that may go on fees. The two stages of an HTLC share the whole.
const WHOLE: u64 = 90;
const FOR_COMMITMENT: u64 = 40;
const FOR_SECOND_STAGE: u64 = WHOLE - FOR_COMMITMENT;

/// An output that the counterparty can also take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contested {
    pub value: Amount,
    /// The height by which the claim must confirm, to be sure of it.
    pub due: u32,
}

/// How far a claim takes its contested outputs towards safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Each HTLC has yet to pay for a claim of its own.
    Commitment,
    /// HTLC transactions of our commitment, which may have drawn on the same HTLCs.
    Second,
    Only,
}

/// What of ours depends on a claim. The counterparty's own money is never part of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Stake {
    pub stage: Stage,
    /// What only we can take, and the part of it that may go on fees.
    pub balance: Amount,
    pub balance_share: Amount,
    pub contested: Vec<Contested>,
}

/// An output that only we can take is worth 1% in fees, or for a small one, up to half.
fn balance_share(value: Amount) -> Amount {
    const SMALL_SHARE: Amount = Amount::from_sat(100_000);
    (value / 100).max((value / 2).min(SMALL_SHARE))
}

/// Outputs share a transaction only with those of their own power of two, so that small ones are not claimed
/// out of a large one, and do not price it out. The largest come first.
pub(crate) fn size_class(value: Amount) -> u32 {
    /// From here on, each pays for its weight at 1,400 sat/vB or more.
    const LARGE: u64 = 1 << 18;
    value.to_sat().clamp(1, LARGE).leading_zeros()
}

/// What an HTLC of our commitment costs to claim at `rate`, or nothing if it is not worth that.
pub(crate) fn second_stage_cost(value: Amount, rate: FeeRate) -> Amount {
    let cost = fee_at(rate, HtlcClaim::MAX_WEIGHT);
    if cost <= value * WHOLE / 100 { cost } else { Amount::ZERO }
}

impl Stake {
    pub const NONE: Self = Self {
        stage: Stage::Only,
        balance: Amount::ZERO,
        balance_share: Amount::ZERO,
        contested: Vec::new(),
    };

    /// Our balance, and our HTLCs in whichever unrevoked commitment has them.
    pub fn of_channel(record: &Channel, state: &ChannelState) -> Self {
        let ours = state.holder.iter().map(|holder| &holder.commitment);
        let theirs = state.counterparty.iter().map(|version| &version.commitment);
        let unrevoked = theirs.filter(|commitment| record.revocation_fact(commitment.number).is_none());
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let due = |htlc: &Htlc| match htlc.direction {
            Direction::Offered => Some(htlc.cltv_expiry.saturating_add(PROMPT)),
            Direction::Received if known.contains(&htlc.payment_hash) => {
                Some(htlc.cltv_expiry.saturating_sub(PREIMAGE_MARGIN + PROMPT))
            }
            Direction::Received => None,
        };
        // An HTLC counts once however many commitments list it, but twins count each.
        let mut counts = BTreeMap::new();
        for commitment in ours.clone().chain(unrevoked) {
            let mut listed = BTreeMap::new();
            for htlc in commitment.htlcs.iter() {
                let Some(due) = due(htlc) else { continue };
                *listed.entry((due, htlc.amount_sat(), htlc.payment_hash)).or_insert(0) += 1;
            }
            for (htlc, count) in listed {
                counts.entry(htlc).and_modify(|most| *most = usize::max(*most, count)).or_insert(count);
            }
        }
        let contested = counts.into_iter().flat_map(|((due, sat, _), count)| {
            std::iter::repeat_n(Contested { value: Amount::from_sat(sat), due }, count)
        });
        let mut stake = Self { stage: Stage::Commitment, contested: contested.collect(), ..Self::NONE };
        ours.for_each(|commitment| stake.add_balance(Amount::from_sat(commitment.to_holder_sat)));
        stake
    }

    pub fn add_balance(&mut self, value: Amount) {
        self.balance += value;
        self.balance_share += balance_share(value);
    }

    pub fn value(&self) -> Amount {
        self.balance + self.contested.iter().map(|output| output.value).sum()
    }

    /// The most that the claim pays at any height and any rate.
    pub fn budget(&self) -> Amount {
        self.limit(u32::MAX, (HIGHEST_BELIEVED, Weight::ZERO), FeeRate::ZERO)
            .max(self.for_going_rate(FeeRate::ZERO))
    }

    /// The most that it pays now. `bid` is the going rate with its premium, for a claim of this weight.
    pub fn limit(&self, height: u32, (bid, weight): (FeeRate, Weight), going_rate: FeeRate) -> Amount {
        // Further fee coins add weight: a little to a large transaction, and as much again to a small one.
        let for_bid = (fee_at(bid, weight) * 5 / 4).min(self.for_going_rate(going_rate));
        // Whatever is in the channel, `status` has counted on a bare close.
        let promised = if self.stage == Stage::Commitment { close_cost(bid) * 2 } else { Amount::ZERO };
        for_bid.max(promised).max(self.for_outbidding(height, going_rate))
    }

    /// The most that it pays for what block space costs anyway.
    fn for_going_rate(&self, going_rate: FeeRate) -> Amount {
        let contested: Amount = self.contested.iter().map(|output| self.gain(output, going_rate)).sum();
        match self.stage {
            Stage::Commitment => (self.balance + contested) / 2,
            Stage::Second | Stage::Only => self.balance_share + contested * WHOLE / 100,
        }
    }

    /// The most that it pays beyond the going rate, to replace a rival or after blocks have passed it over.
    fn for_outbidding(&self, height: u32, going_rate: FeeRate) -> Amount {
        // A rival for an output is about to take it. One for the funding output only costs time.
        let height = if self.stage == Stage::Commitment { height } else { u32::MAX };
        self.balance_share + self.at_risk(height, going_rate)
    }

    /// An output's part is whole for the last block before it is due, and halves for each block earlier.
    pub fn at_risk(&self, height: u32, going_rate: FeeRate) -> Amount {
        let percent = match self.stage {
            Stage::Commitment => FOR_COMMITMENT,
            Stage::Second => FOR_SECOND_STAGE,
            Stage::Only => WHOLE,
        };
        let part = |output: &Contested| {
            let spare_blocks = output.due.saturating_sub(height.saturating_add(1));
            self.gain(output, going_rate).to_sat().checked_shr(spare_blocks).unwrap_or(0)
        };
        Amount::from_sat(self.contested.iter().map(part).sum::<u64>() * percent / 100)
    }

    /// What the fee wallet will pay for HTLC transactions once the claim has confirmed.
    pub fn later_cost(&self, rate: FeeRate) -> Amount {
        let htlcs = self.contested.iter().filter(|_| self.stage == Stage::Commitment);
        htlcs.map(|output| second_stage_cost(output.value, rate)).sum()
    }

    /// What is left of an output after the stages that follow this claim.
    fn gain(&self, output: &Contested, rate: FeeRate) -> Amount {
        let later = if self.stage == Stage::Commitment { HtlcClaim::MAX_WEIGHT } else { Weight::ZERO };
        output.value.checked_sub(fee_at(rate, later)).unwrap_or(Amount::ZERO)
    }
}
