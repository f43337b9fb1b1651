//! What admission needs to know of a channel's past, and how it judges the next step by that.
//!
//! A node cannot decline a commitment that its peer has signed, so refusing one closes the channel. A step is
//! therefore refused only for what it could cost the holder, and never for what the peer does with its own money.

mod claimable;
mod mark;
mod sheet;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::mark::FeeMark;
use self::{claimable::Claimable, sheet::Sheet};
use crate::{
    ChannelState, Commitment, DUST_SAT, Direction, Htlc, Limits, MAX_HTLCS, OverLimit, PaymentHash, Side,
    Step, Update,
};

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
    #[borsh(skip)]
    claimable: Claimable,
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
            claimable: Claimable::default(),
        })
    }

    /// A state does not say whose money its fees are, so all of it counts as the holder's.
    pub fn of(state: &ChannelState, past_htlcs: u64) -> Self {
        let sheet = |commitment: &Commitment| Sheet::new(commitment, commitment.fee_sat);
        Self {
            funding_sat: state.params.funding.value_sat,
            holder_is_funder: state.params.holder_is_funder,
            holder: state.holder.as_ref().map(|holder| sheet(&holder.commitment)),
            counterparty: state.counterparty.last().map(|newest| sheet(&newest.commitment)),
            mark: None,
            past_htlcs,
            full_at: None,
            claimable: Claimable::default(),
        }
    }

    /// Takes up the channel's saved mark, which says how little of a high fee is the holder's.
    pub fn recall(&mut self, mark: FeeMark, limits: &Limits) {
        // A lower bound may have reached only a minority, so this writer relies on none that it has not saved.
        self.mark = Some(if mark.is_dated() { mark.with_holder_sat(0, 0) } else { mark });
        let ours = self.holder.as_mut().filter(|_| self.holder_is_funder);
        for sheet in ours.into_iter().chain(&mut self.counterparty) {
            let limit_sat = limits.fee_limit_sat(self.funding_sat, sheet.htlcs().len());
            if mark.is_dated() || sheet.commitment.fee_sat > limit_sat {
                sheet.paid_sat = sheet.paid_sat.min(mark.holder_sat());
            }
        }
        if let (Some(ours), Some(theirs), false) =
            (&mut self.holder, &self.counterparty, self.holder_is_funder)
        {
            ours.bound_by(theirs);
        }
    }

    pub fn note_saved(&mut self, mark: FeeMark) {
        self.mark = Some(mark);
    }

    /// A mark to save once the update before `seq` is, if the last one is now much too high. Nothing need wait for it.
    pub fn lower_mark(&mut self, seq: u64, limits: &Limits) -> Option<FeeMark> {
        let (paid_sat, slack_sat) = (self.marked_sat(), limits.fee_limit_sat(self.funding_sat, 0) / 32);
        let mark =
            self.mark.as_mut().filter(|mark| mark.is_dated() && mark.holder_sat() > paid_sat + slack_sat)?;
        *mark = mark.with_holder_sat(paid_sat, seq);
        Some(*mark)
    }

    /// The node is saving the preimages of these hashes, as it does before it settles.
    pub fn note_preimages(&mut self, hashes: &FxHashSet<PaymentHash>) {
        self.claimable.note(listed(&self.holder), hashes, true);
    }

    /// The replicas hold the preimages of these.
    pub fn recall_preimages(&mut self, hashes: &FxHashSet<PaymentHash>) {
        self.claimable.note(listed(&self.holder), hashes, false);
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
            next.move_ours(&holder.commitment);
        }
        if let Some(counterparty) = &step.counterparty {
            next.move_theirs(&counterparty.commitment);
            next.past_htlcs += added(listed(&self.counterparty), listed(&next.counterparty)).len() as u64;
        }
        if let (Some(ours), Some(theirs)) = (&next.holder, &mut next.counterparty)
            && theirs.htlcs() == ours.htlcs()
        {
            theirs.commitment.htlcs = Arc::clone(&ours.commitment.htlcs);
        }
        next.claimable = next.claimable.keep_only(next.received());
        next
    }

    fn move_ours(&mut self, new: &Commitment) {
        self.holder = Some(match (&self.holder, &mut self.counterparty) {
            (None, _) => self.first_sheet(new),
            (Some(old), _) if old.commitment == *new => return,
            (Some(old), Some(theirs)) if !self.holder_is_funder => {
                old.next_of_ours(new, theirs, &self.claimable)
            }
            (Some(old), theirs) => old.next_if_funding(Side::Holder, new, theirs.as_ref(), &self.claimable),
        });
    }

    fn move_theirs(&mut self, new: &Commitment) {
        self.counterparty = Some(match (&self.counterparty, &self.holder) {
            (None, _) => self.first_sheet(new),
            (Some(old), _) if old.commitment == *new => return,
            (Some(old), Some(ours)) if !self.holder_is_funder => {
                old.next_of_theirs(new, ours, &self.claimable)
            }
            (Some(old), ours) => old.next_if_funding(Side::Counterparty, new, ours.as_ref(), &self.claimable),
        });
    }

    fn first_sheet(&self, commitment: &Commitment) -> Sheet {
        Sheet::new(commitment, if self.holder_is_funder { commitment.fee_sat } else { 0 })
    }

    /// The HTLCs that the holder offers with this step. It can still take them back.
    pub fn offered_by(&self, step: &Step) -> Vec<Htlc> {
        let Some(theirs) = &step.counterparty else { return Vec::new() };
        let mut new = added(listed(&self.counterparty), &theirs.commitment.htlcs);
        new.retain(|htlc| htlc.direction == Direction::Offered);
        new
    }

    pub fn holder_commitment(&self) -> Option<&Commitment> {
        self.holder.as_ref().map(|sheet| &sheet.commitment)
    }

    /// One that both sides list comes twice.
    pub fn received(&self) -> impl Iterator<Item = &Htlc> {
        let htlcs = self.sheets().flat_map(|sheet| sheet.commitment.htlcs.iter());
        htlcs.filter(|htlc| htlc.direction == Direction::Received)
    }

    pub fn is_full(&self, limits: &Limits) -> bool {
        self.past_htlcs >= limits.max_past_htlcs
    }

    /// The ledger once `update` is saved, if the limits allow that. Its mark must be saved first.
    ///
    /// A funder that cannot take its own `update_fee` back may always pay what a bare commitment costs at the
    /// highest rate. A refusal would save nothing, since it forces a close in the same fee spike.
    pub fn admit(&self, update: &Update, limits: &Limits, can_take_back: bool) -> Result<Self, OverLimit> {
        let step = &update.step;
        let least_sat = if self.holder_is_funder && !can_take_back { limits.fee_by_rate_sat(0) } else { 0 };
        let (mut next, mut mark) = (self.after(step), self.mark);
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
            let foreseen_sat = if is_theirs { next.small_offers_sat() } else { 0 };
            let coming_sat = sheet.staked_sat().saturating_add(foreseen_sat);
            // Dust that may be long settled must not fill the limit, or a step that cannot be taken back would pass it.
            let spared_sat = sheet.doubtful_sat.min(sheet.paid_sat).min(allowed_sat / 4);
            if is_theirs
                && can_take_back
                && sheet.paid_sat > 0
                && coming_sat > allowed_sat - spared_sat
                && commitment.fee_sat.saturating_add(foreseen_sat) > allowed_sat
                && self.gets_dust_from(commitment)
            {
                return Err(OverLimit::Fee { fee_sat: coming_sat + spared_sat, limit_sat });
            }
            // A fee with the peer's money in it is marked early, so that a new writer finds room left.
            let is_shared = if self.holder_is_funder {
                sheet.paid_sat + DUST_SAT <= commitment.fee_sat
            } else {
                is_theirs
            };
            let is_early = is_shared && commitment.fee_sat > limit_sat / 2;
            if commitment.fee_sat > allowed_sat || is_early {
                let excess_sat = if is_theirs { commitment.fee_sat.saturating_sub(allowed_sat) } else { 0 };
                let mark = mark.get_or_insert_default();
                mark.excess_sat = mark.excess_sat.max(excess_sat);
            }
        }
        // The mark is saved first, so it may be recalled with either ledger.
        let paid_sat = self.marked_sat().max(next.marked_sat());
        let is_kept =
            |mark: &FeeMark| Some(*mark) == self.mark && mark.is_dated() && mark.holder_sat() >= paid_sat;
        next.mark =
            mark.map(|mark| if is_kept(&mark) { mark } else { mark.with_holder_sat(paid_sat, update.seq) });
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

    /// Where the peer funds, the small HTLCs of the holder's that only the counterparty's commitment lists.
    fn small_offers_sat(&self) -> u64 {
        let sides = self.holder.as_ref().zip(self.counterparty.as_ref()).filter(|_| !self.holder_is_funder);
        sides.map_or(0, |(ours, theirs)| ours.small_offers_sat(theirs))
    }

    /// Whether the counterparty's next commitment has new HTLCs of the holder's that either side may trim.
    fn gets_dust_from(&self, new: &Commitment) -> bool {
        let sides = self.holder.as_ref().zip(self.counterparty.as_ref()).filter(|_| !self.holder_is_funder);
        sides.is_some_and(|(ours, theirs)| theirs.gets_dust_from(new, ours))
    }

    /// What a mark has to cover. Where the peer funds, the holder's commitment follows from the counterparty's.
    fn marked_sat(&self) -> u64 {
        let ours = self.holder.iter().filter(|_| self.holder_is_funder);
        ours.chain(&self.counterparty).map(|sheet| sheet.paid_sat).max().unwrap_or(0)
    }

    /// An HTLC that one side has must get into the other's commitment before it can be failed.
    fn lacks_an_htlc_of(&self, commitment: &Commitment) -> bool {
        !added(listed(&self.counterparty), &added(listed(&self.holder), &commitment.htlcs)).is_empty()
    }

    fn sheets(&self) -> impl Iterator<Item = &Sheet> {
        self.holder.iter().chain(&self.counterparty)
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
    sheet.as_ref().map_or(&[], Sheet::htlcs)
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
