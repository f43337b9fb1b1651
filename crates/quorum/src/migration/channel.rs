//! A channel's record, in versions 1 to 4.

use std::io;

use borsh::BorshDeserialize;

use crate::Channel;

/// Reads what follows the version. `record` has the fields that come before it.
pub fn read(mut record: Channel, version: u8, reader: &mut impl io::Read) -> io::Result<Channel> {
    // Version 1 ended here, in a bool.
    if version < 2 {
        return Ok(Channel { pruned: version == 1, ..record });
    }
    (record.pruned, record.past_htlcs) = BorshDeserialize::deserialize_reader(reader)?;
    if version >= 3 {
        record.proven = BorshDeserialize::deserialize_reader(reader)?;
        // The setback that this proof opened is over, so it stops only its channel.
        record.displaced = record.proven;
    }
    if version >= 4 {
        record.veto = BorshDeserialize::deserialize_reader(reader)?;
    }
    Ok(record)
}
