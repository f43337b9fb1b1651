//! Each channel's updates, one at a time and in order.
//!
//! Callers hand in steps and never choose a `seq` or a stamp. An update stays in its lane until it is
//! saved, proved invalid or shut out by a freeze, even when its caller has given up, so no other can take
//! its place.

mod deciding;
mod endings;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use channel::{ChannelName, Digest, Invalid, Step, Update};
use quorum::{Answer, Epoch, Proposal, REPLICAS, Refusal, ReplicaSet, Request, Stamp, Time, Vector};
use rustc_hash::FxHashMap;
use signer::Receipt;

use self::deciding::{Reader, Readers};
use super::{
    Error, GIVE_UP, Order, Statement, Ticket,
    admission::{Admission, Case, Next},
    call::{Call, Ending},
    duties::DutyTimes,
    link::Link,
    points::Points,
    proofs::Receipts,
    quota::Quota,
    save::Save,
    stages::Stage,
    tips::{Certainty, Placed, Tips, holder_number_of},
    tracker::Owner,
    views::Horizon,
    window::{Place, Window},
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
    /// It would be refused, but an earlier writer may have left this very step on a minority.
    awaits_decision: bool,
    case: Case,
}

enum Task {
    Read(Box<Call>),
    Veto(Box<Call>),
    /// What admission needs of a majority, before the first of the queue may go out.
    Ask(Box<Call>),
    /// `for_caller` is false for what no caller has sent, and once the caller has been told `Unknown`.
    Save {
        save: Box<Save>,
        purpose: Purpose,
        for_caller: bool,
    },
}

#[derive(Clone, Copy)]
enum Purpose {
    NewStep,
    /// To get the answer to the newest saved step.
    Repeat,
    /// An earlier writer's, with what the read that found it says of the place after it.
    Tail(Certainty),
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Queued>,
    readers: VecDeque<Reader>,
    /// The work in flight, which is for the first of the queue or must come before it.
    task: Option<Task>,
    /// Under which it is tracked. Each task has a new one.
    id: Option<u64>,
    place: Option<Place>,
    is_in_line: bool,
    /// The saved update that the last read showed on only a minority.
    glimpsed: Option<Digest>,
}

impl Lane {
    fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.readers.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Lanes {
    pub admission: Admission,
    pub points: Points,
    pub receipts: Receipts,
    pub duty_times: DutyTimes,
    /// Steps of frozen channels, which get their answer only if the frozen state includes them.
    pub shut_out: Vec<(Ticket, ChannelName, Step, Time)>,
    /// Reads whose turn has come, and when each was asked for.
    pub cleared: Vec<(Ticket, ChannelName, Horizon, Time)>,
    readers: Readers,
    epoch: Option<Epoch>,
    attempts: u64,
    lanes: FxHashMap<ChannelName, Lane>,
    quota: Quota<MAX_PENDING>,
    window: Window,
    tips: Tips,
    find_unsettled_at: [Time; REPLICAS],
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

    pub fn submit(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
        statement: Statement,
        step: Step,
    ) -> Result<(), Error> {
        // A lane outlives a caller that has given up, and so its part of the quota. One that is stuck must not
        // keep out the channels that have a majority.
        let other_lanes = self.lanes.len() - usize::from(self.lanes.contains_key(&channel));
        let updating = other_lanes.saturating_sub(self.readers.lanes + self.window.stuck());
        super::link::admit(link.has_majority(), updating, MAX_PENDING)?;
        if !link.has_majority_with_room() {
            return Err(Refusal::DisksFull.into());
        }
        self.quota.take(channel)?;
        self.lanes.entry(channel).or_default().queue.push_back(Queued {
            ticket,
            step,
            follows: if let Order::Follows(seq) = statement.order { Some(seq) } else { None },
            since: link.now,
            sent: false,
            awaits_decision: false,
            case: Case::new(statement),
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
            Task::Read(call) | Task::Veto(call) | Task::Ask(call) => {
                _ = call.hear(link, from, vector, answer)
            }
            Task::Save { save, .. } => {
                if let Some(queued) = save.hear(link, &mut self.duty_times, from, vector, answer) {
                    self.window.adapt(
                        queued,
                        link.now,
                        link.peers.has_company().then(|| link.peers.usual_workers()),
                    );
                }
                if goes_well && !save.has_all_answers() && !save.has_passed_trial() {
                    return;
                }
            }
        }
        if is_not_ready && task.call().is_stuck(link) {
            self.step_aside(link, channel);
        }
        self.drive(link, channel);
    }

    /// The lane's deadline has come.
    pub fn wake(&mut self, link: &mut Link, channel: ChannelName) {
        let oldest = self.lanes.get(&channel).and_then(|lane| lane.queue.front());
        if oldest.is_some_and(|oldest| !link.has_majority() || link.now >= oldest.since + GIVE_UP) {
            self.refuse_unsent(link, channel, &Refusal::NoMajority);
        }
        self.give_up_reads(link, channel);
        self.drive(link, channel);
    }

    pub fn next_due(&self) -> Time {
        self.tips.next_due()
    }

    pub fn tick(&mut self, link: &mut Link) {
        self.tips.settle(link);
        self.admission.forwards.tick(link);
        let in_flight = self.lanes.values().filter_map(|lane| match &lane.task {
            Some(Task::Save { save, .. }) => Some(&save.update().step),
            _ => None,
        });
        if let Some(epoch) = self.epoch {
            self.admission.forwards.incoming.tick(link, epoch, in_flight);
        }
    }

    /// Asks what a writer has to keep asking, if that is due.
    pub fn inquire(&mut self, link: &mut Link, of: ReplicaSet) {
        if self.epoch.is_some() {
            self.admission.forwards.outlooks.ask(link, of);
        }
        let is_due = |one: &u8| {
            link.now >= self.find_unsettled_at[usize::from(*one)] && link.peers.is_live(*one, link.now)
        };
        let due: ReplicaSet = of.iter().filter(is_due).collect();
        if self.epoch.is_some() && !due.is_empty() {
            // Behind a long queue, most tails only wait for receipts that are on their way.
            let next = link.now + FIND_UNSETTLED_EVERY + link.peers.usual_queue() * 2;
            due.iter().for_each(|one| self.find_unsettled_at[usize::from(one)] = next);
            link.send(due, 0, Request::Unsettled);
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
        self.admission.forwards.incoming.forget(link);
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.end_task(link, channel);
            self.drive(link, channel);
        }
    }

    pub fn fence(&mut self, link: &mut Link) {
        self.admission.forwards.fence(link);
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.fail(link, channel, |_| Error::Fenced);
            self.fail_reads(link, channel, &Error::Fenced);
        }
        self.change_epoch(link, None);
    }

    fn refuse_unsent(&mut self, link: &mut Link, channel: ChannelName, refusal: &Refusal) {
        self.fail(link, channel, |sent| if sent { Error::Unknown } else { refusal.clone().into() });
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

    fn shut(&mut self, now: Time, channel: ChannelName) {
        self.clear_reads(channel, Horizon::Frozen, |_| true);
        for queued in self.lanes.get_mut(&channel).into_iter().flat_map(|lane| lane.queue.drain(..)) {
            self.quota.give_back(channel);
            self.admission.forwards.incoming.note_shut_out(now, &queued.step);
            self.shut_out.push((queued.ticket, channel, queued.step, queued.since));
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
        purpose: Purpose,
    ) {
        self.attempts += 1;
        self.admission.forwards.incoming.note(&update.step);
        let (channel, stamp) = (update.channel, Stamp { epoch, attempt: self.attempts });
        let for_caller = matches!(purpose, Purpose::NewStep | Purpose::Repeat);
        let first = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut());
        let first = first.filter(|_| for_caller);
        let sign = first.as_ref().is_some_and(|first| first.step.counterparty.is_some());
        if let Some(first) = first
            && !mem::replace(&mut first.sent, true)
        {
            link.stages.note(Stage::Queue, link.now.saturating_sub(first.since));
        }
        let is_trial = matches!(purpose, Purpose::NewStep) && is_opening(&update);
        let save = Box::new(Save::new(
            link,
            Proposal { update, expiry_delta: link.expiry_delta, stamp, receipt, is_trial },
            sign,
        ));
        self.begin_task(link, channel, Task::Save { save, purpose, for_caller });
    }

    fn leave_window(&mut self, channel: ChannelName) {
        if let Some(place) = self.lanes.get_mut(&channel).and_then(|lane| lane.place.take()) {
            self.window.leave(place);
        }
    }

    /// A stuck channel gives up its place, and asks again in turn with the others that are stuck.
    fn step_aside(&mut self, link: &mut Link, channel: ChannelName) {
        self.leave_window(channel);
        if self.quota.is_tight() {
            self.refuse_unsent(link, channel, &Refusal::Overloaded);
        }
        let Some(lane) = self.lanes.get(&channel) else { return };
        // Only an update that has gone out has to be seen through.
        if lane.is_idle() && !matches!(lane.task, Some(Task::Save { .. })) {
            return drop(self.end_task(link, channel));
        }
        if self.lanes.get_mut(&channel).is_some_and(|lane| !mem::replace(&mut lane.is_in_line, true)) {
            self.window.join_line(channel, Place::STUCK);
        }
    }

    /// Moves this channel on, and then those that it has made room for.
    fn drive(&mut self, link: &mut Link, channel: ChannelName) {
        self.window.follow_queue(link.peers.shared_queue(link.is_quiet, link.now));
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
            self.serve_reads(link, channel);
            let Some(lane) = self.lanes.get_mut(&channel) else { return };
            let wants_decision = lane.wants_decision();
            match (&mut lane.task, lane.queue.front_mut(), self.epoch) {
                _ if lane.is_in_line => break Time::MAX,
                (None | Some(Task::Veto(_)), None, _) if !wants_decision => {
                    self.tips.forget_if_unopened(channel);
                    self.end_task(link, channel);
                    self.leave_window(channel);
                    return drop(self.lanes.remove(&channel));
                }
                (_, _, None) => break Time::MAX,
                (None, first, _) if lane.place.is_none() => {
                    let place = first.map_or(Place::READ, |first| Place::of(&first.step));
                    if self.window.enter(place) {
                        lane.place = Some(place);
                    } else {
                        lane.is_in_line = true;
                        self.window.join_line(channel, place);
                    }
                }
                (None, Some(first), Some(epoch)) if !wants_decision => {
                    // It would stay a tail, which a full disk must store whole to vote for it.
                    if !first.sent && !link.has_majority_with_room() && link.has_majority() {
                        self.refuse_unsent(link, channel, &Refusal::DisksFull);
                    } else if !self.tips.knows(channel) {
                        self.points.fetch_ahead(channel, holder_number_of(&first.step));
                        self.begin_read(link, epoch, channel);
                    } else if let Some(again) = self.send_first(link, epoch, channel) {
                        break again;
                    }
                }
                (None, _, Some(epoch)) => self.decide(link, epoch, channel),
                (Some(Task::Read(call) | Task::Veto(call) | Task::Ask(call)), _, Some(epoch)) => {
                    let ending = call.ending(link);
                    let is_read =
                        matches!((&ending, &call.request), (Some(Ending::Agreed), Request::Read { .. }));
                    let patience = (is_read && wants_decision).then(|| self.readers.wait_for_all(link, call));
                    match (ending, patience.flatten()) {
                        (Some(ending), None) => self.called(link, channel, epoch, ending),
                        (_, until) => {
                            let id = *lane.id.get_or_insert_with(|| link.next_id());
                            call.ask(link, id);
                            break call.next_due(link).min(until.unwrap_or(Time::MAX));
                        }
                    }
                }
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
        let waiting = lane.queue.front().map(|oldest| oldest.since).into_iter();
        let oldest = waiting.chain(lane.readers.front().map(|oldest| oldest.since)).min();
        let give_up = oldest.map_or(Time::MAX, |since| since + GIVE_UP);
        let id = *lane.id.get_or_insert_with(|| link.next_id());
        link.tracker.wake_at(id, Owner::Lane(channel), next_due.min(give_up));
    }

    /// Sends the first step, or does what admission wants instead. Returns until when it waits, if it does.
    fn send_first(&mut self, link: &mut Link, epoch: Epoch, channel: ChannelName) -> Option<Time> {
        let first = self.lanes.get_mut(&channel)?.queue.front_mut()?;
        self.admission.align(channel, &mut first.step);
        let (next, proposed) = match self.tips.place(channel, first.follows, first.step.clone()) {
            Placed::New(update) => {
                let next = self.admission.review(link.now, &update, &mut first.case);
                (next, Some((update, Purpose::NewStep)))
            }
            Placed::Repeat(_) if first.case.awaits_height && link.heights.is_listening(link.now) => {
                (Next::Wait, None)
            }
            Placed::Repeat(update) => (Next::Send, Some((update, Purpose::Repeat))),
            Placed::OutOfOrder => (Next::Refuse(Invalid::OutOfOrder.into()), None),
        };
        match next {
            Next::Send => {
                let ((update, purpose), receipt) = (proposed?, self.tips.take_receipt(channel));
                self.begin_save(link, epoch, update.into(), receipt, purpose);
            }
            Next::Ask(request) => {
                self.begin_task(link, channel, Task::Ask(Box::new(Call::new(link, request))))
            }
            Next::Refuse(refusal) => {
                self.leave_window(channel);
                self.refuse_first(link, channel, refusal);
            }
            Next::Wait => {
                self.leave_window(channel);
                return Some(link.now + REVIEW_EVERY);
            }
        }
        None
    }
}

fn is_opening(update: &Update) -> bool {
    update.seq == 0 && update.step.open.is_some()
}

impl Task {
    fn call(&mut self) -> &mut Call {
        match self {
            Self::Read(call) | Self::Veto(call) | Self::Ask(call) => call,
            Self::Save { save, .. } => &mut save.call,
        }
    }
}
