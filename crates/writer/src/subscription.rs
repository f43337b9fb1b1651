//! Collecting events from every replica, and noticing when some may have been lost.

use std::{mem, time::Duration};

use channel::ChannelName;
use quorum::{Cursor, EVENTS_KEPT, Event, MAJORITY, REPLICAS, ReplicaSet, Request, Time, Tombstones};
use rustc_hash::{FxHashMap, FxHashSet};

use super::link::Link;

/// Older events are forgotten, and may be passed on again.
const REMEMBERED: usize = 1 << 18;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Subscription {
    started: bool,
    sources: [Source; REPLICAS],
    /// The most channels that a replica had pruned at a time when all of its events had been collected.
    pruned_and_told: Option<u64>,
    has_gap: bool,
    seen: [FxHashSet<Event>; 2],
    spends: FxHashMap<ChannelName, Spends>,
    fresh: Vec<Event>,
}

/// A channel's last spend as each replica has told it, and as it was passed on.
#[derive(Default)]
struct Spends {
    heard: [Option<Event>; REPLICAS],
    told: Option<Event>,
}

impl Spends {
    /// After a reorg, one that was passed on before is news again once three have come back to it.
    fn is_news(&mut self, replica: u8, spend: &Event, is_first: bool) -> bool {
        self.heard[usize::from(replica)] = Some(spend.clone());
        let stands = self.heard.iter().flatten().filter(|last| *last == spend).count() >= MAJORITY;
        (is_first || stands) && self.told.replace(spend.clone()).as_ref() != Some(spend)
    }
}

/// One replica's events. Old ones are read apart from new ones, so that no subscriber holds up another.
#[derive(Default)]
struct Source {
    /// The run that last answered a ping, and the tombstones that it began with. Those grow once, as it catches up.
    run: Option<(u64, u64)>,
    news: Reader,
    /// With the place at which it stops.
    replay: Option<(Reader, Cursor)>,
    /// A subscriber has come since the last replay began.
    owes_replay: bool,
}

#[derive(Default)]
struct Reader {
    cursor: Cursor,
    asked: Option<(u64, Time)>,
}

impl Subscription {
    /// Also collects the old events again, since they may have reached nobody.
    pub fn start(&mut self) {
        (self.started, self.seen, self.spends) = (true, Default::default(), FxHashMap::default());
        self.sources.iter_mut().for_each(|source| source.owes_replay = true);
    }

    pub fn take(&mut self) -> Vec<Event> {
        mem::take(&mut self.fresh)
    }

    pub fn take_gap(&mut self) -> bool {
        mem::take(&mut self.has_gap)
    }

    /// A replica's answer to a ping says where its events end.
    pub fn ends_at(&mut self, link: &mut Link, replica: u8, end: Cursor, tombstones: Tombstones) {
        if !self.started {
            return;
        }
        self.look_for_gap(replica, end, tombstones);
        let Source { news, replay, owes_replay, .. } = &mut self.sources[usize::from(replica)];
        if replay.is_none() && mem::take(owes_replay) && news.cursor.run == end.run && news.cursor.index > 0 {
            *replay = Some((Reader::default(), news.cursor));
        }
        replay.iter_mut().for_each(|(replay, _)| replay.ask_if_due(link, replica));
        if news.cursor == end {
            // One that is heard for the first time may have started with tombstones that nobody has told of.
            if self.pruned_and_told >= Some(tombstones.at_start) {
                self.pruned_and_told = self.pruned_and_told.max(Some(tombstones.now));
            }
        } else {
            news.ask_if_due(link, replica);
        }
    }

    /// Events are lost if a replica has dropped them unread, or if it has restarted since it pruned their channel.
    fn look_for_gap(&mut self, replica: u8, end: Cursor, tombstones: Tombstones) {
        let source = &mut self.sources[usize::from(replica)];
        let run = (end.run, tombstones.at_start);
        let (last_run, cursor) = (source.run.replace(run), &mut source.news.cursor);
        let told = self.pruned_and_told.get_or_insert(tombstones.now);
        if last_run.is_some_and(|last| last != run) && tombstones.at_start > *told {
            (*told, self.has_gap) = (tombstones.at_start, true);
        }
        let oldest_kept = end.index.saturating_sub(EVENTS_KEPT as u64);
        if oldest_kept > if cursor.run == end.run { cursor.index } else { 0 } {
            // Half of the log is skipped, or the next event would end the next stream too.
            *cursor = Cursor { index: oldest_kept + EVENTS_KEPT as u64 / 2, ..end };
            source.news.asked = None;
            self.has_gap |= last_run.is_some();
            source.owes_replay = true;
        }
    }

    pub fn collect(&mut self, link: &mut Link, replica: u8, id: u64, events: Vec<Event>, next: Cursor) {
        let Source { news, replay, .. } = &mut self.sources[usize::from(replica)];
        if news.advance(id, next) {
            if !events.is_empty() {
                news.ask_if_due(link, replica);
            }
        } else if let Some((reader, end)) = replay
            && reader.advance(id, next)
        {
            if next.run == end.run && next.index < end.index {
                reader.ask_if_due(link, replica);
            } else {
                *replay = None;
            }
        } else {
            return;
        }
        let [recent, older] = &mut self.seen;
        let is_new = |event: &Event| match event {
            // One that begins again looks just like another replica's copy of the last.
            Event::Alarm { .. } => true,
            _ => {
                let is_first = !older.contains(event) && recent.insert(event.clone());
                let Event::FundingSpent { channel, .. } = event else { return is_first };
                self.spends.entry(*channel).or_default().is_news(replica, event, is_first)
            }
        };
        self.fresh.extend(events.into_iter().filter(is_new));
        if recent.len() >= REMEMBERED {
            *older = mem::take(recent);
            self.spends.clear();
        }
    }
}

impl Reader {
    /// A request keeps its id until it is answered, which takes as long as the replica's next flush.
    fn ask_if_due(&mut self, link: &mut Link, replica: u8) {
        if self.asked.is_none_or(|(_, at)| link.now >= at + ASK_AGAIN_AFTER) {
            let id = self.asked.map_or_else(|| link.next_id(), |(id, _)| id);
            self.asked = Some((id, link.now));
            link.send(ReplicaSet::of(replica), id, Request::Events { after: self.cursor });
        }
    }

    /// Returns whether the answer was this reader's.
    fn advance(&mut self, id: u64, next: Cursor) -> bool {
        let is_awaited = self.asked.take_if(|(asked, _)| *asked == id).is_some();
        if is_awaited {
            self.cursor = next;
        }
        is_awaited
    }
}
