//! The commands that change the pool's folder, on the machine that holds the seeds.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pool::{Folder, Host, Layout, Name, Overview};
use wire::{CLUSTER_FILE, ClusterFile, NodeName};

use super::{DEFAULT_POOL, online::Pool};
use crate::{
    commands::init::{self, systemd},
    output::say,
    text::{count, named, quoted},
};

const SAMPLE_LAYOUT: &str = include_str!("layout.toml");
/// More nodes than this in one cell make its failures larger than they need be.
const ADVISED_NODES: usize = 100;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create a pool's master seed, its cells and a bundle for each machine
    Init {
        /// Where to put the bundles
        #[arg(default_value = DEFAULT_POOL)]
        dir: PathBuf,
        /// A pool file
        #[arg(long, value_name = "FILE", required_unless_present = "sample_layout")]
        layout: Option<PathBuf>,
        /// Print a pool file to edit, and create nothing
        #[arg(long, conflicts_with = "layout")]
        sample_layout: bool,
        /// How many cells to begin with
        #[arg(long, default_value_t = 1)]
        cells: u16,
        #[command(flatten)]
        reserve: Reserve,
    },
    /// Make a running cluster a cell, with its keys and stores as they are
    Adopt {
        /// The folder that `quorumwatch init` made
        cluster: PathBuf,
        /// The folder that holds its bundle on each host
        #[arg(long, value_name = "DIR", default_value = systemd::BUNDLES)]
        installed: PathBuf,
        #[command(flatten)]
        at: At,
    },
    /// Add a host
    #[command(subcommand)]
    Host(HostAction),
    /// Add a cell
    #[command(subcommand)]
    Cell(CellAction),
    /// Give each cell a standby in each zone again, and bring every bundle up to date
    Renew {
        /// Also replace every certificate for etcd, to shut out a stolen one. etcd must then be emptied and restarted
        #[arg(long)]
        new_etcd_authority: bool,
        #[command(flatten)]
        at: At,
    },
}

#[derive(clap::Subcommand)]
pub enum HostAction {
    /// Write a new host's bundle. Once its agent runs, replicas move there until its zone is even
    Add {
        /// A file with the keys of one [[host]] table
        file: PathBuf,
        #[command(flatten)]
        at: At,
    },
}

#[derive(clap::Subcommand)]
pub enum CellAction {
    /// Put a new cell on the emptiest hosts
    Add {
        #[command(flatten)]
        reserve: Reserve,
        #[command(flatten)]
        at: At,
    },
}

#[derive(clap::Args)]
pub struct Reserve {
    /// How many channels a cell's recommended fee reserve should cover
    #[arg(long, default_value_t = 1_000)]
    channels: u32,
}

#[derive(clap::Args)]
pub struct At {
    /// The folder that `pool init` made
    #[arg(long, default_value = DEFAULT_POOL)]
    dir: PathBuf,
    /// The output of `pool status --json`, if this machine cannot ask the pool where its replicas are
    #[arg(long, value_name = "FILE")]
    status: Option<PathBuf>,
}

pub async fn run(action: Action) -> Result<()> {
    match action {
        Action::Init { layout: None, .. } => Ok(say!("{}", SAMPLE_LAYOUT.trim_end()).map(drop)?),
        Action::Init { dir, layout: Some(file), cells, reserve, .. } => init(&dir, &file, cells, &reserve),
        Action::Adopt { cluster, installed, at } => {
            let installed = std::path::absolute(installed)?;
            let cell = at
                .change(|folder, running| {
                    require_running(running).and_then(|_| folder.adopt(&cluster, &installed))
                })
                .await?;
            say!(
                "It is {cell}. On each of its hosts in turn, install the agent's new unit and restart the agent,"
            )?;
            say!("disable the replica's old unit, and run `quorumwatch status --cell {cell} --wait 600`.")?;
            Ok(())
        }
        Action::Host(HostAction::Add { file, at }) => {
            let host = Host::load(&file)?;
            systemd::agent_unit(&host, &[], &[])?;
            at.change(|folder, _| folder.add_host(host)).await
        }
        Action::Cell(CellAction::Add { reserve, at }) => {
            let add = |folder: &mut Folder, running: Option<&_>| {
                folder.add_cell(Some(require_running(running)?)).map(|cell| (folder.cell(&cell), cell))
            };
            let (home, cell) = at.change(add).await?;
            say!("Then run `quorumwatch pool bootstrap`.")?;
            introduce(&cell, &home, &reserve)
        }
        Action::Renew { new_etcd_authority: false, at } => at.change(|_, _| Ok(())).await,
        Action::Renew { new_etcd_authority: true, at } => {
            at.change(|folder, _| folder.replace_etcd_authority()).await?;
            say!("Then stop etcd on every control machine, empty its data, and start it again.")?;
            Ok(say!("Restart the placers and the agents. The cells serve throughout.").map(drop)?)
        }
    }
}

fn init(dir: &Path, file: &Path, cells: u16, reserve: &Reserve) -> Result<()> {
    let layout = Layout::load(file)?;
    // A refusal halfway must leave nothing behind.
    let parent = std::path::absolute(dir)?.parent().context("a pool needs a folder of its own")?.to_owned();
    std::fs::create_dir_all(&parent).with_context(|| format!("cannot create {}", parent.display()))?;
    let draft = tempfile::Builder::new().prefix(".pool-").tempdir_in(&parent)?;
    let folder =
        create(&draft.path().join("pool"), layout, cells).with_context(|| file.display().to_string())?;
    write_units(&folder)?;
    let is_taken = || format!("cannot create {}; a new pool needs a new folder", dir.display());
    std::fs::rename(draft.path().join("pool"), dir).with_context(is_taken)?;
    std::fs::File::open(&parent)?.sync_all()?;

    let hosts = count(folder.layout().hosts.len() as u64, "host");
    say!("Created a pool of {} on {hosts} in {}\n", count(cells.into(), "cell"), dir.display())?;
    say!("  hosts/NAME/     for {} on that host; holds its cells' seeds", systemd::HOST_BUNDLE)?;
    say!("  controls/NAME/  for {} on that control machine", systemd::CONTROL_BUNDLE)?;
    say!("  operator/       for bootstrap, status, drain and close")?;
    say!("  cells/NAME/     has the nodes' bundles; the rest stays offline")?;
    say!("  authority/      for no machine; every seed derives from it")?;
    for cell in &folder.layout().cells {
        introduce(&cell.name, &dir.join(pool::CELLS).join(&cell.name), reserve)?;
    }
    say!("\nBack up {} now. Copy each bundle to its machine, and enable the units in it.", dir.display())?;
    init::warn_of_distant_nodes(folder.layout().slots.iter().map(|slot| &slot.chain));
    if let Some(cell) = folder.layout().cells.first() {
        init::print_marks(&file_of(&dir.join(pool::CELLS).join(&cell.name))?, "host")?;
    }
    say!("When all run: quorumwatch pool bootstrap --dir {}", quoted(&dir.join(pool::OPERATOR)))?;
    Ok(())
}

pub(super) fn create(dir: &Path, layout: Layout, cells: u16) -> Result<Folder> {
    let mut folder = Folder::create(dir, layout)?;
    init::require_guarded_sweep(&folder.layout().cluster_file()?)?;
    judge_marks(folder.layout())??;
    (0..cells).try_for_each(|_| folder.add_cell(None).map(drop))?;
    folder.save(None).map(|_| folder)
}

fn introduce(cell: &Name, home: &Path, reserve: &Reserve) -> Result<()> {
    let operator = wire::ClientConfig::load(&home.join(pool::OPERATOR))?;
    say!("\n{cell} is cluster {}.", operator.identity.cluster)?;
    init::print_fee_wallet(home, reserve.channels, &file_of(home)?, operator.identity.cluster)
}

fn file_of(cell: &Path) -> Result<ClusterFile> {
    Ok(ClusterFile::load(&cell.join("replica0").join(CLUSTER_FILE))?)
}

fn judge_marks(layout: &Layout) -> Result<marks::Result<()>> {
    let hosts = Vec::from_iter(layout.hosts.iter().map(|host| host.address.as_str()));
    Ok(marks::require_chosen_beside(&hosts, &layout.cluster_file()?, systemd::HOST_BUNDLE.as_ref()))
}

impl At {
    async fn change<T>(&self, change: impl FnOnce(&mut Folder, Option<&Overview>) -> Result<T>) -> Result<T> {
        let mut folder = Folder::open(&self.dir)?;
        init::require_guarded_sweep(&folder.layout().cluster_file()?)?;
        let running = self.running(&folder).await.context("nothing was changed")?;
        let outcome = change(&mut folder, running.as_ref())?;
        // A pool from before the marks has none yet.
        if let Err(cause @ marks::Error::OwnBucket) = judge_marks(folder.layout())? {
            return Err(cause.into());
        }
        let changed = Vec::from_iter(folder.save(running.as_ref())?);
        write_units(&folder)?;
        match changed.is_empty() {
            true => say!("Every bundle was up to date.")?,
            false => say!("Copy the {} to their machines.", named("bundle", &changed))?,
        };
        for cell in folder.layout().cells.iter().map(|cell| &cell.name) {
            if let keys @ [_, ..] = &Vec::from_iter(folder.own_settings(cell)?)[..] {
                crate::output::note(format_args!(
                    "{cell} differs from [settings] in the {}. To change that, edit each cluster.toml in {}, and \
                     run `pool renew`.",
                    named("key", keys),
                    folder.cell(cell).display()
                ));
            }
        }
        Ok(outcome)
    }

    /// `None` for a pool that has yet to run.
    async fn running(&self, folder: &Folder) -> Result<Option<Overview>> {
        let layout = folder.layout();
        let has_run = layout.cells.iter().any(|cell| folder.is_born(&cell.name));
        let ask = async |mut pool: Pool| match pool.overview().await {
            Err(cause) if !has_run => Err(cause),
            _ => pool.heard_overview().await,
        };
        let told: Result<Overview> = match &self.status {
            Some(file) => Ok(serde_json::from_str(&wire::read_text(file)?)
                .with_context(|| format!("{} is not the output of `pool status --json`", file.display()))?),
            None => (ask(Pool::at(&folder.operator())?).await)
                .context("cannot ask the pool where its replicas are, and there is no --status"),
        };
        let overview = match told {
            Ok(told) if told.hears_hosts() => told,
            _ if !has_run => {
                crate::output::note(format_args!(
                    "The pool does not answer, so this takes it never to have run. If it has, give --status."
                ));
                return Ok(None);
            }
            Ok(_) => bail!("no placer hears the hosts, so nobody knows where the replicas are"),
            Err(cause) => return Err(cause),
        };
        let hosts = overview.hosts.iter().map(|host| &host.name).filter(|host| layout.host(host).is_err());
        let cells = overview.cells.iter().map(|cell| &cell.name).filter(|cell| layout.cell(cell).is_err());
        let unknown = Vec::from_iter(hosts.chain(cells).chain(&overview.unknown_here));
        // A new cell would get the seed of one that exists.
        ensure!(
            unknown.is_empty(),
            "this is an old copy of the folder, which lacks the {}",
            named("name", &unknown)
        );
        let born = overview.cells.iter().filter(|cell| cell.ready > 0).map(|cell| &cell.name);
        let unrecorded = Vec::from_iter(born.filter(|cell| !folder.is_born(cell)));
        // The next copy of the operator's bundle would erase those births.
        ensure!(
            unrecorded.is_empty(),
            "this folder lacks the birth of {}. Copy the bundle that ran `pool bootstrap` back to {}",
            named("cell", &unrecorded),
            folder.operator().display()
        );
        Ok(Some(overview))
    }
}

/// An old copy of the folder would give a new cell the name and the seed of one that exists.
fn require_running(running: Option<&Overview>) -> Result<&Overview> {
    running.context(
        "nothing was changed: only a running pool can tell which cells exist. Start it, or give --status",
    )
}

fn write_units(folder: &Folder) -> Result<()> {
    let layout = folder.layout();
    let cells = layout.cells.iter().map(|cell| file_of(&folder.cell(&cell.name)));
    let cells = cells.collect::<Result<Vec<_>>>()?;
    for host in &layout.hosts {
        let unit = systemd::agent_unit(host, &folder.adopted_on(&host.name)?, &cells)?;
        pool::put(&folder.host(&host.name).join("quorumwatch-agent.service"), &unit)?;
        pool::put(&folder.host(&host.name).join(systemd::POOLS_REPLICAS), &systemd::pools_replicas_unit())?;
    }
    for (name, control) in layout.named_controls() {
        pool::put(&folder.control(&name).join("quorumwatch-etcd.service"), &systemd::etcd_unit(control)?)?;
        pool::put(&folder.control(&name).join("quorumwatch-placer.service"), &systemd::placer_unit())?;
    }
    for cell in &layout.cells {
        pool::put(
            &folder.cell(&cell.name).join("node/quorumwatch-gateway.service"),
            &systemd::gateway_unit("node"),
        )?;
    }
    Ok(())
}

/// What `--dir` and `--cell` name together: the folder that `init` made, or a cell's within a pool's.
pub fn cluster_folder(dir: PathBuf, cell: Option<&Name>) -> Result<PathBuf> {
    match cell {
        Some(cell) => Folder::open(&dir).and_then(|pool| Ok(pool.cell(&pool.layout().cell(cell)?.name))),
        None if Folder::is_at(&dir) => bail!("that is a pool's folder, so give --cell"),
        None => Ok(dir),
    }
}

/// The folder of the cell that a new node joins: the chosen one, or else the one with the fewest nodes.
pub fn cell_for_node(dir: &Path, chosen: Option<&Name>, node: NodeName) -> Result<PathBuf> {
    let folder = Folder::open(dir)?;
    chosen.map(|name| folder.layout().cell(name)).transpose()?;
    let mut open = Vec::new();
    for cell in folder.layout().cells.iter().map(|cell| &cell.name) {
        let nodes = wire::added_nodes(&folder.cell(cell))?;
        ensure!(!nodes.contains(&node), "{cell} has a node of that name");
        if chosen.is_none_or(|chosen| chosen == cell) && folder.is_born(cell) {
            open.push((nodes.len(), folder.cell(cell)));
        }
    }
    let (nodes, home) = open.into_iter().min_by_key(|(nodes, _)| *nodes).context(
        "a cell takes nodes only after `pool bootstrap`. If that ran elsewhere, copy the operator's bundle back",
    )?;
    if nodes >= ADVISED_NODES {
        crate::output::note(format_args!(
            "That cell has over {ADVISED_NODES} nodes. Consider `pool cell add`."
        ));
    }
    Ok(home)
}
