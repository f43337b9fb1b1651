//! A file for each subcommand, holding its `Args` and its `run`.

mod backup;
mod bootstrap;
mod certificates;
mod chain;
mod channel;
mod claims;
mod close;
mod completions;
mod decisions;
mod demo;
mod export_values;
mod fee_wallet;
mod gateway;
mod init;
mod ledger;
mod moves;
mod node;
pub mod pool;
mod recover;
mod replay;
mod siblings;
mod status;
mod trace;
mod up;

/// Where `init` puts the bundles unless told otherwise.
const DEFAULT_CLUSTER: &str = "cluster";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a local cluster take updates, survive faults and punish a cheat, in about a minute
    Demo(demo::Args),
    /// Run five replicas and a simulated chain on this machine until Ctrl-C
    Up(up::Args),
    /// Create a cluster's seed, certificates and a bundle for each host
    Init(init::Args),
    /// Have clusters on one chain share block space, and not outbid each other
    Siblings(siblings::Args),
    /// Run one replica until SIGTERM or SIGINT
    Replica(server::Args),
    /// Found a new cluster, once, when its five replicas first run
    Bootstrap(bootstrap::Args),
    /// Serve the writer's API over gRPC, for a node in another language
    Gateway(gateway::Args),
    /// Show each replica, the fee reserve, and what the cluster is waiting for
    Status(status::Args),
    /// Add, list or remove the nodes that the cluster guards
    Node(node::Args),
    /// Run many clusters on a pool of hosts that repairs itself
    Pool(pool::Args),
    /// List channels, or show one
    Channel(channel::Args),
    /// Force-close channels
    Close(close::Args),
    /// List what has yet to confirm, with its deadline, txid and fee
    Claims(claims::Args),
    /// Export what the channels' closes and the fee wallet have paid, as CSV or JSON
    Ledger(ledger::Args),
    /// Say that a lost store's disk is gone for good, when `status` asks for that
    Replace(decisions::ReplaceArgs),
    /// Say that a store with no durable witness is the original, when `status` asks for that
    Attest(decisions::AttestArgs),
    /// Have the others do without a replica that is stopped for a repair
    Exclude(decisions::ExcludeArgs),
    /// Prepare a replica's bundle for another host, and have the running one give way to it
    Move(moves::MoveArgs),
    /// Give a slot to a successor that has no majority to vote for it, or that runs on an old store
    Admit(moves::AdmitArgs),
    /// Take money out of the fee wallet
    FeeWallet(fee_wallet::Args),
    /// Verify the static backup of the channels, or make one
    Backup(backup::Args),
    /// Get the money out of a cluster whose stores are lost
    Recover(recover::Args),
    /// Read a node's values from stopped stores, for a recovery
    ExportValues(export_values::Args),
    /// Add, revoke or renew certificates, or replace their authority
    Certificates(certificates::Args),
    /// Serve a simulated chain over Bitcoin Core's JSON-RPC
    Chain(chain::Args),
    /// Play a trace against a cluster, and check every promise
    Replay(replay::Args),
    /// Generate a trace, or judge the record of a replay
    Trace(trace::Args),
    /// Print a completion script for a shell
    Completions(completions::Args),
}

impl Command {
    /// The commands that tell their own progress would drown in the client's news of each connection.
    pub fn default_log(&self) -> &'static str {
        match self {
            Self::Replica(_) | Self::Gateway(_) | Self::Chain(_) => server::logging::FOR_SERVERS,
            Self::Pool(args) if args.is_server() => server::logging::FOR_SERVERS,
            // They report each failed connection themselves.
            Self::Status(_)
            | Self::Bootstrap(_)
            | Self::Replace(_)
            | Self::Attest(_)
            | Self::Exclude(_)
            | Self::Move(_)
            | Self::Admit(_) => "error",
            Self::Recover(_) | Self::ExportValues(_) => "warn,lsm_tree::tree=error",
            _ => "warn",
        }
    }

    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Replica(args) => server::run(args),
            Self::Init(args) => init::run(args),
            Self::Siblings(args) => siblings::run(args),
            Self::Bootstrap(args) => block_on(bootstrap::run(args)),
            Self::Gateway(args) => gateway::run(args),
            Self::Status(args) => block_on(status::run(args)),
            Self::Node(args) => block_on(node::run(args)),
            Self::Pool(args) => pool::run(args),
            Self::Channel(args) => block_on(channel::run(args)),
            Self::Claims(args) => block_on(claims::run(args)),
            Self::Ledger(args) => block_on(ledger::run(args)),
            Self::Close(args) => block_on(close::run(args)),
            Self::Replace(args) => block_on(decisions::replace(args)),
            Self::Attest(args) => block_on(decisions::attest(args)),
            Self::Exclude(args) => block_on(decisions::exclude(args)),
            Self::Move(args) => block_on(moves::prepare(args)),
            Self::Admit(args) => block_on(moves::admit(args)),
            Self::FeeWallet(args) => fee_wallet::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Recover(args) => recover::run(args),
            Self::ExportValues(args) => export_values::run(args),
            Self::Certificates(args) => certificates::run(args),
            Self::Chain(args) => block_on(chain::run(args)),
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Replay(args) => replay::run(args),
            Self::Trace(args) => trace::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// Runs an async subcommand. One that needs its own threads builds its own runtime instead.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}
