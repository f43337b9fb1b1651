//! What the cluster declines although it is valid, and what defending the rest will cost. Nothing here does I/O or
//! knows of replicas.

mod admission;
mod ended_offers;
mod fee_room;
mod ledger;
mod margins;
mod mass_close;
mod parts;
mod prices;
mod rations;

pub use admission::{BYTES_PER_PAST_HTLC, Limits, Node, OverLimit, Undefended, admit_dust_limit};
pub use ended_offers::EndedOffers;
pub use fee_room::{FeeRoom, for_a_spike};
pub use ledger::Ledger;
pub use margins::{CLAIM_BLOCKS, GRACE_BLOCKS, LEAST_BLOCKS_TO_SETTLE};
pub use mass_close::MassClose;
pub use parts::{Demand, Draw, allot, guaranteed_sat, in_proportion, max_min_parts};
pub use prices::{HtlcBatch, Prices};
pub use rations::Rations;
