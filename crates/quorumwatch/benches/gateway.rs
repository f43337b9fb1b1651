//! What the gateway adds to an update's wait: the same open-loop load on one cluster, sent in turn through
//! the Rust writer and through a gateway process. `cargo bench -p quorumwatch --bench gateway [-- ROUNDS]`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/operator/support.rs"]
mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use channel::{ChannelId, Step};
use client::Writer;
use counterparty::Peer;
use gateway::{Proto, pb, pb::gateway_client::GatewayClient};
use rayon::prelude::*;
use support::{Gateway, Site};
use tokio::{runtime::Runtime, sync::Mutex};
use tonic::transport::Channel;
use wire::Member;

/// The two routes alternate this often, so that a machine's drift hits both alike.
const DEFAULT_ROUNDS: usize = 6;

struct Load {
    htlcs: usize,
    per_second: u32,
    channels: usize,
    steps_each: usize,
}

const LOADS: [Load; 2] = [
    Load { htlcs: 2, per_second: 3_000, channels: 3_000, steps_each: 10 },
    // Each of these takes a replica tens of milliseconds of signatures.
    Load { htlcs: 966, per_second: 10, channels: 10, steps_each: 10 },
];

#[derive(Clone)]
enum Route {
    Direct(Writer),
    /// With the newest ticket.
    Gateway(GatewayClient<Channel>, Arc<AtomicU64>),
}

impl Route {
    async fn update(&self, id: ChannelId, step: Step) {
        match self {
            Self::Direct(writer) => drop(writer.update(id, step).await.unwrap()),
            Self::Gateway(client, newest) => {
                let ticket = newest.load(Relaxed);
                let request =
                    pb::UpdateRequest { channel: id.0, step: step.to_proto(), ticket, ..Default::default() };
                newest.fetch_max(client.clone().save(request).await.unwrap().ticket, Relaxed);
            }
        }
    }
}

/// New channels, each with its opening step and then its timed ones, signed ahead of the clock.
fn prepare(writer: &Writer, load: &Load) -> Vec<(ChannelId, Vec<Step>)> {
    let channel = |_| {
        let keys = writer.new_channel().wait().unwrap();
        let points = writer.points(keys.id, 0, load.steps_each as u32 + 1).wait().unwrap();
        let mut peer = Peer::new(keys.id.0, keys.id, keys.basepoints, false);
        let mut steps = vec![peer.state().step(points[0])];
        steps.extend(points[1..].iter().map(|&point| peer.advance(load.htlcs, 5_000).step(point)));
        (keys.id, steps)
    };
    (0..load.channels).into_par_iter().map(channel).collect()
}

/// Each update's wait, counted from when it was due.
fn play(runtime: &Runtime, route: &Route, load: &Load, channels: &[(ChannelId, Vec<Step>)]) -> Vec<Duration> {
    for (id, steps) in channels {
        runtime.block_on(route.update(*id, steps[0].clone()));
    }
    let turns: Vec<_> = channels.iter().map(|_| Arc::new(Mutex::new(1))).collect();
    let channels: Arc<[_]> = channels.into();
    let started = Instant::now();
    let send = |index: usize| {
        // This thread keeps the time, because the runtime's timer ticks only every millisecond.
        let due = started + Duration::from_secs(index as u64) / load.per_second;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let (route, channels, index) = (route.clone(), channels.clone(), index % load.channels);
        let turn = turns[index].clone();
        runtime.spawn(async move {
            let ((id, steps), mut next) = (&channels[index], turn.lock().await);
            route.update(*id, steps[*next].clone()).await;
            *next += 1;
            due.elapsed()
        })
    };
    let sent: Vec<_> = (0..load.channels * load.steps_each).map(send).collect();
    sent.into_iter().map(|update| runtime.block_on(update).unwrap()).collect()
}

fn percentiles_ms(waits: &mut [Duration]) -> [f64; 2] {
    waits.sort();
    [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3)
}

fn main() {
    let rounds = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(DEFAULT_ROUNDS);
    let site = Site::start();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    for load in &LOADS {
        let (mut direct, mut through) = (Vec::new(), Vec::new());
        for round in 1..=rounds {
            let writer = site.writer();
            let [first, second] = [(); 2].map(|()| prepare(&writer, load));
            let mut direct_now = play(&runtime, &Route::Direct(writer), load, &first);

            // The writer above has replaced the last round's gateway.
            site.run("gateway --allow-takeover").output();
            let gateway = site.gateway();
            let channel = runtime.block_on(gateway.connect(&site.cluster.bundle(Member::Node)));
            runtime.block_on(Gateway::wait_for_health(channel.clone(), true));
            let mut through_now =
                play(&runtime, &Route::Gateway(GatewayClient::new(channel), Arc::default()), load, &second);

            let [a, b] = [&mut direct_now, &mut through_now].map(|waits| percentiles_ms(waits));
            eprintln!("round {round}, [p50, p99] in ms: writer {a:.2?}, gateway {b:.2?}");
            direct.extend(direct_now);
            through.extend(through_now);
        }
        println!("{} HTLCs at {}/s, {} updates each way", load.htlcs, load.per_second, direct.len());
        let [direct, through] = [&mut direct, &mut through].map(|waits| percentiles_ms(waits));
        for ((name, direct), through) in ["p50", "p99"].into_iter().zip(direct).zip(through) {
            println!("  {name}: writer {direct:.2} ms, gateway {through:.2} ms, {:+.2} ms", through - direct);
        }
    }
}
