//! How a replica that cannot prove its disk earns trust again, page by page.

use std::time::Duration;

use quorum::{
    Change, Extent, Incarnation, Meta, Page, RecordId, ReplicaSet, Request, Scope, Time, Trust, Vector,
    doubled,
};

use crate::{
    core::Core,
    repair::merge::{Merge, Step},
    tails::{
        late_tails::LateTails,
        lone_tails::{self, DoubtedTails},
    },
    trust::{
        marks,
        rejoin_quorum::{Lack, Quorum, Store, Voucher, needs_no_real_disk, quorum},
        resumptions, tripwire,
        trusted::{Evidence, Records, Trusted},
    },
};

const STUCK_AFTER: Duration = Duration::from_millis(500);
const AWAIT_MARKS: Duration = Duration::from_millis(10);
const HEADINGS_EVERY: Duration = Duration::from_millis(100);
/// Once updates flow, every page has to copy what they changed. So a rejoin that is getting on has this long
/// to finish before it invites a backlog in.
const HEAD_START: Duration = Duration::from_millis(1500);
/// Time for another excluded replica to rejoin first.
const GIVE_WAY: Duration = Duration::from_secs(3);
/// Time to learn of the successor for which a life was vacated. Its roster comes with each pong.
const AWAIT_ROSTER: Duration = Duration::from_millis(500);
/// A peer that was away learns of the others' rejoins within this.
const HERALD_EVERY: Duration = Duration::from_secs(1);

/// Tells the peers of finished rejoins, so that they can expose any copy of a store from before its last.
#[derive(Default)]
pub(crate) struct Herald {
    told: Vector,
    again_at: Time,
}

impl Herald {
    pub fn tick(&mut self, core: &mut Core) {
        let Meta { rejoined, cold_start, .. } = core.image.meta;
        // A contest leaves no replica trusted, and none asks for pages.
        let has_news = core.trusted.everything() || core.image.resumptions.were_ever_contested();
        if has_news && (rejoined != self.told || core.now >= self.again_at) {
            (self.told, self.again_at) = (rejoined, core.now + HERALD_EVERY);
            core.peers().for_each(|peer| {
                let resumptions = Box::new(core.image.resumptions.clone());
                core.ask_after_flush(peer, 0, Request::Rejoined(Box::new(rejoined), cold_start, resumptions))
            });
        }
    }

    pub fn hurry(&mut self) {
        self.again_at = Time::ZERO;
    }
}

pub(crate) fn hear_of_cold_start(core: &mut Core, cold_start: Incarnation) {
    if cold_start > core.image.meta.cold_start {
        core.commit(Change::Meta(Meta { cold_start, ..core.image.meta }));
    }
}

pub(crate) fn note_cold_start(core: &mut Core) {
    let next = core.image.meta.cold_start.next(core.random());
    hear_of_cold_start(core, next);
}

pub(crate) struct Rejoin {
    /// The next page in the order of ids, or the headings that a lost store asks for first.
    sweep: Merge,
    /// A page of the channels that clients are waiting for.
    busy: Option<Merge>,
    /// A whole store that has put off its new life takes it then.
    life_at: Option<Time>,
    progress_at: Time,
    first_page_at: Option<Time>,
    gave_way_at: Option<Time>,
    /// The sweep's pages were asked for once it was this replica's turn to be readmitted.
    has_fresh_pages: bool,
    channels_trusted: u64,
    unvouched_rounds: u8,
}

impl Rejoin {
    /// Stops voting. A lost store takes no new incarnation until it can finish, since the real disk may yet return.
    pub fn begin(core: &mut Core, blank: bool) -> Self {
        let meta = if blank { core.image.meta.lost() } else { core.image.meta };
        // An old disk may remember an exclusion that has ended.
        core.commit(Change::Meta(Meta { trusted: false, excluded: ReplicaSet::default(), ..meta }));
        core.trusted.enter(Trusted::Waiting);
        core.late_tails = LateTails::all_in(&core.image);
        core.doubted_tails = DoubtedTails::all_in(&core.image);
        // A new life would hide from an exact store that its last one was retired.
        let waits = core.is_lost() || core.trusted.has(Evidence::Exact);
        // A life taken by a superseded process would leave its successor needing `replace` after two reboots.
        let life_at = (!waits && core.vector().of(core.index).is_vacated()).then(|| core.now + AWAIT_ROSTER);
        let waits = waits || life_at.is_some();
        let sweep = if waits { Merge::new(core, Scope::Heading) } else { new_life(core) };
        Self {
            sweep,
            busy: None,
            life_at,
            progress_at: core.now,
            first_page_at: None,
            gave_way_at: None,
            has_fresh_pages: false,
            channels_trusted: 0,
            unvouched_rounds: 0,
        }
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        !self.sweep.is_copying() && now > self.progress_at + STUCK_AFTER
    }

    pub fn has_head_start(&self, now: Time) -> bool {
        self.first_page_at.is_some_and(|first| now < first + HEAD_START)
    }

    pub fn report(&self, core: &Core) -> Trust {
        let answered: ReplicaSet = self.sweep.pages().map(|(peer, _)| peer).collect();
        let awaited = |peer: &u8| !answered.contains(*peer) || !core.liveness.is_live(*peer, core.now);
        let mut awaiting: Vec<_> = core.peers().filter(awaited).collect();
        awaiting.sort_unstable();
        let (channels_trusted, too_many_lost) =
            (self.channels_trusted, core.trusted.lack() == Some(Lack::Stores));
        Trust::Doubted { blank: core.is_lost(), awaiting, channels_trusted, too_many_lost }
    }

    pub fn tick(&mut self, core: &mut Core) {
        if core.peers().any(|peer| core.liveness.is_sending(peer, core.now)) && core.trusted.lack().is_none()
        {
            self.progress_at = core.now;
        }
        if core.trusted.has(Evidence::Exact) {
            return;
        }
        if tripwire::keeps_apart(core) {
            return core.trusted.set_lack(Some(Lack::Stores));
        }
        if self.life_at.take_if(|at| core.now >= *at).is_some() {
            (self.progress_at, self.sweep) = (core.now, new_life(core));
        }
        if self.life_at.is_some() {
            return;
        }
        if !core.trusted.has_life() {
            return self.await_life(core);
        }
        match step(core, &mut self.sweep) {
            Ok(Step::Waiting) if !self.sweep.is_copying() => self.seek_readmission(core),
            Ok(Step::Waiting) => {}
            Ok(Step::Merged { end: None, .. }) => {
                core.trusted = Trusted::ALL;
                lone_tails::list_the_rest(core);
                return core.commit(Change::Meta(Meta {
                    trusted: true,
                    blank: false,
                    extent: Extent::default(),
                    ..with_this_rejoin(core)
                }));
            }
            Ok(Step::Merged { end: Some(end), channels }) => {
                core.trusted.extend_to(end);
                self.channels_trusted += channels;
                self.progress_at = core.now;
                self.sweep = Merge::new(core, Scope::From(core.trusted.frontier()));
            }
            Ok(Step::Void) => self.sweep = Merge::new(core, Scope::From(core.trusted.frontier())),
            Err(lack) => {
                let lack = self.first_to_mend(core, lack);
                self.note(core, lack);
                self.look_again(core, lack);
            }
        }
        self.tick_busy(core);
        if core.trusted.anything() {
            self.first_page_at.get_or_insert(core.now);
        }
    }

    /// An empty store asks for `replace` only once nothing else is lacking for any page. So one that waits for that
    /// must look as far ahead, or each would leave it to the other to call the operator.
    fn first_to_mend(&self, core: &Core, lack: Lack) -> Lack {
        let awaits_another = lack == Lack::Replacement && (!core.is_lost() || core.trusted.is_replaced());
        match awaits_another && self.quorum_once_readmitted(core) == Err(Lack::Vouchers) {
            true => Lack::Vouchers,
            false => lack,
        }
    }

    fn note(&self, core: &mut Core, lack: Lack) {
        let (life, is_own) = (core.vector().of(core.index), core.trusted.has_life());
        let pages = self.sweep.pages().map(|(_, page)| (page.askers_life, !page.is_rejoining));
        let is_spared =
            lack == Lack::Replacement && core.is_lost() && needs_no_real_disk(life, is_own, pages);
        let is_news = is_spared && !core.trusted.is_replaced();
        core.trusted.change_doubt(|doubt| doubt.is_replaced |= is_spared);
        core.trusted.set_lack(Some(lack).filter(|_| !is_news));
    }

    /// A peer may be lost since its page, with no new life to void that.
    fn look_again(&mut self, core: &mut Core, lack: Lack) {
        let pause = self.pause_for(lack);
        self.sweep.start_again(core, core.now + pause);
    }

    /// After a plain blackout the marks are read and claimed within moments.
    fn pause_for(&mut self, lack: Lack) -> Duration {
        if !matches!(lack, Lack::Vouchers | Lack::Claims) {
            return STUCK_AFTER;
        }
        self.unvouched_rounds = self.unvouched_rounds.saturating_add(1);
        doubled(AWAIT_MARKS, self.unvouched_rounds - 1, STUCK_AFTER)
    }

    pub fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        [&mut self.sweep].into_iter().chain(&mut self.busy)
    }

    fn await_life(&mut self, core: &mut Core) {
        self.sweep.is_listing(core);
        let lack = self.quorum_once_readmitted(core).err();
        let stores = self.sweep.pages().map(|(peer, page)| (store_of(core, peer, page), page));
        let whole = Vec::from_iter(stores.filter(|(store, _)| !store.is_lost || store.damage.is_some()));
        lone_tails::drop_those_promised_past(core, &whole);
        // After `replace` no real disk is awaited, and its peers' rejoins need its pages. Those would show its tails.
        let awaits_promises = lack == Some(Lack::Pages) && !core.doubted_tails.is_empty();
        match lack.filter(|_| awaits_promises || !core.trusted.is_replaced()) {
            // Only an attested store gets as far as the claims, and a peer may need its pages before it makes one.
            None | Some(Lack::Claims) => (self.progress_at, self.sweep) = (core.now, new_life(core)),
            Some(Lack::Pages) => await_pages(core, &mut self.sweep),
            Some(lack) => {
                self.note(core, lack);
                self.sweep.start_again(core, core.now + HEADINGS_EVERY);
            }
        }
    }

    /// What the whole rejoin could rest on, going by the live peers' pages.
    fn quorum_once_readmitted(&self, core: &Core) -> Result<Quorum, Lack> {
        let live = self.sweep.pages().filter(|(peer, _)| core.liveness.is_live(*peer, core.now));
        let vouchers = live.map(|(peer, page)| Voucher {
            is_trusted: !page.is_rejoining,
            store: store_of(core, peer, page),
            excluded: page.excluded.iter().filter(|absent| *absent != core.index).collect(),
        });
        quorum(core.index, own_store(core), vouchers)
    }

    /// Others may be relying on this replica's exclusion, so it asks for an end to that only when it can then finish.
    fn seek_readmission(&mut self, core: &mut Core) {
        let (me, now) = (core.index, core.now);
        let excludes_me =
            |(peer, page): (u8, &Page)| core.liveness.is_live(peer, now) && page.excluded.contains(me);
        if self.sweep.asks_readmission || !self.sweep.pages().any(excludes_me) {
            return;
        }
        let quorum = self.quorum_once_readmitted(core);
        let is_my_turn = match quorum {
            // If two that rely on each other's exclusion were readmitted at once, neither could finish.
            Ok(Quorum::Without(other)) if other < me && core.liveness.is_live(other, now) => {
                now >= *self.gave_way_at.get_or_insert(now) + GIVE_WAY
            }
            Ok(_) => true,
            Err(Lack::Pages) => false,
            Err(lack) => {
                core.trusted.set_lack(Some(lack));
                return self.look_again(core, lack);
            }
        };
        if is_my_turn {
            // The other may have been readmitted since these pages, and its rejoin then rests on this exclusion.
            self.sweep.asks_readmission = self.has_fresh_pages || quorum == Ok(Quorum::Full);
            self.has_fresh_pages = !self.sweep.asks_readmission;
            self.sweep.start_again(core, now);
            self.sweep.ask(core);
        }
    }

    fn tick_busy(&mut self, core: &mut Core) {
        if let Some(merge) = &mut self.busy {
            match (step(core, merge), &merge.scope) {
                (Ok(Step::Waiting), _) => return,
                (Ok(Step::Merged { .. }), Scope::Only(ids)) => core.trusted.add(ids),
                _ => {}
            }
        }
        let wanted = core.trusted.take_wanted();
        self.busy = (!wanted.is_empty()).then(|| Merge::new(core, Scope::Only(wanted)));
    }
}

/// Takes a page as far as its answers allow. It fails if more answers would not help.
fn step(core: &mut Core, merge: &mut Merge) -> Result<Step, Lack> {
    if merge.is_listing(core) {
        // Its first page disowns the real disk, so a lost store must be able to get the last one too.
        let needs_every_page = core.is_lost() && core.image.meta.admitted != core.vector().of(core.index);
        let voucher = |(peer, page): (u8, &Page)| Voucher {
            is_trusted: if needs_every_page { !page.is_rejoining } else { !page.doubted },
            store: store_of(core, peer, page),
            excluded: page.excluded,
        };
        let listings = merge.pages().filter(|(_, page)| !page.is_heading);
        if quorum(core.index, own_store(core), listings.map(voucher)).is_err() {
            return match quorum(core.index, own_store(core), merge.pages().map(voucher)) {
                Ok(_) | Err(Lack::Pages) => {
                    await_pages(core, merge);
                    Ok(Step::Waiting)
                }
                Err(lack) => Err(lack),
            };
        }
        let trusted = merge.pages().map(voucher).filter(|page| page.is_trusted);
        let rests_on_trusted_peers = quorum(core.index, own_store(core), trusted).is_ok();
        core.trusted.set_lack(None);
        if !rests_on_trusted_peers {
            note_cold_start(core);
            resumptions::note_comparison(core, merge.pages());
        }
        admit(core);
        // Before a store votes in another's place, a quorum must be able to expose that one if it returns.
        let (me, meta) = (core.index, with_this_rejoin(core));
        if core.is_lost() && merge.pages().any(|(_, page)| page.rejoined.of(me) != meta.rejoined.of(me)) {
            core.commit(Change::Meta(meta));
            return Ok(Step::Void);
        }
        merge.lone_tails = lone_tails::those_that_three_lack(core, merge);
    }
    let step = merge.copy(core);
    if let Step::Merged { end, .. } = step {
        lone_tails::drop_unless_proven(core, &merge.lone_tails, end);
    }
    Ok(step)
}

/// What was lacking before stands only until every live peer has answered again.
fn await_pages(core: &mut Core, merge: &mut Merge) {
    merge.ask(core);
    let answered: ReplicaSet = merge.pages().map(|(peer, _)| peer).collect();
    let has_all = core.peers().all(|peer| answered.contains(peer) || !core.liveness.is_live(peer, core.now));
    // Only the sweep goes on to find what a readmission would lack.
    if has_all && !matches!(merge.scope, Scope::Only(_)) {
        core.trusted.set_lack(None);
    }
}

/// Takes an incarnation, which voids every vote still in flight, and asks for the first page.
fn new_life(core: &mut Core) -> Merge {
    let mut meta = core.image.meta;
    let (newest, random) = (meta.vector.of(core.index), core.random());
    let life = if core.opened_blank || core.trusted.has(Evidence::Unwitnessed) {
        newest.next(random)
    } else {
        newest.next_inheriting(meta.admitted, random)
    };
    meta.vector.0[usize::from(core.index)] = core.started_on.stamp(life);
    core.commit(Change::Meta(meta));
    core.trusted.enter(|doubt| Trusted::Rejoining(doubt, Records::default()));
    Merge::new(core, Scope::From(RecordId::default()))
}

/// From here on the store may vote, so it takes the witnesses over.
fn admit(core: &mut Core) {
    let (meta, admitted) = (core.image.meta, core.vector().of(core.index));
    if meta.admitted != admitted {
        core.commit(Change::Meta(Meta { admitted, ..meta }));
    }
}

fn own_store(core: &Core) -> Store {
    Store {
        is_lost: core.is_lost(),
        damage: core.image.damage.clone(),
        is_replaced: core.trusted.is_replaced(),
        vouching: marks::vouching(core),
    }
}

fn store_of(core: &Core, peer: u8, page: &Page) -> Store {
    let Meta { rejoined, vector, .. } = core.image.meta;
    // A rejoin in the life that gave the page may only have ended since.
    let is_old = page.rejoined.of(peer) < rejoined.of(peer) && rejoined.of(peer) != vector.of(peer);
    let damage = page.damage.clone().filter(|_| !is_old);
    Store { is_lost: page.blank || is_old, damage, is_replaced: page.is_replaced, vouching: page.vouching }
}

fn with_this_rejoin(core: &Core) -> Meta {
    let mut meta = core.image.meta;
    meta.rejoined.0[usize::from(core.index)] = meta.vector.of(core.index);
    meta
}
