//! `replay`, `up` and `demo` on real processes. The tests take turns, so that each has cores to itself.

mod commands;
mod events;
mod scenarios;
mod turns;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use serde::de::DeserializeOwned;
use tempfile::TempDir;
use trace::Report;

use crate::turns::Turn;

/// A test's turn, and the folder that it works in. The folder stays if the test fails.
struct Bench {
    folder: TempDir,
    _turn: Turn,
}

impl Bench {
    fn new() -> Self {
        Self::with(Turn::beside_others())
    }

    fn with(_turn: Turn) -> Self {
        Self { folder: tempfile::tempdir().unwrap(), _turn }
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    fn quorumwatch(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quorumwatch"));
        command.args(arguments).current_dir(self.folder.path()).env("TMPDIR", self.folder.path());
        command
    }

    fn write_trace(&self, channels: u32, events: &str) {
        self.write_trace_of_nodes(1, channels, events);
    }

    fn write_trace_of_nodes(&self, nodes: u32, channels: u32, events: &str) {
        let header = format!(r#"{{"trace": 1, "channels": {channels}, "seed": 7, "nodes": {nodes}}}"#);
        fs::write(self.path("trace.jsonl"), format!("{header}\n{events}")).unwrap();
    }

    fn replay_command(&self, options: &[&str]) -> Command {
        self.quorumwatch(&[&["replay", "trace.jsonl", "--out", "out"], options].concat())
    }

    /// Plays `trace.jsonl`, which must break no promise.
    fn replay(&self, options: &[&str]) -> Report {
        succeeds(&mut self.replay_command(options));
        serde_json::from_slice(&fs::read(self.path("out/report.json")).unwrap()).unwrap()
    }

    fn lines<T: DeserializeOwned>(&self, file: &str) -> Vec<T> {
        let text = fs::read_to_string(self.path("out").join(file)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the record and the logs are in {}", self.folder.path().display());
        }
    }
}

/// Returns what it printed.
fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "{status}\n{stderr}\n{stdout}");
    stdout
}
