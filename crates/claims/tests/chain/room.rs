//! Admission counts what the wallet has, and advice what admission counts.

use channel::Direction::{Offered, Received};
use channel::NodeId;
use policy::MassClose;
use quorum::replicas;
use quorumwatch_claims::Reserve;
use simchain::NodeSettings;

use crate::forwards::cause;
use crate::large_coins::world_at;
use crate::world::World;

/// Between two new channels with 50 slots.
fn is_forwarded(world: &mut World, payment: u32, sat: u64) -> bool {
    let [incoming, onward] = [(); 2].map(|()| world.open_limited_to(50));
    world.carry(incoming, &[world.htlc(Received, payment, sat, 440)]).unwrap();
    cause(world.carry(onward, &[world.htlc(Offered, payment, sat, 400)])).is_none()
}

#[test]
fn the_recommended_wallet_admits_the_forwards_that_init_names() {
    let reserve = Reserve::recommended(50);
    let mut world = world_at(2, &vec![reserve.coin_sat; reserve.coins]);
    world.open_limited_to(50);
    world.wait(2_000);
    let admitted = (0..40).take_while(|payment| is_forwarded(&mut world, *payment, 3_000_000)).count() as u64;
    let named = reserve.least_forwards(MassClose::default(), 50);
    assert!((named..2 * named).contains(&admitted), "{admitted} for {named}");
}

#[test]
fn another_nodes_channel_without_limits_makes_no_forward_dearer() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 20]);
    world.act_as(NodeId(1));
    world.open();
    world.act_as(NodeId::FIRST);
    world.open_limited_to(50);
    world.wait(2_000);
    assert!(is_forwarded(&mut world, 0, 2_000_000));
}

#[test]
fn a_coin_in_a_split_counts_in_full_for_the_promised_closes() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 10]);
    (0..30).for_each(|_| _ = world.open_limited_to(50));
    world.top_up(30_000_000);
    world.mine(1);
    assert!(world.status(0).fee_coins == 11 && is_forwarded(&mut world, 0, 1_000_000));
}

#[test]
fn a_split_that_admission_waits_for_does_not_wait_for_the_estimates() {
    let mut world = world_at(50, &[]);
    let nodes = NodeSettings { estimate_percent: 50, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    (0..10).for_each(|_| _ = world.open_limited_to(50));
    world.top_up(30_000_000);
    world.mine_slowly_to(world.height() + 3);
    assert!(is_forwarded(&mut world, 0, 1_000_000));
}

/// The manual asks 1,706,250 sat for these.
#[test]
fn forwards_on_the_same_channels_pay_once_for_their_free_slots() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 10]);
    let [incoming, onward] = [(); 2].map(|()| world.open_limited_to(50));
    let is_made = |count: &u32| {
        let htlcs = |direction, blocks| {
            Vec::from_iter((0..*count).map(|one| world.htlc(direction, one, 1_000_000, blocks + one)))
        };
        let (received, offered) = (htlcs(Received, 440), htlcs(Offered, 400));
        world.carry(incoming, &received).unwrap();
        world.wait(3_000);
        cause(world.carry(onward, &offered)).is_none()
    };
    let made = (1..=5).take_while(is_made).count();
    open_bug::expect_failure!("free-slots-count-twice", made, right: 5, today: 1);
}

#[test]
fn the_recommended_wallet_admits_a_lone_forward_beside_thirty_nodes() {
    let mut world = world_at(2, &vec![Reserve::COIN_SAT; Reserve::recommended(60).coins]);
    for node in (0..30).rev() {
        world.act_as(NodeId(node));
        (0..2).for_each(|_| _ = world.open_limited_to(50));
    }
    world.wait(3_000);
    let made = u32::from(is_forwarded(&mut world, 0, 1_000_000));
    open_bug::expect_failure!("recommended-wallet-ignores-nodes", made, right: 1, today: 0);
}

#[test]
fn one_payers_small_forwards_leave_room_for_anothers_large_one() {
    let mut world = world_at(2, &[Reserve::COIN_SAT; 10]);
    let [payer, onward] = [(); 2].map(|()| world.open_limited_to(50));
    let [received, offered] = [(Received, 1_000), (Offered, 900)].map(|(direction, blocks)| {
        Vec::from_iter((1..=50).map(|one| world.htlc(direction, one, 12_000, blocks + one)))
    });
    world.carry(payer, &received).unwrap();
    world.wait(2_000);
    let held = (1..=50).take_while(|count| cause(world.carry(onward, &offered[..*count])).is_none()).count();
    world.carry(payer, &received[..held]).unwrap();
    world.await_split();
    let made = u32::from(is_forwarded(&mut world, 0, 500_000));
    open_bug::expect_failure!("one-payer-stops-large-forwards", made, right: 1, today: 0);
}
