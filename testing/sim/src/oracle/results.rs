//! Checks what clients and the chain watcher are told against what is true.

use std::{fmt, sync::Arc};

use channel::{ChannelName, ChannelState, Closing, Digest, NodeId, Signature, Step};
use quorum::{Address, Channel, Epoch, Fact, Refusal, Registers};
use writer::{Error, Operation, Reply, Saved};

use super::{Oracle, holds_fact, holds_state, is_of_use};
use crate::traffic::describe_record;

pub struct Asked {
    pub operation: Operation,
    pub(super) client: u64,
    /// Its place among all operations.
    pub(super) number: u64,
    /// A later writer had already taken over, or the node was removed.
    superseded: bool,
    before: Known,
    values_before: Registers,
}

/// What was true of a channel when a request began, and so must show in its answer.
#[derive(Clone, Default)]
pub(super) struct Known {
    state: Option<Arc<ChannelState>>,
    facts: Vec<Fact>,
    frozen: bool,
}

#[derive(Default)]
pub(super) struct Node {
    connected: bool,
    superseded: bool,
    /// The nodes that had connected before this one started.
    elders: Vec<u64>,
    /// The highest epoch in use before this one started.
    pub epoch_before: Epoch,
    pub epoch: Option<Epoch>,
}

pub(super) struct Look {
    channel: ChannelName,
    /// `None` for a look that doubted replicas may answer.
    before: Option<Known>,
}

impl fmt::Display for Asked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.operation {
            Operation::Update { channel, step } => {
                let ours = step.holder.as_ref().map(|holder| holder.commitment.number);
                let theirs = step.counterparty.as_ref().map(|theirs| theirs.commitment.number);
                write!(f, "update of {channel} to {ours:?} and {theirs:?}")
            }
            Operation::PutValue { id, bytes } => write!(f, "put of {} bytes to {id:?}", bytes.len()),
            other => write!(f, "{:.200}", format!("{other:?}")),
        }
    }
}

impl Oracle {
    pub fn node_started(&mut self, number: u64, node: NodeId) {
        self.certify(number, node);
        let connected = self.nodes.iter().filter(|(_, writer)| writer.connected).map(|(number, _)| *number);
        let elders =
            connected.filter(|number| self.node_of(Address::Client(*number)) == Some(node)).collect();
        self.nodes.insert(number, Node { elders, epoch_before: self.epoch(node), ..Node::default() });
    }

    pub fn asked(&mut self, client: u64, operation: Operation) -> Asked {
        let (mut before, mut values_before) = Default::default();
        self.asks += 1;
        match &operation {
            Operation::Update { step, .. } => {
                let step = self.steps.get_mut(&Digest::of(step)).expect("every step is introduced");
                step.wanted += 1;
                step.fate.asked_again(client, self.asks);
            }
            Operation::Close { channel, closing, .. } => {
                self.close_ordered(*channel);
                self.truth(*channel).was_asked_to_cooperate |= closing.is_some();
            }
            Operation::PutValue { id, bytes } => self.put_asked(client, *id, bytes.clone()),
            Operation::ReadValues => values_before = self.values.newest.clone(),
            Operation::Read { channel } | Operation::Facts { channel, .. } => before = self.known(*channel),
            _ => {}
        }
        if let Operation::Facts { channel, facts } = &operation {
            for fact in facts {
                match fact {
                    Fact::Preimage(preimage) => self.preimage_shown(channel.node, *preimage),
                    Fact::Fee(_)
                    | Fact::KeepUntil(_)
                    | Fact::HeldClose(_)
                    | Fact::Doubt(_)
                    | Fact::Failed(_)
                    | Fact::Claimed(_)
                    | Fact::PartlyPaid(_)
                    | Fact::Ending { .. }
                    | Fact::OutlastedWait
                    | Fact::Label { .. }
                    | Fact::EndedOffer(_) => {}
                    Fact::Revocation(revocation) => {
                        _ = self.shown_revocations.insert((*channel, revocation.number))
                    }
                }
            }
        }
        let superseded = self.nodes.get(&client).is_some_and(|node| node.superseded)
            || self.node_of(Address::Client(client)).is_some_and(|node| self.is_removed(node));
        self.record.path(superseded, "a superseded node asks");
        Asked { operation, client, number: self.asks, superseded, before, values_before }
    }

    pub fn answered(&mut self, asked: &Asked, result: &Result<Reply, Error>) {
        let is_served = asked.superseded && result.is_ok();
        if let Operation::Close { .. }
        | Operation::Read { .. }
        | Operation::PutValue { .. }
        | Operation::ReadValues = asked.operation
        {
            require!(self.record, !is_served, "one writer at a time", "{asked} was served");
        }
        self.hold_to_its_word(asked, result);
        match (&asked.operation, result) {
            (Operation::PutValue { bytes, .. }, _) => self.put_answered(bytes, result),
            (Operation::ReadValues, Ok(Reply::Values(read))) => {
                self.values_read(asked.client, read, &asked.values_before)
            }
            (Operation::Connect, Ok(_)) => self.connected(asked.client),
            (Operation::Update { channel, step }, Ok(Reply::Saved(saved))) => {
                require!(self.record, !asked.superseded, "one writer at a time", "{asked} was saved");
                self.check_saved(*channel, step, saved);
            }
            (Operation::Update { step, .. }, Err(Error::Refused(_))) => {
                let step = self.steps.get_mut(&Digest::of(step)).expect("every step is introduced");
                step.wanted -= 1;
                require!(self.record, step.wanted > 0 || !step.taken, "refused changes nothing", "{asked}");
            }
            (Operation::Update { channel, .. } | Operation::Close { channel, .. }, Err(Error::Closing)) => {
                let truth = self.truth(*channel);
                let is_final = truth.frozen.is_some() || truth.is_void;
                require!(self.record, is_final, "closing is final", "{asked}");
            }
            (Operation::Facts { channel, facts }, Ok(_)) => self.facts_saved(*channel, facts, &asked.before),
            (Operation::Facts { channel, facts }, Err(Error::Refused(Refusal::Invalid(why)))) => {
                let needed = self.needed(*channel, facts, &asked.before).len();
                require!(
                    self.record,
                    needed == 0 || needed < facts.len(),
                    "true facts are taken",
                    "{asked}: {why}"
                );
            }
            (Operation::Read { .. }, Ok(Reply::Channel(view))) => self.check_view(view, &asked.before),
            (Operation::Read { .. }, Err(Error::Refused(Refusal::Invalid(_)))) => {
                require!(
                    self.record,
                    asked.before.state.is_none(),
                    "a read is current",
                    "{asked}: not found"
                );
            }
            (Operation::Close { channel, closing, .. }, Ok(Reply::Frozen { holder_number, signature })) => {
                self.check_closed(*channel, *holder_number, closing.as_deref().zip(signature.as_ref()));
                self.truth(*channel).is_forced |= closing.is_none();
                self.check_held(*channel);
            }
            (Operation::Close { channel, .. }, Err(Error::Refused(_))) => {
                let truth = self.channels.entry(*channel).or_default();
                truth.reasons_to_close -= 1;
                let is_harmless = truth.reasons_to_close > 0 || !truth.sealed;
                require!(self.record, is_harmless, "refused changes nothing", "{asked}");
            }
            _ => {}
        }
    }

    pub fn look_begins(&mut self, index: u8, token: u64, channel: ChannelName, trusted_only: bool) {
        self.looks
            .insert((index, token), Look { channel, before: trusted_only.then(|| self.known(channel)) });
    }

    pub fn looked(&mut self, index: u8, token: u64, view: Option<&Channel>) {
        if let (Some(look), Some(view)) = (self.looks.remove(&(index, token)), view) {
            if let Some(before) = &look.before {
                let seq = |state: &Option<_>| state.as_ref().map_or(0, |state: &Arc<ChannelState>| state.seq);
                self.looked_from.insert((index, look.channel), seq(&before.state).min(seq(&view.saved)));
            }
            self.check_view(view, &look.before.unwrap_or_default());
        }
    }

    pub(super) fn known(&self, id: ChannelName) -> Known {
        self.channels.get(&id).map_or_else(Known::default, |truth| Known {
            state: truth.saved.last().cloned(),
            facts: truth.facts.clone(),
            frozen: truth.frozen.is_some() || truth.is_void,
        })
    }

    fn connected(&mut self, number: u64) {
        let node = self.nodes.entry(number).or_default();
        node.connected = true;
        for elder in node.elders.clone() {
            self.nodes.entry(elder).or_default().superseded = true;
        }
    }

    fn check_saved(&mut self, id: ChannelName, step: &Step, saved: &Saved) {
        let state = self.channels.get(&id).and_then(|truth| truth.saved.get(saved.seq as usize));
        let by_shares = state.filter(|state| self.step_of.get(&state.digest) == Some(&Digest::of(step)));
        // Three votes have flushed a frozen state, just as three shares have a saved one.
        let frozen = self.channels.get(&id).and_then(|truth| truth.frozen.as_ref());
        let by_votes = frozen.filter(|frozen| frozen.seq == saved.seq && is_part_of(step, frozen));
        self.record.path(by_shares.is_none(), "a frozen state answers a step");
        let Some(state) = by_shares.or(by_votes) else {
            return self.record.fail("saved means saved", format!("update {} of {id}", saved.seq));
        };
        let revoked = state.holder_number().and_then(|number| number.checked_sub(1));
        let point = |number| self.signer.commitment_point(id, number);
        let is_right = saved.secret.map(|(number, secret)| (number, secret.point()))
            == revoked.map(|n| (n, Some(point(n))))
            && saved.secret_point == revoked.map(point)
            && saved.signatures.is_some() == step.counterparty.is_some();
        require!(self.record, is_right, "an answer is right", "update {} of {id}", saved.seq);
    }

    /// The true facts among these that were of use when they were sent, and still are.
    fn needed(&self, id: ChannelName, facts: &[Fact], before: &Known) -> Vec<Fact> {
        let (Some(first), Some(truth)) = (&before.state, self.channels.get(&id)) else { return Vec::new() };
        let since = &truth.saved[first.seq as usize..];
        let is_needed = |fact: &&Fact| since.iter().all(|state| is_of_use(fact, state));
        facts.iter().filter(|fact| !self.false_facts.contains(fact)).filter(is_needed).copied().collect()
    }

    fn facts_saved(&mut self, id: ChannelName, facts: &[Fact], before: &Known) {
        // A channel is pruned only once no fact can be of use.
        let needed = if self.is_pruned(id) { Vec::new() } else { self.needed(id, facts, before) };
        self.truth(id).facts.extend(needed);
        self.check_held(id);
    }

    fn check_view(&self, view: &Channel, before: &Known) {
        self.check_shown(view);
        require!(self.record, self.covers(view, before), "a read is current", "{}", describe_record(view));
    }

    pub(super) fn covers(&self, view: &Channel, before: &Known) -> bool {
        // A read hides the preimage of an HTLC that was taken back.
        let is_hidden = |preimage: channel::Preimage| view.taken_back().contains(&preimage.hash());
        let still_needed = |fact: &&Fact| {
            let truth = &self.channels[&view.id];
            // One that an update of the view's has ended is true again only by a later save, for a retry.
            let first = before.state.as_ref().map_or(0, |state| state.seq as usize + 1);
            let mut since = truth.saved.iter().take(view.saved_count() as usize).skip(first);
            truth.facts.contains(fact)
                && since.all(|state| is_of_use(fact, state))
                && !fact.preimage().is_some_and(is_hidden)
        };
        before.state.as_ref().is_none_or(|state| holds_state(view, state))
            && before.facts.iter().filter(still_needed).all(|fact| holds_fact(view, fact))
            && (!before.frozen || view.is_closing())
    }

    fn check_closed(&self, id: ChannelName, number: Option<u64>, signed: Option<(&Closing, &Signature)>) {
        if number.is_none() && self.channels[&id].pruned {
            return;
        }
        let Some(frozen) = self.frozen(id).filter(|frozen| frozen.holder_number() == number) else {
            return self.record.fail("frozen means frozen", format!("{id} at {number:?}"));
        };
        if let (Some((closing, signature)), Some(step)) = (signed, self.step(frozen)) {
            let is_fair = frozen.holder.as_ref().is_some_and(|ours| {
                ours.commitment.htlcs.is_empty()
                    && closing.to_holder_sat + signer::MAX_CLOSING_FEE_SAT >= ours.commitment.to_holder_sat
            });
            let is_right = is_fair && step.state.closing_tx(closing, signature).is_ok();
            require!(self.record, is_right, "an answer is right", "the cooperative close of {id}");
        }
    }
}

fn is_part_of(step: &Step, state: &ChannelState) -> bool {
    step.open.iter().all(|params| *params == state.params)
        && step.holder.iter().all(|ours| Some(ours) == state.holder.as_ref())
        && step.counterparty.iter().all(|theirs| state.counterparty.contains(theirs))
        && step.revocation.iter().all(|theirs| state.revocations.get(theirs.number) == Some(theirs.secret))
}
