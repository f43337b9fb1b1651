//! Which updates a channel may take, short of checking signatures.

use std::sync::Arc;

use bitcoin::Amount;

use crate::{
    ChannelState, CounterpartyCommitment, Digest, HolderCommitment, Invalid, Revocation, Revocations, Update,
};

/// How many different contents one commitment of the counterparty's may be signed with. Each new one takes
/// a restart of the node that loses state, and each is kept in memory until the commitment is revoked.
pub const MAX_VERSIONS: usize = 8;

impl ChannelState {
    /// The state after `update`, whose digest is `digest`.
    ///
    /// This does no curve arithmetic, so the result is *unchecked* until a signer has checked it.
    pub fn apply(previous: Option<&Self>, update: &Update, digest: Digest) -> Result<Self, Invalid> {
        let mut state = match previous {
            None => Self::opened(update, digest)?,
            Some(previous) => previous.followed_by(update, digest)?,
        };
        let step = &update.step;
        if step.holder.is_none() && step.counterparty.is_none() && step.revocation.is_none() {
            return Err(Invalid::EmptyStep);
        }
        if let Some(holder) = &step.holder {
            state.replace_holder(holder)?;
        }
        if let Some(revocation) = step.revocation {
            if state.counterparty_number().is_none_or(|newest| newest < revocation.number) {
                return Err(Invalid::UnknownCommitment);
            }
            state.revocations.insert(revocation)?;
        }
        if let Some(counterparty) = &step.counterparty {
            state.add_counterparty(counterparty)?;
        }
        let revoked = state.revocations.count();
        if state.counterparty_number().is_some_and(|newest| newest < revoked) {
            return Err(Invalid::RevokesNewest);
        }
        state.counterparty.retain(|version| version.commitment.number >= revoked);
        state.counterparty.shrink_to_fit();
        state.share_htlcs();
        Ok(state)
    }

    /// Checks a revocation on its own. One that is not known yet costs a curve multiplication.
    pub fn check_revocation(&self, revocation: &Revocation) -> Result<(), Invalid> {
        self.revocations.check_fit(revocation)?;
        if revocation.number < self.revocations.count() {
            return Ok(());
        }
        let revoked = self.counterparty.iter().find(|version| version.commitment.number == revocation.number);
        let point = revoked.ok_or(Invalid::UnknownCommitment)?.point;
        if revocation.secret.point() == Some(point) { Ok(()) } else { Err(Invalid::SecretOffPoint) }
    }

    fn opened(update: &Update, digest: Digest) -> Result<Self, Invalid> {
        let params = update.step.open.clone().ok_or(Invalid::UnknownChannel)?;
        if update.seq != 0 || update.previous != Digest::NONE {
            return Err(Invalid::OutOfOrder);
        }
        if params.funding.value_sat > Amount::MAX_MONEY.to_sat() {
            return Err(Invalid::FundingTooLarge);
        }
        if params.holder.to_self_delay == 0 || params.counterparty.to_self_delay == 0 {
            return Err(Invalid::NoDelay);
        }
        Ok(Self {
            id: update.channel,
            seq: 0,
            digest,
            previous: Digest::NONE,
            params,
            holder: None,
            counterparty: Vec::new(),
            revocations: Revocations::default(),
        })
    }

    fn followed_by(&self, update: &Update, digest: Digest) -> Result<Self, Invalid> {
        if update.step.open.is_some() {
            return Err(Invalid::AlreadyOpen);
        }
        let is_next = self.seq.checked_add(1) == Some(update.seq) && update.previous == self.digest;
        if update.channel != self.id || !is_next {
            return Err(Invalid::OutOfOrder);
        }
        Ok(Self { seq: update.seq, digest, previous: self.digest, ..self.clone() })
    }

    fn replace_holder(&mut self, holder: &Arc<HolderCommitment>) -> Result<(), Invalid> {
        let got = holder.commitment.number;
        check_number(self.holder_number(), got).map_err(|next| Invalid::HolderNumber { got, next })?;
        holder.commitment.validate(self.params.funding.value_sat)?;
        if holder.counterparty_signatures.htlcs.len() != holder.commitment.htlcs.len() {
            return Err(Invalid::SignatureCount);
        }
        self.holder = Some(Arc::clone(holder));
        Ok(())
    }

    fn add_counterparty(&mut self, new: &Arc<CounterpartyCommitment>) -> Result<(), Invalid> {
        let got = new.commitment.number;
        check_number(self.counterparty_number(), got)
            .map_err(|next| Invalid::CounterpartyNumber { got, next })?;
        // They may hold two commitments at a time, the one being replaced and the one that replaces it.
        let unrevoked = self.revocations.count();
        if got.saturating_sub(unrevoked) >= 2 {
            return Err(Invalid::NotRevoked { number: unrevoked });
        }
        new.commitment.validate(self.params.funding.value_sat)?;

        // A version that comes again moves to the end, since the last is the one that gets signed.
        self.counterparty.retain(|version| version != new);
        let versions = self.counterparty.iter().filter(|version| version.commitment.number == got);
        if versions.clone().any(|version| version.point != new.point) {
            return Err(Invalid::PointChanged);
        }
        if versions.count() >= MAX_VERSIONS {
            return Err(Invalid::TooManyVersions);
        }
        self.counterparty.reserve_exact(1);
        self.counterparty.push(Arc::clone(new));
        Ok(())
    }
}

/// A side signs its next number, or its newest again after a reconnect. The error is the next number.
fn check_number(newest: Option<u64>, got: u64) -> Result<(), u64> {
    let next = newest.map_or(0, |newest| newest.saturating_add(1));
    if got == next || Some(got) == newest { Ok(()) } else { Err(next) }
}
