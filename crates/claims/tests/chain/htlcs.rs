//! HTLC deadlines, claims and preimages.

use bitcoin::absolute::LockTime;
use bitcoin::{Amount, OutPoint, Script, Sequence, Transaction, TxIn, TxOut, Witness};
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Commitment, Direction, Htlc, Step};
use quorum::{Event, Fact, Role};
use writer::{Operation, Writer};

use crate::world::{Machine, World, without_anchors};

/// Makes `htlcs` the commitment's only ones, paid for out of both balances.
fn only(htlcs: &[Htlc]) -> impl Fn(&mut Commitment) {
    move |commitment| {
        for htlc in htlcs {
            match htlc.direction {
                Offered => commitment.to_holder_sat -= htlc.amount_sat(),
                Received => commitment.to_counterparty_sat -= htlc.amount_sat(),
            }
        }
        commitment.htlcs = htlcs.into();
    }
}

fn htlc(direction: Direction, preimage: channel::Preimage, cltv_expiry: u32) -> Htlc {
    Htlc { direction, amount_msat: 30_000_000, payment_hash: preimage.hash(), cltv_expiry }
}

const PREIMAGE: channel::Preimage = channel::Preimage([9; 32]);

fn with_one(world: &mut World, direction: Direction, expiry: u32) -> (ChannelName, Commitment) {
    let (id, htlcs) = (world.open(), [htlc(direction, PREIMAGE, world.height() + expiry)]);
    (id, world.update_with(id, 0, 0, only(&htlcs)))
}

#[test]
fn an_offered_htlc_closes_the_channel_two_blocks_after_it_expires() {
    let mut world = World::new();
    let (id, commitment) = with_one(&mut world, Offered, 10);
    world.leap(11);
    assert!(!world.is_sealed_anywhere(id));
    world.mine(2);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(commitment.to_holder_sat + 30_000);
}

#[test]
fn a_received_htlc_closes_the_channel_18_blocks_early_only_if_we_hold_its_preimage() {
    let mut world = World::new();
    let ((known, commitment), unknown) = (with_one(&mut world, Received, 30), world.open());
    world.update_with(
        unknown,
        0,
        0,
        only(&[htlc(Received, channel::Preimage([8; 32]), world.height() + 30)]),
    );
    world.save_facts(known, vec![Fact::Preimage(PREIMAGE)]);
    world.leap(11);
    assert!(!world.is_sealed_anywhere(known));
    world.mine(2);
    assert!(world.is_closed(known));
    assert!(!world.is_sealed_anywhere(unknown));
    world.update(unknown, 0, 0);
    world.assert_coins_add_up(commitment.to_holder_sat + 30_000);
}

#[test]
fn htlcs_are_claimed_on_either_sides_commitment() {
    for ours in [true, false] {
        let mut world = World::new();
        let id = world.open();
        for (htlcs, expiry) in [(6, 40), (12, 45)] {
            world.update(id, htlcs, expiry);
        }
        world.fulfil(id);
        world.set_fees(20, 5);
        if ours {
            world.close(&[id], 6)
        } else {
            drop(world.publish(id, 2))
        }
        world.mine(3);
        world.assert_coins_add_up(world.ours(id, &[Offered, Received]));
    }
}

/// electrum 7906 and lnd 8531.
#[test]
fn a_replica_that_wakes_to_long_settled_htlcs_closes_nothing() {
    let mut world = World::new();
    let ids: Vec<_> = (0..10).map(|_| with_one(&mut world, Offered, 10).0).collect();
    world.wait(500);
    world.kill(3);
    world.machine(4).is_paused = true;
    ids.iter().for_each(|id| world.update(*id, 0, 0));
    world.leap(50);
    // They wake with only each other to ask, and then with a majority.
    world.start(3, quorum::Condition::Witnessed);
    world.machine(4).is_paused = false;
    for side in [vec![3, 4], vec![2, 3, 4]] {
        world.connected = side;
        world.mine(3);
    }
    assert!(world.sent.is_empty() && !ids.iter().any(|id| world.is_sealed_anywhere(*id)));
    world.heal();
    world.assert_coins_add_up(0);
}

/// electrum 6122.
#[test]
fn a_preimage_on_any_kind_of_commitment_is_used_on_every_channel() {
    for kind in ["ours", "theirs", "revoked"] {
        let mut world = World::new();
        let outgoing = world.open();
        world.update(outgoing, 8, 60);
        let state = world.state(outgoing);
        let forwarded = *state.commitment().htlcs.iter().find(|htlc| htlc.direction == Offered).unwrap();
        let preimage = state.preimage(&forwarded.payment_hash).unwrap();
        let (incoming, htlcs) = (world.open(), [htlc(Received, preimage, forwarded.cltv_expiry + 40)]);
        let commitment = world.update_with(incoming, 0, 0, only(&htlcs));

        let mut ours = commitment.to_holder_sat + 30_000 + world.ours(outgoing, &[]);
        let claims = if kind == "ours" {
            world.close(&[outgoing], 6);
            world.mine(2);
            state.claim_from_holder(world.signer().commitment_point(outgoing, 1), world.height()).unwrap()
        } else {
            if kind == "revoked" {
                ours += without_anchors(&world.theirs(outgoing, 1).tx) - world.ours(outgoing, &[]);
                world.update(outgoing, 0, 0);
            }
            let published = world.publish(outgoing, 1);
            world.mine(1);
            published.second_stage(world.height(), true)
        };
        // No replica is up to see the block.
        quorum::replicas().for_each(|replica| world.kill(replica));
        world.give_to_miner(claims);
        world.mine(1);
        world.restart_all();
        world.mine(2);
        assert!(world.events.contains(&Event::Preimage { channel: outgoing, preimage }), "{kind}");
        let knows = |machine: &crate::world::Machine| {
            machine.disk.image.channels[&incoming].preimages().eq([preimage])
        };
        assert!(world.machines.iter().all(knows), "{kind}");

        world.restart_all();
        world.leap(htlcs[0].cltv_expiry - 18 - world.height());
        // Two of these are the node's grace after an outage.
        world.mine(3);
        assert!(world.is_closed(incoming), "{kind}");
        world.assert_coins_add_up(ours);
    }
}

/// LDK PR 4854 and 4154.
#[test]
fn twin_htlcs_are_each_claimed_also_when_the_preimage_comes_after_the_freeze() {
    for ours in [true, false] {
        let mut world = World::new();
        let (id, height, other) = (world.open(), world.height(), channel::Preimage([8; 32]));
        let twins = [(Offered, other), (Received, PREIMAGE)].map(|(direction, preimage)| {
            [60, 30, 45, 30].map(|expiry| htlc(direction, preimage, height + expiry))
        });
        let commitment = world.update_with(id, 0, 0, only(twins.as_flattened()));
        if ours {
            world.close(&[id], 6)
        } else {
            drop(world.publish_edited(id, &commitment))
        }
        world.mine(3);
        world.save_facts(id, vec![Fact::Preimage(PREIMAGE)]);
        while world.height() < height + 62 {
            world.leap(5);
        }
        world.assert_coins_add_up(commitment.to_holder_sat + 8 * 30_000);
        assert!(world.sent.iter().all(|sent| sent.outcome.is_ok()), "a claim went out before its own expiry");
    }
}

/// On their commitment such twins share a script, so no output can be told to be the early one.
#[test]
fn a_channel_is_kept_until_the_last_of_its_twin_htlcs_has_long_expired() {
    let mut world = World::new();
    let (id, height) = (world.open(), world.height());
    let twins = [30, 300].map(|expiry| htlc(Received, PREIMAGE, height + expiry));
    let commitment = world.update_with(id, 0, 0, only(&twins));
    world.publish_edited(id, &commitment);
    world.mine(3);
    world.leap(200);
    world.mine(1);
    assert!(!world.events.contains(&Event::Resolved { channel: id }));
    world.save_facts(id, vec![Fact::Preimage(PREIMAGE)]);
    world.mine(1);
    world.assert_coins_add_up(commitment.to_holder_sat + 2 * 30_000);
}

#[test]
fn a_slow_rival_claim_that_pays_us_dust_is_not_taken_for_ours() {
    for ours in [true, false] {
        let mut world = World::on(simchain::Chain::without_script_checks(), &[250_000; 20]);
        let (id, commitment) = with_one(&mut world, Offered, 10);
        if ours {
            world.close(&[id], 6)
        } else {
            drop(world.publish_edited(id, &commitment))
        }
        world.mine(3);
        let closed = world.chain.spender(world.funding(id)).unwrap().transaction;
        let vout = closed.output.iter().position(|output| output.value.to_sat() == 30_000).unwrap();
        let contested = OutPoint::new(closed.compute_txid(), vout as u32);

        // It pays more than our claim would in all, at half the going rate.
        world.set_fees(20, 1);
        let pay = |sat, script: &Script| TxOut { value: Amount::from_sat(sat), script_pubkey: script.into() };
        let mut output = vec![pay(1_000, &world.state(id).payout_script()); 20];
        output.push(pay(1_000, world.signer().fee_script()));
        let input = TxIn {
            previous_output: contested,
            sequence: Sequence(1),
            witness: Witness::from_slice(&[[1]; 3]),
            ..TxIn::default()
        };
        let rival =
            Transaction { input: vec![input], output, lock_time: LockTime::ZERO, ..(*closed).clone() };
        world.chain.broadcast(std::slice::from_ref(&rival)).unwrap();
        world.leap(commitment.htlcs[0].cltv_expiry - world.height());
        world.mine(1);
        let winner = world.chain.confirmed_spender(contested);
        assert!(winner.is_some_and(|txid| txid != rival.compute_txid()), "{ours}");
    }
}

/// Channels with an HTLC that falls due in 12 blocks, each with the one step that would lift that deadline.
fn steps_that_lift_a_deadline() -> Vec<(World, ChannelName, Step)> {
    let our_commitment = |(direction, expiry)| {
        let mut world = World::new();
        let (id, _) = with_one(&mut world, direction, expiry);
        world.save_facts(id, vec![Fact::Preimage(PREIMAGE)]);
        let mut theirs = world.next_step(id, 0, 0);
        let step = Step { holder: theirs.holder.take(), ..Step::default() };
        world.save(id, theirs).unwrap();
        world.revoke_previous(id);
        (world, id, step)
    };
    let their_revocation = || {
        let mut world = World::new();
        let (id, _) = with_one(&mut world, Offered, 10);
        let step = world.next_step(id, 0, 0);
        world.save(id, step).unwrap();
        let state = world.state(id);
        let step = Step { revocation: Some(state.revocation_of(state.number() - 1)), ..Step::default() };
        (world, id, step)
    };
    vec![our_commitment((Offered, 10)), our_commitment((Received, 30)), their_revocation()]
}

/// Leaves only clients that cannot write.
fn kill_the_nodes(world: &mut World) {
    let now = world.now;
    world.writers.fill_with(|| Writer::new(Role::Operator, 0, now));
}

/// A rival update on a replica that is away may yet replace the tail, and bring the HTLC back too late.
#[test]
fn an_update_that_was_never_saved_lifts_no_deadline() {
    for (mut world, id, step) in steps_that_lift_a_deadline() {
        world.connected = vec![0];
        world.submit(Operation::Update { channel: id, step });
        world.wait(10);
        world.connected = vec![1, 2, 3];
        world.new_writer();
        kill_the_nodes(&mut world);
        world.heal();
        world.leap(11);
        let has_tail = |machine: &Machine| {
            machine.disk.image.channels[&id].tail.as_ref().is_some_and(|tail| tail.checked)
        };
        assert!(world.machines.iter().all(has_tail) && !world.is_sealed_anywhere(id));
        world.mine(2);
        assert!(world.is_closed(id));
    }
}

#[test]
fn a_saved_update_lifts_a_deadline_though_the_node_died_with_its_receipt() {
    for (node_returns, away) in [(true, 0), (false, 0), (true, 2), (false, 2)] {
        for (mut world, id, step) in steps_that_lift_a_deadline() {
            world.save(id, step).unwrap();
            kill_the_nodes(&mut world);
            (0..away).for_each(|index| world.kill(index));
            world.wait(1000);
            assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&id].tail.is_some()));
            if node_returns {
                world.new_writer();
            }
            world.leap(11);
            world.mine(10);
            assert!(!world.is_sealed_anywhere(id), "returns: {node_returns}, away: {away}");
        }
    }
}
