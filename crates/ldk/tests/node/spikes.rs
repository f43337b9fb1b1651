//! Commitments follow a rise in fees.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::scene::{self, Guarded};

use crate::{adopted_backups::adopt, images::open_a_guarded_channel};

const SPIKE: u32 = 45 * 250;

/// Here a node's estimate is also the least that it accepts of a peer.
fn raise_fees(world: &mut Guarded, per_kw: u32) -> Result<()> {
    world.save_b()?;
    [&world.b().host, &world.c.host].iter().for_each(|host| *host.feerate.lock() = per_kw);
    world.b().manager.timer_tick_occurred();
    Ok(())
}

pub fn an_adopted_channels_commitment_pays_its_way(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let guarded = open_a_guarded_channel(&mut world, &adopted)?;
    raise_fees(&mut world, SPIKE)?;
    [adopted.bc, guarded].iter().try_for_each(|hop| world.pay_c(hop, 50_000))?;
    let rate = world.c.channel(adopted.bc.id)?.feerate_sat_per_1000_weight;
    ensure!(rate == Some(SPIKE), "it pays {rate:?}");
    ensure!(!world.has_alarm("replace them"), "B is told to replace a channel that does no harm");
    Ok(())
}

pub fn a_guarded_channel_follows_its_peers_floor(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    raise_fees(&mut world, SPIKE)?;
    world.pay_c(&bc, 50_000)?;
    let rate = world.c.channel(bc.id)?.feerate_sat_per_1000_weight;
    ensure!(rate == Some(SPIKE), "it pays {rate:?}");
    ensure!(!world.has_alarm("replace them"), "B is told to replace a channel that does no harm");
    Ok(())
}

/// At this rate a payer who fills the slots takes it over the limit.
pub fn a_guarded_channel_beside_an_adopted_one_keeps_within_its_limit(cluster: &Arc<Cluster>) -> Result<()> {
    const HIGHER: u32 = 150 * 250;
    let (mut world, adopted) = adopt(cluster)?;
    let guarded = open_a_guarded_channel(&mut world, &adopted)?;
    raise_fees(&mut world, HIGHER)?;
    world.pay_c(&guarded, 50_000)?;
    world.run_until("an alarm", |world| world.has_alarm(&format!("replace them: {}", adopted.bc.id)))?;
    let rate = world.c.channel(guarded.id)?.feerate_sat_per_1000_weight;
    open_bug::expect_failure!("ldk-one-rate-for-all-channels", rate, right: Some(..26_000), today: Some(HIGHER));
    Ok(())
}
