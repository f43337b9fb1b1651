//! The cluster that a trace is played against, ours or somebody else's.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, ScriptBuf};
use client::{ClientConfig, Operator, Status};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use simchain::Control;
use trace::{Header, HostOp, Op, REPLICAS};
use wire::{ClusterFile, Member};

use super::{ReplayOptions, Target, node_bundles::NodeBundles, script::Script};
use crate::{
    Cluster, ClusterOptions, Rig, poll_until,
    pool::{Cell, Pool},
    wallet,
};

const REACH_PATIENCE: Duration = Duration::from_secs(15);

pub struct Venue {
    pub cluster: Option<Arc<dyn Rig>>,
    /// The same, if it is a pool.
    pub pool: Option<Arc<Pool>>,
    pub nodes: Vec<ClientConfig>,
    pub chain: Control,
    /// These two have one for each cell.
    pub observers: Vec<Operator>,
    pub fee_scripts: Vec<ScriptBuf>,
}

impl Venue {
    pub fn reach(options: &ReplayOptions, script: &Script) -> Result<Self> {
        let (channels, nodes) = (script.states.len() as u32, script.header.nodes);
        allow_all_open_files()?;
        match &options.target {
            Target::Running(path) if script.header.is_pool() => {
                Self::running_pool(path, channels, script.header)
            }
            Target::Running(path) => Self::running(path, channels, nodes),
            &Target::Local { ref binary, keep } => {
                let options = ClusterOptions {
                    channels,
                    partitions: script.has(|op| matches!(op, Op::Partition { .. })),
                    chain_cuts: script.has(|op| {
                        matches!(
                            op.in_cell().1,
                            Op::ChainOff { .. } | Op::OnHost { op: HostOp::ChainOff, .. }
                        )
                    }),
                    exclude_after: script.header.exclude_after_s.map(Duration::from_secs_f64),
                    keep,
                    ..ClusterOptions::new(binary, &options.out)
                };
                if script.header.is_pool() {
                    Self::pool(&options, script.header)
                } else {
                    Self::cluster(&options, nodes)
                }
            }
        }
    }

    fn cluster(options: &ClusterOptions, nodes: u32) -> Result<Self> {
        let cluster = Cluster::start(options)?;
        Ok(Self {
            nodes: NodeBundles::at(&cluster.bundle(Member::Node))?.provide(nodes)?,
            chain: cluster.chain().clone(),
            observers: vec![cluster.observer().clone()],
            fee_scripts: vec![cluster.fee_script().clone()],
            cluster: Some(Arc::new(cluster)),
            pool: None,
        })
    }

    fn pool(options: &ClusterOptions, header: Header) -> Result<Self> {
        let pool = Arc::new(Pool::start(options, header)?);
        let of_cell =
            |(number, cell): (u8, &Cell)| NodeBundles::at(&cell.folder)?.provide(nodes_in(number, header));
        Ok(Self {
            nodes: in_turn((0..).zip(&pool.cells).map(of_cell).collect::<Result<_>>()?, header),
            chain: pool.chain().clone(),
            observers: pool.cells.iter().map(|cell| cell.observer.clone()).collect(),
            fee_scripts: pool.cells.iter().map(|cell| cell.fee_script.clone()).collect(),
            cluster: Some(pool.clone()),
            pool: Some(pool),
        })
    }

    fn running_pool(folder: &Path, channels: u32, header: Header) -> Result<Self> {
        let reach = |cell| {
            let channels = (0..channels).filter(|ch| header.cell_of(*ch) == cell).count() as u32;
            let venue =
                Self::running(&folder.join(format!("cells/cell{cell}")), channels, nodes_in(cell, header));
            venue.with_context(|| format!("reaching cell {cell} of the pool whose folder --cluster names"))
        };
        let cells = (0..header.cell_count()).map(reach).collect::<Result<Vec<_>>>()?;
        Ok(Self {
            cluster: None,
            pool: None,
            chain: cells[0].chain.clone(),
            observers: cells.iter().flat_map(|cell| cell.observers.clone()).collect(),
            fee_scripts: cells.iter().flat_map(|cell| cell.fee_scripts.clone()).collect(),
            nodes: in_turn(cells.into_iter().map(|cell| cell.nodes).collect(), header),
        })
    }

    fn running(path: &Path, channels: u32, nodes: u32) -> Result<Self> {
        let bundles = NodeBundles::at(path)?;
        let node = &bundles.first;
        // Connecting as the writer fences the real node, so first make sure that there cannot be one.
        let network = node.cluster.network;
        ensure!(
            network == Network::Regtest,
            "traces are played only on the simulated chain, not on {network}"
        );
        require_own_rpc_users(&node.cluster)?;
        let url = &node.cluster.chain.url;
        let chain = Control::new(url)?;
        chain.mine(0).with_context(|| format!("{url} does not answer as the simulated chain"))?;

        // A node sees only its own channels.
        let observer = if nodes == 1 { node.clone() } else { bundles.operator()? };
        let (observer, nodes) = (Operator::start(&observer)?, bundles.provide(nodes)?);
        let mut wallet = None;
        poll_until(REACH_PATIENCE, || {
            wallet = statuses(&observer).find_map(|status| fee_script(&status));
            wallet.is_some()
        });
        let fee_script = wallet.with_context(|| {
            let causes: Vec<_> = observer.link_errors().into_iter().flatten().collect();
            format!("no replica answers: {}", causes.join("; "))
        })?;
        wallet::top_up(&chain, &fee_script, channels)?;
        let height = chain.tip()?.height;
        // One that is still behind after this is the run's business, like any that falls behind later.
        poll_until(REACH_PATIENCE, || statuses(&observer).all(|status| status.chain.height >= Some(height)));
        Ok(Self {
            cluster: None,
            pool: None,
            nodes,
            chain,
            observers: vec![observer],
            fee_scripts: vec![fee_script],
        })
    }
}

fn nodes_in(cell: u8, header: Header) -> u32 {
    (0..header.nodes).filter(|node| header.cell_of_node(*node) == cell).count() as u32
}

/// The nodes of all cells, in the order of their numbers.
fn in_turn(cells: Vec<Vec<ClientConfig>>, header: Header) -> Vec<ClientConfig> {
    let mut cells = Vec::from_iter(cells.into_iter().map(Vec::into_iter));
    (0..header.nodes).filter_map(|node| cells[usize::from(header.cell_of_node(node))].next()).collect()
}

/// The chain's record names a sender by its RPC user, and a broadcast is judged by who sent it.
fn require_own_rpc_users(cluster: &ClusterFile) -> Result<()> {
    for (index, entry) in (0..).zip(&cluster.replicas) {
        let (chain, name) =
            (entry.chain.as_ref().unwrap_or(&cluster.chain), Member::Replica(index).to_string());
        ensure!(
            chain.cookie_file.is_none() && chain.user.as_ref().is_none_or(|user| *user == name),
            "the simulated chain tells the replicas apart by their RPC users, and {name} does not log in as \
             {name}: remove `user` and `cookie_file` from the cluster files, and restart the replicas"
        );
    }
    Ok(())
}

/// Of the replicas that answer.
pub fn statuses(observer: &Operator) -> impl Iterator<Item = Status> {
    let asked: [_; REPLICAS] = std::array::from_fn(|replica| observer.status_of(replica as u8));
    asked.into_iter().filter_map(|status| status.wait().ok())
}

fn fee_script(status: &Status) -> Option<ScriptBuf> {
    Some(ScriptBuf::from_bytes(status.chain.fee_script.clone())).filter(|script| !script.is_empty())
}

/// The usual soft limit of 1,024 is too low for the sockets of a hundred nodes.
fn allow_all_open_files() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}
