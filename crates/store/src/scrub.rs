//! Verifying every file while the store runs, so that damage is mended before the copy is needed.
//!
//! Memory still holds all that the log, the records and the identity say, so those are simply written again.
//! Only history and values have to come from peers.

use std::sync::atomic::Ordering::Relaxed;

use tracing::warn;

use crate::{Result, Upkeep, frame::HEADER_LEN, log, medium::Pacer};

/// That is 256 MiB, so that a pass comes back to the log and the records within a minute or so.
const SEGMENTS_OF_VALUES: u64 = 32;

impl Upkeep {
    /// One pass. `pace` hears of each read, and may sleep, or fail to end the pass.
    pub fn scrub(&self, pace: &mut Pacer<'_>) -> Result<()> {
        if self.disk.restore_identity()? {
            warn!("the identity file was damaged, and has been written again");
            self.health.found_damage();
        }
        self.scrub_log(pace)?;
        self.scrub_spares(pace)?;
        self.records.verify(pace)?;
        self.stored_history.table.verify(pace)?;
        self.values
            .scrub((SEGMENTS_OF_VALUES * self.segments.len).max(quorum::MAX_VALUE_BYTES as u64), pace)?;
        self.health.scrubs.fetch_add(1, Relaxed);
        self.health.suspects_damage.store(false, Relaxed);
        Ok(())
    }

    /// A start that cannot read how a spare begins cannot rule out that the log went on there.
    fn scrub_spares(&self, pace: &mut Pacer<'_>) -> Result<()> {
        for spare in self.segments.spares() {
            if !self.disk.reread_segment(spare, 0..HEADER_LEN, pace)?.unreadable.is_empty() {
                warn!(spare, "a spare log segment has a bad sector, and is made anew");
                self.health.found_damage();
                self.segments.replace_spare(&*self.disk, spare)?;
            }
        }
        Ok(())
    }

    fn scrub_log(&self, pace: &mut Pacer<'_>) -> Result<()> {
        let was_missing = self.segments.restore_missing(&*self.disk)?;
        let (start, end) = *self.log_span.lock();
        let live = self.segments.live();
        // A checkpoint meanwhile may have let the segments be written over.
        let is_damaged = !self.health.log_is_damaged()
            && !log::is_whole(&*self.disk, &self.salt, &live, (start, end), pace)?
            && self.log_span.lock().0 == start;
        if is_damaged || was_missing {
            warn!("the log is damaged, and a checkpoint will take its place");
            self.health.found_log_damage();
        }
        Ok(())
    }
}
