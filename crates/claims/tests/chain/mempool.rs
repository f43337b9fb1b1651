//! Eviction, cycling, pinning and padding, of each kind of claim.

use std::collections::BTreeSet;

use bitcoin::{FeeRate, OutPoint, Transaction};
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Commitment, Direction, Htlc};
use quorum::Event;
use quorumwatch_claims::close_cost;

use crate::budgets::{holding, htlc, preimage};
use crate::rival::{self, Target};
use crate::world::World;

/// So long after a forwarded HTLC expires, its payer takes a refund. It is LDK's default.
const REFUND_AFTER: u32 = 72;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Close {
    Ours,
    Theirs,
    Revoked,
}

/// A closed channel, and its HTLC outputs in the order of `sats`.
pub struct Closed {
    pub id: ChannelName,
    pub targets: Vec<Target>,
    pub expiry: u32,
}

/// The values must differ. The close is in the tip, and no replica has seen it yet.
pub fn closed(world: &mut World, close: Close, direction: Direction, sats: &[u64]) -> Closed {
    let (id, expiry) = (world.open(), world.height() + 30);
    let htlcs: Vec<_> = sats.iter().enumerate().map(|(n, sat)| htlc(direction, n, *sat, expiry)).collect();
    let commitment = world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
    if close == Close::Revoked {
        world.update(id, 0, 0);
    }
    if close == Close::Ours {
        world.close(&[id], 1);
        world.wait(500);
    } else {
        world.publish_edited(id, &commitment);
    }
    world.chain.mine();
    let parent = world.chain.spender(world.funding(id)).unwrap().transaction;
    let target = |(n, sat): (usize, &u64)| {
        let vout = parent.output.iter().position(|output| output.value.to_sat() == *sat).unwrap() as u32;
        let preimage = (direction == Offered).then(|| preimage(n));
        Target { outpoint: OutPoint::new(parent.compute_txid(), vout), sat: *sat, preimage }
    };
    Closed { id, targets: sats.iter().enumerate().map(target).collect(), expiry }
}

/// The same once our claim on the HTLCs is in the mempool.
fn claimed(world: &mut World, close: Close, direction: Direction, sats: &[u64]) -> Closed {
    let closed = closed(world, close, direction, sats);
    world.wait(1000);
    match (close, direction) {
        (Close::Revoked, _) => {}
        (_, Offered) => world.leap(closed.expiry - world.height()),
        (_, Received) => {
            world.save_facts(
                closed.id,
                (0..sats.len()).map(|n| quorum::Fact::Preimage(preimage(n))).collect(),
            );
        }
    }
    world.wait(7000);
    closed
}

/// The channel that pays us for the first so many HTLCs.
pub fn upstream(world: &mut World, sats: &[u64], expiry: u32) -> ChannelName {
    let htlcs: Vec<Htlc> = sats.iter().enumerate().map(|(n, sat)| htlc(Received, n, *sat, expiry)).collect();
    let id = world.open();
    world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
    id
}

pub fn is_saved_everywhere(world: &World, id: ChannelName, preimages: usize) -> bool {
    world.machines.iter().all(|machine| machine.disk.image.channels[&id].preimages().count() == preimages)
}

fn is_sent(world: &World, txid: Option<bitcoin::Txid>) -> bool {
    let mut sent = world.sent.iter().flat_map(|sent| &sent.package);
    sent.any(|transaction| Some(transaction.compute_txid()) == txid)
}

fn is_waiting(world: &World, outpoint: OutPoint) -> bool {
    is_sent(world, world.chain.mempool_spender(outpoint))
}

pub fn is_taken(world: &World, outpoint: OutPoint) -> bool {
    is_sent(world, world.chain.confirmed_spender(outpoint))
}

pub fn alike(count: u64, sat: u64) -> Vec<u64> {
    (0..count).map(|n| sat + n).collect()
}

const CLAIMS: [(Close, Direction); 5] = [
    (Close::Ours, Offered),
    (Close::Ours, Received),
    (Close::Theirs, Offered),
    (Close::Theirs, Received),
    (Close::Revoked, Offered),
];

#[test]
fn a_claim_that_is_cycled_out_is_back_within_a_second_and_never_as_the_same_transaction() {
    for (close, direction) in CLAIMS {
        let mut world = rival::world();
        let target = claimed(&mut world, close, direction, &[3_000_000]).targets[0];
        let mut txids = BTreeSet::from([world.chain.mempool_spender(target.outpoint)]);
        for _ in 0..10 {
            rival::cycle(&mut world, target, 0);
            world.wait(500);
            assert!(is_waiting(&world, target.outpoint), "{close:?} {direction:?}");
            assert!(
                txids.insert(world.chain.mempool_spender(target.outpoint)),
                "no peer would be told of it"
            );
            world.wait(1000);
        }
        world.mine(1);
        assert!(is_taken(&world, target.outpoint));
    }
}

#[test]
fn a_penalty_on_a_second_stage_is_back_within_a_second() {
    let mut world = rival::world();
    let id = crate::cheats::revoked(&mut world, 4);
    let cheat = world.publish(id, 1);
    world.mine(1);
    let second_stage = cheat.second_stage(world.height(), true).remove(0);
    world.give_to_miner([second_stage.clone()]);
    world.mine(1);
    let outpoint = OutPoint::new(second_stage.compute_txid(), 0);
    rival::cycle(
        &mut world,
        Target { outpoint, sat: second_stage.output[0].value.to_sat(), preimage: None },
        0,
    );
    world.wait(500);
    world.chain.mine();
    assert!(world.is_punished(&cheat.tx));
}

#[test]
fn a_pinned_output_holds_up_no_other() {
    for (close, direction) in CLAIMS {
        let mut world = rival::world();
        let targets = claimed(&mut world, close, direction, &alike(8, 200_000)).targets;
        // More than any claim may pay, at less than the going rate.
        world.set_fees(40, 1);
        let pin = rival::claim(&mut world, &targets[..1], 3_000_000, 2_200);
        world.chain.broadcast(&[pin]).unwrap();
        world.wait(1000);
        world.chain.mine();
        assert!(
            targets[1..].iter().all(|target| is_taken(&world, target.outpoint)),
            "{close:?} {direction:?}"
        );
    }
}

/// No replica can answer a rival that goes straight to the miner.
#[test]
fn rivals_that_void_a_claim_in_every_block_keep_no_output_past_the_third() {
    for (close, direction) in CLAIMS {
        let mut world = rival::world();
        let mut left = claimed(&mut world, close, direction, &alike(40, 100_000)).targets;
        let last = left.pop().unwrap();
        for _ in 0..3 {
            let holder = world.chain.mempool_spender(last.outpoint);
            let beside = left
                .iter()
                .find(|target| holder.is_some() && world.chain.mempool_spender(target.outpoint) == holder);
            let rival = beside.copied().map(|target| rival::claim(&mut world, &[target], 500, 1));
            world.give_to_miner(rival);
            world.mine(1);
        }
        assert!(is_taken(&world, last.outpoint), "{close:?} {direction:?}");
    }
}

/// The rival pays more than any one of the outputs is worth, and more than either of our two claims may.
#[test]
fn the_outputs_that_one_rival_holds_outbid_it_together() {
    let mut world = rival::world();
    let targets = claimed(&mut world, Close::Theirs, Received, &alike(470, 8_000)).targets;
    world.set_fees(30, 1);
    let pin = rival::claim(&mut world, &targets, 2_000_000, 1_400);
    world.chain.broadcast(&[pin]).unwrap();
    world.mine(30);
    assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
}

#[test]
fn preimages_in_a_rival_that_is_too_dear_to_replace_are_used_upstream() {
    for close in [Close::Ours, Close::Theirs, Close::Revoked] {
        let (mut world, sats) = (rival::world(), alike(20, 100_000));
        let refund = world.height() + 30 + REFUND_AFTER;
        let incoming = upstream(&mut world, &sats, refund);
        let Closed { id, targets, .. } = closed(&mut world, close, Offered, &sats);
        world.set_fees(200, 1);
        let pin = rival::claim(&mut world, &targets, 9_000_000, 2_000);
        world.chain.broadcast(std::slice::from_ref(&pin)).unwrap();
        world.wait(1000);
        assert!(is_saved_everywhere(&world, incoming, 20), "{close:?}");
        let is_told = |n| world.events.contains(&Event::Preimage { channel: id, preimage: preimage(n) });
        assert!((0..20).all(is_told));

        // The node never settles them, and the replicas forget all that they have not saved.
        world.restart_all();
        world.mine(refund - 1 - world.height());
        assert_eq!(world.chain.mempool_spender(targets[0].outpoint), Some(pin.compute_txid()));
        let close = world.chain.spender(world.funding(incoming)).unwrap().transaction;
        let htlcs = (0..).zip(&close.output).filter(|(_, output)| sats.contains(&output.value.to_sat()));
        let taken = htlcs.filter(|(vout, _)| is_taken(&world, OutPoint::new(close.compute_txid(), *vout)));
        assert_eq!(taken.count(), 20);
    }
}

#[test]
fn a_preimage_is_read_from_a_rival_that_stays_for_half_a_second() {
    for has_expired in [false, true] {
        let mut world = rival::world();
        let incoming = upstream(&mut world, &[3_000_000], 500);
        let Closed { targets, expiry, .. } = closed(&mut world, Close::Ours, Offered, &[3_000_000]);
        world.leap(if has_expired { expiry - world.height() } else { 1 });
        let rival = rival::claim(&mut world, &targets, 5_000_000, 1);
        world.chain.broadcast(std::slice::from_ref(&rival)).unwrap();
        world.wait(500);
        world.chain.broadcast(&[rival::withdrawal(&rival, 6_000_000)]).unwrap();
        world.mine(1);
        assert!(is_saved_everywhere(&world, incoming, 1), "expired: {has_expired}");
    }
}

/// A channel that has to close in the next block, for an HTLC of 3,000,000 sat.
fn due_to_close(world: &mut World) -> (ChannelName, Commitment) {
    let (id, expiry) = (world.open(), world.height() + 1);
    (id, world.update_with(id, 0, 0, holding(1_000_000, &[htlc(Offered, 0, 3_000_000, expiry)])))
}

fn pin_their_commitment(world: &mut World, vb: u64, fee_sat: u64) -> (ChannelName, Transaction) {
    let (id, commitment) = due_to_close(world);
    world.set_fees(50, 1);
    let theirs = rival::commitment(world, id, &commitment);
    let children = rival::children(world, id, &theirs, vb, fee_sat);
    for transaction in [&theirs].into_iter().chain(&children) {
        world.chain.broadcast(std::slice::from_ref(transaction)).unwrap();
    }
    world.close(&[id], 1);
    world.wait(1000);
    (id, theirs)
}

#[test]
fn their_pinned_commitment_is_paid_for_through_our_anchor() {
    // Dear to replace, and then past any budget.
    for fee_sat in [200_000, 4_000_000] {
        let mut world = rival::world();
        let (id, theirs) = pin_their_commitment(&mut world, 96_000, fee_sat);
        world.chain.mine();
        assert_eq!(world.chain.confirmed_spender(world.funding(id)), Some(theirs.compute_txid()));
        assert!(world.fees_and_anchors().0 < 40_000 && world.sent.len() == 1);
    }
}

#[test]
fn their_commitment_is_not_taken_for_ours_when_they_name_our_payment_key_as_theirs() {
    let mut world = rival::world();
    let id = ChannelName::of_first_node(1);
    let ours = world.signer().basepoints(id);
    world.open_with(counterparty::Peer::named(1, id, ours, true).paid_to(ours.payment));
    world.set_fees(50, 1);
    let theirs = world.theirs(id, 0).tx;
    let children = rival::children(&mut world, id, &theirs, 96_000, 4_000_000);
    for transaction in [&theirs].into_iter().chain(&children) {
        world.chain.broadcast(std::slice::from_ref(transaction)).unwrap();
    }
    world.close(&[id], 1);
    world.wait(1000);
    world.chain.mine();
    assert_eq!(world.chain.confirmed_spender(world.funding(id)), Some(theirs.compute_txid()));
}

#[test]
fn their_commitment_is_replaced_if_its_cluster_has_no_room_for_our_child() {
    let mut world = rival::world();
    let (id, _) = pin_their_commitment(&mut world, 100_650, 200_000);
    // What a close may pay to outbid a rival grows until 6 blocks after its HTLC expires.
    world.mine(7);
    assert!(is_taken(&world, world.funding(id)));
    assert!(world.sent[0].outcome.is_err(), "the child was tried first");
}

#[test]
fn a_close_that_pays_the_going_rate_by_itself_takes_a_coin_to_replace_a_pin() {
    let mut world = rival::world();
    let id = world.open();
    world.set_fees(1, 1);
    let outpoint = world.funding(id);
    let sat = world.chain.unspent_output(outpoint).unwrap().0.value.to_sat();
    let pin = rival::claim(&mut world, &[Target { outpoint, sat, preimage: None }], 50_000, 1_000);
    world.chain.broadcast(&[pin]).unwrap();
    world.close(&[id], 1);
    world.wait(2000);
    assert!(is_waiting(&world, world.funding(id)));
}

#[test]
fn a_close_that_a_pin_keeps_out_from_the_start_raises_its_alarm_when_it_is_late() {
    let mut world = rival::world();
    let (id, _) = due_to_close(&mut world);
    world.set_fees(50, 1);
    let outpoint = world.funding(id);
    let sat = world.chain.unspent_output(outpoint).unwrap().0.value.to_sat();
    let pin = rival::claim(&mut world, &[Target { outpoint, sat, preimage: None }], 4_000_000, 2_200);
    world.chain.broadcast(&[pin]).unwrap();
    world.close(&[id], 3);
    world.wait(1000);
    world.mine(2);
    assert!(!world.has_alarm("missed their deadline"));
    world.mine(2);
    assert!(!world.is_closed(id) && world.has_alarm("missed their deadline"));
}

#[test]
fn their_commitment_is_replaced_if_that_is_cheaper() {
    let mut world = rival::world();
    let id = crate::cheats::revoked(&mut world, 100);
    world.set_fees(50, 1);
    world.chain.broadcast(&[world.theirs(id, 1).tx]).unwrap();
    world.close(&[id], 1);
    world.wait(1000);
    world.chain.mine();
    assert!(is_taken(&world, world.funding(id)) && world.fees_and_anchors().0 < 40_000);
}

#[test]
fn a_commitment_of_theirs_that_evicts_our_close_is_paid_for_within_a_second() {
    let mut world = rival::world();
    let (id, commitment) = due_to_close(&mut world);
    world.set_fees(50, 1);
    world.close(&[id], 1);
    world.wait(7000);
    let theirs = rival::commitment(&world, id, &commitment);
    let [child, _] = rival::children(&mut world, id, &theirs, 400, 200_000);
    world.chain.broadcast(&[theirs, child.clone()]).unwrap();
    world.chain.broadcast(&[rival::withdrawal(&child, 110_000)]).unwrap();
    world.wait(500);
    world.chain.mine();
    assert!(world.is_closed(id));
}

/// Were the offer mined, the cheater would pay it and we would take its output.
#[test]
fn a_cheaters_offer_for_a_revoked_htlc_is_not_outbid() {
    for (sats, offer_sat) in
        [(vec![9_000_000], 20_000), (vec![9_000_000], 2_000_000), (alike(100, 1_000), 60_000)]
    {
        let mut world = rival::world();
        let targets = claimed(&mut world, Close::Revoked, Offered, &sats).targets;
        let offer = rival::claim(&mut world, &targets, offer_sat, 1);
        world.chain.broadcast(std::slice::from_ref(&offer)).unwrap();
        world.wait(5_000);
        assert_eq!(world.chain.mempool_spender(targets[0].outpoint), Some(offer.compute_txid()));
        world.chain.broadcast(&[rival::withdrawal(&offer, offer_sat + 500)]).unwrap();
        world.wait(1_000);
        world.mine(1);
        assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
        assert!(
            world.fees_and_anchors().0 < 2_000 + 600 * sats.len() as u64,
            "{:?}",
            world.fees_and_anchors()
        );
    }
}

/// The pins pay under 1 sat/vB for every 10 that blocks ask.
#[test]
fn a_pin_on_a_revoked_htlc_is_outbid_once_a_block_has_passed_it_over() {
    for (sats, pinned, fee_sat) in [
        ([9_000_000, 200_000], 0..1, 50_000),
        ([9_000_000, 200_000], 1..2, 50_000),
        ([300_000, 200_000], 0..2, 120_000),
    ] {
        let mut world = rival::world();
        world.set_fees(20, 1);
        let targets = closed(&mut world, Close::Revoked, Offered, &sats).targets;
        let pin = rival::claim(&mut world, &targets[pinned], fee_sat, 1_000);
        world.chain.broadcast(&[pin]).unwrap();
        world.wait(1_000);
        world.mine(2);
        assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)), "{sats:?}");
    }
}

/// Each pin comes once the penalty has dealt with the one before, and all of the replicas have forgotten that.
#[test]
fn pins_on_revoked_htlcs_cost_under_a_hundredth_of_the_channel_in_all() {
    for thousandths in [1, 3, 7] {
        let mut world = rival::world();
        world.set_fees(20, 1);
        let Closed { id, targets, .. } = closed(&mut world, Close::Revoked, Offered, &alike(4, 5_000_000));
        let channel_sat = world.state(id).params().funding.value_sat;
        let fee_sat = channel_sat * thousandths / 1000;
        let mut pins = Vec::from_iter(
            targets.iter().map(|target| rival::claim(&mut world, &[*target], 2_000_000, 2_200)),
        );
        world.set_fees(30, 1);
        pins.iter().for_each(|pin| world.chain.broadcast(std::slice::from_ref(pin)).unwrap());
        world.wait(1_000);
        for target in &targets {
            world.chain.broadcast(&[rival::withdrawal(&pins.remove(0), 2_100_000)]).unwrap();
            let pin = rival::claim(&mut world, &[*target], fee_sat, 2_200);
            world.chain.broadcast(&[pin]).unwrap();
            world.restart_all();
            world.wait(2_000);
            world.mine(2);
        }
        assert!(world.fees_and_anchors().0 < channel_sat / 100, "{:?}", world.fees_and_anchors());
        assert_eq!(targets.iter().all(|target| is_taken(&world, target.outpoint)), thousandths == 1);
    }
}

/// The channel has 100,000,000 sat. A dearer pin costs us only time.
#[test]
fn a_pin_delays_a_penalty_only_by_offering_a_third_of_its_htlc_or_eight_thousandths_of_the_channel() {
    for (sat, fee_sat, is_in_time) in [
        (9_000_000, 800_000, true),
        (9_000_000, 2_000_000, false),
        (900_000, 300_000, true),
        (900_000, 350_000, false),
    ] {
        let mut world = rival::world();
        world.set_fees(30, 1);
        let targets = closed(&mut world, Close::Revoked, Offered, &[sat]).targets;
        let pin = rival::claim(&mut world, &targets, fee_sat, 2_200);
        world.chain.broadcast(std::slice::from_ref(&pin)).unwrap();
        world.wait(1_000);
        world.mine(3);
        let fees = world.fees_and_anchors().0;
        assert!(is_in_time || fees < fee_sat, "{fees} is over its budget");
        if !is_taken(&world, targets[0].outpoint) {
            assert!(!is_in_time, "{fee_sat}");
            world.chain.broadcast(&[rival::withdrawal(&pin, fee_sat + 1_000)]).unwrap();
            world.wait(1_000);
            world.mine(1);
            assert!(is_taken(&world, targets[0].outpoint));
        }
    }
}

/// Blocks now ask more than their commitment pays.
#[test]
fn an_htlc_does_not_wait_for_a_commitment_that_a_reorg_has_undone() {
    let mut world = rival::world();
    let Closed { id, targets, expiry } = closed(&mut world, Close::Theirs, Received, &[3_000_000]);
    world.leap(expiry - 5 - world.height());
    world.set_fees(20, 1);
    world.chain.reorg(25).unwrap();
    world.save_facts(id, vec![quorum::Fact::Preimage(preimage(0))]);
    world.wait(12_000);
    world.mine(expiry - world.height());
    assert!(is_taken(&world, targets[0].outpoint));
}

#[test]
fn blocks_that_we_left_to_their_close_do_not_raise_our_bid() {
    let mut world = rival::world();
    let id = world.open();
    world.set_fees(50, 1);
    world.chain.broadcast(&[world.theirs(id, 0).tx]).unwrap();
    world.close(&[id], 8);
    world.mine(8);
    let least = close_cost(FeeRate::from_sat_per_vb_u32(50)).to_sat();
    assert!(world.is_closed(id) && world.fees_and_anchors().0 < least * 3 / 2);
}

/// The commitment pays the going rate when it is sent. At the higher rate, one fee coin is too few for the bid.
#[test]
fn a_commitment_with_htlcs_can_be_bumped_though_the_peer_fills_its_cluster() {
    for sat_vb in [50, 450] {
        let mut world = rival::world();
        let (id, _) = due_to_close(&mut world);
        world.close(&[id], 6);
        world.wait(1000);
        let ours = world.sent[0].package[0].clone();
        let fills = |vb: &u64| {
            // Each try replaces what got in of the one before.
            let children = rival::children(&mut world, id, &ours, *vb, 110_000 + 140 * (101_000 - vb));
            children.into_iter().all(|child| world.chain.broadcast(&[child]).is_ok())
        };
        (100_000..101_000).rev().step_by(86).find(fills).unwrap();
        world.set_fees(sat_vb, 1);
        world.wait(1000);
        world.mine(6);
        assert!(world.is_closed(id), "at {sat_vb} sat/vB");
    }
}

#[test]
fn a_rejected_transaction_is_not_sent_again_until_something_changes() {
    let mut world = rival::world();
    let id = world.open();
    world.close(&[id], 1);
    world.wait(1000);
    let ours = world.sent[0].package[0].clone();
    for child in rival::children(&mut world, id, &ours, 100_700, 110_000) {
        world.chain.broadcast(&[child]).unwrap();
    }
    world.set_fees(50, 1);
    world.wait(60_000);
    let rejected = Vec::from_iter(world.sent.iter().filter(|sent| sent.outcome.is_err()));
    let attempts = BTreeSet::from_iter(rejected.iter().map(|sent| sent.by));
    assert!(!rejected.is_empty() && rejected.len() == attempts.len(), "{} were rejected", rejected.len());
}
