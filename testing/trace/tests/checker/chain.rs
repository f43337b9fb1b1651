//! Penalties, closes and coins.

use bitcoin::{OutPoint, Txid};
use quorumwatch_trace::record::{Feerate, Outcome, Request};
use quorumwatch_trace::report::{Promise::*, Status};

use crate::busy;
use crate::record::*;

/// A revoked commitment confirms at 1 s, and their balance is taken in the next block.
fn cheated() -> (Record, Txid) {
    let mut record = busy();
    let cheat = record.send(900.0, "counterparty", &commitment(0, 7));
    record.request(Request::Cheat, 0, 900.0, Outcome::Revoked).txid = Some(cheat);
    record.mine(1000.0, 1);
    record.send(1100.0, "replica0", &sweep(cheat, 3, THEIRS));
    (record, cheat)
}

#[test]
fn every_output_of_a_cheat_must_be_taken_by_the_third_block() {
    for (idle_blocks, broken) in [(2, &[][..]), (3, &[Punished])] {
        let (mut record, cheat) = cheated();
        record.mine(2000.0, idle_blocks);
        assert_eq!(record.breaks(broken).cheats.unclaimed_sat, HTLC);
        record.send(2100.0, "replica0", &sweep(cheat, 1, HTLC));
        record.mine(3000.0, 1);
        let cheats = record.breaks(broken).cheats;
        assert_eq!((cheats.confirmed, cheats.punished, cheats.blocks_max), (1, 1, idle_blocks + 1));
    }
}

#[test]
fn collecting_our_own_balance_is_no_penalty() {
    let mut record = busy();
    // Two states behind, so it is known to be revoked with no word from the player.
    let cheat = record.send(900.0, "counterparty", &commitment(0, 6));
    record.mine(1000.0, 1);
    record.send(1100.0, "replica0", &sweep(cheat, 1, HTLC));
    record.send(1100.0, "replica0", &with_witness(sweep(cheat, 2, OURS), &[0xad, 0x51, 0xb2]));
    record.mine(2000.0, 3);
    assert_eq!(record.breaks(&[Punished]).cheats.unclaimed_sat, THEIRS);
}

#[test]
fn a_second_stage_output_must_be_taken_too() {
    let (mut record, cheat) = cheated();
    let merged = spend(&[coin(1), OutPoint::new(cheat, 1)], &[(COIN, DELAYED), (HTLC, DELAYED)]);
    let second_stage = record.send(1100.0, "counterparty", &merged);
    record.mine(2000.0, 2);
    record.send(2100.0, "replica0", &sweep(second_stage, 1, HTLC));
    record.mine(3000.0, 1);
    assert_eq!(record.breaks(&[]).cheats.punished, 1);
    record.chain.truncate(record.chain.len() - 2);
    record.chain.push(quorumwatch_trace::record::ChainLine::Block { t: 3000.0, height: 204, txids: vec![] });
    record.breaks(&[Punished]);
}

#[test]
fn reorgs_and_blocks_with_no_majority_do_not_count() {
    let (mut record, cheat) = cheated();
    record.mine(2000.0, 2);
    record.reorg(2500.0, 1);
    record.each(2600.0, "kill", &[0, 1, 2]);
    record.mine(3000.0, 5);
    record.each(3500.0, "start", &[2]);
    record.send(3600.0, "replica2", &sweep(cheat, 1, HTLC));
    record.mine(4000.0, 1);
    assert_eq!(record.breaks(&[]).cheats.blocks_max, 2);
}

#[test]
fn a_lost_disk_excuses_a_penalty_only_beside_two_that_were_away() {
    for (back_at, broken) in [(1500.0, &[Punished][..]), (5000.0, &[])] {
        let (mut record, _) = cheated();
        record.each(1200.0, "kill", &[3, 4]);
        record.each(back_at, "start", &[3, 4]);
        record.each(4900.0, "kill", &[0, 1, 2]);
        record.each(4950.0, "wipe", &[2]);
        record.each(5000.0, "start", &[2]);
        record.mine(9000.0, 3);
        record.breaks(broken);
    }
}

#[test]
fn a_lost_disk_does_not_excuse_two_that_left_with_the_revocation() {
    for (left_at, broken, status) in
        [(4000.0, &[Punished][..], Status::Broken), (1200.0, &[], Status::Stalled)]
    {
        let (mut record, _) = cheated();
        record.each(left_at, "kill", &[3, 4]);
        record.each(4900.0, "kill", &[0, 1, 2]);
        record.each(4950.0, "wipe", &[2]);
        record.each(5000.0, "start", &[2, 3, 4]);
        record.mine(9000.0, 3);
        assert_eq!(status_of(&record.breaks(broken), Punished), status);
    }
}

#[test]
fn an_output_is_owed_while_it_brings_more_than_it_costs() {
    for (sat_vb, broken) in [(280.0, &[Punished][..]), (290.0, &[])] {
        let (mut record, _) = cheated();
        record.run.feerates = vec![Feerate { t: 0.0, sat_vb }];
        record.mine(2000.0, 5);
        let cheats = record.breaks(broken).cheats;
        assert_eq!((cheats.punished, cheats.unclaimed_sat), (u64::from(broken.is_empty()), HTLC));
        record.run.feerates.push(Feerate { t: 2500.0, sat_vb: 10.0 });
        record.mine(3000.0, 1);
        record.breaks(broken);
        record.mine(4000.0, 1);
        record.breaks(&[Punished]);
    }
}

#[test]
fn a_later_reorg_does_not_excuse_a_missed_penalty() {
    let (mut record, _) = cheated();
    record.mine(2000.0, 3);
    record.reorg(2500.0, 4);
    record.breaks(&[Punished]);
}

#[test]
fn a_commitment_revoked_after_it_confirmed_counts_from_the_revocation() {
    let mut record = busy();
    let published = record.send(900.0, "counterparty", &commitment(0, 8));
    record.mine(1000.0, 10);
    assert_eq!(record.breaks(&[]).cheats.confirmed, 0);
    record.request(Request::Cheat, 0, 1500.0, Outcome::Revoked).txid = Some(published);
    record.mine(2000.0, 2);
    assert_eq!(record.breaks(&[]).cheats.confirmed, 1);
    record.mine(3000.0, 1);
    record.breaks(&[Punished]);
}

#[test]
fn a_close_must_confirm_by_its_deadline() {
    for (idle_blocks, broken) in [(5, &[][..]), (6, &[ClosesInTime])] {
        let mut record = busy();
        record.request(Request::Close, 0, 900.0, Outcome::Frozen);
        record.mine(1000.0, idle_blocks);
        record.breaks(broken);
        record.send(1100.0, "replica0", &commitment(0, 8));
        record.mine(2000.0, 1);
        assert_eq!(record.breaks(broken).closes.blocks_max, idle_blocks + 1);
    }
}

#[test]
fn a_close_may_wait_out_a_blackout_until_all_five_are_back() {
    let mut record = busy();
    record.request(Request::Close, 0, 900.0, Outcome::Frozen);
    record.each(950.0, "power_off", &[0, 1, 2, 3, 4]);
    record.each(960.0, "start", &[0, 1, 2]);
    record.mine(1000.0, 9);
    assert_eq!(status_of(&record.breaks(&[]), ClosesInTime), Status::Stalled);
    // Too short a time for anyone to be sure to have rejoined.
    record.each(1500.0, "start", &[3, 4]);
    record.each(1600.0, "kill", &[3]);
    record.mine(5000.0, 9);
    record.breaks(&[]);
    record.each(6000.0, "start", &[3]);
    record.mine(8001.0, 6);
    record.breaks(&[ClosesInTime]);
}

#[test]
fn an_expired_htlc_must_close_its_channel() {
    let mut record = busy();
    record.mine(1000.0, 1002);
    record.breaks(&[]);
    record.mine(9000.0, 1);
    record.breaks(&[ClosesInTime]);
}

#[test]
fn only_a_blackout_lets_that_close_wait_and_only_for_a_minute() {
    for (op, down, t, breaks) in [
        ("power_off", &[0, 1, 2, 3, 4][..], 60_000.0, false),
        ("kill", &[0, 1, 2, 3, 4], 20_000.0, true),
        ("power_off", &[0, 1, 2, 3, 4], 70_000.0, true),
        ("power_off", &[0, 1, 2, 3], 20_000.0, true),
    ] {
        let mut record = busy();
        record.each(900.0, op, down);
        record.mine(1000.0, 1002);
        record.each(2000.0, "start", down);
        record.mine(t, 1);
        record.breaks(if breaks { &[ClosesInTime] } else { &[] });
    }
}

#[test]
fn closes_that_cannot_fit_must_go_in_order_of_deadline() {
    // Ten of these commitments fill a block. Channels 0 to 14 are due in one block, and the rest in three.
    let play = |order: Vec<u32>| {
        let mut record = Record::new(20);
        (0..20).for_each(|ch| {
            record.request(Request::Close, ch, 0.0, Outcome::Frozen).within = Some(1 + ch / 15 * 2)
        });
        for (block, channels) in order.chunks(10).enumerate() {
            let t = 1000.0 * (block + 1) as f64;
            for ch in channels {
                record.send(t - 500.0, "replica0", &with_witness(commitment(*ch, 0), &[0; 390_000]));
            }
            record.mine(t, 1);
        }
        record
    };
    let report = play((0..20).collect()).breaks(&[]);
    assert_eq!(report.closes.did_not_fit, 5);
    assert!(report.notes[0].contains("could not fit"));
    play((0..20).rev().collect()).breaks(&[ClosesInTime]);
}

#[test]
fn fees_are_set_against_the_earliest_block() {
    let mut record = busy();
    record.run.feerates = vec![Feerate { t: 0.0, sat_vb: 50.0 }, Feerate { t: 1500.0, sat_vb: 80.0 }];
    record.request(Request::Close, 0, 900.0, Outcome::Frozen);
    record.mine(1000.0, 1);
    let ours = commitment(0, 8);
    let txid = record.send(1100.0, "replica0", &ours);
    record.send(1100.0, "replica0", &spend(&[OutPoint::new(txid, 0), coin(0)], &[(COIN - 30_000, WALLET)]));
    record.mine(2000.0, 1);
    let closes = record.breaks(&[]).closes;
    assert_eq!(closes.fees_sat, 100_000_000 - OURS - THEIRS - HTLC + 30_000);
    assert_eq!(closes.least_fees_sat, (ours.weight().to_wu() + 720).div_ceil(4) * 50 + 1);
}

#[test]
fn all_that_is_ours_must_reach_the_operator() {
    let settled = |balance_to: Option<u8>, htlc_to: Option<u8>| {
        let mut record = busy();
        record.run.settled = true;
        record.request(Request::Close, 0, 900.0, Outcome::Frozen);
        let txid = record.send(950.0, "replica0", &commitment(0, 8));
        record.mine(1000.0, 1100);
        for (vout, sat, script) in [(2, OURS, balance_to), (1, HTLC, htlc_to)] {
            let claim = script.map(|script| spend(&[OutPoint::new(txid, vout)], &[(sat - 1000, script)]));
            claim.map(|claim| record.send(1100.0, "replica0", &claim));
        }
        record.mine(2000.0, 1);
        record
    };
    let coins = settled(Some(SWEEP), Some(SWEEP)).breaks(&[]).coins.unwrap();
    assert_eq!(
        (coins.collected_sat, coins.swept_sat, coins.fees_sat),
        (OURS + HTLC, OURS + HTLC - 2000, 2000)
    );
    for (balance_to, htlc_to, missing) in [
        (None, Some(SWEEP), OURS),
        (Some(SWEEP), None, HTLC),
        (Some(SWEEP), Some(DELAYED), HTLC - 1000),
        (Some(WALLET), Some(SWEEP), OURS - 1000),
    ] {
        assert_eq!(settled(balance_to, htlc_to).breaks(&[CoinsAddUp]).coins.unwrap().missing_sat, missing);
    }
}

/// An order to close that is never carried out, after these faults and a start of replica 4 at 40 s.
fn unclosed_after(faults: &[(f64, &str, &[u8])]) -> Record {
    let mut record = busy();
    record.run.header.exclude_after_s = Some(25.0);
    record.request(Request::Close, 0, 900.0, Outcome::Frozen);
    faults.iter().for_each(|(t, op, replicas)| record.each(*t, op, replicas));
    record.each(40_000.0, "start", &[4]);
    record.mine(43_000.0, 9);
    record
}

#[test]
fn a_reboot_excuses_no_close_once_the_absent_must_have_been_excluded() {
    let reboot = (39_000.0, "power_off", &[4][..]);
    unclosed_after(&[(5000.0, "kill", &[0, 1]), reboot]).breaks(&[ClosesInTime]);
    unclosed_after(&[(20_000.0, "kill", &[0, 1]), reboot]).breaks(&[]);
    unclosed_after(&[(5000.0, "kill", &[0, 1]), reboot, (39_500.0, "wipe", &[4])]).breaks(&[]);
}

#[test]
fn one_that_may_have_been_excluded_makes_no_majority_with_two_others() {
    let zone_lost = (39_000.0, "kill", &[0, 1][..]);
    unclosed_after(&[(5000.0, "kill", &[4]), zone_lost]).breaks(&[]);
    unclosed_after(&[(20_000.0, "kill", &[4]), zone_lost]).breaks(&[ClosesInTime]);
}
