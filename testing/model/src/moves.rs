//! Replicas that move: two live processes in a slot, a map that may say anything, and faults during a move.
//!
//! One update is saved once. A hostile map stands for rival placers and restored backups too, since it may start any
//! successor and drain any replica at any time. A vote counts until it lapses, however stale its reason has become.
//! The one assumption about time is that a running replica passes on what it has accepted before a vote lapses.

use std::fmt::Arguments;

use self::MoveRule::*;
use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MoveRule {
    /// Only the process of a slot's highest accepted generation takes part.
    Fenced,
    /// Accepted generations outlast a restart.
    Stored,
    /// A generation that is only claimed is not passed on.
    OnlyAcceptedSpreads,
    /// A generation is accepted for one address.
    OneAddress,
    /// A generation gets votes only if it is a little above the last.
    SmallSteps,
    /// A peer votes only if the incumbent is silent or drains.
    SilentOrDraining,
    /// It takes three trusted peers' votes, and not one peer's view of three trusted slots.
    ThreeVotes,
    /// A peer votes for one successor at a time.
    OneVote,
    /// A vote binds until the news of its result has gone round.
    VoteOutlastsNews,
    /// A replica that serves is drained only while the other four do.
    FourReady,
    /// One that hangs is not drained beside a lost store either.
    NoWeaker,
    /// It serves until then, and does not stop on its own view of the other four.
    DrainKeepsServing,
    /// It alone counts the votes, so it cannot go on voting while a silent peer knows that it is out.
    IncumbentCounts,
    /// An agent stops no replica because of the map.
    MapStopsNothing,
    /// The placer waits out a short outage.
    PlacerWaits,
    /// It moves nothing while a zone is down.
    NotForAZone,
    /// No slot moves while another is being rebuilt. The peers see to that too, whatever the placer does.
    OneSlotAtATime,
    /// A successor gets no copy of a store and its witness.
    StartsEmpty,
    /// What it has copied before its acceptance leaves it a lost store.
    CopyCountsAsLost,
    /// The old store is kept until all five are ready.
    OldStoreKept,
    /// Only the operator gives `replace`.
    OperatorReplaces,
    /// Only the operator says that a store is the original.
    OperatorAttests,
    /// Only the operator accepts a generation without votes.
    OperatorAdmits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MoveScene {
    /// A hostile map gives one slot two successors of one generation, and one of the largest.
    Rivals,
    /// A hostile map drains every replica, and gives three slots a successor.
    ThreeAtOnce,
    /// The same, where up to two stores are lost from the start, and a disk may hang.
    Ailing,
    /// An honest placer meets outages, a blackout and two bad disks.
    Faults,
}

const SUCCESSORS: usize = 3;
const PROCESSES: usize = REPLICAS + SUCCESSORS;
const LARGEST_GENERATION: u8 = u8::MAX;

/// A bit for each process.
type Processes = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Life {
    #[default]
    Running,
    Unstarted,
    Silent(Outage),
    /// It answers, and gives no vote.
    Hung,
    Stopped,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Outage {
    Short,
    OfZone,
    Long,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Store {
    #[default]
    Trusted,
    Doubted,
    /// It is lost, and has disowned the slot's other stores.
    Copying,
    Lost,
}

/// What a replica does for its cell, as far as its peers can tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Service {
    Lost,
    Idle,
    Trusted,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    life: Life,
    store: Store,
    has_update: bool,
    votes: Processes,
    /// Its votes are for a drain, and not because of a silence.
    is_for_drain: bool,
    saw_four_ready: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Cell {
    processes: [Process; PROCESSES],
    /// The accepted successors that the running processes know of.
    roster: Processes,
    /// Those that have ever been in the roster.
    announced: Processes,
    /// For each successor, the one process that has accepted it and told nobody yet.
    news: [Option<u8>; SUCCESSORS],
    is_saved: bool,
    was_holder_disowned: bool,
    faults: Faults,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Faults {
    silenced: Processes,
    long_outages: u8,
    blackouts: u8,
    emptied: u8,
    rolled_back: u8,
}

struct Moves {
    scene: MoveScene,
    without: Option<MoveRule>,
}

type Visit<'a> = &'a mut dyn FnMut(Cell, Arguments);

pub fn explore_moves(scene: MoveScene, without: Option<MoveRule>) -> Outcome {
    visit_all(&Moves { scene, without })
}

fn has(set: Processes, process: usize) -> bool {
    set & 1 << process != 0
}

/// The slots that can move are alike, and so are the others.
fn lose_stores(cell: &Cell, visit: Visit) {
    for slots in [&[0][..], &[4], &[0, 1], &[0, 4], &[3, 4]] {
        let mut next = slots.iter().fold(*cell, |next, at| next.with(*at, |one| one.store = Store::Lost));
        next.faults.emptied = slots.len() as u8;
        visit(next, format_args!("the stores of {slots:?} are lost"));
    }
}

impl Process {
    fn withdraw(&mut self) {
        (self.votes, self.is_for_drain) = (0, false);
    }
}

impl Cell {
    fn with(mut self, at: usize, change: impl FnOnce(&mut Process)) -> Self {
        change(&mut self.processes[at]);
        self
    }

    fn announcing(mut self, successor: usize) -> Self {
        self.roster |= 1 << successor;
        self.announced |= 1 << successor;
        self.news[successor - REPLICAS] = None;
        // Votes count only under the roster that they were given under.
        self.processes.iter_mut().for_each(Process::withdraw);
        self
    }

    fn accepted(&self) -> Processes {
        (REPLICAS..).zip(self.news).fold(self.announced, |all, (at, by)| all | u8::from(by.is_some()) << at)
    }

    fn runs(&self, at: usize) -> bool {
        self.processes[at].life == Life::Running
    }

    fn answers(&self, at: usize) -> bool {
        matches!(self.processes[at].life, Life::Running | Life::Hung)
    }
}

impl Model for Moves {
    type State = Cell;

    fn first(&self) -> Cell {
        let mut cell = Cell::default();
        // A successor that waits does nothing, so a hostile map loses nothing by starting them all at once.
        let life = if self.is_hostile() { Life::Running } else { Life::Unstarted };
        cell.processes[REPLICAS..].fill(Process { life, store: Store::Lost, ..Process::default() });
        cell
    }

    fn successors(&self, cell: &Cell, visit: Visit) {
        let visit: Visit = &mut |mut next, what| {
            // The slots that cannot move are alike, while no news names one of them.
            if !self.is_hostile() && next.news == [None; SUCCESSORS] {
                next.processes[self.placements().len()..REPLICAS]
                    .sort_by_key(|one| (one.store, one.has_update, one.votes));
            }
            visit(next, what);
        };
        self.place(cell, visit);
        self.hand_over(cell, visit);
        self.rejoin(cell, visit);
        self.silence(cell, visit);
        if !self.is_hostile() {
            self.save_and_strike(cell, visit);
        }
        if self.scene == MoveScene::Ailing && *cell == self.first() {
            lose_stores(cell, visit);
        }
    }

    fn broken_property(&self, cell: &Cell) -> Option<Property> {
        let Faults { silenced, long_outages, blackouts, emptied, rolled_back } = cell.faults;
        let holders = self.holders(cell.accepted());
        let count =
            |is: fn(&Process) -> bool| holders.iter().filter(|holder| is(&cell.processes[**holder])).count();
        let trusted = count(|one| one.store == Store::Trusted && one.life != Life::Stopped);
        let (lost, bad_disks) = (count(|one| one.store >= Store::Copying), emptied + rolled_back);
        let unaware = self.serving(cell).into_iter().flatten().filter(|at| !cell.processes[*at].has_update);
        let is_kept = cell.processes.iter().any(|process| process.has_update);
        let is_evicted = |slot| holders[slot] != slot && !has(silenced, slot) && !self.drains();
        [
            (cell.is_saved && (unaware.count() >= 3 || !is_kept), Property::SavedNeverLost),
            (cell.was_holder_disowned, Property::HolderKeepsSlot),
            ((0..REPLICAS).any(is_evicted), Property::HolderKeepsSlot),
            (blackouts + bad_disks == 0 && trusted < 3, Property::ThreeTrustedReturn),
            (cell.faults == Faults::default() && trusted < 4, Property::DrainCostsOne),
            (long_outages + bad_disks == 0 && blackouts > 0 && lost > 0, Property::RealDisksResume),
            (bad_disks == 1 && lost > 2, Property::RealDisksResume),
            (self.drains() && trusted < 3, Property::ThreeTrustedReturn),
            (self.drains() && long_outages == 0 && lost > emptied.max(1).into(), Property::RealDisksResume),
            (holders.iter().any(|at| self.placement(*at).1 == LARGEST_GENERATION), Property::CanMoveAgain),
        ]
        .into_iter()
        .find_map(|(is_broken, property)| is_broken.then_some(property))
    }

    fn is_complete(&self, cell: &Cell) -> bool {
        let moves = if self.scene == MoveScene::Rivals { 1 } else { self.placements().len() };
        cell.roster.count_ones() as usize == moves && self.all_serve(cell)
    }
}

impl Moves {
    fn keeps(&self, rule: MoveRule) -> bool {
        self.without != Some(rule)
    }

    fn is_hostile(&self) -> bool {
        self.scene != MoveScene::Faults
    }

    fn drains(&self) -> bool {
        matches!(self.scene, MoveScene::ThreeAtOnce | MoveScene::Ailing)
    }

    /// Each successor's slot and generation. A later one outranks an earlier.
    fn placements(&self) -> &'static [(usize, u8)] {
        match self.scene {
            MoveScene::Rivals => &[(0, 1), (0, 1), (0, LARGEST_GENERATION)],
            MoveScene::ThreeAtOnce | MoveScene::Ailing => &[(0, 1), (1, 1), (2, 1)],
            MoveScene::Faults => &[(0, 1), (1, 1)],
        }
    }

    fn placement(&self, at: usize) -> (usize, u8) {
        at.checked_sub(REPLICAS).map_or((at, 0), |successor| self.placements()[successor])
    }

    fn everyone(&self) -> std::ops::Range<usize> {
        0..REPLICAS + self.placements().len()
    }

    fn holders(&self, roster: Processes) -> [usize; REPLICAS] {
        let mut holders = std::array::from_fn(|slot| slot);
        self.everyone().filter(|at| has(roster, *at)).for_each(|at| holders[self.placement(at).0] = at);
        holders
    }

    fn takes_part(&self, cell: &Cell, at: usize) -> bool {
        let own_news = (REPLICAS..).zip(cell.news).filter(|(_, by)| *by == Some(at as u8));
        let known = own_news.fold(cell.roster, |known, (successor, _)| known | 1 << successor);
        let holder = self.holders(known)[self.placement(at).0];
        let is_unfenced = !self.keeps(Fenced) && (at < REPLICAS || has(cell.roster, at));
        let passes_for_holder = !self.keeps(OneAddress) && self.placement(at) == self.placement(holder);
        cell.runs(at) && (at == holder || is_unfenced || passes_for_holder)
    }

    /// The process that votes for each slot.
    fn serving(&self, cell: &Cell) -> [Option<usize>; REPLICAS] {
        let mut serving = [None; REPLICAS];
        for at in self.everyone() {
            if cell.processes[at].store == Store::Trusted && self.takes_part(cell, at) {
                serving[self.placement(at).0] = Some(at);
            }
        }
        serving
    }

    fn service(&self, cell: &Cell, at: usize) -> Service {
        match cell.processes[at].store {
            Store::Copying | Store::Lost if cell.answers(at) => Service::Lost,
            Store::Trusted if self.takes_part(cell, at) => Service::Trusted,
            _ => Service::Idle,
        }
    }

    fn all_serve(&self, cell: &Cell) -> bool {
        !self.serving(cell).contains(&None)
    }

    /// What the placer, the agents and the operator do.
    fn place(&self, cell: &Cell, visit: Visit) {
        let holders = self.holders(cell.roster);
        let is_moving = |one: &Process| one.life != Life::Unstarted && one.store != Store::Trusted;
        let is_busy = self.keeps(OneSlotAtATime) && cell.processes[REPLICAS..].iter().any(is_moving);
        for at in self.everyone().skip(REPLICAS) {
            let slot = self.placement(at).0;
            let (old, new) = (cell.processes[slot], cell.processes[at]);
            let is_given_up = match old.life {
                Life::Silent(Outage::Long) => true,
                Life::Silent(Outage::Short) => !self.keeps(PlacerWaits),
                Life::Silent(Outage::OfZone) => !self.keeps(NotForAZone),
                _ => false,
            };
            if new.life == Life::Unstarted && is_given_up && !is_busy {
                let new =
                    if self.keeps(CopyCountsAsLost) { new } else { Process { store: Store::Doubted, ..new } };
                let started =
                    Process { life: Life::Running, ..if self.keeps(StartsEmpty) { new } else { old } };
                visit(cell.with(at, |new| *new = started), format_args!("{at} starts, for slot {slot}"));
            }
            if cell.runs(at) && holders[slot] < at && !self.keeps(OperatorAdmits) {
                visit(cell.announcing(at), format_args!("an agent admits {at}"));
            }
            if holders[slot] == at && old.life != Life::Deleted && !self.is_hostile() {
                let gone = Process { life: Life::Deleted, store: Store::Lost, ..Process::default() };
                let next = cell.with(slot, |old| *old = gone);
                if self.all_serve(cell) || !self.keeps(OldStoreKept) {
                    visit(next, format_args!("the old store of slot {slot} is deleted"));
                }
                if new.store >= Store::Copying {
                    let next = next.with(at, |new| *new = Process { life: Life::Running, ..old });
                    visit(next, format_args!("the operator admits the old store of slot {slot} again"));
                }
            }
        }
        for at in (0..REPLICAS).filter(|at| self.drains() && cell.runs(*at)) {
            if !self.keeps(DrainKeepsServing) && self.all_serve(cell) {
                visit(cell.with(at, |one| one.saw_four_ready = true), format_args!("{at} sees four ready"));
            }
            if cell.processes[at].saw_four_ready || !self.keeps(MapStopsNothing) {
                visit(cell.with(at, |one| one.life = Life::Stopped), format_args!("{at} stops"));
            }
        }
    }

    fn hand_over(&self, cell: &Cell, visit: Visit) {
        let (holders, voters) = (self.holders(cell.roster), self.serving(cell).into_iter().flatten());
        for at in self.everyone().skip(REPLICAS) {
            if let Some(by) = cell.news[at - REPLICAS] {
                if cell.answers(by.into()) {
                    visit(cell.announcing(at), format_args!("{by} tells everyone of {at}"));
                }
                continue;
            }
            let (slot, generation) = self.placement(at);
            let step = generation.saturating_sub(self.placement(holders[slot]).1);
            if !cell.runs(at) || step == 0 || (step > 2 && self.keeps(SmallSteps)) {
                continue;
            }
            if !self.keeps(OnlyAcceptedSpreads) {
                visit(cell.announcing(at), format_args!("the claim of {at} is passed on"));
            }
            let (incumbent, answers) = (holders[slot], cell.answers(holders[slot]));
            let rule = match self.service(cell, incumbent) {
                Service::Trusted => FourReady,
                _ if answers => NoWeaker,
                _ => OneSlotAtATime,
            };
            let is_spare =
                holders.iter().all(|other| self.service(cell, *other) >= self.service(cell, incumbent));
            let has_reason = (!answers || self.drains()) && (is_spare || !self.keeps(rule))
                || !self.keeps(SilentOrDraining);
            let vote = |one: &mut Process| (one.votes, one.is_for_drain) = (one.votes | 1 << at, answers);
            let ailing = (answers && self.service(cell, incumbent) < Service::Trusted).then_some(incumbent);
            for voter in voters.clone().chain(ailing) {
                let is_free = cell.processes[voter].votes == 0 || !self.keeps(OneVote);
                if has_reason && is_free && voter != incumbent {
                    visit(cell.with(voter, vote), format_args!("{voter} votes for {at}"));
                }
                let counts_drains = voter == incumbent || !self.keeps(IncumbentCounts);
                let counts = |one: &&Process| has(one.votes, at) && (counts_drains || !one.is_for_drain);
                let votes = cell.processes.iter().filter(counts).count();
                if votes >= if self.keeps(ThreeVotes) { 3 } else { 1 } {
                    let mut next = *cell;
                    next.news[at - REPLICAS] = Some(voter as u8);
                    visit(next, format_args!("{voter} accepts {at}"));
                }
            }
        }
        let is_news_on_its_way = cell.news.iter().flatten().any(|by| cell.answers((*by).into()));
        for at in self.everyone().filter(|_| !is_news_on_its_way || !self.keeps(VoteOutlastsNews)) {
            visit(cell.with(at, Process::withdraw), format_args!("the vote of {at} lapses"));
        }
    }

    /// A lost store first disowns the slot's other stores, and copies in a second step.
    fn rejoin(&self, cell: &Cell, visit: Visit) {
        let (serving, holders) = (self.serving(cell), self.holders(cell.roster));
        let lost = holders.iter().filter(|at| cell.processes[**at].store >= Store::Copying).count();
        let is_replaced = cell.faults.rolled_back == 0 || !self.keeps(OperatorReplaces);
        let may_compare =
            holders.iter().all(|at| cell.runs(*at)) && (lost == 0 || (lost <= 2 && is_replaced));
        let has_update = |at: usize| cell.processes[at].has_update;
        let is_doubted =
            |at: &usize| cell.processes[*at].store != Store::Trusted && self.takes_part(cell, *at);
        for at in self.everyone().filter(is_doubted) {
            let slot = self.placement(at).0;
            let threes =
                sets(3).filter(|three| three.clone().all(|one| one != slot && serving[one].is_some()));
            let copies = threes.map(|three| three.filter_map(|one| serving[one]).any(has_update));
            for copy in copies.chain(may_compare.then(|| holders.into_iter().any(has_update))) {
                if cell.processes[at].store != Store::Lost {
                    let rejoined = |one: &mut Process| {
                        (one.store, one.has_update) = (Store::Trusted, copy || one.has_update)
                    };
                    visit(cell.with(at, rejoined), format_args!("{at} has rejoined"));
                    continue;
                }
                let mut next = cell.with(at, |one| one.store = Store::Copying);
                for other in self.everyone().filter(|other| *other != at && self.placement(*other).0 == slot)
                {
                    let is_whole = cell.processes[other].store <= Store::Doubted;
                    next.was_holder_disowned |= is_whole && self.holders(cell.announced)[slot] == other;
                    next.processes[other].store = Store::Lost;
                }
                visit(next, format_args!("{at} disowns the other stores of slot {slot}"));
            }
            if !self.keeps(OperatorAttests) {
                visit(cell.with(at, |one| one.store = Store::Doubted), format_args!("an agent attests {at}"));
            }
        }
    }

    /// Any two hosts may be paused or cut off. An honest placer heeds only those whose slots it can move.
    fn silence(&self, cell: &Cell, visit: Visit) {
        let (hosts, outages): (_, &[_]) = match self.is_hostile() {
            true => (REPLICAS, &[Outage::Long]),
            false => (self.placements().len(), &[Outage::Long, Outage::Short, Outage::OfZone]),
        };
        let successors = self.everyone().filter(|at| self.is_hostile() && has(cell.roster, *at));
        for at in (0..hosts).chain(successors) {
            let may_strike =
                cell.runs(at) && !has(cell.faults.silenced, at) && cell.faults.silenced.count_ones() < 2;
            for outage in outages.iter().filter(|_| may_strike) {
                let mut next = cell.with(at, |one| one.life = Life::Silent(*outage));
                next.faults.silenced |= 1 << at;
                next.faults.long_outages += u8::from(*outage == Outage::Long);
                visit(next, format_args!("{at} falls silent: {outage:?}"));
            }
            if may_strike && self.scene == MoveScene::Ailing {
                let mut next = cell.with(at, |one| one.life = Life::Hung);
                next.faults.silenced |= 1 << at;
                visit(next, format_args!("the disk of {at} hangs"));
            }
            if cell.processes[at].life == Life::Hung {
                let mut next = cell.with(at, |one| one.life = Life::Silent(Outage::Long));
                next.faults.long_outages += 1;
                visit(next, format_args!("{at} falls silent too"));
            }
            if let Life::Silent(_) | Life::Hung = cell.processes[at].life {
                visit(cell.with(at, |one| one.life = Life::Running), format_args!("{at} wakes"));
            }
        }
    }

    fn save_and_strike(&self, cell: &Cell, visit: Visit) {
        let serving = self.serving(cell);
        for three in sets(3).filter(|three| !cell.is_saved && three.clone().all(|one| serving[one].is_some()))
        {
            let mut next = Cell { is_saved: true, ..*cell };
            three.filter_map(|slot| serving[slot]).for_each(|at| next.processes[at].has_update = true);
            visit(next, format_args!("three replicas save the update"));
        }
        if cell.faults.blackouts == 0 {
            let mut next = Cell { roster: if self.keeps(Stored) { cell.roster } else { 0 }, ..*cell };
            next.faults.blackouts += 1;
            next.processes
                .iter_mut()
                .for_each(|one| (one.store, one.votes) = (one.store.max(Store::Doubted), 0));
            visit(next, format_args!("all machines lose power"));
        }
        let may_strike = cell.faults.emptied + cell.faults.rolled_back < 2;
        for at in self.holders(cell.roster).into_iter().filter(|_| may_strike) {
            let mut next = cell.with(at, |one| (one.has_update, one.votes) = (false, 0));
            let mut emptied = next.with(at, |one| one.store = Store::Lost);
            emptied.faults.emptied += 1;
            visit(emptied, format_args!("the disk of {at} is emptied"));
            next.faults.rolled_back += 1;
            let rolled_back = next.with(at, |one| one.store = one.store.max(Store::Doubted));
            visit(rolled_back, format_args!("the machine of {at} is restored from an image"));
        }
    }
}
