//! Frames that begin alike share that beginning, their *head*, which is most of a small message.

use borsh::BorshSerialize;

use crate::{
    Link,
    frame::{BATCH_MARK, HEADER_BYTES, put_header},
    outbox::BULK_FRAME_BYTES,
};

/// Gathers frames for one link. The reader sees each as if it had come alone.
#[derive(Default)]
pub struct Batch {
    head: Vec<u8>,
    /// Frames without their head.
    items: Vec<u8>,
    count: u64,
    out: Vec<u8>,
}

/// A message that is encoded once, for any number of batches.
#[derive(Default)]
pub struct Item {
    id: u64,
    head: Vec<u8>,
    body: Vec<u8>,
}

impl Item {
    /// Returns the length of the frame's body.
    pub fn encode(&mut self, id: u64, head: &impl BorshSerialize, body: &impl BorshSerialize) -> usize {
        self.id = id;
        self.head.clear();
        self.body.clear();
        head.serialize(&mut self.head)
            .and(body.serialize(&mut self.body))
            .expect("encoding to memory cannot fail");
        self.head.len() + self.body.len()
    }
}

impl Batch {
    /// A large item goes alone, so that small ones can overtake it. Whatever finds no room is dropped.
    pub fn push(&mut self, link: &Link, item: &Item) {
        self.add(item, |frames| _ = link.queue_frame(frames));
    }

    /// Nothing overtakes this item, however large it is.
    pub fn push_in_order(&mut self, link: &Link, item: &Item) {
        let mut queue = |frames: &[u8]| _ = link.queue_frame_in_order(frames);
        self.add(item, &mut queue);
        self.close(queue);
    }

    pub fn send(&mut self, link: &Link) {
        self.close(|frames| _ = link.queue_frame(frames));
        link.flush();
    }

    fn add(&mut self, item: &Item, queue: impl FnMut(&[u8])) {
        let length = 2 * HEADER_BYTES + item.head.len() + self.items.len() + item.body.len();
        if self.head != item.head || length >= BULK_FRAME_BYTES {
            self.close(queue);
            self.head.clone_from(&item.head);
        }
        put_header(&mut self.items, item.body.len() as u32, item.id);
        self.items.extend_from_slice(&item.body);
        self.count += 1;
    }

    fn close(&mut self, mut queue: impl FnMut(&[u8])) {
        self.out.clear();
        let rest = match self.count {
            0 => return,
            1 => {
                let (header, body) = self.items.split_at(HEADER_BYTES);
                self.out.extend_from_slice(header);
                self.out[..4].copy_from_slice(&((self.head.len() + body.len()) as u32).to_le_bytes());
                body
            }
            count => {
                put_header(&mut self.out, BATCH_MARK | self.head.len() as u32, count);
                &self.items
            }
        };
        self.out.extend_from_slice(&self.head);
        self.out.extend_from_slice(rest);
        queue(&self.out);
        self.items.clear();
        self.count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deframer, FrameError};

    type Message = ([u8; 90], Vec<u8>);

    fn queued(messages: &[Message]) -> Vec<Vec<u8>> {
        let (mut batch, mut item, mut queued) = (Batch::default(), Item::default(), Vec::new());
        for (id, (head, body)) in (0..).zip(messages) {
            item.encode(id, head, body);
            batch.add(&item, |frames| queued.push(frames.to_vec()));
        }
        batch.close(|frames| queued.push(frames.to_vec()));
        queued
    }

    #[test]
    fn items_arrive_as_they_were_however_the_stream_is_cut() {
        let shapes = [(1, 3), (1, 0), (1, 40), (2, 5), (1, 1), (1, BULK_FRAME_BYTES), (1, 2), (1, 2)];
        let messages = shapes.map(|(head, length)| ([head; 90], vec![7; length]));
        let queued = queued(&messages);
        let is_bulk: Vec<_> = queued.iter().map(|frames| frames.len() >= BULK_FRAME_BYTES).collect();
        assert_eq!(is_bulk, [false, false, false, true, false]);
        assert_eq!(queued[0].len(), HEADER_BYTES + 90 + 3 * (HEADER_BYTES + 4) + 43);
        for piece in 1..300 {
            let (mut deframer, mut read) = (Deframer::new(1 << 20), Vec::new());
            let mut last_head = None;
            for bytes in queued.concat().chunks(piece) {
                deframer.extend(bytes);
                read.extend(std::iter::from_fn(|| deframer.next_message(&mut last_head)));
            }
            assert!(read.into_iter().eq((0..).zip(messages.clone().map(Ok))));
        }
    }

    #[test]
    fn a_bad_item_fails_alone() {
        let messages = [vec![1], vec![9], vec![1; 200], vec![0]].map(|body| ([1; 90], body));
        let mut deframer = Deframer::new(200);
        deframer.extend(&queued(&messages).concat());
        let read: Vec<_> = std::iter::from_fn(|| deframer.next_frame::<([u8; 90], Vec<bool>)>()).collect();
        use FrameError::*;
        assert!(matches!(
            read[..],
            [(0, Ok(_)), (1, Err(Malformed(_))), (2, Err(Oversized { .. })), (3, Ok(_))]
        ));
    }
}
