//! BOLT 3 transactions and scripts with `option_anchors`, for either side, from public data.
//!
//! A commitment's *owner* is the side that can publish it.

mod commitment;
mod funding;
pub(crate) mod keys;
mod scripts;

pub use commitment::{CommitmentTx, HtlcOutput, commitment_number, obscuring_factor};
pub use funding::{
    closing_tx, funding_outpoint, funding_script, funding_sighash, funding_witness, is_signed_by_holder,
};
pub use keys::{Derivation, Known};
pub use scripts::{Scripts, anchor_script, htlc_witness, payment_script, to_remote_script};
