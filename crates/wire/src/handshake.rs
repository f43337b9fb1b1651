//! The first words of a connection, at both its ends.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Claim, Greeting, Placement, Role};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    sync::{OnceCell, OwnedSemaphorePermit},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tracing::{debug, warn};

use crate::{
    ALPN, Connection, Credentials, Directory, Greeter, HostPort, Identity, LinkError, Member, Newcomer,
    Papers, Purpose, SILENCE_LIMIT, Settings,
    addresses::Addresses,
    connection::End,
    directory::require_holder,
    herald::Herald,
    listen,
    papers::{Sighting, Sightings},
    seats::Seats,
};

/// Callers that have not yet shown a certificate.
const MAX_HANDSHAKES: usize = 256;
/// Goes before a caller's wish, with a greeting, if it has anything to tell.
const GREETING: u8 = 2;
/// Goes before both, with the caller's papers. The replica's own then end its answer.
const PAPERS: u8 = 3;
/// A thousand nodes' revocations and holdings take half of this.
const MAX_PAPERS_BYTES: u32 = 1 << 18;
/// A TLS 1.3 client finishes before the server has judged its certificate, so the server says so.
const ADMITTED: u8 = 1;
const FULL: u8 = 2;
const REVOKED: u8 = 3;

/// The last byte of a caller's opening.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wish {
    Talk = 0,
    Write = 1,
    /// Only to show its papers. It takes no seat, so that a thief who holds them all can be revoked.
    Tell = 4,
    /// The same, and to be shown everyone's holdings.
    Survey = 5,
}

/// What a replica answers a caller that it admits.
pub(crate) struct Welcome {
    stream: TlsStream<TcpStream>,
    settings: Settings,
    pub greeting: Greeting,
    pub papers: Papers,
}

/// Who calls which replica.
#[derive(Clone)]
pub(crate) struct Call {
    pub credentials: Credentials,
    pub directory: Directory,
    pub replica: u8,
    pub to_write: bool,
}

impl Call {
    pub async fn connect(&self, socket: TcpStream) -> Result<(Connection, Settings), LinkError> {
        let end = End::Dialled(Herald::new(self, socket.peer_addr()?).await);
        let wish = if self.to_write { Wish::Write } else { Wish::Talk };
        let Welcome { stream, settings, greeting: theirs, .. } = self.shake_hands(socket, wish, None).await?;
        require_own_slot(&self.credentials, &self.directory.hear(Greeter::Dialled, &theirs)?)?;
        let (socket, tls) = stream.into_inner();
        let connection =
            Connection::new(socket, tls.into(), self.credentials.clone(), Purpose::Peer(self.replica), end)?;
        self.directory.guard(self.replica, claimed(&theirs), connection.link())?;
        Ok((connection, settings))
    }

    /// Hangs up after the greetings.
    pub async fn greet(
        &self,
        host: &HostPort,
        whom: Greeter,
        word: Option<Claim>,
    ) -> Result<Greeting, LinkError> {
        let theirs = self.shake_hands(self.reach(host).await?, Wish::Talk, word).await?.greeting;
        let is_at_home = claimed(&theirs).address == host.as_str();
        self.directory.hear(if is_at_home { whom } else { Greeter::Dialled }, &theirs)?;
        Ok(theirs)
    }

    pub async fn reach(&self, host: &HostPort) -> Result<TcpStream, LinkError> {
        let mut addresses = Addresses::new(self.credentials.bundle(), self.replica, host);
        addresses.is_patient = true;
        addresses.connect().await.map_err(LinkError::Unreachable)
    }

    pub async fn shake_hands(
        &self,
        socket: TcpStream,
        wish: Wish,
        word: Option<Claim>,
    ) -> Result<Welcome, LinkError> {
        socket.set_nodelay(true)?;
        let name = self.credentials.cluster().dns_name(Member::Replica(self.replica));
        let name = ServerName::try_from(name).map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::new(self.credentials.client_config().await?));
        let mut ours = self.directory.greeting()?;
        ours.claim = ours.claim.or(word);
        let (member, mut papers) = (self.credentials.member(), Papers::of_this_process());
        match member {
            Member::Replica(_) => papers.least_series = self.directory.revocations().all(),
            // A survey is made where the authority is, whose copy of a bundle says nothing of any host.
            _ if wish == Wish::Survey => {}
            _ => papers.holdings.push((member, self.credentials.holdings().await?)),
        }
        let greeting = if ours == Greeting::default() { Vec::new() } else { with_length(GREETING, &ours)? };
        let opening = [&[PAPERS][..], &encode_papers(&papers)?, &greeting, &[wish as u8]].concat();
        let handshake = async {
            let mut stream = connector.connect(name, socket).await?;
            stream.write_all(&opening).await?;
            stream.flush().await?;
            match stream.read_u8().await? {
                ADMITTED => {}
                REVOKED => return Err(LinkError::Revoked(member)),
                _ => return Err(LinkError::Full),
            }
            let (settings, theirs): (_, Greeting) = read_with_length(&mut stream).await?;
            self.directory.forget_rejected(&ours.roster, &theirs.roster);
            let papers = read_papers(&mut stream).await?;
            if let Member::Replica(_) = member {
                self.directory.revoke(papers.least_series.clone()).await;
            }
            Ok(Welcome { stream, settings, greeting: theirs, papers })
        };
        timeout(SILENCE_LIMIT, handshake).await.map_err(|_| LinkError::Silent)?
    }
}

fn with_length(kind: u8, body: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(body)?;
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    Ok([&[kind][..], &length.to_le_bytes(), &body].concat())
}

async fn read_with_length<T: BorshDeserialize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut body = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut body).await?;
    T::deserialize(&mut &*body)
}

fn encode_papers(papers: &Papers) -> io::Result<Vec<u8>> {
    borsh::to_vec(&borsh::to_vec(papers)?)
}

async fn read_papers(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Papers> {
    let length = stream.read_u32_le().await?;
    if length > MAX_PAPERS_BYTES {
        return Err(io::Error::other("its papers are too long"));
    }
    let mut body = vec![0; length as usize];
    stream.read_exact(&mut body).await?;
    borsh::from_slice(&body)
}

fn claimed(greeting: &Greeting) -> Placement {
    greeting.claim.clone().unwrap_or_default().placement
}

/// A replica's process that does not hold its slot only greets.
fn require_own_slot(credentials: &Credentials, ours: &Greeting) -> Result<(), LinkError> {
    match credentials.member() {
        Member::Replica(slot) => require_holder(&ours.roster, slot, &claimed(ours)),
        _ => Ok(()),
    }
}

/// Runs `serve` in a task of its own for each caller that shows a certificate of this cluster, and tells each
/// the replica's `settings`. Never returns, and ends those tasks when dropped.
pub async fn accept<F>(
    listener: TcpListener,
    credentials: Credentials,
    settings: Settings,
    directory: Directory,
    serve: impl FnOnce(Connection) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send,
{
    let door = Arc::new(Door {
        credentials,
        settings,
        directory,
        seats: Seats::new(),
        sightings: Sightings::default(),
    });
    listen(listener, MAX_HANDSHAKES, move |socket, from, newcomer| {
        let (door, serve) = (door.clone(), serve.clone());
        async move {
            let admitted = timeout(SILENCE_LIMIT, door.admit(socket, newcomer)).await;
            match admitted.unwrap_or(Err(LinkError::Silent)) {
                Ok((connection, _seat, _sighting)) => serve(connection).await,
                Err(LinkError::Unaccepted { slot, placement }) => door.call_back(slot, &placement).await,
                Err(cause) if cause.is_refusal() => warn!(%from, %cause, "refused a caller"),
                Err(cause) => debug!(%from, %cause, "a caller left during the handshake"),
            }
        }
    })
    .await;
}

/// A handshake computes for about as long as an update waits, so it has a thread of its own. Its socket stays with the
/// caller's.
async fn aside<T: Send + 'static>(
    handshake: impl Future<Output = Result<T, LinkError>> + Send + 'static,
) -> Result<T, LinkError> {
    static THREAD: OnceCell<Runtime> = OnceCell::const_new();
    let start = async || {
        Builder::new_multi_thread().worker_threads(1).thread_name("handshakes").enable_time().build()
    };
    let mut task = JoinSet::new();
    task.spawn_on(handshake, THREAD.get_or_try_init(start).await?.handle());
    task.join_all().await.remove(0)
}

struct Door {
    credentials: Credentials,
    settings: Settings,
    directory: Directory,
    seats: Seats,
    sightings: Sightings,
}

impl Door {
    async fn admit(
        &self,
        socket: TcpStream,
        newcomer: Newcomer,
    ) -> Result<(Connection, Option<OwnedSemaphorePermit>, Option<Sighting>), LinkError> {
        let newcomer = Arc::new(newcomer);
        let (credentials, caller) = (self.credentials.clone(), newcomer.clone());
        let mut stream = aside(async move { credentials.accept_tls(socket, ALPN, &caller).await }).await?;
        let (peer, _) = self.credentials.peer_of(stream.get_ref().1)?;
        let (papers, next) = match stream.read_u8().await? {
            PAPERS => (Some(read_papers(&mut stream).await?), stream.read_u8().await?),
            next => (None, next),
        };
        let (theirs, wish) = match next {
            GREETING => (read_with_length(&mut stream).await?, stream.read_u8().await?),
            wish => (Greeting::default(), wish),
        };
        if self.directory.revocations().covers(&peer) {
            stream.write_u8(REVOKED).await?;
            stream.shutdown().await?;
            return Err(LinkError::Revoked(peer.member));
        }
        let sighting = papers.as_ref().and_then(|papers| {
            let own = papers
                .holdings
                .iter()
                .find(|(member, held)| *member == peer.member && held.is_plausible())?;
            Some(self.sightings.note(peer.member, papers.process, own.1.clone()))
        });
        let own_papers = match papers {
            Some(papers) => encode_papers(&self.exchange_papers(&peer, papers, wish).await?)?,
            None => Vec::new(),
        };
        let ours = self.directory.hear(Greeter::Caller(peer.member), &theirs)?;
        let purpose = Purpose::of(peer.member, wish == Wish::Write as u8);
        let stays = wish < Wish::Tell as u8;
        let seat =
            match (stays && purpose == Purpose::Observer).then(|| self.seats.seat_observer(peer.member)) {
                Some(None) => {
                    stream.write_u8(FULL).await?;
                    stream.shutdown().await?;
                    return Err(LinkError::Full);
                }
                seat => seat.flatten(),
            };
        stream.write_all(&[with_length(ADMITTED, &(&self.settings, &ours))?, own_papers].concat()).await?;
        stream.flush().await?;
        if !stays {
            return Err(LinkError::Closed);
        }
        require_own_slot(&self.credentials, &ours).map_err(|_| LinkError::Closed)?;
        let (socket, tls) = stream.into_inner();
        let end = End::Accepted(self.directory.clone());
        let connection = Connection::new(socket, tls.into(), self.credentials.clone(), purpose, end)?;
        if let Member::Replica(slot) = peer.member {
            self.directory.guard(slot, claimed(&theirs), connection.link())?;
        }
        self.seats.seat(peer.member, purpose, connection.link());
        Ok((connection, seat, sighting))
    }

    /// A certificate's own series is the authority's word, so showing a new one revokes the old ones.
    async fn exchange_papers(&self, peer: &Identity, theirs: Papers, wish: u8) -> Result<Papers, LinkError> {
        let (role, mut ours) = (peer.member.role(), Papers::default());
        let told = if role == Role::Replica { theirs.least_series } else { vec![(peer.member, peer.series)] };
        self.directory.revoke(told).await;
        if !role.is_node() {
            ours.least_series = self.directory.revocations().all();
        }
        if !role.is_node() && wish == Wish::Survey as u8 {
            ours.holdings.push((self.credentials.member(), self.credentials.holdings().await?));
            ours.holdings.extend(self.sightings.all());
        }
        Ok(ours)
    }

    /// A successor that cannot be reached at the address which it claims gets no vote.
    async fn call_back(&self, replica: u8, placement: &Placement) {
        let Ok(address) = placement.address.parse() else { return };
        let (credentials, directory) = (self.credentials.clone(), self.directory.clone());
        let call = Call { credentials, directory, replica, to_write: false };
        if let Err(cause) = call.greet(&address, Greeter::Successor(replica), None).await {
            warn!(replica, %address, %cause, "a successor does not answer at its address");
        }
    }
}
