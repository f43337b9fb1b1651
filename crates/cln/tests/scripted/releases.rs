//! Upgrades of Core Lightning, whose `channeld` is played here from the other side of a profile.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::fd::AsFd,
    process::Command,
};

use anyhow::{Context, Result, ensure};
use quorumwatch_cln::{
    protocol::{Reader, daemon::BARE_OFFER_REPLY_BYTES, hsm, message},
    release::profile::Profile,
    socket::framed,
};

use crate::{
    channels::{CHANNELD, Tapped, offer},
    lightningd::Node,
    losses::PREIMAGE,
};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Build {
    Newest,
    OlderLine,
    /// It has the peer's commitment signed before it is stored, as 26.06.9 does.
    Reordered,
    /// It sends each `revoke_and_ack` before the signer has answered.
    Hasty,
    /// Its first request to the signer has one more byte.
    Grown,
}

/// With its sockets as the three standard ones.
pub fn play_channeld(build: Build) -> Result<()> {
    let mut script =
        Profile::shipped().nth((build == Build::OlderLine).into()).context("no profile")?.messages;
    let place = |kind| script.iter().position(|one| one.is_output && Reader(&one.bytes).u16() == Some(kind));
    let [stores, revokes] = [1020, 133].map(|kind| place(kind).expect("it is recorded"));
    match build {
        Build::Reordered => script[stores..stores + 4].rotate_left(2),
        Build::Hasty => script.swap(revokes - 1, revokes),
        Build::Grown => script[1].bytes.push(0),
        _ => {}
    }
    let own = |socket: &dyn AsFd| socket.as_fd().try_clone_to_owned().map(File::from);
    let mut sockets = [own(&io::stdin())?, own(&io::stdout())?, own(&io::stderr())?];
    sockets[0].write_all(&framed(&message(0xfff6, &[b"its version"])))?;
    for one in script {
        let (socket, bytes) = (&mut sockets[one.end], framed(&one.bytes));
        if one.is_output {
            socket.write_all(&bytes)?;
        } else {
            let mut length = [0; 4];
            socket.read_exact(&mut length)?;
            ensure!(length == bytes[..4], "it cannot read a message");
            socket.read_exact(&mut vec![0; one.bytes.len()])?;
        }
    }
    Ok(sockets[0].read_exact(&mut [0])?)
}

impl Node {
    /// Replaces the daemons in place.
    pub fn install(&self, version: &str, build: &str) -> Result<()> {
        fs::write(self.home.join("version"), version)?;
        Ok(fs::write(self.home.join("build"), build)?)
    }

    /// All that the command says.
    fn check(&self, options: &[&str]) -> Result<(bool, String)> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quorumwatch-cln"));
        let done = command
            .args(["check", "--lightningd"])
            .arg(self.home.join("lightningd"))
            .args(options)
            .output()?;
        Ok((done.status.success(), String::from_utf8([done.stdout, done.stderr].concat())?))
    }
}

pub fn a_point_release_that_passes_the_replay_resumes_a_channel(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    node.install("v26.12.7", "newest")?;
    let (passes, said) = node.check(&[])?;
    ensure!(passes && said.contains("v26.12.7 passes"), "{said}");
    let mut ask = Command::new(node.home.join("quorumwatch/lightning_channeld"));
    ensure!(ask.arg("--version").current_dir(&node.home).output()?.stdout == b"v26.12.7\n");
    node.start()?;
    ensure!(node.connect(dbid)?);
    node.receive(dbid, PREIMAGE).map(drop)
}

pub fn any_other_release_is_refused_with_its_cause(node: &mut Node) -> Result<()> {
    for (version, build, cause) in [
        ("v26.12.2", "reordered", "sends signer a message of type 19 out of turn"),
        ("v26.12.2", "hasty", "sends peer a message of type 133 out of turn"),
        ("v26.12.2", "grown", "type 18 that differs from message 2"),
        ("v26.06.9", "older-line", "needs another release of quorumwatch"),
        ("v27.03", "newest", "needs another release of quorumwatch"),
    ] {
        node.install(version, build)?;
        let (passes, said) = node.check(&[])?;
        ensure!(!passes && said.contains(cause), "{build}: {said}");
        node.refuses_to_start(cause)?;
    }
    Ok(())
}

pub fn an_operators_profile_admits_other_bytes_and_no_other_order(node: &mut Node) -> Result<()> {
    let shipped = include_str!("../../profiles/26.12.txt");
    let (path, mut lines) = (node.home.join("recorded"), Vec::from_iter(shipped.lines().map(str::to_owned)));
    let option = format!("--profile={}", path.display());
    let setup = |node: &Node| {
        let lightningd = format!("--lightningd={}", node.home.join("lightningd").display());
        node.command(&["setup", &format!("--dir={}", node.bundle.display()), &lightningd, &option])
    };
    let place =
        |lines: &[String], start| lines.iter().position(|line| line.starts_with(start)).context("no line");

    let (mut reordered, stores) = (lines.clone(), place(&lines, "to lightningd 03fc")?);
    reordered[stores..stores + 4].rotate_left(2);
    fs::write(&path, reordered.join("\n"))?;
    node.install("v26.12.2", "reordered")?;
    ensure!(setup(node).is_err_and(|cause| cause.to_string().contains("another order")));

    let first_request = place(&lines, "to signer")?;
    lines[first_request] += "00";
    fs::write(&path, lines.join("\r\n"))?;
    node.install("v26.12.2", "grown")?;
    ensure!(node.check(&[&option])?.0);
    setup(node)?;
    node.start()
}

pub fn the_older_line_is_read_and_answered_in_its_own_layout(node: &mut Node) -> Result<()> {
    let [up, down] = node.start_with()?;
    node.receive(up, PREIMAGE)?;
    node.force_close(up, "protocol")?;
    node.await_freeze(up)?;
    node.install("v26.06.12", "older-line")?;
    node.start()?;

    let signer = node.client(down, CHANNELD)?;
    signer.send(message(hsm::TAP_CHANNELD, &[]));
    let (mut master, _peer, mut init) = (Tapped::new(&signer)?, Tapped::new(&signer)?, node.row(down).init());
    // It lacks `funding_tx_index`.
    init.drain(130..134);
    master.daemon.send(b"its version".to_vec());
    master.outer.hear()?;
    ensure!(master.tell(init.clone())? == init);
    let declined = master.outer.ask(offer(PREIMAGE))?;
    ensure!(declined.len() > BARE_OFFER_REPLY_BYTES && declined.ends_with(b"closing\0"), "{declined:?}");
    Ok(())
}
