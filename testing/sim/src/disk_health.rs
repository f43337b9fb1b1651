//! What the server and the store's threads do about a disk that is damaged, full or hung.

use std::time::Duration;

use quorum::{Gap, Gaps, History, replicas};
use store::Chore;

use crate::{dice::ms, host::Local, settle::Pending, world::World};

const CHECK_EVERY: Duration = ms(100);
/// A tenth of the server's, so that faults which are as short as this simulator's count too.
const HUNG_AFTER: Duration = ms(300);

impl World {
    pub fn check_disk(&mut self, index: u8) {
        self.locally(index, CHECK_EVERY, Local::CheckDisk);
        self.note_if_none_is_proven();
        if self.operator_replaces && !self.attest_if_true(index) {
            self.replace_if_asked(index);
        }
        let (now, scrubs) = (self.now, self.dice.percent(10));
        let Some(process) = &mut self.hosts[usize::from(index)].process else { return };
        let upkeep = process.store.upkeep().clone();
        if scrubs
            && let Err(error) = upkeep.scrub(&mut |_| Ok(()))
            && !error.is_passing()
        {
            return self.die_of(index, &error);
        }
        if let Err(error) = process.tend_store() {
            return self.die_of(index, &error);
        }
        let recovery = process.replica.status(process.clock.read(now)).recovery;
        self.blackouts.judge(index, recovery.proof_wait_ms.is_some(), now, &self.record);
        let behind = &recovery.behind;
        require!(self.record, behind.is_none(), "no sound cluster trips", "replica {index}: {behind:?}");
        let (mut disk, gaps) = upkeep.status();
        disk.is_hung = process.flushing_since.is_some_and(|since| now > since + HUNG_AFTER);
        self.record.path(disk.is_hung, "a hung disk");
        self.record.path(disk.is_full, "a full disk refuses updates");
        self.record.path(!gaps.list().is_empty(), "a gap in history");
        self.record.path(!gaps.values.is_empty(), "a damaged value");
        if !disk.takes_updates() {
            self.oracle.lacks_room();
        }
        if disk.damaged.is_empty() {
            self.oracle.has_no_gap(index);
        }
        self.judge_marks(index, &recovery);
        self.drive(index, |replica, _| replica.set_disk(disk, &gaps));
        for chore in Chore::ALL.into_iter().filter(|chore| upkeep.is_due(*chore)) {
            let delay = self.dice.span(ms(1), ms(500));
            self.locally(index, delay, Local::Chore(chore));
        }
    }

    /// Spoils other rows on each replica, so that any number of them may be damaged at once.
    pub fn rot(&mut self) {
        for (channel, row) in self.oracle.rows_on_every_disk() {
            if self.dice.percent(50) {
                let index = (channel.id.0.wrapping_add(row.1) % 5) as u8;
                self.host(index).machine.rot(channel, row);
            }
        }
    }

    /// A gap may stay only where the faults can have taken every copy, and only with its alarm.
    pub fn all_mended(&self) -> Pending {
        let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let histories = Vec::from_iter(processes.map(|process| process.store.history()));
        let is_damaged = |index: &u8| {
            let process = self.hosts[usize::from(*index)].process.as_ref();
            process.is_some_and(|process| {
                let ((disk, gaps), alarmed) =
                    (process.store.upkeep().status(), Vec::from_iter(process.replica.lost_history()));
                let is_excused = |gap: &Gap| {
                    alarmed.contains(&gap.first.0)
                        && self.oracle.excuses(*gap, &process.store.history(), &histories)
                };
                disk.damaged.iter().any(|part| part != Gaps::PART)
                    || process
                        .replica
                        .image()
                        .values
                        .iter()
                        .any(|put| process.store.history().value(put.id).is_err())
                    || gaps.is_provisional
                    || !gaps.list().iter().all(is_excused)
            })
        };
        replicas().find(is_damaged).map_or(Ok(()), |index| Err(format!("replica {index} is damaged")))
    }
}
