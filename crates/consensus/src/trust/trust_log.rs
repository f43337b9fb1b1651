//! Each change of a replica's trust, for its log.

use std::{fmt, mem};

use crate::{
    Replica,
    core::Core,
    trust::{marks, rejoin_quorum::Lack, trusted::Evidence},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrustState {
    Trusted,
    Unborn,
    Unproven,
    AwaitsAttest,
    Unwitnessed,
    Lost,
    AwaitsReplace,
    Replaced,
    TooManyLost,
}

impl TrustState {
    fn of(core: &Core) -> Self {
        let is_replaced = core.trusted.is_replaced();
        match core.trusted.lack() {
            _ if core.trusted.everything() => Self::Trusted,
            _ if core.image.meta.birth.is_none() => Self::Unborn,
            _ if core.trusted.has(Evidence::Unwitnessed) && !core.image.meta.blank && !is_replaced => {
                Self::Unwitnessed
            }
            Some(Lack::Stores) => Self::TooManyLost,
            _ if marks::awaits_attest(core) => Self::AwaitsAttest,
            _ if !core.is_lost() => Self::Unproven,
            _ if is_replaced => Self::Replaced,
            Some(Lack::Replacement) => Self::AwaitsReplace,
            _ => Self::Lost,
        }
    }
}

impl fmt::Display for TrustState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Trusted => "trusted",
            Self::Unborn => "doubted: its store is empty, and has joined no cluster",
            Self::Unproven => "doubted until it has rejoined: its store is whole",
            Self::AwaitsAttest => {
                "doubted: no mark vouches for its store, which waits for the bucket, the real disk or `attest`"
            }
            Self::Unwitnessed => "doubted: its store has no durable witness, and counts as lost",
            Self::Lost => "doubted: its store is empty, damaged or old, and counts as lost",
            Self::AwaitsReplace => "doubted: its store is lost, and waits for the real disk or for `replace`",
            Self::Replaced => "doubted until it has rejoined: it awaits no other disk, as after `replace`",
            Self::TooManyLost => "doubted: three stores are lost, so no rejoin is safe",
        })
    }
}

#[derive(Default)]
pub(crate) struct TrustLog {
    last: Option<TrustState>,
    untold: Vec<TrustState>,
}

impl TrustLog {
    pub fn follow(&mut self, core: &Core) {
        let state = TrustState::of(core);
        if self.last.replace(state) != Some(state) {
            self.untold.push(state);
        }
    }
}

impl Replica {
    /// Each that it has had since the last call, however briefly.
    pub fn take_trust_changes(&mut self) -> Vec<TrustState> {
        mem::take(&mut self.trust_log.untold)
    }
}
