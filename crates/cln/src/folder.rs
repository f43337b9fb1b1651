//! The connector's folder, which lies beside the node's database.

use std::path::{Path, PathBuf};

pub const NAME: &str = "quorumwatch";
/// A link to the node's bundle.
pub const BUNDLE: &str = "bundle";
/// A link to the folder of Core Lightning's own daemons, as `setup` found it.
pub const STOCK: &str = "stock";
/// A recording of a release that the connector has none for.
pub const PROFILE: &str = "profile";
/// A link to this program, as there is under the name of each daemon that it stands before.
pub const PLUGIN: &str = "quorumwatch-plugin";
/// Earlier releases kept the whole journal in it.
pub const NOTES: &str = "journal";
/// It marks a host that shares the node with another, and holds the seconds after which the node counts as hung.
pub const STANDBY: &str = "standby";
/// Where the signer listens for the plugin.
pub const SOCKET: &str = "signer.sock";

/// For the processes of `lightningd`, which starts them all in the network's folder.
pub fn path(name: &str) -> PathBuf {
    Path::new(NAME).join(name)
}

pub fn tenure(folder: &Path) -> client::Tenure {
    client::Tenure::new(folder, SOCKET)
}
