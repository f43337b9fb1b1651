//! Two of our nodes have a channel with each other, so two of our channels are on one funding output.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut, Witness};
use channel::Direction::{self, Offered, Received};
use channel::{
    ANCHOR_SAT, ChannelId, ChannelName, ChannelParams, Closing, Commitment, CounterpartyCommitment, Funding,
    HolderCommitment, NodeId, Party, Side, Step, commitment_weight, tx,
};
use quorum::{Condition, Event, Fact, Spender};
use writer::{Operation, Reply};

use crate::budgets::{holding, htlc, preimage};
use crate::mempool::{Close, closed, is_taken};
use crate::rival::{self, Target};
use crate::stories::{outline, shown};
use crate::world::{Disk, World};

const PAYER: ChannelName = NodeId(0x9a).channel(ChannelId(1));
const PAYEE: ChannelName = NodeId(0x9b).channel(ChannelId(1));
const FUNDING_SAT: u64 = 10_000_000;
const PAYEES_SAT: u64 = 1_000_000;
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
        limits: None,
        close_script: Vec::new(),
    }
}

/// As that end sees it. The HTLC, if there is one, expires at this height.
fn commitment(id: ChannelName, number: u64, expiry: Option<u32>, payees: u64) -> Commitment {
    let direction: Direction = if id == PAYER { Offered } else { Received };
    let htlcs = Vec::from_iter(expiry.map(|expiry| htlc(direction, 0, HTLC_SAT, expiry)));
    let fee_sat = commitment_weight(htlcs.len()).to_wu() * 625 / 1000;
    let anchors = if payees == 0 && htlcs.is_empty() { 1 } else { 2 };
    let payers = FUNDING_SAT - payees - fee_sat - anchors * ANCHOR_SAT - HTLC_SAT * htlcs.len() as u64;
    let (to_holder_sat, to_counterparty_sat) = if id == PAYER { (payers, payees) } else { (payees, payers) };
    Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs: htlcs.into() }
}

/// Each end signs the other's commitment, saves its own, and revokes the one before.
fn advance(world: &mut World, number: u64, expiry: Option<u32>, payees_sat: u64) {
    let empty =
        Step { open: None, holder: None, counterparty: None, revocation: None, own_fees: Default::default() };
    let signed = [(PAYER, PAYEE), (PAYEE, PAYER)].map(|(channel, other)| {
        world.act_as(channel.node);
        let point = world.signer().commitment_point(other, number);
        let theirs =
            CounterpartyCommitment { commitment: commitment(channel, number, expiry, payees_sat), point };
        let open = (number == 0).then(|| Arc::new(params(world, channel, other)));
        let step = Step { open, counterparty: Some(Arc::new(theirs)), ..empty.clone() };
        let Ok(Reply::Saved(saved)) = world.run(Operation::Update { channel, step }) else {
            panic!("not saved")
        };
        (other, saved.signatures.unwrap())
    });
    for (channel, counterparty_signatures) in signed {
        world.act_as(channel.node);
        let ours = HolderCommitment {
            commitment: commitment(channel, number, expiry, payees_sat),
            counterparty_signatures,
        };
        let step = Step { holder: Some(Arc::new(ours)), ..empty.clone() };
        let Ok(Reply::Saved(saved)) = world.run(Operation::Update { channel, step }) else {
            panic!("not saved")
        };
        if let Some((number, secret)) = saved.secret {
            let other = if channel == PAYER { PAYEE } else { PAYER };
            world.act_as(other.node);
            world.save_facts(other, vec![Fact::Revocation(channel::Revocation { number, secret })]);
        }
    }
}

fn with_the_channel(mut world: World) -> World {
    let script_pubkey = tx::funding_script(&params(&world, PAYER, PAYEE)).to_p2wsh();
    world.mint(funding(), TxOut { value: Amount::from_sat(FUNDING_SAT), script_pubkey });
    advance(&mut world, 0, None, PAYEES_SAT);
    world.set_fees(10, 1);
    world
}

/// Returns the height at which the HTLC expires.
fn world_with_an_htlc() -> (World, u32) {
    let mut world = with_the_channel(World::new());
    let expiry = world.height() + 30;
    advance(&mut world, 1, Some(expiry), PAYEES_SAT);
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

/// Who closed the channel and what was swept, as the payer and the payee are told.
fn stories(world: &mut World) -> [(Spender, u64); 2] {
    [PAYER, PAYEE].map(|end| {
        world.act_as(end.node);
        let close = *shown(world, end).confirmed().unwrap();
        (close.by, close.swept_sat)
    })
}

/// All of the channel reaches the sweep address, but for what ordinary fees take.
fn assert_swept_cheaply(world: &mut World) {
    world.mine(3);
    for _ in 0..3 {
        world.leap(150);
        world.mine(2);
    }
    let lost = FUNDING_SAT - world.held_by(world.signer().sweep_script());
    assert_eq!(FUNDING_SAT - stories(world).iter().map(|(_, swept_sat)| swept_sat).sum::<u64>(), lost);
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
fn a_payer_that_leaves_an_htlc_to_the_other_end_is_told_that_it_is_paid() {
    for closer in [PAYER, PAYEE] {
        let (mut world, expiry) = world_with_an_htlc();
        close(&mut world, closer);
        world.wait(1000);
        world.mine(2);
        replicas_send(&mut world, false);
        save_preimage(&mut world);
        world.mine(expiry + 12 - world.height());
        assert!(
            world.told.contains(&(PAYER.node, Event::Preimage { channel: PAYER, preimage: preimage(0) }))
        );
        assert!(!world.told.iter().any(|(_, event)| matches!(event, Event::HtlcUnclaimed { .. })));
    }
}

/// A payment has crossed both nodes, and the second has paid it onward. Then its payer closes.
#[test]
fn a_forward_over_both_ends_is_claimed_though_their_channel_cannot_close() {
    for is_paid in [true, false] {
        let (mut world, expiry) = world_with_an_htlc();
        // It takes the id that both ends have.
        world.act_as(NodeId::FIRST);
        world.open();
        world.act_as(PAYER.node);
        let incoming = world.open();
        let last = world.carry(incoming, &[htlc(Received, 0, HTLC_SAT, expiry + 40)]).unwrap();
        if is_paid {
            save_preimage(&mut world);
        }
        world.wait(1000);
        for replica in 0..3 {
            world.machine(replica).disk = Disk::default();
            world.start(replica, Condition::Blank);
        }
        world.wait(8000);
        world.act_as(PAYER.node);
        let close = rival::commitment(&world, incoming, &last);
        let vout = close.output.iter().position(|output| output.value.to_sat() == HTLC_SAT).unwrap();
        let owed = OutPoint::new(close.compute_txid(), vout as u32);
        world.give_to_miner([close]);
        world.mine(1);
        world.wait(8000);
        world.mine(10);
        assert!(world.chain.spender(funding()).is_none());
        assert_eq!(world.chain.spender(owed).is_some(), is_paid);
    }
}

#[test]
fn an_htlc_whose_preimage_neither_end_has_is_timed_out() {
    for closer in [PAYER, PAYEE] {
        let mut world = expired_after_a_close(closer);
        assert_swept_cheaply(&mut world);
        let by =
            [PAYER, PAYEE].map(|end| if end == closer { Spender::Holder } else { Spender::Counterparty });
        assert_eq!(stories(&mut world).map(|(by, _)| by), by);
        let mut failures =
            world.told.iter().filter(|(_, event)| matches!(event, Event::HtlcFailed { .. })).peekable();
        assert!(failures.peek().is_some() && failures.all(|(node, _)| *node == PAYER.node));
    }
}

/// A node orders a close as soon as its peer tells it of one.
#[test]
fn the_end_that_closes_second_adds_no_fee_to_the_firsts() {
    for ends in [[PAYER, PAYEE], [PAYEE, PAYER]] {
        let (mut world, _) = world_with_an_htlc();
        for end in ends {
            close(&mut world, end);
            world.wait(5000);
        }
        world.mine(1);
        assert_eq!(world.fees_and_anchors().1, 1);
        assert_swept_cheaply(&mut world);
    }
}

#[test]
fn ends_that_close_at_once_through_slow_mempools_meet_the_earlier_deadline_cheaply() {
    for blocks in [[1, 1], [2, 2], [2, 6], [6, 2], [1, 20]] {
        let (mut world, _) = world_with_an_htlc();
        save_preimage(&mut world);
        let slow = simchain::NodeSettings { relay_ms: 2_000, ..Default::default() };
        quorum::replicas().for_each(|replica| world.chain.set_node(replica, slow));
        for (end, blocks) in [PAYER, PAYEE].into_iter().zip(blocks) {
            world.act_as(end.node);
            world.close(&[end], blocks);
        }
        for _ in 0..blocks[0].min(blocks[1]) {
            world.wait(30_000);
            world.chain.mine();
        }
        assert!(world.chain.confirmed_spender(funding()).is_some(), "{blocks:?}");
        println!("{blocks:?}: {:?}", world.fees_and_anchors());
        // One close takes about 4,600 sat.
        assert!(world.fees_and_anchors().0 < 15_000, "{blocks:?}");
    }
}

#[test]
fn each_end_of_a_cooperative_close_is_shown_its_own_output() {
    [PAYEES_SAT, 0].into_iter().for_each(close_cooperatively);
}

fn close_cooperatively(payees_sat: u64) {
    let mut world = with_the_channel(World::new());
    advance(&mut world, 1, None, payees_sat);
    let (script, sats) =
        (world.signer().sweep_script().to_bytes(), [FUNDING_SAT - payees_sat - 2_000, payees_sat]);
    let terms = |end: usize| Closing {
        to_holder_sat: sats[end],
        to_counterparty_sat: sats[1 - end],
        holder_script: script.clone(),
        counterparty_script: script.clone(),
    };
    let [payers, payees] = [(0, PAYER), (1, PAYEE)].map(|(end, channel)| {
        world.act_as(channel.node);
        let reply =
            world.run(Operation::Close { channel, within_blocks: 6, closing: Some(terms(end).into()) });
        let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
        signature
    });
    let params = params(&world, PAYER, PAYEE);
    let mut closing = tx::closing_tx(&params, &terms(0));
    closing.input[0].witness = tx::funding_witness(&params, &payers, &payees).unwrap();
    world.give_to_miner([closing]);
    world.mine(2);
    assert_eq!(stories(&mut world), sats.map(|sat| (Spender::Cooperative, sat)));
}

/// Only a thief of the seed, or a cluster on old disks, could publish it.
#[test]
fn a_revoked_state_of_one_end_is_punished_by_the_other_and_raises_an_alarm() {
    let mut world = with_the_channel(rival::world());
    let expiry = Some(world.height() + 30);
    advance(&mut world, 1, expiry, PAYEES_SAT);
    let (params, point) = (params(&world, PAYER, PAYEE), world.signer().commitment_point(PAYER, 0));
    let revoked =
        tx::CommitmentTx::build(&params, Side::Holder, point, &commitment(PAYER, 0, None, PAYEES_SAT))
            .unwrap()
            .tx;
    world.give_to_miner([revoked.clone()]);
    world.mine(4);
    assert!(world.is_punished(&revoked));
    world.wait(30_000);
    let swept_sat = world.held_by(world.signer().sweep_script());
    assert_eq!(stories(&mut world), [(Spender::Unknown, 0), (Spender::Revoked, swept_sat)]);
    assert!(FUNDING_SAT - swept_sat < 20_000 && !outline(&world, 0, PAYER).contains(&"penalty".to_owned()));
    assert!(world.events.iter().any(|event| matches!(event, Event::Alarm { channel: Some(PAYER), .. })));
}

const SIBLINGS_KEY: [u8; 33] = [2; 33];

fn siblings_script() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&Hash::hash(&SIBLINGS_KEY))
}

fn with_a_sibling() -> World {
    let mut world = rival::world();
    world.machines.iter_mut().for_each(|machine| machine.siblings = vec![(siblings_script(), None)]);
    world.restart_all();
    world.set_fees(10, 1);
    world
}

/// Its witness shows the sibling's key, whether or not the coin `is_siblings`.
fn with_a_coin(world: &mut World, target: Target, fee_sat: u64, is_siblings: bool) -> Transaction {
    let coin = Target { outpoint: funding(), sat: 250_000, preimage: None };
    let script_pubkey = if is_siblings { siblings_script() } else { siblings_script().to_p2wsh() };
    world.mint(coin.outpoint, TxOut { value: Amount::from_sat(coin.sat), script_pubkey });
    let mut spend = rival::spending(&[target, coin], fee_sat, 1);
    spend.input[1].witness = Witness::from_slice(&[&[1; 72][..], &SIBLINGS_KEY]);
    spend
}

#[test]
fn a_close_that_a_sibling_pays_enough_for_gets_no_second_child() {
    for (is_siblings, fee_sat, children) in [(true, 9_000, 0), (false, 9_000, 1), (true, 1_000, 1)] {
        let mut world = with_a_sibling();
        let id = world.open();
        let contents = world.update_with(id, 0, 0, holding(1_000_000, &[]));
        let theirs = rival::commitment(&world, id, &contents);
        let script = tx::anchor_script(world.state(id).params(), Side::Counterparty).to_p2wsh();
        let vout = theirs.output.iter().position(|output| output.script_pubkey == script).unwrap() as u32;
        let anchor =
            Target { outpoint: OutPoint::new(theirs.compute_txid(), vout), sat: ANCHOR_SAT, preimage: None };
        let child = with_a_coin(&mut world, anchor, fee_sat, is_siblings);
        world.chain.broadcast(&[theirs, child]).unwrap();
        world.close(&[id], 1);
        world.wait(5000);
        world.mine(1);
        assert_eq!(
            (world.is_closed(id), world.fees_and_anchors().1),
            (true, children),
            "{is_siblings} {fee_sat}"
        );
    }
}

#[test]
fn a_timeout_leaves_an_htlc_to_a_sibling_that_has_its_preimage_until_that_gives_up() {
    for (close, gives_up) in [(Close::Theirs, false), (Close::Ours, false), (Close::Theirs, true)] {
        let mut world = with_a_sibling();
        let closed = closed(&mut world, close, Offered, &[HTLC_SAT]);
        let target = closed.targets[0];
        world.leap(closed.expiry - 1 - world.height());
        world.chain.mine();
        let mut theirs = with_a_coin(&mut world, target, 2_500, true);
        if close == Close::Ours {
            // On our commitment it needs no coin, and pays the operator directly.
            theirs = rival::spending(&[target], 1_500, 1);
            theirs.output[0].script_pubkey = world.signer().sweep_script().into();
        }
        world.chain.broadcast(std::slice::from_ref(&theirs)).unwrap();
        world.wait(10_000);
        assert_eq!(world.chain.mempool_spender(target.outpoint), Some(theirs.compute_txid()));
        if gives_up {
            let coin = Target { outpoint: funding(), sat: 250_000, preimage: None };
            world.chain.broadcast(&[rival::spending(&[coin], 10_000, 1)]).unwrap();
        }
        world.mine(9);
        assert_eq!(is_taken(&world, target.outpoint), gives_up);
    }
}
