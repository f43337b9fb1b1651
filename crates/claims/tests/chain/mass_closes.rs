//! The recommended wallet pays for the promised closes, whatever admission has let in, and asks for nothing more.

use channel::ChannelName;
use channel::Direction::{Offered, Received};
use quorumwatch_claims::Reserve;

use crate::forwards::cause;
use crate::large_coins::{Debts, world_at};
use crate::world::World;

const WAITING: &str = "waiting for fee coins";

/// Returns how many are late.
fn close_at(world: &mut World, crowd: &[ChannelName], sat_vb: u32, blocks: u32) -> usize {
    world.set_fees(sat_vb, 1);
    world.mine(1);
    world.close(crowd, blocks);
    for _ in 0..blocks {
        world.wait(3_000.max(crowd.len() as u64));
        world.chain.mine();
    }
    crowd.iter().filter(|id| !world.is_closed(**id)).count()
}

#[test]
fn the_promised_closes_are_in_time_beside_all_the_forwards_that_were_admitted() {
    let mut world = world_at(2, &vec![Reserve::COIN_SAT; Reserve::recommended(10_000).coins]);
    let crowd = Vec::from_iter((0..10_000).map(|_| world.open_limited_to(50)));
    let is_admitted = |payment: &u32| {
        let [incoming, onward] = [(); 2].map(|()| world.open_limited_to(50));
        world.carry(incoming, &[world.htlc(Received, *payment, 1_000_000, 140)]).unwrap();
        cause(world.carry(onward, &[world.htlc(Offered, *payment, 1_000_000, 100)])).is_none()
    };
    let admitted = (0..1_000).take_while(is_admitted).count();
    assert!((100..1_000).contains(&admitted), "{admitted}");
    assert_eq!(close_at(&mut world, &crowd, 200, 6), 0, "beside {admitted} forwards");
    assert!(!world.has_alarm("fee"), "{:?}", world.status(0).alarms);
}

/// The insured rate rises to 300 sat/vB, at which these coins are worth a quarter less than at the going one.
#[test]
fn worn_coins_do_not_swell_the_insurance_that_ordered_closes_have_to_leave() {
    let mut world = world_at(2, &[40_000; 100]).without_padding();
    world.promise_closes(0);
    let debts = Vec::from_iter((0..4).map(|_| Debts::new(&mut world, 1, 2_000_000, 40)));
    let crowd = world.open_many(16);
    world.wait(2_000);
    assert_eq!(close_at(&mut world, &crowd, 200, 6), 0);
    assert!(debts.iter().all(|debt| debt.won(&mut world) == 1));
}

#[test]
fn only_closes_that_change_cannot_serve_in_time_ask_for_coins() {
    // Ten coins serve ten closes a block, and at 200 sat/vB each has enough for two.
    let scenes = [(40, 20, 6, false), (20, 20, 1, true), (18, 200, 6, false), (40, 200, 6, true)];
    for (closes, sat_vb, blocks, is_short) in scenes {
        let mut world = world_at(2, &[Reserve::COIN_SAT; 10]);
        let crowd = world.open_many(closes);
        let late = close_at(&mut world, &crowd, sat_vb, blocks);
        assert_eq!([late > 0, world.has_alarm(WAITING)], [is_short; 2], "{closes} at {sat_vb}");
    }
}

#[test]
fn an_ordered_close_pays_for_the_inputs_of_small_coins_out_of_our_balance() {
    for sat_vb in [100, 110] {
        let mut world = world_at(2, &[10_000; 200]);
        let id = world.open();
        assert_eq!(close_at(&mut world, &[id], sat_vb, 6), 0, "{sat_vb}");
    }
}

#[test]
fn an_ordered_close_takes_coins_that_barely_pay_for_their_inputs() {
    let mut world = world_at(2, &[10_000; 200]);
    let id = world.open();
    let late = close_at(&mut world, &[id], 120, 6);
    open_bug::expect_failure!("smallest-coins-leave-a-close-unpaid", late, right: 0, today: 1);
}
