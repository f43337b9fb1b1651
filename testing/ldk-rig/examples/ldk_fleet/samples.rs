//! What each process measures, as lines of JSON in a file of its own. The report joins them by the clock.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    mem,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Times are in microseconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Metric {
    /// The router's peers begin to pay, with the number of routers in the fleet.
    Began,
    Ended,
    /// The router's coins on chain are right, with its number of channels.
    Counted,
    Hop,
    Payment,
    Failure,
    Takeover,
    Step,
    Commit,
    Encoding,
    RouterCpu,
    RouterMemory,
    /// These are of a replicas' machine.
    ReplicaCpu,
    ReplicaMemory,
    Logged,
    Written,
    Values,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub second: u64,
    pub metric: Metric,
    /// The number of a router, or of a replicas' machine.
    pub source: usize,
}

pub type Sample = (Label, Vec<u64>);

static UNWRITTEN: Mutex<BTreeMap<Label, Vec<u64>>> = Mutex::new(BTreeMap::new());
static FILE: OnceLock<Mutex<File>> = OnceLock::new();

pub fn second() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

pub fn note(metric: Metric, source: usize, value: u64) {
    UNWRITTEN.lock().entry(Label { second: second(), metric, source }).or_default().push(value);
}

pub fn note_time(metric: Metric, source: usize, time: Duration) {
    note(metric, source, time.as_micros() as u64);
}

pub fn write_to(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join(format!("{:016x}.jsonl", rand::random::<u64>())))?;
    FILE.get_or_init(|| file.into());
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_secs(1));
            flush().expect("the samples can be written");
        }
    });
    Ok(())
}

pub fn flush() -> Result<()> {
    let mut file = FILE.get().context("the samples have no file")?.lock();
    let (samples, mut lines) = (mem::take(&mut *UNWRITTEN.lock()), String::new());
    for sample in samples {
        lines += &(serde_json::to_string(&sample)? + "\n");
    }
    Ok(file.write_all(lines.as_bytes())?)
}

pub fn read(folders: &[PathBuf]) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for folder in folders {
        for entry in fs::read_dir(folder).with_context(|| format!("reading {}", folder.display()))? {
            let (path, text) =
                entry.and_then(|entry| Ok((entry.path(), fs::read_to_string(entry.path())?)))?;
            // A kill can cut the last line short.
            for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
                samples
                    .push(serde_json::from_str(line).with_context(|| format!("reading {}", path.display()))?);
            }
        }
    }
    Ok(samples)
}
