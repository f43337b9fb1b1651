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

use futures_util::{FutureExt, future::OptionFuture};
use lightning::{
    io,
    util::{
        persist::{
            ARCHIVED_CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as ARCHIVE,
            CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        },
        ser::{Writeable, Writer},
    },
};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::{
    appender::Appender,
    caches::Caches,
    collected::CollectedFlags,
    completions::Completions,
    delta::{Bytes, Chunked},
    keys,
    log::{Change, Key},
    monitors::Prepared,
    repeated_claims::{Fields, RepeatedClaims},
    tokens::Tokens,
};
use crate::{CLAIM_NAMESPACE, PREIMAGE_NAMESPACE, TIMINGS, convert::LdkChannelId, desk::Desk};

/// How long a change of the manager alone waits for a monitor's, which would otherwise have to wait for it.
const MANAGER_ALONE_AFTER: Duration = Duration::from_millis(100);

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
    pub steps: Vec<Prepared>,
    /// Something here holds a channel up.
    pub is_urgent: bool,
    /// LDK must not report a payment as claimed before the cluster has its preimage.
    pub has_claim: bool,
    /// Whatever is here has waited long enough by then.
    due_at: Option<Instant>,
    waiting: Vec<oneshot::Sender<()>>,
}

impl Staged {
    /// Returns whether that is a new deadline.
    fn set_deadline(&mut self, now: Instant) -> bool {
        let is_new = self.due_at.is_none();
        self.due_at.get_or_insert(now + MANAGER_ALONE_AFTER);
        is_new
    }

    fn is_due(&self, now: Instant) -> bool {
        self.is_urgent || self.due_at.is_some_and(|at| at <= now)
    }
}

fn change_of((key, bytes): (Key, Option<Bytes>)) -> Change {
    match bytes {
        Some(bytes) => Change::Put(key, bytes),
        None => Change::Remove(key),
    }
}

pub(crate) struct Commits {
    pub appender: Arc<Appender>,
    /// See [`crate::startup::migration::PROOFS`].
    pub old_proofs: Option<Arc<[u8]>>,
    pub(super) tokens: Tokens,
    pub collected: CollectedFlags,
    pub staged: Mutex<Staged>,
    pub completions: Completions,
    pub caches: Arc<Caches>,
    repeated_claims: Mutex<RepeatedClaims>,
    manager: Mutex<Chunked>,
    /// How long LDK took to encode it.
    encoding: Mutex<Duration>,
    is_in_flight: AtomicBool,
    unsaved_since: Mutex<Option<Instant>>,
    /// The thread that last came to make a commit.
    committer: Mutex<Option<ThreadId>>,
    /// The store says that the node has run on it.
    has_run: AtomicBool,
}

impl Commits {
    pub fn new(
        appender: Arc<Appender>,
        old_proofs: Option<Arc<[u8]>>,
        tokens: Tokens,
        collected: CollectedFlags,
    ) -> Self {
        let manager = Mutex::new(Chunked::of(appender.log().get(&keys::manager()).unwrap_or_default()));
        let has_run = AtomicBool::new(appender.log().get(keys::HAS_RUN).is_some());
        let (staged, completions, caches, repeated_claims, encoding, is_in_flight) = Default::default();
        Self {
            appender,
            old_proofs,
            tokens,
            collected,
            staged,
            completions,
            caches,
            repeated_claims,
            manager,
            encoding,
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

    /// With the commit in flight.
    pub fn manager(&self) -> Option<Bytes> {
        self.appender.log().get(&keys::manager())
    }

    pub fn is_forked(&self) -> bool {
        self.appender.log().is_forked
    }

    pub fn is_moving(&self) -> bool {
        self.appender.log().get(keys::MOVING).is_some()
    }

    /// Sees to it that a commit follows before long.
    pub fn commit_soon(self: &Arc<Self>) {
        if self.staged.lock().set_deadline(Instant::now()) {
            let commits = self.clone();
            self.appender.cluster.runtime.spawn(async move {
                tokio::time::sleep(MANAGER_ALONE_AFTER).await;
                commits.appender.news.notifier.notify();
            });
        }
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
        {
            let mut staged = self.staged.lock();
            staged.waiting.push(waiting);
            staged.is_urgent = true;
        }
        self.appender.news.notifier.notify();
        saved
    }

    /// Whether the store gets the manager as it is now within `patience`. Only `process` makes a commit. So its own
    /// thread can learn no more than that a majority is there to take this node's next.
    pub fn is_current_within(self: &Arc<Self>, patience: Duration) -> bool {
        let is_committer = *self.committer.lock() == Some(thread::current().id());
        let commits = self.clone();
        let outcome = async move {
            let mut saved = commits.save_next();
            let mut pause = if is_committer { Duration::ZERO } else { patience };
            loop {
                if let Ok(saved) = timeout(pause, &mut saved).await {
                    return saved.map_err(|_| client::Error::Stopped);
                }
                if is_committer && commits.unsaved_since.lock().is_none() {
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
        let time = Some(*self.encoding.lock() * 3).filter(|time| *time >= SHORTEST_PAUSE);
        let runtime = &self.appender.cluster.runtime;
        let pause = time.map(|time| runtime.spawn(async move { tokio::time::sleep(time).await }));
        OptionFuture::from(pause).map(drop)
    }

    pub fn collect_completed(&self) -> Vec<(LdkChannelId, u64)> {
        let mut completed = self.completions.take_of_commit();
        if !completed.is_empty() {
            self.end_flight();
        }
        completed.extend(self.completions.take_of_no_commit());
        completed
    }

    fn end_flight(&self) {
        self.is_in_flight.store(false, Ordering::Release);
        self.appender.news.notifier.notify();
    }

    /// One is in flight at a time, so a busy node's commits grow and do not multiply.
    pub fn commit_if_due(self: &Arc<Self>, desk: &Arc<Desk>, manager: &impl Writeable) {
        *self.committer.lock() = Some(thread::current().id());
        if !self.staged.lock().is_due(Instant::now()) || self.is_in_flight.swap(true, Ordering::Acquire) {
            return;
        }
        let mut last = self.manager.lock();
        let mut cut = Cut::through(&self.staged, manager, last.len() * 9 / 8);
        let (staged, started) = cut.taken.expect("a manager has a first byte");
        *self.encoding.lock() = started.elapsed();
        tracing::trace!(target: TIMINGS, encoding_us = started.elapsed().as_micros());

        self.repeated_claims.lock().blank_out(&mut cut.manager, cut.fields);
        let manager = Arc::new(cut.manager);
        let mut changes = vec![Change::Patch(keys::manager(), manager.clone(), last.replace(manager))];
        changes.extend(staged.writes.into_iter().map(change_of));
        if !self.has_run.swap(true, Ordering::Relaxed) {
            changes.push(Change::Put(keys::HAS_RUN.into(), Bytes::default()));
        }

        // The cluster's own records would show a guarded channel's commit to be lost.
        let has_adopted = !desk.adopted.lock().is_empty();
        let ((ticket, to_mark), began) = (self.appender.append_commit(changes, has_adopted), Instant::now());
        *self.unsaved_since.lock() = Some(began);
        for (key, (monitor, updates)) in staged.large {
            self.appender.append_monitor(key, monitor, updates.into_iter().map(Change::Remove).collect());
        }

        // No signature stands between a guarded channel's revocation and a forward on an adopted one.
        let facts = (has_adopted || staged.has_claim).then(|| desk.barrier.earlier_facts());
        let commits = self.clone();
        desk.cluster.runtime.spawn(async move {
            let appender = &commits.appender;
            // A step that outlived its commit could close the channel at a commitment that the store lacks.
            appender.written(ticket).await?;
            appender.saved(to_mark).await?;
            *commits.unsaved_since.lock() = None;
            tracing::trace!(target: TIMINGS, commit_us = began.elapsed().as_micros());
            staged.steps.iter().for_each(Prepared::send);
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

/// LDK writes the manager under the lock that every change of a channel takes. So at its first byte, exactly the
/// monitor updates and records that it has led to are staged.
struct Cut<'a> {
    staged: &'a Mutex<Staged>,
    taken: Option<(Staged, Instant)>,
    manager: Vec<u8>,
    fields: Fields,
}

impl<'a> Cut<'a> {
    fn through(staged: &'a Mutex<Staged>, manager: &impl Writeable, capacity: usize) -> Self {
        let mut cut =
            Self { staged, taken: None, fields: Fields::default(), manager: Vec::with_capacity(capacity) };
        manager.write(&mut cut).expect("encoding to memory cannot fail");
        // LDK drops a handled event without that lock, so the manager may lack one whose claim has come since. Anything
        // else that has come may be newer than the manager.
        let prefixes = [CLAIM_NAMESPACE, PREIMAGE_NAMESPACE].map(|namespace| keys::join(namespace, "", ""));
        let is_claim = |key: &Key, bytes: &mut Option<Bytes>| {
            bytes.is_some() && prefixes.iter().any(|prefix| key.starts_with(&**prefix))
        };
        if let Some((taken, _)) = &mut cut.taken {
            taken.writes.extend(staged.lock().writes.extract_if(.., is_claim));
        }
        cut
    }

    #[cold]
    fn take_staged(&mut self) {
        self.taken = Some((mem::take(&mut *self.staged.lock()), Instant::now()));
    }
}

impl Writer for Cut<'_> {
    /// LDK calls this for each field of each channel, mostly with a few bytes whose number the compiler knows.
    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.taken.is_none() {
            self.take_staged();
        }
        self.fields.note(self.manager.len(), bytes.len());
        self.manager.extend_from_slice(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has these written between its two bytes.
    struct Interrupted<'a>(&'a Mutex<Staged>, &'a [Key]);

    impl Writeable for Interrupted<'_> {
        fn write<W: Writer>(&self, writer: &mut W) -> io::Result<()> {
            writer.write_all(&[0])?;
            self.0.lock().writes.extend(self.1.iter().map(|key| (key.clone(), Some(Bytes::default()))));
            writer.write_all(&[0])
        }
    }

    #[test]
    fn a_commit_has_the_claims_that_came_as_its_manager_was_encoded_and_no_monitor() {
        let keys = [CLAIM_NAMESPACE, PREIMAGE_NAMESPACE, MONITORS].map(|it| keys::join(it, "", "key"));
        let staged = Mutex::default();
        let (taken, _) = Cut::through(&staged, &Interrupted(&staged, &keys), 0).taken.unwrap();
        assert_eq!(Vec::from_iter(taken.writes.into_keys()), keys[..2]);
        assert_eq!(Vec::from_iter(staged.into_inner().writes.into_keys()), keys[2..]);
    }

    #[test]
    fn a_deadline_goes_with_its_commit() {
        let (mut staged, start) = (Staged::default(), Instant::now());
        assert!(staged.set_deadline(start) && !staged.set_deadline(start + MANAGER_ALONE_AFTER / 4));
        assert!(mem::take(&mut staged).is_due(start + MANAGER_ALONE_AFTER));
        assert!(staged.set_deadline(start + MANAGER_ALONE_AFTER / 2));
        assert!(!staged.is_due(start + MANAGER_ALONE_AFTER));
    }
}
