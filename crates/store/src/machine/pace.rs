//! Keeps background writes from queueing ahead of the log's flushes.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Background writers flush a chunk at a time: the most that a log flush finds ahead of it from each.
pub(super) const LEAST_CHUNK: usize = 256 << 10;
const MOST_CHUNK: usize = 8 << 20;

const BULK_CHUNK_IN_A_HURRY: usize = 2 << 20;

const CHUNKS_FREED_AT_A_TIME: u64 = 16;

/// With the least chunk, about 90 MB/s: three times what checkpoints write at 30,000 updates a second.
const PAUSE: Duration = Duration::from_millis(2);

/// Where a flush is slow whatever its size, chunks grow to keep up this many bytes a second. Otherwise
/// checkpoints would never end there, and the log that the next start must read would grow without bound.
const LEAST_RATE: f64 = 32e6;

/// A disk is slow when the log's flushes take this long on average.
const SLOW_FLUSH: Duration = Duration::from_millis(15);

#[derive(Clone, Default)]
pub(super) struct Pace(Arc<Shared>);

#[derive(Default)]
struct Shared {
    hurry: AtomicBool,
    chunk: AtomicUsize,
    /// A moving average of the log's flushes.
    flush_micros: AtomicU32,
}

impl Pace {
    pub fn set_hurry(&self, hurry: bool) {
        self.0.hurry.store(hurry, Relaxed);
    }

    pub fn log_flushed(&self, took: Duration) {
        // Capped, so that one hiccup of a fast disk does not count as many.
        let micros = took.min(10 * SLOW_FLUSH).as_micros() as u32;
        self.0.flush_micros.store((self.0.flush_micros.load(Relaxed) * 31 + micros) / 32, Relaxed);
    }

    pub fn disk_is_slow(&self) -> bool {
        Duration::from_micros(self.0.flush_micros.load(Relaxed).into()) >= SLOW_FLUSH
    }

    /// How much to write before the next flush.
    pub fn chunk(&self) -> usize {
        self.0.chunk.load(Relaxed).max(LEAST_CHUNK)
    }

    /// The same for values, which can come faster than small chunks are flushed.
    pub fn bulk_chunk(&self) -> usize {
        if self.0.hurry.load(Relaxed) { self.chunk().max(BULK_CHUNK_IN_A_HURRY) } else { self.chunk() }
    }

    /// Flushes a chunk, and leaves the disk to the log for a moment.
    pub fn flush(&self, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.flush_and_pause(flush, if self.0.hurry.load(Relaxed) { Duration::ZERO } else { PAUSE })
    }

    /// Bulk hurries by larger chunks alone. Without the pauses it would starve the other logs on a shared disk.
    pub fn flush_bulk(&self, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.flush_and_pause(flush, PAUSE)
    }

    fn flush_and_pause(&self, flush: impl FnOnce() -> io::Result<()>, pause: Duration) -> io::Result<()> {
        let start = Instant::now();
        flush()?;
        self.learn(start.elapsed());
        std::thread::sleep(pause);
        Ok(())
    }

    /// Gives back a deleted file's space. All at once, the discards would hold up the log for milliseconds.
    pub fn free_in_steps(&self, file: &File) -> io::Result<()> {
        let found = file.metadata()?;
        // With a name left, a reader is still using it.
        let mut left = if found.nlink() == 0 { found.len() } else { 0 };
        while left > 0 {
            left = left.saturating_sub(CHUNKS_FREED_AT_A_TIME * self.chunk() as u64);
            file.set_len(left)?;
            self.flush(|| file.sync_all())?;
        }
        Ok(())
    }

    /// A chunk at most doubles, so that one hiccup of a fast disk costs the log little.
    fn learn(&self, took: Duration) {
        let wanted = (took.as_secs_f64() * LEAST_RATE) as usize;
        self.0.chunk.store(wanted.min(2 * self.chunk()).min(MOST_CHUNK), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flushes_for_32_mib(pace: &Pace, each: Duration) -> usize {
        let chunks = std::iter::repeat_with(|| (pace.chunk(), pace.learn(each)).0);
        chunks.scan(0, |done, chunk| (*done < 32 << 20).then(|| *done += chunk)).count()
    }

    #[test]
    fn chunks_are_large_only_while_flushes_are_slow() {
        let (pace, quick, slow) = (Pace::default(), Duration::from_millis(5), Duration::from_millis(200));
        assert_eq!(flushes_for_32_mib(&pace, quick), 128);
        assert_eq!(flushes_for_32_mib(&pace, slow), 9);
        pace.learn(quick);
        assert_eq!(pace.chunk(), LEAST_CHUNK);
        pace.learn(Duration::from_secs(1));
        assert_eq!(pace.chunk(), 2 * LEAST_CHUNK);
    }

    #[test]
    fn a_disk_is_slow_after_a_run_of_slow_flushes_and_not_after_one() {
        let pace = Pace::default();
        let is_slow_after = |count, millis| {
            (0..count).for_each(|_| pace.log_flushed(Duration::from_millis(millis)));
            pace.disk_is_slow()
        };
        assert!(!is_slow_after(1, 5000));
        assert!(is_slow_after(32, 30));
        assert!(!is_slow_after(32, 1));
    }
}
