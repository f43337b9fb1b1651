//! Callers that take as much of the gateway and the health endpoint as they can, beside an honest node.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    sync::Arc,
};

use channel::{Basepoints, ChannelId, Point};
use counterparty::Peer;
use futures_util::{StreamExt, stream::FuturesUnordered};
use gateway::{ERROR_TRAILER, Proto, pb, pb::gateway_client::GatewayClient};
use h2::client::{ResponseFuture, SendRequest};
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;
use tonic::{Code, codegen::http, transport::Channel};
use trace::Op;
use wire::Member;

use crate::support::{Gateway, Site, tls};

/// gRPC's prefix for an empty message.
const EMPTY: &[u8] = &[0; 5];

/// A connection of the node's that makes no room for any answer's body.
async fn deaf(site: &Site, gateway: &Gateway) -> SendRequest<&'static [u8]> {
    let mut tls = tls(&site.cluster.bundle(Member::Node)).await;
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let socket = tokio::net::TcpStream::connect(gateway.address).await.unwrap();
    let connecting =
        TlsConnector::from(Arc::new(tls)).connect("node.quorumwatch".try_into().unwrap(), socket);
    let mut builder = h2::client::Builder::new();
    let (calls, connection) =
        builder.initial_window_size(0).handshake(connecting.await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    calls
}

async fn call(
    calls: &SendRequest<&'static [u8]>,
    method: &str,
    body: &'static [u8],
    is_whole: bool,
) -> (ResponseFuture, h2::SendStream<&'static [u8]>) {
    let request = http::Request::post(format!("https://node.quorumwatch/quorumwatch.v1.Gateway/{method}"));
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut stream) = calls.clone().ready().await.unwrap().send_request(request, false).unwrap();
    stream.send_data(body, is_whole).unwrap();
    (response, stream)
}

fn is_busy<T>(response: &http::Response<T>) -> bool {
    let header = |name| response.headers().get(name).map(|value| value.to_str().unwrap());
    (header("grpc-status"), header(ERROR_TRAILER)) == (Some("8"), Some("refused"))
}

async fn honest(site: &Site, gateway: &Gateway) -> GatewayClient<Channel> {
    let channel = gateway.connect(&site.cluster.bundle(Member::Node)).await;
    Gateway::wait_for_health(channel.clone(), true).await;
    GatewayClient::new(channel)
}

async fn opening(client: &mut GatewayClient<Channel>) -> pb::UpdateRequest {
    let keys = client.new_channel(pb::NewChannelRequest {}).await.unwrap().into_inner();
    let points: Vec<Point> = Proto::from_proto(keys.points).unwrap();
    let peer = Peer::new(1, ChannelId(keys.channel), Basepoints::from_proto(keys.basepoints).unwrap(), true);
    pb::UpdateRequest {
        channel: keys.channel,
        step: peer.state().step(points[0]).to_proto(),
        ..Default::default()
    }
}

async fn open_a_channel(client: &mut GatewayClient<Channel>) {
    let opening = opening(client).await;
    client.save(opening).await.unwrap();
}

#[test]
fn unread_streams_and_unfinished_requests_are_refused_past_their_limits() {
    let site = Site::start();
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let (mut client, flood) = (honest(&site, &gateway).await, deaf(&site, &gateway).await);
        open_a_channel(&mut client).await;
        let mut unread = Vec::new();
        for (method, limit) in [("List", 16), ("Events", 8)] {
            for number in 0..=limit {
                let response = call(&flood, method, EMPTY, true).await.0.await.unwrap();
                assert_eq!(is_busy(&response), number == limit, "{method} {number}");
                unread.push(response);
            }
        }

        // 200 MB, all of which would be kept until its last byte came.
        let mut body = vec![0; 500_000];
        body[1..5].copy_from_slice(&500_000_u32.to_be_bytes());
        let (body, mut unfinished, mut streams) = (&*body.leak(), FuturesUnordered::new(), Vec::new());
        for _ in 0..400 {
            let (response, stream) = call(&flood, "SaveFacts", body, false).await;
            unfinished.push(response);
            streams.push(stream);
        }
        assert!(is_busy(&unfinished.next().await.unwrap().unwrap()));
        open_a_channel(&mut client).await;
    });
}

#[test]
fn one_channels_queue_is_short_and_spare_connections_give_way() {
    let site = Site::start();
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let mut client = honest(&site, &gateway).await;
        open_a_channel(&mut client).await;
        let mut spare = Vec::new();
        for _ in 0..40 {
            let calls = deaf(&site, &gateway).await;
            spare.push((call(&calls, "List", EMPTY, true).await.0.await.unwrap(), calls));
        }
        assert!(spare[0].0.body_mut().data().await.unwrap().is_err());

        let opening = opening(&mut client).await;
        // With no majority the updates wait, but only until the gateway has noticed. On a busy machine that can come
        // before the flood has, and then nothing queues.
        for _ in 0..20 {
            (0..3).for_each(|replica| site.cluster.apply(&Op::Pause { replica }).unwrap());
            let update = |_| async { client.clone().save(opening.clone()).await.unwrap_err().code() };
            let codes: Vec<_> = (0..100).map(update).collect::<FuturesUnordered<_>>().collect().await;
            (0..3).for_each(|replica| site.cluster.apply(&Op::Resume { replica }).unwrap());
            if codes.contains(&Code::ResourceExhausted) {
                return;
            }
            while client.save(opening.clone()).await.is_err() {}
        }
        panic!("a hundred updates of one channel were let in");
    });
}

#[test]
fn idle_sockets_do_not_silence_the_health_check() {
    let site = Site::start();
    let address = site.cluster.layout().replicas[0].metrics.unwrap();
    let mut idle: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
    let (mut probe, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(probe, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    probe.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    // Had the probe waited for places to time out, this one would be closed.
    idle[100].set_nonblocking(true).unwrap();
    assert_eq!(idle[100].read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}
