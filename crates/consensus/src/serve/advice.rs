//! What a replica tells the writer, from which the writer decides which steps and forwards to admit.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use channel::{ChannelName, NodeId};
use policy::Limits;
use quorum::{
    Advice, Answer, Channel, Cover, DiskStatus, HistoryReport, Image, Inquiry, Insight, Outlook, Time,
};

use crate::{
    core::Core,
    health::{census::Census, rota::Rota},
    job::ReplyTo,
    serve::{covers::Covers, hashes::received_by},
};

/// The closed channels in one outlook, and their hashes. Either takes about 100 µs.
const CLOSED_PER_PAGE: usize = 256;
const HASHES_PER_PAGE: usize = 4096;
/// Updates wait while the writer takes a page in, which is about 0.1 ms for this many.
const RECEIVED_PER_PAGE: usize = 512;
/// The watcher reports several times a second, so after this long it is stuck, and may have missed a close.
pub(crate) const COVER_LASTS: Duration = Duration::from_secs(3);
/// How long ago a replica that has missed nothing last made sure of that. The writer allows for as much.
const USUALLY_BEHIND_BY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Adviser {
    settings: Limits,
    room_for_history: Option<u64>,
    unpaid_htlcs_an_hour: Option<u64>,
    /// The open channels that had half of their limit of HTLCs when they last changed, and how many.
    nearly_full: BTreeMap<ChannelName, u64>,
    pub unfunded_channels: BTreeMap<NodeId, u64>,
    /// The watcher's last report, with when it came and how far the records were behind then.
    covers: Option<(Time, Duration, Covers)>,
    misfunded: Rota,
    closed: BTreeMap<NodeId, ClosedList>,
}

/// One node's unpruned channels that are not known to be open, in the order in which that was learned.
#[derive(Default)]
struct ClosedList {
    by_place: BTreeMap<u64, ChannelName>,
    /// With the count of updates that each had then.
    places: BTreeMap<ChannelName, (u64, u64)>,
    end: u64,
}

impl ClosedList {
    /// A channel that takes another update before it is frozen moves to the end, to be read again.
    fn list(&mut self, record: &Channel) {
        let updates = record.states().map(|state| state.seq + 1).max().unwrap_or(0);
        if self.places.get(&record.id).is_none_or(|(_, listed)| *listed != updates) {
            self.remove(record.id);
            self.end += 1;
            self.places.insert(record.id, (self.end, updates));
            self.by_place.insert(self.end, record.id);
        }
    }

    fn remove(&mut self, id: ChannelName) {
        if let Some((place, _)) = self.places.remove(&id) {
            self.by_place.remove(&place);
        }
    }
}

impl Adviser {
    pub fn of<'a>(records: impl Iterator<Item = &'a Channel>) -> Self {
        let mut adviser = Self::default();
        records.filter(|record| record.is_closing()).for_each(|record| adviser.note_closed(record));
        adviser
    }

    fn limits(&self) -> Limits {
        self.settings.on_disk(self.room_for_history.unwrap_or(u64::MAX))
    }

    pub fn set_limits(&mut self, settings: Limits, image: &Image) {
        self.settings = settings;
        image.channels.unordered().for_each(|record| self.note(record));
    }

    pub fn set_disk(&mut self, disk: &DiskStatus, image: &Image) {
        self.unpaid_htlcs_an_hour = disk.unpaid_htlcs_an_hour();
        if let Some(room) = disk.room_for_history()
            && self.room_for_history.replace(room).is_none()
        {
            self.set_limits(self.settings, image);
        }
    }

    /// The watcher counts the HTLCs in this replica's records, so its report is no newer than those.
    pub fn set_covers(&mut self, now: Time, covers: Option<Covers>, behind_by: Option<Duration>) {
        let lag = behind_by.map(|lag| lag.saturating_sub(USUALLY_BEHIND_BY));
        self.covers = covers.zip(lag).map(|(covers, lag)| (now, lag, covers));
    }

    pub fn history_report(&self, names: RangeInclusive<ChannelName>) -> HistoryReport {
        let max_past_htlcs = self.limits().max_past_htlcs;
        let near = self
            .nearly_full
            .range(names)
            .filter(|(_, count)| HistoryReport::is_near(**count, max_past_htlcs));
        let fullest =
            near.clone().max_by_key(|(_, count)| **count).map(|(id, count)| (id.to_string(), *count));
        HistoryReport { max_past_htlcs, channels_near_limit: near.count() as u64, fullest }
    }

    pub fn note(&mut self, record: &Channel) {
        let most = self.limits().max_past_htlcs;
        if !record.is_closing() && HistoryReport::is_near(record.past_htlcs, most) {
            self.nearly_full.insert(record.id, record.past_htlcs);
        } else {
            self.nearly_full.remove(&record.id);
        }
        if record.is_closing() {
            self.misfunded.channels.remove(&record.id);
        }
        let is_listed = |list: &ClosedList| list.places.contains_key(&record.id);
        if record.is_closing() || self.closed.get(&record.id.node).is_some_and(is_listed) {
            self.note_closed(record);
        }
    }

    pub fn note_misfunded(&mut self, record: &Channel) {
        if !record.is_closing() {
            self.misfunded.channels.insert(record.id);
        }
        self.note_closed(record);
    }

    pub fn note_closed(&mut self, record: &Channel) {
        let closed = self.closed.entry(record.id.node).or_default();
        if record.pruned { closed.remove(record.id) } else { closed.list(record) }
    }

    pub fn next_advice(
        &mut self,
        node: NodeId,
        census: &Census,
        (value_bytes, value_quota): (u64, quorum::ValueQuota),
    ) -> Advice {
        let own_part = |rate| policy::in_proportion(rate, census.of(node).open, census.all.open);
        Advice {
            limits: self.limits(),
            unfunded_channels: self.unfunded_channels.get(&node).copied().unwrap_or(0),
            value_bytes,
            value_quota,
            unpaid_htlcs_an_hour: self.unpaid_htlcs_an_hour.map(own_part),
            misfunded: self.misfunded.next_page(node),
        }
    }
}

pub(crate) fn answer(core: &mut Core, reply: ReplyTo, inquiry: Inquiry) {
    let answer = match inquiry {
        Inquiry::Outlook { run, read } => {
            let after = if run == core.run { read } else { 0 };
            Answer::Insight(Insight::Outlook(outlook(core, reply.node, after).into()))
        }
        Inquiry::Incoming(hashes) if hashes.len() > HASHES_PER_PAGE => {
            let why = format!("{} hashes in one request, and the limit is {HASHES_PER_PAGE}", hashes.len());
            Answer::Refused(quorum::Refusal::BadRequest(why))
        }
        // A saved HTLC is on a majority, but only of disks that are current.
        Inquiry::Incoming(_) | Inquiry::Received { .. } if !core.trusted.every_channel() => Answer::Doubted,
        // An earlier writer's step must not be stored after the page that would have listed it.
        Inquiry::Received { epoch, .. } if !super::acceptor::follows_writer(core, reply, epoch) => return,
        Inquiry::Received { first, .. } => {
            let mut all = core.hashes.received_from(reply.node, first);
            let hashes = all.by_ref().take(RECEIVED_PER_PAGE).collect();
            let page = Insight::Received { hashes, next: all.next() };
            drop(all);
            return core.answer(reply, Answer::Insight(page));
        }
        Inquiry::Incoming(hashes) => Answer::Insight(Insight::Incoming(
            hashes.iter().map(|hash| core.hashes.is_received(reply.node, *hash)).collect(),
        )),
    };
    core.answer_now(reply, answer);
}

fn outlook(core: &Core, node: NodeId, after: u64) -> Outlook {
    let (Adviser { covers, closed: lists, .. }, none) = (&core.adviser, ClosedList::default());
    let list = lists.get(&node).unwrap_or(&none);
    let (mut closed, mut hashes, mut read) = (Vec::new(), 0, list.end);
    for (place, id) in list.by_place.range(after.saturating_add(1)..) {
        if closed.len() == CLOSED_PER_PAGE || hashes >= HASHES_PER_PAGE {
            read = place - 1;
            break;
        }
        let received = received_by(&core.record(*id));
        hashes += received.len();
        closed.push((*id, received));
    }
    let cover =
        covers.as_ref().filter(|(at, ..)| core.now < *at + COVER_LASTS && core.trusted.every_channel());
    let aged = |(at, lag, covers): &(Time, Duration, Covers)| {
        let cover = covers.of(node);
        Cover { age_ms: cover.age_ms + (*lag + core.now.saturating_sub(*at)).as_millis() as u64, ..cover }
    };
    let closed_channels = list.places.len() as u64;
    Outlook { run: core.run, cover: cover.map(aged), closed, after, read, end: list.end, closed_channels }
}
