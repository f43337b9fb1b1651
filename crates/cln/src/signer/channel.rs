//! A guarded channel, as the signer's tasks share it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU32},
};

use channel::{ChannelId, ChannelParams};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::journal::Row;
use crate::{
    protocol::peer::BoltId,
    rules::guarded::{Guarded, Stage},
};

pub struct Channel {
    pub id: ChannelId,
    pub bolt_id: BoltId,
    pub params: Arc<ChannelParams>,
    /// Held from before a step is chosen until it is decided, also if its daemon dies meanwhile.
    pub turn: tokio::sync::Mutex<()>,
    /// The peer will echo the `tx_abort` that declined its splice, perhaps to the next `channeld`.
    pub awaits_abort: AtomicBool,
    pub refused_closes: AtomicU32,
    /// The last that the cluster has, or is being told.
    pub label: Mutex<Option<client::Label>>,
    rules: Mutex<Guarded>,
    stage: watch::Sender<Stage>,
}

impl Channel {
    pub fn new(rules: Guarded) -> Arc<Self> {
        Arc::new(Self {
            id: rules.entry().id,
            bolt_id: rules.entry().bolt_id(),
            params: rules.entry().params.clone(),
            turn: tokio::sync::Mutex::default(),
            awaits_abort: AtomicBool::default(),
            refused_closes: AtomicU32::default(),
            label: Mutex::default(),
            stage: watch::Sender::new(rules.stage()),
            rules: Mutex::new(rules),
        })
    }

    pub fn with<T>(&self, work: impl FnOnce(&mut Guarded) -> T) -> T {
        let mut rules = self.rules.lock();
        let (before, result) = (rules.stage(), work(&mut rules));
        if rules.stage() != before {
            self.stage.send_replace(rules.stage());
        }
        result
    }

    pub fn row(&self) -> Row {
        Row::Channel(self.with(|rules| rules.entry().clone()).into())
    }

    pub fn stage(&self) -> Stage {
        *self.stage.borrow()
    }

    pub fn reach(&self, stage: Stage) {
        self.with(|rules| rules.reach(stage));
    }

    pub async fn reached(&self, stage: Stage) {
        _ = self.stage.subscribe().wait_for(|now| *now >= stage).await;
    }
}
