//! The node's own key-value store, in which the signer keeps what a crash must not lose.

use std::sync::Arc;

use lightning::util::persist::KVStoreSync;

#[derive(Clone)]
pub(crate) struct Store(pub Arc<dyn KVStoreSync + Send + Sync>);

impl Store {
    /// # Panics
    /// If the write fails, as LDK does for a monitor. An error would make LDK close the channel.
    pub fn write(&self, namespace: &str, key: &str, value: Vec<u8>) {
        if let Err(cause) = self.0.write(namespace, "", key, value) {
            panic!("cannot write {namespace}/{key} to the node's store, so the node must stop: {cause}");
        }
    }

    /// A record that stays behind does no harm.
    pub fn remove(&self, namespace: &str, key: &str) {
        if let Err(cause) = self.0.remove(namespace, "", key, true) {
            tracing::warn!(namespace, key, %cause, "cannot remove a record from the node's store");
        }
    }

    pub fn read_all<T>(
        &self,
        namespace: &str,
        decode: impl Fn(&str, &[u8]) -> Result<T, String>,
    ) -> Result<Vec<T>, String> {
        let read =
            |key: &str| decode(key, &self.0.read(namespace, "", key).map_err(|cause| cause.to_string())?);
        let keys = self.0.list(namespace, "").map_err(|cause| cause.to_string())?;
        keys.iter().map(|key| read(key).map_err(|cause| format!("{namespace}/{key}: {cause}"))).collect()
    }
}
