//! What a store should hold, worked out the plain way.

use std::{collections::BTreeMap, sync::Arc};

use channel::{ChannelName, HistoryRow, Preimage};
use quorum::{Change, Channel, Fact, History, Image, Meta, Write};
use quorumwatch_store::{Chore, Store};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::traffic;

const CHANNELS: u64 = 6;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub image: Image,
    pub rows: BTreeMap<ChannelName, Vec<HistoryRow>>,
}

impl Model {
    pub fn apply(&mut self, change: Change) -> Write {
        let write = self.image.apply(change);
        if let Some(record) = &write.channel {
            let rows = self.rows.entry(record.id).or_default();
            rows.extend(write.history.clone());
            if record.pruned {
                rows.clear();
            }
        }
        write
    }

    /// A saved update.
    pub fn update(&mut self, id: u64) -> Vec<Write> {
        let accept = self.apply(traffic::accept(&self.image, ChannelName::of_first_node(id)));
        vec![accept, self.apply(Change::Settle(ChannelName::of_first_node(id)))]
    }

    pub fn prune(&mut self, id: u64) -> Write {
        self.apply(Change::Merge {
            record: Arc::new(Channel::tombstone(ChannelName::of_first_node(id))),
            history: Vec::new(),
        })
    }

    pub fn random_writes(&mut self, rng: &mut ChaCha8Rng) -> Vec<Write> {
        let id = rng.random_range(0..CHANNELS);
        match rng.random_range(0..100) {
            0 => vec![self.prune(id)],
            1..15 => {
                let facts = vec![Fact::Preimage(Preimage(rng.random())); rng.random_range(0..18)];
                vec![self.apply(Change::Facts { channel: ChannelName::of_first_node(id), facts })]
            }
            15..30 => vec![self.apply(traffic::fact(&self.image, ChannelName::of_first_node(id)))],
            _ => self.update(id),
        }
    }

    /// Reads every channel's history whole, and a page each way from each of a few places.
    pub fn assert_history(&self, history: &impl History) {
        for (&id, rows) in &self.rows {
            assert_eq!(&history.rows_from(id, (0, 0), usize::MAX), rows, "channel {id}");
            for (index, row) in rows.iter().enumerate().step_by(rows.len() / 3 + 1) {
                let place = (row.number, row.seq);
                assert_eq!(history.rows_from(id, place, 3), page(rows[index..].iter(), 3));
                assert_eq!(history.rows_back(id, place, 3), page(rows[..=index].iter().rev(), 3));
            }
        }
    }
}

/// The same image, in a store that has logged that it is lost.
pub fn lost(image: &Image) -> Image {
    Image { meta: Meta { blank: true, trusted: false, ..image.meta }, ..image.clone() }
}

/// Checks that every row is either read or in a gap, and then fills the gaps as peers would. Returns how many
/// rows were missing.
pub fn mend(store: &mut Store, model: &Model) -> usize {
    store.upkeep().run(Chore::Salvage).unwrap();
    let ((_, gaps), history, mut missing) = (store.upkeep().status(), store.history(), 0);
    for (&id, rows) in &model.rows {
        let held = history.rows_from(id, (0, 0), usize::MAX);
        let lost: Vec<_> = rows.iter().filter(|row| !held.contains(row)).cloned().collect();
        for row in &lost {
            let gap = history.page_from(id, (row.number, row.seq), 1).1;
            assert_eq!(
                gap.map(|gap| gap.first.1),
                Some((row.number, row.seq)),
                "a row of {id} is silently lost"
            );
        }
        missing += lost.len();
        if !gaps.list().is_empty() {
            let record = model.image.channels[&id].clone();
            let change = Change::Merge { record: record.clone(), history: lost.clone() };
            store.append([Write { change, channel: Some(record), history: lost, value: None }]).unwrap();
        }
    }
    store.flush().unwrap();
    gaps.list().iter().for_each(|gap| history.mended(gaps.era, *gap));
    missing
}

fn page<'a>(rows: impl Iterator<Item = &'a HistoryRow>, max_htlcs: usize) -> Vec<HistoryRow> {
    let mut taken = 0;
    rows.take_while(|row| {
        let wanted = taken < max_htlcs;
        taken += row.htlcs.len();
        wanted
    })
    .cloned()
    .collect()
}
