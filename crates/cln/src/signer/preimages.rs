//! Takes each preimage to the cluster.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use channel::{ChannelId, PaymentHash, Preimage};
use client::Fact;
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;

use super::{channel::Channel, journal::Row, node::Node, payments::LOOK_AGAIN_AFTER};
use crate::{protocol::listing::Hex, rules::receipts::Key};

const SCATTER_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Saves each on the guarded channels that have received its hash, or else on the one where it was `seen`.
    /// Returns how many saves succeeded.
    pub async fn save_preimages(
        &'static self,
        preimages: Vec<Preimage>,
        seen: Option<&Arc<Channel>>,
    ) -> usize {
        let mut saves = Vec::new();
        for &preimage in &preimages {
            let mut ids = self.receivers(preimage.hash());
            if ids.is_empty() {
                ids.extend(seen.map(|channel| channel.id));
            }
            let sources = self.payments.lock().with_hash(preimage.hash());
            for source in
                sources.iter().filter(|source| seen.is_some() && self.guarded(source.channel).is_none())
            {
                saves.push(tokio::spawn(self.save_receipt((source.channel, source.id), preimage)));
            }
            // As tasks, which outlive the daemon. A trimmed HTLC's is refused, and could claim nothing.
            saves.extend(ids.into_iter().map(|id| tokio::spawn(self.save_preimage(id, preimage))));
        }
        let saved = join_all(saves).await.into_iter().flatten().flatten().count();
        // No event tells of the node's own preimages, and a refund may be waiting on a closing channel for one.
        for channel in if saved > 0 { self.closing() } else { Vec::new() } {
            if channel.with(|rules| rules.pay_offers(&preimages)) {
                self.chores.notify_one();
            }
        }
        saved
    }

    /// Fails if the cluster could not collect a payment's parts on guarded channels. If it has any, this waits for a majority.
    pub async fn admit_payment(&'static self, hash: PaymentHash) -> Result<(), client::Error> {
        let Some(id) = self.receivers(hash).into_iter().next() else { return Ok(()) };
        // The question is answered from memory, which may be from just before an outage.
        _ = self.insist(|writer| writer.list(id, 1)).await;
        let sources = self.payments.lock().with_hash(hash).into_iter();
        let parts =
            Vec::from_iter(sources.filter(|part| self.guarded(part.channel).is_some()).map(|part| part.htlc));
        self.insist(|writer| writer.may_settle(parts.clone())).await
    }

    /// For a caller that must not wait for a majority. The journal has them until they are saved.
    pub async fn keep_preimages(&'static self, mut preimages: Vec<Preimage>) {
        preimages.retain(|preimage| !self.level.initialized() || !self.receivers(preimage.hash()).is_empty());
        if preimages.is_empty() {
            return;
        }
        let written = self.journal().put(preimages.iter().copied().map(Row::Preimage));
        tokio::spawn(self.save_kept(preimages));
        written.wait().await;
    }

    /// Returns once a replica has it for each guarded channel that it can claim an HTLC of. The journal's disk may be lost.
    pub async fn await_second_copy(&'static self, preimage: Preimage) {
        let (hash, mut is_told) = (preimage.hash(), false);
        for id in self.receivers(hash) {
            let is_listed = |it: Arc<Channel>| it.id == id && it.with(|rules| rules.lists_received(hash));
            while self.receiving_channels(hash).any(is_listed) {
                let Err(cause) = self.connecting.wait().await.scatter_preimage(id, preimage).await else {
                    break;
                };
                if !std::mem::replace(&mut is_told, true) {
                    tracing::warn!(
                        "an unguarded channel waits until a replica has its payee's preimage: {cause}"
                    );
                }
                tokio::time::sleep(LOOK_AGAIN_AFTER).await;
            }
        }
    }

    /// Saves what the last run may not have: the journal's preimages, and those of the node's paid invoices.
    pub async fn save_missed_preimages(&'static self, kept: Vec<Preimage>) {
        self.save_kept(kept).await;
        let mut hashes = HashSet::new();
        for channel in self.all() {
            channel.with(|rules| hashes.extend(rules.received().map(|htlc| htlc.payment_hash)));
        }
        for hash in hashes {
            match self.paid_invoices(hash).await {
                Ok(paid) => _ = self.save_preimages(paid, None).await,
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
    }

    async fn paid_invoices(&self, hash: PaymentHash) -> Result<Vec<Preimage>> {
        let filter = json!({ "payment_hash": hex::encode(hash.0) });
        let invoices = self.rpc().await.list("listinvoices", filter, "invoices").await?;
        let paid = invoices.iter().filter(|invoice| invoice["status"] == "paid");
        paid.map(|invoice| Ok(Preimage(Hex::deserialize(&invoice["payment_preimage"])?.0))).collect()
    }

    async fn save_kept(&'static self, preimages: Vec<Preimage>) {
        let save = async {
            self.level.wait().await;
            self.save_preimages(preimages.clone(), None).await;
        };
        // In an outage the journal would have the only copy, and its disk may be lost.
        let scatter = async {
            let cluster = self.connecting.wait().await;
            loop {
                for preimage in &preimages {
                    let ids = self.receivers(preimage.hash()).into_iter();
                    join_all(ids.map(|id| cluster.scatter_preimage(id, *preimage))).await;
                }
                tokio::time::sleep(SCATTER_EVERY).await;
            }
        };
        tokio::select! { () = save => {}, () = scatter => {} }
        self.journal().remove(preimages.into_iter().map(Row::Preimage));
    }

    fn receivers(&self, hash: PaymentHash) -> HashSet<ChannelId> {
        self.receiving_channels(hash).map(|channel| channel.id).collect()
    }

    /// The node may lack the HTLC of a channel that is closing, or have forgotten the whole channel.
    fn receiving_channels(&self, hash: PaymentHash) -> impl Iterator<Item = Arc<Channel>> + use<> {
        let (sources, mut channels) = (self.payments.lock().with_hash(hash), self.closing());
        channels.retain(|channel| channel.with(|rules| rules.has_received(hash)));
        channels.extend(sources.iter().filter_map(|source| self.guarded(source.channel)));
        channels.into_iter()
    }

    async fn save_preimage(&'static self, id: ChannelId, preimage: Preimage) -> Result<(), client::Error> {
        let facts = || vec![Fact::Preimage(preimage)];
        // A takeover needs three replicas that serve, but any three keep a preimage and claim with it.
        let hand_over = async {
            let cluster = self.connecting.wait().await;
            while !self.writer.initialized()
                && cluster.save_facts(id, facts()).await.is_err_and(|cause| cause.is_transient())
            {
                tokio::time::sleep(SCATTER_EVERY).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            saved = self.insist(|writer| writer.save_facts(id, facts())) => saved,
            never = hand_over => never,
        }
    }

    async fn save_receipt(&'static self, key: Key, preimage: Preimage) -> Result<(), client::Error> {
        // The ids in use are known from then on.
        self.level.wait().await;
        let (id, bytes) = self.payments.lock().receipts.write(key, preimage);
        self.insist(|writer| writer.put_value(id, bytes[..].into())).await
    }
}
