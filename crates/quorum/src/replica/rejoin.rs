//! How a replica that cannot prove its disk earns trust again, page by page.

use std::time::Duration;

use super::{
    core::Core,
    fetcher::{Fetched, Fetcher},
    trusted::Trusted,
};
use crate::{
    Change, MAJORITY, Meta, Page, REPLICAS, RecordId, ReplicaSet, Request, Scope, Time, Trust, Vector,
    poll::Poll,
};

/// The most disks that may be old, empty or damaged at one time.
const BAD_DISKS: usize = REPLICAS - MAJORITY;
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// Once updates flow, every page has to copy what they changed. So a rejoin that is getting on has this long
/// to finish before it invites a backlog in.
const HEAD_START: Duration = Duration::from_millis(1500);

pub(super) struct Rejoin {
    /// The next page in the order of ids.
    sweep: Merge,
    /// A page of the channels that clients are waiting for.
    busy: Option<Merge>,
    progress_at: Time,
    first_page_at: Option<Time>,
    too_many_lost: bool,
    channels_trusted: u64,
    /// The first page is listed and copied, but not finished.
    pub held: bool,
}

/// One page: first a quorum's summaries, then the records that add to this replica's.
struct Merge {
    id: u64,
    scope: Scope,
    poll: Poll<Page>,
    copying: Option<Copying>,
}

struct Copying {
    fetcher: Fetcher,
    vector: Vector,
    end: Option<RecordId>,
    channels: u64,
}

enum Step {
    Waiting,
    TooManyLost,
    /// A peer that listed a record may no longer have it, or has yet to hear that this store is taking over.
    Void,
    Merged {
        end: Option<RecordId>,
        channels: u64,
    },
}

impl Rejoin {
    /// Stops voting, and takes a new incarnation that voids every vote still in flight.
    pub fn begin(core: &mut Core, blank: bool) -> Self {
        let mut meta = core.image.meta;
        meta.vector.0[usize::from(core.index)] = meta.vector.of(core.index).next(core.random());
        core.commit(Change::Meta(Meta { trusted: false, blank: blank || meta.blank, ..meta }));
        core.trusted = Trusted::default();
        let sweep = Merge::new(core, Scope::From(RecordId::default()));
        Self {
            sweep,
            busy: None,
            progress_at: core.now,
            first_page_at: None,
            too_many_lost: false,
            channels_trusted: 0,
            held: false,
        }
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        self.sweep.copying.is_none() && now > self.progress_at + STUCK_AFTER
    }

    pub fn has_head_start(&self, now: Time) -> bool {
        self.first_page_at.is_some_and(|first| now < first + HEAD_START)
    }

    pub fn report(&self, core: &Core) -> Trust {
        let answered: ReplicaSet = self.sweep.poll.answers().map(|(peer, _)| peer).collect();
        let awaited = |peer: &u8| !answered.contains(*peer) || !core.liveness.is_live(*peer, core.now);
        let mut awaiting: Vec<_> = core.peers().filter(awaited).collect();
        awaiting.sort_unstable();
        let (channels_trusted, too_many_lost) = (self.channels_trusted, self.too_many_lost);
        Trust::Doubted { blank: core.image.meta.blank, awaiting, channels_trusted, too_many_lost }
    }

    pub fn tick(&mut self, core: &mut Core) {
        match self.sweep.step(core) {
            Step::Waiting => {}
            Step::Merged { .. } if self.held => {}
            Step::Merged { end: None, .. } => {
                core.trusted.extend_to(None);
                return core.commit(Change::Meta(Meta {
                    trusted: true,
                    blank: false,
                    ..with_this_rejoin(core)
                }));
            }
            Step::Merged { end, channels } => {
                core.trusted.extend_to(end);
                self.channels_trusted += channels;
                (self.progress_at, self.too_many_lost) = (core.now, false);
                self.sweep = Merge::new(core, Scope::From(core.trusted.frontier()));
            }
            Step::Void => self.sweep = Merge::new(core, Scope::From(core.trusted.frontier())),
            Step::TooManyLost => {
                self.too_many_lost = true;
                self.sweep.start_again_later(core);
            }
        }
        if !self.held {
            self.tick_busy(core);
        }
        if core.trusted.anything() {
            self.first_page_at.get_or_insert(core.now);
        }
    }

    pub fn listed(&mut self, core: &mut Core, peer: u8, id: u64, vector: &Vector, page: Page) {
        let merge = self.merges().find(|merge| merge.id == id && merge.copying.is_none());
        if let Some(merge) = merge {
            merge.poll.follow(&core.vector());
            merge.poll.count(peer, vector, page);
            self.tick(core);
        }
    }

    pub fn awaits_copies(&self, peer: u8, id: u64) -> bool {
        let mut merges = [&self.sweep].into_iter().chain(&self.busy);
        merges.any(|merge| merge.copying.as_ref().is_some_and(|copying| copying.fetcher.awaits(peer, id)))
    }

    pub fn copied(&mut self, core: &mut Core, peer: u8, id: u64, vector: &Vector, fetched: Fetched) {
        let mut copyings = self.merges().filter_map(|merge| merge.copying.as_mut());
        // A copy from a later life of the peer may lack what its page listed.
        let copying = copyings.find(|c| c.fetcher.awaits(peer, id) && c.vector.of(peer) == vector.of(peer));
        if let Some(copying) = copying {
            copying.fetcher.copied(core, peer, id, fetched);
        }
        drop(copyings);
        self.tick(core);
    }

    fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        [&mut self.sweep].into_iter().chain(&mut self.busy)
    }

    fn tick_busy(&mut self, core: &mut Core) {
        if let Some(merge) = &mut self.busy {
            match (merge.step(core), &merge.scope) {
                (Step::Waiting, _) => return,
                (Step::Merged { .. }, Scope::Only(ids)) => core.trusted.add(ids),
                _ => {}
            }
        }
        let wanted = core.trusted.take_wanted();
        self.busy = (!wanted.is_empty()).then(|| Merge::new(core, Scope::Only(wanted)));
    }
}

impl Merge {
    fn new(core: &mut Core, scope: Scope) -> Self {
        let mut merge = Self { id: core.next_id(), scope, poll: Poll::new(core.vector()), copying: None };
        merge.ask(core);
        merge
    }

    fn start_again_later(&mut self, core: &mut Core) {
        (self.id, self.poll) = (core.next_id(), Poll::new(core.vector()));
        core.peers().for_each(|peer| self.poll.ask_at(peer, core.now + STUCK_AFTER));
    }

    fn ask(&mut self, core: &mut Core) {
        for peer in core.peers() {
            if !core.liveness.is_live(peer, core.now) {
                // So that it is asked the moment it is back.
                self.poll.ask_again(peer);
            } else if self.poll.take_due(peer, core.now) {
                core.ask_after_flush(
                    peer,
                    self.id,
                    Request::Rejoin(self.scope.clone(), Box::new(core.image.meta.rejoined)),
                );
            }
        }
    }

    fn step(&mut self, core: &mut Core) -> Step {
        if self.copying.is_none() {
            self.poll.follow(&core.vector());
            // This replica answers too, as one of the doubted.
            let answers = 1 + self.poll.answers().count();
            let doubted = 1 + self.poll.answers().filter(|(_, page)| page.doubted).count();
            if answers < MAJORITY + doubted.min(BAD_DISKS) {
                // A peer that was doubted may be trusted by now, and then fewer answers will do.
                self.poll.ask_again_where(core.now, |page| page.doubted);
                self.ask(core);
                return Step::Waiting;
            }
            if self.shows_too_many_lost(core) {
                return Step::TooManyLost;
            }
            // Before a store votes in another's place, a quorum must be able to expose that one if it returns.
            let (me, meta) = (core.index, with_this_rejoin(core));
            if meta.blank && self.poll.answers().any(|(_, page)| page.rejoined.of(me) != meta.rejoined.of(me))
            {
                core.commit(Change::Meta(meta));
                return Step::Void;
            }
        }
        let copying = self.copying.get_or_insert_with(|| Copying::begin(core, &self.poll));
        copying.fetcher.pump(core);
        let owing: Vec<_> = core.peers().filter(|peer| !copying.fetcher.is_done(*peer)).collect();
        let gone = |peer: &u8| {
            !core.liveness.is_live(*peer, core.now) || core.vector().of(*peer) != copying.vector.of(*peer)
        };
        match owing.as_slice() {
            [] => Step::Merged { end: copying.end, channels: copying.channels },
            owing if owing.iter().any(gone) => Step::Void,
            _ => Step::Waiting,
        }
    }

    fn shows_too_many_lost(&self, core: &Core) -> bool {
        let Meta { blank, rejoined, vector, .. } = core.image.meta;
        // A rejoin in the life that gave the page may only have ended since.
        let is_old = |peer: u8, page: &Page| {
            page.rejoined.of(peer) < rejoined.of(peer) && rejoined.of(peer) != vector.of(peer)
        };
        let lost =
            self.poll.answers().filter(|(peer, page)| page.doubted && (page.blank || is_old(*peer, page)));
        usize::from(blank) + lost.count() > BAD_DISKS
    }
}

fn with_this_rejoin(core: &Core) -> Meta {
    let mut meta = core.image.meta;
    meta.rejoined.0[usize::from(core.index)] = meta.vector.of(core.index);
    meta
}

impl Copying {
    fn begin(core: &mut Core, poll: &Poll<Page>) -> Self {
        let end = poll.answers().filter_map(|(_, page)| page.end).min();
        let mut copying = Self { fetcher: Fetcher::default(), vector: core.vector(), end, channels: 0 };
        let mut meta = core.image.meta;
        for (peer, page) in poll.answers() {
            (meta.promised, meta.announced) =
                (meta.promised.max(page.promised), meta.announced.max(page.announced));
            let covered = page.summaries.iter().filter(|summary| end.is_none_or(|end| summary.id() < end));
            let channels = covered.clone().filter(|summary| !summary.id().is_value());
            copying.channels = copying.channels.max(channels.count() as u64);
            copying.fetcher.add(peer, covered.cloned().map(Into::into));
        }
        if meta != core.image.meta {
            core.commit(Change::Meta(meta));
        }
        copying
    }
}
