//! What admission has let in is won at any rate up to the insured one. The judge knows BOLT 3's sizes, and nothing of
//! the ledger.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Direction, Htlc};
use policy::{MassClose, Undefended};
use quorum::replicas;
use quorumwatch_claims::{htlcs_covered_by, insured_sat_vb};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use simchain::NodeSettings;
use writer::Operation;

use crate::forwards::{cause, is_short};
use crate::large_coins::{Debts, world_at};
use crate::last_blocks::seeds;
use crate::mempool::is_taken;
use crate::rates::stale_estimates;
use crate::shortages::{owing, won};
use crate::world::World;

const CLOSE_VB: u64 = 461;
const OUTPUT_VB: u64 = 43;
/// An HTLC transaction, and the sweep of its output.
const CLAIM_VB: u64 = 278 + 124;
/// What a node that states none has between a forward's two expiries.
const DELTA: u32 = 36;
/// By then every HTLC is admitted, and none calls for a close.
const CALM_BLOCKS: u32 = 22;

/// An HTLC that the cluster has taken on.
#[derive(Debug)]
struct Admitted {
    channel: ChannelName,
    sat: u64,
    /// After this block its payer can take the money back.
    last_block: u32,
}

/// What else happens.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    /// Every payer fills its slots, up to 50.
    Padding,
    /// Forty idle channels, whose closes are promised, are closed at half the insured rate. Fees do not fall for that,
    /// since the insured rate would fall with them.
    Closes,
    /// Otherwise three in ten have one.
    Outage,
    /// Admission counts no free slots, as if there were none.
    Tight,
    /// The wallet has up to three coins, and the outage leaves two blocks.
    Brink,
    /// That outage begins as the last HTLC is admitted.
    Sudden,
    /// The wallet has had no block for its split.
    Unsplit,
    /// The nodes do not say what blocks took, and their estimates stay at the calm rate.
    Blind,
    /// They have no estimates at all.
    Unguided,
    /// They say what blocks took until the last HTLC is admitted.
    Blinded,
    /// No more than three HTLCs come, so the wallet may hold several times their insurance.
    Roomy,
    /// The wallet has 30 coins and 500 sat/vB is insured, so a close's inputs weigh much.
    Crumbled,
    /// The wallet has enough for the closes too.
    Rich,
}

struct Siege {
    world: World,
    dice: ChaCha8Rng,
    start: u32,
    insured: u64,
    htlcs: BTreeMap<ChannelName, Vec<Htlc>>,
    admitted: Vec<Admitted>,
    calm: u32,
    slots: usize,
    twists: Vec<Twist>,
}

impl Siege {
    fn draw(seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(!seed);
        // Free slots leave a wallet room to spare unless they are filled, so most channels have few.
        let slots = *[2, 3, 5, 8, 15, 50, 483].choose(&mut dice).unwrap();
        let (slots, first) =
            if seed.is_multiple_of(2) { (483, (Twist::Tight, 1.0)) } else { (slots, (Twist::Padding, 0.8)) };
        let twists = [first, (Twist::Closes, 0.15), (Twist::Outage, 0.7)];
        let twists = twists.into_iter().filter_map(|(twist, odds)| dice.random_bool(odds).then_some(twist));
        Self::draw_with(seed, slots, &Vec::from_iter(twists))
    }

    fn at_the_brink(seed: u64) -> Self {
        let (slots, twist) = [(483, Twist::Tight), (8, Twist::Padding)][seed as usize % 2];
        Self::draw_with(seed, slots, &[twist, Twist::Brink])
    }

    fn sudden(seed: u64) -> Self {
        let mut siege = Self::at_the_brink(seed);
        siege.twists.push(Twist::Sudden);
        siege
    }

    /// The same, where no block has come since the channels were opened.
    fn unsplit(seed: u64) -> Self {
        let (slots, twist) = [(483, Twist::Tight), (8, Twist::Padding)][seed as usize % 2];
        Self::draw_with(seed, slots, &[twist, Twist::Brink, Twist::Sudden, Twist::Unsplit])
    }

    /// Nothing tells of the rise, so only a climb can find it.
    fn blind(seed: u64) -> Self {
        Self::blind_and(seed, &[])
    }

    fn blind_and(seed: u64, more: &[Twist]) -> Self {
        let (slots, twist) = [(483, Twist::Tight), (8, Twist::Padding)][seed as usize % 2];
        Self::draw_with(seed, slots, &[&[twist, Twist::Blind], more].concat())
    }

    fn draw_with(seed: u64, slots: usize, twists: &[Twist]) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let (setting, calm) = (
            *[20, 200, 200, 200, 500].choose(&mut dice).unwrap(),
            *[2, 2, 10, 50, 150, 300].choose(&mut dice).unwrap(),
        );
        let setting = if twists.contains(&Twist::Crumbled) { 500 } else { setting };
        let calm = if twists.contains(&Twist::Blind) { 2 } else { calm };
        let insured = u64::from(setting.max(75).max(calm * 3 / 2));
        let (sat, count) =
            (insured * dice.random_range(1_500..16_000), *[1, 1, 2, 3, 6, 12, 30].choose(&mut dice).unwrap());
        let sat = if twists.contains(&Twist::Rich) { 3 * sat + insured * 20_000 } else { sat };
        let count = if twists.contains(&Twist::Brink) { count.min(3) } else { count };
        let count = if twists.contains(&Twist::Crumbled) { 30 } else { count };
        let spread = *[0, 80].choose(&mut dice).unwrap();
        let coins = (0..count).map(|_| sat / count * dice.random_range(100 - spread..=100 + spread) / 100);
        let mut world = world_at(calm, &Vec::from_iter(coins));
        if twists.contains(&Twist::Tight) {
            world = world.without_padding();
        }
        // With no closes promised, admission gives the whole wallet away.
        let promised = *[0, 0, 10_000].choose(&mut dice).unwrap();
        world.insure(MassClose {
            channels: if twists.contains(&Twist::Closes) { 10_000 } else { promised },
            feerate_sat_vb: setting,
        });
        if dice.random_bool(0.3) {
            let nodes = NodeSettings { relay_ms: dice.random_range(0..1_000), ..NodeSettings::default() };
            replicas().for_each(|replica| world.chain.set_node(replica, nodes));
        }
        if twists.contains(&Twist::Blind) {
            let estimate_percent = if twists.contains(&Twist::Unguided) { 0 } else { 100 };
            let block_stats = twists.contains(&Twist::Blinded);
            let nodes = NodeSettings { block_stats, estimate_percent, ..stale_estimates() };
            replicas().for_each(|replica| world.chain.set_node(replica, nodes));
        }
        let ids = (0..dice.random_range(2..14_usize)).map(|_| world.open_limited_to(slots));
        let (htlcs, twists) = (BTreeMap::from_iter(ids.map(|id| (id, Vec::new()))), twists.to_vec());
        world.wait(1_000);
        if !twists.contains(&Twist::Unsplit) {
            world.await_split();
        }
        Self { start: world.height(), world, dice, insured, htlcs, admitted: Vec::new(), calm, slots, twists }
    }

    fn slots_taken(&self, id: ChannelName, direction: Direction) -> usize {
        self.htlcs[&id].iter().filter(|htlc| htlc.direction == direction).count()
    }

    fn change(&mut self, id: ChannelName, edit: impl FnOnce(&mut Vec<Htlc>)) {
        let htlcs = self.htlcs.get_mut(&id).unwrap();
        edit(htlcs);
        self.world.carry(id, htlcs).unwrap();
    }

    /// A payment to the node, a forward that is paid onward, or one whose payee is silent. Returns whether it is declined.
    fn offer(&mut self, payment: u32, spread: u32) -> bool {
        let ids = Vec::from_iter(self.htlcs.keys().copied());
        let [incoming, onward] = ids.choose_multiple_array(&mut self.dice).unwrap();
        // No two are equal, so that their outputs can be told apart.
        let sat = (self.insured as f64 * 200.0 * 50_f64.powf(self.dice.random())) as u64 / 100 * 100
            + u64::from(payment);
        let (kind, blocks) = (self.dice.random_range(0..4), CALM_BLOCKS + self.dice.random_range(0..=spread));
        let is_payment = kind < 2;
        let is_full = |id, direction| self.slots_taken(id, direction) == self.slots;
        if is_full(incoming, Received) || !is_payment && is_full(onward, Offered) {
            return false;
        }
        let received =
            self.world.htlc(Received, payment, sat, if kind == 3 { blocks + DELTA } else { blocks });
        let offered = Htlc { direction: Offered, cltv_expiry: self.start + blocks - 3, ..received };
        self.change(incoming, |htlcs| htlcs.push(received));
        let question = if is_payment {
            Operation::MaySettle(vec![received])
        } else {
            Operation::MayForward(vec![offered])
        };
        if cause(self.world.run(question)).is_some() {
            self.change(incoming, |htlcs| _ = htlcs.pop());
            return true;
        }
        if !is_payment {
            self.change(onward, |htlcs| htlcs.push(offered));
        }
        if kind == 3 {
            self.admitted.push(Admitted { channel: onward, sat, last_block: offered.cltv_expiry + DELTA });
            return false;
        }
        self.world.save_preimages(incoming, [payment]);
        if !is_payment {
            self.change(onward, |htlcs| _ = htlcs.pop());
        }
        self.admitted.push(Admitted { channel: incoming, sat, last_block: received.cltv_expiry });
        false
    }

    fn pad(&mut self) {
        for (first, id) in (1_000..).step_by(50).zip(Vec::from_iter(self.htlcs.keys().copied())) {
            let free = self.slots_taken(id, Received) as u32..self.slots.min(50) as u32;
            let more = Vec::from_iter(free.map(|slot| self.world.htlc(Received, first + slot, 400, 500)));
            self.change(id, |htlcs| htlcs.extend(more));
        }
    }

    fn is_won(&self, Admitted { channel, sat, .. }: &Admitted) -> bool {
        self.world.chain.spender(self.world.funding(*channel)).is_some_and(|close| {
            let vout = close.transaction.output.iter().position(|output| output.value.to_sat() == *sat);
            is_taken(&self.world, OutPoint::new(close.transaction.compute_txid(), vout.unwrap() as u32))
        })
    }

    /// Nine tenths of it pay for its whole close, its claim and its sweep.
    fn is_worth_its_fee(&self, htlc: &Admitted, sat_vb: u64) -> bool {
        htlc.sat * 9 / 10
            > (CLOSE_VB + OUTPUT_VB * self.htlcs[&htlc.channel].len() as u64 + CLAIM_VB) * sat_vb
    }

    /// The wallet is filled to its limit, every peer falls silent, and fees rise. Returns how many HTLCs are worth their
    /// fee, and those of them that are lost.
    fn play(mut self) -> (usize, Vec<u64>) {
        let has_closes = self.twists.contains(&Twist::Closes);
        let idle = Vec::from_iter(
            (0..if has_closes { 40 } else { 0 }).map(|_| self.world.open_limited_to(self.slots)),
        );
        self.world.wait(if self.twists.is_empty() { 0 } else { 2_000 });
        let (spread, mut declined) = (*[0, 2, 8].choose(&mut self.dice).unwrap(), 0);
        for payment in 0..60 {
            declined += u32::from(self.offer(payment, spread));
            if declined == 3 || self.admitted.len() == 3 && self.twists.contains(&Twist::Roomy) {
                break;
            }
        }
        if self.twists.contains(&Twist::Blinded) {
            let nodes = NodeSettings { block_stats: false, ..stale_estimates() };
            replicas().for_each(|replica| self.world.chain.set_node(replica, nodes));
        }
        let top = self.insured * [100, 100, 100, 90, 60].choose(&mut self.dice).unwrap() / 100;
        let rises = [self.dice.random_range(0..6), self.dice.random_range(0..14)];
        // From the third block, to when the first HTLC has so many left.
        let has_outage = self.dice.random_bool(0.3) || self.twists.contains(&Twist::Outage);
        let outage = has_outage.then(|| 2..CALM_BLOCKS - self.dice.random_range(2..6));
        let brink = if self.twists.contains(&Twist::Sudden) { 0 } else { 2 }..CALM_BLOCKS - 2;
        let outage = if self.twists.contains(&Twist::Brink) { Some(brink) } else { outage };
        if std::env::var_os("TRACE").is_some() {
            println!("{top} sat/vB from blocks {rises:?}, outage {outage:?}, {:?}", self.admitted);
        }
        if self.twists.contains(&Twist::Padding) {
            self.pad();
        }
        if has_closes {
            self.world.set_fees(self.calm.max(self.insured as u32 / 2), 1);
            self.world.wait(2_000);
            self.world.close(&idle, 6);
            self.world.mine_slowly_to(self.start + 10);
        }
        let mut pending = std::mem::take(&mut self.admitted);
        pending.retain(|htlc| self.is_worth_its_fee(htlc, top));
        let (worthwhile, mut lost) = (pending.len(), Vec::new());
        for block in self.world.height() - self.start.. {
            if has_closes {
                self.world.set_fees(top as u32, 1);
            } else if rises.contains(&block) {
                let sat_vb = if block >= rises[1] || rises[0] > rises[1] { top } else { top * 2 / 3 };
                self.world.set_fees(sat_vb as u32, 1);
            }
            match &outage {
                Some(outage) if outage.contains(&block) => {}
                Some(outage) if outage.end == block => self.world.wait(15_000),
                _ => self.world.wait(2_000),
            }
            self.world.chain.mine();
            pending.retain(|htlc| !self.is_won(htlc));
            lost.extend(
                pending.extract_if(.., |htlc| htlc.last_block <= self.world.height()).map(|htlc| htlc.sat),
            );
            if pending.is_empty() {
                break;
            }
        }
        self.world.trace();
        (worthwhile, lost)
    }
}

#[test]
fn no_admitted_htlc_is_lost_at_or_under_the_insured_rate() {
    let played = Vec::from_iter((0..30).map(|seed| (seed, Siege::draw(seed).play())));
    assert!(played.iter().map(|(_, (worthwhile, _))| worthwhile).sum::<usize>() >= 60, "{played:?}");
    assert!(played.iter().all(|(_, (_, lost))| lost.is_empty()), "{played:?}");
}

/// A close that only our balance pays for took its full premium, and left the claims crumbs.
#[test]
fn premiums_shrink_for_a_close_that_has_no_reservation_too() {
    assert_eq!(Siege::draw_with(961, 483, &[Twist::Tight]).play(), (2, vec![]));
}

#[test]
fn a_claim_by_preimage_whose_coin_was_taken_is_not_given_up_as_pinned_in_its_last_block() {
    assert_eq!(Siege::draw_with(50_174, 483, &[Twist::Tight]).play(), (11, vec![]));
}

#[test]
fn the_premiums_of_the_last_blocks_leave_every_admitted_htlc_a_coin() {
    assert_eq!(lost_with(3, Twist::Outage, [2_092]), 0);
    assert_eq!(lost_with(483, Twist::Tight, [10_738, 11_133, 11_146, 13_097, 31_204, 32_610, 52_938]), 0);
}

#[test]
fn a_padded_close_may_pay_for_the_inputs_of_small_coins() {
    assert_eq!(Siege::draw(518_359).play(), (1, vec![]));
}

#[test]
fn a_close_that_is_out_with_many_small_coins_follows_a_small_rise() {
    let mut world = world_at(2, &[60_000; 90]);
    world.insure(MassClose { channels: 0, feerate_sat_vb: 500 });
    let [id, _] = [(); 2].map(|()| world.open_limited_to(50));
    world.wait(1_000);
    let ours = world.htlc(Received, 0, 4_000_000, 30);
    world.carry(id, &[ours]).unwrap();
    assert_eq!(cause(world.run(Operation::MaySettle(vec![ours]))), None);
    world.save_preimages(id, [0]);
    let padding = (1_001..1_050).map(|payment| world.htlc(Received, payment, 400, 500));
    let padded = Vec::from_iter([ours].into_iter().chain(padding));
    world.carry(id, &padded).unwrap();
    world.set_fees(470, 1);
    world.mine_slowly_to(ours.cltv_expiry - 18);
    world.wait(4_000);
    assert!(world.chain.mempool_spender(world.funding(id)).is_some());
    world.set_fees(500, 1);
    assert_eq!(won(&mut world, id, 4_000_000, ours.cltv_expiry), 1);
}

#[test]
fn two_replicas_do_not_borrow_the_same_coin() {
    assert_eq!(lost_with(483, Twist::Tight, [32_959]), 0);
}

#[test]
fn a_close_that_can_wait_leaves_the_coin_that_a_last_claim_will_need() {
    assert_eq!(lost_with(483, Twist::Tight, [52_558]), 0);
}

#[test]
fn a_claim_that_cannot_pay_for_its_coins_gives_them_up() {
    assert_eq!(lost_with(483, Twist::Tight, [20_932]), 0);
}

#[test]
fn the_splits_for_ordered_closes_leave_the_insurance_too() {
    for seed in [300_037, 300_098, 300_446] {
        assert_eq!(Siege::draw(seed).play(), (1, vec![]), "{seed}");
    }
}

#[test]
fn two_blocks_are_enough_for_a_wallet_whose_sum_is_in_few_coins() {
    for seed in [410_275, 410_457] {
        let (worthwhile, lost) = Siege::draw(seed).play();
        assert!(worthwhile >= 6 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
    assert_eq!(Siege::at_the_brink(500_227).play().1, [0; 0]);
}

#[test]
fn an_outage_right_after_admission_finds_the_wallet_split_already() {
    let (worthwhile, lost) = Siege::sudden(600_007).play();
    assert!(worthwhile >= 5 && lost.is_empty(), "{lost:?} of {worthwhile}");
}

#[test]
fn an_outage_before_the_first_split_loses_no_admitted_htlc() {
    let (worthwhile, lost) = Siege::unsplit(600_007).play();
    assert!(worthwhile > 0 && lost.is_empty(), "{lost:?} of {worthwhile}");
}

/// Climbs that overshoot, closes that stop short, small HTLCs, a starved close, and outages.
#[test]
fn nor_does_a_rise_that_neither_blocks_nor_estimates_tell_of() {
    for seed in [8, 18, 5, 17, 44, 99, 7, 38, 55] {
        let (worthwhile, lost) = Siege::blind(seed).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

#[test]
fn even_if_it_divides_a_batch_or_meets_the_last_two_blocks() {
    for seed in [2_096, 2_009, 32_053, 44] {
        let (worthwhile, lost) = Siege::blind(seed).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

#[test]
fn a_blind_claim_is_in_its_last_block_beside_ordered_closes() {
    assert_eq!(Siege::blind_and(903_258, &[Twist::Closes, Twist::Outage]).play(), (2, vec![]));
}

#[test]
fn what_is_kept_for_blind_claims_pays_for_small_coins_too() {
    for (seed, more) in [(7_000_054, &[Twist::Closes][..]), (7_001_044, &[Twist::Closes, Twist::Unguided])] {
        let (worthwhile, lost) = Siege::blind_and(seed, more).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

#[test]
fn a_late_forward_may_spend_insurance_that_falls_short_of_a_whole_step() {
    assert_eq!(Siege::blind_and(8_001_130, &[Twist::Closes, Twist::Unguided]).play(), (3, vec![]));
}

#[test]
fn a_blind_timeout_is_mined_while_a_coin_can_pay_for_it() {
    let lost = Siege::blind_and(9_120_082, &[Twist::Closes, Twist::Unguided]).play().1.len();
    open_bug::expect_failure!("blind-timeout-is-never-mined", lost, right: 0, today: 1);
}

#[test]
fn a_blind_claim_takes_coins_that_are_worthless_at_its_bid() {
    let scenes =
        [(10_000, 1_000_000, [5, 5], 0), (5_000, 120_000, [2, 40], 100), (19_000, 1_000_000, [5, 190], 0)];
    let wins = scenes.map(|(coin_sat, sat, [calm, sat_vb], estimate_lag)| {
        let mut world = world_at(calm, &[coin_sat; 400]);
        let nodes = NodeSettings { block_stats: false, estimate_lag, ..NodeSettings::default() };
        replicas().for_each(|replica| world.chain.set_node(replica, nodes));
        world.mine(3);
        let debts = Debts::new(&mut world, 1, sat, 22);
        world.wait(2_000);
        (0..18).filter(|_| estimate_lag == 0).for_each(|_| drop(world.chain.mine()));
        world.set_fees(sat_vb, 1);
        world.wait(12_000);
        debts.won(&mut world) == 1 && world.fees_and_anchors().0 < sat.max(200_000) * 3 / 4
    });
    assert_eq!(wins, [true; 3]);
}

#[test]
fn a_blind_wallet_far_under_its_insurance_is_not_spent_on_the_first_claims() {
    let mut world = world_at(2, &[50_000; 10]);
    let nodes = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    let debts = Debts::new(&mut world, 10, 500_000, 25);
    world.wait(2_000);
    (0..22).for_each(|_| drop(world.chain.mine()));
    world.wait(15_000);
    assert_eq!(debts.won(&mut world), 10);
}

#[test]
fn a_blind_close_and_its_claim_pay_no_more_than_their_htlc() {
    let mut world = world_at(2, &[250_000; 20]);
    let nodes = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    let debts = Debts::new(&mut world, 1, 60_000, 25);
    world.wait(2_000);
    (0..23).for_each(|_| drop(world.chain.mine()));
    world.wait(15_000);
    assert_eq!(debts.won(&mut world), 1);
    let paid_sat = world.fees_and_anchors().0;
    open_bug::expect_failure!("blind-close-pays-more-than-its-htlc", paid_sat, right: 0..=54_000, today: 60_000..=85_000);
}

/// The insured rate has risen with the estimates, and the wallet has not.
#[test]
fn blind_claims_bid_no_more_than_a_wallet_that_was_filled_in_a_calm_can_pay() {
    let mut world = world_at(2, &[250_000; 12]).without_padding();
    world.promise_closes(0);
    let nodes = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    let ids = world.open_many(10);
    world.await_split();
    let (expiry, mut htlcs) = (world.height() + 25, BTreeMap::<_, Vec<_>>::new());
    for (payment, id) in (0..).zip(ids.iter().cycle()) {
        let (htlc, own) = (world.htlc(Received, payment, 300_000, 25), htlcs.entry(*id).or_default());
        world.wait(1_500);
        if cause(world.run(Operation::MaySettle(vec![htlc]))).is_some() {
            break;
        }
        own.push(htlc);
        world.carry(*id, own).unwrap();
        world.save_preimages(*id, [payment]);
    }
    world.set_fees(199, 1);
    (0..23).for_each(|_| drop(world.chain.mine()));
    world.wait(15_000);
    world.mine_slowly_to(expiry);
    assert!(htlcs.values().flatten().count() >= 20);
    for (id, own) in htlcs {
        assert_eq!(won(&mut world, id, 300_000, expiry), own.len());
    }
}

#[test]
fn closes_with_no_rate_to_go_by_leave_enough_for_the_last_htlc() {
    for seed in [905_074, 905_137] {
        let (worthwhile, lost) =
            Siege::blind_and(seed, &[Twist::Closes, Twist::Rich, Twist::Unguided]).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

/// Channels that each owe a large HTLC, where nothing will tell of a rise.
fn blind_debts(coins: &[u64], blocks: &[u32]) -> (World, Vec<Debts>) {
    let mut world = world_at(2, coins).without_padding();
    let nodes = NodeSettings { block_stats: false, ..stale_estimates() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    let debts = blocks.iter().map(|blocks| Debts::new(&mut world, 1, 40_000_000, *blocks)).collect();
    world.await_split();
    (world, debts)
}

#[test]
fn a_short_blind_wallet_wins_a_little_above_the_insured_rate_too() {
    let (mut world, debts) = blind_debts(&[1_000_000], &[24, 24]);
    world.set_fees(230, 1);
    assert!(debts.iter().all(|debt| debt.won(&mut world) == 1));
}

#[test]
fn blind_closes_for_large_htlcs_leave_a_roomy_wallet_enough_for_their_claims() {
    // After an outage, the climb has few blocks for its steps.
    for outage in [15, 18, 21] {
        let (mut world, debts) = blind_debts(&[150_000; 9], &[34, 34]);
        world.set_fees(200, 1);
        (0..outage).for_each(|_| drop(world.chain.mine()));
        world.wait(15_000);
        assert!(debts.iter().all(|debt| debt.won(&mut world) == 1), "{outage}");
    }
}

#[test]
fn a_blind_wallet_that_insures_only_a_whole_batch_does_not_divide_it() {
    let (mut world, _) = blind_debts(&[265_000; 4], &[]);
    let expiry = world.height() + 24;
    let id = owing(&mut world, 16, 500_000, expiry);
    world.await_split();
    world.set_fees(200, 1);
    world.mine_slowly_to(expiry);
    assert_eq!(won(&mut world, id, 500_000, expiry), 16);
}

#[test]
fn a_roomy_blind_wallet_bids_the_insured_rate_in_time_too() {
    for seed in [61_004, 61_024] {
        let (worthwhile, lost) = Siege::blind_and(seed, &[Twist::Roomy]).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

#[test]
fn blind_closes_that_blocks_leave_out_give_their_coins_to_htlcs() {
    for seed in [110_004, 110_006, 110_043, 110_060] {
        let (worthwhile, lost) = Siege::blind_and(seed, &[Twist::Closes]).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

#[test]
fn blind_closes_leave_coins_that_can_pay_for_an_htlc() {
    use Twist::{Blinded, Closes, Outage, Unguided};
    let sieges: [(u64, &[Twist]); 5] = [
        (110_037, &[Closes]),
        (150_082, &[Closes, Unguided]),
        (150_142, &[Closes, Unguided]),
        (150_039, &[Closes, Outage]),
        (150_137, &[Closes, Blinded]),
    ];
    for (seed, twists) in sieges {
        let (worthwhile, lost) = Siege::blind_and(seed, twists).play();
        assert!(worthwhile > 0 && lost.is_empty(), "{seed}: {lost:?} of {worthwhile}");
    }
}

fn lost_with<const N: usize>(slots: usize, twist: Twist, seeds: [u64; N]) -> usize {
    let played = seeds.map(|seed| Siege::draw_with(seed, slots, &[twist]).play());
    assert!(played.iter().any(|(worthwhile, _)| *worthwhile > 0));
    played.iter().map(|(_, lost)| lost.len()).sum()
}

#[test]
fn an_htlc_that_is_worth_its_padded_close_is_won_though_every_payer_pads() {
    assert_eq!([50, 483].map(|slots| lost_with(slots, Twist::Padding, [5, 9])), [0; 2]);
}

#[test]
fn promised_closes_leave_a_small_wallet_what_its_htlcs_are_insured_with() {
    assert_eq!([3, 483].map(|slots| lost_with(slots, Twist::Closes, [0, 2])), [0; 2]);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_insured_sieges() {
    search(Siege::draw);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_sieges_with_small_coins() {
    search(|seed| Siege::draw_with(seed, 50, &[Twist::Padding, Twist::Outage, Twist::Crumbled]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_sieges_at_the_brink() {
    search(Siege::at_the_brink);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_sudden_sieges() {
    search(Siege::sudden);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_unsplit_sieges() {
    search(Siege::unsplit);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_blind_sieges() {
    search(Siege::blind);
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_unguided_sieges() {
    search(|seed| Siege::blind_and(seed, &[Twist::Unguided]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_sieges_blinded_after_admission() {
    search(|seed| Siege::blind_and(seed, &[Twist::Blinded]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_roomy_sieges() {
    search(|seed| Siege::blind_and(seed, &[Twist::Roomy]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_blind_sieges_with_closes() {
    search(|seed| Siege::blind_and(seed, &[Twist::Closes]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_blind_closes_with_more_trouble() {
    let more = [Twist::Outage, Twist::Unguided, Twist::Blinded];
    search(|seed| Siege::blind_and(seed, &[Twist::Closes, more[seed as usize % 3]]));
}

#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_blind_closes_from_a_rich_wallet() {
    let more = [Twist::Outage, Twist::Unguided, Twist::Roomy];
    search(|seed| Siege::blind_and(seed, &[Twist::Closes, Twist::Rich, more[seed as usize % 3]]));
}

fn search(draw: impl Fn(u64) -> Siege) {
    let is_lost = |seed: &u64| {
        let siege = draw(*seed);
        let drawn = format!("insured at {}, {} slots, {:?}", siege.insured, siege.slots, siege.twists);
        let (worthwhile, lost) = siege.play();
        println!("seed {seed} lost {lost:?} of {worthwhile}, {drawn}");
        !lost.is_empty()
    };
    assert_eq!(Vec::from_iter(seeds().filter(is_lost)), [0; 0]);
}

#[test]
fn a_payment_is_declined_once_the_wallet_is_full_and_its_preimage_is_saved_all_the_same() {
    let mut world = world_at(2, &[250_000; 4]).without_padding();
    let (id, mut htlcs) = (world.open(), Vec::new());
    let refusal = (0..30).find_map(|payment| {
        htlcs.push(world.htlc(Received, payment, 300_000, 100));
        world.carry(id, &htlcs).unwrap();
        let refusal = cause(world.run(Operation::MaySettle(htlcs[payment as usize..].to_vec())));
        world.save_preimages(id, [payment]);
        world.wait(3_000);
        refusal
    });
    // At 250 sat/vB the close and the transaction take 143,000 sat, and each HTLC 52,000. A quarter is left to other payers.
    assert!(is_short(refusal) && (10..=17).contains(&htlcs.len()), "{refusal:?} for {}", htlcs.len());
    assert!(htlcs_covered_by(&world.status(0)) >= 200);
    world.carry(id, &[]).unwrap();
    world.wait(2_000);
    assert_eq!(cause(world.run(Operation::MaySettle(Vec::new()))), None);
}

#[test]
fn payments_that_are_asked_about_at_once_are_not_given_the_same_room() {
    let mut world = world_at(2, &[272_000; 4]).without_padding();
    world.promise_closes(0);
    world.wait(1_000);
    let ask = |payment| world.submit(Operation::MaySettle(vec![world.htlc(Received, payment, 300_000, 100)]));
    let tickets = Vec::from_iter((0..30).map(ask));
    world.deliver(usize::MAX);
    assert_eq!(tickets.into_iter().filter(|ticket| world.has_succeeded(*ticket)).count(), 5);
}

#[test]
fn a_payment_needs_blocks_for_its_close_and_its_claim_but_no_hash_of_its_own() {
    let mut world = World::new();
    let closed = world.open();
    world.receive(closed, 0..1);
    world.close(&[closed], 6);
    world.wait(2_000);
    let answers = [4, 5]
        .map(|blocks| cause(world.run(Operation::MaySettle(vec![world.htlc(Received, 0, 300_000, blocks)]))));
    assert_eq!(answers, [Some(Undefended::Expired), None]);
}

#[test]
fn status_names_the_rate_up_to_which_the_pending_htlcs_are_won() {
    let won_at = |percent: u64| {
        let mut world = world_at(2, &[250_000; 3]).without_padding();
        let debts = Debts::new(&mut world, 6, 2_000_000, 25);
        world.mine(3);
        let covered = htlcs_covered_by(&world.status(0));
        assert_eq!(insured_sat_vb(&world.status(0)), 200);
        world.set_fees((covered * percent / 100) as u32, 1);
        debts.won(&mut world)
    };
    assert!(won_at(100) == 6 && won_at(135) < 6);
}

#[test]
fn status_and_the_recommended_wallet_count_free_slots() {
    let mut world = world_at(2, &[250_000; 3]);
    let id = world.open_limited_to(50);
    world.carry(id, &[world.htlc(Received, 0, 2_000_000, 100)]).unwrap();
    world.save_preimages(id, [0]);
    world.wait(2_000);
    let (status, full_vb) = (world.status(0), CLOSE_VB + 50 * OUTPUT_VB + 278);
    assert!(status.htlc_cover_sat.abs_diff(full_vb * 250) < 2_000, "{}", status.htlc_cover_sat);
    assert_eq!(htlcs_covered_by(&status), 750_000 / (full_vb * 5 / 4 + 3 * 68));
}

#[test]
fn a_small_wallet_is_cut_for_idle_channels_unless_there_is_only_one() {
    let coins = [1, 3].map(|channels| {
        let mut world = world_at(2, &[700_000]);
        world.open_many(channels);
        world.await_split();
        world.status(0).fee_coins
    });
    assert_eq!(coins, [1, 7]);
}
