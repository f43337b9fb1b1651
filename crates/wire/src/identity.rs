//! Who a certificate says its holder is.

use std::{
    fmt, io,
    path::Path,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;
use quorum::Role;
use x509_parser::extensions::GeneralName;

use crate::{
    NodeName, PemFile, REPLICAS,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Member {
    Replica(u8),
    /// The routing node that `init` makes. A node alone may update its channels.
    Node,
    AddedNode(NodeName),
    /// May look at the cluster and close channels.
    Operator,
    /// One person's, with the same rights.
    AddedOperator(NodeName),
    /// May only look.
    Reader(NodeName),
}

/// Begins the name by which a certificate states its series.
pub(crate) const SERIES: &str = "series-";

impl Member {
    pub fn node(self) -> Option<NodeId> {
        self.role().node()
    }

    pub fn role(self) -> Role {
        match self {
            Self::Replica(_) => Role::Replica,
            Self::Node => Role::FIRST_NODE,
            Self::AddedNode(name) => Role::Node(name.id()),
            Self::Operator | Self::AddedOperator(_) => Role::Operator,
            Self::Reader(_) => Role::Reader,
        }
    }

    /// What stands for the member in its certificate. The prefix keeps a name apart from every role.
    pub fn label(self) -> String {
        match self {
            Self::AddedNode(name) => format!("node-{name}"),
            Self::AddedOperator(name) => format!("operator-{name}"),
            Self::Reader(name) => format!("reader-{name}"),
            Self::Replica(_) | Self::Node | Self::Operator => self.to_string(),
        }
    }

    pub(crate) fn from_label(label: &str) -> Option<Self> {
        match label.split_once('-') {
            Some(("node", name)) => name.parse().ok().map(Self::AddedNode),
            Some(("operator", name)) => name.parse().ok().map(Self::AddedOperator),
            Some(("reader", name)) => name.parse().ok().map(Self::Reader),
            _ => Self::all().find(|member| member.to_string() == label),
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
            Self::AddedNode(name) | Self::AddedOperator(name) | Self::Reader(name) => name.fmt(f),
            Self::Operator => f.write_str("operator"),
        }
    }
}

impl BorshSerialize for Member {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.label().serialize(writer)
    }
}

impl BorshDeserialize for Member {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_label(&String::deserialize_reader(reader)?)
            .ok_or_else(|| io::Error::other("no known role"))
    }
}

/// What a member's certificate states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub member: Member,
    pub expires: SystemTime,
    /// It revokes this member's certificates of every lower series. Renewal keeps the series.
    pub series: u64,
}

impl Identity {
    /// Reads the certificate that is in a bundle now.
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        let path = bundle.join(IDENTITY_FILE);
        Self::of(&PemFile::read(&path)?.certificate()?).in_file(&path)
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
        let Subject { label, cluster, expires, series } = read_subject(certificate)?;
        let member = Member::from_label(&label).ok_or("the certificate names no known role")?;
        Ok(Self { cluster, member, expires, series })
    }
}

/// A member, or the authority.
pub(crate) struct Subject {
    label: String,
    pub cluster: ClusterId,
    expires: SystemTime,
    series: u64,
}

/// Its first name is one of [`ClusterId::dns_name`].
pub(crate) fn read_subject(certificate: &[u8]) -> Result<Subject, &'static str> {
    let read = || {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let mut names = names.iter().filter_map(|name| match name {
            GeneralName::DNSName(name) => name.strip_suffix(".quorumwatch"),
            _ => None,
        });
        let (label, cluster) = names.next()?.split_once('.')?;
        let expires = Duration::from_secs(parsed.validity().not_after.timestamp().try_into().ok()?);
        Some(Subject {
            label: label.to_owned(),
            cluster: ClusterId(hex::FromHex::from_hex(cluster).ok()?),
            expires: SystemTime::UNIX_EPOCH + expires,
            series: names.find_map(|name| name.strip_prefix(SERIES)).map_or(Ok(0), str::parse).ok()?,
        })
    };
    read().ok_or("not a quorumwatch certificate")
}
