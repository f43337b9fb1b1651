//! Where a durable witness may lie: on a disk that no restore of the store's takes back with it.

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    create_whole,
    devices::{self, Label},
    nearest,
    tmpfs::is_in_memory,
};
use crate::{
    Config, Error, Result,
    error::Doing,
    sealed::{seal, unseal},
};

/// In the data folder.
const SITE: &str = "witness-site";

/// Where the store last had its witness.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Site {
    folder: Vec<u8>,
    /// How many steps of that path lead to the top of its file system.
    mount_depth: u64,
    file_system: (u64, u64),
    disks: BTreeSet<Label>,
}

impl Site {
    fn now(config: &Config) -> Result<Self> {
        let folder = resolved(&config.durable_witness)?;
        let existing = nearest(&folder);
        let device = device_of(existing)?;
        let top = existing.ancestors().take_while(|above| device_of(above).ok() == Some(device)).last();
        Ok(Self {
            folder: folder.as_os_str().as_bytes().to_vec(),
            mount_depth: top.unwrap_or(existing).components().count() as u64,
            file_system: (device, rustix::fs::statvfs(existing).doing("inspect", existing)?.f_fsid),
            disks: devices::labels_under(existing),
        })
    }

    fn noted(config: &Config) -> Option<Self> {
        Self::try_from_slice(unseal(&fs::read(config.data.join(SITE)).ok()?)?).ok()
    }

    fn is_bare_mount_point_of(&self, earlier: &Self) -> bool {
        self.folder == earlier.folder
            && self.mount_depth < earlier.mount_depth
            && self.file_system != earlier.file_system
    }
}

/// Without the note, a bare mount point goes unnoticed and a renamed disk needs `attest`. Neither may stop a vote.
pub(super) fn note_site(config: &Config) {
    if let Ok(site) = Site::now(config)
        && Site::noted(config).as_ref() != Some(&site)
    {
        _ = create_whole(&config.data.join(SITE), |file| file.write_all(&seal(&site)));
    }
}

/// What the witness's disks were called before, if only the kernel has renamed them.
pub(super) fn former_labels(config: &Config, labels: &BTreeSet<Label>) -> Option<BTreeSet<Label>> {
    let noted = Site::noted(config)?.disks;
    let are_same =
        noted.len() == labels.len() && labels.iter().zip(&noted).all(|(now, then)| now.may_have_been(then));
    (are_same && noted != *labels).then_some(noted)
}

/// Refuses a folder that a restore of the store's device would take back with it, or that a reboot would empty.
pub fn require_well_placed(config: &Config) -> Result<()> {
    let (folder, data) = (&config.durable_witness, &config.data);
    let misplaced = |place| Err(Error::WitnessMisplaced(folder.to_owned(), place));
    if resolved(folder)?.starts_with(resolved(data)?) {
        return misplaced("inside the data folder");
    }
    if !config.needs_second_device {
        return Ok(());
    }
    if is_in_memory(folder)? {
        return misplaced("in memory");
    }
    if devices::overlap(device_of(nearest(folder))?, device_of(nearest(data))?) {
        return misplaced("on the store's device");
    }
    match Site::noted(config) {
        Some(earlier) if Site::now(config)?.is_bare_mount_point_of(&earlier) => {
            misplaced("in the bare mount point of a disk that is not mounted")
        }
        _ => Ok(()),
    }
}

/// What release 0.6.0 let pass. It refuses an empty store, but one that is in service goes on, with an alert.
pub fn doubt_about_place(config: &Config) -> Option<Error> {
    if !config.needs_second_device {
        return None;
    }
    let place = match devices::share_a_disk(nearest(&config.durable_witness), nearest(&config.data)) {
        Some(false) => return None,
        Some(true) => "on the store's device",
        None => "on a disk that cannot be told from the store's",
    };
    Some(Error::WitnessMisplaced(config.durable_witness.clone(), place))
}

fn device_of(path: &Path) -> Result<u64> {
    fs::metadata(path).map(|found| found.dev()).doing("inspect", path)
}

fn resolved(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path).doing("resolve", path)?;
    let existing = nearest(&path);
    let rest = path.strip_prefix(existing).expect("it is an ancestor");
    existing.canonicalize().map(|real| real.join(rest).components().collect()).doing("resolve", existing)
}
