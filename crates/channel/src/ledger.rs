//! What admission needs to know of a channel's past, and how it judges the next step by that.
//!
//! A node cannot decline a commitment that its peer has signed, so refusing one closes the channel. A step is
//! therefore refused only for what it could cost the holder, and never for what the peer does with its own money.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashMap;

use crate::{ChannelState, Commitment, Direction, Htlc, Limits, MAX_HTLCS, OverLimit, Step};

/// What outlives the commitments whose fees were over the limit. Both figures only ever rise.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct FeeMark {
    /// The most by which a commitment that the counterparty holds, revoked or not, is over the limit. That much
    /// of the channel must stay the counterparty's, or mining the commitment would burn the holder's money.
    pub excess_sat: u64,
    /// The most of the holder's money that has been in such a fee.
    pub holder_sat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    funding_sat: u64,
    holder_is_funder: bool,
    holder: Option<Sheet>,
    counterparty: Option<Sheet>,
    mark: Option<FeeMark>,
    past_htlcs: u64,
    /// The count at which this writer first found the channel full. The limit may have fallen far below it.
    #[borsh(skip)]
    full_at: Option<u64>,
}

/// One side's newest commitment, with upper bounds on the holder's money in its fee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sheet {
    commitment: Commitment,
    /// What has left the holder's balance: a funder's fee, and trimmed HTLCs that it offered.
    paid_sat: u64,
    /// Received HTLCs that only the counterparty's dust limit trims. The holder would pay them onward.
    trimmed_sat: u64,
}

impl FeeMark {
    pub fn joined(self, other: Self) -> Self {
        Self {
            excess_sat: self.excess_sat.max(other.excess_sat),
            holder_sat: self.holder_sat.max(other.holder_sat),
        }
    }
}

impl Ledger {
    /// For a channel that `step` opens.
    pub fn opened_by(step: &Step) -> Option<Self> {
        let params = step.open.as_ref()?;
        let (funding_sat, holder_is_funder) = (params.funding.value_sat, params.holder_is_funder);
        Some(Self {
            funding_sat,
            holder_is_funder,
            holder: None,
            counterparty: None,
            mark: None,
            past_htlcs: 0,
            full_at: None,
        })
    }

    /// A state does not say whose money its fees are, so all of it counts as the holder's.
    pub fn of(state: &ChannelState, past_htlcs: u64) -> Self {
        let sheet = |commitment: &Commitment| Sheet {
            commitment: commitment.clone(),
            paid_sat: commitment.fee_sat,
            trimmed_sat: 0,
        };
        Self {
            funding_sat: state.params.funding.value_sat,
            holder_is_funder: state.params.holder_is_funder,
            holder: state.holder.as_ref().map(|holder| sheet(&holder.commitment)),
            counterparty: state.counterparty.last().map(|newest| sheet(&newest.commitment)),
            mark: None,
            past_htlcs,
            full_at: None,
        }
    }

    /// Takes up the channel's saved mark, which says how little of a fee over the limit is the holder's.
    pub fn recall(&mut self, mark: FeeMark, limits: &Limits) {
        self.mark = Some(mark);
        for sheet in self.holder.iter_mut().chain(&mut self.counterparty) {
            if sheet.commitment.fee_sat > limits.fee_limit_sat(self.funding_sat, sheet.commitment.htlcs.len())
            {
                sheet.paid_sat = sheet.paid_sat.min(mark.holder_sat);
            }
        }
    }

    pub fn mark(&self) -> Option<FeeMark> {
        self.mark
    }

    /// Whether the step's commitments add up. If not, the replicas say why.
    pub fn can_judge(&self, step: &Step) -> bool {
        commitments(step).all(|commitment| commitment.validate(self.funding_sat).is_ok())
    }

    /// Gives a commitment that is sent again the order of HTLCs that it had, so that it is the same one.
    pub fn align(&self, step: &mut Step) {
        let reordered = |sheet: &Option<Sheet>, new: &Commitment| {
            let held = sheet.as_ref().map(|sheet| &sheet.commitment);
            held.filter(|held| *held != new && held.is_same_as(new)).cloned()
        };
        if let Some(ours) = &mut step.holder
            && let Some(held) = reordered(&self.holder, &ours.commitment)
        {
            Arc::make_mut(ours).commitment = held;
        }
        if let Some(theirs) = &mut step.counterparty
            && let Some(held) = reordered(&self.counterparty, &theirs.commitment)
        {
            Arc::make_mut(theirs).commitment = held;
        }
    }

    /// Whether the step has other contents under the number of either side's newest commitment.
    pub fn is_replaced_by(&self, step: &Step) -> bool {
        let ours = self.holder.as_ref().zip(step.holder.as_ref().map(|ours| &ours.commitment));
        let theirs =
            self.counterparty.as_ref().zip(step.counterparty.as_ref().map(|theirs| &theirs.commitment));
        let mut sides = ours.into_iter().chain(theirs);
        sides.any(|(Sheet { commitment: held, .. }, new)| held.number == new.number && held != new)
    }

    /// The ledger once `step` is saved, but for its mark.
    pub fn after(&self, step: &Step) -> Self {
        let mut next = self.clone();
        if let Some(holder) = &step.holder {
            next.holder = Some(self.sheet_after(self.holder.as_ref(), &holder.commitment));
        }
        if let Some(counterparty) = &step.counterparty {
            let mut sheet = self.sheet_after(self.counterparty.as_ref(), &counterparty.commitment);
            if let Some(ours) = &next.holder {
                sheet.count_trimmed(&ours.commitment, self.counterparty.as_ref());
                if sheet.commitment.htlcs == ours.commitment.htlcs {
                    sheet.commitment.htlcs = Arc::clone(&ours.commitment.htlcs);
                }
            }
            next.past_htlcs += added(listed(&self.counterparty), &sheet.commitment.htlcs).len() as u64;
            next.counterparty = Some(sheet);
        }
        next
    }

    fn sheet_after(&self, before: Option<&Sheet>, commitment: &Commitment) -> Sheet {
        let paid_sat = match before {
            None if self.holder_is_funder => commitment.fee_sat,
            None => 0,
            // Whatever leaves the balance for no new output may have gone into the fee. That the fee stays as
            // it was proves nothing, since the funder can lower its own part in the same commitment.
            Some(Sheet { commitment: old, paid_sat, .. }) => {
                let mut fall_sat = old.to_holder_sat.saturating_sub(commitment.to_holder_sat);
                if fall_sat > 0 {
                    let new = added(&old.htlcs, &commitment.htlcs);
                    fall_sat = fall_sat.saturating_sub(sum_sat(&new, Direction::Offered));
                }
                paid_sat.saturating_add(fall_sat)
            }
        };
        Sheet { paid_sat: paid_sat.min(commitment.fee_sat), trimmed_sat: 0, commitment: commitment.clone() }
    }

    /// The HTLCs that the holder offers with this step. It can still take them back.
    pub fn offered_by(&self, step: &Step) -> Vec<Htlc> {
        let Some(theirs) = &step.counterparty else { return Vec::new() };
        let mut new = added(listed(&self.counterparty), &theirs.commitment.htlcs);
        new.retain(|htlc| htlc.direction == Direction::Offered);
        new
    }

    /// One that both sides list comes twice.
    pub fn received(&self) -> impl Iterator<Item = &Htlc> {
        let htlcs = self.sheets().flat_map(|sheet| sheet.commitment.htlcs.iter());
        htlcs.filter(|htlc| htlc.direction == Direction::Received)
    }

    pub fn is_full(&self, limits: &Limits) -> bool {
        self.past_htlcs >= limits.max_past_htlcs
    }

    /// The ledger once `step` is saved, if the limits allow that. Its mark must be saved before the step.
    ///
    /// A funder that cannot take its own `update_fee` back may always pay what a bare commitment costs at the
    /// highest rate. A refusal would save nothing, since it forces a close in the same fee spike.
    pub fn admit(&self, step: &Step, limits: &Limits, can_take_back: bool) -> Result<Self, OverLimit> {
        let least_sat = if self.holder_is_funder && !can_take_back { limits.fee_by_rate_sat(0) } else { 0 };
        let mut next = self.after(step);
        // A channel that is over the limit has to shrink and close, at what it costs the holder already.
        let staked_sat = self.sheets().map(Sheet::staked_sat).max().unwrap_or(0);
        let holder = next.holder.as_ref().filter(|_| step.holder.is_some());
        let counterparty = next.counterparty.as_ref().filter(|_| step.counterparty.is_some());
        for (sheet, is_theirs) in [(holder, false), (counterparty, true)] {
            let Some(sheet @ Sheet { commitment, .. }) = sheet else { continue };
            let limit_sat = limits.fee_limit_sat(self.funding_sat, commitment.htlcs.len()).max(least_sat);
            let allowed_sat = limit_sat.max(staked_sat);
            if sheet.staked_sat() > allowed_sat {
                return Err(OverLimit::Fee { fee_sat: sheet.staked_sat(), limit_sat });
            }
            if commitment.fee_sat > allowed_sat {
                let excess_sat = if is_theirs { commitment.fee_sat - allowed_sat } else { 0 };
                let mark = FeeMark { excess_sat, holder_sat: sheet.paid_sat };
                next.mark = Some(mark.joined(next.mark.unwrap_or_default()));
            }
        }
        if next.overdrawn_sat() > self.overdrawn_sat() {
            let limit_sat = limits.fee_limit_sat(self.funding_sat, 0);
            return Err(OverLimit::Fee { fee_sat: limit_sat + next.overdrawn_sat(), limit_sat });
        }
        next.full_at = self.is_full(limits).then(|| self.full_at.unwrap_or(self.past_htlcs));
        if next.full_at.is_some_and(|full_at| self.past_htlcs - full_at >= allowance(limits))
            && commitments(step).any(|new| self.lacks_an_htlc_of(new))
        {
            return Err(OverLimit::PastHtlcs { most: limits.max_past_htlcs });
        }
        Ok(next)
    }

    /// How far over the limit the holder's loss would be, if the counterparty's dearest commitment were mined.
    /// A penalty takes all but the fee, so the counterparty's own balance pays first.
    fn overdrawn_sat(&self) -> u64 {
        let Some(mark) = self.mark else { return 0 };
        let held_sat = self.sheets().map(Sheet::held_sat).max().unwrap_or(0);
        held_sat.saturating_add(mark.excess_sat).saturating_sub(self.funding_sat)
    }

    /// An HTLC that one side has must get into the other's commitment before it can be failed.
    fn lacks_an_htlc_of(&self, commitment: &Commitment) -> bool {
        !added(listed(&self.counterparty), &added(listed(&self.holder), &commitment.htlcs)).is_empty()
    }

    fn sheets(&self) -> impl Iterator<Item = &Sheet> {
        self.holder.iter().chain(&self.counterparty)
    }
}

impl Sheet {
    /// The holder's commitment shows the HTLCs that a higher dust limit hides in the counterparty's fee.
    fn count_trimmed(&mut self, ours: &Commitment, before: Option<&Self>) {
        let gap_sat = self.commitment.fee_sat.saturating_sub(ours.fee_sat);
        if gap_sat > 0 {
            let hidden = added(&self.commitment.htlcs, &ours.htlcs);
            let offered_sat = sum_sat(&hidden, Direction::Offered).min(gap_sat);
            self.paid_sat = self.paid_sat.max(offered_sat);
            self.trimmed_sat = sum_sat(&hidden, Direction::Received).min(gap_sat);
            if let Some(before) = before {
                // An HTLC that fails can make up for what the balance loses to the fee, and one that is settled looks
                // the same. The holder's commitment tells them apart, since either reaches it first.
                let lost_since = |other| own_sat(other).saturating_sub(own_sat(&self.commitment));
                let new_sat =
                    lost_since(ours).saturating_sub(offered_sat).min(lost_since(&before.commitment));
                let paid_sat = before.paid_sat.saturating_add(new_sat.min(gap_sat));
                self.paid_sat = self.paid_sat.max(paid_sat.min(self.commitment.fee_sat));
            }
        }
    }

    fn staked_sat(&self) -> u64 {
        self.paid_sat.saturating_add(self.trimmed_sat).min(self.commitment.fee_sat)
    }

    /// An offered HTLC may fail, and a received one may be paid onward, so all count as the holder's.
    fn held_sat(&self) -> u64 {
        self.commitment
            .htlcs
            .iter()
            .map(Htlc::amount_sat)
            .fold(self.commitment.to_holder_sat, u64::saturating_add)
    }
}

/// A full channel's peer does not know of the limit. This leaves the node time to tell it, by `shutdown`.
fn allowance(limits: &Limits) -> u64 {
    (limits.max_past_htlcs / 16).max(2 * MAX_HTLCS as u64)
}

fn commitments(step: &Step) -> impl Iterator<Item = &Commitment> {
    let ours = step.holder.iter().map(|holder| &holder.commitment);
    ours.chain(step.counterparty.iter().map(|theirs| &theirs.commitment))
}

fn listed(sheet: &Option<Sheet>) -> &[Htlc] {
    sheet.as_ref().map_or(&[], |sheet| &sheet.commitment.htlcs)
}

/// The holder's balance, with the HTLCs that it has offered.
fn own_sat(commitment: &Commitment) -> u64 {
    commitment.to_holder_sat.saturating_add(sum_sat(&commitment.htlcs, Direction::Offered))
}

fn sum_sat(htlcs: &[Htlc], direction: Direction) -> u64 {
    htlcs.iter().filter(|htlc| htlc.direction == direction).map(Htlc::amount_sat).fold(0, u64::saturating_add)
}

/// The HTLCs that `after` has beyond `before`. Twins count each.
pub fn added(before: &[Htlc], after: &[Htlc]) -> Vec<Htlc> {
    let shared = before.iter().zip(after).take_while(|(old, new)| old == new).count();
    let (before, after) = (&before[shared..], &after[shared..]);
    if before.is_empty() || after.is_empty() {
        return after.to_vec();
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
