//! What is left against a pin on a revoked HTLC, when the cheater has filled its commitment with others.

use channel::Direction::Offered;

use crate::cheats::revoked;
use crate::mempool::{Close, alike, closed, is_taken};
use crate::resending::ignore_us;
use crate::rival::{self, Target};
use crate::world::World;

/// A cheat with one large HTLC, which comes first, and 400 of about `crowd_sat`. The channel has 100,000,000 sat.
fn crowded(large_sat: u64, crowd_sat: u64) -> (World, Vec<Target>) {
    let mut world = rival::world();
    world.set_fees(60, 1);
    let sats = [vec![large_sat], alike(400, crowd_sat)].concat();
    let targets = closed(&mut world, Close::Revoked, Offered, &sats).targets;
    (world, targets)
}

/// It has 95 kvB, and so pays under 10 sat/vB.
fn pin(world: &mut World, targets: &[Target], fee_sat: u64) {
    let pin = rival::claim(world, targets, fee_sat, 2_200);
    world.chain.broadcast(&[pin]).unwrap();
}

#[test]
fn htlcs_that_the_first_block_took_leave_the_whole_allowance_against_a_pin() {
    let (mut world, targets) = crowded(3_000_000, 60_000);
    pin(&mut world, &targets[..1], 750_000);
    world.wait(2_000);
    world.mine(3);
    assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
}

/// They are not worth their inputs, or have a pin of their own.
#[test]
fn small_htlcs_that_stay_unspent_do_not_thin_out_what_a_large_one_has_against_a_pin() {
    for (crowd_sat, is_pinned) in [(5_500, false), (10_000, true)] {
        let (mut world, targets) = crowded(9_000_000, crowd_sat);
        pin(&mut world, &targets[..1], 250_000);
        if is_pinned {
            let pin = rival::claim(&mut world, &targets[1..], 2_500_000, 1_500);
            world.chain.broadcast(&[pin]).unwrap();
        }
        world.wait(2_000);
        world.mine(3);
        assert!(is_taken(&world, targets[0].outpoint), "{crowd_sat}");
    }
}

/// The pin offers more than the promise of three blocks may cost.
#[test]
fn a_pin_that_holds_up_a_revoked_htlc_for_a_day_is_worth_a_hundredth_of_it() {
    let mut world = rival::world();
    world.set_fees(20, 1);
    let targets = closed(&mut world, Close::Revoked, Offered, &[95_000_000]).targets;
    pin(&mut world, &targets, 900_000);
    world.mine(10);
    assert!(world.fees_and_anchors().0 < 850_000 && !world.has_alarm(""));
    world.leap(140);
    world.mine(1);
    assert!(is_taken(&world, targets[0].outpoint));
}

/// The cheater's delay starts again with its HTLC transaction, so however long a pin lasts it wins nothing.
#[test]
fn a_revoked_htlc_that_outlasts_the_cheaters_delay_is_still_taken() {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    world.set_fees(500, 100);
    let cheat = world.publish(id, 1);
    world.mine(4);
    world.leap(u32::from(world.state(id).params().counterparty.to_self_delay) + 10);
    let second_stage = cheat.second_stage(world.height(), true);
    assert!(!second_stage.is_empty());
    world.give_to_miner(second_stage);
    world.mine(1);
    assert!(!world.is_punished(&cheat.tx));
    world.set_fees(20, 1);
    world.wait(1_000);
    world.mine(1);
    assert!(world.is_punished(&cheat.tx));
}

/// No other HTLC has a pin, and this one offers less than 0.8% of the channel.
#[test]
fn htlcs_that_wait_for_lower_fees_leave_the_whole_allowance_against_a_pin() {
    let (mut world, targets) = crowded(9_000_000, 5_500);
    pin(&mut world, &targets[..1], 700_000);
    world.wait(2_000);
    world.mine(3);
    assert!(is_taken(&world, targets[0].outpoint));
}

#[test]
fn a_pin_that_is_outbid_in_time_costs_under_eight_thousandths_of_the_channel() {
    let mut world = rival::world();
    world.set_fees(20, 1);
    let targets = closed(&mut world, Close::Revoked, Offered, &[9_000_000]).targets;
    pin(&mut world, &targets, 700_000);
    world.wait(2_000);
    world.mine(3);
    let fees = world.fees_and_anchors().0;
    assert!(is_taken(&world, targets[0].outpoint) && fees < 800_000, "{fees}");
}

/// Either pin alone would be outbid.
#[test]
fn no_block_or_restart_gives_a_cheat_a_second_budget_against_pins() {
    let mut world = rival::world();
    world.set_fees(20, 1);
    let targets = closed(&mut world, Close::Revoked, Offered, &[9_000_000, 8_000_000]).targets;
    pin(&mut world, &targets[..1], 700_000);
    pin(&mut world, &targets[1..], 600_000);
    for _ in 0..4 {
        world.wait(2_000);
        world.mine(1);
        world.restart_all();
    }
    assert!(is_taken(&world, targets[1].outpoint));
    assert!(world.fees_and_anchors().0 < 800_000);
}

#[test]
fn a_pin_and_a_miner_that_ignores_us_cost_one_budget_together() {
    let mut world = crate::rates::world_of(simchain::NodeSettings { relay_ms: 30_000, ..Default::default() });
    let targets = closed(&mut world, Close::Revoked, Offered, &[9_000_000, 8_000_000, 7_000_000]).targets;
    let pin = rival::claim(&mut world, &targets[..1], 790_000, 2_200);
    quorum::replicas().for_each(|at| world.chain.plant(at, std::slice::from_ref(&pin)).unwrap());
    for _ in 0..4 {
        world.wait(3_000);
        world.mine(1);
    }
    world.wait(40_000);
    world.mine(1);
    assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
    assert!(world.fees_and_anchors().0 < 850_000, "{:?}", world.fees_and_anchors());
}

/// The fees of a cheat whose pin takes most of the budget. Two blocks then ignore us, and `after_block` follows each.
fn fees_after_a_pin_and_two_misses(pinned: usize, after_block: fn(&mut World)) -> u64 {
    let mut world = rival::world();
    world.set_fees(8, 1);
    let sats = [9_000_000, 8_000_000, 7_000_000, 6_000_000, 5_000_000, 4_000_000];
    let targets = closed(&mut world, Close::Revoked, Offered, &sats).targets;
    world.wait(2_000);
    ignore_us(&mut world);
    let pin = rival::claim(&mut world, &targets[..pinned], 780_000, 60);
    world.chain.broadcast(&[pin]).unwrap();
    world.wait(3_000);
    world.chain.reorg(0).unwrap();
    after_block(&mut world);
    world.wait(5_000);
    world.mine(2);
    assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
    world.fees_and_anchors().0
}

#[test]
fn dividing_a_batch_does_not_give_its_budget_back() {
    let fees = fees_after_a_pin_and_two_misses(3, |_| ());
    assert!((780_000..830_000).contains(&fees), "{fees}");
}

#[test]
fn a_restart_before_the_last_block_does_not_give_the_budget_back() {
    let fees = fees_after_a_pin_and_two_misses(1, World::restart_all);
    assert!((780_000..830_000).contains(&fees), "{fees}");
}
