//! etcd's authority, certificates and settings. They open nothing in any cell.

use std::{fs, path::Path, time::Duration};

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
/// Has the authority, and in a bundle the certificate, of etcd's members among themselves. They check no rights.
pub(super) const MEMBERS: &str = "members";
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
pub(super) fn certify(authority: &Path, bundle: &Path, user: &str, serves: Option<&Control>) -> Result<bool> {
    let written = fs::metadata(bundle.join(IDENTITY_FILE)).and_then(|found| found.modified());
    let trusted = read_text(&authority.join(CERTIFICATE_FILE))?;
    if written.is_ok_and(|at| at.elapsed().is_ok_and(|age| age < YEAR))
        && read_text(&bundle.join(TRUSTED_FILE)).is_ok_and(|old| old == trusted)
    {
        return Ok(false);
    }
    let signer = KeyPair::from_pem(&read_text(&authority.join(KEY_FILE))?).context(KEY_FILE)?;
    let issuer = Issuer::from_ca_cert_pem(&trusted, signer).context(CERTIFICATE_FILE)?;
    let names =
        serves.into_iter().flat_map(|control| [SERVER_NAME, control.address.trim_matches(['[', ']'])]);
    let mut params = parameters(names.map(str::to_owned).collect(), user, 5 * YEAR)?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        [Use::ClientAuth].into_iter().chain(serves.map(|_| Use::ServerAuth)).collect();
    let key = KeyPair::generate()?;
    put(&bundle.join(IDENTITY_FILE), &(params.signed_by(&key, &issuer)?.pem() + &key.serialize_pem()))?;
    // Last, since it shows whose the certificate is.
    put(&bundle.join(TRUSTED_FILE), &trusted).map(|_| true)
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
    let tls = |folder: &Path| {
        json!({
            "cert-file": folder.join(IDENTITY_FILE),
            "key-file": folder.join(IDENTITY_FILE),
            "trusted-ca-file": folder.join(TRUSTED_FILE),
            "client-cert-auth": true,
        })
    };
    let settings = json!({
        "name": name,
        "data-dir": control.data,
        "listen-client-urls": bound(control.port.get()),
        "advertise-client-urls": url(control, control.port),
        "listen-peer-urls": bound(control.peer_port.get()),
        "initial-advertise-peer-urls": url(control, control.peer_port),
        "initial-cluster": Vec::from_iter(members).join(","),
        "client-transport-security": tls(Path::new("")),
        "peer-transport-security": tls(Path::new(MEMBERS)),
        // It would act for any caller with the control's own certificate.
        "enable-grpc-gateway": false,
        // Every report is a new revision.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        "pre-vote": true,
        "logger": "zap",
        "log-level": "warn",
    });
    format!("{settings:#}\n")
}
