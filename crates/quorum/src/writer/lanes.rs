//! Each channel's updates, one at a time and in order.
//!
//! Callers hand in steps and never choose a `seq` or a stamp. An update stays in its lane until it is
//! saved, proved invalid or shut out by a freeze, even when its caller has given up, so no other can take
//! its place.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use channel::{ChannelId, Step, Terms, Update};
use rustc_hash::FxHashMap;
use signer::Receipt;

use super::{
    Error, GIVE_UP, Reply, Saved, Ticket,
    admission::Admission,
    call::{Call, Ending},
    duties::Roster,
    link::Link,
    save::{Save, SaveEnding},
    tips::Tips,
    window::Window,
};
use crate::{Answer, Epoch, MAJORITY, Proposal, Refusal, ReplicaSet, Request, Stamp, Time, Vector, replicas};

/// About a quarter of a second of the cluster's capacity. A longer queue would only add to every wait.
const MAX_PENDING: usize = 8192;

/// A tick looks at a request once it could be late, then whenever it has grown half as old again, and at least
/// this often. Looking at all of a backlog every millisecond would take the time that clearing it needs.
const LONGEST_NAP: Duration = Duration::from_millis(100);

/// How often the replicas are asked for the tails whose receipts a crash or a broken stream has lost.
const FIND_UNSETTLED_EVERY: Duration = Duration::from_millis(250);

/// A request in flight.
struct Flight {
    channel: ChannelId,
    since: Time,
    wake_at: Time,
}

struct Queued {
    ticket: Ticket,
    step: Step,
    since: Time,
    /// It has gone out, so it may be saved whatever happens next.
    sent: bool,
    /// Fixed when it first goes out, or a later attempt could refuse what an earlier one has stored.
    terms: Option<Terms>,
}

enum Task {
    Read(Box<Call>),
    /// `for_caller` is false for an earlier writer's tail, and once the caller has been told `Unknown`.
    Save {
        save: Box<Save>,
        for_caller: bool,
    },
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Queued>,
    /// The request id and the work in flight, which is for the first of the queue or must come before it.
    task: Option<(u64, Task)>,
    /// It is in line for a place in the window.
    in_line: bool,
}

#[derive(Default)]
pub(super) struct Lanes {
    pub admission: Admission,
    epoch: Option<Epoch>,
    attempts: u64,
    lanes: FxHashMap<ChannelId, Lane>,
    by_request: FxHashMap<u64, Flight>,
    pending: usize,
    window: Window,
    tips: Tips,
    roster: Roster,
    find_unsettled_at: Time,
}

impl Lanes {
    pub fn has_epoch(&self) -> bool {
        self.epoch.is_some()
    }

    pub fn in_flight(&self) -> usize {
        self.by_request.len()
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.by_request.contains_key(&id)
    }

    pub fn is_cold(&self, channel: ChannelId) -> bool {
        !self.tips.knows(channel) && !self.lanes.contains_key(&channel)
    }

    pub fn has_backlog(&self) -> bool {
        !self.window.has_room(self.lanes.len())
    }

    pub fn next_seq(&self, channel: ChannelId) -> Option<u64> {
        self.tips.next_seq(channel)
    }

    pub fn take_receipt(&mut self, channel: ChannelId) -> Option<Receipt> {
        self.tips.take_receipt(channel)
    }

    pub fn submit(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelId,
        step: Step,
    ) -> Result<(), Error> {
        super::link::admit(link.has_majority(), self.pending.max(self.lanes.len()), MAX_PENDING)?;
        if replicas().filter(|replica| link.takes_updates(*replica)).count() < MAJORITY {
            return Err(Refusal::DisksFull.into());
        }
        self.pending += 1;
        self.lanes.entry(channel).or_default().queue.push_back(Queued {
            ticket,
            step,
            since: link.now,
            sent: false,
            terms: None,
        });
        self.drive(link, channel);
        Ok(())
    }

    /// Gets a receipt to the replicas without waiting for the channel's next step, which may never come.
    pub fn settle(&mut self, link: &mut Link, channel: ChannelId) {
        let Some(epoch) = self.epoch.filter(|_| !self.lanes.contains_key(&channel)) else { return };
        if self.tips.knows(channel) {
            self.tips.tell_again(channel);
        } else if self.window.has_room(self.by_request.len()) {
            self.begin_read(link, epoch, channel);
            self.drive(link, channel);
        }
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, id: u64, vector: &Vector, answer: Answer) {
        let Some(Flight { channel, wake_at, .. }) = self.by_request.get_mut(&id) else { return };
        let channel = *channel;
        let goes_well = *vector == link.vector
            && matches!(answer, Answer::Accepted(_) | Answer::Checked(_) | Answer::Signed(_));
        if !goes_well {
            *wake_at = link.now;
        }
        match self.lanes.get_mut(&channel).and_then(|lane| lane.task.as_mut()) {
            Some((_, Task::Read(call))) => drop(call.hear(link, from, vector, answer)),
            Some((_, Task::Save { save, .. })) => {
                save.hear(link, &mut self.roster, from, vector, answer);
                if goes_well && !save.has_all_answers() {
                    return;
                }
            }
            None => {}
        }
        self.drive(link, channel);
        self.fill_window(link);
    }

    /// Makes the next tick look at every request.
    pub fn wake_all(&mut self) {
        self.by_request.values_mut().for_each(|flight| flight.wake_at = Time::ZERO);
    }

    pub fn tick(&mut self, link: &mut Link) {
        let now = link.now;
        let wake = |flight: &mut Flight| {
            flight.wake_at = now + (now.saturating_sub(flight.since) / 2).min(LONGEST_NAP);
            flight.channel
        };
        let mut channels: Vec<_> = match self.epoch {
            Some(_) => {
                self.by_request.values_mut().filter(|flight| flight.wake_at <= now).map(wake).collect()
            }
            None => self.lanes.keys().copied().collect(),
        };
        let cut_off = !link.has_majority();
        channels.extend(self.window.overdue(now, cut_off));
        for channel in channels {
            let oldest = self.lanes.get(&channel).and_then(|lane| lane.queue.front());
            if oldest.is_some_and(|oldest| cut_off || link.now >= oldest.since + GIVE_UP) {
                self.fail(
                    link,
                    channel,
                    |sent| if sent { Error::Unknown } else { Refusal::NoMajority.into() },
                );
            }
            self.drive(link, channel);
        }
        self.fill_window(link);
        self.tips.settle(link);
        if self.epoch.is_some() && now >= self.find_unsettled_at {
            self.find_unsettled_at = now + FIND_UNSETTLED_EVERY;
            link.tell_the_live(Request::Unsettled);
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.wake_all();
        for (_, task) in self.lanes.values_mut().filter_map(|lane| lane.task.as_mut()) {
            match task {
                Task::Read(call) => call.ask_again(replica),
                Task::Save { save, .. } => save.call.ask_again(replica),
            }
        }
    }

    /// Nothing learned under one epoch holds under the next, so every channel is read again.
    pub fn change_epoch(&mut self, link: &mut Link, epoch: Option<Epoch>) {
        (self.epoch, self.tips) = (epoch, Tips::default());
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.end_task(channel);
            self.drive(link, channel);
        }
    }

    pub fn fence(&mut self, link: &mut Link) {
        for channel in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.fail(link, channel, |_| Error::Fenced);
        }
        self.change_epoch(link, None);
    }

    /// Ends every step queued for the channel. An update in flight goes on without its caller.
    fn fail(&mut self, link: &mut Link, channel: ChannelId, error: impl Fn(bool) -> Error) {
        let Some(lane) = self.lanes.get_mut(&channel) else { return };
        if let Some((_, Task::Save { for_caller, .. })) = &mut lane.task {
            *for_caller = false;
        }
        self.pending -= lane.queue.len();
        mem::take(&mut lane.queue)
            .into_iter()
            .for_each(|queued| link.finish(queued.ticket, Err(error(queued.sent))));
    }

    fn finish_first(&mut self, link: &mut Link, channel: ChannelId, result: Result<Reply, Error>) {
        if let Some(queued) = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.pop_front()) {
            self.pending -= 1;
            link.finish(queued.ticket, result);
        }
    }

    fn end_task(&mut self, channel: ChannelId) -> Option<Task> {
        let (id, mut task) = self.lanes.get_mut(&channel)?.task.take()?;
        self.by_request.remove(&id);
        if let Task::Save { save, .. } = &mut task {
            save.abandon(&mut self.roster);
        }
        Some(task)
    }

    fn begin_task(&mut self, link: &mut Link, channel: ChannelId, task: Task) {
        let id = link.next_id();
        let nap = match &task {
            Task::Save { save, .. } => save.patience(&self.roster).min(LONGEST_NAP),
            Task::Read(_) => Duration::ZERO,
        };
        self.by_request.insert(id, Flight { channel, since: link.now, wake_at: link.now + nap });
        self.lanes.entry(channel).or_default().task = Some((id, task));
    }

    fn begin_read(&mut self, link: &mut Link, epoch: Epoch, channel: ChannelId) {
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
        let save = Box::new(Save::new(link, Proposal { update, stamp, receipt, terms }, for_caller));
        self.begin_task(link, channel, Task::Save { save, for_caller });
    }

    fn fill_window(&mut self, link: &mut Link) {
        while let Some(channel) = self.window.next(self.by_request.len()) {
            if let Some(lane) = self.lanes.get_mut(&channel) {
                lane.in_line = false;
                self.advance(link, channel, true);
            }
        }
    }

    fn drive(&mut self, link: &mut Link, channel: ChannelId) {
        self.advance(link, channel, false);
    }

    /// Takes the lane as far as it can go now.
    fn advance(&mut self, link: &mut Link, channel: ChannelId, mut has_place: bool) {
        while let Some(lane) = self.lanes.get_mut(&channel) {
            match (&mut lane.task, lane.queue.front_mut(), self.epoch) {
                _ if lane.in_line => return,
                (None, None, _) => drop(self.lanes.remove(&channel)),
                (_, _, None) => return,
                (None, Some(first), _) if !has_place && !self.window.has_room(self.by_request.len()) => {
                    lane.in_line = true;
                    return self.window.join(channel, first.since);
                }
                (None, Some(first), Some(epoch)) if self.tips.knows(channel) => {
                    first.sent = true;
                    let (update, receipt) = self.tips.place(channel, first.step.clone());
                    let terms = *first.terms.get_or_insert_with(|| self.admission.terms(channel));
                    let terms = (!self.tips.is_saved(&update)).then_some(terms);
                    self.begin_save(link, epoch, update, receipt, terms, true);
                }
                (None, Some(_), Some(epoch)) => self.begin_read(link, epoch, channel),
                (Some((id, Task::Read(call))), _, Some(epoch)) => match call.ending(link) {
                    None => return call.ask(link, *id),
                    Some(ending) => {
                        self.read(link, channel, epoch, ending);
                        has_place = true;
                    }
                },
                (Some((id, Task::Save { save, .. })), ..) => match save.drive(link, &mut self.roster, *id) {
                    None => return,
                    Some(ending) => {
                        self.saved(link, channel, ending);
                        self.window.adapt(self.roster.usual());
                        has_place = false;
                    }
                },
            }
        }
    }

    /// Adopts the highest that a majority holds. A tail may have been saved, so it is saved again.
    fn read(&mut self, link: &mut Link, channel: ChannelId, epoch: Epoch, ending: Ending) {
        let Some(Task::Read(call)) = self.end_task(channel) else { return };
        match ending {
            Ending::Sealed => return self.fail(link, channel, |_| Error::Closing),
            Ending::Refused(refusal) => return self.fail(link, channel, |_| refusal.clone().into()),
            Ending::Agreed => {}
        }
        let tips = call.poll.answers().filter_map(|(_, answer)| match answer {
            Answer::Tip { saved, tail } => Some((saved, tail)),
            _ => None,
        });
        let highest =
            tips.max_by_key(|(saved, tail)| (saved.as_ref().map(|at| at.seq), tail.as_ref().map(|t| t.0)));
        match highest {
            Some((saved, Some((_, update)))) => {
                self.begin_save(
                    link,
                    epoch,
                    update.clone(),
                    saved.as_ref().map(|at| at.receipt),
                    None,
                    false,
                );
            }
            // The channel stays cold, so a tail that this majority lacked can still be found and saved.
            Some((saved, None)) if self.lanes[&channel].queue.is_empty() => {
                link.tell_the_live(Request::Settle(saved.iter().map(|at| (channel, at.receipt)).collect()));
            }
            Some((saved, None)) => self.tips.set(channel, saved.clone()),
            None => {}
        }
    }

    fn saved(&mut self, link: &mut Link, channel: ChannelId, ending: SaveEnding) {
        let Some(Task::Save { save, for_caller }) = self.end_task(channel) else { return };
        let result = match ending {
            SaveEnding::Saved(release, signatures) => {
                let secret_point = self.tips.advance(save.update(), &release);
                let (seq, secret, next_point) = (save.update().seq, release.secret, release.next_point);
                Ok(Reply::Saved(Saved { seq, secret, secret_point, signatures, next_point }))
            }
            SaveEnding::Refused(refusal) => {
                link.send(ReplicaSet::ALL, 0, Request::Withdraw(channel));
                self.tips.forget_if_unopened(channel);
                Err(refusal.into())
            }
            SaveEnding::Sealed => {
                self.tips.forget(channel);
                return self.fail(link, channel, |_| Error::Closing);
            }
        };
        if for_caller {
            self.finish_first(link, channel, result);
        }
    }
}
