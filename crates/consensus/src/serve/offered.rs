//! Facts on their way in, and the checks that they must pass.

use std::sync::Arc;

use channel::{ChannelName, ChannelState, Invalid, Revocation};
use quorum::{Channel, Fact, Standing};
use signer::{Signer, Voucher};

use crate::job::ReplyTo;

/// Searching this many for preimages takes about 30 µs.
pub(crate) const HTLCS_SEARCHED_PER_SIGNATURE: usize = 16_384;

/// One channel's facts.
pub(crate) struct Offered {
    pub reply: ReplyTo,
    pub channel: ChannelName,
    /// Whether the replica was trusted for the channel when it took them. If not, a refusal is void.
    pub trusted: bool,
    /// The record to check them against, until they are checked.
    pub against: Option<Arc<Channel>>,
    /// The one by which its only revocation has passed already.
    pub voucher: Option<Voucher>,
    pub facts: Result<Vec<Fact>, Invalid>,
    /// The true preimages of a set that is refused for another fact. They are kept all the same.
    pub rescued: Vec<Fact>,
    /// For a set with a preimage.
    pub standing: Option<Standing>,
    /// Its preimages, known or not.
    pub shown: Vec<channel::Preimage>,
}

impl Offered {
    fn unchecked(&self) -> &[Fact] {
        self.facts.as_deref().ok().filter(|_| self.against.is_some()).unwrap_or_default()
    }

    pub fn has_revocation(&self) -> bool {
        self.unchecked().iter().any(|fact| matches!(fact, Fact::Revocation(_)))
    }

    pub fn is_one_revocation(&self) -> bool {
        matches!(self.unchecked(), [Fact::Revocation(_)])
    }

    pub fn needs_curve(&self) -> bool {
        self.has_revocation() && self.voucher.is_none()
    }

    fn only_revocation(&self) -> Option<Revocation> {
        let mut all = self.unchecked().iter().filter_map(|fact| match fact {
            Fact::Revocation(revocation) => Some(*revocation),
            _ => None,
        });
        all.next().filter(|_| all.next().is_none())
    }

    pub fn try_voucher(&mut self, signer: &Signer, voucher: Voucher) {
        let saved = self.against.as_ref().and_then(|record| record.saved.as_ref());
        let passes = saved.zip(self.only_revocation()).is_some_and(|(saved, revocation)| {
            let is_its_point = |point: &_| signer.is_vouched_for(&revocation.secret, point, &voucher);
            saved.check_revocation_by(&revocation, is_its_point).is_ok()
        });
        self.voucher = passes.then_some(voucher);
    }

    /// It takes the same multiplication as the check does, and spares other replicas theirs.
    pub fn make_voucher(&mut self, signer: &Signer) {
        if let Some(revocation) = self.only_revocation().filter(|_| self.needs_curve()) {
            self.try_voucher(signer, signer.vouch(&revocation.secret));
        }
    }

    /// The most HTLCs that checking its preimages will go through.
    pub fn htlcs_to_search(&self) -> usize {
        let preimages = self.unchecked().iter().filter(|fact| matches!(fact, Fact::Preimage(_))).count();
        let states = self.against.iter().flat_map(|record| record.states());
        preimages * states.map(|state| state.live_htlc_count()).sum::<usize>()
    }

    pub fn check(&mut self) {
        if let (Some(record), Ok(facts)) = (self.against.take(), &self.facts)
            && let Err(invalid) = facts.iter().try_for_each(|fact| self.check_fact(&record, fact))
        {
            let is_true =
                |fact: &Fact| fact.preimage().is_some_and(|preimage| record.has_htlc_for(&preimage));
            (self.rescued, self.facts) = (facts.iter().copied().filter(is_true).collect(), Err(invalid));
        }
    }

    fn check_fact(&self, record: &Channel, fact: &Fact) -> Result<(), Invalid> {
        match fact {
            Fact::Preimage(preimage) if record.has_htlc_for(preimage) => Ok(()),
            Fact::Preimage(_) => Err(Invalid::UnknownPaymentHash),
            // It can only make the limits stricter.
            Fact::Fee(_) => Ok(()),
            Fact::Revocation(_) if self.voucher.is_some() => Ok(()),
            // A tail may be junk, with any point in it. A freeze's choice is valid and follows a saved state, and the
            // node may have been told that it is saved.
            Fact::Revocation(revocation) => {
                let by = |state: Option<&Arc<ChannelState>>| {
                    state.ok_or(Invalid::UnknownCommitment)?.check_revocation(revocation)
                };
                // Until it is certified, a rival with another point for its newest commitment can take its place.
                let has_final_point = |state: &&Arc<ChannelState>| {
                    record.frozen().is_some() || Some(revocation.number) < state.counterparty_number()
                };
                by(record.saved.as_ref()).or_else(|invalid| {
                    by(record.choice().and_then(|choice| choice.state.whole()).filter(has_final_point))
                        .or(Err(invalid))
                })
            }
            // A doubt or a label binds only the node's own channel, and a request with a replica's own is refused as it comes.
            _ => Ok(()),
        }
    }
}
