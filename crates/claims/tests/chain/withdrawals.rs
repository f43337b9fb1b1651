//! Claims while a withdrawal holds most of the wallet's coins in the mempool.

use bitcoin::{Amount, FeeRate};
use channel::Direction::Offered;
use quorum::replicas;
use quorumwatch_claims::{Node, Reserve, SimulatedNode, Withdrawal};
use simchain::NodeSettings;
use writer::Operation;

use crate::world::World;

/// The coins that leave are the largest.
fn world_that_will_keep(coins: usize) -> World {
    World::with_wallet(&[vec![Reserve::COIN_SAT; coins], vec![2 * Reserve::COIN_SAT; 500]].concat())
}

fn plan(world: &mut World, kept_coins: u64, sat_vb: u32) -> Withdrawal {
    let signer = world.machines[0].signer.clone();
    let node = SimulatedNode::new(Some(&mut world.chain));
    let (reserve, rate) =
        (Amount::from_sat(kept_coins * Reserve::COIN_SAT), FeeRate::from_sat_per_vb(sat_vb.into()));
    Withdrawal::plan(
        &node,
        &signer,
        &node.scan(&[signer.fee_script().into()]).unwrap(),
        reserve,
        FeeRate::MAX,
        rate,
    )
    .unwrap()
}

fn withdraw_too_cheaply(world: &mut World, kept_coins: u64) {
    let [payment] = &plan(world, kept_coins, 2).payments[..] else { panic!("it fits one transaction") };
    let withdrawal = world.signer().sign_withdrawal(payment).unwrap();
    world.chain.broadcast(&[withdrawal]).unwrap();
}

/// Nodes round the cheap blocks' medians down to 0.
#[test]
fn with_no_estimates_one_dear_block_among_cheap_ones_does_not_set_a_withdrawals_rate() {
    let mut world = world_that_will_keep(1);
    world.chain.set_node(0, NodeSettings { estimate_percent: 0, ..NodeSettings::default() });
    for sat_kwu in [125, 7_500, 125] {
        world.chain.set_feerate(FeeRate::from_sat_per_kwu(sat_kwu), FeeRate::ZERO);
        world.chain.mine();
    }
    let signer = world.machines[0].signer.clone();
    let node = SimulatedNode::new(Some(&mut world.chain)).of_replica(0);
    let coins = node.scan(&[signer.fee_script().into()]).unwrap();
    let planned = Withdrawal::plan(&node, &signer, &coins, Amount::ZERO, FeeRate::MAX, None).unwrap();
    assert_eq!(planned.rate, FeeRate::BROADCAST_MIN);
}

#[test]
fn the_coins_of_a_claim_are_neither_withdrawn_nor_counted_as_kept() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 10]);
    let ids = world.open_many(3);
    world.set_fees(50, 1);
    world.close(&ids, 6);
    world.wait(500);
    let Withdrawal { payments, kept, replacements, in_use, .. } = plan(&mut world, 5, 70);
    assert_eq!(in_use.len(), 3);
    assert_eq!((payments.len(), payments[0].coins.len(), kept.len(), replacements), (1, 2, 5, 0));
    let mut coins = payments[0].coins.iter().chain(&kept);
    assert!(coins.all(|coin| world.chain.mempool_spender(coin.outpoint).is_none()));
}

#[test]
fn with_the_reserve_used_up_the_most_urgent_still_go_first() {
    let mut world = world_that_will_keep(3);
    let ids = world.open_many(9);
    world.set_fees(50, 1);
    withdraw_too_cheaply(&mut world, 3);
    for (group, within) in ids.chunks(3).zip([30, 20, 10]) {
        world.close(group, within);
        world.wait(8_000);
    }
    for (blocks, group) in (1..).zip(ids.chunks(3).rev()) {
        world.mine(1);
        let closed = |ids: &[_]| ids.iter().filter(|id| world.is_closed(**id)).count();
        assert_eq!((closed(group), closed(&ids)), (3, 3 * blocks));
        world.wait(8_000);
    }
}

#[test]
fn a_close_whose_coin_a_withdrawal_takes_loses_one_block() {
    let mut world = world_that_will_keep(101);
    let id = world.open();
    world.set_fees(50, 1);
    let mut planned = plan(&mut world, 101, 75);
    world.close(&[id], 6);
    world.wait(500);
    let child = world.sent[0].package[1].compute_txid();
    // A claim takes such a coin only once those that are kept have run out.
    let outpoint = world.sent[0].package[1].input[1].previous_output;
    planned.payments[0]
        .coins
        .push(signer::onchain::FeeCoin { outpoint, value: Amount::from_sat(Reserve::COIN_SAT) });
    let withdrawal = world.signer().sign_withdrawal(&planned.payments[0]).unwrap();
    world.chain.broadcast(&[withdrawal]).unwrap();
    assert!(world.chain.mempool_entry(child).is_none());
    world.mine(2);
    assert!(world.is_closed(id));
}

/// Its defence takes about 45,000,000 sat with the margin, and 25,250,000 stay.
fn admits_a_flood(world: &mut World) -> bool {
    let flood = Vec::from_iter((0..2_000).map(|payment| world.htlc(Offered, payment, 100_000, 30)));
    let result = world.run(Operation::MayForward(flood));
    // Until the grant has lapsed.
    world.wait(61_000);
    result.is_ok()
}

#[test]
fn a_dropped_withdrawals_coins_back_forwards_once_it_can_no_longer_confirm() {
    for is_dropped_first in [true, false] {
        let mut world = world_that_will_keep(101).without_padding();
        replicas().for_each(|replica| world.chain.set_node(replica, NodeSettings::default()));
        world.open();
        world.set_fees(50, 1);
        let smaller = plan(&mut world, 500, 60);
        withdraw_too_cheaply(&mut world, 101);
        world.wait(3_000);
        if is_dropped_first {
            world.set_fees(50, 10);
            world.mine(2);
        }
        assert!(!admits_a_flood(&mut world));
        let smaller = world.signer().sign_withdrawal(&smaller.payments[0]).unwrap();
        world.give_to_miner([smaller]);
        world.mine(2);
        assert!(admits_a_flood(&mut world), "dropped first: {is_dropped_first}");
    }
}

#[test]
fn coins_that_are_being_withdrawn_back_no_forward() {
    for restarts in [false, true] {
        let mut world = world_that_will_keep(101).without_padding();
        world.open();
        world.set_fees(50, 1);
        world.wait(2_000);
        assert!(admits_a_flood(&mut world));
        withdraw_too_cheaply(&mut world, 101);
        if restarts {
            world.restart_all();
        }
        world.wait(500);
        assert!(!admits_a_flood(&mut world));
        assert!(world.run(Operation::MayForward(Vec::new())).is_ok());
    }
}

#[test]
fn a_top_up_is_split_while_a_larger_coin_is_being_withdrawn() {
    let mut world = World::with_wallet(&[vec![Reserve::COIN_SAT; 101], vec![500_000_000]].concat());
    world.open();
    world.set_fees(50, 1);
    withdraw_too_cheaply(&mut world, 101);
    world.wait(1_000);
    world.open_many(20);
    world.top_up(20_000_000);
    world.mine(4);
    let status = world.status(0);
    assert!(
        status.fee_coins > Reserve::recommended(21).coins as u64 && status.claims_pending == 0,
        "{status:?}"
    );
}

#[test]
fn a_withdrawal_is_not_fetched_once_for_each_of_its_coins() {
    let mut world = world_that_will_keep(101);
    world.open();
    world.set_fees(50, 1);
    withdraw_too_cheaply(&mut world, 101);
    world.restart_all();
    world.wait(2_000);
    let copies = world.machine(0).node.copies_read.get();
    assert!((1..50).contains(&copies), "{copies}");
}

#[test]
fn a_withdrawal_to_an_earlier_sweep_address_is_still_one() {
    let mut world = world_that_will_keep(101);
    world.set_fees(50, 1);
    withdraw_too_cheaply(&mut world, 101);
    world.change_sweep_address();
    assert_eq!(plan(&mut world, 101, 60).replacements, 1);
}
