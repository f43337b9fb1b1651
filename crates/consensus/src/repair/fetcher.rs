//! Copying the records that peers have listed, in batches, each from one peer at a time.

mod stalls;

use std::{collections::VecDeque, mem, time::Duration};

use channel::ChannelName;
use quorum::{Have, REPLICAS, RecordCopy, RecordId, RecordSummary, Request, Summary, Time, Value, doubled};
use rustc_hash::FxHashSet;

use self::stalls::Stalls;
pub(crate) use self::stalls::take_state_with_gap;
use crate::{
    Replica,
    core::Core,
    repair::{
        shipping,
        turn::{ASKING_WORK, MERGING_WORK, ROW_WORK},
    },
    serve::{
        reserve::{self, NoRoom, Room},
        values,
    },
};

const BATCH: usize = 256;
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
/// An update is waiting, and the request may have gone into a connection that broke during a pause.
const FIRST_URGENT_TIMEOUT: Duration = Duration::from_millis(16);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// A peer that is only busy may have this many in a row. With more, its disk may hang.
pub(crate) const FORGIVEN_TIMEOUTS: u8 = 1;

/// How many batches that timed out may still be answered. Their timeouts double, so this covers a long wait.
const LATE_BATCHES: usize = 4;

/// A record to copy, unless this replica has caught up with it by then.
pub(crate) struct Want {
    pub summary: RecordSummary,
    /// The history before this row has been copied already.
    pub history_from: (u64, u64),
}

impl Want {
    pub fn reaching(id: ChannelName, saved_count: u64) -> Self {
        RecordSummary::Channel(Summary::reaching(id, saved_count)).into()
    }
}

impl From<RecordSummary> for Want {
    fn from(summary: RecordSummary) -> Self {
        Self { summary, history_from: (0, 0) }
    }
}

/// The answer to a fetch.
pub(crate) struct Fetched {
    pub copies: Vec<RecordCopy>,
    pub values: Vec<Value>,
    pub covered: u32,
}

/// The wants of one request, which are all channels or all values.
#[derive(Default)]
struct Batch {
    wants: Vec<Want>,
    records: FxHashSet<RecordId>,
}

struct Flight {
    id: u64,
    batch: Batch,
    sent: Time,
    expires: Time,
    /// How many wants its answer covers. It lasts until that answer's copies are merged.
    covered: Option<usize>,
}

/// A copy that has come, and has yet to be merged.
enum Arrival {
    Channel { copy: RecordCopy, is_late: bool },
    Value(Value),
}

#[derive(Default)]
struct Source {
    /// Kept as it came, because it is long and most of it is needless.
    listed: VecDeque<RecordSummary>,
    queue: VecDeque<Want>,
    /// Those that wait for some flight to end.
    put_off: Vec<Want>,
    /// Those that wait for shipments of their history.
    held_back: Vec<Want>,
    next_batch: Batch,
    flight: Option<Flight>,
    arrived: VecDeque<Arrival>,
    /// The ids of flights that timed out. Their copies are as good as any.
    late: VecDeque<u64>,
    timeouts: u8,
    rests_until: Time,
    /// A copy did not fit the full disk, and is wanted again.
    lacks_room: bool,
}

impl Source {
    fn has_wants(&self) -> bool {
        !self.listed.is_empty() || !self.queue.is_empty()
    }

    fn next_want(&mut self) -> Option<Want> {
        self.listed.pop_front().map(Want::from).or_else(|| self.queue.pop_front())
    }

    /// Every record that is wanted and has not been asked for.
    fn unasked(&self) -> impl Iterator<Item = &RecordSummary> {
        let wants =
            self.queue.iter().chain(&self.put_off).chain(&self.held_back).chain(&self.next_batch.wants);
        self.listed.iter().chain(wants.map(|want| &want.summary))
    }

    /// Puts all of those but the listed ones back in the queue.
    fn regroup(&mut self) {
        self.queue.extend(mem::take(&mut self.next_batch).wants.into_iter().chain(self.put_off.drain(..)));
        self.queue.extend(self.held_back.drain(..));
    }

    /// Returns whether all that has come is merged.
    fn take_arrived(&mut self, core: &mut Core, stalls: &mut Stalls, is_urgent: bool) -> bool {
        let room = if is_urgent { Room::OfChannel } else { Room::AlsoShared };
        while let Some(arrival) = self.arrived.pop_front_if(|arrival| core.turn.spend(arrival.work())) {
            match arrival {
                Arrival::Value(value) => _ = values::take_copy(core, value),
                Arrival::Channel { mut copy, is_late } => {
                    stalls.pass_lasting_gap(core, &mut copy);
                    let rest = match core.take_wanted_copy(copy, room) {
                        Ok(Some(rest)) => rest,
                        Ok(None) => continue,
                        Err(unstored) if is_urgent => {
                            reserve::keep_in_memory(core, unstored);
                            continue;
                        }
                        Err(NoRoom(record)) => {
                            self.lacks_room = true;
                            RecordSummary::Channel(Summary::of(&record)).into()
                        }
                    };
                    // A late batch's records were queued again, from before the history that has just come.
                    if is_late {
                        self.regroup();
                        self.queue.retain(|want| {
                            want.summary.id() != rest.summary.id() || want.history_from > rest.history_from
                        });
                    }
                    self.queue.push_back(rest);
                }
            }
        }
        self.arrived.is_empty()
    }
}

impl Arrival {
    fn work(&self) -> usize {
        match self {
            Self::Channel { copy, .. } => MERGING_WORK + ROW_WORK * copy.history.len(),
            Self::Value(_) => MERGING_WORK,
        }
    }
}

#[derive(Default)]
pub(crate) struct Fetcher {
    sources: [Source; REPLICAS],
    stalls: Stalls,
    is_urgent: bool,
    /// The count of releases when the wants that were held back were last looked at.
    releases: u64,
}

impl Replica {
    /// Bytes have come from a peer that complete no answer yet.
    pub fn hear_part_of_answer(&mut self, now: Time, peer: u8) {
        self.core.liveness.heard_part(peer, now);
    }
}

impl Fetcher {
    /// One that would rather copy a record twice than wait for a peer that may have stopped.
    pub fn urgent() -> Self {
        Self { is_urgent: true, ..Self::default() }
    }

    pub fn add(&mut self, peer: u8, wants: impl IntoIterator<Item = Want>) {
        self.sources[usize::from(peer)].queue.extend(wants);
    }

    pub fn add_listing(&mut self, peer: u8, summaries: Vec<RecordSummary>) {
        match &mut self.sources[usize::from(peer)].listed {
            listed if listed.is_empty() => *listed = summaries.into(),
            listed => listed.extend(summaries),
        }
    }

    pub fn queued(&self, peer: u8) -> usize {
        let Source { listed, queue, put_off, held_back, next_batch, .. } = &self.sources[usize::from(peer)];
        listed.len() + queue.len() + put_off.len() + held_back.len() + next_batch.wants.len()
    }

    /// How many batches have timed out since this peer last answered one quickly.
    pub fn timeouts(&self, peer: u8) -> u8 {
        self.sources[usize::from(peer)].timeouts
    }

    /// Whether everything wanted from this peer has been merged.
    pub fn is_done(&self, peer: u8) -> bool {
        let source = &self.sources[usize::from(peer)];
        self.queued(peer) == 0 && source.flight.is_none() && source.arrived.is_empty()
    }

    pub fn awaits(&self, peer: u8, id: u64) -> bool {
        let Source { flight, late, .. } = &self.sources[usize::from(peer)];
        flight.as_ref().is_some_and(|flight| flight.id == id && flight.covered.is_none())
            || late.contains(&id)
    }

    pub fn lacks_room(&self) -> bool {
        self.sources.iter().any(|source| source.lacks_room)
    }

    /// What copying all that is still lacking would cost, from the peer that has the most.
    pub fn cost(&self, core: &Core, of_one: impl Fn(&RecordSummary) -> usize) -> usize {
        let from = |source: &Source| source.unasked().filter(|wanted| core.lacks(wanted)).map(&of_one).sum();
        self.sources.iter().map(from).max().unwrap_or(0)
    }

    /// Forgets what need not be copied, up to the first record that must. It sends nothing.
    pub fn skip_needless(&mut self, core: &mut Core) {
        self.take_arrived(core);
        for source in &mut self.sources {
            source.regroup();
            let mut is_needless = |wanted: &RecordSummary| !core.lacks(wanted) && core.turn.spend(1);
            while source.listed.pop_front_if(|wanted| is_needless(wanted)).is_some() {}
            while source.queue.pop_front_if(|want| is_needless(&want.summary)).is_some() {}
        }
    }

    /// Merges as many of the copies that have come as this turn allows.
    pub fn take_arrived(&mut self, core: &mut Core) {
        for peer in core.peers() {
            let source = &mut self.sources[usize::from(peer)];
            if source.take_arrived(core, &mut self.stalls, self.is_urgent)
                && let Some(flight) = source.flight.take_if(|flight| flight.covered.is_some())
            {
                self.land(peer, flight);
            }
        }
    }

    /// Gives up on late batches, and sends a batch to each live peer that has none.
    pub fn pump(&mut self, core: &mut Core) {
        self.take_arrived(core);
        for peer in core.peers() {
            let source = &mut self.sources[usize::from(peer)];
            let may_be_arriving = !self.is_urgent && core.liveness.is_sending(peer, core.now);
            let is_late = |flight: &mut Flight| flight.covered.is_none() && flight.expires <= core.now;
            if let Some(flight) = source.flight.take_if(|flight| is_late(flight) && !may_be_arriving) {
                source.timeouts = source.timeouts.saturating_add(1);
                source.late.truncate(LATE_BATCHES - 1);
                source.late.push_front(flight.id);
                self.land(peer, flight);
            }
        }
        if mem::replace(&mut self.releases, core.shipping.releases) != self.releases {
            self.sources.iter_mut().for_each(|source| source.queue.extend(source.held_back.drain(..)));
        }
        if core.disk.is_behind && !self.is_urgent {
            return;
        }
        // Those who were late go last, or they would get the same records again.
        for late in [false, true] {
            for peer in core.peers() {
                let Source { flight, arrived, timeouts, rests_until, .. } = &self.sources[usize::from(peer)];
                let is_free = flight.is_none() && arrived.is_empty() && *rests_until <= core.now;
                if (*timeouts > 0) == late && is_free && core.liveness.is_live(peer, core.now) {
                    self.send(core, peer);
                }
            }
        }
        shipping::pump(core);
    }

    pub fn copied(&mut self, core: &mut Core, peer: u8, id: u64, fetched: Fetched) {
        let Fetched { copies, values, covered } = fetched;
        let first_timeout = self.first_timeout();
        let source = &mut self.sources[usize::from(peer)];
        let flight = source.flight.as_mut().filter(|flight| flight.id == id && flight.covered.is_none());
        let is_late = flight.is_none();
        if is_late
            && source.late.iter().position(|late| *late == id).map(|at| source.late.remove(at)).is_none()
        {
            return;
        }
        if let Some(flight) = flight {
            flight.covered = Some(covered as usize);
            // A peer that is merely slow keeps its longer timeout, or it would do most batches twice.
            if core.now < flight.sent + first_timeout {
                source.timeouts = 0;
            }
        }
        // Its history has a gap there, so the others go first while it mends.
        if copies.iter().any(|copy| copy.more_from.is_some() && copy.history.is_empty()) {
            source.timeouts = source.timeouts.max(1);
            source.rests_until = core.now + first_timeout;
        }
        source.arrived.extend(copies.into_iter().map(|copy| Arrival::Channel { copy, is_late }));
        source.arrived.extend(values.into_iter().map(Arrival::Value));
        self.take_arrived(core);
    }

    fn first_timeout(&self) -> Duration {
        if self.is_urgent { FIRST_URGENT_TIMEOUT } else { FIRST_TIMEOUT }
    }

    /// Whether a copy is on its way, and worth waiting for.
    fn waits_for(&self, record: RecordId) -> bool {
        let sound = self.sources.iter().filter(|source| source.timeouts <= FORGIVEN_TIMEOUTS);
        !self.is_urgent
            && sound.flat_map(|source| &source.flight).any(|flight| flight.batch.records.contains(&record))
    }

    /// Ends a flight, and queues again what it did not cover.
    fn land(&mut self, peer: u8, flight: Flight) {
        self.add(peer, flight.batch.wants.into_iter().skip(flight.covered.unwrap_or(0)));
        self.sources.iter_mut().for_each(|source| source.queue.extend(source.put_off.drain(..)));
    }

    /// Returns false if the turn ended before the peer's next batch was full or its wants ran out.
    fn fill_batch(&mut self, core: &mut Core, at: usize) -> bool {
        while self.sources[at].next_batch.wants.len() < BATCH && self.sources[at].has_wants() {
            if !core.turn.spend(1) {
                return false;
            }
            let Some(want) = self.sources[at].next_want().filter(|want| core.lacks(&want.summary)) else {
                continue;
            };
            if shipping::holds_back(core, &want.summary) {
                self.sources[at].held_back.push(want);
                continue;
            }
            let id = want.summary.id();
            // A copy that is on its way will most likely make this one needless.
            let is_on_its_way = self.waits_for(id);
            let Source { next_batch: Batch { wants, records }, put_off, .. } = &mut self.sources[at];
            let is_other_kind =
                wants.first().is_some_and(|first| first.summary.id().is_value() != id.is_value());
            if is_other_kind || is_on_its_way || !records.insert(id) {
                put_off.push(want)
            } else {
                wants.push(want)
            }
        }
        true
    }

    fn send(&mut self, core: &mut Core, peer: u8) {
        let (at, first_timeout) = (usize::from(peer), self.first_timeout());
        let is_ready = self.fill_batch(core, at);
        let source = &mut self.sources[at];
        let count = source.next_batch.wants.len();
        if !is_ready || count == 0 || !core.turn.spend(ASKING_WORK * count) {
            return;
        }
        let batch = mem::take(&mut source.next_batch);
        let (request, id) = (request_for(core, &batch.wants), core.next_id());
        core.ask_after_flush(peer, id, request);
        let expires = core.now + doubled(first_timeout, source.timeouts, LONGEST_TIMEOUT);
        source.flight = Some(Flight { id, batch, sent: core.now, expires, covered: None });
    }
}

/// The wants must be all channels or all values.
fn request_for(core: &Core, wants: &[Want]) -> Request {
    let (mut haves, mut values) = (Vec::new(), Vec::new());
    for want in wants {
        match &want.summary {
            RecordSummary::Channel(wanted) => {
                let have = Have::of(&core.record(wanted.id));
                let history_from = have
                    .history_from
                    .max(Some(want.history_from))
                    .max(core.shipping.stored_before(wanted.id));
                haves.push((Have { history_from, ..have }, wanted.update_count()));
            }
            RecordSummary::Value(wanted) => values.push(wanted.id),
        }
    }
    if values.is_empty() { Request::Fetch(haves) } else { Request::FetchValues(values) }
}
