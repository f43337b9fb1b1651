//! A file for each subcommand, holding its `Args` and its `run`.

mod chain;
mod completions;
mod demo;
mod replay;
mod replica;
mod trace;
mod up;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a local cluster take updates, survive faults and punish a cheat, in about a minute
    Demo(demo::Args),
    /// Run five replicas and a simulated chain on this machine until Ctrl-C
    Up(up::Args),
    /// Run one replica until SIGTERM or SIGINT
    Replica(replica::Args),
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
        if matches!(self, Self::Demo(_) | Self::Up(_) | Self::Replay(_)) { "warn" } else { "info" }
    }

    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Replica(args) => replica::run(args),
            Self::Chain(args) => block_on(chain::run(args)),
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Replay(args) => replay::run(args),
            Self::Trace(args) => trace::run(args),
            Self::Completions(args) => block_on(async { completions::run(args) }),
        }
    }
}

/// Runs an async subcommand. One that needs its own threads builds its own runtime instead.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}
