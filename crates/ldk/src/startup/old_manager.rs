//! Putting a manager where no start reads it.

use bitcoin::BlockHash;
use lightning::{
    io::{self, ErrorKind},
    util::persist::{
        ARCHIVED_CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as ARCHIVE,
        CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER,
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, KVStoreSync,
    },
};
use xxhash_rust::xxh3::xxh3_128;

use crate::node_store::Store;

/// One for each recovery, by its hash.
const NAMESPACE: &str = "quorumwatch_old_managers";
/// That of the last start on a store which had missed a prune.
const DOUBTED_NAMESPACE: &str = "quorumwatch_doubted_managers";
/// A manager begins with two versions, its chain, and its best block's height and hash.
const HEADER_BYTES: usize = 70;
/// Six empty lists, two times, two more lists and no optional field. Every release of LDK has to read that.
const EMPTY_BODY: [u8; 73] = [0; 73];

/// Only its monitor sweeps an adopted channel, and LDK takes monitors only with a manager that it reads. So the store
/// keeps its monitors, and gets a manager with nothing in it.
pub(crate) fn put_aside(Store(store): &Store) -> io::Result<()> {
    let manager = match store.read("", "", MANAGER) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
        manager => manager?,
    };
    let empty = manager.get(..HEADER_BYTES).map(|header| [header, &EMPTY_BODY].concat());
    store.write(NAMESPACE, "", &format!("{:032x}", xxh3_128(&manager)), manager)?;
    if let Some(empty) = empty {
        return store.write("", "", MANAGER, empty);
    }
    for name in store.list(MONITORS, "")? {
        store.write(ARCHIVE, "", &name, store.read(MONITORS, "", &name)?)?;
        store.list(UPDATES, &name)?.iter().try_for_each(|id| store.remove(UPDATES, &name, id, true))?;
        store.remove(MONITORS, "", &name, false)?;
    }
    store.remove("", "", MANAGER, false)
}

pub(crate) fn height(manager: &[u8]) -> Option<u32> {
    manager.get(..HEADER_BYTES - size_of::<BlockHash>())?.last_chunk().copied().map(u32::from_be_bytes)
}

pub(crate) fn read_all(store: &Store) -> Result<Vec<Vec<u8>>, String> {
    store.read_all(NAMESPACE, |_, bytes| Ok(bytes.to_vec()))
}

pub(crate) fn keep_doubted(store: &Store) -> Option<Vec<u8>> {
    let manager = store.0.read("", "", MANAGER).ok()?;
    store.write(DOUBTED_NAMESPACE, "last", manager.clone());
    Some(manager)
}

pub(crate) fn read_doubted(store: &Store) -> Result<Vec<Vec<u8>>, String> {
    store.read_all(DOUBTED_NAMESPACE, |_, bytes| Ok(bytes.to_vec()))
}
