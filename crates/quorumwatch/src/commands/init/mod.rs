//! Creates a cluster's seed, certificates and bundles.

pub(super) mod systemd;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bitcoin::{Address, Network, Script, ScriptBuf, opcodes::OP_TRUE};
use claims::Reserve;
use signer::{Seed, Signer};
use wire::{ChainEntry, ClusterFile, ClusterId, Marks, Member, ReplicaEntry, SeedBytes};

use crate::{
    output::{self, say},
    text::{count, grouped, quoted},
};

const SAMPLE_LAYOUT: &str = include_str!("layout.toml");
const LOCAL_FIRST_PORT: u16 = 9750;
const LOCAL_FIRST_METRICS_PORT: u16 = 9760;
const LOCAL_CHAIN: &str = "http://127.0.0.1:18443";

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the bundles
    #[arg(default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
    /// A cluster file naming five real hosts. Without one, the cluster runs on this machine, on regtest.
    /// Repeat it for a fleet of siblings, each in a folder that is named after its file
    #[arg(long, value_name = "FILE")]
    layout: Vec<PathBuf>,
    /// Print a cluster file to edit, and create nothing
    #[arg(long, conflicts_with = "layout")]
    sample_layout: bool,
    /// Write the package's template units into the folder, and create nothing else
    #[arg(long, hide = true, conflicts_with = "layout")]
    packaged_units: bool,
    /// How many channels the recommended fee reserve should cover
    #[arg(long, default_value_t = 1_000)]
    channels: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.sample_layout {
        say!("{}", SAMPLE_LAYOUT.trim_end())?;
        return Ok(());
    }
    if args.packaged_units {
        let write = |(name, text)| {
            let path = args.dir.join(name);
            std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        return systemd::packaged_units()?.into_iter().try_for_each(write);
    }
    // Everything that can be refused is refused before the first file is written.
    let mut clusters = Vec::new();
    for path in &args.layout {
        let name = path.file_stem().filter(|_| args.layout.len() > 1);
        let dir = name.map_or_else(|| args.dir.clone(), |name| args.dir.join(name));
        let is_taken = dir.exists() || clusters.iter().any(|(other, _)| *other == dir);
        ensure!(
            name.is_none() || !is_taken,
            "{} is taken; give {} another name",
            dir.display(),
            path.display()
        );
        clusters.push((dir, real_layout(path)?));
    }
    if clusters.is_empty() {
        clusters.push((args.dir.clone(), (local_layout(), Vec::new())));
    }
    let dirs = Vec::from_iter(clusters.iter().map(|(dir, _)| dir.clone()));
    for (dir, (layout, units)) in clusters {
        create(Args { dir, layout: Vec::new(), ..args }, layout, units)?;
    }
    if dirs.len() > 1 {
        pool::make_siblings(&dirs)?;
        say!("\nThe {} clusters are siblings, and do not outbid each other.", dirs.len())?;
    }
    Ok(())
}

fn create(args: Args, layout: ClusterFile, units: Vec<Unit>) -> anyhow::Result<()> {
    let cluster = wire::provision(&layout, &args.dir)?;
    for Unit { path, text } in &units {
        wire::write_private(&args.dir.join(path), text)?;
    }

    say!("Created cluster {cluster} on {} in {}\n", layout.network, args.dir.display())?;
    print_bundles(&layout)?;
    print_fee_wallet(&args.dir, args.channels, &layout, cluster)?;
    say!("\nBack up {} now, once: its seed holds every channel's keys.", args.dir.display())?;
    if units.is_empty() {
        print_local_commands(&args.dir)?;
    } else {
        if let Some(file) = &layout.chain.password_file {
            say!("Put Bitcoin Core's RPC password in {file:?} in each replica's bundle.")?;
        }
        warn_of_distant_nodes(
            layout.replicas.iter().map(|entry| entry.chain.as_ref().unwrap_or(&layout.chain)),
        );
        print_marks(&layout, "replica")?;
        say!("If you have made other clusters for this chain, run `quorumwatch siblings` on them all.")?;
        say!("Copy each bundle to {}/ on its host, and enable the unit in it.", systemd::BUNDLES)?;
        if systemd::fits_packaged_units(&layout) {
            say!(
                "With the package, enable quorumwatch-replica@replicaN or quorumwatch-gateway@node instead."
            )?;
        }
        say!("When all five run: quorumwatch bootstrap --dir {}", quoted(&args.dir.join("operator")))?;
    }
    Ok(())
}

struct Unit {
    /// Relative to the cluster's folder.
    path: String,
    text: String,
}

/// Not a rule for every copy of the file, since on its own host a replica's address may be the wildcard.
fn check_addresses(entry: &ReplicaEntry) -> anyhow::Result<()> {
    let dialled = entry.address.as_str().parse::<SocketAddr>().ok();
    ensure!(
        dialled.is_none_or(|address| !address.ip().is_unspecified()),
        "other hosts cannot dial the address {}; name the host there, and put this in `listen`",
        entry.address
    );
    let Some(metrics) = entry.metrics else { return Ok(()) };
    let is_taken = match entry.listen.or(dialled) {
        Some(own) => {
            own == metrics
                || own.port() == metrics.port()
                    && (own.ip().is_unspecified() || metrics.ip().is_unspecified())
        }
        None => {
            metrics.ip().is_unspecified() && entry.address.as_str().ends_with(&format!(":{}", metrics.port()))
        }
    };
    ensure!(!is_taken, "metrics needs a port of its own, and {} is the replica's", metrics.port());
    Ok(())
}

fn real_layout(file: &Path) -> anyhow::Result<(ClusterFile, Vec<Unit>)> {
    let mut layout = ClusterFile::load(file)?;
    require_guarded_sweep(&layout).with_context(|| file.display().to_string())?;
    marks::require_chosen(&layout, &systemd::bundle(Member::Replica(0)))
        .with_context(|| file.display().to_string())?;
    let cluster = layout.clone();
    let path = format!("{}/quorumwatch-gateway.service", Member::Node);
    let mut units = vec![Unit { path, text: systemd::gateway_unit("node") }];
    for (entry, member) in layout.replicas.iter_mut().zip(Member::all()) {
        check_addresses(entry).with_context(|| format!("{}: {member}", file.display()))?;
        systemd::place_folders(entry, member);
        let path = format!("{member}/quorumwatch-{member}.service");
        units.push(Unit { path, text: systemd::replica_unit(&cluster, entry, member)? });
    }
    Ok((layout, units))
}

pub(super) fn require_guarded_sweep(layout: &ClusterFile) -> anyhow::Result<()> {
    ensure!(
        layout.network == Network::Regtest || !is_open_to_all(&layout.sweep_script()),
        "anyone can spend what is paid to the sweep_address {}; use an address of your own wallet",
        layout.sweep_address
    );
    Ok(())
}

/// A witness program that no rule guards yet, or a script that asks for nothing.
fn is_open_to_all(script: &Script) -> bool {
    let is_guarded = script.is_p2wpkh() || script.is_p2wsh() || script.is_p2tr();
    let no_lock = ScriptBuf::from_bytes(vec![OP_TRUE.to_u8()]);
    let unlocked = [no_lock.to_p2wsh(), no_lock.to_p2sh(), no_lock.to_p2wsh().to_p2sh()];
    script.is_witness_program() && !is_guarded || unlocked.contains(&script.to_owned())
}

/// Regtest coins are worthless, so they go to an address that needs no key.
pub(super) fn worthless_sweep() -> Address {
    Address::p2wsh(Script::from_bytes(&[OP_TRUE.to_u8()]), Network::Regtest)
}

fn local_layout() -> ClusterFile {
    let loopback = |first: u16, index: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, first + index as u16));
    let addresses = std::array::from_fn(|index| loopback(LOCAL_FIRST_PORT, index));
    let mut layout = ClusterFile::regtest(addresses, LOCAL_CHAIN, worthless_sweep());
    for (index, entry) in layout.replicas.iter_mut().enumerate() {
        entry.metrics = Some(loopback(LOCAL_FIRST_METRICS_PORT, index));
    }
    layout
}

fn print_bundles(layout: &ClusterFile) -> anyhow::Result<()> {
    for (entry, member) in layout.replicas.iter().zip(Member::all()) {
        say!("  {member}/   for {} in zone {}; holds the seed", entry.address, entry.zone.escape_debug())?;
    }
    say!("  node/       for the routing node, or its gateway")?;
    say!("  operator/   for bootstrap, status, channel and close")?;
    say!("  authority/  for no host; keep it offline, to issue and revoke certificates")?;
    Ok(())
}

pub(super) fn warn_of_distant_nodes<'a>(mut nodes: impl Iterator<Item = &'a ChainEntry>) {
    if let Some(distant) = nodes.find(|node| !node.is_on_loopback()) {
        output::note(format!(
            "warning: Bitcoin Core's RPC is plain HTTP, so reach {} and its like only through a tunnel. \
             Anyone on the path can read the password, and hide transactions.",
            distant.url
        ));
    }
}

pub(super) fn print_marks(layout: &ClusterFile, member: &str) -> anyhow::Result<()> {
    match layout.marks_in(Path::new("")) {
        Some(Marks::Bucket(_)) => say!(
            "Put the bucket's keys in {:?} in each {member}'s bundle, and prove them with `quorumwatch-server --check`.",
            layout.bucket_keys_in(Path::new(""))
        )?,
        Some(Marks::Folder(_)) => true,
        Some(Marks::Operator) | None => {
            say!("`marks` names no bucket, so each blackout will wait for `quorumwatch attest`.")?
        }
    };
    Ok(())
}

pub(super) fn print_fee_wallet(
    dir: &Path,
    channels: u32,
    layout: &ClusterFile,
    cluster: ClusterId,
) -> anyhow::Result<()> {
    let seed = SeedBytes::load(&dir.join("replica0"), cluster)?;
    let signer = Signer::new(&Seed(seed.0), 0, layout.sweep_script());
    let address = Address::from_script(signer.fee_script(), layout.network)?;
    let reserve = Reserve::covering(layout.mass_close, channels.into(), 0, 0);
    say!("\nFee wallet  {address}")?;
    say!(
        "Send it {} sat for {}. The cluster splits that into {}.",
        grouped(reserve.total_sat()),
        count(channels.into(), "channel"),
        count(reserve.coins as u64, "coin")
    )?;
    let (closes, rate) = (layout.mass_close.closes(channels.into()), layout.mass_close.feerate_sat_vb);
    let forwards = count(reserve.least_forwards(layout.mass_close, channels.into()), "pending forward");
    say!("That covers {} at {rate} sat/vB, beside {forwards} of any size.", count(closes, "close"))?;
    say!("Forwards that are small or share their channels take less.")?;
    Ok(())
}

fn print_local_commands(dir: &Path) -> anyhow::Result<()> {
    let bundle = |name| quoted(&dir.join(name));
    say!("Then start the chain and each replica:\n")?;
    say!("  quorumwatch chain --listen {}", LOCAL_CHAIN.trim_start_matches("http://"))?;
    say!("  quorumwatch replica --dir {}   # and replica1 to replica4", bundle("replica0"))?;
    say!("  quorumwatch bootstrap --dir {}   # once", bundle("operator"))?;
    say!("  quorumwatch status --dir {}", bundle("operator"))?;
    Ok(())
}
