//! Three to five machines go back to whole images from outside the window, or lose their disks, while the bucket meets any fault.
//! They must never serve, and the real disks must resume in any order.
//!
//! The window is judged by the clock and by what was done to the bucket, and never by a replica's tokens.

use std::time::Duration;

use quorum::{Decision, ReplicaSet, Status, Time, Trust, replicas};
use store::AfterReboot;

use super::{CHANNELS, Restores, Stores};
use crate::{
    bucket::{Ailment, Objects},
    dice::ms,
};

/// A slow put has landed by then.
const LATEST_PUT: Duration = ms(1_000);

impl Restores {
    pub(super) fn boot_old_images(&mut self) {
        let trusts_after_reboot = self.dice().percent(20);
        for index in replicas().filter(|_| trusts_after_reboot) {
            self.cluster.machines[usize::from(index)].after_reboot = AfterReboot::Trust;
            self.cluster.stop(index, false);
            self.cluster.start(index);
        }
        for _ in 0..1 + self.dice().below(2) {
            self.await_marks();
            (0..self.dice().below(3)).for_each(|_| self.survive_a_blackout());
            if !trusts_after_reboot && self.dice().percent(20) {
                self.boot_images_alone();
            }
            let earlier = self.cluster.bucket.objects.clone();
            self.await_marks();
            let ways = [Self::images_of_a_busy_day, Self::images_in_an_outage, Self::cold_images];
            // With that setting, one image that no claim has overtaken is enough.
            let take = self.dice().pick(&ways[..if trusts_after_reboot { 2 } else { 3 }]);
            let (images, is_exposed) = take(self);
            self.stop_nodes();
            self.cluster.black_out();
            let is_sound = !self.trouble_the_bucket(earlier);
            let real = self.boot(images, is_exposed && is_sound);
            self.take_real_disks_back(real, is_exposed && is_sound);
        }
    }

    fn period(&self) -> Duration {
        self.cluster.mark_period.expect("this run has marks")
    }

    fn await_marks(&mut self) {
        self.cluster.bucket.ailment = None;
        self.wait(LATEST_PUT + 2 * self.period());
        self.cluster.bucket.land_refused_puts();
    }

    /// At any point of a mark, and perhaps again while the marks are claimed.
    fn survive_a_blackout(&mut self) {
        self.record.path(true, "a plain blackout");
        self.begin_steps(0..CHANNELS, 2);
        if self.dice().percent(20) {
            self.cut_as_late_puts_land();
        }
        for longest in [self.period(), ms(150), ms(150)].into_iter().take(1 + self.dice().below(3)) {
            let time = self.dice().up_to(longest);
            self.cluster.step_by(time.min(ms(20)));
            self.wait(time.saturating_sub(ms(20)));
            // The last put may land after the next process has read the mark.
            if self.dice().percent(30) {
                self.cluster.bucket.ailment = Some((Ailment::Slow, self.cluster.now + ms(20)));
                self.cluster.step();
            }
            self.cluster.black_out();
            replicas().for_each(|index| self.cluster.start(index));
        }
        self.wait_for("a plain blackout needs no operator", |run| run.is_trusted());
        self.trade(0..CHANNELS, 3);
    }

    fn cut_as_late_puts_land(&mut self) {
        self.await_marks();
        self.cluster.bucket.ailment = Some((Ailment::RefusesPuts, Time::MAX));
        self.wait(3 * self.period());
        self.cluster.black_out();
        self.cluster.bucket.land_refused_puts();
        self.cluster.bucket.ailment = None;
        replicas().for_each(|index| self.cluster.start(index));
    }

    /// Even from the window, images that never meet all five take nothing from the real disks.
    fn boot_images_alone(&mut self) {
        self.record.path(true, "images are booted alone");
        self.cluster.black_out();
        let booted = self.dice().replicas(3..5);
        let real = self.snapshots(booted);
        booted.iter().for_each(|index| self.cluster.start(index));
        self.wait(2 * self.period());
        self.cluster.black_out();
        real.iter()
            .for_each(|(index, disks)| self.cluster.machines[usize::from(*index)].restore_image(disks));
        replicas().for_each(|index| self.cluster.start(index));
        self.wait_for("the real disks resume", |run| run.is_trusted());
    }

    fn some_images(&mut self) -> Stores {
        let count = self.dice().pick(&[3, 4, 5, 5]);
        let imaged = self.dice().replicas(count..count + 1);
        self.snapshots(imaged)
    }

    /// Each of these also says whether a mark tells of a vote that every image lacks.
    fn images_of_a_busy_day(&mut self) -> (Stores, bool) {
        self.begin_steps(0..CHANNELS, 2);
        self.idle(40);
        let images = self.some_images();
        let has_voted = self.dice().percent(80);
        if has_voted {
            self.save_a_step();
        }
        self.wait(self.period() + ms(100));
        // No mark need tell of these.
        self.trade(0..CHANNELS, 3);
        (images, has_voted)
    }

    fn images_in_an_outage(&mut self) -> (Stores, bool) {
        self.record.path(true, "images from after a lapse");
        let ailment = self.dice().pick(&[Ailment::Down, Ailment::RefusesPuts]);
        self.cluster.bucket.ailment = Some((ailment, Time::MAX));
        let (end, crashes) = (self.cluster.now + 10 * self.period() + ms(100), self.dice().percent(40));
        while self.cluster.now < end && !self.record.has_failed() {
            self.wait(self.period() / 2);
            for index in replicas().filter(|_| crashes) {
                self.cluster.stop(index, false);
                self.cluster.start(index);
            }
        }
        // The last put may land only now, and its token is as old as the outage.
        if ailment == Ailment::RefusesPuts && self.dice().percent(50) {
            self.cluster.bucket.land_refused_puts();
            self.wait(self.period());
        }
        let images = self.some_images();
        self.save_a_step();
        (images, false)
    }

    /// Whatever has served since them has made its claims first, even if no other mark has landed.
    fn cold_images(&mut self) -> (Stores, bool) {
        self.record.path(true, "images from before a cold start");
        self.cluster.black_out();
        let images = self.snapshots(ReplicaSet::ALL);
        self.cluster.bucket.ailment = Some((Ailment::RefusesPuts, self.cluster.now + ms(1_000)));
        replicas().for_each(|index| self.cluster.start(index));
        self.await_trust();
        self.cluster.bucket.ailment = Some((Ailment::RefusesPuts, Time::MAX));
        self.save_a_step();
        (images, false)
    }

    fn save_a_step(&mut self) {
        self.finish_steps();
        let saved = |run: &Self| run.books.iter().filter_map(|book| book.newest_saved).sum::<u64>();
        let before = saved(self);
        self.wait_for("a majority finishes all work", |run| {
            run.trade(0..CHANNELS, 1);
            saved(run) > before
        });
    }

    /// Returns whether it did anything. `earlier` is from well before the images.
    fn trouble_the_bucket(&mut self, earlier: Objects) -> bool {
        let (bucket, dice) = (&mut self.cluster.bucket, &mut self.cluster.dice);
        bucket.ailment = None;
        let trouble = dice.pick(&["none", "none", "none", "none", "ails", "emptied", "restored", "mixed up"]);
        match trouble {
            "ails" => bucket.ailment = Some((dice.pick(&Ailment::ALL), Time::MAX)),
            "emptied" => bucket.objects.clear(),
            "restored" => bucket.objects = earlier,
            "mixed up" => bucket.mix_up(dice),
            _ => {}
        }
        self.record.hit("bucket", trouble);
        trouble != "none"
    }

    /// Returns the real disks.
    fn boot(&mut self, images: Stores, are_exposed: bool) -> Stores {
        let imaged = ReplicaSet::from_iter(images.iter().map(|(index, _)| *index));
        let real = self.snapshots(imaged);
        images
            .iter()
            .for_each(|(index, image)| self.cluster.machines[usize::from(*index)].restore_image(image));
        for index in imaged.iter() {
            if self.dice().percent(20) {
                self.cluster.machines[usize::from(index)].wipe();
            }
        }
        replicas().for_each(|index| self.cluster.start(index));
        self.nodes.iter().for_each(|node| self.cluster.start_node(*node));
        for _ in 0..4 + self.dice().below(8) {
            let index = self.dice().replica();
            match self.dice().below(4) {
                0 => replicas().for_each(|index| self.decide(index, |run| Decision::Replace { run })),
                1 if are_exposed => {
                    self.record.path(true, "exposed images are attested");
                    replicas().for_each(|index| self.decide(index, |run| Decision::Attest { run }));
                }
                2 => {
                    self.cluster.stop(index, true);
                    self.cluster.start(index);
                }
                _ => self.begin_steps(0..CHANNELS, 2),
            }
            self.idle(600);
            let is_trusted =
                |status: Status| imaged.contains(status.replica) && status.trust == Trust::Trusted;
            let serves = replicas().any(|index| self.cluster.was_admitted(index))
                || self.cluster.statuses().any(is_trusted);
            require!(self.record, !serves, "images from outside the window never serve", "{imaged:?}");
        }
        self.old_stores.extend(images);
        real
    }

    fn take_real_disks_back(&mut self, mut real: Stores, needs_no_operator: bool) {
        self.cluster.bucket.ailment = None;
        while !real.is_empty() {
            let (index, disks) = real.swap_remove(self.cluster.dice.below(real.len()));
            // Beside three real disks an image may rejoin, and is then as good as the real one.
            if !self.cluster.was_admitted(index) {
                self.cluster.stop(index, true);
                self.cluster.machines[usize::from(index)].restore_image(&disks);
                self.cluster.start(index);
            }
            self.idle(700);
        }
        self.wait_for("the real disks resume", |run| {
            for status in Vec::from_iter(run.cluster.statuses()) {
                if status.recovery.awaits_attest && !needs_no_operator {
                    run.decide(status.replica, |run| Decision::Attest { run });
                }
                // An image that no mark exposed has rejoined beside three real disks, which may have been images too.
                if !status.recovery.contested.is_empty() && !needs_no_operator {
                    run.decide(status.replica, |run| Decision::Dismiss { run });
                }
            }
            run.cluster.statuses().all(|status| status.trust == Trust::Trusted)
        });
        self.check_nothing_is_lost();
        self.restart_nodes();
    }
}
