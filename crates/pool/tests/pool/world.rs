//! Hosts and cells that obey the placer as real ones do, and a judge of each decision.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorum::{Placement, ServerProcess, SlotReport, Tenancy};
use quorumwatch_pool::{
    Cell, CellMap, Freshness, Host, HostState, Layout, Map, Move, Name, Overview, Pin, Place, Reason, Report,
    Running, Snapshot, Wire, Work, placer::Placer, standbys,
};
use serde_json::json;

pub const REPAIR_AFTER: u64 = 30;
pub const KEEP_OLD_STORES: u64 = 100;
const REBUILD: u64 = 4;
const RESTART: u64 = 2;
/// After a successor's last progress.
const REFUSAL: u64 = 19;
/// How long work may stand while a need waits for it, and nothing changes.
const LONGEST_STALL: u64 = 35;
const ZONES: [&str; 5] = ["a", "a", "b", "b", "c"];

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn host(index: usize) -> Name {
    name(&format!("host{index}"))
}

pub fn host_table(index: usize) -> Host {
    let table = json!({
        "name": host(index),
        "zone": ZONES[index % 5],
        "address": format!("127.0.0.{}", index + 1),
        "max_replicas": 12,
        "durable_witness": "/mnt/witness",
    });
    serde_json::from_value(table).unwrap()
}

pub fn layout(hosts: usize) -> Layout {
    let file = json!({
        "version": 1,
        "repair_after_s": REPAIR_AFTER,
        "keep_old_stores_s": KEEP_OLD_STORES,
        "settings": {"network": "regtest", "sweep_address": "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"},
        "slot": ZONES.map(|zone| json!({"zone": zone, "chain": {"url": "http://127.0.0.1:18443"}})),
        "control": [{"address": "127.0.0.1"}],
        "host": Vec::from_iter((0..hosts).map(host_table)),
    });
    serde_json::from_value(file).unwrap()
}

/// The process that its peers have accepted.
#[derive(Clone)]
pub struct Replica {
    pub place: Place,
    pub ready_at: u64,
    /// Its store is lost until then.
    pub is_new: bool,
    pub freshness: Freshness,
    pub ailment: Option<Ailment>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Ailment {
    /// It is trusted and not ready, until it restarts with a larger budget.
    Full,
    /// It ends at every start.
    Failed,
    /// It answers and gives no vote, and its agent cannot ask it to drain.
    Hung,
    /// Its store is lost, and there is no room to rebuild it.
    Stuck,
}

/// In the order in which a cell can do without them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Lost,
    Idle,
    Trusted,
    Ready,
}

fn is_spare(levels: [Level; 5], slot: usize) -> bool {
    let others = Vec::from_iter((0..5).filter(|other| *other != slot).map(|other| levels[other]));
    others.iter().filter(|level| **level >= Level::Trusted).count() >= 3
        && others.iter().all(|level| *level >= levels[slot])
}

/// One that copies ahead of its votes.
struct Successor {
    of: Move,
    copied: u64,
    progress_at: u64,
}

pub struct World {
    /// In seconds, of which each has one turn of the placer.
    pub now: u64,
    pub layout: Layout,
    pub etcd: Snapshot,
    pub cells: BTreeMap<Name, [Replica; 5]>,
    pub down: BTreeSet<Name>,
    /// Their replicas run, and their agents do not.
    pub mute: BTreeSet<Name>,
    /// Their replicas run on, but none can start there, which leaves each successor behind.
    pub broken: BTreeMap<Name, BTreeMap<Name, Move>>,
    /// Their last check has passed, and no later one ends.
    pub slow_to_check: BTreeSet<Name>,
    /// They have no room for another store.
    pub cramped: BTreeSet<Name>,
    /// For how many seconds a live replica's successor copies.
    pub copy_takes: u64,
    /// By host and cell.
    successors: BTreeMap<(Name, Name), Successor>,
    /// By cell, what it last looked like, and since when its needs have had neither progress nor a stated wait.
    stalls: BTreeMap<Name, (Vec<(Place, Level)>, u64)>,
    pub has_control: bool,
    /// `pool upgrade` is running.
    pub is_upgrading: bool,
    /// Every move that was ordered.
    pub moves: Vec<Move>,
    placer: Placer,
    /// The cells in which a replica that is not ready may have to restart.
    have_ailed: BTreeSet<Name>,
    listens_since: u64,
    /// When some zone last had no host that spoke.
    zone_down_at: u64,
    /// When each host was last heard or last could not have been.
    excused_at: BTreeMap<Name, u64>,
    alive_at: BTreeMap<Name, u64>,
    last_unready: BTreeMap<Name, u64>,
}

impl World {
    pub fn new(hosts: usize, cells: u16) -> Self {
        let mut layout = layout(hosts);
        for number in 0..cells {
            let first = standbys::first_hosts(&layout, None).unwrap();
            layout.cells.push(Cell {
                name: name(&format!("cell{number}")),
                number,
                hosts: first.clone().into(),
                first,
            });
        }
        standbys::renew(&mut layout, None);
        let born = |host| Replica {
            place: Place { host, generation: 0 },
            ready_at: 0,
            is_new: false,
            freshness: Freshness::Current,
            ailment: None,
        };
        let cells =
            layout.cells.iter().map(|cell| (cell.name.clone(), cell.first.clone().map(born))).collect();
        let (etcd, down, mute, moves, placer, excused_at, alive_at, last_unready) = Default::default();
        let mut world = Self {
            now: 0,
            layout,
            etcd,
            cells,
            down,
            mute,
            broken: BTreeMap::new(),
            slow_to_check: BTreeSet::new(),
            cramped: BTreeSet::new(),
            copy_takes: 0,
            successors: BTreeMap::new(),
            stalls: BTreeMap::new(),
            has_control: true,
            is_upgrading: false,
            moves,
            placer,
            have_ailed: BTreeSet::new(),
            listens_since: 0,
            zone_down_at: 0,
            excused_at,
            alive_at,
            last_unready,
        };
        world.run(3);
        world
    }

    pub fn overview(&self) -> Overview {
        Overview::of(&self.layout, &self.etcd)
    }

    /// The agents and the placer are of a release with the next wire version, and no replica is.
    pub fn install_new_wire(&mut self) {
        self.cells.values_mut().flatten().for_each(|replica| replica.freshness = Freshness::OtherWire);
        let wire = Wire::Decided { version: wire::WIRE_VERSION - 1 };
        self.etcd.map.cells.values_mut().for_each(|cell| cell.wire = wire);
    }

    pub fn stop_upgrading(&mut self) {
        (self.is_upgrading, self.etcd.upgrades, self.etcd.upgrade_beat) = Default::default();
    }

    pub fn restart_placer(&mut self) {
        (self.placer, self.listens_since) = (Placer::default(), self.now);
    }

    pub fn renew(&mut self) {
        let running = self.overview();
        standbys::renew(&mut self.layout, Some(&running));
    }

    pub fn add_host(&mut self) {
        self.layout.hosts.push(host_table(self.layout.hosts.len()));
        self.renew();
    }

    pub fn load(&self, host: &Name) -> usize {
        self.cells.values().flatten().filter(|replica| replica.place.host == *host).count()
    }

    pub fn replica(&mut self, cell: &str, slot: usize) -> &mut Replica {
        &mut self.cells.get_mut(&name(cell)).unwrap()[slot]
    }

    pub fn ready(&self, cell: &Name) -> Vec<u8> {
        let is_ready = |replica: &Replica| {
            replica.ailment.is_none()
                && replica.ready_at <= self.now
                && !self.down.contains(&replica.place.host)
        };
        (0..).zip(&self.cells[cell]).filter(|(_, replica)| is_ready(replica)).map(|(slot, _)| slot).collect()
    }

    pub fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += 1;
            self.report();
            if self.is_upgrading {
                (self.etcd.upgrades, self.etcd.upgrade_beat) =
                    (self.overview().next_upgrades(), Some(self.now));
            }
            if self.has_control {
                let map = self.placer.decide(Duration::from_secs(self.now), &self.layout, &self.etcd);
                self.judge(&map);
                // Agents act on the last map, so each order stands for a turn before it is obeyed.
                let last = std::mem::replace(&mut self.etcd.map, map);
                self.obey(&last);
            } else {
                self.listens_since = self.now;
            }
        }
    }

    /// What it would be if its host were up.
    fn own_level(&self, replica: &Replica) -> Level {
        match replica.ailment {
            Some(Ailment::Stuck) => Level::Lost,
            Some(Ailment::Failed) => Level::Idle,
            _ if replica.ready_at > self.now && replica.is_new => Level::Lost,
            Some(Ailment::Hung) => Level::Idle,
            _ if replica.ready_at > self.now => Level::Idle,
            Some(Ailment::Full) => Level::Trusted,
            None => Level::Ready,
        }
    }

    fn levels(&self, cell: &Name) -> [Level; 5] {
        let level =
            |at: &Replica| if self.down.contains(&at.place.host) { Level::Idle } else { self.own_level(at) };
        self.cells[cell].each_ref().map(level)
    }

    fn speaks(&self, host: &Name) -> bool {
        !self.down.contains(host) && !self.mute.contains(host)
    }

    fn report(&mut self) {
        for host in &self.layout.hosts {
            if !self.down.contains(&host.name) {
                self.alive_at.insert(host.name.clone(), self.now);
            }
            if self.speaks(&host.name) || !self.has_control {
                self.excused_at.insert(host.name.clone(), self.now);
            }
            if self.speaks(&host.name) && self.has_control {
                let own = || self.layout.cells.iter().filter(|cell| cell.hosts.contains(&host.name));
                let report = Report {
                    beat: self.now as u32,
                    wire_version: wire::WIRE_VERSION,
                    bundles: own().map(|cell| cell.name.clone()).collect(),
                    replicas: own()
                        .filter_map(|cell| Some((cell.name.clone(), self.running(cell, host)?)))
                        .collect(),
                    old_stores: 0,
                };
                self.etcd.reports.insert(host.name.clone(), report);
            }
        }
        let is_down =
            |zone: &Name| self.layout.hosts.iter().all(|at| at.zone != *zone || !self.speaks(&at.name));
        if self.layout.zones().into_iter().any(is_down) {
            self.zone_down_at = self.now;
        }
        let ailing = self.cells.iter().filter(|(_, replicas)| replicas.iter().any(|at| at.ailment.is_some()));
        self.have_ailed.extend(ailing.map(|(cell, _)| cell.clone()));
        self.etcd.placer = Some(name("control0"));
        let unready = Vec::from_iter(self.cells.keys().filter(|cell| self.ready(cell).len() < 5).cloned());
        self.last_unready.extend(unready.into_iter().map(|cell| (cell, self.now)));
    }

    fn running(&self, cell: &Cell, host: &Host) -> Option<Running> {
        let replicas = &self.cells[&cell.name];
        let mute = |slot, generation, freshness| Running {
            slot,
            generation,
            pid: None,
            freshness,
            fault: (self.broken.contains_key(&host.name) && freshness != Freshness::Current)
                .then(|| "--check fails".to_owned()),
            passed_round: (self.etcd.map.cells.get(&cell.name))
                .and_then(|mapped| mapped.wire.round())
                .filter(|_| {
                    !self.broken.contains_key(&host.name) && !self.slow_to_check.contains(&host.name)
                }),
            siblings: self.cells.len(),
            says: None,
        };
        if let Some(tried) = self.broken.get(&host.name).and_then(|successors| successors.get(&cell.name)) {
            return Some(mute(tried.slot, tried.to.generation, Freshness::Current));
        }
        let successor = self.successors.get(&(host.name.clone(), cell.name.clone()));
        let holds = replicas.iter().position(|replica| replica.place.host == host.name);
        let slot = holds.or(successor.map(|successor| successor.of.slot))?;
        let placements = std::array::from_fn(|slot| match &replicas[slot].place {
            Place { generation: 0, .. } => Placement::default(),
            Place { host, generation } => {
                let address = self.layout.host(host).unwrap().address_of(cell, slot).to_string();
                Placement { generation: *generation, address }
            }
        });
        let Replica { place: Place { generation, .. }, freshness, ailment, .. } = replicas[slot];
        let says = SlotReport {
            replica: slot as u8,
            generation,
            tenancy: Tenancy::Holding,
            is_trusted: replicas[slot].ready_at <= self.now && ailment != Some(Ailment::Stuck),
            is_draining: false,
            ready: self.ready(&cell.name),
            placements,
            channels_trusted: 0,
            channels: 0,
            is_full: matches!(ailment, Some(Ailment::Full | Ailment::Stuck)),
            start_obstacle: None,
            is_hung: ailment == Some(Ailment::Hung),
            is_lost: self.own_level(&replicas[slot]) == Level::Lost,
            copied: 0,
            process: Some(ServerProcess {
                pid: 0,
                wire_version: wire::WIRE_VERSION - u8::from(freshness == Freshness::OtherWire),
            }),
        };
        if let Some(Successor { of, copied, .. }) = successor.filter(|_| holds.is_none()) {
            let (generation, is_full) = (of.to.generation, self.cramped.contains(&host.name));
            let (tenancy, ready, copied) = (Tenancy::Waiting, Vec::new(), *copied);
            let says = SlotReport { generation, tenancy, is_trusted: false, ready, is_full, copied, ..says };
            return Some(Running { says: Some(says), ..mute(slot, generation, Freshness::Current) });
        }
        Some(Running {
            says: (ailment != Some(Ailment::Failed)).then_some(says),
            ..mute(slot, generation, freshness)
        })
    }

    fn obey(&mut self, last: &Map) {
        self.successors.retain(|_, successor| self.now < successor.progress_at + REFUSAL);
        for (cell, mapped) in &self.etcd.map.cells {
            let levels = self.levels(cell);
            let replicas = self.cells.get_mut(cell).unwrap();
            if mapped.wire.is_decided() && last.cells.get(cell).is_some_and(|last| last.wire.is_decided()) {
                let is_reached = |host: &Name| !self.down.contains(host) && !self.mute.contains(host);
                for replica in replicas.iter_mut() {
                    if replica.freshness == Freshness::OtherWire && is_reached(&replica.place.host) {
                        (replica.ready_at, replica.freshness) = (self.now + RESTART, Freshness::Current);
                    }
                }
            }
            let is_on_new_wire =
                replicas.iter().filter(|at| at.freshness != Freshness::OtherWire).count() >= 3;
            // A wrong map stands until a placer has heard the hosts.
            let is_possible = |Move { slot, to, .. }: &Move| {
                is_on_new_wire
                    && replicas.get(*slot).is_some_and(|at| at.place.generation + 1 == to.generation)
                    && replicas.iter().all(|at| at.place.host != to.host)
                    && self.layout.cell(cell).unwrap().hosts.contains(&to.host)
                    && self.layout.host(&to.host).unwrap().zone == self.layout.slots[*slot].zone
            };
            match mapped
                .work
                .as_ref()
                .filter(|_| last.cells.get(cell).is_some_and(|last| last.work == mapped.work))
            {
                Some(Work::Move(moving @ Move { slot, to, reason, .. })) if is_possible(moving) => {
                    if let Some(successors) = self.broken.get_mut(&to.host) {
                        successors.entry(cell.clone()).or_insert(moving.clone());
                        continue;
                    }
                    let (key, is_cramped) =
                        ((to.host.clone(), cell.clone()), self.cramped.contains(&to.host));
                    let is_taken = self.successors.get(&key).is_some_and(|other| other.of.slot != *slot);
                    if is_taken || self.down.contains(&to.host) || self.mute.contains(&to.host) {
                        continue;
                    }
                    let Replica { place: Place { host: from, .. }, ailment, .. } = &replicas[*slot];
                    let is_asked = *reason != Reason::Repair && !self.mute.contains(from);
                    let gives_way = match is_asked || *ailment == Some(Ailment::Hung) {
                        _ if self.down.contains(from) || *ailment == Some(Ailment::Failed) => {
                            *reason != Reason::Spread
                        }
                        true if self.copy_takes > 0 || is_cramped => {
                            let new = Successor { of: moving.clone(), copied: 0, progress_at: self.now };
                            let successor = self.successors.entry(key.clone()).or_insert(new);
                            if successor.copied < self.copy_takes && !is_cramped {
                                (successor.copied, successor.progress_at) = (successor.copied + 1, self.now);
                            }
                            successor.copied >= self.copy_takes && !is_cramped
                        }
                        drains => drains,
                    };
                    if gives_way && is_spare(levels, *slot) {
                        self.successors.remove(&key);
                        replicas[*slot] = Replica {
                            place: to.clone(),
                            ready_at: self.now + REBUILD,
                            is_new: true,
                            freshness: Freshness::Current,
                            ailment: is_cramped.then_some(Ailment::Stuck),
                        };
                    }
                }
                Some(Work::Restart { slot })
                    if replicas.get(*slot).is_some_and(|at| at.freshness != Freshness::Current)
                        && !self.broken.contains_key(&replicas[*slot].place.host)
                        && !self.down.contains(&replicas[*slot].place.host)
                        && is_spare(levels.map(|level| level.max(Level::Idle)), *slot) =>
                {
                    let replica = &mut replicas[*slot];
                    replica.is_new = levels[*slot] == Level::Lost;
                    (replica.ready_at, replica.freshness, replica.ailment) =
                        (self.now + RESTART, Freshness::Current, None);
                }
                _ => {}
            }
        }
    }

    /// By what is true, and not by what the placer has been told.
    fn judge(&mut self, map: &Map) {
        for (cell, mapped) in &map.cells {
            let whole_for = self.now - self.last_unready.get(cell).unwrap_or(&0);
            assert!(
                !mapped.drops_old_stores || whole_for >= KEEP_OLD_STORES,
                "{cell} drops old stores early"
            );
            self.judge_needs(cell, mapped);
            let before = self.etcd.map.cells.get(cell);
            if mapped.wire.is_decided() && before.is_none_or(|before| !before.wire.is_decided()) {
                self.judge_wire(cell);
            }
            if let Some(work) = &mapped.work
                && before.is_none_or(|before| before.work != mapped.work)
            {
                self.judge_work(cell, work, before.and_then(|before| before.moving()));
                self.moves.extend(mapped.moving().cloned());
            }
        }
        for host in &self.layout.hosts {
            assert!(self.load(&host.name) <= host.max_replicas.get().into(), "{} is overfull", host.name);
        }
    }

    fn judge_wire(&self, cell: &Name) {
        let old = Vec::from_iter(self.cells[cell].iter().filter(|at| at.freshness == Freshness::OtherWire));
        if old.len() >= 3 {
            assert!(self.is_upgrading && !self.etcd.orders.paused, "{cell} changes its wire version unasked");
            let would_start =
                |at: &&Replica| at.ailment.is_some() || !self.broken.contains_key(&at.place.host);
            assert!(old.iter().all(would_start), "a replica of {cell} would not start");
        }
    }

    /// Each need has work that progresses, or a stated wait.
    fn judge_needs(&mut self, cell: &Name, mapped: &CellMap) {
        let (levels, orders) = (self.levels(cell), &self.etcd.orders);
        let has_listened = self.now > self.listens_since + self.layout.silent_after().as_secs() + 1;
        let has_need = |slot: usize| {
            let host = &mapped.slots[slot].host;
            let excused_at = self.listens_since.max(self.zone_down_at).max(self.excused_at[host]);
            let is_dead = self.now > excused_at + REPAIR_AFTER + 2 && levels[slot] < Level::Ready;
            let is_elsewhere = |pin: &Pin| {
                (&pin.cell, pin.slot) == (cell, slot)
                    && pin.host != *host
                    && self.speaks(&pin.host)
                    && !orders.draining.contains(&pin.host)
                    && self.etcd.map.hosts.get(&pin.host) == Some(&HostState::Up)
            };
            is_dead || orders.draining.contains(host) || orders.pins.iter().any(is_elsewhere)
        };
        let is_unexplained = has_listened && (0..5).any(has_need) && mapped.waits.is_none();
        assert!(
            !is_unexplained || mapped.work.is_some(),
            "{cell} must move, with no work and no stated wait"
        );

        let looks = Vec::from_iter(self.cells[cell].iter().map(|replica| replica.place.clone()).zip(levels));
        let is_copying = |((_, of), one): (&(Name, Name), &Successor)| {
            of == cell && one.progress_at + 1 >= self.now && one.copied > 0
        };
        let is_stalled = is_unexplained && !self.successors.iter().any(is_copying);
        let (last, since) = self.stalls.entry(cell.clone()).or_default();
        if !is_stalled
            || *last != looks
            || self.etcd.map.cells.get(cell).is_none_or(|last| last.work != mapped.work)
        {
            (*last, *since) = (looks, self.now);
        }
        assert!(self.now <= *since + LONGEST_STALL, "{cell} is held up by {:?}", mapped.work);
    }

    fn judge_work(&self, cell: &Name, work: &Work, last: Option<&Move>) {
        let (orders, replicas) = (&self.etcd.orders, &self.cells[cell]);
        let silence = |host: &Name| self.now - self.excused_at.get(host).unwrap_or(&0);
        let seems_up = |host: &Name| silence(host) <= self.layout.silent_after().as_secs();
        // No placer can know of a death at once, so the cell checks again.
        let ready = Vec::from_iter((0..5).filter(|slot| {
            let Replica { place: Place { host, .. }, ready_at, .. } = &replicas[*slot];
            *ready_at <= self.now && self.now - self.alive_at[host] <= self.layout.silent_after().as_secs()
        }));
        let truth = self.levels(cell);
        // Of a host that says nothing, the placer can know only whether its replica is ready.
        let seems_spare = |slot: usize, least: Level| {
            let level = |one: usize| match &replicas[one].place.host {
                host if self.speaks(host) => truth[one],
                host if one != slot && seems_up(host) => Level::Ready,
                _ if one != slot || truth[one] == Level::Ready => truth[one].max(Level::Idle),
                host if seems_up(host) && replicas[one].is_new => Level::Lost,
                _ => self.own_level(&replicas[one]).min(Level::Idle),
            };
            is_spare(std::array::from_fn(|one| level(one).max(least)), slot)
        };
        assert!(!orders.paused, "{work:?} while paused");
        for zone in self.layout.zones() {
            let is_up = self.layout.hosts.iter().any(|host| host.zone == *zone && seems_up(&host.name));
            assert!(is_up, "{work:?} while zone {zone} is down");
        }
        let Move { slot, from, to, reason } = match work {
            Work::Move(moving) => moving,
            Work::Restart { slot } => {
                let is_ailing = self.have_ailed.contains(cell);
                assert!(
                    ready.len() == 5 || is_ailing,
                    "{work:?} beside a replica that is not ready: {truth:?}"
                );
                return assert!(seems_spare(*slot, Level::Idle), "{work:?} weakens {truth:?}");
            }
        };
        assert_eq!(
            (from, to.generation),
            (&replicas[*slot].place.host, replicas[*slot].place.generation + 1)
        );
        assert_eq!(self.layout.host(&to.host).unwrap().zone, self.layout.slots[*slot].zone);
        assert!(self.layout.cell(cell).unwrap().hosts.contains(&to.host), "{work:?} to a host with no seed");
        assert!(replicas.iter().all(|replica| replica.place.host != to.host), "{work:?} doubles up");
        assert!(seems_up(&to.host) && !orders.draining.contains(&to.host), "{work:?} to a closed host");
        assert!(seems_spare(*slot, Level::Lost), "{work:?} weakens {truth:?}");
        match reason {
            Reason::Repair => {
                let is_unfit = self.down.contains(from) || replicas[*slot].ailment.is_some();
                assert!(is_unfit && silence(from) + 1 >= REPAIR_AFTER, "{work:?} is early");
            }
            Reason::Spread => {
                let is_known = truth
                    .iter()
                    .zip(replicas)
                    .any(|(level, at)| *level == Level::Ready && self.speaks(&at.place.host));
                assert!(
                    truth[*slot] == Level::Ready || !is_known,
                    "{work:?} moves a replica that its peers miss"
                );
            }
            Reason::Drain | Reason::Order => {}
        }
        if let Some(last) = last.filter(|last| replicas.get(last.slot).is_some_and(|at| at.place == last.to))
        {
            let is_recalled = !self.speaks(&last.to.host)
                || orders.draining.contains(&last.to.host)
                || replicas[last.slot].ailment.is_some()
                || orders.pins.iter().any(|pin| pin.cell == *cell);
            assert!(is_recalled || ready.contains(&last.slot), "{work:?} before {last:?} has ended");
        }
    }
}
