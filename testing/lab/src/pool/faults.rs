//! Makes a trace's faults in a local pool, from outside its agents and replicas.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::MutexGuard;
use rustix::process::Signal;
use trace::{HostOp, Life, Op, Party};

use super::{
    Parts,
    operator::Order,
    roster::{Machine, Member, Roster, Run},
};
use crate::{Struck, cluster::machine::empty};

impl Parts {
    pub fn strike(&self, fault: &Op) -> Result<Struck> {
        let (mut process, in_cells) = (None, self.as_cells_meet(fault));
        match fault {
            &Op::OnHost { host, op } => self.strike_host(host, op)?,
            Op::Partition { sides, one_way } => self.network.partition(sides, *one_way),
            Op::Heal => self.network.partition(&[], false),
            Op::ControlOff => self.control.lock().iter_mut().rev().for_each(|process| process.kill()),
            Op::ControlOn => self.control.lock().iter_mut().try_for_each(|process| process.start())?,
            &Op::Map { action } => self.strike_map(action)?,
            _ => process = Some(self.strike_replica(fault.in_cell())? as u32),
        }
        self.is_stirred.get_or_init(|| ());
        Ok(Struck { process, in_cells })
    }

    fn strike_host(&self, host: u8, op: HostOp) -> Result<()> {
        let mut roster = self.roster.lock();
        match op {
            HostOp::AddHost => {
                roster.machines.push(Machine { harm: Default::default(), agent: None });
                self.orders.lock().push_back(Order::AddHost(host, toml::to_string(&self.wire_up(host)?)?));
            }
            HostOp::Drain => {
                self.drained.lock().push(host);
                self.orders.lock().push_back(Order::Drain(host))
            }
            _ => {}
        }
        let Machine { harm, agent } = &mut roster.machines[usize::from(host)];
        harm.suffer(op);
        match (agent, harm.life) {
            (Some(agent), Life::Stopped) => agent.kill(),
            (Some(agent), Life::Paused) => agent.pause()?,
            (Some(agent), Life::Running) => agent.resume().and_then(|()| agent.start())?,
            (None, _) => {}
        }
        let there = Vec::from_iter(
            (0..roster.members.len()).filter(|number| roster.members[*number].who.host == host),
        );
        self.enforce(roster, &there)?;
        if matches!(op, HostOp::PowerOff | HostOp::Destroy) {
            empty(&self.memory_of(host))?;
        }
        let disks =
            Vec::from_iter(there.iter().map(|number| self.roster.lock().members[*number].disks.clone()));
        match op {
            HostOp::Wipe => {
                disks.iter().filter(|disks| disks.data.exists()).try_for_each(|disks| disks.wipe())
            }
            HostOp::Destroy => empty(&self.disks_of(host)),
            _ => Ok(()),
        }
    }

    /// Returns the member that it struck.
    fn strike_replica(&self, (cell, fault): (u8, &Op)) -> Result<usize> {
        let Some(replica) = fault.replica() else { bail!("{fault:?} is not a fault of the pool") };
        let mut roster = self.roster.lock();
        let of_slot = || {
            roster.members.iter().filter(|member| (member.who.cell, member.who.replica) == (cell, replica))
        };
        let is_stopped = |member: &&Member| member.harm.life == Life::Stopped;
        let struck_before = match fault {
            Op::Start { .. } => of_slot().find(is_stopped),
            Op::Wipe { .. } | Op::Restore { .. } => of_slot().rfind(is_stopped),
            Op::Resume { .. } => of_slot().find(|member| member.harm.life == Life::Paused),
            Op::ChainOn { .. } => of_slot().find(|member| member.harm.is_off_chain),
            _ => None,
        };
        let member = struck_before
            .or_else(|| of_slot().rfind(|member| member.holds_slot()))
            .context("nobody holds that slot")?;
        let (number, disks, task) = (member.who.process as usize, member.disks.clone(), member.task());
        fault.as_on_host().into_iter().for_each(|op| roster.members[number].harm.suffer(op));
        self.enforce(roster, &[number])?;
        match *fault {
            Op::PowerOff { .. } => empty(&disks.witness)?,
            Op::Wipe { .. } => disks.wipe()?,
            Op::Restore { .. } => disks.restore()?,
            // Of a destroyed host there is nothing to copy.
            Op::Snapshot { store_only, .. } if disks.data.exists() => {
                task.iter().for_each(|task| task.signal(Signal::STOP));
                task.iter().for_each(|task| task.await_stop());
                disks.snapshot(store_only)?;
                self.revive(&mut self.roster.lock(), number)?;
            }
            _ => {}
        }
        Ok(number)
    }

    /// Makes these members what the faults say, all at once, and waits for that without holding up other faults.
    fn enforce(&self, mut roster: MutexGuard<Roster>, numbers: &[usize]) -> Result<()> {
        roster.bury_the_dead();
        let mut signalled = Vec::new();
        for &number in numbers {
            self.revive(&mut roster, number)?;
            let member = &roster.members[number];
            let life = roster.harm_of(member).life;
            let is_host_down = roster.machines[usize::from(member.who.host)].harm.life == Life::Stopped;
            let task = match &member.run {
                Run::Running(task) if life != Life::Running => Arc::clone(task),
                Run::Held(task) if is_host_down => Arc::clone(task),
                _ => continue,
            };
            if life == Life::Stopped {
                roster.bury(number);
            }
            task.signal(if life == Life::Stopped { Signal::KILL } else { Signal::STOP });
            signalled.push((task, life));
        }
        drop(roster);
        for (task, life) in signalled {
            if life == Life::Stopped { task.await_death() } else { task.await_stop() }
        }
        Ok(())
    }

    /// Only as far as a replica's catching up goes.
    fn as_cells_meet(&self, fault: &Op) -> Vec<(u8, Op)> {
        let (roster, cells) = (self.roster.lock(), 0..self.header.cell_count());
        let holders = || roster.members.iter().filter(|member| member.holds_slot()).map(|member| member.who);
        match fault {
            &Op::OnHost { host, op } => {
                let of_replica = |replica| match op {
                    HostOp::Kill | HostOp::PowerOff | HostOp::Pause | HostOp::Destroy => {
                        Some(Op::Kill { replica })
                    }
                    HostOp::Start | HostOp::Resume => Some(Op::Start { replica }),
                    _ => None,
                };
                holders()
                    .filter(|who| who.host == host)
                    .filter_map(|who| Some((who.cell, of_replica(who.replica)?)))
                    .collect()
            }
            Op::Partition { sides, one_way } => {
                let side = |cell, hosts: &Vec<Party>| {
                    let there =
                        holders().filter(|who| who.cell == cell && hosts.contains(&Party::Replica(who.host)));
                    there.map(|who| Party::Replica(who.replica)).collect()
                };
                let partition = |cell| Op::Partition {
                    sides: sides.iter().map(|hosts| side(cell, hosts)).collect(),
                    one_way: *one_way,
                };
                cells.map(|cell| (cell, partition(cell))).collect()
            }
            Op::Heal => cells.map(|cell| (cell, Op::Heal)).collect(),
            _ => vec![(fault.in_cell().0, fault.in_cell().1.clone())],
        }
    }
}
