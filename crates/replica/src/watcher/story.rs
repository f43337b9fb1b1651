//! One log line for each event in a channel's closing.

use bitcoin::{Txid, hashes::Hash};
use channel::ChannelName;
use claims::Milestone;
use quorum::{Confirmed, Spender};
use tracing::{info, warn};

pub fn log(channel: ChannelName, milestone: Milestone) {
    match milestone {
        Milestone::Frozen { cause, holder_number, deadline } => {
            info!(%channel, cause = cause.to_string(), commitment = holder_number, deadline, "frozen")
        }
        Milestone::FundingSpent { by, txid, height, number: commitment } => match (by, by.describe()) {
            (Spender::Revoked | Spender::Unknown, by) => {
                warn!(%channel, by, commitment, %txid, height, "funding spent")
            }
            (_, by) => info!(%channel, by, commitment, %txid, height, "funding spent"),
        },
        Milestone::Confirmed(Confirmed { kind, txid, height, claimed_sat, swept_sat, fee_sat }) => {
            let (kind, txid) = (kind.name(), Txid::from_byte_array(txid));
            info!(%channel, kind, %txid, height, claimed_sat, swept_sat, fee_sat, "confirmed")
        }
        Milestone::Undone(txid) => warn!(%channel, %txid, "undone by a reorg"),
        Milestone::Resolved { by, swept_sat, fees_sat } => {
            info!(%channel, by = by.map(Spender::describe), swept_sat, fees_sat, "resolved")
        }
    }
}
