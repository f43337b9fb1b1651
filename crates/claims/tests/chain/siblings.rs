//! Several clusters on one chain.

use bitcoin::{FeeRate, Witness};
use channel::ChannelName;
use channel::Direction::{Offered, Received};
use counterparty::Peer;
use quorum::replicas;
use quorumwatch_claims::{Reserve, close_cost};
use signer::{Seed, Signer};
use simchain::{Chain, NodeSettings};

use crate::budgets::{holding, htlc};
use crate::rates::{stale_estimates, world_of};
use crate::rival;
use crate::world::World;

/// What each block asks. The last holds from then on, and the estimates are three blocks old.
const RATES: [u32; 5] = [50, 50, 65, 65, 80];
const BLOCK_GAP_MS: u64 = 5_000;
const TURN_MS: u64 = 50;

/// Each world borrows the chain for its turn.
struct Fleet {
    chain: Chain,
    clusters: Vec<(World, Vec<ChannelName>)>,
}

fn open(world: &mut World, id: u64) -> ChannelName {
    let id = ChannelName::of_first_node(id);
    world.open_with(Peer::named(id.id.0, id, world.signer().basepoints(id), id.id.0.is_multiple_of(2)))
}

impl Fleet {
    /// Each cluster has so many channels, and then one with a revoked state.
    fn new(sizes: &[usize]) -> Self {
        let mut fleet = Self { chain: Chain::without_script_checks(), clusters: Vec::new() };
        let node = NodeSettings { estimate_lag: 3, relay_ms: 500, ..NodeSettings::default() };
        replicas().for_each(|replica| fleet.chain.set_node(replica, node));
        for (seed, size) in (0..).zip(sizes) {
            let mut world = World::seeded(seed, fleet.chain, &vec![Reserve::COIN_SAT; size + 100]);
            let sweep = bitcoin::ScriptBuf::new_p2wpkh(&bitcoin::hashes::Hash::hash(&[seed]));
            for machine in &mut world.machines {
                machine.signer = Signer::new(&Seed([seed; 32]), machine.index, sweep.clone()).into();
            }
            world.restart_all();
            let ids = Vec::from_iter(
                (0..=*size as u64).map(|n| open(&mut world, u64::from(seed) * 100_000 + n + 1)),
            );
            (0..2).for_each(|_| world.update(ids[*size], 2, 1_000));
            fleet.chain = std::mem::replace(&mut world.chain, Chain::new());
            fleet.clusters.push((world, ids));
        }
        let signers = fleet.clusters.iter().map(|(world, _)| world.signer());
        let scripts = Vec::from_iter(
            signers.map(|signer| (signer.fee_script().into(), Some(signer.sweep_script().into()))),
        );
        let now = fleet.clusters.iter().map(|(world, _)| world.now).max().unwrap();
        for (world, _) in &mut fleet.clusters {
            world.now = now;
            world.machines.iter_mut().for_each(|machine| machine.siblings.clone_from(&scripts));
            world.restart_all();
        }
        fleet.wait(1_000);
        fleet
    }

    fn each<T>(&mut self, act: impl Fn(&mut World, &[ChannelName], ChannelName) -> T) -> Vec<T> {
        let turn = |(world, ids): &mut (World, Vec<ChannelName>)| {
            let (cheated, closing) = ids.split_last().unwrap();
            std::mem::swap(&mut world.chain, &mut self.chain);
            let result = act(world, closing, *cheated);
            std::mem::swap(&mut world.chain, &mut self.chain);
            result
        };
        self.clusters.iter_mut().map(turn).collect()
    }

    fn wait(&mut self, milliseconds: u64) {
        (0..milliseconds / TURN_MS).for_each(|_| drop(self.each(|world, _, _| world.wait(TURN_MS))));
    }

    fn set_rate(&mut self, block: usize) -> FeeRate {
        let rate = FeeRate::from_sat_per_vb_u32(RATES[block.min(RATES.len() - 1)]);
        self.chain.set_feerate(rate, FeeRate::from_sat_per_vb_u32(10));
        rate
    }
}

/// All close within so many blocks, and the second block has a cheat on each cluster. Returns the fees over the least.
fn close_together(sizes: &[usize], within: u32) -> f64 {
    let mut fleet = Fleet::new(sizes);
    fleet.set_rate(0);
    fleet.chain.mine();
    fleet.wait(1_000);
    fleet.each(|world, closing, _| world.close(closing, within));
    let (mut closed, mut least) = (0, 0);
    for block in 0..within.max(5) as usize {
        fleet.wait(BLOCK_GAP_MS / 2);
        let rate = fleet.set_rate(block);
        fleet.wait(BLOCK_GAP_MS / 2);
        if block == 1 {
            fleet.each(|world, _, cheated| world.publish(cheated, 1));
        }
        fleet.chain.mine();
        let counts =
            fleet.each(|world, closing, _| closing.iter().filter(|id| world.is_closed(**id)).count());
        let before = std::mem::replace(&mut closed, counts.iter().sum());
        least += (closed - before) as u64 * close_cost(rate).to_sat();
        assert!(block + 1 < within as usize || counts == sizes, "only {counts:?} have closed");
        if block == 4 {
            let punished = fleet.each(|world, _, cheated| world.is_punished(&world.theirs(cheated, 1).tx));
            assert!(!punished.contains(&false), "{punished:?}");
        }
    }
    let paid = fleet.each(|world, closing, _| {
        world.fees_and_anchors().0
            + closing.iter().map(|id| world.state(*id).commitment().fee_sat).sum::<u64>()
    });
    let ratio = paid.iter().sum::<u64>() as f64 / least as f64;
    println!("{sizes:?}: {ratio:.2} times the least fee");
    ratio
}

#[test]
fn two_clusters_close_ten_thousand_channels_in_time_without_outbidding_each_other() {
    assert!(close_together(&[5_000; 2], 6) <= 1.7);
}

/// The other cluster's closes have no block to spare, and so bid more than the usual premium of a last block.
#[test]
fn a_few_hurried_closes_pass_a_siblings_mass_close() {
    let mut fleet = Fleet::new(&[7_000, 40]);
    fleet.set_rate(0);
    (0..4).for_each(|_| drop(fleet.chain.mine()));
    fleet.wait(1_000);
    fleet.each(|world, closing, _| match closing.len() {
        40 => closing.chunks(20).zip([2, 3]).for_each(|(some, within)| world.close(some, within)),
        _ => world.close(closing, 6),
    });
    let closed = [(); 3].map(|()| {
        fleet.wait(3_000);
        fleet.chain.mine();
        fleet.each(|world, closing, _| closing.iter().take_while(|id| world.is_closed(**id)).count())[1]
    });
    assert!(matches!(closed, [_, 20..=40, 40]), "{closed:?}");
}

#[test]
fn claims_that_can_wait_leave_the_blocks_to_a_siblings_closes() {
    let mut fleet = Fleet::new(&[2_300, 1]);
    fleet.set_rate(0);
    (0..4).for_each(|_| drop(fleet.chain.mine()));
    fleet.wait(1_000);
    fleet.each(|world, closing, cheated| {
        if closing.len() == 1 {
            world.update(cheated, 6, 1_000);
            world.fulfil(cheated);
            world.publish(cheated, 3);
        } else {
            world.close(closing, 6);
        }
    });
    let sent = [(); 3].map(|()| {
        fleet.wait(3_000);
        fleet.chain.mine();
        fleet.clusters[1].0.sent.len()
    });
    assert!(matches!(sent, [0, 0, (1..)]), "{sent:?}");
}

/// Their penalties fill nearly three blocks, and pay different addresses.
#[test]
fn two_clusters_that_are_cheated_at_once_do_not_outbid_each_other() {
    let mut fleet = Fleet::new(&[14; 2]);
    fleet.chain.set_feerate(FeeRate::from_sat_per_vb_u32(20), FeeRate::BROADCAST_MIN);
    (0..4).for_each(|_| drop(fleet.chain.mine()));
    let htlcs = Vec::from_iter((0..960).map(|n| htlc([Offered, Received][n % 2], n, 50_000, 1_000)));
    let cheats = fleet.each(|world, ids, _| {
        Vec::from_iter(ids.iter().map(|id| {
            let commitment = world.update_with(*id, 0, 0, holding(1_000_000, &htlcs));
            world.update(*id, 0, 0);
            world.publish_edited(*id, &commitment)
        }))
    });
    // The cheats themselves take two.
    for _ in 0..5 {
        fleet.chain.mine();
        fleet.wait(BLOCK_GAP_MS);
    }
    let fees: u64 = fleet.each(|world, _, _| world.fees_and_anchors().0).iter().sum();
    let punished =
        fleet.each(|world, _, _| cheats.iter().flatten().filter(|one| world.is_punished(one)).count());
    let sat_vb = fees / (28 * 960 * 102);
    assert!(punished == [14; 2] && sat_vb <= 65, "{punished:?} at {sat_vb} sat/vB");
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn ten_thousand_closes_cost_about_the_same_however_they_are_divided() {
    let uneven = [3_200, 1_600, 1_100, 800, 650, 550, 450, 400, 350, 320, 300, 280];
    let one_large = [&[8_900][..], &[100; 11]].concat();
    let one_quiet = [&[0, 1_000][..], &[900; 10]].concat();
    let ratios = [&[10_000][..], &uneven, &one_large, &one_quiet].map(|sizes| close_together(sizes, 6));
    assert!(ratios.iter().all(|ratio| *ratio <= 1.7), "{ratios:?}");
}

#[test]
fn bulk_that_only_shows_a_siblings_key_hides_no_rise_from_a_close() {
    let mut world = world_of(stale_estimates());
    let key = [2; 33];
    let script = bitcoin::ScriptBuf::new_p2wpkh(&bitcoin::hashes::Hash::hash(&key));
    world.machines.iter_mut().for_each(|machine| machine.siblings = vec![(script.clone(), None)]);
    world.restart_all();
    let id = world.open();
    world.close(&[id], 3);
    world.wait(1_000);
    world.set_fees(40, 1);
    for _ in 0..3 {
        for _ in 0..10 {
            let mut spend = rival::claim(&mut world, &[], 4_000_000, 1);
            spend.input[0].witness = Witness::from_slice(&[vec![0; 380_000], key.to_vec()]);
            world.give_to_miner([spend]);
        }
        world.mine(1);
    }
    assert!(world.is_closed(id));
}
