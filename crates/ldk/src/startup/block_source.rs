//! Lets a standby take up the chain where the last node left it, whatever its own Bitcoin node has seen.

use std::{collections::HashMap, ops::Deref, sync::Arc};

use bitcoin::{BlockHash, Work, consensus};
use lightning_block_sync::{
    AsyncBlockSourceResult as Answer, BlockData, BlockHeaderData, BlockSource, BlockSourceError,
    poll::Validate,
};
use parking_lot::Mutex;

use crate::{Guard, Notice, StartError, convert::LdkChannelId, desk::Desk, startup::old_manager};

/// Its keys are the hashes of blocks.
const NAMESPACE: &str = "quorumwatch_headers";
/// Every Bitcoin node has the header of a block that is buried so deep.
const KEPT_BLOCKS: u32 = 144;

/// The node's `BlockSource`, from [`Guard::block_source`].
///
/// It gives no tip below the saved manager's, on which LDK would close each channel that was funded since. And it keeps
/// the last headers in the store, since LDK needs that of a stale block to leave it, and no other node may have it.
pub struct GuardedSource<S> {
    source: S,
    desk: Arc<Desk>,
    least_height: u32,
    headers: Mutex<HashMap<BlockHash, BlockHeaderData>>,
}

impl Guard {
    /// For [`catch_up`](Self::catch_up) and the `ChainPoller`, in place of `source`. While that lags behind the saved
    /// manager, `get_best_block` fails with a transient error.
    pub fn block_source<S>(&self, source: S) -> Result<GuardedSource<S>, StartError> {
        let headers = self.desk.store.read_all(NAMESPACE, |_, bytes| {
            let (header, height, work) = consensus::deserialize(bytes).map_err(|cause| cause.to_string())?;
            Ok(BlockHeaderData { header, height, chainwork: Work::from_le_bytes(work) })
        });
        let headers = headers.map_err(StartError::Store)?.into_iter().map(|it| (it.header.block_hash(), it));
        let (desk, least_height) = (self.desk.clone(), self.desk.saved_height().unwrap_or(0));
        Ok(GuardedSource { source, desk, least_height, headers: Mutex::new(headers.collect()) })
    }
}

impl<S> GuardedSource<S> {
    /// LDK gets the header only after this, so no manager that names it is saved before it.
    fn keep(&self, hash: BlockHash, new: BlockHeaderData) {
        let mut headers = self.headers.lock();
        let top = headers.values().map(|kept| kept.height).fold(new.height, u32::max);
        if new.height == top {
            drop(self.desk.cluster.writer.set_tip(new.height, new.header.time));
        }
        if top - new.height >= KEPT_BLOCKS || headers.insert(hash, new).is_some() {
            return;
        }
        let bytes = consensus::serialize(&(new.header, new.height, new.chainwork.to_le_bytes()));
        self.desk.store.write(NAMESPACE, &hash.to_string(), bytes);
        if new.height < top {
            return;
        }
        // Any other may be stale, and a saved monitor can name one for as long as the node likes.
        let mut ancestor = hash;
        while let Some(kept) = headers.get(&ancestor).copied() {
            if kept.height + KEPT_BLOCKS <= top {
                headers.remove(&ancestor);
                self.desk.store.remove(NAMESPACE, &ancestor.to_string());
            }
            ancestor = kept.header.prev_blockhash;
        }
    }
}

impl<S: Deref<Target: BlockSource> + Send + Sync> BlockSource for GuardedSource<S> {
    fn get_header<'a>(&'a self, hash: &'a BlockHash, height: Option<u32>) -> Answer<'a, BlockHeaderData> {
        Box::pin(async move {
            match self.source.get_header(hash, height).await {
                Ok(header) => {
                    self.keep(*hash, *header.validate(*hash)?);
                    Ok(header)
                }
                Err(cause) => self.headers.lock().get(hash).copied().ok_or(cause),
            }
        })
    }

    fn get_block<'a>(&'a self, hash: &'a BlockHash) -> Answer<'a, BlockData> {
        self.source.get_block(hash)
    }

    fn get_best_block(&self) -> Answer<'_, (BlockHash, Option<u32>)> {
        Box::pin(async move {
            let (hash, height) = match self.source.get_best_block().await? {
                (hash, Some(height)) => (hash, height),
                (hash, None) => (hash, self.get_header(&hash, None).await?.height),
            };
            if height < self.least_height {
                let cause = format!(
                    "the block source is at height {height}, and the node has been at {}",
                    self.least_height
                );
                return Err(BlockSourceError::transient(cause));
            }
            Ok((hash, Some(height)))
        })
    }
}

impl Desk {
    pub fn saved_height(&self) -> Option<u32> {
        old_manager::height(&self.commits.manager()?)
    }

    /// For a node that reads its blocks past [`GuardedSource`]. The store has yet to hear of those closes.
    pub fn stop_for_old_chain(&self) {
        let text = "the node's block source has taken LDK back to before a channel's funding: start the node again \
                    once that has caught up";
        self.ask_for_a_restart(text.to_owned());
    }

    pub fn ask_for_a_restart(&self, text: String) {
        if self.stop_signing() {
            self.news.tell(Notice::Alarm { text });
            self.news.tell(Notice::Behind { channel: LdkChannelId::new_zero() });
        }
    }
}
