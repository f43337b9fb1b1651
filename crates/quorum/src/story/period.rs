//! Asking one replica for the stories of a span of blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;

use super::{PackedStory, Story};

/// For the stories with a transaction in these blocks, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoryQuery {
    pub first: u32,
    pub last: u32,
    pub from: StoryCursor,
}

/// In this order, so that a channel that is pruned meanwhile is not missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoryCursor {
    Unburied(ChannelName),
    Buried(u32, ChannelName),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoriesPage {
    /// A channel may come more than once.
    pub stories: Vec<(ChannelName, PackedStory)>,
    pub next: Option<StoryCursor>,
    /// The page may lack what happened after this block.
    pub read_to: u32,
}

impl StoriesPage {
    /// A page ends once it has about this much.
    pub const BYTES: usize = 128 << 10;
}

impl Story {
    /// Of the close and of each transaction of ours, with repeats.
    pub fn heights(&self) -> impl Iterator<Item = u32> {
        self.transactions.iter().map(|one| one.height).chain([self.close.height])
    }
}
