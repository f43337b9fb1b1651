//! Finding and copying what this replica has missed.

mod frees;

use std::{mem, time::Duration};

use quorum::{
    Cursor, LONGEST_DELAY, Listing, Load, MAJORITY, PING_EVERY, REPLICAS, RecordId, Request, Time, doubled,
};

use self::frees::Frees;
use crate::{
    Replica,
    core::Core,
    repair::{
        change_log::HELD_BACK,
        fetcher::{FORGIVEN_TIMEOUTS, Fetched, Fetcher, Want},
        source,
    },
};

/// With this replica they are a majority, so between them they hold everything saved.
const FOLLOWED: usize = MAJORITY - 1;
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);
/// While a socket has a backlog, the next read comes sooner than this.
const BETWEEN_READS: Duration = Duration::from_millis(10);
/// A replica that never reaches the end of its socket must still find what it has missed.
const LONGEST_BACKLOG: Duration = Duration::from_secs(1);
/// Past this, a channel waits for the ordinary catch-up, or for the writer to ask again.
const MAX_URGENT: usize = 1024;

/// This replica holds everything that a peer held at these times.
#[derive(Clone, Copy, Default)]
struct AsOf {
    any: Option<Time>,
    /// The peer was then trusted for every channel.
    trusted: Option<Time>,
}

impl AsOf {
    /// Once all is copied of a listing that reached the end.
    fn after(self, asked_at: Time, is_trusted: bool) -> Self {
        let any = Some(asked_at.saturating_sub(HELD_BACK));
        Self { any, trusted: if is_trusted { any } else { self.trusted } }
    }
}

#[derive(Default)]
struct Peer {
    cursor: Cursor,
    /// The listing asked for, and when.
    asked: Option<(u64, Time)>,
    timeouts: u8,
    list_at: Time,
    /// When it last listed all that it has as a doubted store, unless it has been trusted since.
    doubted_at: Option<Time>,
    /// What `current_as_of` becomes when the queue is empty.
    listed_as_of: Option<AsOf>,
    current_as_of: AsOf,
}

pub(crate) struct CatchUp {
    peers: [Peer; REPLICAS],
    listed: Fetcher,
    /// Channels that a request is waiting for, which must not queue behind the rest.
    urgent: Fetcher,
    urgent_turn: usize,
    frees: Frees,
    backlog_since: Option<Time>,
    /// How long a node's request waits to be read.
    reading_wait: Duration,
    /// How much later than to others a node may send a request here.
    writers_delay: Duration,
    /// By then it has read what the nodes had sent when the last listing came.
    read_up_at: Time,
    /// False while a rejoin is getting on.
    follows_peers: bool,
    /// A successor is no part of a majority yet, so it needs one peer more.
    pub is_successor: bool,
}

impl Default for CatchUp {
    fn default() -> Self {
        Self {
            peers: Default::default(),
            listed: Fetcher::default(),
            urgent: Fetcher::urgent(),
            urgent_turn: 0,
            frees: Frees::default(),
            backlog_since: None,
            reading_wait: Duration::ZERO,
            writers_delay: Duration::ZERO,
            read_up_at: Time::ZERO,
            follows_peers: true,
            is_successor: false,
        }
    }
}

fn is_left_to_rejoin(core: &Core, want: &Want) -> bool {
    let RecordId::Channel(id) = want.summary.id() else { return false };
    core.image.meta.blank && !core.trusted.channel(id) && core.summary(id).saved_count() == 0
}

impl Replica {
    /// A read from the writer's socket has left more behind.
    pub fn hear_of_backlog(&mut self, now: Time) {
        self.core.backlog_until = now + BETWEEN_READS;
    }

    /// How long a node's request waits to be read, with so many sockets to go round.
    pub fn set_reading_wait(&mut self, wait: Duration) {
        self.catch_up.reading_wait = wait.min(LONGEST_BACKLOG);
    }
}

impl CatchUp {
    /// This replica holds all that was saved of any channel by then.
    pub fn current_as_of(&self) -> Option<Time> {
        self.of_followed_peers(|as_of| as_of.trusted)
    }

    /// It holds all that two peers held by then, who may be doubted. No final answer may rest on this.
    pub fn level_as_of(&self) -> Option<Time> {
        self.of_followed_peers(|as_of| as_of.any)
    }

    fn of_followed_peers(&self, time: fn(AsOf) -> Option<Time>) -> Option<Time> {
        let mut times: [_; REPLICAS] = std::array::from_fn(|peer| {
            time(self.peers[peer].current_as_of).max(time(self.frees.current_as_of(peer)))
        });
        times.sort_unstable();
        times[REPLICAS - self.followed()]
    }

    fn followed(&self) -> usize {
        FOLLOWED + usize::from(self.is_successor)
    }

    /// A listed change is [`HELD_BACK`] old already, of which half allows for the way.
    pub fn hear_load(&mut self, load: Load) {
        let is_busy = load.turns_a_second >= Load::BUSY_TURNS;
        self.writers_delay = if is_busy { LONGEST_DELAY - HELD_BACK / 2 } else { Duration::ZERO };
    }

    pub fn tick(&mut self, core: &mut Core, follow_peers: bool) {
        self.urgent.pump(core);
        self.follows_peers = follow_peers;
        if follow_peers {
            self.follow(core);
        }
        if core.disk.is_full {
            self.frees.follow(core);
        }
    }

    pub fn listed(&mut self, core: &mut Core, from: u8, id: u64, listing: Listing) {
        if self.frees.awaits(from, id) {
            return self.frees.listed(core, from, listing);
        }
        let peer = &mut self.peers[usize::from(from)];
        let Some((_, asked_at)) = peer.asked.take_if(|(asked, _)| *asked == id) else { return };
        (peer.list_at, peer.listed_as_of) = (core.now, None);
        if source::is_last(&listing, peer.cursor) {
            // With the next ping, so that they share a packet.
            peer.list_at = core.liveness.next_ping().min(asked_at + PING_EVERY);
            peer.doubted_at = (!listing.complete).then_some(core.now);
            peer.listed_as_of = Some(peer.current_as_of.after(asked_at, listing.complete));
        }
        (peer.cursor, peer.timeouts) = (listing.next, 0);
        if core.now >= self.read_up_at && !listing.summaries.is_empty() {
            self.read_up_at = core.now + self.reading_wait + self.writers_delay;
        }
        self.listed.add_listing(from, listing.summaries);
        self.follow(core);
    }

    pub fn copied(&mut self, core: &mut Core, from: u8, id: u64, fetched: Fetched) {
        if self.urgent.awaits(from, id) {
            self.urgent.copied(core, from, id, fetched);
            return self.urgent.pump(core);
        }
        if self.frees.awaits(from, id) {
            return self.frees.copied(core, from, id, fetched);
        }
        self.listed.copied(core, from, id, fetched);
        self.follow(core);
    }

    pub fn fetch_urgent(&mut self, core: &mut Core) {
        if core.spares_reserve() {
            core.lacking.clear();
        }
        if !self.follows_peers {
            // The rejoin ships such a channel's history, which a fetch would bring row by row.
            let mut lacking = mem::take(&mut core.lacking);
            lacking.retain(|(_, want)| !is_left_to_rejoin(core, want));
            core.lacking = lacking;
        }
        if core.lacking.is_empty() {
            return;
        }
        let live: Vec<_> = core.peers().filter(|peer| core.liveness.is_live(*peer, core.now)).collect();
        for (peer, want) in mem::take(&mut core.lacking) {
            // Any one peer may be behind too, so each try goes to the next. One that has stopped grows a queue.
            self.urgent_turn += 1;
            let in_turn = (0..live.len()).map(|place| live[(self.urgent_turn + place) % live.len()]);
            let peer = peer.or_else(|| in_turn.min_by_key(|peer| self.urgent.queued(*peer)));
            if let Some(peer) = peer.filter(|peer| self.urgent.queued(*peer) < MAX_URGENT) {
                self.urgent.add(peer, [want]);
            }
        }
        self.urgent.pump(core);
    }

    /// On a full disk, copies of updates would use up the room that is kept for freezes.
    fn follow(&mut self, core: &mut Core) {
        self.listed.take_arrived(core);
        if !core.disk.is_full && !self.awaits_own_socket(core) {
            self.listed.pump(core);
            self.list(core);
        }
    }

    /// What peers list is most likely among the writer's requests that this replica has yet to read.
    fn awaits_own_socket(&mut self, core: &Core) -> bool {
        self.backlog_since = (core.now < core.backlog_until).then(|| self.backlog_since.unwrap_or(core.now));
        self.backlog_since.is_some_and(|since| core.now < since + LONGEST_BACKLOG)
            || core.now < self.read_up_at
    }

    fn list(&mut self, core: &mut Core) {
        let (now, liveness) = (core.now, &core.liveness);
        let mut followed: Vec<_> = core.peers().filter(|peer| liveness.is_live(*peer, now)).collect();
        // A peer whose disk hangs still answers pings.
        let timeouts = |peer: u8| self.listed.timeouts(peer).max(self.peers[usize::from(peer)].timeouts);
        followed.sort_by_key(|peer| {
            let doubted_at = self.peers[usize::from(*peer)].doubted_at;
            (!liveness.is_serving(*peer, now), timeouts(*peer).max(FORGIVEN_TIMEOUTS), doubted_at)
        });
        for replica in followed.into_iter().take(self.followed()).filter(|peer| self.listed.is_done(*peer)) {
            let peer = &mut self.peers[usize::from(replica)];
            peer.current_as_of = peer.listed_as_of.take().unwrap_or(peer.current_as_of);
            let may_be_arriving = peer.asked.is_some() && core.liveness.is_sending(replica, now);
            let awaits_ping = core.rest.is_resting && core.liveness.next_ping() < now + PING_EVERY;
            if peer.list_at <= now && !may_be_arriving && !awaits_ping {
                peer.timeouts = peer.timeouts.saturating_add(peer.asked.is_some().into());
                let id = core.next_id();
                peer.asked = Some((id, now));
                peer.list_at = now + doubled(FIRST_TIMEOUT, peer.timeouts, LONGEST_TIMEOUT);
                core.ask(replica, id, Request::Changes(peer.cursor));
            }
        }
    }
}
