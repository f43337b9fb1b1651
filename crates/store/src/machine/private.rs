//! Keeping the store's folders from the host's other users.

use std::{
    fs::{self, Metadata, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use rustix::process::geteuid;

use crate::{Error, Result, error::Doing};

const OWNERS_RIGHTS: u32 = 0o700;
const OTHERS_RIGHTS: u32 = 0o077;

/// Closes a folder that was there already, such as a mount point, whatever the umask gave it or gives its files.
pub(super) fn make_private(folder: &Path) -> Result<()> {
    let found = fs::metadata(folder).doing("inspect", folder)?;
    require_own(folder, &found)?;
    if found.mode() & OTHERS_RIGHTS == 0 {
        return Ok(());
    }
    if is_the_hosts(&folder.canonicalize().doing("resolve", folder)?) {
        return Err(Error::Shared(folder.to_owned()));
    }
    // Under `RestrictSUIDSGID`, a `chmod` that keeps the set-group-ID bit is refused.
    let private = Permissions::from_mode(found.mode() & OWNERS_RIGHTS);
    fs::set_permissions(folder, private).doing("make private", folder)
}

/// For a folder under one that anybody can write in, as `/dev/shm` is. Whoever came there first after a boot
/// could have left a link to overwrite the seed through, or a witness that vouches for an old disk.
pub(super) fn require_untouched(folder: &Path) -> Result<()> {
    let real = folder.canonicalize().doing("resolve", folder)?;
    let named = std::path::absolute(folder).doing("resolve", folder)?;
    for step in named.ancestors().chain(real.ancestors()) {
        require_trusted_owner(step, &fs::symlink_metadata(step).doing("inspect", step)?)?;
    }
    for entry in fs::read_dir(folder).doing("list", folder)? {
        let entry = entry.doing("list", folder)?;
        let found = entry.metadata().doing("inspect", &entry.path())?;
        require_trusted_owner(&entry.path(), &found)?;
        if found.is_symlink() {
            return Err(Error::Foreign(entry.path()));
        }
    }
    Ok(())
}

/// Closing one of these would break the host's other programs.
fn is_the_hosts(folder: &Path) -> bool {
    let shared =
        ["/", "/dev", "/dev/shm", "/home", "/mnt", "/run", "/srv", "/tmp", "/var", "/var/lib", "/var/tmp"];
    shared.iter().any(|shared| folder == Path::new(shared))
}

/// Comes before anything is made, since the service could not use a witness or a store that root had left.
pub fn require_stores_user(data: &Path) -> Result<()> {
    let data = std::path::absolute(data).doing("resolve", data)?;
    let nearest = data.ancestors().find_map(|folder| Some((folder, fs::metadata(folder).ok()?)));
    nearest.filter(|_| geteuid().is_root()).map_or(Ok(()), |(folder, found)| require_own(folder, &found))
}

fn require_own(path: &Path, found: &Metadata) -> Result<()> {
    let (owner, user) = (found.uid(), geteuid().as_raw());
    if [0, user].contains(&owner) {
        Ok(())
    } else {
        Err(Error::OtherOwner { path: path.to_owned(), owner, user })
    }
}

fn require_trusted_owner(path: &Path, found: &Metadata) -> Result<()> {
    require_own(path, found).map_err(|_| Error::Foreign(path.to_owned()))
}
