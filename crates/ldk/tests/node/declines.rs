//! B forwards nothing that the cluster could not defend.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bitcoin::FeeRate;
use lab::Cluster;
use trace::Op;

use crate::{
    payments,
    scene::{self, Guarded},
    signing::Store,
};

pub fn the_first_forward_after_a_start_is_declined(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    let image = world.crash_b();
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.restart_b(image)?;
    let payment = payments::send(&world, &path, 200_000)?;
    world.run_until("the payment to end", |world| world.has_ended(&payment))?;
    ensure!(world.books.failed.contains(&payment.hash), "B forwarded though no replica sees the chain");
    Ok(())
}

pub fn a_burst_is_forwarded_only_as_far_as_the_wallet_covers_it(cluster: &Arc<Cluster>) -> Result<()> {
    const SAT: u64 = 500_000;
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let mut config = world.b().manager.get_current_config();
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    world.b().manager.set_current_config(config.clone());
    world.c.manager.set_current_config(config);
    let path = world.open_path()?;
    // The wallet holds 25,000,000 sat, of which a forward then takes some 900,000.
    let rate = FeeRate::from_sat_per_vb_u32(2_000);
    cluster.chain().set_feerate(rate, FeeRate::from_sat_per_vb_u32(1))?;
    world.mine(3)?;
    let burst = (0..31).map(|_| payments::send(&world, &path, SAT)).collect::<Result<Vec<_>>>()?;
    world.books.held.extend(burst.iter().map(|payment| (payment.hash, false)));
    world.run_until("the burst", |world| {
        burst.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it))
    })?;
    world.run_until("the replicas to count the burst", |world| {
        let status = world.cluster.observer().status_of(0).wait();
        !world.books.failed.is_empty()
            || status.is_ok_and(|status| status.chain.fee_reserve_needed_sat > status.chain.fee_reserve_sat)
    })?;
    let declined = world.books.failed.len();
    open_bug::expect_failure("ldk-burst-outruns-decline", || assert!(declined > 0, "B forwarded them all"));
    Ok(())
}
