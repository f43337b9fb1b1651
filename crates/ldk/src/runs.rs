//! Noticing that the replicas have restarted, after which they may be on backups.

use client::{Error, Refusal, Status};
use futures_util::{StreamExt, stream::FuturesUnordered};
use wire::REPLICAS;

use crate::cluster::Cluster;

/// The run of each replica's process when it last answered.
#[derive(Default)]
pub(crate) struct Runs([Option<Option<u64>>; REPLICAS]);

impl Runs {
    pub fn of(majority: &[Status]) -> Self {
        let mut runs = Self::default();
        runs.have_all_changed(majority);
        runs
    }

    /// Whether none of this majority is known to have been up all the time since the last one answered.
    pub fn have_all_changed(&mut self, majority: &[Status]) -> bool {
        let before = self.0;
        majority.iter().for_each(|status| self.0[usize::from(status.replica)] = Some(status.recovery.run));
        majority.iter().all(|status| before[usize::from(status.replica)] != Some(status.recovery.run))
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
