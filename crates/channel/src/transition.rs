//! What an update does to a state. Stored updates are replayed through this, so it must never change or judge.

use crate::{ChannelState, Digest, Fees, Few, Invalid, Revocations, Update, commitment::share_htlcs};

impl ChannelState {
    /// The state after an update that was once found valid. It fails only if the update has no place here.
    pub fn after(previous: Option<&Self>, update: &Update, digest: Digest) -> Result<Self, Invalid> {
        let mut state = match previous {
            None => Self::opened(update, digest)?,
            Some(previous) => previous.followed_by(update, digest)?,
        };
        let step = &update.step;
        state.fees = state.fees.after(step);
        state.holder = step.holder.as_ref().or_else(|| previous?.holder.as_ref()).cloned();
        if let Some(revocation) = step.revocation {
            if previous.and_then(Self::counterparty_number) < Some(revocation.number) {
                return Err(Invalid::UnknownCommitment);
            }
            state.revocations.add(revocation)?;
        }
        let revoked = state.revocations.count();
        // A version that comes again moves to the end, since the last is the one that gets signed.
        let earlier = previous.iter().flat_map(|previous| &previous.counterparty);
        let versions =
            earlier.filter(|version| Some(*version) != step.counterparty.as_ref()).chain(&step.counterparty);
        let unrevoked = versions.filter(|version| version.commitment.number >= revoked);
        state.counterparty.extend(unrevoked.cloned());
        share_htlcs(state.holder.as_deref(), state.counterparty.last_mut());
        Ok(state)
    }

    fn opened(update: &Update, digest: Digest) -> Result<Self, Invalid> {
        let params = update.step.open.clone().ok_or(Invalid::UnknownChannel)?;
        if update.seq != 0 || update.previous != Digest::NONE {
            return Err(Invalid::OutOfOrder);
        }
        Ok(Self {
            id: update.channel,
            seq: 0,
            digest,
            previous: Digest::NONE,
            params,
            holder: None,
            counterparty: Few::default(),
            revocations: Revocations::default(),
            fees: Fees::default(),
        })
    }

    /// Leaves the commitments to the caller.
    fn followed_by(&self, update: &Update, digest: Digest) -> Result<Self, Invalid> {
        if update.step.open.is_some() {
            return Err(Invalid::AlreadyOpen);
        }
        let is_next = self.seq.checked_add(1) == Some(update.seq) && update.previous == self.digest;
        if update.channel != self.id || !is_next {
            return Err(Invalid::OutOfOrder);
        }
        Ok(Self {
            id: self.id,
            seq: update.seq,
            digest,
            previous: self.digest,
            params: self.params.clone(),
            holder: None,
            counterparty: Few::default(),
            revocations: self.revocations.clone(),
            fees: self.fees,
        })
    }
}
