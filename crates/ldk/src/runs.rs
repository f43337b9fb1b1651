//! Noticing that the replicas have restarted, after which they may be on backups.

use client::{Error, Refusal, Status};
use futures_util::{StreamExt, stream::FuturesUnordered};
use wire::REPLICAS;

use crate::cluster::Cluster;

/// A replica, and the run of its process if its release tells that.
type Run = (u8, Option<u64>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Continuity {
    Unbroken,
    /// One answer may be from before all five went down, and another from after. The next majority will tell.
    Unsure,
    Broken,
}

/// The worst comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Settled,
    /// They are waiting for a proof.
    Unproven,
    /// A proven loss is waiting for the operator.
    Behind,
}

impl Standing {
    pub fn of(majority: &[Status]) -> Self {
        match is_waiting(majority) {
            _ if majority.iter().any(|status| status.recovery.setback.is_some()) => Self::Behind,
            true => Self::Unproven,
            false => Self::Settled,
        }
    }
}

pub(crate) fn is_waiting(majority: &[Status]) -> bool {
    majority.iter().all(|status| status.recovery.proof_wait_ms.is_some())
}

#[derive(Default)]
pub(crate) struct Runs {
    /// Each was up together with an earlier one of them, or before the last break was dealt with.
    known: [Option<Option<u64>>; REPLICAS],
    last: Vec<Run>,
}

impl Runs {
    pub fn of(majority: &[Status]) -> Self {
        let mut runs = Self::default();
        runs.follow(majority);
        runs
    }

    /// Whether some replica has been up at every moment since the last majority answered.
    pub fn follow(&mut self, majority: &[Status]) -> Continuity {
        self.follow_runs(majority.iter().map(|status| (status.replica, status.recovery.run)).collect())
    }

    fn follow_runs(&mut self, runs: Vec<Run>) -> Continuity {
        let is_broken = !runs.iter().any(|run| self.knows(run));
        let last = std::mem::replace(&mut self.last, runs.clone());
        for (replica, run) in if is_broken { runs } else { last } {
            self.known[usize::from(replica)] = Some(run);
        }
        match is_broken {
            true => Continuity::Broken,
            false if self.last.iter().all(|run| self.knows(run)) => Continuity::Unbroken,
            false => Continuity::Unsure,
        }
    }

    fn knows(&self, (replica, run): &Run) -> bool {
        self.known[usize::from(*replica)] == Some(*run)
    }
}

impl Cluster {
    /// Of the first three replicas to answer.
    pub async fn statuses(&self) -> Result<Vec<Status>, Error> {
        let mut asked: FuturesUnordered<_> =
            (0..).take(REPLICAS).map(|replica| self.writer.status_of(replica)).collect();
        let mut majority = Vec::new();
        while let Some(status) = asked.next().await {
            match status {
                Ok(status) => majority.push(status),
                Err(error @ (Error::Fenced | Error::Stopped)) => return Err(error),
                Err(_) => {}
            }
            if majority.len() > REPLICAS / 2 {
                return Ok(majority);
            }
        }
        Err(Error::Refused(Refusal::NoMajority))
    }
}

#[cfg(test)]
mod tests {
    use super::{Continuity::*, *};

    #[test]
    fn answers_from_both_sides_of_a_blackout_do_not_hide_it() {
        let mut runs = Runs::default();
        let mut after =
            |answers: [(u8, u64); 3]| runs.follow_runs(answers.map(|(at, run)| (at, Some(run))).into());
        assert_eq!(after([(0, 1), (1, 1), (2, 1)]), Broken);
        assert_eq!(after([(0, 1), (1, 1), (2, 2)]), Unsure);
        assert_eq!(after([(0, 1), (1, 1), (2, 2)]), Unbroken);
        assert_eq!(after([(0, 1), (1, 3), (2, 3)]), Unsure);
        assert_eq!(after([(0, 3), (1, 3), (2, 3)]), Broken);
        assert_eq!(after([(0, 3), (1, 3), (2, 3)]), Unbroken);
    }
}
