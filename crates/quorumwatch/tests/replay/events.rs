//! The player's own rules, on traces small enough to read.

use trace::{
    Event, Op,
    record::{CLIENT, ClientLine, FAULTS, Outcome, Outcome::*, Request},
};

use crate::Bench;

fn outcomes(lines: &[ClientLine], ch: u32) -> Vec<(Request, Outcome)> {
    let asked = lines.iter().filter(|line| line.ch == ch && line.op != Request::Read);
    asked.map(|line| (line.op, line.result)).collect()
}

#[test]
fn events_for_a_busy_or_closed_channel_follow_the_rules() {
    let bench = Bench::new();
    bench.write_trace(
        3,
        r#"{"t": 0, "op": "open", "ch": 3}
        {"t": 0, "op": "close", "chs": [3]}
        {"t": 0, "op": "cheat", "ch": 0, "back": 5}
        {"t": 0, "op": "update", "ch": 1, "htlcs": 3}
        {"t": 0, "op": "update", "ch": 1, "htlcs": 3}
        {"t": 0, "op": "mutual_close", "ch": 1}
        {"t": 0, "op": "update", "ch": 1, "htlcs": 1}
        {"t": 1000, "op": "partition", "sides": [["client"], [0, 1, 2, 3, 4]]}
        {"t": 1100, "op": "update", "ch": 2, "htlcs": 2}
        {"t": 1100, "op": "remote_close", "ch": 2}
        {"t": 1500, "op": "restart_client"}
        {"t": 2000, "op": "heal"}
        {"t": 5000, "op": "mine"}
        {"t": 7000, "op": "remote_close", "ch": 0}
        {"t": 7000, "op": "mine"}"#,
    );
    let report = bench.replay(&["--settle"]);
    let lines = bench.lines(CLIENT);
    use Request::*;
    assert_eq!(outcomes(&lines, 0), [(Cheat, Published), (RemoteClose, Skipped)]);
    let mutual =
        [(Update, Saved), (Update, Saved), (Resolve, Saved), (MutualClose, Published), (Update, Closing)];
    assert_eq!(outcomes(&lines, 1)[..5], mutual);
    assert_eq!(outcomes(&lines, 2)[..3], [(RemoteClose, Published), (Update, Saved), (Cheat, Revoked)]);
    assert_eq!(outcomes(&lines, 3), [(Open, Saved), (Close, Frozen)]);
    assert_eq!([report.cheats.confirmed, report.cheats.punished, report.closes.confirmed], [1, 1, 1]);
    let cut_off = lines.iter().find(|line| line.ch == 2 && line.op == Update).unwrap();
    assert!(cut_off.t == 1100.0 && cut_off.done >= 2000.0, "{cut_off:?}");
}

/// Updates through an outage that starts after 100 ms, more of them than a window of 1 MiB holds.
fn outage(end: &str) -> String {
    let pauses = (0..3).map(|replica| format!(r#"{{"t": 100, "op": "pause", "replica": {replica}}}"#));
    let update = |i| {
        format!(r#"{{"t": {}, "op": "update", "ch": {}, "htlcs": 0}}"#, 1000.0 + f64::from(i) / 10.0, i % 500)
    };
    pauses.chain((0..6000).map(update)).chain([end.to_owned()]).collect::<Vec<_>>().join("\n")
}

#[test]
fn a_full_window_does_not_hold_up_the_end_of_a_fault() {
    let bench = Bench::new();
    bench.write_trace(500, &outage(r#"{"t": 2000, "op": "resume", "replica": 0}"#));
    assert_eq!(bench.replay(&["--window-mib", "1"]).updates.saved, 6000);
    let faults: Vec<Event> = bench.lines(FAULTS);
    assert_eq!(faults.last().unwrap().op, Op::Resume { replica: 0 });
}

#[test]
fn every_update_is_accounted_for_when_no_majority_returns() {
    let bench = Bench::new();
    bench.write_trace(500, &outage(""));
    let updates = bench.replay(&["--window-mib", "1", "--patience", "3"]).updates;
    assert_eq!([updates.offered, updates.unfinished], [6000, 6000]);
}

#[test]
fn a_bad_line_is_named_before_anything_starts() {
    let bench = Bench::new();
    bench.write_trace(2, r#"{"t": 0, "op": "update", "ch": 2, "htlcs": 1}"#);
    let output = bench.replay_command(&[]).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("line 2: there is no channel 2"), "{error}");
    assert!(!bench.path("out").exists());
}

#[test]
fn the_updates_of_settling_are_timed_from_when_they_are_sent() {
    let bench = Bench::new();
    let update = |ch| format!(r#"{{"t": 0, "op": "update", "ch": {ch}, "htlcs": 1}}"#);
    bench.write_trace(50, &Vec::from_iter((0..50).map(update)).join("\n"));
    bench.replay(&["--settle"]);
    let lines: Vec<ClientLine> = bench.lines(CLIENT);
    let sent = |ch| lines.iter().find(|line| line.op == Request::Resolve && line.ch == ch).unwrap().t;
    assert!(sent(0) < sent(49));
}
