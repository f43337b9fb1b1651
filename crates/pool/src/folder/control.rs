//! etcd's authority, certificates and settings. They open nothing in any cell.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose as Use, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde_json::json;
use time::OffsetDateTime;
use wire::{IDENTITY_FILE, TRUSTED_FILE, read_text};

use super::put;
use crate::{Control, Layout, Name, etcd::SERVER_NAME, layout::to_bind};

const KEY_FILE: &str = "etcd-key.pem";
const CERTIFICATE_FILE: &str = "etcd.pem";
const YEAR: Duration = Duration::from_secs(365 * 86_400);

pub(super) fn create_authority(authority: &Path) -> Result<()> {
    let mut params = parameters(Vec::new(), "quorumwatch pool authority", 20 * YEAR)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate()?;
    put(&authority.join(KEY_FILE), &key.serialize_pem())?;
    put(&authority.join(CERTIFICATE_FILE), &params.self_signed(&key)?.pem()).map(drop)
}

/// Gives the bundle a certificate for five years, unless it has one from this authority that is under a year old.
/// Only a control's can serve.
pub(super) fn certify(
    authority: &Path,
    bundle: &Path,
    name: &Name,
    serves: Option<&Control>,
) -> Result<bool> {
    let trusted = read_text(&authority.join(CERTIFICATE_FILE))?;
    if time_left(&bundle.join(IDENTITY_FILE)).is_some_and(|left| left > 4 * YEAR)
        && read_text(&bundle.join(TRUSTED_FILE)).is_ok_and(|old| old == trusted)
    {
        return Ok(false);
    }
    let signer = KeyPair::from_pem(&wire::read_secret(&authority.join(KEY_FILE))?).context(KEY_FILE)?;
    let issuer = Issuer::from_ca_cert_pem(&trusted, signer).context(CERTIFICATE_FILE)?;
    let names =
        serves.into_iter().flat_map(|control| [SERVER_NAME, control.address.trim_matches(['[', ']'])]);
    let mut params = parameters(names.map(str::to_owned).collect(), &name.to_string(), 5 * YEAR)?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        [Use::ClientAuth].into_iter().chain(serves.map(|_| Use::ServerAuth)).collect();
    let key = KeyPair::generate()?;
    put(&bundle.join(IDENTITY_FILE), &(params.signed_by(&key, &issuer)?.pem() + &key.serialize_pem()))?;
    // Last, since it shows whose the certificate is.
    put(&bundle.join(TRUSTED_FILE), &trusted).map(|_| true)
}

fn time_left(identity: &Path) -> Option<time::Duration> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(read_text(identity).ok()?.as_bytes()).ok()?;
    pem.parse_x509().ok()?.validity().time_to_expiration()
}

fn parameters(names: Vec<String>, name: &str, lifetime: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_after = OffsetDateTime::now_utc() + lifetime;
    Ok(params)
}

/// For `etcd --config-file`, run in the control's bundle.
pub(super) fn etcd_settings(layout: &Layout, name: &Name, control: &Control) -> String {
    let url = |control: &Control, port| format!("https://{}:{port}", control.address);
    let bound = |port: u16| format!("https://{}", std::net::SocketAddr::new(to_bind(&control.address), port));
    let members =
        layout.named_controls().map(|(name, member)| format!("{name}={}", url(member, member.peer_port)));
    let tls = json!({
        "cert-file": IDENTITY_FILE,
        "key-file": IDENTITY_FILE,
        "trusted-ca-file": TRUSTED_FILE,
        "client-cert-auth": true,
    });
    let settings = json!({
        "name": name,
        "data-dir": control.data,
        "listen-client-urls": bound(control.port.get()),
        "advertise-client-urls": url(control, control.port),
        "listen-peer-urls": bound(control.peer_port.get()),
        "initial-advertise-peer-urls": url(control, control.peer_port),
        "initial-cluster": Vec::from_iter(members).join(","),
        "client-transport-security": tls,
        "peer-transport-security": tls,
        // Every report is a new revision.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        "pre-vote": true,
        "logger": "zap",
        "log-level": "warn",
    });
    format!("{settings:#}\n")
}
