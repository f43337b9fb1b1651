//! The store's threads: one that flushes whatever is waiting, and one for each chore.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use quorum::Write;

use crate::{Chore, Result, Store, Upkeep, error::end_process};

/// About a second of the heaviest load. A caller that must not block sheds work well before this.
const MOST_QUEUED: usize = 1 << 17;

/// After a start with no witness, chores leave the disk to rejoins for half as long as opening took, up to
/// this.
const CHORES_HELD_BACK: Duration = Duration::from_millis(500);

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
}

impl<T: Send + 'static> Flusher<T> {
    /// `done` runs on the flushing thread, or on the submitter's when there is nothing to wait for. It must
    /// be quick, and must never wait for a thread that submits. `observe` sees each flush.
    pub fn start(
        store: Store,
        done: impl Fn(T) + Send + Sync + 'static,
        observe: impl FnMut(FlushReport) + Send + 'static,
    ) -> Self {
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue { items: Vec::new(), pending: 0, closing: false }),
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
        let mut queue = self.shared.queue.lock();
        if writes.is_empty() && queue.pending == 0 {
            drop(queue);
            return (self.shared.done)(then);
        }
        self.shared.drained.wait_while(&mut queue, |queue| queue.pending >= MOST_QUEUED);
        queue.pending += 1 + writes.len();
        queue.items.push((writes, then));
        drop(queue);
        self.shared.filled.notify_one();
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
        let chores = Chores::start(store.upkeep());
        let (mut items, mut waiting, mut taken) = (Vec::new(), Vec::new(), 0);
        loop {
            let mut queue = self.queue.lock();
            queue.pending -= taken;
            self.drained.notify_all();
            self.filled.wait_while(&mut queue, |queue| queue.items.is_empty() && !queue.closing);
            if queue.items.is_empty() {
                break;
            }
            std::mem::swap(&mut items, &mut queue.items);
            taken = queue.pending;
            drop(queue);

            for (writes, then) in items.drain(..) {
                store.append(writes)?;
                if store.needs_flush() { waiting.push(then) } else { (self.done)(then) }
            }
            if store.needs_flush() {
                let (start, bytes) = (Instant::now(), store.unflushed_bytes());
                store.flush()?;
                let took = start.elapsed();
                waiting.drain(..).for_each(&self.done);
                observe(FlushReport { took, bytes });
                chores.wake();
            }
        }
        store.flush()?;
        chores.stop();
        Ok(())
    }
}

struct Chores {
    upkeep: Arc<Upkeep>,
    stopping: Arc<AtomicBool>,
    threads: [(Chore, JoinHandle<()>); 3],
}

impl Chores {
    fn start(upkeep: &Arc<Upkeep>) -> Self {
        let stopping = Arc::new(AtomicBool::new(false));
        let threads = Chore::ALL.map(|chore| {
            let (upkeep, stopping) = (upkeep.clone(), stopping.clone());
            let work = move || {
                if !upkeep.is_inspected() {
                    thread::sleep((upkeep.disk.open_for() / 2).min(CHORES_HELD_BACK));
                }
                while !stopping.load(Ordering::Acquire) {
                    if upkeep.is_due(chore) { upkeep.run(chore)? } else { thread::park() }
                }
                Ok(())
            };
            (chore, spawn("store-upkeep", work))
        });
        Self { upkeep: upkeep.clone(), stopping, threads }
    }

    fn wake(&self) {
        let due = self.threads.iter().filter(|(chore, _)| self.upkeep.is_due(*chore));
        due.map(|(_, handle)| handle.thread()).for_each(Thread::unpark);
    }

    fn stop(self) {
        self.stopping.store(true, Ordering::Release);
        self.upkeep.disk.hurry(true);
        for (_, handle) in self.threads {
            handle.thread().unpark();
            handle.join().expect("an upkeep thread panicked");
        }
    }
}

fn spawn(name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> JoinHandle<()> {
    let run = move || work().unwrap_or_else(|error| end_process(&error));
    thread::Builder::new().name(name.to_owned()).spawn(run).expect("cannot start a thread")
}
