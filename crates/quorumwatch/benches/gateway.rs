//! What the gateway adds to an update's wait: the same open-loop load on one cluster, sent in turn through
//! the Rust writer and through a gateway process. `cargo bench -p quorumwatch --bench gateway [-- ROUNDS]`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/operator/support.rs"]
mod support;

use std::{
    sync::Arc,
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
const DEFAULT_ROUNDS: usize = 3;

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
    Gateway(GatewayClient<Channel>),
}

impl Route {
    async fn update(&self, id: ChannelId, step: Step) {
        match self {
            Self::Direct(writer) => drop(writer.update(id, step).await.unwrap()),
            Self::Gateway(client) => {
                let request = pb::UpdateRequest { channel: id.0, step: step.to_proto(), follows: None };
                client.clone().update(request).await.unwrap();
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

fn usage(pid: u32) -> [f64; 2] {
    let mut t = [0.0; 2];
    for e in std::fs::read_dir(format!("/proc/{pid}/task")).unwrap() {
        let s = std::fs::read_to_string(e.unwrap().path().join("schedstat")).unwrap_or("0 0 0".into());
        let w: Vec<f64> = s.split_whitespace().map(|x| x.parse().unwrap()).collect();
        t[0] += w[0] / 1e3; t[1] += w[2];
    }
    t
}
fn main() {
    let rounds: usize = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(DEFAULT_ROUNDS);
    let variants = std::env::var("VARIANTS").unwrap();
    let variants: Vec<_> = variants.split(' ').collect();
    let site = Site::start();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let load = &Load { channels: 300, steps_each: 25, ..LOADS[0] };
    let mut rows = vec![vec![]; variants.len()];
    for _ in 0..rounds {
        for (v, rows) in variants.iter().zip(&mut rows) {
            let writer = site.writer();
            let channels = prepare(&writer, load);
            site.run("gateway --allow-takeover").output();
            let gateway = (*v != "direct").then(|| site.gateway_with(v));
            let (route, pid) = match &gateway {
                None => (Route::Direct(writer), std::process::id()),
                Some(gateway) => {
                    drop(writer);
                    let channel = runtime.block_on(gateway.connect(&site.cluster.bundle(Member::Node)));
                    runtime.block_on(Gateway::wait_for_health(channel.clone(), true));
                    (Route::Gateway(GatewayClient::new(channel)), gateway.process.id())
                }
            };
            std::thread::sleep(Duration::from_millis(350));
            let (a, own) = (usage(pid), usage(std::process::id()));
            let [p50, p99] = percentiles_ms(&mut play(&runtime, &route, load, &channels));
            let (b, own2) = (usage(pid), usage(std::process::id()));
            rows.push([p50, p99, (b[0] - a[0]) / 7800., (b[1] - a[1]) / 7800., (own2[0] - own[0]) / 7800., (own2[1] - own[1]) / 7800.]);
        }
    }
    for (v, rows) in variants.iter().zip(&mut rows) {
        let m = [0, 1, 2, 3, 4, 5].map(|i| { rows.sort_by(|a, b| a[i].total_cmp(&b[i])); rows[rows.len() / 2][i] });
        println!("{v:22} p50 {:.2} p99 {:.2} cpu {:.0} wakes {:.1} caller {:.0} {:.1}", m[0], m[1], m[2], m[3], m[4], m[5]);
    }
}
