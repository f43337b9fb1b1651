//! The real disks return, amid blackouts, restarts and lost messages.

use quorum::{Decision, MAJORITY, Trust, replicas};

use super::{Restores, Stores};
use crate::{dice::ms, network::Weather};

impl Restores {
    /// One at a time and in any order, until all are back or the operator sees no need for more.
    pub(super) fn bring_back(&mut self, mut newer: Stores) {
        if self.dice().percent(50) {
            self.cluster.network.weather = Weather::draw(self.dice());
        }
        let mut back = 0;
        while !newer.is_empty() && (back < MAJORITY || self.dice().percent(70)) {
            let trusted = self.cluster.statuses().filter(|status| status.trust == Trust::Trusted).count();
            require!(self.record, trusted == 0, "no lost store serves", "{back} disks are back");
            let (index, store) = newer.swap_remove(self.cluster.dice.below(newer.len()));
            note!(self.record, "RETURN r{index}");
            let (loses_power, brings_its_witness) = (self.dice().percent(50), self.dice().percent(50));
            self.cluster.stop(index, loses_power);
            let machine = &self.cluster.machines[usize::from(index)];
            if brings_its_witness {
                machine.restore_image(&store)
            } else {
                machine.restore(&store)
            }
            self.cluster.start(index);
            back += 1;
            self.meet_trouble();
            self.await_catching_up();
        }
        self.await_resumption();
    }

    fn meet_trouble(&mut self) {
        self.idle(700);
        let (victims, loses_power) = match self.dice().below(10) {
            0 => (self.dice().replicas(5..6), true),
            1 | 2 => (self.dice().replicas(1..4), self.dice().percent(50)),
            _ => return,
        };
        self.record.path(victims.len() == 5, "a blackout on the way back");
        victims.iter().for_each(|index| self.cluster.stop(index, loses_power));
        victims.iter().for_each(|index| self.cluster.start(index));
    }

    /// Until `status` shows that each holds what its peers held at this moment.
    pub(super) fn await_catching_up(&mut self) {
        let since = self.cluster.now;
        self.wait_for("a lost store catches up", |run| {
            let passed = run.cluster.now - since;
            run.cluster.statuses().all(|status| status.lag_ms.is_some_and(|lag| ms(lag) < passed))
        });
    }

    /// The operator replaces only stores that have tripped, and attests only real disks.
    fn await_resumption(&mut self) {
        self.wait_for("the real disks resume", |run| {
            for status in Vec::from_iter(run.cluster.statuses()) {
                if status.recovery.awaits_replace && status.recovery.behind.is_some() {
                    run.decide(status.replica, |run| Decision::Replace { run });
                } else if status.recovery.is_unwitnessed {
                    run.decide(status.replica, |run| Decision::Attest { run });
                }
            }
            run.is_trusted()
        });
        self.cluster.network.weather = Weather::CALM;
        self.wait(ms(600));
        require!(self.record, self.behind() == 0, "no sound cluster trips", "{} have", self.behind());
    }

    /// Up to two are no more than lost stores.
    pub(super) fn start_on_tripped_stores(&mut self, tripped: Stores) {
        self.record.path(true, "a tripped store comes back");
        let (chosen, is_blackout) = (self.dice().replicas(1..3), self.dice().percent(50));
        let stopped = || replicas().filter(|index| is_blackout || chosen.contains(*index));
        stopped().for_each(|index| self.cluster.stop(index, true));
        for (index, store) in tripped.iter().filter(|(index, _)| chosen.contains(*index)) {
            self.cluster.machines[usize::from(*index)].restore_image(store);
        }
        stopped().for_each(|index| self.cluster.start(index));
        self.await_resumption();
    }
}
