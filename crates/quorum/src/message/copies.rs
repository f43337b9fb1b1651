//! The parts of the messages by which replicas copy from each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, HistoryRow};

use crate::{Channel, Damage, PromisesByNode, RecordId, RecordSummary, ReplicaSet, Summary, Vector};

/// What an asker holds of a channel.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Have {
    pub summary: Summary,
    /// The first history row wanted, as `(number, seq)`. `None` asks for no history.
    pub history_from: Option<(u64, u64)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecordCopy {
    /// Its tail is checked.
    pub record: Arc<Channel>,
    pub history: Vec<HistoryRow>,
    /// Where the history goes on, if it did not fit or the sender cannot read it.
    pub more_from: Option<(u64, u64)>,
    /// The sender is not trusted for this channel.
    pub is_doubted: bool,
}

/// A place in a replica's recent changes or events. It means nothing to another run of that replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub run: u64,
    pub index: u64,
    /// For an asker too far behind: the records from this one on must be listed first.
    pub scan_from: Option<RecordId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub summaries: Vec<RecordSummary>,
    pub next: Cursor,
    pub complete: bool,
}

/// The records that a page of a rejoin covers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    From(RecordId),
    Only(Vec<ChannelName>),
    /// None: a lost store asks whether it could rejoin.
    Heading,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub summaries: Vec<RecordSummary>,
    /// The first record that did not fit.
    pub end: Option<RecordId>,
    /// Of every node, so that a rejoin's first page restores them all.
    pub promises: PromisesByNode,
    /// The sender is not trusted for all of the page.
    pub doubted: bool,
    /// It lists nothing, and counts towards no rejoin.
    pub is_heading: bool,
    /// It is not trusted for every page.
    pub is_rejoining: bool,
    pub excluded: ReplicaSet,
    pub blank: bool,
    /// The sender's store is lost only for these records.
    pub damage: Option<Damage>,
    pub rejoined: Box<Vector>,
    /// The operator has given `replace` for the sender's store.
    pub is_replaced: bool,
}

impl Have {
    pub fn of(record: &Channel) -> Self {
        Self { summary: Summary::of(record), history_from: Some(record.history_end()) }
    }
}
