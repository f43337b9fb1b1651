//! An authenticated connection, and the task that reads it.

use std::{
    io::{self, BufRead},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::{
    io::AsyncReadExt,
    net::{TcpStream, tcp::OwnedReadHalf},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Credentials, Deframer, Identity, Link, MAX_FRAME_BYTES, MAX_OBSERVERS, MAX_REQUEST_BYTES, Member, Pace,
    Purpose, Rota, handshake::aside, turns::Turns,
};

/// Both ends ping several times a second, so this much silence means that packets vanish.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(2);
/// The end of a silence is counted in steps, so that waking from a pause of our own is not mistaken for it.
const SILENCE_STEPS: u32 = 3;
const SILENCE_STEP: Duration = Duration::from_millis(250);
/// How long a connection outlives the retirement or expiry of the peer's certificate.
const REVERIFY_EVERY: Duration = Duration::from_secs(5);
/// While the authorities stay the same. Verifying each of a thousand nodes every time would take 5% of a core.
const VERDICT_LASTS: Duration = Duration::from_secs(300);
/// The most that one connection feeds its reader before the others get a turn: about 100 updates.
const READ_BYTES: usize = 64 << 10;
/// The same for a node beside others. It is one TLS record, and about half a millisecond of work.
const READ_BYTES_IN_COMPANY: usize = 16 << 10;
/// A thousand nodes that have each once saved or read a megabyte would else keep gigabytes of buffers.
const SHRINK_EVERY: Duration = Duration::from_secs(2);
/// Keeps a backlog in our queues, where small frames overtake bulk ones, and out of the kernel's.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT_BYTES: u32 = 256 << 10;

/// Why a connection could not be made, or ended.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("cannot connect: {0}")]
    Unreachable(io::Error),
    /// One side did not accept the other's certificate or wire version.
    #[error("{}", explain(.0))]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Config(#[from] crate::ConfigError),
    #[error("nothing heard for {SILENCE_LIMIT:?}")]
    Silent,
    #[error("the connection was closed")]
    Closed,
    #[error(
        "{MAX_OBSERVERS} operator commands are connected, or 8 with one added bundle, which is the limit"
    )]
    Full,
    #[error("this certificate of {0} is revoked")]
    Revoked(Member),
    #[error("generation {} of replica {slot} is not accepted yet", placement.generation)]
    Unaccepted { slot: u8, placement: quorum::Placement },
    #[error("generation {generation} of replica {slot} is superseded")]
    Superseded { slot: u8, generation: u64 },
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Tls)
    }
}

fn explain(error: &rustls::Error) -> String {
    match error {
        rustls::Error::NoApplicationProtocol
        | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol) => {
            "it runs a release that shares no wire version with this one. The changelog has the upgrade steps"
                .into()
        }
        other => format!("TLS: {other}"),
    }
}

impl LinkError {
    /// Whether someone must act for this to go away, as opposed to waiting.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Tls(_) | Self::Config(_) | Self::Full | Self::Revoked(_))
    }

    /// The certificate is sound, and names another than the replica that was dialled.
    pub(crate) fn is_other_name(&self) -> bool {
        use rustls::CertificateError::{NotValidForName, NotValidForNameContext};
        matches!(
            self,
            Self::Tls(rustls::Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }))
        )
    }
}

/// Dropping it closes its [`Link`].
pub struct Connection {
    peer: Identity,
    purpose: Purpose,
    certificate: CertificateDer<'static>,
    credentials: Credentials,
    socket: OwnedReadHalf,
    link: Link,
    turns: Option<Arc<Turns>>,
}

impl Connection {
    pub(crate) fn new(
        socket: TcpStream,
        tls: rustls::Connection,
        credentials: Credentials,
        purpose: Purpose,
    ) -> Result<Self, LinkError> {
        if tls.alpn_protocol().is_none() {
            return Err(rustls::Error::NoApplicationProtocol.into());
        }
        let (peer, certificate) = credentials.peer_of(&tls)?;
        #[cfg(target_os = "linux")]
        if let Err(error) = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES) {
            tracing::debug!(%error, "small messages may wait behind more bulk data than usual");
        }
        let (socket, writer) = socket.into_split();
        Ok(Self {
            peer,
            purpose,
            certificate,
            credentials,
            socket,
            link: Link::new(writer, tls, purpose),
            turns: None,
        })
    }

    pub fn peer(&self) -> Member {
        self.peer.member
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    pub fn link(&self) -> Link {
        self.link.clone()
    }

    /// Returns when this node may begin, and has it take turns with the others from then on.
    pub async fn take_turns(&mut self, rota: &Arc<Rota>) {
        let wait = rota.wait_at_door(self.peer(), Instant::now());
        if !wait.is_zero() {
            sleep(wait).await;
        }
        self.turns = Some(rota.join(self.peer()));
    }

    /// Reads until the connection ends. After each read, `on_frames` must take every whole frame.
    pub async fn run(self, on_frames: impl FnMut(&mut Deframer)) -> LinkError {
        self.run_paced(None, on_frames).await
    }

    /// The same, taking turns with the other connections of `pace`.
    pub async fn run_paced(mut self, pace: Option<&Pace>, on_frames: impl FnMut(&mut Deframer)) -> LinkError {
        let limit = if let Member::Replica(_) = self.peer() { MAX_FRAME_BYTES } else { MAX_REQUEST_BYTES };
        let heard = Mutex::new(Instant::now());
        // A task that another thread has woken waits behind all such tasks, and this one's socket would wait with it.
        let distrust = aside(distrust(self.credentials.clone(), self.certificate.clone(), self.peer.expires));
        tokio::select! {
            biased;
            Err(error) = read(&mut self.socket, &self.link, limit, &heard, pace, self.turns.as_deref(), on_frames) => error,
            error = self.link.write_what_senders_leave() => error.into(),
            () = silence(&heard) => LinkError::Silent,
            Err(error) = distrust => error,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.link.close();
    }
}

async fn read(
    socket: &mut OwnedReadHalf,
    link: &Link,
    limit: usize,
    heard: &Mutex<Instant>,
    pace: Option<&Pace>,
    turns: Option<&Turns>,
    mut on_frames: impl FnMut(&mut Deframer),
) -> Result<std::convert::Infallible, LinkError> {
    let (mut cipher, mut frames) = (Vec::with_capacity(READ_BYTES), Deframer::new(limit));
    let (mut shrink_at, mut bytes) = (Instant::now() + SHRINK_EVERY, 0);
    loop {
        // The first pass takes what arrived along with the handshake.
        let mut take = || {
            let decrypted = decrypt(&mut link.tls().lock(), &cipher, &mut frames);
            decrypted.map(|()| on_frames(&mut frames))
        };
        match pace {
            Some(pace) => pace.in_turn(take).await?,
            None => take()?,
        }
        match turns {
            _ if !frames.has_backlog => {}
            Some(turns) => turns.give_way().await,
            None => tokio::task::yield_now().await,
        }
        bytes += cipher.len();
        if *heard.lock() >= shrink_at {
            if bytes < READ_BYTES {
                frames.shrink();
                link.shrink();
            }
            (shrink_at, bytes) = (Instant::now() + SHRINK_EVERY, 0);
        }
        cipher.clear();
        let most = if turns.is_some_and(Turns::has_company) { READ_BYTES_IN_COMPANY } else { READ_BYTES };
        if (&mut *socket).take(most as u64).read_buf(&mut cipher).await? == 0 {
            return Err(LinkError::Closed);
        }
        frames.has_backlog = cipher.len() == most;
        *heard.lock() = Instant::now();
    }
}

fn decrypt(tls: &mut rustls::Connection, mut cipher: &[u8], frames: &mut Deframer) -> Result<(), LinkError> {
    loop {
        let state = tls.process_new_packets()?;
        let (mut reader, mut unread) = (tls.reader(), state.plaintext_bytes_to_read());
        while unread > 0 {
            let plain = reader.fill_buf()?;
            let length = plain.len();
            frames.extend(plain);
            reader.consume(length);
            unread -= length;
        }
        if cipher.is_empty() {
            return Ok(());
        }
        if tls.read_tls(&mut cipher)? == 0 {
            return Err(LinkError::Closed);
        }
    }
}

async fn silence(heard: &Mutex<Instant>) {
    'listening: loop {
        let last = *heard.lock();
        sleep_until(last + SILENCE_LIMIT - SILENCE_STEP * SILENCE_STEPS).await;
        for step in 0.. {
            match *heard.lock() == last {
                false => continue 'listening,
                true if step == SILENCE_STEPS => return,
                true => {}
            }
            sleep(SILENCE_STEP).await;
        }
    }
}

async fn distrust(
    credentials: Credentials,
    certificate: CertificateDer<'static>,
    expires: SystemTime,
) -> Result<std::convert::Infallible, LinkError> {
    let mut verified: Option<(Vec<u8>, Instant)> = None;
    loop {
        sleep(REVERIFY_EVERY).await;
        let Some(trusted) = credentials.trusted_authorities().await else { continue };
        let is_current = |(then, at): &(Vec<u8>, Instant)| *then == trusted && at.elapsed() < VERDICT_LASTS;
        if verified.as_ref().is_some_and(is_current) && SystemTime::now() < expires {
            continue;
        }
        verified = Some((trusted, Instant::now()));
        if let Some(refusal) = credentials.objection_to(certificate.clone()).await {
            return Err(refusal.into());
        }
    }
}
