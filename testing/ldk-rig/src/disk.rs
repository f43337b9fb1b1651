//! A node's store, in memory. A crash loses whatever was written since the last commit.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lightning::{
    chain::{
        ChannelMonitorUpdateStatus,
        chainmonitor::Persist,
        channelmonitor::{ChannelMonitor, ChannelMonitorUpdate},
    },
    io,
    ln::types::ChannelId,
    sign::ecdsa::EcdsaChannelSigner,
    util::persist::{KVStoreSync, MigratableKVStore, MonitorName},
};
use parking_lot::Mutex;

/// Values by namespace and key.
pub type Image = BTreeMap<(String, String), Arc<Vec<u8>>>;

pub struct Disk {
    written: Mutex<Image>,
    committed: Mutex<Image>,
    /// How long each write takes.
    pub delay: Mutex<Duration>,
}

impl Disk {
    pub fn holding(image: Image) -> Self {
        Self { written: Mutex::new(image.clone()), committed: Mutex::new(image), delay: Mutex::default() }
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
        std::thread::sleep(*self.delay.lock());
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

impl MigratableKVStore for Disk {
    fn list_all_keys(&self) -> io::Result<Vec<(String, String, String)>> {
        Ok(self.written.lock().keys().cloned().map(|(within, key)| (within, String::new(), key)).collect())
    }
}

/// The monitors to write at the next commit, each with the updates that LDK is waiting for. LDK must not be told
/// that one is durable before it is: the cluster would then get a commitment that a crash can take from LDK.
#[derive(Default)]
pub struct ChangedMonitors(pub Mutex<BTreeMap<ChannelId, Vec<u64>>>);

impl ChangedMonitors {
    fn note(&self, id: ChannelId, update: Option<u64>) -> ChannelMonitorUpdateStatus {
        self.0.lock().entry(id).or_default().extend(update);
        ChannelMonitorUpdateStatus::InProgress
    }
}

impl<S: EcdsaChannelSigner> Persist<S> for ChangedMonitors {
    fn persist_new_channel(&self, _: MonitorName, monitor: &ChannelMonitor<S>) -> ChannelMonitorUpdateStatus {
        self.note(monitor.channel_id(), Some(monitor.get_latest_update_id()))
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        update: Option<&ChannelMonitorUpdate>,
        monitor: &ChannelMonitor<S>,
    ) -> ChannelMonitorUpdateStatus {
        self.note(monitor.channel_id(), update.map(|update| update.update_id))
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}
