//! Forwards whose commitment is padded with small HTLCs.

use channel::Direction::{Offered, Received};
use channel::Htlc;
use policy::{OverLimit, Undefended};
use quorum::Refusal;
use writer::Operation;

use super::{SAT, cause, is_short};
use crate::world::World;

#[test]
fn a_forward_is_declined_if_smaller_htlcs_price_its_commitment_out() {
    let mut world = World::new();
    world.set_fees(200, 1);
    world.mine(1);
    let [padded, busy, onward] = [world.open(), world.open(), world.open()];
    let mut fill = |id, first: u32, others_sat| {
        let others = (2..400).map(|payment| world.htlc(Received, first + payment, others_sat, 500));
        let forwards = [(first, 1_000_000), (first + 1, 9_000_000)];
        let forwards = forwards.map(|(payment, sat)| world.htlc(Received, payment, sat, 60));
        let htlcs = Vec::from_iter(others.chain(forwards));
        world.update_with(id, 0, 0, |commitment| {
            commitment.to_counterparty_sat += commitment.to_holder_sat - 10_000;
            commitment.to_counterparty_sat -= htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
            (commitment.to_holder_sat, commitment.htlcs) = (10_000, htlcs.as_slice().into());
        });
    };
    fill(padded, 0, 354);
    fill(busy, 1000, 150_000);
    let forward = |world: &mut World, payment, sat| {
        let htlcs = vec![world.htlc(Offered, payment, sat, 30)];
        let asked = cause(world.run(Operation::MayForward(htlcs.clone())));
        assert_eq!(cause(world.carry(onward, &htlcs)), asked);
        asked
    };
    assert_eq!(forward(&mut world, 0, 1_000_000), Some(Undefended::IncomingPadded));
    assert_eq!(forward(&mut world, 1, 9_000_000), None, "this one is worth the whole commitment");
    assert_eq!(forward(&mut world, 2, 354), None, "this one is not worth any");
    assert_eq!(forward(&mut world, 1002, 150_000), None, "a burst of equals is no padding");

    world.new_writer();
    world.run(Operation::Read { channel: padded }).unwrap();
    assert_eq!(forward(&mut world, 0, 1_000_000), Some(Undefended::IncomingPadded));
    world.set_fees(20, 1);
    world.mine(1);
    world.wait(2000);
    assert_eq!(forward(&mut world, 0, 1_000_000), Some(Undefended::IncomingPadded), "fees may rise again");
}

#[test]
fn the_wallet_must_cover_the_padding_of_a_commitment_that_it_has_to_confirm() {
    let mut world = World::with_small_wallet();
    let id = world.open();
    let owed = world.htlc(Received, 0, 5_000_000, 500);
    world.carry(id, &[owed]).unwrap();
    world.save_preimages(id, [0]);
    world.wait(2000);
    assert_eq!(world.ask(0..0), None);
    let padding = (1..480).map(|payment| world.htlc(Received, payment, 354, 500));
    world.carry(id, &Vec::from_iter(padding.chain([owed]))).unwrap();
    world.wait(2000);
    assert!(is_short(world.ask(0..0)));
}

#[test]
fn the_padding_of_a_pending_forwards_incoming_channel_goes_on_counting() {
    let mut world = World::with_small_wallet();
    let (onward, mut made) = (world.open(), 0);
    for id in world.open_many(12) {
        let padding = (1..50).map(|more| world.htlc(Received, 100 * (made + 1) + more, 354, 500));
        let htlcs = Vec::from_iter(padding.chain([world.htlc(Received, made, SAT, 40)]));
        world.carry(id, &htlcs).unwrap();
        world.wait(2000);
        made += u32::from(world.offer(onward, 0..made + 1).is_none());
    }
    // Each takes about 140,000 sat, and the wallet has 1,000,000 before its margin.
    assert!((5..=7).contains(&made), "{made}");
}

/// The bound is 5,500 sat for each sat/vB: a full commitment and its child have 4,800 vB, and may take 90% of an HTLC.
#[test]
fn an_htlc_over_the_bound_is_claimed_though_its_commitment_is_padded_after_the_forward() {
    for sat_vb in [50, 200] {
        let (mut world, sat) = (World::new(), 5_500 * u64::from(sat_vb));
        world.set_fees(sat_vb, 1);
        world.mine(1);
        let [incoming, onward] = [world.open_with_slots(), world.open()];
        let mut htlcs = vec![world.htlc(Received, 0, sat, 60)];
        world.hold_on_no_balance(incoming, &htlcs).unwrap();
        world.carry(onward, &[world.htlc(Offered, 0, sat, 20)]).unwrap();
        world.save_preimages(incoming, [0]);
        world.carry(onward, &[]).unwrap();
        htlcs.extend((1..51).map(|payment| world.htlc(Offered, payment, 354, 500)));
        htlcs.extend((51..530).map(|payment| world.htlc(Received, payment, 354, 500)));
        let refusal = Refusal::from(OverLimit::Slots { most: 50 });
        assert_eq!(world.hold_on_no_balance(incoming, &htlcs), Err(refusal.into()));
        world.hold_on_no_balance(incoming, &htlcs[..100]).unwrap();
        world.leap(40);
        world.mine(19);
        let txid =
            world.chain.confirmed_spender(world.funding(incoming)).expect("the commitment is confirmed");
        // Two anchors, the padding and our balance are smaller.
        let htlc = bitcoin::OutPoint { txid, vout: 102 };
        assert!(world.chain.confirmed_spender(htlc).is_some(), "at {sat_vb} sat/vB");
    }
}

#[test]
fn a_forward_is_declined_if_it_takes_the_balance_that_pays_for_our_padding() {
    let mut world = World::new();
    let [padded, other] = [world.open(), world.open()];
    let small = (2..481).map(|payment| world.htlc(Offered, payment, 354, 500));
    let mut htlcs = Vec::from_iter(small.chain([world.htlc(Received, 0, 500_000, 60)]));
    let balance_sat = world.carry(padded, &htlcs).unwrap().to_holder_sat;
    world.carry(other, &[world.htlc(Received, 1, balance_sat - 10_000, 100)]).unwrap();
    htlcs.push(world.htlc(Offered, 1, balance_sat - 10_000, 60));
    let cause = cause(world.carry(padded, &htlcs));
    assert_eq!(cause, Some(Undefended::OnwardPadded));
}

#[test]
fn our_own_small_forwards_price_no_commitment_out() {
    for (direction, comes_first, asks) in
        [(Received, true, false), (Offered, true, false), (Offered, false, false), (Received, true, true)]
    {
        let mut world = World::new();
        if asks {
            world.run(Operation::AskBeforeForwarding).unwrap();
        }
        let padded = if asks { world.open_with_slots() } else { world.open() };
        let [other, payers] = [world.open(), world.open()];
        let hold = |world: &mut World, htlcs: &[Htlc]| world.hold_on_no_balance(padded, htlcs).err();
        let small = |world: &World, direction| {
            Vec::from_iter((1..480).map(|payment| world.htlc(direction, payment, 354, 500)))
        };
        world.carry(payers, &small(&world, Received)).unwrap();
        let (small, large) = (small(&world, Offered), world.htlc(direction, 0, 500_000, 60));
        if direction == Offered {
            world.carry(other, &[world.htlc(Received, 0, 500_000, 100)]).unwrap();
        }
        let mut held = if comes_first { vec![large] } else { Vec::new() };
        assert_eq!(hold(&mut world, &held), None);
        if direction == Received {
            world.save_preimages(padded, [0]);
        }
        for batch in small.chunks(50) {
            let more = [&held, batch].concat();
            let may = !asks || world.run(Operation::MayForward(batch.to_vec())).is_ok();
            if may && hold(&mut world, &more).is_none() {
                held = more;
            }
        }
        if !comes_first {
            held.push(large);
            assert_eq!(hold(&mut world, &held), None);
        }
        assert!(held.len() > 50);
        world.set_fees(50, 1);
        world.leap(if direction == Offered { 60 } else { 40 });
        world.mine(12);
        assert!(world.is_sealed_anywhere(padded));
        assert!(world.is_closed(padded), "{direction:?}, beside {} HTLCs", held.len() - 1);
    }
}

#[test]
fn a_forward_is_declined_if_what_we_offered_on_its_channel_prices_it_out_in_a_spike() {
    let mut world = World::new();
    world.set_fees(2, 1);
    world.mine(4);
    let padded = world.open();
    let small = (1..480).map(|payment| world.htlc(Offered, payment, 354, 500));
    let htlcs = Vec::from_iter(small.chain([world.htlc(Received, 0, 500_000, 60)]));
    world.update_with(padded, 0, 0, |commitment| {
        commitment.to_counterparty_sat += commitment.to_holder_sat - 10_000;
        commitment.to_counterparty_sat -= htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
        (commitment.to_holder_sat, commitment.htlcs) = (10_000, htlcs.as_slice().into());
    });
    let cause = cause(world.run(Operation::MayForward(vec![world.htlc(Offered, 0, 500_000, 20)])));
    assert_eq!(cause, Some(Undefended::IncomingPadded));
}

#[test]
fn a_peers_own_htlcs_stop_no_forward_onto_its_channel() {
    let mut world = World::new();
    world.set_fees(2, 1);
    world.mine(4);
    let (incoming, onward) = (world.open(), world.open());
    let balance_sat = world.carry(onward, &[]).unwrap().to_holder_sat;
    let small = (2..60).map(|payment| world.htlc(Received, payment, 354, 500));
    let htlcs = Vec::from_iter(small.chain([world.htlc(Received, 1, 25_000, 500)]));
    world.carry(onward, &htlcs).unwrap();
    // It is far more than the commitment can cost.
    let sat = balance_sat - 10_000;
    world.carry(incoming, &[world.htlc(Received, 0, sat, 100)]).unwrap();
    let cause = cause(world.carry(onward, &[htlcs, vec![world.htlc(Offered, 0, sat, 60)]].concat()));
    assert_eq!(cause, None);
}
