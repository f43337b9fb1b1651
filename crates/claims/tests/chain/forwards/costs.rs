//! What each pending HTLC counts for.

use channel::ChannelName;
use channel::Direction::{Offered, Received};
use quorumwatch_claims::Reserve;
use writer::{Operation, Reply};

use super::{SAT, cause};
use crate::world::World;

#[test]
fn htlcs_that_expired_long_ago_and_are_too_small_to_claim_stop_no_forward() {
    let mut world = World::with_small_wallet();
    let (incoming, closed) = (world.open(), world.open());
    let small = Vec::from_iter((100..400).map(|payment| world.htlc(Offered, payment, 5_000, 30)));
    world.carry(closed, &small).unwrap();
    world.close(&[closed], 6);
    world.mine(8);
    assert!(world.is_closed(closed));
    world.leap(300);
    world.wait(3000);
    world.receive(incoming, 0..1);
    assert_eq!(world.ask(0..1), None);
}

#[test]
fn htlcs_that_are_too_small_to_claim_call_for_no_fee_coins() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 4]);
    world.set_fees(5, 1);
    let closed = world.open_many(2);
    for &id in &closed {
        let small = Vec::from_iter((100..500).map(|payment| world.htlc(Offered, payment, 900, 30)));
        world.carry(id, &small).unwrap();
    }
    world.close(&closed, 6);
    world.mine(8);
    world.leap(300);
    world.wait(20_000);
    assert!(closed.iter().all(|id| world.is_closed(*id)));
    assert_eq!(world.status(0).alarms, [""; 0]);
}

/// A coin pays for one transaction in each of an HTLC's 18 blocks, and a forward takes two.
#[test]
fn a_coin_that_is_too_small_to_split_backs_no_more_forwards_than_it_has_blocks_for() {
    let mut world = World::with_wallet(&[720_000]);
    world.set_fees(10, 1);
    world.mine(4);
    let onward = world.open();
    let is_made = |payment: &u32| {
        let incoming = world.open();
        world.receive(incoming, *payment..payment + 1);
        world.wait(1000);
        world.offer(onward, 0..payment + 1).is_none()
    };
    let made = (0..20).take_while(is_made).count();
    assert!((3..=8).contains(&made), "{made}");
}

/// Each closes its channel if the peer holds it, and our balance pays for that whatever the HTLC is worth.
#[test]
fn tiny_forwards_count_for_a_whole_close_each() {
    for waits_ms in [0, 1000] {
        let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2]);
        world.promise_closes(0);
        world.set_fees(50, 1);
        world.mine(4);
        let (incoming, onward) = (world.open(), world.open_many(24));
        let htlcs = Vec::from_iter((0..24).map(|payment| world.htlc(Received, payment, 500, 40)));
        world.carry(incoming, &htlcs).unwrap();
        let is_made = |(payment, id): &(u32, ChannelName)| {
            world.wait(waits_ms);
            cause(world.carry(*id, &[world.htlc(Offered, *payment, 500, 30)])).is_none()
        };
        let made = (0..).zip(onward).take_while(is_made).count();
        // A close takes 24,700 sat, and the wallet must bear half as much again.
        assert!((8..=14).contains(&made), "{made}");
    }
}

/// How many of 50 forwards, each with an expiry of its own, five coins admit in updates of so many.
fn forwards_with_spread_expiries(at_once: usize) -> usize {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 5]);
    world.set_fees(2, 1);
    world.mine(4);
    let (incoming, onward) = (world.open(), world.open());
    let htlcs =
        |direction, blocks| Vec::from_iter((0..50).map(|n| world.htlc(direction, n, 50_000, blocks + n)));
    let (received, offered) = (htlcs(Received, 80), htlcs(Offered, 40));
    world.carry(incoming, &received).unwrap();
    let is_made = |count: &usize| {
        world.wait(1000);
        cause(world.carry(onward, &offered[..*count])).is_none()
    };
    (at_once..=50).step_by(at_once).take_while(is_made).last().unwrap_or(0)
}

/// At 75 sat/vB each takes 24,000 sat, for a timeout of its own and its output, and the two closes 230,000.
#[test]
fn forwards_count_for_a_transaction_at_each_expiry() {
    let made = forwards_with_spread_expiries(1);
    assert!((30..=43).contains(&made), "{made}");
}

#[test]
fn forwards_in_one_update_count_for_a_transaction_at_each_expiry() {
    let made = forwards_with_spread_expiries(50);
    assert!(made <= 43, "{made}");
    assert_eq!(forwards_with_spread_expiries(25), 25);
}

/// Only HTLCs of one power of two share a transaction, so these take one each too.
#[test]
fn forwards_count_for_a_transaction_at_each_size_also_while_their_channel_closes() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 8]);
    world.promise_closes(0);
    world.set_fees(50, 1);
    world.mine(4);
    let [onward, _] = [world.open(), world.open()];
    let offered = (0..40).map(|n| world.htlc(Offered, n, 12_000 << (n % 4), 40 + n / 4));
    world.carry(onward, &Vec::from_iter(offered)).unwrap();
    for is_closing in [false, true] {
        if is_closing {
            world.close(&[onward], 6);
        }
        world.wait(2000);
        let Ok(Reply::Covered(cover)) = world.run(Operation::MayForward(Vec::new())) else { panic!() };
        // The close takes 108,000 sat, and each timeout 14,000, less the overhead of the first.
        assert!((650_000..800_000).contains(&cover.needed_sat), "{is_closing}: {cover:?}");
        // So it does for a node that knows only the amounts.
        assert!(cover.cost_of_forwards([SAT; 40].into_iter()) > 660_000 + 86_000);
    }
}

/// At 50 sat/vB the close of each channel takes 130,000 sat.
#[test]
fn tiny_forwards_count_for_their_outputs_in_a_close() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2]);
    world.promise_closes(0);
    world.set_fees(50, 1);
    world.mine(4);
    let (incoming, onward) = (world.open_many(5), world.open_many(5));
    let is_made = |(first, id): &(u32, ChannelName)| {
        let received = (*first..first + 50).map(|payment| world.htlc(Received, payment, 400, 40));
        world.carry(incoming[*first as usize / 50], &Vec::from_iter(received)).unwrap();
        world.wait(1000);
        let offered =
            Vec::from_iter((*first..first + 50).map(|payment| world.htlc(Offered, payment, 400, 30)));
        cause(world.carry(*id, &offered)).is_none()
    };
    let made = (0..).step_by(50).zip(onward).take_while(is_made).count();
    assert!((1..=3).contains(&made), "{made}");

    // The writer books them itself only until the replicas have measured them.
    world.top_up(5_000_000);
    world.mine(2);
    world.wait(2000);
    let Ok(Reply::Covered(cover)) = world.run(Operation::MayForward(Vec::new())) else { panic!() };
    assert!(cover.needed_sat >= made as u64 * 120_000, "{made}: {cover:?}");
}

/// They fill a channel, are the dearest of their kind, and come at once.
#[test]
fn the_recommended_wallet_admits_a_channels_worth_of_forwards_beside_as_many_tiny_ones() {
    let mut world = World::with_wallet(&vec![Reserve::COIN_SAT; Reserve::recommended(4).coins]);
    world.set_fees(50, 1);
    world.mine(4);
    for (first, sat) in [(0, 400), (1000, 11_000)] {
        let [incoming, onward] = [world.open(), world.open()];
        let htlcs = |direction, blocks| {
            Vec::from_iter((0..483).map(|n| world.htlc(direction, first + n, sat, blocks + n)))
        };
        let (received, offered) = (htlcs(Received, 80), htlcs(Offered, 40));
        world.carry(incoming, &received).unwrap();
        assert_eq!(cause(world.run(Operation::MayForward(offered.clone()))), None);
        assert_eq!(cause(world.carry(onward, &offered)), None);
        world.wait(4000);
    }
    assert_eq!(world.ask(0..0), None);
}

#[test]
fn a_channels_only_htlc_counts_for_its_whole_transaction() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2]);
    world.set_fees(50, 1);
    world.mine(4);
    let id = world.open();
    world.receive(id, 0..1);
    world.save_preimages(id, [0]);
    world.wait(2000);
    let Ok(Reply::Covered(cover)) = world.run(Operation::MayForward(Vec::new())) else { panic!() };
    let held_sat = world.status(0).fee_reserve_sat;
    world.mine(35);
    let spent_sat = held_sat - world.status(0).fee_reserve_sat;
    assert!(world.is_closed(id));
    // Claims pay a small premium.
    assert!(cover.needed_sat > spent_sat * 9 / 10, "{cover:?} for {spent_sat}");
}
