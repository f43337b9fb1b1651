//! What all of the player's threads share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use anyhow::Result;
use async_task::Runnable;
use client::Operator;
use crossbeam_channel::Sender;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use simchain::Control;
use tokio::runtime::Handle;
use trace::record::{ClientLine, Outcome, Request, Run};

use super::{
    News,
    audit::{Entry, Evidence},
    clock::Clock,
    dues::Dues,
    nodes::Nodes,
    window::Window,
};

/// A report lists this many of the player's own findings. One cause can have thousands.
const MAX_VIOLATIONS: usize = 20;

pub struct Stage {
    pub clock: Clock,
    pub nodes: Nodes,
    pub chain: Control,
    /// For each cell.
    pub observers: Vec<Operator>,
    pub runtime: Handle,
    pub window: Window,
    pub workers: Workers,
    pub tally: Tally,
    pub run: Mutex<Run>,
    pub dues: Mutex<Dues>,
    pub news: Box<dyn Fn(News) + Send + Sync>,
    /// `None` is the end.
    pub audit: Sender<Option<Entry>>,
    /// Answers wait to be checked, because nothing needs their place in the window.
    pub audit_on_hold: AtomicBool,
    pub failure: Mutex<Option<anyhow::Error>>,
}

impl Stage {
    /// Records a request that has just finished.
    pub fn record(&self, line: ClientLine, evidence: Option<Evidence>, window_bytes: usize) {
        if line.op == Request::Update && line.result == Outcome::Saved {
            self.tally.saved.fetch_add(1, SeqCst);
            self.tally.recent_waits.lock().add(line.done - line.t);
        }
        let _ = self.audit.send(Some(Entry { line, evidence, window_bytes }));
    }

    pub fn line(&self, op: Request, ch: u32, t: f64, result: Outcome) -> ClientLine {
        ClientLine::new(op, ch, t, self.clock.now().max(t), result)
    }

    /// What the record calls a request that did not succeed.
    pub fn outcome_of(&self, ch: u32, error: client::Error) -> Outcome {
        match error {
            client::Error::Closing => return Outcome::Closing,
            client::Error::Stopped => return Outcome::Unfinished,
            client::Error::Fenced => {
                self.fail(error.into());
                return Outcome::Unfinished;
            }
            _ => self.violation(format!("channel {ch}: {error}")),
        }
        if error == client::Error::WrongSecret { Outcome::Wrong } else { Outcome::Invalid }
    }

    pub fn violation(&self, text: String) {
        let violations = &mut self.run.lock().violations;
        if violations.len() < MAX_VIOLATIONS {
            violations.push(text);
        }
    }

    pub fn note(&self, text: String) {
        self.run.lock().notes.push(text);
    }

    /// Ends the run early, because the player itself cannot go on.
    pub fn fail(&self, error: anyhow::Error) {
        self.failure.lock().get_or_insert(error);
        self.nodes.give_up();
    }

    pub fn fail_on(&self, result: Result<()>) {
        result.unwrap_or_else(|error| self.fail(error));
    }

    pub fn has_failed(&self) -> bool {
        self.failure.lock().is_some()
    }

    /// Runs work that the end of the run waits for. Its first request is sent before this returns,
    /// which keeps a thread's wake-up out of the wait.
    pub fn launch(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let _context = self.runtime.enter();
        let stage = Arc::clone(self);
        self.tally.begin();
        let work = async move {
            work.await;
            stage.tally.end();
        };
        // A tokio task would wake a thread at once, only to find that there is no answer yet.
        let runtime = self.runtime.clone();
        let go_on = move |rest: Runnable| drop(runtime.spawn(async { rest.run() }));
        let (start, task) = async_task::spawn(work, go_on);
        task.detach();
        start.run();
    }
}

#[derive(Default)]
pub struct Tally {
    begun: AtomicU64,
    ended: AtomicU64,
    pub saved: AtomicU64,
    pub recent_waits: Mutex<Times>,
}

impl Tally {
    pub fn begin(&self) {
        self.begun.fetch_add(1, SeqCst);
    }

    pub fn end(&self) {
        self.ended.fetch_add(1, SeqCst);
    }

    /// For work that nothing waits for, but that shows that the run is not stuck.
    pub fn progress(&self) {
        self.begin();
        self.end();
    }

    pub fn ended(&self) -> u64 {
        self.ended.load(SeqCst)
    }

    pub fn outstanding(&self) -> u64 {
        let ended = self.ended();
        self.begun.load(SeqCst) - ended
    }
}

/// A distribution of times, in and out in milliseconds.
pub struct Times(Histogram<u64>);

impl Default for Times {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Times {
    pub fn add(&mut self, ms: f64) {
        let _ = self.0.record((ms * 1000.0) as u64);
    }

    pub fn summary(&self) -> trace::report::Waits {
        let at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        trace::report::Waits { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0) }
    }
}

/// Threads for the counterparty's curve arithmetic, which gives way to the cluster while waits are timed.
pub struct Workers {
    background: ThreadPool,
    pub timed: AtomicBool,
}

impl Workers {
    pub fn new() -> Result<Self> {
        let lower_priority = |_| {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10);
        };
        let pool =
            ThreadPoolBuilder::new().thread_name(|_| "counterparty".into()).start_handler(lower_priority);
        Ok(Self { background: pool.build()?, timed: AtomicBool::new(false) })
    }

    pub fn is_timed(&self) -> bool {
        self.timed.load(SeqCst)
    }

    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        if self.is_timed() { self.background.install(work) } else { work() }
    }
}
