//! A replica's own record, in versions 1 to 4.

use std::io;

use borsh::BorshDeserialize;

use crate::{Birth, Meta, Vector};

/// Reads what follows the version. `meta` has the fields that come before it.
pub fn read(mut meta: Meta, version: u8, reader: &mut impl io::Read) -> io::Result<Meta> {
    // Version 1 ended here, in a bool.
    if version < 2 {
        // The first release took an incarnation at its first start, so only a store that never ran has none.
        let birth = (meta.vector != Vector::default()).then_some(Birth::FIRST_RELEASE);
        return Ok(Meta { blank: version == 1, birth, ..meta });
    }
    (meta.blank, meta.birth, meta.rejoined, meta.excluded) = BorshDeserialize::deserialize_reader(reader)?;
    if version >= 3 {
        meta.origin = BorshDeserialize::deserialize_reader(reader)?;
        meta.setback = super::setback::read(version, reader)?;
    }
    Ok(meta)
}
