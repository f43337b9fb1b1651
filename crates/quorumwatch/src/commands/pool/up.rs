//! `quorumwatch pool up`: a whole pool on this machine, to try things against.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    sync::mpsc::RecvTimeoutError,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::{Janitor, Process};
use pool::Layout;
use serde_json::json;

use super::{offline, online::Pool};
use crate::{commands::block_on, interrupt, output::say, scratch::Scratch, text::quoted};

const WATCH_EVERY: Duration = Duration::from_millis(250);
const START_WITHIN_S: u32 = 120;
const ZONES: [&str; 5] = ["a", "a", "b", "b", "c"];
const CHAIN_PORT: u16 = 18443;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the bundles, the disks and the logs. Only the logs stay [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// How many hosts, which take the zones a, a, b, b and c in turn
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(5..=200))]
    hosts: u8,
    /// How many cells
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=200))]
    cells: u16,
    /// Fill each cell's fee wallet with the reserve for this many channels
    #[arg(long, default_value_t = 1000)]
    channels: u32,
    /// Mine a block this often, or never with 0
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    mine_every: u32,
    /// How long a host may be silent before its replicas are made again elsewhere
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    repair_after: u32,
}

pub fn run(args: Args) -> Result<()> {
    std::process::Command::new("etcd")
        .arg("--version")
        .output()
        .context("cannot run etcd, which a pool needs")?;
    let scratch = Scratch::or_temporary(args.dir.clone())?;
    let root = std::path::absolute(scratch.path())?;
    let (home, logs) = (root.join("pool"), root.join("logs"));
    ensure!(!home.exists(), "{} already exists: remove it, or choose another folder", home.display());
    std::fs::create_dir_all(&logs).with_context(|| format!("cannot create {}", logs.display()))?;
    let memory = tempfile::Builder::new().prefix("quorumwatch-").tempdir_in("/dev/shm")?.keep();
    let janitor = Janitor::start(&[&memory, &home])?;

    // Every machine has a loopback address of its own, in a block that no other run is likely to have.
    let [.., high, low] = std::process::id().to_be_bytes();
    let network = format!("127.{}.{low}", high.max(1));
    let folder = offline::create(&home, layout(&args, &network, &root, &memory)?, args.cells)?;
    let (program, chain) = (std::env::current_exe()?, format!("{network}.1:{CHAIN_PORT}"));
    let mut processes = Vec::new();
    let mut start = |name: &str, program: &Path, words: &[&str], last: OsString| {
        let arguments = words.iter().map(OsString::from).chain([last]).collect();
        let mut process =
            Process::new(program.into(), arguments, logs.join(format!("{name}.log")), janitor.group());
        process.start().map(|()| processes.push(process))
    };
    start("chain", &program, &["chain", "--listen"], (&chain).into())?;
    for (name, _) in folder.layout().named_controls() {
        let in_bundle = ["-c", "cd \"$0\" && exec etcd --config-file etcd.json"];
        start("etcd", Path::new("sh"), &in_bundle, folder.control(&name).into())?;
        start("placer", &program, &["pool", "placer", "--dir"], folder.control(&name).into())?;
    }
    for name in folder.layout().hosts.iter().map(|host| &host.name) {
        start(&name.to_string(), &program, &["pool", "agent", "--dir"], folder.host(name).into())?;
    }

    block_on(async { Pool::at(&folder.operator())?.bootstrap(START_WITHIN_S).await })
        .with_context(|| format!("the pool did not start; see {}", logs.display()))?;
    let control = simchain::Control::new(&format!("http://{chain}"))?;
    for cell in &folder.layout().cells {
        lab::top_up(&control, &lab::fee_script(&folder.cell(&cell.name))?, args.channels)?;
    }
    say!("")?;
    block_on(async { Pool::at(&folder.operator())?.status(false, Some(START_WITHIN_S)).await })?;
    let (operator, node) = (quoted(&folder.operator()), quoted(&home.join("cells/cell0/node")));
    // It is locked against the offline commands.
    drop(folder);
    let interrupted = interrupt::catch()?;
    say!(
        "\nThe chain is at http://{chain}, and the logs are in {}. In another terminal:\n
  quorumwatch pool drain host0 --dir {operator}
  quorumwatch pool status --dir {operator}
  quorumwatch status --cell cell0 --dir {operator}
  quorumwatch gateway --dir {node}
\nCtrl-C stops the pool and removes its data.",
        logs.display()
    )?;

    let mut last_block = Instant::now();
    while interrupted.recv_timeout(WATCH_EVERY) == Err(RecvTimeoutError::Timeout) {
        if args.mine_every > 0 && last_block.elapsed().as_secs() >= args.mine_every.into() {
            last_block = Instant::now();
            control.mine(1)?;
        }
    }
    drop(janitor);
    say!("Stopped.")?;
    Ok(())
}

fn layout(args: &Args, network: &str, root: &Path, memory: &Path) -> Result<Layout> {
    let (program, disks) = (std::env::current_exe()?, root.join("pool/disks"));
    let hosts = (0..args.hosts).zip(ZONES.iter().cycle()).map(|(index, zone)| {
        let name = format!("host{index}");
        json!({
            "zone": zone,
            "address": format!("{network}.{}", index + 2),
            "max_replicas": args.cells.max(8),
            "workers": 2,
            "data": disks.join(&name).join("data"),
            "witness": memory.join(&name),
            "durable_witness": disks.join(&name).join("durable-witness"),
            "logs": root.join("logs"),
            "command": [program, "replica"],
            "name": name,
        })
    });
    Ok(serde_json::from_value(json!({
        "version": 1,
        "repair_after_s": args.repair_after,
        "settings": {"network": "regtest", "sweep_address": super::super::init::worthless_sweep().to_string()},
        "slot": ZONES.map(|zone| json!({"zone": zone, "chain": {"url": format!("http://{network}.1:{CHAIN_PORT}")}})),
        "control": [{"address": format!("{network}.1"), "data": disks.join("etcd")}],
        "host": Vec::from_iter(hosts),
    }))?)
}
