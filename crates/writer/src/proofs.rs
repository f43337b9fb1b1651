//! Showing the replicas how far channels have come, before they can close one from old stores.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use channel::{ChannelName, Digest, Revocation, Secret, Update};
use quorum::{
    Answer, Epoch, Fact, FactSet, Incarnation, MAX_PROOFS, Proof, REPLICAS, ReplicaSet, Request, Verdict,
};
use signer::Receipt;

use super::{Error, Reply, call::Call, link::Link};

/// An idle writer then shows 40,000 channels in 16 s, well within the replicas' wait for a proof.
const PAGES_PER_PONG: usize = 16;

#[derive(Default)]
pub(super) struct Receipts {
    /// Stores that lose any saved update most likely lose the last ones, and one proof stops all closes.
    newest: VecDeque<Proof>,
    /// Each channel's newest genuine secret of those that the node has had checked. They can be from before this
    /// run, and nothing tells which came last, so all are shown.
    checked: BTreeMap<ChannelName, Revocation>,
    /// Where each replica's next page of those begins.
    unshown: [Option<Bound<ChannelName>>; REPLICAS],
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
        let is_new = std::mem::replace(&mut self.shown_to[usize::from(replica)], now) != now;
        let is_due = is_new || !link.has_majority();
        if is_due && !self.newest.is_empty() {
            link.send(ReplicaSet::of(replica), 0, Request::Prove(self.newest.iter().copied().collect()));
        }
        for (channel, secret) in link.genuine_secrets.drain(..) {
            let kept = self.checked.entry(channel).or_insert(secret);
            *kept = std::cmp::max_by_key(*kept, secret, |secret| secret.number);
        }
        if is_new || is_due && self.unshown[usize::from(replica)].is_none() {
            self.show_again(replica);
        }
        self.show_next_pages(link, replica);
    }

    /// Also for a new stream, since pages may be lost with the old one.
    pub fn show_again(&mut self, replica: u8) {
        self.unshown[usize::from(replica)] = Some(Bound::Unbounded);
    }

    fn show_next_pages(&mut self, link: &mut Link, replica: u8) {
        let unshown = &mut self.unshown[usize::from(replica)];
        let Some(from) = *unshown else { return };
        let mut rest = self.checked.range((from, Bound::Unbounded));
        let due = rest.by_ref().take(PAGES_PER_PONG * MAX_PROOFS);
        let proofs = Vec::from_iter(due.map(|(&channel, &revocation)| Proof::Secret { channel, revocation }));
        for page in proofs.chunks(MAX_PROOFS) {
            link.send(ReplicaSet::of(replica), 0, Request::Prove(page.to_vec()));
        }
        *unshown = rest.next().map(|(channel, _)| Bound::Included(*channel));
    }
}

/// Ends a check with the gravest verdict. A peer's false secret is not kept, or it could displace a true one.
pub(super) fn conclude(link: &mut Link, call: &Call) -> Result<Reply, Error> {
    let verdicts = call.poll.answers().filter_map(|(_, answer)| match answer {
        Answer::Verdict(verdict) => Some(*verdict),
        _ => None,
    });
    let verdict = verdicts.max().ok_or(Error::Unknown)?;
    if let Request::Prove(proofs) = &call.request
        && let [Proof::Secret { channel, revocation }] = proofs[..]
        && verdict != Verdict::NotOurs
    {
        link.genuine_secrets.push((channel, revocation));
    }
    Ok(Reply::Verdict(verdict))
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
