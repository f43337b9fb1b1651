//! Power is cut just after an update, five images serve, and the real machines return before any proof has come.
//! Each stops the cluster, and the operator wrongly overrules it.

use quorum::{Decision, ReplicaSet};

use super::{CHANNELS, Restores};
use crate::dice::ms;

impl Restores {
    pub(super) fn return_unnoticed(&mut self) {
        self.record.path(true, "real disks return with no proof");
        let places = self.books.len()..self.books.len() + CHANNELS;
        places.clone().for_each(|_| self.open());
        self.trade(places.clone(), 6);
        self.wait(ms(600));
        let (images, votes_of_images) = (self.snapshots(ReplicaSet::ALL), self.last_votes());

        self.dice().replicas(0..3).iter().for_each(|index| self.cluster.stop(index, false));
        self.trade(places.clone(), 2);
        self.begin_steps(places.clone(), CHANNELS);
        while self.asked.iter().any(|(_, ticket, _)| !self.cluster.results.contains_key(ticket)) {
            self.cluster.step_by(ms(1));
        }
        self.finish_steps();
        self.stop_nodes();
        let mut real = self.restore(&images);
        self.old_stores.extend(images.into_iter().chain(real.clone()));

        self.restart_nodes();
        for place in places.clone() {
            self.books[place].forget();
            if self.dice().percent(70) {
                self.trade(place..place + 1, 3);
            }
        }
        self.idle(600);
        self.stop_nodes();
        self.old_stores.extend(self.snapshots(ReplicaSet::ALL));
        let burnt = self.dice().pick(&[0, 0, 1, 2]);
        while real.len() > burnt {
            let (index, store) = real.swap_remove(self.cluster.dice.below(real.len()));
            note!(self.record, "RETURN r{index}");
            self.cluster.stop(index, true);
            self.cluster.machines[usize::from(index)].restore_image(&store);
            self.cluster.start(index);
            if self.last_votes()[usize::from(index)] > votes_of_images[usize::from(index)] {
                self.wait_for("a real disk stops its images", |run| {
                    run.cluster
                        .statuses()
                        .all(|status| status.recovery.contested == [index] && status.only_salvages())
                });
                self.decide(index, |run| Decision::Dismiss { run });
            }
            self.await_trust();
            if self.dice().percent(30) {
                self.reboot_one();
            }
            self.await_catching_up();
        }

        self.restart_nodes();
        places.for_each(|place| drop(self.close(place)));
        self.check_nothing_revoked_can_be_signed();
        require!(self.record, self.behind() == 0, "no sound cluster trips", "{} have", self.behind());
    }

    fn last_votes(&self) -> [Option<quorum::LastVote>; 5] {
        [0, 1, 2, 3, 4].map(|index| self.cluster.replica(index).map(|replica| replica.image().meta.last_vote))
    }

    /// Until `status` shows that each holds what its peers held at this moment.
    fn await_catching_up(&mut self) {
        let since = self.cluster.now;
        self.wait_for("a lost store catches up", |run| {
            let passed = run.cluster.now - since;
            run.cluster.statuses().all(|status| status.lag_ms.is_some_and(|lag| ms(lag) < passed))
        });
    }
}
