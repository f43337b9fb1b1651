//! Each channel's updates, one at a time and in order.
//!
//! Callers hand in steps and never choose a `seq` or a stamp. An update stays in its lane until it is
//! saved, proved invalid or shut out by a freeze, even when its caller has given up, so no other can take
//! its place.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use channel::{ChannelName, Invalid, Step, Terms, Update};
use rustc_hash::FxHashMap;
use signer::{Receipt, Release};

use super::{
    Digested, Error, GIVE_UP, Saved, Ticket,
    admission::{Admission, Case, Next},
    call::{Call, Ending},
    duties::DutyTimes,
    link::Link,
    points::Points,
    proofs::Receipts,
    quota::Quota,
    save::{Save, SaveEnding},
    stages::Stage,
    tips::{Tips, holder_number_of},
    tracker::Owner,
    window::{Place, Window},
};
use crate::{
    Answer, Epoch, MAJORITY, Proposal, Refusal, ReplicaSet, Request, Stamp, Time, Vector, read_ahead::touch,
};

/// About a quarter of a second of the cluster's capacity. A longer queue would only add to every wait.
const MAX_PENDING: usize = 16_384;

/// How often the replicas are asked for the tails whose receipts a crash or a broken stream has lost.
const FIND_UNSETTLED_EVERY: Duration = Duration::from_millis(250);

/// How often a forward that waits for the replicas' next measure is looked at again.
const REVIEW_EVERY: Duration = Duration::from_millis(20);

struct Queued {
    ticket: Ticket,
    step: Step,
    /// The update that the caller built it on, if it says.
    follows: Option<u64>,
    since: Time,
    /// It has gone out, so it may be saved whatever happens next.
    sent: bool,
    case: Case,
}

enum Task {
    Read(Box<Call>),
    /// What admission needs of a majority, before the first of the queue may go out.
    Ask(Box<Call>),
    /// `for_caller` is false for an earlier writer's tail, and once the caller has been told `Unknown`.
    Save {
        save: Box<Save>,
        for_caller: bool,
    },
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Queued>,
    /// The work in flight, which is for the first of the queue or must come before it.
    task: Option<Task>,
    /// Under which it is tracked. Each task has a new one.
    id: Option<u64>,
    place: Option<Place>,
    is_in_line: bool,
}

#[derive(Default)]
pub(super) struct Lanes {
    pub admission: Admission,
    pub points: Points,
    pub receipts: Receipts,
    pub duty_times: DutyTimes,
    /// Steps of frozen channels, which get their answer only if the frozen state includes them.
    pub shut_out: Vec<(Ticket, ChannelName, Step)>,
    epoch: Option<Epoch>,
    attempts: u64,
    lanes: FxHashMap<ChannelName, Lane>,
    quota: Quota<MAX_PENDING>,
    window: Window,
    tips: Tips,
    find_unsettled_at: Time,
}

impl Lanes {
    pub fn has_epoch(&self) -> bool {
        self.epoch.is_some()
    }

    /// The channels that have work.
    pub fn len(&self) -> usize {
        self.lanes.len()
    }

    pub fn take_receipt(&mut self, channel: ChannelName) -> Option<Receipt> {
        self.tips.take_receipt(channel)
    }

    pub fn take_digest(&mut self, Digested { update, digest }: Digested) {
        if let Some(Lane { task: Some(Task::Save { save, .. }), .. }) = self.lanes.get_mut(&update.channel)
            && Arc::ptr_eq(save.update(), &update)
        {
            save.digest = Some(digest);
        }
    }

    /// For channels that are about to get a step, and for those that get a fact.
    pub fn read_ahead(&self, updated: &[ChannelName], others: &[ChannelName]) {
        self.tips.read_ahead(&[updated, others].concat());
        self.admission.read_ahead(updated);
    }

    /// For channels that are about to hear an answer.
    pub fn read_saves_ahead(&self, channels: &[ChannelName]) {
        let saves = channels.iter().filter_map(|channel| match self.lanes.get(channel)?.task.as_ref()? {
            Task::Save { save, .. } => Some((*channel, save)),
            _ => None,
        });
        let saves: Vec<_> = saves.collect();
        touch(saves.iter().map(|(_, save)| save.read_ahead()));
        let ending = saves.iter().filter(|(_, save)| save.call.poll.answered().len() >= MAJORITY - 1);
        let (ending, updates): (Vec<_>, Vec<_>) =
            ending.map(|(channel, save)| (*channel, save.update())).unzip();
        touch(updates.iter().map(|update| update.seq ^ u64::from(update.step.holder.is_some())));
        self.read_ahead(&ending, &[]);
        self.points.read_ahead(&ending);
        touch(updates.iter().filter_map(|update| holder_number_of(&update.step)));
    }

    pub fn submit(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
        follows: Option<u64>,
        step: Step,
    ) -> Result<(), Error> {
        // A lane outlives a caller that has given up, and so its part of the quota.
        let other_lanes = self.lanes.len() - usize::from(self.lanes.contains_key(&channel));
        super::link::admit(link.has_majority(), other_lanes, MAX_PENDING)?;
        if !link.has_majority_with_room() {
            return Err(Refusal::DisksFull.into());
        }
        self.quota.take(channel)?;
        self.lanes.entry(channel).or_default().queue.push_back(Queued {
            ticket,
            step,
            follows,
            since: link.now,
            sent: false,
            case: Case::default(),
        });
        self.drive(link, channel);
        Ok(())
    }

    /// Gets a receipt to the replicas without waiting for the channel's next step, which may never come.
    pub fn settle(&mut self, link: &mut Link, channel: ChannelName) {
        let Some(epoch) = self.epoch.filter(|_| !self.lanes.contains_key(&channel)) else { return };
        if self.tips.knows(channel) {
            self.tips.tell_again(channel);
        } else if self.window.enter(Place::READ) {
            self.lanes.entry(channel).or_default().place = Some(Place::READ);
            self.begin_read(link, epoch, channel);
            self.drive(link, channel);
        }
    }

    pub fn hear(&mut self, link: &mut Link, channel: ChannelName, from: u8, vector: &Vector, answer: Answer) {
        let Some(Lane { task: Some(task), .. }) = self.lanes.get_mut(&channel) else { return };
        let goes_well = *vector == link.vector
            && matches!(answer, Answer::Accepted(_) | Answer::Checked(_) | Answer::Signed(_));
        let is_not_ready = matches!(answer, Answer::Behind | Answer::Doubted);
        match task {
            Task::Read(call) | Task::Ask(call) => drop(call.hear(link, from, vector, answer)),
            Task::Save { save, .. } => {
                if let Some(queued) = save.hear(link, &mut self.duty_times, from, vector, answer) {
                    self.window.adapt(queued);
                }
                if goes_well && !save.has_all_answers() {
                    return;
                }
            }
        }
        if is_not_ready && task.call().is_stuck(link) {
            self.step_aside(channel);
        }
        self.drive(link, channel);
    }

    /// The lane's deadline has come.
    pub fn wake(&mut self, link: &mut Link, channel: ChannelName) {
        let oldest = self.lanes.get(&channel).and_then(|lane| lane.queue.front());
        if oldest.is_some_and(|oldest| !link.has_majority() || link.now >= oldest.since + GIVE_UP) {
            self.fail(link, channel, |sent| if sent { Error::Unknown } else { Refusal::NoMajority.into() });
        }
        self.drive(link, channel);
    }

    pub fn next_due(&self) -> Time {
        self.tips.next_due()
    }

    pub fn tick(&mut self, link: &mut Link) {
        self.tips.settle(link);
        self.admission.forwards.tick(link);
        if self.epoch.is_some() {
            self.admission.forwards.outlooks.ask(link);
        }
        if self.epoch.is_some() && link.now >= self.find_unsettled_at {
            self.find_unsettled_at = link.now + FIND_UNSETTLED_EVERY;
            link.tell_the_live(Request::Unsettled);
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.admission.forwards.outlooks.ask_again(replica);
        self.lanes
            .values_mut()
            .flat_map(|lane| &mut lane.task)
            .for_each(|task| task.call().ask_again(replica));
    }

    /// Nothing learned under one epoch holds under the next, so every channel is read again.
    pub fn change_epoch(&mut self, link: &mut Link, epoch: Option<Epoch>) {
        (self.epoch, self.tips) = (epoch, Tips::default());
        self.admission.change_epoch(link.now);
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.end_task(link, channel);
            self.drive(link, channel);
        }
    }

    pub fn fence(&mut self, link: &mut Link) {
        self.admission.forwards.fence(link);
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.fail(link, channel, |_| Error::Fenced);
        }
        self.change_epoch(link, None);
    }

    /// Ends every step queued for the channel. An update in flight goes on without its caller.
    fn fail(&mut self, link: &mut Link, channel: ChannelName, error: impl Fn(bool) -> Error) {
        let Some(lane) = self.lanes.get_mut(&channel) else { return };
        if let Some(Task::Save { for_caller, .. }) = &mut lane.task {
            *for_caller = false;
        }
        for queued in mem::take(&mut lane.queue) {
            self.quota.give_back(channel);
            link.finish(queued.ticket, Err(error(queued.sent)));
        }
    }

    fn shut(&mut self, channel: ChannelName) {
        for queued in self.lanes.get_mut(&channel).into_iter().flat_map(|lane| lane.queue.drain(..)) {
            self.quota.give_back(channel);
            self.shut_out.push((queued.ticket, channel, queued.step));
        }
    }

    fn end_task(&mut self, link: &mut Link, channel: ChannelName) -> Option<Task> {
        let lane = self.lanes.get_mut(&channel)?;
        lane.id.take().into_iter().for_each(|id| link.tracker.end(id));
        let mut task = lane.task.take()?;
        if let Task::Save { save, .. } = &mut task {
            save.abandon(link);
        }
        Some(task)
    }

    fn begin_task(&mut self, link: &mut Link, channel: ChannelName, task: Task) {
        self.end_task(link, channel);
        self.lanes.entry(channel).or_default().task = Some(task);
    }

    fn begin_read(&mut self, link: &mut Link, epoch: Epoch, channel: ChannelName) {
        let read = Call::new(link, Request::Read { channel, epoch });
        self.begin_task(link, channel, Task::Read(Box::new(read)));
    }

    fn begin_save(
        &mut self,
        link: &mut Link,
        epoch: Epoch,
        update: Arc<Update>,
        receipt: Option<Receipt>,
        terms: Option<Terms>,
        for_caller: bool,
    ) {
        self.attempts += 1;
        let (channel, stamp) = (update.channel, Stamp { epoch, attempt: self.attempts });
        let proposal = Proposal { update, stamp, receipt, terms };
        let save = Box::new(Save::new(link, proposal, for_caller, self.tips.checker(channel)));
        self.begin_task(link, channel, Task::Save { save, for_caller });
    }

    fn leave_window(&mut self, channel: ChannelName) {
        if let Some(place) = self.lanes.get_mut(&channel).and_then(|lane| lane.place.take()) {
            self.window.leave(place);
        }
    }

    /// A stuck channel gives up its place, and asks again in turn with the others that are stuck.
    fn step_aside(&mut self, channel: ChannelName) {
        self.leave_window(channel);
        if self.lanes.get_mut(&channel).is_some_and(|lane| !mem::replace(&mut lane.is_in_line, true)) {
            self.window.join_line(channel, Place::STUCK);
        }
    }

    /// Moves this channel on, and then those that it has made room for.
    fn drive(&mut self, link: &mut Link, channel: ChannelName) {
        self.advance(link, channel);
        while let Some((next, place)) = self.window.admit_next() {
            let lane = self.lanes.get_mut(&next).expect("a lane stays while it is in line");
            (lane.is_in_line, lane.place) = (false, Some(place));
            self.advance(link, next);
        }
    }

    /// Takes the lane as far as it can go now, and sets its deadline.
    fn advance(&mut self, link: &mut Link, channel: ChannelName) {
        let next_due = loop {
            let Some(lane) = self.lanes.get_mut(&channel) else { return };
            match (&mut lane.task, lane.queue.front_mut(), self.epoch) {
                _ if lane.is_in_line => break Time::MAX,
                (None, None, _) => {
                    self.end_task(link, channel);
                    self.leave_window(channel);
                    return drop(self.lanes.remove(&channel));
                }
                (_, _, None) => break Time::MAX,
                (None, Some(first), _) if lane.place.is_none() => {
                    let place = Place::of(&first.step);
                    if self.window.enter(place) {
                        lane.place = Some(place);
                    } else {
                        lane.is_in_line = true;
                        self.window.join_line(channel, place);
                    }
                }
                (None, Some(Queued { follows: Some(seq), step, .. }), Some(_))
                    if self.tips.rules_out(channel, *seq, step) =>
                {
                    self.leave_window(channel);
                    self.tips.forget_if_unopened(channel);
                    self.answer_first(link, channel, Err(Refusal::from(Invalid::OutOfOrder).into()));
                }
                (None, Some(first), Some(epoch)) if self.tips.knows(channel) => {
                    let (update, receipt) = self.tips.place(channel, first.step.clone());
                    let next = match self.tips.is_saved(&update) {
                        true => Next::Send(None),
                        false => self.admission.review(link.now, channel, &first.step, &mut first.case),
                    };
                    if let Next::Send(terms) = next {
                        if !mem::replace(&mut first.sent, true) {
                            link.stages.note(Stage::Queue, link.now.saturating_sub(first.since));
                        }
                        self.begin_save(link, epoch, update, receipt, terms, true);
                    } else if let Some(again) = self.hold_back(link, channel, next) {
                        break again;
                    }
                }
                (None, Some(first), Some(epoch)) => {
                    self.points.fetch_ahead(channel, holder_number_of(&first.step));
                    self.begin_read(link, epoch, channel);
                }
                (Some(Task::Read(call) | Task::Ask(call)), _, Some(epoch)) => match call.ending(link) {
                    Some(ending) => self.called(link, channel, epoch, ending),
                    None => {
                        let id = *lane.id.get_or_insert_with(|| link.next_id());
                        call.ask(link, id);
                        break call.next_due(link);
                    }
                },
                (Some(Task::Save { save, .. }), ..) => {
                    let id = *lane.id.get_or_insert_with(|| link.next_id());
                    match save.drive(link, &mut self.duty_times, id) {
                        Some(ending) => self.saved(link, channel, ending),
                        None => break save.next_due(link),
                    }
                }
            }
        };
        let Some(lane) = self.lanes.get_mut(&channel) else { return };
        let give_up = lane.queue.front().map_or(Time::MAX, |oldest| oldest.since + GIVE_UP);
        let id = *lane.id.get_or_insert_with(|| link.next_id());
        link.tracker.wake_at(id, Owner::Lane(channel), next_due.min(give_up));
    }

    /// Does what admission wants of a step that does not go out. Returns until when it waits, if it does.
    fn hold_back(&mut self, link: &mut Link, channel: ChannelName, next: Next) -> Option<Time> {
        // The receipt was to travel with the step.
        self.tips.tell_again(channel);
        match next {
            Next::Send(_) => {}
            Next::Ask(request) => {
                self.begin_task(link, channel, Task::Ask(Box::new(Call::new(link, request))))
            }
            Next::ReadAgain => self.tips.forget(channel),
            Next::Refuse(refusal) => {
                self.leave_window(channel);
                self.answer_first(link, channel, Err(refusal.into()));
            }
            Next::Wait => {
                self.leave_window(channel);
                return Some(link.now + REVIEW_EVERY);
            }
        }
        None
    }

    fn called(&mut self, link: &mut Link, channel: ChannelName, epoch: Epoch, ending: Ending) {
        match (ending, self.end_task(link, channel)) {
            (Ending::Sealed, _) => self.shut(channel),
            (Ending::Refused(refusal), _) => self.fail(link, channel, |_| refusal.clone().into()),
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
            Answer::Tip { saved, tail, .. } => Some((saved, tail)),
            _ => None,
        });
        let highest =
            tips.max_by_key(|(saved, tail)| (saved.as_ref().map(|at| at.seq), tail.as_ref().map(|t| t.0)));
        self.admission.read(channel, call, highest.and_then(|(saved, _)| Some(saved.as_ref()?.seq)));
        match highest {
            Some((saved, Some((_, update)))) => {
                // A node that has restarted repeats its last step, and one saving will do for both.
                let first = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut());
                let repeat = first.filter(|first| first.is(update)).map(|first| first.sent = true);
                let receipt = saved.as_ref().map(|at| at.receipt);
                self.begin_save(link, epoch, update.clone(), receipt, None, repeat.is_some());
            }
            // The channel stays cold, so a tail that this majority lacked can still be found and saved.
            Some((saved, None)) if self.lanes[&channel].queue.is_empty() => {
                link.tell_the_live(Request::Settle(saved.iter().map(|at| (channel, at.receipt)).collect()));
            }
            Some((saved, None)) => self.tips.set(channel, saved.clone()),
            None => {}
        }
    }

    fn saved(&mut self, link: &mut Link, channel: ChannelName, ending: SaveEnding) {
        let Some(Task::Save { save, for_caller }) = self.end_task(link, channel) else { return };
        self.leave_window(channel);
        let result = match ending {
            SaveEnding::Saved(Release { receipt, secret, next_point, .. }, signatures) => {
                if !self.tips.is_saved(save.update()) {
                    self.admission.saved(link.now, channel, &save.update().step);
                }
                let digest = save.digest.unwrap_or_else(|| save.update().digest());
                self.tips.advance(link.now, save.update(), digest, receipt, save.checker);
                self.receipts.keep(save.update(), digest, receipt);
                let next_number = holder_number_of(&save.update().step).map(|number| number + 1);
                next_number.into_iter().for_each(|number| self.points.keep(channel, number, next_point));
                Ok(Saved { seq: save.update().seq, secret, secret_point: None, signatures, next_point })
            }
            SaveEnding::Refused(refusal) => {
                self.admission.not_saved(link.now, channel);
                link.send(ReplicaSet::ALL, 0, Request::Withdraw(channel));
                self.tips.forget_if_unopened(channel);
                Err(refusal.into())
            }
            SaveEnding::Sealed => {
                self.admission.closing(link.now, channel);
                self.admission.forget(link.now, channel);
                self.tips.forget(channel);
                return self.shut(channel);
            }
        };
        if for_caller {
            self.answer_first(link, channel, result);
        }
    }

    fn answer_first(&mut self, link: &mut Link, channel: ChannelName, result: Result<Saved, Error>) {
        let lane = self.lanes.get_mut(&channel);
        let Some(Queued { ticket, .. }) = lane.and_then(|lane| lane.queue.pop_front()) else { return };
        self.quota.give_back(channel);
        match result {
            Ok(saved) => self.points.hand_over(link, ticket, channel, saved),
            Err(error) => link.finish(ticket, Err(error)),
        }
    }
}

impl Queued {
    fn is(&self, update: &Update) -> bool {
        self.step == update.step && self.follows.is_none_or(|seq| update.seq.checked_sub(1) == Some(seq))
    }
}

impl Task {
    fn call(&mut self) -> &mut Call {
        match self {
            Self::Read(call) | Self::Ask(call) => call,
            Self::Save { save, .. } => &mut save.call,
        }
    }
}
