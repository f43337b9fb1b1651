//! Penalties and HTLCs among crowds of other transactions on our channels.

use bitcoin::Transaction;
use channel::Direction::{Offered, Received};
use quorum::replicas;
use simchain::NodeSettings;

use crate::backlogs::{OVER_A_BLOCK, world_with};
use crate::budgets::{holding, htlc};
use crate::cheats::revoked;
use crate::shortages::{owing, won};
use crate::world::World;

/// Its 1,000,000 sat insure the third block at only 43 sat/vB.
pub fn small_cheat(world: &mut World) -> Transaction {
    let id = world.open();
    let commitment = world.update_with(id, 0, 0, |commitment| {
        commitment.to_holder_sat +=
            std::mem::replace(&mut commitment.to_counterparty_sat, 1_000_000) - 1_000_000;
    });
    world.update(id, 0, 0);
    world.publish_edited(id, &commitment)
}

/// With 960 HTLCs of this value.
fn bulky_cheat(world: &mut World, sat: u64) {
    let (id, expiry) = (world.open(), world.height() + 500);
    let htlcs = Vec::from_iter((0..960).map(|n| htlc([Offered, Received][n % 2], n, sat, expiry)));
    let commitment = world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
    world.update(id, 0, 0);
    world.publish_edited(id, &commitment);
}

/// Fees jump to 60 sat/vB, which no estimate shows, and each block has so many of the peers' commitments.
fn is_punished_among_their_closes(per_block: usize, fee_sat: u64, block_stats: bool) -> bool {
    let mut world = world_with(60, 144);
    let node = NodeSettings { estimate_lag: 144, block_stats, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, node));
    let closes = Vec::from_iter(world.open_many(3 * per_block).into_iter().map(|id| {
        let commitment = world.update_with(id, 0, 0, |commitment| {
            commitment.to_counterparty_sat -= fee_sat;
            commitment.fee_sat += fee_sat;
        });
        (id, commitment)
    }));
    let cheat = small_cheat(&mut world);
    world.mine(1);
    world.set_fees(60, 1);
    for some in closes.chunks(per_block) {
        some.iter().for_each(|(id, commitment)| drop(world.publish_edited(*id, commitment)));
        world.wait(3_000);
        world.mine(1);
    }
    world.is_punished(&cheat)
}

#[test]
fn cheap_closes_of_the_peers_in_half_of_each_block_hide_no_rise() {
    assert!(is_punished_among_their_closes(1_800, 0, true));
}

#[test]
fn nor_do_they_end_a_blind_climb() {
    assert!(is_punished_among_their_closes(1_800, 0, false));
}

#[test]
fn closes_of_the_peers_that_fill_each_block_are_outbid() {
    assert!(is_punished_among_their_closes(3_600, 18_000, true));
}

#[test]
fn dust_of_old_cheats_does_not_cost_a_penalty_its_insurance() {
    let mut world = world_with(60, 0);
    world.set_fees(8, 1);
    (0..2).for_each(|_| bulky_cheat(&mut world, 600));
    world.mine(10);
    let id = revoked(&mut world, 0);
    let cheat = world.publish(id, 1).tx;
    for rate in [8, 18, 40, 90] {
        world.set_fees(rate, 1);
        world.mine(1);
    }
    assert!(world.is_punished(&cheat));
}

/// Empty blocks leave the HTLC one block for its close and one for its claim. The crowd would fill both.
#[test]
fn an_htlc_that_is_due_goes_ahead_of_an_overdue_backlog() {
    let mut world = world_with(4_800, 0);
    let crowd = world.open_many(2 * OVER_A_BLOCK);
    world.set_fees(20, 1);
    world.mine(3);
    let expiry = world.height() + 24;
    let payer = owing(&mut world, 1, 900_000, expiry);
    world.close(&crowd, 2);
    world.wait(9000);
    for _ in 0..22 {
        world.chain.reorg(0).unwrap();
        world.wait(2000);
    }
    world.restart_all();
    for _ in 0..2 {
        world.wait(12_000);
        world.mine(1);
    }
    assert_eq!(won(&mut world, payer, 900_000, expiry), 1);
}

/// The penalties would fill all of their blocks, and leave gaps for only a few.
#[test]
fn an_htlc_that_is_due_goes_ahead_of_a_mass_of_penalties() {
    let mut world = world_with(400, 0);
    world.set_fees(20, 1);
    (0..32).for_each(|_| bulky_cheat(&mut world, 50_000));
    world.leap(2);
    let expiry = world.height() + 2;
    let payers = Vec::from_iter((0..80).map(|_| owing(&mut world, 1, 900_000, expiry)));
    world.wait(12_000);
    assert_eq!(payers.into_iter().map(|payer| won(&mut world, payer, 900_000, expiry)).sum::<usize>(), 80);
}
