//! What a claim may pay, against a peer that wants it to pay too little or too much.

use std::sync::Arc;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, Sequence, Transaction, TxIn, TxOut, Txid, Witness, hashes::Hash};
use channel::Direction::{Offered, Received};
use channel::tx::{self, CommitmentTx};
use channel::{ANCHOR_SAT, ChannelName, Commitment, CounterpartyCommitment, Direction, Htlc, Preimage, Side};
use quorumwatch_claims::{Reserve, Withdrawal};
use simchain::Chain;

use crate::world::World;

/// So long after a forwarded HTLC expires, its payer takes a refund. It is LDK's default.
const REFUND_AFTER: u32 = 72;

pub fn preimage(number: usize) -> Preimage {
    let mut bytes = [3; 32];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Preimage(bytes)
}

pub fn htlc(direction: Direction, number: usize, sat: u64, cltv_expiry: u32) -> Htlc {
    Htlc { direction, amount_msat: sat * 1000, payment_hash: preimage(number).hash(), cltv_expiry }
}

/// Leaves us this balance and these HTLCs in a commitment that pays 2.5 sat/vB. The rest is the peer's.
pub fn holding(balance_sat: u64, htlcs: &[Htlc]) -> impl Fn(&mut Commitment) {
    move |commitment| {
        let all = commitment.to_holder_sat + commitment.to_counterparty_sat + commitment.fee_sat;
        commitment.fee_sat = channel::commitment_weight(htlcs.len()).to_wu() * 625 / 1000;
        (commitment.to_holder_sat, commitment.htlcs) = (balance_sat, htlcs.into());
        commitment.to_counterparty_sat =
            all - balance_sat - commitment.fee_sat - htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
    }
}

/// The peer's own transactions need no signatures here.
fn lenient_world() -> World {
    World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 60])
}

/// Puts their commitment in the mempool with descendants on their anchor that leave no room for a child of ours.
/// So only a replacement of them all closes the channel.
fn pin_their_commitment(world: &mut World, id: ChannelName, commitment: &Commitment, fee_sat: u64) {
    const COIN_SAT: u64 = 10_000_000;
    const CLUSTER_VB: usize = 101_000;
    const OUTPUTS: u64 = 3_100;
    let state = world.state(id);
    let point = state.revocation().secret.point().unwrap();
    let built = CommitmentTx::build(state.params(), Side::Counterparty, point, commitment).unwrap();
    let script = tx::anchor_script(state.params(), Side::Counterparty);
    let anchor = OutPoint::new(built.txid, built.find(&script).unwrap());
    let parent = state.spend_funding(built.tx, &world.remotes[&id].signatures.last().unwrap().commitment);

    let coin = OutPoint::new(Txid::hash(b"the peer's coin"), 0);
    world.mint(coin, TxOut { value: Amount::from_sat(COIN_SAT), script_pubkey: script.to_p2wsh() });
    let pay = |sat| TxOut { value: Amount::from_sat(sat), script_pubkey: state.payout_script() };
    let mut output = vec![pay(330); OUTPUTS as usize];
    output[0] = pay(COIN_SAT + ANCHOR_SAT - fee_sat - 330 * (OUTPUTS - 1));
    let input = [anchor, coin].map(|previous_output| TxIn {
        previous_output,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        witness: Witness::from_slice(&[&[1][..], script.as_bytes()]),
        ..TxIn::default()
    });
    let child = Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: input.into(), output };
    let parent = parent.unwrap();
    let padding = (CLUSTER_VB - parent.vsize() - child.vsize() - 100) / 31;
    let mut output = vec![pay(330); padding];
    output[0] = pay(child.output[0].value.to_sat() - 330 * padding as u64 - 5_000);
    let input = vec![TxIn { previous_output: OutPoint::new(child.compute_txid(), 0), ..TxIn::default() }];
    let grandchild = Transaction { input, output, ..child.clone() };
    world.chain.broadcast(&[parent, child]).unwrap();
    world.chain.broadcast(&[grandchild]).unwrap();
}

/// We offer 5,000,000 sat and sign their commitment. They sign ours in return, or never do.
fn is_closed_over_a_pin(is_answered: bool, balance_sat: u64, sat_vb: u32) -> bool {
    let mut world = lenient_world();
    let (id, expiry) = (world.open(), world.height() + 10);
    world.update_with(id, 0, 0, holding(5_000_000 + balance_sat, &[]));
    let offered = [htlc(Offered, 0, 5_000_000, expiry)];
    let theirs = if is_answered {
        world.update_with(id, 0, 0, holding(balance_sat, &offered))
    } else {
        let mut step = world.next_step(id, 0, 0);
        let mut theirs = CounterpartyCommitment::clone(&step.counterparty.unwrap());
        holding(balance_sat, &offered)(&mut theirs.commitment);
        (step.holder, step.counterparty) = (None, Some(Arc::new(theirs.clone())));
        world.save(id, step).unwrap();
        theirs.commitment
    };
    world.set_fees(sat_vb, 1);
    pin_their_commitment(&mut world, id, &theirs, 110_000);
    world.mine(expiry + REFUND_AFTER - world.height());
    world.is_closed(id)
}

#[test]
fn an_htlc_that_only_their_commitment_has_counts_towards_the_close_budget() {
    assert!(is_closed_over_a_pin(false, 1_000_000, 20));
}

#[test]
fn an_htlc_that_both_commitments_have_counts_towards_the_close_budget() {
    assert!(is_closed_over_a_pin(true, 1_000_000, 20));
}

/// Orders a close that a rival holds off for `rival_sat`, and returns what we paid in 12 blocks.
fn fees_against_a_pin(balance_sat: u64, direction: Direction, rival_sat: u64) -> u64 {
    let mut world = lenient_world();
    let (id, expiry) = (world.open(), world.height() + 500);
    let commitment =
        world.update_with(id, 0, 0, holding(balance_sat, &[htlc(direction, 0, 5_000_000, expiry)]));
    world.set_fees(20, 1);
    pin_their_commitment(&mut world, id, &commitment, rival_sat);
    world.close(&[id], 6);
    world.mine(12);
    world.fees_and_anchors().0
}

#[test]
fn the_peers_own_htlc_is_no_budget_for_our_fee_wallet() {
    let fees = fees_against_a_pin(0, Received, 1_800_000);
    assert!(fees <= 100_000, "{fees} sat to close a channel in which we have nothing");
}

#[test]
fn an_htlc_that_is_far_from_due_is_no_reason_to_outbid_a_pin() {
    let fees = fees_against_a_pin(1_000_000, Offered, 1_800_000);
    assert!(fees <= 100_000, "{fees} sat with 500 blocks to spare");
}

/// They close with an HTLC of ours of 1,000,000 sat, among so many of 400. Returns whether the large one was timed
/// out before its payer's refund, and all fees.
fn time_out_a_large_htlc(small_ones: usize, sat_vb: u32) -> (bool, u64) {
    let mut world = World::new();
    let (id, expiry) = (world.open(), world.height() + 10);
    let sat = |number| if number == 0 { 1_000_000 } else { 400 };
    let htlcs: Vec<_> = (0..=small_ones).map(|number| htlc(Offered, number, sat(number), expiry)).collect();
    let commitment = world.update_with(id, 0, 0, holding(5_000_000, &htlcs));
    let close = world.publish_edited(id, &commitment);
    world.mine(3);
    world.set_fees(sat_vb, 1);
    world.mine(expiry + REFUND_AFTER - world.height());
    let vout = close.output.iter().position(|output| output.value.to_sat() == sat(0)).unwrap();
    let large = OutPoint::new(close.compute_txid(), vout as u32);
    (world.chain.confirmed_spender(large).is_some(), world.fees_and_anchors().0)
}

#[test]
fn a_large_htlc_alone_is_timed_out() {
    assert!(time_out_a_large_htlc(0, 50).0);
}

#[test]
fn small_htlcs_do_not_price_out_a_large_one() {
    assert!(time_out_a_large_htlc(237, 50).0);
}

#[test]
fn small_htlcs_are_not_claimed_out_of_a_large_one() {
    let ((_, alone), (is_claimed, together)) = (time_out_a_large_htlc(0, 30), time_out_a_large_htlc(237, 30));
    assert!(is_claimed && together <= alone + 237 * 400, "{together} sat, against {alone} alone");
}

#[test]
fn a_close_is_not_paid_for_out_of_htlcs_that_their_second_stage_would_use_up() {
    let mut world = World::new();
    let (id, expiry) = (world.open(), world.height() + 3);
    // At 50 sat/vB each adds 2,150 sat to the commitment, and then takes 8,300 to claim.
    let htlcs: Vec<_> = (0..200).map(|number| htlc(Offered, number, 9_500, expiry)).collect();
    world.update_with(id, 0, 0, holding(0, &htlcs));
    world.set_fees(50, 1);
    world.mine(25);
    assert!(world.fees_and_anchors().0 < 200 * 9_500, "{:?}", world.fees_and_anchors());
    let alarms = world.status(0).alarms.concat();
    let due = format!("they are for 1900000 sat, and the first is due at height {}", expiry + 8);
    assert!(alarms.contains(&due), "{alarms}");
}

#[test]
fn an_htlc_never_costs_more_to_get_back_than_it_is_worth() {
    let mut claimed = 0;
    for (at_close, later) in [(10, 10), (28, 160), (28, 90), (45, 45), (60, 60), (70, 70), (120, 120)] {
        let mut world = World::new();
        let (id, expiry) = (world.open(), world.height() + 3);
        world.update_with(id, 0, 0, holding(0, &[htlc(Offered, 0, 50_000, expiry)]));
        world.set_fees(at_close, 1);
        while !world.is_closed(id) && world.height() < expiry + 10 {
            world.wait(1000);
            world.chain.mine();
        }
        world.set_fees(later, 1);
        world.mine(20);
        world.set_fees(at_close, 1);
        world.mine(2);
        world.leap(150);
        world.mine(2);
        let fees = world.fees_and_anchors().0;
        assert!(fees < 50_000, "{fees} sat at {at_close} and {later} sat/vB");
        claimed += u32::from(fees > 0);
    }
    assert!(claimed >= 4);
}

#[test]
fn a_small_htlc_leaves_its_channel_dormant_and_the_wallet_free() {
    let mut world = World::new();
    world.set_fees(1, 1);
    let (sizes, expiry) = (Vec::from_iter((360..520).step_by(8)), world.height() + 3);
    let ids = world.open_many(sizes.len());
    for (&id, &sat) in ids.iter().zip(&sizes) {
        world.update_with(id, 0, 0, holding(4_000_000, &[htlc(Offered, 0, sat, expiry)]));
    }
    for _ in 0..3 {
        world.mine(14);
        world.leap(300);
    }
    world.mine(3);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    let statuses = [0, 1, 2].map(|replica| world.full_status(replica));
    let (pruned, dormant) = (statuses[0].pruned, statuses[0].chain.dormant_channels);
    assert!(dormant > 0 && pruned + dormant == ids.len() as u64, "{pruned} and {dormant}");
    assert_eq!(Withdrawal::reserve(&statuses, world.height()).unwrap().to_sat(), 0);
}

#[test]
fn a_small_claim_that_waits_for_lower_fees_raises_no_alarm_and_locks_no_wallet() {
    let mut world = World::new();
    world.set_fees(30, 1);
    let (small_balance, small_htlc, expiry) = (world.open(), world.open(), world.height() + 3);
    let commitment = world.update_with(small_balance, 0, 0, holding(800, &[]));
    world.publish_edited(small_balance, &commitment);
    world.update_with(small_htlc, 0, 0, holding(4_000_000, &[htlc(Offered, 0, 2_000, expiry)]));
    world.mine(14);
    world.leap(300);
    world.mine(3);
    let status = world.status(0);
    assert_eq!((status.claims_pending, status.claims_near_deadline, world.has_alarm("")), (0, 0, false));
}
