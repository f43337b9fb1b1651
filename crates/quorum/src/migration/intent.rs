//! A seal's intent in disk formats 1 to 4: a bool, and a deadline whose top two bits were flags.

use std::io;

use borsh::BorshDeserialize;

use crate::{CloseKind, Intent};

const UNDATED: u32 = 1 << 31;
const UNASKED: u32 = 1 << 30;

/// A forced one does not say whether it was once cooperative, and is read as if it never was.
pub fn read(cooperative: bool, reader: &mut impl io::Read) -> io::Result<Intent> {
    Ok(match u32::deserialize_reader(reader)? {
        height if cooperative => Intent::cooperative(height),
        marked @ UNDATED.. => CloseKind::Ordered.within(marked - UNDATED),
        marked @ UNASKED.. => Intent::unasked(marked - UNASKED),
        height => Intent::ordered(height),
    })
}
