//! A splice is aborted whichever side tries it, and the channel goes on.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bitcoin::{Amount, TxOut};
use lab::Cluster;
use ldk_rig::{
    closes,
    node::Node,
    payments::{Hop, Path},
    scene::{self, Guarded, refused},
    signing::Signing,
};
use lightning::{ln::funding::SpliceContribution, util::config::UserConfig};

fn set_rejection(node: &Node<impl Signing>, reject_inbound_splices: bool) {
    node.manager
        .set_current_config(UserConfig { reject_inbound_splices, ..node.manager.get_current_config() });
}

fn splice_out(cluster: &Cluster, node: &Node<impl Signing>, hop: &Hop) -> Result<()> {
    let output = TxOut { value: Amount::from_sat(100_000), script_pubkey: cluster.layout().sweep_script() };
    let (contribution, peer) =
        (SpliceContribution::SpliceOut { outputs: vec![output] }, node.channel(hop.id)?.counterparty.node_id);
    node.manager.splice_channel(&hop.id, &peer, contribution, 2_500, None).map_err(refused)
}

fn start(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    Ok((world, path))
}

/// Nothing here connects again, so a hang-up would fail the payment.
fn expect_abort(world: &mut Guarded, path: &mut Path) -> Result<()> {
    world.run_until("the splice to fail", |world| world.books.failed_splices > 0)?;
    world.books.failed_splices = 0;
    closes::pay(world, path)?;
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    Ok(())
}

pub fn the_nodes_own_is_aborted(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, mut path) = start(cluster)?;
    set_rejection(&world.c, false);
    for _ in 0..2 {
        splice_out(cluster, world.b(), &path.bc)?;
        expect_abort(&mut world, &mut path)?;
    }
    world.replace_b()?;
    world.connect_b()?;
    closes::pay(&mut world, &mut path)
}

pub fn a_peers_is_aborted_whatever_the_nodes_setting(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, mut path) = start(cluster)?;
    for rejects in [false, true] {
        set_rejection(world.b(), rejects);
        splice_out(cluster, &world.a, &path.ab)?;
        expect_abort(&mut world, &mut path)?;
        let setting = world.b().manager.get_current_config().reject_inbound_splices;
        ensure!(setting == rejects, "the guard has changed the node's setting");
    }
    Ok(())
}
