//! Starts and kills the signer as `lightningd` does, and plays the operator and the miner.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{BufReader, Write},
    os::unix::{fs::PermissionsExt, net::UnixStream},
    path::PathBuf,
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use channel::Preimage;
use client::{ChannelId, Operator};
use lab::Cluster;
use ldk_rig::scene::resent;
use parking_lot::Mutex;
use quorumwatch_cln::protocol::message;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use trace::Op;

use crate::{
    channels::Channeld,
    database::{Database, Row},
    rpc::{Rpc, read},
    wire::{PATIENCE, Wire, until},
};

pub const SECRET: [u8; 32] = [6; 32];

pub struct Node {
    pub cluster: Arc<Cluster>,
    /// An added node's, since whatever takes the node for the first passes on that one.
    pub bundle: PathBuf,
    /// Its ids name this node's channels.
    pub operator: Operator,
    pub home: PathBuf,
    pub database: Arc<Mutex<Database>>,
    pub daemons: HashMap<u64, Channeld>,
    pub mined: Vec<Transaction>,
    /// The plugin's lines, as far as a hook has been answered after them.
    pub log: Vec<Value>,
    /// Every write to the signer's standard error fails.
    pub has_lost_its_terminal: bool,
    /// What `setup` has printed.
    config: String,
    run: Option<Run>,
}

struct Run {
    signer: Child,
    requests: Wire,
    plugin: Option<BufReader<UnixStream>>,
    _rpc: Rpc,
}

impl Drop for Run {
    fn drop(&mut self) {
        _ = (self.signer.kill(), self.signer.wait());
    }
}

#[derive(Clone)]
pub struct Backup {
    pub database: Database,
    /// The host's file, if it has one yet.
    pub notes: Option<Vec<u8>>,
}

impl Node {
    /// It is set up, and not started.
    pub fn new(cluster: &Arc<Cluster>, home: PathBuf) -> Result<Self> {
        fs::create_dir(&home)?;
        let (lightningd, this) = (home.join("lightningd"), std::env::current_exe()?);
        let script = format!(
            r#"#!/bin/sh
            [ -n "$1" ] && exec cat {home:?}/version
            [ "${{0##*_}}" = hsmd ] && exec {this:?} hsmd <&3
            exec {this:?} channeld "$(cat {home:?}/build)" >&3 2>&4"#
        );
        fs::write(&lightningd, script)?;
        fs::set_permissions(&lightningd, PermissionsExt::from_mode(0o755))?;
        // A file that this process has written may still be open in another thread's child, and so cannot be run.
        for daemon in ["lightning_hsmd", "lightning_channeld"] {
            ensure!(Command::new("cp").args([&lightningd, &home.join(daemon)]).status()?.success());
        }

        let database =
            Arc::new(Mutex::new(Database { height: cluster.chain().tip()?.height, ..Database::default() }));
        let name: ::wire::NodeName = "router".parse().map_err(anyhow::Error::msg)?;
        let bundle = cluster.bundle(::wire::Member::AddedNode(name));
        if !bundle.exists() {
            ::wire::add_node(bundle.parent().context("a bundle lies in a folder")?, name)?;
        }
        let node = Self {
            cluster: cluster.clone(),
            bundle,
            operator: cluster.observer().of_node(name.id()),
            home,
            database,
            daemons: HashMap::new(),
            mined: Vec::new(),
            log: Vec::new(),
            has_lost_its_terminal: false,
            config: String::new(),
            run: None,
        };
        node.install("v26.12.1", "newest")?;
        let bundle = format!("--dir={}", node.bundle.display());
        let config = node.command(&["setup", &bundle, &format!("--lightningd={}", lightningd.display())])?;
        fs::write(node.home.join("hsm_secret"), SECRET)?;
        Ok(Self { config, ..node })
    }

    pub fn command(&self, words: &[&str]) -> Result<String> {
        let done =
            Command::new(env!("CARGO_BIN_EXE_quorumwatch-cln")).args(words).arg(&self.home).output()?;
        ensure!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        Ok(String::from_utf8(done.stdout)?)
    }

    /// The error is what the signer has said.
    pub fn start(&mut self) -> Result<()> {
        self.launch()?;
        self.await_turn(PATIENCE)?;
        self.start_plugin()
    }

    /// As far as asking for `hsmd_init`.
    pub fn launch(&mut self) -> Result<()> {
        self.kill();
        let (requests, signers_end) = Wire::pair()?;
        let _rpc = Rpc::listen(self.home.join("rpc"), &self.database, &self.config)?;
        let mut command = Command::new("sh");
        command.args(["-c", "exec quorumwatch/lightning_hsmd 3<&0 </dev/null"]).current_dir(&self.home);
        let said = if self.has_lost_its_terminal { "/dev/full".into() } else { self.home.join("said") };
        let signer = command.stdin(signers_end).stderr(File::create(said)?).spawn()?;
        requests.send(message(11, &[]));
        self.run = Some(Run { signer, requests, plugin: None, _rpc });
        Ok(())
    }

    /// The node would open its database next. Returns the secret that the stock signer has read.
    pub fn await_turn(&mut self, patience: Duration) -> Result<Vec<u8>> {
        Ok(self.signer().hear_within(patience).with_context(|| self.said())?.split_off(2))
    }

    pub fn start_plugin(&mut self) -> Result<()> {
        let plugin = UnixStream::connect(self.home.join("quorumwatch/signer.sock"))?;
        plugin.set_read_timeout(Some(PATIENCE))?;
        self.run.as_mut().context("the node is not running")?.plugin = Some(BufReader::new(plugin));
        let lines = self.database.lock().later_lines.lines();
        let options = Value::from_iter(lines.filter_map(|line| line.split_once('=')));
        self.hook("init", json!({ "configuration": { "rpc-file": "rpc" }, "options": options }))
            .map(drop)
            .with_context(|| self.said())
    }

    pub fn refuses_to_start(&mut self, cause: &str) -> Result<()> {
        let said =
            self.start().err().with_context(|| format!("the node has started, though {cause}"))?.to_string();
        ensure!(said.contains(cause), "{said:?} lacks {cause:?}");
        Ok(())
    }

    pub fn kill(&mut self) {
        self.run = None;
        self.daemons.clear();
    }

    pub fn kill_stock_hsmd(&self) -> Result<()> {
        let signer = self.run.as_ref().context("the node is not running")?.signer.id();
        let child = fs::read_to_string(format!("/proc/{signer}/task/{signer}/children"))?.trim().parse()?;
        Ok(kill_process(Pid::from_raw(child).context("it has no child")?, Signal::KILL)?)
    }

    pub fn has_stopped(&mut self) -> bool {
        self.run.as_mut().is_none_or(|run| matches!(run.signer.try_wait(), Ok(Some(_))))
    }

    pub fn said(&self) -> String {
        fs::read_to_string(self.home.join("said")).unwrap_or_default()
    }

    pub fn signer(&mut self) -> &mut Wire {
        &mut self.run.as_mut().expect("the node is running").requests
    }

    pub fn hook_if_taken(&mut self, name: &str, params: Value) -> Result<Value> {
        let manifest = quorumwatch_cln::signer::manifest();
        let is_taken = manifest["hooks"].as_array().is_some_and(|hooks| hooks.contains(&json!(name)));
        if is_taken { self.hook(name, params) } else { Ok(json!({ "result": "continue" })) }
    }

    pub fn hook(&mut self, method: &str, params: impl std::fmt::Display) -> Result<Value> {
        let plugin =
            self.run.as_mut().and_then(|run| run.plugin.as_mut()).context("the node is not running")?;
        let call = format!(r#"{{"id":1,"method":"{method}","params":{params}}}"#);
        write!(plugin.get_ref(), "{call}\n\n")?;
        loop {
            let mut reply = read(&mut *plugin).context("the plugin has died")?;
            if reply["id"] == 1 {
                ensure!(reply["error"].is_null(), "{}", reply["error"]["message"]);
                return Ok(reply["result"].take());
            }
            self.log.push(reply["params"].take());
        }
    }

    pub fn row(&self, dbid: u64) -> Row {
        self.database.lock().rows[&dbid].clone()
    }

    pub fn edit<T>(&self, dbid: u64, edit: impl FnOnce(&mut Row) -> T) -> T {
        edit(self.database.lock().rows.get_mut(&dbid).expect("there is such a row"))
    }

    pub fn await_order(&self, command: &str) -> Result<()> {
        until(command, || self.database.lock().orders.iter().any(|order| order == command))
    }

    /// While the signer is idle.
    pub fn backup(&self) -> Result<Backup> {
        Ok(Backup { database: self.database.lock().clone(), notes: fs::read(self.notes()).ok() })
    }

    pub fn restore(&mut self, backup: &Backup) -> Result<()> {
        self.kill();
        *self.database.lock() = backup.database.clone();
        _ = fs::remove_file(self.notes());
        Ok(backup.notes.iter().try_for_each(|notes| fs::write(self.notes(), notes))?)
    }

    pub fn notes(&self) -> PathBuf {
        self.home.join("quorumwatch/journal")
    }

    /// Another host on the same database, with only the bundle and a copy of the secret.
    pub fn other_host(&self, name: &str) -> Result<Self> {
        let mut other = Self::new(&self.cluster, self.home.with_file_name(name))?;
        fs::copy(self.home.join("hsm_secret"), other.home.join("hsm_secret"))?;
        other.database = self.database.clone();
        Ok(other)
    }

    pub fn cluster_id(&self, dbid: u64) -> Result<ChannelId> {
        let (all, funding) =
            (resent(|| self.operator.list(ChannelId(0), 100))?, self.row(dbid).params.funding);
        Ok(all
            .iter()
            .find(|brief| brief.funding == Some(funding))
            .context("the cluster lacks the channel")?
            .id)
    }

    pub fn record(&self, dbid: u64) -> Result<Arc<client::Channel>> {
        let id = self.cluster_id(dbid)?;
        Ok(resent(|| self.operator.read(id))?)
    }

    /// As the operator.
    pub fn order_close(&self, dbid: u64) -> Result<()> {
        let id = self.cluster_id(dbid)?;
        Ok(resent(|| self.operator.close(id, 6)).map(drop)?)
    }

    pub fn stop_replicas(&self, count: u8) -> Result<()> {
        (0..count).try_for_each(|replica| self.cluster.apply(&Op::Kill { replica }))
    }

    pub fn start_replicas(&self, count: u8) -> Result<()> {
        (0..count).try_for_each(|replica| self.cluster.apply(&Op::Start { replica }))?;
        until("the cluster", || lab::is_ready(self.cluster.observer()))
    }

    pub fn await_freeze(&self, dbid: u64) -> Result<Arc<client::Channel>> {
        let id = self.cluster_id(dbid)?;
        let read = || self.operator.read(id);
        until("a freeze", || read().wait().is_ok_and(|record| record.frozen().is_some()))?;
        Ok(resent(read)?)
    }

    /// Gives the replicas time to act on each block.
    pub fn mine(&mut self) -> Result<()> {
        let chain = self.cluster.chain();
        let tip = chain.mine(1)?;
        self.mined.extend(chain.node(async |node| node.block(tip.hash).await)?.txdata);
        self.database.lock().height = tip.height;
        let has_it = |replica| {
            self.cluster
                .observer()
                .status_of(replica)
                .wait()
                .is_ok_and(|status| status.chain.height == Some(tip.height))
        };
        until("the replicas' block", || (0..5).all(has_it))?;
        std::thread::sleep(Duration::from_millis(150));
        Ok(())
    }

    /// Mines until each HTLC is claimed with its preimage, which must be before the payer can take it back.
    pub fn collects(&mut self, preimages: &[Preimage], expiry: u32) -> Result<()> {
        for (index, preimage) in preimages.iter().enumerate() {
            let shows_it = |tx: &Transaction| {
                tx.input.iter().flat_map(|input| &input.witness).any(|item| item == preimage.0)
            };
            while !self.mined.iter().any(shows_it) {
                ensure!(
                    self.database.lock().height < expiry,
                    "payment {index} is lost: the payer takes it back"
                );
                self.mine()?;
            }
        }
        Ok(())
    }
}
