//! The first words of a connection, at both its ends.

use std::{io, panic::resume_unwind, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Claim, Greeting, Placement};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Handle, Runtime},
    sync::{OnceCell, OwnedSemaphorePermit},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tracing::{debug, warn};

use crate::{
    ALPN, Connection, Credentials, Directory, Greeter, HostPort, Identity, LeastSeries, LinkError, Member,
    Newcomer, Purpose, SILENCE_LIMIT, Settings, addresses::Addresses, directory::require_holder, listen,
    revocations::Far, seats::Seats,
};

/// Callers that have not yet shown a certificate. All nodes may dial at once, and must not push each other out.
const MAX_HANDSHAKES: usize = crate::MAX_NODES + 24;
/// Once the other end has spoken. If a crowd's handshakes all began again for being slow, none would ever end.
const SLOW_HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// A caller's first byte, if it is the node's writer, or a successor that wants to copy. Any other sends 0.
pub(crate) const TO_WRITE: u8 = 1;
pub(crate) const TO_COPY: u8 = 3;
/// It takes no seat, so that a thief who holds them all can be revoked.
const TO_AUDIT: u8 = 4;
/// Goes before that, with a greeting, if the caller has anything to tell.
const GREETING: u8 = 2;
/// A TLS 1.3 client finishes before the server has judged its certificate, so the server says so.
const ADMITTED: u8 = 1;
const FULL: u8 = 2;
const REVOKED: u8 = 3;

/// What a replica answers a caller that it admits.
struct Welcome {
    stream: TlsStream<TcpStream>,
    settings: Settings,
    greeting: Greeting,
    revoked: LeastSeries,
}

/// Who calls which replica.
#[derive(Clone)]
pub(crate) struct Call {
    pub credentials: Credentials,
    pub directory: Directory,
    pub replica: u8,
    pub wish: u8,
}

impl Call {
    pub async fn connect(&self, socket: TcpStream) -> Result<(Connection, Settings), LinkError> {
        let Welcome { stream, settings, greeting: theirs, revoked } =
            self.shake_hands(socket, self.wish, None).await?;
        let ours = self.directory.hear(Greeter::Dialled, &theirs)?;
        if self.wish != TO_COPY {
            require_own_slot(&self.credentials, &ours)?;
        }
        let (socket, tls) = stream.into_inner();
        let connection =
            Connection::new(socket, tls.into(), self.credentials.clone(), Purpose::Peer(self.replica))?;
        self.directory.guard(self.replica, claimed(&theirs), connection.link())?;
        if self.is_by_replica() {
            self.directory.revocations().guard(Far::Replica(revoked), connection.link())?;
        }
        Ok((connection, settings))
    }

    /// Hangs up after the greetings.
    pub async fn greet(
        &self,
        host: &HostPort,
        whom: Greeter,
        word: Option<Claim>,
    ) -> Result<Greeting, LinkError> {
        let theirs = self.shake_hands(self.reach(host).await?, 0, word).await?.greeting;
        let is_at_home = claimed(&theirs).address == host.as_str();
        self.directory.hear(if is_at_home { whom } else { Greeter::Dialled }, &theirs)?;
        Ok(theirs)
    }

    pub async fn audit(&self, host: &HostPort) -> Result<LeastSeries, LinkError> {
        let Welcome { greeting, revoked, .. } =
            self.shake_hands(self.reach(host).await?, TO_AUDIT, None).await?;
        let ours = self.directory.hear(Greeter::Dialled, &greeting)?;
        require_holder(&ours.roster, self.replica, &claimed(&greeting)).map(|()| revoked)
    }

    async fn reach(&self, host: &HostPort) -> Result<TcpStream, LinkError> {
        let mut addresses = Addresses::new(self.credentials.bundle(), self.replica, host);
        addresses.is_patient = true;
        addresses.connect().await.map_err(LinkError::Unreachable)
    }

    fn is_by_replica(&self) -> bool {
        matches!(self.credentials.member(), Member::Replica(_))
    }

    /// Takes the roster of whichever replica of the cluster answers there.
    pub async fn greet_any(self, host: &HostPort) {
        for replica in quorum::replicas().filter(|other| *other != self.replica) {
            let greeted = Self { replica, ..self.clone() }.greet(host, Greeter::Dialled, None).await;
            if !greeted.as_ref().is_err_and(LinkError::is_other_name) {
                return;
            }
        }
    }

    async fn shake_hands(
        &self,
        socket: TcpStream,
        wish: u8,
        word: Option<Claim>,
    ) -> Result<Welcome, LinkError> {
        socket.set_nodelay(true)?;
        let name = self.credentials.cluster().dns_name(Member::Replica(self.replica));
        let name = ServerName::try_from(name).map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::new(self.credentials.client_config().await?));
        let mut ours = self.directory.greeting()?;
        ours.claim = ours.claim.or(word);
        let mut opening =
            if ours == Greeting::default() { Vec::new() } else { with_length(GREETING, &ours)? };
        opening.push(wish);
        if self.is_by_replica() {
            opening.extend(encode_revoked(&self.directory.revocations().all())?);
        }
        let connecting = timeout(SILENCE_LIMIT, connector.connect(name, socket));
        let mut stream = connecting.await.map_err(|_| LinkError::Silent)??;
        let handshake = async {
            stream.write_all(&opening).await?;
            stream.flush().await?;
            match stream.read_u8().await? {
                ADMITTED => {}
                REVOKED => return Err(LinkError::Revoked(self.credentials.member())),
                _ => return Err(LinkError::Full),
            }
            let (settings, theirs): (_, Greeting) = read_with_length(&mut stream).await?;
            self.directory.forget_rejected(&ours.roster, &theirs.roster);
            let revoked = read_revoked(&mut stream).await?;
            if self.is_by_replica() {
                self.directory.revoke(revoked.clone());
            }
            Ok(Welcome { stream, settings, greeting: theirs, revoked })
        };
        let limit = if wish == TO_WRITE { SLOW_HANDSHAKE_LIMIT } else { SILENCE_LIMIT };
        timeout(limit, handshake).await.map_err(|_| LinkError::Silent)?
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
    T::try_from_slice(&body)
}

/// A thousand nodes' may not fit the length of a greeting.
fn encode_revoked(revoked: &LeastSeries) -> io::Result<Vec<u8>> {
    borsh::to_vec(&borsh::to_vec(revoked)?)
}

/// Only a replica sends them.
async fn read_revoked(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<LeastSeries> {
    let (length, mut body) = (stream.read_u32_le().await?, Vec::new());
    stream.take(length.into()).read_to_end(&mut body).await?;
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
/// the replica's `settings`. A writer's task and socket move to the `writers` runtime. Never returns, and ends those tasks when dropped.
pub async fn accept<F>(
    listener: TcpListener,
    credentials: Credentials,
    settings: Settings,
    directory: Directory,
    writers: Handle,
    serve: impl FnOnce(Connection) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let door = Arc::new(Door { credentials, settings, directory, writers, seats: Seats::new() });
    listen(listener, MAX_HANDSHAKES, move |socket, from, newcomer| {
        let (door, serve) = (door.clone(), serve.clone());
        async move {
            let newcomer = Arc::new(newcomer);
            let admitted = tokio::select! {
                biased;
                admitted = door.admit(socket, newcomer.clone()) => admitted,
                () = outwait(newcomer) => Err(LinkError::Silent),
            };
            match admitted {
                Ok((connection, _)) if connection.purpose() == Purpose::Writer => {
                    run_on(&door.writers, serve(connection)).await;
                }
                Ok((connection, _seat)) => serve(connection).await,
                Err(LinkError::Unaccepted { slot, placement }) => door.call_back(slot, &placement).await,
                Err(cause) if cause.is_refusal() => warn!(%from, %cause, "refused a caller"),
                Err(cause) => debug!(%from, %cause, "a caller left during the handshake"),
            }
        }
    })
    .await;
}

async fn outwait(newcomer: Arc<Newcomer>) {
    sleep(SILENCE_LIMIT).await;
    if newcomer.is_speaking() {
        sleep(SLOW_HANDSHAKE_LIMIT - SILENCE_LIMIT).await;
    }
}

/// A handshake computes for about as long as an update waits, so it has a thread of its own. Its socket stays with the
/// caller's.
pub(crate) async fn aside<T: Send + 'static>(
    handshake: impl Future<Output = Result<T, LinkError>> + Send + 'static,
) -> Result<T, LinkError> {
    static THREAD: OnceCell<Runtime> = OnceCell::const_new();
    let start = async || {
        Builder::new_multi_thread().worker_threads(1).thread_name("handshakes").enable_time().build()
    };
    let thread = THREAD.get_or_try_init(start).await?;
    run_on(thread.handle(), handshake).await.unwrap_or(Err(LinkError::Closed))
}

/// Dropping this ends the task. `None` if that runtime has ended first.
async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    task: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let mut tasks = JoinSet::new();
    tasks.spawn_on(task, runtime);
    tasks.join_next().await?.map_err(|cause| cause.try_into_panic().map(resume_unwind)).ok()
}

struct Door {
    credentials: Credentials,
    settings: Settings,
    directory: Directory,
    writers: Handle,
    seats: Seats,
}

impl Door {
    async fn admit(
        &self,
        socket: TcpStream,
        newcomer: Arc<Newcomer>,
    ) -> Result<(Connection, Option<OwnedSemaphorePermit>), LinkError> {
        let (credentials, caller) = (self.credentials.clone(), newcomer.clone());
        let mut stream = aside(async move { credentials.accept_tls(socket, ALPN, &caller).await }).await?;
        let (peer, _) = self.credentials.peer_of(stream.get_ref().1)?;
        let (theirs, wish) = match stream.read_u8().await? {
            GREETING => (read_with_length(&mut stream).await?, stream.read_u8().await?),
            wish => (Greeting::default(), wish),
        };
        let far = self.hear_revocations(peer, &mut stream).await?;
        if let (Far::Client(_), Err(cause)) = (&far, self.directory.revocations().check(&far)) {
            if wish == TO_WRITE {
                self.directory.note_refusal(peer.member);
            }
            stream.write_u8(REVOKED).await?;
            stream.shutdown().await?;
            return Err(cause);
        }
        let mut revoked = match &far {
            _ if wish == TO_AUDIT => self.directory.store_revocations().await.unwrap_or_default(),
            Far::Replica(shared) => shared.clone(),
            Far::Client(_) => LeastSeries::new(),
        };
        revoked.retain(|member, _| peer.member.node().is_none() || *member == peer.member);
        let ours = self.directory.hear(Greeter::Caller(peer.member), &theirs)?;
        let purpose = Purpose::of(peer.member, wish);
        let needs_seat = purpose == Purpose::Observer && wish != TO_AUDIT;
        let seat = match needs_seat.then(|| self.seats.seat_observer(peer.member)) {
            Some(None) => {
                stream.write_u8(FULL).await?;
                stream.shutdown().await?;
                return Err(LinkError::Full);
            }
            seat => seat.flatten(),
        };
        let welcome = [with_length(ADMITTED, &(&self.settings, &ours))?, encode_revoked(&revoked)?];
        stream.write_all(&welcome.concat()).await?;
        stream.flush().await?;
        if wish == TO_AUDIT {
            return Err(LinkError::Closed);
        }
        require_own_slot(&self.credentials, &ours).map_err(|_| LinkError::Closed)?;
        let (mut socket, tls) = stream.into_inner();
        if purpose == Purpose::Writer {
            let _inside = self.writers.enter();
            socket = TcpStream::from_std(socket.into_std()?)?;
        }
        let connection = Connection::new(socket, tls.into(), self.credentials.clone(), purpose)?;
        if let Purpose::Peer(slot) = purpose {
            self.directory.guard(slot, claimed(&theirs), connection.link())?;
        }
        self.directory.revocations().guard(far, connection.link())?;
        self.seats.seat(peer.member, purpose, connection.link());
        Ok((connection, seat))
    }

    /// A client's series is the authority's word, so showing a new certificate revokes the old ones.
    async fn hear_revocations(
        &self,
        peer: Identity,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Far> {
        if let Member::Replica(_) = peer.member {
            self.directory.revoke(read_revoked(stream).await?);
            Ok(Far::Replica(self.directory.revocations().all()))
        } else {
            self.directory.revoke([(peer.member, peer.series)]);
            Ok(Far::Client(peer))
        }
    }

    /// A successor that cannot be reached at the address which it claims gets no vote.
    async fn call_back(&self, replica: u8, placement: &Placement) {
        let Ok(address) = placement.address.parse() else { return };
        let (credentials, directory) = (self.credentials.clone(), self.directory.clone());
        let call = Call { credentials, directory, replica, wish: 0 };
        if let Err(cause) = call.greet(&address, Greeter::Successor(replica), None).await {
            warn!(replica, %address, %cause, "a successor does not answer at its address");
        }
    }
}
