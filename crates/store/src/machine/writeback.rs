//! Flushes the engine's files as they grow. Left alone, it flushes each in one piece when it is complete,
//! and the log waits behind all of it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
};

use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context};

use super::pace::Pace;

#[derive(Clone)]
pub(super) struct Writeback {
    /// Where the engine keeps its sorted files, which it names by a counter.
    pub folder: PathBuf,
    pub pace: Pace,
}

/// Follows one commit or merge.
pub(super) struct Meter {
    writeback: Writeback,
    uncounted: usize,
    /// Files that grew during the last chunk, each with its flushed length.
    growing: Vec<(File, u64)>,
    /// The first file not yet looked at.
    next_name: Option<u64>,
}

impl Writeback {
    pub fn meter(&self) -> Meter {
        Meter { writeback: self.clone(), uncounted: 0, growing: Vec::new(), next_name: None }
    }
}

impl Meter {
    pub fn count(&mut self, bytes: usize) -> io::Result<()> {
        self.uncounted += bytes;
        if self.uncounted >= self.writeback.pace.chunk() {
            self.uncounted = 0;
            self.follow_new_files()?;
            self.writeback.pace.clone().flush(|| self.flush_growing())?;
        }
        Ok(())
    }

    fn flush_growing(&mut self) -> io::Result<()> {
        for (file, flushed) in std::mem::take(&mut self.growing) {
            let len = file.metadata()?.len();
            if len > flushed {
                file.sync_data()?;
                self.growing.push((file, len));
            }
        }
        Ok(())
    }

    fn follow_new_files(&mut self) -> io::Result<()> {
        let mut next = match self.next_name {
            Some(next) => next,
            // A commit and a merge can run at once, so this job's first file is one of the newest two.
            None => self.highest_name()?.saturating_sub(1),
        };
        loop {
            match File::open(self.writeback.folder.join(next.to_string())) {
                Ok(file) => self.growing.push((file, 0)),
                Err(cause) if cause.kind() == ErrorKind::NotFound => {
                    if !self.writeback.folder.join((next + 1).to_string()).exists() {
                        break;
                    }
                }
                Err(cause) => return Err(cause),
            }
            next += 1;
        }
        self.next_name = Some(next);
        Ok(())
    }

    fn highest_name(&self) -> io::Result<u64> {
        fs::read_dir(&self.writeback.folder)?.try_fold(0, |highest: u64, entry| {
            Ok(highest.max(entry?.file_name().to_str().and_then(|name| name.parse().ok()).unwrap_or(0)))
        })
    }
}

/// A filter that keeps everything is the engine's one way to be called during a merge.
impl Factory for Writeback {
    fn name(&self) -> &str {
        "writeback"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.meter())
    }
}

impl CompactionFilter for Meter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.count(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}
