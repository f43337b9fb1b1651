//! Making connections: dialling a replica, and admitting callers.

use std::{
    collections::HashSet,
    io,
    mem::{self, Discriminant},
    path::Path,
    sync::Arc,
    time::Duration,
};

use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::OwnedSemaphorePermit,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tracing::{debug, info, warn};

use crate::{
    ALPN, Connection, Credentials, HostPort, LinkError, Member, Newcomer, Purpose, SILENCE_LIMIT, Settings,
    addresses::Addresses, listen, seats::Seats,
};

const REDIAL_AFTER: Duration = Duration::from_millis(15);
/// A refused certificate is not mended in milliseconds, and each try costs both sides a handshake.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_millis(500);
/// About what a replica needs for the handshakes of a thousand nodes. Any sooner, they push each other out of its lobby.
const LONGEST_PATIENT_REDIAL: Duration = Duration::from_secs(1);
/// Callers that have not yet shown a certificate.
const MAX_HANDSHAKES: usize = 256;
/// A caller's first byte, if it is the node's writer. Any other sends 0.
const TO_WRITE: u8 = 1;
/// A TLS 1.3 client finishes before the server has judged its certificate, so the server says so.
const ADMITTED: u8 = 1;
const FULL: u8 = 2;

/// Connects to one replica, and makes sure that it is that replica.
pub struct Dialer {
    credentials: Credentials,
    replica: u8,
    address: HostPort,
    addresses: Addresses,
    to_write: bool,
    settings: Settings,
    pause: Duration,
    /// The kinds of failure since the replica was last reached, and whether each was a refusal.
    logged: HashSet<(Discriminant<LinkError>, bool)>,
}

impl Dialer {
    pub fn new(credentials: Credentials, replica: u8, address: HostPort) -> Self {
        let (settings, pause) = Default::default();
        let addresses = Addresses::new(credentials.bundle(), replica, &address);
        Self {
            credentials,
            replica,
            address,
            addresses,
            to_write: false,
            settings,
            pause,
            logged: HashSet::new(),
        }
    }

    /// Keeps the replica's last good address in this folder, and not in the bundle.
    pub fn remembering_in(self, folder: &Path) -> Self {
        Self { addresses: Addresses::new(folder, self.replica, &self.address), ..self }
    }

    /// Whether to ask for a writer's seat, which no number of observers can take.
    pub fn to_write(self, to_write: bool) -> Self {
        Self { to_write, ..self }
    }

    /// A patient dialer tries an absent replica about twice a second, and so finds it back up to a second later.
    pub fn set_patient(&mut self, is_patient: bool) {
        self.addresses.is_patient = is_patient;
    }

    /// What the replica named in the last handshake.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Tries once. Meant to be called in a loop: it paces itself, and logs each kind of failure once in an outage.
    pub async fn dial(&mut self) -> Result<Connection, LinkError> {
        if !self.pause.is_zero() {
            // A thousand that lost a replica together must not all come back to it together.
            let spread = if self.addresses.is_patient { rand::random() } else { 1.0 };
            sleep(self.pause.mul_f64(spread)).await;
        }
        let result = self.connect().await;
        let (replica, address) = (self.replica, &self.address);
        let refused = result.as_ref().is_err_and(LinkError::is_refusal);
        match &result {
            Err(cause) if !self.logged.insert((mem::discriminant(cause), refused)) => {}
            Err(cause) if refused => warn!(replica, %address, %cause, "cannot connect to a replica"),
            Err(cause) => info!(replica, %address, %cause, "a replica is out of reach"),
            Ok(_) if mem::take(&mut self.logged).is_empty() => {}
            Ok(_) => info!(replica, %address, "reached a replica"),
        }
        self.pause = match result {
            _ if refused => REDIAL_AFTER_REFUSAL,
            Err(_) if self.addresses.is_patient => {
                (self.pause.max(REDIAL_AFTER) * 8).min(LONGEST_PATIENT_REDIAL)
            }
            _ => REDIAL_AFTER,
        };
        result
    }

    async fn connect(&mut self) -> Result<Connection, LinkError> {
        let socket = self.addresses.connect().await.map_err(LinkError::Unreachable)?;
        let address = socket.peer_addr()?;
        let connection = self.shake_hands(socket).await;
        self.addresses.note(address, connection.is_ok());
        connection
    }

    async fn shake_hands(&mut self, socket: TcpStream) -> Result<Connection, LinkError> {
        socket.set_nodelay(true)?;
        let name = self.credentials.cluster().dns_name(Member::Replica(self.replica));
        let name = ServerName::try_from(name).map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::new(self.credentials.client_config().await?));
        let handshake = async {
            let mut stream = connector.connect(name, socket).await?;
            stream.write_u8(if self.to_write { TO_WRITE } else { 0 }).await?;
            stream.flush().await?;
            if stream.read_u8().await? != ADMITTED {
                return Err(LinkError::Full);
            }
            let mut settings = vec![0; stream.read_u16_le().await?.into()];
            stream.read_exact(&mut settings).await?;
            Ok((stream.into_inner(), borsh::from_slice(&settings)?))
        };
        let ((socket, tls), settings) =
            timeout(SILENCE_LIMIT, handshake).await.map_err(|_| LinkError::Silent)??;
        self.settings = settings;
        Connection::new(socket, tls.into(), self.credentials.clone(), Purpose::Peer(self.replica))
    }
}

/// Runs `serve` in a task of its own for each caller that shows a certificate of this cluster, and tells each
/// the replica's `settings`. Never returns, and ends those tasks when dropped.
pub async fn accept<F>(
    listener: TcpListener,
    credentials: Credentials,
    settings: Settings,
    serve: impl FnOnce(Connection) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send,
{
    let door = Arc::new(Door { credentials, settings, seats: Seats::new() });
    listen(listener, MAX_HANDSHAKES, move |socket, from, newcomer| {
        let (door, serve) = (door.clone(), serve.clone());
        async move {
            let admitted = timeout(SILENCE_LIMIT, door.admit(socket, newcomer)).await;
            match admitted.unwrap_or(Err(LinkError::Silent)) {
                Ok((connection, _seat)) => serve(connection).await,
                Err(cause) if cause.is_refusal() => warn!(%from, %cause, "refused a caller"),
                Err(cause) => debug!(%from, %cause, "a caller left during the handshake"),
            }
        }
    })
    .await;
}

struct Door {
    credentials: Credentials,
    settings: Settings,
    seats: Seats,
}

impl Door {
    async fn admit(
        &self,
        socket: TcpStream,
        newcomer: Newcomer,
    ) -> Result<(Connection, Option<OwnedSemaphorePermit>), LinkError> {
        let mut stream = self.credentials.accept_tls(socket, ALPN, &newcomer).await?;
        let (peer, _) = self.credentials.peer_of(stream.get_ref().1)?;
        let purpose = Purpose::of(peer.member, stream.read_u8().await? == TO_WRITE);
        let seat = match (purpose == Purpose::Observer).then(|| self.seats.seat_observer(peer.member)) {
            Some(None) => {
                stream.write_u8(FULL).await?;
                stream.shutdown().await?;
                return Err(LinkError::Full);
            }
            seat => seat.flatten(),
        };
        let settings = borsh::to_vec(&self.settings)?;
        let length = u16::try_from(settings.len()).map_err(io::Error::other)?;
        stream.write_all(&[&[ADMITTED][..], &length.to_le_bytes(), &settings].concat()).await?;
        stream.flush().await?;
        let (socket, tls) = stream.into_inner();
        let connection = Connection::new(socket, tls.into(), self.credentials.clone(), purpose)?;
        self.seats.seat(peer.member, purpose, connection.link());
        Ok((connection, seat))
    }
}
