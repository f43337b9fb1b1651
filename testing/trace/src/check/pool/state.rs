//! A pool at one moment: its hosts, its processes, and the faults that are in effect.

use std::collections::{BTreeMap, BTreeSet};

use super::Step;
use crate::record::{FaultLine, Milestone, PlacementLine, Process};
use crate::{Event, Harm, Header, HostOp, Life, Op, Party, zone_of};

#[derive(Clone, Copy, Default)]
pub struct Host {
    pub harm: Harm,
    /// Since when it has been stopped, paused or cut off from the placement service.
    pub silent_since: Option<f64>,
    pub drained_at: Option<f64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Candidate,
    Copying,
    Voting,
    Superseded { at: f64 },
}

#[derive(Clone, Copy)]
pub struct Member {
    pub who: Process,
    /// Apart from its host's.
    pub harm: Harm,
    pub standing: Standing,
    pub is_alive: bool,
}

#[derive(Clone)]
pub struct State {
    pub header: Header,
    pub hosts: BTreeMap<u8, Host>,
    pub members: BTreeMap<u32, Member>,
    /// The process in each cell's slot.
    slots: BTreeMap<(u8, u8), u32>,
    pub sides: Vec<Vec<Party>>,
    pub one_way: bool,
    /// `None` while the placement service is off.
    pub control_since: Option<f64>,
    /// The zones that have not been even since the operator asked for that.
    pub to_even: BTreeSet<&'static str>,
    pub last_fault: f64,
}

impl State {
    pub fn new(header: Header, processes: impl Iterator<Item = Process>) -> Self {
        let member =
            |who| Member { who, harm: Harm::default(), standing: Standing::Candidate, is_alive: false };
        Self {
            header,
            hosts: (0..header.host_count()).map(|host| (host, Host::default())).collect(),
            members: processes.map(|who| (who.process, member(who))).collect(),
            slots: BTreeMap::new(),
            sides: Vec::new(),
            one_way: false,
            control_since: Some(f64::NEG_INFINITY),
            to_even: BTreeSet::new(),
            last_fault: 0.0,
        }
    }

    pub(super) fn apply(&mut self, step: Step) {
        match step {
            Step::Fault(line) => self.fault(line),
            Step::Placement(line) => self.place(line),
        }
        self.to_even = self.to_even.iter().copied().filter(|zone| !self.is_even(zone)).collect();
    }

    fn fault(&mut self, line: &FaultLine) {
        let Event { t, ref op } = line.event;
        match op {
            &Op::OnHost { host, op } => {
                let host = self.hosts.entry(host).or_default();
                host.harm.suffer(op);
                match op {
                    HostOp::Drain => _ = host.drained_at.get_or_insert(t),
                    HostOp::AddHost => self.to_even.extend(self.hosts.keys().copied().map(zone_of)),
                    _ => {}
                }
            }
            Op::Partition { sides, one_way } => (self.sides, self.one_way) = (sides.clone(), *one_way),
            Op::Heal => self.sides.clear(),
            Op::ControlOff => self.control_since = None,
            Op::ControlOn => _ = self.control_since.get_or_insert(t),
            Op::RestartClient { .. } => return,
            _ => {
                let member = line.process.and_then(|process| self.members.get_mut(&process));
                member.zip(op.as_on_host()).into_iter().for_each(|(member, op)| member.harm.suffer(op));
            }
        }
        self.last_fault = t;
        for (number, mut host) in self.hosts.clone() {
            let is_heard = host.harm.life == Life::Running && self.are_linked(number, Party::Control);
            host.silent_since = host.silent_since.or(Some(t)).filter(|_| !is_heard);
            self.hosts.insert(number, host);
        }
    }

    fn place(&mut self, &PlacementLine { t, event, who }: &PlacementLine) {
        let member = self.members.get_mut(&who.process).expect("the members came from these lines");
        match event {
            Milestone::Started => member.is_alive = true,
            Milestone::Exited => {
                member.is_alive = false;
                // A pause does not outlive the kill of a host.
                member.harm.suffer(HostOp::Resume);
            }
            Milestone::Joined => member.standing = Standing::Copying,
            Milestone::Began => member.standing = Standing::Voting,
            Milestone::Ceased => member.standing = Standing::Superseded { at: t },
        }
        if matches!(event, Milestone::Joined | Milestone::Began) {
            self.slots.insert((who.cell, who.replica), who.process);
        }
    }

    /// In the order of their cells and slots.
    pub fn holders(&self) -> impl Iterator<Item = &Member> {
        self.slots.values().map(|process| &self.members[process])
    }

    pub fn holder(&self, cell: u8, replica: u8) -> &Member {
        &self.members[&self.slots[&(cell, replica)]]
    }

    pub fn host(&self, host: u8) -> Host {
        self.hosts.get(&host).copied().unwrap_or_default()
    }

    pub fn harm_of(&self, member: &Member) -> Harm {
        member.harm.and(self.host(member.who.host).harm)
    }

    pub fn are_linked(&self, host: u8, other: Party) -> bool {
        let side_of = |party| self.sides.iter().position(|side| side.contains(&party));
        side_of(Party::Replica(host)).zip(side_of(other)).is_none_or(|(one, other)| one == other)
    }

    /// Those of a zone that can be given a replica.
    pub fn usable_hosts(&self, zone: &str) -> impl Iterator<Item = u8> {
        let usable = self.hosts.iter().filter(|(_, host)| host.silent_since.or(host.drained_at).is_none());
        usable.map(|(number, _)| *number).filter(move |number| zone_of(*number) == zone)
    }

    pub fn is_even(&self, zone: &str) -> bool {
        let count = |host| self.holders().filter(|holder| holder.who.host == host).count();
        let counts: BTreeSet<_> = self.usable_hosts(zone).map(count).collect();
        counts.first().zip(counts.last()).is_none_or(|(least, most)| most - least <= 1)
    }

    /// When the placement service will have missed a silent host for `repair_after_s`.
    pub fn given_up_at(&self, host: u8) -> Option<f64> {
        Some(self.host(host).silent_since?.max(self.control_since?) + self.header.repair_delay_s() * 1000.0)
    }
}
