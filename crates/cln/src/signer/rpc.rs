//! Calls to `lightningd`. None may be awaited while its main loop waits for the signer.

use std::{collections::HashMap, io, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, consensus::encode::deserialize_hex};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{io::BufReader, net::UnixStream};

use super::json;
use crate::protocol::{backup::Backed, listing::Listed, peer::BoltId};

const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Rpc(pub PathBuf);

impl Rpc {
    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        let call = async {
            let mut socket = BufReader::new(self.connect().await?);
            let request =
                json!({ "jsonrpc": "2.0", "id": "quorumwatch", "method": method, "params": params });
            json::write(&mut socket, &request).await?;
            let mut reply = json::read(&mut socket).await?;
            ensure!(reply.is_object(), "its reply is not valid JSON");
            ensure!(reply["error"].is_null(), "{}", reply["error"]["message"]);
            Ok(reply["result"].take())
        };
        call.await.with_context(|| format!("the node's command {method} failed"))
    }

    /// A busy or hung node's queue fills up, which is no answer.
    async fn connect(&self) -> io::Result<UnixStream> {
        loop {
            match UnixStream::connect(&self.0).await {
                Err(full) if full.kind() == io::ErrorKind::WouldBlock => {
                    tokio::time::sleep(CONNECT_AGAIN_AFTER).await
                }
                connected => return connected,
            }
        }
    }

    pub async fn height(&self) -> Result<u32> {
        u32::deserialize(&self.call("getinfo", json!({})).await?["blockheight"])
            .context("getinfo has no height")
    }

    pub async fn block(&self, height: u32) -> Result<Block> {
        let reply = self.call("getrawblockbyheight", json!({ "height": height })).await?;
        Ok(deserialize_hex(reply["block"].as_str().context("a block is missing")?)?)
    }

    /// The array under `key` in the result.
    pub async fn list(&self, method: &str, params: Value, key: &str) -> Result<Vec<Value>> {
        Ok(serde_json::from_value(self.call(method, params).await?[key].take())?)
    }

    /// Without those that are still being negotiated, which have no id.
    pub async fn channels(&self, filter: Value) -> Result<Vec<Listed>> {
        let channels = self.list("listpeerchannels", filter, "channels").await?;
        let stored = channels.iter().filter(|channel| channel["channel_id"].is_string());
        stored.map(|channel| Listed::deserialize(channel).context("cannot read listpeerchannels")).collect()
    }

    pub async fn channel(&self, id: BoltId) -> Result<Listed> {
        let mut found = self.channels(json!({ "channel_id": id.to_string() })).await?;
        found.pop().with_context(|| format!("the node has no channel {id}"))
    }

    pub async fn backup(&self) -> Result<HashMap<BoltId, Backed>> {
        let read = |row: &Value| Backed::parse(&hex::decode(row.as_str()?).ok()?).map(|one| (one.id, one));
        Ok(self.list("staticbackup", json!({}), "scb").await?.iter().filter_map(read).collect())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn a_call_waits_for_room_in_the_nodes_queue() -> Result<()> {
        let (folder, socket) = (tempfile::tempdir()?, tokio::net::UnixSocket::new_stream()?);
        let rpc = Rpc(folder.path().join("rpc"));
        socket.bind(&rpc.0)?;
        let listener = socket.listen(1)?;
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let mut caller = BufReader::new(caller);
                _ = json::read(&mut caller).await;
                _ = json::write(&mut caller, &json!({ "result": { "blockheight": 7 } })).await;
            }
        });
        assert_eq!(try_join_all((0..10).map(|_| rpc.height())).await?, [7; 10]);
        Ok(())
    }
}
