//! Sets up the player's threads for one run, and writes what is left of the record when it ends.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use crossbeam_channel::unbounded;
use parking_lot::Mutex;
use trace::{
    Header,
    record::{CoinLine, Recorder, Run},
};

use super::{
    News, ReplayOptions, audit,
    chain_record::ChainRecord,
    conductor::Conductor,
    miner::{self, Task},
    moves,
    nodes::Nodes,
    planner::Planner,
    script::Script,
    stage::{Stage, Workers},
    traffic::Traffic,
    venue::Venue,
    window::Window,
};
use crate::{poll_until, wallet};

/// Answers take a few microseconds each, and the client checks each secret on the thread that takes it.
const ANSWER_THREADS: usize = 4;

pub fn play(
    options: &ReplayOptions,
    script: Script,
    recorder: Recorder,
    venue: &Venue,
    news: Box<dyn Fn(News) + Send + Sync>,
) -> Result<()> {
    let Recorder { channels, client, faults, mut coins, lag } = recorder;
    for (cell, script) in (0..).zip(&venue.fee_scripts) {
        for (outpoint, sat) in wallet::coins(&venue.chain, script)? {
            coins.write(&CoinLine { outpoint, sat, script: script.clone(), cell })?;
        }
    }
    coins.flush()?;
    let chain_record = ChainRecord::from_now_on(&venue.chain)?;

    let threads = thread::available_parallelism()?.get().div_ceil(2).min(ANSWER_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let sweep_script = venue.nodes[0].cluster.sweep_script();
    let name = options.trace.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    // The window bounds the first queue, and the trace's cues and mutual closes the second.
    let ((audit, entries), (miner, tasks)) = (unbounded(), unbounded());
    let stage = Arc::new(Stage {
        clock: Default::default(),
        nodes: runtime.block_on(Nodes::connect(script.header, &venue.nodes))?,
        chain: venue.chain.clone(),
        observers: venue.observers.clone(),
        runtime: runtime.handle().clone(),
        window: Window::new(options.window_bytes),
        workers: Workers::new()?,
        tally: Default::default(),
        run: Mutex::new(Run {
            name,
            sweep_script: Some(sweep_script.clone()),
            // Where a running pool keeps its replicas is not known, so it is judged as one cluster.
            header: match venue.pool {
                Some(_) => script.header,
                None => Header { cells: None, hosts: None, repair_after_s: None, ..script.header },
            },
            ..Run::default()
        }),
        dues: Mutex::default(),
        news,
        audit,
        audit_on_hold: AtomicBool::new(false),
        failure: Mutex::default(),
    });
    let traffic = Arc::new(Traffic::new(Arc::clone(&stage), &script, miner, sweep_script));
    let planner = Planner::new(script.header, script.states.clone(), channels);

    let pool = venue.pool.as_deref();
    thread::scope(|scope| {
        scope.spawn(|| audit::run(&stage, &entries, client));
        scope.spawn(|| miner::run(&stage, &traffic, tasks));
        let conductor =
            Conductor { options, cluster: venue.cluster.as_deref(), pool, stage: &stage, traffic: &traffic };
        stage.fail_on(conductor.conduct(script, planner, faults, lag));
        stage.nodes.give_up();
        poll_until(Duration::MAX, || stage.tally.outstanding() == 0);
        traffic.abandon_early();
        traffic.tell_miner(Task::Stop);
        stage.audit_on_hold.store(false, SeqCst);
        let _ = stage.audit.send(None);
        if stage.clock.is_started() {
            stage.fail_on(chain_record.write(&stage.chain, &options.out, stage.clock.start_unix_ms(), pool));
            pool.iter().for_each(|pool| stage.fail_on(moves::write(&stage, pool, &options.out)));
        }
        if let Some(cluster) = &venue.cluster {
            stage.run.lock().replicas = cluster.usages();
            stage.run.lock().violations.extend(cluster.crashes());
            cluster.stop();
        }
    });
    let run = stage.run.lock();
    run.write(&options.out)?;
    match stage.failure.lock().take() {
        Some(error) if run.violations.is_empty() => Err(error),
        Some(error) => Err(error.context(run.violations.join("; "))),
        None => Ok(()),
    }
}
