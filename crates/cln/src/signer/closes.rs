//! Orders closes, and follows those that the cluster makes.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use channel::{ChannelId, Closing, Revocation};
use client::{Event, Events, Verdict};
use futures_util::{StreamExt, stream};
use serde_json::json;

use super::{channel::Channel, node::Node, start::AT_ONCE};
use crate::{
    protocol::listing::Listed,
    rules::{guarded::Stage, refunds::MOST_RISKED_SAT},
};

const FORCED_WITHIN_BLOCKS: u16 = 6;
const COOPERATIVE_WITHIN_BLOCKS: u32 = 144;
/// So that a stream which ends at once does not spin.
const RESUBSCRIBE_AFTER: Duration = Duration::from_millis(100);
const MOST_LOOKS: usize = 30;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Node {
    pub async fn close_cooperatively(&'static self, channel: &Arc<Channel>, closing: Closing) -> Result<()> {
        // It has the channel's turn, which a force close needs.
        let signature = self
            .insist_but_for(
                |_| channel.stage() >= Stage::Closing,
                |writer| writer.close_cooperatively(channel.id, closing.clone(), COOPERATIVE_WITHIN_BLOCKS),
            )
            .await?;
        channel.with(|rules| rules.close_signed(&closing, signature));
        self.write_later(channel);
        Ok(())
    }

    /// Returns at once. `txid` is that of the commitment which the node expects on chain.
    pub fn force_close(&'static self, channel: Arc<Channel>, txid: Option<[u8; 32]>) {
        channel.reach(Stage::Closing);
        tokio::spawn(async move {
            tokio::select! { _ = self.level.wait() => {}, _ = self.stalled.wait() => {} }
            let _turn = channel.turn.lock().await;
            // Its record may not have been read yet, and the cluster closes at its own newest state anyway.
            let may_be_in_cluster = !self.level.initialized() || channel.with(|rules| rules.is_in_cluster());
            // The cluster may have gone back to old stores since the start.
            if let Some(released) = channel.with(|rules| rules.entry().secrets.last().copied())
                && may_be_in_cluster
            {
                self.check_secret(&channel, released).await;
            }
            if channel.stage() == Stage::Lost || !may_be_in_cluster {
                return;
            }
            self.catch_up(&channel, txid).await;
            let is_ordered = match self.look_up_close(&channel).await {
                Some(listed) => listed.is_close_ordered() || self.has_unseen_claim(&channel, &listed).await,
                None => false,
            };
            self.freeze(&channel, is_ordered).await;
        });
    }

    /// `None` if the node has forgotten the channel, or keeps failing to tell, since the close must go on all the same.
    async fn look_up_close(&self, channel: &Channel) -> Option<Listed> {
        let id = channel.bolt_id;
        for _ in 0..MOST_LOOKS {
            match self.rpc().await.channels(json!({ "channel_id": id.to_string() })).await {
                Ok(mut found) => return found.pop(),
                Err(error) => {
                    tracing::warn!("cannot tell whether the close of channel {id} was ordered: {error:#}")
                }
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        None
    }

    /// A plugin's preimage shows only once the close has confirmed, so the cluster cannot tell what that is worth.
    async fn has_unseen_claim(&'static self, channel: &Channel, listed: &Listed) -> bool {
        let Some(htlc) = listed.closed_to_claim().filter(|htlc| htlc.amount_sat() > MOST_RISKED_SAT) else {
            return false;
        };
        let record = self.insist(|writer| writer.view(channel.id)).await;
        record.is_ok_and(|record| record.preimages().all(|saved| saved.hash() != htlc.payment_hash))
    }

    /// Only a close that is ordered is paid for at any price, since a peer can bring about the others.
    pub async fn freeze(&'static self, channel: &Channel, is_ordered: bool) {
        let frozen = self.insist(|writer| match is_ordered {
            true => writer.close(channel.id, FORCED_WITHIN_BLOCKS.into()),
            false => writer.close_unordered(channel.id, FORCED_WITHIN_BLOCKS),
        });
        let manner = if is_ordered { "as ordered" } else { "unordered" };
        match frozen.await {
            Ok(_) => tracing::info!("the cluster closes channel {} by force, {manner}", channel.bolt_id),
            Err(error) => tracing::warn!("the cluster does not close channel {}: {error}", channel.bolt_id),
        }
    }

    /// The caller has the channel's turn.
    pub async fn catch_up(&'static self, channel: &Channel, txid: Option<[u8; 32]>) {
        if let Some(step) = channel.with(|rules| rules.catch_up(txid?))
            && let Err(error) = self.save(channel, step).await
        {
            tracing::warn!("the cluster lacks the last commitment of channel {}: {error:#}", channel.bolt_id);
        }
    }

    pub async fn check_secret(&'static self, channel: &Channel, ours: Revocation) -> Verdict {
        let verdict = self.insist(|writer| writer.check_secret(channel.id, ours)).await;
        if verdict == Ok(Verdict::Behind) {
            tracing::error!(
                "the cluster has lost updates of channel {}, so its peer must close it",
                channel.bolt_id
            );
            channel.reach(Stage::Lost);
        }
        verdict.unwrap_or(Verdict::NotOurs)
    }

    /// The node has seen a close of the channel confirm.
    pub fn note_spent(&self, channel: Arc<Channel>) {
        channel.reach(Stage::Closing);
        self.chores.notify_one();
    }

    pub async fn refresh(&'static self, channels: Vec<Arc<Channel>>) {
        let refresh = |channel: Arc<Channel>| async move {
            let Ok(record) = self.read(channel.id).await else { return };
            let count_known = || channel.with(|rules| rules.outcomes.preimages().len());
            let known = count_known();
            channel.with(|rules| rules.follow(&record));
            if count_known() > known {
                self.chores.notify_one();
            }
            if channel.with(|rules| rules.has_pending_debt())
                && let Ok(found) = self.insist(|writer| writer.on_chain(channel.id)).await
            {
                channel.with(|rules| rules.outcomes.read(found));
                if let Err(error) = self.end_endless_debts(&channel).await {
                    tracing::warn!("{error:#}");
                }
            }
        };
        stream::iter(channels).for_each_concurrent(AT_ONCE, refresh).await;
    }

    /// Those whose end the chain may never show.
    async fn end_endless_debts(&self, channel: &Channel) -> Result<()> {
        let rpc = self.rpc().await;
        let height = rpc.height().await?;
        channel.with(|rules| rules.risk_small_debts(height));
        if channel.params.holder_is_funder && channel.with(|rules| rules.entry().is_abandoned) {
            let (closed, id) = (
                rpc.list("listclosedchannels", json!({}), "closedchannels").await?,
                channel.bolt_id.to_string(),
            );
            if closed.iter().any(|row| row["channel_id"] == id && row["funding_withheld"] == true) {
                channel.with(|rules| rules.outcomes.never_funded());
            }
        }
        Ok(())
    }

    pub async fn follow(&'static self, mut events: Events) {
        loop {
            while let Some(event) = events.recv().await {
                self.hear(event);
            }
            tokio::time::sleep(RESUBSCRIBE_AFTER).await;
            events = self.writer.wait().await.events();
            self.refresh(self.all()).await;
        }
    }

    fn hear(&'static self, event: Event) -> Option<()> {
        let find = |id: ChannelId| self.channels.lock().values().find(|channel| channel.id == id).cloned();
        match event {
            // Only the record tells a cooperative freeze from a forced one, or whether the close is final.
            Event::Frozen { channel, .. }
            | Event::FundingSpent { channel, .. }
            | Event::HtlcUnclaimed { channel, .. }
            | Event::Resolved { channel } => {
                tokio::spawn(self.refresh(vec![find(channel)?]));
            }
            Event::Preimage { channel, preimage } => {
                find(channel)?.with(|rules| rules.outcomes.paid(preimage));
                self.chores.notify_one();
            }
            Event::HtlcFailed { channel, htlc } => find(channel)?.with(|rules| rules.outcomes.failed(htlc)),
            Event::Alarm { text, .. } => tracing::warn!("the cluster raises an alarm: {text}"),
        }
        Some(())
    }
}
