//! A set of channels that each node is told of, a page at a time.

use std::collections::BTreeSet;

use channel::{ChannelId, ChannelName, NodeId};
use rustc_hash::FxHashMap;

/// One page goes with each ping, so a new writer learns of 5,000 channels a second.
const PAGE: usize = 256;

#[derive(Default)]
pub(crate) struct Rota {
    pub channels: BTreeSet<ChannelName>,
    /// Pages go round, so a channel that stays for ever does not hide the rest.
    listed_up_to: FxHashMap<NodeId, ChannelId>,
}

impl Rota {
    pub fn next_page(&mut self, node: NodeId) -> Vec<ChannelName> {
        let listed_up_to = self.listed_up_to.entry(node).or_default();
        let ((first, last), from) = (node.channels().into_inner(), node.channel(*listed_up_to));
        let round = self.channels.range(from..=last).chain(self.channels.range(first..from));
        let page = Vec::from_iter(round.take(PAGE).copied());
        *listed_up_to = page.last().map(|name| name.id).unwrap_or_default();
        page
    }
}
