//! The course of a run: open the channels, get ahead of the clock, play, wait, read back, settle.

use std::{
    path::Path,
    sync::{
        Arc, Once,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{bounded, unbounded};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use trace::{
    LineWriter, Op, Reader,
    record::{ClientLine, Effort, FaultLine, LagLine, Outcome, Request},
    report::Waits,
};

use super::{
    News, ReplayOptions,
    catch_up::CatchUp,
    dispatch::Dispatcher,
    faults::{Faults, Hands},
    feed, moves,
    planner::{Order, Planner},
    sampler::Sampler,
    script::Script,
    settle,
    stage::Stage,
    stages,
    traffic::Traffic,
};
use crate::{Rig, poll_until, pool::Pool};

/// Requests in flight outside the trace: enough to keep the cluster busy, and too few to be refused.
const IN_BULK: u64 = 2048;
/// Replicas may have to start and rejoin first.
const LEAST_PATIENCE_TO_READ: Duration = Duration::from_secs(20);

/// The contents of `player.json`: how the player itself did.
#[derive(Default, Serialize)]
struct Account {
    start_unix_ms: f64,
    open_s: f64,
    prepare_s: f64,
    dispatch_late_ms: Option<Waits>,
    rss_max_mib: Option<u64>,
}

impl Account {
    fn write(&self, out: &Path) -> Result<()> {
        let mut file = LineWriter::create(&out.join("player.json"))?;
        file.write(self)?;
        Ok(file.flush()?)
    }
}

pub struct Conductor<'a> {
    pub options: &'a ReplayOptions,
    pub cluster: Option<&'a dyn Rig>,
    pub pool: Option<&'a Pool>,
    pub stage: &'a Arc<Stage>,
    pub traffic: &'a Arc<Traffic>,
}

impl Conductor<'_> {
    pub fn conduct(
        &self,
        script: Script,
        mut planner: Planner,
        mut faults_file: LineWriter<FaultLine>,
        lag_file: LineWriter<LagLine>,
    ) -> Result<()> {
        let &Self { options, cluster, stage, .. } = self;
        if cluster.is_none() && script.has(|op| op.is_fault() && !matches!(op, Op::RestartClient { .. })) {
            stage
                .note("The trace's faults were left out, since the player did not start the cluster.".into());
        }
        let trace = (Reader::open(&options.trace)?, stage.chain.tip()?.height);
        let open_s = self.open(&mut planner, script.header.channels)?;
        let mut account = Account { open_s, ..Account::default() };
        self.fetch_points(&mut planner)?;
        let touched = script.touched();

        let catch_up = Vec::from_iter(stage.observers.iter().map(|_| Mutex::default()));
        let stop = AtomicBool::new(false);
        let faults = Faults::new(stage, cluster, &catch_up);
        let sampler = Sampler { stage, cluster, catch_up: &catch_up, stop: &stop };
        thread::scope(|scope| {
            scope.spawn(|| stage.fail_on(sampler.run(&options.out, lag_file)));
            let hands = faults.hands(scope);
            self.play(script, trace, &mut planner, &hands, &mut account);
            self.wait_for_catch_up(&catch_up);
            stage.workers.timed.store(false, SeqCst);
            stage.audit_on_hold.store(false, SeqCst);
            let settles = options.settle && !stage.has_failed() && self.resolve_htlcs(&mut planner);
            self.read_back(&touched, &hands);
            if settles {
                self.say("mining until every claim is resolved");
                let last_expiry = planner.last_expiry;
                stage.fail_on(settle::mine_until_resolved(
                    stage,
                    self.traffic,
                    last_expiry,
                    options.patience,
                ));
            }
            stop.store(true, SeqCst);
        });
        faults.write(&mut faults_file)?;
        account.rss_max_mib = procfs::process::Process::myself()?.status()?.vmhwm.map(|kib| kib / 1024);
        account.write(&options.out)
    }

    /// Opens the channels that the trace starts with, and returns the seconds it took.
    fn open(&self, planner: &mut Planner, channels: u32) -> Result<f64> {
        self.say(&format!("opening {channels} channels"));
        let started = Instant::now();
        let order = |ch| Order { place: 0, t: 0.0, ch, op: Request::Open, htlcs: 0, height: 0 };
        self.in_bulk(planner, (0..channels).map(order));
        let open = (0..channels).filter(|&ch| self.traffic.saved(ch).is_some()).count();
        ensure!(open == channels as usize, "the cluster opened only {open} of {channels} channels");
        let seconds = started.elapsed().as_secs_f64();
        self.say(&format!("opened them in {seconds:.1} s"));
        Ok(seconds)
    }

    fn fetch_points(&self, planner: &mut Planner) -> Result<()> {
        self.say("fetching our commitment points");
        thread::scope(|scope| {
            let fetcher = scope.spawn(|| planner.fetch_points(self.stage));
            self.drain_or_give_up(|| fetcher.is_finished());
            fetcher.join().expect("fetching does not panic").context("fetching our commitment points")
        })
    }

    /// Carries out orders as fast as the cluster takes them, and checks the answers. Each is timed from when it is sent.
    fn in_bulk(&self, planner: &mut Planner, orders: impl Iterator<Item = Order> + Send) {
        let stage = self.stage;
        thread::scope(|scope| {
            // The next batch is prepared while this one is saved.
            let (prepared, batches) = bounded(0);
            scope.spawn(move || {
                let mut orders = orders.peekable();
                while let Some(jobs) = feed::next_in_bulk(stage, planner, &mut orders) {
                    let _ = prepared.send(jobs);
                }
            });
            let feeder = scope.spawn(|| {
                for mut job in batches.into_iter().flatten() {
                    poll_until(Duration::MAX, || stage.tally.outstanding() < 2 * IN_BULK);
                    job.order.t = stage.clock.now();
                    self.traffic.offer(job);
                }
            });
            self.drain_or_give_up(|| feeder.is_finished());
        });
        poll_until(Duration::MAX, || stage.window.is_empty());
    }

    fn play(
        &self,
        script: Script,
        trace: (Reader, u32),
        planner: &mut Planner,
        hands: &Hands,
        account: &mut Account,
    ) {
        let &Self { options, stage, traffic, .. } = self;
        let has_restarts = script.has(|op| matches!(op, Op::RestartClient { .. }));
        let Script { cues, updates, duration_ms, .. } = script;
        let (primed, started) = (AtomicBool::new(false), Instant::now());
        // The window bounds this queue.
        let (jobs, batches) = unbounded();
        let mut waits_before = None;
        let lateness = thread::scope(|scope| {
            scope.spawn(|| feed::run(stage, planner, trace, jobs, &primed));
            self.wait_while_moving(|| primed.load(SeqCst), || batches.len() as u64);
            account.prepare_s = started.elapsed().as_secs_f64();
            self.say(&format!("signed ahead for the counterparties in {:.1} s", account.prepare_s));
            if options.hold {
                self.say("holding the clock until a line comes on standard input");
                stage.fail_on(std::io::stdin().read_line(&mut String::new()).map(drop).map_err(Into::into));
            }
            self.say(&format!("playing {updates} updates over {:.1} s", duration_ms / 1000.0));

            stage.workers.timed.store(true, SeqCst);
            waits_before = stage.nodes.stage_waits();
            let cpu_s =
                || self.cluster.map(|cluster| cluster.usages().iter().map(|usage| usage.cpu_s).sum::<f64>());
            let cpu_before = cpu_s();
            let dispatcher = scope.spawn(move || Dispatcher { stage, traffic, hands }.run(cues, batches));
            poll_until(Duration::MAX, || stage.clock.is_started());
            account.start_unix_ms = stage.clock.start_unix_ms();
            stage.fail_on(account.write(&options.out));
            while !dispatcher.is_finished() && stage.clock.now() < duration_ms {
                thread::sleep(Duration::from_millis(50));
            }
            let mut drained = self.drains(|| dispatcher.is_finished());
            stage.run.lock().while_playing = cpu_s()
                .zip(cpu_before)
                .map(|(after, before)| Effort { seconds: stage.clock.now() / 1000.0, cpu_s: after - before });
            self.await_moves(hands);
            if options.settle {
                hands.end_all();
                drained = self.drains(|| dispatcher.is_finished());
                self.await_moves(hands);
            }
            if !drained {
                self.say("giving up on the requests that are still waiting");
                stage.nodes.give_up();
            }
            dispatcher.join().expect("the dispatcher does not panic").summary()
        });
        self.say(&format!(
            "the player itself ran late by {} ms at p99, {} ms at most",
            lateness.p99, lateness.max
        ));
        account.dispatch_late_ms = Some(lateness);
        if let Some((before, after)) = waits_before.zip(stage.nodes.stage_waits()).filter(|_| !has_restarts) {
            self.say(&format!("the wait by stage, in ms: {}", stages::describe(&before, &after)));
        }
    }

    fn await_moves(&self, hands: &Hands) {
        if let Some(pool) = self.pool {
            self.stage.fail_on(moves::await_all(self.stage, pool, hands.faults));
        }
    }

    fn wait_for_catch_up(&self, cells: &[Mutex<CatchUp>]) {
        let stage = self.stage;
        poll_until(self.options.patience, || {
            stage.nodes.is_over() || !cells.iter().any(|cell| cell.lock().is_pending())
        });
        let (longest_ms, behind): (Vec<_>, Vec<_>) =
            cells.iter().map(|cell| cell.lock().finish(stage.clock.now())).unzip();
        stage.run.lock().catch_up_ms_max = longest_ms.into_iter().flatten().reduce(f64::max);
        for (cell, behind) in behind.iter().enumerate() {
            let whose = self.pool.map(|_| format!(" of cell {cell}")).unwrap_or_default();
            for replica in behind {
                stage.note(format!("Replica {replica}{whose} had not caught up when the run ended."));
            }
        }
    }

    /// Records what a majority holds, so that the checker can see whether a saved update is missing.
    /// Where the trace has left no majority, its faults are ended for this.
    fn read_back(&self, channels: &[u32], hands: &Hands) {
        let (stage, patience, healing) =
            (self.stage, self.options.patience.max(LEAST_PATIENCE_TO_READ), Once::new());
        let read = async |ch: u32| {
            let (t, id, began) = (stage.clock.now(), self.traffic.saved(ch)?.0, Instant::now());
            let record = loop {
                match stage.observers[stage.nodes.cell_of(ch)]
                    .of_node(stage.nodes.owner_of(ch).node)
                    .read(id)
                    .await
                {
                    Err(error)
                        if error.is_transient() && !stage.has_failed() && began.elapsed() < patience =>
                    {
                        healing.call_once(|| hands.end_all());
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                    result => break result,
                }
            };
            Some(record.map(|record| {
                let state = record.current().and_then(|state| state.holder_number());
                (!record.pruned)
                    .then(|| ClientLine { state, ..stage.line(Request::Read, ch, t, Outcome::Found) })
            }))
        };
        let mut reads =
            stream::iter(channels.iter().copied()).map(read).buffer_unordered(IN_BULK as usize / 4);
        stage.runtime.block_on(async {
            while let Some(read) = reads.next().await {
                match read {
                    Some(Ok(Some(line))) => stage.record(line, None, 0),
                    Some(Err(error)) => {
                        return stage.violation(format!("not every channel could be read back: {error}"));
                    }
                    _ => {}
                }
            }
        });
    }

    /// Left pending, they would expire during the settling and close their channels too. False if stuck.
    fn resolve_htlcs(&self, planner: &mut Planner) -> bool {
        let stage = self.stage;
        self.say("resolving the HTLCs of the channels that are still open");
        let t = stage.clock.now();
        let order = |ch| Order { place: 0, t, ch, op: Request::Resolve, htlcs: 0, height: 0 };
        self.in_bulk(planner, planner.with_htlcs().into_iter().map(order));
        if stage.nodes.is_over() {
            stage.violation("the cluster did not finish its work after every fault had ended".into());
        }
        !stage.nodes.is_over()
    }

    /// Waits until nothing more is coming and nothing is outstanding. False if the work is stuck.
    fn drains(&self, nothing_more_comes: impl Fn() -> bool) -> bool {
        let tally = &self.stage.tally;
        self.wait_while_moving(|| nothing_more_comes() && tally.outstanding() == 0, || tally.ended())
    }

    fn drain_or_give_up(&self, nothing_more_comes: impl Fn() -> bool) {
        if !self.drains(nothing_more_comes) {
            self.stage.nodes.give_up();
        }
    }

    fn wait_while_moving(&self, is_done: impl Fn() -> bool, progress: impl Fn() -> u64) -> bool {
        while !is_done() {
            let before = progress();
            if !poll_until(self.options.patience, || is_done() || progress() != before) {
                return false;
            }
            thread::sleep(Duration::from_millis(5));
        }
        true
    }

    fn say(&self, text: &str) {
        (self.stage.news)(News::Step(text));
    }
}
