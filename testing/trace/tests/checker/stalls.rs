//! Waits beside a connected majority.

use quorumwatch_trace::report::{Promise::MajorityServes, StallCause, Status};

use crate::record::*;
use crate::{SPLIT, busy};

/// After these faults, an update waits from 40 s to 60 s.
fn waiting_after(faults: &[(f64, &str, &[u8])]) -> Record {
    let mut record = busy();
    faults.iter().for_each(|(t, op, replicas)| record.each(*t, op, replicas));
    record.save(1, 1, 40_000.0).done = 60_000.0;
    record
}

/// Judges a record that must pass, and gives each stall's whole seconds and cause.
#[track_caller]
fn stalls(record: &Record) -> Vec<(u64, StallCause)> {
    let report = record.breaks(&[]);
    let status = if report.stalls.is_empty() { Status::Kept } else { Status::Stalled };
    assert_eq!(status_of(&report, MajorityServes), status);
    report.stalls.iter().map(|stall| (stall.ms as u64 / 1000, stall.cause)).collect()
}

#[test]
fn a_majority_with_current_disks_must_save_even_with_no_chain() {
    let mut record = waiting_after(&[(1000.0, "kill", &[0, 1]), (1000.0, "chain_off", &[2, 3, 4])]);
    record.breaks(&[MajorityServes]);
    (1..5).for_each(|step| _ = record.save(0, 8 + step, 40_000.0 + 4001.0 * step as f64));
    assert_eq!(stalls(&record).len(), 5);
    assert_eq!(stalls(&record)[0], (4, StallCause::Unexplained));
}

#[test]
fn neither_an_idle_cluster_nor_a_minority_stalls() {
    let mut record = waiting_after(&[]);
    record.fault(39_000.0, SPLIT);
    record.fault(59_500.0, r#""op": "heal""#);
    assert_eq!(stalls(&record), []);
}

#[test]
fn the_wait_after_a_blackout_is_a_stall_and_must_end_once_all_are_back() {
    let blackout = |last_back| {
        let all = &[0, 1, 2, 3, 4][..];
        waiting_after(&[
            (30_000.0, "power_off", all),
            (31_000.0, "start", &all[..3]),
            (last_back, "start", &[3, 4]),
        ])
    };
    assert_eq!(stalls(&blackout(59_000.0)), [(20, StallCause::Reboot)]);
    blackout(50_000.0).breaks(&[MajorityServes]);
}

#[test]
fn a_replaced_machine_may_wait_for_the_operator_but_not_for_ever() {
    let replaced = |back| {
        let all = &[0, 1, 2, 3, 4][..];
        waiting_after(&[(30_000.0, "power_off", all), (31_000.0, "wipe", &[0]), (back, "start", all)])
    };
    assert_eq!(stalls(&replaced(51_000.0)), [(9, StallCause::LostDisk)]);
    replaced(49_000.0).breaks(&[MajorityServes]);
}

#[test]
fn an_absence_excuses_a_stall_only_after_the_delay_that_the_operator_set() {
    let away = [(1000.0, "pause", &[0][..]), (35_000.0, "kill", &[2, 3]), (36_000.0, "resume", &[0])];
    let mut record = waiting_after(&away);
    record.breaks(&[MajorityServes]);
    record.run.header.exclude_after_s = Some(25.0);
    assert_eq!(stalls(&record), [(20, StallCause::Exclusion)]);
}
