//! Copies on a full disk, whose reserve has room for a state of each channel and for no history.
//!
//! A freeze needs no history. A penalty does, but every majority has a replica that saved those rows itself.

use super::stalls::take_state_with_gap;
use crate::{Gap, RecordCopy, replica::core::Core};

/// To be called with each copy just before it is taken. The gap that it leaves is mended once there is room.
pub(in crate::replica) fn spare_reserve(core: &mut Core, copy: &mut RecordCopy) {
    if core.disk.is_full && (copy.more_from.is_some() || !copy.history.is_empty()) {
        copy.history.clear();
        take_state_with_gap(core, copy, Gap::FIRST_PLACE);
    }
}
