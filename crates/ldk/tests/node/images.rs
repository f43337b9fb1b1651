//! A node that has, or is offered, the proof that the machines were rolled back to whole images.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, chain, closes,
    disk::{Disk, Image},
    local_cluster,
    node::{Identity, Node},
    old_cluster::{self, is_proven_behind},
    payments::{self, Hop, Path},
    scene::{self, Guarded},
    world::CHANNEL_SAT,
};
use lightning::{
    ln::msgs::BaseMessageHandler,
    sign::SpendableOutputDescriptor::StaticPaymentOutput,
    util::persist::{KVStoreSync, migrate_kv_store_data},
};
use quorumwatch_ldk::{Guard, Notice, StartError};
use trace::Op;

use crate::{
    adopted_backups::{adopt, signs_the_close_within},
    proofs::roll_back,
};

/// B restarts after the payments that the images lack, and saves no step before the machines go back under it.
fn roll_back_under_an_idle_node(cluster: &Arc<Cluster>, has_peers: bool) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    world.save_b()?;
    world.replace_b()?;
    if has_peers {
        world.connect_b()?;
    }
    world.save_b()?;
    let id = old_cluster::await_trust(&mut world, &path.bc)?;
    roll_back(&mut world)?;
    world.run_until("the proof", is_proven_behind)?;
    old_cluster::expect_no_broadcast(&mut world, id, &path.bc)
}

pub fn an_idle_standby_stops_them_with_no_peer(cluster: &Arc<Cluster>) -> Result<()> {
    roll_back_under_an_idle_node(cluster, false)
}

pub fn an_idle_standby_stops_them_beside_its_peers(cluster: &Arc<Cluster>) -> Result<()> {
    roll_back_under_an_idle_node(cluster, true)
}

pub fn open_a_guarded_channel(world: &mut Guarded, adopted: &Path) -> Result<Hop> {
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    closes::mine_until(world, "the channel", |world| {
        Ok(world.c.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let new = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != adopted.bc.id);
    Hop::of(&world.b().channel(new.context("C has no new channel")?.channel_id)?)
}

pub fn is_told_to_stop(world: &Guarded) -> bool {
    world.b().notices.iter().any(|notice| matches!(notice, Notice::Behind { .. }))
}

/// B runs on the images, and A has proved its adopted channel old. Returns C's guarded one.
pub fn hear_an_adopted_proof(
    cluster: &Arc<Cluster>,
    has_paid_c: bool,
) -> Result<(Guarded, Hop, client::ChannelId)> {
    let (mut world, adopted) = adopt(cluster)?;
    let guarded = open_a_guarded_channel(&mut world, &adopted)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    let payment = payments::send_to_b(&world, &adopted.ab, 50_000)?;
    world.run_until("A's payment", |world| world.has_ended(&payment))?;
    if has_paid_c {
        (0..5).try_for_each(|_| world.pay_c(&guarded, 50_000))?;
    }
    world.crash_b();
    old_cluster::swap_in_images(&mut world)?;
    let id = old_cluster::await_trust(&mut world, &guarded)?;
    world.start_b(Image::new())?;
    world.connect_a()?;
    world.run_until("A's proof", |world| world.has_alarm("only listens") || is_told_to_stop(world))?;
    ensure!(!is_told_to_stop(&world), "B would exit before it has heard C");
    Ok((world, guarded, id))
}

fn expect_no_recovery(world: &mut Guarded) -> Result<()> {
    world.crash_b();
    let error = world.recover_b(Image::new()).err().and_then(|error| error.downcast().ok());
    ensure!(matches!(error, Some(StartError::ClusterInDoubt(_))), "the recovery ended with {error:?}");
    Ok(())
}

fn hear_c(world: &mut Guarded) -> Result<()> {
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.run_until("B to stop", is_told_to_stop)
}

pub fn an_adopted_proof_keeps_no_guarded_one_out(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, id) = hear_an_adopted_proof(cluster, true)?;
    let gate = world.b().signing.peer_gate();
    gate.peer_connected(world.c.id(), &by_hand::init_of(&world.c), true).map_err(scene::refused)?;
    hear_c(&mut world)?;
    old_cluster::expect_no_broadcast(&mut world, id, &guarded)
}

pub fn a_restart_after_an_adopted_proof_still_hears_the_guarded_one(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, id) = hear_an_adopted_proof(cluster, true)?;
    expect_no_recovery(&mut world)?;
    world.start_b(Image::new())?;
    hear_c(&mut world)?;
    old_cluster::expect_no_broadcast(&mut world, id, &guarded)
}

/// A peer that wants a revoked commitment published would greet just so.
pub fn no_greeting_clears_a_cluster_whose_current_store_is_proven_old(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ..) = hear_an_adopted_proof(cluster, false)?;
    hear_c(&mut world)?;
    expect_no_recovery(&mut world)?;
    ensure!(!world.try_start_b(Image::new())?, "B runs on a store that is proven to be old");
    Ok(())
}

pub fn a_copy_of_a_current_store_is_a_backup(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let (mut store, mut copy) = (world.store_of_b(), Disk::holding(Image::new()));
    world.run_until("a current store", |_| store.read("quorumwatch_standing", "", "standing").is_ok())?;
    migrate_kv_store_data(&mut store, &mut copy)?;
    world.pay_c(&path.bc, 50_000)?;
    world.crash_b();
    world.books.expects_closes = true;
    local_cluster::run(
        |options| options.channels = 0,
        |new, _| {
            Guard::move_in(&new.node()?, &copy)?;
            // The nodes stay on the first cluster's chain.
            let start = |world: &Guarded, recovers| {
                let identity = Identity { recovers, ..world.b_identity };
                Node::start_on(identity, Image::new(), new, cluster)
            };
            world.b = Some(start(&world, false)?);
            world.run_for(Duration::from_secs(1))?;
            world.crash_b();
            world.b = Some(start(&world, true)?);
            ensure!(world.b().manager.list_channels().is_empty(), "the recovery has resumed an old manager");
            Ok(())
        },
    )
}

/// C's proof stops the images, whose stores lack A's last payment. A new cluster takes B's values from those.
pub fn an_adopted_channel_is_recovered_after_a_proof_has_stopped_the_images(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, guarded, _) = hear_an_adopted_proof(cluster, true)?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.run_until("the proof", old_cluster::is_proven_behind)?;
    world.crash_b();
    ensure!(world.recover_b(Image::new()).is_err(), "the images still serve");
    let adopted = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != guarded.id);
    let hops = [&adopted.context("C has no adopted channel")?, &world.a.manager.list_channels()[0]];
    let [bc, ab] = hops.map(Hop::of);
    let (bc, ab) = (bc?, ab?);
    local_cluster::run(
        |options| options.channels = 0,
        |new, scratch| {
            let exported = scratch.join("exported");
            old_cluster::export_values(&world, &exported)?;
            // They go on salvaging.
            world.on(0..5, |replica| Op::Start { replica })?;
            Guard::move_in_to_recover(&new.node()?, &exported)?;
            // The nodes stay on the first cluster's chain.
            let start = |world: &Guarded, recovers| {
                Node::start_on(Identity { recovers, ..world.b_identity }, Image::new(), new, cluster)
            };
            let error = start(&world, false).err().and_then(|error| error.downcast().ok());
            ensure!(matches!(error, Some(StartError::RecoveryUnfinished)), "a start ended with {error:?}");
            world.b = Some(start(&world, true)?);
            ensure!(world.b().manager.list_channels().is_empty(), "the recovery has resumed an old manager");
            let is_signed = signs_the_close_within(&mut world, &ab, Duration::from_secs(2))?;
            ensure!(!is_signed, "B has signed a revoked commitment");
            world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
            world.run_until("C to close", |world| world.c.manager.list_channels().is_empty())?;
            world.c.monitors.rebroadcast_pending_claims();
            let bumped = world.c.handle()?.into_iter().filter_map(scene::commitment_of);
            let mut closes = Vec::from_iter(bumped.chain(world.c.send()?));
            closes.retain(|tx| tx.input[0].previous_output == bc.funding);
            if !world.is_spent(&bc)? {
                closes.first().map(|tx| chain::broadcast(cluster.chain(), tx)).transpose()?;
            }
            closes::mine_until(&mut world, "B's balance", |world| {
                Ok(world.books.outputs_of_b.iter().any(|(id, output)| {
                    let least_sat = CHANNEL_SAT - closes::FEES_SAT;
                    *id == bc.id
                        && matches!(output, StaticPaymentOutput(ours) if ours.output.value.to_sat() > least_sat)
                }))
            })?;
            world.crash_b();
            let error = Guard::move_in_to_recover(&new.node()?, &exported).err();
            ensure!(matches!(error, Some(StartError::Moved)), "a second move ended with {error:?}");
            Ok(())
        },
    )
}
