//! Forwards stop where the fee wallet could no longer claim them.

use channel::Direction::{Offered, Received};
use quorumwatch_claims::Reserve;
use writer::Operation;

use super::{SAT, cause, is_short};
use crate::world::World;

#[test]
fn no_forward_can_be_made_on_a_wallet_too_small_for_one() {
    let mut world = World::with_wallet(&[10_000]);
    world.set_fees(50, 1);
    world.mine(1);
    assert!(is_short(world.ask(0..0)));
    let mut world = World::with_small_wallet();
    assert!((0..200).all(|_| world.ask(0..0).is_none()), "the question has booked something");
}

#[test]
fn a_flood_is_forwarded_only_as_far_as_the_wallet_can_claim_it() {
    flood(50, |_| {});
    flood(50, |world| _ = world.new_writer());
}

#[test]
fn a_flood_in_a_calm_is_forwarded_only_as_far_as_the_wallet_can_claim_it_in_a_spike() {
    flood(2, |_| {});
    flood(2, |world| _ = world.new_writer());
}

/// Fees are at 50 sat/vB by the time of the claims.
fn flood(sat_vb: u32, between_batches: fn(&mut World)) {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT / 5; 32]);
    world.set_fees(sat_vb, 1);
    world.mine(4);
    let (onward, incoming) = (world.open(), world.open_many(4));
    let (mut taken, mut owed_sat) = (Vec::new(), 0);
    // No time passes between these, so no replica has measured the earlier ones.
    for (first, id) in (0..).step_by(25).zip(incoming) {
        let payments = first..first + 25;
        world.receive(id, payments.clone());
        between_batches(&mut world);
        match world.offer(onward, payments.clone()) {
            None => {
                world.save_preimages(id, payments);
                world.carry(onward, &[]).unwrap();
                owed_sat +=
                    world.remotes[&id].peer.state_at(0).unwrap().commitment().to_holder_sat + 25 * SAT;
                taken.push(id);
            }
            refused => {
                assert!(is_short(refused), "{refused:?}");
                world.carry(id, &[]).unwrap();
            }
        }
    }
    assert_eq!(taken.len(), 3);
    world.set_fees(50, 1);
    world.mine(30);
    assert!(!world.is_sealed_anywhere(onward));
    world.assert_coins_add_up(owed_sat);
}

#[test]
fn incoming_htlcs_alone_stop_no_forward_even_with_a_known_preimage() {
    let mut world = World::with_small_wallet();
    let [paid, onward] = [world.open(), world.open()];
    world.receive(paid, 0..2);
    world.save_preimages(paid, [0]);
    for (first, id) in [1000, 2000].into_iter().zip(world.open_many(2)) {
        let unknown = (first..first + 120).map(|payment| world.htlc(Received, payment, SAT, 500));
        let known = (0..120).map(|more| world.htlc(Received, 0, SAT + more, 500));
        world.carry(id, &Vec::from_iter(unknown.chain(known))).unwrap();
    }
    world.wait(3000);
    assert_eq!(world.offer(onward, 1..2), None);
}

#[test]
fn a_short_wallet_stops_forwards_and_nothing_else_until_fees_fall() {
    let mut world = World::with_small_wallet();
    let [incoming, onward, own] = [world.open(), world.open(), world.open()];
    world.receive(incoming, 0..41);
    assert_eq!(world.offer(onward, 0..40), None);
    world.set_fees(200, 1);
    world.wait(2000);
    assert!(is_short(world.offer(onward, 0..41)));
    assert!(is_short(world.ask(40..41)) && is_short(world.ask(0..0)));
    assert_eq!(world.offer(own, 100..101), None, "nobody pays us for this one");
    world.receive(incoming, 0..42);
    assert_eq!(world.offer(onward, 1..40), None);

    world.set_fees(50, 1);
    world.wait(2000);
    assert_eq!((world.ask(40..41), world.offer(onward, 1..41)), (None, None));
}

#[test]
fn a_node_that_asks_beforehand_is_answered_by_what_it_was_promised_and_never_refused_a_step() {
    let mut world = World::with_small_wallet();
    let [incoming, onward] = [world.open(), world.open()];
    world.run(Operation::AskBeforeForwarding).unwrap();
    world.receive(incoming, 0..120);
    assert_eq!(world.ask(0..40), None);
    let second = world.submit(Operation::MayForward(world.onward(40..80)));
    assert_eq!(world.offer(onward, 0..40), None);
    assert!(is_short(cause(world.result(second))));
    assert_eq!(world.offer(onward, 0..120), None);
}

#[test]
fn small_forwards_count_at_the_highest_rate_at_which_they_are_worth_claiming() {
    for waits_ms in [0, 2000] {
        let mut world = World::with_small_wallet();
        world.set_fees(2, 1);
        world.mine(4);
        let (onward, mut made) = (world.open(), 0);
        for (first, id) in (0..).step_by(50).zip(world.open_many(8)) {
            let htlcs = |world: &World, direction, blocks| {
                Vec::from_iter(
                    (first..first + 50).map(|payment| world.htlc(direction, payment, 9_000, blocks)),
                )
            };
            world.carry(id, &htlcs(&world, Received, 40)).unwrap();
            world.wait(waits_ms);
            if cause(world.carry(onward, &htlcs(&world, Offered, 30))).is_none() {
                world.save_preimages(id, first..first + 50);
                world.carry(onward, &[]).unwrap();
                made += 50;
            }
        }
        // At 30 sat/vB each is still worth its claim and its output, which take 7,560 sat of the wallet.
        assert!((50..=1_500_000 / 7_560).contains(&made), "{made}");
    }
}

#[test]
fn forwards_in_a_spike_are_made_only_as_far_as_the_wallet_can_claim_them_after_it() {
    let mut world = World::with_small_wallet();
    world.set_fees(600, 1);
    world.mine(4);
    world.wait(2000);
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..200);
    // At 50 sat/vB their claims take 2,000,000 sat.
    let cause = world.offer(onward, 0..200);
    assert!(is_short(cause));
}

#[test]
fn forwards_leave_the_wallet_enough_for_the_promised_closes() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 16]);
    world.set_fees(2, 1);
    world.mine(4);
    let (idle, onward) = (world.open_many(80), world.open());
    let is_made = |first: &u32| {
        let incoming = world.open();
        world.receive(incoming, *first..first + 10);
        world.wait(1000);
        world.offer(onward, 0..first + 10).is_none()
    };
    let batches = (0..400).step_by(10).take_while(is_made).count();
    assert!(batches >= 3, "{batches}");
    world.set_fees(60, 1);
    world.close(&idle, 6);
    world.wait(1000);
    world.mine(6);
    assert_eq!(idle.iter().filter(|id| world.is_closed(**id)).count(), idle.len());
}

#[test]
fn a_wallet_that_is_too_small_for_the_promised_closes_still_forwards() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 4]);
    let ids = world.open_many(60);
    world.receive(ids[0], 0..1);
    world.wait(1000);
    assert_eq!(world.offer(ids[1], 0..1), None);
}

#[test]
fn one_payer_that_holds_its_forwards_stops_no_other() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 12]);
    let [hog, other, onward] = [world.open(), world.open(), world.open()];
    world.receive(other, 1000..1020);
    let mut made = 0;
    // It takes what it can in large steps, and the rest in small ones.
    for step in [20, 2] {
        loop {
            world.receive(hog, 0..made + step);
            world.wait(1500);
            if world.offer(onward, 0..made + step).is_some() {
                break;
            }
            made += step;
        }
    }
    world.wait(1500);
    assert!(made > 80, "{made}");
    assert_eq!(world.ask(1000..1020), None);
}
