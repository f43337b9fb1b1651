//! Lets a node that has no guarded channel left start without the connector.

use std::sync::Arc;

use anyhow::{Result, ensure};
use channel::{ChannelState, Direction};
use serde_json::json;

use super::{channel::Channel, node::Node, payments::Incoming};
use crate::{rules::guarded::Stage, secret};

impl Node {
    /// After a crash at any point, the next start with the connector seals and ties the node again.
    pub async fn leave(&'static self) -> Result<()> {
        // The command may be repeated, and has ended the order by then.
        if self.is_stranded() || (self.left.initialized() && !self.level.initialized()) {
            return self.leave_stranded().await;
        }
        ensure!(self.level.initialized(), "the cluster has not answered yet");
        let known = self.all();
        self.check_nothing_is_guarded(&known).await?;
        let is_known = |channel: &Arc<Channel>| known.iter().any(|one| one.id == channel.id);
        ensure!(self.all().iter().all(is_known), "a guarded channel is being opened");
        _ = self.left.set(());
        self.unguard().await
    }

    pub async fn unguard(&self) -> Result<()> {
        self.untie().await?;
        // If it comes back, the channels that it has by then are unguarded.
        self.edit_header(|header| header.unguarded = None).wait().await;
        secret::unseal()
    }

    async fn check_nothing_is_guarded(&'static self, known: &[Arc<Channel>]) -> Result<()> {
        for listed in self.rpc().await.channels(json!({})).await? {
            let channel = listed.id();
            ensure!(
                self.guarded(channel).is_none(),
                "channel {channel} is guarded: close it, and wait until the node no longer lists it"
            );
            let mut incoming =
                listed.htlcs(Direction::Received).map(|(id, htlc)| Incoming { channel, id, htlc });
            ensure!(
                incoming.all(|one| self.debt(&one).is_none()),
                "an HTLC of channel {channel} depends on a guarded channel: wait until it has ended"
            );
        }
        for channel in known {
            let record = self.read(channel.id).await?;
            // Its funding may never come. If it does, the cluster closes it without the node.
            let is_unused =
                |state: &ChannelState| state.holder_number().max(state.counterparty_number()) <= Some(0);
            let is_given_up =
                channel.stage() >= Stage::Closing && record.current().is_none_or(|it| is_unused(it));
            ensure!(
                record.pruned || is_given_up,
                "the cluster still guards channel {}: wait until its close is buried",
                channel.bolt_id
            );
        }
        Ok(())
    }
}
