//! The commands as a user meets them, and that they leave nothing behind.

use std::{
    fs,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
    process::{Child, Stdio},
    time::{Duration, Instant},
};

use procfs::process::{Process, all_processes};
use rustix::process::{Pid, Signal, kill_process};
use wire::{CLUSTER_FILE, ClusterFile};

use crate::{Bench, succeeds, turns::Turn};

const PAUSED_FOR_AN_HOUR: &str = r#"{"t": 0, "op": "pause", "replica": 1}
    {"t": 3600000, "op": "resume", "replica": 1}"#;

/// A command that a failing test does not leave running.
struct Running(Child);

impl Running {
    fn end(&mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
    }
}

fn wait_for_line(output: &mut impl Read, wanted: &str) {
    let found = BufReader::new(output).lines().any(|line| line.unwrap().contains(wanted));
    assert!(found, "the command ended without saying {wanted:?}");
}

/// The living processes that were started from the bench, which all inherit its working directory.
fn processes(bench: &Bench) -> Vec<Process> {
    let folder = bench.folder.path().canonicalize().unwrap();
    all_processes()
        .unwrap()
        .flatten()
        .filter(|process| process.cwd().is_ok_and(|cwd| cwd == folder))
        .collect()
}

fn witnesses(home: &Path) -> PathBuf {
    let layout = ClusterFile::load(&home.join("node").join(CLUSTER_FILE)).unwrap();
    let folder = layout.replicas[0].witness.as_ref().unwrap().parent().unwrap().to_owned();
    assert!(folder.exists());
    folder
}

fn start_an_endless_replay(bench: &Bench) -> (Running, PathBuf) {
    bench.write_trace(1, PAUSED_FOR_AN_HOUR);
    let mut replay = Running(bench.replay_command(&[]).stderr(Stdio::piped()).spawn().unwrap());
    wait_for_line(replay.0.stderr.as_mut().unwrap(), "playing");
    let is_paused = |process: &Process| process.stat().is_ok_and(|stat| stat.state == 'T');
    eventually(|| processes(bench).iter().any(is_paused));
    (replay, witnesses(&bench.path("out/cluster")))
}

fn eventually(is_true: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_true() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn ctrl_c_stops_a_replay_and_all_that_it_started() {
    let bench = Bench::new();
    let (mut replay, witnesses) = start_an_endless_replay(&bench);
    assert_eq!(replay.end(Signal::INT), Some(130));
    assert!(processes(&bench).is_empty() && !witnesses.exists() && !bench.path("out/cluster").exists());
}

#[test]
fn a_replay_that_is_killed_takes_its_cluster_with_it() {
    let bench = Bench::new();
    let (mut replay, witnesses) = start_an_endless_replay(&bench);
    replay.end(Signal::KILL);
    eventually(|| processes(&bench).is_empty());
    assert!(!witnesses.exists() && !bench.path("out/cluster").exists());
}

#[test]
fn up_serves_one_replay_after_another_until_ctrl_c() {
    let bench = Bench::new();
    let up = bench
        .quorumwatch(&["up", "--dir", "up", "--channels", "1", "--mine-every", "0"])
        .stdout(Stdio::piped())
        .spawn();
    let mut up = Running(up.unwrap());
    wait_for_line(up.0.stdout.as_mut().unwrap(), "Ctrl-C");
    let witnesses = witnesses(&bench.path("up/cluster"));
    bench.write_trace(
        20,
        r#"{"t": 0, "op": "update", "ch": 0, "htlcs": 2}
        {"t": 0, "op": "kill", "replica": 0}
        {"t": 500, "op": "close", "chs": [0, 1]}"#,
    );
    for cluster in ["up/cluster/node", "up/cluster/node/cluster.toml"] {
        let report = bench.replay(&["--cluster", cluster, "--settle"]);
        assert_eq!([report.updates.saved, report.closes.confirmed], [1, 2]);
        assert!(report.notes.iter().any(|note| note.contains("faults were left out")));
    }
    assert_eq!(up.end(Signal::INT), Some(0));
    assert!(processes(&bench).is_empty() && !witnesses.exists() && !bench.path("up/cluster").exists());
}

#[test]
fn a_punished_cheat_is_in_the_replicas_logs() {
    let bench = Bench::new();
    bench.write_trace(
        1,
        r#"{"t": 0, "op": "update", "ch": 0, "htlcs": 2}
        {"t": 100, "op": "update", "ch": 0, "htlcs": 0}
        {"t": 200, "op": "update", "ch": 0, "htlcs": 0}
        {"t": 1500, "op": "cheat", "ch": 0, "back": 1}"#,
    );
    assert_eq!(bench.replay(&["--settle"]).cheats.punished, 1);
    let logs =
        [0, 1, 2, 3, 4].map(|n| fs::read_to_string(bench.path(format!("out/logs/replica{n}.log"))).unwrap());
    let tells_it_all = |log: &&String| {
        let story = [["frozen", "cause"], ["WARN", "a cheat"], ["penalty", "fee_sat"]];
        story.iter().all(|words| log.lines().any(|line| words.iter().all(|word| line.contains(word))))
    };
    // Any two may lag when the run ends.
    assert!(logs.iter().filter(tells_it_all).count() >= 3, "{}", logs.join("---\n"));
}

#[test]
fn a_shared_rpc_user_is_refused_before_the_run_and_the_sample_layout_has_none() {
    let bench = Bench::new();
    bench.write_trace(1, "");
    let sample = include_str!("../../src/commands/init/layout.toml")
        .replace("\"bitcoin\"", "\"regtest\"")
        .replace("YOUR ADDRESS", "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080");
    // A chain that hangs up on every call.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let sample = sample.replace("127.0.0.1:8332", &listener.local_addr().unwrap().to_string());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let shared = sample.replace("[chain]\n", "[chain]\nuser = \"quorumwatch\"\n");
    for (name, layout, cause) in
        [("a", shared, "remove `user`"), ("b", sample, "does not answer as the simulated")]
    {
        wire::provision(&layout.parse().unwrap(), &bench.path(name)).unwrap();
        let output = bench.replay_command(&["--cluster", &format!("{name}/node")]).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(cause), "{said}");
    }
}

#[test]
fn the_demo_keeps_its_promises_and_leaves_nothing() {
    // The demo sizes its load to the machine.
    let bench = Bench::with(Turn::alone());
    let said = succeeds(&mut bench.quorumwatch(&["demo"]));
    for expected in
        ["replica 3 is paused", "replica 0 is killed", "1 confirmed, 1 punished", "1 asked, 1 frozen"]
    {
        assert!(said.contains(expected), "{expected:?} is not in:\n{said}");
    }
    // A busy machine may add a short stall, which the demo reports and survives.
    let kept = said.lines().filter(|line| line.starts_with("kept") && !line.contains("keeps saving"));
    assert_eq!(kept.count(), 7, "{said}");
    assert!(processes(&bench).is_empty());
    assert_eq!(fs::read_dir(bench.folder.path()).unwrap().count(), 0);
}
