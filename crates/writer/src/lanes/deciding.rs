//! Deciding what became of an earlier writer's last update, before a read or a refusal tells the node.
//!
//! A majority that shows no tail proves that none was saved, but the other two may hold one, and a later writer or a
//! freeze would adopt it. So unless all five show none, the writer has a majority flush a *veto*, which outranks
//! such a tail as an update in its place would, and takes no `seq`.

use std::time::Duration;

use channel::ChannelName;
use quorum::{Epoch, Refusal, Request, Time, replicas};

use super::{Lane, Lanes, Task};
use crate::{
    Error, GIVE_UP, Ticket, call::Call, link::Link, queries::MAX_PENDING, quota::Quota, tips::Certainty,
    views::Horizon,
};

/// How long the last two answers are waited for, to spare a veto.
const PATIENCE: Duration = Duration::from_millis(250);
/// After a wait in vain there is none for this long, or a hung replica would slow the read of every channel.
const IMPATIENT_FOR: Duration = Duration::from_secs(2);
/// The veto of an opening leaves a record for good, and any peer can have its openings refused.
const MAX_VETOED_OPENINGS: usize = 1024;

pub(super) struct Reader {
    ticket: Ticket,
    pub since: Time,
}

#[derive(Default)]
pub(super) struct Readers {
    quota: Quota<MAX_PENDING>,
    /// How many lanes have a reader.
    pub lanes: usize,
    impatient_until: Time,
    vetoed_openings: usize,
}

impl Readers {
    /// Until when a read that a majority has answered waits for the rest, if it does.
    pub fn wait_for_all(&mut self, link: &Link, read: &Call) -> Option<Time> {
        let missing = || replicas().filter(|replica| read.poll.next_due(*replica).is_some());
        let may_come = missing().all(|replica| link.peers.is_live(replica, link.now));
        if missing().next().is_none() || !may_come || link.now < self.impatient_until {
            return None;
        }
        let left = PATIENCE.saturating_sub(read.age(link));
        if left.is_zero() {
            self.impatient_until = link.now + IMPATIENT_FOR;
        }
        (!left.is_zero()).then_some(link.now + left)
    }
}

impl Lane {
    /// Tickets rise, so a read's turn comes when no step has a lower one.
    fn has_reader_due(&self) -> bool {
        let reader = self.readers.front();
        reader.is_some_and(|reader| self.queue.front().is_none_or(|step| reader.ticket < step.ticket))
    }

    pub(super) fn wants_decision(&self) -> bool {
        self.has_reader_due() || self.queue.front().is_some_and(|first| first.awaits_decision)
    }
}

impl Lanes {
    pub fn submit_read(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
    ) -> Result<(), Error> {
        if !link.has_majority() {
            return Err(Refusal::NoMajority.into());
        }
        self.readers.quota.take(channel)?;
        let readers = &mut self.lanes.entry(channel).or_default().readers;
        self.readers.lanes += usize::from(readers.is_empty());
        readers.push_back(Reader { ticket, since: link.now });
        self.drive(link, channel);
        Ok(())
    }

    /// Lets the reads go ahead that have nothing more to wait for.
    pub(super) fn serve_reads(&mut self, link: &Link, channel: ChannelName) {
        let Some(lane) = self.lanes.get(&channel).filter(|lane| !lane.readers.is_empty()) else { return };
        let tip = self.tips.position(channel).map(|tip| (tip.seq, tip.digest));
        let certainty = self.tips.certainty(channel);
        let next_step = lane.queue.front().map_or(Ticket::MAX, |step| step.ticket);
        let undecided = |newest| match link.peers.are_most_full() {
            true => Horizon::Undecided(newest),
            false => Horizon::AwaitsReplica(tip),
        };
        match &lane.task {
            None if certainty == Certainty::Decided && lane.has_reader_due() => {
                self.clear_reads(channel, Horizon::Decided(tip), |reader| reader.ticket < next_step);
            }
            _ if !link.has_majority() || link.has_majority_with_room() => {}
            // Full disks can decide nothing for a long time, and the node needs the channel's preimages meanwhile.
            None | Some(Task::Veto(_)) if certainty == Certainty::Doubtful => {
                self.clear_reads(channel, undecided(tip), |_| true)
            }
            Some(Task::Save { save, .. }) if save.call.age(link) >= PATIENCE => {
                let in_flight = Some((save.update().seq, save.update().digest()));
                self.clear_reads(channel, undecided(in_flight), |_| true);
            }
            _ => {}
        }
    }

    /// Takes the next step towards a decision.
    pub(super) fn decide(&mut self, link: &mut Link, epoch: Epoch, channel: ChannelName) {
        match self.tips.certainty(channel) {
            Certainty::Unasked => self.begin_read(link, epoch, channel),
            Certainty::Doubtful => {
                if self.tips.position(channel).is_none() && !self.lanes[&channel].has_reader_due() {
                    self.readers.vetoed_openings += 1;
                    if self.readers.vetoed_openings > MAX_VETOED_OPENINGS {
                        // This refusal says nothing of an earlier try.
                        return self.answer_first(link, channel, Err(Refusal::Overloaded.into()));
                    }
                }
                let veto =
                    Request::Veto { channel, epoch, tip: self.tips.position(channel).cloned().map(Box::new) };
                self.begin_task(link, channel, Task::Veto(Call::new(link, veto).into()));
            }
            Certainty::Decided => {
                let first = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut());
                first.into_iter().for_each(|first| first.awaits_decision = false);
            }
        }
    }

    /// The node will take the step for one that can never be saved. Until that is so, it waits and is judged again.
    pub(super) fn refuse_first(&mut self, link: &mut Link, channel: ChannelName, refusal: Refusal) {
        if self.tips.certainty(channel) == Certainty::Decided {
            self.answer_first(link, channel, Err(refusal.into()));
        } else if let Some(first) = self.lanes.get_mut(&channel).and_then(|lane| lane.queue.front_mut()) {
            first.awaits_decision = true;
        }
    }

    pub(super) fn clear_reads(
        &mut self,
        channel: ChannelName,
        horizon: Horizon,
        is_due: impl Fn(&Reader) -> bool,
    ) {
        for Reader { ticket, since } in self.take_readers(channel, is_due) {
            self.cleared.push((ticket, channel, horizon, since));
        }
    }

    pub(super) fn give_up_reads(&mut self, link: &mut Link, channel: ChannelName) {
        let is_hopeless = |reader: &Reader| !link.has_majority() || link.now >= reader.since + GIVE_UP;
        for reader in self.take_readers(channel, is_hopeless) {
            link.finish(reader.ticket, Err(Refusal::NoMajority.into()));
        }
    }

    pub(super) fn fail_reads(&mut self, link: &mut Link, channel: ChannelName, error: &Error) {
        for reader in self.take_readers(channel, |_| true) {
            link.finish(reader.ticket, Err(error.clone()));
        }
    }

    /// The oldest, for as long as they are wanted.
    fn take_readers(&mut self, channel: ChannelName, is_wanted: impl Fn(&Reader) -> bool) -> Vec<Reader> {
        let Some(Lane { readers, .. }) = self.lanes.get_mut(&channel) else { return Vec::new() };
        let count = readers.iter().take_while(|reader| is_wanted(reader)).count();
        self.readers.lanes -= usize::from(count > 0 && count == readers.len());
        (0..count).for_each(|_| self.readers.quota.give_back(channel));
        readers.drain(..count).collect()
    }
}
