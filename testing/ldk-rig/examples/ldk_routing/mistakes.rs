//! What an operator or a peer can get wrong, and what B does about it.

use anyhow::{Context, Result, anyhow, ensure};
use ldk_rig::{
    crashes,
    disk::Disk,
    local_cluster,
    payments::{self, Path},
    world::{CHANNEL_SAT, World},
};
use lightning::{
    chain::transaction::OutPoint,
    ln::msgs::{BaseMessageHandler, Init},
    types::features::InitFeatures,
    util::config::UserConfig,
};
use quorumwatch_ldk::{Guard, Notice, StartError};

pub fn all(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    channel_without_anchors(world).context("opening a channel without anchors")?;
    second_node(world, path).context("starting a second node")?;
    store_of_another_cluster(world).context("starting with another cluster's channel")?;
    second_cluster(world, path).context("adding a guard of a second cluster")?;
    borrowed_funding(world, path).context("offering a channel with another's funding")?;
    println!(
        "B refused a channel without anchors, one with another's funding, another cluster's store and a second \
         cluster, and stopped for a second node."
    );
    Ok(())
}

fn channel_without_anchors(world: &mut World<Guard>) -> Result<()> {
    let (b, broadcasts) = (world.b(), world.books.broadcast_by_b.len());
    let channels = b.manager.list_channels().len();
    let opened = b.manager.create_channel(world.c.id(), CHANNEL_SAT, 0, 0, None, Some(UserConfig::default()));
    opened.map_err(|cause| anyhow!("{cause:?}"))?;
    world.books.expects_closes = true;
    world.run_until("the refusal", |world| {
        let is_it =
            |notice: &Notice| matches!(notice, Notice::Refused { cause, .. } if cause.contains("anchors"));
        world.b().notices.iter().any(is_it)
    })?;
    ensure!(world.b().manager.list_channels().len() == channels, "B has kept the channel");
    // C knows it only by its temporary id, and forgets it when B disconnects.
    let image = world.crash_b();
    world.restart_b(image)?;
    world.books.expects_closes = false;
    ensure!(world.books.broadcast_by_b.len() == broadcasts, "B funded the channel");
    Ok(())
}

/// C offers a channel with the funding output, and so the id, of the one between A and B. LDK refuses it only
/// after its signer has seen it. Its end must not be the end of the real one.
fn borrowed_funding(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    let funding = OutPoint { txid: path.ab.funding.txid, index: path.ab.funding.vout.try_into()? };
    (world.books.false_funding, world.books.expects_closes) = (Some(funding), true);
    let opened = world.c.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None);
    opened.map_err(|cause| anyhow!("{cause:?}"))?;
    world.run_until("B to refuse the offer", |world| {
        world.books.false_funding.is_none() && world.b().manager.list_channels().len() == 2
    })?;
    world.save_b()?;
    ensure!(world.cluster_ids(&path.ab)?.len() == 1, "the cluster has a channel that LDK has refused");
    let image = world.crash_b();
    world.start_b(image)?;
    world.b().channel(path.ab.id)?;
    ensure!(world.b().notices.is_empty(), "B was told {:?}", world.b().notices);
    world.connect_b()?;
    world.books.expects_closes = false;
    let payment = payments::send(world, path, 5_000)?;
    crashes::complete(world, path, &payment)
}

/// Another writer connects, so B must get no further until it restarts.
fn second_node(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    let _rival = client::Writer::connect_blocking(&world.cluster.node()?)?;
    let payment = payments::send(world, path, 5_000)?;
    world.run_until("B to be fenced", |world| world.b().notices.contains(&Notice::Fenced))?;
    ensure!(!world.has_htlcs(path.bc.id), "B forwarded a payment after it was fenced");
    let image = world.crash_b();
    world.restart_b(image)?;
    crashes::complete(world, path, &payment)
}

fn second_cluster(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    local_cluster::run(
        |_| (),
        |cluster, _| {
            let (second, _) = Guard::open(&cluster.node()?, world.b().keys.clone())?;
            let notices = second.process(&*world.b().manager);
            let is_it =
                |notice: &Notice| matches!(notice, Notice::Alarm { text } if text.contains("two clusters"));
            ensure!(notices.iter().any(is_it), "B was told only {notices:?}");
            let init = Init { features: InitFeatures::empty(), networks: None, remote_network_address: None };
            ensure!(second.peer_gate().peer_connected(world.c.id(), &init, true).is_err(), "it would sign");
            let payment = payments::send(world, path, 5_000)?;
            crashes::complete(world, path, &payment)
        },
    )
}

/// It is from before stores named their clusters.
fn store_of_another_cluster(world: &mut World<Guard>) -> Result<()> {
    let mut image = world.back_up_b()?;
    image.retain(|(namespace, _), _| namespace != "quorumwatch_home");
    local_cluster::run(
        |_| (),
        |cluster, _| {
            Guard::move_in(&cluster.node()?, &Disk::holding(image))?;
            let error = Guard::open(&cluster.node()?, world.b().keys.clone()).err();
            ensure!(matches!(error, Some(StartError::UnknownChannel(_))), "the start ended with {error:?}");
            Ok(())
        },
    )
}
