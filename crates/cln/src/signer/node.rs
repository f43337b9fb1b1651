//! What the signer's tasks share, and their ways to the journal and the cluster.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result, anyhow};
use channel::{Point, Step};
use client::{ChannelKeys, ClientConfig, Connecting, Error, Invalid, NodeId, Refusal, Writer};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    announcements::Early,
    bumps::Published,
    channel::Channel,
    journal::{Journal, Row, Written},
    log,
    notes::NoteFile,
    openings::Openings,
    payments::Payments,
    rpc::Rpc,
    standby::Standby,
};
use crate::{
    folder,
    protocol::peer::BoltId,
    rules::{
        entry::{Header, Notes},
        guarded::Stage,
        settings::Settings,
    },
    socket::Socket,
};

pub struct Node {
    pub config: ClientConfig,
    pub standby: Option<Standby>,
    file: NoteFile,
    pub notes: Mutex<Notes>,
    /// Set once its rows are loaded. Until then no channel is known to be guarded.
    pub journal: SetOnce<Journal>,
    pub header: Mutex<Header>,
    pub early: Early,
    /// Set once the node may start without the connector, and so must open no guarded channel.
    pub left: SetOnce<()>,
    /// Set once the node's settings have passed.
    pub lightningd: SetOnce<Lightningd>,
    /// Set once the database is known to be level with the journal. Unguarded channels wait for no more.
    pub started: SetOnce<()>,
    /// For what any one replica can answer.
    pub connecting: SetOnce<Connecting>,
    pub writer: SetOnce<Writer>,
    /// Set once it is also known to be level with the cluster.
    pub level: SetOnce<()>,
    /// Set if only full disks and an absent replica keep it from that. Closes then wait no longer.
    pub stalled: SetOnce<()>,
    pub channels: Mutex<HashMap<BoltId, Arc<Channel>>>,
    /// By the channel's row in the database. An unguarded channel has none.
    pub slots: Mutex<HashMap<u64, Slot>>,
    pub openings: Openings,
    pub close_to: super::close_to::CloseTo,
    pub health: super::health::Health,
    pub payments: Mutex<Payments>,
    pub chores: Notify,
    pub stock: tokio::sync::Mutex<Socket>,
    pub published: Mutex<Published>,
}

pub struct Lightningd {
    pub rpc: Rpc,
    pub id: Point,
    pub settings: Settings,
}

#[derive(Clone)]
pub enum Slot {
    /// It is being negotiated. Without keys, its daemon is refused before the peer hears of it.
    Opening(Option<Box<ChannelKeys>>),
    Guarded(Arc<Channel>),
}

impl Node {
    /// It lives as long as the process.
    pub fn load(file: NoteFile, stock: Socket) -> Result<&'static Self> {
        let config =
            ClientConfig::load(&folder::path(folder::BUNDLE)).context("cannot read the node's bundle")?;
        let notes = Mutex::new(file.read().context("cannot read the host's notes")?);
        let (lightningd, started, connecting, writer, level, channels, slots, openings, payments, chores) =
            Default::default();
        let node = Self {
            config,
            standby: Standby::read()?,
            file,
            notes,
            journal: SetOnce::new(),
            header: Mutex::default(),
            early: Early::default(),
            left: SetOnce::new(),
            lightningd,
            started,
            connecting,
            writer,
            level,
            stalled: SetOnce::new(),
            channels,
            slots,
            openings,
            close_to: Default::default(),
            health: Default::default(),
            payments,
            chores,
            stock: stock.into(),
            published: Mutex::default(),
        };
        Ok(Box::leak(Box::new(node)))
    }

    pub fn insert(&self, channel: &Arc<Channel>) {
        self.channels.lock().insert(channel.bolt_id, channel.clone());
        if let Some(dbid) = channel.with(|rules| rules.entry().dbid) {
            self.slots.lock().insert(dbid, Slot::Guarded(channel.clone()));
        }
    }

    pub fn slot(&self, dbid: u64) -> Option<Slot> {
        self.slots.lock().get(&dbid).cloned()
    }

    pub fn in_row(&self, dbid: u64) -> Option<Arc<Channel>> {
        let Slot::Guarded(channel) = self.slot(dbid)? else { return None };
        Some(channel)
    }

    pub fn guarded(&self, id: BoltId) -> Option<Arc<Channel>> {
        self.channels.lock().get(&id).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Channel>> {
        self.channels.lock().values().cloned().collect()
    }

    pub fn closing(&self) -> Vec<Arc<Channel>> {
        self.channels.lock().values().filter(|channel| channel.stage() >= Stage::Closing).cloned().collect()
    }

    pub async fn rpc(&self) -> &Rpc {
        &self.lightningd.wait().await.rpc
    }

    /// A file that cannot be written stops the node, as its own database would.
    pub async fn file<T: Send + 'static>(
        &'static self,
        work: impl FnOnce(&NoteFile) -> Result<T> + Send + 'static,
    ) -> T {
        match tokio::task::spawn_blocking(|| work(&self.file)).await.expect("a panic ends the process") {
            Ok(done) => done,
            Err(error) => log::stop(error.context("cannot keep the host's notes")).await,
        }
    }

    pub async fn edit_notes(&'static self, edit: impl FnOnce(&mut Notes) + Clone + Send + 'static) {
        let written = edit.clone();
        self.file(|file| file.edit(written)).await;
        edit(&mut self.notes.lock());
    }

    pub fn journal(&self) -> &Journal {
        self.journal
            .get()
            .expect("no channel is known, and no daemon is answered, before the rows are loaded")
    }

    pub fn edit_header(&self, edit: impl FnOnce(&mut Header)) -> Written {
        let mut header = self.header.lock();
        edit(&mut header);
        self.journal().put([Row::Header(header.clone())])
    }

    pub async fn write(&self, channel: &Channel) {
        let (entry, edits) = channel.with(|rules| rules.to_write());
        self.journal().put([Row::Channel(entry.into())]).wait().await;
        channel.with(|rules| rules.written(edits));
    }

    /// For a caller that `lightningd` waits for.
    pub fn write_later(&self, channel: &Channel) {
        self.journal().put([channel.row()]);
    }

    /// Sends a request until it succeeds or is refused for good. A node that is fenced must not act on that.
    pub async fn insist<T, F>(&'static self, request: impl Fn(&'static Writer) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.insist_but_for(|_| false, request).await
    }

    pub async fn insist_but_for<T, F>(
        &'static self,
        is_final: impl Fn(&Error) -> bool,
        request: impl Fn(&'static Writer) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let writer = self.writer.wait().await;
        match client::insist_but_for(is_final, || request(writer)).await {
            Err(Error::Fenced | Error::Stopped) => std::future::pending().await,
            outcome => outcome,
        }
    }

    /// The caller has the channel's turn. If the channel is frozen, that shows in its stage.
    ///
    /// Full disks still take a close, so no step waits for room while a close or the start waits for it. Nor does a close
    /// wait for signatures, which are withheld once an offer has expired.
    pub async fn save(&'static self, channel: &Channel, step: Step) -> Result<()> {
        let is_in_the_way = |error: &Error| {
            (*error == Error::Refused(Refusal::DisksFull) || step.counterparty.is_some())
                && (channel.stage() >= Stage::Closing || !self.level.initialized())
        };
        // The hook and the tap of `openingd` accept no more.
        let counterparty_dust_limit_sat = Some(policy::FeeRoom::MOST_DUST_LIMIT_SAT);
        let statement = || client::Statement { counterparty_dust_limit_sat, ..Default::default() };
        match self
            .insist_but_for(is_in_the_way, |writer| writer.update_with(channel.id, step.clone(), statement()))
            .await
        {
            Ok(saved) => return channel.with(|rules| rules.saved(&step, saved)),
            Err(Error::Closing) => channel.reach(Stage::Closing),
            Err(error) => return Err(anyhow!(error)),
        }
        Ok(())
    }

    pub async fn read(&'static self, id: channel::ChannelId) -> Result<Arc<client::Channel>, Error> {
        self.read_but_for(|_| false, id).await
    }

    pub async fn read_but_for(
        &'static self,
        is_final: impl Fn(&Error) -> bool,
        id: channel::ChannelId,
    ) -> Result<Arc<client::Channel>, Error> {
        match self.insist_but_for(is_final, |writer| writer.read(id)).await {
            Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => {
                Ok(Arc::new(client::Channel::empty(NodeId::FIRST.channel(id))))
            }
            record => record,
        }
    }
}
