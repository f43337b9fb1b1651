//! The node's own payments pass no admission, so their claims leave what admitted HTLCs are insured with.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Htlc};
use quorum::replicas;
use quorumwatch_claims::Reserve;
use simchain::NodeSettings;
use writer::Operation;

use crate::forwards::cause;
use crate::large_coins::world_at;
use crate::shortages::won;
use crate::world::World;

const SAT: u64 = 500_000;

/// A small wallet has admitted a payment to the node, which expires in 40 blocks.
fn paid() -> (World, ChannelName, Htlc) {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 8]);
    let (payer, htlc) = (world.open_limited_to(50), world.htlc(Received, 0, SAT, 40));
    world.carry(payer, &[htlc]).unwrap();
    assert_eq!(cause(world.run(Operation::MaySettle(vec![htlc]))), None);
    world.save_preimages(payer, [0]);
    (world, payer, htlc)
}

/// So many payments of 2,000,000 sat on each of so many new channels.
fn pay(world: &mut World, [channels, each]: [u32; 2], blocks: u32) -> Vec<ChannelName> {
    let open = |channel| {
        let (id, first) = (world.open_limited_to(50), 1_000 * (channel + 1) + 50 * blocks);
        let offers = (0..each).map(|one| world.htlc(Offered, first + one, 2_000_000, blocks + one % 3));
        world.carry(id, &Vec::from_iter(offers)).unwrap();
        id
    };
    (0..channels).map(open).collect()
}

#[test]
fn an_admitted_payment_is_won_after_larger_payments_of_our_own_have_timed_out() {
    for (payments, [before, after]) in [([20, 1], [150, 150]), ([20, 1], [120, 200]), ([2, 20], [190, 200])] {
        let (mut world, payer, htlc) = paid();
        let payees = pay(&mut world, payments, 6);
        world.set_fees(before, 1);
        world.mine_slowly_to(htlc.cltv_expiry - 20);
        assert!(payees.iter().any(|id| world.is_closed(*id)), "the rest of the wallet is theirs");
        world.set_fees(after, 1);
        assert_eq!(won(&mut world, payer, SAT, htlc.cltv_expiry), 1, "{payments:?} at {before}");
    }
}

#[test]
fn nor_do_own_payments_that_last_for_days_have_its_fees_reserved() {
    let (mut world, payer, htlc) = paid();
    pay(&mut world, [20, 1], 200);
    world.set_fees(200, 1);
    assert_eq!(won(&mut world, payer, SAT, htlc.cltv_expiry), 1);
}

#[test]
fn a_forward_is_no_own_payment_once_its_payer_has_closed() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 8]);
    let [payer, onward] = [(); 2].map(|()| world.open_limited_to(50));
    let (received, offered) = (world.htlc(Received, 0, SAT, 60), world.htlc(Offered, 0, SAT, 24));
    let theirs = world.carry(payer, &[received]).unwrap();
    world.carry(onward, &[offered]).unwrap();
    world.publish_edited(payer, &theirs);
    world.mine(1);
    pay(&mut world, [20, 1], 6);
    world.set_fees(150, 1);
    assert_eq!(won(&mut world, onward, SAT, received.cltv_expiry), 1);
}

/// A forward from an unguarded channel passes for an own payment. Returns whether it is timed out within its delta.
fn forward_is_won(coins: &[u64], sat_vb: u32, settle: impl FnOnce(&mut World)) -> bool {
    let mut world = world_at(2, coins);
    let (onward, forward) = (world.open_limited_to(10), world.htlc(Offered, 0, 3_000_000, 5));
    world.await_split();
    assert_eq!(cause(world.run(Operation::MayForward(vec![forward]))), None);
    world.carry(onward, &[forward]).unwrap();
    settle(&mut world);
    world.set_fees(sat_vb, 1);
    won(&mut world, onward, 3_000_000, forward.cltv_expiry + 40) == 1
}

/// The node does not ask before it saves so many preimages of 100,000 sat.
fn settle_unasked(world: &mut World, count: u32) {
    for payments in Vec::from_iter(1..=count).chunks(8) {
        let payer = world.open_limited_to(10);
        let htlcs = Vec::from_iter(payments.iter().map(|one| world.htlc(Received, *one, 100_000, 105)));
        world.carry(payer, &htlcs).unwrap();
        world.save_preimages(payer, payments.iter().copied());
    }
}

fn is_won_beside_unasked(count: u32) -> bool {
    forward_is_won(&[Reserve::COIN_SAT; 8], 20, |world| settle_unasked(world, count))
}

#[test]
fn htlcs_that_no_admission_could_have_passed_keep_nothing_from_a_forward() {
    assert_eq!([24, 32, 48].map(is_won_beside_unasked), [true; 3]);
}

#[test]
fn nor_do_those_that_just_fill_the_wallet() {
    let lost = usize::from(!is_won_beside_unasked(28));
    open_bug::expect_failure!("unasked-htlcs-starve-an-unguarded-forward", lost, right: 0, today: 1);
}

#[test]
fn nor_do_admitted_ones_in_a_wallet_of_small_coins() {
    assert!(forward_is_won(&[50_000; 100], 190, |world| {
        for first in (1..).step_by(4) {
            let (payer, mut htlcs) = (world.open_limited_to(10), Vec::new());
            for payment in first..first + 4 {
                let htlc = world.htlc(Received, payment, 400_000, 105);
                world.wait(1_500);
                if cause(world.run(Operation::MaySettle(vec![htlc]))).is_some() {
                    return assert!(payment > 10);
                }
                htlcs.push(htlc);
                world.carry(payer, &htlcs).unwrap();
                world.save_preimages(payer, [payment]);
            }
        }
    }));
}

#[test]
fn distant_htlcs_that_nobody_admitted_lower_no_blind_bid() {
    let (mut world, payer, htlc) = paid();
    let nodes = NodeSettings { block_stats: false, estimate_lag: 100, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    for first in (1..100).step_by(10) {
        let other = world.open_limited_to(10);
        let distant = Vec::from_iter((first..first + 10).map(|one| world.htlc(Received, one, 300_000, 540)));
        world.carry(other, &distant).unwrap();
        world.save_preimages(other, first..first + 10);
    }
    world.wait(2_000);
    (world.height()..htlc.cltv_expiry - 3).for_each(|_| drop(world.chain.mine()));
    world.set_fees(150, 1);
    world.wait(15_000);
    assert_eq!(won(&mut world, payer, SAT, htlc.cltv_expiry), 1);
}

#[test]
fn a_blind_wallet_of_two_coins_far_under_its_insurance_is_not_spent_on_the_first_claims() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 2]);
    let nodes = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    let ids = world.open_many(10);
    world.mine_slowly_to(world.height() + 3);
    let expiry = world.height() + 30;
    for (payment, id) in (0..).zip(&ids) {
        let htlc = world.htlc(Received, payment, SAT, 30);
        world.carry(*id, &[htlc]).unwrap();
        world.save_preimages(*id, [payment]);
    }
    world.wait(2_000);
    (0..27).for_each(|_| drop(world.chain.mine()));
    world.wait(15_000);
    let wins: usize = ids.iter().map(|id| won(&mut world, *id, SAT, expiry)).sum();
    open_bug::expect_failure!("blind-bids-burn-a-wallet-of-few-coins", wins, right: 10, today: 8);
}
