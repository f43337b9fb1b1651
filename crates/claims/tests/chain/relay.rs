//! Each replica has a Bitcoin node of its own, and transactions take seconds to pass between them.

use std::collections::BTreeSet;

use bitcoin::FeeRate;
use channel::Direction::Offered;
use quorum::replicas;
use quorumwatch_claims::{Reserve, close_cost};
use simchain::{Chain, NodeSettings, Place};

use crate::budgets::{holding, htlc};
use crate::cheats::{in_turn, revoked};
use crate::mempool::{Close, closed, is_saved_everywhere, is_taken, upstream};
use crate::rival;
use crate::world::{Sent, World};

const RELAY_MS: u32 = 10_000;

fn delay_relay(world: &mut World, replica: u8, relay_ms: u32) {
    world.chain.set_node(replica, NodeSettings { relay_ms, ..NodeSettings::default() });
}

fn world_with(coins: usize) -> World {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    replicas().for_each(|replica| delay_relay(&mut world, replica, RELAY_MS));
    world
}

fn distinct_transactions(world: &World) -> usize {
    BTreeSet::from_iter(world.sent.iter().map(|sent| sent.package.last().unwrap().compute_wtxid())).len()
}

#[test]
fn stand_ins_send_the_senders_own_transaction_and_take_no_coin() {
    for dead in [0, 2] {
        let mut world = world_with(300);
        let ids = world.open_many(200);
        world.set_fees(50, 10);
        world.close(&ids[..100], 6);
        world.wait(500);
        (0..dead).for_each(|replica| world.kill(replica));
        world.close(&ids[100..], 6);
        world.wait(25_000);
        world.chain.mine();
        assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 200);
        assert_eq!(distinct_transactions(&world), 200, "with {dead} dead");
        assert!(world.sent.iter().all(|sent| sent.outcome.is_ok()) && !world.has_alarm("fee coins"));
    }
}

#[test]
fn a_rise_in_fees_during_the_delay_is_met_from_the_same_coins() {
    let mut world = world_with(300);
    let ids = world.open_many(200);
    world.set_fees(50, 10);
    world.close(&ids, 6);
    world.wait(3_000);
    world.set_fees(80, 10);
    world.wait(25_000);
    world.chain.mine();
    assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 200);
    let coins = world.sent.iter().map(|sent| sent.package[1].input[1].previous_output);
    assert_eq!((distinct_transactions(&world), BTreeSet::from_iter(coins).len()), (400, 200));
}

#[test]
fn a_sender_whose_node_relays_nothing_is_covered_by_the_others() {
    let mut world = world_with(60);
    let id = world.open();
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    delay_relay(&mut world, in_turn(id)[0], u32::MAX);
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(3_000);
    world.chain.mine();
    assert!(world.is_closed(id) && distinct_transactions(&world) == 1);
}

#[test]
fn a_replica_that_was_told_of_a_transaction_sends_it_only_with_a_majority() {
    let mut world = world_with(60);
    let id = world.open();
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    assert_eq!(world.sent.len(), 1);
    world.connected.clear();
    world.wait(8_000);
    assert_eq!(world.sent.len(), 1);
}

#[test]
fn a_preimage_that_reaches_one_node_is_saved_though_its_replica_then_dies() {
    for seer in replicas() {
        let mut world = world_with(60);
        let incoming = upstream(&mut world, &[3_000_000], 500);
        let targets = closed(&mut world, Close::Theirs, Offered, &[3_000_000]).targets;
        world.mine(1);
        let rival = rival::claim(&mut world, &targets, 1_000, 1);
        world.chain.plant(seer, &[rival]).unwrap();
        let knows = |world: &World| {
            world.machines[usize::from(seer)].disk.image.channels[&incoming].preimages().count() == 1
        };
        assert!((0..100).any(|_| (world.step(), knows(&world)).1));
        world.kill(seer);
        world.wait(100);
        assert!(is_saved_everywhere(&world, incoming, 1), "seen by {seer}");
    }
}

/// Our nodes hold our claim, and never hear of the rival that keeps it from the miner.
#[test]
fn a_pin_that_only_the_miner_has_is_outbid_before_the_refund() {
    let mut world = world_with(60);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    let closed = closed(&mut world, Close::Theirs, Offered, &[3_000_000]);
    world.set_fees(10, 1);
    let pin = rival::claim(&mut world, &closed.targets, 200_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.leap(closed.expiry - world.height());
    world.mine(34);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

/// The pin shows the preimage, and is mined only once our payer may have taken its refund.
fn is_safe_from_a_hidden_pin(fee_sat: u64) -> bool {
    let mut world = world_with(60);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    let closed = closed(&mut world, Close::Theirs, Offered, &[300_000]);
    let (target, refund_at) = (closed.targets[0], closed.expiry + 40);
    let payer = crate::mempool::upstream(&mut world, &[300_000], refund_at);
    world.set_fees(10, 1);
    let pin = rival::claim(&mut world, &[target], fee_sat, 2_200);
    world.chain.plant(Place::Miner, std::slice::from_ref(&pin)).unwrap();
    world.leap(closed.expiry - world.height());
    world.mine(refund_at - world.height());
    let is_safe = is_taken(&world, target.outpoint) || crate::mempool::is_saved_everywhere(&world, payer, 1);
    let mut sent = world.sent.iter().flat_map(|sent| &sent.package).flat_map(|sent| &sent.input);
    assert!(sent.any(|input| input.previous_output == target.outpoint));
    world.set_fees(1, 1);
    world.mine(2);
    assert!(is_safe || world.chain.confirmed_spender(target.outpoint) == Some(pin.compute_txid()));
    is_safe
}

#[test]
fn a_pin_that_only_the_miner_has_wins_an_htlc_only_by_offering_over_85_percent_of_it() {
    assert!(matches!([255_000, 290_000].map(is_safe_from_a_hidden_pin), [true, _]));
}

#[test]
fn a_pin_that_only_the_miner_has_holds_up_no_other_output_past_the_third_block() {
    for (close, count) in [(Close::Revoked, 3), (Close::Revoked, 40), (Close::Theirs, 40), (Close::Ours, 40)]
    {
        let mut world = world_with(100);
        replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
        let sats = Vec::from_iter((0..count).map(|n| 100_000 + n));
        let closed = closed(&mut world, close, Offered, &sats);
        world.set_fees(20, 1);
        let pin = rival::claim(&mut world, &closed.targets[1..2], 1_500_000, 2_200);
        world.chain.plant(Place::Miner, &[pin]).unwrap();
        world.wait(1000);
        if close != Close::Revoked {
            world.leap(closed.expiry - world.height());
        }
        world.mine(3);
        let left = closed.targets.iter().filter(|target| !is_taken(&world, target.outpoint));
        assert_eq!(left.count(), 1, "{close:?}, {count}");
    }
}

/// The pin offers more than any one HTLC is worth, and a tenth of them all. Ours cannot merge if their expiries differ.
#[test]
fn one_late_claim_outbids_a_pin_that_only_the_miner_has_on_the_budget_of_all() {
    for (step, pin_sat) in [(0, 420_000), (1, 420_000), (0, 1_800_000), (1, 4_700_000)] {
        let mut world = world_with(100);
        replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
        let (id, first) = (world.open(), world.height() + 5);
        let htlcs = Vec::from_iter((0..16).map(|n| htlc(Offered, n, 300_000, first + step * n as u32)));
        world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
        world.close(&[id], 1);
        world.wait(1000);
        world.chain.mine();
        let close = world.chain.spender(world.funding(id)).unwrap().transaction;
        let outputs = (0..).zip(&close.output).filter(|(_, output)| output.value.to_sat() == 300_000);
        let outpoints = outputs.map(|(vout, _)| bitcoin::OutPoint::new(close.compute_txid(), vout));
        let targets = Vec::from_iter(outpoints.map(|outpoint| rival::Target {
            outpoint,
            sat: 300_000,
            preimage: None,
        }));
        world.set_fees(60, 1);
        let pin = rival::claim(&mut world, &targets, pin_sat, 2_000);
        world.chain.plant(Place::Miner, std::slice::from_ref(&pin)).unwrap();
        world.mine(first + 36 - world.height());
        if pin_sat > 4_000_000 {
            // It cannot be outbid. Once it has gone, every claim of ours confirms at its highest bid.
            world.chain.plant(Place::Miner, &[rival::withdrawal(&pin, pin_sat + 1_000)]).unwrap();
            world.mine(14);
        }
        assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)), "{step}, {pin_sat}");
        assert!(
            world.fees_and_anchors().0 <= 16 * 270_000,
            "{step}, {pin_sat}: {:?}",
            world.fees_and_anchors()
        );
    }
}

#[test]
fn such_a_pin_holds_up_no_penalty_where_nodes_know_no_rate() {
    let mut world = world_with(100);
    let blind = NodeSettings { estimate_percent: 0, block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, blind));
    world.set_fees(20, 1);
    let closed = closed(&mut world, Close::Revoked, Offered, &[100_000, 100_001, 100_002]);
    let pin = rival::claim(&mut world, &closed.targets[1..2], 1_500_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.mine(3);
    assert_eq!(closed.targets.iter().filter(|target| !is_taken(&world, target.outpoint)).count(), 1);
}

#[test]
fn a_claim_at_its_limit_that_only_the_miner_has_lost_is_announced_again() {
    let mut world = world_with(60);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    let closed = closed(&mut world, Close::Theirs, Offered, &[10_000]);
    world.set_fees(60, 1);
    world.leap(closed.expiry - world.height());
    let rival = rival::claim(&mut world, &closed.targets, 20_000, 1);
    let withdrawal = rival::withdrawal(&rival, 30_000);
    [rival, withdrawal].into_iter().for_each(|sent| world.chain.plant(Place::Miner, &[sent]).unwrap());
    world.set_fees(40, 1);
    world.mine(3);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

#[test]
fn a_penalty_that_the_miner_lacks_is_broken_up_though_that_takes_fee_coins_and_the_going_rate_does_not() {
    let mut world = world_with(100);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    world.set_fees(150, 1);
    let closed = closed(&mut world, Close::Revoked, Offered, &Vec::from_iter(20_000..20_016));
    world.wait(1000);
    let rival = rival::claim(&mut world, &closed.targets[1..2], 1_000_000, 1);
    let withdrawal = rival::withdrawal(&rival, 1_100_000);
    [rival, withdrawal].into_iter().for_each(|sent| world.chain.plant(Place::Miner, &[sent]).unwrap());
    world.set_fees(2, 1);
    world.mine(3);
    assert!(closed.targets.iter().all(|target| is_taken(&world, target.outpoint)));
}

#[test]
fn a_sweep_that_only_the_miner_has_lost_is_announced_again() {
    let mut world = world_with(60);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    world.set_fees(60, 1);
    let id = world.open();
    let (close, sat) = (world.publish(id, 0).tx, world.ours(id, &[]));
    world.mine(1);
    let vout = close.output.iter().position(|output| output.value.to_sat() == sat).unwrap() as u32;
    let outpoint = bitcoin::OutPoint::new(close.compute_txid(), vout);
    let rival = rival::claim(&mut world, &[rival::Target { outpoint, sat, preimage: None }], 50_000, 1);
    let withdrawal = rival::withdrawal(&rival, 60_000);
    [rival, withdrawal].into_iter().for_each(|sent| world.chain.plant(Place::Miner, &[sent]).unwrap());
    world.set_fees(2, 1);
    world.mine(8);
    assert!(is_taken(&world, outpoint));
}

/// `cargo test --release -p quorumwatch-claims --test chain relay::study -- --ignored --nocapture`
#[test]
#[ignore = "prints figures"]
fn study_of_a_mass_close() {
    const RATES: [u32; 6] = [50, 50, 65, 65, 80, 80];
    for (relay_ms, estimate_lag) in [(0, 0), (RELAY_MS, 0), (RELAY_MS, 2)] {
        let mut world = world_with(15_000);
        let settings = NodeSettings { relay_ms, estimate_lag, ..NodeSettings::default() };
        replicas().for_each(|replica| world.chain.set_node(replica, settings));
        let ids = world.open_many(10_000);
        world.set_fees(RATES[0], 10);
        world.wait(1000);
        world.close(&ids, 6);
        let (mut closed, mut least) = (vec![0], 0);
        for rate in RATES {
            world.set_fees(rate, 10);
            world.wait(25_000);
            world.chain.mine();
            let (before, now) =
                (closed[closed.len() - 1], ids.iter().filter(|id| world.is_closed(**id)).count());
            least += (now - before) as u64 * close_cost(FeeRate::from_sat_per_vb_u32(rate)).to_sat();
            closed.push(now);
        }
        let rejected = world.sent.iter().filter(|sent| sent.outcome.is_err()).count();
        println!(
            "relay {relay_ms} ms, lag {estimate_lag}: closed {closed:?}, fees {:.2} of the least, {} sent, {} distinct, {rejected} rejected",
            world.fees_and_anchors().0 as f64 / least as f64,
            world.sent.len(),
            distinct_transactions(&world),
        );
    }
}

#[test]
#[ignore = "prints figures"]
fn study_of_evictions_among_many_claims() {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; 60]);
    let ids = world.open_many(30_000);
    world.set_fees(1, 1);
    world.close(&ids, 100);
    let closed = closed(&mut world, Close::Revoked, Offered, &[3_000_000]);
    world.wait(30_000);
    let (target, mut waits) = (closed.targets[0], Vec::new());
    for round in 0..20 {
        world.wait(2_000 + 35 * round);
        rival::cycle(&mut world, target, 0);
        let evicted = world.now;
        while world.chain.mempool_spender(target.outpoint).is_none() {
            world.step();
        }
        waits.push(world.now - evicted);
    }
    waits.sort();
    let waiting = world.chain.mempool_info().transactions;
    println!("among {waiting} transactions: back in {:?} at the median, {:?} at most", waits[10], waits[19]);
}

#[test]
fn a_penalty_that_is_still_on_its_way_to_the_miner_is_not_taken_for_pinned() {
    let mut world = world_with(60);
    let id = revoked(&mut world, 12);
    let cheat = world.publish(id, 1).tx;
    // The replicas may send only so late that the next block comes while the penalties are being relayed.
    world.connected.clear();
    world.mine(1);
    world.wait(30_000);
    world.heal();
    world.wait(3_000);
    let batches = |world: &World| {
        let inputs =
            |sent: &Sent| Vec::from_iter(sent.package[0].input.iter().map(|input| input.previous_output));
        BTreeSet::from_iter(world.sent.iter().map(inputs))
    };
    let first = batches(&world);
    assert!(first.iter().any(|batch| batch.len() > 1));
    world.mine(1);
    assert!(!world.is_punished(&cheat));
    world.wait(RELAY_MS.into());
    assert_eq!(batches(&world), first);
    world.mine(1);
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_part_that_was_echoed_just_before_a_block_is_divided_again() {
    let mut world = world_with(100);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    let closed = closed(&mut world, Close::Revoked, Offered, &Vec::from_iter(100_000..100_040));
    world.set_fees(20, 1);
    let pin = rival::claim(&mut world, &closed.targets[1..2], 1_500_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    // The first echo comes 2 s after a block. The sender then dies, so only what the others heard of it counts.
    world.chain.mine();
    world.wait(3_400);
    let sender = in_turn(*world.remotes.keys().next().unwrap())[0];
    world.kill(sender);
    world.chain.mine();
    world.wait(5_000);
    world.mine(1);
    assert_eq!(closed.targets.iter().filter(|target| !is_taken(&world, target.outpoint)).count(), 1);
}

/// They take 86 s to reach the miner, and blocks come 20 s apart.
#[test]
fn closes_that_are_queued_for_relay_have_not_been_passed_over() {
    let mut world = world_with(700);
    let node = NodeSettings { relay_per_s: 14.try_into().ok(), ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, node));
    let ids = world.open_many(600);
    world.set_fees(50, 1);
    world.mine(1);
    world.close(&ids, 2);
    for _ in 0..5 {
        world.wait(20_000);
        world.chain.mine();
    }
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    let least = 600 * quorumwatch_claims::close_cost(bitcoin::FeeRate::from_sat_per_vb_u32(50)).to_sat();
    assert!(world.fees_and_anchors().0 < least * 17 / 10, "{:?} of {least}", world.fees_and_anchors());
}
