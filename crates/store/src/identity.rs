//! Whose data a folder holds, and in which format.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Error, Result,
    error::damaged,
    sealed::{seal, unseal},
};

const MAGIC: [u8; 8] = *b"qw-store";

/// Every later version must keep the magic and the version first, and the checksum last.
pub const FORMAT_VERSION: u32 = 7;

/// The replica that a store serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    /// Any value that is fixed for a cluster's life and differs between clusters.
    pub cluster: [u8; 32],
    pub replica: u8,
}

impl Owner {
    /// A cluster's id, as a store names it.
    pub fn cluster_of(id: [u8; 16]) -> [u8; 32] {
        std::array::from_fn(|place| id.get(place).copied().unwrap_or(0))
    }
}

/// Random for each store. It keys the log's checksums, so that no client can plant a frame inside an update.
pub(crate) type Salt = [u8; 32];

pub(crate) fn encode(owner: Owner, salt: Salt) -> Vec<u8> {
    seal(&(MAGIC, FORMAT_VERSION, owner, salt))
}

pub(crate) fn may_hold_a_setback(bytes: &[u8]) -> bool {
    bytes.strip_prefix(&MAGIC).is_some_and(|mut body| matches!(u32::deserialize(&mut body), Ok(3 | 4)))
}

pub(crate) fn check(bytes: &[u8], expected: Owner) -> Result<Salt> {
    let Some(mut body) = unseal(bytes).and_then(|body| body.strip_prefix(&MAGIC)) else {
        return damaged("the identity file fails its checksum");
    };
    if let Ok(version) = u32::deserialize(&mut body)
        && version > FORMAT_VERSION
    {
        return Err(Error::NewerFormat(version));
    }
    let Ok((found, salt)) = <(Owner, Salt)>::try_from_slice(body) else {
        return damaged("the identity file is malformed");
    };
    if found.cluster != expected.cluster {
        return Err(Error::OtherCluster);
    }
    if found.replica != expected.replica {
        return Err(Error::OtherReplica { found: found.replica, expected: expected.replica });
    }
    Ok(salt)
}
