//! `quorumwatch-server` as a process.

use std::{
    io::{BufRead, BufReader, Read, Write, pipe},
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use lab::Ports;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use wire::ClusterFile;

/// The command for one replica with no peers, its metrics address, and what it needs to stay.
fn lone_replica() -> (Command, SocketAddr, (Ports, [TempDir; 2])) {
    // Bound and not listening, so that whatever the replica dials is ours and refuses.
    let mut ports = Ports::default();
    let [chain, metrics, replicas @ ..] = [(); 7].map(|()| ports.reserve().unwrap());
    let sweep = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
        .parse::<bitcoin::Address<_>>()
        .unwrap()
        .assume_checked();
    let mut layout = ClusterFile::regtest(replicas, &format!("http://{chain}"), sweep);
    let (dir, witness) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    layout.replicas[0].witness = Some(witness.path().to_owned());
    layout.replicas[0].metrics = Some(metrics);
    wire::provision(&layout, dir.path()).unwrap();
    let mut replica = Command::new(env!("CARGO_BIN_EXE_quorumwatch-server"));
    replica.args(["--log", "info", "--dir"]).arg(dir.path().join("replica0")).stderr(Stdio::piped());
    (replica, metrics, (ports, [dir, witness]))
}

#[test]
fn a_replica_whose_log_nobody_reads_still_works_and_stops() {
    let (mut replica, metrics, _needed) = lone_replica();
    let (_unread, log) = pipe().unwrap();
    let mut filler = log.try_clone().unwrap();
    filler.write_all(&[b'\n'; 4096]).unwrap();
    thread::spawn(move || while filler.write_all(b"\n").is_ok() {});
    thread::sleep(Duration::from_millis(500));
    let mut process = replica.stderr(log).spawn().unwrap();

    let is_healthy = || -> std::io::Result<bool> {
        let (mut socket, mut page) = (TcpStream::connect(metrics)?, String::new());
        socket.set_read_timeout(Some(Duration::from_secs(1)))?;
        socket.write_all(b"GET /healthz HTTP/1.0\r\n\r\n")?;
        socket.read_to_string(&mut page)?;
        Ok(page.ends_with("alive\n"))
    };
    let give_up = Instant::now() + Duration::from_secs(60);
    while !is_healthy().unwrap_or(false) {
        if Instant::now() > give_up {
            process.kill().unwrap();
            break;
        }
        thread::sleep(Duration::from_millis(20));
    }
    kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    assert!(process.wait().unwrap().success());
}

#[test]
fn a_replica_refuses_a_second_copy_and_stops_cleanly_on_a_signal() {
    let (mut replica, _, _needed) = lone_replica();
    for signal in [Signal::TERM, Signal::INT] {
        let mut process = replica.spawn().unwrap();
        let mut log = BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap);
        let listened = log.any(|line| line.contains("listening"));
        let second = replica.output().unwrap();
        kill_process(Pid::from_child(&process), signal).unwrap();
        let last = log.last();

        assert!(process.wait().unwrap().success() && listened);
        assert!(last.unwrap().contains("stopped"));
        assert!(!second.status.success());
        assert!(String::from_utf8_lossy(&second.stderr).contains("in use by another replica"));
    }
}

#[test]
fn a_foreign_caller_cannot_fill_the_log() {
    let (mut replica, _, (_ports, [dir, _witness])) = lone_replica();
    let address = wire::ReplicaConfig::load(&dir.path().join("replica0")).unwrap().listen();
    let mut process = replica.spawn().unwrap();
    let mut log = BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("listening")));
    // Each comes from another port, so no two lines have the same text.
    for _ in 0..200 {
        let mut socket = TcpStream::connect(&address).unwrap();
        socket.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    }
    kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    let refusals = log.filter(|line| line.contains("refused a caller")).count();
    assert!(process.wait().unwrap().success());
    assert!((30..40).contains(&refusals), "{refusals} lines");
}

#[test]
fn the_check_names_a_certificate_that_a_start_would_refuse() {
    for name in [wire::TRUSTED_FILE, wire::IDENTITY_FILE] {
        let (mut replica, _, (_ports, [dir, _witness])) = lone_replica();
        let path = dir.path().join("replica0").join(name);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, &text[..text.len() - 100]).unwrap();
        let checked = replica.arg("--check").output().unwrap();
        assert!(!checked.status.success() && String::from_utf8_lossy(&checked.stderr).contains(name));
    }
}
