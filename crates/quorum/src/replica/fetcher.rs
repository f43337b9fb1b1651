//! Copying the records that peers have listed, in batches, each from one peer at a time.

use std::{collections::VecDeque, time::Duration};

use channel::ChannelId;
use rustc_hash::FxHashSet;

use super::{Replica, core::Core, values};
use crate::{
    Have, MAX_VALUE_BYTES, REPLICAS, RecordCopy, RecordId, RecordSummary, Request, Summary, Time, Value,
    poll::doubled,
};

const BATCH: usize = 256;
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
/// An update is waiting, and the request may have gone into a connection that broke during a pause.
const FIRST_URGENT_TIMEOUT: Duration = Duration::from_millis(16);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// A peer that is only busy may have this many in a row. With more, its disk may hang.
pub(super) const FORGIVEN_TIMEOUTS: u8 = 1;

/// How many batches that timed out may still be answered. Their timeouts double, so this covers a long wait.
const LATE_BATCHES: usize = 4;

/// A record to copy, unless this replica has caught up with it by then.
pub(super) struct Want {
    pub summary: RecordSummary,
    /// The history before this row has been copied already.
    pub history_from: (u64, u64),
}

impl Want {
    pub fn reaching(id: ChannelId, saved_count: u64) -> Self {
        RecordSummary::Channel(Summary::reaching(id, saved_count)).into()
    }
}

impl From<RecordSummary> for Want {
    fn from(summary: RecordSummary) -> Self {
        Self { summary, history_from: (0, 0) }
    }
}

/// The answer to a fetch.
pub(super) struct Fetched {
    pub copies: Vec<RecordCopy>,
    pub values: Vec<Value>,
    pub covered: u32,
}

struct Flight {
    id: u64,
    wants: Vec<Want>,
    records: FxHashSet<RecordId>,
    sent: Time,
    expires: Time,
}

#[derive(Default)]
struct Source {
    queue: VecDeque<Want>,
    flight: Option<Flight>,
    /// The ids of flights that timed out. Their copies are as good as any.
    late: VecDeque<u64>,
    timeouts: u8,
    rests_until: Time,
}

#[derive(Default)]
pub(super) struct Fetcher {
    sources: [Source; REPLICAS],
    is_urgent: bool,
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

    pub fn queued(&self, peer: u8) -> usize {
        self.sources[usize::from(peer)].queue.len()
    }

    /// How many batches have timed out since this peer last answered one quickly.
    pub fn timeouts(&self, peer: u8) -> u8 {
        self.sources[usize::from(peer)].timeouts
    }

    /// Whether everything wanted from this peer has been merged.
    pub fn is_done(&self, peer: u8) -> bool {
        let source = &self.sources[usize::from(peer)];
        source.queue.is_empty() && source.flight.is_none()
    }

    pub fn awaits(&self, peer: u8, id: u64) -> bool {
        let Source { flight, late, .. } = &self.sources[usize::from(peer)];
        flight.as_ref().is_some_and(|flight| flight.id == id) || late.contains(&id)
    }

    /// About how many updates this replica would have to store. A value counts as one for each kilobyte.
    pub fn updates_lacking(&self, core: &Core) -> u64 {
        let lacking = |want: &Want| match &want.summary {
            _ if !core.lacks(&want.summary) => 0,
            RecordSummary::Channel(theirs) => {
                theirs.update_count().saturating_sub(core.record(theirs.id).saved_count()).max(1)
            }
            RecordSummary::Value(_) => (MAX_VALUE_BYTES >> 10) as u64,
        };
        self.sources.iter().map(|source| source.queue.iter().map(lacking).sum()).max().unwrap_or(0)
    }

    /// Forgets what need not be copied, up to the first record that must. It sends nothing.
    pub fn skip_needless(&mut self, core: &Core) {
        for source in &mut self.sources {
            while source.queue.pop_front_if(|want| !core.lacks(&want.summary)).is_some() {}
        }
    }

    /// Gives up on late batches, and sends a batch to each live peer that has none.
    pub fn pump(&mut self, core: &mut Core) {
        for peer in core.peers() {
            let source = &mut self.sources[usize::from(peer)];
            let may_be_arriving = !self.is_urgent && core.liveness.is_sending(peer, core.now);
            if let Some(flight) =
                source.flight.take_if(|flight| flight.expires <= core.now && !may_be_arriving)
            {
                source.timeouts = source.timeouts.saturating_add(1);
                source.late.truncate(LATE_BATCHES - 1);
                source.late.push_front(flight.id);
                self.land(peer, flight, 0);
            }
        }
        if core.disk.is_behind && !self.is_urgent {
            return;
        }
        // Those who were late go last, or they would get the same records again.
        for late in [false, true] {
            for peer in core.peers() {
                let Source { flight, timeouts, rests_until, .. } = &self.sources[usize::from(peer)];
                let is_free = flight.is_none() && *rests_until <= core.now;
                if (*timeouts > 0) == late && is_free && core.liveness.is_live(peer, core.now) {
                    self.send(core, peer);
                }
            }
        }
    }

    pub fn copied(&mut self, core: &mut Core, peer: u8, id: u64, fetched: Fetched) {
        let Fetched { copies, values, covered } = fetched;
        let first_timeout = self.first_timeout();
        let source = &mut self.sources[usize::from(peer)];
        let flight = source.flight.take_if(|flight| flight.id == id);
        if flight.is_none()
            && source.late.iter().position(|late| *late == id).map(|at| source.late.remove(at)).is_none()
        {
            return;
        }
        // A peer that is merely slow keeps its longer timeout, or it would do most batches twice.
        if flight.as_ref().is_some_and(|flight| core.now < flight.sent + first_timeout) {
            source.timeouts = 0;
        }
        // Its history has a gap there, so the others go first while it mends.
        if copies.iter().any(|copy| copy.more_from.is_some() && copy.history.is_empty()) {
            source.timeouts = source.timeouts.max(1);
            source.rests_until = core.now + first_timeout;
        }
        for rest in copies.into_iter().filter_map(|copy| core.take_copy(copy)) {
            // A late batch's records were queued again, from before the history that has just come.
            if flight.is_none() {
                source.queue.retain(|want| {
                    want.summary.id() != rest.summary.id() || want.history_from > rest.history_from
                });
            }
            source.queue.push_back(rest);
        }
        values.into_iter().for_each(|value| values::take_copy(core, value));
        flight.into_iter().for_each(|flight| self.land(peer, flight, covered as usize));
    }

    fn first_timeout(&self) -> Duration {
        if self.is_urgent { FIRST_URGENT_TIMEOUT } else { FIRST_TIMEOUT }
    }

    /// Whether a copy is on its way, and worth waiting for.
    fn waits_for(&self, record: RecordId) -> bool {
        let sound = self.sources.iter().filter(|source| source.timeouts <= FORGIVEN_TIMEOUTS);
        !self.is_urgent
            && sound.flat_map(|source| &source.flight).any(|flight| flight.records.contains(&record))
    }

    /// Ends a flight, and queues again what it did not cover.
    fn land(&mut self, peer: u8, flight: Flight, covered: usize) {
        self.add(peer, flight.wants.into_iter().skip(covered));
    }

    fn send(&mut self, core: &mut Core, peer: u8) {
        let (at, first_timeout) = (usize::from(peer), self.first_timeout());
        let (mut wants, mut records) = (Vec::<Want>::new(), FxHashSet::default());
        for _ in 0..self.queued(peer) {
            let Some(want) = self.sources[at].queue.pop_front().filter(|want| core.lacks(&want.summary))
            else {
                continue;
            };
            let id = want.summary.id();
            let is_other_kind =
                wants.first().is_some_and(|first| first.summary.id().is_value() != id.is_value());
            // A copy that is on its way will most likely make this one needless.
            if is_other_kind || self.waits_for(id) || !records.insert(id) {
                self.sources[at].queue.push_back(want);
                continue;
            }
            wants.push(want);
            if wants.len() == BATCH {
                break;
            }
        }
        if wants.is_empty() {
            return;
        }
        let (request, id) = (request_for(core, &wants), core.next_id());
        core.ask_after_flush(peer, id, request);
        let source = &mut self.sources[at];
        let expires = core.now + doubled(first_timeout, source.timeouts, LONGEST_TIMEOUT);
        source.flight = Some(Flight { id, wants, records, sent: core.now, expires });
    }
}

/// The wants must be all channels or all values.
fn request_for(core: &Core, wants: &[Want]) -> Request {
    let (mut haves, mut values) = (Vec::new(), Vec::new());
    for want in wants {
        match &want.summary {
            RecordSummary::Channel(wanted) => {
                let have = Have::of(&core.record(wanted.id));
                let history_from = have.history_from.max(Some(want.history_from));
                haves.push((Have { history_from, ..have }, wanted.update_count()));
            }
            RecordSummary::Value(wanted) => values.push(wanted.id),
        }
    }
    if values.is_empty() { Request::Fetch(haves) } else { Request::FetchValues(values) }
}
