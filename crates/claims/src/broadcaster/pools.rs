//! Which of a channel's outputs share a transaction, once a rival has come between them.

use bitcoin::OutPoint;
use channel::ChannelId;

use crate::broadcaster::roster::fingerprint;
use crate::engine::Engine;

/// Names outputs that have left their usual group, and are claimed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pool(u64);

impl Pool {
    pub fn alone(outpoint: OutPoint) -> Self {
        Self(fingerprint(outpoint))
    }
}

impl Engine {
    /// Takes outputs out of the claim that they share.
    pub(crate) fn set_apart(&mut self, id: ChannelId, outpoints: &[OutPoint]) {
        if let Some(case) = self.channels.cases.get_mut(&id) {
            case.apart.extend(outpoints.iter().map(|outpoint| (*outpoint, Pool::alone(*outpoint))));
            self.refresh(id);
        }
    }
}
