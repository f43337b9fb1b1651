//! Claims that have to go out again, because miners or our own nodes have lost them.

mod narrow_spots;

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use channel::Direction::{Offered, Received};
use quorum::{Fact, replicas};
use quorumwatch_claims::Reserve;
use simchain::{Chain, NodeSettings, Place};

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::in_turn;
use crate::mempool::{Close, closed, is_taken};
use crate::rival::{self, Target};
use crate::world::World;

const OWN_NODE: NodeSettings = NodeSettings {
    relay_per_s: None,
    relay_ms: 100,
    estimate_lag: 0,
    estimate_percent: 100,
    block_stats: true,
    mempool_vb: None,
    expiry: 2016,
};

fn world_of(nodes: NodeSettings, coins: &[u64]) -> World {
    let mut world = World::on(Chain::without_script_checks(), coins);
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world
}

fn with_coins(nodes: NodeSettings) -> World {
    world_of(nodes, &[Reserve::COIN_SAT; 60])
}

/// A rival replaces whatever spends the target in these mempools, and is withdrawn.
fn knock_out(world: &mut World, target: Target, fee_sat: u64, places: &[Place]) {
    let rival = rival::claim(world, &[target], fee_sat, 1);
    for sent in [rival.clone(), rival::withdrawal(&rival, fee_sat + 1_000)] {
        places.iter().for_each(|place| world.chain.plant(*place, std::slice::from_ref(&sent)).unwrap());
    }
}

fn our_nodes() -> Vec<Place> {
    replicas().map(Place::from).collect()
}

/// A block that takes nothing from the mempool.
pub fn ignore_us(world: &mut World) {
    world.chain.reorg(0).unwrap();
    world.wait(1500);
}

fn waiting(world: &World, outpoint: OutPoint) -> Option<Txid> {
    world.chain.node(0).mempool_spender(outpoint)
}

#[test]
fn a_claim_that_expires_from_the_mempool_never_returns_as_an_earlier_transaction() {
    let mut world = with_coins(NodeSettings { expiry: 2, ..OWN_NODE });
    let target = closed(&mut world, Close::Revoked, Offered, &[300_000]).targets[0];
    world.wait(1000);
    let mut txids = BTreeSet::new();
    for block in 0..12 {
        assert!(
            txids.insert(waiting(&world, target.outpoint).unwrap()),
            "no peer is told after {block} blocks"
        );
        ignore_us(&mut world);
        if block % 3 == 2 {
            knock_out(&mut world, target, 50_000, &our_nodes());
            world.wait(1000);
        }
    }
}

/// Only announcements between blocks have raised its fee, so its bid is one that it has already paid.
#[test]
fn a_claim_that_is_evicted_after_an_announcement_does_not_return_as_an_earlier_transaction() {
    for blocks in 1..8 {
        let mut world = with_coins(OWN_NODE);
        let target = closed(&mut world, Close::Revoked, Offered, &[5_000_000]).targets[0];
        world.wait(1000);
        (0..blocks).for_each(|_| ignore_us(&mut world));
        let bid = waiting(&world, target.outpoint).unwrap();
        world.wait(9000);
        assert_ne!(waiting(&world, target.outpoint).unwrap(), bid);
        let told = BTreeSet::from_iter(world.sent.iter().map(|sent| sent.package[0].compute_txid()));
        knock_out(&mut world, target, 50_000, &our_nodes());
        world.wait(1000);
        assert!(!told.contains(&waiting(&world, target.outpoint).unwrap()), "after {blocks} blocks");
    }
}

#[test]
fn a_late_penalty_that_the_cheater_evicts_at_the_miner_is_announced_again_where_nodes_know_no_rate() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    let target = closed(&mut world, Close::Revoked, Offered, &[300_000]).targets[0];
    world.wait(1000);
    (0..8).for_each(|_| ignore_us(&mut world));
    knock_out(&mut world, target, 250_000, &[Place::Miner]);
    world.mine(3);
    assert!(is_taken(&world, target.outpoint));
}

#[test]
fn a_batch_that_a_block_passed_over_is_divided_though_our_nodes_have_just_lost_it() {
    let mut world = with_coins(OWN_NODE);
    let targets = closed(&mut world, Close::Revoked, Offered, &[100_000, 100_001, 100_002]).targets;
    world.set_fees(20, 1);
    let pin = rival::claim(&mut world, &targets[1..2], 1_500_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.chain.mine();
    knock_out(&mut world, targets[0], 50_000, &our_nodes());
    world.wait(1000);
    world.mine(1);
    assert!(is_taken(&world, targets[0].outpoint) && is_taken(&world, targets[2].outpoint));
}

#[test]
fn an_htlc_does_not_wait_for_an_estimate_that_lags_three_blocks() {
    let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Received, &[30_000]);
    world.set_fees(20, 1);
    world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
    world.wait(1000);
    world.mine(4);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

#[test]
fn a_dear_block_sets_no_fee_once_a_replica_has_read_the_next() {
    let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Offered, &[3_000_000]);
    world.leap(closed.expiry - world.height());
    (0..3).for_each(|_| ignore_us(&mut world));
    world.set_fees(1_000, 1);
    world.mine(1);
    // The sender is the first to see that the dear block was a fluke, and now has no block to spare.
    let sender = in_turn(closed.id)[0];
    replicas().filter(|other| *other != sender).for_each(|other| {
        world.machine(other).node.delay = std::time::Duration::from_millis(300);
    });
    world.set_fees(2, 1);
    ignore_us(&mut world);
    world.mine(2);
    assert!(is_taken(&world, closed.targets[0].outpoint) && world.fees_and_anchors().0 < 20_000);
}

/// At some of these rates the fee comes to nearly all that its coins hold, and one more coin would pass the budget.
#[test]
fn a_claim_that_nearly_uses_up_its_coins_can_still_be_announced_again() {
    for sat_vb in (810..900).step_by(15) {
        let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
        let closed = closed(&mut world, Close::Ours, Offered, &[900_000]);
        let target = closed.targets[0];
        world.leap(closed.expiry - world.height());
        (0..5).for_each(|_| ignore_us(&mut world));
        world.set_fees(sat_vb, 1);
        world.mine(1);
        world.set_fees(2, 1);
        knock_out(&mut world, target, 2_000_000, &[Place::Miner]);
        world.mine(3);
        assert!(is_taken(&world, target.outpoint), "{sat_vb}");
    }
}

/// The peer may evict it at the miners for as long as it likes, and stop once we can no longer replace it.
#[test]
fn a_commitment_at_its_limit_is_announced_again_until_its_forward_is_lost() {
    let mut world = with_coins(OWN_NODE);
    let (id, expiry) = (world.open(), world.height() + 5);
    world.update_with(id, 0, 0, holding(1_000_000, &[htlc(Offered, 0, 5_000_000, expiry)]));
    world.mine(7);
    let mut children = BTreeSet::new();
    // BOLT 2 asks for this many blocks between a forward's two expiries.
    while world.height() < expiry + 34 {
        let child = world.sent.iter().rfind(|sent| sent.outcome.is_ok()).unwrap().package.last().unwrap();
        assert!(children.insert(child.compute_txid()), "{} blocks after its expiry", world.height() - expiry);
        ignore_us(&mut world);
    }
}

/// As while the address is being changed, if a link fails.
#[test]
fn replicas_that_differ_on_the_sweep_address_do_not_outbid_each_other() {
    for close in [Close::Theirs, Close::Revoked] {
        let mut world = World::new();
        let other = bitcoin::ScriptBuf::new().to_p2wsh();
        world.machine(4).signer = std::sync::Arc::new(signer::Signer::new(&signer::Seed([7; 32]), 4, other));
        world.start(4, quorum::Condition::Witnessed);
        let closed = closed(&mut world, close, Received, &[200_000]);
        world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
        world.wait(20_000);
        world.mine(1);
        assert!(is_taken(&world, closed.targets[0].outpoint), "{close:?}");
        let accepted = world.sent.iter().filter(|sent| sent.outcome.is_ok()).count();
        assert!(accepted < 10 && world.fees_and_anchors().0 < 3_000, "{close:?}: {accepted}");
    }
}

/// The peer evicts the claim once in every block, after the announcement that follows the block before.
#[test]
fn a_claim_that_is_evicted_at_the_miner_before_every_block_is_announced_between_blocks() {
    for (close, direction) in [(Close::Revoked, Offered), (Close::Theirs, Received), (Close::Ours, Received)]
    {
        let mut world = with_coins(OWN_NODE);
        let closed = closed(&mut world, close, direction, &[5_000_000]);
        if direction == Received {
            world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
        }
        for _ in 0..2 {
            world.wait(3_000);
            knock_out(&mut world, closed.targets[0], 100_000, &[Place::Miner]);
            world.wait(7_000);
            world.chain.mine();
        }
        assert!(is_taken(&world, closed.targets[0].outpoint), "{close:?}");
    }
}

/// The estimate trails each rise by three blocks.
#[test]
fn an_htlc_waits_less_for_a_second_rise_where_no_node_has_an_estimate() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, ..OWN_NODE });
    world.mine(3);
    let closed = closed(&mut world, Close::Theirs, Received, &[30_000]);
    world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
    world.wait(1000);
    for sat_vb in [6, 6, 6, 13, 13, 13] {
        world.set_fees(sat_vb, 1);
        world.mine(1);
    }
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

/// Our nodes drop the first claim after two blocks, and the miner keeps it.
#[test]
fn a_claim_does_not_take_a_coin_that_miners_may_see_spent() {
    let mut world = world_of(NodeSettings { expiry: 2, ..OWN_NODE }, &[Reserve::COIN_SAT; 60]);
    let first = closed(&mut world, Close::Ours, Received, &Vec::from_iter(5_000..5_020));
    let id = (0..).map(|_| world.open()).find(|id| in_turn(*id)[0] == in_turn(first.id)[0]).unwrap();
    world.set_fees(20, 1);
    world.save_facts(first.id, (0..20).map(|n| Fact::Preimage(preimage(n))).collect());
    world.wait(1000);
    world.set_fees(40, 30);
    world.chain.plant(Place::Miner, &world.sent.last().unwrap().package.clone()).ok();
    world.mine(3);
    world.close(&[id], 1);
    world.wait(1000);
    let coins =
        |sent: &crate::world::Sent| sent.package.last().unwrap().input.last().unwrap().previous_output;
    let spends_htlc = |sent: &&crate::world::Sent| sent.package[0].input.len() > 20;
    let offered = BTreeSet::from_iter(world.sent.iter().filter(spends_htlc).map(coins));
    assert!(!offered.is_empty() && !offered.contains(&coins(world.sent.last().unwrap())));
}

#[test]
fn an_htlc_that_the_cheater_cannot_spend_is_not_held_up_by_one_that_it_can() {
    let mut world = with_coins(OWN_NODE);
    let (id, expiry) = (world.open(), world.height() + 500);
    let htlcs =
        (0..64).map(|n| htlc(if n % 2 == 0 { Offered } else { Received }, n, 100_000 + n as u64, expiry));
    let commitment = world.update_with(id, 0, 0, holding(1_000_000, &Vec::from_iter(htlcs)));
    world.update(id, 0, 0);
    let cheat = world.publish_edited(id, &commitment);
    world.chain.mine();
    let target = |n: usize| {
        let sat = 100_000 + n as u64;
        let vout = cheat.output.iter().position(|output| output.value.to_sat() == sat).unwrap() as u32;
        Target { outpoint: OutPoint::new(cheat.compute_txid(), vout), sat, preimage: Some(preimage(n)) }
    };
    let pin = rival::claim(&mut world, &Vec::from_iter((0..64).step_by(2).map(target)), 150_000, 2_100);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.mine(2);
    assert!((1..64).step_by(2).all(|n| is_taken(&world, target(n).outpoint)));
}

/// One replica's node shows a bluff on one HTLC, and the others' a bluff on all of them.
#[test]
fn our_answer_to_a_rival_on_one_output_does_not_set_the_rate_for_its_batch() {
    let mut world = with_coins(NodeSettings { relay_ms: 10_000, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Received, &Vec::from_iter(3_000_000..3_000_006));
    let [sender, other] = in_turn(closed.id)[..2].try_into().unwrap();
    let on_one = rival::claim(&mut world, &closed.targets[5..], 800_000, 1);
    let on_all = rival::claim(&mut world, &closed.targets, 800_000, 10);
    world.chain.plant(other, &[on_one]).unwrap();
    world.machine(sender).is_paused = true;
    world.save_facts(closed.id, (0..6).map(|n| Fact::Preimage(preimage(n))).collect());
    world.wait(2000);
    world.chain.plant(sender, &[on_all]).unwrap();
    world.machine(sender).is_paused = false;
    while !world.sent.iter().any(|sent| sent.package[0].input.len() == 6) {
        world.step();
    }
    knock_out(&mut world, closed.targets[0], 50_000, &[other.into()]);
    world.wait(25_000);
    world.mine(2);
    assert!(closed.targets.iter().all(|target| is_taken(&world, target.outpoint)));
    assert!(world.fees_and_anchors().0 < 1_000_000, "{:?}", world.fees_and_anchors());
}

/// The others leave a penalty to its sender at first, and so have not looked at it when the block comes.
#[test]
fn a_penalty_goes_on_climbing_after_its_sender_dies() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    world.set_fees(150, 1);
    let closed = closed(&mut world, Close::Revoked, Offered, &[3_000_000]);
    while world.sent.is_empty() {
        world.step();
    }
    world.wait(20);
    world.mine(1);
    world.kill(in_turn(closed.id)[0]);
    world.mine(1);
    world.wait(1000);
    world.chain.mine();
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

/// It pays nearly all of its budget, so it has only what it held back.
#[test]
fn a_small_htlc_at_its_limit_is_announced_for_as_long_as_its_forward_can_be_saved() {
    let mut world = with_coins(OWN_NODE);
    let closed = closed(&mut world, Close::Theirs, Offered, &[60_000]);
    world.leap(closed.expiry - world.height());
    let mut txids = BTreeSet::new();
    while world.height() < closed.expiry + 28 {
        let txid = waiting(&world, closed.targets[0].outpoint).unwrap();
        assert!(txids.insert(txid), "{} blocks after its expiry", world.height() - closed.expiry);
        ignore_us(&mut world);
    }
}

#[test]
fn a_claim_with_no_budget_left_for_a_replacement_is_sent_again_as_it_is() {
    let mut world = with_coins(OWN_NODE);
    let closed = closed(&mut world, Close::Theirs, Offered, &[20_000]);
    world.set_fees(2, 1);
    world.leap(closed.expiry - world.height());
    (0..45).for_each(|_| ignore_us(&mut world));
    let last = waiting(&world, closed.targets[0].outpoint).unwrap();
    for _ in 0..5 {
        let before = world.sent.len();
        ignore_us(&mut world);
        let mut sent = world.sent[before..].iter().flat_map(|sent| &sent.package);
        assert!(sent.any(|one| one.compute_txid() == last));
    }
}

/// A revoked HTLC that its cheater has pinned at the miner alone.
fn under_a_hidden_pin(fee_sat: u64) -> (World, OutPoint, u64) {
    let mut world = with_coins(OWN_NODE);
    let target = closed(&mut world, Close::Revoked, Offered, &[5_000_000]).targets[0];
    let pin = rival::claim(&mut world, &[target], fee_sat, fee_sat * 2_200 / 150_000);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    (world, target.outpoint, target.sat)
}

#[test]
fn a_hidden_pin_runs_a_penalty_up_to_under_a_hundredth_of_what_it_takes() {
    let (mut world, outpoint, sat) = under_a_hidden_pin(150_000);
    for block in 1..=36 {
        world.wait(33_000);
        let entry = world.chain.node(0).mempool_entry(waiting(&world, outpoint).unwrap()).unwrap();
        // Until its third block is insured, only announcements raise it. It may share a transaction with our balance.
        let most = if block < 3 { entry.weight / 4 * 28 } else { sat / 100 };
        assert!(entry.fees.base.to_sat() < most, "{entry:?} for block {block}");
        world.chain.mine();
    }
}

/// Its third block is insured with two thirds of 0.8% of what it takes.
#[test]
fn a_penalty_passes_a_hidden_pin_of_half_a_percent_within_three_blocks() {
    let (mut world, outpoint, _) = under_a_hidden_pin(25_000);
    for _ in 0..3 {
        world.wait(33_000);
        world.chain.mine();
    }
    assert!(is_taken(&world, outpoint));
}
