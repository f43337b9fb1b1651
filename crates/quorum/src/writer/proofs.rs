//! Showing the replicas how far channels have come, before they can close one from old stores.

use std::collections::VecDeque;

use channel::{Digest, Update};
use signer::Receipt;

use super::{Error, Reply, call::Call, link::Link};
use crate::{Answer, Fact, FactSet, Incarnation, Proof, REPLICAS, Request, proof::MAX_PROOFS};

/// Stores that lose any saved update most likely lose the last ones, and one proof stops all closes.
#[derive(Default)]
pub(super) struct Receipts {
    newest: VecDeque<Proof>,
    shown_to: [Incarnation; REPLICAS],
}

impl Receipts {
    pub fn keep(&mut self, update: &Update, digest: Digest, receipt: Receipt) {
        if self.newest.len() == MAX_PROOFS {
            self.newest.pop_front();
        }
        self.newest.push_back(Proof::Receipt { channel: update.channel, seq: update.seq, digest, receipt });
    }

    /// What to show a replica that has answered a ping. Nothing is acknowledged, so it is repeated for as long as
    /// no majority serves: only then can the cluster come back with less than it had.
    pub fn take_due(&mut self, replica: u8, life: Incarnation, has_majority: bool) -> Option<Vec<Proof>> {
        let is_new = std::mem::replace(&mut self.shown_to[usize::from(replica)], life) != life;
        ((is_new || !has_majority) && !self.newest.is_empty()).then(|| self.newest.iter().copied().collect())
    }
}

pub(super) fn gravest(call: &Call) -> Result<Reply, Error> {
    let verdicts = call.poll.answers().filter_map(|(_, answer)| match answer {
        Answer::Verdict(verdict) => Some(*verdict),
        _ => None,
    });
    verdicts.max().map(Reply::Verdict).ok_or(Error::Unknown)
}

/// A secret that is not the peer's may be ours, and is proof however it came.
pub(super) fn show_refused(link: &mut Link, set: &FactSet) {
    let secrets = set.facts.iter().filter_map(|fact| match *fact {
        Fact::Revocation(revocation) => Some(Proof::Secret { channel: set.channel, revocation }),
        Fact::Preimage(_) | Fact::Fee(_) => None,
    });
    let proofs: Vec<_> = secrets.take(MAX_PROOFS).collect();
    if !proofs.is_empty() {
        link.tell_the_live(Request::Prove(proofs));
    }
}
