//! A channel in the node's own static backup, which shows what `listpeerchannels` does not.

use super::{Reader, peer::BoltId};

pub struct Backed {
    pub dbid: u64,
    pub id: BoltId,
    /// The number of the peer's oldest commitment that is not revoked.
    pub peers_number: Option<u64>,
}

impl Backed {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        Some(Self { dbid: r.u64()?, id: BoltId(r.array()?), peers_number: revocations(r) })
    }
}

fn revocations(r: &mut Reader) -> Option<u64> {
    let address_bytes = match r.skip(33)?.u8()? {
        1 => 4,
        2 => 16,
        4 => 35,
        5 => r.u8()?.into(),
        _ => return None,
    };
    // The port, the funding and the channel's type, and then the first of the TLV records.
    r.skip(address_bytes + 2 + 36 + 8)?.short()?;
    r.skip(4)?.u8().filter(|kind| *kind == 1)?;
    if r.u8()? == 0xfd {
        r.skip(2)?;
    }
    let (least_index, secrets) = (r.u64()?, r.u32()?);
    if secrets == 0 { Some(0) } else { (1u64 << 48).checked_sub(least_index) }
}
