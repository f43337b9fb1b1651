//! Each test shows the checker passing an honest record and failing it once doctored.

mod chain;
mod nodes;
mod pool;
mod record;
mod stalls;

use quorumwatch_trace::record::{LagLine, Outcome, Request};
use quorumwatch_trace::report::Promise::*;
use record::*;

/// Channel 0 has saved states 1 to 8 in the first second.
fn busy() -> Record {
    let mut record = Record::new(2);
    (1..=8).for_each(|state| _ = record.save(0, state, 100.0 * state as f64));
    record
}

const SPLIT: &str = r#""op": "partition", "sides": [[0, 1, "client"], [2, 3], [4]]"#;

#[test]
fn every_secret_must_chain_with_its_neighbours() {
    busy().breaks(&[]);
    for line in 0..8 {
        let mut record = busy();
        record.client[line].secret.as_mut().unwrap().0[31] ^= 1;
        record.breaks(&[Durable]);
    }
    let mut record = busy();
    record.client[7].secret = None;
    record.breaks(&[Durable]);
}

#[test]
fn a_saved_state_must_still_be_there_at_the_end() {
    let mut record = busy();
    record.request(Request::Read, 0, 2000.0, Outcome::Found).state = Some(8);
    record.breaks(&[]);
    record.client[8].state = Some(7);
    record.breaks(&[Durable]);
}

#[test]
fn a_revoked_state_counts_even_if_refused_or_sent_before_its_secret() {
    for (state, t, broken) in
        [(8, 900.0, &[][..]), (9, 900.0, &[]), (7, 900.0, &[NeverRevoked]), (7, 750.0, &[NeverRevoked])]
    {
        let mut record = busy();
        record.request(Request::Close, 0, 710.0, Outcome::Frozen);
        record.offer(t, "replica3", &commitment(0, state));
        record.breaks(broken);
    }
}

#[test]
fn relaying_their_commitment_is_not_publishing_ours() {
    let mut record = busy();
    record.offer(900.0, "counterparty", &commitment(0, 7));
    record.offer(910.0, "replica0", &commitment(0, 7));
    record.breaks(&[]);
}

#[test]
fn states_must_have_no_gap_and_no_repeat_whatever_the_order_of_the_lines() {
    let mut record = busy();
    record.client.reverse();
    record.breaks(&[]);
    record.client.remove(3);
    assert!(record.breaks(&[InOrder]).violations[0].contains("state 6, saved at 602 ms, follows state 4"));

    let mut record = busy();
    record.save(0, 8, 900.0);
    record.breaks(&[InOrder]);

    let mut record = busy();
    record.client[2].done = 900.0;
    record.breaks(&[InOrder]);
}

#[test]
fn only_one_state_is_ever_signed() {
    let mut record = busy();
    record.request(Request::Close, 0, 900.0, Outcome::Frozen);
    record.offer(910.0, "replica0", &commitment(0, 8));
    record.offer(920.0, "replica1", &commitment(0, 8));
    record.breaks(&[]);
    record.offer(930.0, "replica2", &commitment(0, 9));
    record.breaks(&[InOrder]);
}

#[test]
fn an_unasked_close_needs_an_htlc_that_is_due() {
    for (blocks, broken) in [(1002, &[][..]), (1001, &[InOrder])] {
        let mut record = busy();
        record.mine(900.0, blocks);
        record.send(950.0, "replica0", &commitment(0, 8));
        let closes = record.breaks(broken).closes;
        assert_eq!((closes.unasked, closes.needless), (1, broken.len() as u64));
    }
}

#[test]
fn an_overdue_htlc_excuses_a_close_only_just_after_it_was_settled() {
    for (sent, broken) in [(1500.0, &[][..]), (31_000.0, &[InOrder])] {
        let mut record = busy();
        record.mine(900.0, 1002);
        (9..=12)
            .for_each(|state| record.save(0, state, 1000.0).stake.as_mut().unwrap().offered_expiry = None);
        record.send(sent, "replica0", &commitment(0, 12));
        record.breaks(broken);
    }
}

#[test]
fn an_htlc_that_the_last_update_removed_excuses_a_close_only_until_their_revocation_is_saved() {
    let cut = r#""op": "partition", "sides": [["client"], [0, 1, 2, 3, 4]]"#;
    for (due, fault, broken) in
        [(2000.0, None, &[][..]), (30_000.0, Some(cut), &[]), (30_000.0, None, &[InOrder])]
    {
        let mut record = busy();
        record.save(0, 9, 1000.0).stake.as_mut().unwrap().offered_expiry = None;
        fault.into_iter().for_each(|fault| record.fault(1100.0, fault));
        record.mine(due, 1002);
        record.send(due + 50.0, "replica0", &commitment(0, 9));
        record.breaks(broken);
    }
}

#[test]
fn a_minority_may_only_finish_a_save_that_was_in_flight() {
    let mut record = busy();
    record.fault(1000.0, SPLIT);
    record.fault(5000.0, r#""op": "heal""#);
    record.save(0, 9, 999.0).done = 1100.0;
    record.save(0, 10, 2000.0).done = 5003.0;
    record.breaks(&[]);
    record.save(1, 1, 2000.0);
    record.breaks(&[Durable, MinorityRefuses]);
}

#[test]
fn one_way_cuts_pauses_and_kills_all_leave_a_minority() {
    let one_way = |sides| format!(r#""op": "partition", "one_way": true, "sides": {sides}"#);
    for sides in [r#"[["client", 3, 4], [0, 1, 2]]"#, r#"[[0, 1, 2], ["client", 3, 4]]"#] {
        let mut record = busy();
        record.fault(450.0, &one_way(sides));
        record.breaks(&[Durable, MinorityRefuses]);
    }
    let mut record = busy();
    record.each(450.0, "kill", &[0, 1]);
    record.breaks(&[]);
    record.each(450.0, "pause", &[2]);
    record.breaks(&[Durable, MinorityRefuses]);
}

#[test]
fn a_minority_may_only_send_what_was_decided_before_the_fault() {
    let close = |asked, sent, paused| {
        let mut record = busy();
        record.request(Request::Close, 0, asked, Outcome::Frozen);
        record.fault(1000.0, SPLIT);
        if paused {
            record.each(1000.0, "pause", &[0]);
            record.each(sent - 10.0, "resume", &[0]);
        }
        record.offer(sent, "replica0", &commitment(0, 8));
        record
    };
    close(990.0, 1500.0, false).breaks(&[]);
    close(990.0, 31_000.0, true).breaks(&[]);
    close(990.0, 31_000.0, false).breaks(&[MinorityRefuses]);
    close(1100.0, 1500.0, false).breaks(&[MinorityRefuses]);

    let mut record = busy();
    record.fault(1000.0, SPLIT);
    let cheat = record.send(1100.0, "counterparty", &commitment(0, 2));
    record.offer(1200.0, "replica4", &sweep(cheat, 3, THEIRS));
    record.breaks(&[MinorityRefuses]);
}

#[test]
fn work_may_wait_for_a_majority_but_not_stand_still_before_one() {
    let mut record = busy();
    record.request(Request::Update, 1, 1000.0, Outcome::Unfinished).done = 20_000.0;
    record.breaks(&[MinorityRefuses, MajorityServes]);
    record.fault(900.0, SPLIT);
    assert_eq!(record.breaks(&[]).updates.unfinished, 1);
}

#[test]
fn waits_are_reported_overall_by_second_and_without_huge_channels() {
    let mut record = Record::new(2);
    for state in 1..=1000 {
        let t = 2000.0 * (state - 1) as f64;
        record.save(0, state, t).done = t + state as f64;
    }
    let huge = record.save(1, 1, 0.0);
    (huge.done, huge.stake.as_mut().unwrap().htlcs) = (5000.0, 966);
    let report = record.breaks(&[]);
    let others = report.other_channels_wait_ms;
    assert_eq!(
        [others.p50, others.p99, others.p999, others.max].map(f64::round),
        [500.0, 990.0, 999.0, 1000.0]
    );
    assert_eq!(report.wait_ms.max, 5000.0);
    let period = report.waits_over_time[7];
    assert_eq!((period.second, period.saved, period.wait_ms.max), (14, 1, 8.0));
}

#[test]
fn the_page_stands_alone_and_keeps_text_as_text() {
    let mut record = busy();
    record.run.name = "<script>alert(1)</script>".into();
    record.run.violations.push("<img src=x>".into());
    record.each(500.0, "pause", &[3]);
    record.lag.push(LagLine { t: 600.0, behind: [Some(0), Some(1), Some(0), None, Some(0)] });
    let dir = tempfile::tempdir().unwrap();
    record.write(dir.path());
    assert!(!quorumwatch_trace::judge(dir.path()).unwrap().passed());

    let page = std::fs::read_to_string(dir.path().join("report.html")).unwrap();
    assert!(page.contains("&lt;script&gt;") && page.contains("pause 3") && page.contains("replica 4"));
    assert!(["<script", "<img", "href=", "NaN"].iter().all(|text| !page.contains(text)));
    let json = std::fs::read_to_string(dir.path().join("report.json")).unwrap();
    let json: serde_json::Value = serde_json::from_str(&json).unwrap();
    assert_eq!(
        json["updates"],
        serde_json::json!({"offered": 8, "saved": 8, "refused_closing": 0, "unfinished": 0})
    );
}
