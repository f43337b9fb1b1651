//! The thread that flushes whatever is waiting.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use quorum::{Record, Write};

use crate::{
    Result, Store,
    chores::{Chores, spawn},
    spacing::Spacing,
};

/// About a second of the heaviest load. A caller that must not block sheds work well before this.
const MOST_QUEUED: usize = 1 << 17;

/// Also the longest that a deleted witness stays away, and the wait before a full disk is tried again.
const TEND_EVERY: Duration = Duration::from_millis(200);

/// A disk that has been idle this long is written to, so that a hang shows. On a slow disk a probe holds up the next
/// flush, so the time is counted from the end of the last write.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// A value counts as one more write for each this many bytes, so the queue's limits bound its memory too.
const VALUE_BYTES_PER_WRITE: usize = 2 << 10;

fn weight(write: &Write) -> usize {
    1 + write.value.as_ref().map_or(0, |value| value.bytes.len() / VALUE_BYTES_PER_WRITE)
}

/// What one flush did.
#[derive(Clone, Copy, Debug)]
pub struct FlushReport {
    pub took: Duration,
    pub bytes: usize,
}

/// Group commit. It takes writes in order, and hands back the value that came with each once those writes
/// and all before them are flushed. If the store fails, it ends the process.
///
/// Dropping it flushes what is queued and stops the threads.
pub struct Flusher<T> {
    shared: Arc<Shared<T>>,
    thread: Option<JoinHandle<()>>,
}

struct Shared<T> {
    queue: Mutex<Queue<T>>,
    filled: Condvar,
    drained: Condvar,
    done: Box<dyn Fn(T) + Send + Sync>,
}

struct Queue<T> {
    items: Vec<(Vec<Write>, T)>,
    /// Items and their writes, counting those that the thread has taken and not yet handed back.
    pending: usize,
    closing: bool,
    every_record: Option<Vec<Record>>,
    /// How often the thread has come back for more.
    rounds: u64,
}

impl<T: Send + 'static> Flusher<T> {
    /// `done` runs on the flushing thread, or on the submitter's when there is nothing to wait for. It must
    /// be quick, and must never wait for a thread that submits. `observe` sees each flush.
    pub fn start(
        store: Store,
        done: impl Fn(T) + Send + Sync + 'static,
        observe: impl FnMut(FlushReport) + Send + 'static,
    ) -> Self {
        // A store that started on a full disk has a flush to make before any answer.
        let unflushed = usize::from(store.needs_flush());
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue {
                items: Vec::new(),
                pending: unflushed,
                closing: false,
                every_record: None,
                rounds: 0,
            }),
            filled: Condvar::new(),
            drained: Condvar::new(),
            done: Box::new(done),
        });
        let theirs = shared.clone();
        let thread = spawn("store-flush", move || theirs.flush_until_closed(store, observe));
        Self { shared, thread: Some(thread) }
    }

    /// Writes that do not need a flush are only appended before `then` comes back. Blocks while the queue
    /// is full.
    pub fn submit(&self, writes: Vec<Write>, then: T) {
        if writes.is_empty() && self.pending() == 0 {
            return (self.shared.done)(then);
        }
        self.submit_quietly(writes, then);
        self.shared.filled.notify_one();
    }

    /// The same, for writes that nobody waits for. They go with the next ones, or within 200 ms.
    pub fn submit_quietly(&self, writes: Vec<Write>, then: T) {
        let mut queue = self.shared.queue.lock();
        self.shared.drained.wait_while(&mut queue, |queue| queue.pending >= MOST_QUEUED);
        queue.pending += 1 + writes.iter().map(weight).sum::<usize>();
        queue.items.push((writes, then));
    }

    /// See [`Store::rewrite`]. The records must reflect exactly what has been submitted.
    pub fn rewrite(&self, records: Vec<Record>) {
        self.shared.queue.lock().every_record = Some(records);
    }

    /// Goes up several times a second, busy or idle, unless the disk hangs or has no room for the log.
    pub fn progress(&self) -> u64 {
        self.shared.queue.lock().rounds
    }

    /// How many submissions and writes are waiting, for a caller that sheds load.
    pub fn pending(&self) -> usize {
        self.shared.queue.lock().pending
    }
}

impl<T> Drop for Flusher<T> {
    fn drop(&mut self) {
        self.shared.queue.lock().closing = true;
        self.shared.filled.notify_one();
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the flushing thread panicked");
        }
    }
}

impl<T> Shared<T> {
    fn flush_until_closed(&self, mut store: Store, mut observe: impl FnMut(FlushReport)) -> Result<()> {
        let chores = Chores::start(store.upkeep(), store.replica, store.witnessing.is_none());
        let (mut items, mut waiting, mut taken) = (Vec::new(), Vec::new(), 0);
        let mut spacing = Spacing::new(Instant::now());
        let (mut tend_at, mut probe_at) = (Instant::now(), Instant::now() + PROBE_EVERY);
        loop {
            let mut queue = self.queue.lock();
            (queue.pending, queue.rounds) = (queue.pending - taken, queue.rounds + 1);
            self.drained.notify_all();
            self.filled.wait_while_until(&mut queue, |queue| queue.pending == 0 && !queue.closing, tend_at);
            if queue.pending == 0 && queue.closing {
                break;
            }
            std::mem::swap(&mut items, &mut queue.items);
            let every_record = queue.every_record.take();
            taken = queue.pending;
            drop(queue);

            let next_batch_at =
                spacing.after(items.iter().map(|(writes, _)| writes.len()).sum(), Instant::now());
            for (writes, then) in items.drain(..) {
                store.append(writes)?;
                if store.needs_flush() { waiting.push(then) } else { (self.done)(then) }
            }
            every_record.into_iter().for_each(|records| store.rewrite(records));
            if store.needs_flush() {
                let (start, bytes) = (Instant::now(), store.unflushed_bytes());
                if !self.flush_when_there_is_room(&mut store, &chores)? {
                    break;
                }
                let took = start.elapsed();
                waiting.drain(..).for_each(&self.done);
                observe(FlushReport { took, bytes });
                probe_at = Instant::now() + PROBE_EVERY;
                thread::sleep(next_batch_at.saturating_duration_since(Instant::now()));
            }
            let now = Instant::now();
            if now >= tend_at {
                store.tend()?;
                tend_at = now + TEND_EVERY;
            }
            if now >= probe_at {
                store.probe()?;
                probe_at = Instant::now() + PROBE_EVERY;
            }
            chores.wake();
        }
        self.flush_when_there_is_room(&mut store, &chores)?;
        store.tend()?;
        chores.stop();
        Ok(())
    }

    /// False if the flusher is closed first.
    fn flush_when_there_is_room(&self, store: &mut Store, chores: &Chores) -> Result<bool> {
        loop {
            match store.flush() {
                Err(error) if error.is_passing() => store.tend()?,
                flushed => return flushed.map(|()| true),
            }
            chores.wake();
            let mut queue = self.queue.lock();
            self.filled.wait_while_for(&mut queue, |queue| !queue.closing, TEND_EVERY);
            if queue.closing {
                return Ok(false);
            }
        }
    }
}
