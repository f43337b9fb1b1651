//! Following the log at a start, from the checkpoint to its end, and seeing whether that end is the true one.

use std::fmt::Display;

use quorum::Change;

use crate::{
    Error, Result,
    entry::{self, Entry},
    frame::{self, HEADER_LEN, Link},
    identity::Salt,
    log::Position,
    medium::{Disk, Patience, Sectors},
    parallel,
};

/// What a start finds of the log.
#[derive(Default)]
pub(crate) struct Trail {
    /// The checkpoint's frame, and each one after it.
    pub chain: Vec<Link>,
    /// The later ones.
    pub frames: Vec<Frame>,
    /// The last durable witness that they name.
    pub named: entry::Named,
    pub bytes: u64,
    pub end: Position,
    /// Empty if it is the checkpoint's.
    pub newest_frame: Vec<u8>,
    /// One more frame, from the witness's copy, and where it is to end. The chain has it, and the disk not yet.
    pub extension: Option<(Vec<u8>, Position)>,
    pub segment_count: u32,
    pub live: Vec<u32>,
    /// What shows that frames are lost.
    pub damage: Option<String>,
    /// An unreadable sector lies where one more frame would.
    pub may_go_on: bool,
}

pub(crate) struct Frame {
    pub number: u64,
    pub entries: Vec<Entry>,
    /// If this is a late copy, the frames that were written in its place and since.
    pub overtaken: Vec<Frame>,
}

impl Frame {
    /// In the order in which they count.
    pub fn changes(&self) -> Vec<&Change> {
        let own = self.entries.iter().map(|entry| &entry.change);
        own.chain(self.overtaken.iter().flat_map(Self::changes)).collect()
    }
}

pub(crate) fn undecodable(frame: u64, cause: &dyn Display) -> Error {
    Error::Unreadable(format!("log frame {frame}: {cause}"))
}

impl Trail {
    /// Of a log that cannot be followed, because the checkpoint's place in it is not known.
    pub fn at(start: Position) -> Self {
        Self { chain: vec![start.link], end: start, live: vec![start.segment], ..Self::default() }
    }

    /// Sectors that nothing needs cost only a moment. `is_enough` may know that the trail holds all that matters.
    pub fn follow(
        disk: &dyn Disk,
        salt: &Salt,
        start: Position,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Result<Self> {
        let trail = Self::follow_with(disk, salt, start, Patience::Brief)?;
        match trail.may_go_on && !is_enough(&trail) {
            true => Self::follow_with(disk, salt, start, Patience::Long),
            false => Ok(trail),
        }
    }

    fn follow_with(disk: &dyn Disk, salt: &Salt, start: Position, patience: Patience) -> Result<Self> {
        let mut trail = Self { segment_count: disk.segment_count()?, ..Self::at(start) };
        let segments = 0..trail.segment_count;
        for segment in segments.clone().chain([start.segment]) {
            if !disk.has_segment(segment)? {
                trail.damage = Some(format!("log segment {segment} is missing"));
            }
        }
        let first_number = |segment| {
            let header = disk.read_segment(segment, 0..HEADER_LEN, patience)?;
            Ok(frame::number(&header.bytes, salt))
        };
        let first_numbers = segments.clone().map(first_number).collect::<Result<Vec<_>>>()?;

        let mut read = disk.read_segment(start.segment, start.offset as usize..usize::MAX, patience)?;
        let mut newest = start.offset as usize..start.offset as usize;
        if newest.end > read.bytes.len() {
            let damage = Some("the log ends before the checkpoint".to_owned());
            return Ok(Self { damage, may_go_on: !read.unreadable.is_empty(), ..trail });
        }
        'segments: loop {
            while let Some(frame) = frame::parse(&read.bytes[newest.end..], salt, &trail.end.link) {
                let (link, segment) = (frame.link, trail.live[trail.live.len() - 1]);
                trail.add(link, frame.payload, frame.bytes.len())?;
                newest = newest.end..newest.end + frame.bytes.len();
                trail.end = Position { link, segment, offset: newest.end as u64 };
            }
            // Torn writes can leave several segments that claim the next number. At most one is whole.
            let next_number = Some(trail.end.link.number + 1);
            for segment in segments.clone().filter(|n| first_numbers[*n as usize] == next_number) {
                let next = disk.read_segment(segment, 0..usize::MAX, patience)?;
                if frame::parse(&next.bytes, salt, &trail.end.link).is_some() {
                    (read, newest) = (next, 0..0);
                    trail.live.push(segment);
                    continue 'segments;
                }
            }
            break;
        }

        let mut sequels = parallel::map(disk.threads(), &trail.spares(), |spare| {
            Ok(trail.sequel_in(&disk.read_segment(*spare, 0..usize::MAX, patience)?, 0, salt))
        })?;
        sequels.push(trail.sequel_in(&read, newest.end, salt));
        trail.may_go_on = sequels.iter().any(|(_, is_unreadable)| *is_unreadable);
        if let Some(later) = sequels.iter().find_map(|(later, _)| *later) {
            let next = trail.end.link.number + 1;
            trail.damage = Some(format!("log frame {next} is unreadable, yet frame {later} was written"));
        }
        trail.newest_frame = read.bytes[newest].to_vec();
        Ok(trail)
    }

    fn add(&mut self, link: Link, payload: &[u8], len: usize) -> Result<()> {
        let late_copy = self.named.late_copy;
        let entries =
            entry::decode_all(payload, &mut self.named).map_err(|cause| undecodable(link.number, &cause))?;
        let overtaken = match self.named.late_copy.filter(|now| Some(*now) != late_copy) {
            Some(first) => self.frames.extract_if(.., |frame| frame.number >= first.number).collect(),
            None => Vec::new(),
        };
        self.chain.push(link);
        self.frames.push(Frame { number: link.number, entries, overtaken });
        self.bytes += len as u64;
        Ok(())
    }

    /// Adds a frame where the log would have put it, so that it needs no room either.
    pub fn extend(&mut self, payload: &[u8], salt: &Salt, segment_len: u64) -> Result<()> {
        let mut frame = [&[0; HEADER_LEN], payload].concat();
        let link = frame::finish(&mut frame, salt, &self.end.link);
        let (mut end, len) = (Position { link, ..self.end }, frame.len() as u64);
        if end.lacks_room(len, segment_len)
            && let Some(&spare) = self.spares().first()
        {
            (end.segment, end.offset) = (spare, 0);
            self.live.push(spare);
        }
        self.add(link, payload, frame.len())?;
        self.extension = Some((frame, Position { offset: end.offset + len, ..end }));
        Ok(())
    }

    /// The frames that must be written, in this order, before anything rests on them.
    ///
    /// The newest may be in the page cache only. After a failed flush the kernel even counts it as clean, so flushing
    /// it takes writing it again.
    pub fn take_unflushed(&mut self) -> impl Iterator<Item = (Vec<u8>, Position)> + use<> {
        let newest = Some((std::mem::take(&mut self.newest_frame), self.end));
        newest.filter(|(frame, _)| !frame.is_empty()).into_iter().chain(self.extension.take())
    }

    /// The segments that the log does not run through.
    pub fn spares(&self) -> Vec<u32> {
        (0..self.segment_count).filter(|segment| !self.live.contains(segment)).collect()
    }

    /// Some frame from `at` on that no torn end explains, and whether a next frame at `at` would be unreadable.
    fn sequel_in(&self, segment: &Sectors, at: usize, salt: &Salt) -> (Option<u64>, bool) {
        let (rest, next) = (&segment.bytes[at..], self.end.link.number + 1);
        let end = at.saturating_add(frame::claimed_len(rest, salt, next).unwrap_or(HEADER_LEN));
        let is_unreadable = segment.unreadable.iter().any(|bad| bad.start < end && at < bad.end);
        // If it is whole now, it was unreadable when the log was followed.
        let was_unreadable = frame::parse(rest, salt, &self.end.link).is_some();
        (frame::find_beyond(rest, salt, next), is_unreadable || was_unreadable)
    }
}
