//! The replicas' marks in a storm. Only trouble with the bucket or with a machine itself may cost a store its mark.

use consensus::MarkRequest;
use quorum::{RecoveryStatus, Time};

use crate::{
    bucket::{Ailment, Fate},
    dice::{ms, us},
    faults::Fault,
    host::Local,
    world::{Event, World},
};

impl World {
    pub fn ask_bucket(&mut self, index: u8, request: MarkRequest) {
        let Fate { lands_after, fails_after } = self.bucket.fate(&mut self.dice, self.now, &request);
        if let Some(delay) = fails_after {
            self.locally(index, delay, Local::Marked(request.id, Fate::failure()));
        }
        let asker = fails_after.is_none().then_some((index, self.host(index).runs));
        lands_after.into_iter().for_each(|delay| self.after(delay, Event::Bucket(asker, request.clone())));
    }

    pub fn serve_bucket(&mut self, asker: Option<(u8, u64)>, request: MarkRequest) {
        let what = Local::Marked(request.id, self.bucket.serve(request));
        if let Some((index, run)) = asker {
            let delay = self.dice.span(us(100), ms(10));
            self.after(delay, Event::Local { index, run, what });
        }
    }

    pub fn trouble_bucket(&mut self, fault: Fault, until: Time) {
        match fault {
            Fault::BucketAils => self.bucket.ailment = Some((self.dice.pick(&Ailment::ALL), until)),
            Fault::BucketEmptied => self.bucket.objects.clear(),
            Fault::BucketRestored => self.bucket.go_back(&mut self.dice),
            _ => self.bucket.mix_up(&mut self.dice),
        }
        // A slow put may land that much later.
        quorum::replicas().for_each(|index| self.excuse_marks(index, until + ms(1_000)));
    }

    /// Until a mark has been confirmed that was drawn after that time.
    pub fn excuse_marks(&mut self, index: u8, until: Time) {
        let excused = &mut self.host(index).marks_excused_until;
        *excused = (*excused).max(Some(until));
    }

    pub fn judge_marks(&mut self, index: u8, recovery: &RecoveryStatus) {
        let (now, is_trusted) = (self.now, self.hosts[usize::from(index)].is_trusted(self.now));
        let (marks, excused) = (&recovery.marks, &mut self.hosts[usize::from(index)].marks_excused_until);
        // Its clock may run at half speed.
        let drawn_after =
            |until: Time| marks.confirmed_ms_ago.is_some_and(|age| now > until + ms(2 * age + 2));
        excused.take_if(|until| is_trusted && !marks.is_unproven && drawn_after(*until));
        let is_excused = excused.is_some() || !marks.is_kept;
        let needs_operator = recovery.awaits_attest || marks.is_exposed;
        require!(
            self.record,
            is_excused || !needs_operator,
            "a plain blackout needs no operator",
            "replica {index}: {marks:?}"
        );
        self.record.path(marks.vouching == quorum::Vouching::Mark, "a store claims its mark");
        for slot in &recovery.contested {
            let had_an_old_disk = self.hosts[usize::from(*slot)].has_lost_a_disk;
            require!(self.record, had_an_old_disk, "only an image's real disk contests", "replica {slot}");
        }
        self.record.path(!recovery.contested.is_empty(), "a real disk contests a resumption");
        self.record.path(marks.is_exposed, "a mark exposes a store");
        self.record.path(marks.surprises > 0, "a mark is taken over");
        self.record.path(is_trusted && marks.is_unproven && marks.confirmed_ms_ago.is_some(), "marks lapse");
    }
}
