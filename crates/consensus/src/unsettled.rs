//! The channels whose saved HTLCs keep their deadlines until a tail's receipt comes.

use std::collections::BTreeSet;

use channel::ChannelName;
use quorum::Channel;

/// A writer that died with a full window leaves four pages, which the next asks for within a second.
const PAGE: usize = 256;

#[derive(Default)]
pub(super) struct Unsettled {
    channels: BTreeSet<ChannelName>,
    /// Pages go round, so a tail that can never be saved does not hide the rest.
    listed_up_to: ChannelName,
}

impl Unsettled {
    pub fn note(&mut self, record: &Channel) {
        if awaits_receipt(record) {
            self.channels.insert(record.id);
        } else {
            self.channels.remove(&record.id);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = ChannelName> {
        self.channels.iter().copied()
    }

    pub fn next_page(&mut self) -> Vec<ChannelName> {
        let (rest, listed) =
            (self.channels.range(self.listed_up_to..), self.channels.range(..self.listed_up_to));
        let page: Vec<_> = rest.chain(listed).take(PAGE).copied().collect();
        self.listed_up_to = page.last().copied().unwrap_or_default();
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
