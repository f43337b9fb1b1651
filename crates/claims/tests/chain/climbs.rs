//! Which blocks count as having passed a claim over.

mod bulk;
mod catch_ups;
mod outages;
mod starved;

use channel::Direction::Offered;
use simchain::{NodeSettings, Place};

use crate::mempool::{Close, alike, closed};
use crate::rates::world_of;
use crate::rival::{self, Target};
use crate::world::World;

/// An HTLC of 50,000,000 sat has just expired, and the miner has a pin of 0.3% on it. Small ones follow it.
fn pinned() -> (World, Vec<Target>) {
    let mut world = world_of(NodeSettings { relay_ms: 100, ..NodeSettings::default() });
    let closed = closed(&mut world, Close::Theirs, Offered, &[vec![50_000_000], alike(36, 400)].concat());
    world.set_fees(4, 1);
    let pin = rival::claim(&mut world, &closed.targets[..1], 150_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.leap(closed.expiry - world.height());
    (world, closed.targets)
}
