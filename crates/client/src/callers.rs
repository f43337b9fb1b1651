//! Matches the machine's results to the callers that wait, and finds the point for each released secret.
//!
//! The machine knows a commitment's point only if it came with one of this writer's own updates. That
//! leaves out a channel's first commitment, and the two that are current when a writer takes over.

use channel::{ChannelId, Point};
use futures_channel::oneshot;
use quorum::{Operation, Reply, Saved, Ticket, Time};
use rustc_hash::FxHashMap;

use crate::{Error, pending::Outcome};

/// Past this many, a channel's first update costs one more round trip.
const MAX_FIRST_POINTS: usize = 1 << 20;

enum Awaited {
    Update(ChannelId),
    FirstPoint(ChannelId),
    PointOf(Box<Saved>),
    Other,
}

#[derive(Default)]
pub(crate) struct Callers {
    waiting: FxHashMap<Ticket, (Awaited, oneshot::Sender<Outcome>)>,
    /// Handed out, and not revoked yet.
    first_points: FxHashMap<ChannelId, Point>,
}

impl Callers {
    pub fn submit(
        &mut self,
        machine: &mut quorum::Writer,
        now: Time,
        operation: Operation,
        caller: oneshot::Sender<Outcome>,
    ) {
        let awaited = match operation {
            Operation::Update { channel, .. } => Awaited::Update(channel),
            Operation::Keys { channel, first: 0, .. } => Awaited::FirstPoint(channel),
            _ => Awaited::Other,
        };
        self.waiting.insert(machine.submit(now, operation), (awaited, caller));
    }

    pub fn deliver(&mut self, machine: &mut quorum::Writer, now: Time) {
        for (ticket, outcome) in machine.take_results() {
            let Some((awaited, caller)) = self.waiting.remove(&ticket) else { continue };
            let outcome = match (awaited, outcome.map_err(Error::from)) {
                (Awaited::Update(channel), Ok(Reply::Saved(mut saved))) => {
                    if let Some(first) = self.missing_point(channel, &mut saved) {
                        let ticket = machine.submit(now, Operation::Keys { channel, first, count: 1 });
                        self.waiting.insert(ticket, (Awaited::PointOf(Box::new(saved)), caller));
                        continue;
                    }
                    Ok(Reply::Saved(saved))
                }
                (Awaited::PointOf(saved), Ok(Reply::Keys { points, .. })) => {
                    Ok(Reply::Saved(Saved { secret_point: points.first().copied(), ..*saved }))
                }
                // The update is saved, so a refusal must not be passed on as "nothing changed".
                (Awaited::PointOf(_), Err(Error::Refused(_))) => Err(Error::Unknown),
                (Awaited::FirstPoint(channel), Ok(Reply::Keys { basepoints, points })) => {
                    if self.first_points.len() < MAX_FIRST_POINTS {
                        self.first_points.extend(points.first().map(|point| (channel, *point)));
                    }
                    Ok(Reply::Keys { basepoints, points })
                }
                (_, outcome) => outcome,
            };
            // The caller may have lost interest.
            let _ = caller.send(outcome);
        }
    }

    /// The number of the commitment whose point must be fetched before this can be checked.
    fn missing_point(&mut self, channel: ChannelId, saved: &mut Saved) -> Option<u64> {
        let (number, _) = saved.secret?;
        if number == 0 {
            // Later steps may repeat this secret until our next commitment, so the point stays till then.
            saved.secret_point = saved.secret_point.or(self.first_points.get(&channel).copied());
        } else if number == 1 {
            self.first_points.remove(&channel);
        }
        saved.secret_point.is_none().then_some(number)
    }
}
