//! No transaction holds more of the fee wallet than it could pay, and a split is as urgent as the claims that wait for it.

use bitcoin::Amount;
use channel::ChannelName;
use channel::Direction::Received;
use quorum::{Fact, replicas};
use quorumwatch_claims::{Node, Reserve, SimulatedNode, Withdrawal};
use simchain::{Chain, NodeSettings};

use crate::budgets::{holding, htlc, preimage};
use crate::shortages::{owing, won};
use crate::world::World;

pub fn world_at(sat_vb: u32, coins: &[u64]) -> World {
    let mut world = World::on(Chain::without_script_checks(), coins);
    world.set_fees(sat_vb, 1);
    world.mine(3);
    world
}

fn with_spare(coins: usize, spare_sat: u64) -> Vec<u64> {
    [vec![Reserve::COIN_SAT; coins], vec![spare_sat]].concat()
}

impl World {
    /// With time before each block for every replica's turn.
    pub fn mine_slowly_to(&mut self, height: u32) {
        while self.height() < height {
            self.wait(5_000);
            self.mine(1);
        }
    }

    /// Until then, a wallet with fewer coins than channels admits less.
    pub fn await_split(&mut self) {
        self.mine_slowly_to(self.height() + 2);
    }

    fn set_nodes(&mut self, settings: NodeSettings) {
        replicas().for_each(|replica| self.chain.set_node(replica, settings));
    }
}

/// Channels whose silent peers each owe us one HTLC.
pub struct Debts {
    pub ids: Vec<ChannelName>,
    sat: u64,
    pub expiry: u32,
}

impl Debts {
    pub fn new(world: &mut World, count: usize, sat: u64, blocks: u32) -> Self {
        let expiry = world.height() + blocks;
        Self { ids: (0..count).map(|_| owing(world, 1, sat, expiry)).collect(), sat, expiry }
    }

    pub fn won(&self, world: &mut World) -> usize {
        world.mine_slowly_to(self.expiry);
        self.ids.iter().map(|id| won(world, *id, self.sat, self.expiry)).sum()
    }
}

#[test]
fn a_top_up_is_split_in_time_at_any_rate() {
    for sat_vb in [700, 900, 1_500] {
        let mut world = world_at(sat_vb, &[]);
        let debts = Debts::new(&mut world, 12, 4_000_000, 19);
        world.top_up(40_000_000);
        assert_eq!(debts.won(&mut world), 12, "at {sat_vb} sat/vB");
    }
}

#[test]
fn the_split_of_a_spare_coin_follows_a_rise() {
    for (first, then) in [(900, 900), (650, 900), (300, 1_500)] {
        let mut world = world_at(20, &with_spare(150, 100_000_000));
        let debts = Debts::new(&mut world, 60, 4_000_000, 20);
        world.set_fees(first, 1);
        world.mine(1);
        world.wait(5_000);
        world.set_fees(then, 1);
        assert_eq!(debts.won(&mut world), 60, "from {first} to {then} sat/vB");
    }
}

#[test]
fn a_short_wallet_is_split_only_for_its_claims() {
    let mut world = world_at(600, &[]);
    let debts = Debts::new(&mut world, 20, 4_000_000, 20);
    world.mine(1);
    world.top_up(9_500_000);
    let won = debts.won(&mut world);
    assert!(won >= 17, "{won}");
}

#[test]
fn a_split_that_claims_wait_for_aims_at_the_next_block() {
    for (top_up_sat, count, blocks_left) in [(40_000_000, 12, 14), (40_000_000, 12, 3), (5_000_000, 40, 3)] {
        let mut world = world_at(50, &[2_000]);
        world.set_nodes(NodeSettings { estimate_percent: 70, ..NodeSettings::default() });
        let debts = Debts::new(&mut world, count, 900_000, 20);
        world.mine_slowly_to(debts.expiry - blocks_left - 1);
        world.top_up(top_up_sat);
        assert_eq!(debts.won(&mut world), count, "{top_up_sat} sat, {blocks_left} blocks before");
    }
}

/// So many HTLCs, of which the `known` ones can be claimed and fall due two blocks from now.
fn crowded_channel(world: &mut World, known: &[u64], unknown: &[u64]) {
    let (id, expiry) = (world.open(), world.height() + 20);
    let expiries =
        known.iter().map(|sat| (*sat, expiry)).chain(unknown.iter().map(|sat| (*sat, expiry + 500)));
    let htlcs = Vec::from_iter((90_000..).zip(expiries).map(|(n, (sat, at))| htlc(Received, n, sat, at)));
    world.update_with(id, 0, 0, holding(200_000, &htlcs));
    world.save_facts(id, (0..known.len()).map(|n| Fact::Preimage(preimage(90_000 + n))).collect());
}

/// Of all claims that were sent. A split has only one input here.
fn largest_change(world: &World) -> Amount {
    let claims = world.sent.iter().flat_map(|sent| &sent.package).filter(|claim| claim.input.len() > 1);
    let outputs = claims.flat_map(|claim| &claim.output);
    outputs
        .filter(|out| out.script_pubkey == *world.signer().fee_script())
        .map(|out| out.value)
        .max()
        .unwrap()
}

/// Fees jump after so many blocks, and price out what is then pending for that channel.
fn won_beside(known: &[u64], unknown: &[u64], blocks: u32, spares: &[u64]) -> usize {
    let mut world = world_at(20, &[&[Reserve::COIN_SAT; 220], spares].concat());
    crowded_channel(&mut world, known, unknown);
    let debts = Debts::new(&mut world, 140, 1_100_000, 21 + blocks);
    world.mine_slowly_to(world.height() + blocks);
    world.wait(8_000);
    assert!(largest_change(&world) < Amount::from_sat(10_000_000));
    world.set_fees(600, 1);
    debts.won(&mut world)
}

#[test]
fn a_close_that_is_priced_out_holds_no_large_coin() {
    assert_eq!(won_beside(&[2_000_000], &[5_000; 100], 2, &[200_000_000]), 140);
}

#[test]
fn a_claim_by_preimage_that_is_priced_out_holds_no_large_coin() {
    assert_eq!(won_beside(&[90_000; 51], &[], 3, &[20_000_000; 20]), 140);
}

#[test]
fn a_close_holds_no_large_coin_although_nothing_is_reserved() {
    let mut world = world_at(20, &[vec![Reserve::COIN_SAT; 128], vec![200_000_000; 3]].concat());
    crowded_channel(&mut world, &[], &[1_000; 50]);
    let id = *world.remotes.keys().next().unwrap();
    world.close(&[id], 6);
    let others = world.open_many(140);
    world.close(&others, 6);
    world.wait(10_000);
    assert!(largest_change(&world) < Amount::from_sat(Reserve::COIN_SAT));
}

#[test]
fn a_close_that_a_small_rise_prices_out_leaves_some_of_the_only_coin() {
    let mut world = world_at(20, &[700_000]);
    crowded_channel(&mut world, &[], &[1_000; 50]);
    let id = *world.remotes.keys().next().unwrap();
    let payer = world.open();
    world.close(&[id], 6);
    world.wait(3_000);
    while world.sent.iter().all(|sent| sent.package.len() < 2) {
        world.mine(1);
    }
    world.set_fees(50, 1);
    world.mine(3);
    let expiry = world.height() + 30;
    world.update_with(payer, 0, 0, holding(1_000, &[htlc(Received, 0, 90_000, expiry)]));
    world.save_facts(payer, vec![Fact::Preimage(preimage(0))]);
    assert_eq!(won(&mut world, payer, 90_000, expiry), 1);
    assert!(!world.is_closed(id));
}

#[test]
fn a_split_is_replaced_when_more_claims_wait_for_it() {
    let mut world = world_at(20, &[700_000]);
    let debts = [3, 13].map(|count| {
        let debts = Debts::new(&mut world, count, 900_000, 3);
        world.wait(15_000);
        debts
    });
    assert_eq!(debts.map(|debts| debts.won(&mut world)), [3, 13]);
}

#[test]
fn with_no_block_left_for_a_split_the_only_coin_wins_one_htlc() {
    let mut world = world_at(20, &[700_000]);
    world.set_chain_outage(true);
    let debts = Debts::new(&mut world, 2, 900_000, 30);
    world.wait(6_000);
    world.set_chain_outage(false);
    world.leap(28);
    assert_eq!(debts.won(&mut world), 1);
}

#[test]
fn in_their_last_block_closes_leave_change_that_pays_for_their_claims() {
    // At the going rate a close takes 9,400 sat, and its claim 5,600.
    let mut world = world_at(20, &[vec![20_000; 15], vec![300_000]].concat());
    world.set_chain_outage(true);
    let debts = Debts::new(&mut world, 16, 900_000, 30);
    world.wait(6_000);
    world.set_chain_outage(false);
    world.leap(28);
    assert_eq!(debts.won(&mut world), 16);
}

/// At 300 sat/vB an input takes 20,400 sat.
const WORN_SAT: [u64; 2] = [20_000, 22_000];

#[test]
fn worn_coins_do_not_silence_the_alarm() {
    for sat in WORN_SAT {
        let mut world = world_at(300, &[sat; 2_000]);
        Debts::new(&mut world, 12, 2_000_000, 100);
        world.mine(2);
        assert!(
            world.has_alarm("cannot pay for the pending HTLCs") && Reserve::is_nearly_short(&world.status(0))
        );
    }
}

#[test]
fn worn_coins_do_not_keep_a_top_up_from_being_split() {
    for sat in WORN_SAT {
        let mut world = world_at(300, &[sat; 2_000]);
        let ids = world.open_many(20);
        world.close(&ids, 6);
        world.wait(3_000);
        world.top_up(5_500_000);
        world.mine_slowly_to(world.height() + 6);
        assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 20, "beside coins of {sat} sat");
    }
}

#[test]
fn claims_keep_off_the_coins_of_a_withdrawal_that_only_miners_hold() {
    for (spare_sat, restarts) in [(250_000, false), (250_000, true), (400_000, true)] {
        let mut world = world_at(2, &[vec![Reserve::COIN_SAT; 110], vec![spare_sat; 1_390]].concat());
        world.set_nodes(NodeSettings::default());
        let debts = Debts::new(&mut world, 5, 200_000, 22);
        let signer = world.machines[0].signer.clone();
        let node = SimulatedNode::new(Some(&mut world.chain));
        let (coins, kept) = (node.scan(&[signer.fee_script().into()]).unwrap(), Amount::from_sat(27_000_000));
        let plan = Withdrawal::plan(&node, &signer, &coins, kept, bitcoin::FeeRate::MAX, None).unwrap();
        world.chain.broadcast(&[signer.sign_withdrawal(&plan.payments[0]).unwrap()]).unwrap();
        world.wait(3_000);
        world.set_fees(40, 10);
        if restarts {
            world.restart_all();
        }
        assert_eq!(debts.won(&mut world), 5, "coins of {spare_sat} sat, restarts: {restarts}");
    }
}

/// Each commitment pays twice the going rate by itself.
#[test]
fn closes_that_need_no_child_leave_the_only_coin_to_be_split() {
    let mut world = world_at(5, &[240_000]);
    let expiry = world.height() + 42;
    let ids = [0, 1, 2].map(|n| {
        let (id, htlcs) = (world.open(), [htlc(Received, n, 500_000, expiry)]);
        world.update_with(id, 0, 0, |commitment| {
            holding(1_000_000, &htlcs)(commitment);
            commitment.to_counterparty_sat -= 3_240 - commitment.fee_sat;
            commitment.fee_sat = 3_240;
        });
        world.save_facts(id, vec![Fact::Preimage(preimage(n))]);
        id
    });
    world.wait(1_000);
    (0..40).for_each(|_| _ = world.chain.mine());
    world.restart_all();
    world.wait(15_000);
    world.mine_slowly_to(expiry);
    let claimed: usize = ids.into_iter().map(|id| won(&mut world, id, 500_000, expiry)).sum();
    assert_eq!(claimed, 3);
}
