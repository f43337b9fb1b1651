//! The first line of a trace, and whose each channel is.

use serde::{Deserialize, Serialize};

use crate::event::{is, number};
use crate::reader::{MAX_CHANNELS, MAX_T, within};

const VERSION: u32 = 1;
const MAX_NODES: u32 = 1000;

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
}

impl Default for Header {
    fn default() -> Self {
        Self { trace: VERSION, channels: 0, seed: 0, nodes: 1, first_node_channels: 0, exclude_after_s: None }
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
        within("exclude_after_s", self.exclude_after_s.unwrap_or(0.0), 0.0, MAX_T)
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
