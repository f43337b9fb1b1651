//! What the fee wallet is worth, what it should hold, and what it says when it is short.

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, TxIn, TxOut, Txid};
use bitcoin::{absolute::LockTime, hashes::Hash, transaction::Version};
use channel::ChannelName;
use channel::Direction::{Offered, Received};
use policy::MassClose;
use quorum::{DiskStatus, Fact};
use quorumwatch_claims::{Reserve, Withdrawal, closes_payable_by, mass_close_covered_by};
use simchain::Chain;

use crate::budgets::{holding, htlc, preimage};
use crate::large_coins::world_at;
use crate::shortages::{owing, won};
use crate::world::World;

const SHORT: &str = "cannot pay for the pending HTLCs";

/// Orders 100 closes. Returns how many of them `status` said the wallet pays for, and how many confirmed in time.
fn mass_close(coins: &[u64], sat_vb: u32, blocks: u32) -> (u64, u64) {
    let mut world = World::with_wallet(coins);
    let ids = world.open_many(100);
    ids.iter().for_each(|id| drop(world.update_with(*id, 0, 0, holding(5_000_000, &[]))));
    world.mine(10);
    let promised = closes_payable_by(&world.status(0), FeeRate::from_sat_per_vb_u32(sat_vb));
    world.set_fees(sat_vb, 1);
    world.wait(500);
    world.close(&ids, blocks);
    world.wait(1_000);
    world.mine(blocks);
    (promised.min(100), ids.iter().filter(|id| world.is_closed(**id)).count() as u64)
}

#[test]
fn a_top_up_alone_is_split() {
    assert_eq!(mass_close(&[50_000_000], 100, 3), (100, 100));
}

#[test]
fn a_top_up_is_split_though_the_worn_coins_are_many() {
    assert_eq!(mass_close(&[vec![5_000; 200], vec![50_000_000]].concat(), 100, 3), (100, 100));
}

#[test]
fn the_closes_that_status_counts_at_a_rate_are_paid_for_at_that_rate() {
    assert_eq!(mass_close(&[250_000; 200], 250, 6), (100, 100));
    assert_eq!(mass_close(&[250_000; 100], 500, 1), (100, 100));
    let (promised, closed) = mass_close(&[250_000; 200], 1_200, 6);
    assert!(promised > 50 && closed >= promised, "{closed} of {promised}");
}

#[test]
fn status_counts_no_close_for_coins_that_cost_more_than_they_bring() {
    assert_eq!(mass_close(&[vec![5_000; 200], vec![110_000; 20]].concat(), 100, 1), (20, 20));
}

#[test]
fn replicas_do_not_fight_over_the_coins_that_they_take_back_for_urgent_closes() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 30]);
    let (relaxed, urgent) = (world.open_many(30), world.open_many(30));
    world.set_fees(50, 10);
    world.close(&relaxed, 6);
    world.wait(1_000);
    world.close(&urgent, 1);
    world.wait(1_000);
    world.mine(1);
    assert!(urgent.iter().all(|id| world.is_closed(*id)));
    assert_eq!(world.sent.iter().filter(|sent| sent.outcome.is_err()).count(), 0);
}

/// Each channel has 483 HTLCs of 100,000 sat whose preimages we hold, and which expire in 20 blocks.
fn flooded(coins: usize, channels: usize) -> (World, Vec<ChannelName>) {
    flooded_until(coins, channels, 20)
}

pub fn flooded_until(coins: usize, channels: usize, blocks: u32) -> (World, Vec<ChannelName>) {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    let (ids, expiry) = (world.open_many(channels), world.height() + blocks);
    world.set_fees(50, 1);
    ids.iter().for_each(|id| flood(&mut world, *id, expiry));
    world.wait(1_000);
    (world, ids)
}

fn flood(world: &mut World, id: ChannelName, expiry: u32) {
    let htlcs: Vec<_> = (0..483).map(|number| htlc(Received, number, 100_000, expiry)).collect();
    world.update_with(id, 0, 0, holding(4_000_000, &htlcs));
    world.save_facts(id, (0..483).map(|number| Fact::Preimage(preimage(number))).collect());
}

pub fn unclaimed(world: &World, ids: &[ChannelName]) -> usize {
    let left = |id: &ChannelName| {
        let Some(close) = world.chain.spender(world.funding(*id)) else { return 483 };
        let txid = close.transaction.compute_txid();
        let htlcs =
            (0..).zip(&close.transaction.output).filter(|(_, output)| output.value.to_sat() == 100_000);
        htlcs.filter(|(vout, _)| world.chain.confirmed_spender(OutPoint::new(txid, *vout)).is_none()).count()
    };
    ids.iter().map(left).sum()
}

/// At 50 sat/vB a channel takes 5,030,000 sat before any premium, so this wallet has 4% to spare.
#[test]
fn a_flood_that_the_wallet_can_only_just_pay_for_is_claimed_in_full() {
    let (mut world, ids) = flooded(42, 2);
    assert!(Reserve::is_nearly_short(&world.status(0)) && !world.has_alarm(SHORT));
    world.mine(19);
    assert_eq!(unclaimed(&world, &ids), 0);
}

#[test]
fn a_flood_that_the_wallet_cannot_pay_for_is_announced_before_any_claim() {
    let (mut world, ids) = flooded(30, 2);
    let status = world.status(0);
    assert!(world.sent.is_empty() && world.has_alarm(SHORT) && status.pending_htlcs == 966, "{status:?}");
    assert!((10_000_000..10_200_000).contains(&status.fee_reserve_needed_sat), "{status:?}");
    let recommended = Reserve::recommended_for(&world.full_status(0));
    let statuses = [0, 1, 2].map(|replica| world.full_status(replica));
    assert_eq!(Withdrawal::reserve(&statuses, world.height()).unwrap().to_sat(), recommended.total_sat());
    assert!(recommended.total_sat() > Reserve::recommended(2).total_sat() + status.fee_reserve_needed_sat);

    // The sum that the alarm names is enough to mend it.
    let due = world.height() + 17;
    world.mine(10);
    let alarms = world.status(0).alarms.concat();
    let (sat, rest) = alarms.split_once("they need ").unwrap().1.split_once(' ').unwrap();
    assert!(rest.starts_with(&format!("sat, and the first is due at height {due}")), "{alarms}");
    assert!(unclaimed(&world, &ids) > 0);
    world.top_up(sat.parse().unwrap());
    world.mine(9);
    assert_eq!(unclaimed(&world, &ids), 0);
}

#[test]
fn the_htlcs_of_a_confirmed_close_stay_in_the_need_until_they_are_claims_or_gone() {
    for direction in [Offered, Received] {
        let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 6]);
        let (id, expiry) = (world.open(), world.height() + 40);
        let htlcs: Vec<_> = (0..200).map(|number| htlc(direction, number, 100_000, expiry)).collect();
        world.update_with(id, 0, 0, holding(0, &htlcs));
        world.close(&[id], 6);
        world.mine(8);
        assert!(world.is_closed(id) && !world.has_alarm(SHORT));

        // Each claim takes 8,300 sat at this rate, and the wallet has under 1,500,000.
        world.set_fees(50, 1);
        world.mine(4);
        world.wait(1_000);
        let status = world.status(0);
        assert!(world.has_alarm(SHORT) && status.pending_htlcs == 200, "{direction:?}: {status:?}");
        assert!((1_650_000..1_700_000).contains(&status.fee_reserve_needed_sat), "{status:?}");
        let statuses = [0, 1, 2].map(|replica| world.full_status(replica));
        match Withdrawal::reserve(&statuses, world.height()) {
            Ok(kept) => assert!(kept.to_sat() > Reserve::recommended(1).total_sat(), "{kept}"),
            Err(refusal) => assert_eq!(direction, Offered, "{refusal}"),
        }

        world.set_fees(2, 1);
        world.mine(40);
        world.wait(1_000);
        let status = world.status(0);
        assert_eq!((status.pending_htlcs, status.fee_reserve_needed_sat), (0, 0), "{direction:?}");
    }
}

#[test]
fn the_sum_that_the_alarm_names_makes_enough_coins_for_many_small_closes() {
    let mut world = World::with_wallet(&[]);
    world.set_fees(10, 5);
    let (ids, expiry) = (world.open_many(20), world.height() + 19);
    for (n, id) in ids.iter().enumerate() {
        world.update_with(*id, 0, 0, holding(0, &[htlc(Received, n, 100_000, expiry)]));
        world.save_facts(*id, vec![Fact::Preimage(preimage(n))]);
    }
    world.wait(11_000);
    world.mine(2);
    world.wait(3_000);
    let alarms = world.status(0).alarms.concat();
    let (sat, _) = alarms.split_once("they need ").unwrap().1.split_once(' ').unwrap();
    world.top_up(sat.parse().unwrap());
    world.mine(expiry - world.height());
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    assert_eq!(unclaimed(&world, &ids), 0);
}

#[test]
fn late_closes_without_htlcs_do_not_spend_what_a_later_htlc_needs() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2]);
    world.set_fees(30, 5);
    let (idle, id, expiry) = (world.open_many(40), world.open(), world.height() + 45);
    world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 5_000_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    world.close(&[id], 3);
    world.close(&idle, 6);
    while world.height() < expiry - 3 {
        world.wait(2_000);
        world.mine(1);
    }
    let close = world.chain.spender(world.funding(id)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == 5_000_000).unwrap();
    assert!(world.chain.spender(OutPoint::new(close.compute_txid(), vout as u32)).is_some());
}

/// Fifty ordered closes, which may each have an HTLC that is far off, and one whose HTLC is due share two coins.
fn unclaimed_behind_late_closes(have_htlcs: bool) -> usize {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 2]);
    world.set_fees(10, 5);
    let (idle, id, expiry) = (world.open_many(50), world.open(), world.height() + 20);
    world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 100_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    for other in idle.iter().filter(|_| have_htlcs) {
        world.update_with(*other, 0, 0, holding(0, &[htlc(Offered, 1, 20_000, expiry + 800)]));
    }
    world.wait(11_000);
    world.close(&idle, 6);
    while world.height() < expiry {
        world.wait(2_000);
        world.mine(1);
    }
    unclaimed(&world, &[id])
}

#[test]
fn late_closes_without_htlcs_leave_an_htlc_its_coin() {
    assert_eq!(unclaimed_behind_late_closes(false), 0);
}

#[test]
fn late_closes_whose_htlcs_are_far_off_leave_a_due_one_its_coin() {
    assert_eq!(unclaimed_behind_late_closes(true), 0);
}

#[test]
fn late_closes_get_coins_before_leisurely_ones() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 4]);
    world.set_fees(10, 5);
    let (urgent, leisurely) = (world.open_many(8), world.open_many(30));
    world.wait(11_000);
    world.close(&urgent, 1);
    world.wait(3_000);
    world.close(&leisurely, 144);
    for _ in 0..3 {
        world.wait(2_500);
        world.mine(1);
    }
    assert_eq!(urgent.iter().filter(|id| world.is_closed(**id)).count(), urgent.len());
}

#[test]
fn replicas_with_full_disks_keep_no_fee_coins() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 20]);
    world.set_fees(10, 5);
    let ids = world.open_many(20);
    for replica in 3..5 {
        let full = DiskStatus { is_full: true, ..DiskStatus::default() };
        world.machine(replica).running.as_mut().unwrap().0.set_disk(full, &Default::default());
    }
    ids.iter().for_each(|id| world.update(*id, 0, 0));
    world.close(&ids, 6);
    world.wait(15_000);
    world.mine(1);
    assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), ids.len());
    assert!(world.sent.iter().all(|sent| sent.by < 3), "a close has waited for a full replica");
}

/// Each channel takes a fifth of what we count on in a block, and three blocks fit in the usual lead of 18.
#[test]
fn a_flood_too_large_for_the_usual_lead_goes_on_chain_early() {
    let lead_for = |channels| {
        let (mut world, ids) = flooded_until(0, channels, 30);
        let expiry = world.height() + 30;
        world.leap(5);
        while !ids.iter().any(|id| world.is_sealed_anywhere(*id)) {
            world.mine(1);
        }
        assert!(ids.iter().all(|id| world.is_sealed_anywhere(*id)));
        expiry - world.height()
    };
    assert_eq!([2, 20].map(lead_for), [18, 20]);
}

impl World {
    pub(crate) fn top_up(&mut self, sat: u64) {
        self.top_up_with(1, sat);
    }

    pub(crate) fn top_up_with(&mut self, coins: usize, sat: u64) {
        let coin = TxOut { value: Amount::from_sat(sat), script_pubkey: self.signer().fee_script().into() };
        let input =
            vec![TxIn { previous_output: OutPoint::new(Txid::hash(b"top-up"), 0), ..TxIn::default() }];
        let deposit = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input,
            output: vec![coin; coins],
        };
        self.chain.deposit(deposit);
    }
}

/// Each of these takes a transaction of its own, with a coin and change: 14,000 sat at 50 sat/vB.
#[test]
fn the_need_counts_a_transaction_for_each_expiry_and_size() {
    let mut world = World::on(Chain::without_script_checks(), &[Reserve::COIN_SAT; 8]);
    let (id, expiry) = (world.open(), world.height() + 40);
    let htlcs = Vec::from_iter((0..40).map(|n| htlc(Offered, n, 40_000 << (n % 2), expiry + n as u32 / 2)));
    world.update_with(id, 0, 0, holding(0, &htlcs));
    world.set_fees(50, 1);
    world.mine(4);
    let need = |world: &mut World| {
        world.wait(2_000);
        world.status(0).fee_reserve_needed_sat
    };
    let open = need(&mut world);
    world.close(&[id], 6);
    let closing = need(&mut world);
    world.mine(8);
    assert!(world.is_closed(id));
    let (closed, held) = (need(&mut world), world.status(0).fee_reserve_sat);
    world.mine(55);
    assert_eq!(need(&mut world), 0);
    let spent = held - world.status(0).fee_reserve_sat;
    // The outputs take 86,000 sat of the close. Claims pay a small premium.
    for need in [open - 86_000, closing - 86_000, closed] {
        assert!((550_000..620_000).contains(&need), "{open}, {closing} and {closed}, for {spent}");
        assert!(need > spent * 9 / 10, "{need} for {spent}");
    }
}

#[test]
fn the_recommended_reserve_pays_for_the_promised_closes_at_the_promised_rate() {
    let for_closes = |channels| Reserve::recommended(channels).coins - Reserve::recommended(0).coins;
    assert_eq!(
        [10_000, 1_000_000].map(|channels| for_closes(channels) as u64 * Reserve::COIN_SAT),
        [1_383_000_000; 2]
    );

    // These closes have their share of the largest reserve, without the coins for HTLCs.
    let coins = (for_closes(10_000) * 300).div_ceil(10_000);
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    let ids = world.open_many(300);
    world.mine(1);
    assert_eq!(
        mass_close_covered_by(&world.full_status(0)),
        MassClose { channels: 300, feerate_sat_vb: 200 }
    );
    world.set_fees(200, 10);
    world.wait(500);
    world.close(&ids, 6);
    world.wait(1_000);
    world.mine(2);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
}

/// With full premiums, the first 16 would take it all.
#[test]
fn a_tight_wallet_pays_less_premium_so_that_the_last_closes_have_coins() {
    for (coins, sat, blocks) in [(10, 50_000, 2), (20, 25_000, 1)] {
        let mut world = world_at(50, &vec![sat; coins]);
        let ids = world.open_many(20);
        world.close(&ids, blocks);
        for _ in 0..8 {
            world.wait(1_500);
            world.mine(1);
        }
        assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), ids.len(), "{coins} coins");
    }
}

/// No transaction gets out until the HTLC's close is due too, and by then the wallet cannot pay for all.
#[test]
fn late_closes_without_htlcs_do_not_go_before_one_that_falls_due_in_an_outage() {
    for (coins, closes, sat, before) in [(&[30_000; 2][..], 10, 100_000, 10), (&[60_000], 4, 30_000, 30)] {
        let mut world = world_at(before, coins);
        let (idle, expiry) = (world.open_many(closes), world.height() + 31);
        let id = owing(&mut world, 1, sat, expiry);
        world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
        world.close(&idle, 1);
        world.leap(12);
        world.set_fees(60, 1);
        world.machines.iter_mut().for_each(|machine| machine.is_read_only = false);
        world.wait(3_000);
        assert_eq!(won(&mut world, id, sat, expiry), 1, "beside {closes} closes");
    }
}
