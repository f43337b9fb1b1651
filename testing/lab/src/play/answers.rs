//! The threads that read the replicas' answers, and on which requests then go on.
//!
//! Under a light load the thread that reads an answer also takes it, which wakes nobody. Others join in as answers
//! pile up. A tokio worker that is woken for one task would wake another to look for more.

use std::{cell::Cell, collections::VecDeque, io, sync::Arc, thread};

use async_task::Runnable;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::Notify,
};

/// A thread gets through this many in the time that it takes to wake another. Each further one adds less.
const ANSWERS_PER_THREAD: usize = 4;

thread_local! {
    /// Which of the threads this is.
    static NUMBER: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The threads end when this is dropped.
pub struct Answers {
    shared: Arc<Shared>,
    runtimes: Vec<Handle>,
}

struct Shared {
    queue: Mutex<Queue>,
    /// One for each thread.
    bells: Vec<Notify>,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Runnable>,
    /// The last has the warmest cache.
    idle: Vec<usize>,
    is_over: bool,
}

impl Answers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let shared = Shared { queue: Mutex::default(), bells: (0..threads).map(|_| Notify::new()).collect() };
        let mut answers = Self { shared: shared.into(), runtimes: Vec::new() };
        for number in 0..threads {
            let (shared, runtime) =
                (answers.shared.clone(), Builder::new_current_thread().enable_all().build()?);
            answers.runtimes.push(runtime.handle().clone());
            thread::Builder::new()
                .name("answers".to_owned())
                .spawn(move || runtime.block_on(shared.serve(number)))?;
        }
        Ok(answers)
    }

    pub fn reader_of(&self, node: usize) -> Handle {
        self.runtimes[node % self.runtimes.len()].clone()
    }

    /// Runs `work` on this thread until it first waits.
    pub fn launch(&self, work: impl Future<Output = ()> + Send + 'static) {
        let shared = self.shared.clone();
        let (start, task) = async_task::spawn(work, move |rest| shared.push(rest));
        task.detach();
        start.run();
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        self.shared.queue.lock().is_over = true;
        self.shared.bells.iter().for_each(Notify::notify_one);
    }
}

impl Shared {
    fn push(&self, rest: Runnable) {
        let mut queue = self.queue.lock();
        let Queue { ready, idle, .. } = &mut *queue;
        ready.push_back(rest);
        if idle.is_empty() || ready.len() <= (self.bells.len() - idle.len()).pow(2) * ANSWERS_PER_THREAD {
            return;
        }
        let own = idle.iter().position(|number| Some(*number) == NUMBER.get());
        let chosen = idle.remove(own.unwrap_or(idle.len() - 1));
        drop(queue);
        self.bells[chosen].notify_one();
    }

    async fn serve(&self, number: usize) {
        NUMBER.set(Some(number));
        let mut in_a_row = 0;
        loop {
            let (next, waiting) = {
                let mut queue = self.queue.lock();
                if queue.is_over {
                    return;
                }
                let next = queue.ready.pop_front();
                queue.idle.extend(next.is_none().then_some(number));
                (next, queue.ready.len())
            };
            let Some(rest) = next else {
                self.bells[number].notified().await;
                in_a_row = 0;
                continue;
            };
            rest.run();
            in_a_row += 1;
            // This thread's sockets must not wait for the whole queue, nor bring more than it takes.
            if in_a_row >= (2 * ANSWERS_PER_THREAD).max(waiting) {
                in_a_row = 0;
                tokio::task::yield_now().await;
            }
        }
    }
}
