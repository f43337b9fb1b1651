//! One reading of a chain for all the nodes of a process, each of which is shown only its own transactions.
//!
//! LDK shows every transaction that it is given to every monitor, which a chain with 40,000 fundings does not allow.
//! The fleet has no reorgs and only cooperative closes, so a channel has just two transactions.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bitcoin::{OutPoint, Transaction, Txid};
use lightning::chain::{Listen, channelmonitor::ChannelMonitor, transaction::OutPoint as FundingOutPoint};
use parking_lot::Mutex;
use rayon::prelude::*;
use simchain::Control;
use tokio::{sync::broadcast, task::block_in_place};

use crate::{
    chain,
    node::{Host, Node, Signer},
    storage::Saved,
};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// Many routers may share the chain, and a cooperative close is forced after 144 blocks.
const MINE_EVERY: Duration = Duration::from_secs(2);
/// More than a run mines while a node is busy.
const KEPT_BLOCKS: usize = 1024;
/// The machines may be started by hand.
const START_PATIENCE: Duration = Duration::from_secs(300);

pub struct Block {
    height: u32,
    block: bitcoin::Block,
    by_txid: HashMap<Txid, usize>,
    by_input: HashMap<OutPoint, usize>,
}

impl Block {
    fn read(chain: &Control, height: u32) -> Result<Self> {
        let block = chain::block(chain, height)?;
        let all = || block.txdata.iter().enumerate();
        let by_txid = all().map(|(place, tx)| (tx.compute_txid(), place)).collect();
        let by_input = all().map(|(place, tx)| (tx.input[0].previous_output, place)).collect();
        Ok(Self { height, block, by_txid, by_input })
    }

    pub fn close_of(&self, funding: &OutPoint) -> Option<&Transaction> {
        self.by_input.get(funding).map(|place| &self.block.txdata[*place])
    }

    fn transactions_of(
        &self,
        fundings: impl IntoIterator<Item = FundingOutPoint>,
    ) -> Vec<(usize, &Transaction)> {
        let places: BTreeSet<_> = fundings
            .into_iter()
            .flat_map(|txo| [self.by_txid.get(&txo.txid), self.by_input.get(&txo.into_bitcoin_outpoint())])
            .flatten()
            .collect();
        places.into_iter().map(|place| (*place, &self.block.txdata[*place])).collect()
    }

    fn show_to<S: Signer>(&self, node: &Node<S>) {
        let monitors = node.monitors.list_monitors().into_iter();
        let fundings = monitors.filter_map(|id| Some(node.monitors.get_monitor(id).ok()?.get_funding_txo()));
        let own = self.transactions_of(fundings);
        (&*node.monitors, &*node.manager).filtered_block_connected(&self.block.header, &own, self.height);
    }
}

pub struct Blocks {
    pub chain: Arc<Control>,
    read: broadcast::Sender<Arc<Block>>,
    mined: Mutex<Option<Instant>>,
}

impl Blocks {
    /// Blocks until the chain answers.
    pub fn start(url: &str) -> Result<Arc<Self>> {
        let (chain, started) = (Arc::new(Control::new(url)?), Instant::now());
        let mut height = loop {
            match chain.tip() {
                Err(_) if started.elapsed() < START_PATIENCE => thread::sleep(POLL_EVERY / 10),
                tip => break tip.context("reaching the chain")?.height,
            }
        };
        let blocks = Arc::new(Self { chain, read: broadcast::Sender::new(KEPT_BLOCKS), mined: None.into() });
        let reader = blocks.clone();
        thread::spawn(move || {
            loop {
                if let Err(cause) = reader.read_after(&mut height) {
                    tracing::warn!("reading the chain: {cause}");
                }
                thread::sleep(POLL_EVERY);
            }
        });
        Ok(blocks)
    }

    fn read_after(&self, height: &mut u32) -> Result<()> {
        for next in *height + 1..=self.chain.tip()?.height {
            drop(self.read.send(Arc::new(Block::read(&self.chain, next)?)));
            *height = next;
        }
        Ok(())
    }

    /// LDK saves a quiet monitor only every few blocks, so a standby's are behind.
    pub fn catch_up<S: Signer>(&self, monitors: &mut Saved<S>, host: &Host) -> Result<()> {
        let Some(oldest) = monitors.iter().map(|(_, monitor)| monitor.current_best_block().height).min()
        else {
            return Ok(());
        };
        let heights = (oldest + 1..=self.chain.tip()?.height).into_par_iter();
        for block in heights.map(|height| Block::read(&self.chain, height)).collect::<Result<Vec<_>>>()? {
            let is_behind =
                |monitor: &&mut (_, ChannelMonitor<_>)| monitor.1.current_best_block().height < block.height;
            for (at, monitor) in monitors.iter_mut().filter(is_behind) {
                let own = block.transactions_of([monitor.get_funding_txo()]);
                monitor.block_connected(&block.block.header, &own, block.height, &**host, &**host, host);
                *at = monitor.current_best_block().block_hash;
            }
        }
        Ok(())
    }

    /// A node must subscribe before it first reads the chain's tip.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Block>> {
        self.read.subscribe()
    }

    /// Does nothing if this process has just mined one.
    pub fn mine(&self) -> Result<()> {
        let mut mined = self.mined.lock();
        if mined.is_none_or(|then| then.elapsed() >= MINE_EVERY) {
            self.chain.mine(1)?;
            *mined = Some(Instant::now());
        }
        Ok(())
    }
}

pub async fn follow<S: Signer>(mut blocks: broadcast::Receiver<Arc<Block>>, node: Arc<Node<S>>) {
    loop {
        let block = blocks.recv().await.expect("a node keeps up with the chain");
        if block.height > node.manager.current_best_block().height {
            block_in_place(|| block.show_to(&node));
        }
    }
}
