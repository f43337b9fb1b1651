//! A node's store, in memory. A crash loses whatever was written since the last commit.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use lightning::{
    chain::{
        ChannelMonitorUpdateStatus,
        chainmonitor::Persist,
        channelmonitor::{ChannelMonitor, ChannelMonitorUpdate},
    },
    io,
    ln::types::ChannelId,
    sign::ecdsa::EcdsaChannelSigner,
    util::persist::{KVStoreSync, MonitorName},
};
use parking_lot::Mutex;

/// Values by namespace and key.
pub type Image = BTreeMap<(String, String), Arc<Vec<u8>>>;

pub struct Disk {
    written: Mutex<Image>,
    committed: Mutex<Image>,
}

impl Disk {
    pub fn holding(image: Image) -> Self {
        Self { written: Mutex::new(image.clone()), committed: Mutex::new(image) }
    }

    pub fn commit(&self) {
        *self.committed.lock() = self.written.lock().clone();
    }

    /// What a crash would leave, or a backup hold.
    pub fn image(&self) -> Image {
        self.committed.lock().clone()
    }
}

impl KVStoreSync for Disk {
    fn read(&self, namespace: &str, _: &str, key: &str) -> io::Result<Vec<u8>> {
        let value = self.written.lock().get(&(namespace.to_owned(), key.to_owned())).cloned();
        value.map(|value| value.to_vec()).ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&self, namespace: &str, _: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.written.lock().insert((namespace.to_owned(), key.to_owned()), Arc::new(value));
        Ok(())
    }

    fn remove(&self, namespace: &str, _: &str, key: &str, _: bool) -> io::Result<()> {
        self.written.lock().remove(&(namespace.to_owned(), key.to_owned()));
        Ok(())
    }

    fn list(&self, namespace: &str, _: &str) -> io::Result<Vec<String>> {
        let written = self.written.lock();
        Ok(written.keys().filter(|(within, _)| within == namespace).map(|(_, key)| key.clone()).collect())
    }
}

/// The monitors to write at the next commit. The node sends nothing before that, so LDK may go on.
#[derive(Default)]
pub struct ChangedMonitors(pub Mutex<HashSet<ChannelId>>);

impl<S: EcdsaChannelSigner> Persist<S> for ChangedMonitors {
    fn persist_new_channel(&self, _: MonitorName, monitor: &ChannelMonitor<S>) -> ChannelMonitorUpdateStatus {
        self.0.lock().insert(monitor.channel_id());
        ChannelMonitorUpdateStatus::Completed
    }

    fn update_persisted_channel(
        &self,
        name: MonitorName,
        _: Option<&ChannelMonitorUpdate>,
        monitor: &ChannelMonitor<S>,
    ) -> ChannelMonitorUpdateStatus {
        self.persist_new_channel(name, monitor)
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}
