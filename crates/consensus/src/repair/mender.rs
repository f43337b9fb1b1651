//! Filling the gaps in this replica's history from its peers.
//!
//! A row is the same on every replica for ever, so any peer's copy will do, trusted or not. Only a peer that has a
//! stretch whole closes it, or a count of the channel's rows. Any other stretch stays a gap, and is asked for again.

mod counts;
mod losses;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use channel::{ChannelName, Digest};
use quorum::{
    Address, Answer, Change, Channel, Event, Gap, Gaps, Place, Poll, REPLICAS, Request, Rows, Time, Vector,
};
use rustc_hash::FxHashSet;
use signer::Receipt;

use self::counts::Counts;
pub(crate) use self::counts::RowCount;
use self::losses::{Lack, Losses, lost_history_alarm};
use crate::{
    Replica,
    core::Core,
    job::{ReplyTo, Work},
    serve::acceptor,
};

/// Each may have four answers of a megabyte on the way.
const CHANNELS_AT_ONCE: usize = 8;
/// Lets the store close what has been mended before its gaps are taken up again.
const REST: Duration = Duration::from_millis(250);
/// A pass that leaves gaps is followed by a rest of this many times its length, since the next reads the same rows.
const RESTS_FOR_A_PASS: u32 = 4;
/// For a peer that answers pings, and whose reads hang.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Mender {
    era: u64,
    /// The gaps that this pass has not begun, last first.
    waiting: Vec<Gap>,
    repairs: BTreeMap<u64, Repair>,
    began: Time,
    rests_until: Time,
    /// As of the last look at the gaps. One more is worth asking at once.
    live_peers: usize,
    /// This replica's own disk may yet give rows back.
    is_provisional: bool,
    /// The answers that were not whole and have been stored in this era, which later passes bring again.
    stored: FxHashSet<Digest>,
    /// Rows that can be read now may yet go with their file, so no count begins.
    is_salvaging: bool,
    counts: Counts,
    losses: Losses,
}

/// One channel's part of a gap.
struct Repair {
    /// The rows still to come.
    wanted: Gap,
    /// A peer with fewer saved updates may lack some of the rows.
    least_saved: u64,
    /// Where each answer ends, and whether it is provisional. None of them was whole.
    poll: Poll<(Place, bool)>,
    asked_at: Time,
}

impl Replica {
    /// The channels with history that no replica can give. Each has an alarm for as long as that lasts.
    pub fn lost_history(&self) -> impl Iterator<Item = ChannelName> {
        self.mender.losses.alarmed()
    }

    pub fn lost_history_alarm(channel: ChannelName) -> String {
        lost_history_alarm(channel)
    }
}

impl Mender {
    /// Returns the alarms that are new.
    pub fn take_up(&mut self, core: &mut Core, gaps: &Gaps) -> Vec<Event> {
        let live_peers = core.peers().filter(|peer| core.liveness.is_live(*peer, core.now)).count();
        if live_peers > std::mem::replace(&mut self.live_peers, live_peers) {
            (self.began, self.rests_until) = (core.now, core.now);
        }
        if gaps.era != self.era {
            *self = Self {
                era: gaps.era,
                live_peers,
                losses: std::mem::take(&mut self.losses),
                ..Self::default()
            };
        }
        (self.is_provisional, self.is_salvaging) = (gaps.is_provisional, gaps.is_salvaging);
        if self.repairs.is_empty() && self.waiting.is_empty() && self.rests_until <= core.now {
            (self.waiting, self.began) = (gaps.list().iter().rev().copied().collect(), core.now);
        }
        // Nobody need wait for a mending that cannot come. The alarm stands in its place.
        let alarms = self.losses.review(gaps, core.now);
        if self.losses.explain(gaps) {
            core.disk.damaged.retain(|part| part != Gaps::PART);
        }
        alarms
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        self.losses.alarms()
    }

    pub fn tick(&mut self, core: &mut Core) {
        if !core.disk.takes_updates() {
            return;
        }
        let pruned = self.repairs.extract_if(.., |_, repair| core.record(repair.wanted.first.0).pruned);
        for (_, repair) in pruned.collect::<Vec<_>>() {
            self.close(core, repair.wanted);
        }
        let in_vain = self.repairs.extract_if(.., |_, repair| repair.has_heard_all(core));
        for (_, repair) in in_vain.collect::<Vec<_>>() {
            self.leave_open(core, repair);
        }
        while self.repairs.len() < CHANNELS_AT_ONCE
            && let Some(gap) = self.waiting.pop()
        {
            self.begin(core, gap);
        }
        self.repairs.iter_mut().for_each(|(id, repair)| repair.ask(core, *id));
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.repairs.contains_key(&id)
    }

    /// Any answer but rows is from a peer that cannot give them just now.
    pub fn hear(&mut self, core: &mut Core, peer: u8, id: u64, answer: Answer) {
        let Some(repair) = self.repairs.get_mut(&id) else { return };
        let channel = repair.wanted.first.0;
        let Rows { rows, end, is_whole, is_provisional } = match answer {
            Answer::Rows(rows) => rows,
            _ => Rows { rows: Vec::new(), end: repair.wanted.end.1, is_whole: false, is_provisional: true },
        };
        if !rows.is_empty() && (is_whole || self.stored.insert(Digest::of(&(channel, &rows)))) {
            core.commit(Change::Merge { record: Arc::new(Channel::empty(channel)), history: rows });
            self.counts.rows_came(channel);
        }
        if !is_whole {
            repair.poll.count(peer, &Vector::default(), (end, is_provisional));
        } else if let Some(repair) = self.repairs.remove(&id) {
            let filled = self.pass_stretch(core, repair, end);
            self.close(core, filled);
        }
        self.tick(core);
    }

    pub fn counted(&mut self, core: &mut Core, count: RowCount) {
        if count.era != self.era {
            return;
        }
        if !count.is_over() {
            work(core, Work::CountRows(count.into()));
        } else if count.is_whole() {
            self.close(core, count.rows);
        } else {
            self.counts.fell_short(&count);
            self.rests_until = self.rests_until.min(core.now + REST);
        }
    }

    /// Starts on the gap's first channel, and puts the rest back.
    fn begin(&mut self, core: &mut Core, gap: Gap) {
        let within = |id: ChannelName| gap.overlap(Gap::rest_of(id, Gap::FIRST_PLACE));
        let records =
            core.image.channels.starting_at(gap.first.0).take_while(|record| record.id <= gap.end.0);
        let first = records.filter_map(|record| Some((record.clone(), within(record.id)?))).next();
        let Some((record, part)) = first else { return self.close(core, gap) };
        self.waiting.extend(gap.overlap(Gap { first: part.end, ..gap }));

        // Later rows come with the states that they belong to.
        let (least_saved, end) = match core.copied_ahead.get(&record.id) {
            Some(&ahead) if ahead > record.saved_count() => (ahead, Gap::END_PLACE),
            _ => (record.saved_count(), record.history_end()),
        };
        let held = Gap { first: (record.id, Gap::FIRST_PLACE), end: (record.id, end) };
        let Some(wanted) = part.overlap(held).filter(|_| !record.pruned) else {
            return self.close(core, Gap { end: part.end, ..gap });
        };
        self.close(core, Gap { end: wanted.first, ..gap });
        self.close(core, Gap { first: wanted.end, ..part });
        self.start(core, wanted, least_saved);
    }

    fn start(&mut self, core: &mut Core, wanted: Gap, least_saved: u64) {
        let (poll, asked_at) = (Poll::new(Vector::default()), core.now);
        self.repairs.insert(core.next_id(), Repair { wanted, least_saved, poll, asked_at });
    }

    /// Goes on from `end`, and returns the stretch before it.
    fn pass_stretch(
        &mut self,
        core: &mut Core,
        Repair { wanted, least_saved, .. }: Repair,
        end: Place,
    ) -> Gap {
        let end = (wanted.first.0, end).min(wanted.end);
        if let Some(rest) = wanted.overlap(Gap { first: end, ..wanted }) {
            self.start(core, rest, least_saved);
        }
        Gap { end, ..wanted }
    }

    fn leave_open(&mut self, core: &mut Core, repair: Repair) {
        let final_answers = repair.poll.answers().filter(|(_, (_, is_provisional))| !is_provisional).count();
        // An empty disk may be standing in for one that is only unmounted.
        let may_have_more = self.is_provisional || core.is_lost() || core.trusted.lack().is_some();
        let record = core.record(repair.wanted.first.0);
        let is_final =
            final_answers == REPLICAS - 1 && !may_have_more && !self.counts.may_prove_whole(&record);
        let lack = if is_final { Lack::Everywhere } else { Lack::ForNow };
        let end = repair.poll.answers().map(|(_, (end, _))| *end).min().unwrap_or(Gap::END_PLACE);
        if end >= repair.wanted.end.1
            && !self.is_salvaging
            && let Some(count) = self.counts.begin(&record, self.era, core.now)
        {
            work(core, Work::CountRows(count.into()));
        }
        let unfilled = self.pass_stretch(core, repair, end);
        self.losses.note(unfilled, lack, core.now);
        self.rests_until = core.now + (core.now.saturating_sub(self.began).max(REST) * RESTS_FOR_A_PASS);
    }

    /// The store hears of it after the flush, so the gap never closes ahead of its rows.
    fn close(&mut self, core: &mut Core, gap: Gap) {
        if gap.first < gap.end {
            self.rests_until = self.rests_until.max(core.now + REST);
            work(core, Work::Mended { era: self.era, gap });
        }
    }
}

fn work(core: &mut Core, work: Work) {
    let nobody = core.reply_to(Address::Replica(core.index), 0);
    core.work(nobody, work);
}

impl Repair {
    fn ask(&mut self, core: &mut Core, id: u64) {
        for peer in core.peers() {
            if core.liveness.is_live(peer, core.now) && self.poll.take_due(peer, core.now) {
                let saved = core.record(self.wanted.first.0).saved.clone();
                let receipt = saved.map(|state| core.signer.receipt(&state));
                let (wanted, least_saved) = (self.wanted, self.least_saved);
                core.ask_after_flush(peer, id, Request::Rows { wanted, least_saved, receipt });
            }
        }
    }

    /// A peer that is away must not hold up the stretches that the others can fill.
    fn has_heard_all(&self, core: &Core) -> bool {
        let is_awaited = |peer| core.liveness.is_live(peer, core.now) && self.poll.next_due(peer).is_some();
        self.poll.answers().next().is_some()
            && (!core.peers().any(is_awaited) || core.now >= self.asked_at + LONGEST_WAIT)
    }
}

/// A peer's side. The receipt turns its tail into a row, in case only the asker had heard that it is saved.
pub(crate) fn serve(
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
pub(crate) fn send(core: &mut Core, reply: ReplyTo, channel: ChannelName, rows: Rows) {
    let rows = Rows { is_provisional: rows.is_provisional || core.is_lost(), ..rows };
    let answer = if core.record(channel).pruned { Answer::Behind } else { Answer::Rows(rows) };
    core.answer_now(reply, answer);
}
