//! All that differs between a stock node's start and a guarded one's.

use std::{path::Path, sync::Arc};

use anyhow::Result;

use lightning::{
    chain::{
        ChannelMonitorUpdateStatus::{self, Completed},
        chainmonitor::Persist,
        channelmonitor::{ChannelMonitor, ChannelMonitorUpdate},
    },
    io::ErrorKind,
    ln::peer_handler::IgnoringMessageHandler,
    sign::{InMemorySigner, KeysManager},
    util::persist::{CHANNEL_MANAGER_PERSISTENCE_KEY, KVStoreSync, MonitorName, read_channel_monitors},
};
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::{ClientConfig, Guard};

use super::node::{Gate, Host, Stages, Store};
use crate::signing::{Persister, Signing};

pub struct Stored<S: Signing> {
    pub signer: Arc<S>,
    pub persister: Persister<S>,
    pub monitors: S::Saved,
    pub manager: Option<Vec<u8>>,
    pub store: Option<Store>,
    pub guard: Option<Arc<Guard>>,
    pub gate: Gate,
}

pub fn cluster(
    bundle: &Path,
    keys: &Arc<KeysManager>,
    host: &Host,
    stages: &mut Stages,
) -> Result<Stored<Guard>> {
    let (guard, store) = Guard::open(&ClientConfig::load(bundle)?, keys.clone())?;
    stages.end("reading from the cluster");
    let monitors = store.read_monitors(&guard, &**keys, host.clone(), host.clone(), host.clone())?;
    stages.end("reading the monitors");
    let guard = Arc::new(guard);
    Ok(Stored {
        signer: guard.clone(),
        persister: Arc::new(store.persister()),
        monitors,
        manager: read_manager(&store)?,
        gate: Arc::new(guard.peer_gate()),
        store: Some(Arc::new(store)),
        guard: Some(guard),
    })
}

pub fn files(folder: &Path, keys: &Arc<KeysManager>) -> Result<Stored<KeysManager>> {
    let store = Arc::new(FilesystemStore::new(folder.to_owned()));
    Ok(Stored {
        persister: store.clone(),
        monitors: read_channel_monitors(&*store, &**keys, &**keys)?,
        manager: read_manager(&*store)?,
        store: Some(store),
        ..none(keys)
    })
}

pub fn none(keys: &Arc<KeysManager>) -> Stored<KeysManager> {
    let (persister, gate) = (Arc::new(Forgetful), Arc::new(IgnoringMessageHandler {}));
    Stored {
        signer: keys.clone(),
        persister,
        monitors: Vec::new(),
        manager: None,
        store: None,
        guard: None,
        gate,
    }
}

fn read_manager(store: &impl KVStoreSync) -> Result<Option<Vec<u8>>> {
    match store.read("", "", CHANNEL_MANAGER_PERSISTENCE_KEY) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(bytes?)),
    }
}

struct Forgetful;

impl Persist<InMemorySigner> for Forgetful {
    fn persist_new_channel(
        &self,
        _: MonitorName,
        _: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        Completed
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        _: Option<&ChannelMonitorUpdate>,
        _: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        Completed
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}
