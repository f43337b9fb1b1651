//! The channels whose saved HTLCs keep their deadlines until a tail's receipt comes.

use channel::{ChannelName, NodeId};
use quorum::Channel;

use super::rota::Rota;

#[derive(Default)]
pub(super) struct Unsettled(Rota);

impl Unsettled {
    pub fn replace(&mut self, before: &Channel, after: &Channel) {
        match (awaits_receipt(before), awaits_receipt(after)) {
            (false, true) => _ = self.0.channels.insert(after.id),
            (true, false) => _ = self.0.channels.remove(&after.id),
            _ => {}
        }
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = ChannelName> {
        self.0.channels.range(node.channels()).copied()
    }

    pub fn next_page(&mut self, node: NodeId) -> Vec<ChannelName> {
        self.0.next_page(node)
    }
}

impl<'a> FromIterator<&'a Channel> for Unsettled {
    fn from_iter<I: IntoIterator<Item = &'a Channel>>(records: I) -> Self {
        let mut unsettled = Self::default();
        unsettled.0.channels.extend(records.into_iter().filter(|it| awaits_receipt(it)).map(|it| it.id));
        unsettled
    }
}

fn awaits_receipt(record: &Channel) -> bool {
    record.tail.is_some()
        && !record.is_closing()
        && record.saved.as_ref().is_some_and(|saved| saved.live_htlcs().next().is_some())
}
