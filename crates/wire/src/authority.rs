//! The cluster's certificate authority: issuing, renewal and rotation.
//!
//! Its keys stay in the `authority` folder beside the bundles, and go to no host.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SanType,
};
use tempfile::TempDir;
use time::{Duration, OffsetDateTime};

use crate::{
    ClusterId, IDENTITY_FILE, Member, PemFile, TRUSTED_FILE,
    files::{ConfigError, InFile, create_private_folder, write_private},
    identity::{SERIES, read_subject},
    members,
    revocations::{LeastSeries, Revocations},
};

/// Members whose certificates are newer refuse an expired one, so expiry is a backstop and not a routine.
pub(crate) const MEMBER_LIFETIME: Duration = Duration::days(5 * 365);
const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);

/// The three steps of a rotation. After each, copy every member's two `.pem` files to its host.
/// Members one step apart still accept each other, so no step interrupts the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Everyone trusts a new authority as well as the old.
    Introduced,
    /// Everyone has a certificate from the new authority.
    Reissued,
    /// Nobody trusts the old authority, and its key is deleted.
    Retired,
}

/// Gives every member under `dir` a new key and certificate. The old ones stay valid.
pub fn renew_certificates(dir: &Path) -> Result<(), ConfigError> {
    Authority::under(dir).issue_all()
}

/// Gives the member a certificate of a new series, and returns that. Whoever is shown it refuses all the earlier ones.
pub fn revoke_certificates(dir: &Path, member: Member) -> Result<u64, ConfigError> {
    require(dir)?;
    let authority = Authority::under(dir);
    let revocations = authority.revocations()?;
    // By the clock, since this folder may be a backup that knows nothing of the last revocation.
    let now = (OffsetDateTime::now_utc().unix_timestamp_nanos() / 1000).try_into().unwrap_or(0);
    let series = revocations.least_series(member).checked_add(1).ok_or_else(|| {
        let cause = format!(
            "a copy of this folder has used up the revocations of {member}. Only `certificates rotate` can shut its \
             certificates out"
        );
        ConfigError::new(&dir.join("authority"), cause)
    })?;
    let series = series.max(now);
    revocations.learn([(member, series)]);
    revocations.save()?;
    authority.issue([member]).map(|()| series)
}

/// Adds what a replica has stored to the folder's own list, so that no certificate is issued that it would refuse.
pub fn note_revocations(dir: &Path, stored: &LeastSeries) -> Result<(), ConfigError> {
    let revocations = Authority::under(dir).revocations()?;
    revocations.learn(stored.clone());
    revocations.save().map(drop)
}

/// A bundle to ask the replicas with, which is deleted when dropped. Any member of the folder may have been revoked
/// from another copy, so it is a reader's whom nobody can name beforehand.
pub fn passing_reader(dir: &Path) -> Result<TempDir, ConfigError> {
    require(dir)?;
    let folder = dir.join("authority");
    let bundle = TempDir::new_in(&folder).in_file(&folder)?;
    let name = format!("r{:016x}", rand::random::<u64>()).parse().in_file(&folder)?;
    Authority::under(dir).issue_into([(Member::Reader(name), bundle.path().to_owned())])?;
    Ok(bundle)
}

/// Takes the next step in replacing the authority under `dir`, and has `report` tell the operator which it was.
/// Until that has succeeded, the next call takes the same step again, since its files have not been handed out.
pub fn rotate_authority<E: From<ConfigError>>(
    dir: &Path,
    report: impl FnOnce(RotationStep) -> Result<(), E>,
) -> Result<(), E> {
    let authority = Authority::under(dir);
    let cluster = Signing::load(&authority.current)?.cluster;
    let step = authority.next_step();
    let mark = authority.mark_of(step);
    write_private(&mark, "")?;
    authority.take(step, cluster)?;
    authority.issue_all()?;
    report(step)?;
    Ok(fs::remove_file(&mark).in_file(&mark)?)
}

pub(crate) fn require(dir: &Path) -> Result<(), ConfigError> {
    Signing::load(&Authority::under(dir).current).map(drop)
}

pub(crate) fn issue(dir: &Path, member: Member) -> Result<(), ConfigError> {
    Authority::under(dir).issue([member])
}

pub(crate) fn create(dir: &Path, cluster: ClusterId) -> Result<(), ConfigError> {
    let authority = Authority::under(dir);
    create_private_folder(&dir.join("authority"))?;
    write_new_authority(&authority.current, cluster)?;
    authority.issue_all()
}

/// Each file holds one authority's certificate and key. Which of them exist tells how far a rotation is.
struct Authority<'a> {
    dir: &'a Path,
    previous: PathBuf,
    current: PathBuf,
    next: PathBuf,
}

impl<'a> Authority<'a> {
    fn under(dir: &'a Path) -> Self {
        let file = |name| dir.join("authority").join(name);
        Self { dir, previous: file("previous.pem"), current: file("current.pem"), next: file("next.pem") }
    }

    /// Exists while that step is unfinished.
    fn mark_of(&self, step: RotationStep) -> PathBuf {
        self.current.with_file_name(format!("unfinished-step-{}", step as u8 + 1))
    }

    fn next_step(&self) -> RotationStep {
        use RotationStep::*;
        let unfinished =
            [Introduced, Reissued, Retired].into_iter().find(|step| self.mark_of(*step).exists());
        unfinished.unwrap_or(match (self.next.exists(), self.previous.exists()) {
            (true, _) => Reissued,
            (false, true) => Retired,
            (false, false) => Introduced,
        })
    }

    /// Leaves out what an interrupted run has done.
    fn take(&self, step: RotationStep, cluster: ClusterId) -> Result<(), ConfigError> {
        let Self { previous, current, next, .. } = self;
        match step {
            RotationStep::Introduced if !next.exists() => write_new_authority(next, cluster),
            RotationStep::Reissued if next.exists() => {
                write_private(previous, &fs::read_to_string(current).in_file(current)?)?;
                fs::rename(next, current).in_file(next)
            }
            RotationStep::Retired if previous.exists() => fs::remove_file(previous).in_file(previous),
            _ => Ok(()),
        }
    }

    fn issue_all(&self) -> Result<(), ConfigError> {
        self.issue(members(self.dir)?)
    }

    fn revocations(&self) -> Result<Revocations, ConfigError> {
        let revocations = Revocations::kept_in(&self.dir.join("authority"));
        revocations.load().map(|()| revocations)
    }

    fn issue(&self, members: impl IntoIterator<Item = Member>) -> Result<(), ConfigError> {
        self.issue_into(members.into_iter().map(|member| (member, self.dir.join(member.to_string()))))
    }

    fn issue_into(&self, bundles: impl IntoIterator<Item = (Member, PathBuf)>) -> Result<(), ConfigError> {
        let (signing, revocations) = (Signing::load(&self.current)?, self.revocations()?);
        let mut trusted = String::new();
        for path in [&self.previous, &self.current, &self.next].into_iter().filter(|path| path.exists()) {
            let certificate = PemFile::read(path)?.certificate()?;
            trusted += &pem::encode(&pem::Pem::new("CERTIFICATE", certificate.to_vec()));
        }
        for (member, bundle) in bundles {
            create_private_folder(&bundle)?;
            write_private(&bundle.join(TRUSTED_FILE), &trusted)?;
            let identity = signing.issue(member, revocations.least_series(member)).in_file(&self.current)?;
            write_private(&bundle.join(IDENTITY_FILE), &identity)?;
        }
        Ok(())
    }
}

struct Signing {
    cluster: ClusterId,
    issuer: Issuer<'static, KeyPair>,
}

impl Signing {
    fn load(path: &Path) -> Result<Self, ConfigError> {
        crate::bundle::require_private(path)?;
        let pem = PemFile::read(path)?;
        let (certificate, key) = (pem.certificate()?, KeyPair::try_from(&pem.key()?).in_file(path)?);
        let cluster = read_subject(&certificate).in_file(path)?.cluster;
        Ok(Self { cluster, issuer: Issuer::from_ca_cert_der(&certificate, key).in_file(path)? })
    }

    fn issue(&self, member: Member, series: u64) -> Result<String, rcgen::Error> {
        let label = member.label();
        let mut params = parameters(self.cluster.dns_name(&label), label.clone(), MEMBER_LIFETIME)?;
        // For gRPC clients, which must name the gateway before they have seen its certificate.
        params.subject_alt_names.push(SanType::DnsName(format!("{label}.quorumwatch").try_into()?));
        params.subject_alt_names.push(SanType::DnsName(format!("{SERIES}{series}.quorumwatch").try_into()?));
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(params.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem())
    }
}

/// P-256 is as strong as a channel's keys. With P-384, a thousand nodes that dial together outlast the handshake's limit.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn write_new_authority(path: &Path, cluster: ClusterId) -> Result<(), ConfigError> {
    let generate = || -> Result<String, rcgen::Error> {
        // Two authorities are trusted during a rotation, and verifiers tell them apart by name.
        let name = format!("quorumwatch authority {:08x}", rand::random::<u32>());
        let mut params = parameters(cluster.dns_name("authority"), name, AUTHORITY_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key()?;
        Ok(params.self_signed(&key)?.pem() + &key.serialize_pem())
    };
    write_private(path, &generate().in_file(path)?)
}

fn parameters(dns_name: String, name: String, lifetime: Duration) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new([dns_name])?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    // A machine whose clock has been reset, such as a gRPC client's, must still accept it.
    (params.not_before, params.not_after) =
        (OffsetDateTime::UNIX_EPOCH, OffsetDateTime::now_utc() + lifetime);
    Ok(params)
}
