//! Collecting every record of an image that keeps changing, without holding up updates for all of them at once.

use std::sync::Arc;

use crate::{Image, Record};

/// Each costs a cache miss, so this many take about 100 µs.
const SLICE: usize = 1024;

pub struct Snapshot {
    /// In the order of the image's places.
    channels: Vec<Record>,
}

impl Snapshot {
    pub fn of(image: &Image) -> Self {
        Self { channels: Vec::with_capacity(2 * image.channels.len()) }
    }

    /// Collects another slice. After the last, it gives every record as it is now.
    pub fn advance(&mut self, image: &Image) -> Option<Vec<Record>> {
        let slice = image.channels.unordered().skip(self.channels.len()).take(SLICE);
        self.channels.extend(slice.cloned().map(Record::Channel));
        if self.channels.len() < image.channels.len() {
            return None;
        }
        // Comparing addresses reads no record.
        for (collected, current) in self.channels.iter_mut().zip(image.channels.unordered()) {
            if !matches!(collected, Record::Channel(old) if Arc::ptr_eq(old, current)) {
                *collected = Record::Channel(current.clone());
            }
        }
        Some(std::mem::take(&mut self.channels))
    }
}

#[cfg(test)]
mod tests {
    use channel::ChannelName;

    use super::*;
    use crate::{Change, Channel};

    #[test]
    fn it_takes_a_slice_at_a_time_and_ends_with_the_newest_of_every_record() {
        let mut image = Image::default();
        (0..3 * SLICE as u64).for_each(|id| _ = image.channels.slot(ChannelName::of_first_node(id)));
        let mut snapshot = Snapshot::of(&image);
        assert_eq!((snapshot.advance(&image), snapshot.channels.len()), (None, SLICE));
        for id in [0, u64::MAX] {
            image.apply(Change::Merge {
                record: Channel::tombstone(ChannelName::of_first_node(id)).into(),
                history: Vec::new(),
            });
        }
        let records = std::iter::repeat_with(|| snapshot.advance(&image)).flatten().next().unwrap();
        assert!(records.into_iter().eq(image.records()));
    }
}
