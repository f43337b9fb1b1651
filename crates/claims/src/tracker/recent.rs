//! Finding cheats in the blocks that went by unread, ahead of the look-up of every funding output.
//!
//! A start cannot know how many those are. So it reads backwards for as long as that look-up lasts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Block, Transaction};
use quorum::Time;

use crate::engine::Engine;
use crate::node::Node;
use crate::task::Work;
use crate::tracker::channels::is_suspect;
use crate::tracker::deadlines::PENALTY;
use crate::tracker::follow::{MAX_BLOCKS_READ, Spend};

/// Long enough for a sound node to give the blocks. Past it, the look-ups may find a cheat sooner.
const HEAD_START: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Recent {
    pub is_unread: bool,
    /// For the newest blocks, whose rates the first bids wait for.
    reading_since: Option<Time>,
    is_reading_older: bool,
    /// The heights that are left.
    older: Range<u32>,
}

impl Recent {
    pub fn is_pending(&self) -> bool {
        self.is_unread || self.reading_since.is_some()
    }

    /// Whether bulk look-ups should leave the node to these blocks.
    pub fn has_head_start(&self, now: Time) -> bool {
        self.reading_since.is_some_and(|since| now < since + HEAD_START)
    }
}

/// What may close a channel, in as many blocks up to `tip` as a penalty has. A block that the node will not
/// give costs only time, since every funding output is looked up anyway. The blocks come too, for their rates.
pub(crate) fn read_closes(node: &dyn Node, tip: u32) -> (Vec<Spend>, Vec<Arc<Block>>) {
    let spends_multisig =
        |transaction: &&Transaction| matches!(&transaction.input[..], [only] if only.witness.len() == 4);
    let (mut closes, mut blocks) = (Vec::new(), Vec::new());
    for height in (0..=tip).rev().take(PENALTY as usize) {
        let Ok(Some(block)) = node.block_at(height) else { break };
        closes.extend(block.txdata.iter().filter(spends_multisig).map(|transaction| Spend {
            transaction: Arc::new(transaction.clone()),
            txid: transaction.compute_txid(),
            height,
        }));
        blocks.push(block);
    }
    (closes, blocks)
}

impl Engine {
    pub(super) fn start_reading_recent_blocks(&mut self) {
        let (height, recent) = (self.tracker.height(), &mut self.tracker.recent);
        if recent.reading_since.is_some() || recent.is_reading_older {
            return;
        }
        if std::mem::take(&mut recent.is_unread) && self.channels.index.len() > 0 {
            (recent.reading_since, recent.older) =
                (Some(self.now), height.saturating_sub(MAX_BLOCKS_READ)..height + 1);
        } else if !recent.older.is_empty() && self.tracker.look_ups.has_backlog() {
            recent.is_reading_older = true;
        } else {
            return recent.older = 0..0;
        }
        let tip = recent.older.end - 1;
        recent.older.end = recent.older.end.saturating_sub(PENALTY);
        self.start(Work::ReadCloses { tip });
    }

    /// The look-up decides, since the chain may have changed meanwhile.
    pub(crate) fn closes_read(&mut self, closes: Vec<Spend>, blocks: Vec<Arc<Block>>) {
        let recent = &mut self.tracker.recent;
        recent.is_reading_older = false;
        if blocks.len() < PENALTY as usize {
            recent.older = 0..0;
        }
        if recent.reading_since.take().is_some() {
            self.tracker.past_rates.to_read = blocks;
        }
        for close in closes {
            let funding = close.transaction.input[0].previous_output;
            for id in self.channels.index.funded_by(funding) {
                let may_be_cheat =
                    self.channels.index.get(id).is_some_and(|record| is_suspect(record, &close));
                if may_be_cheat && !self.channels.cases.contains_key(&id) {
                    self.tracker.ask_first(funding, id);
                }
            }
        }
    }
}
