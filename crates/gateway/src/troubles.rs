//! Tells the replicas why this gateway saves nothing. To them it would else look like a node with nothing to do.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use client::{ClientConfig, Operator};
use quorum::Trouble;
use tokio::time::sleep;

/// A gRPC client waits up to two minutes between tries.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_secs(180);

#[derive(Default)]
pub(crate) struct Troubles(Mutex<State>);

#[derive(Default)]
struct State {
    is_fenced: bool,
    /// When a caller was last turned away while none was connected, unless one has been admitted since.
    locked_out: Option<Instant>,
}

impl Troubles {
    pub fn note_fence(&self) {
        self.0.lock().expect("no holder panics").is_fenced = true;
    }

    pub fn set_locked_out(&self, is_locked_out: bool) {
        self.0.lock().expect("no holder panics").locked_out = is_locked_out.then(Instant::now);
    }

    fn worst(&self) -> Option<Trouble> {
        match *self.0.lock().expect("no holder panics") {
            State { is_fenced: true, .. } => Some(Trouble::GatewayFenced),
            State { locked_out: Some(at), .. } if at.elapsed() < REFUSAL_COUNTS_FOR => {
                Some(Trouble::LockedOut)
            }
            _ => None,
        }
    }

    /// On connections of its own, since a fenced writer has none.
    pub async fn keep_reporting(&self, config: &ClientConfig) -> ! {
        let mut reporter = None;
        loop {
            sleep(Trouble::REPEAT_EVERY).await;
            let trouble = self.worst();
            reporter = trouble.and_then(|_| reporter.or_else(|| Operator::start(config).ok()));
            if let Some((reporter, trouble)) = reporter.as_ref().zip(trouble) {
                _ = reporter.report(trouble).await;
            }
        }
    }
}
