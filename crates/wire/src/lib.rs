//! How the members of a cluster find, recognise and talk to each other.
//!
//! [`provision`] turns a [`ClusterFile`] into one bundle for each [`Member`]. A replica loads its bundle as a
//! [`ReplicaConfig`], and a node or an operator as a [`ClientConfig`].

mod authority;
mod bundle;
mod cluster_file;
mod files;
mod identity;

pub use authority::{RotationStep, renew_certificates, rotate_authority};
pub use bundle::{CLUSTER_FILE, ChainAccess, ClientConfig, ReplicaConfig, SeedBytes, provision};
pub use cluster_file::{ChainEntry, ClusterFile, HostPort, REPLICAS, ReplicaEntry};
pub use files::{ConfigError, read_text};
pub use identity::{ClusterId, IDENTITY_FILE, Identity, Member, TRUSTED_FILE};
