//! Moving a node's own store into the cluster.

use std::sync::Arc;

use lightning::{
    io,
    util::persist::{CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER, MigratableKVStore},
};

use super::{Commits, keys, log::Change, wait};
use crate::StartError;

/// Where the old store's manager is put aside.
const MOVED_MANAGER: &str = "manager_moved_to_quorumwatch";
/// What takes its place. LDK refuses to read it, whereas with no manager it would force-close every channel.
const NOTE: &[u8] =
    b"This node's store has moved into a quorumwatch cluster. Starting from this copy loses channels.\n";

/// Replaces the store with all of `source`, in one entry. Returns how many keys that is.
pub(crate) fn move_in(commits: &Commits, source: &impl MigratableKVStore) -> Result<usize, StartError> {
    if commits.has_run() {
        return Err(StartError::Moved);
    }
    let copies = read_and_retire(source).map_err(|cause| StartError::Store(cause.to_string()))?;
    let count = copies.len();
    let mut changes: Vec<_> =
        commits.appender.log().keys_under("").map(|key| Change::Remove(key.into())).collect();
    changes.extend(copies);
    wait(commits.appender.saved(commits.appender.append(changes)))?;
    Ok(count)
}

/// No node can start from `source` afterwards, which with LDK's own signer would broadcast revoked commitments.
fn read_and_retire(source: &impl MigratableKVStore) -> io::Result<Vec<Change>> {
    let no_manager = |cause: io::Error| io::Error::new(cause.kind(), format!("{MANAGER}: {cause}"));
    let mut manager = source.read("", "", MANAGER).map_err(no_manager)?;
    if manager == NOTE {
        manager = source.read("", "", MOVED_MANAGER)?;
    }
    let mut copies = vec![Change::Put(keys::manager(), Arc::new(manager.clone()))];
    for (primary, secondary, key) in source.list_all_keys()? {
        if !(primary.is_empty() && [MANAGER, MOVED_MANAGER].contains(&&*key)) {
            let value = source.read(&primary, &secondary, &key)?;
            copies.push(Change::Put(keys::checked(&primary, &secondary, &key)?, Arc::new(value)));
        }
    }
    source.write("", "", MOVED_MANAGER, manager)?;
    source.write("", "", MANAGER, NOTE.to_vec())?;
    Ok(copies)
}
