//! Getting one update saved: three shares, one check, and signatures if it has their commitment.

use std::{sync::Arc, time::Duration};

use channel::{CommitmentSignatures, Update};
use quorum::{
    Answer, Duties, HEAVY_SIGNATURES, Proposal, REPLICAS, Refusal, ReplicaSet, Request, Time, Vector,
};
use signer::{LockedRelease, LockedSignatures, Release};

use super::{
    call::{Call, Ending},
    duties::{Duty, DutyTimes},
    link::Link,
    stages::Stage,
};

pub(super) struct Save {
    pub call: Call,
    proposal: Proposal,
    /// One replica checks and signs an ordinary update, so that it waits for one and not for the slower of two.
    /// A heavy one has a duty for each.
    duties: [Option<(Duties, Duty)>; 2],
    wants_signatures: bool,
    /// It opens only with shares of the same vector.
    release: Option<(Vector, LockedRelease)>,
    signatures: Option<LockedSignatures>,
    invalid: Option<Refusal>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every ending is the large one")]
pub(super) enum SaveEnding {
    Saved(Release, Option<CommitmentSignatures>),
    Refused(Refusal),
    Sealed,
}

impl Save {
    pub fn new(link: &Link, proposal: Proposal, wants_signatures: bool) -> Self {
        let mut save = Self {
            call: Call::new(link, Request::Update(proposal.clone(), Duties::default())),
            duties: Default::default(),
            wants_signatures,
            proposal,
            release: None,
            signatures: None,
            invalid: None,
        };
        save.draw_up_duties();
        save
    }

    pub fn update(&self) -> &Arc<Update> {
        &self.proposal.update
    }

    /// Returns how long a duty that this ends has stood in a queue.
    pub fn hear(
        &mut self,
        link: &mut Link,
        times: &mut DutyTimes,
        from: u8,
        vector: &Vector,
        answer: Answer,
    ) -> Option<Duration> {
        let (lacking, had_shares) = (self.lacking(), self.call.poll.has_majority());
        match answer {
            Answer::Checked(release) if lacking.check && *vector == link.vector => {
                self.release = Some((*vector, release));
                link.stages.note(Stage::Check, self.call.age(link));
            }
            Answer::Signed(signatures) if lacking.sign => {
                self.signatures = Some(signatures);
                link.stages.note(Stage::Signatures, self.call.age(link));
            }
            Answer::Checked(_) | Answer::Signed(_) => {}
            // Validity and the terms are the same everywhere, so one replica's word is enough.
            Answer::Refused(refusal @ (Refusal::Invalid(_) | Refusal::OverLimit(_))) => {
                self.invalid = Some(refusal)
            }
            answer => {
                let is_news = *vector == link.vector && self.call.poll.next_due(from).is_some();
                if !self.call.hear(link, from, vector, answer) {
                    self.duties.iter_mut().flatten().for_each(|(_, duty)| duty.declined(link, from));
                } else if !had_shares && is_news {
                    self.call.note_form(link, from);
                    if self.call.poll.has_majority() {
                        link.stages.note(Stage::Shares, self.call.age(link));
                        self.call.tell_the_spared(link);
                    }
                }
            }
        }
        let lacking = self.lacking();
        let is_done = |(parts, _): &mut (Duties, Duty)| parts.among(lacking) == Duties::default();
        let (_, done) = self.duties.iter_mut().find_map(|duty| duty.take_if(is_done))?;
        done.done(link, times, from)
    }

    /// Until then, only an answer can give it anything to do.
    pub fn next_due(&self, link: &Link) -> Time {
        self.duties.iter().flatten().map(|(_, duty)| duty.late_at).fold(self.call.next_due(link), Time::min)
    }

    pub fn has_all_answers(&self) -> bool {
        self.lacking() == Duties::default() && self.call.poll.has_majority()
    }

    pub fn has_passed_trial(&self) -> bool {
        self.proposal.is_trial && self.lacking() == Duties::default()
    }

    /// Ends the save, or sends whatever is due.
    pub fn drive(&mut self, link: &mut Link, times: &mut DutyTimes, id: u64) -> Option<SaveEnding> {
        if self.release.take_if(|(vector, _)| *vector != link.vector).is_some() {
            self.abandon(link);
            self.draw_up_duties();
        }
        if self.has_passed_trial() {
            self.proposal.is_trial = false;
            self.call = Call::new(link, Request::Update(self.proposal.clone(), Duties::default()));
        }
        let ending = match (self.invalid.take(), self.call.ending(link)) {
            (Some(refusal), _) | (_, Some(Ending::Refused(refusal))) => Some(SaveEnding::Refused(refusal)),
            _ if self.has_all_answers() => self.open(),
            _ => self.call.is_sealed(link).then_some(SaveEnding::Sealed),
        };
        if ending.is_none() {
            self.ask(link, times, id);
        }
        ending
    }

    pub fn abandon(&mut self, link: &mut Link) {
        self.duties.iter_mut().flatten().for_each(|(_, duty)| duty.release(link));
    }

    fn lacking(&self) -> Duties {
        Duties { check: self.release.is_none(), sign: self.wants_signatures && self.signatures.is_none() }
    }

    fn draw_up_duties(&mut self) {
        let (Update { channel, step, .. }, lacking) = (&**self.update(), self.lacking());
        let to_check = step.holder.as_ref().map_or(0, |ours| 1 + ours.commitment.htlcs.len());
        let theirs = step.counterparty.as_ref().filter(|_| lacking.sign);
        let to_sign = theirs.map_or(0, |theirs| 1 + theirs.commitment.htlcs.len());
        let duty = |check, sign, signatures| Some((Duties { check, sign }, Duty::new(*channel, signatures)));
        self.duties = if lacking.sign && to_check.max(to_sign) > HEAVY_SIGNATURES {
            [duty(true, false, to_check), duty(false, true, to_sign)]
        } else {
            [duty(true, lacking.sign, to_check.max(to_sign)), None]
        };
    }

    fn open(&self) -> Option<SaveEnding> {
        let mut shares = self.call.poll.answers().filter_map(|(replica, answer)| match answer {
            Answer::Accepted(share) => Some((replica, *share)),
            _ => None,
        });
        let release = self.release.as_ref()?.1.open([shares.next()?, shares.next()?, shares.next()?])?;
        let signatures = match &self.signatures {
            Some(locked) => Some(locked.open(&release)?),
            None => None,
        };
        Some(SaveEnding::Saved(release, signatures))
    }

    fn ask(&mut self, link: &mut Link, times: &mut DutyTimes, id: u64) {
        let mut assigned = [ReplicaSet::default(); 2];
        for (new, (_, duty)) in assigned.iter_mut().zip(self.duties.iter_mut().flatten()) {
            *new = duty.assign(link, times);
        }
        if !self.proposal.is_trial {
            self.call.ask_few(link, assigned.iter().flat_map(|new| new.iter()).collect());
        }
        let (due, lacking) = (self.call.take_due(link), self.lacking());
        let mut asked = [None::<Duties>; REPLICAS];
        due.iter()
            .filter(|_| !self.proposal.is_trial)
            .for_each(|replica| asked[usize::from(replica)] = Some(Duties::default()));
        for (new, (parts, duty)) in assigned.into_iter().zip(self.duties.iter_mut().flatten()) {
            let parts = parts.among(lacking);
            // A replica that is sent the update again is reminded of its duty too.
            for holder in duty.holders.iter().filter(|one| new.contains(*one) || due.contains(*one)) {
                let Duties { check, sign } = asked[usize::from(holder)].unwrap_or_default();
                asked[usize::from(holder)] =
                    Some(Duties { check: check || parts.check, sign: sign || parts.sign });
            }
        }
        // Duties go first, since they take longest.
        for (check, sign) in [(true, true), (true, false), (false, true), (false, false)] {
            let duties = Duties { check, sign };
            let to: ReplicaSet =
                ReplicaSet::ALL.iter().filter(|to| asked[usize::from(*to)] == Some(duties)).collect();
            if !to.is_empty() {
                link.send(to, id, Request::Update(self.proposal.clone(), duties));
            }
        }
    }
}
