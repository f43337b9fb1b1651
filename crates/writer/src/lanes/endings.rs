//! What a lane makes of a task that has ended.

use std::mem;

use channel::{ChannelName, Update};
use quorum::{Answer, Epoch, MAJORITY, Position, REPLICAS, Refusal, ReplicaSet, Request, Stamp};
use signer::{Receipt, Release};

use super::{Lanes, Purpose, Queued, Task, is_opening};
use crate::{
    Error, Saved,
    admission::Clearance,
    call::{Call, Ending},
    link::Link,
    save::SaveEnding,
    tips::{Certainty, holder_number_of},
    views::Horizon,
};

impl Lanes {
    pub(super) fn called(&mut self, link: &mut Link, channel: ChannelName, epoch: Epoch, ending: Ending) {
        match (ending, self.end_task(link, channel)) {
            (Ending::Sealed, _) => self.shut(link.now, channel),
            // A store has returned with more than the read showed.
            (Ending::Refused(Refusal::Invalid(_)), Some(Task::Veto(_))) => self.tips.forget(channel),
            (Ending::Refused(refusal), _) => {
                self.refuse_unsent(link, channel, &refusal);
                // A cluster that is behind decides nothing. Any other refusal will meet the reads too.
                self.clear_reads(channel, Horizon::Behind, |_| true);
            }
            (Ending::Agreed, Some(Task::Veto(_))) => self.tips.note_vetoed(channel),
            (Ending::Agreed, Some(Task::Read(call))) => self.read(link, channel, epoch, &call),
            (Ending::Agreed, Some(Task::Ask(call))) => {
                let first = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut());
                self.admission.answered(channel, &call, first.map(|first| (&first.step, &mut first.case)));
            }
            (Ending::Agreed, _) => {}
        }
    }

    /// Adopts the highest that a majority holds. A tail may have been saved, so it is saved again.
    fn read(&mut self, link: &mut Link, channel: ChannelName, epoch: Epoch, call: &Call) {
        let tips = call.poll.answers().filter_map(|(_, answer)| match answer {
            Answer::Tip { saved, tail, veto, .. } => Some((saved, tail, *veto)),
            _ => None,
        });
        let tips: Vec<_> = tips.collect();
        let seq = |saved: &Option<Position>| saved.as_ref().map(|at| at.seq);
        let Some(&(saved, tail, _)) = tips.iter().max_by_key(|(saved, tail, veto)| {
            (seq(saved), tail.as_ref().map(|(stamp, _)| *stamp).or(veto.map(Stamp::of_veto)))
        }) else {
            return;
        };
        // Answers can be far apart in time, so the last may hold a copy of a later writer's update. A step on top of
        // that would escape that writer's reads. It would have fenced any majority that answers from now on.
        let is_rare = tips.iter().filter(|tip| seq(tip.0) == seq(saved)).count() < MAJORITY;
        let (lane, digest) = (self.lanes.entry(channel).or_default(), saved.as_ref().map(|at| at.digest));
        if is_rare && tail.is_none() && !lane.is_idle() && mem::replace(&mut lane.glimpsed, digest) != digest
        {
            return self.begin_read(link, epoch, channel);
        }
        self.admission.read(channel, call, seq(saved));
        // The veto that outranks it may be on a minority too, and an invalid step that replaced it is gone.
        let has_lost_tail = |answer: &Answer| matches!(answer, Answer::Tip { saved: at, has_lost_tail: true, .. } if seq(at) == seq(saved));
        let has_void_tail = tail.is_none()
            && (call.poll.answers().any(|(_, answer)| has_lost_tail(answer))
                || tips.iter().any(|tip| seq(tip.0) == seq(saved) && tip.1.is_some()));
        let lane = &self.lanes[&channel];
        let certainty = match tips.len() {
            REPLICAS if !has_void_tail => Certainty::Decided,
            _ if lane.wants_decision() => Certainty::Doubtful,
            _ => Certainty::Unasked,
        };
        match tail {
            Some((_, update)) => {
                let receipt = saved.as_ref().map(|at| at.receipt);
                self.begin_save(link, epoch, update.clone(), receipt, Purpose::Tail(certainty));
            }
            // The channel stays cold, so a tail that this majority lacked can still be found and saved.
            None if lane.is_idle() => {
                link.tell_the_live(Request::Settle(saved.iter().map(|at| (channel, at.receipt)).collect()));
            }
            None => self.tips.set(channel, saved.clone(), certainty),
        }
    }

    pub(super) fn saved(&mut self, link: &mut Link, channel: ChannelName, ending: SaveEnding) {
        let Some(Task::Save { save, purpose, for_caller }) = self.end_task(link, channel) else { return };
        self.leave_window(channel);
        match ending {
            SaveEnding::Saved(Release { receipt, secret, next_point, .. }, signatures) => {
                let update = save.update();
                let digest = self.note_saved(link, update, receipt, purpose);
                self.receipts.keep(update, digest, receipt, secret);
                let next_number = holder_number_of(&update.step).map(|number| number + 1);
                next_number.into_iter().for_each(|number| self.points.keep(channel, number, next_point));
                let first = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut());
                let Some(first) = first.filter(|_| for_caller) else { return };
                match self.admission.clear(link, channel, &update.step) {
                    Clearance::Given => {
                        let saved =
                            Saved { seq: update.seq, secret, secret_point: None, signatures, next_point };
                        self.answer_first(link, channel, Ok(saved));
                    }
                    Clearance::Withheld => self.answer_first(link, channel, Err(Error::Unknown)),
                    Clearance::Wait => first.case.awaits_height = true,
                }
            }
            SaveEnding::Refused(refusal) => {
                self.admission.not_saved(link.now, channel);
                link.send(ReplicaSet::ALL, 0, Request::Withdraw(channel));
                // Only a fault of the step itself is found everywhere. Else the other two may hold it, and a freeze adopt it.
                if !matches!(refusal, Refusal::Invalid(_) | Refusal::OverLimit(_) | Refusal::BadRequest(_)) {
                    self.tips.forget(channel);
                    return self.refuse_unsent(link, channel, &refusal);
                }
                // No writer can have saved an invalid opening, so it needs no veto, which would leave a record.
                if for_caller && is_opening(save.update()) && matches!(refusal, Refusal::Invalid(_)) {
                    self.answer_first(link, channel, Err(refusal.into()));
                } else if for_caller {
                    self.refuse_first(link, channel, refusal);
                }
            }
            SaveEnding::Sealed => {
                self.admission.found_sealed(link.now, channel);
                self.admission.forget(link.now, channel);
                self.tips.forget(channel);
                self.shut(link.now, channel);
            }
        }
    }

    fn note_saved(
        &mut self,
        link: &mut Link,
        update: &Update,
        receipt: Receipt,
        purpose: Purpose,
    ) -> channel::Digest {
        let (channel, digest) = (update.channel, update.digest());
        let position = Position { seq: update.seq, digest, previous: update.previous, receipt };
        match purpose {
            Purpose::NewStep => self.tips.advance(update, position),
            Purpose::Tail(certainty) => self.tips.set(channel, Some(position), certainty),
            Purpose::Repeat => {}
        }
        if matches!(purpose, Purpose::NewStep | Purpose::Tail(_)) {
            self.admission.saved(link.now, channel, &update.step);
        }
        if link.peers.has_company() {
            self.tips.await_company(link.now);
        }
        self.tips.tell_again(channel);
        digest
    }

    pub(super) fn answer_first(
        &mut self,
        link: &mut Link,
        channel: ChannelName,
        result: Result<Saved, Error>,
    ) {
        let lane = self.lanes.get_mut(&channel);
        let Some(Queued { ticket, .. }) = lane.and_then(|lane| lane.queue.pop_front()) else { return };
        self.quota.give_back(channel);
        match result {
            Ok(saved) => self.points.hand_over(link, ticket, channel, saved),
            Err(error) => link.finish(ticket, Err(error)),
        }
    }
}
