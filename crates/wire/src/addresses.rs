//! Finding a replica by its name, while DNS is down or some of the name's addresses lead nowhere.
//!
//! The address that last worked is kept in a file. It is only a hint, since the handshake shows who answers.

use std::{
    fs::{self, File},
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::{
    net::TcpStream,
    task::{JoinHandle, JoinSet, spawn_blocking},
    time::{Instant, timeout, timeout_at},
};
use tracing::debug;

use crate::{HostPort, ReplicaConfig, files::write_private};

/// Between attempts that run side by side. One whose packets vanished would be retried only after a second.
const ATTEMPT_EVERY: Duration = Duration::from_millis(15);
/// The same for a patient dialer. At the pace above, a thousand would hold 67,000 sockets to a machine that is off.
const PATIENT_ROUND_EVERY: Duration = Duration::from_millis(500);
/// When the kernel would send its second SYN. Fresh attempts have replaced this one by then.
const CONNECT_LIMIT: Duration = Duration::from_secs(1);
/// A resolver that is up answers within this. One that is down takes many seconds to say so.
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(50);
/// A replica that is away is dialled 60 times a second, which the resolver need not notice.
const LOOK_UP_EVERY: Duration = Duration::from_millis(250);

type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;

fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(name.to_socket_addrs()?.collect())
}

/// Where one replica's last good address is kept.
#[derive(Clone)]
struct Memory {
    /// Held open, so that no rename or mount can lead the file to another disk.
    folder: Option<Arc<File>>,
    replica: u8,
    name: String,
}

impl Memory {
    fn new(folder: &Path, replica: u8, name: &str) -> Self {
        let is_needed = name.parse::<SocketAddr>().is_err();
        let folder = is_needed.then(|| File::open(Path::new(".").join(folder)).ok().map(Arc::new)).flatten();
        Self { folder, replica, name: name.to_owned() }
    }

    fn file(&self) -> Option<PathBuf> {
        let folder = self.folder.as_ref()?.as_raw_fd();
        Some(format!("/proc/self/fd/{folder}/address-of-replica{}", self.replica).into())
    }

    fn read(&self) -> Option<SocketAddr> {
        let text = fs::read_to_string(self.file()?).ok()?;
        text.trim_end().strip_prefix(&self.name)?.strip_prefix(' ')?.parse().ok()
    }

    fn write(&self, address: SocketAddr) {
        if self.read() != Some(address)
            && let Some(file) = self.file()
            && let Err(cause) = write_private(&file, &format!("{} {address}\n", self.name))
        {
            debug!(%cause, "a restart will need DNS to find this replica");
        }
    }
}

/// Listens on the replica's address. The data folder must exist.
pub fn bind(config: &ReplicaConfig) -> io::Result<TcpListener> {
    bind_with(&Memory::new(&config.data, config.index, &config.listen()), resolve)
}

fn bind_with(memory: &Memory, resolve: Resolver) -> io::Result<TcpListener> {
    let addresses =
        resolve(&memory.name).or_else(|cause| memory.read().map(|last| vec![last]).ok_or(cause))?;
    let listener = TcpListener::bind(&*addresses)?;
    memory.write(listener.local_addr()?);
    Ok(listener)
}

/// What is known of one replica's addresses.
pub(crate) struct Addresses {
    memory: Memory,
    resolver: Resolver,
    resolved: Vec<SocketAddr>,
    last_good: Option<SocketAddr>,
    /// These took a connection and then failed the handshake, so the others get their turn.
    passed_over: Vec<SocketAddr>,
    look_up: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    next_look_up: Instant,
    pub is_patient: bool,
}

impl Addresses {
    pub fn new(folder: &Path, replica: u8, name: &HostPort) -> Self {
        let memory = Memory::new(folder, replica, name.as_str());
        let (resolved, passed_over, look_up) = Default::default();
        let (last_good, next_look_up) = (memory.read(), Instant::now());
        Self {
            memory,
            resolver: resolve,
            resolved,
            last_good,
            passed_over,
            look_up,
            next_look_up,
            is_patient: false,
        }
    }

    pub async fn connect(&mut self) -> io::Result<TcpStream> {
        let mut candidates = self.candidates().await?;
        if candidates.iter().any(|address| !self.passed_over.contains(address)) {
            candidates.retain(|address| !self.passed_over.contains(address));
        } else {
            self.passed_over.clear();
        }
        let round_gap = if self.is_patient { PATIENT_ROUND_EVERY } else { ATTEMPT_EVERY };
        let connected = timeout(CONNECT_LIMIT, connect_to_any(&candidates, round_gap)).await;
        connected
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
            .inspect_err(|_| self.passed_over.clear())
    }

    /// Takes the outcome of the handshake with that address.
    pub fn note(&mut self, address: SocketAddr, is_good: bool) {
        if !is_good {
            return self.passed_over.push(address);
        }
        self.passed_over.clear();
        if self.last_good.replace(address) != Some(address) {
            let memory = self.memory.clone();
            spawn_blocking(move || memory.write(address));
        }
    }

    /// The last good address comes first, unless the name has since lost it.
    async fn candidates(&mut self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = self.memory.name.parse() {
            return Ok(vec![literal]);
        }
        self.look_up().await?;
        let mut candidates = self.resolved.clone();
        candidates.sort_by_key(|address| Some(*address) != self.last_good);
        candidates.extend(self.last_good.filter(|address| !self.resolved.contains(address)));
        Ok(candidates)
    }

    /// Fails, or waits for a slow resolver, only if no address is known.
    async fn look_up(&mut self) -> io::Result<()> {
        let knows_none = self.resolved.is_empty() && self.last_good.is_none();
        if self.look_up.is_none() && (knows_none || Instant::now() >= self.next_look_up) {
            let (name, resolver, wait_until) = (self.memory.name.clone(), self.resolver, self.next_look_up);
            tokio::time::sleep_until(wait_until).await;
            self.look_up = Some(spawn_blocking(move || resolver(&name)));
            self.next_look_up = Instant::now() + LOOK_UP_EVERY;
        }
        let Some(look_up) = &mut self.look_up else { return Ok(()) };
        let patience_ends = self.next_look_up - LOOK_UP_EVERY + LOOK_UP_PATIENCE;
        let answer = if knows_none { Ok(look_up.await) } else { timeout_at(patience_ends, look_up).await };
        let Ok(answer) = answer else { return Ok(()) };
        self.look_up = None;
        match answer? {
            Ok(addresses) => self.resolved = addresses,
            Err(cause) if knows_none => return Err(cause),
            Err(cause) => debug!(name = self.memory.name, %cause, "keeping a name's last addresses"),
        }
        Ok(())
    }
}

/// Starts attempts side by side, on each address in turn, with `round_gap` after the last. Fails once every address has.
async fn connect_to_any(addresses: &[SocketAddr], round_gap: Duration) -> io::Result<TcpStream> {
    let (mut attempts, mut unrefused) = (JoinSet::new(), addresses.to_vec());
    for &address in addresses.iter().cycle() {
        attempts.spawn(async move { (address, TcpStream::connect(address).await) });
        let next_at =
            Instant::now() + if addresses.last() == Some(&address) { round_gap } else { ATTEMPT_EVERY };
        while let Ok(Some(finished)) = timeout_at(next_at, attempts.join_next()).await {
            let (address, outcome) = finished?;
            unrefused.retain(|other| *other != address);
            if outcome.is_ok() || unrefused.is_empty() {
                return outcome;
            }
        }
    }
    Err(io::Error::other("the name has no address"))
}

#[cfg(test)]
mod tests {
    use std::{
        net::{Ipv4Addr, SocketAddrV4},
        thread,
    };

    use super::*;

    fn on_loopback(host: u8, name: &str) -> SocketAddr {
        SocketAddrV4::new(Ipv4Addr::new(127, 0, 0, host), name.rsplit_once(':').unwrap().1.parse().unwrap())
            .into()
    }

    const ONE: Resolver = |name| Ok(vec![on_loopback(1, name)]);
    const TWO: Resolver = |name| Ok(vec![on_loopback(2, name), on_loopback(1, name)]);
    const DOWN: Resolver = |_| Err(io::Error::other("no DNS"));

    fn replica() -> (TcpListener, HostPort, tempfile::TempDir) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let name = format!("replica.test:{}", listener.local_addr().unwrap().port()).parse().unwrap();
        (listener, name, tempfile::tempdir().unwrap())
    }

    async fn reached(addresses: &mut Addresses) -> SocketAddr {
        addresses.connect().await.unwrap().peer_addr().unwrap()
    }

    #[tokio::test]
    async fn a_first_address_that_is_silent_or_is_someone_elses_does_not_hide_the_second() {
        let (listener, name, folder) = replica();
        let (wrong, right) = (on_loopback(2, name.as_str()), listener.local_addr().unwrap());
        let other = tokio::net::TcpSocket::new_v4().unwrap();
        other.bind(wrong).unwrap();
        // It has room for one connection, and drops the packets of any more.
        let _other = other.listen(0).unwrap();
        let new = || Addresses { resolver: TWO, ..Addresses::new(folder.path(), 0, &name) };

        let mut addresses = new();
        assert_eq!(reached(&mut addresses).await, wrong);
        addresses.note(wrong, false);
        assert_eq!(reached(&mut addresses).await, right);
        assert_eq!(reached(&mut new()).await, right);
    }

    #[tokio::test]
    async fn a_replica_that_was_reached_once_is_reached_without_dns_even_after_a_restart() {
        let (listener, name, folder) = replica();
        let right = listener.local_addr().unwrap();
        let new = |resolver| Addresses { resolver, ..Addresses::new(folder.path(), 0, &name) };
        assert!(new(DOWN).connect().await.is_err());

        let mut addresses = new(ONE);
        assert_eq!(reached(&mut addresses).await, right);
        addresses.note(right, true);
        (addresses.resolver, addresses.next_look_up) = (DOWN, Instant::now());
        assert_eq!(reached(&mut addresses).await, right);

        while addresses.memory.read().is_none() {
            tokio::task::yield_now().await;
        }
        assert_eq!(reached(&mut new(DOWN)).await, right);
        let mut waiting = new(|name| (thread::sleep(Duration::from_secs(2)), DOWN(name)).1);
        assert_eq!(reached(&mut waiting).await, right);
        assert!(waiting.look_up.is_some());
    }

    #[test]
    fn an_address_is_not_written_to_a_disk_that_has_taken_the_folders_place() {
        let (listener, name, parent) = replica();
        let (folder, moved) = (parent.path().join("data"), parent.path().join("moved"));
        fs::create_dir(&folder).unwrap();
        let (memory, address) = (Memory::new(&folder, 0, name.as_str()), listener.local_addr().unwrap());
        fs::rename(&folder, &moved).unwrap();
        fs::create_dir(&folder).unwrap();
        memory.write(address);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
        assert_eq!(Memory::new(&moved, 0, name.as_str()).read(), Some(address));
    }

    #[test]
    fn a_replica_that_has_listened_once_listens_again_without_dns() {
        let (listener, name, folder) = replica();
        let (memory, address) =
            (Memory::new(folder.path(), 0, name.as_str()), listener.local_addr().unwrap());
        drop(listener);
        assert!(bind_with(&memory, DOWN).is_err());
        bind_with(&memory, ONE).unwrap();
        assert_eq!(bind_with(&memory, DOWN).unwrap().local_addr().unwrap(), address);
        assert_eq!(Memory { name: "other.test:1".to_owned(), ..memory }.read(), None);
    }
}
