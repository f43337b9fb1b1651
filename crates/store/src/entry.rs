//! The records that a frame's payload is a run of.

use std::io;

use borsh::BorshDeserialize;
use quorum::Change;

/// The first byte of a log record.
pub(crate) const OPENED: u8 = 0;
pub(crate) const CHANGE: u8 = 1;

pub(crate) struct Entry {
    pub change: Change,
}

pub(crate) fn decode_all(mut payload: &[u8]) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while let Some(&kind) = payload.split_off_first() {
        match kind {
            OPENED => _ = <[u8; 32]>::deserialize(&mut payload)?,
            CHANGE => entries.push(Entry { change: Change::deserialize(&mut payload)? }),
            other => return Err(io::Error::other(format!("unknown kind of record {other}"))),
        }
    }
    Ok(entries)
}
