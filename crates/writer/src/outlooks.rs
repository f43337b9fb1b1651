//! What each replica last said of the chain and the fee wallet.

mod foreseen;

use std::time::Duration;

use quorum::{
    Answer, Cover, HashPrefix, Inquiry, Insight, Outlook, REPLICAS, ReplicaSet, Request, Time, replicas,
};
use rustc_hash::FxHashSet;

use self::foreseen::Foreseen;
use super::link::Link;

/// A block that closes a channel takes about as long to be read.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// For an answer that was lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// As long as a replica trusts its own view of the chain.
const OUTLOOK_LASTS: Duration = Duration::from_secs(3);
/// The writer forgets what it admitted before this, so no older measure counts.
pub(super) const OLDEST_MEASURE: Duration = Duration::from_secs(30);
/// A replica's watcher gets an update within a tick, unless the machine is very busy.
const WATCHER_LAG: Duration = Duration::from_millis(100);
/// The hashes of pruned channels are dropped by reading the list again, at most this often.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// By then the other replicas have seen what a silent one had, and only they can tell that it is pruned.
const SILENT_LIST_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Source {
    /// The question that is out, and when it went.
    asked: Option<(u64, Time)>,
    ask_at: Time,
    last: Option<Heard>,
    run: u64,
    read: u64,
    closed_hashes: FxHashSet<HashPrefix>,
    closed_channels: u64,
    read_again_at: Time,
}

#[derive(Clone, Copy)]
struct Heard {
    asked_at: Time,
    cover: Option<Cover>,
    is_whole: bool,
}

#[derive(Clone, Copy)]
pub(super) enum View {
    Unknown {
        since: Time,
    },
    /// The need counts every step that was saved by `as_of`.
    Known {
        cover: Cover,
        as_of: Time,
    },
}

#[derive(Default)]
pub(super) struct Outlooks {
    sources: [Source; REPLICAS],
    pub foreseen: Foreseen,
    /// When a replica last gave a cover, or else when the first was asked. An outage moves it on, since the
    /// replicas that return need time to read the chain.
    known_at: Option<Time>,
}

impl Outlooks {
    pub fn ask(&mut self, link: &mut Link, of: ReplicaSet) {
        self.known_at = self.known_at.filter(|_| link.has_majority()).or(Some(link.now));
        self.foreseen.sweep(link.now);
        for (replica, source) in replicas().zip(&mut self.sources) {
            if of.contains(replica) && link.now >= source.ask_at && link.peers.is_live(replica, link.now) {
                source.ask(link, replica);
            }
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.sources[usize::from(replica)].ask_at = Time::ZERO;
    }

    pub fn awaits(&self, from: u8, id: u64) -> bool {
        self.sources[usize::from(from)].asked.is_some_and(|(asked, _)| asked == id)
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, answer: Answer) {
        let source = &mut self.sources[usize::from(from)];
        let Some((_, asked_at)) = source.asked.take() else { return };
        match answer {
            Answer::Insight(Insight::Outlook(outlook)) => {
                self.known_at = outlook.cover.map(|_| link.now).or(self.known_at);
                source.take(asked_at, *outlook);
                if source.last.is_some_and(|heard| !heard.is_whole) {
                    source.ask(link, from);
                }
            }
            _ => source.ask_at = asked_at + ASK_EVERY,
        }
    }

    /// One replica's word is enough, since a spend that only its node has seen may be the newest block's.
    pub fn is_closed(&self, hash: HashPrefix) -> bool {
        let asked_at = |source: &Source| source.last.map_or(Time::ZERO, |last| last.asked_at);
        let newest = self
            .sources
            .iter()
            .filter(|source| source.last.is_some_and(|last| last.is_whole && last.cover.is_some()))
            .map(asked_at)
            .max();
        let mut current =
            self.sources.iter().filter(|source| Some(asked_at(source) + SILENT_LIST_LASTS) > newest);
        self.foreseen.has(hash) || current.any(|source| source.closed_hashes.contains(&hash))
    }

    /// A replica gives a cover only while the others' nodes bear its chain out, so one is enough. Of several,
    /// the middle one counts.
    pub fn view(&self, now: Time) -> View {
        let fresh = self
            .sources
            .iter()
            .filter_map(|source| source.last)
            .filter(|last| now < last.asked_at + OUTLOOK_LASTS);
        let mut known = [None; REPLICAS];
        let covers = fresh.filter(|last| last.is_whole).filter_map(|last| Some((last.cover?, last.asked_at)));
        let as_of = |(cover, asked_at): &(Cover, Time)| asked_at.saturating_sub(cover.age() + WATCHER_LAG);
        let covers = covers.filter(|one| now < as_of(one) + OLDEST_MEASURE);
        let count = known.iter_mut().zip(covers).map(|(slot, cover)| *slot = Some(cover)).count();
        let known = &mut known[..count];
        known.sort_by_key(|one| {
            one.map(|(cover, _)| i128::from(cover.held_sat) - i128::from(cover.wanted_sat(0)))
        });
        match known.get(count.saturating_sub(1) / 2).copied().flatten() {
            Some(middle) => View::Known { cover: middle.0, as_of: as_of(&middle) },
            None => View::Unknown { since: self.known_at.unwrap_or(now) },
        }
    }
}

impl Source {
    fn ask(&mut self, link: &mut Link, replica: u8) {
        // The same question keeps its id and its time, so that a slow answer still counts.
        let (id, _) = *self.asked.get_or_insert_with(|| (link.next_id(), link.now));
        self.ask_at = link.now + ASK_AGAIN_AFTER;
        link.send(
            ReplicaSet::of(replica),
            id,
            Request::Inquire(Inquiry::Outlook { run: self.run, read: self.read }),
        );
    }

    fn take(&mut self, asked_at: Time, outlook: Outlook) {
        if outlook.after == 0 {
            (self.closed_hashes, self.closed_channels) = Default::default();
            self.read_again_at = asked_at + READ_AGAIN_AFTER;
        }
        self.closed_channels += outlook.closed.len() as u64;
        self.closed_hashes.extend(outlook.closed.into_iter().flat_map(|(_, hashes)| hashes));
        let is_whole = outlook.read == outlook.end;
        let has_pruned =
            is_whole && self.closed_channels > outlook.closed_channels && asked_at >= self.read_again_at;
        (self.run, self.read) = (outlook.run, if has_pruned { 0 } else { outlook.read });
        self.ask_at = asked_at + ASK_EVERY;
        self.last = Some(Heard { asked_at, cover: outlook.cover, is_whole });
    }
}
