//! Proxies that can cut the links between the replicas, the client and the chain.
//!
//! A cut link behaves as TCP does when its packets vanish: nothing arrives, not even a close or a reset, and
//! the sender's buffers fill. What was written arrives late if both ends still hold the connection at the heal.

use std::{
    collections::BTreeSet,
    io,
    net::{Ipv4Addr, SocketAddr},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::watch,
};
use trace::Party;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    /// In a pool, a host.
    Replica(u8),
    /// The node and the operator.
    Client,
    Control,
    /// A pool's replica, as it reaches the chain.
    Process(u32),
    Chain,
}

impl From<Party> for Host {
    fn from(party: Party) -> Self {
        match party {
            Party::Replica(replica) => Host::Replica(replica),
            Party::Client => Host::Client,
            Party::Control => Host::Control,
        }
    }
}

/// Every node may call at once.
const BACKLOG: u32 = 4096;

/// The (sender, receiver) pairs whose packets vanish.
type Cuts = BTreeSet<(Host, Host)>;

pub struct Network {
    cuts: watch::Sender<Cuts>,
    runtime: Option<Runtime>,
}

impl Network {
    pub fn new() -> io::Result<Self> {
        // Threads of their own, so that the proxies and the client under test do not delay each other.
        let runtime =
            Builder::new_multi_thread().worker_threads(3).thread_name("proxy").enable_io().build()?;
        Ok(Self { cuts: watch::Sender::default(), runtime: Some(runtime) })
    }

    /// Returns the address at which `caller` reaches `server`, which really listens at `target`.
    pub fn link(&self, caller: Host, server: Host, target: SocketAddr) -> io::Result<SocketAddr> {
        self.front((Ipv4Addr::LOCALHOST, 0).into(), server, target, move |_| ready(caller).boxed())
    }

    /// Listens at `address` for anyone who calls `server`. `identify` says who has a socket at the address given.
    pub fn front(
        &self,
        address: SocketAddr,
        server: Host,
        target: SocketAddr,
        identify: impl Fn(SocketAddr) -> BoxFuture<'static, Host> + Send + 'static,
    ) -> io::Result<SocketAddr> {
        let runtime = self.runtime.as_ref().expect("present until dropped");
        let _context = runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?;
        let (address, cuts) = (listener.local_addr()?, self.cuts.subscribe());
        runtime.spawn(async move {
            while let Ok((stream, source)) = listener.accept().await {
                let (caller, server) = (identify(source).shared(), ready(server).boxed().shared());
                let out = Gate { cuts: cuts.clone(), path: [caller.clone(), server.clone()] };
                tokio::spawn(relay(stream, target, out, Gate { cuts: cuts.clone(), path: [server, caller] }));
            }
        });
        Ok(address)
    }

    /// Replaces the partition. No sides is no partition.
    pub fn partition(&self, sides: &[Vec<Party>], one_way: bool) {
        let sides: Vec<Vec<_>> =
            sides.iter().map(|side| side.iter().copied().map(Host::from).collect()).collect();
        self.cuts.send_modify(|cuts| {
            cuts.retain(|&(from, to)| from == Host::Chain || to == Host::Chain);
            for (index, side) in sides.iter().enumerate() {
                for &later in sides[index + 1..].iter().flatten() {
                    cuts.extend(side.iter().map(|&earlier| (earlier, later)));
                    if !one_way {
                        cuts.extend(side.iter().map(|&earlier| (later, earlier)));
                    }
                }
            }
        });
    }

    pub fn connect_to_chain(&self, replica: Host, connected: bool) {
        let paths = [(replica, Host::Chain), (Host::Chain, replica)];
        self.cuts.send_modify(|cuts| {
            cuts.retain(|path| !paths.contains(path));
            if !connected {
                cuts.extend(paths);
            }
        });
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        // A plain drop would panic when the cluster is dropped in async code.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// One direction of one link.
#[derive(Clone)]
struct Gate {
    cuts: watch::Receiver<Cuts>,
    /// Finding out who called takes time, so only a cut waits for it.
    path: [Shared<BoxFuture<'static, Host>>; 2],
}

impl Gate {
    async fn opened(&mut self) {
        if self.cuts.borrow().is_empty() {
            return;
        }
        let path = (self.path[0].clone().await, self.path[1].clone().await);
        // An error means that the network is being dropped, and this task with it.
        let _ = self.cuts.wait_for(|cuts| !cuts.contains(&path)).await;
    }
}

async fn relay(mut caller: TcpStream, target: SocketAddr, mut out: Gate, mut back: Gate) -> io::Result<()> {
    // A handshake needs both directions.
    out.opened().await;
    back.opened().await;
    let mut server = TcpStream::connect(target).await?;
    tokio::spawn(out.path[0].clone());
    caller.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_server, to_server)) = (caller.split(), server.split());
    tokio::join!(pump(from_caller, to_server, out), pump(from_server, to_caller, back));
    Ok(())
}

async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = from.read(&mut buffer).await.unwrap_or(0);
        gate.opened().await;
        if length == 0 || to.write_all(&buffer[..length]).await.is_err() {
            let _ = to.shutdown().await;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{ErrorKind, Read, Write},
        net::{TcpListener, TcpStream},
        time::Duration,
    };

    use super::*;

    const SERVER: Host = Host::Replica(0);

    fn connect(network: &Network, caller: Host, server: Host) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = network.link(caller, server, listener.local_addr().unwrap()).unwrap();
        (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0)
    }

    fn hears(stream: &mut TcpStream) -> Vec<u8> {
        let mut buffer = [0; 8];
        stream.set_read_timeout(None).unwrap();
        let length = stream.read(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    fn is_silent(stream: &mut TcpStream) -> bool {
        stream.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    #[test]
    fn a_one_way_cut_silences_only_the_earlier_side() {
        let network = Network::new().unwrap();
        let (mut client, mut server) = connect(&network, Host::Client, SERVER);
        network.partition(&[vec![Party::Client], vec![Party::Replica(0)]], true);
        client.write_all(b"a").unwrap();
        server.write_all(b"b").unwrap();
        assert_eq!(hears(&mut client), b"b");
        assert!(is_silent(&mut server));
        network.partition(&[], false);
        assert_eq!(hears(&mut server), b"a");
    }

    #[test]
    fn a_close_does_not_cross_a_cut() {
        let network = Network::new().unwrap();
        let (mut client, server) = connect(&network, Host::Client, SERVER);
        network.partition(&[vec![Party::Client], vec![Party::Replica(0)]], false);
        drop(server);
        assert!(is_silent(&mut client));
        network.partition(&[vec![Party::Replica(1)], vec![Party::Replica(0)]], false);
        assert_eq!(hears(&mut client), b"");
    }

    #[test]
    fn a_heal_leaves_the_chain_cut_off() {
        let network = Network::new().unwrap();
        let (mut replica, mut chain) = connect(&network, SERVER, Host::Chain);
        network.connect_to_chain(SERVER, false);
        network.partition(&[], false);
        replica.write_all(b"a").unwrap();
        assert!(is_silent(&mut chain));
        network.connect_to_chain(SERVER, true);
        assert_eq!(hears(&mut chain), b"a");
    }
}
