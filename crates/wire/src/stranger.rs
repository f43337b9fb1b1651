//! Asking a listener which cluster it is of, with no authority in common.

use std::sync::{Arc, OnceLock};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    version::TLS13,
};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{ClusterId, Identity, tls::provider};

const REFUSED: Error = Error::InvalidCertificate(CertificateError::UnknownIssuer);

/// The one that its certificate names. Nothing is verified, so the handshake is broken off there.
pub async fn claimed_cluster(socket: TcpStream) -> Option<ClusterId> {
    let reader = Arc::new(NameReader::default());
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]).ok()?;
    let config = builder.dangerous().with_custom_certificate_verifier(reader.clone()).with_no_client_auth();
    let name = ServerName::from(socket.peer_addr().ok()?.ip());
    drop(TlsConnector::from(Arc::new(config)).connect(name, socket).await);
    *reader.0.get()?
}

#[derive(Debug, Default)]
struct NameReader(OnceLock<Option<ClusterId>>);

impl ServerCertVerifier for NameReader {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.get_or_init(|| Identity::of(certificate).ok().map(|identity| identity.cluster));
        Err(REFUSED)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(REFUSED)
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(REFUSED)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        provider().signature_verification_algorithms.supported_schemes()
    }
}
