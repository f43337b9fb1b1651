//! Saving the monitors' updates, the guard's records and the manager as they were at one instant.
//!
//! LDK closes a channel whose monitor is newer than the manager. A manager that is newer would hold commitments
//! that the guard's records lack.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use channel::{ChannelId, Revocation};
use futures_util::{FutureExt, future::OptionFuture};
use lightning::{
    ln::channelmanager::AChannelManager,
    util::persist::{
        ARCHIVED_CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as ARCHIVE,
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
    },
};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::{
    appender::Appender,
    caches::Caches,
    completions::{Completions, Saved},
    cut::Cut,
    delta::{Bytes, Chunked},
    keys,
    log::{Change, Key},
    pacing::{Begin, Imminent, Pacing, Traffic},
    prepared::Prepared,
    repeated_claims::RepeatedClaims,
};
use crate::{TIMINGS, convert::LdkChannelId, guarded::Guarded, revoking::Revoking};

/// How long a change of the manager alone waits for a monitor's, which would otherwise have to wait for it.
const MANAGER_ALONE_AFTER: Duration = Duration::from_millis(100);

/// A loop that has begun no commit by then may be waiting for the caller's thread.
const TIME_TO_COMMIT: Duration = Duration::from_millis(100);

/// The timer would add too much to a shorter one.
const SHORTEST_PAUSE: Duration = Duration::from_millis(3);

pub(crate) type Saving = oneshot::Receiver<()>;

/// What goes into the next commit.
#[derive(Default)]
pub(crate) struct Staged {
    /// `None` removes the key.
    pub writes: BTreeMap<Key, Option<Bytes>>,
    /// Whole monitors that follow the commit at their own pace, each with the updates that it replaces.
    pub large: BTreeMap<Key, (Bytes, Vec<Key>)>,
    /// The updates that LDK is waiting for.
    pub updates: Vec<(LdkChannelId, u64)>,
    /// And those that are complete as soon as the cluster has their facts, if that comes first.
    pub revocations: Vec<LoneRevocation>,
    pub steps: Vec<Prepared>,
    due_at: Option<Instant>,
    waiting: Vec<oneshot::Sender<()>>,
}

pub(crate) struct LoneRevocation {
    pub fact: (ChannelId, Revocation),
    pub update: (LdkChannelId, u64),
}

fn revoked_by(steps: &[Prepared]) -> Vec<Arc<Guarded>> {
    steps.iter().filter(|step| step.has_revocation).map(|step| step.channel.clone()).collect()
}

fn change_of((key, bytes): (Key, Option<Bytes>)) -> Change {
    match bytes {
        Some(bytes) => Change::Put(key, bytes),
        None => Change::Remove(key),
    }
}

pub(crate) struct Commits {
    pub appender: Arc<Appender>,
    /// See [`super::PROOFS`].
    pub old_proofs: Option<Arc<[u8]>>,
    pub staged: Mutex<Staged>,
    pub completions: Completions,
    pub caches: Arc<Caches>,
    repeated_claims: Mutex<RepeatedClaims>,
    manager: Mutex<Chunked>,
    pacing: Mutex<Pacing>,
    pub traffic: Traffic,
    /// Of the last commit.
    steps: Mutex<Arc<[Prepared]>>,
    is_in_flight: AtomicBool,
    unsaved_since: Mutex<Option<Instant>>,
    /// The thread that last came to make a commit.
    committer: Mutex<Option<ThreadId>>,
    /// The store says that the node has run on it.
    has_run: AtomicBool,
}

impl Commits {
    pub fn new(appender: Arc<Appender>, old_proofs: Option<Arc<[u8]>>) -> Self {
        let manager = Mutex::new(Chunked::of(appender.log().get(&keys::manager()).unwrap_or_default()));
        let has_run = AtomicBool::new(appender.log().get(keys::HAS_RUN).is_some());
        let (staged, completions, caches, repeated_claims, pacing, steps, is_in_flight) = Default::default();
        Self {
            appender,
            old_proofs,
            staged,
            completions,
            caches,
            repeated_claims,
            manager,
            pacing,
            traffic: Traffic::default(),
            steps,
            is_in_flight,
            unsaved_since: Mutex::default(),
            committer: Mutex::default(),
            has_run,
        }
    }

    pub fn has_run(&self) -> bool {
        self.has_run.load(Ordering::Relaxed)
    }

    /// A node that has only been tried, and has had no channel, leaves nothing that a move could lose.
    pub fn is_in_use(&self) -> bool {
        let log = self.appender.log();
        let has_keys = |namespace| log.keys_under(&keys::join(namespace, "", "")).next().is_some();
        self.has_run() && (has_keys(MONITORS) || has_keys(ARCHIVE))
    }

    pub fn is_moving(&self) -> bool {
        self.appender.log().get(keys::MOVING).is_some()
    }

    pub fn commit_now(&self) {
        self.commit_within(Duration::ZERO);
    }

    /// Sees to it that a commit follows before long.
    pub fn commit_soon(&self) {
        self.commit_within(MANAGER_ALONE_AFTER);
    }

    fn commit_within(&self, time: Duration) {
        let (due_at, mut staged) = (Instant::now() + time, self.staged.lock());
        if staged.due_at.is_none_or(|other| due_at < other) {
            staged.due_at = Some(due_at);
            drop(staged);
            self.wake_at(due_at);
        }
    }

    /// Has the node call `process`.
    fn wake_at(&self, time: Instant) {
        let news = self.appender.news.clone();
        if time <= Instant::now() {
            return news.notifier.notify();
        }
        self.appender.cluster.runtime.spawn(async move {
            tokio::time::sleep_until(time.into()).await;
            news.notifier.notify();
        });
    }

    /// Saves the guard's writes in one entry, and blocks meanwhile. It is for when no manager is loaded.
    pub fn save_staged(&self) -> Result<(), client::Error> {
        let changes = mem::take(&mut self.staged.lock().writes).into_iter().map(change_of).collect();
        super::wait(self.appender.saved(self.appender.append(changes)))
    }

    /// Ends once the store has the manager as it is now, or a later one.
    pub async fn next_is_saved(&self) -> Result<(), client::Error> {
        self.save_next().await.map_err(|_| client::Error::Stopped)
    }

    /// The same for a caller that cannot wait. The node's loop is woken once it has the answer.
    pub fn save_next(&self) -> Saving {
        let (waiting, saved) = oneshot::channel();
        self.staged.lock().waiting.push(waiting);
        self.commit_now();
        saved
    }

    /// Whether the store gets the manager as it is now within `patience`. Only `process` makes a commit. If the caller
    /// holds that up, it can learn no more than that a majority is there to take this node's next.
    pub fn is_current_within(self: &Arc<Self>, patience: Duration) -> bool {
        let is_committer = *self.committer.lock() == Some(thread::current().id());
        let commits = self.clone();
        let outcome = async move {
            let mut saved = commits.save_next();
            let mut pause = if is_committer { Duration::ZERO } else { TIME_TO_COMMIT };
            loop {
                if let Ok(saved) = timeout(pause, &mut saved).await {
                    return saved.map_err(|_| client::Error::Stopped);
                }
                if commits.unsaved_since.lock().is_none() {
                    return commits.appender.cluster.insist(client::Writer::confirm).await;
                }
                pause = pause.max(SHORTEST_PAUSE);
            }
        };
        self.unsaved_for() < patience && self.appender.cluster.block_on_within(patience, outcome).is_ok()
    }

    /// How long the commit in flight has waited for the cluster.
    pub fn unsaved_for(&self) -> Duration {
        self.unsaved_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// LDK's background processor encodes the manager again as soon as its last write has returned, which stops every
    /// channel. A write that takes three times as long leaves most of the time to them.
    pub fn pace_manager_writes(&self) -> impl Future<Output = ()> + use<> {
        let time = Some(self.pacing.lock().encoding() * 3).filter(|time| *time >= SHORTEST_PAUSE);
        let runtime = &self.appender.cluster.runtime;
        let pause = time.map(|time| runtime.spawn(async move { tokio::time::sleep(time).await }));
        OptionFuture::from(pause).map(drop)
    }

    pub fn collect_completed(&self) -> Vec<(LdkChannelId, u64)> {
        let Saved { by_commit, as_facts } = self.completions.take_saved();
        if !by_commit.is_empty() {
            self.end_flight();
        }
        [by_commit, as_facts, self.completions.take_from_before_start()].concat()
    }

    /// The cluster has saved the revocation. Its update still goes into the next commit, as all that LDK does on it will.
    pub fn complete_revocation(&self, channel: ChannelId, revocation: Revocation) {
        let mut staged = self.staged.lock();
        if let Some(place) = staged.revocations.iter().position(|lone| lone.fact == (channel, revocation)) {
            self.completions.add_revocation(staged.revocations.swap_remove(place).update);
            drop(staged);
            self.appender.news.notifier.notify();
        }
    }

    fn end_flight(&self) {
        self.is_in_flight.store(false, Ordering::Release);
        self.appender.news.notifier.notify();
    }

    fn imminent(&self, manager: &impl AChannelManager) -> Imminent {
        let steps = self.steps.lock().clone();
        let revoked = revoked_by(&self.staged.lock().steps);
        let answers = steps.iter().any(|step| step.channel.ledger.lock().next_work().is_some())
            || self.appender.news.has_answers()
            || revoked.iter().any(|channel| channel.ledger.lock().revoking == Revoking::Sent)
            || self.completions.has_revocations();
        let (departures, arrivals) = (self.traffic.is_leaving(), self.traffic.is_arriving());
        Imminent { departures, arrivals, answers, forwards: manager.get_cm().needs_pending_htlc_processing() }
    }

    /// One is in flight at a time, so a busy node's commits grow and do not multiply.
    /// `facts` gives what its updates must also wait for.
    pub fn commit_if_due<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        manager: &impl AChannelManager,
        send_deferred_revocation: impl Fn(&Arc<Guarded>),
        facts: impl FnOnce() -> Option<F>,
    ) {
        *self.committer.lock() = Some(thread::current().id());
        let (mut last, now) = (self.manager.lock(), Instant::now());
        if self.staged.lock().due_at.is_none_or(|due| now < due) || self.is_in_flight.load(Ordering::Acquire)
        {
            return;
        }
        let imminent = self.imminent(manager);
        // A caller that waits for this commit takes a late start for none.
        let is_awaited = !self.staged.lock().waiting.is_empty();
        let begin = if is_awaited { Begin::Now } else { self.pacing.lock().begin(imminent, now) };
        let tentative_bytes = match begin {
            Begin::Now => 0,
            // After that, beginning again would cost those who wait more than it saves.
            Begin::Tentatively => last.len() / 2,
            Begin::Later(latest) => return self.wake_at(latest),
        };
        // This commit may hold forwards that the last one's revocations have freed, and their steps must wait for those.
        let revoked = revoked_by(&self.steps.lock());
        revoked.iter().for_each(send_deferred_revocation);
        match Cut::take(manager.get_cm(), &self.staged, &self.traffic, last.len(), tentative_bytes) {
            Some(cut) => self.save(cut, &mut last, facts),
            None => self.wake_at(now),
        }
    }

    fn save<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        Cut { mut staged, mut manager, fields, started }: Cut,
        last: &mut Chunked,
        facts: impl FnOnce() -> Option<F>,
    ) {
        self.is_in_flight.store(true, Ordering::Relaxed);
        self.pacing.lock().encoded(started.elapsed());
        tracing::trace!(target: TIMINGS, encoding_us = started.elapsed().as_micros());

        self.repeated_claims.lock().blank_out(&mut manager, fields);
        let manager = Arc::new(manager);
        let mut changes = vec![Change::Patch(keys::manager(), manager.clone(), last.replace(manager))];
        changes.extend(staged.writes.into_iter().map(change_of));
        if !self.has_run.swap(true, Ordering::Relaxed) {
            changes.push(Change::Put(keys::HAS_RUN.into(), Bytes::default()));
        }
        let (ticket, began) = (self.appender.append(changes), Instant::now());
        *self.unsaved_since.lock() = Some(began);
        for (key, (monitor, updates)) in staged.large {
            self.appender.append_monitor(key, monitor, updates.into_iter().map(Change::Remove).collect());
        }

        let facts = facts();
        staged.updates.extend(staged.revocations.iter().map(|lone| lone.update));
        let steps = Arc::<[_]>::from(staged.steps);
        *self.steps.lock() = steps.clone();
        let commits = self.clone();
        self.appender.cluster.runtime.spawn(async move {
            let appender = &commits.appender;
            // A step that outlived its commit could close the channel at a commitment that the store lacks.
            appender.saved(ticket).await?;
            *commits.unsaved_since.lock() = None;
            tracing::trace!(target: TIMINGS, commit_us = began.elapsed().as_micros());
            commits.pacing.lock().saving = began.elapsed();
            steps.iter().for_each(Prepared::send);
            staged.waiting.into_iter().for_each(|waiting| waiting.send(()).unwrap_or_default());
            if let Some(facts) = facts {
                facts.await;
            }
            // The flight lasts until LDK has taken these up, or they would wait out the next encoding.
            if staged.updates.is_empty() {
                commits.end_flight();
            } else {
                commits.completions.add(staged.updates);
                appender.news.notifier.notify();
            }
            Ok::<_, client::Error>(())
        });
    }
}
