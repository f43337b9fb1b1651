//! Takes the log to the cluster: entries at once, and large values, snapshots and erasures behind them.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    sync::Arc,
    time::Duration,
};

use client::{Error, Refusal, Tidings, VALUE_RESERVE_BYTES, ValueId, Writer};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot, watch};

use super::{
    delta::Bytes,
    log::{Change, Key, Log},
    pages::{Blob, Kind, Page, Sheet},
    putting::Putting,
    room::{Granted, Room, Warned},
};
use crate::{Notice, cluster::Cluster, news::News};

/// A value past this size is saved apart, and then named in an entry, so that no channel waits for its bytes.
pub(crate) const LARGE_BYTES: usize = 32 << 10;
pub(super) const PAGES_AT_ONCE: usize = 4;
const ERASURES_AT_ONCE: usize = 64;
/// Between tries of a write that the cluster refuses until its operator acts.
const REFUSED_PAUSE: Duration = Duration::from_secs(5);

/// While the cluster says that it is full, an empty entry asks this often whether it still is.
const ROOM_PROBE: Duration = Duration::from_secs(1);

/// A mark that nothing waits for covers this long's entries.
const MARK_EVERY: Duration = Duration::from_millis(100);

/// What becomes of a page for which the cluster has no room.
#[derive(Clone, Copy, PartialEq)]
enum IfFull {
    Fail,
    /// For the guard's own writes, without which nothing could be removed and no payment under way could end.
    UseReserve,
}

/// The number of an entry, counted from this writer's first.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
struct Progress {
    written: Ticket,
    /// For that entry.
    mark: Option<Page>,
    marked: Ticket,
    is_fenced: bool,
}

struct Upload {
    key: Key,
    bytes: Bytes,
    with: Vec<Change>,
    /// Its part of the room.
    counted_bytes: usize,
    if_full: IfFull,
    appended: oneshot::Sender<Result<Ticket, Error>>,
}

struct State {
    log: Log,
    /// For the entry after `last`. An empty one is written too.
    queue: Option<Vec<Change>>,
    last: Ticket,
    /// The last that is confirmed only with its mark.
    to_mark: Ticket,
    /// What the entry in flight has replaced or removed, or `None` for a key that it has added.
    replaced: HashMap<Key, Option<Bytes>>,
    uploads: u64,
    /// The uploads that have not begun, by their serial numbers.
    waiting: BTreeMap<u64, Upload>,
    /// The uploads that no small write or removal of their key has overtaken.
    wanted: HashMap<Key, Vec<u64>>,
    erasable: Vec<ValueId>,
    /// What the queue and the uploads will add to the store.
    queued_small_bytes: usize,
    queued_large_bytes: usize,
    upload_bytes: usize,
    room: Room,
    warned: Warned,
}

impl State {
    fn enqueue(&mut self, changes: Vec<Change>) -> Ticket {
        for change in &changes {
            match change {
                Change::Put(key, bytes) => self.queued_small_bytes += self.log.growth(key, bytes),
                Change::PutLarge(key, bytes, _) => self.queued_large_bytes += self.log.growth(key, bytes),
                _ => {}
            }
        }
        self.queue.get_or_insert_default().extend(changes);
        Ticket(self.last.0 + 1)
    }

    fn room(&self) -> Room {
        self.room_with(0)
    }

    fn room_with(&self, more_small_bytes: usize) -> Room {
        let in_log = self.log.peak_bytes(self.queued_small_bytes + more_small_bytes);
        Room { used_bytes: (in_log + self.queued_large_bytes + self.upload_bytes) as u64, ..self.room }
    }

    /// Takes back the key's last upload if it has not begun, and returns the changes that were to go with it.
    fn withdraw(&mut self, key: &Key) -> Option<Vec<Change>> {
        let wanted = self.wanted.get_mut(key)?;
        let upload = self.waiting.remove(wanted.last()?)?;
        wanted.pop();
        self.upload_bytes -= upload.counted_bytes;
        Some(upload.with)
    }
}

pub(crate) struct Appender {
    pub cluster: Cluster,
    pub news: Arc<News>,
    pub(super) putting: Putting,
    state: Mutex<State>,
    queued: Notify,
    has_uploads: Notify,
    wants_mark: Notify,
    /// Held from the check of a write's room until the write counts.
    pub admitting: Mutex<()>,
    erasing: tokio::sync::Mutex<()>,
    /// While there is any, no page sets out.
    pub holds: watch::Sender<usize>,
    progress: watch::Receiver<Progress>,
}

impl Appender {
    pub fn start(cluster: Cluster, news: Arc<News>, log: Log, putting: Putting) -> Arc<Self> {
        let (report, progress) = watch::channel(<_>::default());
        let (queue, last, waiting, wanted, erasable, warned) = Default::default();
        let state = Mutex::new(State {
            log,
            queue,
            last,
            to_mark: Ticket::default(),
            replaced: HashMap::new(),
            uploads: 0,
            waiting,
            wanted,
            erasable,
            queued_small_bytes: 0,
            queued_large_bytes: 0,
            upload_bytes: 0,
            room: Room::empty(),
            warned,
        });
        let (queued, has_uploads, wants_mark, admitting, erasing, holds) = Default::default();
        let appender = Arc::new(Self {
            cluster,
            news,
            putting,
            state,
            queued,
            has_uploads,
            wants_mark,
            admitting,
            erasing,
            holds,
            progress,
        });
        let this = appender.clone();
        appender.cluster.runtime.spawn(async move {
            let failure = tokio::try_join!(
                this.write_entries(&report),
                this.write_marks(&report),
                this.upload(),
                this.tidy(),
                this.probe_room(),
                this.watch_values()
            );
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
        self.append_commit(changes, true).0
    }

    /// Also returns the last ticket that needs its mark. No later one is confirmed before that is.
    pub fn append_commit(&self, changes: Vec<Change>, needs_mark: bool) -> (Ticket, Ticket) {
        let mut state = self.state.lock();
        for change in &changes {
            if let Change::Put(key, _) | Change::Remove(key) = change {
                state.wanted.remove(key);
            }
        }
        self.queued.notify_one();
        let ticket = state.enqueue(changes);
        if needs_mark {
            state.to_mark = ticket;
        }
        (ticket, state.to_mark)
    }

    /// The values whose keys begin with `prefix`, as a majority has them if `is_saved`, and else with the entry in flight.
    pub fn values_under(&self, prefix: &str, is_saved: bool) -> Vec<Bytes> {
        let state = self.state.lock();
        let keys = state.log.keys_under(prefix).map(|rest| Key::from(format!("{prefix}{rest}")));
        let mut values: HashMap<_, _> = keys.map(|key| (key.clone(), state.log.get(&key))).collect();
        let replaced = state.replaced.iter().filter(|(key, _)| is_saved && key.starts_with(prefix));
        values.extend(replaced.map(|(key, old)| (key.clone(), old.clone())));
        values.into_values().flatten().collect()
    }

    pub fn room(&self) -> Room {
        self.state.lock().room()
    }

    pub fn set_quota(&self, bytes: u64) {
        self.state.lock().room.quota_bytes = bytes;
    }

    /// A value that is no longer than the one that it replaces always has room.
    pub fn check_room(&self, key: &str, bytes: &[u8]) -> Result<(), String> {
        let state = self.state.lock();
        let growth = state.log.growth(key, bytes);
        let (small, large) = if bytes.len() > LARGE_BYTES { (0, growth) } else { (growth, 0) };
        if growth == 0 || state.room_with(small).fits(large as u64) {
            Ok(())
        } else {
            Err(format!("no room for {key}: {}", state.room().describe()))
        }
    }

    /// Writes one of the node's own keys. It takes its place among the others in this call.
    pub fn put(self: &Arc<Self>, key: Key, bytes: Bytes) -> impl Future<Output = Result<(), Error>> + use<> {
        let ticket = if bytes.len() > LARGE_BYTES {
            let ((appended, ticket), counted_bytes) = (oneshot::channel(), bytes.len());
            let upload =
                Upload { key, bytes, with: Vec::new(), counted_bytes, if_full: IfFull::Fail, appended };
            self.begin(&mut self.state.lock(), upload);
            ticket.map(|sent| sent.unwrap_or(Err(Error::Stopped))).left_future()
        } else {
            std::future::ready(Ok(self.append(vec![Change::Put(key, bytes)]))).right_future()
        };
        let this = self.clone();
        async move {
            // No ticket comes once the writer has stopped, and nothing is ever saved with the last.
            let ticket = tokio::select! {
                ticket = ticket => ticket?,
                stopped = this.saved(Ticket(u64::MAX)) => return stopped,
            };
            this.saved(ticket).await
        }
    }

    /// Saves a large monitor at its own pace, and then appends it together `with` other changes. LDK writes copy after
    /// copy as blocks come, so this one takes the place of any that is waiting, and only its growth counts.
    pub fn append_monitor(&self, key: Key, bytes: Bytes, mut with: Vec<Change>) {
        let mut state = self.state.lock();
        with.extend(state.withdraw(&key).into_iter().flatten());
        let (counted_bytes, (appended, _)) = (state.log.growth(&key, &bytes), oneshot::channel());
        self.begin(
            &mut state,
            Upload { key, bytes, with, counted_bytes, if_full: IfFull::UseReserve, appended },
        );
    }

    fn begin(&self, state: &mut State, upload: Upload) {
        state.uploads += 1;
        state.upload_bytes += upload.counted_bytes;
        state.wanted.entry(upload.key.clone()).or_default().push(state.uploads);
        state.waiting.insert(state.uploads, upload);
        self.has_uploads.notify_one();
    }

    /// Ends once a majority has the entry and its mark, so that no other history can take its place unnoticed.
    pub async fn saved(&self, ticket: Ticket) -> Result<(), Error> {
        self.written(ticket).await?;
        if self.progress.borrow().marked < ticket {
            self.wants_mark.notify_one();
        }
        self.reach(|progress| progress.marked >= ticket).await
    }

    /// Ends once a majority has the entry.
    pub async fn written(&self, ticket: Ticket) -> Result<(), Error> {
        self.reach(|progress| progress.written >= ticket).await
    }

    async fn reach(&self, goal: impl FnMut(&Progress) -> bool) -> Result<(), Error> {
        let is_reached = self.progress.clone().wait_for(goal).await.is_ok();
        if is_reached { Ok(()) } else { Err(self.why_stopped()) }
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

                (state.queued_small_bytes, state.queued_large_bytes) = (0, 0);
                let keys = changes.iter().filter_map(Change::key);
                state.replaced = keys.map(|key| (key.clone(), state.log.get(key))).collect();
                (state.log.append(changes), state.last)
            };
            let bytes = Arc::new(entry.bytes);
            self.despite_refusals(|| {
                self.put_all(entry.blob.sheets(&bytes), PAGES_AT_ONCE, IfFull::UseReserve)
            })
            .await?;
            self.state.lock().erasable.extend(entry.obsolete);
            self.state.lock().replaced.clear();
            report.send_modify(|progress| (progress.written, progress.mark) = (ticket, entry.mark));
            self.warn_of_room();
        }
    }

    async fn write_marks(&self, report: &watch::Sender<Progress>) -> Result<(), Error> {
        loop {
            self.reach(|progress| progress.written > progress.marked).await?;
            drop(tokio::time::timeout(MARK_EVERY, self.wants_mark.notified()).await);
            let (ticket, mark) = {
                let progress = self.progress.borrow();
                (progress.written, progress.mark.clone().map(Sheet::from))
            };
            if let Some(mark) = mark {
                self.despite_refusals(|| self.put_sheet(&mark, Writer::put_value_in_reserve)).await?;
            }
            report.send_modify(|progress| progress.marked = ticket);
        }
    }

    /// For a put that every later write waits for. It is tried until the operator has made room.
    async fn despite_refusals<F: Future<Output = Result<(), Error>>>(
        &self,
        put: impl Fn() -> F,
    ) -> Result<(), Error> {
        while let Err(error) = put().await {
            let Error::Refused(cause) = error else { return Err(error) };
            self.news.tell(Notice::Alarm { text: format!("the node's store cannot be written: {cause}") });
            tokio::time::sleep(REFUSED_PAUSE).await;
        }
        Ok(())
    }

    pub fn hear_of_room(&self, tidings: &Tidings) {
        let granted = Granted { quota_bytes: tidings.value_quota, are_disks_full: tidings.are_disks_full };
        if mem::replace(&mut self.state.lock().warned.granted, granted) != granted {
            self.warn_of_room();
        }
    }

    fn warn_of_room(&self) {
        let mut state = self.state.lock();
        let room = state.room();
        state.warned.follow(&room).into_iter().for_each(|text| self.news.tell(Notice::Alarm { text }));
    }

    async fn probe_room(&self) -> Result<(), Error> {
        loop {
            tokio::time::sleep(ROOM_PROBE).await;
            if self.room().is_refused {
                self.saved(self.append(Vec::new())).await?;
            }
        }
    }

    async fn upload(&self) -> Result<(), Error> {
        loop {
            let next = self.state.lock().waiting.pop_first();
            let Some((serial, Upload { key, bytes, mut with, counted_bytes, if_full, appended })) = next
            else {
                self.has_uploads.notified().await;
                continue;
            };

            let mut blob = self.put_bulk(&bytes, if_full).await?;
            // The quota can shrink at any time, and an erasure can still be on its way.
            if matches!(blob, Err(Refusal::ValuesFull)) {
                self.make_room().await?;
                blob = self.put_bulk(&bytes, if_full).await?;
            }
            let mut state = self.state.lock();
            state.upload_bytes -= counted_bytes;
            let mut wanted = state.wanted.remove(&key).unwrap_or_default();
            let is_wanted = wanted.first() == Some(&serial);
            wanted.retain(|other| *other != serial);
            if !wanted.is_empty() {
                state.wanted.insert(key.clone(), wanted);
            }
            let ticket = blob.map(|blob| {
                if is_wanted {
                    with.push(Change::PutLarge(key, bytes, blob));
                } else {
                    state.log.discard(blob);
                }
                self.queued.notify_one();
                state.enqueue(with)
            });
            let _ = appended.send(ticket.map_err(Error::Refused));
        }
    }

    /// Erases all that the store no longer needs.
    async fn make_room(&self) -> Result<(), Error> {
        self.saved(self.append(Vec::new())).await?;
        self.erase_obsolete().await
    }

    /// After each entry, erases what it has made obsolete, and shortens the log if it is long.
    async fn tidy(&self) -> Result<(), Error> {
        let mut progress = self.progress.clone();
        while progress.changed().await.is_ok() {
            self.erase_obsolete().await?;

            let Some(snapshot) = self.log().snapshot_if_due() else { continue };
            let as_of = snapshot.as_of;
            let bytes =
                tokio::task::spawn_blocking(move || snapshot.encode()).await.map_err(|_| Error::Stopped)?;
            match self.put_bulk(&Arc::new(bytes), IfFull::UseReserve).await? {
                Ok(blob) => self.saved(self.append(vec![Change::Rebase(blob, as_of)])).await?,
                Err(_) => tokio::time::sleep(REFUSED_PAUSE).await,
            }
        }
        Ok(())
    }

    /// Ends once nothing is left that a saved entry has made obsolete.
    pub async fn erase_obsolete(&self) -> Result<(), Error> {
        let _turn = self.erasing.lock().await;
        let erasable = mem::take(&mut self.state.lock().erasable);
        self.erase(erasable).await
    }

    async fn erase(&self, ids: Vec<ValueId>) -> Result<(), Error> {
        self.put_all(ids.iter().map(|id| Sheet::empty(*id)), ERASURES_AT_ONCE, IfFull::Fail).await?;
        self.log().space.free(ids);
        Ok(())
    }

    /// One that is refused leaves nothing behind. None may take so much of the reserve that entries have to wait.
    async fn put_bulk(&self, bytes: &Bytes, if_full: IfFull) -> Result<Result<Blob, Refusal>, Error> {
        let if_full = if bytes.len() as u64 > VALUE_RESERVE_BYTES / 2 { IfFull::Fail } else { if_full };
        let blob = self.log().space.place(Kind::Bulk, bytes.len());
        match self.put_all(blob.sheets(bytes), PAGES_AT_ONCE, if_full).await {
            Err(Error::Refused(cause)) => self.erase(blob.ids).await.map(|()| Err(cause)),
            outcome => outcome.map(|()| Ok(blob)),
        }
    }

    async fn put_all(
        &self,
        pages: impl Iterator<Item = Sheet> + Send,
        at_once: usize,
        if_full: IfFull,
    ) -> Result<(), Error> {
        stream::iter(pages)
            .map(Ok)
            .try_for_each_concurrent(at_once, |page| self.put_page(page, if_full))
            .boxed()
            .await
    }

    pub async fn put_beside_log(&self, page: Page) -> Result<(), Error> {
        let sheet = page.into();
        self.despite_refusals(|| self.put_sheet(&sheet, Writer::put_value_in_reserve)).await
    }

    async fn put_page(&self, sheet: Sheet, if_full: IfFull) -> Result<(), Error> {
        let outcome = self.put_sheet(&sheet, Writer::put_value).await;
        let is_refused = outcome == Err(Error::Refused(Refusal::ValuesFull));
        if !sheet.is_empty() {
            self.state.lock().room.is_refused = is_refused;
        }
        if is_refused && if_full == IfFull::UseReserve {
            return self.put_sheet(&sheet, Writer::put_value_in_reserve).await;
        }
        outcome
    }
}
