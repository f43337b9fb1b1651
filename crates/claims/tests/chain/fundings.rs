//! Funding outputs that are wrong, late or never come.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use channel::{ChannelName, Commitment, CounterpartyCommitment};
use counterparty::Peer;
use quorum::replicas;
use writer::{Error, Operation};

use crate::rival;
use crate::world::{Remote, World};

const UNFUNDED: &str = "is not funded";

fn peer(world: &World) -> Peer {
    let id = ChannelName::of_first_node(world.remotes.len() as u64 + 1);
    Peer::named(id.id.0, id, world.signer().basepoints(id), false)
}

/// The peer promises a channel, and gives us nothing in it.
fn promise_with_no_gift(world: &mut World) -> (ChannelName, TxOut) {
    let peer = peer(world);
    let (id, state, output) = (peer.name(), peer.state(), peer.funding_output());
    let mut step = world.step_to(&state);
    let gift = state.commitment();
    let to_counterparty_sat = gift.to_counterparty_sat + gift.to_holder_sat + channel::ANCHOR_SAT;
    let commitment = Commitment { to_holder_sat: 0, to_counterparty_sat, ..gift };
    step.holder = Some(state.sign(world.signer().commitment_point(id, 0), commitment.clone()));
    let point = step.counterparty.unwrap().point;
    step.counterparty = Some(CounterpartyCommitment { commitment, point }.into());
    world.remotes.insert(id, Remote { peer, signatures: Vec::new() });
    world.save(id, step).unwrap();
    (id, output)
}

fn wrong_outputs(right: &TxOut) -> [TxOut; 2] {
    let script_pubkey = ScriptBuf::new().to_p2wsh();
    [TxOut { value: Amount::from_sat(10_000), ..right.clone() }, TxOut { script_pubkey, ..right.clone() }]
}

fn pruned(world: &World) -> Vec<u64> {
    replicas().map(|replica| world.full_status(replica).pruned).collect()
}

#[test]
fn a_channel_whose_funding_has_another_amount_or_script_takes_no_update() {
    for kind in 0..2 {
        let mut world = World::new();
        let (peer, honest) = (peer(&world), ChannelName::of_first_node(2));
        let wrong = wrong_outputs(&peer.funding_output())[kind].clone();
        let id = world.open_unfunded(peer);
        assert_eq!(world.open(), honest);
        world.mine(1);
        world.mint(world.funding(id), wrong);
        world.mine(1);
        let step = world.next_step(id, 0, 500);
        let refusal = world.save(id, step);
        assert!(matches!(refusal, Err(Error::Refused(_))), "{refusal:?}");
        world.update(honest, 0, 500);
        assert!(!world.has_alarm(""));
    }
}

#[test]
fn a_channel_in_use_raises_an_alarm_if_its_funding_is_wrong_and_its_close_is_not_sent() {
    let mut world = World::new();
    let peer = peer(&world);
    let [wrong, _] = wrong_outputs(&peer.funding_output());
    let id = world.open_unfunded(peer);
    world.update(id, 0, 500);
    world.mint(world.funding(id), wrong);
    world.mine(1);
    assert!(world.has_alarm("its funding output holds 10000 sat, not 100000000"));
    world.close(&[id], 6);
    world.mine(3);
    assert!(world.sent.is_empty());
}

#[test]
fn a_channel_in_use_raises_an_alarm_while_its_funding_stays_unconfirmed() {
    let mut world = World::new();
    let peer = peer(&world);
    let funding = peer.funding_tx();
    let id = world.open_unfunded(peer);
    world.update(id, 0, 500);
    world.mine(5);
    assert!(!world.has_alarm(""));
    world.mine(1);
    assert!(world.has_alarm(UNFUNDED));
    world.chain.deposit(funding);
    world.mine(1);
    assert_eq!(world.status(0).alarms, [""; 0]);
}

#[test]
fn every_unfunded_channel_has_its_alarm_however_many_there_are() {
    let mut world = World::new();
    let ids = [(); 25].map(|()| world.open_unfunded(peer(&world)));
    ids.iter().for_each(|id| world.update(*id, 0, 500));
    world.mine(7);
    assert!(ids.iter().all(|id| world.has_alarm(&format!("channel {id} {UNFUNDED}"))));
    assert_eq!(world.status(0).alarms[20..], ["5 more alarms about channels, which the log names"]);
}

#[test]
fn a_promise_that_is_never_kept_is_pruned_after_two_weeks() {
    let mut world = World::new();
    let (abandoned, _) = promise_with_no_gift(&mut world);
    let (late, output) = promise_with_no_gift(&mut world);
    world.wait(100);
    world.leap(2015);
    assert!(!world.is_sealed_anywhere(abandoned));
    world.mint(world.funding(late), output);
    world.mine(4);
    assert_eq!(pruned(&world), [1; 5]);
    assert!(!world.is_sealed_anywhere(late) && !world.has_alarm(""));
}

#[test]
fn a_promise_with_a_gift_is_closed_but_kept_so_that_a_late_funding_pays_it() {
    let mut world = World::new();
    let peer = peer(&world);
    let output = peer.funding_output();
    let id = world.open_unfunded(peer);
    world.wait(100);
    world.leap(2016);
    world.leap(3000);
    assert!(world.is_sealed_anywhere(id));
    assert_eq!(pruned(&world), [0; 5]);
    world.mint(world.funding(id), output);
    world.mine(2);
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn a_node_that_catches_up_does_not_take_a_new_promise_for_an_old_one() {
    let mut world = World::new();
    world.machine(0).node.own_chain = Some(world.chain.clone());
    world.machine(0).node.unfit = Some(bitcoind::Unfit::Behind { blocks: 3000 });
    world.wait(1500);
    world.leap(3000);
    let (id, _) = promise_with_no_gift(&mut world);
    world.wait(1000);
    world.machine(0).node = Default::default();
    world.mine(5);
    assert!(!world.is_sealed_anywhere(id));
}

#[test]
fn a_funding_that_a_deep_reorg_undoes_raises_an_alarm() {
    let mut world = rival::world();
    let (peer, mut funding) = (peer(&world), rival::claim(&mut world, &[], 1_000, 1));
    funding.input.extend([(); 2].map(|()| rival::claim(&mut world, &[], 1_000, 1).input.remove(0)));
    funding.output[0] = peer.funding_output();
    world.give_to_miner([funding.clone()]);
    let id = world.open_unfunded(peer.funded_at(OutPoint::new(funding.compute_txid(), 0)));
    world.update(id, 0, 500);
    world.mine(9);
    world.chain.reorg(9).unwrap();
    world.give_to_miner([rival::withdrawal(&funding, 1_000)]);
    world.mine(7);
    assert!(!world.chain.is_unspent(world.funding(id)));
    assert!(world.has_alarm(UNFUNDED));
}

#[test]
fn channels_that_were_never_funded_count_towards_the_limit_after_they_are_closed() {
    let mut world = World::new();
    for machine in &mut world.machines {
        let limits = policy::Limits { max_unfunded_channels: 2, ..Default::default() };
        machine.running.as_mut().unwrap().0.set_limits(limits);
    }
    let ids = [(); 2].map(|()| world.open_unfunded(peer(&world)));
    let is_refused = |world: &mut World| {
        world.mine(2);
        let peer = peer(world);
        let (id, step) = (peer.name(), world.step_to(&peer.state()));
        world.remotes.insert(id, Remote { peer, signatures: Vec::new() });
        matches!(world.save(id, step), Err(Error::Refused(_)))
    };
    assert!(is_refused(&mut world));
    world.close(&ids[..1], 6);
    let closing = Some(world.state(ids[1]).closing(world.signer().sweep_script()).into());
    world.run(Operation::Close { channel: ids[1], within_blocks: 3, closing }).unwrap();
    world.set_fees(1, 1);
    world.mine(10);
    assert!(is_refused(&mut world));
    assert_eq!(pruned(&world), [0; 5]);
    world.leap(2020);
    assert!(!is_refused(&mut world), "one peer has stopped all inbound channels for good");
}

#[test]
fn closed_channels_that_were_never_funded_cost_no_broadcasts_and_a_late_funding_is_still_found() {
    let mut world = World::new();
    let outputs: Vec<_> = (0..300)
        .map(|_| {
            let peer = peer(&world);
            (peer.funding_output(), world.open_unfunded(peer))
        })
        .collect();
    world.close(&Vec::from_iter(outputs.iter().map(|(_, id)| *id)), 6);
    world.mine(9);
    world.sent.clear();
    world.mine(3);
    assert_eq!(world.sent.len(), 0);
    let (output, id) = outputs[299].clone();
    world.mint(world.funding(id), output);
    world.mine(5);
    assert!(world.is_closed(id));
}

#[test]
fn a_channel_that_names_the_funding_of_another_does_not_hinder_its_penalty() {
    let mut world = World::new();
    let real = crate::cheats::revoked(&mut world, 4);
    let copy = world.open_unfunded(peer(&world).funded_at(world.funding(real)));
    world.mine(1);
    world.close(&[copy], 6);
    world.mine(1);
    assert!(!world.is_closed(real) && !world.is_sealed_anywhere(real));
    let cheat = world.publish(real, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
    world.leap(100);
    world.mine(2);
    assert_eq!(pruned(&world), [2; 5]);
    assert!(!world.has_alarm(""));
}
