//! Faults that the durable witness must meet, in any number: stores that are put back to backups, original disks on
//! new machines, and a witness's device that fails or stalls.

use quorum::{Decision, Time, replicas};
use store::{AfterReboot, sim::Snapshot};

use crate::{
    dice::{ms, us},
    faults::Fault,
    world::{Event, World},
};

const KEPT: usize = 4;

/// Copies of a machine's store that its durable witness has to expose: each lacks a frame that was answered for.
#[derive(Default)]
pub struct Backups {
    old: Vec<Snapshot>,
}

impl Backups {
    pub fn keep(&mut self, backup: Snapshot) {
        self.old.push(backup);
        if self.old.len() > KEPT {
            self.old.remove(1);
        }
    }
}

impl World {
    pub fn set_after_reboot(&mut self, setting: AfterReboot) {
        self.hosts.iter_mut().for_each(|host| host.machine.after_reboot = setting);
    }

    /// The real disk is kept, and may return.
    pub fn restore_store(&mut self, index: u8, until: Time) {
        let count = self.host(index).backups.old.len();
        if count > 0 && self.swap_disk(index, None, until) {
            let host = &self.hosts[usize::from(index)];
            host.machine.restore(&host.backups.old[self.dice.below(count)]);
        }
    }

    /// Three to five stores are restored, with a blackout or without. The real disks then return in any order.
    pub fn restore_by_mistake(&mut self) {
        let (count, back) = (self.dice.pick(&[3, 4, 5, 5]), self.now + self.dice.span(us(100), ms(20)));
        if self.dice.percent(60) {
            replicas().for_each(|index| self.cut_power(index, back));
        }
        for index in self.dice.replicas(count..count + 1).iter() {
            self.restore_store(index, back);
            let delay = self.dice.span(ms(100), ms(1_200));
            self.after(delay, Event::Fault(Fault::Replug, index));
        }
    }

    /// The operator gives `attest` if `status` asks for it, and it is true.
    pub fn attest_if_true(&mut self, index: u8) -> bool {
        let Some(process) = &self.hosts[usize::from(index)].process else { return false };
        let recovery = process.replica.status(process.clock.read(self.now)).recovery;
        let run = recovery.run.filter(|_| recovery.is_unwitnessed && self.oracle.is_sound(index));
        self.record.path(run.is_some(), "an original disk is attested");
        run.map(|run| self.decide(index, Decision::Attest { run })).is_some()
    }
}
