//! The ledger reserves what admission counted, and nobody uses up more than its own part.

use bitcoin::OutPoint;
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Htlc, NodeId};
use counterparty::Peer;
use policy::MassClose;
use quorum::{Fact, replicas};
use quorumwatch_claims::{Reserve, Withdrawal};
use simchain::{NodeSettings, Place};
use writer::Operation;

use crate::budgets::{holding, htlc, preimage};
use crate::large_coins::world_at;
use crate::mempool::is_taken;
use crate::rival;
use crate::sharing::PARIS;
use crate::shortages::{owing, won};
use crate::world::World;

fn insuring_least_at(sat_vb: u32, coins: &[u64]) -> World {
    let mut world = World::insuring_least(coins);
    world.set_fees(sat_vb, 1);
    world.mine(3);
    world
}

/// A payment that has come in, and that the node would pay onward.
struct Forward {
    incoming: ChannelName,
    onward: ChannelName,
    received: Htlc,
}

impl Forward {
    /// So many other HTLCs come with it.
    fn arrives(world: &mut World, sat: u64, blocks: u32, others: usize) -> Self {
        let ([incoming, onward], expiry) = ([world.open(), world.open()], world.height() + blocks);
        let htlcs = Vec::from_iter(
            (0..=others).map(|n| htlc(Received, n, if n == 0 { sat } else { 200_000 }, expiry)),
        );
        world.update_with(incoming, 0, 0, holding(1_000, &htlcs));
        world.wait(2_000);
        Self { incoming, onward, received: htlcs[0] }
    }

    fn is_admitted(&self, world: &mut World) -> bool {
        let offered =
            Htlc { direction: Offered, cltv_expiry: self.received.cltv_expiry - 40, ..self.received };
        world.carry(self.onward, &[offered]).is_ok()
    }

    /// The next peer settles, and the payer is silent.
    fn is_won(&self, world: &mut World) -> bool {
        world.act_as(self.incoming.node);
        world.save_facts(self.incoming, vec![Fact::Preimage(preimage(0))]);
        if !world.is_sealed_anywhere(self.onward) {
            world.carry(self.onward, &[]).unwrap();
        }
        won(world, self.incoming, self.received.amount_sat(), self.received.cltv_expiry) == 1
    }
}

fn first_node_pays(world: &mut World, count: usize, blocks: u32) {
    world.act_as(NodeId::FIRST);
    let (id, expiry) = (world.open(), world.height() + blocks);
    let own = Vec::from_iter((100..100 + count).map(|n| htlc(Offered, n, 200_000, expiry)));
    world.update_with(id, 0, 0, holding(1_000_000, &own));
}

#[test]
fn a_coin_that_a_rise_may_strand_backs_no_forward() {
    for rises_first in [true, false] {
        let mut world = world_at(20, &[Reserve::COIN_SAT; 3]);
        world.insure(MassClose { channels: 0, feerate_sat_vb: 75 });
        let padding = Vec::from_iter((100..150).map(|n| htlc(Received, n, 1_000, world.height() + 900)));
        for id in world.open_many(3) {
            world.update_with(id, 0, 0, holding(200_000, &padding));
            world.close(&[id], 6);
        }
        world.wait(3_000);
        if rises_first {
            world.set_fees(50, 1);
            world.mine(3);
        }
        let forward = Forward::arrives(&mut world, 90_000, 60, 0);
        let is_admitted = forward.is_admitted(&mut world);
        world.set_fees(50, 1);
        assert!(!is_admitted || forward.is_won(&mut world));
    }
}

#[test]
fn fees_that_a_neighbour_has_offered_back_no_forward() {
    for (closes, is_admitted) in [(100, false), (40, true)] {
        let mut world = world_at(50, &[27_000; 100]).without_padding();
        world.insure(MassClose { feerate_sat_vb: 75, ..MassClose::default() });
        let crowd = world.open_many(100);
        world.close(&crowd[..closes], 6);
        world.wait(8_000);
        world.act_as(PARIS);
        let forward = Forward::arrives(&mut world, 1_000_000, 60, 0);
        assert_eq!(forward.is_admitted(&mut world), is_admitted);
        assert!(!is_admitted || forward.is_won(&mut world));
    }
}

#[test]
fn a_neighbours_timeouts_leave_a_forward_its_incoming_close() {
    let mut world = world_at(50, &[Reserve::COIN_SAT; 10]);
    world.act_as(PARIS);
    let forward = Forward::arrives(&mut world, 1_000_000, 60, 5);
    assert!(forward.is_admitted(&mut world));
    first_node_pays(&mut world, 400, 3);
    while !world.is_closed(forward.onward) {
        world.wait(3_000);
        world.chain.mine();
    }
    let target = rival::Target {
        outpoint: onward_output(&world, &forward),
        sat: 1_000_000,
        preimage: Some(preimage(0)),
    };
    let theirs = rival::claim(&mut world, &[target], 20_000, 200);
    world.give_to_miner([theirs]);
    assert!(forward.is_won(&mut world));
}

fn onward_output(world: &World, forward: &Forward) -> OutPoint {
    let close = world.chain.spender(world.funding(forward.onward)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == forward.received.amount_sat());
    OutPoint::new(close.compute_txid(), vout.unwrap() as u32)
}

#[test]
fn a_neighbours_payments_leave_a_node_its_guaranteed_part_against_a_pin() {
    for payments in [400, 185] {
        let mut world = world_at(50, &[Reserve::COIN_SAT; 10]);
        replicas().for_each(|replica| world.chain.set_node(replica, NodeSettings::default()));
        world.act_as(PARIS);
        let forward = Forward::arrives(&mut world, 1_000_000, 43, 0);
        assert!(forward.is_admitted(&mut world));
        first_node_pays(&mut world, payments, 500);
        while !world.is_closed(forward.onward) {
            world.wait(8_000);
            world.chain.mine();
        }
        let outpoint = onward_output(&world, &forward);
        let target = rival::Target { outpoint, sat: 1_000_000, preimage: Some(preimage(0)) };
        let pin = rival::claim(&mut world, &[target], 100_000, 1_000);
        world.chain.plant(Place::Miner, &[pin]).unwrap();
        world.mine_slowly_to(forward.received.cltv_expiry - 12);
        assert!(is_taken(&world, outpoint), "beside {payments} payments");
    }
}

#[test]
fn a_short_wallet_gives_up_no_dear_htlc_for_a_cheaper_one() {
    let mut world = world_at(200, &[210_000; 3]);
    let (busy, expiry) = (world.open(), world.height() + 20);
    let htlcs =
        Vec::from_iter((0..41).map(|n| htlc(Received, n, if n == 0 { 9_000_000 } else { 5_000 }, expiry)));
    world.update_with(busy, 0, 0, holding(4_000_000, &htlcs));
    world.save_facts(busy, vec![Fact::Preimage(preimage(0))]);
    owing(&mut world, 1, 3_000_000, expiry);
    assert_eq!(won(&mut world, busy, 9_000_000, expiry), 1);
}

/// A payer's 50 HTLCs, as they would go onward.
fn burst(world: &mut World, sat: u64) -> Vec<Htlc> {
    let (id, first) = (world.open(), world.height() + 200);
    let all = |direction, first: u32| {
        Vec::from_iter((0..50).map(|n| htlc(direction, 100 + n, sat, first + n as u32)))
    };
    world.carry(id, &all(Received, first)).unwrap();
    world.wait(2_000);
    all(Offered, first - 72)
}

#[test]
fn a_granted_forward_is_charged_once_and_never_refused() {
    for pause_ms in [0, 10_000] {
        let mut world = insuring_least_at(2, &[Reserve::COIN_SAT + 15_000; 4]);
        let (onward, offers) = (world.open(), burst(&mut world, 50_000));
        let (granted, others) = offers.split_at(22);
        world.run(Operation::MayForward(granted.to_vec())).unwrap();
        world.wait(pause_ms);
        assert!(world.run(Operation::MayForward(others.to_vec())).is_err(), "their room is given twice");
        world.carry(onward, granted).unwrap();
        world.wait(3_000);
        world.carry(onward, &offers[..23]).unwrap();
    }
}

#[test]
fn a_grant_that_is_never_used_gives_its_room_back() {
    let mut world = insuring_least_at(2, &[Reserve::COIN_SAT + 15_000; 4]);
    let (onward, offers) = (world.open(), burst(&mut world, 50_000));
    world.run(Operation::MayForward(offers[..24].to_vec())).unwrap();
    world.wait(61_000);
    world.carry(onward, &offers[26..]).unwrap();
}

#[test]
fn a_payer_with_the_usual_slots_leaves_room_for_another() {
    let mut world = insuring_least_at(2, &[Reserve::COIN_SAT; 4]);
    let honest = Forward::arrives(&mut world, 500_000, 200, 0);
    let (onward, offers) = (world.open(), burst(&mut world, 12_000));
    assert!((1..=50).any(|count| world.carry(onward, &offers[..count]).is_err()));
    world.wait(3_000);
    assert!(honest.is_admitted(&mut world));
}

/// Of 30 forwards of this size that come in a calm, those that are admitted, and those that are won at this rate.
fn admitted_and_won(coins: usize, sat: u64, sat_vb: u32) -> (usize, usize) {
    let mut world = world_at(2, &vec![Reserve::COIN_SAT; coins]).without_padding();
    let ([incoming, onward], expiry) = ([world.open(), world.open()], world.height() + 40);
    let received = Vec::from_iter((0..30).map(|n| htlc(Received, n, sat, expiry)));
    let is_admitted = |n: &usize| {
        world.carry(incoming, &received[..=*n]).unwrap();
        let is_admitted = world.carry(onward, &[htlc(Offered, *n, sat, expiry - 10)]).is_ok();
        if is_admitted {
            world.save_facts(incoming, vec![Fact::Preimage(preimage(*n))]);
            world.carry(onward, &[]).unwrap();
        }
        is_admitted
    };
    let admitted = (0..30).take_while(is_admitted).count();
    world.carry(incoming, &received[..admitted]).unwrap();
    world.set_fees(sat_vb, 1);
    (admitted, won(&mut world, incoming, sat, expiry))
}

#[test]
fn forwards_that_are_admitted_in_a_calm_are_won_at_the_insured_rate() {
    let (admitted, won) = admitted_and_won(4, 100_000, 200);
    assert!((8..30).contains(&admitted) && won == admitted, "{won} of {admitted}");
    assert_eq!(admitted_and_won(10, 100_000, 200), (30, 30));
}

#[test]
fn above_the_insured_rate_nine_tenths_of_what_the_wallet_can_pay_for_are_won() {
    let (admitted, won) = admitted_and_won(4, 1_000_000, 450);
    // Each coin's input takes 68 vB, the close 461 and 43 for each HTLC, and each claim 166.
    let payable = (4 * (250_000 / 450 - 68) - 461 - admitted * 43) / 166;
    assert!(won < admitted && won * 10 >= payable * 9, "{won} of {admitted}, where it pays for {payable}");
}

#[test]
fn the_htlcs_of_a_close_that_is_not_worth_its_fee_lapse() {
    let mut world = insuring_least_at(20, &[Reserve::COIN_SAT; 4]);
    let small = Vec::from_iter((100..150).map(|n| htlc(Offered, n, 400, world.height() + 10)));
    let silent = world.open_many(6);
    silent.iter().for_each(|id| drop(world.update_with(*id, 0, 0, holding(10_000, &small))));
    world.mine(14);
    let forward = Forward::arrives(&mut world, 500_000, 400, 0);
    assert!(!forward.is_admitted(&mut world));
    (0..3).for_each(|_| world.leap(50));
    world.wait(3_000);
    assert!(!world.is_closed(silent[0]) && forward.is_admitted(&mut world));
}

#[test]
fn htlcs_that_a_peer_has_parked_count_for_no_more_than_they_are_worth() {
    for is_paid in [true, false] {
        let mut world = insuring_least_at(2, &[Reserve::COIN_SAT; 7]);
        let hostile = world.open();
        world
            .carry(hostile, &Vec::from_iter((0..483).map(|n| htlc(Received, 99, 400, 499_999_999 - n))))
            .unwrap();
        if is_paid {
            world.save_facts(hostile, vec![Fact::Preimage(preimage(99))]);
        }
        for _ in 0..2 {
            assert!(Forward::arrives(&mut world, 500_000, 200, 0).is_admitted(&mut world));
        }
    }
}

#[test]
fn a_received_htlc_that_never_expires_keeps_no_reserve() {
    let mut world = World::new();
    let id = world.open();
    let theirs = world.carry(id, &[htlc(Received, 0, 400, 499_999_999)]).unwrap();
    world.publish_edited(id, &theirs);
    world.mine(6);
    let reserve = |world: &World| {
        Withdrawal::reserve(&[0, 1, 2].map(|at| world.full_status(at)), world.height()).unwrap()
    };
    (0..20).for_each(|_| world.leap(100));
    assert!(reserve(&world).to_sat() > 0);
    (0..3).for_each(|_| world.leap(100));
    world.wait(10_000);
    assert_eq!(reserve(&world).to_sat(), 0);
}

#[test]
fn no_withdrawal_goes_by_a_node_that_is_behind_the_replicas() {
    let mut world = World::new();
    world.mine(1);
    let statuses = [0, 1, 2].map(|at| world.full_status(at));
    assert!(Withdrawal::reserve(&statuses, world.height()).is_ok());
    let refusal = Withdrawal::reserve(&statuses, world.height() - 1).unwrap_err();
    assert!(refusal.to_string().contains("may list coins that are spent"), "{refusal}");
}

#[test]
fn channels_that_were_given_up_unfunded_add_nothing_to_the_recommended_reserve() {
    let mut world = World::new();
    world.open_many(2);
    for id in (10..60).map(ChannelName::of_first_node) {
        world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false));
        world.close(&[id], 6);
    }
    world.mine(9);
    assert_eq!(Reserve::recommended_for(&world.full_status(0)), Reserve::recommended(2));
}
