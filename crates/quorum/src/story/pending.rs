//! What has yet to confirm, as one replica's chain watcher sees it.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;

use super::TransactionKind;

/// It ends between two channels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimsPage {
    pub claims: Vec<PendingClaim>,
    pub next: Option<ChannelName>,
    /// `None` unless the watcher follows the majority's chain.
    pub height: Option<u32>,
    /// The watcher has looked for a close of every channel that it holds.
    pub is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PendingClaim {
    /// `None` for the fee wallet's split. A stray sweep has a made-up one.
    pub channel: Option<ChannelName>,
    /// This and the next two are `None` while the close is unread.
    pub kind: Option<TransactionKind>,
    /// What it secures, before fees.
    pub amount_sat: Option<u64>,
    /// The height by which it should confirm.
    pub deadline: Option<u32>,
    pub state: ClaimState,
    /// One that awaits coins or is priced out may be in the mempool too, at a lower fee.
    pub sent: Option<Unconfirmed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClaimState {
    /// The close has confirmed, and what it owes us is being worked out.
    Unread,
    /// It can be sent at this height.
    Locked {
        until: u32,
    },
    Unsent,
    /// The fee wallet cannot pay for it yet.
    AwaitsCoins,
    /// Blocks ask more than it may pay.
    PricedOut,
    /// Another's transaction in the mempool spends the same output.
    Contested,
    InMempool,
}

/// A transaction in the mempool. Txids are in wire order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unconfirmed {
    pub txid: [u8; 32],
    /// Ours, on a commitment's anchor.
    pub child: Option<[u8; 32]>,
    /// Of the two together.
    pub fee_sat: u64,
}
