//! Blocks that a peer's bulk or our own has filled.

use bitcoin::{Amount, OutPoint, TxOut, Witness};
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Side, commitment_weight};
use counterparty::Peer;

use super::pinned;
use crate::budgets::{holding, htlc};
use crate::cheats::cheat_with;
use crate::mempool::{Close, alike, closed, is_taken};
use crate::rates::{stale_estimates, world_of};
use crate::rival::{self, Target};
use crate::world::World;

/// The peer claims six HTLCs, in transactions that fill over half of the next block at 20 sat/vB.
fn pad_block(world: &mut World, targets: &[Target]) {
    let bulk =
        Vec::from_iter(targets[..6].iter().map(|target| rival::claim(world, &[*target], 1_900_000, 2_200)));
    world.give_to_miner(bulk);
}

#[test]
fn a_peers_bulky_claims_do_not_end_the_climb_past_its_pin() {
    let (mut world, targets) = pinned();
    for small in targets[1..].chunks(6) {
        world.mine(2);
        pad_block(&mut world, small);
        world.mine(1);
    }
    assert!(is_taken(&world, targets[0].outpoint));
}

#[test]
fn a_block_of_our_own_penalties_does_not_end_the_climb_past_a_pin() {
    let (mut world, targets) = pinned();
    let offered = |world: &World| {
        let node = world.chain.node(0);
        node.mempool_entry(node.mempool_spender(targets[0].outpoint).unwrap()).unwrap().fees.base.to_sat()
    };
    world.mine(4);
    (0..14).for_each(|_| drop(cheat_with(&mut world, &[100_000; 400])));
    world.mine(1);
    world.wait(3_000);
    let before = offered(&world);
    world.mine(2);
    assert!(offered(&world) > before * 3 / 2, "{} after {before}", offered(&world));
}

#[test]
fn a_cheaters_bulky_claims_hide_no_rise_from_a_penalty() {
    let mut world = world_of(stale_estimates());
    let small = closed(&mut world, Close::Theirs, Offered, &alike(18, 1_000)).targets;
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.mine(1);
    world.set_fees(10, 1);
    for small in small.chunks(6) {
        pad_block(&mut world, small);
        world.mine(1);
    }
    assert!(world.is_punished(&cheat));
}

fn name_as_funding(world: &mut World, outpoint: OutPoint) {
    let id = ChannelName::of_first_node(world.remotes.len() as u64 + 1);
    world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false).funded_at(outpoint));
}

#[test]
fn penalties_on_outputs_that_are_named_as_fundings_do_not_pass_for_the_market() {
    let mut world = rival::world();
    world.set_fees(10, 1);
    for _ in 0..25 {
        let cheat = cheat_with(&mut world, &[100_000; 400]).compute_txid();
        [10, 300].into_iter().for_each(|vout| name_as_funding(&mut world, OutPoint::new(cheat, vout)));
    }
    world.mine(1);
    world.wait(3_000);
    world.mine(1);
    let rate = world.status(0).feerate_sat_vb;
    assert!((10..15).contains(&rate), "{rate}");
}

/// An HTLC's script takes the path of its timeout for any item that is no preimage and not the revocation key.
#[test]
fn bulky_claims_that_look_like_penalties_hide_no_rise_from_a_penalty() {
    let mut world = world_of(stale_estimates());
    let htlcs = closed(&mut world, Close::Theirs, Offered, &alike(18, 3_000_000)).targets;
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.mine(1);
    world.set_fees(10, 1);
    let script = [&[0x76, 0xa9, 20][..], &[7; 20], &[0x87]].concat();
    for htlcs in htlcs.chunks(6) {
        for htlc in htlcs {
            let mut claim = rival::claim(&mut world, &[*htlc], 1_900_000, 2_200);
            claim.input.truncate(1);
            claim.output[0].value = Amount::from_sat(1_000);
            claim.input[0].witness = Witness::from_slice(&[vec![1; 72], vec![2; 33], script.clone()]);
            world.give_to_miner([claim]);
        }
        world.mine(1);
    }
    assert!(world.is_punished(&cheat));
}

/// The peer names coins of its own as fundings. It spends them with padded witnesses, and pays us only dust.
#[test]
fn bulky_spends_of_false_fundings_hide_no_rise_from_a_penalty() {
    let mut world = world_of(stale_estimates());
    let mut bulk = Vec::new();
    for _ in 0..18 {
        let mut spend = rival::claim(&mut world, &[], 1_000, 1);
        spend.output[0] =
            TxOut { value: Amount::from_sat(1_000), script_pubkey: world.signer().sweep_script().into() };
        let script = spend.input[0].witness.last().unwrap().to_vec();
        spend.input[0].witness = Witness::from_slice(&[vec![0; 380_000], script]);
        name_as_funding(&mut world, spend.input[0].previous_output);
        bulk.push(spend);
    }
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.mine(1);
    world.set_fees(10, 1);
    for spends in bulk.chunks(6) {
        world.give_to_miner(spends.to_vec());
        world.mine(1);
    }
    assert!(world.is_punished(&cheat));
}

/// Fees rise to this rate after a cheat. Over half of each of three blocks is commitments that the peer has paid for.
fn is_punished_behind_commitments(side: Side, htlcs: usize, sat_vb: u32) -> bool {
    let mut world = world_of(stale_estimates());
    let expiry = world.height() + 500;
    let htlcs = Vec::from_iter((1..=htlcs).map(|n| htlc(Received, n, 1_000, expiry)));
    let vsize = commitment_weight(htlcs.len()).to_vbytes_ceil();
    let (per_block, fee_sat) = ((540_000 / vsize) as usize, vsize * u64::from(sat_vb + 2));
    let bulk = Vec::from_iter((0..3 * per_block).map(|_| {
        let id = world.open();
        let commitment = world.update_with(id, 0, 0, |commitment| {
            holding(0, &htlcs)(commitment);
            commitment.to_counterparty_sat -= fee_sat;
            commitment.fee_sat += fee_sat;
        });
        (id, commitment)
    }));
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.mine(1);
    world.set_fees(sat_vb, 1);
    for commitments in bulk.chunks(per_block) {
        match side {
            Side::Holder => world.close(&Vec::from_iter(commitments.iter().map(|(id, _)| *id)), 144),
            Side::Counterparty => {
                commitments.iter().for_each(|(id, commitment)| drop(world.publish_edited(*id, commitment)));
            }
        }
        world.wait(3_000);
        world.mine(1);
        if side == Side::Counterparty && htlcs.len() > 100 {
            assert!(world.status(0).feerate_sat_vb >= sat_vb.into(), "the peer's bulk has hidden the rise");
        }
    }
    assert!(bulk.iter().all(|(id, _)| world.is_closed(*id)));
    world.is_punished(&cheat)
}

#[test]
fn a_cheaters_bulky_commitments_hide_no_rise_from_a_penalty() {
    assert!(is_punished_behind_commitments(Side::Counterparty, 483, 40));
}

/// An error from the peer is enough to have a node close.
#[test]
fn our_commitments_that_a_cheater_has_filled_and_paid_for_hide_no_rise_from_a_penalty() {
    assert!(is_punished_behind_commitments(Side::Holder, 483, 40));
}

#[test]
fn a_mass_of_small_commitments_hides_no_rise_from_a_penalty() {
    let is_punished = is_punished_behind_commitments(Side::Counterparty, 10, 10);
    assert!(is_punished);
}

/// A start takes such blocks for ours, since it has yet to learn what their transactions spend.
#[test]
fn bulk_that_pays_us_dust_before_a_restart_makes_no_penalty_late() {
    let mut world = world_of(stale_estimates());
    let pad = |world: &mut World| {
        let bulk = Vec::from_iter((0..6).map(|_| {
            let mut spend = rival::claim(world, &[], 4_500_000, 1);
            let script_pubkey = world.signer().sweep_script().into();
            spend.output.push(TxOut { value: Amount::from_sat(330), script_pubkey });
            let script = spend.input[0].witness.last().unwrap().to_vec();
            spend.input[0].witness = Witness::from_slice(&[vec![0; 380_000], script]);
            spend
        }));
        world.give_to_miner(bulk);
        world.mine(1);
    };
    world.set_fees(40, 1);
    (0..2).for_each(|_| pad(&mut world));
    let cheat = cheat_with(&mut world, &[9_000_000]);
    pad(&mut world);
    world.restart_all();
    (0..3).for_each(|_| pad(&mut world));
    assert!(world.is_punished(&cheat));
}
