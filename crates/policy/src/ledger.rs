//! What admission needs to know of a channel, and how it judges the next step by that.
//!
//! A node cannot decline a commitment that its peer has signed, so refusing one closes the channel. A step is
//! therefore refused only for what it could cost the holder, and never for what the peer does with its own money.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EndedOffers, Limits, Node, OverLimit};
use channel::{
    ChannelLimits, ChannelParams, ChannelState, Commitment, Direction, Fees, Htlc, MAX_HTLCS, Side, Step,
    added, check_params,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    funding_sat: u64,
    funder: Side,
    fixed: Option<ChannelLimits>,
    holder: Option<Commitment>,
    counterparty: Option<Commitment>,
    fees: Fees,
    /// The most by which a commitment of the counterparty's was over the limit before fees were declared.
    earlier_excess_sat: u64,
    past_htlcs: u64,
    /// The count at which this writer first found the channel full. The limit may have fallen far below it.
    #[borsh(skip)]
    full_at: Option<u64>,
    #[borsh(skip)]
    ended: EndedOffers,
}

impl Ledger {
    /// For a channel that `step` opens, if its parameters are valid.
    pub fn opened_by(step: &Step) -> Option<Self> {
        step.open.as_deref().filter(|params| check_params(params).is_ok()).map(Self::new)
    }

    fn new(params: &ChannelParams) -> Self {
        Self {
            funding_sat: params.funding.value_sat,
            funder: params.funder(),
            fixed: params.limits,
            holder: None,
            counterparty: None,
            fees: Fees::default(),
            earlier_excess_sat: 0,
            past_htlcs: 0,
            full_at: None,
            ended: EndedOffers::default(),
        }
    }

    pub fn of(state: &ChannelState, past_htlcs: u64) -> Self {
        Self {
            holder: state.holder.as_ref().map(|holder| holder.commitment.clone()),
            counterparty: state.counterparty.last().map(|newest| newest.commitment.clone()),
            fees: state.fees,
            past_htlcs,
            ..Self::new(&state.params)
        }
    }

    pub fn with_earlier_excess(self, earlier_excess_sat: u64) -> Self {
        Self { earlier_excess_sat, ..self }
    }

    pub fn with_ended(self, ended: EndedOffers) -> Self {
        Self { ended, ..self }
    }

    /// Whether the step's commitments add up. If not, the replicas say why.
    pub fn can_judge(&self, step: &Step) -> bool {
        step.commitments().all(|(_, commitment)| commitment.validate(self.funding_sat).is_ok())
    }

    /// Gives a commitment that is sent again the order of HTLCs and the declaration that it had, so that the step
    /// is the same one.
    pub fn align(&self, step: &mut Step) {
        let held =
            |side, new: &Commitment| self.commitment(side).filter(|held| held.is_same_as(new)).cloned();
        if let Some(ours) = &mut step.holder
            && let Some(held) = held(Side::Holder, &ours.commitment)
        {
            (Arc::make_mut(ours).commitment, step.own_fees.holder) = (held, self.fees.own.holder);
        }
        if let Some(theirs) = &mut step.counterparty
            && let Some(held) = held(Side::Counterparty, &theirs.commitment)
        {
            (Arc::make_mut(theirs).commitment, step.own_fees.counterparty) =
                (held, self.fees.own.counterparty);
        }
    }

    /// Whether the step has other contents under the number of either side's newest commitment.
    pub fn is_replaced_by(&self, step: &Step) -> bool {
        step.commitments().any(|(side, new)| {
            self.commitment(side).is_some_and(|held| held.number == new.number && held != new)
        })
    }

    /// The ledger once `step` is saved.
    pub fn after(&self, step: &Step) -> Self {
        let newest = |side| step.commitment(side).or(self.commitment(side)).cloned();
        let (holder, mut counterparty) = (newest(Side::Holder), newest(Side::Counterparty));
        if let (Some(ours), Some(theirs)) = (&holder, &mut counterparty)
            && theirs.htlcs == ours.htlcs
        {
            theirs.htlcs = Arc::clone(&ours.htlcs);
        }
        let past_htlcs = self.past_htlcs + self.added_by(step).len() as u64;
        let ended = self.ended.after(self.holder.as_ref(), self.counterparty.as_ref(), step);
        Self { holder, counterparty, fees: self.fees.after(step), past_htlcs, ended, ..*self }
    }

    /// The HTLCs that the holder offers with this step. It can still take them back.
    pub fn offered_by(&self, step: &Step) -> Vec<Htlc> {
        let Some(next) = step.commitment(Side::Counterparty) else { return Vec::new() };
        let old = self
            .counterparty
            .as_ref()
            .map(|theirs| self.ended.carried_on(self.holder.as_ref(), theirs, step));
        let mut new = added(&old.unwrap_or_default(), &next.htlcs);
        new.retain(|htlc| htlc.direction == Direction::Offered);
        new
    }

    /// How many of the counterparty's HTLCs the step signs into its commitment, and so into the history.
    pub fn received_by(&self, step: &Step) -> usize {
        self.added_by(step).iter().filter(|htlc| htlc.direction == Direction::Received).count()
    }

    fn added_by(&self, step: &Step) -> Vec<Htlc> {
        added(self.listed(Side::Counterparty), htlcs_of(step.commitment(Side::Counterparty)))
    }

    pub fn holder_commitment(&self) -> Option<&Commitment> {
        self.holder.as_ref()
    }

    /// One that both sides list comes twice.
    pub fn received(&self) -> impl Iterator<Item = &Htlc> {
        let htlcs = self.commitments().flat_map(|(_, commitment)| commitment.htlcs.iter());
        htlcs.filter(|htlc| htlc.direction == Direction::Received)
    }

    /// The most that one side's commitment lists.
    pub fn count_received(&self, counts: impl Fn(&Htlc) -> bool) -> usize {
        let counts = |htlc: &&Htlc| htlc.direction == Direction::Received && counts(htlc);
        self.commitments().map(|(_, one)| one.htlcs.iter().filter(counts).count()).max().unwrap_or(0)
    }

    pub fn has_slots(&self) -> bool {
        self.fixed.is_some()
    }

    pub fn is_full(&self, limits: &Limits) -> bool {
        self.past_htlcs >= limits.max_past_htlcs
    }

    /// The ledger once `step` is saved, if the limits allow that.
    pub fn admit(&self, step: &Step, limits: &Limits, node: Node) -> Result<Self, OverLimit> {
        let mut next = self.after(step);
        self.check_slots(step)?;
        self.check_fees(step, &next, |htlcs| match self.fixed {
            Some(fixed) => fixed.fee_sat(),
            None => limits.fee_limit_sat(self.funding_sat, htlcs, self.funder, node),
        })?;
        next.full_at = self.is_full(limits).then(|| self.full_at.unwrap_or(self.past_htlcs));
        if next.full_at.is_some_and(|full_at| self.past_htlcs - full_at >= allowance(limits))
            && step.commitments().any(|(_, new)| self.lacks_an_htlc_of(new))
        {
            return Err(OverLimit::PastHtlcs { most: limits.max_past_htlcs });
        }
        Ok(next)
    }

    fn check_slots(&self, step: &Step) -> Result<(), OverLimit> {
        let is_passed = |most: &u16| step.commitments().any(|(_, new)| new.htlcs_one_way() > (*most).into());
        let passed = self.fixed.map(|fixed| fixed.htlcs_each_way).filter(is_passed);
        passed.map_or(Ok(()), |most| Err(OverLimit::Slots { most }))
    }

    /// `limit_for` gives the fee limit of a commitment with so many HTLCs.
    fn check_fees(
        &self,
        step: &Step,
        next: &Self,
        limit_for: impl Fn(usize) -> u64,
    ) -> Result<(), OverLimit> {
        for (side, new) in step.commitments() {
            let limit_sat = limit_for(new.htlcs.len());
            // A node may decline to open a channel, so there the whole fee is limited, whoever pays it.
            let fee_sat = if step.open.is_some() { new.fee_sat } else { step.own_fees.sat_in(side, new) };
            // A channel whose limit was lowered has to shrink and close, at what it costs the holder already.
            if fee_sat > limit_sat.max(self.own_fee_sat()) && self.commitment(side) != Some(new) {
                return Err(OverLimit::Fee { fee_sat, limit_sat });
            }
        }
        let limit_of_dearest = |ledger: &Self| limit_for(ledger.fees.dearest_htlcs.into());
        let (limit_sat, before_sat) = (limit_of_dearest(next), self.overdrawn_sat(limit_of_dearest(self)));
        match next.overdrawn_sat(limit_sat) {
            over_sat if over_sat > before_sat => {
                Err(OverLimit::Fee { fee_sat: limit_sat.saturating_add(over_sat), limit_sat })
            }
            _ => Ok(()),
        }
    }

    /// The most that either newest commitment has of the holder's in its fee. An excess was the counterparty's.
    fn own_fee_sat(&self) -> u64 {
        let own = self.commitments().map(|(side, commitment)| self.fees.own.sat_in(side, commitment));
        own.max().unwrap_or(0).saturating_sub(self.earlier_excess_sat)
    }

    /// How far over `limit_sat` the holder's loss would be, if the counterparty's dearest commitment were mined.
    /// A penalty takes all but the fee, so the counterparty's own balance pays first.
    fn overdrawn_sat(&self, limit_sat: u64) -> u64 {
        let excess_sat = self.fees.dearest_sat.saturating_sub(limit_sat).max(self.earlier_excess_sat);
        if excess_sat == 0 {
            return 0;
        }
        // An offered HTLC may fail, and a received one may be paid onward, so all count as the holder's.
        // So does what it declares of the fee, where the trimmed ones are.
        let held = |(side, one): (Side, &Commitment)| {
            let declared =
                if side == Side::Holder { self.fees.own.holder } else { self.fees.own.counterparty };
            let in_fee_sat = declared.unwrap_or(0).min(one.fee_sat);
            one.to_holder_sat + in_fee_sat + one.htlcs.iter().map(Htlc::amount_sat).sum::<u64>()
        };
        let held_sat = self.commitments().map(held).max().unwrap_or(0);
        held_sat.saturating_add(excess_sat).saturating_sub(self.funding_sat)
    }

    /// An HTLC that one side has must get into the other's commitment before it can be failed.
    fn lacks_an_htlc_of(&self, commitment: &Commitment) -> bool {
        !added(self.listed(Side::Counterparty), &added(self.listed(Side::Holder), &commitment.htlcs))
            .is_empty()
    }

    fn commitment(&self, owner: Side) -> Option<&Commitment> {
        match owner {
            Side::Holder => self.holder.as_ref(),
            Side::Counterparty => self.counterparty.as_ref(),
        }
    }

    fn commitments(&self) -> impl Iterator<Item = (Side, &Commitment)> {
        Side::BOTH.into_iter().filter_map(|side| Some((side, self.commitment(side)?)))
    }

    fn listed(&self, owner: Side) -> &[Htlc] {
        htlcs_of(self.commitment(owner))
    }
}

/// A full channel's peer does not know of the limit. This leaves the node time to tell it, by `shutdown`.
fn allowance(limits: &Limits) -> u64 {
    (limits.max_past_htlcs / 16).max(2 * MAX_HTLCS as u64)
}

fn htlcs_of(commitment: Option<&Commitment>) -> &[Htlc] {
    commitment.map_or(&[], |commitment| &commitment.htlcs)
}
