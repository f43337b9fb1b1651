//! Funding transactions that the node holds until the cluster could close their channels, and a standby would know
//! them as funded.
//!
//! LDK takes one for sent. The store keeps it, for the next node's broadcaster.

use bitcoin::{Transaction, consensus, hashes::Hash};
use lightning::{
    chain::chaininterface::BroadcasterInterface, ln::channel_state::ChannelDetails,
    util::persist::KVStoreSync,
};

use crate::{
    Notice, convert,
    desk::Desk,
    node_store::Store,
    signing::ledger::{Ledger, Stage},
    store::Saving,
};

/// Its keys are the ids of the transactions that are being held. Each has the number of its guarded channels, and
/// the transaction. One from a store that was moved in may have neither.
pub(crate) const NAMESPACE: &str = "quorumwatch_held_fundings";

/// One that the node has asked about since its start.
pub(crate) enum Funding {
    /// The saved manager still waits for a monitor, and lacks the channels of a batch altogether.
    Saving(Saving),
    /// The store has its note, and a manager that has sent it.
    Saved,
    Released,
}

impl Desk {
    /// The answer of each guarded channel that `tx` funds.
    fn ask_funded(&self, tx: &Transaction, question: impl Fn(&Ledger) -> bool) -> Vec<bool> {
        let txid = tx.compute_txid().to_byte_array();
        let channels = tx.output.iter().filter_map(|output| self.funded_by(&output.script_pubkey));
        let answers = channels.filter_map(|channel| {
            let ledger = channel.ledger.lock();
            (ledger.params.as_ref()?.funding.txid == txid).then(|| question(&ledger))
        });
        answers.collect()
    }

    pub fn are_closable(&self, tx: &Transaction) -> Vec<bool> {
        self.ask_funded(tx, |ledger| ledger.is_closable && !ledger.is_undecided)
    }

    pub fn may_broadcast(&self, tx: &Transaction) -> bool {
        let (txid, channels) = (tx.compute_txid(), self.are_closable(tx));
        let Some(&are_closable) = channels.iter().min() else { return true };

        let mut fundings = self.fundings.lock();
        let funding = fundings.entry(txid).or_insert_with(|| {
            let note = consensus::serialize(&(channels.len() as u32, tx.clone()));
            self.store.write(NAMESPACE, &txid.to_string(), note);
            Funding::Saving(self.commits.save_next())
        });
        if let Funding::Saving(saving) = funding
            && saving.try_recv().is_ok()
        {
            *funding = Funding::Saved;
        }
        if are_closable && matches!(funding, Funding::Saved) {
            self.store.remove(NAMESPACE, &txid.to_string());
            *funding = Funding::Released;
        }
        matches!(funding, Funding::Released)
    }

    /// For a start. The last node may have sent any of them already.
    pub fn offer_held_fundings(&self, broadcaster: &(impl BroadcasterInterface + ?Sized)) {
        let keys = self.findings.lock().held_fundings.clone();
        for key in keys {
            let note = self.store.0.read(NAMESPACE, "", &key).unwrap_or_default();
            let Ok((channels, tx)) = consensus::deserialize::<(u32, Transaction)>(&note) else { continue };
            let are_open = self.ask_funded(&tx, |ledger| ledger.stage == Stage::Open);
            if are_open.into_iter().filter(|is_open| *is_open).count() == channels as usize {
                self.findings.lock().held_fundings.retain(|other| *other != key);
                self.fundings.lock().insert(tx.compute_txid(), Funding::Saved);
                broadcaster.broadcast_transactions(&[&tx]);
            }
        }
    }

    /// For the first `process`. The other transactions that the last node was holding have gone with it.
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
