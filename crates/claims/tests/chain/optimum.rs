//! What a short fee wallet keeps under flat fees, against the best that any choice of claims could.

use bitcoin::OutPoint;
use channel::Direction::Received;
use quorum::Fact;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use simchain::Chain;

use crate::budgets::{holding, htlc, preimage};
use crate::last_blocks::seeds;
use crate::mempool::is_taken;
use crate::world::World;

// By BOLT 3, with one fee coin each. A fee is fixed before its signatures are made, so those count at their longest.
const CLOSE_VB: u64 = 461;
const CHILD_VB: u64 = 180;
const OUTPUT_VB: u64 = 43;
const OVERHEAD_VB: u64 = 112;
const CLAIM_VB: u64 = 166;
/// The last transaction's change must relay.
const CHANGE_SAT: u64 = 330;
const COIN_VB: u64 = 68;

/// A channel whose silent peer owes us HTLCs, dearest first.
struct Debt {
    sats: Vec<u64>,
    blocks_left: u32,
}

struct Scene {
    debts: Vec<Debt>,
    sat_vb: u64,
    wallet_sat: u64,
}

impl Debt {
    fn draw(dice: &mut ChaCha8Rng) -> Self {
        let count = dice.random_range(1..=12);
        let mut sats = Vec::from_iter((0..count).map(|_| (5_000.0 * 1_000_f64.powf(dice.random())) as u64));
        sats.sort_by(|one, next| next.cmp(one));
        Self { sats, blocks_left: dice.random_range(20..40) }
    }

    /// The going rate itself loses the tie, so this pays 0.5% more. Its commitment pays 2.5 sat/vB itself.
    fn cost_sat(&self, claims: usize, sat_vb: u64) -> u64 {
        let close_vb = CLOSE_VB + OUTPUT_VB * self.sats.len() as u64;
        (close_vb + OVERHEAD_VB + CLAIM_VB * claims as u64) * sat_vb * 1005 / 1000
            - (close_vb - CHILD_VB) * 5 / 2
    }
}

impl Scene {
    fn draw(seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let debts = Vec::from_iter((0..dice.random_range(2..12)).map(|_| Debt::draw(&mut dice)));
        let sat_vb = dice.random_range(20..100);
        // At the smallest sizes, with the commitment's own fee taken off.
        let least_sat = |count: u64| (568 + 208 * count) * sat_vb - (458 + OUTPUT_VB * count) * 5 / 2;
        let need_sat: u64 = debts.iter().map(|debt| least_sat(debt.sats.len() as u64)).sum();
        Self { debts, sat_vb, wallet_sat: need_sat * dice.random_range(20..90) / 100 }
    }

    /// The most that can be won beyond the fees, by trying every number of claims on every channel.
    fn optimum_sat(&self) -> i64 {
        // Each cost with its gain. One that gains no more than a cheaper one is dropped.
        let mut choices = vec![(0, 0_i64)];
        for debt in &self.debts {
            let before = choices.clone();
            for claims in 1..=debt.sats.len() {
                let cost = debt.cost_sat(claims, self.sat_vb);
                let gain = debt.sats[..claims].iter().sum::<u64>() as i64 - cost as i64;
                choices.extend(before.iter().map(|choice| (choice.0 + cost, choice.1 + gain)));
            }
            choices.retain(|(cost, _)| *cost + CHANGE_SAT <= self.wallet_sat);
            choices.sort_by_key(|(cost, gain)| (*cost, -gain));
            choices.dedup_by(|dearer, cheaper| dearer.1 <= cheaper.1);
        }
        choices[choices.len() - 1].1
    }

    /// What the cluster has won by each expiry, beyond its fees.
    fn kept_sat(&self) -> i64 {
        // The optimum pays for no input of a second or third coin.
        let coin_sat = (self.wallet_sat + 2 * COIN_VB * self.sat_vb) / 3;
        let mut world = World::on(Chain::without_script_checks(), &[coin_sat; 3]);
        world.set_fees(self.sat_vb as u32, 1);
        world.mine(3);
        let mut owed = Vec::new();
        for (first, debt) in (0..).step_by(100).zip(&self.debts) {
            let (id, expiry) = (world.open(), world.height() + debt.blocks_left);
            let htlcs =
                Vec::from_iter((first..).zip(&debt.sats).map(|(n, sat)| htlc(Received, n, *sat, expiry)));
            world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
            world.save_facts(id, (first..first + htlcs.len()).map(|n| Fact::Preimage(preimage(n))).collect());
            owed.push((expiry, id, &debt.sats));
        }
        owed.sort();
        let mut won_sat = 0;
        for (expiry, id, sats) in owed {
            world.mine(expiry - world.height());
            let Some(close) = world.chain.spender(world.funding(id)).map(|close| close.transaction) else {
                continue;
            };
            let outputs = (0..).zip(close.output.iter().map(|output| output.value.to_sat()));
            let is_won = |(vout, sat): &(u32, u64)| {
                sats.contains(sat) && is_taken(&world, OutPoint::new(close.compute_txid(), *vout))
            };
            won_sat += outputs.filter(is_won).map(|(_, sat)| sat).sum::<u64>();
        }
        world.trace();
        won_sat as i64 - world.fees_and_anchors().0 as i64
    }
}

/// Returns the percentage that the worst scene keeps.
fn judge(count: u64) -> u64 {
    let scenes =
        (0..count).map(|seed| (seed, Scene::draw(seed))).filter(|(_, scene)| scene.optimum_sat() > 0);
    let mut parts = Vec::from_iter(
        scenes.map(|(seed, scene)| (scene.kept_sat() as f64 / scene.optimum_sat() as f64, seed)),
    );
    parts.sort_by(|one, next| one.0.total_cmp(&next.0));
    let mean = parts.iter().map(|(part, _)| part.min(1.0)).sum::<f64>() / parts.len() as f64;
    println!(
        "{} scenes keep {mean:.3} of the optimum. The worst, with their seeds: {:.3?}",
        parts.len(),
        &parts[..5]
    );
    assert!(mean >= 0.95);
    (parts[0].0 * 100.0) as u64
}

#[test]
fn a_short_wallet_keeps_90_percent_of_the_optimum_in_each_scene_and_95_on_average() {
    assert!(judge(40) >= 90);
}

/// Taking them by value over cost keeps 95% and 89% here.
#[test]
fn a_wallet_that_pays_for_few_channels_chooses_the_best_of_them() {
    for scene in [62, 114].map(Scene::draw) {
        assert!(scene.kept_sat() * 100 >= scene.optimum_sat() * 98);
    }
}

/// Its first output is new, and the coins must still pass to it.
#[test]
fn a_batch_that_grows_keeps_the_coins_that_it_went_out_with() {
    let scene = Scene::draw(138);
    assert!(scene.kept_sat() * 10 >= scene.optimum_sat() * 9);
}

#[test]
fn a_batch_that_only_just_gains_pays_for_a_second_coin() {
    assert!(Scene::draw(258).kept_sat() > 0);
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn the_same_over_many_scenes() {
    judge(300);
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn what_each_short_wallet_keeps() {
    for (seed, scene) in
        seeds().map(|seed| (seed, Scene::draw(seed))).filter(|(_, scene)| scene.optimum_sat() > 0)
    {
        let part = scene.kept_sat() as f64 / scene.optimum_sat() as f64;
        println!(
            "seed {seed} keeps {part:.3} of {} with {} at {}",
            scene.optimum_sat(),
            scene.wallet_sat,
            scene.sat_vb
        );
    }
}
