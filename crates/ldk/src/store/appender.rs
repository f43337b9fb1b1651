//! Takes the log to the cluster: entries at once, and large values, snapshots and erasures behind them.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use client::{Error, ValueId};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use super::{
    delta::Bytes,
    log::{Change, Key, Log},
    pages::{Blob, Kind, Page},
};
use crate::{Notice, cluster::Cluster, news::News};

/// A value past this size is saved apart, and then named in an entry, so that no channel waits for its bytes.
pub(crate) const LARGE_BYTES: usize = 32 << 10;
const PAGES_AT_ONCE: usize = 4;
const ERASURES_AT_ONCE: usize = 64;
/// Between tries of a write that the cluster refuses until its operator acts.
const REFUSED_PAUSE: Duration = Duration::from_secs(5);

/// The number of an entry, counted from this writer's first.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
struct Progress {
    sent: Ticket,
    saved: Ticket,
    is_fenced: bool,
}

struct Upload {
    serial: u64,
    key: Key,
    bytes: Bytes,
    with: Vec<Change>,
    appended: oneshot::Sender<Ticket>,
}

struct State {
    log: Log,
    /// For the entry after `last`. An empty one is written too.
    queue: Option<Vec<Change>>,
    last: Ticket,
    uploads: u64,
    /// The uploads that no small write or removal of their key has overtaken.
    wanted: HashMap<Key, Vec<u64>>,
    erasable: Vec<ValueId>,
}

impl State {
    fn enqueue(&mut self, changes: Vec<Change>) -> Ticket {
        self.queue.get_or_insert_default().extend(changes);
        Ticket(self.last.0 + 1)
    }
}

pub(crate) struct Appender {
    pub cluster: Cluster,
    pub news: Arc<News>,
    state: Mutex<State>,
    queued: Notify,
    uploads: mpsc::UnboundedSender<Upload>,
    progress: watch::Receiver<Progress>,
}

impl Appender {
    pub fn start(cluster: Cluster, news: Arc<News>, log: Log) -> Arc<Self> {
        let ((uploads, to_upload), (report, progress)) =
            (mpsc::unbounded_channel(), watch::channel(<_>::default()));
        let (queue, last, wanted, erasable) = Default::default();
        let state = Mutex::new(State { log, queue, last, uploads: 0, wanted, erasable });
        let appender = Arc::new(Self { cluster, news, state, queued: Notify::new(), uploads, progress });
        let this = appender.clone();
        appender.cluster.runtime.spawn(async move {
            let failure = tokio::try_join!(this.write_entries(&report), this.upload(to_upload), this.tidy());
            if let Err(Error::Fenced) = failure {
                report.send_modify(|progress| progress.is_fenced = true);
            }
        });
        appender
    }

    pub fn log(&self) -> MappedMutexGuard<'_, Log> {
        MutexGuard::map(self.state.lock(), |state| &mut state.log)
    }

    /// The changes are saved all together or not at all, and no sooner than any that came before.
    pub fn append(&self, changes: Vec<Change>) -> Ticket {
        let mut state = self.state.lock();
        for change in &changes {
            if let Change::Put(key, _) | Change::Remove(key) = change {
                state.wanted.remove(key);
            }
        }
        self.queued.notify_one();
        state.enqueue(changes)
    }

    /// Saves a large value at its own pace, and then appends it together `with` other changes.
    pub fn append_large(&self, key: Key, bytes: Bytes, with: Vec<Change>) -> oneshot::Receiver<Ticket> {
        let ((appended, ticket), mut state) = (oneshot::channel(), self.state.lock());
        state.uploads += 1;
        let serial = state.uploads;
        state.wanted.entry(key.clone()).or_default().push(serial);
        // If the writer has stopped, the receiver says so.
        let _ = self.uploads.send(Upload { serial, key, bytes, with, appended });
        ticket
    }

    /// Ends once whatever is asked of the cluster from now on follows that entry on each link.
    pub async fn sent(&self, ticket: Ticket) -> Result<(), Error> {
        self.reached(|progress| progress.sent >= ticket).await
    }

    pub async fn saved(&self, ticket: Ticket) -> Result<(), Error> {
        self.reached(|progress| progress.saved >= ticket).await
    }

    async fn reached(&self, test: impl Fn(&Progress) -> bool) -> Result<(), Error> {
        let has_reached = self.progress.clone().wait_for(test).await.is_ok();
        if has_reached { Ok(()) } else { Err(self.why_stopped()) }
    }

    fn why_stopped(&self) -> Error {
        if self.progress.borrow().is_fenced { Error::Fenced } else { Error::Stopped }
    }

    async fn write_entries(&self, report: &watch::Sender<Progress>) -> Result<(), Error> {
        loop {
            self.queued.notified().await;
            let (entry, ticket) = {
                let mut state = self.state.lock();
                let Some(changes) = state.queue.take() else { continue };
                state.last.0 += 1;
                (state.log.append(changes), state.last)
            };
            let say_sent = async {
                if entry.blob.ids.len() <= PAGES_AT_ONCE {
                    report.send_modify(|progress| progress.sent = ticket);
                }
            };
            tokio::join!(biased; self.put_all(entry.blob.pages(&entry.bytes), PAGES_AT_ONCE), say_sent).0?;
            self.state.lock().erasable.extend(entry.obsolete);
            report.send_modify(|progress| (progress.sent, progress.saved) = (ticket, ticket));
        }
    }

    async fn upload(&self, mut uploads: mpsc::UnboundedReceiver<Upload>) -> Result<(), Error> {
        while let Some(Upload { serial, key, bytes, mut with, appended }) = uploads.recv().await {
            let blob = self.put_bulk(&bytes).await?;
            let mut state = self.state.lock();
            let mut wanted = state.wanted.remove(&key).unwrap_or_default();
            if wanted.first() == Some(&serial) {
                wanted.remove(0);
                with.push(Change::PutLarge(key.clone(), bytes, blob));
            } else {
                state.log.discard(blob);
            }
            if !wanted.is_empty() {
                state.wanted.insert(key, wanted);
            }
            self.queued.notify_one();
            let _ = appended.send(state.enqueue(with));
        }
        Ok(())
    }

    /// After each entry, erases what it has made obsolete, and shortens the log if it is long.
    async fn tidy(&self) -> Result<(), Error> {
        let mut progress = self.progress.clone();
        while progress.changed().await.is_ok() {
            let erasable = mem::take(&mut self.state.lock().erasable);
            self.put_all(erasable.iter().map(|id| (*id, Arc::from([]))), ERASURES_AT_ONCE).await?;
            self.log().space.free(erasable);

            let Some(snapshot) = self.log().snapshot_if_due() else { continue };
            let as_of = snapshot.as_of;
            let bytes =
                tokio::task::spawn_blocking(move || snapshot.encode()).await.map_err(|_| Error::Stopped)?;
            let blob = self.put_bulk(&bytes).await?;
            self.saved(self.append(vec![Change::Rebase(blob, as_of)])).await?;
        }
        Ok(())
    }

    async fn put_bulk(&self, bytes: &[u8]) -> Result<Blob, Error> {
        let blob = self.log().space.place(Kind::Bulk, bytes.len());
        self.put_all(blob.pages(bytes), PAGES_AT_ONCE).await?;
        Ok(blob)
    }

    async fn put_all(&self, pages: impl Iterator<Item = Page> + Send, at_once: usize) -> Result<(), Error> {
        stream::iter(pages).map(Ok).try_for_each_concurrent(at_once, |page| self.put(page)).boxed().await
    }

    async fn put(&self, (id, bytes): Page) -> Result<(), Error> {
        loop {
            match self.cluster.insist(|writer| writer.put_value(id, bytes.clone())).await {
                Err(Error::Refused(cause)) => {
                    self.news
                        .tell(Notice::Alarm { text: format!("the node's store cannot be written: {cause}") });
                    tokio::time::sleep(REFUSED_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }
}
