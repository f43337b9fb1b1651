//! A node's store, in memory. A crash loses whatever was written since the last commit.

use std::{collections::BTreeMap, sync::Arc};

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

/// Values by namespace and key. A secondary namespace follows the primary one after a slash.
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

pub fn namespace_of(primary: &str, secondary: &str) -> String {
    if secondary.is_empty() { primary.to_owned() } else { format!("{primary}/{secondary}") }
}

impl KVStoreSync for Disk {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        let value = self.written.lock().get(&(namespace_of(primary, secondary), key.to_owned())).cloned();
        value.map(|value| value.to_vec()).ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.written.lock().insert((namespace_of(primary, secondary), key.to_owned()), Arc::new(value));
        Ok(())
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, _: bool) -> io::Result<()> {
        self.written.lock().remove(&(namespace_of(primary, secondary), key.to_owned()));
        Ok(())
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        let (written, namespace) = (self.written.lock(), &namespace_of(primary, secondary));
        Ok(written.keys().filter(|(within, _)| within == namespace).map(|(_, key)| key.clone()).collect())
    }
}

impl MigratableKVStore for Disk {
    fn list_all_keys(&self) -> io::Result<Vec<(String, String, String)>> {
        let split = |(namespace, key): &(String, String)| {
            let (primary, secondary) = namespace.split_once('/').unwrap_or((namespace, ""));
            (primary.to_owned(), secondary.to_owned(), key.clone())
        };
        Ok(self.written.lock().keys().map(split).collect())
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
