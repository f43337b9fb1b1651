//! HTLCs that must not expire, since the fee wallet can pay for them.

use channel::Direction::{Offered, Received};
use quorum::Fact;
use writer::Operation;

use crate::budgets::{holding, htlc, preimage};
use crate::forwards::cause;
use crate::large_coins::{Debts, world_at};
use crate::shortages::won;
use crate::world::World;

/// Of 20 HTLCs with two blocks left at 280 sat/vB, if those blocks ask these rates.
fn won_in_the_last_chance(coins: &[u64], rates: [u32; 2]) -> usize {
    let mut world = world_at(280, coins);
    world.set_chain_outage(true);
    let debts = Debts::new(&mut world, 20, 1_000_000, 30);
    world.wait(6_000);
    world.set_chain_outage(false);
    world.leap(28);
    world.wait(8_000);
    world.set_fees(rates[0], 1);
    world.mine(1);
    world.set_fees(rates[1], 1);
    debts.won(&mut world)
}

#[test]
fn closes_in_their_last_chance_outlast_a_small_rise() {
    let scenes = [(38, 314), (30, 314), (39, 350), (34, 340)];
    assert_eq!(scenes.map(|(coins, rate)| won_in_the_last_chance(&vec![250_000; coins], [rate; 2])), [20; 4]);
}

#[test]
fn premiums_in_the_last_chance_leave_every_claim_a_coin() {
    assert_eq!(
        [20, 22, 26, 30, 38].map(|coins| won_in_the_last_chance(&vec![250_000; coins], [280; 2])),
        [20; 5]
    );
}

#[test]
fn closes_in_their_last_chance_keep_no_change_that_a_spare_coin_makes_needless() {
    // A close and its claim take two such coins.
    assert!(won_in_the_last_chance(&[170_000; 38], [314; 2]) >= 18);
}

#[test]
fn closes_in_their_last_chance_keep_nine_tenths_of_what_a_short_wallet_could() {
    // A close and its claim take two such coins, so 19 can be won.
    for (sat, sat_vb) in [(155_000, 314), (155_000, 280), (140_000, 314), (150_000, 305), (160_000, 314)] {
        let won = won_in_the_last_chance(&[sat; 38], [sat_vb; 2]);
        assert!(won >= 18, "{won} with coins of {sat} sat at {sat_vb} sat/vB");
    }
}

#[test]
fn claims_in_their_last_chance_share_spare_coins_and_change() {
    let won = [7, 8, 9, 10, 11].map(|coins| {
        let mut world = world_at(100, &vec![675_000 / coins as u64; coins]);
        world.set_chain_outage(true);
        let debts = Debts::new(&mut world, 6, 600_000, 40);
        world.wait(1_000);
        world.set_chain_outage(false);
        (0..38).for_each(|_| _ = world.chain.mine());
        world.restart_all();
        world.wait(15_000);
        debts.won(&mut world)
    });
    assert_eq!(won, [6; 5]);
}

#[test]
fn healthy_forwards_leave_a_due_htlc_its_reservation() {
    let scenes = [(10, 2_000_000), (8, 2_000_000), (7, 4_000_000), (10, 4_000_000), (11, 4_000_000)];
    let won = scenes.map(|(forwards, sat)| {
        let mut world = world_at(10, &[250_000; 9]);
        world.admit_any_forward();
        for payment in 1_000..1_000 + forwards {
            for (direction, blocks) in [(Received, 150), (Offered, 110)] {
                let (id, htlc) = (world.open(), world.htlc(direction, payment, sat, blocks));
                world.wait(1_000);
                world.carry(id, &[htlc]).unwrap();
            }
        }
        let debts = Debts::new(&mut world, 1, 300_000, 22);
        world.set_fees(200, 1);
        debts.won(&mut world)
    });
    assert_eq!(won, [1; 5]);
}

#[test]
fn priced_out_closes_catch_a_cheap_block_with_a_small_wallets_last_coins() {
    let scenes = [(&[700_000][..], 1, 90_000), (&[700_000], 8, 55_000), (&[300_000; 3], 1, 90_000)];
    let lost = scenes.map(|(coins, count, sat)| {
        let mut world = world_at(150, coins);
        let (ids, expiry) = (world.open_many(coins.len()), world.height() + 20);
        for (first, id) in (0..).step_by(count).zip(&ids) {
            let htlcs = Vec::from_iter((first..first + count).map(|n| htlc(Received, n, sat, expiry)));
            world.update_with(*id, 0, 0, holding(1_000, &htlcs));
            world.save_facts(*id, (first..first + count).map(|n| Fact::Preimage(preimage(n))).collect());
        }
        world.mine_slowly_to(expiry - 19);
        world.open();
        world.mine_slowly_to(expiry - 9);
        world.wait(5_000);
        // Too briefly for any estimate.
        world.set_fees(15, 1);
        world.chain.mine();
        world.set_fees(150, 1);
        let is_caught = ids.iter().all(|id| world.is_closed(*id));
        world.mine_slowly_to(expiry);
        (is_caught, ids.iter().map(|id| count - won(&mut world, *id, sat, expiry)).sum::<usize>())
    });
    assert_eq!(lost, [(true, 0); 3]);
}

#[test]
fn a_priced_out_close_gives_the_only_coin_up_to_closes_that_are_worth_their_fee() {
    for (count, sat) in [(1, 90_000), (50, 350_000)] {
        let mut world = world_at(150, &[700_000]);
        let ([id, _], expiry) = ([world.open(), world.open()], world.height() + 19);
        let htlcs = Vec::from_iter(
            (0..count).map(|n| htlc(Received, 9_000 + n, if n == 0 { sat } else { 1_000 }, expiry)),
        );
        world.update_with(id, 0, 0, holding(1_000, &htlcs));
        world.save_facts(id, vec![Fact::Preimage(preimage(9_000))]);
        world.mine_slowly_to(expiry - 14);
        assert_eq!(Debts::new(&mut world, 3, 180_000, 12).won(&mut world), 3, "beside {count} HTLCs");
    }
}

/// Of three channels that each owe 180,000 sat, and of 30 HTLCs of 50,000 sat that came so many blocks before.
fn won_of_dear_and_small(blocks_later: u32) -> (usize, usize) {
    let mut world = world_at(150, &[700_000]);
    let ([id, _], expiry) = ([world.open(), world.open()], world.height() + 19);
    let htlcs = Vec::from_iter((9_000..9_030).map(|n| htlc(Received, n, 50_000, expiry)));
    world.update_with(id, 0, 0, holding(1_000, &htlcs));
    world.save_facts(id, (9_000..9_030).map(|n| Fact::Preimage(preimage(n))).collect());
    world.mine_slowly_to(world.height() + blocks_later);
    (Debts::new(&mut world, 3, 180_000, 12).won(&mut world), won(&mut world, id, 50_000, expiry))
}

#[test]
fn the_only_coin_wins_all_the_small_htlcs_that_it_can_before_dearer_ones_exist() {
    // The close and 16 claims cost 671,000 sat, which leaves too little for a seventeenth or for another close.
    assert_eq!(won_of_dear_and_small(5), (0, 16));
}

#[test]
fn many_small_htlcs_leave_the_only_coin_enough_for_three_dearer_ones() {
    assert_eq!(won_of_dear_and_small(0).0, 3);
}

/// Fees have fallen, though not so far that a bulky close is worth its fee.
fn after_a_fall(spike: u32, sat_vb: u32) -> World {
    let mut world = world_at(spike, &[700_000]);
    let (id, expiry) = (world.open(), world.height() + 20);
    let padding = (1..=200).map(|n| htlc(Received, 9_000 + n, 1_000, expiry + 900));
    let htlcs = Vec::from_iter(padding.chain([htlc(Received, 9_000, 8_000 * u64::from(sat_vb), expiry)]));
    world.update_with(id, 0, 0, holding(1_000, &htlcs));
    world.save_facts(id, vec![Fact::Preimage(preimage(9_000))]);
    // Any sooner, a second channel would have the coin split.
    world.mine_slowly_to(expiry - 19);
    world.open();
    world.mine_slowly_to(expiry - 17);
    world.set_fees(sat_vb, 1);
    world.mine_slowly_to(expiry - 13);
    world
}

fn won_after_a_fall(spike: u32, sat_vb: u32, sat: u64) -> usize {
    won_of_one(&mut after_a_fall(spike, sat_vb), sat)
}

fn won_of_one(world: &mut World, sat: u64) -> usize {
    let (other, expiry) = (world.open(), world.height() + 19);
    world.update_with(other, 0, 0, holding(1_000, &[htlc(Received, 0, sat, expiry)]));
    world.save_facts(other, vec![Fact::Preimage(preimage(0))]);
    world.mine_slowly_to(expiry);
    won(world, other, sat, expiry)
}

#[test]
fn a_close_that_was_priced_out_in_a_spike_gives_the_only_coin_up_after_a_fall() {
    let scenes = [(300, 50, 100_000), (150, 40, 70_000), (1_000, 100, 130_000), (300, 10, 20_000)];
    assert_eq!(scenes.map(|(spike, sat_vb, sat)| won_after_a_fall(spike, sat_vb, sat)), [1; 4]);
}

#[test]
fn a_small_htlc_gets_the_only_coin_after_a_fall() {
    let scenes =
        [(300, 20, 50_000), (300, 20, 35_000), (1_000, 20, 40_000), (150, 30, 45_000), (300, 40, 55_000)];
    assert_eq!(scenes.map(|(spike, sat_vb, sat)| won_after_a_fall(spike, sat_vb, sat)), [1; 5]);
}

fn may_settle(world: &mut World, sat: u64) -> bool {
    cause(world.run(Operation::MaySettle(vec![world.htlc(Received, 0, sat, 19)]))).is_none()
}

#[test]
fn an_htlc_that_is_worth_less_than_a_stuck_close_offers_is_admitted_only_beside_a_free_coin() {
    for (spike, sat_vb, sat) in [(300, 20, 25_000), (45, 20, 25_000)] {
        assert_eq!(won_after_a_fall(sat_vb, sat_vb, sat), 1);
        let mut world = after_a_fall(spike, sat_vb);
        assert!(!may_settle(&mut world, sat), "after {spike} sat/vB");
        world.top_up(3_000_000);
        world.mine(2);
        assert!(may_settle(&mut world, sat) && won_of_one(&mut world, sat) == 1, "after {spike} sat/vB");
    }
}

#[test]
fn an_htlc_that_can_pay_to_replace_a_stuck_close_is_admitted_on_its_coin() {
    let mut world = after_a_fall(45, 20);
    assert!(may_settle(&mut world, 50_000) && won_of_one(&mut world, 50_000) == 1);
}

#[test]
fn a_top_up_leaves_small_coins_to_closes_in_their_last_chance() {
    let mut world = world_at(50, &[10_000; 300]);
    let debts = Debts::new(&mut world, 6, 1_000_000, 30);
    world.wait(6_000);
    (0..28).for_each(|_| _ = world.chain.mine());
    world.top_up(5_000_000);
    assert_eq!(world.height(), debts.expiry - 2);
    assert_eq!(debts.won(&mut world), 6);
}

/// A limit: on images from the window, the close that this needs would be revoked.
#[test]
fn a_doubt_holds_even_the_close_that_an_htlc_needs() {
    let mut world = world_at(10, &[250_000; 9]);
    let debts = Debts::new(&mut world, 1, 1_000_000, 30);
    world.save_facts(debts.ids[0], vec![Fact::Doubt(quorum::Doubt::Raised)]);
    assert_eq!(debts.won(&mut world), 0);
}
