//! Two of our nodes have a channel with each other, so two of our channels are on one funding output.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, TxOut};
use channel::Direction::{self, Offered, Received};
use channel::{
    ANCHOR_SAT, ChannelId, ChannelName, ChannelParams, Commitment, CounterpartyCommitment, Funding,
    HolderCommitment, NodeId, Party, Step, commitment_weight, tx,
};
use quorum::{Event, Fact, Operation, Reply};

use crate::budgets::{htlc, preimage};
use crate::world::World;

const PAYER: ChannelName = NodeId(0x9a).channel(ChannelId(1));
const PAYEE: ChannelName = NodeId(0x9b).channel(ChannelId(1));
const FUNDING_SAT: u64 = 10_000_000;
const HTLC_SAT: u64 = 3_000_000;

fn funding() -> OutPoint {
    OutPoint::new(bitcoin::Txid::from_byte_array([9; 32]), 0)
}

fn params(world: &World, id: ChannelName, other: ChannelName) -> ChannelParams {
    let party = |id| Party { keys: world.signer().basepoints(id), to_self_delay: 144 };
    ChannelParams {
        funding: Funding { txid: funding().txid.to_byte_array(), vout: 0, value_sat: FUNDING_SAT },
        holder_is_funder: id == PAYER,
        holder: party(id),
        counterparty: party(other),
    }
}

/// As that end sees it. The HTLC, if there is one, expires at this height.
fn commitment(id: ChannelName, number: u64, expiry: Option<u32>) -> Commitment {
    let direction: Direction = if id == PAYER { Offered } else { Received };
    let htlcs = Vec::from_iter(expiry.map(|expiry| htlc(direction, 0, HTLC_SAT, expiry)));
    let fee_sat = commitment_weight(htlcs.len()).to_wu() * 625 / 1000;
    let payees = 1_000_000;
    let payers = FUNDING_SAT - payees - fee_sat - 2 * ANCHOR_SAT - HTLC_SAT * htlcs.len() as u64;
    let (to_holder_sat, to_counterparty_sat) = if id == PAYER { (payers, payees) } else { (payees, payers) };
    Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs: htlcs.into() }
}

/// Each end signs the other's commitment, and then saves its own.
fn advance(world: &mut World, number: u64, expiry: Option<u32>) {
    let empty = Step { open: None, holder: None, counterparty: None, revocation: None };
    let signed = [(PAYER, PAYEE), (PAYEE, PAYER)].map(|(channel, other)| {
        world.act_as(channel.node);
        let point = world.signer().commitment_point(other, number);
        let theirs = CounterpartyCommitment { commitment: commitment(channel, number, expiry), point };
        let open = (number == 0).then(|| Arc::new(params(world, channel, other)));
        let step = Step { open, counterparty: Some(Arc::new(theirs)), ..empty.clone() };
        let Ok(Reply::Saved(saved)) = world.run(Operation::Update { channel, step }) else {
            panic!("not saved")
        };
        (other, saved.signatures.unwrap())
    });
    for (channel, counterparty_signatures) in signed {
        world.act_as(channel.node);
        let ours =
            HolderCommitment { commitment: commitment(channel, number, expiry), counterparty_signatures };
        world
            .run(Operation::Update { channel, step: Step { holder: Some(Arc::new(ours)), ..empty.clone() } })
            .unwrap();
    }
}

/// Returns the height at which the HTLC expires.
fn world_with_an_htlc() -> (World, u32) {
    let mut world = World::new();
    let script_pubkey = tx::funding_script(&params(&world, PAYER, PAYEE)).to_p2wsh();
    world.mint(funding(), TxOut { value: Amount::from_sat(FUNDING_SAT), script_pubkey });
    let expiry = world.height() + 30;
    advance(&mut world, 0, None);
    advance(&mut world, 1, Some(expiry));
    world.set_fees(10, 1);
    (world, expiry)
}

fn close(world: &mut World, end: ChannelName) {
    world.act_as(end.node);
    world.close(&[end], 2);
}

fn save_preimage(world: &mut World) {
    world.act_as(PAYEE.node);
    world.save_facts(PAYEE, vec![Fact::Preimage(preimage(0))]);
}

fn expired_after_a_close(closer: ChannelName) -> World {
    let (mut world, expiry) = world_with_an_htlc();
    close(&mut world, closer);
    world.wait(1000);
    world.mine(2);
    world.leap(expiry - world.height());
    world
}

/// All of the channel reaches the sweep address, but for what ordinary fees take.
fn assert_swept_cheaply(world: &mut World) {
    world.mine(3);
    for _ in 0..3 {
        world.leap(150);
        world.mine(2);
    }
    let swept = world.chain.coins().filter(|(_, coin)| *coin.script_pubkey == *world.signer().sweep_script());
    let lost = FUNDING_SAT - swept.map(|(_, coin)| coin.value.to_sat()).sum::<u64>();
    assert!(lost < 20_000 && world.fees_and_anchors().0 < 50_000, "{lost} {:?}", world.fees_and_anchors());
    assert!(
        [PAYER, PAYEE].iter().all(|id| world.told.contains(&(id.node, Event::Resolved { channel: *id })))
    );
    assert!(!world.has_alarm("no known state"));
}

#[test]
fn both_ends_are_closed_by_one_commitment() {
    let (mut world, _) = world_with_an_htlc();
    save_preimage(&mut world);
    replicas_send(&mut world, false);
    [PAYER, PAYEE].into_iter().for_each(|end| close(&mut world, end));
    world.wait(1000);
    replicas_send(&mut world, true);
    world.wait(10_000);
    let accepted = world.sent.iter().filter(|sent| sent.outcome.is_ok());
    let last = std::collections::BTreeSet::from_iter(
        accepted.map(|sent| sent.package.last().unwrap().compute_txid()),
    );
    assert_eq!(last.len(), 1);
    assert_swept_cheaply(&mut world);
}

fn replicas_send(world: &mut World, may_send: bool) {
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = !may_send);
}

/// One end could time the HTLC out while the other claims it by preimage.
#[test]
fn the_ends_do_not_outbid_each_other_for_an_expired_htlc() {
    for closer in [PAYER, PAYEE] {
        let mut world = expired_after_a_close(closer);
        save_preimage(&mut world);
        world.wait(20_000);
        assert_swept_cheaply(&mut world);
        assert!(
            world.told.contains(&(PAYER.node, Event::Preimage { channel: PAYER, preimage: preimage(0) }))
        );
    }
}

#[test]
fn an_htlc_whose_preimage_neither_end_has_is_timed_out() {
    for closer in [PAYER, PAYEE] {
        let mut world = expired_after_a_close(closer);
        assert_swept_cheaply(&mut world);
    }
}
