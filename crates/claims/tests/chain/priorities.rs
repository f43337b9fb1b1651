//! On a machine with more work than time, a penalty goes first, then the nearest deadline, and nothing is done twice.

use std::time::Duration;

use bitcoin::Transaction;
use channel::ChannelName;
use quorum::{Answer, Body, Request, replicas, turn};
use quorumwatch_claims::{Milestone, Reserve};

use crate::cheats::revoked;
use crate::world::World;

/// As on a machine that updates keep full.
fn starve_routine_tasks(world: &mut World) {
    world.machines.iter_mut().for_each(|machine| machine.is_slow = true);
}

fn cheat_on(world: &mut World, ids: &[ChannelName]) -> Vec<Transaction> {
    ids.iter().map(|id| world.publish(*id, 1).tx).collect()
}

/// The channels whose closes a replica has identified, in order.
fn identified(world: &World, replica: u8) -> Vec<ChannelName> {
    let milestones = world.machines[usize::from(replica)].milestones.iter();
    milestones
        .filter(|(_, milestone)| matches!(milestone, Milestone::FundingSpent { .. }))
        .map(|(id, _)| *id)
        .collect()
}

#[test]
fn a_penalty_waits_for_no_place_that_a_mass_close_holds() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 400]);
    let (cheated, mined, waiting) = (revoked(&mut world, 2), world.open_many(200), world.open_many(100));
    world.close(&mined, 20);
    world.wait(2000);
    starve_routine_tasks(&mut world);
    world.mine(1);
    assert!(mined.iter().all(|id| world.is_closed(*id)));
    for wave in waiting.chunks(20) {
        world.close(wave, 20);
        world.wait(200);
    }

    let cheat = world.publish(cheated, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
    assert!(!waiting.iter().any(|id| world.is_closed(*id)));
}

#[test]
fn a_close_near_its_deadline_does_not_give_way_to_updates() {
    let mut world = World::new();
    let ids = world.open_many(5);
    // Their funding outputs have yet to be looked up too.
    starve_routine_tasks(&mut world);
    world.close(&ids, 2);
    world.wait(1000);
    world.mine(1);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn the_node_is_not_asked_what_the_blocks_have_shown() {
    let mut world = World::new();
    let id = revoked(&mut world, 12);
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node.largest_look_up = Some(0));
    let cheat = world.publish(id, 1);
    world.chain.mine();
    world.give_to_miner(cheat.second_stage(world.height(), true));
    world.mine(2);
    assert!(world.is_punished(&cheat.tx));
}

#[test]
fn each_replica_identifies_the_cheats_that_it_punishes_before_the_rest() {
    let mut world = World::new();
    let ids = Vec::from_iter((0..40).map(|_| revoked(&mut world, 40)));
    cheat_on(&mut world, &ids);
    world.mine(1);
    for replica in replicas() {
        let order = identified(&world, replica);
        let last_own = order.iter().rposition(|id| turn(*id, replica) == 0).unwrap();
        assert!(order.len() == ids.len() && last_own < ids.len() * 2 / 3, "{replica}: {last_own}");
    }
}

#[test]
fn a_deputy_signs_nothing_that_a_slow_sender_has_sent_meanwhile() {
    let mut world = World::new();
    let ids = Vec::from_iter((0..20).map(|_| revoked(&mut world, 0)));
    let cheats = cheat_on(&mut world, &ids);
    world.machines.iter_mut().for_each(|machine| machine.node.delay = Duration::from_millis(100));
    // A second block has every deputy step in, while the senders are still at work.
    world.chain.mine();
    world.wait(900);
    world.chain.mine();
    world.wait(10_000);
    world.mine(1);
    world.wait(3000);
    world.mine(1);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
    let accepted =
        world.sent.iter().filter(|sent| sent.outcome.is_ok()).map(|sent| sent.package[0].compute_txid());
    let accepted: Vec<_> = accepted.collect();
    assert_eq!(accepted.len(), std::collections::BTreeSet::from_iter(&accepted).len());
}

#[test]
fn a_penalty_is_never_cleared_by_a_look_that_began_before_its_cause() {
    let mut world = World::new();
    let id = revoked(&mut world, 12);
    let cheat = world.publish(id, 1);
    // A majority answers the looks for the first penalties, but its answers are slow to arrive.
    world.holds = |message| matches!(message.body, Body::Answer(Answer::Record { .. }));
    world.mine(1);

    // No replica is asked anything more by the time that the cheater's HTLC transactions call for further ones.
    world.drops = |message| matches!(message.body, Body::Request(Request::Look { .. }));
    let second_stage = cheat.second_stage(world.height(), true);
    let later_causes = Vec::from_iter(second_stage.iter().map(Transaction::compute_txid));
    world.give_to_miner(second_stage);
    world.mine(1);
    world.release();
    world.wait(1000);
    let inputs = world.sent.iter().flat_map(|sent| &sent.package).flat_map(|tx| &tx.input);
    let parents = Vec::from_iter(inputs.map(|input| input.previous_output.txid));
    assert!(parents.contains(&cheat.tx.compute_txid()), "the old answers cleared the first penalties");
    assert!(!later_causes.is_empty() && !later_causes.iter().any(|cause| parents.contains(cause)));

    world.drops = |_| false;
    world.wait(2000);
    world.mine(1);
    assert!(world.is_punished(&cheat.tx));
}

#[test]
fn the_preimages_that_one_block_shows_are_stored_in_one_write() {
    let mut world = World::new();
    let id = world.open();
    (0..2).for_each(|_| world.update(id, 100, 50));
    let cheat = world.publish(id, 1);
    world.mine(1);
    world.give_to_miner(cheat.second_stage(world.height(), true));
    let preimages =
        |world: &World| world.machines[0].disk.image.channels.get(&id).unwrap().preimages().count();
    let writes = world.machines[0].writes;
    world.mine(1);
    assert!(preimages(&world) > 40, "{}", preimages(&world));
    assert!(world.machines[0].writes - writes < 10, "{}", world.machines[0].writes - writes);
}

#[test]
fn a_penalty_waits_for_no_look_at_the_cheaters_channel() {
    let mut world = World::new();
    let ids = [(); 3].map(|()| revoked(&mut world, 2));
    // As if each had a large update in flight, which a replica must check before it answers.
    world.drops = |message| match &message.body {
        Body::Request(Request::Look { have, .. }) => have.summary.id != ChannelName::default(),
        _ => false,
    };
    let cheats = cheat_on(&mut world, &ids);
    world.mine(2);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
}
