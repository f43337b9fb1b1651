//! The counterparty publishes a commitment that it has revoked.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::opcodes::all::{OP_DROP, OP_PUSHNUM_1};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction};
use channel::Direction::Offered;
use channel::tx::CommitmentTx;
use channel::{ANCHOR_SAT, ChannelName, Commitment, Side};
use quorum::{Body, Condition, Event, PeerRequest, Request, Spender, replicas, turn};
use signer::onchain::{Basis, Lock, Swept};

use crate::budgets::{holding, htlc};
use crate::world::{World, without_anchors};

/// A channel whose revoked commitment 1 has so many HTLCs.
pub fn revoked(world: &mut World, htlcs: usize) -> ChannelName {
    let id = world.open();
    for htlcs in [htlcs, 0, 0] {
        world.update(id, htlcs, 50);
    }
    id
}

/// Hands the miner a revoked commitment with HTLCs of these values.
pub fn cheat_with(world: &mut World, sats: &[u64]) -> Transaction {
    let (id, expiry) = (world.open(), world.height() + 500);
    let htlcs = Vec::from_iter(sats.iter().enumerate().map(|(n, sat)| htlc(Offered, n, *sat, expiry)));
    let commitment = world.update_with(id, 0, 0, holding(45_000_000, &htlcs));
    world.update(id, 0, 0);
    world.publish_edited(id, &commitment)
}

pub fn in_turn(id: ChannelName) -> Vec<u8> {
    let mut order: Vec<_> = replicas().collect();
    order.sort_by_key(|replica| turn(id, *replica));
    order
}

/// The cheat is in the tip.
fn assert_punished_within(world: &mut World, blocks: u32, cheat: &Transaction) {
    world.mine(blocks);
    assert!(world.is_punished(cheat));
    world.assert_coins_add_up(without_anchors(cheat));
}

#[test]
fn every_output_is_taken_in_the_next_block_and_the_channel_is_frozen_then_pruned() {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    let cheat = world.publish(id, 1).tx;
    world.mine(1);
    assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&id].frozen().is_some()));
    assert_punished_within(&mut world, 1, &cheat);
    assert_eq!(world.sent.len(), 2, "their balance alone, and all the rest");
    let txid = cheat.compute_txid().to_byte_array();
    assert!(world.events.contains(&Event::FundingSpent { channel: id, txid, by: Spender::Revoked }));

    world.leap(98);
    assert!(!world.events.contains(&Event::Resolved { channel: id }));
    world.mine(2);
    assert!(world.events.contains(&Event::Resolved { channel: id }));
    assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&id].pruned));
}

#[test]
fn a_cheat_with_966_htlcs_is_punished_in_full() {
    let mut world = World::new();
    let id = revoked(&mut world, 966);
    let cheat = world.publish(id, 1).tx;
    world.mine(1);
    assert_punished_within(&mut world, 1, &cheat);
}

#[test]
fn htlcs_that_lived_through_many_states_are_found_in_the_history() {
    let mut world = World::new();
    let id = world.open();
    for htlcs in (1..=20).chain([20; 5]).chain([0; 3]) {
        world.update(id, htlcs, 500);
    }
    let cheat = world.publish(id, 24).tx;
    world.mine(1);
    assert_punished_within(&mut world, 1, &cheat);
}

/// lnd 256.
#[test]
fn the_penalty_assumes_neither_balance_output() {
    type Edit = fn(&mut Commitment);
    let mut world = World::new();
    let no_balance_of_ours = |commitment: &mut Commitment| {
        commitment.to_counterparty_sat += std::mem::take(&mut commitment.to_holder_sat) + ANCHOR_SAT;
    };
    let no_balance_of_theirs = |commitment: &mut Commitment| {
        commitment.to_holder_sat += std::mem::take(&mut commitment.to_counterparty_sat) + ANCHOR_SAT;
    };
    let htlcs_only = |commitment: &mut Commitment| {
        Arc::make_mut(&mut commitment.htlcs)[0].amount_msat +=
            1000 * std::mem::take(&mut commitment.to_holder_sat);
        Arc::make_mut(&mut commitment.htlcs)[1].amount_msat +=
            1000 * std::mem::take(&mut commitment.to_counterparty_sat);
    };
    let first = revoked(&mut world, 0);
    let mut cheats = vec![world.publish(first, 0).tx];
    let shapes: [(usize, Edit); 3] = [(0, no_balance_of_ours), (0, no_balance_of_theirs), (2, htlcs_only)];
    for (htlcs, edit) in shapes {
        let id = world.open();
        let commitment = world.update_with(id, htlcs, 500, edit);
        world.update(id, 0, 500);
        cheats.push(world.publish_edited(id, &commitment));
    }
    assert_eq!(cheats.iter().map(|cheat| cheat.output.len()).collect::<Vec<_>>(), [4, 2, 2, 4]);
    world.mine(2);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
    world.assert_coins_add_up(cheats.iter().map(without_anchors).sum());
}

/// lnd 9426.
#[test]
fn a_penalty_is_raised_when_fees_rise_tenfold() {
    let mut world = World::new();
    world.set_fees(50, 1);
    let cheat = cheat_with(&mut world, &[200_000, 300_000]);
    world.mine(1);
    assert_eq!(world.sent.len(), 2);
    // The next block comes before any replica can know.
    world.set_fees(500, 200);
    world.mine(1);
    assert!(!world.is_punished(&cheat));
    assert_punished_within(&mut world, 1, &cheat);
}

#[test]
fn htlcs_worth_less_than_their_fee_wait_for_lower_fees() {
    for (htlcs, second_stage) in [(6, true), (966, false), (966, true)] {
        let mut world = World::new();
        let id = revoked(&mut world, htlcs);
        world.set_fees(500, 100);
        let cheat = world.publish(id, 1);
        world.mine(1);
        if second_stage {
            world.give_to_miner(cheat.second_stage(world.height(), true));
        }
        world.mine(3);
        assert!(world.fees_and_anchors().0 < 300_000, "only the two balances are worth 500 sat/vB");
        world.set_fees(20, 1);
        world.wait(1000);
        assert_punished_within(&mut world, 1, &cheat.tx);
    }
}

/// Had it bid its budget meanwhile, most of the outputs would go on fees as soon as those fell.
#[test]
fn a_penalty_that_has_waited_pays_the_lower_rate() {
    let mut world = World::new();
    world.set_fees(100, 1);
    world.mine(1);
    let cheat = cheat_with(&mut world, &[5_000; 50]);
    world.mine(3);
    let before = world.fees_and_anchors().0;
    world.set_fees(2, 1);
    world.mine(2);
    assert!(world.is_punished(&cheat) && world.fees_and_anchors().0 - before < 50 * 500);
}

#[test]
fn a_penalty_pays_any_rate_that_blocks_and_estimates_agree_on_and_that_leaves_a_gain() {
    let mut world = World::new();
    world.set_fees(3_000, 1);
    let cheat = cheat_with(&mut world, &[1_000_000]);
    world.mine(4);
    assert!(world.is_punished(&cheat));
}

/// An input costs 10,400 sat. Some bring far more, some a little more, and some less.
#[test]
fn every_output_that_is_worth_taking_is_taken_and_none_pays_for_another() {
    let spread = Vec::from_iter((0..60).map(|n| 8_000 + 100 * n));
    for sats in [vec![400; 200], vec![10_900], vec![12_000; 200], [spread, vec![30_000, 2_000_000]].concat()]
    {
        let mut world = World::new();
        world.set_fees(100, 1);
        let cheat = cheat_with(&mut world, &sats);
        world.mine(4);
        for (vout, output) in (0..).zip(&cheat.output) {
            let spender = world.chain.confirmed_spender(OutPoint::new(cheat.compute_txid(), vout));
            let sat = output.value.to_sat();
            assert!(spender.is_some() == (sat > 10_500) || (10_400..10_700).contains(&sat), "{sat} sat");
        }
        let worth_taking: u64 = sats.iter().filter(|sat| **sat > 10_400).map(|sat| *sat.min(&22_000)).sum();
        assert!(world.fees_and_anchors().0 < worth_taking + 65_000, "{:?}", world.fees_and_anchors());
    }
}

/// lnd PR 5036.
#[test]
fn htlc_transactions_that_void_the_penalty_are_punished_in_turn() {
    for (merged, ahead_of_us) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = World::new();
        let id = revoked(&mut world, 12);
        let cheat = world.publish(id, 1);
        world.chain.mine();
        if !ahead_of_us {
            world.wait(500);
        }
        let second_stage = cheat.second_stage(world.height(), merged);
        assert!(!second_stage.is_empty());
        world.give_to_miner(second_stage);
        world.wait(500);
        assert_punished_within(&mut world, 2, &cheat.tx);
    }
}

#[test]
fn the_three_blocks_for_a_second_stage_count_from_the_cheat() {
    let mut world = World::new();
    let id = revoked(&mut world, 12);
    let cheat = world.publish(id, 1);
    world.mine(1);
    let due = world.height() + 3;
    world.give_to_miner(cheat.second_stage(world.height(), true));
    world.mine(1);
    assert!(!world.is_punished(&cheat.tx));
    // The rest has then confirmed, and only the second stage is left to take.
    let status = world.status(0);
    assert_eq!((status.nearest_deadline, status.claims_near_deadline), (Some(due), status.claims_pending));
}

#[test]
fn a_small_dear_penalty_in_the_mempool_does_not_hold_up_the_other_outputs() {
    // One that can be outbid, and one whose rate no claim on all the outputs could afford.
    for fee_sat in [5_000, 36_000] {
        let mut world = World::new();
        let id = revoked(&mut world, 300);
        let cheat = world.publish(id, 1).tx;
        world.chain.mine();
        let state = world.remotes[&id].peer.state_at(1).unwrap();
        let secret = state.revocation().secret;
        let built = CommitmentTx::build(
            state.params(),
            Side::Counterparty,
            secret.point().unwrap(),
            &state.commitment(),
        );
        let output = &built.unwrap().htlcs[280];
        let swept = Swept {
            outpoint: OutPoint::new(cheat.compute_txid(), output.vout),
            value: Amount::from_sat(output.htlc.amount_sat()),
            lock: Lock::Htlc(output.htlc.past(), None),
        };
        let fee = Amount::from_sat(fee_sat);
        let penalty =
            world.signer().sign_sweep((id, state.params()), Basis::Revoked { secret }, &[swept], fee, None);
        world.chain.broadcast(&[penalty.unwrap()]).unwrap();
        world.wait(500);
        world.mine(1);
        assert!(world.is_punished(&cheat), "{fee_sat}");
        assert!(world.sent.iter().all(|sent| sent.outcome.is_ok()));
    }
}

/// lnd PR 1104.
#[test]
fn a_cheat_is_punished_whichever_step_the_replicas_die_at() {
    for steps in 0..20 {
        for everyone in [false, true] {
            let mut world = World::new();
            let id = revoked(&mut world, 2);
            let cheat = world.publish(id, 1).tx;
            world.chain.mine();
            (0..steps).for_each(|_| world.step());
            if everyone {
                world.restart_all();
            } else {
                in_turn(id)[..2].iter().for_each(|replica| world.kill(*replica));
            }
            world.wait(700);
            world.chain.mine();
            assert!(world.is_punished(&cheat), "after {steps} steps, everyone: {everyone}");
        }
    }
}

#[test]
fn a_paused_or_chainless_sender_costs_no_more_than_three_fast_blocks() {
    for pause in [false, true] {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        for replica in &in_turn(id)[..2] {
            let machine = world.machine(*replica);
            (machine.is_paused, machine.reaches_chain) = (pause, pause);
        }
        let cheat = world.publish(id, 1).tx;
        for _ in 0..4 {
            world.chain.mine();
            world.wait(150);
        }
        assert!(world.is_punished(&cheat));
    }
}

#[test]
fn three_rebooted_replicas_punish_and_two_do_not() {
    let mut world = World::new();
    let id = revoked(&mut world, 4);
    replicas().for_each(|replica| world.kill(replica));
    let cheat = world.publish(id, 1).tx;
    world.mine(20);
    [0, 3].into_iter().for_each(|replica| world.start(replica, Condition::Unproven));
    world.mine(5);
    assert!(world.sent.is_empty());
    world.start(4, Condition::Unproven);
    world.wait(1000);
    assert_punished_within(&mut world, 1, &cheat);
    assert!(world.fees_and_anchors().0 < crate::world::without_anchors(&cheat) * 8 / 1000);
}

#[test]
fn blocks_that_we_never_bid_for_do_not_raise_a_penalty() {
    let mut world = World::new();
    let id = revoked(&mut world, 4);
    world.connected.clear();
    let cheat = world.publish(id, 1).tx;
    world.mine(20);
    assert!(world.sent.is_empty());
    world.heal();
    world.wait(1000);
    assert_punished_within(&mut world, 1, &cheat);
    assert!(world.fees_and_anchors().0 < 5_000);
}

#[test]
fn one_informed_replica_among_three_is_enough() {
    let mut world = World::new();
    let old = world.open();
    world.connected = vec![0, 1, 2];
    let new = revoked(&mut world, 4);
    for htlcs in [4, 0] {
        world.update(old, htlcs, 500);
    }
    replicas().for_each(|replica| world.kill(replica));
    world.heal();
    let cheats = [old, new].map(|id| world.publish(id, 1).tx);
    world.mine(1);
    [2, 3, 4].into_iter().for_each(|replica| world.start(replica, Condition::Unproven));
    world.mine(3);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
    world.assert_coins_add_up(cheats.iter().map(without_anchors).sum());
}

#[test]
fn a_close_becomes_a_cheat_when_its_revocation_arrives() {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 4, 500);
    let step = world.next_step(id, 0, 500);
    world.save(id, step).unwrap();
    let close = world.publish(id, 1).tx;
    world.mine(3);
    assert!(!world.is_punished(&close));
    world.revoke_previous(id);
    world.wait(500);
    assert_punished_within(&mut world, 1, &close);
}

/// The node may have been down with it for longer than a close takes to be buried.
#[test]
fn a_superseded_close_is_kept_for_as_long_as_its_revocation_would_be_of_use() {
    for revokes in [true, false] {
        let mut world = World::new();
        let id = world.open();
        let step = world.next_step(id, 0, 500);
        world.save(id, step).unwrap();
        let close = world.publish(id, 0).tx;
        world.mine(3);
        world.leap(130);
        world.mine(1);
        assert!(!world.events.contains(&Event::Resolved { channel: id }));
        if revokes {
            world.revoke_previous(id);
            world.wait(500);
            assert_punished_within(&mut world, 1, &close);
        } else {
            world.mine(12);
            assert!(world.events.contains(&Event::Resolved { channel: id }));
        }
    }
}

#[test]
fn a_channel_is_not_pruned_before_its_freeze_is_over() {
    let mut world = World::new();
    let id = revoked(&mut world, 0);
    world.drops = |message| matches!(message.body, Body::Request(Request::Peer(PeerRequest::Choose { .. })));
    world.publish(id, 1);
    world.mine(3);
    world.leap(100);
    world.mine(2);
    assert!(world.is_sealed_anywhere(id) && !world.events.contains(&Event::Resolved { channel: id }));
    world.drops = |_| false;
    world.wait(15_000);
    assert!(world.events.contains(&Event::Resolved { channel: id }));
}

/// lnd 7002 and 7096.
#[test]
fn odd_but_valid_transactions_beside_a_cheat_change_nothing() {
    let mut world = World::new();
    let id = revoked(&mut world, 2);
    let script = ScriptBuf::builder().push_opcode(OP_DROP).push_opcode(OP_PUSHNUM_1).into_script();
    let odd = |witness: Witness, output: Vec<TxOut>, tag: u8| Transaction {
        version: transaction::Version(i32::MAX),
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            previous_output: OutPoint::new(Txid::hash(&[tag]), 0),
            witness,
            ..TxIn::default()
        }],
        output,
    };
    let pay = |sat, script_pubkey| TxOut { value: Amount::from_sat(sat), script_pubkey };
    let truncated_push = ScriptBuf::from_bytes(vec![0x4e, 0xff]);
    let wallet_dust = vec![pay(1, world.signer().fee_script().to_owned()); 500];
    for transaction in [
        odd(Witness::from_slice(&[vec![0; 1_500_000], script.to_bytes()]), vec![pay(0, truncated_push)], 0),
        odd(Witness::from_slice(&[[0u8; 0]; 500_001]), vec![pay(0, ScriptBuf::new())], 1),
        odd(Witness::new(), wallet_dust, 2),
    ] {
        // As the replicas' RPC client would read it.
        let encoded = bitcoin::consensus::serialize(&transaction);
        world.chain.deposit(bitcoin::consensus::deserialize(&encoded).unwrap());
    }
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
    assert_eq!(world.status(0).fee_coins, 60);
}

#[test]
fn a_reorg_of_the_cheat_and_its_penalties_is_redone() {
    let mut world = World::new();
    let id = revoked(&mut world, 4);
    let cheat = world.publish(id, 1).tx;
    world.mine(3);
    assert!(world.is_punished(&cheat));
    world.chain.reorg(3).unwrap();
    world.wait(3000);
    assert!(!world.is_closed(id));
    world.mine(1);
    assert_punished_within(&mut world, 1, &cheat);
}
