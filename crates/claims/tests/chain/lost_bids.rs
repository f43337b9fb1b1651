//! HTLCs that expire although the fee wallet could pay for them.

use channel::Direction::{Offered, Received};
use open_bug::expect_failure;
use quorum::Fact;

use crate::budgets::{holding, htlc, preimage};
use crate::large_coins::{Debts, world_at};
use crate::shortages::won;

#[test]
fn closes_in_their_last_chance_outlast_a_small_rise() {
    let mut world = world_at(280, &[250_000; 38]);
    let debts = Debts::new(&mut world, 20, 1_000_000, 30);
    world.wait(6_000);
    world.leap(28);
    world.wait(8_000);
    world.set_fees(314, 1);
    world.mine(1);
    expect_failure!("frugal-closes-miss-a-small-rise", debts.won(&mut world), right: 20.., today: 0..20);
}

#[test]
fn healthy_forwards_leave_a_due_htlc_its_reservation() {
    let mut world = world_at(10, &[250_000; 9]);
    for payment in 1_000..1_010 {
        for (direction, blocks) in [(Received, 150), (Offered, 110)] {
            let (id, htlc) = (world.open(), world.htlc(direction, payment, 2_000_000, blocks));
            world.wait(1_000);
            world.carry(id, &[htlc]).unwrap();
        }
    }
    let debts = Debts::new(&mut world, 1, 300_000, 22);
    world.set_fees(200, 1);
    expect_failure!("healthy-forwards-displace-a-due-htlc", debts.won(&mut world), right: 1.., today: 0..1);
}

#[test]
fn with_one_coin_a_priced_out_close_catches_a_cheap_block() {
    let won_with = |coins: &[u64]| {
        let mut world = world_at(150, coins);
        world.open();
        let (id, expiry) = (world.open(), world.height() + 20);
        world.update_with(id, 0, 0, holding(1_000, &[htlc(Received, 0, 90_000, expiry)]));
        world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
        world.mine_slowly_to(expiry - 9);
        world.wait(5_000);
        world.set_fees(15, 1);
        world.chain.mine();
        world.set_fees(150, 1);
        world.mine_slowly_to(expiry);
        won(&mut world, id, 90_000, expiry)
    };
    assert_eq!(won_with(&[233_333; 3]), 1);
    expect_failure!("lone-coin-misses-cheap-blocks", won_with(&[700_000]), right: 1.., today: 0..1);
}

#[test]
fn a_top_up_leaves_small_coins_to_closes_in_their_last_chance() {
    let mut world = world_at(50, &[10_000; 300]);
    let debts = Debts::new(&mut world, 6, 1_000_000, 30);
    world.wait(6_000);
    (0..28).for_each(|_| _ = world.chain.mine());
    world.top_up(5_000_000);
    assert_eq!(world.height(), debts.expiry - 2);
    expect_failure!("top-up-hides-small-coins", debts.won(&mut world), right: 6.., today: 0..6);
}
