//! The figures behind the fee policy. Time is simulated and signing is free, so they show the policy alone.
//!
//! `cargo test --release -p quorumwatch-claims --test chain studies -- --ignored --nocapture`

use std::sync::Arc;
use std::time::Instant;

use bitcoin::FeeRate;
use channel::{ChannelName, ChannelState, Digest};
use quorum::Channel;
use quorumwatch_claims::{Engine, Reserve, close_cost};
use simchain::{Chain, NodeSettings};

use crate::cheats::revoked;
use crate::reserve::{flooded_until, unclaimed};
use crate::world::World;

const BLOCK_GAP_MS: u64 = 5000;
const MAX_BLOCKS: usize = 30;

#[derive(Clone, Copy)]
struct Study {
    coins: usize,
    coin_sat: u64,
    /// How many closes are ordered with how many blocks to confirm in, in this order.
    closes: &'static [(usize, u32)],
    /// The going rate at each block. The last one holds from then on.
    rates: &'static [u32],
    /// Each rise comes at the instant of its block, and not halfway to it.
    unannounced: bool,
    down: &'static [u8],
    /// Each replica has a node of its own, whose estimate is three blocks old. Does it say what blocks paid?
    lagging_with_stats: Option<bool>,
}

const MASS_CLOSE: Study = Study {
    coins: 15_000,
    coin_sat: Reserve::COIN_SAT,
    closes: &[(10_000, 6)],
    rates: &[50, 50, 65, 65, 80],
    unannounced: false,
    down: &[],
    lagging_with_stats: None,
};

impl Study {
    fn run(self, name: &str) {
        let mut world = World::on(Chain::without_script_checks(), &vec![self.coin_sat; self.coins]);
        let groups: Vec<_> = self.closes.iter().map(|(count, _)| world.open_many(*count)).collect();
        self.down.iter().for_each(|replica| world.kill(*replica));
        if let Some(block_stats) = self.lagging_with_stats {
            let node =
                NodeSettings { estimate_lag: 3, relay_ms: 500, block_stats, ..NodeSettings::default() };
            quorum::replicas().for_each(|replica| world.chain.set_node(replica, node));
            world.mine(1);
        }
        world.set_fees(self.rates[0], 10);
        world.wait(1000);
        for (group, (_, within)) in groups.iter().zip(self.closes) {
            world.close(group, *within);
            world.wait(1000);
        }

        let closed =
            |world: &World, ids: &[ChannelName]| ids.iter().filter(|id| world.is_closed(**id)).count();
        let (all, mut done, mut least, mut late) = (groups.concat(), 0, 0, 0);
        let mut blocks = 0;
        while done < all.len() && blocks < MAX_BLOCKS {
            let rate = self.rates[blocks.min(self.rates.len() - 1)];
            let notice = if self.unannounced { 0 } else { BLOCK_GAP_MS / 2 };
            world.wait(BLOCK_GAP_MS - notice);
            world.set_fees(rate, 10);
            world.wait(notice);
            world.chain.mine();
            blocks += 1;
            let before = std::mem::replace(&mut done, closed(&world, &all));
            least += (done - before) as u64 * close_cost(FeeRate::from_sat_per_vb_u32(rate)).to_sat();
            let due = groups.iter().zip(self.closes).filter(|(_, (_, within))| *within as usize == blocks);
            late += due.map(|(group, _)| group.len() - closed(&world, group)).sum::<usize>();
        }
        let own_fees: u64 = all
            .iter()
            .filter(|id| world.is_closed(**id))
            .map(|id| world.state(*id).commitment().fee_sat)
            .sum();
        let ratio = (world.fees_and_anchors().0 + own_fees) as f64 / least as f64;
        let sent = world.sent.len();
        println!(
            "\n{name}: {done} closed in {blocks} blocks, {late} late, {ratio:.2} times the least fee, {sent} sent"
        );
        world.assert_nothing_wrong_was_sent();
    }
}

macro_rules! studies {
    ($($name:ident: $study:expr,)*) => {$(
        #[test]
        #[ignore = "a measurement that takes about a minute"]
        fn $name() {
            $study.run(stringify!($name));
        }
    )*};
}

studies! {
    bids_for_a_few: Study { coins: 200, closes: &[(100, 6)], ..MASS_CLOSE },
    bids_for_a_mass_close: MASS_CLOSE,
    bids_under_unannounced_rises: Study { rates: &[50, 60, 60, 72, 72, 86], unannounced: true, ..MASS_CLOSE },
    bids_when_the_urgent_come_last: Study { closes: &[(6000, 6), (4000, 2)], ..MASS_CLOSE },
    bids_with_a_lagging_estimate: Study { lagging_with_stats: Some(true), ..MASS_CLOSE },
    bids_with_a_lagging_estimate_and_no_block_stats: Study { lagging_with_stats: Some(false), ..MASS_CLOSE },
    bids_for_a_few_with_a_lagging_estimate: Study { coins: 200, closes: &[(100, 6)], lagging_with_stats: Some(true), ..MASS_CLOSE },
    bids_for_a_few_with_no_block_stats: Study { coins: 200, closes: &[(100, 6)], lagging_with_stats: Some(false), ..MASS_CLOSE },
    coins_at_the_promised_rate: Study { coins: Reserve::recommended(10_000).coins, rates: &[200], ..MASS_CLOSE },
    coins_at_the_promised_rate_with_a_zone_down_and_a_lagging_estimate:
        Study { coins: Reserve::recommended(10_000).coins, rates: &[200], down: &[0, 1], lagging_with_stats: Some(true), ..MASS_CLOSE },
    coins_with_a_zone_down: Study { coins: 11_000, down: &[0, 1], ..MASS_CLOSE },
    coins_for_one_block: Study { coins: 2500, ..MASS_CLOSE },
    coins_for_one_block_with_a_zone_down: Study { coins: 2500, down: &[0, 1], ..MASS_CLOSE },
    coins_for_half_a_block: Study { coins: 1000, coin_sat: 1_000_000, ..MASS_CLOSE },
    coins_when_the_urgent_come_last: Study { coins: 100, closes: &[(200, 6), (100, 1)], ..MASS_CLOSE },
}

/// 1,000 cheats, half of which race us with their HTLC transactions. Fees rise tenfold after the block that confirms them.
#[test]
#[ignore = "a measurement"]
fn bids_for_a_mass_cheat_with_a_lagging_estimate() {
    let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 1100]);
    let node = NodeSettings { estimate_lag: 3, relay_ms: 2000, ..NodeSettings::default() };
    quorum::replicas().for_each(|replica| world.chain.set_node(replica, node));
    let ids = Vec::from_iter((0..1000).map(|_| revoked(&mut world, 2)));
    let cheats = Vec::from_iter(ids.iter().map(|id| world.publish(*id, 1)));
    world.chain.mine();
    cheats[500..].iter().for_each(|cheat| world.give_to_miner(cheat.second_stage(world.height(), true)));
    world.set_fees(20, 1);
    let mut blocks = 0;
    while blocks < MAX_BLOCKS && !cheats.iter().all(|cheat| world.is_punished(&cheat.tx)) {
        world.wait(BLOCK_GAP_MS);
        world.chain.mine();
        blocks += 1;
    }
    println!("\nmass cheat: punished in {blocks} blocks, for {} sat", world.fees_and_anchors().0);
}

/// 200 channels with 483 HTLCs each fill 20 blocks.
#[test]
#[ignore = "a measurement that takes minutes"]
fn flood_of_two_hundred_channels() {
    let (mut world, ids) = flooded_until(9_000, 200, 70);
    world.mine(69);
    let least = 200 * (21_050 + 483 * 166) * 50;
    let ratio = world.fees_and_anchors().0 as f64 / f64::from(least);
    println!(
        "\nflood: {} HTLCs unclaimed at their expiry, {ratio:.2} times the least fee",
        unclaimed(&world, &ids)
    );
}

/// In real time, unlike the others.
#[test]
#[ignore = "a measurement"]
fn index_of_a_million_channels() {
    const CHANNELS: u64 = 1_000_000;
    let mut world = World::new();
    let id = world.open();
    world.update(id, 2, 1000);
    let model = world.machines[0].disk.image.channels[&id].newest().unwrap().clone();
    let record = |number: u64| {
        let (id, mut state) = (
            ChannelName::of_first_node(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            ChannelState::clone(&model),
        );
        Arc::make_mut(&mut state.params).funding.txid = Digest::of(&number).0;
        Arc::new(Channel { saved: Some(Arc::new(ChannelState { id, ..state })), ..Channel::empty(id) })
    };
    let records: Vec<_> = (0..CHANNELS).map(record).collect();
    let resident_bytes = || {
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
        4096 * pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
    };
    let (mut engine, before) = (Engine::new(0, world.signer(), world.now), resident_bytes());
    for pass in ["new", "changed"] {
        let began = Instant::now();
        records.iter().for_each(|record| engine.changed(record.clone()));
        println!("\n{pass}: {:?} a record", began.elapsed() / CHANNELS as u32);
    }
    println!("{} bytes a channel, with its look-up waiting", (resident_bytes() - before) / CHANNELS);
}
