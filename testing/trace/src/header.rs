//! The first line of a trace, and whose each channel is.

use serde::{Deserialize, Serialize};

use crate::REPLICAS;
use crate::event::{is, number};
use crate::reader::{MAX_CHANNELS, MAX_T, within};

const VERSION: u32 = 1;
const MAX_NODES: u32 = 1000;
pub(crate) const MAX_HOSTS: u8 = 250;
const MAX_CELLS: u8 = 250;
const REPAIR_AFTER_S: f64 = 600.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// The format's version.
    pub trace: u32,
    /// Channels below this number are open before the clock starts.
    pub channels: u32,
    pub seed: u64,
    #[serde(default = "number::<1>", skip_serializing_if = "is::<1>")]
    pub nodes: u32,
    /// Channels below this number are all node 0's.
    #[serde(default, skip_serializing_if = "is::<0>")]
    pub first_node_channels: u32,
    /// Goes into the cluster file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclude_after_s: Option<f64>,
    /// With any of these three, the trace runs on a pool.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cells: Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hosts: Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repair_after_s: Option<f64>,
}

impl Default for Header {
    fn default() -> Self {
        Self {
            trace: VERSION,
            channels: 0,
            seed: 0,
            nodes: 1,
            first_node_channels: 0,
            exclude_after_s: None,
            cells: None,
            hosts: None,
            repair_after_s: None,
        }
    }
}

impl Header {
    pub(crate) fn validate(&self) -> Result<(), String> {
        if self.trace != VERSION {
            return Err(format!("this is trace format {}, and only {VERSION} is known", self.trace));
        }
        within("channels", self.channels, 0, MAX_CHANNELS)?;
        within("nodes", self.nodes, 1, MAX_NODES)?;
        within("first_node_channels", self.first_node_channels, 0, MAX_CHANNELS)?;
        within("cells", self.cell_count(), 1, MAX_CELLS)?;
        within("hosts", self.host_count(), REPLICAS as u8, MAX_HOSTS)?;
        within("repair_after_s", self.repair_delay_s(), 0.0, MAX_T)?;
        within("exclude_after_s", self.exclude_after_s.unwrap_or(0.0), 0.0, MAX_T)
    }

    pub fn is_pool(&self) -> bool {
        self.cells.is_some() || self.hosts.is_some() || self.repair_after_s.is_some()
    }

    pub fn cell_count(&self) -> u8 {
        self.cells.unwrap_or(1)
    }

    /// Before any `add_host`.
    pub fn host_count(&self) -> u8 {
        self.hosts.unwrap_or(REPLICAS as u8)
    }

    pub fn repair_delay_s(&self) -> f64 {
        self.repair_after_s.unwrap_or(REPAIR_AFTER_S)
    }

    pub fn cell_of_node(&self, node: u32) -> u8 {
        (node % u32::from(self.cell_count())) as u8
    }

    pub fn cell_of(&self, ch: u32) -> u8 {
        self.cell_of_node(self.node_of(ch))
    }

    pub fn node_of(&self, ch: u32) -> u32 {
        if ch < self.first_node_channels { 0 } else { ch % self.nodes }
    }

    /// How many channels of the same node have lower numbers.
    pub fn rank_in_node(&self, ch: u32) -> u32 {
        let Some(shared) = ch.checked_sub(self.first_node_channels) else { return ch };
        shared / self.nodes + if self.node_of(ch) == 0 { self.first_node_channels } else { 0 }
    }
}

/// Of a host, or of the replica with that number.
pub fn zone_of(host: u8) -> &'static str {
    ["a", "a", "b", "b", "c"][usize::from(host) % REPLICAS]
}
