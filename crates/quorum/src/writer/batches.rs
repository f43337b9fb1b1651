//! Taking many calls or answers at once, which costs less than taking each alone.
//!
//! Only one thread at a time can run the writer, so its time for an update bounds a node's rate. Half of that time was
//! cache misses, which a batch can [wait for together](crate::read_ahead).

use std::sync::Arc;

use channel::{ChannelName, Digest, Update};

use super::{Operation, Writer, tracker::Owner};
use crate::{Body, Message, Request, Time, read_ahead::touch};

/// Fewer than this have too few misses to overlap.
const LEAST_READ_AHEAD: usize = 4;
/// What this many answers need stays in a core's first cache.
const MOST_READ_AHEAD: usize = 64;

/// The digest of an update that has been sent, which the writer needs once it is saved.
pub struct Digested {
    pub(super) update: Arc<Update>,
    pub(super) digest: Digest,
}

impl Digested {
    pub fn of(message: &Message) -> Option<Self> {
        let Body::Request(Request::Update(proposal, _)) = &message.body else { return None };
        Some(Self { update: proposal.update.clone(), digest: proposal.update.digest() })
    }
}

impl Writer {
    /// Spares the writer working these out. It does without any that come late.
    pub fn take_digests(&mut self, digests: &mut Vec<Digested>) {
        digests.drain(..).for_each(|digested| self.lanes.take_digest(digested));
    }

    /// For calls that are about to be submitted. It changes nothing.
    pub fn read_ahead<'a>(&self, operations: impl ExactSizeIterator<Item = Option<&'a Operation>>) {
        if operations.len() < LEAST_READ_AHEAD {
            return;
        }
        let (mut updated, mut others, mut commitments) = (Vec::new(), Vec::new(), Vec::new());
        for operation in operations.flatten() {
            match operation {
                Operation::Update { channel, step } | Operation::UpdateAfter { channel, step, .. } => {
                    updated.push(*channel);
                    commitments.extend(step.commitments());
                }
                Operation::Facts { channel, .. } => others.push(*channel),
                _ => {}
            }
        }
        crate::read_ahead::commitments(&commitments);
        self.lanes.read_ahead(&updated, &others);
    }

    /// [`Writer::receive`] for the answers of one read.
    pub fn receive_all(&mut self, now: Time, from: u8, answers: &mut Vec<Message>) {
        let mut answers = answers.drain(..);
        while answers.len() > 0 {
            let count = answers.len().min(MOST_READ_AHEAD);
            if count >= LEAST_READ_AHEAD {
                self.read_ahead_for_answers(&answers.as_slice()[..count]);
            }
            answers.by_ref().take(count).for_each(|answer| self.receive(now, from, answer));
        }
    }

    fn read_ahead_for_answers(&self, answers: &[Message]) {
        let owners: Vec<_> = answers.iter().map(|answer| self.link.tracker.owner(answer.id)).collect();
        let queries = answers.iter().zip(&owners).filter(|(_, owner)| **owner == Some(Owner::Query));
        let calls: Vec<_> = queries.filter_map(|(answer, _)| self.queries.call(answer.id)).collect();
        touch(calls.iter().map(|call| call.read_ahead()));
        let channels = owners.into_iter().filter_map(|owner| match owner? {
            Owner::Lane(channel) => Some(channel),
            _ => None,
        });
        self.lanes.read_saves_ahead(&channels.collect::<Vec<ChannelName>>());
    }
}
