//! What no change may do to a channel's record. Each would let a revoked state be signed.

use channel::{ChannelName, Invalid};

use crate::Channel;

/// A change that must not be applied. The replica stops, and its store stays as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a change to channel {channel} {what}")]
pub struct BrokenInvariant {
    pub channel: ChannelName,
    pub what: Breach,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("does not follow its saved state: {0}")]
    DoesNotFollow(Invalid),
    #[error("would lower its count of saved updates")]
    SavedCountFalls,
    #[error("would lift its seal, or lower the ballot promised")]
    SealLifts,
    #[error("would change the state at which it is frozen")]
    CertifiedStateChanges,
}

pub fn check(before: &Channel, after: &Channel) -> Result<(), Breach> {
    // A tombstone is sealed for ever, and signs nothing.
    if after.pruned {
        return Ok(());
    }
    if after.saved_count() < before.saved_count() {
        return Err(Breach::SavedCountFalls);
    }
    let promised = |record: &Channel| record.seal.as_ref().map(|seal| seal.ballot);
    if before.pruned || promised(after) < promised(before) {
        return Err(Breach::SealLifts);
    }
    if let Some((certified, _)) = before.frozen()
        && after.frozen().is_none_or(|(state, _)| state != certified)
    {
        return Err(Breach::CertifiedStateChanges);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use channel::{ChannelState, Update};
    use signer::{Seed, Signer};

    use super::*;
    use crate::{Ballot, Intent, Seal};

    const ID: ChannelName = ChannelName::of_first_node(1);

    #[test]
    fn the_saved_count_may_not_fall() {
        let signer = Signer::new(&Seed([7; 32]), 0, Default::default());
        let first = counterparty::Peer::named(1, ID, signer.basepoints(ID), true).state();
        let update = Update::after(ID, None, first.step(signer.commitment_point(ID, 0)));
        let saved = ChannelState::apply(None, &update, update.digest()).unwrap();
        let open = Channel { saved: Some(Arc::new(saved)), ..Channel::empty(ID) };
        assert_eq!(check(&Channel::empty(ID), &open), Ok(()));
        assert_eq!(check(&open, &Channel::empty(ID)), Err(Breach::SavedCountFalls));
    }

    #[test]
    fn a_seal_may_not_lift_or_fall_and_a_tombstone_stays() {
        let sealed = |counter| {
            let (ballot, intent) = (Ballot { counter, random: 0 }, Intent::ordered(6));
            Channel { seal: Some(Arc::new(Seal { ballot, intent, choice: None })), ..Channel::empty(ID) }
        };
        assert_eq!(check(&sealed(1), &sealed(2)), Ok(()));
        for (before, after) in
            [(sealed(1), Channel::empty(ID)), (sealed(2), sealed(1)), (Channel::tombstone(ID), sealed(1))]
        {
            assert_eq!(check(&before, &after), Err(Breach::SealLifts));
        }
    }
}
