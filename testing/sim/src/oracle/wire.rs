//! Collects shares and votes as they are sent, to learn the moment at which a secret or a certificate exists.

use std::sync::Arc;

use channel::{ChannelName, ChannelState, Digest, Update};
use quorum::{Address, Answer, Body, Epoch, MAJORITY, Message, ReplicaSet, Request, Stamp, Vector};
use rustc_hash::FxHashMap;
use signer::{LockedRelease, Release, Share};

use super::Oracle;

/// The answers to every attempt to save one update.
pub(super) struct Answers {
    pub update: Arc<Update>,
    shares: Vec<(u8, Share)>,
    locks: Vec<LockedRelease>,
    opened: bool,
}

/// The votes for one ballot's choice.
pub(super) struct Election {
    channel: ChannelName,
    state: Option<Arc<ChannelState>>,
    voters: FxHashMap<Vector, ReplicaSet>,
}

impl Answers {
    /// Tries every three shares that include the last. It pays no heed to stamps or vectors: the locks must do that.
    fn open_with_last(shares: &[(u8, Share)], lock: &LockedRelease) -> Option<Release> {
        let (last, earlier) = shares.split_last()?;
        let mut pairs = (0..earlier.len()).flat_map(|b| (0..b).map(move |a| (earlier[a], earlier[b])));
        pairs.find_map(|(a, b)| lock.open([a, b, *last]))
    }

    fn hear(&mut self, from: u8, answer: &Answer) -> Option<Release> {
        let release = match answer {
            _ if self.opened => None,
            Answer::Accepted(share) if !self.shares.contains(&(from, *share)) => {
                self.shares.push((from, *share));
                self.locks.iter().find_map(|lock| Self::open_with_last(&self.shares, lock))
            }
            Answer::Checked(lock) if !self.locks.contains(lock) => {
                self.locks.push(lock.clone());
                (1..=self.shares.len()).find_map(|count| Self::open_with_last(&self.shares[..count], lock))
            }
            _ => None,
        };
        self.opened |= release.is_some();
        release
    }
}

impl Oracle {
    pub fn sent(&mut self, from: Address, to: Address, message: &Message) {
        match (&message.body, from) {
            _ if self.is_foreign(message.head.birth) => {}
            _ if self.check_nodes(from, to, message) => {}
            (Body::Request(request), _) => self.requested((from, message.id), request),
            (Body::Answer(answer), Address::Replica(from)) => {
                self.replied(from, (to, message.id), message.head.vector, answer);
            }
            (Body::Answer(_), Address::Client(_)) => {}
        }
    }

    pub fn delivered(&mut self, from: Address, to: Address, message: &Message) {
        if let (Body::Answer(Answer::Record { .. }), Address::Replica(from), Address::Replica(index)) =
            (&message.body, from, to)
            && let Some((asked, answered)) = self.looks_sent.get_mut(&(to, message.id))
        {
            answered.insert(from);
            if answered.len() >= MAJORITY {
                let last = &mut self.last_majority[usize::from(index)];
                *last =
                    Some((last.map_or(*asked, |(earlier, _)| earlier.max(*asked)), self.record.now.get()));
            }
        }
    }

    fn requested(&mut self, key: (Address, u64), request: &Request) {
        match request {
            Request::Read { epoch, .. } | Request::ListValues { epoch, .. } => self.epoch_used(key.0, *epoch),
            Request::PutValues { epoch, values } => {
                self.epoch_used(key.0, *epoch);
                self.values_sent(key, *epoch, values);
            }
            Request::Update(proposal, _) if !self.attempts.contains_key(&key) => {
                self.epoch_used(key.0, proposal.stamp.epoch);
                let (update, digest) = (proposal.update.clone(), proposal.update.digest());
                self.step_of.insert(digest, Digest::of(&update.step));
                let (shares, locks) = Default::default();
                self.attempts.insert(key, (digest, proposal.stamp));
                self.record.path(self.updates.contains_key(&digest), "an update is sent under a new stamp");
                self.updates.entry(digest).or_insert(Answers { update, shares, locks, opened: false });
            }
            Request::Look { .. } => {
                _ = self.looks_sent.entry(key).or_insert((self.record.now.get(), ReplicaSet::default()))
            }
            Request::Choose { channel, state, .. } => {
                let differs = |other: &Election| other.channel == *channel && other.state != *state;
                self.record
                    .path(self.elections.values().any(differs), "rival freezes choose different states");
                let is_split =
                    |other: &Election| other.channel == *channel && other.state.is_some() != state.is_some();
                self.record.path(
                    self.elections.values().any(is_split),
                    "only one of two rival freezes finds a state",
                );
                let election =
                    || Election { channel: *channel, state: state.clone(), voters: FxHashMap::default() };
                self.elections.entry(key).or_insert_with(election);
            }
            _ => {}
        }
    }

    fn replied(&mut self, from: u8, key: (Address, u64), vector: Vector, answer: &Answer) {
        let is_a_vote = matches!(
            answer,
            Answer::Accepted(_)
                | Answer::Vetoed
                | Answer::Vote(_)
                | Answer::Epochs { .. }
                | Answer::FactsSaved(..)
                | Answer::ValuesSaved
        );
        let disk = &self.disks[usize::from(from)];
        // An empty store has its rejoin on record before it votes.
        if is_a_vote && !disk.sound && !disk.meta.blank && disk.meta.birth == self.birth {
            self.voted.0[usize::from(from)] = self.voted.of(from).max(vector.of(from));
        }
        match answer {
            Answer::Accepted(_) | Answer::Checked(_) => {
                let Some(&(digest, stamp)) = self.attempts.get(&key) else { return };
                let Some(answers) = self.updates.get_mut(&digest) else { return };
                if let Some(release) = answers.hear(from, answer) {
                    let update = answers.update.clone();
                    self.record.path(answers.locks.len() > 1, "an update spans two stamps or vectors");
                    self.released(&update, digest, stamp, release.secret.map_or(0, |(number, _)| number + 1));
                }
            }
            Answer::Vote(_) => {
                let Some(election) = self.elections.get_mut(&key) else { return };
                let voters = election.voters.entry(vector).or_default();
                voters.insert(from);
                if voters.len() == MAJORITY {
                    let (channel, state) = (election.channel, election.state.clone());
                    self.record.path(election.voters.len() > 1, "a freeze spans two vectors");
                    match state {
                        Some(state) => self.certified(&state),
                        None => self.voided(channel),
                    }
                }
            }
            Answer::Recalled(recalled) => {
                let Some((number, secret, _)) = recalled.revoked else { return };
                let is_below_a_freeze = self.channels.iter().any(|(id, truth)| {
                    truth.frozen.as_ref().is_some_and(|frozen| frozen.holder_number() > Some(number))
                        && secret.point() == Some(self.signer.commitment_point(*id, number))
                });
                require!(
                    self.record,
                    is_below_a_freeze,
                    "no revoked state is frozen",
                    "secret {number} is sent"
                );
            }
            Answer::Tip { tail: Some((_, update)), .. } => {
                let is_valid = self.step_of.get(&update.digest()).is_some_and(|step| self.steps[step].valid);
                require!(self.record, is_valid, "no invalid tail is shown", "channel {}", update.channel);
            }
            Answer::Vetoed => self.record.path(true, "a veto is flushed"),
            Answer::Page(_) => self.check_vector_flushed(from, vector),
            Answer::Record { copy, accepts, gave, .. } => {
                copy.iter().for_each(|copy| self.check_shown(&copy.record));
                accepts.iter().for_each(|stamp| self.accepted(from, key, vector, *stamp));
                gave.iter().for_each(|given| self.gave(from, given));
            }
            Answer::ValuesSaved => self.values_flushed(from, key, vector),
            Answer::Copies { copies, .. } => copies.iter().for_each(|copy| self.check_shown(&copy.record)),
            _ => {}
        }
    }

    /// The replicas are taken at their word. If it was false, a rival or a freeze will contradict it.
    fn accepted(&mut self, from: u8, look: (Address, u64), vector: Vector, stamp: Stamp) {
        let accepting = self.acceptances.entry((look, vector, stamp)).or_default();
        accepting.insert(from);
        let attempt = self.attempts.values().find(|(_, sent)| *sent == stamp);
        let Some(&(digest, _)) = attempt.filter(|_| accepting.len() == MAJORITY) else { return };
        self.found_saved(digest, stamp);
    }

    fn gave(&mut self, from: u8, given: &quorum::GivenShares) {
        for attempt in &given.attempts {
            let givers = self.shares.entry((given.update, *attempt)).or_default();
            givers.insert(from);
            let sent = self.attempts.values().filter(|(digest, _)| *digest == given.update);
            if givers.len() == MAJORITY
                && let Some(first) = sent.map(|(_, stamp)| *stamp).min()
            {
                self.found_saved(given.update, first);
            }
        }
    }

    fn found_saved(&mut self, digest: channel::Digest, stamp: Stamp) {
        let Answers { update, opened, .. } = &self.updates[&digest];
        if self.steps[&self.step_of[&digest]].valid {
            self.record.path(!opened, "only a look finds an update saved");
            let revoked = update.step.holder.as_ref().map_or(0, |ours| ours.commitment.number);
            self.released(&update.clone(), digest, stamp, revoked);
        }
    }

    fn epoch_used(&mut self, by: Address, epoch: Epoch) {
        if let Address::Client(number) = by
            && let Some(node) = self.nodes.get_mut(&number)
        {
            self.record.path(
                node.epoch.replace(epoch).is_some_and(|old| old != epoch),
                "a writer outbids a dead rival",
            );
            require!(
                self.record,
                epoch > node.epoch_before,
                "one writer at a time",
                "node {number} has {epoch:?}"
            );
        }
        if let Some(node) = self.node_of(by) {
            self.raise_epoch(node, epoch);
        }
    }
}
