//! Who could reach whom at each moment.
//!
//! Two kinds of question are asked. "Could a majority have done this?" is answered generously, with
//! relays and answers gathered over time. "Did a majority have to do this?" needs three replicas that
//! are all directly connected at once. So neither can blame a correct cluster.

use std::collections::BTreeMap;

use crate::report::StallCause;
use crate::{Event, Op, Party, REPLICAS};

/// A fault's time and its effect are measured by different threads.
pub const SLACK_MS: f64 = 20.0;
/// How long a process that runs may take to act on a decision already made, as when it has ten
/// thousand commitments to sign and send.
pub const IN_FLIGHT_MS: f64 = 5000.0;
/// A replica must have rejoined or caught up once it has been able to for this long without a break.
const RECOVERY_MS: f64 = 2000.0;
/// A lost store with no trusted majority beside it also waits for the player to give `replace`.
const OPERATOR_MS: f64 = 3000.0;
/// After a blackout of all five, a close that nobody ordered waits this long for a proof that the stores are old.
const PROOF_WAIT_MS: f64 = 60_000.0;
/// The cluster file's `exclude_after_s`, unless the run says otherwise.
const EXCLUDE_AFTER_S: f64 = 600.0;
/// An exclusion may come this early, since an absent replica's last answer is a little older than its fault.
const EXCLUSION_EARLY_MS: f64 = 500.0;
/// This long after it is due an exclusion must hold, so that two of those that made it are enough for a rejoin.
const EXCLUSION_LATE_MS: f64 = 4500.0;

/// A bit for each replica, and one for the client.
type Set = u8;
const CLIENT: usize = REPLICAS;
const ALL_REPLICAS: Set = (1 << REPLICAS) - 1;
const EVERYONE: Set = (1 << (REPLICAS + 1)) - 1;
const MAJORITY: u32 = 3;

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..=CLIENT).filter(move |party| set & (1 << party) != 0)
}

fn index(party: Party) -> usize {
    match party {
        Party::Replica(replica) => replica.into(),
        Party::Client => CLIENT,
        Party::Control => unreachable!("a cell's timeline leaves the placement service out"),
    }
}

/// The conditions from one fault or recovery until the next.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub since: f64,
    exclude_after_ms: f64,
    stopped: Set,
    paused: Set,
    off_chain: Set,
    /// Replicas that must rejoin, and may not have yet.
    doubted: Set,
    /// Those of them that lost the proof that their disk is current. The rest may have been excluded.
    unproven: Set,
    /// Those of them whose disk was wiped or rolled back.
    lost: Set,
    /// Replicas that were away from the majority, and may not have caught up yet.
    behind: Set,
    /// When each last held all that was saved. It is infinite for one that does now.
    current_until: [f64; REPLICAS],
    recovers_at: [f64; REPLICAS],
    sends_to: [Set; REPLICAS + 1],
    absences: [Absence; REPLICAS],
}

#[derive(Clone, Copy)]
struct Absence {
    /// Since when some connected three have lacked this replica.
    missed_since: f64,
    /// Since when nobody has heard it, and `witnesses` have been a trusted majority.
    gone_since: f64,
    witnesses: Set,
    /// Those that must be excluding it.
    excluders: Set,
}

impl Absence {
    const NONE: Self =
        Self { missed_since: f64::INFINITY, gone_since: f64::INFINITY, witnesses: 0, excluders: 0 };
}

impl Conditions {
    const CALM: Self = Self {
        since: f64::NEG_INFINITY,
        exclude_after_ms: EXCLUDE_AFTER_S * 1000.0,
        stopped: 0,
        paused: 0,
        off_chain: 0,
        doubted: 0,
        unproven: 0,
        lost: 0,
        behind: 0,
        current_until: [f64::INFINITY; REPLICAS],
        recovers_at: [f64::INFINITY; REPLICAS],
        sends_to: [EVERYONE; REPLICAS + 1],
        absences: [Absence::NONE; REPLICAS],
    };

    fn after(mut self, fault: &Event) -> Self {
        self.exclude_until(fault.t);
        self.since = fault.t;
        let hit: Set = fault.op.replica().map_or(0, |replica| 1 << replica);
        match &fault.op {
            Op::Kill { .. } | Op::PowerOff { .. } => {
                self.stopped |= hit;
                self.paused &= !hit;
            }
            Op::Start { .. } => self.stopped &= !hit,
            Op::Pause { .. } => self.paused |= hit & !self.stopped,
            Op::Resume { .. } => self.paused &= !hit,
            Op::ChainOff { .. } => self.off_chain |= hit,
            Op::ChainOn { .. } => self.off_chain &= !hit,
            Op::Heal => self.sends_to = Self::CALM.sends_to,
            Op::Partition { sides, one_way } => self.partition(sides, *one_way),
            _ => {}
        }
        if matches!(fault.op, Op::Restore { .. } | Op::Wipe { .. }) {
            self.lost |= hit;
        }
        if matches!(fault.op, Op::PowerOff { .. } | Op::Restore { .. } | Op::Wipe { .. }) {
            self.doubted |= hit;
            self.unproven |= hit;
        }
        // Nobody falls behind while nothing can be saved.
        let can_save = (self.reach(CLIENT) & self.running() & ALL_REPLICAS).count_ones() >= MAJORITY;
        for replica in members(if can_save { ALL_REPLICAS } else { 0 }) {
            let is_out = (self.direct_peers(replica) & ALL_REPLICAS).count_ones() < MAJORITY;
            self.behind |= Set::from(is_out || self.running() & (1 << replica) == 0) << replica;
        }
        for replica in members(self.behind) {
            self.current_until[replica] = self.current_until[replica].min(fault.t);
        }
        self.time_recoveries()
    }

    /// Notes the exclusions that these conditions have brought by `t`.
    fn exclude_until(&mut self, t: f64) {
        let due_since = t - self.exclude_after_ms;
        for (replica, absence) in self.absences.iter_mut().enumerate() {
            self.doubted |= Set::from(due_since >= absence.missed_since - EXCLUSION_EARLY_MS) << replica;
            if due_since >= absence.gone_since + EXCLUSION_LATE_MS {
                absence.excluders |= absence.witnesses;
            }
        }
    }

    /// Starts the clock for each replica that has gone, and stops it for each that may be heard.
    fn time_absences(&mut self) {
        for replica in 0..REPLICAS {
            let (me, before) = (1 << replica, self.absences[replica]);
            let peers = if self.running() & me == 0 { 0 } else { self.direct_peers(replica) };
            let mut absence = Absence::NONE;
            if self.trios().any(|three| three & peers == 0) {
                absence.missed_since = before.missed_since.min(self.since);
            }
            let heard_by = if self.running() & me == 0 { 0 } else { self.reach(replica) };
            if (heard_by & self.running() & ALL_REPLICAS).count_ones() < MAJORITY {
                let trusted = self.trios().filter(|three| three & (self.doubted | heard_by) == 0);
                let witnesses = trusted.fold(0, |all, three| all | three);
                let stayed = witnesses & before.witnesses;
                (absence.gone_since, absence.witnesses) = match stayed.count_ones() >= MAJORITY {
                    true => (before.gone_since, stayed),
                    false => (self.since, witnesses),
                };
                absence.excluders = before.excluders & !self.doubted;
            }
            self.absences[replica] = absence;
        }
    }

    /// Starts the clock for each replica that has become able to rejoin or catch up, and stops the others'.
    fn time_recoveries(mut self) -> Self {
        self.time_absences();
        for replica in members((self.doubted | self.behind) & ALL_REPLICAS) {
            let (me, peers) = (1 << replica, self.direct_peers(replica) & ALL_REPLICAS);
            let sound = if self.doubted & me == 0 { !self.lost } else { !self.doubted };
            let has_two_excluders = self.lost & me == 0
                && self
                    .absences
                    .iter()
                    .any(|absence| (absence.excluders & peers).count_ones() >= MAJORITY - 1);
            let takes = if peers & me == 0 {
                None
            } else if (peers & sound).count_ones() >= MAJORITY || has_two_excluders {
                Some(RECOVERY_MS)
            } else {
                // Three lost disks may have been all that held an update, so no rule can go on without one of them.
                let can_compare_all = peers == ALL_REPLICAS && self.lost.count_ones() < MAJORITY;
                can_compare_all.then_some(RECOVERY_MS + if self.lost == 0 { 0.0 } else { OPERATOR_MS })
            };
            let due = &mut self.recovers_at[replica];
            *due = takes.map_or(f64::INFINITY, |takes| due.min(self.since + takes));
        }
        self
    }

    /// The conditions once the next replica has recovered, if one does before `t`.
    fn recovered_before(mut self, t: f64) -> Option<Self> {
        let replica = (0..REPLICAS).min_by(|a, b| self.recovers_at[*a].total_cmp(&self.recovers_at[*b]))?;
        self.since = std::mem::replace(&mut self.recovers_at[replica], f64::INFINITY);
        for set in [&mut self.doubted, &mut self.unproven, &mut self.lost, &mut self.behind] {
            *set &= !(1 << replica);
        }
        self.current_until[replica] = f64::INFINITY;
        (self.since < t).then(|| self.time_recoveries())
    }

    fn partition(&mut self, sides: &[Vec<Party>], one_way: bool) {
        self.sends_to = Self::CALM.sends_to;
        for (at, side) in sides.iter().enumerate() {
            for earlier in side.iter().copied().map(index) {
                for later in sides[at + 1..].iter().flatten().copied().map(index) {
                    self.sends_to[earlier] &= !(1 << later);
                    if !one_way {
                        self.sends_to[later] &= !(1 << earlier);
                    }
                }
            }
        }
    }

    fn running(&self) -> Set {
        EVERYONE & !self.stopped & !self.paused
    }

    /// Those running that `party` can talk with both ways, itself included.
    fn direct_peers(&self, party: usize) -> Set {
        members(self.sends_to[party] & self.running())
            .filter(|peer| self.sends_to[*peer] & (1 << party) != 0)
            .fold(0, |set, peer| set | (1 << peer))
    }

    /// Those to whom a message from `party` can get, even through others.
    fn reach(&self, party: usize) -> Set {
        let relays = self.running() & ALL_REPLICAS;
        let spread = |set: Set, _| members(set & relays).fold(set, |set, relay| set | self.sends_to[relay]);
        (0..REPLICAS).fold(self.sends_to[party], spread)
    }

    /// Each three that are all connected to each other.
    fn trios(&self) -> impl Iterator<Item = Set> {
        (0..=ALL_REPLICAS)
            .filter(|three| three.count_ones() == MAJORITY)
            .filter(|three| members(*three).all(|replica| three & !self.direct_peers(replica) == 0))
    }

    fn has_majority_among(&self, among: Set) -> bool {
        self.trios().any(|three| three & !among == 0)
    }

    /// The trios of which one reaches the chain.
    fn majorities(&self) -> impl Iterator<Item = Set> {
        self.trios().filter(|three| three & !self.off_chain != 0)
    }

    /// Any three, trusted or not. Blocks count against penalties and closes while this holds.
    pub fn has_majority(&self) -> bool {
        self.majorities().next().is_some()
    }

    pub fn client_has_majority(&self) -> bool {
        self.has_majority_among(self.direct_peers(CLIENT))
    }

    /// Whether some majority is sure to hold what was saved by `saved_at`. It may not if one of the three has lost
    /// its disk, and the others have been away ever since.
    pub fn majority_holds(&self, saved_at: f64) -> bool {
        let has_copied = |replica: usize| self.current_until[replica] >= saved_at + RECOVERY_MS;
        self.majorities().any(|three| three & self.lost == 0 || members(three & !self.lost).any(has_copied))
    }

    /// Unlike a penalty, a freeze waits for replicas that can prove their disks current.
    pub fn must_close(&self) -> bool {
        self.majorities().any(|three| three & self.doubted == 0)
    }

    /// Whether the other replicas hold a trusted majority, from which this one can be made again.
    pub fn can_rebuild(&self, replica: u8) -> bool {
        self.has_majority_among(!self.doubted & !(1 << replica))
    }

    pub fn must_take_requests(&self) -> bool {
        self.majorities().any(|three| three & !self.serving() == 0)
    }

    /// Those that the client reaches, and that need no rejoin.
    fn serving(&self) -> Set {
        !self.doubted & self.direct_peers(CLIENT)
    }

    /// Why the client's majority may be unable to save.
    pub fn stall_cause(&self) -> StallCause {
        let reached = self.direct_peers(CLIENT);
        if self.has_majority_among(self.serving()) {
            StallCause::Unexplained
        } else if self.has_majority_among(reached & !self.unproven) {
            StallCause::Exclusion
        } else if reached & self.lost == 0 {
            StallCause::Reboot
        } else {
            StallCause::LostDisk
        }
    }

    /// Whether some running replica, or the client, is left without a majority.
    fn has_minority(&self) -> bool {
        members(self.running()).any(|party| (self.direct_peers(party) & ALL_REPLICAS).count_ones() < MAJORITY)
    }
}

pub struct Timeline {
    /// In order of time, and never empty.
    phases: Vec<Conditions>,
    /// When a node restarted, or all did, in order of time.
    restarts: Vec<(f64, Option<u32>)>,
}

impl Timeline {
    pub fn new(faults: &[Event], exclude_after_s: Option<f64>) -> Result<Self, String> {
        let mut faults: Vec<&Event> = faults.iter().collect();
        faults.sort_by(|a, b| a.t.total_cmp(&b.t));
        let exclude_after_ms = exclude_after_s.unwrap_or(EXCLUDE_AFTER_S) * 1000.0;
        let mut timeline =
            Self { phases: vec![Conditions { exclude_after_ms, ..Conditions::CALM }], restarts: Vec::new() };
        for fault in faults {
            let parties =
                if let Op::Partition { sides, .. } = &fault.op { sides.concat() } else { Vec::new() };
            let mut parties = parties.into_iter().chain(fault.op.replica().map(Party::Replica));
            if fault.op.needs_pool()
                || parties.any(|party| party != Party::Client && index(party) >= REPLICAS)
            {
                return Err(format!("`{}` at {} ms is no fault of five replicas", fault.op, fault.t));
            }
            if let Op::RestartClient { node } = fault.op {
                timeline.restarts.push((fault.t, node));
                continue;
            }
            let before = timeline.recover_until(fault.t);
            timeline.phases.push(before.after(fault));
        }
        timeline.recover_until(f64::INFINITY);
        Ok(timeline)
    }

    /// Adds the recoveries that end before `t`, and returns the conditions then.
    fn recover_until(&mut self, t: f64) -> Conditions {
        let mut now = self.phases[self.phases.len() - 1];
        while let Some(next) = now.recovered_before(t) {
            self.phases.push(next);
            now = next;
        }
        now
    }

    /// The conditions between `from` and `to`, each with its start and end.
    fn between(&self, from: f64, to: f64) -> impl Iterator<Item = (&Conditions, f64, f64)> {
        let phases = &self.until(to)[self.until(from.min(to)).len() - 1..];
        let ends = phases.iter().skip(1).map(|phase| phase.since).chain([to]);
        phases.iter().zip(ends).map(move |(phase, end)| (phase, phase.since.max(from).min(end), end))
    }

    /// For how much of the time between `from` and `to` this held.
    pub fn ms_while(&self, holds: impl Fn(&Conditions) -> bool, from: f64, to: f64) -> f64 {
        self.spells(holds, from, to).iter().map(|(start, end)| end - start).sum()
    }

    /// The unbroken stretches between `from` and `to` in which this held.
    pub fn spells(&self, holds: impl Fn(&Conditions) -> bool, from: f64, to: f64) -> Vec<(f64, f64)> {
        let mut spells: Vec<(f64, f64)> = Vec::new();
        for (_, start, end) in self.between(from, to).filter(|(phase, ..)| holds(phase)) {
            match spells.last_mut() {
                Some(last) if last.1 == start => last.1 = end,
                _ => spells.push((start, end)),
            }
        }
        spells
    }

    /// The longest that one writer of this node had the same three serving replicas, between `from` and `to`.
    pub fn longest_duty_to_save(&self, node: u32, from: f64, to: f64) -> f64 {
        let restarts = self.restarts_of(node).filter(|t| (from..to).contains(t));
        let edges: Vec<f64> = [from].into_iter().chain(restarts).chain([to]).collect();
        edges.windows(2).map(|life| self.longest_trio(life[0], life[1])).fold(0.0, f64::max)
    }

    pub fn restarts_of(&self, node: u32) -> impl Iterator<Item = f64> {
        self.restarts
            .iter()
            .filter(move |(_, whose)| whose.is_none_or(|whose| whose == node))
            .map(|(t, _)| *t)
    }

    fn longest_trio(&self, from: f64, to: f64) -> f64 {
        let (mut since, mut longest) = (BTreeMap::<Set, f64>::new(), 0.0);
        for (phase, start, end) in self.between(from, to) {
            let trios = phase.trios().filter(|three| three & !phase.serving() == 0);
            since = trios.map(|three| (three, *since.get(&three).unwrap_or(&start))).collect();
            longest = since.values().map(|since| end - since).fold(longest, f64::max);
        }
        longest
    }

    fn until(&self, t: f64) -> &[Conditions] {
        &self.phases[..self.phases.partition_point(|phase| phase.since <= t)]
    }

    pub fn at(&self, t: f64) -> &Conditions {
        &self.phases[self.until(t).len() - 1]
    }

    /// Whether a close that nobody ordered may still have been waiting for a proof at `t`.
    pub fn awaits_proof(&self, t: f64) -> bool {
        let blackout = self.until(t).iter().rfind(|phase| phase.stopped & phase.unproven == ALL_REPLICAS);
        let can_weigh = |phase: &Conditions| phase.has_majority_among(!phase.doubted);
        blackout.is_some_and(|blackout| self.ms_while(can_weigh, blackout.since, t) < PROOF_WAIT_MS)
    }

    /// How many times someone came to be left in a minority.
    pub fn minority_spells(&self) -> u64 {
        self.phases.windows(2).filter(|pair| !pair[0].has_minority() && pair[1].has_minority()).count() as u64
    }

    /// Whether the client could have asked three replicas after `from` and heard from them by `to`.
    pub fn could_save(&self, from: f64, to: f64) -> bool {
        self.could_gather(CLIENT, from, to, f64::INFINITY)
    }

    /// Whether a replica could have made a majority round after `cause` and still be acting on it at `t`.
    pub fn could_broadcast(&self, replica: u8, cause: f64, t: f64) -> bool {
        self.could_gather(replica.into(), cause, t, IN_FLIGHT_MS)
    }

    /// Looks back from `to` as far as `from`, but over no more than `patience` of time in which `party`
    /// was able to act.
    fn could_gather(&self, party: usize, from: f64, to: f64, mut patience: f64) -> bool {
        let (mut asked, mut answered): (Set, Set) = (0, 0);
        let mut end = to + SLACK_MS;
        for phase in self.until(end).iter().rev() {
            let running = phase.running();
            asked |= phase.reach(party);
            for replica in members(running & ALL_REPLICAS & !answered) {
                answered |= Set::from(phase.reach(replica) & (1 << party) != 0) << replica;
            }
            if (asked & answered).count_ones() >= MAJORITY {
                return true;
            }
            if running & !phase.off_chain & (1 << party) != 0 {
                patience -= end - phase.since;
            }
            if phase.since <= from - SLACK_MS || patience <= 0.0 {
                break;
            }
            end = phase.since;
        }
        false
    }
}
