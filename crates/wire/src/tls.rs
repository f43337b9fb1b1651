//! Mutual TLS 1.3 from a bundle's files.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, Weak},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, UnixTime},
    server::{Acceptor, WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    time_provider::TimeProvider,
    version::TLS13,
};
use tokio::{net::TcpStream, sync::watch};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use crate::{
    ClusterId, IDENTITY_FILE, Identity, LinkError, Member, Newcomer, PemFile, TRUSTED_FILE,
    files::{ConfigError, InFile},
};

/// Peers that differ in it fail the handshake and never misread each other.
pub const WIRE_VERSION: u8 = 5;
pub const ALPN: &[u8] = b"quorumwatch/5";
const _: () = assert!(ALPN[ALPN.len() - 1] == b'0' + WIRE_VERSION);

/// The certificates of one renewal end within this of each other.
const ISSUED_TOGETHER: Duration = Duration::from_secs(24 * 60 * 60);

/// By bundle, what this process last took up for a handshake, whichever part of it made that one.
static IN_USE: LazyLock<watch::Sender<BTreeMap<PathBuf, InUse>>> = LazyLock::new(Default::default);

#[derive(Default)]
struct InUse {
    series: u64,
    /// A gateway's callers, each with its certificate's series.
    callers: Vec<Weak<u64>>,
}

impl InUse {
    fn serves_the_revoked(&self) -> bool {
        self.callers.iter().filter_map(Weak::upgrade).any(|series| *series < self.series)
    }
}

/// A gateway holds it until a caller's last call has ended. Meanwhile the process dials no replica with a certificate
/// that revokes the caller's, so none of those calls can go out under it.
pub struct CallerPass(#[expect(dead_code, reason = "only its drop counts")] Arc<u64>);

/// A member's key and trusted authorities. Each handshake reads the files afresh, so renewed certificates
/// need no restart.
#[derive(Clone, Debug)]
pub struct Credentials {
    bundle: PathBuf,
    cluster: ClusterId,
    member: Member,
}

impl Credentials {
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        let Identity { cluster, member, .. } = Identity::load(bundle)?;
        client_config(bundle, (cluster, member))?;
        Ok(Self { bundle: bundle.to_owned(), cluster, member })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn member(&self) -> Member {
        self.member
    }

    pub(crate) fn bundle(&self) -> &Path {
        &self.bundle
    }

    pub async fn client_config(&self) -> Result<ClientConfig, ConfigError> {
        let own = (self.cluster, self.member);
        let config = self.read(move |bundle| client_config(bundle, own)).await?;
        if IN_USE.borrow().get(&self.bundle).is_some_and(InUse::serves_the_revoked) {
            let cause = "it is new, and is used once the calls from before the revocation have ended";
            return Err(ConfigError::new(&self.bundle.join(IDENTITY_FILE), cause));
        }
        Ok(config)
    }

    /// Admits only holders of a certificate from a trusted authority.
    pub async fn server_config(&self) -> Result<ServerConfig, ConfigError> {
        let own = (self.cluster, self.member);
        self.read(move |bundle| server_config(bundle, own)).await
    }

    /// Answers a caller's handshake. Until its first message is whole, it costs no file read and no signature.
    pub async fn accept_tls(
        &self,
        socket: TcpStream,
        alpn: &[u8],
        newcomer: &Newcomer,
    ) -> Result<TlsStream<TcpStream>, LinkError> {
        socket.set_nodelay(true)?;
        let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        newcomer.has_spoken();
        let mut config = self.server_config().await?;
        config.alpn_protocols = vec![alpn.to_vec()];
        Ok(hello.into_stream(Arc::new(config)).await?)
    }

    /// Who is at the other end of a finished handshake, and the certificate that says so.
    pub fn peer_of(&self, tls: &CommonState) -> Result<(Identity, CertificateDer<'static>), rustls::Error> {
        let certificate = tls.peer_certificates().and_then(<[_]>::first).cloned();
        let certificate = certificate.ok_or(rustls::Error::NoCertificatesPresented)?;
        let peer = Identity::of(&certificate).ok().filter(|peer| peer.cluster == self.cluster);
        let peer =
            peer.ok_or_else(|| rustls::Error::General("the peer is not of this cluster".to_owned()))?;
        Ok((peer, certificate))
    }

    /// The file as it is now, if it can be read.
    pub(crate) async fn trusted_authorities(&self) -> Option<Vec<u8>> {
        self.read(|bundle| std::fs::read(bundle.join(TRUSTED_FILE)).in_file(bundle)).await.ok()
    }

    /// Why a certificate that once passed would be refused now. A file that cannot be read is no reason.
    pub async fn objection_to(&self, certificate: CertificateDer<'static>) -> Option<rustls::Error> {
        let verify = move |bundle: &Path| {
            // A gateway's callers hold its own node's certificate, and it has no other word of revocations.
            let own = Identity::load(bundle)?;
            if Identity::of(&certificate).is_ok_and(|its| its.member == own.member && its.series < own.series)
            {
                return Ok(Err(rustls::CertificateError::Revoked.into()));
            }
            Ok(verifier(bundle)?.verify_client_cert(&certificate, &[], Clock::of(bundle)?.0))
        };
        self.read(verify).await.ok()?.err()
    }

    /// Refuses a caller whose certificate this process has already revoked by a handshake.
    pub fn pass_for(&self, caller: &Identity) -> Result<CallerPass, LinkError> {
        let (pass, mut is_current) = (Arc::new(caller.series), false);
        IN_USE.send_if_modified(|all| {
            let in_use = all.entry(self.bundle.clone()).or_default();
            is_current = caller.series >= in_use.series;
            in_use.callers.retain(|caller| caller.strong_count() > 0);
            in_use.callers.push(Arc::downgrade(&pass));
            false
        });
        is_current.then_some(CallerPass(pass)).ok_or(LinkError::Revoked(caller.member))
    }

    /// Returns once this process begins a handshake with a certificate that revokes those of `series`.
    pub async fn has_left(&self, series: u64) {
        _ = IN_USE
            .subscribe()
            .wait_for(|all| all.get(&self.bundle).is_some_and(|it| it.series > series))
            .await;
    }

    /// Keeps a slow disk from holding up the thread that serves the other connections.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Path) -> Result<T, ConfigError> + Send + 'static,
    ) -> Result<T, ConfigError> {
        let bundle = self.bundle.clone();
        tokio::task::spawn_blocking(move || read(&bundle)).await.in_file(&self.bundle)?
    }
}

/// The time at which one handshake judges the peer's certificate.
#[derive(Debug)]
struct Clock(UnixTime);

impl Clock {
    /// A clock by which our own certificate is not valid would refuse every peer's too, and leave the funds
    /// unguarded. Peers are then judged as of the nearest day on which ours is valid, so a certificate that had
    /// lapsed by then stays refused.
    fn of(bundle: &Path) -> Result<Self, ConfigError> {
        let (own, now) = (Identity::load(bundle)?, SystemTime::now());
        let time = if now < own.expires { now.max(own.issued()) } else { own.expires - ISSUED_TOGETHER };
        Ok(Self(UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default())))
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.0)
    }
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn client_config(bundle: &Path, own: (ClusterId, Member)) -> Result<ClientConfig, ConfigError> {
    let mut config = ClientConfig::builder_with_details(provider(), Arc::new(Clock::of(bundle)?))
        .with_protocol_versions(&[&TLS13])
        .in_file(bundle)?
        .with_root_certificates(roots(bundle)?)
        .with_client_cert_resolver(own_key(bundle, own)?);
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn server_config(bundle: &Path, own: (ClusterId, Member)) -> Result<ServerConfig, ConfigError> {
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(Clock::of(bundle)?))
        .with_protocol_versions(&[&TLS13])
        .in_file(bundle)?
        .with_client_cert_verifier(verifier(bundle)?)
        .with_cert_resolver(own_key(bundle, own)?);
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn verifier(bundle: &Path) -> Result<Arc<dyn ClientCertVerifier>, ConfigError> {
    WebPkiClientVerifier::builder_with_provider(roots(bundle)?, provider()).build().in_file(bundle)
}

fn roots(bundle: &Path) -> Result<Arc<RootCertStore>, ConfigError> {
    let (path, mut roots) = (bundle.join(TRUSTED_FILE), RootCertStore::empty());
    for certificate in PemFile::read(&path)?.certificates()? {
        roots.add(certificate).in_file(&path)?;
    }
    Ok(Arc::new(roots))
}

/// Another member's files may have been copied here by mistake. A process must never speak in that name.
fn own_key(
    bundle: &Path,
    (cluster, member): (ClusterId, Member),
) -> Result<Arc<SingleCertAndKey>, ConfigError> {
    let path = bundle.join(IDENTITY_FILE);
    let pem = PemFile::read(&path)?;
    let certificate = pem.certificate()?;
    let Identity { cluster: its, member: named, series, .. } = Identity::of(&certificate).in_file(&path)?;
    // Its series would pass for a revocation here.
    if its != cluster {
        return Err(ConfigError::new(&path, "is of another cluster; copy the right file here"));
    }
    if named != member {
        return Err(ConfigError::new(
            &path,
            format!("is {named}'s, and this is {member}; copy the right file here"),
        ));
    }
    let key = pem.key()?;
    take_up(bundle, series);
    Ok(Arc::new(CertifiedKey::from_der(vec![certificate], key, &provider()).in_file(&path)?.into()))
}

/// The series only rises, or a file that was issued from an old backup would let revoked callers back in.
fn take_up(bundle: &Path, series: u64) {
    IN_USE.send_if_modified(|all| {
        let in_use = all.entry(bundle.to_owned()).or_default();
        let has_risen = series > in_use.series;
        in_use.series = series.max(in_use.series);
        has_risen
    });
}
