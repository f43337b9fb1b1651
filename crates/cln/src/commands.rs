//! The operator's commands.

use std::{
    fs,
    num::NonZeroU32,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use client::{ClientConfig, Operator};

use crate::{
    folder,
    release::{self, profile::Profile},
    rules::{entry::Order, settings},
    signer::{notes::NoteFile, rpc::Rpc, standby::Standby, stranded},
    stock::{self, Daemon},
};

/// Guards the new channels of an unmodified Core Lightning with a quorumwatch cluster
#[derive(Parser)]
#[command(version, after_help = "`lightning-cli quorumwatch-channels` shows which channels are guarded.")]
enum Command {
    /// Makes the connector's folder, and prints the lines to add to the node's configuration
    Setup {
        #[command(flatten)]
        node: Node,
        /// The node's bundle
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        release: Release,
        #[command(flatten)]
        role: Role,
    },
    /// Says whether the connector can run with a release of Core Lightning. It touches no node
    Check(Release),
    /// Lets this node's next start replace the cluster's last writer, as after a move to another host
    Takeover(Node),
    /// Has this stopped node's next start close every guarded channel, if its database is old
    Recover {
        #[command(flatten)]
        node: Node,
        /// For a cluster that is behind. The node then serves only as a wallet, and asks the peers to close every
        /// channel, also the unguarded ones
        #[arg(long)]
        without_cluster: bool,
    },
    /// Lets this running node start without the connector again, once every guarded channel is closed and buried
    Leave {
        #[command(flatten)]
        node: Node,
        /// The node's socket for commands, from that folder
        #[arg(long, default_value = "lightning-rpc")]
        rpc_file: PathBuf,
    },
}

/// With neither option, a host stays as it is.
#[derive(Args)]
struct Role {
    /// Marks this host as one of several that share the node's database. Its starts wait until no other runs
    #[arg(long)]
    standby: bool,
    /// A marked host gives way once its node has answered no command for this long
    #[arg(long, requires = "standby", value_name = "SECONDS", default_value = "60")]
    hung_after: NonZeroU32,
    /// Removes that mark
    #[arg(long, conflicts_with = "standby")]
    no_standby: bool,
}

#[derive(Args)]
struct Node {
    /// The folder of the node's hsm_secret, such as ~/.lightning/bitcoin
    network_dir: PathBuf,
}

#[derive(Args)]
struct Release {
    /// Core Lightning's program, if it is not the one on the PATH
    #[arg(long)]
    lightningd: Option<PathBuf>,
    /// A recording of that release's channeld, if it fails those that the connector has
    #[arg(long)]
    profile: Option<PathBuf>,
}

impl Node {
    fn folder(&self) -> Result<PathBuf> {
        ensure!(
            self.network_dir.is_dir(),
            "{:?} is not a folder: name the one that holds the node's hsm_secret",
            self.network_dir
        );
        Ok(std::path::absolute(&self.network_dir)?.join(folder::NAME))
    }
}

pub fn run() -> Result<()> {
    match Command::parse() {
        Command::Setup { node, dir, release, role } => setup(&node.folder()?, &dir, release, role),
        Command::Leave { node, rpc_file } => leave(node.folder()?.with_file_name("").join(rpc_file)),
        Command::Check(release) => check(release),
        Command::Takeover(node) => take_over(&node.folder()?),
        Command::Recover { node, without_cluster } => recover(&node.folder()?, without_cluster),
    }
}

fn setup(folder: &Path, bundle: &Path, release: Release, role: Role) -> Result<()> {
    let config = ClientConfig::load(bundle).context("cannot read the bundle that --dir names")?;
    let stock = find_stock(release.lightningd)?;
    let profile = match &release.profile {
        Some(path) => Some(Profile::load(path)?),
        None => release::own_profile(folder)?,
    };
    release::check(&stock, profile)?;
    wire::create_private_folder(folder)?;
    if let Some(path) = &release.profile {
        wire::write_private(&folder.join(folder::PROFILE), &wire::read_text(path)?)?;
    }

    let link = |name: &str, target: &Path| {
        let (path, new) = (folder.join(name), folder.join("new"));
        _ = fs::remove_file(&new);
        let linked = symlink(std::path::absolute(target)?, &new).and_then(|()| fs::rename(&new, &path));
        linked.with_context(|| format!("cannot make the link {path:?}"))?;
        anyhow::Ok(path.display().to_string())
    };
    link(folder::BUNDLE, bundle)?;
    link(folder::STOCK, &stock)?;
    if role.standby {
        Standby::mark(folder, role.hung_after)?;
    } else if role.no_standby {
        Standby::unmark(folder)?;
    }
    let program = std::env::current_exe()?;
    for daemon in Daemon::ALL {
        println!("subdaemon={}:{}", daemon.name(), link(&daemon.program(), &program)?);
    }
    println!("important-plugin={}", link(folder::PLUGIN, &program)?);
    print!("{}", settings::recommended(&config.cluster.limits));
    Ok(fs::File::open(folder)?.sync_all()?)
}

fn check(Release { lightningd, profile }: Release) -> Result<()> {
    let profile = profile.as_deref().map(Profile::load).transpose()?;
    let release::Passed { version, profile } = release::check(&find_stock(lightningd)?, profile)?;
    println!(
        "Core Lightning {version} passes: its channeld matches all {} messages that were recorded from {}.",
        profile.messages.len(),
        profile.release
    );
    Ok(())
}

fn find_stock(lightningd: Option<PathBuf>) -> Result<PathBuf> {
    let on_path = || {
        let folders = std::env::var_os("PATH")?;
        std::env::split_paths(&folders).map(|folder| folder.join("lightningd")).find(|path| path.is_file())
    };
    let program =
        lightningd.or_else(on_path).context("lightningd is not on the PATH: name it with --lightningd")?;
    let program = program.canonicalize().with_context(|| format!("cannot find {program:?}"))?;
    stock::folder_of(&program).with_context(|| format!("cannot find the daemons that belong to {program:?}"))
}

fn load_bundle(folder: &Path) -> Result<ClientConfig> {
    ClientConfig::load(&folder.join(folder::BUNDLE)).context("run `setup` first")
}

fn take_over(folder: &Path) -> Result<()> {
    let config = load_bundle(folder)?;
    let ask = async { Operator::connect(&config).await?.last_writer().await };
    let epoch = tokio::runtime::Runtime::new()?
        .block_on(ask)
        .context("cannot learn which writer is to be replaced")?;
    folder::tenure(folder).allow_takeover(epoch)?;
    println!(
        "A start within an hour takes over from the writer of epoch {}. Stop that node first.",
        epoch.counter
    );
    Ok(())
}

fn recover(folder: &Path, without_cluster: bool) -> Result<()> {
    let (notes, config) = (NoteFile::open(folder)?, load_bundle(folder)?);
    let ask = async { anyhow::Ok(stranded::is_behind(&Operator::connect(&config).await?).await) };
    let is_behind = tokio::runtime::Runtime::new()?.block_on(ask)?;
    if without_cluster {
        ensure!(
            is_behind,
            "no majority says that the cluster is behind: start its replicas, or leave the option out"
        );
        notes.edit(|notes| notes.order = Order::RecoverWithoutCluster)?;
        println!(
            "From its next start the node signs no commitment, and asks the peers to close every channel."
        );
    } else {
        ensure!(!is_behind, stranded::ADVICE);
        take_over(folder)?;
        notes.edit(|notes| notes.order = Order::Recover)?;
        println!("If that start finds the database old, it closes every guarded channel by force.");
    }
    Ok(())
}

fn leave(socket: PathBuf) -> Result<()> {
    let asked = tokio::runtime::Runtime::new()?
        .block_on(Rpc(socket).call("quorumwatch-leave", serde_json::json!({})));
    asked.context("only a node that runs with the connector, and is done with it, can leave")?;
    println!(
        "hsm_secret is as it was. Remove the connector's lines from the configuration, and restart the node."
    );
    Ok(())
}
