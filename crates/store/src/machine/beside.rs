//! A thread that does one thing while its caller does another.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
};

/// Its thread ends with it.
pub(super) struct Beside<Job, Outcome> {
    jobs: SyncSender<Job>,
    outcomes: Receiver<Outcome>,
    tid: rustix::thread::Pid,
    core: std::cell::Cell<Option<usize>>,
}

impl<Job: Send + 'static, Outcome: Send + 'static> Beside<Job, Outcome> {
    pub fn start(name: &str, work: impl Fn(Job) -> Outcome + Send + 'static) -> Self {
        let ((jobs, to_do), (done, outcomes)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let (tell, told) = mpsc::channel();
        let run = move || { _ = tell.send(rustix::thread::gettid()); to_do.iter().try_for_each(|job| done.send(work(job))) };
        thread::Builder::new().name(name.to_owned()).spawn(run).expect("cannot start a thread");
        Self { jobs, outcomes, tid: told.recv().unwrap(), core: None.into() }
    }

    /// Returns once both are done.
    pub fn run(&self, job: Job, meanwhile: impl FnOnce()) -> Outcome {
        let core = crate::trial::on(1 << 16).then(rustix::thread::sched_getcpu);
        if self.core.replace(core) != core {
            let mut set = rustix::thread::CpuSet::new();
            core.inspect(|core| set.set(*core));
            let set = if core.is_some() { set } else { rustix::thread::sched_getaffinity(None).unwrap() };
            rustix::thread::sched_setaffinity(Some(self.tid), &set).unwrap();
        }
        self.jobs.send(job).expect("the thread has panicked");
        meanwhile();
        let start = std::time::Instant::now();
        while crate::trial::on(crate::trial::SPIN) && start.elapsed().as_micros() < 150 {
            if let Ok(outcome) = self.outcomes.try_recv() {
                crate::trial::note(3, start);
                return outcome;
            }
            thread::yield_now();
        }
        let outcome = self.outcomes.recv().expect("the thread has panicked");
        crate::trial::note(3, start);
        outcome
    }
}
