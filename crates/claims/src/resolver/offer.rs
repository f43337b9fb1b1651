//! What to send for a bid, given what the mempool holds and what the coins at hand can pay.

use bitcoin::Amount;

use crate::broadcaster::survey::Standing;
use crate::resolver::bidding::Bid;
use crate::resolver::budget::{just_above, less};
use crate::resolver::claim::Claim;
use crate::resolver::market::{Market, fee_at};

/// Far past any budget, and far from overflow.
const MAX_REFUSALS: u32 = 40;

/// What to do about a claim, given what is in the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    /// What is there pays enough, or as much as it may.
    Leave,
    Pay(Amount),
    /// No fee within the limit gets it into the mempool.
    Unaffordable,
}

/// A replacement's rate has to rise too. Each new signature may be a byte longer than the old, and one of them two.
fn at_same_rate(fee: Amount, claim: &Claim, coins: usize) -> Amount {
    // A claim's weight is that of its longest witnesses, which is under a tenth too much.
    let least_weight = (claim.weight_with(coins) - claim.parent.weight).to_wu() * 9 / 10;
    let longer_by = (claim.outpoints.len() + coins + 1) as u64;
    fee + Amount::from_sat((fee.to_sat() * longer_by).div_ceil(least_weight))
}

/// Each refusal adds a quarter. If only our own transaction is in the way, the likely cause is that its signatures came
/// out unusually short, so the steps begin at half a percent and double.
fn after_refusals(fee: Amount, refusals: u32, replaces_ours: bool) -> Amount {
    let divisor = |step: u32| if replaces_ours { (200 >> step).max(4) } else { 4 };
    (0..refusals.min(MAX_REFUSALS)).fold(fee, |fee, step| fee + fee / divisor(step))
}

impl Bid {
    /// Whether a claim that pays this much may be announced again before the next block. That never takes what is held
    /// back for the announcements after blocks, and a peer that pins the claim can at most double its fee.
    pub fn has_room_to_echo(&self, claim: &Claim, market: &Market, paid: Amount) -> bool {
        let increment = fee_at(market.increment, claim.usual_weight());
        let most = (self.fee(claim, 1) * 2).min(self.limit - self.held_back(claim));
        (paid + increment).max(at_same_rate(paid, claim, 0)) <= most
    }

    /// Whether anything would be sent, given so many coins of any size.
    pub fn would_pay(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        coins: usize,
        refusals: u32,
    ) -> bool {
        let limit = if coins == 0 { claim.own_means } else { Amount::MAX_MONEY };
        matches!(self.offer(claim, standing, market, (coins, limit), refusals), Offer::Pay(_))
    }

    /// `limit` is what the claim and the coins at hand can pay. Each earlier `refusal` adds to what a replacement
    /// pays, since a node may ask for more than the fees it loses.
    pub fn offer(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        (coins, limit): (usize, Amount),
        refusals: u32,
    ) -> Offer {
        // The going rate may have taken a small HTLC's whole budget. What is left of it is still better than nothing.
        let is_last_resort = standing.needs_announcing
            && claim.is_for_htlcs()
            && !claim.takes_coins()
            && standing.conflicts <= fee_at(self.going_rate, claim.weight) * 2;
        // A further coin would have to be paid for at the whole rate, so those at hand keep room to announce it again.
        let to_confirm = less(just_above(self.to_beat, claim.weight_with(coins)), claim.parent.fee);
        let keeps_room = coins > 0 && !claim.stake.contested.is_empty();
        let usable = if keeps_room { (limit - limit / 20).max(to_confirm) } else { limit };
        // A commitment that miners never hear of again loses all of its HTLCs. A tenth of them lasts until they expire.
        let to_announce = if standing.needs_announcing && claim.is_commitment() {
            claim.stake.contested_value() / 10
        } else {
            Amount::ZERO
        };
        let limit = if is_last_resort { limit } else { limit.min(self.limit + to_announce) };
        let weight = claim.weight_with(coins);
        let wanted = self.fee(claim, coins).min(limit).min(usable);
        // A commitment with no coins goes out alone.
        let relayed = if claim.is_commitment() && coins == 0 { claim.parent.weight } else { weight };
        let mut least = fee_at(market.floor, relayed).checked_sub(claim.parent.fee).unwrap_or(Amount::ZERO);
        if standing.conflicts > Amount::ZERO {
            let mut replacing = standing.conflicts + fee_at(market.increment, weight);
            if standing.paid.is_some() {
                replacing = replacing.max(at_same_rate(standing.conflicts, claim, coins));
            }
            // Each further coin has to be paid for at the old rate, or that would fall.
            if let Some(fewer) = standing.coins.filter(|had| (1..coins).contains(had)) {
                let (package, old_weight) = (standing.conflicts + claim.parent.fee, claim.weight_with(fewer));
                let at_old_rate = less(package * weight.to_wu() / old_weight.to_wu(), claim.parent.fee);
                replacing = replacing.max(at_old_rate + at_old_rate / 100);
            }
            // A large transaction can pay more than a small one in all, and still be worse for a miner.
            if let Some(rate) = standing.top_rate.filter(|_| standing.paid.is_none()) {
                replacing = replacing.max(fee_at(rate, weight));
            }
            least = least.max(after_refusals(replacing, refusals, standing.paid.is_some()));
        }
        if let Some(paid) = standing.paid {
            let competes = paid + claim.parent.fee > fee_at(self.to_beat, weight);
            let is_enough = paid >= wanted || (least > wanted && competes);
            if least > limit || is_enough && !standing.needs_announcing {
                return Offer::Leave;
            }
        }
        let lacks_coins = limit == Amount::ZERO && !claim.is_commitment();
        let is_too_dear = least > limit || standing.has_rival && least > self.rival_limit;
        if is_too_dear || lacks_coins { Offer::Unaffordable } else { Offer::Pay(wanted.max(least)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_adds_little_where_only_our_own_transaction_is_replaced() {
        let after = |refusals, is_ours| after_refusals(Amount::from_sat(100_000), refusals, is_ours).to_sat();
        assert_eq!(
            [after(0, true), after(1, true), after(2, true), after(1, false)],
            [100_000, 100_500, 101_505, 125_000]
        );
        assert!(after(8, true) > 200_000);
    }
}
