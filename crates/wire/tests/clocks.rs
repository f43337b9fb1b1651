//! Clocks that are years wrong. The certificates are moved in time, which a member cannot tell from its clock moving.

use std::{fs, path::Path};

use quorumwatch_wire::*;
use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use time::{Duration, OffsetDateTime};
use tokio::net::TcpListener;

/// Gives a member the certificate that release 0.2.0 would issue so many years from now.
fn reissue(dir: &Path, member: &str, years: i64) {
    let (authority, bundle) = (dir.join("authority/current.pem"), dir.join(member));
    let key = KeyPair::try_from(&PrivateKeyDer::from_pem_file(&authority).unwrap()).unwrap();
    let issuer = Issuer::from_ca_cert_der(&CertificateDer::from_pem_file(&authority).unwrap(), key).unwrap();
    let mut params = CertificateParams::new([Identity::load(&bundle).unwrap().dns_name()]).unwrap();
    let issued = OffsetDateTime::now_utc() + Duration::days(365 * years);
    (params.not_before, params.not_after) = (issued - Duration::days(1), issued + Duration::days(5 * 365));
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    let key = KeyPair::generate().unwrap();
    let pem = params.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem();
    fs::write(bundle.join(IDENTITY_FILE), pem).unwrap();
}

fn nodes_certificate(dir: &Path) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(dir.join("node").join(IDENTITY_FILE)).unwrap()
}

fn issued(replica_years: i64, node_years: i64) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    provision(&include_str!("cluster.toml").parse().unwrap(), dir.path()).unwrap();
    reissue(dir.path(), "replica0", replica_years);
    reissue(dir.path(), "node", node_years);
    dir
}

async fn connects(replica_years: i64, node_years: i64) -> bool {
    let dir = issued(replica_years, node_years);
    let [replica, node] =
        ["replica0", "node"].map(|member| Credentials::load(&dir.path().join(member)).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().into();
    tokio::spawn(accept(
        listener,
        replica.clone(),
        Settings::default(),
        Default::default(),
        tokio::runtime::Handle::current(),
        async |_: Connection| {},
    ));
    let is_admitted = Dialer::new(node, 0, address).dial().await.is_ok();
    assert_eq!(replica.objection_to(nodes_certificate(dir.path())).await.is_none(), is_admitted);
    is_admitted
}

#[tokio::test]
async fn a_clock_that_is_years_behind_or_ahead_cuts_nobody_off() {
    assert!(connects(10, 10).await);
    assert!(connects(-10, -10).await);
}

#[tokio::test]
async fn an_expired_certificate_is_refused_by_a_member_with_a_newer_one_whatever_its_clock() {
    assert!(!connects(0, -6).await);
    assert!(!connects(10, -6).await);
}

#[tokio::test]
async fn a_certificate_that_lapsed_years_before_our_own_is_refused() {
    assert!(!connects(-6, -9).await);
    assert!(connects(-6, -6).await && connects(-9, -9).await);
}
