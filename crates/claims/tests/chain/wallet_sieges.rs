//! Drawn fee wallets under drawn rises in fees, with several nodes. The judges know BOLT 3's sizes, and nothing of the ledger.

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::Direction::{Offered, Received};
use channel::{ChannelName, NodeId};
use policy::MassClose;
use quorum::{Fact, replicas};
use quorumwatch_claims::{Node, Reserve, SimulatedNode, Withdrawal};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use simchain::NodeSettings;
use writer::Operation;

use crate::budgets::{holding, htlc, preimage};
use crate::large_coins::{Debts, world_at};
use crate::mempool::is_taken;
use crate::sharing::{PARIS, ROME};
use crate::shortages::won;
use crate::world::World;

const CLOSE_VB: u64 = 461;
const OUTPUT_VB: u64 = 43;
const CLAIM_VB: u64 = 166 + 112;
const COIN_VB: u64 = 68;

/// A channel whose peer is silent.
struct Debt {
    node: NodeId,
    /// The HTLCs whose preimages we hold, and how many small ones lie beside them.
    sats: Vec<u64>,
    padding: u64,
    blocks_left: u32,
    is_ordered_closed: bool,
}

impl Debt {
    fn draw(dice: &mut ChaCha8Rng, nodes: &[NodeId]) -> Self {
        let count = *[1, 1, 1, 2, 6].choose(dice).unwrap();
        Self {
            node: *nodes.choose(dice).unwrap(),
            sats: (0..count).map(|_| (50_000.0 * 100_f64.powf(dice.random())) as u64).collect(),
            padding: if dice.random_bool(0.1) { dice.random_range(20..100) } else { 0 },
            blocks_left: dice.random_range(19..30),
            is_ordered_closed: dice.random_bool(0.1),
        }
    }

    fn size_vb(&self) -> u64 {
        CLOSE_VB + self.padding * OUTPUT_VB + self.sats.len() as u64 * (OUTPUT_VB + CLAIM_VB)
    }

    fn open(&self, world: &mut World, expiry: u32) -> ChannelName {
        world.act_as(self.node);
        let (id, first) = (world.open(), 1_000 * world.remotes.len());
        let padding = (0..self.padding).map(|_| (1_000, expiry + 500));
        let htlcs = (first..).zip(self.sats.iter().map(|sat| (*sat, expiry)).chain(padding));
        let htlcs = Vec::from_iter(htlcs.map(|(n, (sat, expiry))| htlc(Received, n, sat, expiry)));
        world.update_with(id, 0, 0, holding(200_000, &htlcs));
        world.save_facts(id, (first..first + self.sats.len()).map(|n| Fact::Preimage(preimage(n))).collect());
        if self.is_ordered_closed {
            world.close(&[id], 6);
        }
        id
    }

    /// Those that would each pay twice for all that the channel takes at this rate.
    fn lost(&self, world: &World, id: ChannelName, sat_vb: u64) -> usize {
        let close = world.chain.spender(world.funding(id)).map(|close| close.transaction);
        let is_won = |sat: u64| {
            close.iter().any(|close| {
                let vout = close.output.iter().position(|output| output.value.to_sat() == sat).unwrap();
                is_taken(world, OutPoint::new(close.compute_txid(), vout as u32))
            })
        };
        self.sats.iter().filter(|sat| **sat > 2 * self.size_vb() * sat_vb && !is_won(**sat)).count()
    }
}

/// Coins that can pay this much at this rate, after their own inputs.
fn draw_coins(dice: &mut ChaCha8Rng, sat: u64, sat_vb: u64) -> Vec<u64> {
    let input_sat = COIN_VB * sat_vb;
    let in_usual_sat = sat * [0, 0, 20, 60, 100].choose(dice).unwrap() / 100;
    let mut coins = vec![Reserve::COIN_SAT; in_usual_sat.div_ceil(Reserve::COIN_SAT - input_sat) as usize];
    let large = *[1, 1, 2, 5].choose(dice).unwrap();
    coins.extend((0..large).filter(|_| sat > in_usual_sat).map(|_| (sat - in_usual_sat) / large + input_sat));
    coins
}

fn withdraw_all_but(world: &mut World, kept_sat: u64) {
    let signer = world.machines[0].signer.clone();
    let node = SimulatedNode::new(Some(&mut world.chain));
    let coins = node.scan(&[signer.fee_script().into()]).unwrap();
    let rate = Some(FeeRate::BROADCAST_MIN);
    let plan =
        Withdrawal::plan(&node, &signer, &coins, Amount::from_sat(kept_sat), FeeRate::MAX, rate).unwrap();
    for payment in &plan.payments {
        world.chain.broadcast(&[signer.sign_withdrawal(payment).unwrap()]).unwrap();
    }
}

/// How many worthwhile HTLCs expire, although the wallet has twice what all take at the highest rate.
fn lost_with_twice_the_need(seed: u64) -> usize {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let nodes = &[NodeId::FIRST, PARIS, ROME][..dice.random_range(1..=3)];
    let debts = Vec::from_iter((0..dice.random_range(1..25)).map(|_| Debt::draw(dice, nodes)));
    let mut rates = [(); 3].map(|()| *[5, 20, 50, 150, 300, 600, 900, 1_500].choose(dice).unwrap());
    rates.sort_unstable();
    let (top, rises) = (u64::from(rates[2]), [dice.random_range(0..6), dice.random_range(6..14)]);
    let twice_sat = 2 * top * debts.iter().map(Debt::size_vb).sum::<u64>();
    let (late_sat, late_block) =
        (twice_sat * [0, 0, 70, 100].choose(dice).unwrap() / 100, dice.random_range(0..12));
    let mut coins = draw_coins(dice, twice_sat - late_sat, top);
    let worn = *[0, 0, 3, 200].choose(dice).unwrap();
    coins.extend((0..worn).map(|_| dice.random_range(1_000..1_001 + 2 * COIN_VB * top)));
    let withdraws = late_sat == 0 && dice.random_bool(0.15);
    let kept_sat = Reserve::recommended(debts.len()).total_sat().max(2 * twice_sat);
    if withdraws {
        coins.extend(vec![Reserve::COIN_SAT; (kept_sat / Reserve::COIN_SAT) as usize + 1]);
        coins.extend(vec![dice.random_range(250_000..500_000); 600]);
    }

    let mut world = world_at(rates[0], &coins);
    let estimate_percent = *[100, 100, 70].choose(dice).unwrap();
    replicas().for_each(|at| {
        world.chain.set_node(at, NodeSettings { estimate_percent, ..NodeSettings::default() })
    });
    if withdraws {
        withdraw_all_but(&mut world, kept_sat);
    }
    let start = world.height();
    let ids = Vec::from_iter(debts.iter().map(|debt| debt.open(&mut world, start + debt.blocks_left)));
    let mut lost = 0;
    for block in 0..30 {
        if let Some(rise) = rises.iter().position(|at| *at == block) {
            world.set_fees(rates[rise + 1], 3);
        }
        if block == late_block && late_sat > 0 {
            world.top_up(late_sat + COIN_VB * top);
        }
        world.mine(1);
        for (debt, id) in
            debts.iter().zip(&ids).filter(|(debt, _)| start + debt.blocks_left == world.height())
        {
            lost += debt.lost(&world, *id, top);
        }
        world.wait(2_500);
    }
    lost
}

/// What the first node does to a wallet that it shares. No admission stops any of it.
fn strain(world: &mut World, dice: &mut ChaCha8Rng) {
    world.act_as(NodeId::FIRST);
    let expiry = world.height() + [3, 20, 500].choose(dice).unwrap();
    match dice.random_range(0..5) {
        0 => {
            let (id, first) = (world.open(), 1_000 * world.remotes.len());
            let own = Vec::from_iter(
                (0..dice.random_range(10..300)).map(|n| htlc(Offered, first + n, 140_000, expiry)),
            );
            world.carry(id, &own).unwrap();
        }
        1 => {
            let ids = world.open_many(dice.random_range(5..120));
            world.close(&ids, dice.random_range(1..10));
        }
        2 => (0..dice.random_range(1..40))
            .for_each(|_| _ = Debt::draw(dice, &[NodeId::FIRST]).open(world, expiry + 16)),
        3 => _ = Debt { padding: 400, ..Debt::draw(dice, &[NodeId::FIRST]) }.open(world, expiry + 16),
        _ => {}
    }
    world.wait(dice.random_range(1_000..4_000));
    world.mine(dice.random_range(0..3));
}

/// Under flat fees, whether a forward is admitted and paid onward, and then lost to its silent payer.
fn lost_beside_a_neighbour(seed: u64) -> usize {
    lost_if_admitted(seed, |_| {})
}

fn lost_if_admitted(seed: u64, before_forwarding: fn(&mut World)) -> usize {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let sat_vb = *[20, 50, 150].choose(dice).unwrap();
    let (sat, count) =
        (dice.random_range(15_000..80_000) * sat_vb.max(50), *[1, 4, 10, 100].choose(dice).unwrap());
    let mut world = world_at(sat_vb as u32, &vec![sat / count; count as usize]);
    world.insure(MassClose { feerate_sat_vb: MassClose::LEAST_INSURED_SAT_VB, ..MassClose::default() });
    world.act_as(PARIS);
    let [incoming, onward] = [world.open(), world.open()];
    strain(&mut world, dice);

    world.act_as(PARIS);
    let expiry = world.height() + 45;
    let others = (1..dice.random_range(1..8)).map(|n| htlc(Received, n, 200_000, expiry + 100));
    let mut htlcs = Vec::from_iter(others.chain([htlc(Received, 0, 1_000_000, expiry)]));
    htlcs.extend(dice.random_bool(0.2).then(|| htlc(Offered, 9, 1_000, expiry + 100)));
    world.carry(incoming, &htlcs).unwrap();
    before_forwarding(&mut world);
    if world.carry(onward, &[htlc(Offered, 0, 1_000_000, expiry - 22)]).is_err() {
        return 0;
    }
    (0..2).for_each(|_| strain(&mut world, dice));
    world.mine(expiry - 24 - world.height());
    world.act_as(PARIS);
    world.save_facts(incoming, vec![Fact::Preimage(preimage(0))]);
    world.carry(onward, &[]).unwrap();
    1 - won(&mut world, incoming, 1_000_000, expiry)
}

/// Whether a large HTLC is lost after a rise has priced out the claims that hold a small wallet's coins.
fn lost_behind_priced_out_claims(seed: u64) -> usize {
    let mut world = with_priced_out_claims(seed);
    let lost = 1 - Debts::new(&mut world, 1, 2_000_000, 14).won(&mut world);
    world.trace();
    lost
}

/// The same if the node asks first. Those claims may have offered so much that the rest cannot pay for it.
fn lost_if_admitted_behind_priced_out_claims(seed: u64) -> Option<usize> {
    let mut world = with_priced_out_claims(seed);
    world.promise_closes(0);
    world.wait(1_000);
    world.run(Operation::MaySettle(vec![world.htlc(Received, 0, 2_000_000, 14)])).ok()?;
    Some(1 - Debts::new(&mut world, 1, 2_000_000, 14).won(&mut world))
}

fn with_priced_out_claims(seed: u64) -> World {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut coins = Vec::from_iter((0..dice.random_range(1..6)).map(|_| dice.random_range(250_000..700_000)));
    coins.extend(dice.random_bool(0.5).then(|| dice.random_range(14_000..40_000)));
    let mut world = world_at(10, &coins);
    for replica in replicas() {
        world.chain.set_node(
            replica,
            NodeSettings { relay_ms: dice.random_range(0..4_000), ..NodeSettings::default() },
        );
    }
    for _ in 0..dice.random_range(1..5) {
        let sats = vec![dice.random_range(8_000..25_000); dice.random_range(1..6)];
        let (debt, expiry) =
            (Debt { sats, padding: 0, ..Debt::draw(dice, &[NodeId::FIRST]) }, world.height() + 18);
        Debt { is_ordered_closed: false, ..debt }.open(&mut world, expiry);
    }
    world.mine_slowly_to(world.height() + dice.random_range(0..2));
    world.wait(8_000);
    world.set_fees(150, 1);
    world.mine_slowly_to(world.height() + dice.random_range(0..4));
    world
}

#[test]
fn claims_that_are_priced_out_give_their_coins_up_to_a_large_htlc() {
    assert_eq!(losses((0..10).chain([353]), lost_behind_priced_out_claims), []);
}

#[test]
#[ignore = "a search that takes minutes"]
fn what_is_lost_behind_priced_out_claims() {
    crate::last_blocks::seeds()
        .for_each(|seed| println!("seed {seed} lost {:?}", lost_if_admitted_behind_priced_out_claims(seed)));
}

/// Each seed that loses HTLCs, with their number.
fn losses(seeds: impl IntoIterator<Item = u64>, lost: fn(u64) -> usize) -> Vec<(u64, usize)> {
    seeds.into_iter().map(|seed| (seed, lost(seed))).filter(|(_, lost)| *lost > 0).collect()
}

#[test]
fn no_worthwhile_htlc_expires_while_the_wallet_holds_twice_its_need() {
    assert_eq!(losses(0..40, lost_with_twice_the_need), []);
}

#[test]
fn an_admitted_forward_is_won_whatever_another_node_does() {
    assert_eq!(losses(0..30, lost_beside_a_neighbour), []);
}

#[test]
fn what_a_neighbours_stuck_close_has_offered_is_not_spent_twice() {
    assert_eq!(losses([1243, 2061, 2165, 3155], |seed| lost_if_admitted(seed, World::admit_any_forward)), []);
}

#[test]
fn a_queue_of_claims_has_the_last_coins_split() {
    assert_eq!(lost_with_twice_the_need(2089), 0);
}

/// From the seed in `FIRST_SEED`, so that several can run side by side.
#[test]
#[ignore = "a search that takes minutes"]
fn the_same_over_many_sieges() {
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let scenes = [lost_with_twice_the_need, lost_beside_a_neighbour];
    assert_eq!(scenes.map(|lost| losses(first..first + 250, lost)), [[], []]);
}
