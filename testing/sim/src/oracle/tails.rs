//! A node acts on its reads and refusals, so each is a promise about the updates that only a minority holds.

use channel::{ChannelName, Digest};
use quorum::{Channel, Refusal};
use writer::{Error, Operation, Reply};

use super::{Asked, Oracle};
use crate::traffic::describe_record;

/// What the nodes have said and been told of one step.
#[derive(Default)]
pub(super) struct Fate {
    askers: Vec<u64>,
    last_asked: u64,
    /// A node was told that it is not saved, and nobody has asked for it since.
    pub is_written_off: bool,
}

impl Fate {
    pub fn asked_again(&mut self, client: u64, number: u64) {
        self.askers.push(client);
        (self.last_asked, self.is_written_off) = (number, false);
    }
}

impl Oracle {
    pub fn lacks_room(&mut self) {
        self.has_lacked_room = true;
    }

    pub(super) fn hold_to_its_word(&mut self, asked: &Asked, result: &Result<Reply, Error>) {
        let is_node = self.nodes.contains_key(&asked.client);
        if let (Operation::Read { .. }, Ok(Reply::Channel(view))) = (&asked.operation, result)
            && (is_node || !view.is_undecided)
        {
            require!(
                self.record,
                self.is_decided(view),
                "what a read shows stays",
                "{}",
                describe_record(view)
            );
        }
        match (&asked.operation, result) {
            _ if !is_node => {}
            (Operation::Read { .. }, Ok(Reply::Channel(view))) if view.awaits_replica => {
                self.record.path(true, "a read awaits a replica with room");
                require!(self.record, self.has_lacked_room, "only a full disk leaves a read open", "{asked}");
            }
            (Operation::Read { channel }, Ok(Reply::Channel(_))) => self.write_off(asked, *channel, None),
            (
                Operation::Update { channel, step },
                Err(Error::Refused(Refusal::Invalid(_) | Refusal::OverLimit(_) | Refusal::Forward(_))),
            ) => self.write_off(asked, *channel, Some(Digest::of(step))),
            _ => {}
        }
    }

    fn is_decided(&self, view: &Channel) -> bool {
        let truth = self.channels.get(&view.id);
        let decided = truth.into_iter().flat_map(|truth| truth.saved.iter().chain(&truth.frozen));
        view.current().is_none_or(|shown| decided.into_iter().any(|state| state.digest == shown.digest))
    }

    /// Marks the channel's unsaved steps, or just this one, unless a later call or a later node wants them.
    fn write_off(&mut self, asked: &Asked, channel: ChannelName, only: Option<Digest>) {
        let epoch_of = |client: &u64| self.nodes[client].epoch;
        let own = epoch_of(&asked.client);
        for (digest, _) in self.updates.iter().filter(|(_, sent)| sent.update.channel == channel) {
            let name = self.step_of[digest];
            let step = self.steps.get_mut(&name).expect("every step is introduced");
            let is_given_up = step.fate.last_asked <= asked.number
                && step
                    .fate
                    .askers
                    .iter()
                    .all(|asker| epoch_of(asker).is_some_and(|theirs| Some(theirs) <= own));
            if is_given_up && !step.taken && only.is_none_or(|only| only == name) {
                self.record.path(step.valid, "a node is told that a step which was sent is not saved");
                step.fate.is_written_off = true;
            }
        }
    }
}
