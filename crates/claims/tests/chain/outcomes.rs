//! The chain decides an HTLC that has an output, so it has one outcome wherever its preimage turns up.

use bitcoin::{OutPoint, Transaction};
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Step};
use quorum::{Condition, replicas};
use writer::Operation;

use crate::refunds::{assert_failed, is_told_paid, on_chain, preimages_read, told};
use crate::rival::{self, Target};
use crate::world::{World, payments::preimage};

const SAT: u64 = 1_000_000;

fn output_of(world: &World, id: ChannelName, sat: u64) -> OutPoint {
    let close = world.chain.spender(world.funding(id)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == sat).unwrap();
    OutPoint::new(close.compute_txid(), vout as u32)
}

/// Of the close's output with this value, by the preimage of payment 0.
pub fn peers_claim(world: &mut World, id: ChannelName, sat: u64) -> Transaction {
    let target = Target { outpoint: output_of(world, id, sat), sat, preimage: Some(preimage(0)) };
    rival::claim(world, &[target], 10_000, 1)
}

fn prune(world: &mut World, id: ChannelName) {
    for _ in 0..8 {
        world.leap(60);
        world.mine(2);
    }
    assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&id].pruned));
}

fn assert_paid(world: &mut World, id: ChannelName) {
    assert!(is_told_paid(world, id));
    let found = on_chain(world, id);
    assert_eq!((told(world), found.failed_htlcs, found.preimages), (vec![], vec![], vec![preimage(0)]));
}

#[test]
fn an_output_that_we_took_back_fails_whenever_its_preimage_was_saved() {
    // Before the close, before the timeout, before that is final, and after.
    for blocks in [0, 8, 12, 20] {
        let mut world = World::new();
        let [incoming, onward] = [world.open(), world.open()];
        world.carry(incoming, &[world.htlc(Received, 0, SAT, 60)]).unwrap();
        world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
        world.mine(blocks);
        world.save_preimages(incoming, [0]);
        world.mine(50 - blocks);
        assert_eq!(told(&world).len(), 1, "{blocks}");
        assert_failed(&mut world, onward);
        let taken = world.chain.confirmed_spender(output_of(&world, incoming, SAT));
        assert!(taken.is_some(), "the preimage still defends the incoming HTLC");
        prune(&mut world, onward);
        assert_failed(&mut world, onward);
    }
}

#[test]
fn a_claim_that_only_a_mempool_showed_stays_paid_though_our_timeout_wins() {
    let mut world = rival::world();
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, SAT, 10)]).unwrap();
    world.close(&[id], 1);
    world.mine(2);
    world.kill(0);
    let claim = peers_claim(&mut world, id, SAT);
    world.chain.broadcast(std::slice::from_ref(&claim)).unwrap();
    world.wait(2000);
    world.chain.broadcast(&[rival::withdrawal(&claim, 20_000)]).unwrap();
    replicas().for_each(|replica| world.start(replica, Condition::Witnessed));
    world.wait(3000);
    world.mine(20);
    assert!(world.chain.confirmed_spender(output_of(&world, id, SAT)).is_some());
    assert_paid(&mut world, id);
    prune(&mut world, id);
    assert_paid(&mut world, id);
}

/// The bound of a limit: the two sides never hear of each other, and neither answer costs the node anything.
#[test]
fn a_claim_that_one_replica_alone_has_seen_is_told_twice_and_loses_nothing() {
    let mut world = rival::world();
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 60)]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 10)]).unwrap();
    world.close(&[onward], 1);
    world.mine(2);
    (1..5).for_each(|replica| world.kill(replica));
    let claim = peers_claim(&mut world, onward, SAT);
    world.chain.broadcast(std::slice::from_ref(&claim)).unwrap();
    world.wait(2000);
    assert!(is_told_paid(&world, onward));

    world.kill(0);
    world.chain.broadcast(&[rival::withdrawal(&claim, 20_000)]).unwrap();
    (1..5).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.wait(3000);
    world.mine(20);
    let timeout = world.chain.confirmed_spender(output_of(&world, onward, SAT));
    assert!(timeout.is_some() && told(&world).len() == 1, "the failure is true");

    world.start(0, Condition::Witnessed);
    world.wait(3000);
    let found = on_chain(&mut world, onward);
    assert_eq!((found.failed_htlcs, found.preimages), (vec![], vec![preimage(0)]));
    world.mine(30);
    assert!(world.chain.confirmed_spender(output_of(&world, incoming, SAT)).is_some());
}

#[test]
fn one_parts_claim_does_not_pay_the_part_on_another_channel() {
    let mut world = rival::world();
    let [incoming, claimed, left] = [(); 3].map(|()| world.open());
    world.carry(incoming, &[world.htlc(Received, 0, 2 * SAT, 400)]).unwrap();
    for id in [claimed, left] {
        world.carry(id, &[world.htlc(Offered, 0, SAT, 10)]).unwrap();
    }
    world.close(&[claimed, left], 1);
    world.mine(2);
    let claim = peers_claim(&mut world, claimed, SAT);
    world.give_to_miner([claim]);
    world.mine(20);
    assert!(is_told_paid(&world, claimed) && preimages_read(&mut world, incoming) == [preimage(0)]);
    assert_failed(&mut world, left);
}

/// The event stands for both twins, so it would have the node refund the one that the peer was paid for.
#[test]
fn twins_do_not_fail_if_the_commitment_has_paid_the_peer_for_one() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 400); 2]).unwrap();
    let parts = [world.htlc(Offered, 0, SAT, 5); 2];
    world.carry(onward, &parts).unwrap();
    world.save_preimages(incoming, [0]);
    let step = Step { counterparty: None, ..world.step_carrying(onward, &parts[..1]) };
    world.save(onward, step).unwrap();
    world.mine(25);
    assert!(world.chain.confirmed_spender(output_of(&world, onward, SAT)).is_some());
    assert_paid(&mut world, onward);
}

#[test]
fn our_own_claim_of_a_received_htlc_pays_no_offered_one_beside_it() {
    let mut world = World::new();
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, SAT, 5), world.htlc(Received, 0, 2 * SAT, 100)]).unwrap();
    world.mine(20);
    let failed = told(&world);
    world.save_preimages(id, [0]);
    world.mine(10);
    assert!(world.chain.confirmed_spender(output_of(&world, id, 2 * SAT)).is_some());
    assert_eq!((failed.len(), on_chain(&mut world, id).failed_htlcs), (1, failed));
    assert!(!is_told_paid(&world, id));
    prune(&mut world, id);
    assert!(!is_told_paid(&world, id));
}

#[test]
fn a_replica_that_has_missed_both_takes_our_claim_for_no_payment() {
    for (is_our_close, knows_the_offer) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::new();
        let id = world.open();
        let htlcs = [world.htlc(Offered, 0, SAT, 12), world.htlc(Received, 0, 2 * SAT, 100)];
        world.carry(id, &htlcs[..usize::from(knows_the_offer)]).unwrap();
        world.wait(100);
        world.connected = vec![1, 2, 3, 4];
        let last = world.carry(id, &htlcs).unwrap();
        world.save_preimages(id, [0]);
        if is_our_close {
            world.close(&[id], 1);
        } else {
            world.give_to_miner([rival::commitment(&world, id, &last)]);
        }
        for _ in 0..4 {
            world.mine(1);
            world.wait(2000);
        }
        assert!(world.chain.confirmed_spender(output_of(&world, id, 2 * SAT)).is_some());
        world.heal();
        world.wait(3000);
        world.mine(20);
        assert!(!is_told_paid(&world, id), "{is_our_close} {knows_the_offer}");
        assert_eq!((told(&world).len(), on_chain(&mut world, id).preimages), (1, vec![]));
    }
}

#[test]
fn a_claim_in_the_mempool_pays_only_the_outputs_that_it_spends() {
    let mut world = rival::world();
    let [left, claimed] = [world.open(), world.open()];
    let part = world.htlc(Offered, 0, SAT, 10);
    world.carry(left, &[part, world.htlc(Offered, 1, 2 * SAT, 10)]).unwrap();
    world.carry(claimed, &[part]).unwrap();
    world.close(&[left, claimed], 1);
    world.mine(2);
    let targets = [(claimed, SAT, 0), (left, 2 * SAT, 1)].map(|(id, sat, payment)| Target {
        outpoint: output_of(&world, id, sat),
        sat,
        preimage: Some(preimage(payment)),
    });
    let claim = rival::claim(&mut world, &targets, 10_000, 1);
    world.chain.broadcast(&[claim]).unwrap();
    world.wait(2000);
    world.mine(20);
    assert!(is_told_paid(&world, claimed));
    let found = on_chain(&mut world, left);
    assert_eq!((found.preimages, found.failed_htlcs.len()), (vec![preimage(1)], 1));
}

#[test]
fn a_payment_that_may_be_settled_is_won_though_blocks_use_up_its_grace() {
    let mut won = 0;
    for blocks in 1..8 {
        let mut world = World::new();
        let id = world.open();
        world.mine(1);
        world.wait(12_000);
        let htlc = world.htlc(Received, 0, SAT, blocks);
        world.carry(id, &[htlc]).unwrap();
        if world.run(Operation::MaySettle(vec![htlc])).is_ok() {
            world.save_preimages(id, [0]);
            world.mine(blocks);
            assert!(world.is_closed(id), "{blocks}");
            assert!(world.chain.confirmed_spender(output_of(&world, id, SAT)).is_some(), "{blocks}");
            won += 1;
        }
    }
    assert_eq!(won, 3);
}

#[test]
fn an_attempt_that_had_ended_before_its_channel_closed_bars_no_retry() {
    let mut world = World::new();
    let [first, second, onward] = [(); 3].map(|()| world.open());
    let attempt = world.htlc(Received, 0, SAT, 300);
    world.carry(first, &[attempt]).unwrap();
    world.carry(first, &[]).unwrap();
    world.close(&[first], 1);
    world.mine(2);
    world.wait(2000);
    world.carry(second, &[attempt]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 200)]).unwrap();
}

/// The bound of a limit: in one step, the two read like a failed offer and its new twin.
#[test]
fn crossed_commitments_that_are_declined_together_are_saved_apart() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    let offered = world.htlc(Offered, 0, SAT, 3);
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 75)]).unwrap();
    world.carry(onward, &[offered]).unwrap();
    world.mine(3);
    let theirs = Step { holder: None, ..world.step_carrying(onward, &[offered]) };
    let ours = Step { holder: world.step_carrying(onward, &[]).holder, ..Step::default() };
    let both = world.save(onward, Step { holder: ours.holder.clone(), ..theirs.clone() });
    assert_eq!(both.err(), Some(quorum::Refusal::Forward(policy::Undefended::Expired).into()));
    [theirs, ours].into_iter().for_each(|step| _ = world.save(onward, step).unwrap());
}

/// The bound of a limit: the node stands still with the signatures on a forward, which only the cluster knows of.
#[test]
fn a_paused_nodes_offer_is_void_long_before_its_payer_is_refunded() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 10 + 36)]).unwrap();
    let step = world.step_carrying(onward, &[world.htlc(Offered, 0, SAT, 10)]);
    world.save(onward, Step { holder: None, ..step }).unwrap();
    world.writers.clear();
    world.mine(10 + 2 + 6);
    assert!(world.is_closed(onward));
    let close = world.chain.spender(world.funding(onward)).unwrap();
    assert!(close.transaction.output.iter().all(|output| output.value.to_sat() != SAT));
    assert!(!world.is_sealed_anywhere(incoming));
}
