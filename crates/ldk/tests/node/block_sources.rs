//! A standby whose Bitcoin node has not seen what the last node's had.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bitcoin::BlockHash;
use lab::Cluster;
use ldk_rig::{
    chain,
    disk::Image,
    scene::{self, Guarded},
};
use lightning::{chain::BestBlock, util::persist::KVStoreSync};
use lightning_block_sync::{
    AsyncBlockSourceResult as Answer, BlockData, BlockHeaderData, BlockSource, BlockSourceError,
};

/// It names a tip, and has no block.
struct Ignorant(BestBlock);

impl BlockSource for Ignorant {
    fn get_header<'a>(&'a self, _: &'a BlockHash, _: Option<u32>) -> Answer<'a, BlockHeaderData> {
        Box::pin(async { Err(BlockSourceError::persistent("Block not found")) })
    }

    fn get_block<'a>(&'a self, _: &'a BlockHash) -> Answer<'a, BlockData> {
        Box::pin(async { Err(BlockSourceError::persistent("Block not found")) })
    }

    fn get_best_block(&self) -> Answer<'_, (BlockHash, Option<u32>)> {
        Box::pin(async { Ok((self.0.block_hash, Some(self.0.height))) })
    }
}

pub fn a_standby_gets_no_older_tip_and_the_header_that_its_source_lacks(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let before = chain::tip(cluster.chain())?;
    let bc = world.open_path()?.bc;
    let (tip, rpc) = (chain::tip(cluster.chain())?, chain::block_source(&cluster.layout().chain.url)?);
    let source = world.b().signing.block_source(&rpc)?;
    let seen = cluster
        .chain()
        .node(async |_| source.get_header(&tip.block_hash, None).await)
        .map_err(scene::refused)?;
    // Its commits take the header along.
    world.pay_c(&bc, 5_000)?;
    world.replace_b()?;

    let [lagging, level] = [before, tip].map(|tip| world.b().signing.block_source(Box::new(Ignorant(tip))));
    let (lagging, level) = (lagging?, level?);
    ensure!(pollster::block_on(lagging.get_best_block()).is_err(), "LDK would be taken back");
    ensure!(pollster::block_on(level.get_best_block()).is_ok(), "a level source is refused");
    ensure!(
        pollster::block_on(level.get_header(&tip.block_hash, None)).ok() == Some(seen),
        "the header is lost"
    );
    Ok(())
}

pub fn a_node_that_is_taken_back_at_its_start_closes_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.b_identity.first_tip = Some(chain::tip(cluster.chain())?);
    let bc = world.open_path()?.bc;
    world.pay_c(&bc, 5_000)?;
    world.crash_b();
    ensure!(!world.try_start_b(Image::new())?, "B goes on with its channels closed");
    world.b_identity.first_tip = None;
    world.restart_b(Image::new())?;
    world.pay_c(&bc, 5_000)
}

pub fn a_standby_that_starts_a_day_later_keeps_its_managers_header(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.open_path()?;
    let (old, rpc) = (chain::tip(cluster.chain())?, chain::block_source(&cluster.layout().chain.url)?);
    cluster.chain().mine(150)?;
    let source = world.b().signing.block_source(&rpc)?;
    for tip in [old, chain::tip(cluster.chain())?] {
        world.save_b()?;
        cluster
            .chain()
            .node(async |_| source.get_header(&tip.block_hash, None).await)
            .map_err(scene::refused)?;
    }
    let store = world.store_of_b();
    let newest = chain::tip(cluster.chain())?.block_hash.to_string();
    world.run_until("the headers", |_| store.read("quorumwatch_headers", "", &newest).is_ok())?;
    let ignorant = world.b().signing.block_source(Box::new(Ignorant(old)))?;
    ensure!(pollster::block_on(ignorant.get_header(&old.block_hash, None)).is_ok(), "the header is lost");
    Ok(())
}

/// The manager is far past it, but a monitor need not have been saved since.
pub fn a_stale_header_outlives_the_buried_ones(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let rpc = chain::block_source(&cluster.layout().chain.url)?;
    let source = world.b().signing.block_source(&rpc)?;
    let read =
        |hash| cluster.chain().node(async |_| source.get_header(&hash, None).await).map_err(scene::refused);
    cluster.chain().mine(1)?;
    let stale = chain::tip(cluster.chain())?;
    read(stale.block_hash)?;
    cluster.chain().reorg(1)?;
    world.mine(200)?;
    world.save_b()?;
    for height in stale.height..=chain::tip(cluster.chain())?.height {
        read(chain::block(cluster.chain(), height)?.block_hash())?;
    }
    world.commit_b()?;
    let kept = world.keys_of_b("quorumwatch_headers");
    ensure!(kept.contains(&stale.block_hash.to_string()), "the header is lost");
    ensure!(kept.len() == 145, "{} headers are kept", kept.len());
    Ok(())
}
