use std::{path::PathBuf, time::Duration};

use channel::{ChannelId, Point};
use client::{ClientConfig, Error, Pending, Saved, Step, Writer};
use counterparty::Peer;
use quorum::{Answer, Body, Head, Trust};
use quorumwatch_replica::Server;
use tempfile::TempDir;
use tokio::{net::TcpSocket, sync::mpsc};
use wire::{ClusterFile, Credentials, Dialer, Link, ReplicaConfig};

/// Only so that a broken build fails and does not hang.
const PATIENCE: Duration = Duration::from_secs(40);

pub struct Cluster {
    servers: [Option<Server>; 5],
    layout: ClusterFile,
    dir: TempDir,
    _witnesses: TempDir,
    /// Bound and not listening, which keeps the ports ours while their servers are down.
    _ports: [TcpSocket; 6],
}

impl Cluster {
    pub fn provision() -> Self {
        Self::provision_with(wire::SeedBytes(rand::random()))
    }

    pub fn provision_with(seed: wire::SeedBytes) -> Self {
        let ports = [(); 6].map(|()| port());
        let address = |index: usize| ports[index].local_addr().unwrap();
        let sweep = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
        let mut layout =
            ClusterFile::regtest(std::array::from_fn(address), &format!("http://{}", address(5)), sweep);
        let (dir, witnesses) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        for (index, entry) in layout.replicas.iter_mut().enumerate() {
            entry.witness = Some(witnesses.path().join(index.to_string()));
        }
        wire::provision_with_seed(&layout, dir.path(), seed).unwrap();
        Self { servers: Default::default(), layout, dir, _witnesses: witnesses, _ports: ports }
    }

    pub async fn running() -> Self {
        let mut cluster = Self::provision();
        (0..5).for_each(|index| cluster.start(index));
        let operator = client::Operator::start(&cluster.client_config("operator")).unwrap();
        until(async || operator.bootstrap().await.ok()).await;
        let trusted = |server: &Server| server.handle().status().unwrap().trust == Trust::Trusted;
        until(async || cluster.servers.iter().flatten().all(trusted).then_some(())).await;
        cluster
    }

    pub fn bundle(&self, member: &str) -> PathBuf {
        self.dir.path().join(member)
    }

    pub fn config(&self, index: usize) -> ReplicaConfig {
        ReplicaConfig::load(&self.bundle(&format!("replica{index}"))).unwrap()
    }

    pub fn client_config(&self, member: &str) -> ClientConfig {
        ClientConfig::load(&self.bundle(member)).unwrap()
    }

    pub fn open_store(&self, index: usize) -> store::Opened {
        store::open(&quorumwatch_replica::store_config(&self.config(index))).unwrap()
    }

    pub fn start(&mut self, index: usize) {
        self.servers[index] = Some(Server::start(self.config(index)).unwrap());
    }

    pub fn status(&self, index: usize) -> quorum::Status {
        self.servers[index].as_ref().unwrap().handle().status().unwrap()
    }

    /// For a store that has no witness on this machine.
    pub fn attest(&self, index: usize) {
        let decision = quorum::Decision::Attest { run: self.status(index).recovery.run.unwrap() };
        let body = Body::Request(quorum::Request::Operator(quorum::OperatorRequest::Decide(decision)));
        let message = quorum::Message { id: 0, head: Head::default(), body };
        let replica = self.servers[index].as_ref().unwrap().handle();
        replica.drive(|machine, now| machine.receive(now, quorum::Address::Client(u64::MAX), message));
    }

    pub fn stop(&mut self, index: usize) {
        self.servers[index] = None;
    }

    pub async fn writer(&self) -> Writer {
        Writer::connect(&self.client_config("node")).await.unwrap()
    }

    /// A connection to replica 0 that can send anything.
    pub async fn raw(&self, member: &str) -> Raw {
        let credentials = Credentials::load(&self.bundle(member)).unwrap();
        let connection =
            Dialer::new(credentials, 0, self.layout.replicas[0].address.clone()).dial().await.unwrap();
        let (link, (sender, answers)) = (connection.link(), mpsc::unbounded_channel());
        tokio::spawn(connection.run(move |frames| {
            while let Some((id, frame)) = frames.next_frame::<(Head, Body)>() {
                let Body::Answer(answer) = frame.unwrap().1 else { panic!("a request on an accepted link") };
                let _ = sender.send((id, answer));
            }
        }));
        Raw { link, answers }
    }
}

pub fn port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

pub struct Raw {
    pub link: Link,
    answers: mpsc::UnboundedReceiver<(u64, Answer)>,
}

impl Raw {
    pub fn queue(&self, id: u64, body: Body) {
        self.link.queue(id, &(Head::default(), body)).unwrap();
    }

    /// Sends what is queued, and returns the answers to ids 1 to `N`.
    pub async fn answers<const N: usize>(&mut self) -> [Answer; N] {
        self.link.flush();
        let mut answers = [const { None }; N];
        while answers.iter().any(Option::is_none) {
            let (id, answer) = self.answers.recv().await.unwrap();
            if let Some(slot) = answers.get_mut(id as usize - 1) {
                *slot = Some(answer);
            }
        }
        answers.map(Option::unwrap)
    }
}

pub async fn until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.expect("it never happened")
}

/// Retries as a node would.
pub async fn settled<T>(call: impl Fn() -> Pending<T>) -> Result<T, Error> {
    until(async || Some(call().await).filter(|result| !result.as_ref().is_err_and(Error::is_transient))).await
}

/// An open channel, from the node's side.
#[derive(Clone)]
pub struct Channel {
    pub id: ChannelId,
    pub peer: Peer,
    /// Ours, by commitment number.
    pub points: Vec<Point>,
}

impl Channel {
    pub async fn open(writer: &Writer) -> Self {
        let keys = settled(|| writer.new_channel()).await.unwrap();
        let peer = Peer::new(keys.id.0, keys.id, keys.basepoints, true);
        let step = peer.state().step(keys.points[0]);
        let saved = settled(|| writer.open(keys.id, step.clone())).await.unwrap();
        assert_eq!((saved.seq, saved.secret, saved.next_point), (0, None, keys.points[1]));
        Self { id: keys.id, peer, points: settled(|| writer.points(keys.id, 0, 32)).await.unwrap() }
    }

    pub fn next_step(&mut self, htlcs: usize) -> Step {
        let state = self.peer.advance(htlcs, 1000);
        state.step(self.points[state.number() as usize])
    }

    pub async fn update(&mut self, writer: &Writer, htlcs: usize) -> Saved {
        let step = self.next_step(htlcs);
        let saved = settled(|| writer.update(self.id, step.clone())).await.unwrap();
        self.check(self.peer.number(), &saved);
        saved
    }

    /// Checks an answer as the counterparty would.
    pub fn check(&self, number: u64, saved: &Saved) {
        let (revoked, secret) = saved.secret.unwrap();
        assert_eq!((revoked, secret.point()), (number - 1, Some(self.points[number as usize - 1])));
        assert_eq!(saved.next_point, self.points[number as usize + 1]);
        self.peer.state_at(number).unwrap().verify(saved.signatures.as_ref().unwrap()).unwrap();
    }
}
