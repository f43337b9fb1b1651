//! Filling the gaps in this replica's history from its peers.
//!
//! A row is the same on every replica for ever, so any peer's copy will do, trusted or not. A stretch is mended
//! once one peer has it whole, or all four have given what they have.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use channel::ChannelName;
use signer::Receipt;

use super::{acceptor, core::Core};
use crate::{
    Address, Answer, Change, Channel, Event, Gap, Gaps, MAJORITY, Place, REPLICAS, Request, Rows, Time,
    Vector,
    job::{ReplyTo, Work},
    poll::Poll,
};

/// Each may have four answers of a megabyte on the way.
const CHANNELS_AT_ONCE: usize = 8;
/// Lets the store close what has been mended before its gaps are taken up again.
const REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Mender {
    era: u64,
    /// The gaps not yet begun, last first.
    waiting: Vec<Gap>,
    repairs: BTreeMap<u64, Repair>,
    rests_until: Time,
}

/// A peer of an earlier release could copy no history that has short hashes. None goes back, since that release
/// refuses its store.
pub(super) fn note_upgraded(core: &mut Core, peer: u8) {
    if peer != core.index && !core.upgraded_peers.contains(peer) {
        core.upgraded_peers.insert(peer);
        if core.upgraded_peers.len() == REPLICAS - 1 {
            core.work_now(core.reply_to(Address::Replica(core.index), 0), Work::ShortenHashes);
        }
    }
}

/// One channel's part of a gap.
struct Repair {
    /// The rows still to come.
    wanted: Gap,
    /// What it closes when done: those rows, and the unused ids before the channel.
    closes: Gap,
    /// A peer with fewer saved updates may lack some of the rows.
    least_saved: u64,
    /// Where each answer ends, and whether its store is lost. None of them was whole.
    poll: Poll<(Place, bool)>,
    is_whole: bool,
}

impl Mender {
    pub fn take_up(&mut self, core: &mut Core, gaps: &Gaps) {
        let is_idle = self.repairs.is_empty() && self.waiting.is_empty() && self.rests_until <= core.now;
        if is_idle || gaps.era != self.era {
            let waiting = gaps.list().iter().rev().copied().collect();
            *self = Self { era: gaps.era, waiting, ..Self::default() };
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.repairs.is_empty()
    }

    pub fn tick(&mut self, core: &mut Core) {
        if !core.disk.takes_updates() {
            return;
        }
        while self.repairs.len() < CHANNELS_AT_ONCE
            && let Some(gap) = self.waiting.pop()
        {
            self.begin(core, gap);
        }
        let pruned = self.repairs.extract_if(.., |_, repair| core.record(repair.wanted.first.0).pruned);
        for (_, repair) in pruned.collect::<Vec<_>>() {
            self.close(core, repair.closes);
        }
        self.repairs.iter_mut().for_each(|(id, repair)| repair.ask(core, *id));
    }

    /// Returns an alarm if the channel is done with, and some stretch was whole on no replica.
    pub fn hear(&mut self, core: &mut Core, peer: u8, id: u64, answer: Rows) -> Option<Event> {
        let repair = self.repairs.get_mut(&id)?;
        let channel = repair.wanted.first.0;
        if !answer.rows.is_empty() {
            core.commit(Change::Merge { record: Arc::new(Channel::empty(channel)), history: answer.rows });
        }
        if answer.is_whole {
            repair.wanted.first.1 = answer.end;
        } else {
            repair.poll.count(peer, &Vector::default(), (answer.end, answer.is_lost));
            if repair.poll.answers().count() < REPLICAS - 1 {
                return None;
            }
            // This must not wait for trust, since a rejoin may be waiting for these very rows.
            let lost = repair.poll.answers().filter(|(_, (_, is_lost))| *is_lost).count();
            if usize::from(core.image.meta.blank) + lost >= MAJORITY || core.lack.is_some() {
                // The answers may be those of empty disks, while the real ones are only unmounted.
                repair.poll.ask_again_where(Time::MAX, |_, _| true);
                return None;
            }
            repair.wanted.first.1 = repair.poll.answers().map(|(_, (end, _))| *end).min()?;
            repair.is_whole = false;
        }

        let repair = self.repairs.remove(&id)?;
        let is_done = repair.wanted.first >= repair.wanted.end;
        let may_lack_rows = is_done && !repair.is_whole && !core.record(channel).pruned;
        if is_done {
            self.close(core, repair.closes);
        } else {
            self.repairs.insert(core.next_id(), Repair { poll: Poll::new(Vector::default()), ..repair });
        }
        self.tick(core);
        may_lack_rows.then(|| Event::Alarm {
            channel: Some(channel),
            text: format!(
                "Part of the history of channel {channel} was whole on no replica. What they had is \
                 combined, but a penalty may miss old HTLC outputs. Close the channel."
            ),
        })
    }

    /// Starts on the gap's first channel, and puts the rest back.
    fn begin(&mut self, core: &mut Core, gap: Gap) {
        let within = |id: ChannelName| gap.overlap(Gap::rest_of(id, Gap::FIRST_PLACE));
        let records =
            core.image.channels.starting_at(gap.first.0).take_while(|record| record.id <= gap.end.0);
        let first = records.filter_map(|record| Some((record.clone(), within(record.id)?))).next();
        let Some((record, wanted)) = first else { return self.close(core, gap) };
        let closes = Gap { end: wanted.end, ..gap };
        self.waiting.extend(gap.overlap(Gap { first: wanted.end, ..gap }));

        let least_saved = record.saved_count().max(core.copied_ahead.get(&record.id).copied().unwrap_or(0));
        if record.pruned || least_saved == 0 {
            return self.close(core, closes);
        }
        let poll = Poll::new(Vector::default());
        self.repairs.insert(core.next_id(), Repair { wanted, closes, least_saved, poll, is_whole: true });
    }

    /// The store hears of it after the flush, so the gap never closes ahead of its rows.
    fn close(&mut self, core: &mut Core, gap: Gap) {
        self.rests_until = core.now + REST;
        let nobody = core.reply_to(Address::Replica(core.index), 0);
        core.work(nobody, Work::Mended { era: self.era, gap });
    }
}

impl Repair {
    fn ask(&mut self, core: &mut Core, id: u64) {
        for peer in core.peers() {
            if core.liveness.is_live(peer, core.now) && self.poll.take_due(peer, core.now) {
                let saved = core.record(self.wanted.first.0).saved.clone();
                let receipt = saved.map(|state| core.signer.receipt(&state.digest));
                let (wanted, least_saved) = (self.wanted, self.least_saved);
                core.ask_after_flush(peer, id, Request::Rows { wanted, least_saved, receipt });
            }
        }
    }
}

/// A peer's side. The receipt turns its tail into a row, in case only the asker had heard that it is saved.
pub(super) fn serve(
    core: &mut Core,
    reply: ReplyTo,
    wanted: Gap,
    least_saved: u64,
    receipt: Option<Receipt>,
) {
    let channel = wanted.first.0;
    receipt.iter().for_each(|receipt| acceptor::settle(core, channel, receipt));
    let record = core.record(channel);
    let lacks_from = if record.saved_count() < least_saved { record.history_end() } else { Gap::END_PLACE };
    core.work(reply, Work::Rows { wanted, lacks_from });
}

/// Pruning may have deleted rows while they were being read. The asker is about to prune its own.
pub(super) fn send(core: &mut Core, reply: ReplyTo, channel: ChannelName, rows: Rows) {
    let rows = Rows { is_lost: core.image.meta.blank, ..rows };
    let answer = if core.record(channel).pruned { Answer::Behind } else { Answer::Rows(rows) };
    core.answer_now(reply, answer);
}
