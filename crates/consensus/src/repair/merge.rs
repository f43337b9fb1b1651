//! One page of a rejoin or an exclusion: first the peers' summaries, then the records that add to this replica's.

use std::mem;

use channel::ChannelName;
use quorum::{
    MAJORITY, Page, Poll, RecordId, RecordSummary, ReplicaSet, Request, Scope, Time, ValueSummary, Vector,
};

use crate::{
    core::Core,
    repair::{
        fetcher::{FORGIVEN_TIMEOUTS, Fetched, Fetcher},
        value_mender,
    },
    serve::{reserve, values},
    tails::lone_tails,
};

/// What a missed update is taken to cost a full disk. So it rejoins with those that were in flight when the disks
/// filled, about a thousand, and does not begin on a long lag.
const UPDATE_BYTES: usize = 8 << 10;

pub(crate) struct Merge {
    id: u64,
    pub scope: Scope,
    /// The peers are asked to stop excluding this replica.
    pub asks_readmission: bool,
    /// The channels whose doubted tails go once the page is merged.
    pub lone_tails: Vec<ChannelName>,
    poll: Poll<Page>,
    copying: Option<Copying>,
}

struct Copying {
    fetcher: Fetcher,
    vector: Vector,
    end: Option<RecordId>,
    channels: u64,
    /// Three trusted stores take part, this one included.
    has_trusted_majority: bool,
    on_other_stores: ReplicaSet,
    /// The puts that a peer has listed and could not give.
    unreadable: Vec<ValueSummary>,
    /// Worked out when the disk is first found full.
    fits_reserve: Option<bool>,
}

pub(crate) enum Step {
    Waiting,
    /// A peer that listed a record may no longer have it, or has yet to hear that this store is taking over.
    Void,
    Merged {
        end: Option<RecordId>,
        channels: u64,
    },
}

impl Merge {
    pub fn new(core: &mut Core, scope: Scope) -> Self {
        let (id, poll) = (core.next_id(), Poll::new(core.vector()));
        let mut merge =
            Self { id, scope, asks_readmission: false, lone_tails: Vec::new(), poll, copying: None };
        merge.ask(core);
        merge
    }

    pub fn start_again(&mut self, core: &mut Core, at: Time) {
        (self.id, self.poll) = (core.next_id(), Poll::new(core.vector()));
        core.peers().for_each(|peer| self.poll.ask_at(peer, at));
    }

    pub fn is_copying(&self) -> bool {
        self.copying.is_some()
    }

    /// Whether copying has yet to begin. If so, it drops pages of any vector but this replica's.
    pub fn is_listing(&mut self, core: &Core) -> bool {
        if !self.is_copying() {
            self.poll.follow(&core.vector());
        }
        !self.is_copying()
    }

    pub fn pages(&self) -> impl Iterator<Item = (u8, &Page)> + Clone {
        self.poll.answers().collect::<Vec<_>>().into_iter()
    }

    pub fn ask(&mut self, core: &mut Core) {
        // A peer that was doubted may be trusted by now, and then fewer answers will do.
        // One that does not serve would only send the same again, in front of the pages that are still to come.
        let is_awaited = |peer| core.liveness.is_live(peer, core.now) && self.poll.next_due(peer).is_some();
        let has_all = !core.peers().any(is_awaited);
        self.poll.ask_again_where(core.now, |peer, page| {
            page.is_rejoining && (has_all || core.liveness.is_serving(peer, core.now))
        });
        for peer in core.peers() {
            let may_be_arriving = self.poll.was_asked(peer) && core.liveness.is_sending(peer, core.now);
            if !core.liveness.is_live(peer, core.now) {
                // So that it is asked the moment it is back.
                self.poll.ask_again(peer);
            } else if !may_be_arriving && self.poll.take_due(peer, core.now) {
                let (scope, rejoined) = (self.scope.clone(), Box::new(core.image.meta.rejoined));
                let request = Request::Page { scope, rejoined, readmit: self.asks_readmission };
                core.ask_after_flush(peer, self.id, request);
            }
        }
    }

    pub fn awaits_page(&self, id: u64) -> bool {
        self.id == id && !self.is_copying()
    }

    pub fn listed(&mut self, core: &Core, peer: u8, vector: &Vector, page: Page) {
        self.poll.follow(&core.vector());
        self.poll.count(peer, vector, page);
    }

    /// For a peer that has yet to confirm this life.
    pub fn ask_later(&mut self, core: &Core, peer: u8) {
        self.poll.ask_later(peer, core.now);
    }

    pub fn awaits_copies(&self, peer: u8, id: u64) -> bool {
        self.copying.as_ref().is_some_and(|copying| copying.fetcher.awaits(peer, id))
    }

    pub fn copied(&mut self, core: &mut Core, peer: u8, id: u64, vector: &Vector, mut fetched: Fetched) {
        let Some(copying) = &mut self.copying else { return };
        // A copy from another store of the peer may lack what its page listed.
        if copying.vector.of(peer) != vector.of(peer) {
            return copying.on_other_stores.insert(peer);
        }
        if copying.has_trusted_majority {
            fetched.copies.iter_mut().for_each(lone_tails::leave_out_if_doubted);
        }
        copying.fetcher.copied(core, peer, id, fetched);
    }

    pub fn could_not_copy(&mut self, puts: impl Iterator<Item = ValueSummary>) {
        if let Some(copying) = &mut self.copying {
            copying.unreadable.extend(puts);
        }
    }

    /// Goes through every page from this one on, as far as the answers allow, and returns whether it has reached the end.
    pub fn sweep(&mut self, core: &mut Core, has_enough_pages: impl Fn(&Self) -> bool) -> bool {
        if self.is_listing(core) && !has_enough_pages(self) {
            self.ask(core);
            return false;
        }
        match self.copy(core) {
            Step::Waiting => {}
            Step::Void => *self = Self::new(core, self.scope.clone()),
            Step::Merged { end: Some(end), .. } => *self = Self::new(core, Scope::From(end)),
            Step::Merged { end: None, .. } => return true,
        }
        false
    }

    /// To be called only once the pages are a quorum.
    pub fn copy(&mut self, core: &mut Core) -> Step {
        let copying = self.copying.get_or_insert_with(|| Copying::begin(core, &mut self.poll));
        if copying.has_room(core) {
            copying.fetcher.pump(core)
        } else {
            copying.fetcher.skip_needless(core)
        }
        copying.unreadable.retain(|put| !value_mender::settle(core, *put));
        let owing: Vec<_> = core.peers().filter(|peer| !copying.fetcher.is_done(*peer)).collect();
        // A peer whose disk hangs answers pings, and no fetch. Among doubted peers, though, none could take its place.
        let serves = |peer: &u8| core.liveness.is_serving(*peer, core.now);
        let is_stuck = |peer: &u8| {
            copying.fetcher.timeouts(*peer) > FORGIVEN_TIMEOUTS + 1
                && !serves(peer)
                && core.peers().filter(serves).count() >= MAJORITY - 1
        };
        let gone = |peer: &u8| {
            is_stuck(peer)
                || copying.on_other_stores.contains(*peer)
                || !core.liveness.is_live(*peer, core.now)
                || core.vector().of(*peer) != copying.vector.of(*peer)
        };
        match owing.as_slice() {
            [] if copying.unreadable.is_empty() => {
                Step::Merged { end: copying.end, channels: copying.channels }
            }
            owing if owing.iter().any(gone) => Step::Void,
            _ => Step::Waiting,
        }
    }
}

impl Copying {
    /// A disk that used up its reserve could flush nothing, and so give no vote on a close and no page after a blackout.
    fn has_room(&mut self, core: &Core) -> bool {
        let cost = |wanted: &RecordSummary| match wanted {
            RecordSummary::Channel(theirs) => {
                let missed = theirs.update_count().saturating_sub(core.record(theirs.id).saved_count());
                missed.clamp(1, u32::MAX.into()) as usize * UPDATE_BYTES
            }
            RecordSummary::Value(put) => values::cost_to_reserve(core, *put),
        };
        let fits = || reserve::has_shared(core, self.fetcher.cost(core, cost));
        !core.disk.is_full
            || (!core.spares_reserve()
                && !self.fetcher.lacks_room()
                && *self.fits_reserve.get_or_insert_with(fits))
    }

    fn begin(core: &mut Core, poll: &mut Poll<Page>) -> Self {
        let end = poll.answers().filter_map(|(_, page)| page.end).min();
        let trusted = poll.answers().filter(|(_, page)| lone_tails::vouches(core, page)).count();
        let has_trusted_majority = trusted + usize::from(core.trusted.everything()) >= MAJORITY;
        let mut copying = Self {
            fetcher: Fetcher::default(),
            vector: core.vector(),
            end,
            channels: 0,
            has_trusted_majority,
            on_other_stores: ReplicaSet::default(),
            unreadable: Vec::new(),
            fits_reserve: None,
        };

        for (peer, page) in poll.answers_mut() {
            page.promises.iter().for_each(|(node, promises)| core.raise_promises(*node, *promises));
            // A page that has an end is in order, and holds only channels or only values.
            let mut covered = mem::take(&mut page.summaries);
            covered.truncate(covered.partition_point(|summary| end.is_none_or(|end| summary.id() < end)));
            let channels = covered.partition_point(|summary| !summary.id().is_value());
            copying.channels = copying.channels.max(channels as u64);
            copying.fetcher.add_listing(peer, covered);
        }
        copying
    }
}
