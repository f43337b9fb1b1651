//! `quorumwatch-server` as a process.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use lab::Ports;
use wire::ClusterFile;

#[test]
fn a_replica_refuses_a_second_copy_and_stops_cleanly_on_a_signal() {
    // Bound and not listening, so that whatever the replica dials is ours and refuses.
    let mut ports = Ports::default();
    let [chain, replicas @ ..] = [(); 6].map(|()| ports.reserve().unwrap());
    let sweep = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
        .parse::<bitcoin::Address<_>>()
        .unwrap()
        .assume_checked();
    let mut layout = ClusterFile::regtest(replicas, &format!("http://{chain}"), sweep);
    let (dir, witness) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    layout.replicas[0].witness = Some(witness.path().to_owned());
    wire::provision(&layout, dir.path()).unwrap();
    let mut replica = Command::new(env!("CARGO_BIN_EXE_quorumwatch-server"));
    replica.args(["--log", "info", "--dir"]).arg(dir.path().join("replica0")).stderr(Stdio::piped());

    for signal in [rustix::process::Signal::TERM, rustix::process::Signal::INT] {
        let mut process = replica.spawn().unwrap();
        let mut log = BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap);
        let listened = log.any(|line| line.contains("listening"));
        let second = replica.output().unwrap();
        rustix::process::kill_process(rustix::process::Pid::from_child(&process), signal).unwrap();
        let last = log.last();

        assert!(process.wait().unwrap().success() && listened);
        assert!(last.unwrap().contains("stopped"));
        assert!(!second.status.success());
        assert!(String::from_utf8_lossy(&second.stderr).contains("in use by another replica"));
    }
}
