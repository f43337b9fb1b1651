//! Faults that the durable witness must meet, in any number: stores that are put back to backups, original disks on
//! new machines, and a witness's device that fails or stalls.

use quorum::{Condition, Decision, LastVote, Time, replicas};
use store::{
    AfterReboot,
    sim::{Machine, Snapshot},
};

use crate::{
    dice::{ms, us},
    faults::Fault,
    world::{Event, World},
};

const KEPT: usize = 4;

/// Copies of a machine's store that its durable witness has to expose: each lacks a frame that was answered for.
#[derive(Default)]
pub struct Backups {
    old: Vec<Backup>,
    /// It has been put in place, and has yet to be opened.
    pub mounted: Option<Lack>,
}

struct Backup {
    files: Snapshot,
    lack: Lack,
}

#[derive(Clone, Copy)]
pub enum Lack {
    /// The witness may complete it instead, up to this vote.
    OneFrame(LastVote),
    More,
}

impl Backups {
    /// The machine's store has flushed a frame with votes up to `vote`, and `before` is from just before that.
    pub fn note_votes(&mut self, machine: &Machine, vote: LastVote, before: Option<Snapshot>) {
        // Another store's votes leave this one's witness as it was.
        let its_own = self.old.iter_mut().filter(|backup| machine.holds_store_of(&backup.files));
        its_own.for_each(|backup| backup.lack = Lack::More);
        self.old.extend(before.map(|files| Backup { files, lack: Lack::OneFrame(vote) }));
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
            let place = self.dice.below(count);
            self.mount_backup(index, place);
        }
    }

    pub fn cut_and_restore(&mut self, index: u8, until: Time) {
        self.cut_power(index, until);
        let Some(newest) = self.host(index).backups.old.len().checked_sub(1) else { return };
        if self.swap_disk(index, None, until) {
            self.record.path(true, "a restore just after a witness has stalled");
            self.mount_backup(index, newest);
        }
    }

    fn mount_backup(&mut self, index: u8, place: usize) {
        let host = self.host(index);
        host.machine.restore(&host.backups.old[place].files);
        host.backups.mounted = Some(host.backups.old[place].lack);
    }

    /// Past the fault model, the power goes before the witness's device has caught up.
    pub fn stall_witness(&mut self, index: u8, until: Time) {
        self.host(index).witness_stalls_until = until;
        if self.plan.past_fault_model {
            self.after((until - self.now) / 2, Event::Fault(Fault::CutAndRestore, index));
        }
    }

    pub fn judge_start(&mut self, index: u8, condition: Condition, held: LastVote) {
        let is_whole = matches!(condition, Condition::Witnessed | Condition::Exact | Condition::Unproven);
        if is_whole {
            self.outrun_shelved_copies(index);
        }
        let Some(lack) = self.host(index).backups.mounted.take() else { return };
        let is_completed = matches!(lack, Lack::OneFrame(vote) if vote == held);
        self.record.path(is_whole, "a witness completes a backup");
        require!(self.record, !is_whole || is_completed, "a restored store is exposed", "replica {index}");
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
        let host = &self.hosts[usize::from(index)];
        let Some(process) = &host.process else { return false };
        let is_founder = !host.was_trusted && !host.has_lost_a_disk && host.unplugged.is_empty();
        let recovery = process.replica.status(process.clock.read(self.now)).recovery;
        let run = recovery.run.filter(|_| {
            (recovery.is_unwitnessed || recovery.awaits_attest) && (self.oracle.is_sound(index) || is_founder)
        });
        self.record.path(run.is_some(), "an original disk is attested");
        run.map(|run| self.decide(index, Decision::Attest { run })).is_some()
    }
}
