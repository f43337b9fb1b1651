//! A commitment's contents, always from the holder's point of view.

use std::sync::Arc;

use bitcoin::Weight;
use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashMap;

use crate::{Invalid, PastHtlc, PaymentHash, Point, Side, Signature};

/// BOLT 2 allows 483 each way, so that a penalty for all of them stays a standard transaction.
pub const MAX_HTLCS: usize = 966;

/// The value of an anchor output (BOLT 3).
pub const ANCHOR_SAT: u64 = 330;

/// Bitcoin Core relays no transaction with a smaller P2WSH output.
pub const DUST_SAT: u64 = 330;

/// The weight that BOLT 3 expects of a signed commitment with anchors and this many HTLCs.
pub const fn commitment_weight(htlcs: usize) -> Weight {
    Weight::from_wu(1124 + 172 * htlcs as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Direction {
    /// The holder pays.
    Offered,
    /// The counterparty pays.
    Received,
}

/// An HTLC that has an output. Dust HTLCs count as fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Htlc {
    pub direction: Direction,
    pub amount_msat: u64,
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
}

/// The outputs of one commitment transaction. With the anchors and the fee they add up to the funding.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Commitment {
    pub number: u64,
    /// The value of the holder's balance output, or 0 where there is none.
    pub to_holder_sat: u64,
    pub to_counterparty_sat: u64,
    /// All that goes to the miner: the fee proper, dust and rounding.
    pub fee_sat: u64,
    pub htlcs: Arc<[Htlc]>,
}

/// What `commitment_signed` carries.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CommitmentSignatures {
    pub commitment: Signature,
    /// In the order of the transaction's HTLC outputs.
    pub htlcs: Vec<Signature>,
}

/// A commitment that the holder can publish.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HolderCommitment {
    pub commitment: Commitment,
    pub counterparty_signatures: CommitmentSignatures,
}

/// A commitment that the counterparty can publish once the cluster has signed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CounterpartyCommitment {
    pub commitment: Commitment,
    /// The counterparty's per-commitment point.
    pub point: Point,
}

/// The outputs of a cooperative close. An amount of 0 means no output, and the rest of the funding is fee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Closing {
    pub to_holder_sat: u64,
    pub to_counterparty_sat: u64,
    pub holder_script: Vec<u8>,
    pub counterparty_script: Vec<u8>,
}

impl Direction {
    pub fn payer(self) -> Side {
        match self {
            Self::Offered => Side::Holder,
            Self::Received => Side::Counterparty,
        }
    }
}

impl Htlc {
    /// The value of its output.
    pub fn amount_sat(&self) -> u64 {
        self.amount_msat / 1000
    }

    pub fn past(&self) -> PastHtlc {
        PastHtlc { direction: self.direction, payment_hash: self.payment_hash, cltv_expiry: self.cltv_expiry }
    }
}

impl Commitment {
    /// Whether both make the same transaction, in whatever order they list their HTLCs.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let figures = |one: &Self| {
            (one.number, one.to_holder_sat, one.to_counterparty_sat, one.fee_sat, one.htlcs.len())
        };
        figures(self) == figures(other) && added(&self.htlcs, &other.htlcs).is_empty()
    }

    pub fn balance_sat(&self, side: Side) -> u64 {
        match side {
            Side::Holder => self.to_holder_sat,
            Side::Counterparty => self.to_counterparty_sat,
        }
    }

    /// A side has an anchor when it has something to lose.
    pub fn has_anchor(&self, side: Side) -> bool {
        self.balance_sat(side) > 0 || !self.htlcs.is_empty()
    }

    /// The HTLCs of the direction that has more.
    pub fn htlcs_one_way(&self) -> usize {
        let offered = self.htlcs.iter().filter(|htlc| htlc.direction == Direction::Offered).count();
        offered.max(self.htlcs.len() - offered)
    }

    /// Checks that these outputs make a transaction that spends `funding_sat` and would relay.
    pub fn validate(&self, funding_sat: u64) -> Result<(), Invalid> {
        if self.htlcs_one_way() > MAX_HTLCS / 2 {
            return Err(Invalid::TooManyHtlcs);
        }
        if self.htlcs.iter().any(|htlc| htlc.cltv_expiry >= bitcoin::absolute::LOCK_TIME_THRESHOLD) {
            return Err(Invalid::ExpiryNotAHeight);
        }
        let sides = Side::BOTH.into_iter();
        let balances = sides.clone().map(|side| self.balance_sat(side)).filter(|&sat| sat > 0);
        let anchors = sides.filter(|&side| self.has_anchor(side)).map(|_| ANCHOR_SAT);
        let outputs = balances.chain(anchors).chain(self.htlcs.iter().map(Htlc::amount_sat));
        if outputs.clone().min().is_none_or(|smallest| smallest < DUST_SAT) {
            return Err(Invalid::Dust);
        }
        if outputs.chain([self.fee_sat]).map(u128::from).sum::<u128>() != u128::from(funding_sat) {
            return Err(Invalid::ValueNotConserved);
        }
        Ok(())
    }
}

/// At rest both sides have the same HTLCs, which are then held once.
pub(crate) fn share_htlcs(ours: Option<&HolderCommitment>, theirs: Option<&mut Arc<CounterpartyCommitment>>) {
    if let (Some(ours), Some(theirs)) = (ours, theirs)
        && !Arc::ptr_eq(&ours.commitment.htlcs, &theirs.commitment.htlcs)
        && ours.commitment.htlcs == theirs.commitment.htlcs
    {
        Arc::make_mut(theirs).commitment.htlcs = ours.commitment.htlcs.clone();
    }
}

/// The HTLCs that `after` has beyond `before`. Twins count each.
pub fn added(before: &[Htlc], after: &[Htlc]) -> Vec<Htlc> {
    let shared = before.iter().zip(after).take_while(|(old, new)| old == new).count();
    let (before, after) = (&before[shared..], &after[shared..]);
    if before.is_empty() || after.is_empty() {
        return after.to_vec();
    }
    // Nearly every commitment has so few that a table would cost more than the search.
    if before.len() <= u8::BITS as usize {
        let mut matched = 0u8;
        let is_new = |htlc: &&Htlc| {
            let place = (0..before.len()).find(|place| matched >> place & 1 == 0 && before[*place] == **htlc);
            place.inspect(|place| matched |= 1 << place).is_none()
        };
        return after.iter().filter(is_new).copied().collect();
    }
    let mut unmatched: FxHashMap<Htlc, usize> = FxHashMap::default();
    before.iter().for_each(|htlc| *unmatched.entry(*htlc).or_default() += 1);
    let is_new = |htlc: &&Htlc| match unmatched.get_mut(*htlc) {
        Some(count @ 1..) => {
            *count -= 1;
            false
        }
        _ => true,
    };
    after.iter().filter(is_new).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_earlier_htlc_accounts_for_one_equal_later_one_in_short_lists_and_long() {
        let htlc = |amount_msat| Htlc {
            amount_msat,
            ..borsh::BorshDeserialize::deserialize(&mut &[0; 64][..]).unwrap()
        };
        for count in 1..20 {
            let before = Vec::from_iter((0..count).map(|at| htlc(at / 2)));
            let after =
                Vec::from_iter([htlc(99)].into_iter().chain(before.iter().rev().copied()).chain([htlc(0)]));
            assert_eq!(added(&before, &after), [htlc(99), htlc(0)]);
        }
    }
}
