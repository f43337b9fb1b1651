//! The part of the cluster file that must be the same on every replica.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ClusterFile;

/// Each value as text, under its key in the cluster file, so that a release can compare keys it does not know.
///
/// The seed is not among them: its hash is in every certificate, and the handshake compares that. Nor are the
/// replicas' addresses, which may differ from host to host.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settings(pub BTreeMap<String, String>);

impl Settings {
    pub const NETWORK: &str = "network";
    pub const SWEEP_ADDRESS: &str = "sweep_address";
    pub const CLOSE_SCRIPT_NODES: &str = "close_script_nodes";

    pub fn get(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(String::as_str)
    }

    pub fn close_script_nodes(&self) -> impl Iterator<Item = &str> {
        let list = self.get(Self::CLOSE_SCRIPT_NODES).unwrap_or_default();
        list.split(['[', ',', ' ', ']']).filter(|name| !name.is_empty())
    }
}

impl ClusterFile {
    pub fn settings(&self) -> Settings {
        let limits = toml::Table::try_from(self.limits).expect("limits are read from a table");
        let limits = limits.into_iter().map(|(key, value)| (format!("limits.{key}"), value.to_string()));
        let nodes = Vec::from_iter(self.close_script_nodes.iter().map(String::as_str));
        let others = [
            (Settings::CLOSE_SCRIPT_NODES.to_owned(), format!("[{}]", nodes.join(", "))),
            (Settings::NETWORK.to_owned(), self.network.to_string()),
            (Settings::SWEEP_ADDRESS.to_owned(), self.sweep_address.to_string()),
        ];
        Settings(limits.chain(others).collect())
    }
}
