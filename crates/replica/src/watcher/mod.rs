//! The chain watcher: the threads that run a [`claims::Engine`] beside the replica.
//!
//! The engine's thread takes the replica's lock, so it keeps its priority and does little. Signing, parsing
//! and calls to the Bitcoin node happen on other threads, which give way to updates unless a penalty may be
//! waiting for them.

mod coin_file;
mod inbox;
mod node;
mod story;

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use claims::{Command, Effects, Engine};
use quorum::{Channel, Event};
use store::HistoryReader;
use tokio::{
    runtime::{self, Runtime},
    sync::watch,
};
use tracing::{debug, warn};
use wire::ReplicaConfig;

use self::coin_file::CoinFile;
pub(crate) use self::inbox::Inbox;
pub use self::{node::RpcNode, story::log as log_milestone};
use crate::{Error, Handle, right_of_way::RightOfWay, workers::lower_priority};

const TICK: Duration = Duration::from_millis(20);
/// Updates wait while these are applied.
const COMMANDS_PER_LOCK: usize = 16;

/// Dropping it ends its threads.
pub(crate) struct Watcher {
    inbox: Arc<Inbox>,
    thread: Option<JoinHandle<()>>,
}

/// What tasks run against.
struct Tools {
    replica: Handle,
    history: HistoryReader,
    node: RpcNode,
    inbox: Arc<Inbox>,
    right_of_way: Arc<RightOfWay>,
}

impl Watcher {
    /// `records` are those that the replica started with. Every later one must go to the inbox.
    pub fn start(
        config: &ReplicaConfig,
        replica: Handle,
        inbox: Arc<Inbox>,
        history: HistoryReader,
        records: Vec<Arc<Channel>>,
        right_of_way: Arc<RightOfWay>,
    ) -> Result<Self, Error> {
        let urgent = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("chain")
            .enable_all()
            .build()?;
        // A thread cannot get its priority back, so these are a pool of their own.
        let routine = runtime::Builder::new_current_thread()
            .thread_name("chain-routine")
            .on_thread_start(lower_priority)
            .build()?;
        let (running, stopped) = watch::channel(());
        let node = RpcNode::new(&config.chain, config.cluster.network, urgent.handle().clone(), stopped)?;
        let mut engine = Engine::new(config.index, &replica.signer(), Duration::ZERO);
        engine.set_siblings(config.siblings.iter().cloned());
        engine.set_mass_close(config.cluster.mass_close);
        let coins = CoinFile::load(&config.data, &mut engine)?;
        let tools =
            Arc::new(Tools { replica: replica.clone(), history, node, inbox: inbox.clone(), right_of_way });
        let thread = thread::Builder::new().name("watcher".to_owned()).spawn(move || {
            // The fee wallet's coins are the incumbent's to spend until then.
            while replica.is_new_successor() && !tools.inbox.is_stopping() {
                thread::sleep(TICK);
            }
            records.into_iter().for_each(|record| engine.changed(record));
            // This delivers the notices of the start, so the first scan looks for every node's keys.
            replica.drive(|_, _| ());
            watch(engine, coins, &replica, [&urgent, &routine], &tools);
            drop(running);
        })?;
        Ok(Self { inbox, thread: Some(thread) })
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.inbox.post(|mail| mail.is_stopping = true);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the watcher panicked");
        }
    }
}

fn watch(
    mut engine: Engine,
    mut coins: CoinFile,
    replica: &Handle,
    [urgent, routine]: [&Runtime; 2],
    tools: &Arc<Tools>,
) {
    let started = Instant::now();
    let mut had_records = true;
    loop {
        let idle_until = engine.idle_until().filter(|_| !had_records).unwrap_or_default();
        let mail = tools.inbox.take(idle_until.saturating_sub(started.elapsed()));
        had_records = !mail.records.is_empty();
        if mail.is_stopping {
            return;
        }
        let now = started.elapsed();
        engine.follow_sweep_address(&replica.signer());
        engine.changed_all(&mail.records.into_values().collect::<Vec<_>>());
        mail.notices.into_iter().for_each(|notice| engine.notice(now, notice));
        mail.reports.into_iter().for_each(|report| engine.finished(now, report));
        engine.tick(now);
        coins.follow(&engine, now, routine);

        let Effects { commands, tasks, milestones } = engine.take_effects();
        for task in tasks {
            let tools = tools.clone();
            let pool = if task.is_urgent() { urgent } else { routine };
            pool.spawn_blocking(move || {
                let report = task.run(&tools.replica.signer(), &tools.history, &tools.node);
                tools.inbox.post(|mail| mail.reports.push(report));
            });
        }
        for (channel, milestone) in milestones {
            if let Some(cause) = engine.forced_by(channel, &milestone) {
                replica.timings().count_close(cause);
            }
            story::log(channel, milestone);
        }
        commands.iter().for_each(log);
        let mut commands = commands.into_iter();
        while commands.len() > 0 {
            let some: Vec<_> = commands.by_ref().take(COMMANDS_PER_LOCK).collect();
            replica.drive(|machine, now| some.into_iter().for_each(|command| command.apply(machine, now)));
        }
        if engine.is_behind_with_closes() {
            tools.right_of_way.closes_waited_since(started + now);
        }
    }
}

fn log(command: &Command) {
    match command {
        Command::Publish(Event::Alarm { text, channel: Some(channel), .. }) => warn!(%channel, "{text}"),
        Command::Publish(Event::Alarm { text, .. }) => warn!("{text}"),
        Command::Freeze(channel, intent)
        | Command::FreezeDue(channel, intent, _)
        | Command::FreezeClosed(channel, intent) => {
            debug!(%channel, deadline = intent.height(), "freezing unasked")
        }
        _ => {}
    }
}
