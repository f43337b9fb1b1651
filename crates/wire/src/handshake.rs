//! Making connections: dialling a replica, and admitting callers.

use std::{io, sync::Arc, time::Duration};

use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tracing::{debug, info, warn};

use crate::{Connection, Credentials, HostPort, LinkError, Member, SILENCE_LIMIT};

const REDIAL_AFTER: Duration = Duration::from_millis(15);
/// A refused certificate is not mended in milliseconds, and each try costs both sides a handshake.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_millis(500);
/// When the kernel would send its second SYN. Fresh attempts have replaced this one by then.
const CONNECT_LIMIT: Duration = Duration::from_secs(1);
/// Callers that have not yet shown a certificate. More wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 256;
/// Four peers, a node or two and some operators need far fewer.
const MAX_CONNECTIONS: usize = 128;
/// A TLS 1.3 client finishes before the server has judged its certificate, so the server says so.
const ADMITTED: u8 = 1;

/// Connects to one replica, and makes sure that it is that replica.
pub struct Dialer {
    credentials: Credentials,
    replica: u8,
    address: HostPort,
    pause: Duration,
    last_failure: Option<String>,
}

impl Dialer {
    pub fn new(credentials: Credentials, replica: u8, address: HostPort) -> Self {
        Self { credentials, replica, address, pause: Duration::ZERO, last_failure: None }
    }

    /// Tries once. Meant to be called in a loop: it paces itself, and logs only when the outcome changes.
    pub async fn dial(&mut self) -> Result<Connection, LinkError> {
        if !self.pause.is_zero() {
            sleep(self.pause).await;
        }
        let result = self.connect().await;
        let (replica, address) = (self.replica, &self.address);
        let refused = result.as_ref().is_err_and(LinkError::is_refusal);
        let failure = result.as_ref().err().map(LinkError::to_string);
        match &failure {
            _ if failure == self.last_failure => {}
            Some(cause) if refused => warn!(replica, %address, cause, "cannot connect to a replica"),
            Some(cause) => info!(replica, %address, cause, "a replica is out of reach"),
            None => info!(replica, %address, "reached a replica"),
        }
        self.pause = if refused { REDIAL_AFTER_REFUSAL } else { REDIAL_AFTER };
        self.last_failure = failure;
        result
    }

    async fn connect(&self) -> Result<Connection, LinkError> {
        let socket = connect_tcp(&self.address).await.map_err(LinkError::Unreachable)?;
        socket.set_nodelay(true)?;
        let name = self.credentials.cluster().dns_name(Member::Replica(self.replica));
        let name = ServerName::try_from(name).map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::new(self.credentials.client_config().await?));
        let handshake = async {
            let mut stream = connector.connect(name, socket).await?;
            stream.read_u8().await.map(|_| stream.into_inner())
        };
        let (socket, tls) = timeout(SILENCE_LIMIT, handshake).await.map_err(|_| LinkError::Silent)??;
        Connection::new(socket, tls.into(), self.credentials.clone())
    }
}

/// Starts attempts side by side, so that a host whose packets vanished is reached as soon as it is back.
async fn connect_tcp(address: &HostPort) -> io::Result<TcpStream> {
    let resolved: Arc<[_]> = tokio::net::lookup_host(address.as_str()).await?.collect();
    let mut attempts = JoinSet::new();
    let first_to_finish = async {
        loop {
            let resolved = resolved.clone();
            attempts.spawn(async move { TcpStream::connect(&*resolved).await });
            if let Ok(Some(finished)) = timeout(REDIAL_AFTER, attempts.join_next()).await {
                return finished?;
            }
        }
    };
    timeout(CONNECT_LIMIT, first_to_finish).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}

/// Runs `serve` in a task of its own for each caller that shows a certificate of this cluster.
/// Never returns, and ends those tasks when dropped.
pub async fn accept<F>(
    listener: TcpListener,
    credentials: Credentials,
    serve: impl FnOnce(Connection) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send,
{
    let [handshakes, connections] =
        [MAX_HANDSHAKES, MAX_CONNECTIONS].map(|limit| Arc::new(Semaphore::new(limit)));
    let mut tasks = JoinSet::new();
    while let Ok(handshaking) = handshakes.clone().acquire_owned().await {
        while tasks.try_join_next().is_some() {}
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(REDIAL_AFTER).await;
                continue;
            }
        };
        let (credentials, connections, serve) = (credentials.clone(), connections.clone(), serve.clone());
        tasks.spawn(async move {
            let admitted = timeout(SILENCE_LIMIT, admit(socket, credentials)).await;
            drop(handshaking);
            match admitted.unwrap_or(Err(LinkError::Silent)) {
                // Replicas pass whatever the count, so that clients cannot crowd out a freeze.
                Ok(connection) => match (connection.peer(), connections.try_acquire()) {
                    (Member::Replica(_), _held) | (_, _held @ Ok(_)) => serve(connection).await,
                    (peer, Err(_)) => {
                        warn!(%from, %peer, "refused a caller: {MAX_CONNECTIONS} are connected")
                    }
                },
                Err(cause) if cause.is_refusal() => warn!(%from, %cause, "refused a caller"),
                Err(cause) => debug!(%from, %cause, "a caller left during the handshake"),
            }
        });
    }
}

async fn admit(socket: TcpStream, credentials: Credentials) -> Result<Connection, LinkError> {
    socket.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(Arc::new(credentials.server_config().await?));
    let mut stream = acceptor.accept(socket).await?;
    stream.write_u8(ADMITTED).await?;
    stream.flush().await?;
    let (socket, tls) = stream.into_inner();
    Connection::new(socket, tls.into(), credentials)
}
