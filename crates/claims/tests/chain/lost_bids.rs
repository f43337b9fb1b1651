//! HTLCs that expire although the fee wallet could pay for them.

use channel::Direction::{Offered, Received};
use open_bug::expect_failure;

use crate::large_coins::{Debts, world_at};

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
fn a_top_up_leaves_small_coins_to_closes_in_their_last_chance() {
    let mut world = world_at(50, &[10_000; 300]);
    let debts = Debts::new(&mut world, 6, 1_000_000, 30);
    world.wait(6_000);
    (0..28).for_each(|_| _ = world.chain.mine());
    world.top_up(5_000_000);
    assert_eq!(world.height(), debts.expiry - 2);
    assert_eq!(debts.won(&mut world), 6);
}
