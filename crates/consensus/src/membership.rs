//! Which stores make up the cluster, and how one takes another's place.

pub(crate) mod birth;
pub(crate) mod decisions;
pub(crate) mod exclusion;
pub(crate) mod kinship;
pub(crate) mod moves;
pub(crate) mod successor;
pub(crate) mod twins;
