//! Plays a workload open-loop against a signer and its store.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use channel::{ChannelId, ChannelState, Revocation};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, block_in_place};
use trace::Op;

use crate::results::{Measurement, percentiles};
use crate::signing::{Answer, Applied, ValidatingSigner};
use crate::store::{MAX_REVOCATIONS, Store};
use crate::workload::{Action, Request, Workload};

/// How long after a trace's end its updates may still finish.
const GRACE: Duration = Duration::from_secs(20);
const OPENINGS_IN_FLIGHT: usize = 256;
/// Far more than arrive during one write of them.
const REVOCATIONS_WAITING: usize = 65_536;

/// What every update of a run uses.
struct Shared<S> {
    signer: Arc<ValidatingSigner>,
    store: Arc<S>,
    revocations: mpsc::Sender<(ChannelId, Revocation)>,
}

struct Finished {
    request: Arc<Request>,
    answer: Answer,
    wait: Duration,
}

/// Opens the channels, plays the schedule, and then checks every answer and the store's contents.
pub async fn play<S: Store>(
    workload: &Workload,
    signer: &Arc<ValidatingSigner>,
    store: &Arc<S>,
    mut inject: impl FnMut(&Op) -> Result<()>,
) -> Result<Measurement> {
    store.clear().await?;
    let open = |request| async move { anyhow::Ok(update(signer, &**store, None, request).await?.0) };
    let opening = stream::iter(&workload.openings).map(|request| open(request)).buffered(OPENINGS_IN_FLIGHT);
    let opened: Vec<_> = opening.try_collect().await?;

    // Each update waits for the state that its channel's last one hands on, which keeps one in flight.
    let mut newest = Vec::new();
    for state in opened {
        let (hand_on, next) = oneshot::channel();
        hand_on.send(state).expect("the receiver is right here");
        newest.push(next);
    }
    let (revocations, waiting) = mpsc::channel(REVOCATIONS_WAITING);
    let revoking = tokio::spawn(save_revocations(store.clone(), waiting));
    let shared = Arc::new(Shared { signer: signer.clone(), store: store.clone(), revocations });
    let mut tasks = JoinSet::new();
    let start = Instant::now();
    // A thread's sleep is good to tens of microseconds, and tokio's only to a millisecond.
    block_in_place(|| {
        for (at, action) in &workload.schedule {
            let due = start + *at;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            match action {
                Action::Fault(op) => inject(op)?,
                Action::Update(request) => {
                    let (hand_on, next) = oneshot::channel();
                    let previous = std::mem::replace(&mut newest[request.state.id().0 as usize], next);
                    tasks.spawn(timed(shared.clone(), request.clone(), due, previous, hand_on));
                }
            }
        }
        anyhow::Ok(())
    })?;

    let (offered, mut finished) = (tasks.len(), Vec::new());
    let deadline = tokio::time::Instant::now() + GRACE;
    while let Ok(Some(outcome)) = tokio::time::timeout_at(deadline, tasks.join_next()).await {
        finished.extend(outcome??);
    }
    tasks.shutdown().await;
    drop(shared);
    revoking.await??;
    finished.par_iter().try_for_each(|done: &Finished| done.request.verify(signer, &done.answer))?;
    if finished.len() == offered {
        let expected =
            newest.iter_mut().map(|state| Ok(state.try_recv()?.seq)).collect::<Result<Vec<_>>>()?;
        ensure!(
            store.read_back().await? == expected,
            "the store does not hold the updates that it confirmed"
        );
    }
    let wait_ms = percentiles(finished.iter().map(|done| done.wait).collect());
    Ok(Measurement { offered: offered as u64, saved: finished.len() as u64, wait_ms })
}

/// One update, timed from when it was due, and then the untimed revocation that answers it.
/// `None` if the channel's last update failed, which that one reports.
async fn timed(
    shared: Arc<Shared<impl Store>>,
    request: Arc<Request>,
    due: Instant,
    previous: oneshot::Receiver<Arc<ChannelState>>,
    hand_on: oneshot::Sender<Arc<ChannelState>>,
) -> Result<Option<Finished>> {
    let Ok(previous) = previous.await else { return Ok(None) };
    let (state, answer) = update(&shared.signer, &*shared.store, Some(previous), &request).await?;
    let wait = due.elapsed();
    drop(hand_on.send(state.clone()));
    // Lets the channel's next update go first.
    tokio::task::yield_now().await;

    let revocation = request.state.revocation_of(request.state.number() - 1);
    state.check_revocation(&revocation)?;
    // If the writer has failed, its own error ends the run.
    let _ = shared.revocations.send((state.id.id, revocation)).await;
    Ok(Some(Finished { request, answer, wait }))
}

/// Writes all that are waiting at once. A write each would double the commits that updates compete with.
async fn save_revocations(
    store: Arc<impl Store>,
    mut waiting: mpsc::Receiver<(ChannelId, Revocation)>,
) -> Result<()> {
    let mut batch = Vec::new();
    while waiting.recv_many(&mut batch, MAX_REVOCATIONS).await > 0 {
        // A channel's later secret yields its earlier ones.
        store.save_revocations(batch.drain(..).collect()).await?;
    }
    Ok(())
}

async fn update(
    signer: &Arc<ValidatingSigner>,
    store: &impl Store,
    previous: Option<Arc<ChannelState>>,
    request: &Request,
) -> Result<(Arc<ChannelState>, Answer)> {
    let applied = Arc::new(Applied::new(previous, request)?);
    let answer = signer.answer(&applied).await?;
    store.save(applied.state.id.id, applied.state.seq, borsh::to_vec(&applied.update)?).await?;
    Ok((applied.state.clone(), answer))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Memory, Revocations};
    use crate::traces::{Fault, Traces};

    /// Slow enough for the busy channel's updates to queue.
    #[derive(Default)]
    struct Slow {
        memory: Memory,
        forgets: bool,
    }

    impl Store for Slow {
        async fn clear(&self) -> Result<()> {
            self.memory.clear().await
        }

        async fn save(&self, channel: ChannelId, seq: u64, update: Vec<u8>) -> Result<()> {
            tokio::time::sleep(Duration::from_millis(20)).await;
            self.memory.save(channel, seq, update).await
        }

        async fn save_revocations(&self, revocations: Revocations) -> Result<()> {
            self.memory.save_revocations(revocations).await
        }

        async fn read_back(&self) -> Result<Vec<u64>> {
            Ok(self
                .memory
                .read_back()
                .await?
                .into_iter()
                .map(|seq| if self.forgets { 0 } else { seq })
                .collect())
        }
    }

    fn workload(signer: &ValidatingSigner) -> Workload {
        let folder = tempfile::tempdir().unwrap();
        let traces = Traces { folder: folder.path().into(), channels: 20, seconds: 1, seed: 3 };
        Workload::prepare(&traces.write(100, Some(Fault::Kill)).unwrap(), signer).unwrap()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn every_update_is_saved_in_order_and_followed_by_its_revocation() {
        let (signer, store) = (Arc::new(ValidatingSigner::new()), Arc::new(Slow::default()));
        let (workload, mut faults) = (workload(&signer), Vec::new());
        let inject = |op: &Op| {
            faults.push(op.clone());
            Ok(())
        };
        let measured = play(&workload, &signer, &store, inject).await.unwrap();
        let updates = workload.updates().count() as u64;
        assert!(updates > 50);
        let revoked = store.memory.revocations.lock().values().map(|newest| newest.number + 1).sum();
        assert_eq!([measured.offered, measured.saved, revoked], [updates; 3]);
        assert_eq!(faults, [Op::Kill { replica: 0 }, Op::Start { replica: 0 }]);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_store_that_loses_confirmed_updates_fails_the_run() {
        let signer = Arc::new(ValidatingSigner::new());
        let store = Arc::new(Slow { forgets: true, ..Slow::default() });
        let error = play(&workload(&signer), &signer, &store, |_| Ok(())).await.unwrap_err();
        assert!(error.to_string().contains("does not hold"));
    }

    #[tokio::test]
    async fn a_wrong_secret_or_signature_is_caught() {
        let signer = Arc::new(ValidatingSigner::new());
        let workload = workload(&signer);
        let request = workload.updates().next().unwrap();
        let opening = &workload.openings[request.state.id().0 as usize];
        let store = Memory::default();
        let (opened, first) = update(&signer, &store, None, opening).await.unwrap();
        let (_, second) = update(&signer, &store, Some(opened), request).await.unwrap();
        request.verify(&signer, &second).unwrap();
        assert!(request.verify(&signer, &Answer { secret: second.secret, ..first }).is_err());
        assert!(request.verify(&signer, &Answer { secret: None, ..second }).is_err());
    }
}
