//! Fee coins and bids.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::Direction::Received;
use quorumwatch_claims::{Reserve, close_cost, closes_payable};

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::{in_turn, revoked};
use crate::world::{World, without_anchors};

fn closed(world: &World, ids: &[channel::ChannelName]) -> usize {
    ids.iter().filter(|id| world.is_closed(**id)).count()
}

/// lnd 9191.
#[test]
fn a_commitment_that_pays_enough_gets_no_child() {
    let mut world = World::new();
    let ids = world.open_many(10);
    world.close(&ids, 2);
    world.wait(10_000);
    assert_eq!(world.sent.iter().map(|sent| sent.package.len()).collect::<Vec<_>>(), [1; 10]);
    world.mine(1);
    assert_eq!(closed(&world, &ids), 10);
    world.assert_coins_add_up(world.balances(&ids));
}

/// lnd 9191.
#[test]
fn replicas_never_outbid_each_other() {
    let mut world = World::new();
    let ids = world.open_many(30);
    world.set_fees(50, 10);
    world.close(&ids, 6);
    world.wait(10_000);
    assert_eq!(world.sent.len(), 30);
    assert_eq!(world.sent.iter().map(|sent| sent.by).collect::<BTreeSet<_>>().len(), 5);
    // Not when they take over from each other, and not when they forget what they sent.
    [0, 1].into_iter().for_each(|replica| world.kill(replica));
    world.wait(10_000);
    world.restart_all();
    world.wait(10_000);
    assert_eq!(world.sent.len(), 30);

    world.mine(1);
    let least = close_cost(FeeRate::from_sat_per_vb_u32(50)).to_sat() * 30;
    assert!(world.fees_and_anchors().0 < least * 112 / 100);
    world.assert_coins_add_up(world.balances(&ids));
}

/// lnd 7683.
#[test]
fn with_a_high_floor_and_too_few_coins_the_most_urgent_go_first() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 3]);
    let ids = world.open_many(9);
    world.set_fees(50, 20);
    // The least urgent come first, and take every coin.
    for (group, within) in ids.chunks(3).zip([30, 20, 10]) {
        world.close(group, within);
        world.wait(8_000);
    }
    assert!(!world.has_alarm("waiting for fee coins"), "their change serves all in time");
    for (blocks, group) in (1..).zip(ids.chunks(3).rev()) {
        world.mine(1);
        assert_eq!((closed(&world, group), closed(&world, &ids)), (3, 3 * blocks));
    }
    assert!(world.status(0).alarms.is_empty());
    world.assert_coins_add_up(world.balances(&ids));
}

#[test]
fn with_no_coins_a_commitment_goes_alone_and_a_penalty_pays_for_itself() {
    let mut world = World::with_wallet(&[]);
    let (closing, cheated) = (world.open(), revoked(&mut world, 2));
    world.set_fees(50, 1);
    world.close(&[closing], 6);
    let cheat = world.publish(cheated, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat) && world.has_alarm("waiting for fee coins"));
    assert!(!world.is_closed(closing) && world.chain.mempool_spender(world.funding(closing)).is_some());
    world.assert_coins_add_up(without_anchors(&cheat) + world.ours(closing, &[]));
}

#[test]
fn losing_a_zone_strands_no_coin() {
    for in_flight in [0, 20] {
        let mut world = World::with_wallet(&[Reserve::COIN_SAT; 40]);
        let ids = world.open_many(40);
        world.set_fees(50, 10);
        world.close(&ids[..in_flight], 6);
        world.wait(500);
        [0, 1].into_iter().for_each(|replica| world.kill(replica));
        world.close(&ids[in_flight..], 6);
        world.set_fees(80, 10);
        world.wait(5_000);
        world.mine(1);
        assert_eq!(closed(&world, &ids), 40, "with {in_flight} in flight");
        world.assert_coins_add_up(world.balances(&ids));
    }
}

#[test]
fn a_lump_sum_is_split_ahead_of_need() {
    let mut world = World::with_wallet(&[100_000_000]);
    let ids = world.open_many(50);
    world.mine(2);
    let status = world.status(0);
    let rate = FeeRate::from_sat_per_vb_u32(500);
    assert!(closes_payable(status.fee_coins, status.fee_reserve_sat, rate) >= 100, "{status:?}");
    world.set_fees(50, 10);
    world.close(&ids, 6);
    world.mine(2);
    assert_eq!(closed(&world, &ids), 50);
    world.assert_coins_add_up(world.balances(&ids));
}

#[test]
fn splitting_an_old_coin_is_no_emergency() {
    const LUMP: Amount = Amount::from_sat(100_000_000);
    let mut world = World::with_wallet(&[LUMP.to_sat()]);
    world.wait(500);
    let split = &world.sent[0].package[0];
    let fee = LUMP - split.output.iter().map(|output| output.value).sum();
    let going = world.chain.estimate_fee() * split.weight();
    assert!(fee < going * 4 / 3, "{fee} where the going rate asks {going}");

    // Past any rate that it believes, so that it stays in the mempool.
    world.set_fees(5_000, 1);
    for _ in 0..8 {
        world.mine(1);
        assert_eq!((world.status(0).claims_pending, world.status(0).claims_near_deadline), (1, 0));
    }
    assert!(!world.has_alarm("missed their deadline"));
}

/// The block takes the commitment, which pays 2.5 sat/vB, and leaves its child.
#[test]
fn a_coin_that_only_a_leftover_child_spends_pays_for_the_htlc() {
    for restarts in [false, true] {
        let mut world = World::with_wallet(&[500_000]);
        let (id, expiry) = (world.open(), world.height() + 19);
        world.set_fees(1, 1);
        world.update_with(id, 0, 0, holding(4_000_000, &[htlc(Received, 0, 1_000_000, expiry)]));
        world.save_facts(id, vec![quorum::Fact::Preimage(preimage(0))]);
        world.mine(1);
        world.wait(11_000);
        let [commitment, child] = &world.sent[0].package.clone()[..] else { panic!("it has a child") };
        world.set_fees(2, 1);
        world.chain.mine();
        assert!(world.is_closed(id) && world.chain.mempool_entry(child.compute_txid()).is_some());
        if restarts {
            world.restart_all();
        }
        world.mine(3);
        let vout = commitment.output.iter().position(|output| output.value.to_sat() == 1_000_000).unwrap();
        assert!(
            world.chain.confirmed_spender(OutPoint::new(commitment.compute_txid(), vout as u32)).is_some()
        );
    }
}

/// The split never gets into the mempool, since it does not outbid whatever spends its coin.
#[test]
fn a_lone_coin_that_a_leftover_child_keeps_from_being_split_pays_for_the_htlc() {
    let mut world = World::with_wallet(&[1_000_000]);
    let (id, expiry) = (world.open(), world.height() + 19);
    world.set_fees(900, 1);
    world.update_with(id, 0, 0, holding(4_000_000, &[htlc(Received, 0, 3_000_000, expiry)]));
    world.save_facts(id, vec![quorum::Fact::Preimage(preimage(0))]);
    world.wait(8_000);
    world.mine(1);
    world.close(&[id], 4);
    world.wait(8_000);
    let package =
        world.sent.iter().rev().map(|sent| sent.package.clone()).find(|sent| sent.len() == 2).unwrap();
    quorum::replicas().for_each(|replica| world.kill(replica));
    world.set_fees(5_000, 1);
    world.give_to_miner([package[0].clone()]);
    world.chain.mine();
    assert!(world.is_closed(id) && world.chain.mempool_entry(package[1].compute_txid()).is_some());
    world.set_fees(900, 1);
    world.restart_all();
    world.wait(10_000);
    let vout = package[0].output.iter().position(|output| output.value.to_sat() == 3_000_000).unwrap();
    assert!(world.chain.mempool_spender(OutPoint::new(package[0].compute_txid(), vout as u32)).is_some());
}

#[test]
fn a_coin_that_is_stuck_in_its_split_pays_for_a_close() {
    let mut world = World::with_wallet(&[1_000_000]);
    let id = world.open();
    world.set_fees(900, 1);
    world.mine(1);
    world.close(&[id], 4);
    world.mine(4);
    assert!(world.is_closed(id));
}

#[test]
fn a_large_commitment_draws_on_many_coins() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 110]);
    let id = world.open();
    world.update(id, 966, 40);
    world.fulfil(id);
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    assert!(world.sent[0].package[1].input.len() > 9);
    world.mine(1);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.ours(id, &[channel::Direction::Offered, channel::Direction::Received]));
}

#[test]
fn a_bid_rises_with_each_block_and_stops_at_its_share_of_the_stake() {
    // A twentieth is held back, to announce it again.
    bid_rises_and_stops_at(300, |ours| ours / 100 * 19 / 20);
}

#[test]
fn with_nothing_at_risk_a_bid_stops_at_four_times_the_going_rate() {
    // 531 vB with two coins at 800.4 sat/vB, less the commitment's own fee.
    bid_rises_and_stops_at(200, |_| 424_311);
}

fn bid_rises_and_stops_at(sat_vb: u32, cap_for_balance: fn(u64) -> u64) {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(sat_vb, 10);
    world.close(&[id], 4);
    let mut fees = Vec::new();
    for _ in 0..14 {
        world.wait(500);
        let child = world.sent.last().unwrap().package[1].compute_txid();
        fees.push(world.chain.mempool_entry(child).unwrap().fees.base);
        // Each block is dearer than any estimate let on.
        world.set_fees(5_000, 10);
        world.chain.mine();
        world.set_fees(sat_vb, 10);
    }
    let cap = Amount::from_sat(cap_for_balance(world.ours(id, &[])));
    assert!(fees.windows(2).all(|pair| pair[0] < pair[1] || pair == [cap, cap]), "{fees:?}");
    assert_eq!(fees.last(), Some(&cap));
    assert!(world.has_alarm("missed their deadline"));
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn penalties_outbid_closes_and_closes_go_by_deadline() {
    let mut world = World::new();
    let cheated = revoked(&mut world, 2);
    let ids = world.open_many(4);
    world.set_fees(50, 10);
    let cheat = world.publish(cheated, 1).tx;
    world.mine(1);
    ids.iter().zip([0, 2, 6, 40]).for_each(|(id, within)| world.close(&[*id], within));
    world.wait(500);
    let rate = |sent: &crate::world::Sent| {
        let entry = world.chain.mempool_entry(sent.package.last().unwrap().compute_txid()).unwrap();
        entry.fees.ancestor.to_sat() * 1000 / entry.ancestor_vsize
    };
    let rate_of = |id| {
        rate(
            world
                .sent
                .iter()
                .rfind(|sent| sent.package[0].input[0].previous_output == world.funding(id))
                .unwrap(),
        )
    };
    let rates: Vec<_> = [rate(&world.sent[0]).min(rate(&world.sent[1]))]
        .into_iter()
        .chain(ids.iter().copied().map(rate_of))
        .collect();
    assert!(rates.is_sorted_by(|a, b| a > b), "{rates:?}");
    world.assert_coins_add_up(without_anchors(&cheat) + world.balances(&ids));
}

/// For when a blackout has let more cheats confirm than three blocks can punish.
#[test]
fn the_oldest_of_the_late_penalties_bids_most() {
    let mut world = World::new();
    let ids = [(); 2].map(|()| revoked(&mut world, 0));
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    let cheats = ids.map(|id| {
        let cheat = world.publish(id, 1).tx.compute_txid();
        world.leap(10);
        cheat
    });
    world.set_fees(50, 1);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.wait(2000);
    let [older, newer] = cheats.map(|cheat| {
        let penalties = world.sent.iter().map(|sent| &sent.package[0]);
        let penalties = penalties.filter(|penalty| penalty.input[0].previous_output.txid == cheat);
        penalties
            .map(|penalty| world.chain.mempool_entry(penalty.compute_txid()).unwrap().fees.base)
            .sum::<Amount>()
    });
    assert!(older > newer * 103 / 100 && newer > Amount::ZERO, "{older} and {newer}");
}

#[test]
fn a_sender_that_lost_the_chain_is_replaced_within_a_block() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 10);
    in_turn(id)[..4].iter().for_each(|replica| world.machine(*replica).reaches_chain = false);
    world.close(&[id], 6);
    world.wait(1000);
    world.mine(1);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.ours(id, &[]));
    assert!(world.has_alarm("not watching the chain"));
}

/// Were the first close to take the coin from each split, they would close one at a time.
#[test]
fn the_only_coin_is_split_for_many_closes_although_a_block_passed_the_split_over() {
    let mut world = World::with_wallet(&[25_000_000]);
    let node = simchain::NodeSettings { estimate_lag: 144, ..Default::default() };
    quorum::replicas().for_each(|replica| world.chain.set_node(replica, node));
    let ids = world.open_many(8);
    world.set_fees(9, 1);
    world.close(&ids, 1);
    world.wait(8000);
    for _ in 0..3 {
        world.mine(1);
        world.wait(8000);
    }
    assert_eq!(closed(&world, &ids), 8);
    let lump = world.sent[0].package[0].input[0].previous_output;
    let mut children = world.sent.iter().filter_map(|sent| sent.package.get(1));
    assert!(children.all(|child| child.input.iter().all(|input| input.previous_output != lump)));
}

/// The block after the HTLC calls for a close, at a rate at which a coin's own input takes half of it.
fn closing_at_1_700_sat_vb(htlc_sat: u64) -> (World, channel::ChannelName) {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 200]);
    let (id, expiry) = (world.open(), world.height() + 19);
    world.update_with(id, 0, 0, holding(40_000_000, &[htlc(Received, 0, htlc_sat, expiry)]));
    world.save_facts(id, vec![quorum::Fact::Preimage(preimage(0))]);
    world.set_fees(1_700, 1_700);
    world.mine(1);
    world.wait(11_000);
    world.mine(1);
    (world, id)
}

#[test]
fn a_commitment_with_an_htlc_pays_the_going_rate_however_many_coins_that_takes() {
    let (world, id) = closing_at_1_700_sat_vb(5_000_000);
    assert!(world.is_closed(id));
}

#[test]
fn further_coins_take_no_more_than_the_htlcs_are_worth() {
    let (world, _) = closing_at_1_700_sat_vb(1_500_000);
    assert!(world.fees_and_anchors().0 < 1_500_000, "{:?}", world.fees_and_anchors());
}
