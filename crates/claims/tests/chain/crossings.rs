//! One payment crosses two of our nodes. Each keeps its own preimages, and has its own HTLCs' fates.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Direction, NodeId};
use policy::Undefended;
use quorum::Event;
use quorumwatch_claims::Reserve;
use simchain::Chain;

use crate::forwards::is_short;
use crate::mempool::{Close, closed, is_saved_everywhere};
use crate::refunds::on_chain;
use crate::rival;
use crate::sharing::{OSLO, PARIS, ROME};
use crate::world::World;
use crate::world::payments::preimage;

/// A new channel of this node, with an HTLC of payment 0 that expires in so many blocks.
fn carrying(world: &mut World, node: NodeId, direction: Direction, blocks: u32) -> ChannelName {
    world.act_as(node);
    let id = world.open();
    world.carry(id, &[world.htlc(direction, 0, 1_000_000, blocks)]).unwrap();
    id
}

fn settle(world: &mut World, node: NodeId) {
    let id = carrying(world, node, Received, 500);
    world.save_preimages(id, [0]);
}

fn holds_no_preimage(world: &World, id: ChannelName) -> bool {
    is_saved_everywhere(world, id, 0)
}

fn is_claimed_by_preimage(world: &World, id: ChannelName, sat: u64) -> bool {
    let Some(close) = world.chain.spender(world.funding(id)).map(|spender| spender.transaction) else {
        return false;
    };
    let vout = close.output.iter().position(|output| output.value.to_sat() == sat).unwrap() as u32;
    world.chain.spender(bitcoin::OutPoint::new(close.compute_txid(), vout)).is_some_and(|claim| {
        claim.block.is_some() && claim.transaction.input[0].witness.iter().any(|item| item == preimage(0).0)
    })
}

#[test]
fn each_node_saves_the_preimage_of_its_own_part() {
    for has_rome_saved in [false, true] {
        let mut world = World::new();
        let [paris, rome] = [PARIS, ROME].map(|node| carrying(&mut world, node, Received, 40));
        if has_rome_saved {
            world.save_preimages(rome, [0]);
        }
        world.act_as(PARIS);
        world.save_preimages(paris, [0]);
        world.mine(30);
        assert!(is_claimed_by_preimage(&world, paris, 1_000_000));
        assert_eq!(is_claimed_by_preimage(&world, rome, 1_000_000), has_rome_saved);
        assert_eq!(holds_no_preimage(&world, rome), !has_rome_saved);
    }
}

/// It left a plain fact on the neighbour's channel, on any number of replicas.
#[test]
fn a_preimage_that_release_0_6_has_shared_still_defends_its_htlc() {
    let mut world = World::new();
    let rome = carrying(&mut world, ROME, Received, 40);
    settle(&mut world, PARIS);
    world.wait(1000);
    quorum::replicas().for_each(|replica| world.kill(replica));
    let facts = vec![quorum::Fact::Preimage(preimage(0))];
    world.machine(3).disk.image.apply(quorum::Change::Facts { channel: rome, facts });
    world.restart_all();
    world.wait(3000);
    world.mine(30);
    assert!(is_claimed_by_preimage(&world, rome, 1_000_000));
}

#[test]
fn a_preimage_in_the_mempool_reaches_only_the_node_whose_close_shows_it() {
    let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 60]);
    let receive = |world: &mut World, node| {
        world.act_as(node);
        let id = world.open();
        world.carry(id, &[crate::budgets::htlc(Received, 0, 2_000_000, world.height() + 90)]).unwrap();
        id
    };
    let [rome, paris] = [ROME, PARIS].map(|node| receive(&mut world, node));
    let closed = closed(&mut world, Close::Ours, Offered, &[2_000_000]);
    let theirs = rival::claim(&mut world, &closed.targets, 1_000, 1);
    world.chain.broadcast(&[theirs]).unwrap();
    world.wait(2000);
    let later = receive(&mut world, OSLO);
    world.wait(1000);
    assert!(is_saved_everywhere(&world, paris, 1));
    assert!(holds_no_preimage(&world, rome) && holds_no_preimage(&world, later));
    let told = world.told.iter().filter(|(_, event)| matches!(event, Event::Preimage { .. }));
    assert_eq!(Vec::from_iter(told.map(|(node, _)| *node)), [PARIS]);
}

#[test]
fn a_payment_to_another_of_our_nodes_is_no_forward() {
    let mut world = World::with_wallet(&[10_000]);
    carrying(&mut world, ROME, Received, 40);
    let onward = world.open();
    assert!(is_short(world.offer(onward, 0..1)));
    world.act_as(PARIS);
    let own = world.open();
    assert_eq!(world.offer(own, 0..1), None);
}

#[test]
fn a_closed_channel_stops_only_its_own_nodes_forwards_of_a_payment() {
    let mut world = World::new();
    let closing = carrying(&mut world, ROME, Received, 40);
    world.close(&[closing], 6);
    world.mine(4);
    assert_eq!(world.ask(0..1), Some(Undefended::IncomingClosed));
    carrying(&mut world, PARIS, Received, 80);
    let onward = world.open();
    assert_eq!(world.offer(onward, 0..1), None);
}

#[test]
fn a_payment_that_failed_for_one_node_stays_failed_when_it_succeeds_for_another() {
    for is_paid_first in [true, false] {
        let mut world = World::new();
        let id = carrying(&mut world, PARIS, Offered, 5);
        world.mine(if is_paid_first { 0 } else { 20 });
        settle(&mut world, ROME);
        world.mine(20);
        world.restart_all();
        world.told.clear();
        world.act_as(PARIS);
        world.new_writer();
        world.wait(3000);
        let found = on_chain(&mut world, id);
        assert_eq!((found.failed_htlcs.len(), found.preimages.len()), (1, 0));
        assert!(
            world
                .told
                .iter()
                .any(|(node, event)| *node == PARIS && matches!(event, Event::HtlcFailed { .. }))
        );
    }
}

#[test]
fn so_does_one_that_its_close_lacks() {
    let mut world = World::new();
    let id = carrying(&mut world, PARIS, Offered, 50);
    settle(&mut world, ROME);
    world.act_as(PARIS);
    world.publish(id, 0);
    world.mine(6);
    assert_eq!(on_chain(&mut world, id).failed_htlcs.len(), 1);
}

#[test]
fn a_node_cannot_read_anothers_preimage_by_offering_its_hash() {
    let mut world = rival::world();
    world.act_as(ROME);
    let closed = closed(&mut world, Close::Ours, Offered, &[2_000_000]);
    let theirs = rival::claim(&mut world, &closed.targets, 10_000, 1);
    world.give_to_miner([theirs]);
    world.mine(2);
    assert!(is_saved_everywhere(&world, closed.id, 1));
    world.act_as(PARIS);
    let id = world.open();
    world.carry(id, &[crate::budgets::htlc(Offered, 0, 100_000, world.height() + 90)]).unwrap();
    world.wait(1000);
    assert!(holds_no_preimage(&world, id));
}

/// A stranger stands between them, and claims from Paris on chain. Neither node is there to pass the preimage on.
#[test]
fn a_payment_through_two_nodes_is_defended_hop_by_hop() {
    let mut world = rival::world();
    let preimage = crate::budgets::preimage(0);
    let incoming = [(ROME, 20), (PARIS, 70)].map(|(node, blocks)| {
        world.act_as(node);
        let id = world.open();
        world.carry(id, &[crate::budgets::htlc(Received, 0, 2_000_000, world.height() + blocks)]).unwrap();
        id
    });
    let onward = closed(&mut world, Close::Ours, Offered, &[2_000_000]);
    world.act_as(ROME);
    world.save_facts(incoming[0], vec![quorum::Fact::Preimage(preimage)]);
    world.mine(10);
    assert!(world.is_closed(incoming[0]) && holds_no_preimage(&world, incoming[1]));
    let theirs = rival::claim(&mut world, &onward.targets, 10_000, 1);
    world.give_to_miner([theirs]);
    world.mine(50);
    assert!(world.told.contains(&(PARIS, Event::Preimage { channel: onward.id, preimage })));
    for id in incoming {
        let close = world.chain.spender(world.funding(id)).unwrap().transaction;
        let vout = close.output.iter().position(|output| output.value.to_sat() == 2_000_000).unwrap() as u32;
        assert!(world.chain.confirmed_spender(bitcoin::OutPoint::new(close.compute_txid(), vout)).is_some());
    }
}

#[test]
fn an_htlc_that_came_after_its_preimage_sets_a_deadline_only_once_its_own_node_pays_for_it() {
    let deeds: [fn(&mut World, NodeId); 2] = [settle, |world, node| _ = carrying(world, node, Offered, 100)];
    for deed in deeds {
        let mut world = World::new();
        settle(&mut world, PARIS);
        deed(&mut world, ROME);
        world.wait(1000);
        let late = carrying(&mut world, PARIS, Received, 15);
        deed(&mut world, ROME);
        world.mine(4);
        assert!(!world.is_sealed_anywhere(late));
        deed(&mut world, PARIS);
        world.mine(5);
        assert!(world.is_closed(late));
    }
}

#[test]
fn a_neighbour_that_has_the_preimage_too_and_pays_it_onward_sets_it_none() {
    let mut world = World::new();
    [PARIS, ROME].into_iter().for_each(|node| settle(&mut world, node));
    world.wait(1000);
    let late = carrying(&mut world, PARIS, Received, 15);
    carrying(&mut world, ROME, Offered, 100);
    world.mine(4);
    assert!(!world.is_sealed_anywhere(late));
}

#[test]
fn a_neighbours_preimage_closes_no_channel_for_an_htlc_that_its_node_has_failed() {
    type Act = fn(&mut World, ChannelName);
    let neighbour: Act = |world, _| settle(world, PARIS);
    let save: Act = |world, id| world.save_preimages(id, [0]);
    let forward: Act = |world, _| _ = carrying(world, ROME, Offered, 300);
    let remove: Act = remove_from_theirs;
    let cases: [(&[Act], bool); 6] = [
        (&[remove, neighbour], false),
        (&[neighbour, remove], false),
        (&[save, remove, neighbour], true),
        (&[neighbour, save, remove], true),
        (&[neighbour, remove, save], true),
        (&[forward, neighbour, remove], false),
    ];
    for (case, (acts, is_owed)) in cases.into_iter().enumerate() {
        let mut world = World::new();
        let id = carrying(&mut world, ROME, Received, 30);
        for act in acts {
            act(&mut world, id);
            world.act_as(ROME);
        }
        world.mine(14);
        assert_eq!(world.is_sealed_anywhere(id), is_owed, "{case}");
    }
}

/// An outage has the replicas search the blocks, since it may hide a loss of updates.
#[test]
fn nor_after_an_outage_in_which_its_claim_was_found() {
    let mut world = World::new();
    let id = carrying(&mut world, ROME, Received, 40);
    world.act_as(PARIS);
    let closed = world.open();
    let last = world.carry(closed, &[0, 1].map(|payment| world.htlc(Received, payment, 1_000_000, 20)));
    world.save_preimages(closed, [0]);
    world.give_to_miner([rival::commitment(&world, closed, &last.unwrap())]);
    world.mine(4);
    world.connected = vec![3, 4];
    world.wait(8000);
    world.heal();
    world.wait(3000);
    world.act_as(ROME);
    remove_from_theirs(&mut world, id);
    world.mine(25);
    assert!(!world.is_sealed_anywhere(id));
    assert!(world.machines.iter().all(|it| it.disk.image.channels[&id].preimages().next().is_none()));
}

/// A state goes on listing a failed forward, in the commitment whose revocation came as a fact.
#[test]
fn nor_for_one_whose_forward_has_failed() {
    for (has_failed, steps_on) in [(true, false), (true, true), (false, false)] {
        let mut world = World::new();
        let id = carrying(&mut world, ROME, Received, 30);
        let onward = carrying(&mut world, ROME, Offered, 300);
        if has_failed {
            world.carry(onward, &[]).unwrap();
        }
        remove_from_theirs(&mut world, id);
        world.wait(1000);
        settle(&mut world, PARIS);
        world.act_as(ROME);
        if steps_on {
            let step = world.step_carrying(onward, &[]);
            world.save(onward, channel::Step { holder: step.holder, ..Default::default() }).unwrap();
        }
        world.mine(14);
        assert!(!world.is_sealed_anywhere(id), "{has_failed} {steps_on}");
    }
}

fn remove_from_theirs(world: &mut World, id: ChannelName) {
    let step = world.step_to(&world.state(id).next(0, 0));
    world.save(id, channel::Step { holder: None, ..step }).unwrap();
}

#[test]
fn a_neighbours_preimage_closes_no_channel_for_a_failed_htlc_after_a_restart() {
    let mut world = World::new();
    let id = carrying(&mut world, ROME, Received, 30);
    remove_from_theirs(&mut world, id);
    settle(&mut world, PARIS);
    world.wait(1000);
    world.restart_all();
    world.wait(3000);
    world.mine(14);
    assert!(!world.is_sealed_anywhere(id));
}

/// Or the next HTLC in its place would be judged as a new offer at every step.
#[test]
fn an_ended_offer_is_forgotten_with_the_commitment_that_lists_it() {
    let mut world = World::new();
    let id = carrying(&mut world, ROME, Offered, 300);
    let step = world.step_carrying(id, &[]);
    let ours = channel::Step { holder: step.holder.clone(), ..Default::default() };
    let ended = [ours, channel::Step { holder: None, ..step }].map(|step| {
        world.save(id, step).unwrap();
        world.wait(100);
        world.machines[0].disk.image.channels[&id].ended_offers().0.len()
    });
    assert_eq!(ended, [1, 0]);
}
