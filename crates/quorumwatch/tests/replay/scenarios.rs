//! Every scenario in `traces/`, at the size that suits two cores, played to the last coin.

use std::{
    fs,
    ops::Deref,
    path::{Path, PathBuf},
};

use trace::{
    Event, Op, Reader, Report, Scenario, Size,
    record::{CLIENT, ClientLine, FAULTS, FaultLine, Outcome},
    report::{Promise, Promise::*, StallCause, Status},
};

use crate::{Bench, turns::Turn};

fn traces() -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "..", "..", "traces"].iter().collect()
}

struct Played {
    report: Report,
    requests: Vec<ClientLine>,
    faults: Vec<Event>,
}

impl Deref for Played {
    type Target = Report;

    fn deref(&self) -> &Report {
        &self.report
    }
}

impl Played {
    fn first(&self, is: impl Fn(&Op) -> bool) -> f64 {
        self.faults.iter().find(|fault| is(&fault.op)).unwrap().t
    }

    /// The saves and freezes that came after the first start, and before that of either awaited replica.
    fn answered_without(&self, awaited: [u8; 2]) -> impl Iterator<Item = &ClientLine> {
        let between = self.first(|op| matches!(op, Op::Start { .. }))
            ..self.first(|op| matches!(op, Op::Start { replica } if awaited.contains(replica)));
        let answered =
            self.requests.iter().filter(|line| matches!(line.result, Outcome::Saved | Outcome::Frozen));
        answered.filter(move |line| between.contains(&line.done))
    }

    /// Whether updates went on after the last power cut, while those that had long been away still were.
    fn saved_after_the_last_reboot(&self) -> bool {
        let cut = self.faults.iter().rfind(|fault| matches!(fault.op, Op::PowerOff { .. })).unwrap().t;
        let back = self.faults.last().unwrap().t;
        self.requests.iter().any(|line| line.result == Outcome::Saved && line.t > cut && line.done < back)
    }

    /// An update that the three had flushed before they were killed lacks only its check, which any replica may make.
    fn was_due_before_the_kills(&self, line: &ClientLine) -> bool {
        line.result == Outcome::Saved && line.t < self.first(|op| matches!(op, Op::Kill { replica: 0..=2 }))
    }
}

fn write_trace(bench: &Bench, scenario: &Path) {
    let file = fs::File::create(bench.path("trace.jsonl")).unwrap();
    Scenario::read(scenario, Size::Ci).unwrap().prepare().unwrap().write(file).unwrap();
}

/// Checks the counts against the trace, and that the run really put `tested` to the test.
fn play(test: &str, tested: &[Promise]) -> Played {
    let bench = Bench::new();
    write_trace(&bench, &traces().join(test.replace('_', "-")).with_extension("scenario"));
    let ops: Vec<_> =
        Reader::open(&bench.path("trace.jsonl")).unwrap().map(|event| event.unwrap().op).collect();
    let count =
        |is: fn(&Op) -> bool| ops.iter().filter(|op| is(op)).map(|op| op.channels().len() as u64).sum();

    let report = bench.replay(&["--settle"]);
    let Report { updates, closes, cheats, .. } = report;
    assert_eq!(updates.offered, count(|op| matches!(op, Op::Update { .. })));
    assert_eq!((updates.saved + updates.refused_closing, updates.unfinished), (updates.offered, 0));
    assert!(updates.saved > updates.offered / 2, "{updates:?}");
    let asked = count(|op| matches!(op, Op::Close { .. }));
    assert_eq!([closes.asked, closes.frozen, closes.confirmed, closes.needless], [asked, asked, asked, 0]);
    // A remote close is a cheat too, once a later update revokes it.
    let requests: Vec<ClientLine> = bench.lines(CLIENT);
    let cheated = requests.iter().filter(|line| line.result == Outcome::Revoked).count() as u64;
    assert!(cheated >= count(|op| matches!(op, Op::Cheat { .. })));
    assert_eq!([cheats.confirmed, cheats.punished, cheats.unclaimed_sat], [cheated, cheated, 0]);
    let coins = report.coins.expect("the run was settled");
    assert_eq!([coins.missing_sat, coins.locked_sat], [0, 0]);
    for promise in [Durable, InOrder].iter().chain(tested) {
        let verdict = report.verdicts.iter().find(|verdict| verdict.id == *promise).unwrap();
        assert_eq!(verdict.status, Status::Kept, "{verdict:?}");
    }
    assert!(!report.notes.iter().any(|note| note.contains("had not caught up")), "{:?}", report.notes);
    let faults = bench.lines(FAULTS).into_iter().map(|line: FaultLine| line.event).collect();
    Played { report, requests, faults }
}

/// With blocks 1.25 s apart, where its own test has 4.5.
#[test]
fn mass_cheat_five_nodes_with_quick_blocks() {
    let bench = Bench::with(Turn::alone());
    let mut scenario = fs::read_to_string(traces().join("mass-cheat-five-nodes.scenario")).unwrap();
    for (slow, quick) in [
        (r#""seconds": 45"#, r#""seconds": 15"#),
        (r#""relay_ms": 1100"#, r#""relay_ms": 300"#),
        (r#""ci": 6000"#, r#""ci": 5000"#),
    ] {
        assert!(scenario.contains(slow));
        scenario = scenario.replace(slow, quick);
    }
    fs::write(bench.path("quick.scenario"), scenario).unwrap();
    write_trace(&bench, &bench.path("quick.scenario"));
    let report = bench.replay(&["--settle"]);
    assert!(report.cheats.confirmed > 100 && report.cheats.unclaimed_sat == 0, "{report}");
    assert!(report.violations.is_empty() && report.cheats.blocks_max <= 3, "{report}");
}

macro_rules! scenarios {
    ($($name:ident: [$($promise:ident),*] $(, $also:expr)?;)*) => {
        $(#[test]
        fn $name() {
            let _played = play(stringify!($name), &[$($promise),*]);
            $(let also: fn(&Played) -> bool = $also;
            assert!(also(&_played), "{}", _played.report);)?
        })*

        #[test]
        fn no_scenario_is_left_out() {
            let tests = [$(stringify!($name)),*].map(|test| test.replace('_', "-") + ".scenario");
            for file in fs::read_dir(traces()).unwrap() {
                let file = file.unwrap().file_name().into_string().unwrap();
                assert!(tests.contains(&file), "traces/{file} has no test");
            }
        }
    };
}

scenarios! {
    blackout: [NeverRevoked, MinorityRefuses, Punished, ClosesInTime, CoinsAddUp], |played| played.answered_without([1, 3]).count() == 0;
    cheats_in_mass_close: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    close_everything: [NeverRevoked, ClosesInTime, CoinsAddUp];
    close_races: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.updates.refused_closing > 0;
    closes_overflow: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.closes.did_not_fit > 0;
    closes_two_paused: [NeverRevoked, ClosesInTime, CoinsAddUp];
    faults_under_load: [], |report| report.updates.refused_closing == 0 && report.catch_up_ms_max > 0.0;
    htlc_deadlines: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.closes.unasked > 0;
    jammed: [], |report| report.updates.refused_closing == 0;
    large_node: [], |report| report.updates.refused_closing == 0;
    lost_disks: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    lost_receipts: [], |report| report.closes.unasked == 0 && report.updates.refused_closing == 0;
    many_nodes: [NeverRevoked, MinorityRefuses, Punished, ClosesInTime, CoinsAddUp], |report| report.nodes == 12 && report.node_wait_ms.iter().all(|waits| waits.max > 0.0);
    mass_cheat: [Punished, CoinsAddUp];
    mass_cheat_five_nodes: [Punished, CoinsAddUp];
    mass_cheat_two_down: [Punished, CoinsAddUp];
    mass_close: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.closes.did_not_fit == 0;
    mass_close_five_nodes: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.closes.did_not_fit == 0;
    mass_close_zone_down: [NeverRevoked, ClosesInTime, CoinsAddUp], |report| report.closes.did_not_fit == 0;
    neighbours: [], |report| report.updates.refused_closing == 0;
    node_floods: [], |report| report.updates.refused_closing == 0;
    node_jams: [], |report| report.updates.refused_closing == 0;
    node_loops: [], |report| report.updates.refused_closing == 0;
    node_restarts: [NeverRevoked, ClosesInTime, CoinsAddUp];
    old_disk: [NeverRevoked, ClosesInTime, CoinsAddUp], |played| played.answered_without([0, 1]).all(|line| played.was_due_before_the_kills(line));
    oldest_state: [Punished, CoinsAddUp];
    one_away_zone_reboots: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp], Played::saved_after_the_last_reboot;
    overlapping_faults: [NeverRevoked, Punished, CoinsAddUp], |report| report.stalls.iter().any(|stall| stall.cause == StallCause::Reboot);
    overlapping_faults_excluded: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp], Played::saved_after_the_last_reboot;
    outage_backlog: [MinorityRefuses], |report| report.updates.refused_closing == 0;
    overload: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    pool: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp, Placed], |report| report.repair_ms_max > Some(3000.0) && report.replicas.len() > 12;
    pool_mass_close: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp, Placed], |report| report.closes.unasked > 0 && report.cells.len() == 3;
    pool_splits: [NeverRevoked, MinorityRefuses, Punished, ClosesInTime, CoinsAddUp, Placed], |report| report.repair_ms_max > Some(3000.0);
    reorgs: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    restart_in_mass_close: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    replica_faults: [], |report| report.updates.refused_closing == 0 && report.catch_up_ms_max > 0.0;
    sleeper: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp], |report| report.closes.unasked == 0;
    soak: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp];
    split: [NeverRevoked, MinorityRefuses, Punished, ClosesInTime, CoinsAddUp];
    steady: [], |report| report.updates.refused_closing == 0;
    third_crash: [MinorityRefuses], |played| played.updates.refused_closing == 0 && played.answered_without([0, 1]).any(|line| line.result == Outcome::Saved);
    zone_lost_third_reboots: [NeverRevoked, Punished, ClosesInTime, CoinsAddUp], Played::saved_after_the_last_reboot;
    zone_faults: [], |report| report.updates.refused_closing == 0 && report.catch_up_ms_max > 0.0;
}
