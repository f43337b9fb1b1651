//! What waits to be written to one link.

use std::collections::VecDeque;

use crate::Purpose;

/// Longer frames wait in a lane of their own, so that a small one is never behind more than one of them.
pub(crate) const BULK_FRAME_BYTES: usize = 16 << 10;
/// About 400 ms of updates at 30,000 a second. A peer further behind does better to copy state.
const SMALL_LANE_BYTES: usize = 8 << 20;
const BULK_LANE_BYTES: usize = 2 * crate::MAX_FRAME_BYTES;
/// For each lane of an observer, since there may be hundreds that never read.
const OBSERVER_LANE_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    small: Vec<u8>,
    bulk: VecDeque<Vec<u8>>,
    bulk_bytes: usize,
    is_observer: bool,
}

impl Outbox {
    pub fn new(purpose: Purpose) -> Self {
        Self { is_observer: purpose == Purpose::Observer, ..Self::default() }
    }

    /// Says whether the frame's lane had room for it.
    pub fn push(&mut self, frame: &[u8]) -> bool {
        if frame.len() < BULK_FRAME_BYTES {
            return self.push_in_order(frame);
        }
        let fits = self.bulk.is_empty() || self.bulk_bytes + frame.len() <= self.room(BULK_LANE_BYTES);
        if fits {
            self.bulk_bytes += frame.len();
            self.bulk.push_back(frame.to_vec());
        }
        fits
    }

    /// Puts a frame of any length among the small ones, so that none overtakes it.
    pub fn push_in_order(&mut self, frame: &[u8]) -> bool {
        let fits = self.small.len() + frame.len() <= self.room(SMALL_LANE_BYTES);
        if fits {
            self.small.extend_from_slice(frame);
        }
        fits
    }

    fn room(&self, usual: usize) -> usize {
        if self.is_observer { OBSERVER_LANE_BYTES } else { usual }
    }

    pub fn shrink(&mut self) {
        crate::frame::shrink(&mut self.small);
    }

    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.bulk.is_empty()
    }

    /// Replaces `batch` with every small frame, followed by one bulk frame.
    pub fn take_into(&mut self, batch: &mut Vec<u8>) {
        batch.clear();
        std::mem::swap(batch, &mut self.small);
        if let Some(frame) = self.bulk.pop_front() {
            self.bulk_bytes -= frame.len();
            batch.extend_from_slice(&frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_frames_overtake_bulk_ones_without_starving_them() {
        let (mut outbox, mut batch) = (Outbox::default(), Vec::new());
        for frame in [&[1; BULK_FRAME_BYTES][..], &[2; BULK_FRAME_BYTES], &[3]] {
            assert!(outbox.push(frame));
        }
        outbox.take_into(&mut batch);
        assert_eq!((&batch[..2], batch.len()), (&[3, 1][..], 1 + BULK_FRAME_BYTES));
        assert!(outbox.push(&[4]));
        outbox.take_into(&mut batch);
        assert_eq!(&batch[..2], [4, 2]);
        assert!(outbox.is_empty());
    }

    #[test]
    fn nothing_overtakes_a_long_frame_that_keeps_its_order() {
        let (mut outbox, mut batch) = (Outbox::default(), Vec::new());
        assert!(outbox.push_in_order(&[1; BULK_FRAME_BYTES]) && outbox.push(&[2]));
        outbox.take_into(&mut batch);
        assert_eq!((batch[0], &batch[BULK_FRAME_BYTES..]), (1, &[2][..]));
    }

    #[test]
    fn a_full_lane_drops_and_leaves_the_other_open() {
        let mut outbox = Outbox::default();
        let mut fill = |frame: &[u8]| (0..).take_while(|_| outbox.push(frame)).count() * frame.len();
        assert_eq!(fill(&[0; BULK_FRAME_BYTES]), BULK_LANE_BYTES);
        assert_eq!(fill(&[0; 1024]), SMALL_LANE_BYTES);
    }

    #[test]
    fn an_observer_has_little_room_but_gets_a_frame_of_any_size() {
        let mut outbox = Outbox::new(Purpose::Observer);
        let mut fill = |frame: &[u8]| (0..).take_while(|_| outbox.push(frame)).count() * frame.len();
        assert_eq!(fill(&vec![0; 2 * OBSERVER_LANE_BYTES]), 2 * OBSERVER_LANE_BYTES);
        assert_eq!(fill(&[0; 1024]), OBSERVER_LANE_BYTES);
    }
}
