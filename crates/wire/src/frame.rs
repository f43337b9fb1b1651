//! Frames: the body's length (u32), a request id (u64), both little-endian, then the borsh body.
//!
//! A batch begins with a frame whose length has its top bit set. Its body is a head of up to 255 bytes, and its
//! id counts the frames that follow with that head left out.

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const HEADER_BYTES: usize = 12;
pub(crate) const BATCH_MARK: u32 = 1 << 31;
/// The most that a replica takes from a node or an operator. An update with 966 HTLCs needs 150 KiB.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The most that anyone takes from a replica, whose answers carry pages of channels.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// What is wrong with one frame. The stream goes on with the next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the message has {bytes} bytes, and the limit is {limit}")]
    Oversized { bytes: usize, limit: usize },
    #[error("the message is malformed: {0}")]
    Malformed(String),
}

/// Appends one frame to `out`, or nothing if its body would be longer than `limit`.
pub fn encode_frame(
    out: &mut Vec<u8>,
    id: u64,
    body: &impl BorshSerialize,
    limit: usize,
) -> Result<(), FrameError> {
    let start = out.len();
    put_header(out, 0, id);
    body.serialize(out).expect("encoding to memory cannot fail");
    let bytes = out.len() - start - HEADER_BYTES;
    match u32::try_from(bytes) {
        Ok(length) if bytes <= limit => {
            out[start..start + 4].copy_from_slice(&length.to_le_bytes());
            Ok(())
        }
        _ => {
            out.truncate(start);
            Err(FrameError::Oversized { bytes, limit })
        }
    }
}

/// Gives back the memory that a burst has left to a buffer.
pub(crate) fn shrink(buffer: &mut Vec<u8>) {
    buffer.shrink_to(4 << 10);
}

pub(crate) fn put_header(out: &mut Vec<u8>, length: u32, id: u64) {
    out.extend_from_slice(&length.to_le_bytes());
    out.extend_from_slice(&id.to_le_bytes());
}

/// Cuts a byte stream into frames. It skips an oversized body without storing it.
pub struct Deframer {
    /// The last read filled its buffer, so more is most likely waiting.
    pub has_backlog: bool,
    buffer: Vec<u8>,
    consumed: usize,
    to_skip: usize,
    limit: usize,
    /// The current batch's head, followed by its last item.
    joined: Vec<u8>,
    head_bytes: usize,
    items_left: u64,
}

impl Deframer {
    pub fn new(limit: usize) -> Self {
        Self {
            has_backlog: false,
            buffer: Vec::new(),
            consumed: 0,
            to_skip: 0,
            limit,
            joined: Vec::new(),
            head_bytes: 0,
            items_left: 0,
        }
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.consumed));
        let skipped = self.to_skip.min(bytes.len());
        self.to_skip -= skipped;
        self.buffer.extend_from_slice(&bytes[skipped..]);
    }

    pub(crate) fn shrink(&mut self) {
        self.extend(&[]);
        self.joined.truncate(self.head_bytes);
        [&mut self.buffer, &mut self.joined].into_iter().for_each(shrink);
    }

    /// The next whole frame's id and body, if one has arrived.
    pub fn next_frame<T: BorshDeserialize>(&mut self) -> Option<(u64, Result<T, FrameError>)> {
        let (length, id) = self.next_header()?;
        let (bytes, rest) = (length as usize, &self.buffer[self.consumed + HEADER_BYTES..]);
        if bytes > self.limit {
            let arrived = bytes.min(rest.len());
            self.consumed += HEADER_BYTES + arrived;
            (self.to_skip, self.items_left) = (bytes - arrived, self.items_left.saturating_sub(1));
            return Some((id, Err(FrameError::Oversized { bytes, limit: self.limit })));
        }
        let mut body = rest.get(..bytes)?;
        if self.items_left > 0 {
            self.items_left -= 1;
            self.joined.truncate(self.head_bytes);
            self.joined.extend_from_slice(body);
            body = &self.joined;
        }
        let body = T::try_from_slice(body);
        self.consumed += HEADER_BYTES + bytes;
        Some((id, body.map_err(|error| FrameError::Malformed(error.to_string()))))
    }

    /// The length and id of the next frame that opens no batch.
    fn next_header(&mut self) -> Option<(u32, u64)> {
        loop {
            let (length, rest) = self.buffer[self.consumed..].split_first_chunk()?;
            let (id, rest) = rest.split_first_chunk()?;
            let (length, id) = (u32::from_le_bytes(*length), u64::from_le_bytes(*id));
            let Ok(head_bytes) = u8::try_from(length ^ BATCH_MARK) else { return Some((length, id)) };
            rest.get(..head_bytes.into())?.clone_into(&mut self.joined);
            (self.head_bytes, self.items_left) = (head_bytes.into(), id);
            self.consumed += HEADER_BYTES + self.head_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_frame_fails_alone_however_the_stream_is_cut() {
        let mut stream = Vec::new();
        encode_frame(&mut stream, 1, &"first", 99).unwrap();
        encode_frame(&mut stream, 2, &"x".repeat(60), 99).unwrap();
        encode_frame(&mut stream, 3, &[0xff_u8; 6], 99).unwrap();
        encode_frame(&mut stream, 4, &(), 99).unwrap();
        encode_frame(&mut stream, 5, &"last", 99).unwrap();

        for piece in 1..=stream.len() {
            let (mut deframer, mut frames) = (Deframer::new(20), Vec::new());
            for bytes in stream.chunks(piece) {
                deframer.extend(bytes);
                frames.extend(std::iter::from_fn(|| deframer.next_frame::<String>()));
            }
            assert_eq!(frames.len(), 5);
            assert_eq!(frames[0], (1, Ok("first".to_owned())));
            assert_eq!(frames[1], (2, Err(FrameError::Oversized { bytes: 64, limit: 20 })));
            assert!(matches!(frames[2], (3, Err(FrameError::Malformed(_)))));
            assert!(matches!(frames[3], (4, Err(FrameError::Malformed(_)))));
            assert_eq!(frames[4], (5, Ok("last".to_owned())));
        }
    }

    #[test]
    fn an_oversized_body_is_not_encoded() {
        let mut stream = vec![7];
        assert_eq!(
            encode_frame(&mut stream, 1, &[0_u8; 9], 8),
            Err(FrameError::Oversized { bytes: 9, limit: 8 })
        );
        assert_eq!(stream, [7]);
    }
}
