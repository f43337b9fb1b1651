//! Reading and generating traces.

use std::collections::HashMap;

use quorumwatch_trace::{Error, Event, Header, Load, Op, Party, Reader, Scenario, Size};
use tempfile::NamedTempFile;

const HEADER: &str = r#"{"trace": 1, "channels": 3, "seed": 7}"#;

fn file(bytes: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<Event>, Error> {
    Reader::open(file(bytes).path())?.collect()
}

fn generate(scenario: &Scenario) -> (Vec<Event>, Vec<String>) {
    let mut trace = Vec::new();
    let notes = scenario.prepare().unwrap().write(&mut trace).unwrap();
    (read(trace).unwrap(), notes)
}

fn steady(channels: u32, rate: f64, huge: u32) -> Scenario {
    let mut scenario = Scenario::steady(Size::Full);
    scenario.load = Load { huge, ..Load::plain(channels, rate, 10.0) };
    scenario
}

#[test]
fn optional_fields_take_their_defaults_however_the_file_was_saved() {
    let lines = [
        HEADER,
        r#"{"t": 0.4, "op": "update", "ch": 2, "htlcs": 966}"#,
        "  ",
        r#"{"op": "close", "chs": [0, 1], "t": 5}"#,
        r#"{"t": 5, "op": "partition", "sides": [[0, "client"], [4]]}"#,
        r#"{"t": 6, "op": "feerate", "sat_vb": 50}"#,
        r#"{"t": 7e3, "op": "mine"}"#,
    ];
    let expected = [
        Op::Update { ch: 2, htlcs: 966, expiry: 1000 },
        Op::Close { chs: vec![0, 1], within: 6 },
        Op::Partition {
            sides: vec![vec![Party::Replica(0), Party::Client], vec![Party::Replica(4)]],
            one_way: false,
        },
        Op::Feerate { sat_vb: 50.0, floor: 1.0 },
        Op::Mine { blocks: 1 },
    ];
    let windows = format!("\u{feff}{}\r\n\r\n", lines.join("\r\n"));
    let utf16 = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [lines.join("\n").into_bytes(), windows.into_bytes(), utf16] {
        assert_eq!(read(bytes).unwrap().into_iter().map(|event| event.op).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_bad_line_is_named_with_its_cause() {
    for (line, cause) in [
        (r#"{"t": 9, "op": "update", "ch": 3, "htlcs": 2}"#, "no channel 3"),
        (r#"{"t": 9, "op": "update", "ch": 0, "htlcs": 967}"#, "htlcs is 967"),
        (r#"{"t": 9, "op": "update", "ch": 0}"#, "missing field `htlcs`"),
        (r#"{"t": 9, "op": "explode"}"#, "unknown variant `explode`"),
        (r#"{"t": 4, "op": "mine"}"#, "sorted by time"),
        (r#"{"t": 9, "op": "open", "ch": 4}"#, "next unused channel number is 3"),
        (r#"{"t": 9, "op": "kill", "replica": 5}"#, "replica is 5"),
        (r#"{"t": 9, "op": "wipe", "replica": 1}"#, "replica 1 is running"),
        (r#"{"t": 9, "op": "restore", "replica": 0}"#, "no snapshot"),
        (r#"{"t": 9, "op": "partition", "sides": [[0], [0]]}"#, "0 is listed twice"),
        (r#"{"t": 9, "op": "partition", "sides": [["node"]]}"#, "not \"node\""),
        (r#"{"t": 9, "op": "restart_client", "node": 1}"#, "node is 1, but must be from 0 to 0"),
        (r#"{"t": 9, "op": "mine", "block": 3}"#, "unknown field `block`"),
        (r#"{"t": 9, "op": "heal", "replica": 3}"#, "unknown field `replica`"),
        (r#"{"t": 9, "op": "bitcoin_node", "relay_ms": 3}"#, "unknown field `relay_ms`"),
        (r#"{"t": 9, "op": "mine""#, "not one JSON object"),
    ] {
        let kill = r#"{"t": 5, "op": "kill", "replica": 0}"#;
        let error = read(format!("{HEADER}\n{kill}\n\n{line}\n")).unwrap_err().to_string();
        assert!(error.contains("line 4: ") && error.contains(cause), "{error}");
    }
    for (text, cause) in [
        ("", "empty"),
        (r#"{"t": 0, "op": "mine"}"#, "starts with a header"),
        (r#"{"trace": 2, "channels": 1, "seed": 1}"#, "format 2"),
        (r#"{"trace": 1, "channels": 1, "seed": 1, "node": 2}"#, "unknown field `node`"),
        (r#"{"trace": 1, "channels": 1, "seed": 1, "nodes": 0}"#, "nodes is 0"),
        (r#"{"trace": 1, "channels": 1, "seed": 1, "nodes": 1001}"#, "from 1 to 1000"),
        (r#"{"scenario": "x"}"#, "trace generate"),
    ] {
        assert!(read(text).unwrap_err().to_string().contains(cause), "{cause}");
    }
}

#[test]
fn traffic_has_the_rate_the_skew_and_the_htlcs_asked_for() {
    let (events, notes) = generate(&steady(40_000, 3000.0, 0));
    let count = events.len() as f64;
    let mean = |of: fn(u32, u16) -> f64| {
        let value = |event: &Event| match event.op {
            Op::Update { ch, htlcs, .. } => of(ch, htlcs),
            _ => panic!("only updates"),
        };
        events.iter().map(value).sum::<f64>() / count
    };
    assert!((count - 30_000.0).abs() < 600.0 && notes.is_empty());
    assert!((mean(|ch, _| f64::from(ch < 400)) - 0.5).abs() < 0.02);
    assert!((mean(|_, htlcs| htlcs.into()) - 2.0).abs() < 0.05);
    // In a Poisson process a gap is longer than the mean one time in e.
    let long_gaps = events.windows(2).filter(|pair| pair[1].t - pair[0].t > 1.0 / 3.0).count() as f64;
    assert!((long_gaps / count - (-1f64).exp()).abs() < 0.02);
}

#[test]
fn no_channel_takes_over_twenty_a_second_and_the_generator_says_so() {
    let (events, notes) = generate(&steady(1000, 3000.0, 0));
    let mut counts = HashMap::new();
    events
        .iter()
        .for_each(|event| *counts.entry((event.op.channels()[0], event.t as u64 / 1000)).or_insert(0) += 1);
    assert_eq!(counts.values().max(), Some(&20));
    assert!(events.len() > 29_000 && notes[0].contains("not half"));
    assert!(generate(&steady(2, 100.0, 0)).1[1].contains("left out"));
}

#[test]
fn the_seed_decides_the_traffic_and_huge_channels_leave_it_alone() {
    let (mut events, _) = generate(&steady(1000, 100.0, 2));
    let all = events.len();
    events.retain(|event| !matches!(event.op, Op::Update { ch: 1000.., htlcs: 966, .. }));
    assert_eq!(all - events.len(), 20);
    let mut plain = steady(1000, 100.0, 0);
    assert_eq!(generate(&plain).0, events);
    plain.seed += 1;
    assert_ne!(generate(&plain).0, events);
}

#[test]
fn hot_channels_follow_the_huge_ones_and_have_no_cap() {
    let mut scenario = steady(1000, 100.0, 1);
    scenario.load.hot = 2;
    let (mut events, notes) = generate(&scenario);
    let all = events.len();
    events.retain(|event| !matches!(event.op, Op::Update { ch: 1001..=1002, htlcs: 100, .. }));
    assert_eq!((all - events.len(), notes.len()), (2 * 300 * 10, 0));
    assert_eq!(events, generate(&steady(1000, 100.0, 1)).0);
}

#[test]
fn a_scenario_scales_and_merges_its_events() {
    let text = r#"{"scenario": "", "seed": 1, "ci": {"channels": 100, "rate": 40, "seconds": 5}, "full": {"channels": 900, "rate": 90, "seconds": 10}}
        {"t": 4000, "op": "mine", "repeat": 2, "every": 1000}
        {"t": 2000, "op": "close", "ch": 0, "count": {"ci": 2, "full": 200}}
        {"t": 8000, "op": "rate", "rate": 0}"#;
    let (events, _) = generate(&Scenario::read(file(text).path(), Size::Ci).unwrap());
    let (updates, others): (Vec<_>, Vec<_>) =
        events.into_iter().partition(|event| matches!(event.op, Op::Update { .. }));
    let close = Event { t: 1000.0, op: Op::Close { chs: vec![0, 1], within: 6 } };
    let mine = |t| Event { t, op: Op::Mine { blocks: 1 } };
    assert_eq!(others, [close, mine(2000.0), mine(2500.0)]);
    assert!(updates.iter().all(|event| event.t < if event.op.channels()[0] < 2 { 1250.0 } else { 4000.0 }));

    let mut too_few = Scenario::read(file(text).path(), Size::Full).unwrap();
    too_few.load.channels = 50;
    assert!(too_few.prepare().err().unwrap().starts_with("line 3: there is no channel 50"));
}

#[test]
fn each_node_ranks_its_channels_from_zero() {
    for (nodes, first_node_channels) in [(1, 0), (3, 0), (3, 7), (4, 8)] {
        let header = Header { nodes, first_node_channels, ..Header::default() };
        let mut counts = vec![0; nodes as usize];
        for ch in 0..40 {
            let count = &mut counts[header.node_of(ch) as usize];
            assert_eq!(header.rank_in_node(ch), *count);
            *count += 1;
        }
    }
}

#[test]
fn the_first_nodes_own_traffic_leaves_the_rest_alone() {
    let mut scenario = steady(1000, 100.0, 0);
    (scenario.load.nodes, scenario.load.first_node_channels) = (5, 400);
    let (calm, _) = generate(&scenario);
    scenario.load.first_node_rate = 500.0;
    let (own, rest): (Vec<_>, Vec<_>) =
        generate(&scenario).0.into_iter().partition(|event| event.op.channels()[0] < 400);
    assert!(own.len().abs_diff(5000) < 300 && rest == calm);
}

#[test]
fn a_pools_lines_are_read_and_written_alike_and_checked() {
    let header = r#"{"trace": 1, "channels": 3, "seed": 7, "cells": 2}"#;
    let lines = r#"{"t": 1, "op": "add_host", "host": 5}
        {"t": 2, "op": "power_off", "host": 5}
        {"t": 3, "op": "wipe", "host": 5}
        {"t": 4, "op": "kill", "replica": 4, "cell": 1}
        {"t": 5, "op": "partition", "sides": [[5, "control"], ["client"]]}
        {"t": 6, "op": "control_off"}
        {"t": 7, "op": "destroy", "host": 0}"#;
    let events = read(format!("{header}\n{lines}")).unwrap();
    let written: Vec<_> = events.iter().map(|event| serde_json::to_string(event).unwrap()).collect();
    assert_eq!(read(format!("{header}\n{}", written.join("\n"))).unwrap(), events);
    assert!(read(format!("{HEADER}\n{lines}")).unwrap_err().to_string().contains("needs a pool"));
    for (fields, cause) in [
        (r#""op": "add_host", "host": 7"#, "next unused host is 6"),
        (r#""op": "drain", "host": 6"#, "host is 6"),
        (r#""op": "drain""#, "missing field `host`"),
        (r#""op": "start", "host": 0"#, "gone for good"),
        (r#""op": "wipe", "host": 1"#, "host 1 is running"),
        (r#""op": "wipe", "replica": 4"#, "replica 4 is running"),
        (r#""op": "kill", "replica": 0, "cell": 2"#, "cell is 2"),
        (r#""op": "kill", "replica": 0, "host": 2"#, "unknown field `replica`"),
        (r#""op": "snapshot", "host": 2"#, "unknown variant `snapshot`"),
        (r#""op": "mine", "cell": 1"#, "unknown field `cell`"),
        (r#""op": "partition", "sides": [[6]]"#, "a number in sides is 6"),
    ] {
        let error = read(format!("{header}\n{lines}\n{{\"t\": 9, {fields}}}")).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
