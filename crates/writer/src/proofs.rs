//! Showing the replicas how far channels have come, before they can close one from old stores.

use std::collections::VecDeque;

use channel::{Digest, Revocation, Secret, Update};
use quorum::{Answer, Epoch, Fact, FactSet, Incarnation, MAX_PROOFS, Proof, REPLICAS, ReplicaSet, Request};
use signer::Receipt;

use super::{Error, Reply, call::Call, link::Link};

/// Stores that lose any saved update most likely lose the last ones, and one proof stops all closes.
#[derive(Default)]
pub(super) struct Receipts {
    newest: VecDeque<Proof>,
    /// The life and the run of each replica that last had them, and under which epoch.
    shown_to: [(Incarnation, u64, Option<Epoch>); REPLICAS],
}

impl Receipts {
    /// A secret is the better proof, since a second history can outgrow a `seq` and leave our commitment revoked.
    pub fn keep(&mut self, update: &Update, digest: Digest, receipt: Receipt, secret: Option<(u64, Secret)>) {
        let Update { channel, seq, .. } = *update;
        if self.newest.len() == MAX_PROOFS {
            self.newest.pop_front();
        }
        self.newest.push_back(match secret {
            Some((number, secret)) => Proof::Secret { channel, revocation: Revocation { number, secret } },
            None => Proof::Receipt { channel, seq, digest, receipt },
        });
    }

    /// For a replica that has answered a ping. Nothing is acknowledged, so it is repeated for as long as no majority
    /// serves: only then can the cluster come back with less than it had.
    pub fn show_if_due(&mut self, link: &mut Link, replica: u8, life: Incarnation, run: u64) {
        let now = (life, run, link.epoch);
        if std::mem::replace(&mut self.shown_to[usize::from(replica)], now) == now && link.has_majority() {
            return;
        }
        if !self.newest.is_empty() {
            link.send(ReplicaSet::of(replica), 0, Request::Prove(self.newest.iter().copied().collect()));
        }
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
        _ => None,
    });
    let proofs: Vec<_> = secrets.take(MAX_PROOFS).collect();
    if !proofs.is_empty() {
        link.tell_the_live(Request::Prove(proofs));
    }
}
