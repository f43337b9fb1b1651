//! Who a certificate says its holder is.

use std::{
    fmt,
    path::Path,
    time::{Duration, SystemTime},
};

use channel::NodeId;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::extensions::GeneralName;

use crate::{
    NodeName, REPLICAS,
    authority::MEMBER_LIFETIME,
    files::{ConfigError, InFile},
};

/// A member's certificate and private key. They share a file so that renewal replaces both at once.
pub const IDENTITY_FILE: &str = "identity.pem";
/// The certificate authorities that a member trusts: one, or two during a rotation.
pub const TRUSTED_FILE: &str = "trusted.pem";

/// A one-way hash of the seed, so that a seed, a certificate and a data folder can be matched to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClusterId(pub [u8; 16]);

impl ClusterId {
    pub(crate) fn of_seed(seed: &[u8; 32]) -> Self {
        let hash = blake3::derive_key("quorumwatch cluster id v1", seed);
        Self(std::array::from_fn(|i| hash[i]))
    }

    /// The DNS name that stands for `label` in this cluster's certificates. Nothing ever resolves it.
    pub(crate) fn dns_name(self, label: impl fmt::Display) -> String {
        format!("{label}.{self}.quorumwatch")
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// A role, with the number of a replica. Its text form names its bundle's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Member {
    Replica(u8),
    /// The routing node that `init` makes. A node alone may update its channels.
    Node,
    AddedNode(NodeName),
    /// May look at the cluster and close channels.
    Operator,
}

/// Keeps a node's name apart from every role, also those of a later release.
const ADDED_NODE: &str = "node-";

impl Member {
    pub fn node(self) -> Option<NodeId> {
        match self {
            Self::Node => Some(NodeId::FIRST),
            Self::AddedNode(name) => Some(name.id()),
            Self::Replica(_) | Self::Operator => None,
        }
    }

    /// What stands for the member in its certificate.
    pub fn label(self) -> String {
        if let Self::AddedNode(name) = self { format!("{ADDED_NODE}{name}") } else { self.to_string() }
    }

    fn from_label(label: &str) -> Option<Self> {
        match label.strip_prefix(ADDED_NODE) {
            Some(name) => name.parse().ok().map(Self::AddedNode),
            None => Self::all().find(|member| member.to_string() == label),
        }
    }

    /// Those that `init` makes.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..REPLICAS as u8).map(Self::Replica).chain([Self::Node, Self::Operator])
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(index) => write!(f, "replica{index}"),
            Self::Node => f.write_str("node"),
            Self::AddedNode(name) => name.fmt(f),
            Self::Operator => f.write_str("operator"),
        }
    }
}

/// What a member's certificate states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub member: Member,
    pub expires: SystemTime,
}

impl Identity {
    /// Reads the certificate that is in a bundle now.
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        let path = bundle.join(IDENTITY_FILE);
        Self::of(&CertificateDer::from_pem_file(&path).in_file(&path)?).in_file(&path)
    }

    /// Not the start of its validity, which is set far back.
    pub fn issued(&self) -> SystemTime {
        self.expires - MEMBER_LIFETIME
    }

    /// The DNS name in the certificate, which a TLS client must ask for.
    pub fn dns_name(&self) -> String {
        self.cluster.dns_name(self.member.label())
    }

    /// Reads a certificate without verifying it.
    pub fn of(certificate: &[u8]) -> Result<Self, &'static str> {
        let (label, cluster, expires) = read_subject(certificate)?;
        let member = Member::from_label(&label);
        Ok(Self { cluster, member: member.ok_or("the certificate names no known role")?, expires })
    }
}

/// The inverse of [`ClusterId::dns_name`], with the certificate's expiry.
pub(crate) fn read_subject(certificate: &[u8]) -> Result<(String, ClusterId, SystemTime), &'static str> {
    let read = || {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let GeneralName::DNSName(name) =
            parsed.subject_alternative_name().ok()??.value.general_names.first()?
        else {
            return None;
        };
        let (label, cluster) = name.strip_suffix(".quorumwatch")?.split_once('.')?;
        let expires = Duration::from_secs(parsed.validity().not_after.timestamp().try_into().ok()?);
        Some((
            label.to_owned(),
            ClusterId(hex::FromHex::from_hex(cluster).ok()?),
            SystemTime::UNIX_EPOCH + expires,
        ))
    };
    read().ok_or("not a quorumwatch certificate")
}
