//! The node's store as the guard's own records see it. A write joins the next commit, and no read shows it before.

use borsh::BorshDeserialize;
use lightning::util::persist::KVStoreSync;

use crate::store::Staging;

#[derive(Clone)]
pub(crate) struct Store(pub Staging);

impl Store {
    pub fn write(&self, namespace: &str, key: &str, value: Vec<u8>) {
        self.0.stage(namespace, "", key, Some(value));
    }

    pub fn remove(&self, namespace: &str, key: &str) {
        self.0.stage(namespace, "", key, None);
    }

    pub fn remove_all(&self, namespace: &str) -> Result<(), String> {
        let keys = self.0.list(namespace, "").map_err(|cause| cause.to_string())?;
        keys.iter().for_each(|key| self.remove(namespace, key));
        Ok(())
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

    pub fn read_decoded<T: BorshDeserialize>(&self, namespace: &str) -> Result<Vec<T>, String> {
        self.read_all(namespace, |_, bytes| borsh::from_slice(bytes).map_err(|cause| cause.to_string()))
    }
}
