//! No commitment of an unguarded channel is both revoked and signed, in either order, however old the database is.

use anyhow::{Result, ensure};
use channel::Point;

use super::node::Node;
use crate::protocol::{hsm::Client, peer::BoltId};

impl Node {
    /// Before the secret leaves the stock signer.
    pub async fn admit_revocation(
        &'static self,
        client: Client,
        channel: Option<BoltId>,
        number: u64,
    ) -> Result<()> {
        ensure!(!self.is_stranded(), "the node runs without its cluster, so it revokes nothing");
        let is_allowed = self.file(move |file| file.revoke(client.peer, client.dbid, number)).await;
        ensure!(is_allowed, "the node may have published commitment {number}, so close this channel again");
        if let Some(channel) = channel.filter(|id| self.notes.lock().doubts(*id)) {
            self.edit_notes(move |notes| _ = notes.agreed.insert(channel)).await;
        }
        Ok(())
    }

    /// Before the signature leaves it.
    pub async fn admits_close(&'static self, peer: Point, dbid: u64, number: u64) -> bool {
        !self.is_stranded() && self.file(move |file| file.sign(peer, dbid, number)).await
    }
}
