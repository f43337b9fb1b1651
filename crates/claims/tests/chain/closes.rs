//! Closes of every kind, and the faults that have made other implementations publish a revoked state.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use channel::{ChannelName, Direction, Side, tx};
use counterparty::Peer;
use quorum::{Condition, Event, Spender, replicas};
use quorumwatch_claims::{Reserve, Withdrawal};
use writer::{Error, Operation, Reply};

use crate::cheats::{in_turn, revoked};
use crate::world::{World, without_anchors};

fn told(world: &World, id: ChannelName, spender: Spender) -> bool {
    let is_it = |event: &Event| matches!(event, Event::FundingSpent { channel, by, .. } if (*channel, *by) == (id, spender));
    world.events.iter().any(is_it)
}

/// Freezes the channel and returns the transaction that the counterparty could publish.
fn agree_to_close(
    world: &mut World,
    channel: ChannelName,
    within_blocks: u32,
) -> (bitcoin::Transaction, u64) {
    let state = world.state(channel);
    let terms = Arc::new(state.closing(world.signer().sweep_script()));
    let reply = world.run(Operation::Close { channel, within_blocks, closing: Some(terms.clone()) });
    let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
    (state.closing_tx(&terms, &signature).unwrap(), terms.to_holder_sat)
}

#[test]
fn our_commitment_is_paid_for_by_its_anchor_and_swept_after_the_delay() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    world.mine(1);
    assert!(world.is_closed(id) && told(&world, id, Spender::Holder));
    world.leap(142);
    assert_eq!(world.sent.len(), 1);
    world.mine(1);
    assert_eq!(world.sent.len(), 2, "the sweep goes out as soon as the next block can take it");
    world.assert_coins_add_up(world.ours(id, &[]));
}

/// Anyone can open a channel and never publish its funding, and the node then gives up on it.
fn close_with_no_funding(world: &mut World) -> (ChannelName, bitcoin::TxOut) {
    let id = ChannelName::of_first_node(1);
    let peer = Peer::named(1, id, world.signer().basepoints(id), false);
    let output = peer.funding_output();
    world.open_unfunded(peer);
    world.close(&[id], 6);
    world.mine(10);
    world.wait(10_000);
    (id, output)
}

#[test]
fn a_close_with_no_funding_is_never_late_and_goes_out_if_the_funding_comes() {
    for (sat_vb, floor) in [(2, 1), (50, 10)] {
        let mut world = World::new();
        world.set_fees(sat_vb, floor);
        let (id, output) = close_with_no_funding(&mut world);
        for status in replicas().map(|replica| world.status(replica)) {
            assert_eq!((status.claims_near_deadline, status.alarms), (0, Vec::new()));
        }
        let sent = world.sent.len();
        world.wait(20_000);
        assert_eq!(world.sent.len(), sent, "it is tried once for each block");

        world.mint(world.funding(id), output);
        world.mine(2);
        assert!(world.is_closed(id));
    }
}

#[test]
fn a_close_with_no_funding_keeps_its_reserve_but_does_not_lock_the_fee_wallet() {
    let mut world = World::new();
    close_with_no_funding(&mut world);
    let statuses = Vec::from_iter(replicas().map(|replica| world.full_status(replica)));
    let reserve = Withdrawal::reserve(&statuses, world.chain.tip().height).unwrap();
    assert_eq!(reserve.to_sat(), Reserve::recommended(0).total_sat());
}

#[test]
fn a_close_with_no_funding_leaves_the_last_coin_to_another() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT]);
    world.set_fees(50, 10);
    close_with_no_funding(&mut world);
    let funded = world.open();
    world.close(&[funded], 6);
    world.wait(500);
    world.mine(1);
    assert!(world.is_closed(funded));
}

/// A channel whose peer has named the funding output of `real` as its own.
fn impostor_of(world: &mut World, real: ChannelName) -> ChannelName {
    let id = ChannelName::of_first_node(99);
    let peer = Peer::named(99, id, world.signer().basepoints(id), false).funded_at(world.funding(real));
    world.open_unfunded(peer)
}

#[test]
fn a_close_whose_funding_is_anothers_output_is_neither_pending_nor_an_alarm() {
    for (sat_vb, floor) in [(2, 1), (50, 10)] {
        let mut world = World::new();
        world.set_fees(sat_vb, floor);
        let real = world.open();
        let impostor = impostor_of(&mut world, real);
        world.close(&[impostor], 6);
        world.mine(10);
        world.wait(10_000);
        for status in replicas().map(|replica| world.status(replica)) {
            assert_eq!(
                (status.claims_pending, status.claims_near_deadline, status.alarms),
                (0, 0, Vec::new())
            );
        }
        assert!(!world.is_closed(real) && !world.is_sealed_anywhere(real));
    }
}

#[test]
fn the_spend_of_an_output_that_was_never_the_channels_is_no_theft() {
    let mut world = World::new();
    let real = revoked(&mut world, 2);
    let impostor = impostor_of(&mut world, real);
    let cheat = world.publish(real, 1).tx;
    world.mine(3);
    assert!(world.is_punished(&cheat));
    world.leap(200);
    world.mine(1);
    assert!(!world.has_alarm("matches no known state"));
    assert!(world.events.contains(&Event::Resolved { channel: impostor }));
}

#[test]
fn a_node_that_will_not_send_raises_an_alarm() {
    let mut world = World::new();
    let id = world.open();
    replicas().for_each(|replica| world.machine(replica).is_read_only = true);
    world.close(&[id], 6);
    world.wait(1000);
    assert!(world.has_alarm("a claim cannot be sent: the Bitcoin node forbids"));
    replicas().for_each(|replica| world.machine(replica).is_read_only = false);
    world.mine(2);
    assert!(world.is_closed(id) && replicas().all(|replica| world.status(replica).alarms.is_empty()));
}

#[test]
fn either_unrevoked_commitment_of_theirs_is_collected() {
    let mut world = World::new();
    let ids = world.open_many(2);
    let mut ours = 0;
    for (id, number) in ids.iter().zip([1, 2]) {
        world.update(*id, 0, 0);
        let step = world.next_step(*id, 0, 0);
        world.save(*id, step).unwrap();
        world.publish(*id, number);
        ours += world.remotes[id].peer.state_at(number).unwrap().commitment().to_holder_sat;
    }
    world.mine(1);
    assert!(ids.iter().all(|id| told(&world, *id, Spender::Counterparty)));
    let step = world.next_step(ids[0], 0, 0);
    assert_eq!(world.save(ids[0], step).unwrap_err(), Error::Closing);
    world.assert_coins_add_up(ours);
}

#[test]
fn a_cooperative_close_is_followed_to_depth_and_nothing_is_sent() {
    let mut world = World::new();
    let id = world.open();
    let (close, ours) = agree_to_close(&mut world, id, 6);
    world.mine(2);
    world.give_to_miner([close]);
    world.mine(1);
    world.leap(100);
    world.mine(1);
    assert!(
        told(&world, id, Spender::Cooperative) && world.events.contains(&Event::Resolved { channel: id })
    );
    assert!(world.sent.is_empty());
    world.assert_coins_add_up(ours);
}

#[test]
fn a_cooperative_close_to_an_earlier_sweep_address_is_no_theft_and_is_pruned() {
    for confirms_first in [true, false] {
        let mut world = World::new();
        let id = world.open();
        let (close, _) = agree_to_close(&mut world, id, 6);
        world.give_to_miner([close]);
        world.mine(confirms_first.into());
        world.change_sweep_address();
        world.mine(2);
        assert!(told(&world, id, Spender::Cooperative) && !told(&world, id, Spender::Unknown));
        assert!(world.has_alarm("not the sweep address") && !world.has_alarm("matches no known state"));
        world.leap(100);
        world.mine(1);
        assert!(world.events.contains(&Event::Resolved { channel: id }));
        assert_eq!(world.status(0).alarms, [""; 0]);
    }
}

/// As between two of our nodes, where only this one has a script of its own.
#[test]
fn a_close_to_the_channels_own_script_is_ours_whatever_pays_the_sweep_address() {
    for holder_is_funder in [false, true] {
        let mut world = World::new();
        let (id, sweep) = (ChannelName::of_first_node(1), world.signer().sweep_script().to_bytes());
        for machine in &mut world.machines {
            let signer = signer::Signer::new(&signer::Seed([7; 32]), machine.index, sweep.clone().into());
            machine.signer = Arc::new(signer.with_close_script_nodes([id.node].into()));
        }
        world.restart_all();
        let own = bitcoin::ScriptBuf::new().to_p2wsh();
        let peer = counterparty::Peer::named(1, id, world.signer().basepoints(id), holder_is_funder);
        world.open_with(peer.closing_to(&own));
        let state = world.state(id);
        let terms = Arc::new(channel::Closing { counterparty_script: sweep, ..state.closing(&own) });
        let reply =
            world.run(Operation::Close { channel: id, within_blocks: 6, closing: Some(terms.clone()) });
        let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
        world.give_to_miner([state.closing_tx(&terms, &signature).unwrap()]);
        world.mine(2);
        assert!(told(&world, id, Spender::Cooperative) && !told(&world, id, Spender::Unknown));
        assert_eq!(world.status(0).alarms, [""; 0]);
        let Ok(Reply::OnChain(found)) = world.run(Operation::OnChain { channel: id }) else { panic!() };
        let swept_sat =
            found.close.confirmed().unwrap().transactions.iter().map(|it| it.swept_sat).sum::<u64>();
        assert_eq!(swept_sat, terms.to_holder_sat);
    }
}

#[test]
fn an_overdue_cooperative_close_is_forced_once_the_wait_for_a_proof_is_over() {
    let mut world = World::new();
    let id = world.open();
    agree_to_close(&mut world, id, 3);
    replicas().for_each(|index| world.kill(index));
    replicas().for_each(|index| world.start(index, quorum::Condition::Unproven));
    world.mine(20);
    assert!(world.sent.is_empty());
    world.wait(quorum::PROOF_WAIT.as_millis() as u64 - 18_000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn an_overdue_cooperative_close_to_an_earlier_sweep_address_is_no_theft_either() {
    let mut world = World::new();
    let id = world.open();
    let (close, _) = agree_to_close(&mut world, id, 3);
    world.mine(3);
    assert!(!world.sent.is_empty(), "it was not forced");
    world.give_to_miner([close]);
    world.mine(1);
    world.change_sweep_address();
    world.mine(2);
    assert!(world.has_alarm("not the sweep address") && !world.has_alarm("matches no known state"));
    world.leap(100);
    world.mine(1);
    assert!(world.events.contains(&Event::Resolved { channel: id }));
}

#[test]
fn nor_is_one_that_confirms_long_before_the_deadline_of_an_order_that_forced_it() {
    let mut world = World::new();
    let id = world.open();
    let (close, _) = agree_to_close(&mut world, id, 144);
    world.close(&[id], 144);
    world.give_to_miner([close]);
    world.mine(1);
    assert!(told(&world, id, Spender::Cooperative));
    world.change_sweep_address();
    world.mine(2);
    assert!(world.has_alarm("not the sweep address") && !world.has_alarm("matches no known state"));
    world.leap(100);
    world.mine(1);
    assert!(world.events.contains(&Event::Resolved { channel: id }));
}

#[test]
fn a_cooperative_close_that_never_comes_is_forced_at_its_deadline() {
    let mut world = World::new();
    let id = world.open();
    agree_to_close(&mut world, id, 3);
    world.mine(2);
    assert!(world.sent.is_empty());
    world.mine(2);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.ours(id, &[]));
}

/// The close may be in the mempool, or under its floor. Forcing it at 100 sat/vB would cost 70 times what is ours.
#[test]
fn a_slow_cooperative_close_is_not_forced_at_a_loss() {
    for floor in [1, 50] {
        let mut world = World::new();
        let id = world.open();
        let commitment = world.update_with(id, 0, 0, crate::budgets::holding(1_000, &[]));
        let terms = channel::Closing {
            to_holder_sat: 1_000,
            to_counterparty_sat: commitment.to_counterparty_sat + 2 * channel::ANCHOR_SAT,
            ..world.state(id).closing(world.signer().sweep_script())
        };
        let closing = Some(Arc::new(terms.clone()));
        let reply = world.run(Operation::Close { channel: id, within_blocks: 3, closing });
        let Ok(Reply::Frozen { signature: Some(signature), .. }) = reply else { panic!("{reply:?}") };
        world.set_fees(100, floor);
        let relayed = world.chain.broadcast(&[world.state(id).closing_tx(&terms, &signature).unwrap()]);
        assert_eq!(relayed.is_ok(), floor == 1);
        world.mine(15);
        assert!(world.sent.is_empty() && !world.has_alarm(""));
        world.set_fees(1, 1);
        world.mine(3);
        assert!(world.is_closed(id) && world.fees_and_anchors().0 == 0);
    }
}

#[test]
fn a_close_pays_nothing_towards_the_peers_unconfirmed_funding() {
    let mut world = World::new();
    world.set_fees(50, 1);
    close_with_no_funding(&mut world);
    let with_child = world.sent.iter().filter(|sent| sent.package.len() > 1);
    assert!(!world.sent.is_empty() && with_child.count() == 0);
}

#[test]
fn a_close_asks_again_for_a_funding_that_was_missing() {
    let mut world = World::new();
    let id = ChannelName::of_first_node(1);
    let peer = Peer::named(1, id, world.signer().basepoints(id), false);
    let output = peer.funding_output();
    world.open_unfunded(peer);
    world.wait(1000);
    world.mint(world.funding(id), output);
    world.set_fees(50, 1);
    world.close(&[id], 1);
    world.wait(1000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn no_fee_coins_are_split_off_for_unfunded_channels() {
    let mut world = World::with_wallet(&[vec![Reserve::COIN_SAT; 100], vec![100_000_000]].concat());
    for number in 1..50 {
        let id = ChannelName::of_first_node(number);
        world.open_unfunded(Peer::named(number, id, world.signer().basepoints(id), false));
    }
    world.wait(1000);
    world.mine(3);
    assert!(world.sent.is_empty());
}

#[test]
fn a_cooperative_close_that_a_reorg_undoes_past_its_deadline_is_left_to_confirm_again() {
    let mut world = World::new();
    let id = world.open();
    let (close, ours) = agree_to_close(&mut world, id, 2);
    world.chain.broadcast(&[close]).unwrap();
    world.mine(3);
    world.chain.reorg(3).unwrap();
    world.wait(5000);
    assert!(world.sent.is_empty());
    world.assert_coins_add_up(ours);
}

#[test]
fn a_close_of_theirs_that_is_stuck_in_the_mempool_is_paid_for_before_our_deadline() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 1);
    world.chain.broadcast(&[world.theirs(id, 0).tx]).unwrap();
    world.close(&[id], 4);
    world.mine(2);
    assert!(world.sent.is_empty());
    world.mine(2);
    assert!(told(&world, id, Spender::Counterparty));
    assert!(world.sent[0].package.len() == 1 && world.fees_and_anchors().1 == 1, "a child alone");
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn an_unknown_spend_raises_an_alarm_and_our_balance_is_still_collected() {
    let mut world = World::new();
    let id = world.open();
    // Only someone who had our seed could sign a commitment that the cluster never saw.
    let mut forged = world.theirs(id, 0).tx;
    forged.lock_time =
        bitcoin::absolute::LockTime::from_consensus(forged.lock_time.to_consensus_u32() ^ 0x80);
    let txid = forged.compute_txid().to_byte_array();
    let coins: Vec<_> = world.chain.coins().map(|(outpoint, coin)| (outpoint, coin.clone())).collect();
    // A node that has never seen the old chain, too.
    world.chain = simchain::Chain::without_script_checks();
    world.chain.fund(coins);
    world.give_to_miner([forged]);
    world.mine(2);
    assert!(world.events.contains(&Event::FundingSpent { channel: id, txid, by: Spender::Unknown }));
    assert!(world.has_alarm("matches no known state"));
    assert!(!world.has_alarm("in doubt"), "without our signature its number proves nothing");
    world.assert_coins_add_up(world.ours(id, &[]));
    world.leap(200);
    assert!(!world.events.contains(&Event::Resolved { channel: id }));
}

#[test]
fn a_theft_in_the_form_of_a_cooperative_close_stays_unknown_once_the_channel_is_frozen() {
    for left_to_us in [0, 1_000] {
        let mut world = World::on(simchain::Chain::without_script_checks(), &[]);
        for id in world.open_many(2) {
            let state = world.state(id);
            let mut terms = state.closing(world.signer().sweep_script());
            terms.to_counterparty_sat += terms.to_holder_sat - left_to_us;
            terms.to_holder_sat = left_to_us;
            let mut theft = tx::closing_tx(state.params(), &terms);
            theft.input[0].witness.push(tx::funding_script(state.params()));
            world.give_to_miner([theft]);
            world.mine(3);
            world.leap(200);
            world.mine(1);
            assert!(world.is_sealed_anywhere(id) && told(&world, id, Spender::Unknown));
            assert!(!told(&world, id, Spender::Cooperative));
            assert!(!world.events.contains(&Event::Resolved { channel: id }));
        }
    }
}

/// electrum 8684.
#[test]
fn no_secret_is_released_for_the_state_that_a_racing_close_publishes() {
    let mut outcomes = std::collections::BTreeSet::new();
    let mut world = World::new();
    let mut ours = 0;
    for (head_start, close_first) in
        (0..60).step_by(2).flat_map(|messages| [(messages, false), (messages, true)])
    {
        let channel = world.open();
        let step = world.next_step(channel, 0, 0);
        let mut race = [
            Operation::Update { channel, step },
            Operation::Close { channel, within_blocks: 6, closing: None },
        ];
        race.rotate_left(close_first.into());
        let mut tickets = race.map(|operation| {
            let ticket = world.submit(operation);
            world.deliver(head_start);
            ticket
        });
        tickets.rotate_left(close_first.into());
        let [update, close] = tickets.map(|ticket| world.result(ticket));
        close.unwrap();
        world.wait(200);
        let params = world.state(channel).params().clone();
        let published = world.chain.spender(world.funding(channel)).unwrap().transaction;
        let number = tx::commitment_number(&params, &published).unwrap();
        assert!(update.is_err() || number == 1, "{head_start} {close_first}");
        outcomes.insert(number);
        ours += world.remotes[&channel].peer.state_at(number).unwrap().commitment().balance_sat(Side::Holder);
    }
    assert_eq!(outcomes.len(), 2, "each side wins some races");
    world.assert_coins_add_up(ours);
}

/// chantools 237 and lnd 2578.
#[test]
fn an_old_disk_closes_nothing_alone_or_with_two_stale_peers() {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 0, 0);
    let old = world.machines[2].disk.clone();
    world.connected = vec![0, 1, 2];
    (0..3).for_each(|_| world.update(id, 0, 0));
    world.machines[2].disk = old;
    world.start(2, Condition::Unproven);
    for side in [vec![2], vec![2, 3, 4]] {
        world.connected = side;
        assert!(world.try_close(id, 6).is_err());
        world.mine(2);
        assert!(world.sent.is_empty());
    }
    world.heal();
    world.wait(1000);
    world.close(&[id], 6);
    world.assert_coins_add_up(world.ours(id, &[]));
}

/// lnd 8913.
#[test]
fn a_writer_that_wakes_after_its_successor_closed_gets_no_secret() {
    let mut world = World::new();
    let channel = world.open();
    world.update(channel, 0, 0);
    let ours = world.ours(channel, &[]);
    let step = world.next_step(channel, 0, 0);
    let asleep =
        std::mem::replace(&mut world.writers[0], writer::Writer::new(quorum::Role::FIRST_NODE, 0, world.now));
    world.new_writer();
    world.close(&[channel], 6);
    world.writers[0] = asleep;
    let ticket = world.writers[0].submit(world.now, Operation::Update { channel, step });
    assert!(matches!(world.result((0, ticket)), Err(Error::Fenced | Error::Closing)));
    world.assert_coins_add_up(ours);
}

/// lnd 53 and LDK PR 1486.
#[test]
fn a_reorg_to_another_commitment_is_followed() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Whose {
        Ours,
        Theirs,
        Revoked,
    }
    let kinds = [Whose::Ours, Whose::Theirs, Whose::Revoked];
    let orders = kinds.into_iter().flat_map(|first| kinds.map(|second| [first, second]));
    for order in orders.filter(|[first, second]| first != second) {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        world.update(id, 4, 30);
        world.close(&[id], 6);
        world.wait(500);
        let ours = world.sent[0].package[0].clone();
        let mut last = ours.clone();
        for (round, whose) in order.into_iter().enumerate() {
            if round > 0 {
                world.chain.reorg(2).unwrap();
            }
            last = match whose {
                Whose::Ours => ours.clone(),
                Whose::Theirs => world.theirs(id, 4).tx,
                Whose::Revoked => world.theirs(id, 1).tx,
            };
            world.give_to_miner([last.clone()]);
            world.mine(2);
            assert_eq!(
                world.chain.confirmed_spender(world.funding(id)),
                Some(last.compute_txid()),
                "{order:?}"
            );
        }
        let is_cheat = order[1] == Whose::Revoked;
        world.assert_coins_add_up(if is_cheat {
            without_anchors(&last)
        } else {
            world.ours(id, &[Direction::Offered])
        });
    }
}

#[test]
fn a_minority_sends_nothing_and_the_majority_takes_over() {
    let mut world = World::new();
    let id = world.open();
    world.close(&[id], 6);
    world.wait(500);
    world.connected.clear();
    world.set_fees(50, 1);
    world.mine(3);
    assert_eq!(world.sent.len(), 1);
    world.connected = in_turn(id)[2..].to_vec();
    world.mine(2);
    assert!(world.is_closed(id));
    assert!(world.sent[1..].iter().all(|sent| world.connected.contains(&sent.by)));
    world.heal();
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn a_sender_that_is_busy_and_slow_does_not_cost_a_close_its_deadline() {
    // The first in turn slows down at each stage of sending, and in some it goes on saying that it sends.
    for (slow, steps) in (1..=2).flat_map(|slow| (0..12).map(move |steps| (slow, steps))) {
        let mut world = World::new();
        let id = world.open();
        world.set_fees(50, 1);
        world.wait(500);
        world.close(&[id], 2);
        (0..steps).for_each(|_| world.step());
        in_turn(id)[..slow].iter().for_each(|replica| world.machine(*replica).is_slow = true);
        world.wait(500);
        world.mine(2);
        assert!(world.is_closed(id), "{slow} slow after {steps} steps");
    }
}
