//! Showing the replicas how far channels have come, before they can close one from old stores.

use std::{collections::VecDeque, sync::Arc};

use channel::{Revocation, Secret, Update};
use signer::Receipt;

use super::{Error, Reply, call::Call, link::Link};
use crate::{
    Answer, Epoch, Fact, FactSet, Incarnation, Proof, REPLICAS, ReplicaSet, Request, proof::MAX_PROOFS,
};

/// An update that released no secret is shown whole, so these are few and small: about 20 KB at most.
const MAX_UPDATES: usize = 4;
const MAX_HTLCS_IN_UPDATE: usize = 100;

/// Stores that lose any saved update most likely lose the last ones, and one proof stops all closes.
#[derive(Default)]
pub(super) struct Receipts {
    secrets: VecDeque<Proof>,
    updates: VecDeque<Proof>,
    /// The life and the run of each replica that last had them, and under which epoch.
    shown_to: [(Incarnation, u64, Option<Epoch>); REPLICAS],
}

impl Receipts {
    pub fn keep(&mut self, update: &Arc<Update>, receipt: Receipt, secret: Option<(u64, Secret)>) {
        let theirs = update.step.counterparty.as_ref().map_or(0, |theirs| theirs.commitment.htlcs.len());
        let ours = update.step.holder.as_ref().map_or(0, |ours| ours.commitment.htlcs.len());
        let (kept, most, proof) = match secret {
            Some((number, secret)) => {
                let revocation = Revocation { number, secret };
                (&mut self.secrets, MAX_PROOFS, Proof::Secret { channel: update.channel, revocation })
            }
            None if ours + theirs > MAX_HTLCS_IN_UPDATE => return,
            None => (&mut self.updates, MAX_UPDATES, Proof::Saved { update: update.clone(), receipt }),
        };
        if kept.len() == most {
            kept.pop_front();
        }
        kept.push_back(proof);
    }

    /// For a replica that has answered a ping. Nothing is acknowledged, so it is repeated for as long as no majority
    /// serves: only then can the cluster come back with less than it had.
    pub fn show_if_due(&mut self, link: &mut Link, replica: u8, life: Incarnation, run: u64) {
        let now = (life, run, link.epoch);
        if std::mem::replace(&mut self.shown_to[usize::from(replica)], now) == now && link.has_majority() {
            return;
        }
        let proofs = [&self.secrets, &self.updates].into_iter().filter(|proofs| !proofs.is_empty());
        // An empty request tells the replica that this writer shows no bare receipt.
        let notice = link.epoch.map(|_| Vec::new());
        for proofs in proofs.map(|proofs| proofs.iter().cloned().collect()).chain(notice) {
            link.send(ReplicaSet::of(replica), 0, Request::Prove(proofs));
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
        Fact::Preimage(_) | Fact::Fee(_) => None,
    });
    let proofs: Vec<_> = secrets.take(MAX_PROOFS).collect();
    if !proofs.is_empty() {
        link.tell_the_live(Request::Prove(proofs));
    }
}
