//! The checks of an update that need curve arithmetic.

use channel::{ChannelState, Invalid, Update, tx::CommitmentTx};

use crate::Signer;

impl Signer {
    /// Checks all that [`ChannelState::apply`] left out when it made `state` from `previous`, which must
    /// itself be checked. Every signer gives the same answer. Once it passes, signing cannot fail.
    pub fn check(
        &self,
        previous: Option<&ChannelState>,
        update: &Update,
        state: &ChannelState,
    ) -> Result<(), Invalid> {
        let (step, secrets) = (&update.step, self.secrets(state.id));
        if let Some(params) = &step.open {
            if !self.owns(state.id, &params.holder.keys) {
                return Err(Invalid::ForeignBasepoints);
            }
            for point in params.counterparty.keys.all() {
                point.parse()?;
            }
        }
        if let Some(counterparty) = &step.counterparty {
            counterparty.point.parse()?;
        }
        if let Some(revocation) = &step.revocation {
            previous.ok_or(Invalid::UnknownCommitment)?.check_revocation(revocation)?;
        }
        if let Some(holder) = &step.holder {
            let known = self.upcoming.get(&secrets, state, holder.commitment.number);
            let keys = known.keys(&secrets, &state.params);
            let built = CommitmentTx::assemble(&keys, &holder.commitment, &self.cores)?;
            built.verify_on(&state.params, &holder.counterparty_signatures, &self.cores)?;
        }
        Ok(())
    }
}
