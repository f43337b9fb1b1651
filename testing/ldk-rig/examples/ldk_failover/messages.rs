//! What the check and a node say to each other, as lines of JSON on the node's standard input and output.

use std::{net::SocketAddr, path::PathBuf};

pub use ldk_rig::tcp::node::Name;
use serde::{Deserialize, Serialize};

pub type Hash = [u8; 32];

#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub name: Name,
    pub storage: Storage,
    pub chain_url: String,
    /// Those that it keeps connecting to.
    pub peers: Vec<(Name, SocketAddr)>,
    /// Public channels, the background processor with its own delays, and peers that are unruly from this seed.
    pub storm: Option<u64>,
    pub verbose: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Storage {
    /// LDK's own signer, in a peer that is never restarted.
    None,
    /// LDK's own signer and `FilesystemStore`.
    Files(PathBuf),
    /// The guard, with the node's bundle.
    Cluster(PathBuf),
    /// No node, but a move from the files into the cluster.
    Moving { from: PathBuf, bundle: PathBuf },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Invoice {
    pub hash: Hash,
    pub secret: [u8; 32],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hop {
    pub to: Name,
    pub short_id: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Open {
        peer: Name,
        channels: usize,
    },
    /// One channel, if the peer is connected.
    TryToOpen {
        peer: Name,
    },
    ListChannels,
    MakeInvoices(usize),
    Pay {
        invoice: Invoice,
        sat: u64,
        hops: [Hop; 2],
    },
    /// As after a ping that got no answer.
    DropConnections,
    /// From now on, payments wait for `ClaimHeld`.
    Hold,
    ClaimHeld,
    /// The channel of that kind with the most HTLCs of ours.
    Close {
        is_adopted: bool,
        is_forced: bool,
    },
    CloseAll,
    ForceCloseAll,
    /// Tries to take this much out of each channel.
    SpliceOut(u64),
    CountAnnounced,
    /// Keeps writing values of this size to the store.
    WriteLargeValues {
        bytes: usize,
    },
    Stop,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Channel {
    /// For paying over it from this end, and to this end.
    pub short_ids: [u64; 2],
    /// The id of its funding transaction.
    pub funding: String,
    pub is_outbound: bool,
    pub is_usable: bool,
    pub is_confirmed: bool,
    pub htlcs: usize,
    /// What this end holds, less a constant.
    pub balance_msat: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    Listening(SocketAddr),
    /// With how many milliseconds each stage of the start took.
    Routing(Vec<(String, u128)>),
    Channels(Vec<Channel>),
    /// How many channels its graph has.
    Announced(usize),
    SpliceFailed,
    Invoices(Vec<Invoice>),
    Sent(Hash),
    Failed(Hash),
    Held,
    Claimed(Hash),
    /// A payer has a new channel, with this short id.
    Ready(u64),
    Closed(String),
    /// The same, in a storm, of a channel that this process has not seen open.
    Dropped(String),
    Lied,
    Fenced,
    /// Its output has ended.
    Gone,
}

impl Report {
    pub fn send(&self) {
        println!("{}", serde_json::to_string(self).expect("a report is plain data"));
    }
}
