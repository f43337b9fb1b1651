//! What an update costs through the gateway, as a call of its own that is followed by one for its revocation. The Rust
//! writer and each build's gateway take turns on one cluster. `cargo bench -p quorumwatch --bench gateway -- --help`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/operator/support.rs"]
mod support;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use channel::{ChannelId, CommitmentSignatures, Point, Revocation, Secret, Step};
use clap::Parser;
use client::{Fact, Writer};
use counterparty::{Peer, State};
use futures_util::{StreamExt, stream};
use gateway::{Proto, pb, pb::gateway_client::GatewayClient};
use procfs::process::Process;
use rayon::prelude::*;
use support::{Gateway, Site};
use tokio::{runtime::Runtime, sync::Mutex};
use tonic::transport::Channel;
use wire::Member;

const EXPIRY: u32 = 5_000;
const OPENED_AT_ONCE: usize = 256;
/// For the spare connections and the backup's first check, which are no update's cost.
const SETTLING: Duration = Duration::from_millis(700);

#[derive(Parser)]
struct Args {
    /// The builds whose gateways take turns
    #[arg(default_value = support::BINARY)]
    programs: Vec<PathBuf>,
    #[arg(long, default_value_t = 3_000)]
    rate: u32,
    #[arg(long, default_value_t = 2)]
    htlcs: usize,
    /// Each turn has new ones. A hundredth of them get a fifth of the updates
    #[arg(long, default_value_t = 2_000)]
    channels: usize,
    #[arg(long, default_value_t = 9)]
    turns: usize,
    /// Of each turn
    #[arg(long, default_value_t = 2)]
    seconds: u32,
    /// Leave each revocation to the channel's next step, so that an update is one call
    #[arg(long)]
    no_facts: bool,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone)]
enum Route {
    Direct(Writer),
    /// With the newest ticket.
    Gateway(GatewayClient<Channel>, Arc<AtomicU64>),
}

type Answer = (Option<Secret>, Option<CommitmentSignatures>);

/// One channel's states from its opening on, signed ahead of the clock, and the answers so far.
struct Script {
    states: Vec<(State, Point, Step)>,
    answers: Mutex<Vec<Answer>>,
}

impl Route {
    async fn update(&self, id: ChannelId, step: &Step) -> Answer {
        match self {
            Self::Direct(writer) => {
                let saved = writer.update(id, step.clone()).await.unwrap();
                (saved.secret.map(|(_, secret)| secret), saved.signatures)
            }
            Self::Gateway(client, newest) => {
                let ticket = newest.load(Relaxed);
                let request =
                    pb::UpdateRequest { channel: id.0, step: step.to_proto(), follows: None, ticket };
                let saved = client.clone().save(request).await.unwrap();
                newest.fetch_max(saved.ticket, Relaxed);
                let secret = Revocation::from_proto(saved.revocation).ok().map(|it| it.secret);
                (secret, CommitmentSignatures::from_proto(saved.signatures).ok())
            }
        }
    }

    async fn save(&self, id: ChannelId, revocation: Revocation) {
        match self {
            Self::Direct(writer) => writer.save_facts(id, vec![Fact::Revocation(revocation)]).await.unwrap(),
            Self::Gateway(client, _) => {
                let revocations = vec![revocation.to_proto()];
                let facts = pb::SaveFactsRequest { channel: id.0, revocations, preimages: vec![] };
                client.clone().save_facts(facts).await.unwrap();
            }
        }
    }
}

impl Script {
    fn write(writer: &Writer, htlcs: usize, updates: usize) -> Arc<Self> {
        let keys = writer.new_channel().wait().unwrap();
        let points = writer.points(keys.id, 0, updates as u32 + 1).wait().unwrap();
        let opening = Peer::new(keys.id.0, keys.id, keys.basepoints, true).state();
        let states = std::iter::successors(Some(opening), |state| Some(state.next(htlcs, EXPIRY)));
        let states = states.zip(points).map(|(state, point)| (state.clone(), point, state.step(point)));
        Arc::new(Self { states: states.collect(), answers: Mutex::default() })
    }

    /// Returns when the update was saved.
    async fn play_next(&self, route: &Route, with_fact: bool) -> Instant {
        let mut answers = self.answers.lock().await;
        let (state, _, step) = &self.states[answers.len()];
        answers.push(route.update(state.id(), step).await);
        let saved_at = Instant::now();
        drop(answers);
        if with_fact {
            route.save(state.id(), state.revocation_of(state.number() - 1)).await;
        }
        saved_at
    }

    fn check(&self) {
        let mut revoked = None;
        for ((state, point, _), (secret, signatures)) in
            self.states.iter().zip(&*self.answers.blocking_lock())
        {
            assert_eq!(secret.and_then(|secret| secret.point()), revoked.replace(*point));
            state.verify(signatures.as_ref().unwrap()).unwrap();
        }
    }
}

/// A turn's scripts, and the place in them of each update's channel.
fn prepare(args: &Args, writer: &Writer) -> (Vec<Arc<Script>>, Vec<usize>) {
    let among = || if rand::random_ratio(1, 5) { args.channels.div_ceil(100) } else { args.channels };
    let order = Vec::from_iter((0..args.rate * args.seconds).map(|_| rand::random_range(0..among())));
    let script = |place| Script::write(writer, args.htlcs, order.iter().filter(|at| **at == place).count());
    ((0..args.channels).into_par_iter().map(script).collect(), order)
}

/// Microseconds on a core, and context switches.
fn usage(process: &Process) -> [f64; 2] {
    let threads = process.tasks().unwrap().flatten().flat_map(|thread| thread.schedstat());
    threads.fold([0.0; 2], |[time, count], used| {
        [time + used.sum_exec_runtime as f64 / 1e3, count + used.pcount as f64]
    })
}

/// The p50 and the p99 in ms, counted from when an update was due, and the process's [`usage`] for one update.
fn play(
    args: &Args,
    runtime: &Runtime,
    route: &Route,
    process: &Process,
    (scripts, order): (Vec<Arc<Script>>, Vec<usize>),
) -> [f64; 4] {
    let open = async |script: &Arc<Script>| _ = script.play_next(route, false).await;
    runtime.block_on(stream::iter(&scripts).for_each_concurrent(OPENED_AT_ONCE, open));
    std::thread::sleep(SETTLING);
    let (before, started, with_fact) = (usage(process), Instant::now(), !args.no_facts);
    let send = |(index, place): (u64, &usize)| {
        // This thread keeps the time, because the runtime's timer ticks only every millisecond.
        let due = started + Duration::from_secs(index) / args.rate;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let (route, script) = (route.clone(), scripts[*place].clone());
        runtime.spawn(async move { script.play_next(&route, with_fact).await - due })
    };
    let sent = Vec::from_iter((0..).zip(&order).map(send));
    let mut waits = Vec::from_iter(sent.into_iter().map(|update| runtime.block_on(update).unwrap()));
    let after = usage(process);
    scripts.par_iter().for_each(|script| script.check());
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3);
    let [cpu, switches] = [0, 1].map(|at| (after[at] - before[at]) / waits.len() as f64);
    [p50, p99, cpu, switches]
}

fn report(name: impl std::fmt::Display, turns: &[[f64; 4]]) {
    let [p50, p99, cpu, switches] = [(0, 2), (1, 2), (2, 0), (3, 1)].map(|(at, digits)| {
        let mut all = Vec::from_iter(turns.iter().map(|turn| turn[at]));
        all.sort_by(f64::total_cmp);
        format!("{:.digits$} ({:.digits$} to {:.digits$})", all[all.len() / 2], all[0], all[all.len() - 1])
    });
    println!("{name}: p50 {p50} ms, p99 {p99} ms, CPU {cpu} µs, switches {switches}");
}

fn main() {
    let (args, site) = (Args::parse(), Site::start());
    let bundle = site.cluster.bundle(Member::Node);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (mut direct, mut through) = (Vec::new(), vec![Vec::new(); args.programs.len()]);
    for _ in 0..args.turns {
        let writer = site.writer();
        let mut loads = Vec::from_iter((0..=args.programs.len()).map(|_| prepare(&args, &writer)));
        direct.push(play(
            &args,
            &runtime,
            &Route::Direct(writer),
            &Process::myself().unwrap(),
            loads.remove(0),
        ));
        // The writer above has replaced the last gateway.
        site.run("gateway --allow-takeover").output();
        for ((program, load), turns) in args.programs.iter().zip(loads).zip(&mut through) {
            let gateway = Gateway::start(program, &bundle, &[]);
            let channel = runtime.block_on(gateway.connect(&bundle));
            runtime.block_on(Gateway::wait_for_health(channel.clone(), true));
            let route = Route::Gateway(GatewayClient::new(channel), Arc::default());
            turns.push(play(
                &args,
                &runtime,
                &route,
                &Process::new(gateway.process.id() as i32).unwrap(),
                load,
            ));
        }
    }
    report("the Rust writer, with the load's threads", &direct);
    args.programs.iter().zip(&through).for_each(|(program, turns)| report(program.display(), turns));
}
