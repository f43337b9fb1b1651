//! What the gateway adds to an update's wait, and the least that a gRPC call could add.
//! `cargo bench -p quorumwatch --bench gateway -- --help`
//!
//! The same open-loop load takes short turns on each route, so that a machine's drift hits all alike. A cluster
//! has one writer, so the Rust writer and each gateway have a cluster of their own, on the same machines.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/operator/support.rs"]
mod support;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{ChannelId, CommitmentSignatures, Point, Revocation, Step};
use clap::Parser;
use client::{ClientConfig, Writer};
use counterparty::{Peer, State};
use futures_util::{StreamExt, stream};
use gateway::{Proto, pb, pb::gateway_client::GatewayClient};
use rayon::prelude::*;
use support::{Gateway, Site};
use tokio::{runtime::Runtime, sync::Mutex};
use tonic::transport::Channel;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
use wire::Member;

const EXPIRY: u32 = 5_000;
const OPENED_AT_ONCE: usize = 64;

#[derive(Parser)]
struct Args {
    /// The node's bundle of a running cluster, for the Rust writer [default: start two clusters here]
    #[arg(long, requires = "gateway")]
    direct: Option<PathBuf>,
    /// A running gateway of another cluster. Give several to compare them
    #[arg(long, requires_all = ["direct", "dir"])]
    gateway: Vec<SocketAddr>,
    /// The node's bundle for each gateway
    #[arg(long)]
    dir: Vec<PathBuf>,
    #[arg(long, default_value_t = 3_000)]
    rate: usize,
    /// For each route, in turns of one
    #[arg(long, default_value_t = 60)]
    seconds: usize,
    #[arg(long, default_value_t = 40_000)]
    channels: usize,
    /// With 966, try --rate 10 --channels 10
    #[arg(long, default_value_t = 2)]
    htlcs: usize,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone)]
enum Route {
    Direct(Writer),
    /// The Rust writer, and then a health check: the emptiest call through the gateway's stack.
    DirectThenEcho(Writer, HealthClient<Channel>),
    Gateway(GatewayClient<Channel>),
}

/// Checked after the clock has stopped.
enum Answer {
    Direct(client::Saved),
    Gateway(pb::Saved),
}

/// One channel's part of the load, signed ahead of the clock.
struct Script {
    opening: State,
    points: Vec<Point>,
    /// The steps to come, and the answers so far. Held while a step is in flight.
    progress: Mutex<(std::vec::IntoIter<Step>, Vec<Answer>)>,
}

impl Route {
    async fn keys(self, point_count: u32) -> (ChannelId, channel::Basepoints, Vec<Point>) {
        let id = ChannelId(rand::random());
        match self {
            Self::Direct(writer) | Self::DirectThenEcho(writer, _) => {
                let basepoints = writer.keys(id).await.unwrap().basepoints;
                (id, basepoints, writer.points(id, 0, point_count).await.unwrap())
            }
            Self::Gateway(mut client) => {
                let wanted = pb::GetKeysRequest { channel: id.0, first_point: 0, point_count };
                let keys = client.get_keys(wanted).await.unwrap().into_inner();
                (id, Proto::from_proto(keys.basepoints).unwrap(), Proto::from_proto(keys.points).unwrap())
            }
        }
    }

    async fn update(self, id: ChannelId, step: Step) -> Answer {
        match self {
            Self::Direct(writer) => Answer::Direct(writer.update(id, step).await.unwrap()),
            Self::DirectThenEcho(writer, mut health) => {
                let saved = writer.update(id, step).await.unwrap();
                health.check(HealthCheckRequest::default()).await.unwrap();
                Answer::Direct(saved)
            }
            Self::Gateway(mut client) => {
                let request = pb::UpdateRequest { channel: id.0, step: step.to_proto(), follows: None };
                Answer::Gateway(client.update(request).await.unwrap().into_inner())
            }
        }
    }
}

impl Script {
    async fn play_next(&self, route: Route) {
        let (steps, answers) = &mut *self.progress.lock().await;
        answers.push(route.update(self.opening.id(), steps.next().unwrap()).await);
    }

    fn check(&self, htlcs: usize) {
        let mut state = self.opening.clone();
        for (answer, revoked) in self.progress.blocking_lock().1[1..].iter().zip(&self.points) {
            state = state.next(htlcs, EXPIRY);
            let (secret, signatures): (_, CommitmentSignatures) = match answer {
                Answer::Direct(saved) => (saved.secret.unwrap().1, saved.signatures.clone().unwrap()),
                Answer::Gateway(saved) => (
                    Revocation::from_proto(saved.revocation.clone()).unwrap().secret,
                    Proto::from_proto(saved.signatures.clone()).unwrap(),
                ),
            };
            assert_eq!(secret.point(), Some(*revoked));
            state.verify(&signatures).unwrap();
        }
    }
}

fn open_channels(args: &Args, runtime: &Runtime, route: &Route) -> Vec<Arc<Script>> {
    let point_count = (args.rate * args.seconds).div_ceil(args.channels) as u32 + 1;
    let keys = stream::iter(0..args.channels).map(|_| route.clone().keys(point_count));
    let keys: Vec<_> = runtime.block_on(keys.buffer_unordered(OPENED_AT_ONCE).collect());
    let sign = |(id, basepoints, points): (ChannelId, _, Vec<Point>)| {
        let opening = Peer::new(id.0, id, basepoints, true).state();
        let states =
            std::iter::successors(Some(opening.clone()), |state| Some(state.next(args.htlcs, EXPIRY)));
        let steps: Vec<_> = points.iter().zip(states).map(|(point, state)| state.step(*point)).collect();
        Arc::new(Script { opening, points, progress: Mutex::new((steps.into_iter(), Vec::new())) })
    };
    let scripts: Vec<_> = keys.into_par_iter().map(sign).collect();
    let opening =
        stream::iter(&scripts).for_each_concurrent(OPENED_AT_ONCE, |one| one.play_next(route.clone()));
    runtime.block_on(opening);
    scripts
}

/// Each update's wait, counted from when it was due.
fn play<'a>(
    runtime: &Runtime,
    route: &Route,
    dues: &[Duration],
    scripts: impl Iterator<Item = &'a Arc<Script>>,
) -> Vec<Duration> {
    let started = Instant::now();
    let send = |(due, script): (&Duration, &Arc<Script>)| {
        // This thread keeps the time, because the runtime's timer ticks only every millisecond.
        let (due, route, script) = (started + *due, route.clone(), script.clone());
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        runtime.spawn(async move {
            script.play_next(route).await;
            due.elapsed()
        })
    };
    let sent: Vec<_> = dues.iter().zip(scripts).map(send).collect();
    sent.into_iter().map(|update| runtime.block_on(update).unwrap()).collect()
}

fn percentile_ms(waits: &mut [Duration], percent: usize) -> f64 {
    waits.sort();
    waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3
}

fn routes(args: &Args, runtime: &Runtime) -> Vec<(String, Route)> {
    let writer =
        Writer::connect_blocking(&ClientConfig::load(args.direct.as_ref().unwrap()).unwrap()).unwrap();
    let connect = async |address, bundle| {
        let channel = support::connect(address, support::tls(bundle).await);
        Gateway::wait_for_health(channel.clone(), true).await;
        channel
    };
    let echo = HealthClient::new(runtime.block_on(connect(args.gateway[0], &args.dir[0])));
    let mut routes = vec![
        ("the Rust writer".to_owned(), Route::Direct(writer.clone())),
        ("that, then an empty call".to_owned(), Route::DirectThenEcho(writer, echo)),
    ];
    for (address, bundle) in args.gateway.iter().zip(&args.dir) {
        let client = GatewayClient::new(runtime.block_on(connect(*address, bundle)));
        routes.push((format!("gateway {address}"), Route::Gateway(client)));
    }
    routes
}

fn main() {
    let mut args = Args::parse();
    let _running = args.direct.is_none().then(|| {
        let sites = [Site::start(), Site::start()];
        let (gateway, [direct, dir]) =
            (sites[1].gateway(), sites.each_ref().map(|site| site.cluster.bundle(Member::Node)));
        (args.direct, args.gateway, args.dir) = (Some(direct), vec![gateway.address], vec![dir]);
        (gateway, sites)
    });
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let routes = routes(&args, &runtime);
    let scripts: Vec<_> = routes.iter().map(|(_, route)| open_channels(&args, &runtime, route)).collect();
    eprintln!("playing");

    let mut turns = vec![Vec::new(); routes.len()];
    for second in 0..args.seconds {
        let mut dues: Vec<_> = (0..args.rate).map(|_| Duration::from_secs_f64(rand::random())).collect();
        dues.sort();
        for (((_, route), scripts), turns) in routes.iter().zip(&scripts).zip(&mut turns) {
            turns.push(play(&runtime, route, &dues, scripts.iter().cycle().skip(second * args.rate)));
        }
    }
    scripts.par_iter().flatten().for_each(|script| script.check(args.htlcs));

    println!("every secret and signature is right");
    for ((name, _), mut turns) in routes.iter().zip(turns) {
        let mut tails: Vec<_> = turns.iter_mut().map(|waits| percentile_ms(waits, 99)).collect();
        tails.sort_by(f64::total_cmp);
        let (mut waits, tail) = (turns.concat(), tails[tails.len() / 2]);
        let [p50, p99] = [50, 99].map(|percent| percentile_ms(&mut waits, percent));
        println!("{name:25} p50 {p50:.2} ms, p99 {p99:.2} ms, the median turn's p99 {tail:.2} ms");
    }
}
