//! What the node and its peer do with one channel, and what they have been given.

use channel::{ChannelName, ChannelState, CommitmentSignatures, Revocation, Step};
use counterparty::{Peer, Routed, State};
use signer::Signer;
use writer::{Error, Operation, Reply};

use crate::dice::Dice;

pub struct Book {
    pub id: ChannelName,
    /// By number. Those past both sides' numbers are drawn anew, so two histories seldom agree.
    states: Vec<State>,
    /// The newest commitments of ours and theirs, as far as the node knows. `None` until it has read the channel.
    numbers: Option<(usize, usize)>,
    /// The newest secret of ours that the peer holds, from any history.
    pub secret: Option<Revocation>,
    pub newest_saved: Option<u64>,
    /// The commitments that the peer could publish, from any history.
    pub signed: Vec<(State, CommitmentSignatures)>,
}

impl Book {
    pub fn open(id: ChannelName, signer: &Signer) -> (Self, Operation) {
        let first = Peer::named(id.id.0, id, signer.basepoints(id), true).state();
        let step = first.step(signer.commitment_point(id, 0));
        (
            Self {
                id,
                states: vec![first],
                numbers: None,
                secret: None,
                newest_saved: None,
                signed: Vec::new(),
            },
            Operation::Update { channel: id, step },
        )
    }

    /// The node has lost its place too, or its peer goes along with whatever the cluster holds.
    pub fn forget(&mut self) {
        self.numbers = None;
    }

    pub fn stand_at(&mut self, state: Option<&ChannelState>) {
        let numbers = state.and_then(|state| state.holder_number().zip(state.counterparty_number()));
        self.numbers = numbers.map(|(ours, theirs)| (ours as usize, theirs as usize));
    }

    pub fn is_revoked(&self, number: u64) -> bool {
        self.secret.is_some_and(|newest| number <= newest.number)
    }

    /// A read, or a step for either side or for both.
    pub fn next(&mut self, dice: &mut Dice, signer: &Signer, moves_ours: bool) -> Operation {
        let Some((ours, theirs)) = self.numbers else { return Operation::Read { channel: self.id } };
        let newest = ours.max(theirs);
        if dice.percent(70) {
            self.states.truncate(newest + 1);
        }
        while self.states.len() < newest + 2 {
            self.states.push(self.states[self.states.len() - 1].next(dice.below(3), 1000));
        }
        let step_to =
            |number: usize| self.states[number].step(signer.commitment_point(self.id, number as u64));
        let moves_theirs = !moves_ours || dice.percent(30);
        let holder = moves_ours.then(|| step_to(ours + 1).holder).flatten();
        let step = if moves_theirs { step_to(theirs + 1) } else { Step::default() };
        Operation::Update { channel: self.id, step: Step { holder, ..step } }
    }

    /// Moves both sides to a state with just these HTLCs. The channel must have had no other kind of step.
    pub fn carry(&mut self, htlcs: &[Routed], signer: &Signer) -> Operation {
        let next = self.states[self.states.len() - 1].next_holding(htlcs, 0);
        let step = next.step(signer.commitment_point(self.id, next.number()));
        self.states.push(next);
        Operation::Update { channel: self.id, step }
    }

    pub fn hear(&mut self, asked: &Operation, result: &Result<Reply, Error>) {
        match (asked, result) {
            (Operation::Update { step, .. }, Ok(Reply::Saved(saved))) => {
                self.newest_saved = self.newest_saved.max(Some(saved.seq));
                let released = saved.secret.map(|(number, secret)| Revocation { number, secret });
                self.secret = self.secret.into_iter().chain(released).max_by_key(|secret| secret.number);
                let ours = step.holder.as_ref().map(|ours| ours.commitment.number as usize);
                let theirs = step.counterparty.as_ref().map(|theirs| theirs.commitment.number as usize);
                let state = theirs.and_then(|number| self.states.get(number));
                self.signed.extend(state.cloned().zip(saved.signatures.clone()));
                let before = self.numbers.or(ours.zip(theirs));
                self.numbers = before.map(|before| (ours.unwrap_or(before.0), theirs.unwrap_or(before.1)));
            }
            (_, Ok(Reply::Channel(record))) => self.stand_at(record.current().map(AsRef::as_ref)),
            (Operation::Update { .. }, Err(_)) => self.forget(),
            _ => {}
        }
    }
}
