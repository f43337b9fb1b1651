//! A reader that has left, as `head` does.

use std::{
    fs,
    io::{PipeWriter, pipe},
    net::{TcpListener, TcpStream},
    path::Path,
    process::Command,
    time::Duration,
};

use crate::support::{BINARY, Site, open, run_in};

fn closed_pipe() -> PipeWriter {
    pipe().unwrap().1
}

fn unread(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(folder).args(line.split(' ')).stdout(closed_pipe());
    command
}

#[track_caller]
fn ends_quietly(folder: &Path, line: &str) {
    let output = unread(folder, line).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{line}: {output:?}");
}

#[test]
fn a_command_finishes_its_work_and_keeps_its_status() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    ends_quietly(folder, "init");
    let identity = || fs::read(folder.join("cluster/operator/identity.pem")).unwrap();
    let before = identity();
    ends_quietly(folder, "certificates renew");
    assert_ne!(identity(), before);

    run_in(folder, "trace generate --ci --out trace".split(' ')).output();
    for line in
        ["init --sample-layout", "completions bash", "trace generate", "trace validate trace", "--help"]
    {
        ends_quietly(folder, line);
    }
    assert_eq!(unread(folder, "init").stderr(closed_pipe()).status().unwrap().code(), Some(1));
}

#[test]
fn up_stops_its_cluster() {
    let folder = tempfile::tempdir().unwrap();
    ends_quietly(folder.path(), "up --channels 1 --dir here");
    assert!(folder.path().join("here/logs/replica0.log").exists());
    let home = folder.path().canonicalize().unwrap();
    let mut processes = procfs::process::all_processes().unwrap().flatten();
    assert!(!processes.any(|process| process.cwd().is_ok_and(|cwd| cwd == home)));
    assert!(!home.join("here/cluster").exists());
}

#[test]
fn a_close_goes_through_and_a_watch_ends() {
    let site = Site::start();
    let id = open(&site.writer(), 0, 0).id();
    ends_quietly(site.folder.path(), &format!("close {id}"));
    assert!(site.cluster.observer().read(id).wait().unwrap().frozen().is_some());
    ends_quietly(site.folder.path(), "channel list");
    ends_quietly(site.folder.path(), "status --watch");
}

#[test]
fn a_server_goes_on() {
    let folder = tempfile::tempdir().unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut chain = unread(folder.path(), &format!("chain --listen {address}"));
    let mut chain = chain.stderr(closed_pipe()).spawn().unwrap();
    while TcpStream::connect(address).is_err() && chain.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let mined = simchain::Control::new(&format!("http://{address}")).unwrap().mine(1);
    chain.kill().unwrap();
    chain.wait().unwrap();
    mined.unwrap();
}
