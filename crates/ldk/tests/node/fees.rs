//! Neither a payer nor a fee spike takes a channel over the cluster's fee limit.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use channel::ChannelLimits;
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{self, Hop, Path},
    scene::{self, Guarded, refused},
    services,
};
use lightning::{
    ln::msgs::{BaseMessageHandler, MessageSendEvent},
    util::config::{MaxDustHTLCExposure, UserConfig},
};

const SLOTS: usize = 50;
/// Of a channel that the guarded node funds.
const FUNDED: ChannelLimits = ChannelLimits { feerate_sat_vb: 100, htlcs_each_way: 15, dust_sat: 7_425 };
const FUNDED_SLOTS: usize = FUNDED.htlcs_each_way as usize;

/// At 20 sat/vB. Every node would take 483 HTLCs.
fn start(cluster: &Arc<Cluster>, caps_fees: bool) -> Result<Guarded> {
    let mut world: Guarded = scene::start(cluster)?;
    if !caps_fees {
        world.save_b()?;
        world.b_identity.caps_fees = false;
        world.replace_b()?;
        world.connect_b()?;
    }
    let mut config = services::config();
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    world.a.manager.set_current_config(config.clone());
    world.b().manager.set_current_config(config.clone());
    world.c.manager.set_current_config(config);
    for host in [&world.a.host, &world.b().host, &world.c.host] {
        *host.feerate.lock() = 5_000;
    }
    Ok(world)
}

fn await_channels(world: &mut Guarded, count: usize) -> Result<()> {
    closes::mine_until(world, "the channels", |world| {
        let ends =
            world.a.manager.list_usable_channels().len() + world.c.manager.list_usable_channels().len();
        Ok(ends == count && world.b().manager.list_usable_channels().len() == count)
    })
}

/// A pays C over as many channels as that takes, and C holds the payments. Returns how many have reached it.
fn forward_small_payments(world: &mut Guarded, count: usize, sat: u64) -> Result<usize> {
    for _ in 0..count.div_ceil(SLOTS) {
        world.a.manager.create_channel(world.b().id(), 10_000_000, 0, 0, None, None).map_err(refused)?;
        // LDK takes only four unfunded channels from one peer.
        await_channels(world, world.a.manager.list_channels().len() + 1)?;
    }
    let (incoming, onward) = (world.a.manager.list_channels(), world.c.manager.list_channels());
    world.books.expects_closes = true;
    let send = |n| payments::send(world, &Path::new(&incoming[n / SLOTS], &onward[0])?, sat);
    let small = (0..count).map(send).collect::<Result<Vec<_>>>()?;
    world.books.held.extend(small.iter().map(|payment| (payment.hash, false)));
    world.run_until("the payments", |world| {
        world.refusal().is_some() || small.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it))
    })?;
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    Ok(world.books.held.values().filter(|has_arrived| **has_arrived).count())
}

pub fn a_payers_dust_closes_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = start(cluster, true)?;
    world.c.manager.create_channel(world.b().id(), 100_000, 70_000_000, 0, None, None).map_err(refused)?;
    let arrived = forward_small_payments(&mut world, 110, 350)?;
    ensure!(arrived == 11, "{arrived} payments have arrived");
    Ok(())
}

/// None is dust. B would pay 860 sat for each of 300 outputs.
pub fn the_fee_of_a_payers_small_htlcs_closes_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = start(cluster, true)?;
    world.offer_c_a_channel(1_000_000, 0)?;
    let arrived = forward_small_payments(&mut world, 300, 400)?;
    ensure!(arrived == FUNDED_SLOTS, "{arrived} payments have arrived");
    Ok(())
}

/// The estimates are at 120 sat/vB, and the peer takes no less than 100.
pub fn a_payer_who_fills_the_slots_in_a_spike_closes_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = start(cluster, true)?;
    [&world.a.host, &world.b().host].iter().for_each(|host| *host.feerate.lock() = 30_000);
    *world.c.host.feerate.lock() = 25_000;
    world.offer_c_a_channel(1_000_000, 500_000)?;
    let arrived = forward_small_payments(&mut world, SLOTS, 400)?;
    let hop = Hop::of(&world.c.manager.list_channels()[0])?;
    (0..SLOTS).for_each(|_| drop(world.pay_from_c(&hop, 400)));
    let offered = |world: &Guarded| world.c.channel(hop.id).map(|end| end.pending_outbound_htlcs.len());
    ensure!([arrived, offered(&world)?] == [FUNDED_SLOTS; 2], "the slots are not full");
    world.run_until("C's payments", |world| world.refusal().is_some() || matches!(offered(world), Ok(0)))?;
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    Ok(())
}

/// As has one from before channels had limits. Its fee limit is 33,333 sat.
pub fn a_channel_without_limits_of_its_own_has_its_dust_capped(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = start(cluster, false)?;
    world.offer_c_a_channel(100_000, 0)?;
    let arrived = forward_small_payments(&mut world, SLOTS, 350)?;
    ensure!(arrived == 16_666 / 350, "{arrived} payments have arrived");
    ensure!(limits_of(&world, &Hop::of(&world.c.manager.list_channels()[0])?)?.is_none(), "it has limits");
    Ok(())
}

fn limits_of(world: &Guarded, hop: &Hop) -> Result<Option<ChannelLimits>> {
    Ok(world.record(hop)?.newest().context("the channel has no state")?.params.limits)
}

pub fn a_peer_is_told_of_the_slots_whoever_funds(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = start(cluster, true)?;
    world.offer_c_a_channel(1_000_000, 500_000)?;
    world.c.manager.create_channel(world.b().id(), 1_000_000, 0, 0, None, None).map_err(refused)?;
    await_channels(&mut world, 2)?;
    for channel in world.c.manager.list_channels() {
        let hop = Hop::of(&channel)?;
        let limits = if channel.is_outbound { ChannelLimits::USUAL } else { FUNDED };
        ensure!(limits_of(&world, &hop)? == Some(limits), "it has other limits");
        (0..SLOTS + 10).for_each(|_| drop(world.pay_from_c(&hop, 400)));
        let offered = world.c.channel(hop.id)?.pending_outbound_htlcs.len();
        ensure!(offered == usize::from(limits.htlcs_each_way), "C offers {offered} HTLCs");
    }
    Ok(())
}

/// The slots bound the dust only for as long as LDK keeps to this.
pub fn a_peer_with_a_high_dust_limit_gets_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let world = start(cluster, true)?;
    for (dust_limit_sat, is_wanted) in [(1_076, false), (546, true)] {
        let id =
            world.c.manager.create_channel(world.b().id(), 1_000_000, 0, 0, None, None).map_err(refused)?;
        for message in world.c.manager.get_and_clear_pending_msg_events() {
            if let MessageSendEvent::SendOpenChannel { mut msg, .. } = message {
                msg.common_fields.dust_limit_satoshis = dust_limit_sat;
                world.b().handler.handle_open_channel(world.c.id(), &msg);
            }
        }
        let accepted = world.b().manager.accept_inbound_channel(&id, &world.c.id(), 0, None);
        ensure!(accepted.is_ok() == is_wanted, "at {dust_limit_sat} sat: {accepted:?}");
    }
    Ok(())
}

pub fn a_peers_new_fee_is_judged_by_the_nodes_own_dust_limit(cluster: &Arc<Cluster>) -> Result<()> {
    take_a_new_fee(cluster, services::config())
}

pub fn a_peers_new_fee_is_judged_by_the_nodes_own_fixed_limit(cluster: &Arc<Cluster>) -> Result<()> {
    let mut config = services::config();
    config.channel_config.max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(50_000_000);
    take_a_new_fee(cluster, config)
}

/// The new fee is over that channel's limit, and 39,000 sat over B's estimate.
fn take_a_new_fee(cluster: &Arc<Cluster>, config_of_b: UserConfig) -> Result<()> {
    const FEERATE: u32 = 55_000;
    let mut world: Guarded = scene::start(cluster)?;
    world.b().manager.set_current_config(config_of_b);
    world.a.manager.create_channel(world.b().id(), 160_000, 0, 0, None, None).map_err(refused)?;
    await_channels(&mut world, 1)?;
    let id = world.a.manager.list_channels()[0].channel_id;
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    (*world.a.host.feerate.lock(), *world.b().host.feerate.lock()) = (FEERATE, 20_000);
    world.a.manager.timer_tick_occurred();
    world.run_until("the new fee", |world| {
        world.b().channel(id).is_ok_and(|end| end.feerate_sat_per_1000_weight == Some(FEERATE))
    })
}

/// Under a fee limit of 2,000 sat the channel has no limits of its own. The new fee is 3,372 sat over B's estimate.
pub fn a_peers_new_fee_is_not_judged_by_the_guards_cap_on_dust(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    (*world.a.host.feerate.lock(), *world.b().host.feerate.lock()) = (253, 253);
    world.a.manager.create_channel(world.b().id(), 160_000, 0, 0, None, None).map_err(refused)?;
    await_channels(&mut world, 1)?;
    let id = world.a.manager.list_channels()[0].channel_id;
    (*world.a.host.feerate.lock(), *world.b().host.feerate.lock()) = (5_000, 2_000);
    world.a.manager.timer_tick_occurred();
    let (cap, mut is_capped) = (Some(MaxDustHTLCExposure::FixedLimitMsat(1_000_000)), true);
    world.run_until("the new fee", |world| {
        world.b().channel(id).is_ok_and(|end| {
            is_capped &= end.config.map(|config| config.max_dust_htlc_exposure) == cap;
            end.feerate_sat_per_1000_weight == Some(5_000)
        })
    })?;
    ensure!(is_capped, "the channel was left without its cap");
    Ok(())
}

/// The estimates rise to 1,000 sat/vB.
pub fn a_fee_update_of_the_nodes_own_forces_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    world.books.expects_closes = true;
    (*world.b().host.feerate.lock(), *world.c.host.feerate.lock()) = (250_000, 250_000);
    world.b().manager.timer_tick_occurred();
    world.run_until("the new fee", |world| {
        world.refusal().is_some()
            || world.c.channel(path.bc.id).is_ok_and(|end| end.feerate_sat_per_1000_weight == Some(25_000))
    })?;
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    closes::pay(&mut world, &mut path)
}
