//! Whether a running gateway holds a rate: an open-loop load of updates with two HTLCs, each followed by its
//! revocation. `cargo bench -p quorumwatch --bench gateway_capacity -- --help`

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use channel::{ChannelId, CommitmentSignatures, Point, Revocation};
use clap::Parser;
use counterparty::{Peer, State};
use futures_util::{StreamExt, stream};
use gateway::{
    Proto,
    pb::{self, batch_result::Outcome, gateway_client::GatewayClient},
};
use prost::Message;
use rayon::prelude::*;
use tokio::{
    runtime::Runtime,
    sync::{Semaphore, mpsc, oneshot},
};
use tonic::transport::Channel;

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/operator/support.rs"]
mod support;

const HTLCS: usize = 2;
const EXPIRY: u32 = 5_000;
const BATCH_ITEMS: usize = 64;
/// A wake-up for each update would take a core. The lateness counts in the wait.
const PACING_STEP: Duration = Duration::from_micros(250);
const OPENED_AT_ONCE: usize = 256;
/// A backlog waits here, as the gateway would refuse it.
static IN_FLIGHT: Semaphore = Semaphore::const_new(4096);

#[derive(Parser)]
struct Args {
    /// The node's bundle
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value = "127.0.0.1:9770")]
    gateway: SocketAddr,
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    #[arg(long, default_value_t = 40_000)]
    channels: u32,
    /// Each has a thread of its own
    #[arg(long, default_value_t = 2)]
    connections: usize,
    /// Make a call for each request, and no batches
    #[arg(long)]
    single: bool,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

/// One channel's part of the load, signed ahead of the clock.
struct Script {
    opening: State,
    points: Vec<Point>,
    /// Encoded, which takes a fifth of the memory.
    steps: Vec<(Vec<u8>, Revocation)>,
}

#[derive(Clone)]
enum Route {
    Single(GatewayClient<Channel>),
    Batched(mpsc::UnboundedSender<(Item, oneshot::Sender<Outcome>)>),
}

/// The newest.
static TICKET: AtomicU64 = AtomicU64::new(0);

enum Item {
    Update(Box<pb::UpdateRequest>),
    Facts(pb::SaveFactsRequest),
}

impl Route {
    /// Each batch has what came during the last millisecond.
    fn batched(runtime: &Runtime, client: GatewayClient<Channel>) -> Self {
        let (route, mut waiting) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            let mut items = Vec::new();
            while waiting.recv_many(&mut items, BATCH_ITEMS).await > 0 {
                tokio::spawn(send_batch(client.clone(), std::mem::take(&mut items)));
                if waiting.is_empty() {
                    tokio::time::sleep(Duration::ZERO).await;
                }
            }
        });
        Self::Batched(route)
    }

    async fn update(&self, update: pb::UpdateRequest) -> pb::Saved {
        let update = pb::UpdateRequest { ticket: TICKET.load(Relaxed), ..update };
        match self.send(Item::Update(update.into())).await {
            Outcome::Saved(saved) => {
                TICKET.fetch_max(saved.ticket, Relaxed);
                saved
            }
            other => panic!("{other:?}"),
        }
    }

    async fn send(&self, item: Item) -> Outcome {
        match (self.clone(), item) {
            (Self::Single(mut client), Item::Update(update)) => {
                Outcome::Saved(client.update(*update).await.unwrap().into_inner())
            }
            (Self::Single(mut client), Item::Facts(facts)) => {
                Outcome::FactsSaved(client.save_facts(facts).await.unwrap().into_inner())
            }
            (Self::Batched(route), item) => {
                let (answer, outcome) = oneshot::channel();
                route.send((item, answer)).unwrap();
                outcome.await.unwrap()
            }
        }
    }
}

async fn send_batch(mut client: GatewayClient<Channel>, mut items: Vec<(Item, oneshot::Sender<Outcome>)>) {
    items.sort_by_key(|(item, _)| matches!(item, Item::Facts(_)));
    let (mut batch, mut answers) = (pb::BatchRequest::default(), Vec::new());
    for (item, answer) in items {
        match item {
            Item::Update(update) => batch.updates.push(*update),
            Item::Facts(facts) => batch.facts.push(facts),
        }
        answers.push(Some(answer));
    }
    let mut results = client.batch(batch).await.unwrap().into_inner();
    while let Some(result) = results.message().await.unwrap() {
        answers[result.index as usize].take().unwrap().send(result.outcome.unwrap()).unwrap();
    }
}

impl Script {
    fn write(keys: pb::Keys) -> Self {
        let (id, basepoints) = (ChannelId(keys.channel), Proto::from_proto(keys.basepoints).unwrap());
        let points: Vec<Point> = Proto::from_proto(keys.points).unwrap();
        let opening = Peer::new(id.0, id, basepoints, true).state();
        let mut state = opening.clone();
        let step = |point: &Point| {
            let revocation = state.revocation();
            state = state.next(HTLCS, EXPIRY);
            (request(&state, *point).encode_to_vec(), revocation)
        };
        let steps = points[1..].iter().map(step).collect();
        Self { opening, points, steps }
    }

    /// Plays each step when it is due. Returns the waits, and the answers.
    async fn play(
        &self,
        route: Route,
        mut dues: mpsc::UnboundedReceiver<Instant>,
    ) -> Vec<(Duration, Vec<u8>)> {
        let mut played = Vec::new();
        for (update, revocation) in &self.steps {
            let due = dues.recv().await.unwrap();
            let _place = IN_FLIGHT.acquire().await;
            let update = pb::UpdateRequest::decode(&update[..]).unwrap();
            let channel = update.channel;
            let saved = route.update(update).await;
            played.push((due.elapsed(), saved.encode_to_vec()));
            let revocations = vec![revocation.to_proto()];
            let facts = pb::SaveFactsRequest { channel, revocations, preimages: vec![] };
            assert_eq!(
                route.send(Item::Facts(facts)).await,
                Outcome::FactsSaved(pb::SaveFactsResponse::default())
            );
        }
        played
    }

    fn check(&self, played: &[(Duration, Vec<u8>)]) {
        let mut state = self.opening.clone();
        for ((_, saved), revoked) in played.iter().zip(&self.points) {
            state = state.next(HTLCS, EXPIRY);
            let saved = pb::Saved::decode(&saved[..]).unwrap();
            let revocation: Revocation = Proto::from_proto(saved.revocation).unwrap();
            assert_eq!(revocation.secret.point(), Some(*revoked));
            let signatures: CommitmentSignatures = Proto::from_proto(saved.signatures).unwrap();
            state.verify(&signatures).unwrap();
        }
    }
}

fn request(state: &State, point: Point) -> pb::UpdateRequest {
    pb::UpdateRequest { channel: state.id().0, step: state.step(point).to_proto(), ..Default::default() }
}

fn prepare(args: &Args, runtime: &Runtime, client: &GatewayClient<Channel>) -> Vec<Arc<Script>> {
    let point_count = args.rate * args.seconds / args.channels + 1;
    let keys = stream::iter(0..args.channels).map(async |_| {
        let channel = client.clone().new_channel(pb::NewChannelRequest {}).await.unwrap().get_ref().channel;
        let wanted = pb::GetKeysRequest { channel, first_point: 0, point_count };
        client.clone().get_keys(wanted).await.unwrap().into_inner()
    });
    let keys: Vec<_> = runtime.block_on(keys.buffer_unordered(OPENED_AT_ONCE).collect());
    let scripts: Vec<_> = keys.into_par_iter().map(Script::write).map(Arc::new).collect();
    runtime.block_on(stream::iter(&scripts).for_each_concurrent(OPENED_AT_ONCE, async |script| {
        let opened = client.clone().save(request(&script.opening, script.points[0])).await.unwrap();
        TICKET.fetch_max(opened.ticket, Relaxed);
    }));
    scripts
}

fn main() {
    let args = Args::parse();
    let connect = |_| {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.unwrap();
        let channel =
            runtime.block_on(async { support::connect(args.gateway, support::tls(&args.dir).await) });
        runtime.block_on(support::Gateway::wait_for_health(channel.clone(), true));
        (runtime, GatewayClient::new(channel))
    };
    let connections: Vec<_> = (0..args.connections).map(connect).collect();
    let scripts = prepare(&args, &connections[0].0, &connections[0].1);

    let routes: Vec<_> = (connections.iter().map(|(runtime, client)| (runtime, client.clone())))
        .map(|(runtime, client)| {
            (runtime, if args.single { Route::Single(client) } else { Route::batched(runtime, client) })
        })
        .collect();
    let start = |(script, (runtime, route)): (&Arc<Script>, &(&Runtime, Route))| {
        let (script, route, (due, dues)) = (script.clone(), route.clone(), mpsc::unbounded_channel());
        (due, runtime.spawn(async move { script.play(route, dues).await }))
    };
    let (dues, plays): (Vec<_>, Vec<_>) = scripts.iter().zip(routes.iter().cycle()).map(start).unzip();
    let (updates, started) = (scripts.len() * scripts[0].steps.len(), Instant::now());
    eprintln!("playing {updates} updates");
    for (index, channel) in (0..updates as u64).zip(dues.iter().cycle()) {
        // This thread keeps the time, because the runtime's timer ticks only every millisecond.
        let due = started + Duration::from_secs(index) / args.rate;
        while due > Instant::now() {
            std::thread::sleep(PACING_STEP);
        }
        channel.send(due).unwrap();
    }
    let played: Vec<_> = plays.into_iter().map(|play| connections[0].0.block_on(play).unwrap()).collect();
    let rate = updates as f64 / started.elapsed().as_secs_f64();

    let mut waits: Vec<_> = played.iter().flatten().map(|(wait, _)| *wait).collect();
    waits.sort();
    let [p50, p99, longest] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{rate:.0} updates a second: p50 {p50:.1?}, p99 {p99:.1?}, longest {longest:.1?}");
    scripts.par_iter().zip(&played).for_each(|(script, played)| script.check(played));
    println!("every secret and signature is right");
}
