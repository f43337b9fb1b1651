//! How many calls of each kind are with the cluster at once, so that a flood of one kind delays no other.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use client::{ChannelId, Error};
use tokio::{
    sync::{Semaphore, watch},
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
    updating: Mutex<HashMap<ChannelId, Updates>>,
}

/// Those of one channel that wait or are in flight.
#[derive(Default)]
struct Updates {
    count: usize,
    /// Each is closed once the writer has its update, or never will.
    in_line: Vec<watch::Receiver<()>>,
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

    /// Reads wait for the update from this call on. `request` must give it to the writer when it is called.
    pub fn update<T, F>(
        &self,
        channel: ChannelId,
        request: impl FnOnce() -> F,
    ) -> Result<impl Future<Output = Result<T, Status>>, Status>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (in_line, place) = watch::channel(());
        let updating = self.updating(channel, place)?;
        Ok(async move {
            let _updating = updating;
            let hand_over = || {
                let answer = request();
                drop(in_line);
                answer
            };
            self.updates.pass(hand_over).await
        })
    }

    /// The writer puts a read behind the channel's updates, but only behind those that it has been given.
    pub async fn wait_for_updates_in_line(&self, channel: ChannelId) {
        let in_line =
            self.updating.lock().expect("no holder panics").get(&channel).map(|all| all.in_line.clone());
        for mut place in in_line.unwrap_or_default() {
            let _ = place.changed().await;
        }
    }

    fn updating(&self, channel: ChannelId, place: watch::Receiver<()>) -> Result<Updating<'_>, Status> {
        let mut updating = self.updating.lock().expect("no holder panics");
        let updates = updating.entry(channel).or_default();
        if updates.count == MAX_UPDATES_OF_A_CHANNEL {
            return Err(busy("too many updates of this channel are waiting"));
        }
        updates.count += 1;
        updates.in_line.retain(|earlier| earlier.has_changed().is_ok());
        updates.in_line.push(place);
        Ok(Updating(self, channel))
    }
}

impl Line {
    /// Begins the request when its turn has come.
    pub async fn pass<T, F>(&self, request: impl FnOnce() -> F) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let turn = timeout(LONGEST_WAIT, self.turns.acquire()).await;
        let turn = turn.map_err(|_| busy("too many calls of this kind are waiting"))?;
        let mut answer = std::pin::pin!(request());
        let early = timeout(self.longest_turn, &mut answer).await;
        drop(turn);
        match early {
            Ok(answer) => answer,
            Err(_) => answer.await,
        }
        .map_err(status)
    }
}

impl Drop for Updating<'_> {
    fn drop(&mut self) {
        let mut updating = self.0.updating.lock().expect("no holder panics");
        if let Some(Updates { count: count @ 2.., in_line }) = updating.remove(&self.1) {
            updating.insert(self.1, Updates { count: count - 1, in_line });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, pin::pin};

    use futures_util::poll;

    use super::*;

    #[tokio::test]
    async fn a_read_waits_for_its_own_channels_updates_until_the_writer_has_them() {
        let (turns, id) = (Turns::new(), ChannelId(7));
        let backlog = turns.updates.turns.try_acquire_many(4096).unwrap();
        let mut update = pin!(turns.update(id, pending::<Result<(), Error>>).unwrap());
        assert!(poll!(&mut update).is_pending());
        let mut read = pin!(turns.wait_for_updates_in_line(id));
        assert!(poll!(&mut read).is_pending());
        assert!(poll!(pin!(turns.wait_for_updates_in_line(ChannelId(8)))).is_ready());
        drop(backlog);
        assert!(poll!(&mut update).is_pending() && poll!(&mut read).is_ready());
    }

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
