//! When the node is told that it may fail an HTLC upstream.

use channel::Direction::{Offered, Received};
use channel::{ChannelName, Htlc, NodeId, Preimage};
use quorum::{Answer, Body, Condition, Event, FailedHtlc, OnChain, Request, replicas};
use writer::{Operation, Reply};

use crate::world::{World, payments::preimage};

const SAT: u64 = 1_000_000;

pub fn on_chain(world: &mut World, channel: ChannelName) -> OnChain {
    let Ok(Reply::OnChain(found)) = world.run(Operation::OnChain { channel }) else { panic!("no answer") };
    found
}

pub fn told(world: &World) -> Vec<FailedHtlc> {
    let failed = world.events.iter().filter_map(|event| match event {
        Event::HtlcFailed { htlc, .. } => Some(*htlc),
        _ => None,
    });
    std::collections::BTreeSet::from_iter(failed).into_iter().collect()
}

/// A channel with HTLCs both ways that expire in 20 blocks, and those that we offered.
pub fn forwarding(world: &mut World) -> (ChannelName, Vec<Htlc>) {
    let id = world.open();
    let step = world.next_step(id, 8, 20);
    world.save(id, step).unwrap();
    let offered =
        world.state(id).commitment().htlcs.iter().filter(|htlc| htlc.direction == Offered).copied().collect();
    (id, offered)
}

/// The block at the tip has settled them. They must be told five blocks later, and again after a restart.
fn assert_told_at_depth_six(world: &mut World, id: ChannelName, offered: &[Htlc], is_absent: bool) {
    let failed = |htlc: &Htlc| FailedHtlc {
        payment_hash: htlc.payment_hash,
        cltv_expiry: htlc.cltv_expiry,
        is_absent,
    };
    let mut failed = Vec::from_iter(offered.iter().map(failed));
    failed.sort();
    assert!(!failed.is_empty());
    world.mine(4);
    assert_eq!((told(world), on_chain(world, id).failed_htlcs), (vec![], vec![]));
    world.mine(1);
    assert_eq!(told(world), failed);

    world.events.clear();
    world.restart_all();
    world.writers[0].subscribe();
    world.wait(3000);
    let found = on_chain(world, id);
    assert!(found.is_close_final);
    assert_eq!((told(world), found.failed_htlcs), (failed.clone(), failed));
}

#[test]
fn an_htlc_that_the_close_lacks_fails_when_the_close_is_six_deep() {
    let mut world = World::new();
    let (id, offered) = forwarding(&mut world);
    world.publish(id, 0);
    world.mine(1);
    assert_told_at_depth_six(&mut world, id, &offered, true);
}

#[test]
fn an_htlc_fails_when_its_timeout_is_six_deep() {
    let mut world = World::new();
    let (id, offered) = forwarding(&mut world);
    world.publish(id, 1);
    world.mine(1);
    let last_expiry = offered.iter().map(|htlc| htlc.cltv_expiry).max().unwrap();
    // All fall due in one block, as if the replicas had been away.
    quorum::replicas().for_each(|replica| world.kill(replica));
    world.leap(last_expiry - world.height());
    world.restart_all();
    world.wait(3000);
    assert!(on_chain(&mut world, id).is_close_final);
    world.mine(1);
    assert_told_at_depth_six(&mut world, id, &offered, false);
}

#[test]
fn an_htlc_that_the_counterparty_claims_never_fails() {
    let mut world = World::new();
    let (id, _) = forwarding(&mut world);
    let published = world.publish(id, 1);
    world.mine(1);
    world.give_to_miner(published.second_stage(world.height(), true));
    world.mine(1);
    world.leap(40);
    world.mine(7);
    world.restart_all();
    world.wait(3000);
    let found = on_chain(&mut world, id);
    assert!(found.is_close_final && found.failed_htlcs.is_empty() && told(&world).is_empty());
}

pub fn preimages_read(world: &mut World, channel: ChannelName) -> Vec<Preimage> {
    let Ok(Reply::Channel(record)) = world.run(Operation::Read { channel }) else { panic!("no answer") };
    record.preimages().collect()
}

/// Payment 0 comes in on the first channel, and goes on through the second.
fn forward(world: &mut World) -> [ChannelName; 2] {
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 440)]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 400)]).unwrap();
    [incoming, onward]
}

/// Our commitment drops the HTLCs, while theirs still lists them.
pub fn remove_from_ours(world: &mut World, id: ChannelName) {
    let state = world.state(id).next(0, 0);
    let step = channel::Step { counterparty: None, ..world.step_to(&state) };
    world.save(id, step).unwrap();
}

fn close_for_good(world: &mut World, id: ChannelName) {
    world.close(&[id], 6);
    world.mine(9);
    assert!(on_chain(world, id).is_close_final);
}

fn assert_paid(world: &mut World, id: ChannelName) {
    assert_eq!((told(world), on_chain(world, id).failed_htlcs), (vec![], vec![]));
    assert_eq!(preimages_read(world, id), [preimage(0)]);
}

pub fn is_told_paid(world: &World, channel: ChannelName) -> bool {
    world.events.contains(&Event::Preimage { channel, preimage: preimage(0) })
}

#[test]
fn a_forward_whose_preimage_is_saved_upstream_never_fails() {
    let removals: [fn(&mut World, ChannelName); 2] =
        [remove_from_ours, |world, id| drop(world.carry(id, &[]).unwrap())];
    for (remove, is_pending) in removals.into_iter().zip([true, false]) {
        let mut world = World::new();
        let [incoming, onward] = forward(&mut world);
        world.save_preimages(incoming, [0]);
        remove(&mut world, onward);
        close_for_good(&mut world, onward);
        assert_paid(&mut world, onward);
        assert_eq!(is_told_paid(&world, onward), is_pending);

        (0..2).for_each(|_| drop(world.carry(incoming, &[]).unwrap()));
        world.events.clear();
        world.restart_all();
        world.new_writer();
        world.wait(3000);
        assert_paid(&mut world, onward);
        assert_eq!(is_told_paid(&world, onward), is_pending);
    }
}

#[test]
fn a_forward_that_failed_off_chain_is_still_told() {
    let removals: [fn(&mut World, ChannelName); 2] =
        [remove_from_ours, |world, id| drop(world.carry(id, &[]).unwrap())];
    for remove in removals {
        let mut world = World::new();
        let [_, onward] = forward(&mut world);
        remove(&mut world, onward);
        close_for_good(&mut world, onward);
        assert_eq!(told(&world).len(), 1);
        assert_eq!(on_chain(&mut world, onward).failed_htlcs, told(&world));
    }
}

#[test]
fn a_payment_of_our_own_that_ended_before_the_close_is_not_told_as_failed() {
    let mut world = World::new();
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, SAT, 400)]).unwrap();
    world.carry(id, &[]).unwrap();
    close_for_good(&mut world, id);
    assert_eq!((told(&world), on_chain(&mut world, id).failed_htlcs), (vec![], vec![]));
}

#[test]
fn a_replica_that_missed_the_preimage_tells_no_failure_before_it_has_caught_up() {
    let mut world = World::new();
    let [incoming, onward] = forward(&mut world);
    remove_from_ours(&mut world, onward);
    world.close(&[onward], 6);
    world.mine(1);
    world.kill(0);
    world.save_preimages(incoming, [0]);
    world.mine(8);
    world.drops = |message| {
        matches!(message.body, Body::Request(Request::Changes(_) | Request::Fetch(_) | Request::Look { .. }))
    };
    world.start(0, Condition::Witnessed);
    world.wait(5000);
    world.drops = |_| false;
    world.wait(5000);
    assert_paid(&mut world, onward);
}

#[test]
fn a_preimage_that_comes_after_the_failure_takes_it_back() {
    let mut world = World::new();
    let [incoming, onward] = forward(&mut world);
    remove_from_ours(&mut world, onward);
    close_for_good(&mut world, onward);
    world.save_preimages(incoming, [0]);
    world.new_writer();
    world.wait(200);
    world.events.clear();
    world.writers[1].subscribe();
    world.wait(200);
    assert_paid(&mut world, onward);
}

#[test]
fn a_pruned_channel_keeps_the_preimages_that_we_paid_for() {
    let mut world = World::new();
    let (id, offered) = forwarding(&mut world);
    let paid = |preimage: &Preimage| offered.iter().any(|htlc| htlc.payment_hash == preimage.hash());
    let mut paid = Vec::from_iter(world.state(id).preimages().filter(paid));
    paid.sort();
    let published = world.publish(id, 1);
    world.mine(1);
    // This one hears of the claims only from the tombstone.
    world.kill(4);
    world.give_to_miner(published.second_stage(world.height(), true));
    world.mine(3);
    (0..3).for_each(|_| world.leap(60));
    world.machine(4).reaches_chain = false;
    world.restart_all();
    world.wait(3000);
    for replica in replicas() {
        let record = &world.machine(replica).disk.image.channels[&id];
        assert!(record.pruned && record.preimages().eq(paid.iter().copied()), "{record:?}");
    }
    assert_eq!(preimages_read(&mut world, id), paid);
}

#[test]
fn a_preimage_reaches_the_last_of_many_channels_before_its_own_is_pruned() {
    let mut world = World::new();
    let (onward, offered) = forwarding(&mut world);
    let incoming = ChannelName::of_first_node(u64::MAX);
    world.open_with(counterparty::Peer::named(7, incoming, world.signer().basepoints(incoming), true));
    let received = Htlc { direction: Received, cltv_expiry: world.height() + 500, ..offered[0] };
    world.carry(incoming, &[received]).unwrap();
    let filler = world.open();
    let published = world.publish(onward, 1);
    world.mine(3);
    replicas().for_each(|replica| world.kill(replica));
    for machine in &mut world.machines {
        let record = quorum::Channel::clone(&machine.disk.image.channels[&filler]);
        for id in (100..50_100).map(ChannelName::of_first_node) {
            *machine.disk.image.channels.slot(id) = quorum::Channel { id, ..record.clone() }.into();
        }
    }
    world.give_to_miner(published.second_stage(world.height(), true));
    world.leap(300);
    // The nodes' indexes are late, so the channel can be pruned as soon as its outputs are looked up.
    world.machines.iter_mut().for_each(|machine| machine.look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.wait(8000);
    world.machine(replicas().find(|replica| quorum::turn(onward, *replica) == 0).unwrap()).look_up_error =
        None;
    world.wait(20_000);
    assert!(world.machines[0].disk.image.channels[&onward].pruned);
    assert_eq!(preimages_read(&mut world, incoming).len(), 1);
}

#[test]
fn a_part_that_was_taken_back_is_told_although_its_twin_is_too_small_to_claim() {
    let mut world = World::new();
    let id = world.open();
    let parts = [SAT, 2_000].map(|sat| world.htlc(Offered, 0, sat, 5));
    world.carry(id, &parts).unwrap();
    world.set_fees(50, 1);
    world.mine(45);
    let Htlc { payment_hash, cltv_expiry, .. } = parts[0];
    let htlc = quorum::UnclaimedHtlc { payment_hash, cltv_expiry, claimable_sat: 2_000 };
    for _ in 0..2 {
        let of_htlcs =
            |event: &&Event| matches!(event, Event::HtlcUnclaimed { .. } | Event::HtlcFailed { .. });
        let events = std::collections::HashSet::<_>::from_iter(world.events.iter().filter(of_htlcs));
        assert_eq!(events, [&Event::HtlcUnclaimed { channel: id, htlc }].into());
        assert_eq!(on_chain(&mut world, id).unclaimed_htlcs, [htlc]);
        world.events.clear();
        world.restart_all();
        world.writers[0].subscribe();
        world.wait(3000);
    }
    world.set_fees(1, 1);
    world.mine(16);
    assert_eq!((told(&world).len(), on_chain(&mut world, id).unclaimed_htlcs), (1, vec![]));
}

#[test]
fn an_htlc_that_is_too_small_to_claim_is_not_told_before_its_expiry_or_once_it_is_paid() {
    let mut world = World::new();
    let id = world.open();
    world.carry(id, &[world.htlc(Offered, 0, 2_000, 30)]).unwrap();
    world.set_fees(50, 1);
    world.close(&[id], 6);
    world.mine(40);
    assert_eq!(on_chain(&mut world, id).unclaimed_htlcs, []);
    world.mine(1);
    assert_eq!(on_chain(&mut world, id).unclaimed_htlcs.len(), 1);
    world.save_preimages(id, [0]);
    world.wait(500);
    let found = on_chain(&mut world, id);
    assert_eq!((found.unclaimed_htlcs.len(), found.preimages), (1, vec![]));
}

/// A channel whose HTLC has failed, and whose close is final.
fn with_failed_htlc(world: &mut World) -> ChannelName {
    let [_, onward] = forward(world);
    remove_from_ours(world, onward);
    close_for_good(world, onward);
    onward
}

#[test]
fn one_replica_that_sees_the_chain_answers_for_it() {
    for seer in replicas() {
        let mut world = World::new();
        let id = with_failed_htlc(&mut world);
        replicas().for_each(|replica| world.machine(replica).reaches_chain = replica == seer);
        world.restart_all();
        world.wait(10_000);
        let found = on_chain(&mut world, id);
        assert!(found.is_close_final && found.failed_htlcs.len() == 1 && !found.is_unknown, "{seer}");
    }
}

#[test]
fn replicas_that_missed_a_channel_do_not_answer_for_its_chain() {
    let mut world = World::new();
    (0..2).for_each(|replica| world.machine(replica).is_paused = true);
    let id = with_failed_htlc(&mut world);
    world.drops = |message| matches!(message.body, Body::Answer(Answer::Changes(_) | Answer::Copies { .. }));
    (0..2).for_each(|replica| world.machine(replica).is_paused = false);
    world.machine(2).reaches_chain = false;
    world.start(2, Condition::Witnessed);
    (3..5).for_each(|replica| world.machine(replica).is_paused = true);
    world.wait(10_000);
    let found = on_chain(&mut world, id);
    assert!(found.is_unknown || found.is_close_final, "{found:?}");
}

#[test]
fn a_read_just_after_a_restart_has_the_failure_or_says_that_it_does_not_know() {
    let mut world = World::new();
    let id = with_failed_htlc(&mut world);
    world.restart_all();
    for _ in 0..100 {
        let found = on_chain(&mut world, id);
        assert!(found.is_unknown || (found.is_close_final && found.failed_htlcs.len() == 1), "{found:?}");
        world.wait(30);
    }
    assert!(!on_chain(&mut world, id).is_unknown);
}

#[test]
fn a_read_says_at_once_that_nobody_sees_the_chain() {
    let mut world = World::new();
    let id = world.open();
    world.close(&[id], 6);
    let origin = quorum::Origin { was_cooperative: false, forced: Some(quorum::Cause::Node) };
    let close = quorum::CloseStatus::Unconfirmed { as_of: world.height() };
    assert_eq!(on_chain(&mut world, id), OnChain { close, origin, ..OnChain::default() });
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.wait(10_000);
    let asked = world.now;
    assert!(on_chain(&mut world, id).is_unknown);
    assert_eq!(world.now, asked);
}

#[test]
fn an_htlc_is_told_as_unclaimed_although_its_close_is_not_worth_its_fee() {
    let mut world = World::new();
    let id = world.open();
    let offered = world.htlc(Offered, 0, 2_000, 30);
    world.update_with(id, 0, 0, crate::budgets::holding(5_000, &[offered]));
    world.set_fees(50, 50);
    world.mine(40);
    assert_eq!(on_chain(&mut world, id).unclaimed_htlcs, []);
    world.mine(1);
    let Htlc { payment_hash, cltv_expiry, .. } = offered;
    let htlc = quorum::UnclaimedHtlc { payment_hash, cltv_expiry, claimable_sat: 2_000 };
    for _ in 0..2 {
        let found = on_chain(&mut world, id);
        assert_eq!(
            (world.is_closed(id), found.is_close_final, found.unclaimed_htlcs),
            (false, false, vec![htlc])
        );
        assert!(world.events.contains(&Event::HtlcUnclaimed { channel: id, htlc }));
        world.events.clear();
        world.restart_all();
        world.writers[0].subscribe();
        world.wait(3000);
    }
    // Only its own close can pay it.
    world.save_preimages(id, [0]);
    world.wait(500);
    let found = on_chain(&mut world, id);
    assert_eq!((found.unclaimed_htlcs, found.preimages), (vec![htlc], vec![]));
}

#[test]
fn an_overdue_part_is_told_although_another_has_settled() {
    for balance_sat in [5_000, 2_000_000] {
        let mut world = World::new();
        let [incoming, onward] = [world.open(), world.open()];
        world.carry(incoming, &[world.htlc(Received, 0, SAT, 400)]).unwrap();
        let offered = world.htlc(Offered, 0, 2_000, 30);
        world.update_with(onward, 0, 0, crate::budgets::holding(balance_sat, &[offered]));
        world.save_preimages(incoming, [0]);
        world.set_fees(50, 50);
        world.mine(41);
        let Htlc { payment_hash, cltv_expiry, .. } = offered;
        let htlc = quorum::UnclaimedHtlc { payment_hash, cltv_expiry, claimable_sat: 2_000 };
        assert_eq!(on_chain(&mut world, onward).unclaimed_htlcs, [htlc], "{balance_sat}");
        assert!(world.events.contains(&Event::HtlcUnclaimed { channel: onward, htlc }));
    }
}

/// A forward times out on chain and is refunded. The payer's next try ends at `node`, and is settled.
/// Returns the failures and the preimages that the forward then reads with, after a restart.
fn after_a_retry_at(node: NodeId, has_payer_revoked: bool) -> (usize, usize) {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 100)]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
    world.mine(20);
    assert_eq!(told(&world).len(), 1);
    if has_payer_revoked {
        world.carry(incoming, &[]).unwrap();
    } else {
        remove_from_ours(&mut world, incoming);
    }

    world.act_as(node);
    let other = node.channel(channel::ChannelId(77));
    world.open_with(counterparty::Peer::named(77, other, world.signer().basepoints(other), true));
    world.carry(other, &[world.htlc(Received, 0, SAT, 100)]).unwrap();
    world.save_preimages(other, [0]);
    world.restart_all();
    world.wait(3000);
    world.act_as(onward.node);
    (on_chain(&mut world, onward).failed_htlcs.len(), preimages_read(&mut world, onward).len())
}

#[test]
fn a_refunded_forward_stays_failed_when_its_retry_succeeds_at_another_node() {
    assert_eq!(after_a_retry_at(NodeId(7), true), (1, 0));
}

#[test]
fn a_timed_out_forward_stays_failed_whatever_preimage_comes_later() {
    for (node, has_payer_revoked) in [(NodeId::FIRST, true), (NodeId(7), false)] {
        let read = after_a_retry_at(node, has_payer_revoked);
        assert_eq!(read, (1, 0));
    }
}

/// Payment 0 has timed out on the first channel, and its retry has come in on the second.
fn timed_out_and_retried(world: &mut World, away: Option<u8>) -> [ChannelName; 2] {
    let [onward, incoming] = [world.open(), world.open()];
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
    world.mine(10);
    away.into_iter().for_each(|replica| world.kill(replica));
    world.mine(10);
    assert_eq!(told(world).len(), 1);
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 900)]).unwrap();
    [onward, incoming]
}

pub fn assert_failed(world: &mut World, id: ChannelName) {
    let found = on_chain(world, id);
    assert_eq!((found.failed_htlcs.len(), found.preimages, preimages_read(world, id)), (1, vec![], vec![]));
    assert!(!is_told_paid(world, id));
}

#[test]
fn a_failure_outlasts_a_replica_that_missed_it_and_the_pruning_of_its_channel() {
    for away in replicas() {
        let mut world = World::new();
        let [onward, incoming] = timed_out_and_retried(&mut world, Some(away));
        world.drops = |message| matches!(message.body, Body::Request(Request::Changes(_)));
        world.machine(away).reaches_chain = false;
        world.start(away, Condition::Witnessed);
        world.wait(1000);
        (0..2).for_each(|_| world.save_preimages(incoming, [0]));
        world.save_preimages(onward, [0]);
        world.wait(1000);
        assert_failed(&mut world, onward);
        world.drops = |_| false;
        world.wait(5000);
        assert_failed(&mut world, onward);
        for _ in 0..8 {
            world.leap(60);
            world.mine(2);
        }
        assert!(world.machine(away).disk.image.channels[&onward].pruned);
        assert_failed(&mut world, onward);
    }
}

#[test]
fn a_failure_outlasts_a_retry_that_is_claimed_on_chain() {
    let mut world = World::new();
    let [onward, incoming] = timed_out_and_retried(&mut world, None);
    world.save_preimages(incoming, [0]);
    close_for_good(&mut world, incoming);
    world.restart_all();
    world.wait(3000);
    assert_failed(&mut world, onward);
}

#[test]
fn a_part_that_has_failed_does_not_hide_that_a_later_one_on_its_channel_is_paid() {
    let mut world = crate::rival::world();
    let id = world.open();
    world
        .carry(id, &[(SAT, 5), (2 * SAT, 60)].map(|(sat, blocks)| world.htlc(Offered, 0, sat, blocks)))
        .unwrap();
    world.mine(20);
    let failed = told(&world);
    let claim = crate::outcomes::peers_claim(&mut world, id, 2 * SAT);
    world.give_to_miner([claim]);
    world.mine(1);
    assert!(is_told_paid(&world, id));
    for _ in 0..10 {
        assert_eq!((failed.len(), on_chain(&mut world, id).failed_htlcs), (1, failed.clone()));
        assert_eq!(preimages_read(&mut world, id), [preimage(0)]);
        world.leap(60);
        world.mine(2);
    }
    assert!(world.machines[0].disk.image.channels[&id].pruned);
    assert_eq!(told(&world), failed);
}

#[test]
fn a_closing_channel_tells_another_channels_preimage_while_no_majority_is_trusted() {
    for back in [3, 4] {
        let mut world = World::new();
        let parts = [world.open(), world.open()];
        for id in parts {
            world.carry(id, &[world.htlc(Offered, 0, SAT, 100)]).unwrap();
            remove_from_ours(&mut world, id);
        }
        world.close(&parts, 6);
        world.mine(9);
        replicas().for_each(|replica| world.kill(replica));
        (0..back).for_each(|replica| world.start(replica, Condition::Unproven));
        world.wait(4000);
        let facts = vec![quorum::Fact::Preimage(preimage(0))];
        // Doubted replicas keep it, but cannot vouch for that.
        let saved = world.run(Operation::Facts { channel: parts[0], facts });
        assert!(matches!(saved, Err(writer::Error::Unknown)));
        world.wait(1000);
        assert_eq!(parts.map(|id| is_told_paid(&world, id)), [true; 2], "{back}");
    }
}

#[test]
fn a_failure_is_not_followed_by_a_preimage_while_the_replicas_that_told_it_are_away() {
    let mut world = World::new();
    let [onward, incoming] = [world.open(), world.open()];
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
    world.mine(10);
    (2..5).for_each(|replica| world.machine(replica).reaches_chain = false);
    world.drops = |message| matches!(message.body, Body::Answer(Answer::Copies { .. }));
    world.mine(10);
    assert_eq!(told(&world).len(), 1);
    (0..2).for_each(|replica| world.kill(replica));
    world.drops = |_| false;
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 900)]).unwrap();
    world.save_preimages(incoming, [0]);
    world.wait(10_000);
    assert!(!is_told_paid(&world, onward));
}

#[test]
fn a_read_keeps_a_told_failure_when_the_replicas_that_saw_it_are_away() {
    let mut world = World::new();
    let onward = world.open();
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
    world.mine(10);
    (2..5).for_each(|replica| world.machine(replica).reaches_chain = false);
    world.mine(10);
    assert_eq!(told(&world).len(), 1);
    (0..2).for_each(|replica| world.kill(replica));
    assert_eq!(on_chain(&mut world, onward).failed_htlcs, told(&world));
}

#[test]
fn a_read_does_not_show_the_preimage_of_a_retry() {
    let mut world = World::new();
    let [onward, incoming] = [world.open(), world.open()];
    world.carry(onward, &[world.htlc(Offered, 0, SAT, 5)]).unwrap();
    world.mine(20);
    assert_eq!(told(&world).len(), 1);
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 900)]).unwrap();
    world.save_preimages(incoming, [0]);
    let read = world.run(Operation::Read { channel: onward });
    assert!(
        matches!(read, Ok(Reply::Channel(view)) if view.preimages().next().is_none()),
        "it reads as paid"
    );
    assert_eq!(on_chain(&mut world, onward).preimages, []);
}

#[test]
fn a_try_that_failed_off_chain_does_not_make_the_next_one_paid() {
    let mut world = World::new();
    let [onward, incoming] = [world.open(), world.open()];
    for blocks in [4, 5] {
        world.carry(onward, &[world.htlc(Offered, 0, SAT, blocks)]).unwrap();
    }
    world.mine(20);
    let failed = told(&world);
    world.carry(incoming, &[world.htlc(Received, 0, SAT, 900)]).unwrap();
    world.save_preimages(incoming, [0]);
    world.wait(1000);
    assert_eq!((failed.len(), on_chain(&mut world, onward).failed_htlcs), (1, failed));
    assert_eq!((is_told_paid(&world, onward), preimages_read(&mut world, onward)), (false, vec![]));
}
