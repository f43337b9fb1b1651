//! Accepting sockets, so that callers who never finish cannot keep out one who does.

use std::{
    collections::{BTreeMap, HashMap},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::{JoinSet, yield_now},
    time::sleep,
};
use tracing::warn;

/// A full backlog drops a caller's SYN, which its kernel sends again only after a second.
const BACKLOG: i32 = 4096;
/// Few enough that a newcomer's task runs many times before a flood can push it out.
const ACCEPTS_PER_TURN: u64 = 8;
/// Accepting fails when files run out, which takes a moment to mend.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A caller's place in the lobby. While this exists, its task may be ended to make room for another.
pub struct Newcomer {
    number: u64,
    lobby: Arc<Mutex<Lobby>>,
}

#[derive(Default)]
struct Lobby {
    /// In the order of arrival.
    waiting: BTreeMap<u64, Waiting>,
    from_host: HashMap<IpAddr, usize>,
}

struct Waiting {
    host: IpAddr,
    has_spoken: bool,
    evict: oneshot::Sender<()>,
}

/// Runs `serve` in a task of its own for each socket. Never returns, and ends those tasks when dropped.
///
/// At most `places` callers hold a [`Newcomer`]. The next one does not wait: it pushes out a caller from the
/// host that has the most, the oldest that has said nothing if there is one.
pub async fn listen<F>(
    listener: TcpListener,
    places: usize,
    serve: impl Fn(TcpStream, SocketAddr, Newcomer) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    if let Err(error) = socket2::SockRef::from(&listener).listen(BACKLOG) {
        warn!(%error, "a burst of callers may have to dial again");
    }
    let (lobby, mut tasks) = (Arc::new(Mutex::new(Lobby::default())), JoinSet::new());
    for number in 1.. {
        while tasks.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, from)) => {
                let evicted = lobby.lock().enter(number, from.ip(), places);
                let serving = serve(socket, from, Newcomer { number, lobby: lobby.clone() });
                tasks.spawn(async move {
                    tokio::select! {
                        () = serving => {}
                        Ok(()) = evicted => {}
                    }
                });
            }
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_AGAIN_AFTER).await;
            }
        }
        if number % ACCEPTS_PER_TURN == 0 {
            yield_now().await;
        }
    }
}

impl Newcomer {
    /// False for one that only tries whether the port is open.
    pub fn is_speaking(&self) -> bool {
        self.lobby.lock().waiting.get(&self.number).is_some_and(|waiting| waiting.has_spoken)
    }

    /// The caller has sent a whole first message, and now outranks those who have not.
    pub fn has_spoken(&self) {
        if let Some(waiting) = self.lobby.lock().waiting.get_mut(&self.number) {
            waiting.has_spoken = true;
        }
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        self.lobby.lock().remove(self.number);
    }
}

impl Lobby {
    fn enter(&mut self, number: u64, host: IpAddr, places: usize) -> oneshot::Receiver<()> {
        if self.waiting.len() >= places
            && let Some(pushed_out) = self.least_promising().and_then(|number| self.remove(number))
        {
            let _ = pushed_out.evict.send(());
        }
        let (evict, evicted) = oneshot::channel();
        self.waiting.insert(number, Waiting { host, has_spoken: false, evict });
        *self.from_host.entry(host).or_default() += 1;
        evicted
    }

    fn least_promising(&self) -> Option<u64> {
        let (host, _) = self.from_host.iter().max_by_key(|(_, count)| **count)?;
        let mut theirs = self.waiting.iter().filter(|(_, waiting)| waiting.host == *host);
        // The newer half may not have had the time to speak.
        let silent = theirs.clone().take(self.from_host[host].div_ceil(2)).find(|(_, one)| !one.has_spoken);
        silent.or(theirs.next()).map(|(number, _)| *number)
    }

    fn remove(&mut self, number: u64) -> Option<Waiting> {
        let waiting = self.waiting.remove(&number)?;
        let count = self.from_host.get_mut(&waiting.host)?;
        *count -= 1;
        if *count == 0 {
            self.from_host.remove(&waiting.host);
        }
        Some(waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_its_own_host_and_the_silent_first() {
        let ([near, far], mut lobby) = ([1, 2].map(|last| IpAddr::from([127, 0, 0, last])), Lobby::default());
        let (mut other_host, mut spoke) = (lobby.enter(1, far, 8), lobby.enter(2, near, 8));
        lobby.waiting.get_mut(&2).unwrap().has_spoken = true;
        let mut flood: Vec<_> = (3..100).map(|number| lobby.enter(number, near, 8)).collect();
        assert!(other_host.try_recv().is_err() && spoke.try_recv().is_err());
        assert_eq!(flood.iter_mut().filter_map(|evicted| evicted.try_recv().ok()).count(), 97 - 6);
        assert_eq!(lobby.waiting.len(), 8);
    }
}
