//! The budget rule: a claim never pays more than the payment can save, and pays what it takes where money is at risk.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Weight};
use channel::{ChannelState, Direction, Htlc};
use quorum::Channel;
use rustc_hash::FxHashSet;
use signer::onchain::{BARE_WEIGHT, FeeCoin, HtlcClaim};

use crate::plan::market::fee_at;
use crate::resolver::claim::CHANGE_WEIGHT;
use crate::resolver::reserve::{Reserve, close_cost};
use crate::resolver::wallet::worth;
use crate::tracker::deadlines::{PREIMAGE_MARGIN, PROMPT, close_due_for_timeout, last_block};

/// The percentage of a contested output that all of its transactions together may spend. A peer that wants the
/// output has to offer miners more than this, and the rest keeps a win better than a loss.
pub(crate) const WHOLE: u64 = 90;
/// The part of that which the commitment may spend beyond the going rate. It is under half, so that the HTLC's own
/// claim, which is the one that a peer can pin for profit, always has the larger part left.
const FOR_COMMITMENT: u64 = 40;
const _: () = assert!(2 * FOR_COMMITMENT < WHOLE);

/// What a transaction of ours weighs before it claims anything, with a fee coin and its change.
pub(crate) const OVERHEAD_WEIGHT: Weight =
    Weight::from_wu(BARE_WEIGHT.to_wu() + FeeCoin::INPUT_WEIGHT.to_wu() + CHANGE_WEIGHT.to_wu());
/// The input that later sweeps the delayed output of an HTLC transaction.
pub(crate) const DELAYED_INPUT_WEIGHT: Weight = Weight::from_wu(319);
/// That sweep without its inputs.
const SWEEP_WEIGHT: Weight = Weight::from_wu(BARE_WEIGHT.to_wu() + CHANGE_WEIGHT.to_wu());

/// An output that the counterparty can also take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contested {
    pub value: Amount,
    /// The height by which the claim must confirm, to be sure of it.
    pub due: u32,
    /// After this block it can be lost.
    pub last_block: u32,
}

/// What has still to be paid for once a claim has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// An HTLC transaction for each HTLC, and a sweep of their outputs.
    Commitment,
    /// The sweep alone.
    HtlcTransaction,
    /// Nothing: it pays the sweep address.
    Final,
}

/// What of ours depends on a claim. The counterparty's own money is never part of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Stake {
    pub stage: Stage,
    /// What only we can take, and the part of it that may go on fees.
    pub balance: Amount,
    pub balance_share: Amount,
    pub contested: Vec<Contested>,
    /// How much of [`WHOLE`] the channel's confirmed transactions have left.
    pub percent_left: u64,
    /// A close that someone asked for, and that `status` has promised whatever is in the channel.
    pub is_ordered: bool,
}

/// What a channel's confirmed transactions have paid to win its HTLCs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FeesPaid {
    /// All the money there is, while that is not known.
    pub by_anchor: Amount,
    pub by_htlc_claims: Amount,
    /// The HTLCs that those claims took.
    pub won: Amount,
    /// Some claim's fee is not known. It may have borrowed half of what the others had.
    pub lacks_a_claim: bool,
}

impl FeesPaid {
    /// The percentage that is left to spend of the HTLCs that are still `open`. What the others left unspent is
    /// not passed on, since no HTLC is worth more than its own value.
    pub fn percent_left(self, open: Amount) -> u64 {
        let all = open + self.won;
        // Anything more that the commitment cost was paid for our balance.
        let paid = self.by_anchor.min(all * FOR_COMMITMENT / 100) + self.by_htlc_claims;
        let left =
            less(all * WHOLE, paid.min(all) * 100).to_sat().checked_div(open.to_sat()).unwrap_or(WHOLE);
        left.min(WHOLE) / if self.lacks_a_claim { 2 } else { 1 }
    }
}

pub(crate) fn less(amount: Amount, part: Amount) -> Amount {
    amount.checked_sub(part).unwrap_or(Amount::ZERO)
}

/// An output that only we can take loses nothing by waiting, so it is worth 1% in fees. A small one would then never
/// be swept, and may pay up to half.
fn balance_share(value: Amount) -> Amount {
    /// Pays for a close at 200 sat/vB.
    const SMALL_SHARE: Amount = Amount::from_sat(100_000);
    (value / 100).max((value / 2).min(SMALL_SHARE))
}

/// Whether a cooperative close that has missed its deadline should give way to our commitment at this rate. It has
/// no HTLCs, so forcing it only brings our balance sooner.
pub(crate) fn is_worth_forcing(record: &Channel, rate: FeeRate) -> bool {
    let mut ours = record.states().filter_map(|state| state.holder.as_ref()).map(|holder| &holder.commitment);
    ours.next().is_none_or(|ours| {
        let unpaid = less(close_cost(rate), Amount::from_sat(ours.fee_sat));
        unpaid <= balance_share(Amount::from_sat(ours.to_holder_sat))
    })
}

impl Stake {
    pub const NONE: Self = Self {
        stage: Stage::Final,
        balance: Amount::ZERO,
        balance_share: Amount::ZERO,
        contested: Vec::new(),
        percent_left: WHOLE,
        is_ordered: false,
    };

    /// Our balance, and our HTLCs in whichever unrevoked commitment has them.
    pub fn of_channel(record: &Channel, state: &ChannelState) -> Self {
        let ours = state.holder.iter().map(|holder| &holder.commitment);
        let theirs = state.counterparty.iter().map(|version| &version.commitment);
        let unrevoked = theirs.filter(|commitment| record.revocation_fact(commitment.number).is_none());
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let due = |htlc: &Htlc| match htlc.direction {
            Direction::Offered => Some(close_due_for_timeout(record, htlc)),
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
                let last = last_block(record, htlc.direction, htlc.payment_hash, htlc.cltv_expiry);
                *listed.entry((due, last, htlc.amount_sat(), htlc.payment_hash)).or_insert(0) += 1;
            }
            for (htlc, count) in listed {
                counts.entry(htlc).and_modify(|most| *most = usize::max(*most, count)).or_insert(count);
            }
        }
        let contested = counts.into_iter().flat_map(|((due, last_block, sat, _), count)| {
            std::iter::repeat_n(Contested { value: Amount::from_sat(sat), due, last_block }, count)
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
        self.balance + self.contested_value()
    }

    pub fn contested_value(&self) -> Amount {
        self.contested.iter().map(|output| output.value).sum()
    }

    /// The most that it pays for what block space costs anyway. `bid` is the going rate with its premium.
    pub fn for_block_space(&self, bid: FeeRate, going_rate: FeeRate, weight: Weight) -> Amount {
        // Further fee coins add weight: a little to a large transaction, and as much again to a small one.
        let for_bid = fee_at(bid, weight) * 5 / 4;
        if self.stage == Stage::Commitment {
            let promised = if self.is_ordered { close_cost(bid) * 2 } else { Amount::ZERO };
            let for_htlcs = self.spendable(WHOLE, going_rate);
            // At the highest rates they add far more, which only HTLCs are worth.
            let with_all_coins = fee_with_further_coins(bid, weight).min(for_htlcs);
            return for_bid.min(self.balance / 2 + for_htlcs).max(with_all_coins).max(promised);
        }
        for_bid.min(self.for_outbidding(u32::MAX, going_rate)).max(self.if_gainful(going_rate, weight))
    }

    /// What the going rate takes, or nothing if that leaves no gain. What the commitment cost is spent either way, so it
    /// is no reason to leave an HTLC that still brings more than it takes. It only uses up the premium.
    pub fn if_gainful(&self, going_rate: FeeRate, weight: Weight) -> Amount {
        let bare = just_above(going_rate, weight);
        if bare + self.later_fees(going_rate) <= self.contested_value() { bare } else { Amount::ZERO }
    }

    /// The same once its fee coins are known. A commitment keeps to its HTLCs' budget, or to half of our balance.
    pub fn with_its_coins(&self, going_rate: FeeRate, weight: Weight) -> Amount {
        let fee = self.if_gainful(going_rate, weight);
        if self.stage != Stage::Commitment {
            return fee;
        }
        let for_balance = Some(just_above(going_rate, weight)).filter(|fee| *fee <= self.balance / 2);
        fee.min(self.spendable(WHOLE, going_rate)).max(for_balance.unwrap_or_default())
    }

    /// The most that it pays beyond the going rate, to replace a rival or after blocks have passed it over.
    pub fn for_outbidding(&self, height: u32, going_rate: FeeRate) -> Amount {
        // A rival for an output is about to take it. One for the funding output only costs time.
        let height = if self.stage == Stage::Commitment { height } else { u32::MAX };
        self.balance_share + self.at_risk(height, going_rate)
    }

    /// The most that it pays to replace another claim of ours, without whose coins it would lose its HTLCs.
    pub fn for_coins(&self, going_rate: FeeRate) -> Amount {
        self.spendable(self.percent_left, going_rate)
    }

    /// An output's part is whole for the last block before it is due, and halves for each block earlier. That needs
    /// no knowledge of why blocks pass a claim over, and is under 1% with seven blocks to spare.
    pub fn at_risk(&self, height: u32, going_rate: FeeRate) -> Amount {
        let part = |output: &Contested| {
            let spare_blocks = output.due.saturating_sub(height.saturating_add(1));
            output.value.to_sat().checked_shr(spare_blocks).unwrap_or(0)
        };
        let percent = if self.stage == Stage::Commitment { FOR_COMMITMENT } else { self.percent_left };
        let at_risk = Amount::from_sat(self.contested.iter().map(part).sum::<u64>() * percent / 100);
        at_risk.min(self.spendable(self.percent_left, going_rate))
    }

    /// So many percent of the contested outputs, as far as the transactions that follow leave that.
    fn spendable(&self, percent: u64, rate: FeeRate) -> Amount {
        let value = self.contested_value();
        let already_paid = value * (WHOLE - percent) / 100;
        (value * percent / 100).min(less(value, already_paid + self.later_fees(rate)))
    }

    /// What the transactions after this one take of the contested outputs. One that they would use up is left.
    fn later_fees(&self, rate: FeeRate) -> Amount {
        let (each, once) = match self.stage {
            Stage::Commitment => {
                (HtlcClaim::MAX_WEIGHT + DELAYED_INPUT_WEIGHT, OVERHEAD_WEIGHT + SWEEP_WEIGHT)
            }
            Stage::HtlcTransaction => (DELAYED_INPUT_WEIGHT, SWEEP_WEIGHT),
            Stage::Final => return Amount::ZERO,
        };
        let each = fee_at(rate, each);
        fee_at(rate, once) + self.contested.iter().map(|output| each.min(output.value)).sum()
    }
}

/// The fee for this weight, which has one fee coin, and for the inputs of the others that it takes to pay that.
fn fee_with_further_coins(rate: FeeRate, weight: Weight) -> Amount {
    let each = worth(Amount::from_sat(Reserve::COIN_SAT), rate).to_sat();
    let further = fee_at(rate, weight).to_sat().checked_div(each).unwrap_or(0);
    fee_at(rate, weight + FeeCoin::INPUT_WEIGHT * further)
}

/// The least fee that gets this weight into a block: paying exactly the going rate loses the tie.
pub(crate) fn just_above(going_rate: FeeRate, weight: Weight) -> Amount {
    let fee = fee_at(going_rate, weight);
    fee + fee / 50
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent_left(by_anchor: u64, by_htlc_claims: u64, won: u64, open: u64) -> u64 {
        let [by_anchor, by_htlc_claims, won, open] =
            [by_anchor, by_htlc_claims, won, open].map(Amount::from_sat);
        FeesPaid { by_anchor, by_htlc_claims, won, lacks_a_claim: false }.percent_left(open)
    }

    #[test]
    fn fees_already_paid_come_out_of_the_channels_one_budget() {
        assert_eq!(percent_left(0, 0, 0, 50_000), 90);
        assert_eq!(percent_left(15_000, 0, 0, 50_000), 60);
        assert_eq!(percent_left(900_000, 0, 0, 50_000), 50);
        assert_eq!(percent_left(0, 495_000, 100_000, 900_000), 45);
        assert_eq!(percent_left(0, 1_000, 5_000_000, 2_000), 90);
        assert_eq!(percent_left(0, 9_000_000, 100_000, 900_000), 0);
    }
}
