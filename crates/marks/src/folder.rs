//! A folder, with a file for each object.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use crate::{Backend, Error, MOST_BYTES, Object, Result, Version};

/// What `statfs` calls NFS, CIFS, SMB2 and Ceph.
const SHARED: [u32; 4] = [0x6969, 0xFF53_4D42, 0xFE53_4D42, 0x00C3_6400];

pub(crate) struct Folder {
    pub path: PathBuf,
    /// Asked at each call, since a share may be unmounted at any time.
    pub must_be_shared: bool,
}

pub(crate) fn require_shared(path: &Path) -> Result<()> {
    let kind = path.ancestors().find_map(|folder| rustix::fs::statfs(folder).ok());
    match kind.is_some_and(|kind| SHARED.contains(&(kind.f_type as u32))) {
        true => Ok(()),
        false => Err(Error::OwnMachine(path.to_owned())),
    }
}

impl Folder {
    /// Runs `call` on the object's file while no other process can.
    fn locked<T>(&self, name: &str, call: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
        if self.must_be_shared {
            require_shared(&self.path)?;
        }
        let file = self.path.join(name.replace('/', "-"));
        let run = || {
            if !self.path.is_dir() {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
                File::open(self.path.join(".."))?.sync_all()?;
            }
            let lock = File::options().create(true).append(true).open(file.with_added_extension("lock"))?;
            lock.lock()?;
            // Also after a read, which may have seen what a killed process had yet to flush.
            let outcome = call(&file).and_then(|done| File::open(&self.path)?.sync_all().map(|()| done));
            // Closing is not enough: a child process that is starting holds a copy of the descriptor.
            lock.unlock().and(outcome)
        };
        run().map_err(|cause| Error::Folder { path: self.path.clone(), cause })
    }
}

fn read(path: &Path) -> io::Result<Option<Object>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?.take(MOST_BYTES).read_to_end(&mut bytes)?,
    };
    Ok(Some(Object { version: version_of(&bytes), bytes }))
}

fn version_of(bytes: &[u8]) -> Version {
    Version(blake3::hash(bytes).to_string())
}

impl Backend for Folder {
    fn get(&mut self, name: &str) -> Result<Option<Object>> {
        self.locked(name, read)
    }

    fn swap(&mut self, name: &str, expected: Option<&Version>, bytes: &[u8]) -> Result<Option<Version>> {
        self.locked(name, |path| {
            if read(path)?.map(|found| found.version).as_ref() != expected {
                return Ok(None);
            }
            let draft = path.with_added_extension("new");
            let mut file = File::create(&draft)?;
            file.write_all(bytes)?;
            file.sync_data()?;
            fs::rename(&draft, path).map(|()| Some(version_of(bytes)))
        })
    }
}
