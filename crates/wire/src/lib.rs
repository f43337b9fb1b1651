//! How the members of a cluster find, recognise and talk to each other.
//!
//! [`provision`] turns a [`ClusterFile`] into one bundle for each [`Member`]. A replica loads its bundle as a
//! [`ReplicaConfig`], and a node or an operator as a [`ClientConfig`].
//!
//! A [`Dialer`] and [`accept`] make [`Connection`]s. A connection's task reads frames, and any thread can
//! send on its [`Link`].

mod added_nodes;
mod addresses;
mod authority;
mod batch;
mod bundle;
mod cluster_file;
mod connection;
mod dialer;
mod directory;
mod files;
mod frame;
mod handshake;
mod identity;
mod link;
mod lobby;
mod marks;
pub mod monitoring;
mod node_name;
mod outbox;
mod pace;
mod pem_file;
mod revocations;
mod seats;
mod settings;
mod siblings;
mod stranger;
mod tls;
mod turns;

pub use added_nodes::{MAX_NODES, add_node, add_operator, added_nodes, members, note_removal, removed_nodes};
pub use addresses::bind;
pub use authority::{
    RotationStep, note_revocations, passing_reader, renew_certificates, revoke_certificates, rotate_authority,
};
pub use batch::{Batch, Item};
pub use bundle::{
    BIRTH_FILE, CLUSTER_FILE, ChainAccess, ClientConfig, NO_BIRTH_YET, ReplicaConfig, SEED_FILE, SeedBytes,
    provision, provision_with_seed, read_secret,
};
pub use cluster_file::{ChainEntry, ClusterFile, HostPort, REPLICAS, ReplicaEntry};
pub use connection::{Connection, LinkError, SILENCE_LIMIT};
pub use dialer::Dialer;
pub use directory::{
    AWAIT_DRAIN_FILE, DRAIN_FILE, Directory, EXIT_REFUSED, EXIT_SUPERSEDED, Greeter, ROSTER_FILE, Referee,
    store_roster, stored_roster,
};
pub use files::{ConfigError, at_line, create_private_folder, inherit_owner, read_text, write_private};
pub use frame::{Deframer, FrameError, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, encode_frame};
pub use handshake::accept;
pub use identity::{ClusterId, IDENTITY_FILE, Identity, Member, TRUSTED_FILE};
pub use link::{Dropped, Link};
pub use lobby::{Newcomer, listen};
pub use marks::{BucketUrl, Marks};
pub use node_name::{BadNodeName, NodeName};
pub use pace::Pace;
pub use pem_file::PemFile;
pub use revocations::{LeastSeries, REVOKED_FILE};
pub use seats::{MAX_OBSERVERS, Purpose};
pub use settings::Settings;
pub use siblings::{SIBLINGS_FILE, make_siblings};
pub use stranger::claimed_cluster;
pub use tls::{ALPN, CallerPass, Credentials, WIRE_VERSION};
pub use turns::Rota;
