use std::{
    ffi::OsStr,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::Path,
    process::{Child, Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use bitcoin::Script;
use client::Writer;
use counterparty::Peer;
use hyper_util::rt::TokioIo;
use lab::{Cluster, ClusterOptions};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls::ClientConfig};
use tonic::transport::{Channel, Endpoint};
use wire::{Credentials, Member};

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorumwatch");

#[derive(Debug)]
pub struct Ran {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn output(self) -> String {
        assert!(self.succeeded, "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn fails_with(&self, cause: &str) {
        assert!(!self.succeeded && self.stderr.contains(cause), "{self:?}");
    }
}

pub fn run_in(folder: &Path, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Ran {
    let output = Command::new(BINARY).current_dir(folder).args(arguments).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Ran { succeeded: output.status.success(), stdout, stderr }
}

pub fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A running cluster, with its bundles where the commands look by default.
pub struct Site {
    pub cluster: Cluster,
    pub folder: TempDir,
}

impl Site {
    pub fn start() -> Self {
        Self::with_reserve_for(100)
    }

    pub fn with_reserve_for(channels: u32) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options = ClusterOptions { channels, ..ClusterOptions::new(BINARY, folder.path()) };
        Self { cluster: Cluster::start(&options).unwrap(), folder }
    }

    pub fn run(&self, line: &str) -> Ran {
        run_in(self.folder.path(), line.split(' '))
    }

    pub fn writer(&self) -> Writer {
        Writer::connect_blocking(&self.cluster.node().unwrap()).unwrap()
    }

    pub fn coins(&self, script: &Script) -> Vec<u64> {
        let scan = self.cluster.chain().node(async |node| node.scan(&[script.to_owned()]).await).unwrap();
        scan.coins.iter().map(|coin| coin.value.to_sat()).collect()
    }

    pub fn in_mempool(&self) -> u64 {
        self.cluster.chain().node(async |node| node.mempool_info().await).unwrap().transactions
    }

    pub fn gateway(&self) -> Gateway {
        self.gateway_with(&[])
    }

    pub fn gateway_with(&self, options: &[&str]) -> Gateway {
        let mut process = Command::new(BINARY)
            .args(["gateway", "--log", "error", "--listen", "127.0.0.1:0", "--dir"])
            .arg(self.cluster.bundle(Member::Node))
            .args(options)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let announced = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Gateway { process, address: announced.strip_prefix("listening on ").unwrap().parse().unwrap() }
    }
}

/// Opens a channel, and moves it to state 1 with that many HTLCs.
pub fn open(writer: &Writer, seed: u64, htlcs: usize) -> Peer {
    let keys = writer.new_channel().wait().unwrap();
    let mut peer = Peer::new(seed, keys.id, keys.basepoints, false);
    writer.open(keys.id, peer.state().step(keys.points[0])).wait().unwrap();
    writer.update(keys.id, peer.advance(htlcs, 5_000).step(keys.points[1])).wait().unwrap();
    peer
}

pub struct Gateway {
    process: Child,
    pub address: SocketAddr,
}

impl Gateway {
    pub async fn connect(&self, bundle: &Path) -> Channel {
        self.connect_with(tls(bundle).await)
    }

    /// Connects at the first call, so that a refused handshake fails that call.
    pub fn connect_with(&self, tls: ClientConfig) -> Channel {
        connect(self.address, tls)
    }

    /// Waits until the health service says that updates can be saved, or that they cannot.
    pub async fn wait_for_health(channel: Channel, serving: bool) {
        use tonic_health::pb::{
            HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
        };
        let mut reports =
            HealthClient::new(channel).watch(HealthCheckRequest::default()).await.unwrap().into_inner();
        while (reports.message().await.unwrap().unwrap().status() == ServingStatus::Serving) != serving {}
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub async fn tls(bundle: &Path) -> ClientConfig {
    Credentials::load(bundle).unwrap().client_config().await.unwrap()
}

pub fn connect(address: SocketAddr, mut tls: ClientConfig) -> Channel {
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let connector = TlsConnector::from(Arc::new(tls));
    let dial = tower::service_fn(move |_| {
        let connector = connector.clone();
        async move {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            connector.connect("node.quorumwatch".try_into().unwrap(), socket).await.map(TokioIo::new)
        }
    });
    Endpoint::from_shared(format!("http://{address}")).unwrap().connect_with_connector_lazy(dial)
}

/// A slow replica leaves the outcome unknown, and a node then asks again.
pub fn decided<T>(ask: impl Fn() -> Result<T, client::Error>) -> Result<T, client::Error> {
    (0..20)
        .map(|_| ask())
        .find(|answer| !matches!(answer, Err(client::Error::Unknown)))
        .expect("a known outcome")
}
