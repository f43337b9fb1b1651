//! One log line for each event in a channel's closing.

use channel::ChannelName;
use claims::{Confirmed, Milestone};
use quorum::Spender;
use tracing::{info, warn};

pub fn log(channel: ChannelName, milestone: Milestone) {
    match milestone {
        Milestone::Frozen { cause, holder_number, deadline } => {
            info!(%channel, cause, commitment = holder_number, deadline, "frozen")
        }
        Milestone::FundingSpent { by, txid, height, number: commitment } => match (by, name(by)) {
            (Spender::Revoked | Spender::Unknown, by) => {
                warn!(%channel, by, commitment, %txid, height, "funding spent")
            }
            (_, by) => info!(%channel, by, commitment, %txid, height, "funding spent"),
        },
        Milestone::Confirmed(Confirmed { kind, txid, height, claimed_sat, swept_sat, fee_sat }) => {
            info!(%channel, kind, %txid, height, claimed_sat, swept_sat, fee_sat, "confirmed")
        }
        Milestone::Undone(txid) => warn!(%channel, %txid, "undone by a reorg"),
        Milestone::Resolved { by, swept_sat, fees_sat } => {
            info!(%channel, by = by.map(name), swept_sat, fees_sat, "resolved")
        }
    }
}

fn name(spender: Spender) -> &'static str {
    match spender {
        Spender::Holder => "our commitment",
        Spender::Counterparty => "the peer's commitment",
        Spender::Revoked => "a cheat: the peer's revoked commitment",
        Spender::Cooperative => "a cooperative close",
        Spender::Unknown => "an unknown transaction",
    }
}
