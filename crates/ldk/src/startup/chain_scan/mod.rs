//! After a recovery, every preimage that the chain shows reaches each incoming HTLC with its hash.
//!
//! An adopted channel's old monitor does not watch the HTLCs of a newer commitment, and the cluster watches no adopted
//! channel. So the guard reads whole blocks, and does not ask whose output a witness spends.

mod blocks;

use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering},
};

use bitcoin::Block;
use channel::{PaymentHash, Preimage};
use lightning::chain::Watch;
use lightning_block_sync::BlockSource;
use parking_lot::Mutex;

use self::blocks::Blocks;
use crate::{Guard, GuardedSigner, Notice, convert::LdkChannelId, desk::Desk, store::update_bytes};

/// A backup's monitors can be older than its manager, whose last blocks may also have been replaced.
const BLOCKS_BEFORE_BACKUP: u32 = 144;

#[derive(Default)]
pub(crate) struct ChainScan {
    /// The hashes of the incoming HTLCs that a recovery has left, each with the adopted channels that have it.
    awaited: Mutex<HashMap<PaymentHash, Vec<LdkChannelId>>>,
    blocks: Blocks,
    has_source: AtomicBool,
    is_failing: AtomicBool,
}

impl ChainScan {
    pub fn await_preimage(&self, hash: PaymentHash, adopted: Option<LdkChannelId>) {
        self.awaited.lock().entry(hash).or_default().extend(adopted);
    }
}

impl Desk {
    /// `None` if there is nothing to look for. Between guarded channels the cluster carries the preimages.
    fn first_height_to_scan(&self) -> Option<u32> {
        let backup = self.unknown_payments.lock().oldest_backup_height()?;
        let is_awaiting = !self.chain_scan.awaited.lock().is_empty();
        (is_awaiting && !self.adopted.lock().is_empty()).then(|| backup.saturating_sub(BLOCKS_BEFORE_BACKUP))
    }

    /// A peer that connects is asked to close. A node that would miss its claims gets none, and so is noticed at once.
    pub fn require_block_source(&self) -> Result<(), ()> {
        if self.chain_scan.has_source.load(Ordering::Relaxed) || self.first_height_to_scan().is_none() {
            return Ok(());
        }
        let text = "the recovery has to find preimages on chain, so the node takes no peer until it calls \
                    guard.scan_chain";
        self.news.tell(Notice::Alarm { text: text.to_owned() });
        Err(())
    }
}

impl Guard {
    /// Call it each time that the node polls for blocks, with its `ChainMonitor`. It returns at once, unless a
    /// [recovery](Self::open_to_recover) with adopted channels has left incoming HTLCs. Then it looks for their preimages
    /// in each block since the backup that it has not read since the start. `source` has to give whole blocks.
    ///
    /// A failure raises an [`Alarm`](Notice::Alarm), and the next call goes on from there.
    pub async fn scan_chain(&self, source: &impl BlockSource, monitors: &impl Watch<GuardedSigner>) {
        let scan = &self.desk.chain_scan;
        scan.has_source.store(true, Ordering::Relaxed);
        // The monitors may not be loaded before the first `process`.
        let has_started = *self.desk.may_sign.borrow();
        let Some(first) = self.desk.first_height_to_scan().filter(|_| has_started) else { return };
        let read = scan.blocks.read_new(source, first, |block| self.collect_preimages(block, monitors)).await;
        if let (false, Err(cause)) = (scan.is_failing.swap(read.is_err(), Ordering::Relaxed), read) {
            let text =
                format!("the recovery cannot read the chain, and may lose a forward: {}", cause.into_inner());
            self.desk.news.tell(Notice::Alarm { text });
        }
    }

    fn collect_preimages(&self, block: &Block, monitors: &impl Watch<GuardedSigner>) {
        let items = block.txdata.iter().flat_map(|tx| &tx.input).flat_map(|input| &input.witness);
        for preimage in items.filter_map(|item| item.try_into().ok().map(Preimage)) {
            let Some(adopted) = self.desk.chain_scan.awaited.lock().remove(&preimage.hash()) else {
                continue;
            };
            self.desk.collect(preimage);
            for channel in adopted {
                // If a crash comes before this is saved, the next start reads the block again.
                let _ = monitors.update_channel(channel, &update_bytes::preimage(channel, preimage));
            }
        }
    }
}
