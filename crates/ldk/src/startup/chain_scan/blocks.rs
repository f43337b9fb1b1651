//! Reading each block of the best chain once, whatever reorgs and failures come between.

use std::collections::HashMap;

use bitcoin::{Block, BlockHash};
use lightning_block_sync::{
    BlockData, BlockSource, BlockSourceError, BlockSourceResult, init::validate_best_block_header,
    poll::Validate,
};
use parking_lot::Mutex;

/// The blocks that have been read, each with its parent.
#[derive(Default)]
pub(super) struct Blocks(Mutex<HashMap<BlockHash, BlockHash>>);

impl Blocks {
    /// The newest come first, so that a source which has pruned the oldest still gives the rest.
    pub async fn read_new(
        &self,
        source: &impl BlockSource,
        first_height: u32,
        mut read: impl FnMut(&Block),
    ) -> BlockSourceResult<()> {
        let tip = validate_best_block_header(source).await?.to_best_block();
        let mut hash = tip.block_hash;
        for _ in first_height..=tip.height {
            if !self.0.lock().contains_key(&hash) {
                let data = source.get_block(&hash).await?.validate(hash)?;
                let BlockData::FullBlock(block) = &*data else {
                    return Err(BlockSourceError::persistent("the block source gives only headers"));
                };
                read(block);
                self.0.lock().insert(hash, block.header.prev_blockhash);
            }
            hash = self.0.lock()[&hash];
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Network, constants::genesis_block};
    use lightning_block_sync::{AsyncBlockSourceResult as Answer, BlockHeaderData};

    use super::*;

    /// A block is named by its time.
    struct Source {
        chain: Vec<Block>,
        withheld: Option<u32>,
    }

    impl Source {
        fn mine_on(&mut self, height: usize, names: &[u32]) {
            self.chain.truncate(height + 1);
            for &name in names {
                let mut block = self.chain.last().unwrap().clone();
                (block.header.prev_blockhash, block.header.time) = (block.block_hash(), name);
                while block.header.validate_pow(block.header.target()).is_err() {
                    block.header.nonce += 1;
                }
                self.chain.push(block);
            }
        }

        fn find(&self, hash: &BlockHash) -> (u32, &Block) {
            (0..).zip(&self.chain).find(|(_, block)| block.block_hash() == *hash).unwrap()
        }
    }

    impl BlockSource for Source {
        fn get_header<'a>(&'a self, hash: &'a BlockHash, _: Option<u32>) -> Answer<'a, BlockHeaderData> {
            let (height, &Block { header, .. }) = self.find(hash);
            Box::pin(async move { Ok(BlockHeaderData { header, height, chainwork: header.work() }) })
        }

        fn get_block<'a>(&'a self, hash: &'a BlockHash) -> Answer<'a, BlockData> {
            let data = match self.find(hash).1 {
                block if self.withheld == Some(block.header.time) => BlockData::HeaderOnly(block.header),
                block => BlockData::FullBlock(block.clone()),
            };
            Box::pin(async { Ok(data) })
        }

        fn get_best_block(&self) -> Answer<'_, (BlockHash, Option<u32>)> {
            Box::pin(async { Ok((self.chain.last().unwrap().block_hash(), None)) })
        }
    }

    #[test]
    fn no_block_is_missed_for_a_failure_or_a_reorg() {
        let blocks = Blocks::default();
        let read = |source: &Source| {
            let mut names = Vec::new();
            let outcome =
                pollster::block_on(blocks.read_new(source, 2, |block| names.push(block.header.time)));
            (names, outcome.is_ok())
        };
        let mut source = Source { chain: vec![genesis_block(Network::Regtest)], withheld: Some(3) };
        source.mine_on(0, &[1, 2, 3, 4]);
        assert_eq!(read(&source), (vec![4], false));
        source.withheld = None;
        assert_eq!(read(&source), (vec![3, 2], true));
        source.mine_on(2, &[13, 14, 15]);
        assert_eq!(read(&source), (vec![15, 14, 13], true));
        assert_eq!(read(&source), (vec![], true));
    }
}
