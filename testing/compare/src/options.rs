//! The command line.

use std::path::PathBuf;

use clap::{Args, Parser, ValueEnum, value_parser};
use serde::Serialize;

use crate::servers::Address;

/// Times quorumwatch against a validating signer in front of PostgreSQL or etcd
#[derive(Parser)]
#[command(version)]
pub enum Command {
    /// Play the same traces against each system, and write results.json and wait-against-load.svg
    Run(Run),
    /// Make the TLS files for servers on other hosts. Copy the folder to each host
    Certificates {
        /// The five servers' names or IP addresses
        #[arg(long, required = true, value_delimiter = ',')]
        hosts: Vec<String>,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Run one of a peer's five servers on this host, until interrupted
    Serve(Serve),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum System {
    Quorumwatch,
    Postgres,
    Etcd,
    /// The peers' signer with no servers behind it, as a control
    Memory,
}

impl System {
    pub fn name(self) -> &'static str {
        match self {
            Self::Quorumwatch => "quorumwatch",
            Self::Postgres => "PostgreSQL",
            Self::Etcd => "etcd",
            Self::Memory => "signer alone",
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Peer {
    Postgres,
    Etcd,
}

#[derive(Args, Serialize)]
pub struct Run {
    /// Where results, traces and the servers' files go. It must be on the disk to be measured
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "quorumwatch,postgres,etcd")]
    pub systems: Vec<System>,
    /// Updates a second. A system that misses the limit twice in a row is not tried higher
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..=1_000_000))]
    #[arg(default_value = "1000,2000,3000,5000,7500,10000,15000,20000,30000,40000")]
    pub rates: Vec<u32>,
    /// The length of each trace
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=600))]
    pub seconds: u32,
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(1..))]
    pub channels: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The rate at which a server is paused and killed; 0 for neither. Only local servers are
    #[arg(long, default_value_t = 3000)]
    pub fault_rate: u32,
    /// The quorumwatch binary [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub quorumwatch: Option<PathBuf>,
    /// Use the running quorumwatch cluster that this node bundle belongs to
    #[arg(long, value_name = "NODE_BUNDLE")]
    pub cluster: Option<PathBuf>,
    /// Use five servers started by `serve postgres`, the primary first
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "certificates")]
    pub postgres: Vec<Address>,
    /// Use five servers started by `serve etcd`
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "certificates")]
    pub etcd: Vec<Address>,
    /// The folder that `certificates` made for those servers
    #[arg(long, value_name = "DIR")]
    pub certificates: Option<PathBuf>,
    /// PostgreSQL connections for updates
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..=240))]
    pub postgres_connections: u16,
    /// Connections to each etcd server
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=240))]
    pub etcd_connections: u16,
    #[command(flatten)]
    pub tuning: Tuning,
}

#[derive(Args)]
pub struct Serve {
    pub peer: Peer,
    /// All five servers, the same on every host. etcd also uses the port after each
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    pub members: Vec<Address>,
    /// Which of them this is. PostgreSQL's primary is 0
    #[arg(long, value_parser = value_parser!(u8).range(0..5))]
    pub index: u8,
    #[arg(long, value_name = "DIR")]
    pub certificates: PathBuf,
    /// The server's files go in a new folder in here, which is removed when it stops
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    #[command(flatten)]
    pub tuning: Tuning,
}

#[derive(Args, Clone, Serialize)]
pub struct Tuning {
    /// The folder that holds etcd, postgres, initdb, pg_basebackup and pg_ctl [default: PATH]
    #[arg(long, value_name = "DIR")]
    pub programs: Option<PathBuf>,
    /// A PostgreSQL setting that overrides the tuned ones; repeatable
    #[arg(long, value_name = "NAME=VALUE")]
    pub postgres_setting: Vec<String>,
    /// An etcd flag, without its dashes, that overrides the tuned ones; repeatable
    #[arg(long, value_name = "NAME=VALUE")]
    pub etcd_flag: Vec<String>,
    /// GOGC for etcd: by what percentage its heap grows between collections
    #[arg(long, default_value_t = 400)]
    pub etcd_gogc: u32,
}
