//! How much of a commitment's fee may be the holder's money.
//!
//! A commitment shows only the sum, so these are upper bounds. They rest on BOLT 2's order: what the holder does
//! reaches the counterparty's commitment first, and what the counterparty does reaches the holder's first.
//! A fall of the counterparty's fee is never credited, since it could lower its own part to wipe out the holder's.

use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashSet;

use super::{Claimable, added};
use crate::{Commitment, Direction, Htlc, Side, commitment_weight};

/// The highest dust limit that nodes commonly choose for their own commitments.
const COMMON_DUST_SAT: u64 = 546;

/// Balances are rounded, so what a step moves is worked out in these, and its fraction of a satoshi is dropped.
type Msat = i128;

/// One side's newest commitment, with upper bounds on the holder's money in its fee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Sheet {
    pub commitment: Commitment,
    /// A funder's fee, and trimmed HTLCs that the holder offered.
    pub paid_sat: u64,
    /// Received HTLCs that only the counterparty's dust limit trims. The holder would pay them onward.
    trimmed_sat: u64,
    /// The least HTLC that this side has been seen to list, or 0. Its dust limit is no higher.
    #[borsh(skip)]
    least_listed_sat: u64,
    /// Offered HTLCs in this fee that have left the holder's commitment, and so leave the next of this side.
    #[borsh(skip)]
    leaving_sat: u64,
    /// Where the holder funds, the received HTLCs in `paid_sat` that only the counterparty's dust limit trims.
    #[borsh(skip)]
    hidden_sat: u64,
    /// Where the holder funds, what outputs were charged beyond the rise that the fee showed.
    #[borsh(skip)]
    presumed_sat: u64,
    /// How much of `paid_sat` may be settled by now, going by the falls of the holder's commitment's fee.
    #[borsh(skip)]
    pub doubtful_sat: u64,
}

impl Sheet {
    pub fn new(commitment: &Commitment, paid_sat: u64) -> Self {
        let (commitment, paid_sat) = (commitment.clone(), paid_sat.min(commitment.fee_sat));
        Self {
            commitment,
            paid_sat,
            trimmed_sat: 0,
            least_listed_sat: 0,
            leaving_sat: 0,
            hidden_sat: 0,
            presumed_sat: 0,
            doubtful_sat: 0,
        }
    }

    pub fn staked_sat(&self) -> u64 {
        self.paid_sat.saturating_add(self.trimmed_sat).min(self.commitment.fee_sat)
    }

    /// An offered HTLC may fail, and a received one may be paid onward, so all count as the holder's.
    pub fn held_sat(&self) -> u64 {
        self.htlcs().iter().map(Htlc::amount_sat).fold(self.commitment.to_holder_sat, u64::saturating_add)
    }

    /// The offered HTLCs of `theirs` that this, the holder's side, trims or may be about to.
    pub fn small_offers_sat(&self, theirs: &Self) -> u64 {
        sat(self.small_offers(theirs))
    }

    /// Whether the next commitment of this, the counterparty's side, offers more that either side may trim.
    pub fn gets_dust_from(&self, new: &Commitment, ours: &Self) -> bool {
        fall(&self.commitment, new) >= SAT || ours.small_offers(&Self::new(new, 0)) > ours.small_offers(self)
    }

    /// Either side's next sheet where the holder funds. The fee is all the holder's, but for dust that was seen
    /// to leave the counterparty's balance. `other` is the other side's sheet.
    pub fn next_if_funding(
        &self,
        side: Side,
        new: &Commitment,
        other: Option<&Self>,
        claimable: &Claimable,
    ) -> Self {
        let (old, mut next) = (&self.commitment, self.followed_by(new));
        let ours = other.filter(|_| side == Side::Counterparty);
        let hidden = ours.map_or_else(Vec::new, |ours| next.unlisted(ours.htlcs()));
        // One that seems to stay may have been settled, with a twin in its place.
        let twins = claimed(&new.htlcs, claimable);
        let gain = msat(new.to_counterparty_sat) - msat(old.to_counterparty_sat)
            + sum(&added(&old.htlcs, &new.htlcs), Direction::Received);
        let their_loss = -gain - sum(&hidden, Direction::Received) - twins;
        let their_new_dust = their_loss.max(0);
        // Dust that goes back to the counterparty makes as much room in the fee.
        let gone = added(&new.htlcs, &old.htlcs);
        let may_be_theirs = sum(&gone, Direction::Offered) + sum(&gone, Direction::Received)
            - sum(claimable.sure_among(&gone), Direction::Received);
        next.hidden_sat = sat(sum(&hidden, Direction::Received));
        let newly_hidden = msat(next.hidden_sat.saturating_sub(self.hidden_sat));
        let their_old_dust = (gain + newly_hidden - may_be_theirs).max(0);
        let change = msat(new.fee_sat) - msat(old.fee_sat) - their_new_dust + their_old_dust;
        // The refund of a failed HTLC hides as much of their new dust, if the other side bears that out.
        let borne_out = other.map_or(0, |other| {
            let failed = if ours.is_some() { gone } else { added(other.htlcs(), &gone) };
            let refund = sum(&failed, Direction::Received) - claimed(&failed, claimable);
            let most = match side {
                Side::Holder => self.paid() + change - other.paid(),
                Side::Counterparty => other.unpaid() - self.unpaid() - their_new_dust,
            };
            ((their_loss + refund).max(0) - their_new_dust).min(most).max(0)
        });
        let change = change - borne_out;

        // Only what outputs cost is credited. Any other fall may be received dust that is settled.
        let outputs = cost_of_outputs(old, new) * self.paid() / msat(old.fee_sat).max(1);
        let least = Some(fall(old, new)).filter(|fall| *fall > 0).unwrap_or(outputs.min(0));
        let shown = change.max(least);
        // Such dust can also hide what new outputs cost. If it did not, that is given back as they go.
        let presumed = if outputs > 0 {
            outputs.min(msat(new.fee_sat) - their_new_dust - borne_out - self.paid()).max(shown) - shown
        } else {
            (least - shown).max(-msat(self.presumed_sat)) * Msat::from(outputs < 0)
        };
        next.presumed_sat = sat(msat(self.presumed_sat) + presumed);
        next.charge(self.paid() + shown + presumed);
        next
    }

    /// The holder's next sheet where the counterparty funds. What is in both fees is known from `theirs`.
    pub fn next_of_ours(&self, new: &Commitment, theirs: &mut Self, claimable: &Claimable) -> Self {
        let (old, mut next) = (&self.commitment, self.followed_by(new));
        let gone = added(&new.htlcs, &old.htlcs);
        theirs.leaving_sat += sat(sum(&theirs.unlisted(&gone), Direction::Offered));
        theirs.doubtful_sat += sat(room_over(new, old));

        // Only what their commitment has already can arrive here. An offered HTLC that is more than that, and has
        // not come back to the balance, was settled.
        let settling = claimed(&added(theirs.htlcs(), &old.htlcs), claimable);
        let arriving = own(old) - own(&theirs.commitment) + settling + self.small_offers(theirs);
        let offering = added(&old.htlcs, theirs.htlcs());
        let listed: FxHashSet<_> = new.htlcs.iter().filter(|_| !offering.is_empty()).collect();
        let offered = sum(offering.iter().filter(|htlc| listed.contains(htlc)), Direction::Offered);
        let most_refunded =
            msat(new.to_holder_sat) - msat(old.to_holder_sat) + offered + arriving.max(0) + 2 * SAT;
        let settled = gone.iter().filter(|htlc| Msat::from(htlc.amount_msat) > most_refunded);
        let by_steps =
            self.paid() + (own(old) - own(new) - sum(settled, Direction::Offered) + settling).max(0);

        let (by_theirs, unexplained) = next.bounds_by(theirs);
        next.charge(by_steps.min(by_theirs).max(unexplained.min(self.paid() + fall(old, new))));
        next
    }

    /// For the holder's side where the counterparty funds, once more is known of `theirs` than a state says.
    pub fn bound_by(&mut self, theirs: &Self) {
        let (by_theirs, unexplained) = self.bounds_by(theirs);
        self.charge(self.paid().min(by_theirs.max(unexplained)));
    }

    /// What the holder's fee has if its dust limit is a common one, and what it has if no HTLC explains its lower
    /// balance. That takes a higher dust limit, or a balance that is trimmed.
    fn bounds_by(&self, theirs: &Self) -> (Msat, Msat) {
        let shortfall = own(&theirs.commitment) - own(&self.commitment);
        let in_theirs_alone = sum(&theirs.unlisted(self.htlcs()), Direction::Offered);
        let usual = shortfall.max(0).min(self.small_offers(theirs) - in_theirs_alone);
        let resolved = sum(&added(self.htlcs(), theirs.htlcs()), Direction::Offered)
            - sum(&self.unlisted(theirs.htlcs()), Direction::Offered)
            + sum(&added(theirs.htlcs(), self.htlcs()), Direction::Received);
        (theirs.paid() + usual, theirs.paid() + shortfall - resolved)
    }

    /// The counterparty's next sheet where it funds. `claimable` are the received HTLCs whose preimages are saved.
    pub fn next_of_theirs(&self, new: &Commitment, ours: &Self, claimable: &Claimable) -> Self {
        let (old, mut next) = (&self.commitment, self.followed_by(new));
        let hidden = next.unlisted(&ours.commitment.htlcs);
        let missing = added(&new.htlcs, ours.htlcs());
        // A step may settle an HTLC in both commitments at once.
        let left_both = added(&missing, &added(&new.htlcs, &old.htlcs));
        let sure = sum(
            claimable.sure_among(&missing).union(&claimable.sure_among(&left_both)).copied(),
            Direction::Received,
        );
        let left_both = claimed(&left_both, claimable);
        let room = room_over(&ours.commitment, new) + ours.small_offers(&next);
        let kept = (self.paid() - msat(self.leaving_sat)).max(0);

        // An offered HTLC that fails makes up for what goes into the fee, and one that is settled looks the same.
        // The holder's commitment tells them apart, since either reaches it first.
        let if_settling = |settled: Msat| {
            (self.paid() + own(old)).min(ours.paid() + own(&ours.commitment)) + settled - own(new)
        };
        // A twin may have taken the place of an offered HTLC, which shows as a fall and leaves the fee alone.
        let has_twin = added(ours.htlcs(), &new.htlcs).len() > added(&old.htlcs, &new.htlcs).len();
        let fall = Some(fall(old, new)).filter(|fall| !has_twin || *fall <= room).unwrap_or(0);

        let most = if left_both == 0 { room } else { room.max(room_over(old, new)) };
        let by_preimages = if_settling(claimed(&missing, claimable) + left_both).min(kept + most.max(fall));
        // The fee need not grow for these, since the counterparty's dust may be failed to make room.
        let by_preimages =
            by_preimages.max(if sure > 0 { if_settling(sure).min(kept + fall + sure) } else { 0 });
        // For a node that settles without saving the preimage, as far as the fee has plainly grown.
        let all_hidden = sum(&hidden, Direction::Offered) + sum(&hidden, Direction::Received);
        let gap = (growth_over(&ours.commitment, new) - all_hidden).min(growth_over(old, new));
        let dropped = sum(&missing, Direction::Received) - sum(&hidden, Direction::Received);
        let by_gap = if_settling(dropped).min(kept + gap);

        let shown = sum(&hidden, Direction::Offered).min(room);
        next.charge((kept + fall).max(by_preimages).max(by_gap).max(shown));
        // They may only be late, unless the fee has grown by more than the holder's own HTLCs explain.
        let is_trimming = growth_over(&ours.commitment, new) > sum(&hidden, Direction::Offered) + fall;
        let most = if is_trimming { room + msat(ours.commitment.fee_sat) } else { room };
        next.trimmed_sat = sat((sum(&hidden, Direction::Received) - claimed(&hidden, claimable)).min(most));
        next
    }

    pub fn htlcs(&self) -> &[Htlc] {
        &self.commitment.htlcs
    }

    fn followed_by(&self, new: &Commitment) -> Self {
        let least_listed_sat = self.least_listed_sat().unwrap_or(0);
        Self { least_listed_sat, doubtful_sat: self.doubtful_sat.min(self.paid_sat), ..Self::new(new, 0) }
    }

    fn least_listed_sat(&self) -> Option<u64> {
        let earlier = Some(self.least_listed_sat).filter(|sat| *sat > 0);
        self.htlcs().iter().map(Htlc::amount_sat).chain(earlier).min()
    }

    /// Those of the other side's HTLCs that this side may be trimming.
    fn unlisted(&self, others: &[Htlc]) -> Vec<Htlc> {
        let least_sat = self.least_listed_sat().unwrap_or(u64::MAX);
        others.iter().filter(|htlc| htlc.amount_sat() < least_sat).copied().collect()
    }

    fn small_offers(&self, theirs: &Self) -> Msat {
        let unlisted = self.unlisted(theirs.htlcs());
        sum(unlisted.iter().filter(|htlc| htlc.amount_sat() < COMMON_DUST_SAT), Direction::Offered)
    }

    fn paid(&self) -> Msat {
        msat(self.paid_sat)
    }

    fn unpaid(&self) -> Msat {
        msat(self.commitment.fee_sat) - self.paid()
    }

    fn charge(&mut self, paid: Msat) {
        self.paid_sat = sat(paid).min(self.commitment.fee_sat);
    }
}

const SAT: Msat = 1000;

fn msat(sat: u64) -> Msat {
    Msat::from(sat) * SAT
}

fn sat(msat: Msat) -> u64 {
    u64::try_from(msat.max(0) / SAT).unwrap_or(u64::MAX)
}

fn sum<'a>(htlcs: impl IntoIterator<Item = &'a Htlc>, direction: Direction) -> Msat {
    htlcs
        .into_iter()
        .filter(|htlc| htlc.direction == direction)
        .map(|htlc| Msat::from(htlc.amount_msat))
        .sum()
}

fn claimed(htlcs: &[Htlc], claimable: &Claimable) -> Msat {
    sum(claimable.among(htlcs), Direction::Received)
}

/// The holder's balance, with the HTLCs that it has offered.
fn own(commitment: &Commitment) -> Msat {
    msat(commitment.to_holder_sat) + sum(&*commitment.htlcs, Direction::Offered)
}

/// What has left the holder's balance for no new output.
fn fall(old: &Commitment, new: &Commitment) -> Msat {
    let offered = sum(&added(&old.htlcs, &new.htlcs), Direction::Offered);
    (msat(old.to_holder_sat) - msat(new.to_holder_sat) - offered).max(0)
}

/// The most dust that `new` can have beyond `other`, at the same fee rate. Fewer outputs cost the funder less,
/// which at a high rate would hide as much.
fn room_over(other: &Commitment, new: &Commitment) -> Msat {
    (msat(new.fee_sat) - msat(other.fee_sat) - cost_of_outputs(other, new).min(0)).max(0)
}

/// The least, if that rate stays.
fn growth_over(other: &Commitment, new: &Commitment) -> Msat {
    let rounding = msat(new.htlcs.len() as u64 + 2);
    msat(new.fee_sat) - msat(other.fee_sat) - cost_of_outputs(other, new).max(0) - rounding
}

/// What the further outputs of `new` would cost if the fee of `other` had no dust in it.
fn cost_of_outputs(other: &Commitment, new: &Commitment) -> Msat {
    let weight = |commitment: &Commitment| Msat::from(commitment_weight(commitment.htlcs.len()).to_wu());
    msat(other.fee_sat) * (weight(new) - weight(other)) / weight(other)
}
