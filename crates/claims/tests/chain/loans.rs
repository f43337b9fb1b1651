//! What closes may borrow from the fees of HTLCs that have over a day left, and how their balances repay it.

use channel::ChannelName;
use counterparty::Peer;
use simchain::{Chain, NodeSettings};
use writer::Operation;

use crate::budgets::holding;
use crate::shortages::{owing, with_two_coins, won};
use crate::world::World;

/// With no top-up. The close and the claim take 782 vB, so the small HTLC brings one and a half times its cost.
#[test]
fn idle_closes_leave_enough_for_a_large_htlc_that_is_distant_and_a_small_one_that_is_near() {
    for (sat, blocks, before, after) in
        [(300_000, 400, 150, 150), (300_000, 400, 2, 150), (300_000, 400, 400, 150), (175_000, 160, 150, 150)]
    {
        let mut world = World::on(Chain::without_script_checks(), &[75_000; 8]);
        world.set_fees(before, 1);
        world.mine(3);
        let (idle, expiry) = (world.open_many(40), world.height() + blocks);
        let payer = owing(&mut world, 1, sat, expiry);
        world.set_fees(after, 1);
        if before > after {
            let node = NodeSettings { estimate_lag: 3, ..NodeSettings::default() };
            quorum::replicas().for_each(|replica| world.chain.set_node(replica, node));
            world.mine(1);
        }
        world.close(&idle, 6);
        world.wait(3_000);
        world.mine(12);
        assert!(world.has_alarm("waiting for fee coins"));
        assert_reserved(&world, after);
        world.leap(expiry - 20 - world.height());
        assert_eq!(won(&mut world, payer, sat, expiry), 1, "{sat} from {before} sat/vB");
    }
}

#[test]
fn a_small_distant_htlc_lends_to_closes_with_an_alarm_and_is_won_with_no_top_up() {
    let mut world = with_two_coins(150);
    let (idle, expiry) = (world.open_many(6), world.height() + 400);
    let payer = owing(&mut world, 1, 175_000, expiry);
    world.close(&idle, 6);
    world.mine(6);
    assert!(
        idle.iter().all(|id| world.is_closed(*id)) && world.has_alarm("cannot pay for the pending HTLCs")
    );
    world.leap(144);
    world.leap(expiry - 20 - world.height());
    assert_eq!(won(&mut world, payer, 175_000, expiry), 1);
}

#[test]
fn a_close_in_a_spike_leaves_a_distant_htlc_what_it_costs_once_that_has_passed() {
    let mut world = World::on(Chain::without_script_checks(), &[130_000]);
    world.set_fees(250, 1);
    world.mine(3);
    let (idle, expiry) = (world.open(), world.height() + 400);
    let payer = owing(&mut world, 1, 300_000, expiry);
    world.close(&[idle], 6);
    world.mine(6);
    assert!(in_wallet_sat(&world) >= 782 * 50, "{}", in_wallet_sat(&world));
    world.set_fees(45, 1);
    world.leap(expiry - 20 - world.height());
    assert_eq!(won(&mut world, payer, 300_000, expiry), 1);
}

/// Peers bring such closes about with an `error`. The HTLC brings over three times its cost, and then one and a half.
#[test]
fn closes_that_nobody_ordered_leave_a_small_distant_htlc_its_fees() {
    for (sat, sat_vb, coins) in [(75_000, 30, 2), (175_000, 150, 8)] {
        let mut world = World::on(Chain::without_script_checks(), &vec![75_000; coins]);
        world.set_fees(sat_vb, 1);
        world.mine(3);
        let (idle, expiry) = (world.open_many(20), world.height() + 400);
        let payer = owing(&mut world, 1, sat, expiry);
        for &channel in &idle {
            world.update_with(channel, 0, 0, holding(4_000_000, &[]));
            world.run(Operation::CloseUnordered { channel, within_blocks: 6 }).unwrap();
        }
        world.wait(3_000);
        world.mine(20);
        assert!(idle.iter().any(|id| world.is_closed(*id)) && world.has_alarm("waiting for fee coins"));
        assert_reserved(&world, sat_vb);
        world.leap(expiry - 20 - world.height());
        assert_eq!(won(&mut world, payer, sat, expiry), 1, "{sat} at {sat_vb} sat/vB");
    }
}

/// It brings one and a half times its cost at 150 sat/vB.
const SMALL_SAT: u64 = 175_000;

fn with_coins(count: usize, sat_vb: u32) -> World {
    let mut world = World::on(Chain::without_script_checks(), &vec![75_000; count]);
    world.set_fees(sat_vb, 1);
    world.mine(3);
    world
}

fn in_wallet_sat(world: &World) -> u64 {
    world.held_by(world.signer().fee_script())
}

/// The wallet still holds twice the HTLC's cost. Winning it would not show that, since balances repay a loan.
fn assert_reserved(world: &World, sat_vb: u32) {
    assert!(
        in_wallet_sat(world) >= 2 * 782 * u64::from(sat_vb),
        "{} at {sat_vb} sat/vB",
        in_wallet_sat(world)
    );
}

/// With no top-up, and with the fewest blocks that make an HTLC distant. At 25 sat/vB the HTLC brings over twice its cost
/// and keeps that much, so the wallet has enough for only nine closes.
#[test]
fn ordered_closes_repay_a_small_distant_htlc_in_time() {
    for (sat, coins, [closes, paid_for], [before, after]) in
        [(SMALL_SAT, 8, [7, 7], [140, 150]), (70_000, 2, [10, 9], [25, 50]), (70_000, 2, [8, 8], [25, 70])]
    {
        let mut world = with_coins(coins, before);
        let (idle, expiry) = (world.open_many(closes), world.height() + 162 + closes.div_ceil(coins) as u32);
        let payer = owing(&mut world, 1, sat, expiry);
        world.close(&idle, 6);
        world.wait(3_000);
        world.mine(6);
        assert_eq!(idle.iter().filter(|id| world.is_closed(**id)).count(), paid_for, "{sat}");
        world.set_fees(after, 1);
        world.leap(136);
        assert_eq!(won(&mut world, payer, sat, expiry), 1, "{sat}");
    }
}

#[test]
fn balances_repay_each_fee_once_and_only_to_a_wallet_that_cannot_cover_its_htlcs() {
    for (htlcs, restarts) in [(1, false), (1, true), (0, true)] {
        let mut world = World::with_wallet(&[75_000; 8]);
        world.set_fees(140, 1);
        world.mine(3);
        let (idle, expiry) = (world.open_many(7), world.height() + 1_000);
        owing(&mut world, htlcs, SMALL_SAT, expiry);
        world.close(&idle, 6);
        world.wait(3_000);
        world.mine(1);
        assert!(idle.iter().all(|id| world.is_closed(*id)));
        let left_sat = in_wallet_sat(&world);
        for blocks in [143, 1, 1, 98, 1, 1] {
            (0..blocks).for_each(|_| drop(world.chain.mine()));
            if restarts {
                world.restart_all();
            }
            world.wait(8_000);
        }
        assert_eq!(in_wallet_sat(&world), [left_sat, 8 * 75_000][htlcs], "{htlcs} {restarts}");
        let (fees_sat, anchors) = world.fees_and_anchors();
        assert_eq!(
            in_wallet_sat(&world) + world.held_by(world.signer().sweep_script()) + fees_sat,
            8 * 75_000 + world.balances(&idle) + anchors * channel::ANCHOR_SAT
        );
    }
}

#[test]
fn a_close_whose_balance_is_too_small_or_too_slow_borrows_nothing() {
    for (balance_sat, delay) in [(5_000, 144), (4_000_000, 1_000)] {
        let mut world = with_coins(8, 140);
        let idle = Vec::from_iter((1..=8).map(|n| {
            let id = channel::NodeId::default().channel(channel::ChannelId(n));
            world.open_with(Peer::named(n, id, world.signer().basepoints(id), false).delaying_us(delay));
            world.update_with(id, 0, 0, holding(balance_sat, &[]));
            id
        }));
        let expiry = world.height() + 400;
        let payer = owing(&mut world, 1, SMALL_SAT, expiry);
        world.close(&idle, 6);
        world.mine(6);
        assert!(idle.iter().any(|id| world.is_closed(*id)));
        world.leap(expiry - 20 - world.height());
        assert_eq!(won(&mut world, payer, SMALL_SAT, expiry), 1, "{balance_sat} after {delay}");
    }
}

#[test]
fn closes_that_may_not_borrow_do_not_follow_a_rise_with_a_distant_htlcs_fees() {
    for closes in [7, 10] {
        let mut world = with_coins(8, 20);
        let (idle, expiry) = (world.open_many(closes), world.height() + 400);
        owing(&mut world, 1, SMALL_SAT, expiry);
        for &channel in &idle {
            world.run(Operation::CloseUnordered { channel, within_blocks: 6 }).unwrap();
        }
        world.wait(3_000);
        world.set_fees(140, 1);
        world.mine(8);
        assert_reserved(&world, 140);
    }
}

/// Seven closes have paid 140 sat/vB, and their balances unlock with the next block.
fn lent(world: &mut World, sat_vb_by_then: u32) -> (ChannelName, u32) {
    let (idle, expiry) = (world.open_many(7), world.height() + 400);
    let payer = owing(world, 1, SMALL_SAT, expiry);
    world.close(&idle, 6);
    world.wait(3_000);
    world.mine(1);
    assert!(idle.iter().all(|id| world.is_closed(*id)));
    world.leap(130);
    world.set_fees(sat_vb_by_then, 1);
    world.mine(12);
    (payer, expiry)
}

fn is_won_at_the_closes_rate(world: &mut World, payer: ChannelName, expiry: u32) -> bool {
    world.mine(8);
    world.set_fees(140, 1);
    world.leap(expiry - 20 - world.height());
    won(world, payer, SMALL_SAT, expiry) == 1
}

#[test]
fn a_loan_is_repaid_although_fees_have_dipped_when_the_balances_unlock() {
    let mut world = with_coins(8, 140);
    let (payer, expiry) = lent(&mut world, 5);
    assert!(is_won_at_the_closes_rate(&mut world, payer, expiry));
}

#[test]
fn sweeps_wait_after_a_restart_to_learn_what_their_closes_paid() {
    for (sat_vb, blocks_away) in [(140, 1), (2, 1), (140, 20)] {
        let mut world = with_coins(8, 140);
        let (payer, expiry) = lent(&mut world, sat_vb);
        world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some("mined_fee"));
        (0..blocks_away).for_each(|_| drop(world.chain.mine()));
        world.restart_all();
        world.wait(8_000);
        world.machines.iter_mut().for_each(|machine| machine.node.refuses = None);
        world.wait(12_000);
        assert!(is_won_at_the_closes_rate(&mut world, payer, expiry), "{sat_vb} {blocks_away}");
    }
}

#[test]
fn sweeps_do_not_wait_long_for_a_fee_that_no_node_will_tell() {
    let mut world = with_coins(8, 140);
    lent(&mut world, 140);
    world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some("mined_fee"));
    world.restart_all();
    for _ in 0..4 {
        world.wait(60_000);
        world.mine(1);
    }
    assert!(world.held_by(world.signer().sweep_script()) > 0);
}

#[test]
fn a_rich_wallet_is_not_repaid_while_it_is_being_scanned() {
    let mut world = with_coins(60, 140);
    lent(&mut world, 140);
    let before = in_wallet_sat(&world);
    world.machines.iter_mut().for_each(|machine| machine.is_scanning = true);
    world.chain.mine();
    world.restart_all();
    world.wait(20_000);
    world.mine(5);
    world.wait(20_000);
    world.machines.iter_mut().for_each(|machine| machine.is_scanning = false);
    world.wait(60_000);
    world.mine(4);
    assert_eq!(in_wallet_sat(&world), before);
}

#[test]
fn a_repayment_that_a_reorg_undoes_is_made_once_more() {
    let mut world = with_coins(8, 140);
    lent(&mut world, 140);
    world.mine(3);
    assert_eq!(in_wallet_sat(&world), 600_000);
    world.chain.reorg(3).unwrap();
    world.set_fees(200, 1);
    world.restart_all();
    world.wait(8_000);
    world.mine(8);
    assert_eq!(in_wallet_sat(&world), 600_000);
    world.assert_nothing_wrong_was_sent();
}
