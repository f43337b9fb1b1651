//! Matches the machine's results to the callers that wait, and finds the point for each released secret.
//!
//! The machine knows a commitment's point only if it came with one of this writer's own updates. That
//! leaves out a channel's first commitment, and the two that are current when a writer takes over.

use channel::{ChannelId, Point, Step};
use futures_channel::oneshot;
use quorum::{Operation, Reply, Saved, Ticket, Time};
use rustc_hash::FxHashMap;

use crate::{Error, pending::Outcome};

/// Past this many, an update whose point is not among them costs one more round trip.
const MAX_POINTS: usize = 1 << 21;

enum Awaited {
    Update(ChannelId),
    /// Keys, of which this many points are worth keeping.
    Points {
        channel: ChannelId,
        first: u64,
        keep: usize,
    },
    /// Points from this one's secret on. The second is kept for the channel's next update.
    PointOf {
        channel: ChannelId,
        first: u64,
        saved: Box<Saved>,
    },
    Other,
}

#[derive(Default)]
pub(crate) struct Callers {
    waiting: FxHashMap<Ticket, (Awaited, Option<oneshot::Sender<Outcome>>)>,
    /// Points that the machine does not know, of commitments that are not revoked yet or only just.
    points: FxHashMap<(ChannelId, u64), Point>,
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
            Operation::Update { channel, ref step } => {
                self.fetch_points_beside_read(machine, now, channel, step);
                Awaited::Update(channel)
            }
            Operation::Keys { channel, first: 0, .. } => Awaited::Points { channel, first: 0, keep: 1 },
            _ => Awaited::Other,
        };
        self.waiting.insert(machine.submit(now, operation), (awaited, Some(caller)));
    }

    pub fn take_results(
        &mut self,
        machine: &mut quorum::Writer,
        now: Time,
    ) -> Vec<(oneshot::Sender<Outcome>, Outcome)> {
        let mut results = Vec::new();
        for (ticket, outcome) in machine.take_results() {
            let Some((awaited, caller)) = self.waiting.remove(&ticket) else { continue };
            let outcome = match (awaited, outcome.map_err(Error::from)) {
                (Awaited::Update(channel), Ok(Reply::Saved(mut saved))) => {
                    if let Some(first) = self.missing_point(channel, &mut saved) {
                        let ticket = machine.submit(now, Operation::Keys { channel, first, count: 2 });
                        let saved = Box::new(saved);
                        self.waiting.insert(ticket, (Awaited::PointOf { channel, first, saved }, caller));
                        continue;
                    }
                    Ok(Reply::Saved(saved))
                }
                (Awaited::PointOf { channel, first, saved }, Ok(Reply::Keys { points, .. })) => {
                    self.keep(channel, first, points.iter());
                    Ok(Reply::Saved(Saved { secret_point: points.first().copied(), ..*saved }))
                }
                // The update is saved, so a refusal must not be passed on as "nothing changed".
                (Awaited::PointOf { .. }, Err(Error::Refused(_))) => Err(Error::Unknown),
                (Awaited::Points { channel, first, keep }, Ok(Reply::Keys { basepoints, points })) => {
                    self.keep(channel, first, points.iter().take(keep));
                    Ok(Reply::Keys { basepoints, points })
                }
                (_, outcome) => outcome,
            };
            results.extend(caller.map(|caller| (caller, outcome)));
        }
        results
    }

    fn keep<'a>(&mut self, channel: ChannelId, first: u64, points: impl Iterator<Item = &'a Point>) {
        if self.points.len() < MAX_POINTS {
            self.points.extend(points.zip(first..).map(|(point, number)| ((channel, number), *point)));
        }
    }

    /// A cold channel is read before it is updated, and its points come in the same round trip. In a backlog they
    /// are fetched afterwards, because thousands of these requests would hold up every check on the replicas.
    fn fetch_points_beside_read(
        &mut self,
        machine: &mut quorum::Writer,
        now: Time,
        channel: ChannelId,
        step: &Step,
    ) {
        let revoked = step.holder.as_ref().and_then(|holder| holder.commitment.number.checked_sub(1));
        if let Some(first) = revoked.filter(|_| machine.is_cold(channel) && !machine.has_backlog()) {
            let ticket = machine.submit(now, Operation::Keys { channel, first, count: 2 });
            self.waiting.insert(ticket, (Awaited::Points { channel, first, keep: 2 }, None));
        }
    }

    /// The number of the commitment whose point must be fetched before this can be checked.
    fn missing_point(&mut self, channel: ChannelId, saved: &mut Saved) -> Option<u64> {
        let (number, _) = saved.secret?;
        // Later steps may repeat a secret until our next commitment, so its point stays till then.
        self.points.remove(&(channel, number.wrapping_sub(1)));
        saved.secret_point = saved.secret_point.or_else(|| self.points.get(&(channel, number)).copied());
        saved.secret_point.is_none().then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use channel::{Commitment, CommitmentSignatures, HolderCommitment, Signature};
    use quorum::{Body, Request, Role};

    use super::*;

    #[test]
    fn a_backlog_of_cold_channels_asks_for_no_more_points_than_it_has_updates_in_flight() {
        let commitment =
            Commitment { number: 7, to_holder_sat: 0, to_counterparty_sat: 0, fee_sat: 0, htlcs: [].into() };
        let counterparty_signatures = CommitmentSignatures { commitment: Signature([0; 64]), htlcs: vec![] };
        let holder = Some(HolderCommitment { commitment, counterparty_signatures }.into());
        let step = Step { holder, ..Step::default() };
        let (mut machine, mut callers) = (quorum::Writer::new(Role::Node, 0, Time::ZERO), Callers::default());
        for channel in (0..8000).map(ChannelId) {
            let update = Operation::Update { channel, step: step.clone() };
            callers.submit(&mut machine, Time::ZERO, update, oneshot::channel().0);
        }
        let sends = machine.take_sends();
        let asked = sends.iter().filter(|(_, sent)| matches!(sent.body, Body::Request(Request::Keys { .. })));
        assert_eq!(asked.count(), 1024);
    }
}
