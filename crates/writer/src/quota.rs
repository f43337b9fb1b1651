//! A bound on waiting requests that no channel can use up.

use channel::ChannelName;
use quorum::Refusal;
use rustc_hash::FxHashMap;

/// A channel may have as many requests waiting as there are free places, and always one. So one that floods
/// stops at half of `LIMIT`, several that flood get equal parts, and as much stays free for the rest.
#[derive(Default)]
pub(super) struct Quota<const LIMIT: usize> {
    held: FxHashMap<ChannelName, usize>,
    total: usize,
}

impl<const LIMIT: usize> Quota<LIMIT> {
    pub fn take(&mut self, channel: ChannelName) -> Result<(), Refusal> {
        let channels = self.held.len();
        match self.held.get_mut(&channel) {
            Some(held) if *held + self.total >= LIMIT => return Err(Refusal::Overloaded),
            Some(held) => *held += 1,
            None if channels >= LIMIT => return Err(Refusal::Overloaded),
            None => _ = self.held.insert(channel, 1),
        }
        self.total += 1;
        Ok(())
    }

    /// Whether under an eighth of the places for further channels are free.
    pub fn is_tight(&self) -> bool {
        self.held.len() > LIMIT - LIMIT / 8
    }

    pub fn give_back(&mut self, channel: ChannelName) {
        self.total -= 1;
        if let Some(held @ 2..) = self.held.remove(&channel) {
            self.held.insert(channel, held - 1);
        }
    }
}
