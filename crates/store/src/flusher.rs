//! The thread that flushes whatever is waiting.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
    vec::Drain,
};

use parking_lot::{Condvar, Mutex};
use quorum::{Record, Write};

use crate::{
    Result, Store,
    chores::{Chores, spawn},
    flush_time::FlushTime,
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

/// Group commit. It takes writes in order, and hands back the values that came with them once those writes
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
}

struct Queue<T> {
    /// The thread swaps these three for its own, so that their memory stays in the processor's cache.
    writes: Vec<Write>,
    waiting: Vec<T>,
    /// How many of the writes each submission has. No flush parts those.
    counts: Vec<usize>,
    /// Submissions and their writes, counting those that the thread has taken and not yet handed back.
    pending: usize,
    closing: bool,
    /// With the count of submissions before them.
    every_record: Option<(usize, Vec<Record>)>,
    /// How often the thread has come back for more.
    rounds: u64,
    usual_flush: Duration,
    machine_load: f64,
}

impl<T: Send + 'static> Flusher<T> {
    /// `done` runs on the flushing thread, with all that one flush has freed. It must be quick, and must never wait
    /// for a thread that submits. `observe` sees each flush.
    pub fn start(
        store: Store,
        done: impl FnMut(Drain<T>) + Send + 'static,
        observe: impl FnMut(FlushReport) + Send + 'static,
    ) -> Self {
        Self::start_placed(store, || (), done, observe)
    }

    /// `place` runs first on the flushing thread. The witness's thread inherits what it sets, and no chore does.
    pub fn start_placed(
        store: Store,
        place: impl FnOnce() + Send + 'static,
        done: impl FnMut(Drain<T>) + Send + 'static,
        observe: impl FnMut(FlushReport) + Send + 'static,
    ) -> Self {
        // A store that has just started may have a flush to make before any answer.
        let unflushed = usize::from(store.needs_flush());
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue {
                writes: Vec::new(),
                waiting: Vec::new(),
                counts: Vec::new(),
                pending: unflushed,
                closing: false,
                every_record: None,
                rounds: 0,
                usual_flush: Duration::ZERO,
                machine_load: 0.0,
            }),
            filled: Condvar::new(),
            drained: Condvar::new(),
        });
        let theirs = shared.clone();
        let thread = spawn("store-flush", move || theirs.flush_until_closed(store, place, done, observe));
        Self { shared, thread: Some(thread) }
    }

    /// Writes that do not need a flush are only appended before `then` comes back. Blocks while the queue
    /// is full.
    pub fn submit(&self, writes: impl IntoIterator<Item = Write>, then: impl IntoIterator<Item = T>) {
        self.enqueue(writes, then);
        self.shared.filled.notify_one();
    }

    /// For writes that nobody waits for. They go with the next ones, or within 200 ms.
    pub fn submit_quietly(&self, writes: impl IntoIterator<Item = Write>) {
        self.enqueue(writes, None);
    }

    fn enqueue(&self, writes: impl IntoIterator<Item = Write>, then: impl IntoIterator<Item = T>) {
        let mut queue = self.shared.queue.lock();
        self.shared.drained.wait_while(&mut queue, |queue| queue.pending >= MOST_QUEUED);
        let earlier = queue.writes.len();
        queue.writes.extend(writes);
        queue.waiting.extend(then);
        let count = queue.writes.len() - earlier;
        queue.counts.push(count);
        queue.pending += 1 + queue.writes[earlier..].iter().map(weight).sum::<usize>();
    }

    /// See [`Store::rewrite`]. The records must reflect exactly what has been submitted.
    pub fn rewrite(&self, records: Vec<Record>) {
        let mut queue = self.shared.queue.lock();
        queue.every_record = Some((queue.counts.len(), records));
    }

    /// Goes up several times a second, busy or idle, unless the disk hangs or has no room for the log.
    pub fn progress(&self) -> u64 {
        self.shared.queue.lock().rounds
    }

    /// The share of the cores' time that is in use. The higher it is, the further flushes are spaced out.
    pub fn set_machine_load(&self, load: f64) {
        self.shared.queue.lock().machine_load = load;
    }

    pub fn usual_flush(&self) -> Duration {
        self.shared.queue.lock().usual_flush
    }

    /// How many submissions and writes are waiting. With none, all that was submitted is as durable as it needs.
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
    fn flush_until_closed(
        &self,
        mut store: Store,
        place: impl FnOnce(),
        mut done: impl FnMut(Drain<T>),
        mut observe: impl FnMut(FlushReport),
    ) -> Result<()> {
        let chores = Chores::start(store.upkeep(), store.replica, store.witnesses.trusted_in.is_none());
        place();
        let (mut writes, mut waiting, mut taken) = (Vec::new(), Vec::new(), 0);
        let mut counts = Vec::new();
        let (mut spacing, mut flush_time) = (Spacing::new(Instant::now()), FlushTime::new(Instant::now()));
        let (mut tend_at, mut probe_at) = (Instant::now(), Instant::now() + PROBE_EVERY);
        'rounds: loop {
            let mut queue = self.queue.lock();
            (queue.pending, queue.rounds) = (queue.pending - taken, queue.rounds + 1);
            queue.usual_flush = flush_time.usual;
            self.drained.notify_all();
            self.filled.wait_while_until(&mut queue, |queue| queue.pending == 0 && !queue.closing, tend_at);
            if queue.pending == 0 && queue.closing {
                break;
            }
            std::mem::swap(&mut writes, &mut queue.writes);
            std::mem::swap(&mut waiting, &mut queue.waiting);
            std::mem::swap(&mut counts, &mut queue.counts);
            let mut every_record = queue.every_record.take();
            taken = queue.pending;
            let next_batch_at = spacing.after(writes.len(), queue.machine_load, Instant::now());
            drop(queue);

            let mut writes = writes.drain(..);
            for (place, count) in counts.drain(..).chain([0]).enumerate() {
                if let Some((_, records)) = every_record.take_if(|(before, _)| *before == place) {
                    store.rewrite(records);
                }
                if count > 0
                    && store.has_large_frame()
                    && !self.flush_when_there_is_room(&mut store, &chores)?
                {
                    break 'rounds;
                }
                store.append(writes.by_ref().take(count))?;
            }
            if store.needs_flush() {
                let (start, bytes) = (Instant::now(), store.unflushed_bytes());
                if !self.flush_when_there_is_room(&mut store, &chores)? {
                    break;
                }
                let took = start.elapsed();
                done(waiting.drain(..));
                // A mark flushes only the witness, which shows nothing of the store's disk.
                if bytes > 0 {
                    observe(FlushReport { took, bytes });
                    flush_time.note(took, start + took);
                    probe_at = Instant::now() + PROBE_EVERY;
                }

                thread::sleep(next_batch_at.saturating_duration_since(Instant::now()));
            } else {
                done(waiting.drain(..));
            }
            let now = Instant::now();
            if now >= tend_at {
                store.tend()?;
                tend_at = now + TEND_EVERY;
            }
            if now >= probe_at {
                let start = Instant::now();
                store.probe()?;
                flush_time.note(start.elapsed(), Instant::now());
                probe_at = Instant::now() + PROBE_EVERY;
            }
            chores.wake();
        }
        self.flush_when_there_is_room(&mut store, &chores)?;
        store.confirm_last_frame()?;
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
