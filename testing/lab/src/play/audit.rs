//! Checks every secret, point and signature that the cluster gave, and writes `client.jsonl`.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use anyhow::{Context, Result, ensure};
use channel::Point;
use client::Saved;
use counterparty::{State, point_of};
use crossbeam_channel::Receiver;
use rayon::prelude::*;
use trace::{
    LineWriter,
    record::{ClientLine, Outcome},
};

use super::stage::Stage;

const BATCH: usize = 8192;
/// Answers gather for this long, so that no answer has to wake this thread.
const PAUSE: Duration = Duration::from_millis(10);

pub struct Entry {
    pub line: ClientLine,
    pub evidence: Option<Evidence>,
    pub window_bytes: usize,
}

pub struct Evidence {
    pub state: State,
    pub expected: Expected,
    pub answer: Saved,
}

/// Our commitment points on either side of a state, as the cluster named them beforehand.
#[derive(Clone, Copy)]
pub struct Expected {
    pub previous: Option<Point>,
    pub next: Point,
}

impl Evidence {
    fn check(&self) -> Result<()> {
        let revoked = self.answer.secret.map(|(number, secret)| (number, point_of(&secret)));
        let expected = self.expected.previous.map(|point| (self.state.number() - 1, Some(point)));
        ensure!(revoked == expected, "the secret is not that of the commitment before");
        ensure!(self.answer.next_point == self.expected.next, "the next point is not the one given earlier");
        let signatures = self.answer.signatures.as_ref().context("our signatures are missing")?;
        self.state.verify(signatures).context("our signatures fail the counterparty's check")
    }
}

pub fn run(stage: &Stage, entries: &Receiver<Option<Entry>>, mut file: LineWriter<ClientLine>) {
    loop {
        if entries.len() < BATCH || stage.audit_on_hold.load(SeqCst) {
            std::thread::sleep(PAUSE);
        }
        if stage.audit_on_hold.load(SeqCst) {
            continue;
        }
        let batch: Vec<_> = entries.try_iter().take(BATCH).collect();
        if batch.is_empty() {
            continue;
        }
        let is_last = batch.iter().any(Option::is_none);
        let window_bytes = batch.iter().flatten().map(|entry| entry.window_bytes).sum();
        let lines: Vec<_> =
            stage.workers.run(|| batch.into_par_iter().flatten().map(|entry| judge(stage, entry)).collect());
        // The openings before the clock starts are checked, but are no part of the record.
        if stage.clock.is_started() {
            stage.fail_on(lines.iter().try_for_each(|line| Ok(file.write(line)?)));
        }
        stage.window.give_back(window_bytes);
        if is_last {
            return stage.fail_on(file.flush().map_err(Into::into));
        }
    }
}

fn judge(stage: &Stage, Entry { mut line, evidence, .. }: Entry) -> ClientLine {
    if let Some(evidence) = evidence
        && let Err(error) = evidence.check()
    {
        stage.violation(format!("channel {}, state {}: {error:#}", line.ch, evidence.state.number()));
        line.result = Outcome::Wrong;
    }
    line
}
