//! Any number of stores are restored, emptied or moved to new machines, in any order, and their witnesses expose them.
//! The operator is tired, and gives `replace` at random. Nothing may be lost, and the real disks must always resume.

use quorum::{Decision, MAJORITY, REPLICAS, ReplicaSet, Request, Trust, replicas};
use store::sim::Snapshot;

use super::{CHANNELS, Restores, Stores};
use crate::network::Weather;

#[derive(Default)]
pub(super) struct Shelf {
    backups: Stores,
    /// The store on which each replica was last trusted, while another is mounted in its place.
    real: [Option<Snapshot>; REPLICAS],
    /// A store has got far enough in place of these to take their witnesses over, since all five were last trusted.
    overtaken: ReplicaSet,
}

impl Restores {
    pub(super) fn swap_stores(&mut self) {
        self.shelf.backups = self.snapshots(ReplicaSet::ALL);
        for _ in 0..1 + self.dice().below(3) {
            self.trade(0..CHANNELS, 6);
            if self.dice().percent(40) {
                self.cluster.network.weather = Weather::draw(self.dice());
            }
            (0..2 + self.dice().below(12)).for_each(|_| self.blunder());
            self.mount_the_real_disks();
            self.check_nothing_is_lost();
        }
        self.old_stores.append(&mut self.shelf.backups);
    }

    fn blunder(&mut self) {
        let (some, is_blackout) = (self.dice().replicas(1..6), self.dice().percent(40));
        match self.dice().below(12) {
            0 | 1 => self.shelf.backups.extend(self.snapshots(some)),
            2..=5 => self.restart(some, is_blackout, Self::mount_a_wrong_store),
            6 | 7 => self.restart(some, is_blackout, Self::mount_the_real_disk),
            8 => self.restart(some, is_blackout, |_, _| {}),
            9 => some.iter().for_each(|index| self.decide(index, |run| Decision::Replace { run })),
            10 => {
                self.stop_nodes();
                self.nodes.iter().for_each(|node| self.cluster.start_node(*node));
            }
            _ => self.close_one_now_and_then(),
        }
        self.begin_steps(0..CHANNELS, 2);
        let longest = self.dice().pick(&[40, 200, 1500]);
        self.idle(longest);
        if self.dice().percent(30) {
            self.trade(0..CHANNELS, 3);
        }
        let is_salvaging = self.cluster.statuses().any(|status| status.only_salvages());
        self.record.path(is_salvaging, "three stores are exposed");
    }

    fn restart(&mut self, some: ReplicaSet, is_blackout: bool, meanwhile: fn(&mut Self, u8)) {
        self.note_rejoins();
        let stopped = if is_blackout { ReplicaSet::ALL } else { some };
        for index in stopped.iter() {
            let loses_power = is_blackout || self.dice().percent(50);
            self.cluster.stop(index, loses_power);
        }
        some.iter().for_each(|index| meanwhile(self, index));
        stopped.iter().for_each(|index| self.cluster.start(index));
        // A backup that lacks nothing is trusted at once, and may be doubted again before the next look.
        self.note_rejoins();
    }

    /// A store that has rejoined is its replica's real disk from then on.
    fn note_rejoins(&mut self) {
        for index in replicas() {
            let (Some(replica), real @ Some(_)) =
                (self.cluster.replica(index), &mut self.shelf.real[usize::from(index)])
            else {
                continue;
            };
            if replica.image().meta.trusted {
                *real = None;
            } else if self.cluster.was_admitted(index) {
                self.shelf.overtaken.insert(index);
            }
        }
    }

    fn mount_a_wrong_store(&mut self, index: u8) {
        let machine = &self.cluster.machines[usize::from(index)];
        let real = &mut self.shelf.real[usize::from(index)];
        // On a new machine, only the operator could know that a store has been overtaken.
        let may_move = real.is_none() && !self.shelf.overtaken.contains(index);
        real.get_or_insert_with(|| machine.snapshot());
        let own = Vec::from_iter(self.shelf.backups.iter().filter(|(of, _)| *of == index));
        let (dice, record) = (&mut self.cluster.dice, &self.record);
        if dice.percent(15) {
            note!(record, "EMPTY r{index}");
            machine.wipe();
        } else {
            note!(record, "RESTORE r{index}");
            machine.restore(&own[dice.below(own.len())].1);
        }
        if may_move && dice.percent(15) {
            note!(record, "NEW MACHINE r{index}");
            record.path(true, "a backup on a new machine");
            machine.power_loss();
            machine.lose_durable_witness();
        }
    }

    fn mount_the_real_disk(&mut self, index: u8) {
        if let Some(real) = self.shelf.real[usize::from(index)].take() {
            note!(self.record, "RETURN r{index}");
            self.cluster.machines[usize::from(index)].restore(&real);
        }
    }

    /// From here on the operator says only what is true.
    fn mount_the_real_disks(&mut self) {
        while self.shelf.real.iter().any(Option::is_some) {
            let some = self.dice().replicas(1..4);
            self.restart(some, false, Self::mount_the_real_disk);
            self.idle(700);
        }
        self.wait_for("the real disks resume", |run| {
            for status in Vec::from_iter(run.cluster.statuses()) {
                if run.shelf.overtaken.contains(status.replica) && status.recovery.awaits_replace {
                    run.decide(status.replica, |run| Decision::Replace { run });
                } else if (status.recovery.is_unwitnessed || status.recovery.awaits_attest)
                    && !run.shelf.overtaken.contains(status.replica)
                {
                    run.decide(status.replica, |run| Decision::Attest { run });
                }
            }
            run.cluster.statuses().all(|status| status.trust == Trust::Trusted)
        });
        (self.cluster.network.weather, self.shelf.overtaken) = (Weather::CALM, ReplicaSet::default());
    }

    pub(super) fn decide(&mut self, index: u8, decision: fn(u64) -> Decision) {
        let status = self.cluster.statuses().find(|status| status.replica == index);
        if let Some(run) = status.and_then(|status| status.recovery.run) {
            self.cluster.tell(index, Request::Decide(decision(run)));
        }
    }

    pub(super) fn check_nothing_is_lost(&mut self) {
        self.finish_steps();
        for book in &self.books {
            let has_it = |record: &&std::sync::Arc<quorum::Channel>| {
                record.states().any(|state| Some(state.seq) >= book.newest_saved)
            };
            let holders = self.records(book.id).filter(has_it).count();
            require!(self.record, holders >= MAJORITY, "a saved update is never lost", "{}", book.id);
            let is_stopped = self.records(book.id).any(|record| record.is_outdated());
            require!(self.record, !is_stopped, "exposed stores write no history", "{}", book.id);
        }
    }
}
