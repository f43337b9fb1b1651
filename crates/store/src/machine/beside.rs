//! A thread that does one thing while its caller does another.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
};

/// Its thread ends with it.
pub(super) struct Beside<Job, Outcome> {
    jobs: SyncSender<Job>,
    outcomes: Receiver<Outcome>,
}

impl<Job: Send + 'static, Outcome: Send + 'static> Beside<Job, Outcome> {
    pub fn start(name: &str, work: impl Fn(Job) -> Outcome + Send + 'static) -> Self {
        let ((jobs, to_do), (done, outcomes)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let run = move || to_do.iter().try_for_each(|job| done.send(work(job)));
        thread::Builder::new().name(name.to_owned()).spawn(run).expect("cannot start a thread");
        Self { jobs, outcomes }
    }

    /// Returns once both are done.
    pub fn run(&self, job: Job, meanwhile: impl FnOnce()) -> Outcome {
        self.jobs.send(job).expect("the thread has panicked");
        meanwhile();
        self.outcomes.recv().expect("the thread has panicked")
    }
}
