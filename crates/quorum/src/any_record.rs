//! A channel or a value, for the code that lists, copies and stores both alike.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;

use crate::{Channel, Summary, Value, ValueName, ValueSummary};

/// Channels come first, so a replica that returns can vote on them while it still copies values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum RecordId {
    Channel(ChannelName),
    Value(ValueName),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Channel(Arc<Channel>),
    Value(Value),
    /// A put that came without its bytes.
    DamagedValue(ValueSummary),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordSummary {
    Channel(Summary),
    Value(ValueSummary),
}

/// The first of all.
impl Default for RecordId {
    fn default() -> Self {
        Self::Channel(ChannelName::MIN)
    }
}

impl RecordId {
    pub fn is_value(self) -> bool {
        matches!(self, Self::Value(_))
    }
}

impl Record {
    pub fn id(&self) -> RecordId {
        match self {
            Self::Channel(channel) => RecordId::Channel(channel.id),
            Self::Value(value) => RecordId::Value(value.id),
            Self::DamagedValue(value) => RecordId::Value(value.id),
        }
    }
}

impl RecordSummary {
    pub fn id(&self) -> RecordId {
        match self {
            Self::Channel(channel) => RecordId::Channel(channel.id),
            Self::Value(value) => RecordId::Value(value.id),
        }
    }
}
