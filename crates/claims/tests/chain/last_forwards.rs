//! A forward's last block is the one before its payer's refund.

use channel::ChannelName;
use channel::Direction::{Offered, Received};
use quorum::{DEFAULT_CLTV_EXPIRY_DELTA, replicas};
use quorumwatch_claims::Reserve;
use simchain::NodeSettings;

use crate::budgets::{holding, htlc};
use crate::large_coins::world_at;
use crate::shortages::{owing, won};
use crate::world::World;

const OUTAGE: u32 = 45;

/// An HTLC in channels of its own, with its value and the blocks that the outage leaves it.
#[derive(Clone, Copy, Debug)]
enum Stake {
    Forward(u64, u32),
    Earned(u64, u32),
}
use Stake::{Earned, Forward};

/// Returns the payee's channel.
fn forwarding(world: &mut World, sat: u64, last_block: u32) -> ChannelName {
    let (payer, payee, payment) = (world.open(), world.open(), 100 * world.remotes.len());
    let expiry = last_block - u32::from(DEFAULT_CLTV_EXPIRY_DELTA);
    world.update_with(payer, 0, 0, holding(1_000_000, &[htlc(Received, payment, sat, last_block)]));
    world.update_with(payee, 0, 0, holding(1_000_000, &[htlc(Offered, payment, sat, expiry)]));
    payee
}

/// Whether each is ours by its last block. They are listed in that order. The outage's last block asks `sat_vb`.
fn wins(world: &mut World, stakes: &[Stake], sat_vb: u32) -> Vec<bool> {
    let back = world.height() + OUTAGE;
    world.admit_any_forward();
    world.set_chain_outage(true);
    let stakes = Vec::from_iter(stakes.iter().map(|stake| match *stake {
        Forward(sat, blocks) => (forwarding(world, sat, back + blocks), sat, back + blocks),
        Earned(sat, blocks) => (owing(world, 1, sat, back + blocks), sat, back + blocks),
    }));
    world.wait(1_000);
    (1..OUTAGE).for_each(|_| _ = world.chain.mine());
    world.set_fees(sat_vb, 1);
    world.chain.mine();
    world.set_chain_outage(false);
    world.restart_all();
    world.wait(15_000);
    let is_won = |(id, sat, last_block)| {
        world.mine_slowly_to(last_block);
        won(world, id, sat, last_block) == 1
    };
    stakes.into_iter().map(is_won).collect()
}

fn wins_at_flat_fees(coins: &[u64], stakes: &[Stake]) -> Vec<bool> {
    wins(&mut world_at(50, coins), stakes, 50)
}

#[test]
fn a_timeout_in_its_last_block_follows_a_rise_that_the_estimates_lack() {
    for blocks in [2, 3, 4] {
        let mut world = world_at(20, &[Reserve::COIN_SAT; 20]);
        let lagging = NodeSettings { estimate_lag: 6, ..NodeSettings::default() };
        replicas().for_each(|replica| world.chain.set_node(replica, lagging));
        assert_eq!(wins(&mut world, &[Forward(400_000, blocks)], 60), [true], "{blocks} blocks");
    }
}

#[test]
fn a_timeout_in_its_last_block_waits_for_no_split() {
    for blocks in [2, 3, 4] {
        for coins in [&[250_000][..], &[100_000], &[5_000_000], &[250_000; 2]] {
            let stakes = vec![Forward(2_000_000, blocks); coins.len()];
            let won = wins_at_flat_fees(coins, &stakes);
            assert_eq!(won, vec![true; coins.len()], "{blocks} blocks, {coins:?}");
        }
    }
}

#[test]
fn a_forward_with_blocks_to_spare_leaves_the_only_coin_to_an_htlc_with_none() {
    for blocks in [8, 16, 17, 22, 23, 24, 26] {
        let won = wins_at_flat_fees(&[250_000], &[Earned(1_000_000, 2), Forward(2_000_000, blocks)]);
        assert_eq!(won, [true; 2], "{blocks} blocks");
    }
}

#[test]
fn of_a_forward_and_an_earned_htlc_in_their_last_chance_the_dearer_gets_the_only_coin() {
    let won = wins_at_flat_fees(&[250_000], &[Earned(100_000, 2), Forward(2_000_000, 2)]);
    assert_eq!(won, [false, true]);
    let won = wins_at_flat_fees(&[250_000], &[Earned(2_000_000, 2), Forward(100_000, 2)]);
    assert_eq!(won, [true, false]);
}

#[test]
fn a_last_chance_buys_no_margin_with_what_a_later_forward_needs() {
    assert_eq!(wins_at_flat_fees(&[40_740; 2], &[Forward(259_097, 2), Forward(131_686, 22)]), [true; 2]);
}

#[test]
fn forwards_with_three_blocks_left_share_a_split_of_the_only_coin() {
    assert_eq!(wins_at_flat_fees(&[1_000_000], &[Forward(2_000_000, 3); 5]), [true; 5]);
}

/// So a peer that holds the commitment up until then makes no timeout dear.
#[test]
fn a_timeout_that_nothing_holds_up_pays_about_the_going_rate_on_either_side_of_the_refund() {
    for blocks in [0, 1, 2, 3] {
        let mut world = world_at(50, &[Reserve::COIN_SAT; 20]);
        wins(&mut world, &[Forward(2_000_000, blocks)], 50);
        world.mine_slowly_to(world.height() + 3);
        let (id, height) = (*world.remotes.keys().find(|id| world.is_closed(**id)).unwrap(), world.height());
        assert_eq!(won(&mut world, id, 2_000_000, height), 1, "{blocks} blocks");
        let fees = world.fees_and_anchors().0;
        assert!(fees < 70_000, "{fees} sat with {blocks} blocks");
    }
}
