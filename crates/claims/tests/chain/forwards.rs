//! A forward is declined when the cluster could not defend it, and that closes nothing.

use std::{ops::Range, sync::Arc, time::Duration};

use bitcoind::Unfit;
use channel::Direction::{Offered, Received};
use channel::{ChannelLimits, ChannelName, ChannelState, Commitment, Direction, Htlc};
use counterparty::Peer;
use policy::{OverLimit, Undefended};
use quorum::{Channel, Condition, Refusal, replicas};
use quorumwatch_claims::Reserve;
use writer::{Error, Operation, Reply};

use crate::world::World;

const SAT: u64 = 100_000;

pub fn cause<T>(result: Result<T, Error>) -> Option<Undefended> {
    match result {
        Ok(_) => None,
        Err(Error::Refused(Refusal::Forward(cause))) => Some(cause),
        Err(other) => panic!("{other}"),
    }
}

pub fn is_short(cause: Option<Undefended>) -> bool {
    matches!(cause, Some(Undefended::FeeWallet { needed_sat, held_sat }) if needed_sat > held_sat)
}

impl World {
    fn open_with_slots(&mut self) -> ChannelName {
        let id = ChannelName::of_first_node(self.remotes.len() as u64 + 1);
        let peer = Peer::named(id.id.0, id, self.signer().basepoints(id), false);
        self.open_with(peer.limited_to(ChannelLimits::USUAL))
    }

    /// We have 10,000 sat beside these HTLCs.
    fn hold_on_no_balance(&mut self, id: ChannelName, htlcs: &[Htlc]) -> Result<(), Error> {
        self.hold_on(10_000, id, htlcs)
    }

    fn hold_on(&mut self, balance_sat: u64, id: ChannelName, htlcs: &[Htlc]) -> Result<(), Error> {
        let state = self.state(id).next(0, 0);
        let first = self.remotes[&id].peer.state_at(0).unwrap().commitment();
        let ours_sat = balance_sat + htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
        let commitment = Commitment {
            number: state.number(),
            to_holder_sat: balance_sat,
            to_counterparty_sat: first.to_counterparty_sat + first.to_holder_sat - ours_sat,
            htlcs: htlcs.into(),
            ..first
        };
        let holder = state.sign(self.signer().commitment_point(id, state.number()), commitment.clone());
        let saved = self.carry_with(id, &[], |step| {
            step.holder = Some(holder);
            Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment = commitment;
        });
        saved.map(drop)
    }

    pub fn receive(&mut self, id: ChannelName, payments: Range<u32>) {
        let htlcs = Vec::from_iter(payments.map(|payment| self.htlc(Received, payment, SAT, 40)));
        self.carry(id, &htlcs).unwrap();
    }

    fn onward(&self, payments: Range<u32>) -> Vec<Htlc> {
        payments.map(|payment| self.htlc(Offered, payment, SAT, 30)).collect()
    }

    pub fn offer(&mut self, id: ChannelName, payments: Range<u32>) -> Option<Undefended> {
        cause(self.carry(id, &self.onward(payments)))
    }

    pub fn ask(&mut self, payments: Range<u32>) -> Option<Undefended> {
        cause(self.run(Operation::MayForward(self.onward(payments))))
    }

    /// A wallet that pays 1,500,000 sat, at 50 sat/vB. Each HTLC takes about 16,000 sat of that at the insured 75.
    pub fn with_small_wallet() -> Self {
        let mut world = Self::insuring_least(&[Reserve::COIN_SAT / 5; 30]);
        world.set_fees(50, 1);
        world.mine(1);
        world
    }
}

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

/// Fees are at 75 sat/vB by the time of the claims.
fn flood(sat_vb: u32, between_batches: fn(&mut World)) {
    let mut world = World::insuring_least(&[Reserve::COIN_SAT / 5; 35]);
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
    world.set_fees(75, 1);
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
fn nothing_is_paid_onward_from_a_channel_that_closed_while_the_cluster_was_down() {
    for blocks in [5, 250] {
        let mut world = World::new();
        let [closed, healthy, onward] = [world.open(), world.open(), world.open()];
        replicas().for_each(|replica| world.kill(replica));
        let mut stale = Vec::from_iter(replicas().map(|_| world.chain.clone()));
        world.publish(closed, 0);
        world.leap(blocks);
        for replica in replicas() {
            let node = &mut world.machine(replica).node;
            (node.own_chain, node.unfit) = (stale.pop(), Some(Unfit::Behind { blocks }));
            world.start(replica, Condition::Witnessed);
        }
        world.wait(5000);
        world.receive(closed, 0..1);
        world.receive(healthy, 1..2);
        assert_eq!(world.offer(onward, 0..1), Some(Undefended::ChainUnknown));

        // The node keeps trying, at every moment of the catching up.
        world.machines.iter_mut().for_each(|machine| machine.node = Default::default());
        while world.ask(0..0).is_some() {
            assert!(world.ask(0..1).is_some());
            world.step();
        }
        assert_eq!(world.offer(onward, 0..1), Some(Undefended::IncomingClosed));
        assert_eq!(world.offer(onward, 1..2), None);
    }
}

#[test]
fn forwards_wait_for_the_look_ups_of_a_start_but_one_current_replica_is_enough() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    world.machines.iter_mut().for_each(|machine| machine.look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.wait(5000);
    assert_eq!(world.offer(onward, 0..1), Some(Undefended::ChainUnknown));
    world.machine(3).look_up_error = None;
    world.wait(3000);
    assert_eq!(world.offer(onward, 0..1), None);
}

#[test]
fn a_node_that_gets_no_blocks_forwards_nothing_that_has_expired() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..2);
    let [late, last] = [(0, 30), (1, 31)].map(|(payment, blocks)| world.htlc(Offered, payment, SAT, blocks));
    world.mine(30);
    world.wait(2000);
    assert_eq!(cause(world.run(Operation::MayForward(vec![late]))), Some(Undefended::Expired));
    assert_eq!(cause(world.carry(onward, &[late])), Some(Undefended::Expired));
    assert_eq!(cause(world.run(Operation::MayForward(vec![last]))), None);
}

#[test]
fn a_forward_that_expires_while_its_step_waits_gets_no_signature() {
    for (has_gone_out, blocks) in [(false, 48), (true, 48), (true, 47)] {
        let mut world = World::new();
        let [incoming, onward] = [world.open(), world.open()];
        world.receive(incoming, 0..1);
        world.run(Operation::AskBeforeForwarding).unwrap();
        assert_eq!(world.ask(0..1), None);
        let step = channel::Step { holder: None, ..world.step_carrying(onward, &world.onward(0..1)) };
        (0..3).for_each(|index| world.kill(index));
        world.wait(if has_gone_out { 0 } else { 1000 });
        assert!(world.save(onward, step.clone()).is_err());
        world.mine(blocks);
        // The offer has 30 blocks, and the node's delta is 36.
        let is_in_time = blocks < 30 + 18;
        let reach_chain = |world: &mut World, does| {
            world.machines.iter_mut().for_each(|machine| machine.reaches_chain = does);
            world.wait(8000);
        };
        reach_chain(&mut world, false);
        (0..3).for_each(|index| world.start(index, Condition::Witnessed));
        reach_chain(&mut world, false);
        assert_eq!(world.save(onward, step.clone()).is_ok(), is_in_time, "two replicas had read the blocks");
        world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
        world.wait(2000);
        assert_eq!(world.save(onward, step.clone()).is_ok(), is_in_time);
        reach_chain(&mut world, false);
        assert_eq!(world.save(onward, step.clone()).is_ok(), is_in_time, "the last height still holds");
        reach_chain(&mut world, true);
        world.close(&[onward], 6);
        assert_eq!(world.save(onward, step).is_ok(), is_in_time, "and once the channel is frozen");
    }
}

#[test]
fn a_new_writer_recalls_no_signature_for_a_stale_offer_from_a_frozen_channel() {
    for (blocks, is_answered) in [(48, false), (47, false), (48, true)] {
        let mut world = World::new();
        let id = world.open();
        let both = world.step_carrying(id, &world.onward(0..1));
        let step = channel::Step { holder: None, ..both.clone() };
        // The node never sees this answer.
        world.save(id, if is_answered { both } else { step.clone() }).unwrap();
        world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
        world.close(&[id], 6);
        world.mine(blocks);
        world.new_writer();
        world.wait(1000);
        let ending = world.run(Operation::Update { channel: id, step }).map(drop);
        let is_signed = blocks < 30 + 18 || is_answered;
        assert_eq!(ending, if is_signed { Ok(()) } else { Err(writer::Error::Unknown) }, "{blocks}");
    }
}

#[test]
fn an_answered_offer_does_not_cover_its_stale_twin() {
    for is_frozen in [false, true] {
        let mut world = World::new();
        let (id, part) = (world.open(), world.onward(0..1)[0]);
        world.carry(id, &[part]).unwrap();
        let step = channel::Step { holder: None, ..world.step_carrying(id, &[part, part]) };
        world.save(id, step.clone()).unwrap();
        world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
        if is_frozen {
            world.close(&[id], 6);
        } else {
            // They close nothing for a minute.
            (0..5).for_each(|index| world.start(index, Condition::Unproven));
        }
        world.leap(48);
        world.wait(5000);
        assert_eq!(world.is_sealed_anywhere(id), is_frozen);
        assert_eq!(world.run(Operation::Update { channel: id, step }).err(), Some(writer::Error::Unknown));
    }
}

#[test]
fn nothing_is_paid_onward_from_a_channel_that_is_closing_even_by_a_new_writer() {
    let mut world = World::new();
    let [ordered, spent, onward] = [world.open(), world.open(), world.open()];
    world.receive(ordered, 0..1);
    world.receive(spent, 1..2);
    world.close(&[ordered], 6);
    assert_eq!(world.offer(onward, 0..1), Some(Undefended::IncomingClosed));
    world.publish(spent, 0);
    world.mine(1);
    world.restart_all();
    world.new_writer();
    assert!(world.offer(onward, 1..2).is_some());
    world.wait(2000);
    for payment in 0..2 {
        assert_eq!(world.offer(onward, payment..payment + 1), Some(Undefended::IncomingClosed));
    }
}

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
fn a_close_that_is_refused_stops_no_forward() {
    let mut world = World::new();
    let [incoming, closed] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    world.receive(closed, 1..2);
    world.close(&[closed], 6);
    for channel in [incoming, closed] {
        let closing = Some(world.state(channel).closing(world.signer().sweep_script()).into());
        assert!(world.run(Operation::Close { channel, within_blocks: 6, closing }).is_err());
    }
    assert_eq!((world.ask(0..1), world.ask(1..2)), (None, Some(Undefended::IncomingClosed)));
}

#[test]
fn nor_does_one_that_has_yet_to_be_refused() {
    let mut world = World::new();
    let channel = world.open();
    world.receive(channel, 0..1);
    let closing = Some(world.state(channel).closing(world.signer().sweep_script()).into());
    let close = world.submit(Operation::Close { channel, within_blocks: 6, closing });
    assert_eq!(world.ask(0..1), None);
    assert!(world.result(close).is_err());
}

#[test]
fn a_pruned_channel_stops_no_forward_even_if_a_replica_has_died_meanwhile() {
    let mut world = World::new();
    let [closed, incoming] = [world.open(), world.open()];
    world.receive(closed, 0..1);
    world.save_preimages(closed, [0]);
    world.close(&[closed], 6);
    world.wait(1000);
    world.kill(4);
    assert_eq!(world.ask(0..1), Some(Undefended::IncomingClosed));
    while !world.machine(0).disk.image.channels.get(&closed).unwrap().pruned {
        assert!(world.height() < 2000);
        world.leap(20);
        world.wait(2000);
    }
    world.wait(2000);
    world.receive(incoming, 0..1);
    assert_eq!(world.ask(0..1), None);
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

/// On a channel from before slots, and under the bound on one with the usual slots. No close is worth its fee there.
#[test]
fn a_forward_under_the_bound_is_admitted_and_no_fee_is_thrown_after_it_once_it_is_padded() {
    for (has_slots, sat, padding) in [(false, 500_000, 479), (true, 100_000, 49)] {
        let mut world = World::new();
        world.set_fees(50, 1);
        world.mine(1);
        let [incoming, onward] =
            [if has_slots { world.open_with_slots() } else { world.open() }, world.open()];
        let mut htlcs = vec![world.htlc(Received, 0, sat, 60)];
        world.hold_on_no_balance(incoming, &htlcs).unwrap();
        world.carry(onward, &[world.htlc(Offered, 0, sat, 20)]).unwrap();
        world.save_preimages(incoming, [0]);
        world.carry(onward, &[]).unwrap();
        htlcs.extend((1..=padding).map(|payment| world.htlc(Received, payment, 354, 500)));
        world.hold_on_no_balance(incoming, &htlcs).unwrap();
        world.leap(40);
        assert_eq!(crate::shortages::won(&mut world, incoming, sat, htlcs[0].cltv_expiry), 0);
        assert_eq!(world.fees_and_anchors().0, 0);
    }
}

#[test]
fn the_bound_holds_though_a_payer_routes_our_balance_away_and_then_pads() {
    let (mut world, sat) = (World::new(), 5_500 * 50);
    world.set_fees(50, 1);
    world.mine(1);
    let [incoming, onward] = [world.open_with_slots(), world.open()];
    let mut htlcs = vec![world.htlc(Received, 0, sat, 60)];
    world.hold_on(500_000, incoming, &htlcs).unwrap();
    world.carry(onward, &[world.htlc(Offered, 0, sat, 20)]).unwrap();
    world.save_preimages(incoming, [0]);
    world.carry(onward, &[world.htlc(Received, 900, 490_000, 100)]).unwrap();
    world.hold_on_no_balance(incoming, &[htlcs[0], world.htlc(Offered, 900, 490_000, 60)]).unwrap();
    world.save_preimages(incoming, [900]);
    world.hold_on_no_balance(incoming, &htlcs).unwrap();
    world.carry(onward, &[]).unwrap();
    htlcs.extend((1..50).map(|payment| world.htlc(Received, payment, 354, 500)));
    world.hold_on_no_balance(incoming, &htlcs).unwrap();
    world.leap(40);
    let won = crate::shortages::won(&mut world, incoming, sat, htlcs[0].cltv_expiry);
    assert_eq!(won, 1);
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
fn our_own_small_forwards_price_no_commitment_out() {
    for (direction, comes_first, asks, has_slots) in [
        (Received, true, false, false),
        (Offered, true, false, false),
        (Offered, false, false, false),
        (Received, true, true, true),
        (Received, true, true, false),
        (Offered, true, true, false),
    ] {
        let mut world = World::with_wallet(&[Reserve::COIN_SAT; 200]);
        if asks {
            world.run(Operation::AskBeforeForwarding).unwrap();
        }
        let padded = if has_slots { world.open_with_slots() } else { world.open() };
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

/// A refusal closes the channel of such a node, so it must be the only way to keep a larger HTLC.
#[test]
fn a_node_that_asks_first_is_refused_only_a_forward_that_leaves_a_larger_htlc_priced_out() {
    for are_forwards in [false, true] {
        let mut world = World::new();
        world.run(Operation::AskBeforeForwarding).unwrap();
        let [padded, payers] = [world.open(), world.open()];
        let htlcs = |world: &World, direction| {
            let sat = |payment| if payment == 0 { 500_000 } else { 354 };
            Vec::from_iter((0..100).map(|payment| world.htlc(direction, payment, sat(payment), 500)))
        };
        if are_forwards {
            world.carry(payers, &htlcs(&world, Received)).unwrap();
        }
        let (offers, received) = (htlcs(&world, Offered), world.htlc(Received, 100, 500_000, 500));
        world.hold_on_no_balance(padded, &offers[1..]).unwrap();
        let too_many = Error::Refused(policy::OverLimit::Slots { most: 50 }.into());
        assert_eq!(world.hold_on_no_balance(padded, &offers).err(), are_forwards.then_some(too_many));
        world.hold_on_no_balance(padded, &[&offers[1..], &[received]].concat()).unwrap();
    }
}

#[test]
fn the_htlcs_of_a_channel_that_we_have_closed_go_on_counting() {
    for (sat_vb, blocks) in [(50, 1), (2, 1), (2, 0)] {
        let mut world = World::with_small_wallet();
        world.set_fees(sat_vb, 1);
        world.mine(4);
        let mut made = 0;
        for first in (0..200).step_by(25) {
            let [incoming, onward] = [world.open(), world.open()];
            world.receive(incoming, first..first + 25);
            if world.offer(onward, first..first + 25).is_none() {
                made += 25;
                world.close(&[onward], 6);
                world.mine(blocks);
            }
            world.wait(2000);
        }
        // Each claim takes over 10,000 sat at 50 sat/vB, and the wallet has 1,000,000 before its margin.
        assert!((25..100).contains(&made), "{made} at {sat_vb} sat/vB, after {blocks} blocks");
    }
}

#[test]
fn closed_channels_that_were_never_funded_stop_no_forward() {
    let mut world = World::with_small_wallet();
    world.set_fees(2, 1);
    world.mine(4);
    let (incoming, id) = (world.open(), ChannelName::of_first_node(2));
    let dead = world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false));
    // The wallet does not limit a node's own payments, so these stand for forwards that took all its room.
    assert_eq!(world.offer(dead, 100..200), None);
    world.close(&[dead], 6);
    world.mine(8);
    world.leap(300);
    world.wait(3000);
    world.receive(incoming, 0..1);
    let cause = world.ask(0..1);
    assert_eq!(cause, None);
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

/// A channel that has no funding is closed with 200 HTLCs. We hold the preimages of received ones.
fn closed_unfunded(sat_vb: u32, direction: Direction, blocks: u32) -> (World, ChannelName) {
    let mut world = World::with_small_wallet();
    world.set_fees(sat_vb, 1);
    world.mine(4);
    let (incoming, id) = (world.open(), ChannelName::of_first_node(2));
    let late = world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false));
    let htlcs = Vec::from_iter((100..300).map(|payment| world.htlc(direction, payment, SAT / 2, blocks)));
    world.carry(late, &htlcs).unwrap();
    if direction == Received {
        world.save_preimages(late, 100..300);
    }
    world.close(&[late], 6);
    world.mine(8);
    (world, incoming)
}

fn next_forward(world: &mut World, incoming: ChannelName) -> Option<Undefended> {
    world.wait(3000);
    world.receive(incoming, 0..1);
    world.ask(0..1)
}

#[test]
fn a_closed_channel_counts_while_its_funding_can_still_bring_live_htlcs() {
    let (mut world, incoming) = closed_unfunded(2, Offered, 30);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_closed_channel_without_its_funding_counts_the_htlcs_that_we_have_paid_onward() {
    let (mut world, incoming) = closed_unfunded(2, Received, 40);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_closed_channel_without_its_funding_counts_in_a_spike_too() {
    let (mut world, incoming) = closed_unfunded(50, Offered, 30);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_peers_far_expiries_on_a_channel_without_its_funding_stop_no_forward_for_good() {
    let (mut world, incoming) = closed_unfunded(2, Received, 1_000_000);
    world.leap(2_200);
    assert_eq!(next_forward(&mut world, incoming), None);
}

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

#[test]
fn one_coin_backs_one_forward_until_its_split_has_confirmed() {
    let mut world = World::with_wallet(&[783_000]).without_padding();
    world.set_fees(10, 1);
    world.mine(4);
    let onward = world.open();
    let is_made = |world: &mut World, payment: u32| {
        let incoming = world.open();
        world.receive(incoming, payment..payment + 1);
        world.wait(1000);
        world.offer(onward, 0..payment + 1).is_none()
    };
    assert!(is_made(&mut world, 0) && !is_made(&mut world, 1));
    world.await_split();
    assert_eq!(world.offer(onward, 0..2), None);
    // Each has its blocks for a further split, so only the sum stops them.
    let is_made_in_time = |payment: &u32| {
        is_made(&mut world, *payment) || {
            world.await_split();
            world.offer(onward, 0..payment + 1).is_none()
        }
    };
    let made = 2 + (2..20).take_while(is_made_in_time).count();
    assert!((3..=8).contains(&made), "{made}");
}

/// Each closes its channel if the peer holds it, and our balance pays for that whatever the HTLC is worth.
#[test]
fn tiny_forwards_count_for_a_whole_close_each() {
    for waits_ms in [0, 1000] {
        let mut world = World::insuring_least(&[280_000; 2]);
        world.promise_closes(0);
        world.set_fees(50, 1);
        world.mine(4);
        let (incoming, onward) = (world.open(), world.open_many(24));
        world.await_split();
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
    let mut world = World::insuring_least(&[Reserve::COIN_SAT; 5]);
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
    assert!((28..=43).contains(&made), "{made}");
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
    let mut world = World::insuring_least(&[Reserve::COIN_SAT; 8]);
    world.promise_closes(0);
    world.set_fees(50, 1);
    world.mine(4);
    let [onward, _] = [world.open(), world.open()];
    let offered = (0..40).map(|n| world.htlc(Offered, n, 17_000 << (n % 4), 40 + n / 4));
    world.carry(onward, &Vec::from_iter(offered)).unwrap();
    let mut held_sat = None;
    for is_closing in [false, true] {
        if is_closing {
            world.close(&[onward], 6);
        }
        world.wait(2000);
        let Ok(Reply::Covered(cover)) = world.run(Operation::MayForward(Vec::new())) else { panic!() };
        let at_50 = |sat: u64| sat * policy::Prices::at_sat_vb(50).sat_per_kwu / cover.prices.sat_per_kwu;
        // At 50 sat/vB the close takes 108,000 sat, and each timeout 14,000, less the overhead of the first.
        let offered_sat = *held_sat.get_or_insert(cover.held_sat) - cover.held_sat;
        assert!(
            (650_000..800_000).contains(&at_50(cover.needed_sat + offered_sat)),
            "{is_closing}: {cover:?}"
        );
        // So it does for a node that knows only the amounts.
        assert!(at_50(cover.cost_of_forwards([SAT; 40].into_iter())) > 660_000 + 86_000);
    }
}

/// At 50 sat/vB the close of each channel takes 130,000 sat.
#[test]
fn tiny_forwards_count_for_their_outputs_in_a_close() {
    let mut world = World::insuring_least(&[280_000, 280_000, 50_000]);
    world.promise_closes(0);
    world.set_fees(50, 1);
    world.mine(4);
    let (incoming, onward) = (world.open_many(5), world.open_many(5));
    world.await_split();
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
    assert!(cover.needed_sat >= made as u64 * 120_000 * 86 / 50, "{made}: {cover:?}");
}

#[test]
fn the_recommended_wallet_admits_the_forwards_that_the_manual_promises() {
    let admitted = |each: u32, sat: u64| {
        let mut world = World::with_wallet(&vec![Reserve::COIN_SAT; Reserve::recommended(10).coins]);
        world.promise_closes(10);
        let is_made = |first: &u32| {
            let [incoming, onward] = [world.open_with_slots(), world.open_with_slots()];
            let htlcs = |direction, blocks| {
                Vec::from_iter((0..each).map(|n| world.htlc(direction, first + n, sat, blocks + n)))
            };
            let (received, offered) = (htlcs(Received, 80), htlcs(Offered, 40));
            world.carry(incoming, &received).unwrap();
            world.wait(1_000);
            cause(world.carry(onward, &offered)).is_none()
        };
        (0..500).step_by(each as usize).take_while(is_made).count() as u32 * each
    };
    assert_eq!([admitted(50, 500_000), admitted(1, 1_000_000), admitted(1, 100_000)], [200, 17, 73]);
}

/// It has LDK's slots, and one old channel without limits. Payments are from 1,000 to 1,000,000 sat, evenly in their logarithm.
#[test]
fn the_recommended_wallet_serves_a_router_with_a_hundred_forwards_pending() {
    let coins = vec![Reserve::COIN_SAT; Reserve::recommended(100).coins];
    let mut world = World::on(simchain::Chain::without_script_checks(), &coins);
    let ids = Vec::from_iter((0..100).map(|n| world.open_limited_to(if n == 0 { 483 } else { 15 })));
    let mut pending = vec![Vec::new(); ids.len()];
    world.wait(1_000);
    for n in 0..100 {
        let sat = (1_000.0 * 1_000_f64.powf(f64::from(n * 37 % 100) / 99.0)) as u64;
        for (place, direction, blocks) in [(n, Received, 80), ((n * 7 + 3) % 100, Offered, 40)] {
            let htlcs = &mut pending[place as usize];
            htlcs.push(world.htlc(direction, n, sat, blocks + n));
            assert_eq!(cause(world.carry(ids[place as usize], htlcs)), None, "forward {n}");
        }
    }
}

/// They fill a channel, are the dearest of their kind, and come at once.
#[test]
fn the_least_insured_rate_admits_a_channels_worth_of_forwards_beside_as_many_tiny_ones() {
    let mut world = World::insuring_least(&vec![Reserve::COIN_SAT; Reserve::recommended(4).coins]);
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
    let mut world = World::insuring_least(&[Reserve::COIN_SAT; 2]);
    world.set_fees(50, 1);
    world.mine(4);
    let id = world.open();
    world.receive(id, 0..1);
    world.save_preimages(id, [0]);
    world.wait(2000);
    let Ok(Reply::Covered(cover)) = world.run(Operation::MayForward(Vec::new())) else { panic!() };
    let held_sat = world.status(0).fee_reserve_sat;
    world.set_fees(75, 1);
    world.mine(35);
    let spent_sat = held_sat - world.status(0).fee_reserve_sat;
    assert!(world.is_closed(id));
    // Claims pay a small premium.
    assert!(cover.needed_sat > spent_sat * 9 / 10, "{cover:?} for {spent_sat}");
}

#[test]
fn forwards_leave_the_wallet_enough_for_the_promised_closes() {
    let mut world = World::insuring_least(&[Reserve::COIN_SAT; 16]);
    world.set_fees(2, 1);
    world.mine(4);
    let (idle, onward) = (world.open_many(80), world.open());
    world.await_split();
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
    let mut world = World::with_wallet(&[305_000; 4]);
    let ids = world.open_many(60);
    world.await_split();
    world.receive(ids[0], 0..1);
    world.wait(1000);
    assert_eq!(world.offer(ids[1], 0..1), None);
}

#[test]
fn one_payer_that_holds_its_forwards_stops_no_other() {
    let mut world = World::insuring_least(&[Reserve::COIN_SAT; 12]);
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

/// Gives one replica's engine so many more channels like this one. Only that replica knows the chain.
fn with_copies(world: &mut World, of: ChannelName, count: u64) -> Vec<Arc<Channel>> {
    world.wait(100);
    let model = world.machines[0].disk.image.channels[&of].newest().unwrap().clone();
    let copies =
        Vec::from_iter((100..100 + count).map(|id| of.node.channel(channel::ChannelId(id))).map(|id| {
            Arc::new(Channel {
                saved: Some(Arc::new(ChannelState { id, ..ChannelState::clone(&model) })),
                ..Channel::empty(id)
            })
        }));
    (1..5).for_each(|replica| world.machine(replica).look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.machine(0).running.as_mut().unwrap().1.changed_all(&copies);
    world.wait(4000);
    while world.ask(0..0).is_some() {
        world.wait(500);
    }
    copies
}

#[test]
fn a_new_writer_waits_for_no_walk_over_the_idle_channels() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    with_copies(&mut world, onward, 110_000);
    world.receive(incoming, 0..1);
    world.new_writer();
    let began = world.now;
    assert_eq!(world.offer(onward, 0..1), None);
    assert!(world.now < began + Duration::from_secs(2));
}

/// Whenever in a round of the measure it takes over.
#[test]
fn a_new_writer_forwards_within_two_seconds_however_many_channels_are_changing() {
    let mut world = World::new();
    world.act_as(crate::sharing::PARIS);
    let [incoming, onward] = [world.open(), world.open()];
    let busy = with_copies(&mut world, onward, 30_000);
    world.receive(incoming, 0..1);
    for pause_ms in [0, 100, 200, 300, 400, 500, 600] {
        let pass = |world: &mut World| {
            world.machine(0).running.as_mut().unwrap().1.changed_all(&busy);
            world.wait(100);
        };
        (0..pause_ms / 100).for_each(|_| pass(&mut world));
        let began = world.now;
        world.new_writer();
        let ticket = world.submit(Operation::MayForward(world.onward(0..1)));
        while !world.has_succeeded(ticket) {
            assert!(world.now < began + Duration::from_secs(2), "after a pause of {pause_ms} ms");
            pass(&mut world);
        }
        println!("{:?}", world.now - began);
    }
}

#[test]
fn a_forward_that_takes_the_place_of_its_failed_twin_is_judged() {
    let pauses: [Option<fn(&mut World)>; 3] = [
        None,
        Some(|_| ()),
        Some(|world| {
            world.wait(1000);
            world.restart_all();
            world.new_writer();
            world.wait(5000);
        }),
    ];
    for pause in pauses {
        let mut world = World::new();
        let [incoming, onward] = [world.open(), world.open()];
        world.receive(incoming, 0..1);
        let part = [world.htlc(Offered, 0, SAT, 300)];
        world.carry(onward, &part).unwrap();
        world.close(&[incoming], 6);
        world.carry(onward, &part).expect("the first part is only carried on");

        let without = world.step_to(&world.state(onward).next(0, 0));
        let mut holder = without.holder.clone();
        if let Some(pause) = pause {
            world
                .save(onward, channel::Step { counterparty: None, holder: holder.take(), ..without })
                .unwrap();
            pause(&mut world);
        }
        let twin = world.carry_with(onward, &part, |step| step.holder = holder);
        assert_eq!(cause(twin), Some(Undefended::IncomingClosed));
    }
}

#[test]
fn an_offer_that_our_commitment_has_yet_to_list_is_not_judged_again() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    let part = [world.htlc(Offered, 0, SAT, 300)];
    for _ in 0..2 {
        let without = world.step_to(&world.state(onward).next(0, 0)).holder;
        world.carry_with(onward, &part, |step| step.holder = without).unwrap();
        world.close(&[incoming], 6);
        world.new_writer();
    }
}

#[test]
fn a_forward_is_judged_whose_twin_failed_in_the_commitment_that_took_in_another() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT / 4, 400); 3]).unwrap();
    let parts = [world.htlc(Offered, 0, SAT / 4, 300); 2];
    world.carry(onward, &parts[..1]).unwrap();
    // Ours lists the first part, and then the second in its place. Theirs is one part ahead.
    let offer_another = |world: &mut World| {
        let ours = world.step_carrying(onward, &parts[..1]).holder;
        world.carry_with(onward, &parts, |step| step.holder = ours)
    };
    offer_another(&mut world).unwrap();
    world.close(&[incoming], 6);
    let step = channel::Step {
        holder: world.step_carrying(onward, &parts[..1]).holder,
        ..world.step_carrying(onward, &parts)
    };
    let mut save_stating = |new_offers: &[Htlc]| {
        let statement = writer::Statement { new_offers: new_offers.to_vec(), ..Default::default() };
        cause(world.run(Operation::UpdateWith { channel: onward, step: step.clone(), statement }))
    };
    assert_eq!(save_stating(&parts[..1]), Some(Undefended::IncomingClosed));
    // The same step, from a node whose peer has failed nothing. Its only new offer is trimmed.
    assert_eq!(save_stating(&[Htlc { amount_msat: 1, ..parts[0] }]), None);
}
