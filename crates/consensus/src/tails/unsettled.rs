//! The channels whose saved HTLCs keep their deadlines until a tail's receipt comes.

use channel::{ChannelName, NodeId};
use quorum::Channel;

use crate::health::rota::Rota;

#[derive(Default)]
pub(crate) struct Unsettled(Rota);

impl Unsettled {
    pub fn note(&mut self, record: &Channel) {
        if awaits_receipt(record) {
            self.0.channels.insert(record.id);
        } else {
            self.0.channels.remove(&record.id);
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
        records.into_iter().for_each(|record| unsettled.note(record));
        unsettled
    }
}

fn awaits_receipt(record: &Channel) -> bool {
    record.tail.is_some()
        && !record.is_closing()
        && record.saved.as_ref().is_some_and(|saved| saved.live_htlcs().next().is_some())
}
