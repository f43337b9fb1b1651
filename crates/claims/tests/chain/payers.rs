//! A channel closes for an HTLC only when money of ours is at risk, and then it does.

use std::sync::Arc;

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Htlc, Invalid};
use quorum::{Answer, Body, Condition, Fact, Refusal, Request, replicas};
use writer::Operation;

use crate::world::{World, payments::preimage};

const SAT: u64 = 1_000_000;

/// A channel on which we hold the preimage of payment 0, and an HTLC with its hash that is due as it arrives.
fn with_known_preimage(world: &mut World) -> (ChannelName, Htlc, Htlc) {
    let (id, first) = (world.open(), world.htlc(Received, 0, 30_000, 500));
    world.carry(id, &[first]).unwrap();
    world.save_preimages(id, [0]);
    (id, first, world.htlc(Received, 0, SAT, 15))
}

#[test]
fn a_preimage_that_is_saved_on_one_channel_claims_its_htlcs_on_all() {
    // It may also be saved on the channel that we paid onward through, which drops it with its next update.
    for direction in [Received, Offered] {
        let mut world = World::new();
        let [told, other] = [world.open(), world.open()];
        let commitment = world.carry(other, &[world.htlc(Received, 0, SAT, 25)]).unwrap();
        world.carry(told, &[world.htlc(direction, 0, 30_000, 500)]).unwrap();
        world.save_preimages(told, [0]);
        (0..2).for_each(|_| drop(world.carry(told, &[]).unwrap()));
        world.restart_all();
        world.mine(12);
        assert!(world.is_closed(other) && !world.is_sealed_anywhere(told));
        world.assert_coins_add_up(commitment.to_holder_sat + SAT);
    }
}

#[test]
fn htlcs_that_come_after_their_preimage_close_nothing_on_any_channel() {
    let mut world = World::new();
    let (id, first, twin) = with_known_preimage(&mut world);
    let other = world.open();
    world.carry(other, &[twin]).unwrap();
    for twins in [1, 1, 2, 1, 2, 2] {
        world.carry(id, &[vec![first], vec![twin; twins]].concat()).unwrap();
        world.wait(4000);
        world.mine(1);
    }
    assert!(!world.is_sealed_anywhere(id) && !world.is_sealed_anywhere(other));
}

#[test]
fn such_an_htlc_is_claimed_once_we_pay_it_onward_or_settle_it() {
    let deeds: [fn(&mut World, ChannelName, Htlc); 3] = [
        |world, id, _| world.save_preimages(id, [0]),
        |world, _, _| {
            let onward = world.open();
            world.carry(onward, &[world.htlc(Offered, 0, SAT, 100)]).unwrap();
            world.carry(onward, &[]).unwrap();
        },
        // We sign the fulfil, and the peer never signs it back.
        |world, id, first| {
            let fulfil = |step: &mut channel::Step| {
                let theirs = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
                theirs.to_counterparty_sat -= SAT;
                theirs.to_holder_sat += SAT;
                step.holder = None;
            };
            world.carry_with(id, &[first], fulfil).unwrap();
            // The audit takes their count of commitments for ours.
            world.remotes.get_mut(&id).unwrap().signatures.pop();
        },
    ];
    for deed in deeds {
        let mut world = World::new();
        let (id, first, late) = with_known_preimage(&mut world);
        let commitment = world.carry(id, &[first, late]).unwrap();
        world.mine(3);
        assert!(!world.is_sealed_anywhere(id));
        deed(&mut world, id, first);
        world.mine(5);
        assert!(world.is_closed(id));
        world.assert_coins_add_up(commitment.to_holder_sat + 30_000 + SAT);
    }
}

#[test]
fn a_restart_forgets_which_htlcs_came_late_and_so_claims_them() {
    let mut world = World::new();
    let (id, first, late) = with_known_preimage(&mut world);
    world.carry(id, &[first, late]).unwrap();
    world.restart_all();
    world.mine(4);
    assert!(world.is_closed(id));
}

/// An HTLC of ours is `overdue` blocks past its expiry when the replicas from `first_down` on come back.
fn after_an_outage(first_down: u8, overdue: u32) -> (World, ChannelName) {
    let mut world = World::new();
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, SAT, 3)]).unwrap();
    world.wait(11_000);
    let down = replicas().filter(|replica| *replica >= first_down);
    down.clone().for_each(|replica| world.kill(replica));
    world.wait(1000);
    world.leap(3 + overdue);
    let condition = if first_down == 0 { Condition::Unproven } else { Condition::Witnessed };
    down.for_each(|replica| world.start(replica, condition));
    world.wait(5000);
    (world, id)
}

#[test]
fn an_outage_leaves_the_node_its_grace_and_no_more() {
    for first_down in [1, 2] {
        let (mut world, id) = after_an_outage(first_down, 3);
        world.carry(id, &[]).unwrap();
        world.wait(10_000);
        world.mine(3);
        assert!(!world.is_sealed_anywhere(id));

        for pass in [|world: &mut World| world.wait(7000), |world: &mut World| world.mine(2)] {
            let (mut world, id) = after_an_outage(first_down, 3);
            pass(&mut world);
            assert!(world.is_sealed_anywhere(id));
        }
    }
}

#[test]
fn an_htlc_that_is_about_to_be_lost_gets_no_grace_for_an_outage() {
    for first_down in [1, 2] {
        let (world, id) = after_an_outage(first_down, 12);
        assert!(world.is_sealed_anywhere(id));
    }
}

#[test]
fn a_blackout_adds_no_grace_to_the_wait_for_a_proof() {
    for overdue in [3, 12] {
        let (mut world, id) = after_an_outage(0, overdue);
        world.wait(quorum::PROOF_WAIT.as_millis() as u64 - 6000);
        assert!(!world.is_sealed_anywhere(id));
        world.wait(2000);
        assert!(world.is_sealed_anywhere(id), "{overdue}");
    }
}

#[test]
fn a_late_htlc_is_claimed_when_its_forward_takes_the_place_of_a_twin() {
    let mut world = World::new();
    let onward = world.open();
    let twin = world.htlc(Offered, 0, SAT, 100);
    world.carry(onward, &[twin]).unwrap();
    let (id, first, late) = with_known_preimage(&mut world);
    world.carry(id, &[first, late]).unwrap();
    // One step settles the first forward and offers the second, so the list stays as it was.
    world.carry(onward, &[twin]).unwrap();
    world.mine(5);
    assert!(world.is_closed(id));
}

#[test]
fn a_late_htlc_that_is_failed_beside_a_settled_one_closes_nothing() {
    // The other HTLC, and what we gain by it and by the late one.
    for (other_sat, by_other, late_sat) in
        [(2_000, 2_000, 0), (2 * SAT, 2 * SAT, 0), (2 * SAT, 2 * SAT, SAT), (20_000, 0, SAT)]
    {
        let mut world = World::new();
        let (id, first, late) = with_known_preimage(&mut world);
        world.carry(id, &[first, late, world.htlc(Received, 1, other_sat, 500)]).unwrap();
        world.save_preimages(id, [1]);
        let settle = |step: &mut channel::Step| {
            let theirs = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
            theirs.to_counterparty_sat -= by_other + late_sat;
            theirs.to_holder_sat += by_other + late_sat;
            step.holder = None;
        };
        world.carry_with(id, &[first], settle).unwrap();
        world.mine(8);
        assert_eq!(world.is_sealed_anywhere(id), late_sat > 0, "{other_sat}");
    }
}

#[test]
fn the_preimage_of_a_trimmed_part_claims_the_other_parts() {
    let mut world = World::new();
    let [trimmed, other] = [world.open(), world.open()];
    let commitment = world.carry(other, &[world.htlc(Received, 0, SAT, 25)]).unwrap();
    let facts = vec![Fact::Preimage(preimage(0))];
    let refusal = world.run(Operation::Facts { channel: trimmed, facts }).err();
    assert_eq!(refusal, Some(Refusal::from(Invalid::UnknownPaymentHash).into()));
    world.restart_all();
    world.mine(12);
    assert!(world.is_closed(other) && !world.is_sealed_anywhere(trimmed));
    world.assert_coins_add_up(commitment.to_holder_sat + SAT);
}

/// From now on only replica 0 sees the chain.
fn blind_the_others(world: &mut World) {
    world.wait(3000);
    (1..5).for_each(|replica| world.machine(replica).reaches_chain = false);
    world.wait(8000);
}

/// Drops the replicas' opinions on late HTLCs, so that none covers for another's mistake.
fn without_opinions() -> World {
    const OPINION: u8 = 1;
    let mut world = World::new();
    world.drops =
        |message| matches!(&message.body, Body::Request(Request::Gossip(bytes)) if bytes[0] == OPINION);
    world
}

const WITH_AND_WITHOUT_OPINIONS: [fn() -> World; 2] = [World::new, without_opinions];

#[test]
fn a_replica_that_has_caught_up_closes_for_every_part_of_a_payment() {
    for (restarts, new) in
        [false, true].into_iter().flat_map(|case| WITH_AND_WITHOUT_OPINIONS.map(|new| (case, new)))
    {
        let mut world = new();
        let parts = [world.open(), world.open()];
        world.machine(0).is_paused = true;
        let htlc = world.htlc(Received, 0, SAT, 25);
        parts.iter().for_each(|id| drop(world.carry(*id, &[htlc]).unwrap()));
        parts.iter().for_each(|id| world.save_preimages(*id, [0]));
        world.machine(0).is_paused = false;
        if restarts {
            world.start(0, Condition::Witnessed);
        }
        blind_the_others(&mut world);
        world.mine(10);
        assert!(parts.iter().all(|id| world.is_closed(*id)));
    }
}

#[test]
fn a_replica_that_missed_a_whole_forward_closes_for_the_late_htlc_that_it_paid() {
    for new in WITH_AND_WITHOUT_OPINIONS {
        let mut world = new();
        let onward = world.open();
        let (id, first, _) = with_known_preimage(&mut world);
        world.carry(id, &[first, world.htlc(Received, 0, SAT, 25)]).unwrap();
        world.machine(0).is_paused = true;
        world.carry(onward, &[world.htlc(Offered, 0, SAT, 100)]).unwrap();
        world.save_preimages(id, [0]);
        (0..3).for_each(|_| drop(world.carry(onward, &[]).unwrap()));
        world.machine(0).is_paused = false;
        blind_the_others(&mut world);
        world.mine(10);
        assert!(world.is_closed(id));
    }
}

#[test]
fn a_replica_that_missed_the_second_saving_of_a_preimage_closes_for_its_htlc() {
    let mut world = World::new();
    let (id, first, _) = with_known_preimage(&mut world);
    world.carry(id, &[first, world.htlc(Received, 0, SAT, 25)]).unwrap();
    world.machine(0).is_paused = true;
    world.save_preimages(id, [0]);
    world.machine(0).is_paused = false;
    blind_the_others(&mut world);
    world.mine(10);
    assert!(world.is_closed(id));
}

#[test]
fn a_replica_that_hears_the_second_saving_before_its_htlc_does_not_call_that_late() {
    let mut world = World::new();
    let (id, first, _) = with_known_preimage(&mut world);
    world.wait(1000);
    world.machine(2).is_paused = true;
    world.carry(id, &[first, world.htlc(Received, 0, SAT, 25)]).unwrap();
    world.drops = |message| matches!(message.body, Body::Answer(Answer::Changes(_) | Answer::Copies { .. }));
    world.machine(2).is_paused = false;
    (3..5).for_each(|replica| world.machine(replica).is_paused = true);
    world.save_preimages(id, [0]);
    (3..5).for_each(|replica| world.machine(replica).is_paused = false);
    world.drops = |_| false;
    world.mine(12);
    assert!(world.is_closed(id));
}

#[test]
fn two_replicas_that_restart_close_nothing_for_an_htlc_that_three_saw_come_late() {
    let mut world = World::new();
    let (id, first, late) = with_known_preimage(&mut world);
    world.carry(id, &[first, late]).unwrap();
    (0..2).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.wait(15_000);
    world.mine(4);
    assert!(!world.is_sealed_anywhere(id));

    // Only three hear that it is owed, and two of those have forgotten how it came.
    (3..5).for_each(|replica| world.machine(replica).is_paused = true);
    world.save_preimages(id, [0]);
    (3..5).for_each(|replica| world.machine(replica).is_paused = false);
    world.mine(6);
    assert!(world.is_closed(id));
}

#[test]
fn a_replica_that_has_copied_the_first_forward_still_knows_a_late_htlc() {
    for updates_since in [0, 3] {
        // To the others this is a forward after its preimage, so they would rightly count any HTLC with that hash.
        let mut world = without_opinions();
        let [incoming, onward] = [world.open(), world.open()];
        let first = world.htlc(Received, 0, 30_000, 500);
        world.carry(incoming, &[first]).unwrap();
        // So it has the preimage before it copies the forward, as when the incoming channel is copied first.
        world.save_preimages(incoming, [0]);
        world.machine(0).is_paused = true;
        world.carry(onward, &[world.htlc(Offered, 0, 30_000, 460)]).unwrap();
        (0..updates_since).for_each(|_| drop(world.carry(onward, &[]).unwrap()));
        world.machine(0).is_paused = false;
        blind_the_others(&mut world);
        world.carry(incoming, &[first, world.htlc(Received, 0, SAT, 15)]).unwrap();
        world.mine(6);
        assert!(!world.is_sealed_anywhere(incoming), "{updates_since}");
    }
}

#[test]
fn a_late_htlc_closes_nothing_for_being_copied() {
    for new in WITH_AND_WITHOUT_OPINIONS {
        let mut world = new();
        let (id, first, late) = with_known_preimage(&mut world);
        world.wait(500);
        world.machine(0).is_paused = true;
        world.carry(id, &[first, late]).unwrap();
        world.machine(0).is_paused = false;
        world.mine(4);
        assert!(!world.is_sealed_anywhere(id));
    }
}
