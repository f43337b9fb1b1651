//! Getting one update saved: three shares, one check, and signatures if it has their commitment.

use std::{sync::Arc, time::Duration};

use channel::{CommitmentSignatures, Update};
use signer::{LockedRelease, LockedSignatures, Release};

use super::{
    call::{Call, Ending},
    duties::{Duty, DutyTimes},
    link::Link,
};
use crate::{Answer, Duties, Proposal, Refusal, ReplicaSet, Request, Time, Vector};

pub(super) struct Save {
    pub call: Call,
    proposal: Proposal,
    check: Option<Duty>,
    sign: Option<Duty>,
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
    pub fn new(link: &Link, proposal: Proposal, sign: bool) -> Self {
        let theirs = proposal.update.step.counterparty.as_ref().filter(|_| sign);
        Self {
            call: Call::new(link, Request::Update(proposal.clone(), Duties::default())),
            check: Some(check_duty(&proposal.update)),
            sign: theirs.map(|theirs| Duty::sign(proposal.update.channel, 1 + theirs.commitment.htlcs.len())),
            proposal,
            release: None,
            signatures: None,
            invalid: None,
        }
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
        match answer {
            Answer::Checked(release) if *vector == link.vector => {
                self.release = Some((*vector, release));
                return self.check.take()?.done(link, times, from);
            }
            Answer::Checked(_) => {}
            Answer::Signed(signatures) => {
                let duty = self.sign.take()?;
                self.signatures = Some(signatures);
                return duty.done(link, times, from);
            }
            // Validity and the terms are the same everywhere, so one replica's word is enough.
            Answer::Refused(refusal @ (Refusal::Invalid(_) | Refusal::OverLimit(_))) => {
                self.invalid = Some(refusal)
            }
            answer => {
                if !self.call.hear(link, from, vector, answer) {
                    self.duties().for_each(|duty| duty.declined(link, from));
                }
            }
        }
        None
    }

    /// Until then, only an answer can give it anything to do.
    pub fn next_due(&self, link: &Link) -> Time {
        self.check.iter().chain(&self.sign).map(|duty| duty.late_at).fold(self.call.next_due(link), Time::min)
    }

    pub fn has_all_answers(&self) -> bool {
        self.check.is_none() && self.sign.is_none() && self.call.poll.has_majority()
    }

    /// Ends the save, or sends whatever is due.
    pub fn drive(&mut self, link: &mut Link, times: &DutyTimes, id: u64) -> Option<SaveEnding> {
        if self.release.take_if(|(vector, _)| *vector != link.vector).is_some() {
            self.check = Some(check_duty(self.update()));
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
        self.duties().for_each(|duty| duty.release(link));
    }

    fn duties(&mut self) -> impl Iterator<Item = &mut Duty> {
        self.check.iter_mut().chain(&mut self.sign)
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

    fn ask(&mut self, link: &mut Link, times: &DutyTimes, id: u64) {
        let due = self.call.take_due(link);
        // A replica that is sent the update again is reminded of its duty too.
        let mut asked = |duty: &mut Option<Duty>| -> ReplicaSet {
            let Some(duty) = duty else { return ReplicaSet::default() };
            let new = duty.assign(link, times);
            duty.holders.iter().filter(|holder| new == Some(*holder) || due.contains(*holder)).collect()
        };
        let (checkers, signers) = (asked(&mut self.check), asked(&mut self.sign));
        if due.is_empty() && checkers.is_empty() && signers.is_empty() {
            return;
        }
        for (check, sign) in [(true, true), (true, false), (false, true), (false, false)] {
            let candidates = if check || sign { ReplicaSet::ALL } else { due };
            let to: ReplicaSet = candidates
                .iter()
                .filter(|to| checkers.contains(*to) == check && signers.contains(*to) == sign)
                .collect();
            if !to.is_empty() {
                link.send(to, id, Request::Update(self.proposal.clone(), Duties { check, sign }));
            }
        }
    }
}

fn check_duty(update: &Update) -> Duty {
    Duty::check(
        update.channel,
        update.step.holder.as_ref().map_or(0, |holder| 1 + holder.commitment.htlcs.len()),
    )
}
