//! The machine, behind the one lock that orders its writes.

use std::{
    sync::{Arc, Weak},
    time::Instant,
};

use consensus::{Action, Effects, Job, Outcome, Replica};
use parking_lot::{Mutex, MutexGuard, RwLock};
use quorum::{Address, Message, Snapshot, Status, Time};
use signer::Signer;
use store::{Flusher, HistoryReader};
use tokio::sync::Notify;

use crate::{dispatch::Dispatcher, metrics::Timings, settings::Agreement};

/// Writes waiting for the flusher beyond which one node's backlog would delay the others: about 10 ms of them.
const CONGESTED_WRITES: usize = 1 << 10;
/// Writes waiting for the flusher: about 150 ms of them at 30,000 updates a second.
const BUSY_WRITES: usize = 1 << 14;
/// Half of what the flusher holds before it blocks, which would block the I/O thread with it.
const STALLED_WRITES: usize = 1 << 16;

/// A job's answer, and what it has to tell the machine.
pub(crate) type Finished = (Option<(Address, Message)>, Option<Outcome>);

/// How far the disk is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Normal,
    /// Updates are refused, which leaves room for freezes and penalties.
    Busy,
    /// Nothing is taken, so that memory stays bounded while a disk hangs.
    Stalled,
}

/// A running replica, for any thread that needs to tell it or ask it something.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

struct Shared {
    /// `None` once stopped.
    running: Mutex<Option<(Replica, Flusher<Action>)>>,
    dispatcher: Arc<Dispatcher>,
    /// Replaced whenever a peer names its settings.
    signer: RwLock<Arc<Signer>>,
    /// It keeps the data folder locked, which a handle that outlives the replica must not.
    history: Weak<HistoryReader>,
    timings: Timings,
    started: Instant,
    rest_ended: Notify,
}

impl Handle {
    /// The machine's time starts now, at zero.
    pub(crate) fn new(
        machine: Replica,
        flusher: Flusher<Action>,
        dispatcher: Arc<Dispatcher>,
        signer: Arc<Signer>,
        history: Weak<HistoryReader>,
        timings: Timings,
    ) -> Self {
        let running = Mutex::new(Some((machine, flusher)));
        Self(Arc::new(Shared {
            running,
            dispatcher,
            signer: RwLock::new(signer),
            history,
            timings,
            started: Instant::now(),
            rest_ended: Notify::new(),
        }))
    }

    /// Runs `step` on the machine, then carries out its effects. `None` once the replica has stopped.
    ///
    /// Every update waits while `step` runs, so keep it to about 100 microseconds.
    pub fn drive<T>(&self, step: impl FnOnce(&mut Replica, Time) -> T) -> Option<T> {
        let mut running = self.0.running.lock();
        let (machine, flusher) = running.as_mut()?;
        let began = self.0.started.elapsed();
        let was_resting = machine.is_resting();
        let result = step(machine, began);
        let may_have_rested = was_resting || machine.is_resting();
        let Effects { writes, now, after_flush } = machine.effects();
        // Still under the lock, so that the log has the machine's order and no answer overtakes a write.
        self.0.dispatcher.watcher.written(writes);
        if writes.is_empty() && (after_flush.is_empty() || flusher.pending() == 0) {
            now.append(after_flush);
        } else if after_flush.is_empty() && !writes.iter().any(|write| write.change.needs_flush()) {
            flusher.submit_quietly(writes.drain(..));
        } else {
            flusher.submit(writes.drain(..), after_flush.drain(..));
        }
        #[expect(clippy::drain_collect, reason = "the machine's list keeps its memory")]
        let mut now: Vec<_> = now.drain(..).collect();
        if may_have_rested && !machine.is_resting() {
            self.0.rest_ended.notify_one();
        }
        let held = self.0.started.elapsed() - began;
        // Work that goes on in the next turn would else take the lock again before a waiting thread woke.
        if now.iter().any(|action| matches!(action, Action::Run(job) if job.is_next_turn())) {
            MutexGuard::unlock_fair(running)
        } else {
            drop(running)
        }
        let brief = now.pop_if(|last| matches!(last, Action::Run(job) if job.is_brief()));
        self.0.dispatcher.perform(now);
        if let Some(Action::Run(job)) = brief {
            self.0.dispatcher.perform(self.hand_in(self.run(job)));
        }
        self.0.timings.lock_hold.observe(held.as_secs_f64());
        Some(result)
    }

    pub(crate) async fn end_of_rest(&self) {
        self.0.rest_ended.notified().await
    }

    pub(crate) fn timings(&self) -> &Timings {
        &self.0.timings
    }

    /// `None` once the replica has stopped.
    pub fn status(&self) -> Option<Status> {
        self.drive(|machine, now| machine.status(now))
    }

    pub(crate) fn is_new_successor(&self) -> bool {
        self.drive(|machine, _| machine.is_new_successor()) == Some(true)
    }

    pub(crate) fn signer(&self) -> Arc<Signer> {
        self.0.signer.read().clone()
    }

    pub(crate) fn follow(&self, agreement: &Agreement) {
        let signer = Arc::new(agreement.signer().with_birth_of(&self.signer()));
        *self.0.signer.write() = signer.clone();
        self.drive(|machine, _| machine.set_settings(signer, agreement.report()));
    }

    /// Takes neither the machine's lock nor a socket's.
    pub(crate) fn run(&self, job: Job) -> Finished {
        self.0.history.upgrade().map_or((None, None), |history| job.run(&self.signer(), &*history))
    }

    /// Returns the job's answer, to be sent.
    pub(crate) fn hand_in(&self, (answer, outcome): Finished) -> Option<Action> {
        if let Some(outcome) = outcome {
            self.drive(|machine, now| machine.finished(now, outcome));
        }
        answer.map(|(to, message)| Action::Send(to, message))
    }

    pub(crate) fn load(&self) -> Load {
        let writes = self.0.running.lock().as_ref().map_or(0, |(_, flusher)| flusher.pending());
        if writes >= STALLED_WRITES {
            Load::Stalled
        } else if writes >= BUSY_WRITES {
            Load::Busy
        } else {
            Load::Normal
        }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.0.running.lock().as_ref().is_some_and(|(_, flusher)| flusher.pending() >= CONGESTED_WRITES)
    }

    /// Whether a disk that hangs under load must be given up before every request is refused.
    pub(crate) fn is_about_to_stall(&self) -> bool {
        self.0.running.lock().as_ref().is_some_and(|(_, flusher)| flusher.pending() >= STALLED_WRITES / 4 * 3)
    }

    /// `None` once the replica has stopped.
    pub(crate) fn flush_progress(&self) -> Option<u64> {
        self.0.running.lock().as_ref().map(|(_, flusher)| flusher.progress())
    }

    /// `None` once the replica has stopped.
    pub(crate) fn set_machine_load(&self, load: f64) -> Option<()> {
        self.0.running.lock().as_ref().map(|(_, flusher)| flusher.set_machine_load(load))
    }

    pub(crate) fn usual_flush_ms(&self) -> u32 {
        self.0.running.lock().as_ref().map_or(0, |(_, flusher)| flusher.usual_flush().as_millis() as u32)
    }

    /// Updates go on between the slices.
    pub(crate) async fn rewrite_records(&self) {
        let Some(mut snapshot) = self.drive(|machine, _| Snapshot::of(machine.image())) else { return };
        loop {
            match &*self.0.running.lock() {
                Some((machine, flusher)) if let Some(records) = snapshot.advance(machine.image()) => {
                    return flusher.rewrite(records);
                }
                Some(_) => {}
                None => return,
            }
            tokio::task::yield_now().await;
        }
    }

    pub(crate) fn dispatcher(&self) -> &Dispatcher {
        &self.0.dispatcher
    }

    /// Flushes what is queued, and closes the store.
    pub(crate) fn stop(&self) {
        let running = self.0.running.lock().take();
        drop(running);
    }
}
