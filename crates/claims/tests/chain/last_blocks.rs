//! Drawn wallets of few coins, when an outage has left HTLCs only their last blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use channel::ChannelName;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use simchain::NodeSettings;

use crate::large_coins::{Debts, world_at};
use crate::shortages::{owing, owing_until, won};

/// By BOLT 3: a close with its child, and what each HTLC and their transaction add.
const CLOSE_VB: u64 = 461 + 112;
const HTLC_VB: u64 = 43 + 166;

/// When it begins.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    /// No coin is split for them.
    BeforeTheHtlcs,
    AfterTheHtlcs,
}
use Outage::{AfterTheHtlcs, BeforeTheHtlcs};

impl Outage {
    /// For the measurements.
    fn chosen() -> Self {
        if std::env::var_os("EARLY_OUTAGE").is_some() { BeforeTheHtlcs } else { AfterTheHtlcs }
    }
}

#[derive(Debug)]
struct Scene {
    sat_vb: u64,
    /// What the blocks after the outage ask, in percent of that.
    rise: u64,
    /// Each channel's number of HTLCs, their value, and the blocks that they have left.
    debts: Vec<(u64, u64, u32)>,
    coins: Vec<u64>,
    restarts: bool,
    outage: Outage,
}

impl Scene {
    fn draw(seed: u64) -> Self {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let sat_vb = *[20, 100, 280].choose(dice).unwrap();
        let blocks: &[u32] =
            [&[2][..], &[2], &[2], &[3], &[2, 3], &[2, 3, 4, 10], &[12]].choose(dice).unwrap();
        let counts: &[u64] = [&[1][..], &[1], &[1, 1, 2, 8]].choose(dice).unwrap();
        let debts = Vec::from_iter((0..dice.random_range(1..=12)).map(|_| {
            let sat = (1_500.0 * 20_f64.powf(dice.random())) as u64 * sat_vb;
            (*counts.choose(dice).unwrap(), sat, *blocks.choose(dice).unwrap())
        }));
        let need_sat = sat_vb * debts.iter().map(|(count, ..)| CLOSE_VB + count * HTLC_VB).sum::<u64>();
        let (sat, count) =
            (need_sat * dice.random_range(60..260) / 100, dice.random_range(1..=3 * debts.len()));
        let spread = *[0, 0, 80].choose(dice).unwrap();
        let coins =
            (0..count).map(|_| sat / count as u64 * dice.random_range(100 - spread..=100 + spread) / 100);
        let coins = coins.collect();
        let rise = *[100, 100, 100, 105, 112, 125].choose(dice).unwrap();
        Self { sat_vb, rise, debts, coins, restarts: dice.random(), outage: Outage::chosen() }
    }

    /// What expires, and the fees.
    fn play(&self) -> (u64, u64) {
        let mut world = world_at(self.sat_vb as u32, &self.coins);
        let end = world.height() + 30;
        world.set_chain_outage(self.outage == BeforeTheHtlcs);
        let open = |&(count, sat, blocks): &(u64, u64, u32)| -> (u32, ChannelName, u64, u64) {
            (end + blocks, owing(&mut world, count as usize, sat, end + blocks), count, sat)
        };
        let mut debts = Vec::from_iter(self.debts.iter().map(open));
        debts.sort();
        world.wait(1_000);
        (0..30).for_each(|_| _ = world.chain.mine());
        world.set_chain_outage(false);
        if self.restarts {
            world.restart_all();
        }
        world.wait(15_000);
        world.set_fees((self.sat_vb * self.rise / 100) as u32, 1);
        world.mine(1);
        let mut lost_sat = 0;
        for (expiry, id, count, sat) in debts {
            world.mine_slowly_to(expiry);
            lost_sat += (count - won(&mut world, id, sat, expiry) as u64) * sat;
        }
        world.trace();
        (lost_sat, world.fees_and_anchors().0)
    }
}

/// One channel froze before the outage, so its close is ready while slow disks hold up the others' freezes.
fn won_when_one_claim_is_first(coins: &[u64], count: usize, blocks_left: u32) -> usize {
    let mut world = world_at(20, coins);
    world.set_chain_outage(true);
    let debts = Debts::new(&mut world, count, 1_000_000, 30);
    world.close(&debts.ids[..1], 6);
    world.wait(1_000);
    (blocks_left..30).for_each(|_| _ = world.chain.mine());
    world.restart_all();
    for machine in &mut world.machines {
        (machine.reaches_chain, machine.flush_time) = (true, Duration::from_millis(400));
    }
    world.wait(20_000);
    debts.won(&mut world)
}

#[test]
fn the_first_close_leaves_the_only_coin_to_be_split_for_those_that_have_yet_to_freeze() {
    assert_eq!(won_when_one_claim_is_first(&[700_000], 16, 3), 16);
}

/// Of 16 HTLCs that an outage has left three blocks and one coin, with machines and nodes as slow as the seed says.
fn lost_on_slow_replicas(seed: u64, outage: Outage) -> usize {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut world = world_at(20, &[700_000]);
    world.set_chain_outage(outage == BeforeTheHtlcs);
    let debts = Debts::new(&mut world, 16, 1_000_000, 30);
    world.wait(2_000);
    (0..27).for_each(|_| _ = world.chain.mine());
    world.set_chain_outage(false);
    world.restart_all();
    let slowest_ms = *[100, 400, 1_500].choose(dice).unwrap();
    let mut ms = || dice.random_range(0..slowest_ms);
    for machine in &mut world.machines {
        world.chain.set_node(machine.index, NodeSettings { relay_ms: ms() as _, ..NodeSettings::default() });
        [machine.flush_time, machine.broadcast_time, machine.node.delay] =
            [ms() / 2, ms(), ms() / 10].map(Duration::from_millis);
    }
    while world.height() < debts.expiry {
        world.wait(25_000);
        world.chain.mine();
    }
    world.trace();
    16 - debts.won(&mut world)
}

#[test]
fn a_replica_that_hears_of_a_child_before_the_split_of_its_coin_does_not_double_it() {
    assert_eq!([8, 26, 31].map(|seed| lost_on_slow_replicas(seed, BeforeTheHtlcs)), [0; 3]);
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn what_slow_replicas_lose_of_one_coin() {
    seeds().for_each(|seed| println!("seed {seed} lost {}", lost_on_slow_replicas(seed, Outage::chosen())));
}

#[test]
fn the_first_close_in_its_last_chance_leaves_enough_for_those_that_have_yet_to_freeze() {
    let won =
        [&[16_000; 7][..], &[16_500; 6], &[13_500; 10]].map(|coins| won_when_one_claim_is_first(coins, 6, 2));
    assert_eq!(won, [6; 3]);
}

#[test]
fn with_two_blocks_left_no_split_takes_the_only_coin() {
    let debts = vec![(2, 49_800, 2), (1, 167_160, 2), (8, 159_560, 2), (1, 402_500, 2)];
    for restarts in [false, true] {
        let scene = Scene {
            sat_vb: 20,
            rise: 100,
            debts: debts.clone(),
            coins: vec![300_000],
            restarts,
            outage: BeforeTheHtlcs,
        };
        assert_eq!(scene.play().0, 2 * 49_800 + 167_160 + 402_500, "{scene:?}");
        assert_eq!(Scene { outage: AfterTheHtlcs, ..scene }.play().0, 0, "the coin is split in good time");
    }
}

#[test]
fn a_top_up_with_two_blocks_left_is_not_split_for_the_reserve() {
    let mut world = world_at(20, &[]);
    let debts = Debts::new(&mut world, 2, 1_000_000, 30);
    world.mine(27);
    world.top_up(5_000_000);
    world.mine(1);
    assert_eq!((debts.expiry - world.height(), debts.won(&mut world)), (2, 1));
}

/// What expires in the first blocks after an outage, at a flat 50 sat/vB. Each HTLC has a value and the blocks left to it.
fn lost_of_mixed_expiries(coins: &[u64], debts: &[&[(u64, u32)]], blocks: u32) -> u64 {
    lost_after_a_rise(coins, debts, blocks, 50, BeforeTheHtlcs)
}

fn lost_after_a_rise(
    coins: &[u64],
    debts: &[&[(u64, u32)]],
    blocks: u32,
    sat_vb: u32,
    outage: Outage,
) -> u64 {
    let mut world = world_at(50, coins);
    world.set_chain_outage(outage == BeforeTheHtlcs);
    let end = world.height() + 40;
    let open = |debts: &&[(u64, u32)]| {
        let htlcs = Vec::from_iter(debts.iter().map(|(sat, left)| (*sat, end + left)));
        owing_until(&mut world, &htlcs)
    };
    let ids = Vec::from_iter(debts.iter().map(open));
    world.wait(1_000);
    (0..40).for_each(|_| _ = world.chain.mine());
    world.set_chain_outage(false);
    world.restart_all();
    world.wait(15_000);
    world.set_fees(sat_vb, 1);
    let mut lost = BTreeMap::new();
    for block in 1..=blocks {
        world.mine_slowly_to(end + block);
        for (id, debts) in ids.iter().zip(debts) {
            for (sat, _) in debts.iter().filter(|(_, left)| *left == block) {
                // Outputs of one value are told apart only by their number.
                let due = debts.iter().filter(|(other, left)| other == sat && *left <= block).count();
                let missing = due.saturating_sub(won(&mut world, *id, *sat, end + block)) as u64;
                lost.entry((*id, *sat)).and_modify(|most| *most = missing.max(*most)).or_insert(missing);
            }
        }
    }
    world.trace();
    lost.into_iter().map(|((_, sat), count)| sat * count).sum()
}

#[test]
fn the_only_coin_pays_for_two_last_htlcs_of_any_sizes() {
    let lost = |sat| lost_of_mixed_expiries(&[600_000], &[&[(400_000, 2), (sat, 2)]], 2);
    assert_eq!([400_000, 100_000].map(lost), [0; 2]);
}

#[test]
fn a_last_premium_leaves_enough_for_another_channels_htlc() {
    let small = [(60_000, 3), (900_000, 200)];
    let large = [
        (60_000, 2),
        (200_000, 3),
        (120_000, 10),
        (120_000, 200),
        (60_000, 3),
        (500_000, 10),
        (900_000, 200),
    ];
    let lost = |times: u64| {
        let coins = [31_049, 15_524, 77_624, 77_624].map(|sat| times * sat);
        lost_of_mixed_expiries(&coins, &[&small, &large], 3)
    };
    assert_eq!([1, 2].map(lost), [0, 0]);
}

#[test]
fn far_htlcs_leave_a_last_coin_to_another_channels_due_one() {
    let lost = |far| {
        let bulky = [vec![(400_000, 2)], vec![far; 12]].concat();
        lost_of_mixed_expiries(&[130_000; 2], &[&bulky, &[(2_000_000, 2)]], 10)
    };
    assert_eq!([(250_000, 1_002), (400_000, 1_002), (400_000, 10), (400_000, 4)].map(lost), [0; 4]);
}

#[test]
fn far_htlcs_win_their_channel_no_close_with_the_only_coin() {
    let lost = |left| {
        let bulky = [vec![(400_000, 2)], vec![(400_000, left); 12]].concat();
        lost_of_mixed_expiries(&[300_000], &[&bulky, &[(2_000_000, 2)]], 10)
    };
    assert_eq!([1_002, 10].map(lost), [400_000; 2]);
}

/// No one coin pays for the 25, so their coins are dealt by a rehearsal. The late HTLC can be won until its payer acts.
#[test]
fn a_late_htlc_gets_the_coins_that_those_in_their_last_chance_leave() {
    for coins in [4, 130] {
        let mut world = world_at(50, &vec![250_000; coins]);
        let end = world.height() + 40;
        let (busy, late) =
            (owing(&mut world, 25, 300_000, end + 2), owing(&mut world, 1, 2_000_000, end + 1));
        world.wait(1_000);
        (0..40).for_each(|_| _ = world.chain.mine());
        world.restart_all();
        world.wait(15_000);
        world.mine_slowly_to(end + 2);
        let won = [(busy, 300_000), (late, 2_000_000)].map(|(id, sat)| won(&mut world, id, sat, end + 2));
        assert_eq!(won, [25, 1], "{coins} coins");
    }
}

/// A transaction of its own for the later HTLC would be more than the coin has.
#[test]
fn htlcs_that_can_wait_stay_in_a_last_batch_unless_leaving_saves_more() {
    assert_eq!(lost_after_a_rise(&[69_224], &[&[(861_645, 2), (1_652_229, 10)]], 10, 62, BeforeTheHtlcs), 0);
}

/// The wallet cannot pay for the twelve small HTLCs, and perhaps not for that of 400,727 sat.
#[test]
fn a_batch_that_went_out_too_cheap_is_replaced_by_the_part_that_the_wallet_can_pay_for() {
    let coins = [78_096, 91_926, 94_367, 74_842, 64_267, 75_656];
    let first = [(278_957, 4), (278_957, 4), (531_707, 10)];
    let second = [vec![(400_727, 4)], vec![(482_352, 10); 12]].concat();
    let third = [vec![(927_768, 2)], vec![(1_082_911, 5); 12], vec![(64_468, 3); 12]].concat();
    let lost = lost_of_mixed_expiries(&coins, &[&first, &second, &third], 10);
    assert!(lost <= 1_174_343, "{lost}");
}

/// From the one in `FIRST_SEED`, so that several measurements can run side by side.
pub fn seeds() -> impl Iterator<Item = u64> {
    let number = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    (number("FIRST_SEED", 0)..).take(number("SEEDS", 200) as usize)
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn what_is_lost_over_many_scenes() {
    for seed in seeds() {
        let scene = Scene::draw(seed);
        let (lost_sat, fees_sat) = scene.play();
        let owed_sat: u64 = scene.debts.iter().map(|(count, sat, _)| count * sat).sum();
        println!("seed {seed} lost {lost_sat} of {owed_sat} for {fees_sat} {scene:?}");
    }
}

/// The same where each channel's HTLCs have several expiries.
#[test]
#[ignore = "a measurement that takes minutes"]
fn what_is_lost_over_many_mixed_expiries() {
    for seed in seeds() {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let debts = Vec::from_iter((0..dice.random_range(1..=5)).map(|_| {
            let mut htlcs = Vec::new();
            for lefts in [&[2, 2, 2, 3, 4][..], &[3, 4, 5, 10, 200, 1_002], &[3, 10, 1_002]] {
                let sat = (60_000.0 * 40_f64.powf(dice.random())) as u64;
                let counts: &[usize] = if htlcs.is_empty() { &[1, 1, 2] } else { &[0, 0, 1, 3, 12] };
                htlcs.extend(vec![(sat, *lefts.choose(dice).unwrap()); *counts.choose(dice).unwrap()]);
            }
            htlcs
        }));
        let need_sat = 50 * debts.iter().map(|htlcs| CLOSE_VB + htlcs.len() as u64 * HTLC_VB).sum::<u64>();
        let (sat, count) =
            (need_sat * dice.random_range(60..260) / 100, dice.random_range(1..=2 * debts.len()));
        let coins =
            Vec::from_iter((0..count).map(|_| sat / count as u64 * dice.random_range(70..=130) / 100));
        let sat_vb = *[50, 50, 50, 53, 56, 62].choose(dice).unwrap();
        let lost_sat = lost_after_a_rise(
            &coins,
            &Vec::from_iter(debts.iter().map(Vec::as_slice)),
            10,
            sat_vb,
            Outage::chosen(),
        );
        println!("seed {seed} lost {lost_sat} at {sat_vb} with {coins:?} of {debts:?}");
    }
}
