//! The backup's lines. Each ends in a checksum of its own, so damage costs only the lines that it touches.
//!
//! ```text
//! quorumwatch-backup 1 CLUSTER BIRTH NODE CHECKSUM
//! channel ID PARAMETERS CHECKSUM
//! peer ID TEXT CHECKSUM
//! ```

use std::{
    fmt,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    sync::Arc,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use channel::{ChannelId, ChannelParams, NodeId};
use quorum::{Birth, Refusal};

/// A file's name is this, its birth and an added node's name, so a cluster that is founded by mistake overwrites no copy of it.
pub const FILE_PREFIX: &str = "channels-";
/// Room for a node id and a few addresses.
pub const MAX_PEER_BYTES: usize = 512;
const MAX_LINE_BYTES: u64 = 4096;
const MAGIC: &str = "quorumwatch-backup";
const VERSION: &str = "1";

/// Whose channels a backup lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// A hash of the seed.
    pub cluster: String,
    pub birth: Birth,
    /// Each node has a file of its own.
    pub node: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Line {
    Origin(Origin),
    Channel(ChannelId, Arc<ChannelParams>),
    Peer(ChannelId, String),
}

impl Origin {
    pub fn new(cluster: wire::ClusterId, birth: Birth, node: &str) -> Self {
        Self { cluster: cluster.to_string(), birth, node: node.to_owned() }
    }

    pub(super) fn file_name(&self) -> String {
        match self.node.as_str() {
            NodeId::FIRST_NAME => format!("{FILE_PREFIX}{}", self.birth),
            node => format!("{FILE_PREFIX}{}@{node}", self.birth),
        }
    }

    /// The birth and the node, for a file whose first line is lost.
    pub fn in_file_name(name: &str) -> Option<(Birth, &str)> {
        let rest = name.strip_prefix(FILE_PREFIX)?;
        let (birth, node) = rest.split_once('@').unwrap_or((rest, NodeId::FIRST_NAME));
        Some((birth.parse().ok()?, node))
    }
}

pub(crate) fn check_peer(peer: &str) -> Result<(), Refusal> {
    let fits = (1..=MAX_PEER_BYTES).contains(&peer.len()) && !peer.contains(char::is_control);
    let rule = || format!("a peer's name has 1 to {MAX_PEER_BYTES} bytes, and no control character");
    fits.then_some(()).ok_or_else(|| Refusal::BadRequest(rule()))
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = match self {
            Self::Origin(Origin { cluster, birth, node }) => {
                format!("{MAGIC} {VERSION} {cluster} {birth} {node}")
            }
            Self::Channel(id, params) => {
                let bytes = borsh::to_vec(params).expect("encoding to memory cannot fail");
                format!("channel {id} {}", BASE64_STANDARD.encode(bytes))
            }
            Self::Peer(id, peer) => format!("peer {id} {peer}"),
        };
        write!(f, "{body} {}", checksum(&body))
    }
}

fn checksum(body: &str) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(body.as_bytes()))
}

fn sound_body(bytes: &[u8]) -> Option<&str> {
    let (body, sum) = str::from_utf8(bytes).ok()?.trim_start_matches('\u{feff}').trim().rsplit_once(' ')?;
    (checksum(body) == sum).then_some(body)
}

fn parse(body: &str) -> Option<Line> {
    Some(match *Vec::from_iter(body.splitn(3, ' ')) {
        [MAGIC, VERSION, rest] => {
            let [cluster, birth, node] = *Vec::from_iter(rest.split(' ')) else { return None };
            Line::Origin(Origin { cluster: cluster.into(), birth: birth.parse().ok()?, node: node.into() })
        }
        ["channel", id, params] => {
            Line::Channel(id.parse().ok()?, borsh::from_slice(&BASE64_STANDARD.decode(params).ok()?).ok()?)
        }
        ["peer", id, peer] => Line::Peer(id.parse().ok()?, peer.into()),
        _ => return None,
    })
}

/// Visits each line that is not blank, with its number. A damaged one is `None`.
pub(super) fn read(
    path: &Path,
    mut visit: impl FnMut(usize, Option<Line>) -> io::Result<()>,
) -> io::Result<()> {
    let (mut file, mut bytes, mut number) = (BufReader::new(File::open(path)?), Vec::new(), 1);
    while file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? > 0 {
        if !bytes.trim_ascii().is_empty() {
            let too_new = || io::Error::other(format!("line {number} needs a newer quorumwatch"));
            visit(number, sound_body(&bytes).map(|body| parse(body).ok_or_else(too_new)).transpose()?)?;
        }
        number += usize::from(bytes.ends_with(b"\n"));
        bytes.clear();
    }
    Ok(())
}
