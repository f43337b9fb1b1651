//! The channels whose saved HTLCs keep their deadlines until a tail's receipt comes.

use std::collections::{BTreeMap, BTreeSet};

use channel::{ChannelId, ChannelName, NodeId};

use crate::Channel;

/// A writer that died with a full window leaves four pages, which the next asks for within a second.
const PAGE: usize = 256;

#[derive(Default)]
pub(super) struct Unsettled {
    channels: BTreeSet<ChannelName>,
    /// Pages go round, so a tail that can never be saved does not hide the rest.
    listed_up_to: BTreeMap<NodeId, ChannelId>,
}

impl Unsettled {
    pub fn note(&mut self, before: &Channel, after: &Channel) {
        match (awaits_receipt(before), awaits_receipt(after)) {
            (false, true) => _ = self.channels.insert(after.id),
            (true, false) => _ = self.channels.remove(&after.id),
            _ => {}
        }
    }

    pub fn next_page(&mut self, node: NodeId) -> Vec<ChannelName> {
        let listed_up_to = self.listed_up_to.entry(node).or_default();
        let [first, middle, last] = [0, listed_up_to.0, u64::MAX].map(|id| node.channel(ChannelId(id)));
        let (rest, listed) = (self.channels.range(middle..=last), self.channels.range(first..middle));
        let page: Vec<_> = rest.chain(listed).take(PAGE).copied().collect();
        *listed_up_to = page.last().map(|name| name.id).unwrap_or_default();
        page
    }
}

impl<'a> FromIterator<&'a Channel> for Unsettled {
    fn from_iter<I: IntoIterator<Item = &'a Channel>>(records: I) -> Self {
        let waiting = records.into_iter().filter(|record| awaits_receipt(record));
        Self { channels: waiting.map(|record| record.id).collect(), ..Self::default() }
    }
}

fn awaits_receipt(record: &Channel) -> bool {
    record.tail.is_some()
        && !record.is_closing()
        && record.saved.as_ref().is_some_and(|saved| saved.live_htlcs().next().is_some())
}
