//! The raw record of a run. Times are milliseconds on the trace's clock.
//!
//! Fields and files marked *extra* go beyond the trace format. The checker judges the five promises
//! without them, and uses them for needless closes, fees and the final count of coins.

use std::path::Path;

use bitcoin::{OutPoint, ScriptBuf, Txid};
use serde::{Deserialize, Serialize};

use crate::{Error, Event, Header, LineWriter, REPLICAS};

pub const CHANNELS: &str = "channels.jsonl";
pub const CLIENT: &str = "client.jsonl";
pub const CHAIN: &str = "chain.jsonl";
pub const FAULTS: &str = "faults.jsonl";
pub const PLACEMENT: &str = "placement.jsonl";
pub const COINS: &str = "coins.jsonl";
pub const LAG: &str = "lag.jsonl";
pub const RUN: &str = "run.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelLine {
    pub ch: u32,
    pub funding: OutPoint,
    /// The 48-bit factor that hides commitment numbers.
    pub obscure: u64,
    #[serde(default)]
    pub node: u32,
    #[serde(default)]
    pub cell: u8,
}

/// One replica of a pool on one host, over all of its starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Counts from 0, in the order in which the agents first asked for them.
    pub process: u32,
    pub cell: u8,
    pub replica: u8,
    pub host: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlacementLine {
    pub t: f64,
    pub event: Milestone,
    #[serde(flatten)]
    pub who: Process,
}

/// A process is watched at intervals, so it gets the earliest possible time for what it gains and the latest for what it loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    Started,
    /// Its peers have given it the slot, and it copies their data.
    Joined,
    /// It is trusted, and votes.
    Began,
    /// Its peers have given the slot to another.
    Ceased,
    Exited,
}

/// A line of [`FAULTS`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultLine {
    /// Only the audit uses these bounds on its time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub between: Option<[f64; 2]>,
    /// Extra, in a pool: the process that a replica's fault struck.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub process: Option<u32>,
    #[serde(flatten)]
    pub event: Event,
}

/// A finished request. Lines may be written somewhat out of order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientLine {
    pub op: Request,
    pub ch: u32,
    pub t: f64,
    pub done: f64,
    pub result: Outcome,
    /// Our new commitment number; for a `read`, the one that the cluster holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<u64>,
    /// Our revocation secret for `state - 1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<Secret>,
    /// Extra, on every update that was sent, saved or not: what it proposed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stake: Option<Stake>,
    /// Extra, on a close: the blocks allowed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub within: Option<u32>,
    /// Extra, on a cheat or a remote close: the commitment published.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub txid: Option<Txid>,
}

impl ClientLine {
    pub fn new(op: Request, ch: u32, t: f64, done: f64, result: Outcome) -> Self {
        Self { op, ch, t, done, result, state: None, secret: None, stake: None, within: None, txid: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Update,
    Open,
    /// One line for each channel of the event.
    Close,
    /// An update that a mutual close needs first, to resolve the HTLCs. It is not a timed update.
    Resolve,
    MutualClose,
    Cheat,
    RemoteClose,
    /// Extra: what the cluster holds, read from a majority when the trace is over.
    Read,
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Saved,
    Closing,
    /// A close was taken: the channel has its freeze certificate.
    Frozen,
    /// The counterparty published a commitment whose revocation was saved by `done`. If the revocation
    /// comes after the publication, a second line says so then.
    Revoked,
    /// The counterparty published a commitment that it had not revoked, or a cooperative close.
    Published,
    /// A read was answered.
    Found,
    /// The run ended first. `done` is when.
    Unfinished,
    /// The cluster refused a valid request as invalid.
    Invalid,
    /// The cluster's secret or signature failed the counterparty's check.
    Wrong,
    /// There was nothing to do, as with a cheat on a channel that is already closed.
    Skipped,
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// What one state of a channel means to us.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stake {
    /// The commitment number proposed.
    pub number: u64,
    pub htlcs: u16,
    /// Our balance before the commitment's fee and anchors, plus the HTLCs that we offered.
    pub ours_sat: u64,
    /// The lowest expiry height among the HTLCs that we offered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offered_expiry: Option<u32>,
    /// The lowest expiry height among the HTLCs that we received.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub received_expiry: Option<u32>,
}

/// `txids` leaves out the coinbase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum ChainLine {
    /// One for each transaction of a package. `from` is `replica0` to `replica4`, or `counterparty`, and
    /// `accepted` means that it is in the mempool afterwards.
    Submit {
        t: f64,
        from: String,
        hex: String,
        accepted: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
        /// In a pool. The line also has its `cell` and `host`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        process: Option<u32>,
    },
    Block {
        t: f64,
        height: u32,
        txids: Vec<Txid>,
    },
    Disconnect {
        t: f64,
        height: u32,
        txids: Vec<Txid>,
    },
}

/// Extra: a coin that the fee wallet started with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinLine {
    pub outpoint: OutPoint,
    pub sat: u64,
    pub script: ScriptBuf,
    #[serde(default)]
    pub cell: u8,
}

/// Extra: how many updates each replica lacked at one moment, in all cells together. `None` if one did not answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LagLine {
    pub t: f64,
    pub behind: [Option<u64>; REPLICAS],
}

/// Extra: what only the player knows about the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// The trace's name, for the page's title.
    pub name: String,
    pub header: Header,
    /// The trace's `feerate` events, as they took effect.
    pub feerates: Vec<Feerate>,
    /// The operator's address.
    pub sweep_script: Option<ScriptBuf>,
    /// After the trace, faults were ended and blocks mined until the closed channels' delays had run out.
    /// Those steps are in the record like any others.
    pub settled: bool,
    pub catch_up_ms_max: Option<f64>,
    /// When the player stopped waiting for a pool's moves. What was due by then counts as never done.
    pub moves_awaited: Vec<f64>,
    pub replicas: Vec<Usage>,
    pub while_playing: Option<Effort>,
    /// Anything else that the player saw go wrong, such as a replica that exited by itself.
    pub violations: Vec<String>,
    /// Remarks that do not fail the run.
    pub notes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feerate {
    pub t: f64,
    pub sat_vb: f64,
}

/// What a replica used, over all of its processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// In a pool.
    #[serde(flatten)]
    pub who: Option<Process>,
    pub cpu_s: f64,
    pub rss_max_mib: f64,
    pub disk_bytes: u64,
}

/// The CPU time of all replicas together, from the start of the clock until the trace's last request ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    pub seconds: f64,
    pub cpu_s: f64,
}

impl Run {
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let mut file = LineWriter::create(&dir.join(RUN))?;
        file.write(self)?;
        file.flush()
    }
}

/// The files that a player writes as it goes. Each can be moved to a thread of its own.
/// [`CHAIN`] is not among them, since the chain may write that itself.
pub struct Recorder {
    pub channels: LineWriter<ChannelLine>,
    pub client: LineWriter<ClientLine>,
    /// Write a fault that takes something away once it is in effect, and one that gives something
    /// back with the time just before it was made.
    pub faults: LineWriter<FaultLine>,
    pub coins: LineWriter<CoinLine>,
    pub lag: LineWriter<LagLine>,
}

impl Recorder {
    pub fn create(dir: &Path) -> Result<Self, Error> {
        std::fs::create_dir_all(dir).map_err(|cause| Error::file(dir, cause))?;
        Ok(Self {
            channels: LineWriter::create(&dir.join(CHANNELS))?,
            client: LineWriter::create(&dir.join(CLIENT))?,
            faults: LineWriter::create(&dir.join(FAULTS))?,
            coins: LineWriter::create(&dir.join(COINS))?,
            lag: LineWriter::create(&dir.join(LAG))?,
        })
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        self.channels.flush()?;
        self.client.flush()?;
        self.faults.flush()?;
        self.coins.flush()?;
        self.lag.flush()
    }
}
