//! A chain of frames that runs through recycled segments.
//!
//! A frame is written only after the one before it is durable. So at most the last is torn, and a header
//! from beyond the first bad frame proves damage.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Result,
    frame::{self, HEADER_LEN, Link},
    identity::Salt,
    medium::{Disk, Pacer},
    segments::Segments,
    trail::Trail,
};

/// The buffer gives back what a rare huge flush made it take beyond this.
const KEPT_BUFFER: usize = 4 << 20;

/// The end of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub link: Link,
    pub segment: u32,
    pub offset: u64,
}

impl Position {
    /// Whether a frame of `len` bytes should start another segment.
    pub fn lacks_room(&self, len: u64, segment_len: u64) -> bool {
        self.offset > 0 && self.offset + len > segment_len
    }
}

/// Durable on return.
pub(crate) fn write_frame(disk: &dyn Disk, frame: &[u8], end: Position) -> Result<()> {
    disk.write_segment(end.segment, end.offset - frame.len() as u64, frame)
}

pub(crate) struct Log {
    disk: Arc<dyn Disk>,
    pub segments: Arc<Segments>,
    pub salt: Salt,
    end: Position,
    /// The next frame: room for its header, then the records so far.
    buffer: Vec<u8>,
    /// Finished frames, and where each ends. One may be whole on a disk, so no other can take its place.
    unwritten: VecDeque<(Vec<u8>, Position)>,
    /// The last bytes of the newest frame that this process wrote.
    last_word: Option<[u8; 8]>,
}

/// Whether the disk still holds every frame from `start` to `end`, which lie in the segments `live`.
pub(crate) fn is_whole(
    disk: &dyn Disk,
    salt: &Salt,
    live: &[u32],
    (start, end): (Position, Position),
    pace: &mut Pacer<'_>,
) -> Result<bool> {
    let (mut link, mut offset) = (start.link, start.offset as usize);
    for &segment in live.iter().skip_while(|segment| **segment != start.segment) {
        let until = if segment == end.segment { end.offset as usize } else { usize::MAX };
        let read = disk.reread_segment(segment, offset..until, pace)?;
        let Some(mut rest) = read.bytes.get(offset..) else { return Ok(false) };
        while link != end.link
            && let Some(frame) = frame::parse(rest, salt, &link)
        {
            (link, rest) = (frame.link, &rest[frame.bytes.len()..]);
        }
        if link == end.link {
            return Ok(true);
        }
        offset = 0;
    }
    Ok(false)
}

impl Log {
    /// Goes on from the end of a trail that is whole. Nothing may be answered before its first flush.
    pub fn resume(disk: Arc<dyn Disk>, salt: Salt, segment_len: u64, mut trail: Trail) -> Self {
        let unwritten = trail.take_unflushed().collect();
        let segments = Arc::new(Segments::new(segment_len, trail.spares(), trail.live));
        Self { disk, segments, salt, end: trail.end, buffer: vec![0; HEADER_LEN], unwritten, last_word: None }
    }

    pub fn push(&mut self, record: &impl BorshSerialize) {
        record.serialize(&mut self.buffer).expect("encoding to memory cannot fail");
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.buffer.len() - HEADER_LEN + self.unwritten.iter().map(|(frame, _)| frame.len()).sum::<usize>()
    }

    /// The end of what is durable.
    pub fn end(&self) -> Position {
        self.end
    }

    /// Makes a frame of what was pushed, and shows its payload. `None` unless that is all that a flush would write.
    pub fn finish_only_frame(&mut self) -> Result<Option<(Link, &[u8])>> {
        if !self.unwritten.is_empty() || self.unflushed_bytes() == 0 {
            return Ok(None);
        }
        let finished = self.finish_frame()?;
        self.unwritten.push_back(finished);
        Ok(self.unwritten.back().map(|(frame, end)| (end.link, frame::payload(frame))))
    }

    /// Writes what was pushed as one frame, and returns its length. On a full disk it may be called again.
    pub fn flush(&mut self) -> Result<u64> {
        let mut written = 0;
        while self.unflushed_bytes() > 0 {
            let (mut frame, end) = match self.unwritten.pop_front() {
                Some(unwritten) => unwritten,
                None => self.finish_frame()?,
            };
            if let Err(error) = write_frame(&*self.disk, &frame, end) {
                self.unwritten.push_front((frame, end));
                return Err(error);
            }
            (self.end, self.last_word) = (end, frame.last_chunk().copied());
            written += frame.len() as u64;
            if self.buffer.len() == HEADER_LEN {
                frame.truncate(HEADER_LEN);
                frame.shrink_to(KEPT_BUFFER);
                self.buffer = frame;
            }
        }
        Ok(written)
    }

    fn finish_frame(&mut self) -> Result<(Vec<u8>, Position)> {
        let len = frame::padded(self.buffer.len()) as u64;
        let Position { mut segment, mut offset, .. } = self.end;
        // With no other ready the segment grows instead, which is slower but far quicker than waiting.
        if self.end.lacks_room(len, self.segments.len)
            && let Some(next) = self.segments.advance(&*self.disk)?
        {
            (segment, offset) = (next, 0);
        }
        let mut frame = std::mem::replace(&mut self.buffer, vec![0; HEADER_LEN]);
        let link = frame::finish(&mut frame, &self.salt, &self.end.link);
        Ok((frame, Position { link, segment, offset: offset + len }))
    }

    /// Flushes bytes that are there already, to see that the disk still takes writes.
    pub fn probe(&self) -> Result<()> {
        let Some(word) = self.last_word else { return Ok(()) };
        self.disk.write_segment(self.end.segment, self.end.offset - word.len() as u64, &word)
    }
}
