use std::{
    net::SocketAddr,
    time::{Duration, UNIX_EPOCH},
};

use bitcoin::{Address, Network, Script};
use quorum::{ChainStatus, DiskStatus, MarkStatus, NodeContact, RecoveryStatus, Status, Trust};
use wire::ClusterFile;

use super::{assessment::Assessment, screen, vitals};

/// One letter for each replica: `t`rusted, `d`oubted, `b`lank with too many lost, or `-` for down.
pub fn statuses(states: &str) -> [Option<Status>; 5] {
    let up = |replica: &u8| states.as_bytes()[usize::from(*replica)] != b'-';
    [0, 1, 2, 3, 4].map(|replica| {
        let doubted =
            |lost| Trust::Doubted { blank: lost, awaiting: vec![], channels_trusted: 0, too_many_lost: lost };
        let trust = match states.as_bytes()[usize::from(replica)] {
            b't' => Trust::Trusted,
            b'-' => return None,
            letter => doubted(letter == b'b'),
        };
        let chain = ChainStatus {
            height: Some(800),
            reachable: true,
            feerate_sat_vb: 10,
            fee_coins: 12_000,
            fee_script: Script::new().to_p2wsh().into_bytes(),
            fee_reserve_sat: 46_100_000,
            fee_coin_sizes: vec![(12_000, 46_100_000)],
            ..ChainStatus::default()
        };
        Some(Status {
            birth: Some(quorum::Birth([1; 16])),
            replica,
            version: Some(format!("0.2.{replica}")),
            trust,
            incarnation: 1,
            epoch: 1,
            open: 2_000,
            sealed: 0,
            frozen: 0,
            pruned: 0,
            updates_saved: 5_000,
            values: 0,
            value_bytes: 0,
            nodes_with_values: None,
            value_quota_percent: 0,
            lag_ms: Some(20),
            excluded: Vec::new(),
            live_peers: (0..5).filter(up).filter(|&peer| peer != replica).collect(),
            chain,
            disk: DiskStatus::default(),
            settings: Default::default(),
            history: Default::default(),
            vitals: Default::default(),
            recovery: RecoveryStatus {
                marks: MarkStatus { is_kept: true, ..Default::default() },
                ..Default::default()
            },
        })
    })
}

fn assess(statuses: [Option<Status>; 5], feerate: Option<u32>) -> Assessment {
    let addresses = [1, 2, 3, 4, 5].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let sweep = Address::p2wsh(Script::new(), Network::Regtest);
    Assessment::new(
        &ClusterFile::regtest(addresses, "http://127.0.0.1:6", sweep),
        statuses,
        &Default::default(),
        feerate,
    )
}

fn shown(assessment: &Assessment) -> String {
    console::strip_ansi_codes(&screen::render(assessment)).into_owned()
}

#[test]
fn each_replicas_version_is_shown_if_it_names_one() {
    let mut statuses = statuses("tttt-");
    let mut silent = serde_json::to_value(&statuses[3]).unwrap();
    silent.as_object_mut().unwrap().remove("version").unwrap();
    statuses[3] = serde_json::from_value(silent).unwrap();
    let screen = shown(&assess(statuses, None));
    let table = screen.lines().skip_while(|line| !line.starts_with("REPLICA")).take(6);
    let versions: Vec<_> = table.filter_map(|line| line.split_whitespace().last()).collect();
    assert_eq!(versions, ["VERSION", "0.2.0", "0.2.1", "0.2.2", "-", "-"]);
}

#[test]
fn a_second_birth_with_no_channel_does_not_pass_for_the_cluster() {
    let mut statuses = statuses("ttttt");
    for status in statuses[..3].iter_mut().flatten() {
        (status.birth, status.open, status.updates_saved) = (Some(quorum::Birth([2; 16])), 0, 0);
    }
    let screen = shown(&assess(statuses, None));
    assert!(screen.starts_with("WAITING for replicas 0, 1 and 2."), "{screen}");
    for part in ["bootstrapped twice", "Replica 1 is of another birth", "2,000 channels on replicas 3 and 4"]
    {
        assert!(screen.contains(part), "{screen}");
    }
}

#[test]
fn the_nodes_values_are_shown_only_if_it_has_any() {
    let mut statuses = statuses("ttttt");
    assert!(!shown(&assess(statuses.clone(), None)).contains("Node's store"));
    statuses.iter_mut().flatten().for_each(|status| (status.values, status.value_bytes) = (3, 9_000));
    assert!(shown(&assess(statuses, None)).contains("Node's store 3 values, 9,000 bytes"));
}

#[test]
fn the_headline_gives_the_margin_or_whom_the_cluster_waits_for() {
    for (states, headline) in [
        ("ttttt", "SERVING. It can take 2 more failures, or the loss of any zone."),
        ("tttt-", "SERVING. It can take 1 more failure, but not the loss of zone a or b."),
        ("dtttt", "SERVING. It can take 1 more failure, but not the loss of zone b."),
        ("-dttt", "SERVING. One more failure will stop it."),
        ("t---t", "WAITING for replicas 1, 2 and 3."),
        ("ttd--", "WAITING for replicas 3 and 4."),
        ("dddd-", "WAITING for replica 4."),
        ("tdddt", "WAITING for replicas 1, 2 and 3."),
        ("-----", "WAITING for replicas 0, 1, 2, 3 and 4."),
    ] {
        let assessment = assess(statuses(states), None);
        assert!(shown(&assessment).starts_with(headline), "{states}: {}", shown(&assessment));
        assert_eq!(assessment.all_ready, states == "ttttt");
    }
}

#[test]
fn the_margin_counts_only_the_replicas_that_a_running_node_reaches() {
    for (missed, headline) in [
        (0, "SERVING. It can take 2 more failures"),
        (2, "SERVING. One more failure will stop it."),
        (3, "WAITING for replicas 0, 1 and 2. Updates are on hold.\nThe node is running"),
        // No node is running.
        (5, "SERVING. It can take 2 more failures"),
    ] {
        let mut statuses = statuses("ttttt");
        for status in statuses.iter_mut().flatten() {
            status.vitals.node =
                if status.replica < missed { NodeContact::Absent } else { NodeContact::Steady };
        }
        let assessment = assess(statuses, None);
        assert!(shown(&assessment).starts_with(headline), "{}", shown(&assessment));
        assert_eq!(assessment.all_ready, missed % 5 == 0);
    }
}

#[test]
fn closes_are_never_said_to_go_on_past_stuck_watchers_or_freezers() {
    let faults: [fn(&mut Status); 3] = [
        |status| status.vitals.watcher_silent_ms = 5_000,
        |status| status.vitals.freezer_stalled_ms = 30_000,
        |status| status.chain.reachable = false,
    ];
    for fault in faults {
        let mut statuses = statuses("ttttt");
        statuses.iter_mut().flatten().for_each(fault);
        let assessment = assess(statuses.clone(), None);
        assert!(!assessment.all_ready && shown(&assessment).starts_with("SERVING updates only. Closes"));
        statuses.iter_mut().flatten().for_each(|status| status.disk.is_full = true);
        assert!(shown(&assess(statuses, None)).contains("Updates and closes are on hold"));
    }
}

#[test]
fn the_last_replica_that_watches_the_chain_may_not_fail() {
    let mut statuses = statuses("ttttt");
    statuses[1..].iter_mut().flatten().for_each(|status| status.chain.reachable = false);
    assert!(shown(&assess(statuses, None)).starts_with("SERVING. One more failure will stop it."));
}

#[test]
fn a_wrong_clock_is_named() {
    const YEAR: u64 = 365 * 86_400;
    let at = |year: u64| UNIX_EPOCH + Duration::from_secs(year * YEAR);
    let own = wire::Identity {
        cluster: wire::ClusterId([0; 16]),
        member: wire::Member::Operator,
        expires: at(60),
        series: 0,
    };
    let warnings = |here: u64, there: [u64; 5]| {
        let mut statuses = statuses("ttttt").map(Option::unwrap);
        statuses
            .iter_mut()
            .zip(there)
            .for_each(|(status, year)| status.vitals.clock = Some(year * YEAR + 90));
        vitals::clock_warnings(&statuses.each_ref(), at(here), &own).concat()
    };
    assert_eq!(warnings(57, [57; 5]), "");
    assert!(
        warnings(57, [57, 57, 60, 57, 57])
            .starts_with("Replica 2's clock is 3 years ahead of this machine's")
    );
    assert!(warnings(50, [50; 5]).starts_with("This machine's clock is 5 years behind"));
    assert!(warnings(70, [70; 5]).contains("has expired"));
}

#[test]
fn the_advice_fits_the_reason_for_waiting() {
    assert!(shown(&assess(statuses("dddd-"), None)).contains("start its bundle on an empty one"));
    assert!(shown(&assess(statuses("ddddd"), None)).contains("ends by itself"));
    assert!(shown(&assess(statuses("bbbdd"), None)).contains("Do not restore a backup"));
    let mut full = statuses("dddtt");
    full.iter_mut().flatten().take(3).for_each(|status| status.disk.is_full = true);
    assert!(shown(&assess(full, None)).contains("Make room"));
    let mut hung = statuses("ddddd");
    hung[4].as_mut().unwrap().disk.is_hung = true;
    let screen = shown(&assess(hung, None));
    assert!(screen.contains("WAITING for replica 4") && !screen.contains("ends by itself"), "{screen}");
}

#[test]
fn the_reserve_is_counted_in_closes_at_the_rate_asked_for() {
    let today = assess(statuses("ttttt"), None);
    assert_eq!((today.chain.unwrap().closes_payable, today.warnings.len()), (6_000, 0));
    let spike = shown(&assess(statuses("ttttt"), Some(40)));
    assert!(spike.contains("At 40 sat/vB the fee reserve closes only 800 of 2,000 channels"), "{spike}");
    // Each coin then costs more to spend than it brings.
    let spike = shown(&assess(statuses("ttttt"), Some(200)));
    assert!(spike.contains("At 200 sat/vB the fee reserve closes only 0 of 2,000 channels"), "{spike}");
}

#[test]
fn a_reserve_that_only_just_covers_the_pending_htlcs_is_warned_of() {
    let mut statuses = statuses("ttttt");
    statuses.iter_mut().flatten().for_each(|status| status.chain.fee_reserve_needed_sat = 40_000_000);
    let screen = shown(&assess(statuses, None));
    assert!(
        screen.contains("need 40,000,000 sat at today's rate, and the fee reserve has 46,100,000"),
        "{screen}"
    );
}

#[test]
fn a_replica_that_is_still_scanning_does_not_make_the_reserve_look_empty() {
    for scanning in 0..5 {
        let mut statuses = statuses("ttttt");
        let chain = &mut statuses[scanning].as_mut().unwrap().chain;
        (chain.fee_coins, chain.fee_reserve_sat) = (0, 0);
        let assessment = assess(statuses, None);
        assert_eq!((assessment.chain.unwrap().fee_coins, assessment.warnings), (12_000, Vec::new()));
    }
}

#[test]
fn a_trusted_replica_with_a_problem_is_not_ready() {
    let mut statuses = statuses("ttttt");
    let [Some(behind), Some(no_chain), Some(cut_off), ..] = &mut statuses else { unreachable!() };
    behind.lag_ms = Some(60_000);
    no_chain.chain =
        ChainStatus { height: Some(797), alarms: vec!["\x1b[2Jodd".into()], ..ChainStatus::default() };
    cut_off.live_peers = vec![0, 1, 3];
    let assessment = assess(statuses, None);
    assert!(assessment.serving && !assessment.all_ready);
    for line in [
        "Replica 0 is catching up.",
        "Replica 1 cannot reach the chain; is 3 blocks behind.",
        "Replica 2 cannot reach replica 4.",
        "alarm: \u{fffd}[2Jodd (replica 1)",
    ] {
        assert!(shown(&assessment).contains(line), "{}", shown(&assessment));
    }
}

fn with_disks(states: &str, replicas: &[usize], disk: DiskStatus) -> Assessment {
    let mut statuses = statuses(states);
    replicas.iter().for_each(|replica| statuses[*replica].as_mut().unwrap().disk = disk.clone());
    assess(statuses, None)
}

#[test]
fn a_hung_full_or_damaged_disk_is_no_spare() {
    let hung = DiskStatus { is_hung: true, ..DiskStatus::default() };
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    let damaged = DiskStatus { damaged: vec!["history".into()], ..DiskStatus::default() };
    for (disk, with_a_third_away) in [
        (hung, "WAITING for replicas 0 and 1. Updates and closes are on hold."),
        (full, "WAITING for replicas 0 and 1. Updates are on hold."),
        (damaged, "SERVING. One more failure will stop it."),
    ] {
        let two = with_disks("ttttt", &[0, 1], disk.clone());
        assert_eq!((two.serving, two.all_ready, two.failures_tolerated), (true, false, 0));
        assert_eq!(Vec::from_iter(two.alarms.into_values()), [[0, 1]]);
        let three = shown(&with_disks("tttt-", &[0, 1], disk));
        assert!(three.starts_with(with_a_third_away), "{three}");
    }
}

#[test]
fn a_disk_that_is_nearly_full_is_a_warning_while_it_still_serves() {
    let disk =
        |gib: u64| DiskStatus { available_bytes: gib << 30, total_bytes: 100 << 30, ..DiskStatus::default() };
    assert!(with_disks("ttttt", &[3], disk(30)).warnings.is_empty());
    let low = with_disks("ttttt", &[3], disk(4));
    assert!(low.all_ready && shown(&low).contains("Replica 3 has only 4,096 MiB of disk left."));
}

#[test]
fn an_excluded_replica_is_shown_with_those_that_exclude_it() {
    let mut statuses = statuses("-tttt");
    statuses[2..].iter_mut().flatten().for_each(|status| status.excluded = vec![0]);
    let assessment = assess(statuses, None);
    assert_eq!(assessment.replicas[0].excluded_by, [2, 3, 4]);
    assert!(shown(&assessment).contains("is excluded by replicas 2, 3 and 4"), "{}", shown(&assessment));
}

#[test]
fn the_margin_counts_only_replicas_that_reach_each_other() {
    let is_in_zone_b = |replica: u8| [2, 3].contains(&replica);
    let mut statuses = statuses("ttttt");
    for status in statuses.iter_mut().flatten() {
        status.live_peers.retain(|peer| is_in_zone_b(*peer) == is_in_zone_b(status.replica));
    }
    assert_eq!(assess(statuses, None).failures_tolerated, 0);
}

#[test]
fn a_blackout_is_named_only_once_a_majority_serves_and_waits() {
    for (states, is_named) in [("dd---", false), ("ddd--", false), ("ttt--", true), ("ttttt", true)] {
        let mut statuses = statuses(states);
        statuses.iter_mut().flatten().for_each(|status| status.recovery.proof_wait_ms = Some(60_000));
        let warning = super::recovery::proof_wait_warning(&Vec::from_iter(statuses.iter().flatten()));
        assert_eq!(warning.is_some(), is_named, "{states}");
    }
}

#[test]
fn values_of_no_named_owner_may_be_any_node_s() {
    let [Some(old), ..] = statuses("ttttt") else { unreachable!() };
    let holds = |values, nodes_with_values| {
        let status = Status { values, nodes_with_values, ..old.clone() };
        crate::commands::node::holds_values_of(&status, "shop".parse().unwrap())
    };
    assert_eq!([holds(10, None), holds(0, None), holds(10, Some(Vec::new()))], [true, false, false]);
}
