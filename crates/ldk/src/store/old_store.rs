//! The store that a node moves out of. With LDK's own signer, a node that ran on it after the move would broadcast
//! revoked commitments, or revoke those that the cluster has copied.

use std::{
    any::Any,
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

use lightning::{
    io,
    util::persist::{
        CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER,
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, MigratableKVStore,
    },
};
use lightning_persister::fs_store::FilesystemStore;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{delta::Bytes, keys, log::Key};
use crate::{StartError, startup::standing::Standing};

/// Ends the name of whatever is put aside.
const MOVED: &str = "_moved_to_quorumwatch";
/// What takes its place. LDK refuses to read it, whereas with no manager it would force-close every channel.
const NOTE: &[u8] =
    b"This node's store has moved into a quorumwatch cluster. Starting from this copy loses channels.\n";
/// LDK must write to one of these before it revokes a commitment.
const MONITOR_NAMESPACES: [&str; 2] = [MONITORS, UPDATES];

pub(super) type Contents = BTreeMap<Key, Bytes>;

pub(super) struct OldStore<'a, S>(pub &'a S);

fn aside(name: &str) -> String {
    format!("{name}{MOVED}")
}

fn failed(cause: impl ToString) -> StartError {
    StartError::Store(cause.to_string())
}

impl<S: MigratableKVStore + 'static> OldStore<'_, S> {
    /// The node's own keys under their own names, however far an earlier move has come.
    pub fn read(&self) -> Result<Contents, StartError> {
        let mut contents = Contents::from([(keys::manager(), Arc::new(self.read_manager()?))]);
        for (primary, secondary, key) in self.0.list_all_keys().map_err(failed)? {
            let name = key.strip_suffix(MOVED).unwrap_or(&key);
            if primary.is_empty() && [MANAGER, MONITORS, UPDATES].contains(&name) {
                continue;
            }
            let value = self.0.read(&primary, &secondary, &key).map_err(|cause| match cause.kind() {
                io::ErrorKind::NotFound => StartError::StillRunning,
                _ => failed(format!("{primary}/{secondary}/{key}: {cause}")),
            })?;
            if Standing::stays_behind(&primary, &key, &value) {
                continue;
            }
            let primary = primary.strip_suffix(MOVED).unwrap_or(&primary);
            contents.insert(keys::checked(primary, &secondary, &key).map_err(failed)?, Arc::new(value));
        }
        Ok(contents)
    }

    fn read_manager(&self) -> Result<Vec<u8>, StartError> {
        let read = |key: &str| self.0.read("", "", key).map_err(|cause| failed(format!("{key}: {cause}")));
        let manager = read(MANAGER)?;
        // A node that ran on after the lock can have written a manager that its monitors do not match.
        let is_locked = self.folder().is_some_and(|folder| is_locked(&folder, UPDATES));
        if manager == NOTE || is_locked { read(&aside(MANAGER)) } else { Ok(manager) }
    }

    /// An idle node writes nothing, so it cannot be told from a stopped one. But a folder can be made to refuse
    /// its next monitor, on which LDK stops before it has revoked anything.
    pub fn can_be_locked(&self) -> bool {
        self.folder().is_some()
    }

    fn folder(&self) -> Option<PathBuf> {
        (self.0 as &dyn Any).downcast_ref().map(FilesystemStore::get_data_dir)
    }

    /// No node can start from the store afterwards.
    pub fn retire(&self, contents: &Contents) -> Result<(), StartError> {
        self.0.write("", "", &aside(MANAGER), contents[&keys::manager()].to_vec()).map_err(failed)?;
        self.0.write("", "", MANAGER, NOTE.to_vec()).map_err(failed)?;
        self.set_locks(true)
    }

    /// Undoes [`retire`](Self::retire), or as much as it has done.
    pub fn reinstate(&self) -> Result<(), StartError> {
        self.set_locks(false)?;
        if self.0.read("", "", MANAGER).map_err(failed)? == NOTE {
            self.0.write("", "", MANAGER, self.read_manager()?).map_err(failed)?;
        }
        Ok(())
    }

    fn set_locks(&self, locked: bool) -> Result<(), StartError> {
        let Some(folder) = self.folder() else { return Ok(()) };
        for namespace in MONITOR_NAMESPACES.into_iter().filter(|name| is_locked(&folder, name) != locked) {
            swap_with_note(&folder, namespace)
                .map_err(|cause| failed(format!("renaming {}: {cause}", folder.join(namespace).display())))?;
        }
        Ok(())
    }
}

fn is_locked(folder: &Path, namespace: &str) -> bool {
    folder.join(namespace).is_file()
}

/// In one step, or a running node could make the namespace's folder anew in between.
fn swap_with_note(folder: &Path, namespace: &str) -> std::io::Result<()> {
    let (live, aside) = (folder.join(namespace), folder.join(aside(namespace)));
    if !is_locked(folder, namespace) {
        fs::create_dir_all(&live)?;
        fs::write(&aside, NOTE)?;
    }
    renameat_with(CWD, &live, CWD, &aside, RenameFlags::EXCHANGE)?;
    File::open(folder)?.sync_all()
}
