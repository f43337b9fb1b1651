//! Which updates are valid, short of checking signatures.
//!
//! Validity is timeless: a replica deletes a tail that is not valid. A limit or a setting here could therefore
//! delete a saved update, and let a freeze choose the revoked state before it.

use bitcoin::Amount;

use crate::{
    ChannelParams, ChannelState, CounterpartyCommitment, Digest, HolderCommitment, Invalid, Point,
    Revocation, Update,
};

/// How many different contents one commitment of the counterparty's may be signed with. Each new one takes
/// a restart of the node that loses state, and each is kept in memory until the commitment is revoked.
pub const MAX_VERSIONS: usize = 8;

impl ChannelState {
    /// The state after `update`, whose digest is `digest`.
    ///
    /// This does no curve arithmetic, so the result is *unchecked* until a signer has checked it.
    pub fn apply(previous: Option<&Self>, update: &Update, digest: Digest) -> Result<Self, Invalid> {
        let (state, step) = (Self::after(previous, update, digest)?, &update.step);
        if let Some(params) = &step.open {
            check_params(params)?;
        }
        if step.holder.is_none() && step.counterparty.is_none() && step.revocation.is_none() {
            return Err(Invalid::EmptyStep);
        }
        if let Some(holder) = &step.holder {
            state.check_holder(previous.and_then(Self::holder_number), holder)?;
        }
        if let Some((previous, revocation)) = previous.zip(step.revocation.as_ref()) {
            previous.revocations.check_fit(revocation)?;
        }
        let their_newest = previous.and_then(Self::counterparty_number);
        if let Some(counterparty) = &step.counterparty {
            state.check_counterparty(their_newest, counterparty)?;
        }
        if their_newest.is_some() && state.counterparty.is_empty() {
            return Err(Invalid::RevokesNewest);
        }
        Ok(state)
    }

    /// Checks a revocation on its own. One that is not known yet costs a curve multiplication.
    pub fn check_revocation(&self, revocation: &Revocation) -> Result<(), Invalid> {
        self.check_revocation_by(revocation, |point| revocation.secret.point() == Some(*point))
    }

    /// The same, for a caller that has another way to tell whether a point is the secret's.
    pub fn check_revocation_by(
        &self,
        revocation: &Revocation,
        is_its_point: impl FnOnce(&Point) -> bool,
    ) -> Result<(), Invalid> {
        self.revocations.check_fit(revocation)?;
        if revocation.number < self.revocations.count() {
            return Ok(());
        }
        let revoked = self.counterparty.iter().find(|version| version.commitment.number == revocation.number);
        let point = revoked.ok_or(Invalid::UnknownCommitment)?.point;
        if is_its_point(&point) { Ok(()) } else { Err(Invalid::SecretOffPoint) }
    }

    fn check_holder(&self, newest_before: Option<u64>, holder: &HolderCommitment) -> Result<(), Invalid> {
        let got = holder.commitment.number;
        check_number(newest_before, got).map_err(|next| Invalid::HolderNumber { got, next })?;
        holder.commitment.validate(self.params.funding.value_sat)?;
        if holder.counterparty_signatures.htlcs.len() != holder.commitment.htlcs.len() {
            return Err(Invalid::SignatureCount);
        }
        Ok(())
    }

    fn check_counterparty(
        &self,
        newest_before: Option<u64>,
        new: &CounterpartyCommitment,
    ) -> Result<(), Invalid> {
        let got = new.commitment.number;
        check_number(newest_before, got).map_err(|next| Invalid::CounterpartyNumber { got, next })?;
        // They may hold two commitments at a time, the one being replaced and the one that replaces it.
        let unrevoked = self.revocations.count();
        if got.saturating_sub(unrevoked) >= 2 {
            return Err(Invalid::NotRevoked { number: unrevoked });
        }
        new.commitment.validate(self.params.funding.value_sat)?;

        let versions = self.counterparty.iter().filter(|version| version.commitment.number == got);
        if versions.clone().any(|version| version.point != new.point) {
            return Err(Invalid::PointChanged);
        }
        if versions.count() > MAX_VERSIONS {
            return Err(Invalid::TooManyVersions);
        }
        Ok(())
    }
}

pub fn check_params(params: &ChannelParams) -> Result<(), Invalid> {
    if params.close_script.len() > ChannelParams::MAX_CLOSE_SCRIPT_BYTES {
        return Err(Invalid::CloseScriptTooLong);
    }
    if params.funding.value_sat > Amount::MAX_MONEY.to_sat() {
        return Err(Invalid::FundingTooLarge);
    }
    if params.holder.to_self_delay == 0 || params.counterparty.to_self_delay == 0 {
        return Err(Invalid::NoDelay);
    }
    Ok(())
}

/// A side signs its next number, or its newest again after a reconnect. The error is the next number.
fn check_number(newest: Option<u64>, got: u64) -> Result<(), u64> {
    let next = newest.map_or(0, |newest| newest.saturating_add(1));
    if got == next || Some(got) == newest { Ok(()) } else { Err(next) }
}
