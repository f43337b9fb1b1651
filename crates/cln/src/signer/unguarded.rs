//! Keeps an old database from publishing an unguarded channel's commitment that the journal knows to be revoked.

use channel::Point;

use super::node::Node;
use crate::protocol::{hsm::Client, peer::BoltId};

impl Node {
    /// Before the secret leaves the stock signer.
    pub async fn note_revoked(&'static self, client: Client, channel: Option<BoltId>, number: u64) {
        self.journal(move |journal| journal.note_revoked(client.peer, client.dbid, number)).await;
        if let Some(channel) = channel.filter(|id| self.header.lock().doubts(*id)) {
            self.edit_header(move |header| _ = header.agreed.insert(channel)).await;
        }
    }

    pub async fn is_revoked(&'static self, peer: Point, dbid: u64, number: u64) -> bool {
        Some(number) <= self.journal(move |journal| journal.last_revoked(peer, dbid)).await
    }
}
