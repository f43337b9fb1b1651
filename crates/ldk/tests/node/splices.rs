//! A splice is aborted whichever side tries it, and the channel goes on.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bitcoin::{Amount, Transaction, TxOut};
use lab::Cluster;
use ldk_rig::{
    closes,
    node::Node,
    payments::{Hop, Path},
    scene::{self, Guarded, refused},
    signing::Signing,
};
use lightning::{ln::funding::SpliceContribution, sign::KeysManager, util::config::UserConfig};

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

fn adopt_a_spliced_channel(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop)> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let bc = stock.open_path()?.bc;
    set_rejection(&stock.c, false);
    splice_out(cluster, stock.b(), &bc)?;
    let spends_it = |tx: &Transaction| tx.input.iter().any(|input| input.previous_output == bc.funding);
    stock.run_until("the splice", |world| {
        world.books.broadcast_by_b.iter().any(spends_it) && !world.c.has_mail()
    })?;
    stock.mine(6)?;
    stock.run_until("the new funding", |world| {
        let ends = [world.b().channel(bc.id), world.c.channel(bc.id)];
        ends.iter().flatten().all(|it| it.funding_txo.is_some_and(|it| it.txid != bc.funding.txid))
    })?;
    let mut world = stock.move_in()?;
    world.books.expects_closes = true;
    world.save_b()?;
    Ok((world, bc))
}

pub fn a_channel_that_was_spliced_before_its_move_closes_cooperatively(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc) = adopt_a_spliced_channel(cluster)?;
    world.b().manager.close_channel(&bc.id, &world.c.id()).map_err(refused)?;
    // No timer ticks here, so nothing else can end it.
    world.run_until("the close", |world| world.b().channel(bc.id).is_err())
}

/// The close's note is saved, and no manager that knows of it.
pub fn a_standby_finishes_its_forced_close(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc) = adopt_a_spliced_channel(cluster)?;
    closes::force_close(world.b(), &bc)?;
    world.await_writes_of_b()?;
    ensure!(world.keys_of_b("quorumwatch_closing").len() == 1, "the scene is not set");
    world.replace_b()?;
    ensure!(world.b().channel(bc.id).is_err(), "the standby keeps a channel on which it can revoke nothing");
    Ok(())
}
