//! The journal's rows in the node's datastore, which go wherever its database goes.
//!
//! `lightningd` writes them, so none may be awaited while its main loop waits for the signer.

use std::{
    collections::{BTreeMap, HashMap},
    future::pending,
};

use anyhow::{Context, Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::Preimage;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::UnixStream,
    sync::{mpsc, oneshot},
};

use super::{json, log, rpc::Rpc};
use crate::{
    protocol::peer::BoltId,
    rules::entry::{Entry, Header},
};

/// Each row's key begins so. The number is the format's.
pub const PLACE: [&str; 2] = ["quorumwatch", "journal-1"];
const MOST_AT_ONCE: usize = 256;
const NO_SUCH_KEY: i64 = 1200;
const SHUTTING_DOWN: i64 = -5;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Row {
    /// The others count only beside it, so a new journal is written whole or not at all.
    Header(Header),
    Channel(Box<Entry>),
    /// One that the cluster may lack.
    Preimage(Preimage),
    /// The count of an unguarded channel's offers that a majority is known to have.
    SavedOffers(BoltId, u64),
}

impl Row {
    pub fn name(&self) -> String {
        match self {
            Self::Header(_) => "header".into(),
            Self::Channel(entry) => format!("channel-{}", entry.id),
            Self::Preimage(preimage) => format!("preimage-{}", hex::encode(preimage.hash().0)),
            Self::SavedOffers(channel, _) => format!("offers-{channel}"),
        }
    }
}

#[derive(Default)]
pub struct Contents {
    pub header: Option<Header>,
    pub entries: Vec<Entry>,
    pub preimages: Vec<Preimage>,
    pub saved_offers: HashMap<BoltId, u64>,
}

impl FromIterator<Row> for Contents {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let mut all = Self::default();
        for row in rows {
            match row {
                Row::Header(header) => all.header = Some(header),
                Row::Channel(entry) => all.entries.push(*entry),
                Row::Preimage(preimage) => all.preimages.push(preimage),
                Row::SavedOffers(channel, count) => _ = all.saved_offers.insert(channel, count),
            }
        }
        all
    }
}

pub async fn read(rpc: &Rpc) -> Result<Vec<Row>> {
    let parse = |row: &Value| {
        let read = || borsh::from_slice(&hex::decode(row["hex"].as_str()?).ok()?).ok();
        read().with_context(|| format!("cannot read {} in the node's datastore", row["key"]))
    };
    rpc.list("listdatastore", json!({ "key": PLACE }), "datastore").await?.iter().map(parse).collect()
}

/// By name. A row with no value is removed.
type Changes = BTreeMap<String, Option<Vec<u8>>>;
type Queued = (Changes, oneshot::Sender<()>);

/// Changes are queued at the call, so a row's older value never replaces a later one. A crash can keep any part of
/// those that have not been awaited.
pub struct Journal(mpsc::UnboundedSender<Queued>);

impl Journal {
    /// A journal that cannot be written stops the node, as its own database would.
    pub async fn open(rpc: &Rpc) -> Result<Self> {
        let mut socket = BufReader::new(UnixStream::connect(&rpc.0).await?);
        // What arrives together then costs the database one commit.
        json::write(&mut socket, &call("batching", json!({ "enable": true }))).await?;
        json::read(&mut socket).await?;
        let (queue, queued) = mpsc::unbounded_channel();
        tokio::spawn(async {
            if let Some(cause) = write_all(socket, queued).await {
                log::stop(anyhow!("cannot write the journal into the node's datastore: {cause}")).await
            }
        });
        Ok(Self(queue))
    }

    pub fn put<I: IntoIterator<Item = Row>>(&self, rows: I) -> Written {
        let encode = |row: Row| (row.name(), Some(borsh::to_vec(&row).expect("a vector takes any bytes")));
        self.queue(rows.into_iter().map(encode).collect())
    }

    pub fn remove<I: IntoIterator<Item = Row>>(&self, rows: I) -> Written {
        self.queue(rows.into_iter().map(|row| (row.name(), None)).collect())
    }

    fn queue(&self, changes: Changes) -> Written {
        let (done, written) = oneshot::channel();
        _ = if changes.is_empty() { done.send(()).ok() } else { self.0.send((changes, done)).ok() };
        Written(written)
    }
}

/// Dropping it cancels nothing.
pub struct Written(oneshot::Receiver<()>);

impl Written {
    /// Returns once the database has committed it, which a node that is stopping never does.
    pub async fn wait(self) {
        if self.0.await.is_err() {
            pending().await
        }
    }
}

fn call(method: &str, params: Value) -> Value {
    // The reply would repeat the value.
    json!({ "jsonrpc": "2.0", "id": "quorumwatch", "method": method, "params": params, "filter": { "generation": true } })
}

/// Returns why the node has refused a change, or `None` if it is stopping.
async fn write_all(
    socket: BufReader<UnixStream>,
    mut queued: mpsc::UnboundedReceiver<Queued>,
) -> Option<Value> {
    let (replies, mut calls) = socket.into_inner().into_split();
    let (mut replies, mut batch) = (BufReader::new(replies), Vec::new());
    while queued.recv_many(&mut batch, MOST_AT_ONCE).await > 0 {
        // Another plugin's hook can reorder calls, so no row has two under way.
        let (changes, waiting): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let mut newest = Changes::new();
        changes.into_iter().for_each(|changes| newest.extend(changes));
        let text: String =
            newest.iter().map(|(name, value)| format!("{}\n\n", change(name, value))).collect();
        // It reads no more calls while its replies are unread.
        let hear = async {
            for _ in 0..newest.len() {
                let mut reply = json::read(&mut replies).await.map_err(|_| None)?;
                match reply["error"]["code"].as_i64() {
                    None if reply["result"].is_object() => {}
                    Some(NO_SUCH_KEY) => {}
                    Some(SHUTTING_DOWN) => return Err(None),
                    _ => return Err(Some(reply["error"]["message"].take())),
                }
            }
            Ok(())
        };
        if let Err(cause) =
            tokio::try_join!(async { calls.write_all(text.as_bytes()).await.map_err(|_| None) }, hear)
        {
            return cause;
        }
        waiting.into_iter().for_each(|done| _ = done.send(()));
    }
    None
}

fn change(name: &str, value: &Option<Vec<u8>>) -> Value {
    let key = [PLACE[0], PLACE[1], name];
    match value {
        Some(value) => {
            call("datastore", json!({ "key": key, "hex": hex::encode(value), "mode": "create-or-replace" }))
        }
        None => call("deldatastore", json!({ "key": key })),
    }
}
