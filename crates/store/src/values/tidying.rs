//! Emptying the files that are mostly waste, and the records in which an earlier release kept values.

use std::collections::BTreeSet;

use quorum::Value;

use super::{Bytes, Filed, Values, index::Index};
use crate::Result;

/// Moved in one step, for which a checkpoint may have to wait.
const BYTES_AT_A_TIME: u64 = 32 << 20;

/// Values that have been read, each with where it lay.
pub(crate) struct Move(Vec<(Filed, Value)>);

impl Move {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Index {
    /// Each with the bytes that are in use, the emptiest first. Half of a file is waste, so a byte is written twice
    /// at most on average. A full disk makes do with a quarter.
    fn wasteful_files(&self, is_full: bool, least_waste: u64) -> Vec<(u64, u64)> {
        let quarters_used = if is_full { 3 } else { 2 };
        let mut files = Vec::from_iter(
            self.files
                .iter()
                .filter(|(_, usage)| usage.used > 0 && 4 * usage.used <= quarters_used * usage.len),
        );
        // Such a file cannot be emptied until it is mended.
        let with_damage =
            BTreeSet::from_iter(self.damaged.iter().filter_map(|id| Some(self.get(*id)?.location()?.file)));
        files.retain(|(file, _)| !with_damage.contains(file));
        // Most values are soon replaced, which empties their file for nothing.
        if !is_full && files.iter().map(|(_, usage)| usage.len - usage.used).sum::<u64>() < least_waste {
            return Vec::new();
        }
        files.sort_unstable_by_key(|(_, usage)| usage.used);
        files.into_iter().map(|(file, usage)| (*file, usage.used)).collect()
    }

    fn unused_files(&self) -> impl Iterator<Item = u64> {
        let files = self.files.iter().filter(|(_, usage)| usage.used == 0 && self.unrecorded.is_empty());
        files.map(|(file, _)| *file)
    }
}

impl Values {
    pub fn has_any_in_records(&self) -> bool {
        !self.index.read().in_records.is_empty()
    }

    pub fn file_of(&self, id: quorum::ValueName) -> Option<u64> {
        Some(self.index.read().get(id)?.location()?.file)
    }

    pub fn is_untidy(&self, is_full: bool, least_waste: u64) -> bool {
        let index = self.index.read();
        !index.in_records.is_empty()
            || index.unused_files().next().is_some()
            || !index.wasteful_files(is_full, least_waste).is_empty()
    }

    /// The values to move next.
    pub fn read_for_move(&self, is_full: bool, least_waste: u64, headroom: u64) -> Result<Move> {
        // The rest of the headroom is for their records.
        let most = if is_full { headroom / 2 } else { BYTES_AT_A_TIME };
        let (files, mut values, mut taken) =
            (self.index.read().wasteful_files(is_full, least_waste), Vec::new(), 0);
        for (file, used) in files {
            if taken > 0 && taken + used > most {
                break;
            }
            values.extend(self.read_file(file, None)?);
            taken += used;
        }
        // Moving these takes room until the table is merged, so a full disk leaves them.
        let index = self.index.read();
        for filed in index.in_records.iter().filter(|_| !is_full).filter_map(|id| index.get(*id)) {
            let (Bytes::InRecord(bytes), true) = (&filed.bytes, taken < most) else { break };
            taken += bytes.len() as u64;
            values.push((filed.clone(), filed.with(bytes.clone())));
        }
        Ok(Move(values))
    }

    pub fn finish_move(&self, Move(values): &Move) -> Result<()> {
        let unmoved = values.iter().filter(|(filed, _)| self.index.read().still_has(filed));
        self.write(&Vec::from_iter(unmoved.map(|(_, value)| value)), |_| {})
    }

    /// A file that is unused stays so, since values go only to new ones.
    pub fn remove_unused_files(&self) -> Result<()> {
        let unused = Vec::from_iter(self.index.read().unused_files());
        for file in unused {
            self.disk.remove_value_file(file)?;
            self.index.write().files.remove(&file);
        }
        Ok(())
    }
}
