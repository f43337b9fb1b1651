//! Signs the announcements of guarded channels. `lightningd`'s main loop waits meanwhile.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use channel::{Announcement, ChannelId, Point, Signature};
use client::{Connecting, Operator};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;

use super::{channel::Channel, node::Node, start::AT_ONCE};
use crate::protocol::peer;

/// A node that has no `gossip_store` announces its channels again before it answers any command.
#[derive(Default)]
pub struct Early {
    /// The cluster's channels, by our funding key.
    ids: OnceCell<HashMap<[u8; 33], ChannelId>>,
    client: parking_lot::Mutex<Option<Connecting>>,
}

impl Node {
    /// Any one replica signs it. A false signature would close the channel, so with none this waits.
    pub async fn sign_announcement(
        &'static self,
        channel: Arc<Channel>,
        text: Announcement,
    ) -> Option<Signature> {
        let known = channel.with(|rules| rules.entry().announcement).filter(|(known, _)| *known == text);
        if let Some((_, signature)) = known {
            return Some(signature);
        }
        let connecting = self.connecting.wait().await;
        let signature = client::insist(|| connecting.sign_announcement(channel.id, text)).await.ok()?;
        channel.with(|rules| rules.edit().announcement = Some((text, signature)));
        self.write_later(&channel);
        self.file(move |file| file.keep_announcements(&[(text, signature)])).await;
        Some(signature)
    }

    /// Whether that would wait for the start, which waits for `lightningd`.
    pub fn is_early(&self) -> bool {
        !(self.journal.initialized() && self.connecting.initialized())
    }

    /// `None` leaves it to the stock signer, which has `stock_key` for that row.
    pub async fn sign_early_announcement(
        &'static self,
        text: Announcement,
        peer: Point,
        stock_key: Point,
    ) -> Result<Option<Signature>> {
        let ours = peer::our_funding_key(&text, peer);
        let known = self.file(move |file| file.announcement(&text)).await;
        if known.is_some() || ours == stock_key {
            return Ok(known);
        }
        let ids = self.early.ids.get_or_try_init(|| self.read_funding_keys()).await?;
        let Some(&id) = ids.get(&ours.0) else { return Ok(None) };
        let client = self.early.client(self)?;
        Ok(Some(client::insist(|| client.sign_announcement(id, text)).await?))
    }

    async fn read_funding_keys(&self) -> Result<HashMap<[u8; 33], ChannelId>> {
        let operator = &Operator::connect(&self.config).await?;
        let briefs = client::insist(|| operator.list_all()).await?;
        let ids: Vec<_> = briefs.iter().filter(|it| !it.pruned).map(|it| it.id).collect();
        let key = |id| async move {
            let record = client::insist(|| operator.read(id)).await?;
            anyhow::Ok(record.newest().map(|state| (state.params.holder.keys.funding.0, id)))
        };
        let keys: Vec<_> = stream::iter(ids).map(key).buffer_unordered(AT_ONCE).try_collect().await?;
        Ok(keys.into_iter().flatten().collect())
    }
}

impl Early {
    /// The bundle has not been checked yet, so it must take nothing over.
    fn client(&self, node: &Node) -> Result<Connecting> {
        if let Some(client) = node.connecting.get().or(self.client.lock().as_ref()) {
            return Ok(client.clone());
        }
        Ok(self.client.lock().insert(Connecting::start_aside(&node.config)?).clone())
    }

    /// The node is the writer by now.
    pub fn end(&self) {
        self.client.lock().take();
    }
}
