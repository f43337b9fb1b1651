//! How many calls of each kind are with the cluster at once, so that a flood of one kind delays no other.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use client::{ChannelId, Error};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use tonic::Status;

use crate::errors::{busy, status};

const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A channel takes one step at a time, so the rest are retries.
const MAX_UPDATES_OF_A_CHANNEL: usize = 16;
/// More points than this take a replica's worker over a millisecond.
const FEW_POINTS: u32 = 30;
/// So do more facts than this, and their bytes stand before updates on every link.
const FEW_FACTS: usize = 30;
/// Doubted replicas keep facts at once, though the call then waits in vain. It must not keep other facts from them.
const FACTS_TURN: Duration = Duration::from_millis(200);

/// Each line is well inside the writer's own limit, at which it would refuse everyone alike.
pub(crate) struct Turns {
    updates: Line,
    /// These wait for the replicas' next measure of the fee wallet.
    pub forwards: Line,
    pub closes: Line,
    pub reads: Line,
    pub pages: Line,
    few_facts: Line,
    many_facts: Line,
    few_points: Line,
    many_points: Line,
    updating: Mutex<HashMap<ChannelId, usize>>,
}

/// First come, first served.
pub(crate) struct Line {
    turns: Semaphore,
    /// After this a call goes on without its turn.
    longest_turn: Duration,
}

/// One of a channel's updates that wait or are in flight.
struct Updating<'a>(&'a Turns, ChannelId);

impl Turns {
    pub fn new() -> Self {
        let line = |at_once| Line { turns: Semaphore::new(at_once), longest_turn: Duration::MAX };
        Self {
            updates: line(4096),
            forwards: line(4096),
            closes: line(4096),
            reads: line(128),
            pages: line(2),
            few_facts: Line { longest_turn: FACTS_TURN, ..line(1024) },
            many_facts: Line { longest_turn: FACTS_TURN, ..line(2) },
            few_points: line(32),
            many_points: line(2),
            updating: Mutex::default(),
        }
    }

    pub fn facts(&self, count: usize) -> &Line {
        if count <= FEW_FACTS { &self.few_facts } else { &self.many_facts }
    }

    pub fn points(&self, count: u32) -> &Line {
        if count <= FEW_POINTS { &self.few_points } else { &self.many_points }
    }

    /// `request` gives the update to the writer when its turn has come, or refuses it.
    pub async fn update<T, F>(
        &self,
        channel: ChannelId,
        request: impl FnOnce() -> Result<F, Status>,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let _updating = self.updating(channel)?;
        let _turn = self.updates.turn().await?;
        request()?.await.map_err(status)
    }

    fn updating(&self, channel: ChannelId) -> Result<Updating<'_>, Status> {
        let mut updating = self.updating.lock().expect("no holder panics");
        let count = updating.entry(channel).or_default();
        if *count == MAX_UPDATES_OF_A_CHANNEL {
            return Err(busy("too many updates of this channel are waiting"));
        }
        *count += 1;
        Ok(Updating(self, channel))
    }
}

impl Line {
    /// Begins the request when its turn has come.
    pub async fn pass<T, F>(&self, request: impl FnOnce() -> F) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let turn = self.turn().await?;
        let mut answer = std::pin::pin!(request());
        let early = timeout(self.longest_turn, &mut answer).await;
        drop(turn);
        match early {
            Ok(answer) => answer,
            Err(_) => answer.await,
        }
        .map_err(status)
    }

    async fn turn(&self) -> Result<SemaphorePermit<'_>, Status> {
        let turn = timeout(LONGEST_WAIT, self.turns.acquire()).await;
        turn.ok().and_then(Result::ok).ok_or_else(|| busy("too many calls of this kind are waiting"))
    }
}

impl Drop for Updating<'_> {
    fn drop(&mut self) {
        let mut updating = self.0.updating.lock().expect("no holder panics");
        if let Some(count @ 2..) = updating.remove(&self.1) {
            updating.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_full_takes_no_turn_from_updates_or_few_facts() {
        let turns = Turns::new();
        let _floods = [&turns.forwards, turns.facts(FEW_FACTS + 1)]
            .map(|line| line.turns.try_acquire_many(line.turns.available_permits() as u32).unwrap());
        assert_eq!(
            [&turns.updates, turns.facts(FEW_FACTS)].map(|line| line.turns.available_permits()),
            [4096, 1024]
        );
    }
}
