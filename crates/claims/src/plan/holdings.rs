//! How much of the fee wallet each pending transaction may hold, change included.
//!
//! A pin holds up a transaction's change along with its fee. So one that a peer can pin holds only its own reservation
//! and the surplus. If every free coin is too large for that, one is split for it first.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, FeeRate, OutPoint, SignedAmount, Txid};
use signer::onchain::FeeCoin;

use crate::plan::budget::less;
use crate::plan::claim::Split;
use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::market::{REACH, fee_at};
use crate::plan::wallet::{MAX_PIECES, MIN_CHANGE, MIN_COIN, worth};

/// With the most pieces, a split then stays under the largest standard transaction.
const MAX_SPLIT_COINS: usize = 400;

/// A claim that takes fee coins. Each sum leaves out what the coins pay for their own inputs.
pub(crate) struct Holder {
    /// With that of the claims which follow a close.
    pub reserved: Amount,
    pub held: Amount,
    /// For its bid, and for the going rate.
    pub wanted: Amount,
    pub least: Amount,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Nobody else can spend what it claims.
    Unpinnable,
    /// Waiting a block for a split could lose its HTLC.
    Pressed,
    CanWait,
    /// Blocks keep leaving it out, so it may have given its coins up to another that is worth more.
    Pinned,
    /// No coin would get it mined.
    Hopeless,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Holding {
    /// The most that a claim's coins may be worth.
    pub most: Amount,
    /// The part of that which it does not hold yet. Coins that it loses to another claim do not add to it.
    pub more: Amount,
    pub provision: Provision,
}

/// What there are coins for, or a split will make them for. That decides whose coins a claim may take instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Provision {
    #[default]
    TooLittle,
    GoingRate,
    Bid,
}

impl Holding {
    pub const ANY: Self =
        Self { most: Amount::MAX_MONEY, more: Amount::MAX_MONEY, provision: Provision::TooLittle };

    /// A claim with a reservation would turn to the coins that others have reserved.
    pub fn may_take_from(&self, reserved: Amount) -> bool {
        match self.provision {
            Provision::TooLittle => true,
            Provision::GoingRate => reserved == Amount::ZERO,
            Provision::Bid => false,
        }
    }
}

pub(crate) struct Holdings {
    pub each: Vec<Holding>,
    /// The highest class with a claim that has found no coin which it may hold.
    pub left_out: Option<Class>,
    pub split: Option<Split>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Unreserved,
    Reserved,
}

/// The wallet, as the ledger divides it.
#[derive(Clone)]
pub(crate) struct Funds {
    pub free: BTreeSet<FeeCoin>,
    /// Their worth, and that of the coins which are being split.
    pub splittable: Amount,
    pub reserved: Amount,
    /// Negative while pinnable claims hold more than their due.
    pub surplus: SignedAmount,
    pub is_short: bool,
    pub is_split_stuck: bool,
    pub rate: FeeRate,
}

impl Holder {
    fn class(&self) -> Class {
        if self.reserved == Amount::ZERO { Class::Unreserved } else { Class::Reserved }
    }
}

/// `holders` are in the order in which they get coins.
pub(crate) fn holdings(holders: &[Holder], mut funds: Funds) -> Holdings {
    holders.iter().for_each(|holder| funds.count(holder, Amount::ZERO, holder.held));
    // Large coins come first, since they leave room for raises, and any sender has one that is no larger.
    let ample = funds.clone().deal(holders, None);
    if ample.left_out.is_some() { funds.deal(holders, ample.left_out) } else { ample }
}

impl Funds {
    /// Up to the class `sparing`, each takes the smallest coin that will do, and leaves the surplus that later ones need.
    fn deal(mut self, holders: &[Holder], sparing: Option<Class>) -> Holdings {
        let (input, trifle) = (self.input_fee(), self.trifle());
        let per_piece = self.split_cost(1, 2) - self.split_cost(1, 1) + input;
        let from_surplus = |holder: &Holder| match less(holder.wanted, holder.reserved.max(holder.held)) {
            Amount::ZERO => Amount::ZERO,
            more => more + per_piece,
        };
        let mut wanted_later: Amount = holders.iter().take(MAX_PIECES).map(from_surplus).sum();
        let pressed_piece = |holder: &Holder| match holder.kind {
            Kind::Pressed if holder.held < holder.least => holder.wanted.max(holder.reserved) + per_piece,
            _ => Amount::ZERO,
        };
        let mut pressed_later: Amount = holders.iter().take(MAX_PIECES).map(pressed_piece).sum();
        let (mut each, mut pieces, mut left_out) = (Vec::with_capacity(holders.len()), Vec::new(), None);
        for (place, holder @ &Holder { reserved, held, wanted, least, kind }) in holders.iter().enumerate() {
            wanted_later = less(wanted_later, from_surplus(holder));
            pressed_later = less(pressed_later, pressed_piece(holder));
            let provision = |got: Amount| match got {
                _ if got < least => Provision::TooLittle,
                _ if got + trifle < wanted => Provision::GoingRate,
                _ => Provision::Bid,
            };
            if kind == Kind::Unpinnable {
                let got = self.take(held, [wanted, Amount::ZERO], Amount::MAX_MONEY);
                self.count(holder, held, got);
                each.push(Holding { provision: provision(got), ..Holding::ANY });
                continue;
            }
            let own = reserved.max(held);
            let overdrawn = if kind == Kind::Pinned { positive(-self.surplus) } else { Amount::ZERO };
            let room = less(own + self.spare(own - held), overdrawn);
            let mut most = room;
            if Some(holder.class()) <= sparing && held < wanted {
                let smallest = self.free.range(below(wanted - held + input)..).next();
                most = most.min(less(room, wanted_later).max(own).max(wanted * 2));
                most = most.min(smallest.map_or(most, |coin| held + worth(coin.value, self.rate)));
            }
            let enough = less(wanted, if held == Amount::ZERO { trifle } else { Amount::ZERO }).max(least);
            let mut got = self.take(held, [enough, least], most);
            if kind == Kind::Pressed {
                // A whole coin serves one claim a block, and a split serves all that are as pressed in the next.
                let fair = got + less(self.splittable, pressed_later);
                let most = if self.is_split_stuck { Amount::MAX_MONEY } else { fair };
                got = self.take(got, [least, Amount::ZERO], most);
            } else if holder.class() == Class::Reserved && kind != Kind::Pinned {
                got = self.take(got, [least.min(reserved); 2], room.max(reserved + self.not_worth_a_split()));
            }
            let most = got.max(reserved.min(room));
            // Only a claim that is within its reservation may have a split at the cost of the reservations.
            let for_split = if pieces.is_empty() { trifle } else { per_piece };
            let assured = if kind == Kind::Pinned { Amount::ZERO } else { reserved };
            let reachable = wanted.min(less(room, for_split).max(assured));
            let lacks = got < least || less(reachable, got) > trifle;
            // With a block's worth ahead of it, it may as well wait for their change.
            if lacks && kind != Kind::Hopeless && place < MAX_PIECES {
                left_out = left_out.max(Some(holder.class()));
                if reachable.min(got + self.splittable) >= least && self.splittable > trifle {
                    let piece =
                        less(reachable.max(less(assured, input + MIN_CHANGE)), got).min(self.splittable);
                    self.splittable -= piece;
                    pieces.push((piece + input + MIN_CHANGE).max(MIN_COIN));
                    (got, self.surplus) = (got + piece, self.surplus - signed(for_split));
                }
            }
            self.count(holder, held, got);
            each.push(Holding { most, more: less(most, held), provision: provision(got) });
        }
        if pieces.is_empty() {
            let part = self.spare(Amount::ZERO) / holders.len().max(1) as u64;
            each.iter_mut().for_each(|holding| {
                (holding.most, holding.more) = (holding.most + part, holding.more + part)
            });
        }
        // A close without HTLCs has no pin to outbid, and would only leave small change.
        let all_may_climb = holders.iter().all(|holder| holder.class() == Class::Reserved);
        let for_climbs = if all_may_climb { positive(self.surplus) } else { Amount::ZERO };
        Holdings { each, left_out, split: self.split(pieces, for_climbs) }
    }

    /// Leaves only the reservations that have no coin yet, and the surplus that no pin can hold up.
    fn count(&mut self, holder: &Holder, had: Amount, has: Amount) {
        let its_own = has.min(holder.reserved) - had.min(holder.reserved);
        self.reserved = less(self.reserved, its_own);
        if holder.kind != Kind::Unpinnable {
            self.surplus -= signed(has - had - its_own);
        }
    }

    /// What a claim may hold beyond `its_own` part of the reservations. The others may need a split too.
    fn spare(&self, its_own: Amount) -> Amount {
        let trifle = signed(self.trifle());
        positive(if self.reserved > its_own { self.surplus - trifle } else { self.surplus + trifle })
    }

    /// By how much a claim's only choice of coin may pass its reservation. A short wallet pays for a split with an HTLC.
    fn not_worth_a_split(&self) -> Amount {
        let (surplus, trifle) = (positive(self.surplus), self.trifle());
        if self.is_short { surplus + trifle * 2 } else { surplus.max(trifle) }
    }

    /// Adds the largest coins that keep what a claim `had` within `most`, until it has `enough`. Takes none for under `least`.
    fn take(&mut self, had: Amount, [enough, least]: [Amount; 2], most: Amount) -> Amount {
        let (mut has, mut taken) = (had, Vec::new());
        while has < enough {
            let too_large = below(less(most, has) + self.input_fee() + Amount::ONE_SAT);
            let Some(coin) = self.free.range(..too_large).next_back().copied() else { break };
            taken.extend(self.free.take(&coin));
            has += worth(coin.value, self.rate);
        }
        if has < least {
            self.free.extend(taken);
            return had;
        }
        self.splittable = less(self.splittable, has - had);
        has
    }

    /// Makes as many of `pieces` as the free coins have room for. They and the change share what is there `for_climbs`.
    fn split(mut self, mut pieces: Vec<Amount>, for_climbs: Amount) -> Option<Split> {
        let (mut coins, mut total) = (Vec::new(), Amount::ZERO);
        let mut needed = pieces.iter().copied().sum::<Amount>() + MIN_CHANGE;
        while total < needed + self.split_cost(coins.len(), pieces.len()) {
            match self.free.pop_last().filter(|_| coins.len() < pieces.len().min(MAX_SPLIT_COINS)) {
                Some(coin) => {
                    total += coin.value;
                    coins.push(coin);
                }
                None => needed -= pieces.pop()?,
            }
        }
        let (cost, count) = (self.split_cost(coins.len(), pieces.len()), pieces.len() as u64);
        let extra = less(for_climbs.min(total - needed - cost), self.trifle()) / (count + 1);
        pieces.iter_mut().for_each(|piece| *piece += extra);
        let most = fee_at(self.rate, Split::weight(coins.len(), pieces.len())) * REACH;
        (count > 0).then(|| Split { coins, pieces, budget: (total - needed - extra * count).min(most) })
    }

    fn input_fee(&self) -> Amount {
        fee_at(self.rate, FeeCoin::INPUT_WEIGHT)
    }

    fn split_cost(&self, coins: usize, pieces: usize) -> Amount {
        fee_at(self.rate, Split::weight(coins, pieces)) * RESERVED_PERCENT / 100
    }

    /// What one more coin costs the wallet. Freeing less would take more from the others than it gave them.
    fn trifle(&self) -> Amount {
        self.split_cost(1, 1) + self.input_fee() + MIN_CHANGE
    }
}

fn signed(amount: Amount) -> SignedAmount {
    amount.to_signed().unwrap_or(SignedAmount::MAX_MONEY)
}

fn positive(amount: SignedAmount) -> Amount {
    amount.to_unsigned().unwrap_or_default()
}

/// What sorts just before every coin of this value.
fn below(value: Amount) -> FeeCoin {
    FeeCoin { value, outpoint: OutPoint::new(Txid::all_zeros(), 0) }
}
