//! What ties an incoming HTLC to its forward: forwards that are declined, and refunds that must wait.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use channel::{Htlc, PaymentHash, Preimage};
use serde_json::json;

use super::{journal::Row, node::Node};
use crate::{
    protocol::{
        listing::{Listed, Phase},
        peer::BoltId,
    },
    rules::{
        guarded::Stage,
        receipts::{Key, Receipts},
        refunds::{self, Arrival, Debt, Onward},
    },
};

pub const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Payments {
    /// Of every channel, guarded or not, by hash, channel and id.
    incoming: BTreeMap<(PaymentHash, BoltId, u64), (Htlc, Arrival)>,
    /// Those whose preimage the cluster had at the start. Nothing shows a database to be old if that is all it lacks.
    pub earned: HashMap<Key, Preimage>,
    pub stored_at_start: HashSet<Key>,
    pub receipts: Receipts,
    /// As the journal has them.
    pub saved_offers: HashMap<BoltId, u64>,
}

#[derive(Clone, Copy)]
pub struct Incoming {
    pub channel: BoltId,
    pub id: u64,
    pub htlc: Htlc,
}

impl Payments {
    pub fn insert(&mut self, Incoming { channel, id, htlc }: Incoming, arrival: Arrival) {
        self.incoming.entry((htlc.payment_hash, channel, id)).or_insert((htlc, arrival));
    }

    pub fn note(&mut self, Incoming { channel, id, htlc }: &Incoming, arrival: Arrival) {
        self.incoming.entry((htlc.payment_hash, *channel, *id)).and_modify(|(_, noted)| *noted = arrival);
    }

    /// A new connection begins with these.
    pub fn reconnect(&mut self, channel: BoltId, existing: &[Incoming]) {
        self.incoming.retain(|&(_, of, id), (htlc, arrival)| {
            if (of, *arrival) == (channel, Arrival::ThisConnection) {
                *arrival = Arrival::ThisRun;
            }
            of != channel || existing.iter().any(|one| (one.id, one.htlc) == (id, *htlc))
        });
        existing.iter().for_each(|incoming| self.insert(*incoming, Arrival::Earlier));
    }

    pub fn remove(&mut self, Incoming { channel, id, htlc }: Incoming) {
        self.incoming.remove(&(htlc.payment_hash, channel, id));
    }

    pub fn forget(&mut self, forgotten: BoltId) {
        self.incoming.retain(|(_, channel, _), _| *channel != forgotten);
    }

    pub fn with_hash(&self, hash: PaymentHash) -> Vec<Incoming> {
        let range = self.incoming.range((hash, BoltId([0; 32]), 0)..=(hash, BoltId([u8::MAX; 32]), u64::MAX));
        range.map(|(&(_, channel, id), &(htlc, _))| Incoming { channel, id, htlc }).collect()
    }
}

impl Node {
    pub fn arrival(&self, Incoming { channel, id, htlc }: &Incoming) -> Arrival {
        let payments = self.payments.lock();
        payments
            .incoming
            .get(&(htlc.payment_hash, *channel, *id))
            .map_or(Arrival::Earlier, |(_, arrival)| *arrival)
    }

    pub fn has_guarded_source(&self, hash: PaymentHash) -> bool {
        let sources = self.payments.lock().with_hash(hash);
        sources.iter().any(|source| self.guarded(source.channel).is_some())
    }

    /// Returns once the cluster can tell any database that lacks an offer which this unguarded channel has by now.
    pub async fn save_offers(&'static self, channel: BoltId) {
        let save = || async {
            let listed = self.rpc().await.channel(channel).await?;
            let count = listed.out_payments_offered;
            // A reconnect sends an offer again, perhaps in an outage.
            if self.payments.lock().saved_offers.get(&channel) >= Some(&count) {
                return Ok(());
            }
            self.level.wait().await;
            let put = self.insist(|writer| {
                let (id, bytes) = self.payments.lock().receipts.write_offers(&listed);
                writer.put_value(id, bytes.into())
            });
            put.await?;
            self.journal().put([Row::SavedOffers(channel, count)]).wait().await;
            self.payments.lock().saved_offers.insert(channel, count);
            anyhow::Ok(())
        };
        while let Err(error) = save().await {
            tracing::warn!("a forward over channel {channel} waits to be saved: {error:#}");
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// Fails if the node must not offer this HTLC. It is asked before `channeld` is, which could not take it back.
    pub async fn admit_offer(&'static self, offered: Htlc, over: BoltId) -> Result<()> {
        let is_guarded = self.guarded(over).is_some();
        let sources = self.payments.lock().with_hash(offered.payment_hash);
        let is_repeat = sources.iter().any(|source| self.debt(source).is_some());
        ensure!(!is_repeat, "a payment with this hash may have been paid onward before");
        let mut guarded = sources.iter().filter_map(|source| self.guarded(source.channel));
        ensure!(
            guarded.all(|channel| channel.stage() < Stage::Closing),
            "the forward is declined, since its incoming channel is closing"
        );
        let is_crossing = sources.iter().any(|source| self.guarded(source.channel).is_some() != is_guarded);
        ensure!(
            !(is_crossing && self.notes.lock().has_recovered),
            "since the recovery, an unguarded channel may be out of date"
        );
        if sources.iter().any(|source| is_guarded || self.guarded(source.channel).is_some()) {
            let writer =
                self.level.get().and(self.writer.get()).context("the cluster has not answered yet")?;
            writer.may_forward(vec![offered]).await?;
            if !is_guarded {
                // `save_offers` cannot decline. It replaces this value with one as long, which needs no more room.
                let listed = self.rpc().await.channel(over).await?;
                let (id, bytes) = self.payments.lock().receipts.write_offers(&listed);
                writer
                    .put_value(id, bytes.into())
                    .await
                    .map_err(|cause| anyhow!("the forward cannot be saved: {cause}"))?;
            }
        }
        sources.iter().for_each(|source| self.payments.lock().note(source, Arrival::PassedOn));
        Ok(())
    }

    pub fn known_debt(&self, incoming: &Incoming) -> Option<Debt> {
        if self.payments.lock().earned.contains_key(&(incoming.channel, incoming.id)) {
            return Some(Debt::Paid);
        }
        self.closing().iter().filter_map(|channel| channel.with(|rules| rules.debt_for(&incoming.htlc))).max()
    }

    pub fn debt(&self, incoming: &Incoming) -> Option<Debt> {
        let is_unknown = self.level.get().is_none()
            && self.arrival(incoming) == Arrival::Earlier
            && !self.channels.lock().is_empty();
        if is_unknown { Some(Debt::Pending) } else { self.known_debt(incoming) }
    }

    /// Returns once the HTLC may be refunded. If it is paid, its channel is closed to claim it, and this never returns.
    pub async fn await_refund(&'static self, incoming: Incoming) {
        let arrival = self.arrival(&incoming);
        let Incoming { channel, id, .. } = incoming;
        let mut is_held = false;
        while let Some(debt) = self.debt(&incoming) {
            if !is_held {
                match self.onward(&incoming).await {
                    Ok(onward) if refunds::is_cleared(onward, arrival) => return,
                    // A channel that was open by the database may turn out to be so.
                    Ok(_) if self.level.get().is_none() => _ = self.level.wait().await,
                    Ok(_) => {
                        tracing::info!(
                            "holding the refund of HTLC {id} on channel {channel}: it may be paid onward"
                        );
                        is_held = true;
                    }
                    Err(error) => tracing::warn!("cannot judge a refund on channel {channel}: {error:#}"),
                }
            } else if debt == Debt::Paid {
                self.await_claimable(&incoming).await;
                self.close_to_claim(&incoming).await;
                return std::future::pending().await;
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Whether it is paid onward on a closing channel of which the database is not known to be old.
    pub fn is_paid_by_a_close(&self, incoming: &Incoming) -> bool {
        let has_recovered = self.notes.lock().has_recovered;
        !has_recovered
            && self.closing().iter().any(|channel| {
                channel.with(|rules| {
                    !rules.entry().is_abandoned && rules.debt_for(&incoming.htlc) == Some(Debt::Paid)
                })
            })
    }

    /// A claim may close the incoming channel. After a recovery, an unguarded one's commitment may be revoked, so this
    /// waits until its peer has agreed with the database, or it is closing anyway.
    pub async fn await_claimable(&self, incoming: &Incoming) {
        if self.guarded(incoming.channel).is_some() || self.is_paid_by_a_close(incoming) {
            return;
        }
        let is_safe = |listed: Listed| listed.reestablished || listed.phase() >= Phase::Forced;
        while !self.rpc().await.channel(incoming.channel).await.is_ok_and(is_safe) {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// The node has failed the HTLC in its database, and can no longer settle it with the peer.
    pub async fn close_to_claim(&'static self, &Incoming { channel, id, htlc }: &Incoming) {
        tracing::warn!("closing channel {channel} to claim HTLC {id}, which is paid");
        if let Some(guarded) = self.guarded(channel) {
            self.save_preimages(self.paid().remove(&htlc.payment_hash).into_iter().collect(), Some(&guarded))
                .await;
            return self.force_close(guarded, None);
        }
        let order = json!({ "id": channel.to_string(), "unilateraltimeout": 1 });
        if let Err(error) = self.rpc().await.call("close", order).await {
            tracing::error!("{error:#}");
        }
    }

    /// The preimages that the cluster has and the node may lack.
    pub fn paid(&self) -> HashMap<PaymentHash, Preimage> {
        let mut paid: HashMap<_, _> =
            self.payments.lock().earned.values().map(|one| (one.hash(), *one)).collect();
        self.closing()
            .iter()
            .for_each(|channel| channel.with(|rules| paid.extend(rules.outcomes.preimages())));
        paid
    }

    async fn onward(&self, incoming: &Incoming) -> Result<Onward> {
        let rpc = self.rpc().await;
        let channels = rpc.channels(json!({})).await?;
        let source =
            channels.iter().find(|listed| listed.id() == incoming.channel).context("it is not listed")?;
        let mut forwards = Vec::new();
        for short_id in source.short_ids() {
            forwards.extend(rpc.list("listforwards", json!({ "in_channel": short_id }), "forwards").await?);
        }
        let made =
            forwards.iter().find(|row| row["in_htlc_id"] == incoming.id && row["out_htlc_id"].is_u64());
        let Some(made) = made else { return Ok(Onward::Nowhere) };
        let is_open = channels.iter().any(|listed| {
            listed.short_ids().any(|short_id| made["out_channel"] == **short_id)
                && listed.phase() < Phase::Forced
                && self
                    .guarded(listed.id())
                    .is_none_or(|onward| self.level.initialized() && onward.stage() < Stage::Closing)
        });
        Ok(if is_open { Onward::OpenChannel } else { Onward::ClosingChannel })
    }
}
