//! `cargo run --release`: 700-byte requests over mutual TLS on loopback, each answered with 100 bytes by a
//! thread other than the server's I/O thread, as a flusher or a worker answers in a replica.
mod encoding;
mod pb {
    tonic::include_proto!("bench");
}

use std::{net::SocketAddr, path::{Path, PathBuf}, sync::mpsc as sync, time::{Duration, Instant}};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::{StreamExt, wrappers::UnboundedReceiverStream};
use tonic::{Request, Response, Status, Streaming, transport::*};

type Work = Box<dyn FnOnce() -> Option<wire::Link> + Send>;

fn worker() -> sync::Sender<Work> {
    let (sender, work) = sync::channel::<Work>();
    std::thread::spawn(move || {
        while let Ok(first) = work.recv() {
            let links: Vec<_> = [first].into_iter().chain(work.try_iter().take(255)).filter_map(|work| work()).collect();
            links.iter().for_each(wire::Link::flush);
        }
    });
    sender
}

fn runtime(multi: bool) -> tokio::runtime::Runtime {
    let mut builder = if multi { tokio::runtime::Builder::new_multi_thread() } else { tokio::runtime::Builder::new_current_thread() };
    builder.worker_threads(4).enable_all().build().unwrap()
}

async fn serve_link(connection: wire::Connection, direct: bool) {
    let (link, worker, (back, mut answers)) = (connection.link(), worker(), mpsc::unbounded_channel());
    let out = link.clone();
    tokio::spawn(async move {
        let mut ids: Vec<u64> = Vec::new();
        while answers.recv_many(&mut ids, 256).await > 0 {
            ids.drain(..).for_each(|id| drop(out.queue(id, &vec![0_u8; 100])));
            out.flush();
        }
    });
    connection.run(|frames| {
        while let Some((id, _)) = frames.next_frame::<Vec<u8>>() {
            let (link, back) = (link.clone(), back.clone());
            let work = move || if direct { link.queue(id, &vec![0_u8; 100]).ok().map(|()| link) } else { back.send(id).ok().and(None) };
            worker.send(Box::new(work)).unwrap();
        }
    }).await;
}

struct Grpc(sync::Sender<Work>);

#[tonic::async_trait]
impl pb::echo_server::Echo for Grpc {
    type StreamStream = UnboundedReceiverStream<Result<pb::Blob, Status>>;

    async fn stream(&self, request: Request<Streaming<pb::Blob>>) -> Result<Response<Self::StreamStream>, Status> {
        let (mut requests, worker, (back, answers)) = (request.into_inner(), self.0.clone(), mpsc::unbounded_channel());
        tokio::spawn(async move {
            while let Some(Ok(pb::Blob { id, .. })) = requests.next().await {
                let back = back.clone();
                worker.send(Box::new(move || back.send(Ok(pb::Blob { id, body: vec![0; 100] })).ok().and(None))).unwrap();
            }
        });
        Ok(Response::new(answers.into()))
    }

    async fn unary(&self, request: Request<pb::Blob>) -> Result<Response<pb::Blob>, Status> {
        let (id, (back, answer)) = (request.into_inner().id, oneshot::channel());
        self.0.send(Box::new(move || back.send(pb::Blob { id, body: vec![0; 100] }).ok().and(None))).unwrap();
        Ok(Response::new(answer.await.unwrap()))
    }
}

fn pems(bundle: &Path) -> (Identity, Certificate) {
    let read = |name| std::fs::read(bundle.join(name)).unwrap();
    (Identity::from_pem(read(wire::IDENTITY_FILE), read(wire::IDENTITY_FILE)), Certificate::from_pem(read(wire::TRUSTED_FILE)))
}

fn start_server(kind: &'static str, bundle: PathBuf) -> SocketAddr {
    let runtime = runtime(kind.contains("4 threads"));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || runtime.block_on(async {
        if kind.starts_with("link") {
            let credentials = wire::Credentials::load(&bundle).unwrap();
            return wire::accept(listener, credentials, move |connection| serve_link(connection, kind.contains("direct"))).await;
        }
        let (identity, ca) = pems(&bundle);
        let server = Server::builder().tls_config(ServerTlsConfig::new().identity(identity).client_ca_root(ca)).unwrap();
        let mut server = server.initial_stream_window_size(8 << 20).initial_connection_window_size(8 << 20).max_concurrent_streams(4096);
        let incoming = server::TcpIncoming::from(listener).with_nodelay(Some(true));
        server.add_service(pb::echo_server::EchoServer::new(Grpc(worker()))).serve_with_incoming(incoming).await.unwrap();
    }));
    address
}

/// Returns a function that sends a batch of ids. Answered ids go to `answered`.
async fn connect(kind: &str, bundle: &Path, address: SocketAddr, answered: mpsc::UnboundedSender<u64>) -> Box<dyn Fn(&[u64])> {
    if kind.starts_with("link") {
        let connection = wire::Dialer::new(wire::Credentials::load(bundle).unwrap(), 0, address.into()).dial().await.unwrap();
        let link = connection.link();
        tokio::spawn(connection.run(move |frames| {
            while let Some((id, _)) = frames.next_frame::<Vec<u8>>() {
                let _ = answered.send(id);
            }
        }));
        return Box::new(move |ids| {
            ids.iter().for_each(|&id| link.queue(id, &vec![0_u8; 700]).unwrap());
            link.flush();
        });
    }
    let (identity, ca) = pems(bundle);
    let tls = ClientTlsConfig::new().identity(identity).ca_certificate(ca).domain_name("replica0.quorumwatch");
    let endpoint = Endpoint::from_shared(format!("https://{address}")).unwrap().tls_config(tls).unwrap().tcp_nodelay(true);
    let channel = endpoint.initial_stream_window_size(8 << 20).initial_connection_window_size(8 << 20).connect().await.unwrap();
    let mut client = pb::echo_client::EchoClient::new(channel);
    let blob = |id| pb::Blob { id, body: vec![0; 700] };
    if kind.contains("unary") {
        return Box::new(move |ids| for &id in ids {
            let (mut client, answered) = (client.clone(), answered.clone());
            tokio::spawn(async move { client.unary(blob(id)).await.map(|answer| answered.send(answer.into_inner().id)) });
        });
    }
    let (sender, requests) = mpsc::unbounded_channel();
    let mut answers = client.stream(UnboundedReceiverStream::new(requests)).await.unwrap().into_inner();
    tokio::spawn(async move {
        while let Some(Ok(answer)) = answers.next().await {
            let _ = answered.send(answer.id);
        }
    });
    Box::new(move |ids| ids.iter().for_each(|&id| sender.send(blob(id)).unwrap()))
}

fn cpu_micros() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

async fn measure(kind: &str, bundle: &Path, address: SocketAddr) {
    let (answered, mut answers) = mpsc::unbounded_channel();
    let send = connect(kind, bundle, address, answered).await;
    let (mut waits, cpu) = (Vec::new(), cpu_micros());
    for id in 0..4000 {
        std::thread::sleep(Duration::from_micros(250));
        let start = Instant::now();
        send(&[id]);
        answers.recv().await.unwrap();
        waits.push(start.elapsed().as_micros());
    }
    waits.sort();
    let alone = (cpu_micros() - cpu) / 4000.0;
    let (start, cpu, mut count, mut ids) = (Instant::now(), cpu_micros(), 0, Vec::from_iter(0..512));
    while start.elapsed() < Duration::from_secs(2) {
        send(&ids);
        ids.clear();
        count += answers.recv_many(&mut ids, 512).await;
    }
    let loaded = (cpu_micros() - cpu) / count as f64;
    println!("{kind:26} alone: p50 {} us, p99 {} us, {alone:.0} us CPU; 512 in flight: {}/s, {loaded:.1} us CPU", waits[2000], waits[3960], count / 2);
}

fn main() {
    encoding::run();
    let dir = tempfile::tempdir().unwrap();
    wire::provision(&include_str!("../../../crates/wire/tests/cluster.toml").parse().unwrap(), dir.path()).unwrap();
    let kinds = ["link, direct", "link, via I/O thread", "link, direct, 4 threads", "gRPC stream", "gRPC stream, 4 threads", "gRPC unary"];
    let servers = kinds.map(|kind| (kind, start_server(kind, dir.path().join("replica0"))));
    for _ in 0..5 {
        for (kind, address) in servers {
            runtime(false).block_on(measure(kind, &dir.path().join("node"), address));
        }
    }
}
