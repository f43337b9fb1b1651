//! Copying one node's values out of stopped stores, which it leaves as they are.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use channel::NodeId;
use quorum::{Value, ValueId, ValueSummary};

use crate::{Result, error::Doing, machine::Folder, medium::Disk, recovery, survivor};

/// Makes a folder with a file for each value, named by its id. It has that name only once it is whole.
pub struct Export {
    cluster: [u8; 32],
    node: NodeId,
    target: PathBuf,
    draft: PathBuf,
    newest: BTreeMap<ValueId, ValueSummary>,
}

impl Export {
    pub fn begin(target: &Path, cluster: [u8; 32], node: NodeId) -> Result<Self> {
        if target.exists() {
            return Err(io::Error::from(io::ErrorKind::AlreadyExists)).doing("create", target);
        }
        let draft = target.with_extension(format!("draft-{:08x}", rand::random::<u32>()));
        DirBuilder::new().mode(0o700).create(&draft).doing("create", &draft)?;
        Ok(Self { cluster, node, target: target.to_owned(), draft, newest: BTreeMap::new() })
    }

    /// Takes each value that is newer in this store, which may be any replica's. Returns what is damaged there.
    pub fn add(&mut self, data: &Path) -> Result<Option<String>> {
        survivor::require_store(data)?;
        let disk: Arc<dyn Disk> = Arc::new(Folder::open_to_read(data, &self.draft.join("tables"))?);
        let (image, values, damage) =
            recovery::read_records(&disk, survivor::salt_of(&*disk, self.cluster)?)?;
        let (node, mut unreadable) = (self.node, 0);
        for held in image.values.iter().filter(|held| held.id.node == node) {
            if self.newest.get(&held.id.id).is_none_or(|newest| newest.stamp < held.stamp) {
                match values.read(held.id) {
                    Ok(Some(value)) if value.stamp == held.stamp => self.write(&value)?,
                    _ if held.len == 0 => {
                        self.write(&Value { id: held.id, stamp: held.stamp, bytes: [].into() })?
                    }
                    _ => unreadable += 1,
                }
            }
        }
        Ok(damage.or((unreadable > 0).then(|| format!("{unreadable} of the node's values cannot be read"))))
    }

    fn write(&mut self, value: &Value) -> Result<()> {
        let path = self.draft.join("values").join(value.id.id.0.to_string());
        let had_bytes = self.newest.get(&value.id.id).is_some_and(|earlier| earlier.len > 0);
        if !value.bytes.is_empty() {
            fs::create_dir_all(self.draft.join("values"))
                .and_then(|()| File::create(&path)?.write_all(&value.bytes))
                .doing("write", &path)?;
        } else if had_bytes {
            fs::remove_file(&path).doing("remove", &path)?;
        }
        self.newest.insert(value.id.id, value.summary());
        Ok(())
    }

    /// Returns the number of values. With none, it makes no folder.
    pub fn finish(self) -> Result<usize> {
        let (count, values) =
            (self.newest.values().filter(|it| it.len > 0).count(), self.draft.join("values"));
        if count > 0 {
            let flush = || Ok(rustix::fs::syncfs(File::open(&self.draft)?)?);
            let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
            fs::set_permissions(&values, private)
                .and_then(|()| flush())
                .and_then(|()| fs::rename(&values, &self.target))
                .and_then(|()| flush())
                .doing("create", &self.target)?;
        }
        Ok(count)
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.draft);
    }
}
