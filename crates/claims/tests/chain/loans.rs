//! The promised closes beside HTLCs that expire in days, in a wallet that has no cover for those.

use channel::ChannelName;
use quorum::replicas;
use quorumwatch_claims::Reserve;
use simchain::{Chain, NodeSettings};

use crate::budgets::holding;
use crate::large_coins::{Debts, world_at};
use crate::world::World;

/// Four times so many channels, with HTLCs that expire in 1,000 blocks. Returns those that are to close.
fn with_far_htlcs(closes: usize, coins: usize) -> (World, Vec<ChannelName>) {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    world.promise_closes(closes as u32);
    let ids = world.open_many(4 * closes);
    for (id, htlcs) in ids.iter().zip([0, 0, 1, 2, 2, 3, 6].into_iter().cycle()) {
        world.update(*id, htlcs, 1_000);
    }
    (world, ids[..closes].to_vec())
}

/// The estimates' lag, the rate before a mass close, and those of its six blocks.
type Fees = (u32, u32, [u32; 6]);
const AUDIT: Fees = (3, 120, [50, 50, 50, 50, 50, 120]);
const JUMP: Fees = (0, 2, [50; 6]);
const RISE: Fees = (0, 2, [50, 50, 65, 65, 80, 80]);

fn late_beside_far_htlcs(closes: usize, coins: usize, (estimate_lag, before, rates): Fees) -> usize {
    let (mut world, crowd) = with_far_htlcs(closes, coins);
    for replica in replicas() {
        world.chain.set_node(replica, NodeSettings { estimate_lag, ..NodeSettings::default() });
    }
    world.set_fees(before, 1);
    world.mine(4);
    world.set_fees(rates[0], 1);
    world.close(&crowd, 6);
    let open = rates.map(|sat_vb| {
        world.set_fees(sat_vb, 1);
        world.wait(3_000.max(2 * closes as u64));
        world.mine(1);
        crowd.iter().filter(|id| !world.is_closed(**id)).count()
    });
    println!("{rates:?}: {open:?} open, and {} sat left", world.status(0).fee_reserve_sat);
    // What the far HTLCs need at 50 sat/vB.
    assert!(world.status(0).fee_reserve_sat >= 53_000 * closes as u64);
    open[5]
}

/// Their part of what is recommended with no HTLC pending.
fn idle_reserve(closes: usize) -> usize {
    (Reserve::recommended(40_000).coins * closes).div_ceil(10_000)
}

#[test]
fn far_htlcs_leave_the_promised_closes_their_fees() {
    assert_eq!([AUDIT, JUMP, RISE].map(|fees| late_beside_far_htlcs(100, idle_reserve(100), fees)), [0; 3]);
}

#[test]
#[ignore = "takes minutes"]
fn far_htlcs_leave_ten_thousand_closes_their_fees() {
    let late = std::thread::scope(|scope| {
        let run = |fees| scope.spawn(move || late_beside_far_htlcs(10_000, idle_reserve(10_000), fees));
        [AUDIT, JUMP, RISE].map(run).map(|run| run.join().unwrap())
    });
    assert_eq!(late, [0; 3]);
}

/// A hundred closes have no backlog to pay a premium for, so it takes a higher estimate to make them as dear.
#[test]
fn closes_that_go_by_a_stale_estimate_are_in_time_beside_far_htlcs() {
    let late = |estimate| late_beside_far_htlcs(100, idle_reserve(100), (AUDIT.0, estimate, AUDIT.2));
    assert_eq!([80, 145, 170, 200].map(late), [0; 4]);
}

#[test]
fn the_promised_closes_are_in_time_once_the_wallet_has_the_cover_for_far_htlcs() {
    let (mut world, _) = with_far_htlcs(100, 1);
    world.mine(1);
    let cover = world.status(0).htlc_cover_sat.div_ceil(Reserve::COIN_SAT) as usize;
    assert_eq!(late_beside_far_htlcs(100, idle_reserve(100) + cover, AUDIT), 0);
}

#[test]
fn ordered_closes_that_outgrow_the_wallet_leave_small_distant_htlcs_their_fees() {
    for (coins, count) in [(2, 1), (8, 8)] {
        let mut world = world_at(140, &vec![Reserve::COIN_SAT; coins]);
        let (idle, debts) = (world.open_many(30), Debts::new(&mut world, count, 175_000, 300));
        idle.iter().for_each(|id| drop(world.update_with(*id, 0, 0, holding(4_000_000, &[]))));
        world.close(&idle, 6);
        world.mine_slowly_to(world.height() + 12);
        assert!(!idle.iter().all(|id| world.is_closed(*id)));
        (0..3).for_each(|_| world.leap(88));
        assert_eq!(debts.won(&mut world), count);
    }
}
