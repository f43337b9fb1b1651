//! The list of what the channels' files hold. Without it, a file that is missing or cut short would go unnoticed.
//!
//! It is borsh with a BLAKE3 hash at its end, and gives each file's length and its runs of sound pages. One that is
//! older than the generation which the table or the log names makes all of history a gap.

use std::{collections::BTreeMap, fs::File, io::Write, ops::Range, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;
use quorum::Place;

use crate::{
    Error, Result,
    machine::{
        create_whole,
        pace::Pace,
        reading::{Reading, Source},
        root::Root,
    },
    medium::Patience,
    sealed::unseal,
};

/// Losing the catalog makes all of history a gap, so one bad sector must not take it.
pub(super) const COPIES: [&str; 2] = ["catalog", "catalog-copy"];

/// Pages of one file whose rows ascend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub file: u32,
    pub pages: Range<u64>,
    /// No row lies outside these.
    pub first: Place,
    pub last: Place,
}

/// One channel's part. It has a single run, unless older rows came after newer ones or damage has split it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Shelf {
    /// How many pages have been written to each file.
    pub files: Vec<u64>,
    pub runs: Vec<Run>,
}

impl Shelf {
    /// The empty run in which rows from this place on are best written.
    pub fn room_for(&self, place: Place) -> Run {
        let can_grow = |run: &&Run| run.last < place && run.pages.end == self.files[run.file as usize];
        let (file, end) = match self.runs.iter().filter(can_grow).max_by_key(|run| run.last) {
            Some(run) => (run.file, run.pages.end),
            None => (self.files.len() as u32, 0),
        };
        Run { file, pages: end..end, first: place, last: place }
    }

    pub fn add(&mut self, added: Run) {
        self.files.resize(self.files.len().max(added.file as usize + 1), 0);
        self.files[added.file as usize] = added.pages.end;
        match self.runs.iter_mut().find(|run| run.file == added.file && run.pages.end == added.pages.start) {
            Some(run) => (run.pages.end, run.last) = (added.pages.end, added.last),
            None => self.runs.push(added),
        }
    }

    /// Undoes [`Shelf::cut_out`]. A row may lie across the border, so the pages join their neighbours' run.
    pub fn put_back(&mut self, mut hole: Run) {
        self.cut_out(&hole);
        let (file, pages) = (hole.file, hole.pages.clone());
        let touches = |run: &mut Run| {
            run.file == file && (run.pages.end == pages.start || run.pages.start == pages.end)
        };
        for run in self.runs.extract_if(.., touches) {
            hole.pages = hole.pages.start.min(run.pages.start)..hole.pages.end.max(run.pages.end);
            (hole.first, hole.last) = (hole.first.min(run.first), hole.last.max(run.last));
        }
        self.runs.push(hole);
    }

    pub fn cut_out(&mut self, hole: &Run) {
        let sides = |run: Run| {
            if run.file != hole.file || run.pages.end <= hole.pages.start || hole.pages.end <= run.pages.start
            {
                return vec![run];
            }
            let before = Run { pages: run.pages.start..hole.pages.start, last: hole.first, ..run.clone() };
            vec![before, Run { pages: hole.pages.end..run.pages.end, first: hole.last, ..run }]
        };
        self.runs = self.runs.drain(..).flat_map(sides).filter(|run| !run.pages.is_empty()).collect();
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Catalog {
    /// Goes up with each writing. The young table names the one that it relies on.
    pub generation: u64,
    /// While an earlier release's table is being moved, the first key that has not been.
    pub unmoved: Option<Vec<u8>>,
    pub shelves: BTreeMap<ChannelName, Arc<Shelf>>,
}

impl Catalog {
    /// `None` if this copy is missing or damaged.
    pub fn read(root: &Root, path: &Path, source: Source, patience: Patience) -> Result<Option<Self>> {
        let bytes = Reading::new(root, &root.named(path), source, patience).whole()?;
        root.check_in_place()?;
        let parse = |body| {
            Self::try_from_slice(body)
                .map_err(|cause| Error::Unreadable(format!("the history's catalog: {cause}")))
        };
        bytes.as_deref().and_then(unseal).map(parse).transpose()
    }
}

pub(super) fn write_copy(path: &Path, bytes: &[u8], pace: &Pace) -> Result<()> {
    let fill = |file: &mut File| {
        bytes.chunks(pace.chunk()).try_for_each(|chunk| {
            file.write_all(chunk)?;
            pace.flush(|| file.sync_data())
        })
    };
    create_whole(path, fill).map(drop)
}
