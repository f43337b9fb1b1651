//! A gateway, called with tonic.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use channel::{ChannelId, Step};
use gateway::{
    Proto,
    pb::{self, gateway_client::GatewayClient},
};
use lab::Ports;
use tonic::transport::Channel;

use crate::{
    Bench, channels,
    node::{Call, Rows},
    python, scrape,
    support::Gateway,
    timed,
};

/// The newest.
static TICKET: AtomicU64 = AtomicU64::new(0);

pub fn time(bench: &Bench) {
    let writer = bench.writer();
    let [rows, blocking, asyncio] = [(); 3].map(|()| Rows::prepare(bench, &writer));
    let (id, mut steps) = channels::steps(bench, &writer, 2);
    drop(writer);
    bench.run("gateway --allow-takeover");
    let mut ports = Ports::default();
    let metrics = ports.reserve().unwrap();
    bench.time("gateway: start until the first update", || {
        let (gateway, mut client) = start(bench, metrics);
        bench.runtime.block_on(make(bench, &mut client, Call::Update(id, steps.next().unwrap())));
        gateway
    });

    let (gateway, mut client) = start(bench, metrics);
    rows.time(bench, "gateway", |call| timed(|| bench.runtime.block_on(make(bench, &mut client, call))));
    bench.time("gateway: metrics", || scrape(metrics));
    python::time(bench, gateway.address, "python", blocking);
    python::time(bench, gateway.address, "asyncio", asyncio);
}

fn start(bench: &Bench, metrics: SocketAddr) -> (Gateway, GatewayClient<Channel>) {
    let gateway =
        Gateway::start(&bench.args.program, &bench.node.bundle, &["--metrics", &metrics.to_string()]);
    let channel = bench.runtime.block_on(gateway.connect(&bench.node.bundle));
    bench.runtime.block_on(Gateway::wait_for_health(channel.clone(), true));
    (gateway, GatewayClient::new(channel))
}

pub fn request(id: ChannelId, step: &Step) -> pb::UpdateRequest {
    pb::UpdateRequest { channel: id.0, step: step.to_proto(), follows: None, ticket: TICKET.load(Relaxed) }
}

async fn make(bench: &Bench, client: &mut GatewayClient<Channel>, call: Call) {
    match call {
        Call::Update(id, step) => {
            TICKET.store(client.save(request(id, &step)).await.unwrap().ticket, Relaxed)
        }
        Call::Read(id) => _ = client.read(pb::ReadRequest { channel: id.0 }).await.unwrap(),
        Call::Freeze(id) => {
            client
                .close(pb::CloseRequest { channel: id.0, within_blocks: 6, is_unordered: false })
                .await
                .unwrap();
        }
        Call::List => {
            let (mut briefs, mut listed) = (client.list(pb::ListRequest {}).await.unwrap().into_inner(), 0);
            while briefs.message().await.unwrap().is_some() {
                listed += 1;
            }
            bench.assert_whole(listed);
        }
        Call::Status => _ = client.get_status(pb::GetStatusRequest {}).await.unwrap(),
    }
}
