//! Disks and Bitcoin nodes that are slow, or fail at one thing. Each costs time only.

use std::time::Duration;

use bitcoin::Transaction;
use channel::ChannelName;
use quorum::{Body, Request, replicas};
use quorumwatch_claims::Reserve;
use simchain::{Chain, NodeSettings};
use writer::Operation;

use crate::cheats::{in_turn, revoked};
use crate::world::{Sent, World};

fn slow_disks(world: &mut World, flush_ms: u64) {
    world.machines.iter_mut().for_each(|machine| machine.flush_time = Duration::from_millis(flush_ms));
}

#[test]
fn a_cheat_is_punished_however_long_the_nodes_take_over_each_call() {
    for delay_ms in [1200, 5000] {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        world.machines.iter_mut().for_each(|machine| machine.node.delay = Duration::from_millis(delay_ms));
        let cheat = world.publish(id, 1).tx;
        world.mine(1);
        world.wait(30 * delay_ms);
        assert!(replicas().all(|replica| world.status(replica).reachable), "{delay_ms}");
        world.mine(1);
        assert!(world.is_punished(&cheat), "{delay_ms}");
    }
}

#[test]
fn a_cheat_is_punished_while_every_node_refuses_one_call() {
    for (method, lack) in
        [("estimates", "fee rates"), ("mempool_info", "fee rates"), ("block_at", "the blocks")]
    {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some(method));
        let cheat = world.publish(id, 1).tx;
        world.mine(4);
        assert!(world.is_punished(&cheat), "{method}");
        assert!(world.status(0).alarms.concat().contains(lack), "{method}");

        world.machines.iter_mut().for_each(|machine| machine.node.refuses = None);
        world.mine(1);
        assert_eq!(world.status(0).alarms, [""; 0], "{method}");
    }
}

#[test]
fn an_idle_node_is_asked_a_few_times_a_second() {
    let mut world = World::new();
    world.open();
    world.wait(1000);
    world.machine(0).node.calls.set(0);
    world.wait(10_000);
    assert!(world.machine(0).node.calls.get() <= 100);
}

#[test]
fn an_order_freezes_its_channel_in_a_few_flushes_however_long_they_take() {
    for flush_ms in [1600, 4000] {
        let mut world = World::new();
        let ids = world.open_many(5);
        slow_disks(&mut world, flush_ms);
        for &channel in &ids {
            world.submit(Operation::Close { channel, within_blocks: 6, closing: None });
        }
        world.wait(6 * flush_ms);
        let frozen = replicas().map(|replica| world.full_status(replica).frozen).max();
        assert_eq!(frozen, Some(5), "{flush_ms}");
    }
}

#[test]
fn an_expiring_htlc_closes_its_channel_on_slow_disks() {
    for flush_ms in [1600, 6000] {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 4, 40);
        world.mine(3);
        slow_disks(&mut world, flush_ms);
        world.leap(40);
        world.wait(10 * flush_ms);
        world.mine(1);
        assert!(world.is_closed(id), "{flush_ms}");
    }
}

#[test]
fn a_watcher_that_has_stopped_shows_in_its_replicas_status() {
    let mut world = World::new();
    assert!(world.full_status(0).vitals.watcher_silent_ms <= 100);
    world.machine(0).is_paused = true;
    world.wait(5000);
    assert!(world.full_status(0).vitals.watcher_silent_ms >= 5000);
}

#[test]
fn an_urgent_close_is_raised_before_a_backlog_of_relaxed_ones_is_sent() {
    for rate in [54, 62] {
        let mut world = World::with_wallet(&[Reserve::COIN_SAT; 300]);
        let (urgent, relaxed) = (world.open_many(5), world.open_many(100));
        world.set_fees(50, 10);
        world.close(&urgent, 2);
        world.wait(5000);
        let sent_before = world.sent.len();

        // Both are due when the nodes are back. The urgent ones may lack only their premium.
        world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
        world.close(&relaxed, 6);
        world.set_fees(rate, 10);
        world.wait(5000);
        world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
        world.wait(10_000);

        let fundings: Vec<_> = urgent.iter().map(|&id| world.funding(id)).collect();
        let is_urgent = |sent: &Sent| fundings.contains(&sent.package[0].input[0].previous_output);
        let sent = &world.sent[sent_before..];
        assert!(sent.iter().filter(|sent| is_urgent(sent)).count() >= urgent.len(), "{rate}");
        for replica in replicas() {
            let own = sent.iter().filter(|sent| sent.by == replica);
            assert!(own.map(|sent| !is_urgent(sent)).is_sorted(), "{rate}, replica {replica}");
        }
    }
}

/// As on a machine that updates keep full.
fn starve_routine_tasks(world: &mut World) {
    world.machines.iter_mut().for_each(|machine| machine.is_slow = true);
}

fn cheat_on(world: &mut World, ids: &[ChannelName]) -> Vec<Transaction> {
    ids.iter().map(|id| world.publish(*id, 1).tx).collect()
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
    assert!(!waiting.iter().any(|id| world.is_closed(*id)));
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_close_near_its_deadline_does_not_give_way_to_updates() {
    for blocks in [2, 6] {
        let mut world = World::new();
        let ids = world.open_many(5);
        // Their funding outputs have yet to be looked up too.
        starve_routine_tasks(&mut world);
        world.close(&ids, blocks);
        world.wait(1000);
        world.mine(1);
        assert!(ids.iter().all(|id| world.is_closed(*id)), "due in {blocks}");
    }
}

#[test]
fn a_close_near_its_deadline_waits_for_no_scan_that_gives_way_to_updates() {
    let mut world = World::new();
    let ids = world.open_many(5);
    world.set_fees(50, 1);
    world.mine(1);
    starve_routine_tasks(&mut world);
    world.restart_all();
    world.wait(3000);
    world.close(&ids, 2);
    world.wait(3000);
    world.mine(2);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn slow_replicas_share_a_backlog_of_late_closes() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2100]);
    let ids = world.open_many(2000);
    world.set_fees(50, 1);
    world.mine(1);
    world.machines.iter_mut().for_each(|machine| machine.broadcast_time = Duration::from_millis(2000));
    world.close(&ids, 1);
    for _ in 0..6 {
        world.mine(1);
        world.wait(1000);
    }
    let closed = ids.iter().filter(|id| world.is_closed(**id)).count();
    assert!(closed == ids.len(), "{closed} closed, {} sent", world.sent.len());
}

#[test]
fn a_penalty_waits_for_no_look_at_the_cheaters_channel() {
    let mut world = World::new();
    let ids = [(); 3].map(|()| revoked(&mut world, 2));
    // As if each had a large update in flight, which a replica must check before it answers.
    world.drops = |message| match &message.body {
        Body::Request(Request::Look { have, .. }) => have.summary.id != ChannelName::MIN,
        _ => false,
    };
    let cheats = cheat_on(&mut world, &ids);
    world.mine(2);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
}

#[test]
fn a_mass_close_leaves_the_nodes_to_a_cheat_until_it_is_answered() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 500]);
    let (cheated, crowd) = (revoked(&mut world, 2), world.open_many(400));
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node.delay = Duration::from_millis(50));
    let cheat = world.publish(cheated, 1).tx;
    world.chain.mine();
    while replicas().any(|replica| world.status(replica).height < Some(world.height())) {
        world.step();
    }
    world.close(&crowd, 2);
    world.wait(10_000);
    assert_eq!(world.sent[0].package[0].input[0].previous_output.txid, cheat.compute_txid());
    world.mine(1);
    assert!(world.is_punished(&cheat) && crowd.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn a_mass_close_gives_way_to_a_penaltys_higher_bid() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 500]);
    let (cheated, crowd) = (revoked(&mut world, 2), world.open_many(400));
    let (cheat, sender) = (world.publish(cheated, 1).tx, in_turn(cheated)[0]);
    world.mine(1);
    world.close(&crowd, 2);
    world.wait(10_000);
    world.machine(sender).broadcast_time = Duration::from_millis(1000);
    let sent_before = world.sent.len();

    world.set_fees(50, 1);
    world.wait(1000);
    let own = world.sent[sent_before..].iter().filter(|sent| sent.by == sender);
    let (penalties, closes): (Vec<_>, Vec<_>) =
        own.partition(|sent| sent.package[0].input[0].previous_output.txid == cheat.compute_txid());
    assert!(!penalties.is_empty());
    assert_eq!(closes.len(), 0);

    world.wait(5000);
    world.mine(1);
    assert!(world.is_punished(&cheat) && crowd.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn a_cheat_that_cannot_be_answered_holds_no_mass_close_up() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 500]);
    let (cheated, crowd) = (revoked(&mut world, 2), world.open_many(400));
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node.largest_look_up = Some(0));
    let cheat = world.publish(cheated, 1).tx;
    world.chain.mine();
    world.close(&crowd, 2);
    world.wait(2000);
    world.mine(1);
    assert!(!world.is_punished(&cheat) && crowd.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn a_backlog_stops_giving_way_to_updates_a_block_sooner_for_each_that_it_fills() {
    let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 2_500]);
    let crowd = world.open_many(2_300);
    world.set_fees(50, 1);
    world.mine(1);
    world.close(&crowd, 3);
    starve_routine_tasks(&mut world);
    world.wait(3000);
    world.chain.mine();
    assert!(crowd.iter().filter(|id| world.is_closed(**id)).count() > 2_000);
}

/// The estimates show neither rise, so the penalty needs a higher bid after each.
#[test]
fn a_sender_whose_broadcasts_hang_makes_no_penalty_late() {
    let mut world = World::new();
    let id = revoked(&mut world, 2);
    let sender = in_turn(id)[0];
    for replica in replicas() {
        let relay_ms = if replica == sender { 600_000 } else { 0 };
        world
            .chain
            .set_node(replica, NodeSettings { relay_ms, estimate_lag: 144, ..NodeSettings::default() });
    }
    world.machine(sender).broadcast_time = Duration::from_secs(600);
    let cheat = world.publish(id, 1).tx;
    world.chain.mine();
    for sat_vb in [30, 100, 100] {
        world.set_fees(sat_vb, 1);
        world.wait(10_000);
        world.chain.mine();
    }
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_replica_whose_broadcasts_hang_leaves_its_fee_coins_to_the_others() {
    let mut world = World::with_wallet(&[quorumwatch_claims::Reserve::COIN_SAT; 30]);
    let ids = world.open_many(30);
    world.chain.set_node(0, NodeSettings { relay_ms: 600_000, ..NodeSettings::default() });
    world.machine(0).broadcast_time = Duration::from_secs(600);
    world.set_fees(50, 1);
    world.close(&ids, 1);
    world.wait(20_000);
    world.chain.mine();
    assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 30);
}
