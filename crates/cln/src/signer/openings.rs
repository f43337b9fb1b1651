//! What a new channel needs of the cluster. `lightningd`'s main loop asks for it, so it is fetched ahead.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::Address;
use channel::{Basepoints, Secret};
use client::{BackupState, ChannelKeys, Limits};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    channel::Channel,
    node::{Node, Slot},
};
use crate::{
    protocol::hsm::{Client, Setup},
    rules::{entry::Entry, guarded::Guarded, settings::Terms},
};

const SPARE_KEYS: usize = 64;
/// For the cluster's settings, of which no event tells.
const LOOK_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Openings {
    keys: Mutex<Vec<ChannelKeys>>,
    terms: Mutex<Option<Terms>>,
    taken: Notify,
}

impl Node {
    pub async fn stock_up(&'static self) {
        let (writer, channel) = (self.writer.wait().await, self.lightningd.wait().await.settings.channel);
        let missing = SPARE_KEYS.saturating_sub(self.openings.keys.lock().len());
        let keys = join_all((0..missing).map(|_| writer.new_channel())).await;
        self.openings.keys.lock().extend(keys.into_iter().flatten());

        let (statuses, limits) = tokio::join!(writer.status(), writer.limits());
        let sweep =
            client::Status::agreed_sweep_address(&statuses).and_then(|text| text.parse::<Address<_>>().ok());
        if let (Some(sweep), Ok(cluster)) = (sweep, limits) {
            let may_close_elsewhere = client::Status::allow_close_scripts(&statuses, writer.node());
            *self.openings.terms.lock() =
                Some(Terms { sweep: sweep.assume_checked(), may_close_elsewhere, cluster, channel });
        }
    }

    pub async fn keep_stocked(&'static self) {
        let mut was_failing = false;
        loop {
            let pause = if self.terms().is_ok() { LOOK_EVERY } else { LOOK_EVERY / 50 };
            _ = tokio::time::timeout(pause, self.openings.taken.notified()).await;
            self.stock_up().await;
            let backup = self.writer.wait().await.backup_state();
            if let (BackupState::Failing(cause), false) = (&backup, was_failing) {
                tracing::error!("cannot keep the static backup of channels: {cause}");
            }
            was_failing = matches!(backup, BackupState::Failing(_));
        }
    }

    pub fn terms(&self) -> Result<Terms> {
        ensure!(!self.left.initialized(), "no channel can be opened until the node restarts");
        let terms = self.level.get().and_then(|()| self.openings.terms.lock().clone());
        terms.context("no channel can be opened until the signer's cluster has answered")
    }

    pub fn limits(&self) -> Limits {
        self.openings.terms.lock().as_ref().map_or(self.config.cluster.limits, |terms| terms.cluster)
    }

    pub fn begin_opening(&self, dbid: u64) {
        let keys = self.openings.keys.lock().pop();
        self.slots.lock().insert(dbid, Slot::Opening(keys.map(Box::new)));
        self.openings.taken.notify_one();
    }

    /// `None` for an unguarded channel.
    pub fn basepoints(&self, dbid: u64) -> Option<Basepoints> {
        Some(match self.slot(dbid)? {
            Slot::Guarded(channel) => channel.params.holder.keys,
            Slot::Opening(Some(keys)) => keys.basepoints,
            Slot::Opening(None) => {
                let any = Secret([1; 32]).point().expect("it is a valid key");
                Basepoints { funding: any, revocation: any, payment: any, delayed_payment: any, htlc: any }
            }
        })
    }

    pub fn set_up(&'static self, client: Client, keys: &ChannelKeys, setup: &Setup) -> Result<()> {
        let params = Arc::new(self.terms()?.params(keys.basepoints, setup)?);
        let mut rules =
            Guarded::unwritten(Entry::new(keys.id, Some(client.dbid), params, setup.close_to.clone()));
        rules.learn_points(0, keys.points);
        let channel = Channel::new(rules);
        // A peer that funds chooses the id, and could name another channel's.
        let is_unguarded = self.header.lock().unguarded.iter().flatten().any(|id| *id == channel.bolt_id);
        let claim = || self.channels.lock().entry(channel.bolt_id).or_insert(channel.clone()).id;
        ensure!(!is_unguarded && claim() == channel.id, "there is a channel {} already", channel.bolt_id);
        self.insert(&channel);
        self.use_up_close_address(client.peer, &setup.close_to);
        Ok(())
    }

    /// Clears up after the daemon that negotiated a channel, if that came to nothing.
    pub fn end_opening(&'static self, dbid: u64) {
        match self.in_row(dbid) {
            Some(channel) if channel.with(|rules| rules.holder_number().is_some()) => return,
            Some(channel) if channel.with(|rules| rules.is_in_cluster()) => self.force_close(channel, None),
            Some(channel) => {
                self.journal().remove([channel.row()]);
                self.channels.lock().remove(&channel.bolt_id);
            }
            None => {}
        }
        self.slots.lock().remove(&dbid);
    }
}
