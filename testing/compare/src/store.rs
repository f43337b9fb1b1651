//! What the signer needs of a database.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use channel::{ChannelId, Revocation};
use parking_lot::Mutex;

/// The most in one write.
pub const MAX_REVOCATIONS: usize = 1024;

pub type Revocations = BTreeMap<ChannelId, Revocation>;

/// Where the signer keeps its channels. A peer's write returns once three of five servers have flushed it.
pub trait Store: Send + Sync + 'static {
    /// Forgets every channel.
    fn clear(&self) -> impl Future<Output = Result<()>>;

    /// Stores a channel's update `seq`, only if the store holds the one before.
    fn save(&self, channel: ChannelId, seq: u64, update: Vec<u8>) -> impl Future<Output = Result<()>> + Send;

    /// Calls do not overlap.
    fn save_revocations(&self, revocations: Revocations) -> impl Future<Output = Result<()>> + Send;

    /// The newest `seq` of every channel, in channel order.
    fn read_back(&self) -> impl Future<Output = Result<Vec<u64>>>;
}

/// A store that costs nothing, to show how much of a peer's wait is the signer's and the player's.
#[derive(Default)]
pub struct Memory {
    seqs: Mutex<BTreeMap<ChannelId, u64>>,
    pub revocations: Mutex<Revocations>,
}

impl Store for Memory {
    async fn clear(&self) -> Result<()> {
        self.seqs.lock().clear();
        self.revocations.lock().clear();
        Ok(())
    }

    async fn save(&self, channel: ChannelId, seq: u64, _: Vec<u8>) -> Result<()> {
        ensure!(self.seqs.lock().insert(channel, seq) == seq.checked_sub(1), "update {seq} is out of order");
        Ok(())
    }

    async fn save_revocations(&self, revocations: Revocations) -> Result<()> {
        self.revocations.lock().extend(revocations);
        Ok(())
    }

    async fn read_back(&self) -> Result<Vec<u64>> {
        Ok(self.seqs.lock().values().copied().collect())
    }
}
