//! Funding transactions that the node holds until the cluster could close their channels.
//!
//! LDK takes one for sent. On the cluster's store it offers it again after a start, and on the node's own it never does.

use bitcoin::{Transaction, hashes::Hash};
use lightning::ln::channel_state::ChannelDetails;

use crate::{Notice, convert, desk::Desk, node_store::Store};

/// Its keys are the ids of the transactions that are being held.
const NAMESPACE: &str = "quorumwatch_held_fundings";

impl Desk {
    pub fn may_broadcast(&self, tx: &Transaction) -> bool {
        let txid = tx.compute_txid();
        let channels = tx.output.iter().filter_map(|output| self.funded_by(&output.script_pubkey));
        let are_closable = channels.filter_map(|channel| {
            let ledger = channel.ledger.lock();
            (ledger.params.as_ref()?.funding.txid == txid.to_byte_array()).then_some(ledger.is_closable)
        });
        let Some(may_go) = are_closable.min() else { return true };
        if self.commits.is_some() {
            return may_go;
        }
        let key = txid.to_string();
        match (may_go, self.store.0.read(NAMESPACE, "", &key).is_ok()) {
            (false, false) => self.store.write(NAMESPACE, &key, Vec::new()),
            // A note that stayed would end a funded channel.
            (true, true) => return self.store.0.remove(NAMESPACE, "", &key, false).is_ok(),
            _ => {}
        }
        may_go
    }

    /// For the first `process`. The transactions that the last node was holding have gone with it.
    pub fn end_openings_without_funding(&self, held: Vec<String>, channels: &[ChannelDetails]) {
        for txid in held {
            let is_lost = |ldk: &&ChannelDetails| {
                ldk.confirmations <= Some(0) && ldk.funding_txo.is_some_and(|it| it.txid.to_string() == txid)
            };
            let names = Vec::from_iter(channels.iter().filter(is_lost).filter_map(convert::name_of));
            if names.is_empty() {
                self.store.remove(NAMESPACE, &txid);
                continue;
            }
            names.into_iter().for_each(|name| self.news.close_quietly(name));
            let text = format!(
                "the node stopped before it could send the funding {txid}, so that opening has ended: free its coins"
            );
            self.news.tell(Notice::Alarm { text });
        }
    }
}

pub(crate) fn held(store: &Store) -> Result<Vec<String>, String> {
    store.read_all(NAMESPACE, |key, _| Ok(key.to_owned()))
}
