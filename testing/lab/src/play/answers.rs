//! The threads on which requests go on once they have their answers.
//!
//! One is woken for the first answer, and others only as answers pile up. A tokio worker that is woken for one task
//! would wake another to look for more.

use std::{collections::VecDeque, io, sync::Arc, thread};

use async_task::Runnable;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

/// A thread gets through this many in the time that it takes to wake another.
const ANSWERS_PER_THREAD: usize = 4;

/// The threads end when this is dropped.
pub struct Answers(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    needed: Condvar,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Runnable>,
    /// The threads that are at work, or have been woken for it.
    awake: usize,
    is_over: bool,
}

impl Answers {
    /// The work's timers and blocking tasks are this runtime's.
    pub fn start(threads: usize, runtime: &Handle) -> io::Result<Self> {
        let answers = Self(Arc::default());
        answers.0.queue.lock().awake = threads;
        for _ in 0..threads {
            let (shared, runtime) = (answers.0.clone(), runtime.clone());
            thread::Builder::new().name("answers".to_owned()).spawn(move || {
                let _context = runtime.enter();
                shared.serve();
            })?;
        }
        Ok(answers)
    }

    /// Runs `work` on this thread until it first waits.
    pub fn launch(&self, work: impl Future<Output = ()> + Send + 'static) {
        let shared = self.0.clone();
        let (start, task) = async_task::spawn(work, move |rest| shared.push(rest));
        task.detach();
        start.run();
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        self.0.queue.lock().is_over = true;
        self.0.needed.notify_all();
    }
}

impl Shared {
    fn push(&self, rest: Runnable) {
        let mut queue = self.queue.lock();
        queue.ready.push_back(rest);
        if queue.ready.len() > queue.awake * ANSWERS_PER_THREAD && self.needed.notify_one() {
            queue.awake += 1;
        }
    }

    fn serve(&self) {
        let mut queue = self.queue.lock();
        while !queue.is_over {
            if let Some(rest) = queue.ready.pop_front() {
                MutexGuard::unlocked(&mut queue, || rest.run());
            } else {
                queue.awake -= 1;
                self.needed.wait(&mut queue);
            }
        }
    }
}
