//! B forwards nothing that the cluster could not defend.

use std::sync::Arc;

use anyhow::{Result, ensure};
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
