//! What no change may do to a channel's record. Each would let a revoked state be signed.

use channel::{ChannelId, Invalid};

use crate::Channel;

/// A change that must not be applied. The replica stops, and its store stays as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a change to channel {channel} {what}")]
pub struct BrokenInvariant {
    pub channel: ChannelId,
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

pub(crate) fn check(before: &Channel, after: &Channel) -> Result<(), Breach> {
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
