//! Seals `hsm_secret` with a prefix that the stock signer rejects, so that a start without the connector ends before
//! it opens the database or meets a peer.
//!
//! The file is never missing or partial, since the node would make a new secret in its place. The seal hides nothing.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::{fd::AsRawFd, unix::fs::symlink},
    path::Path,
    process::{Child, Command},
};

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::{Hash, sha256};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::folder;

pub const FILE: &str = "hsm_secret";
const SEAL_BYTES: usize = 128;
/// After these the stock signer expects a mnemonic.
const ZEROS: [u8; 32] = [0; 32];
const WORD: &str = "quorumwatch";

/// It has a fingerprint of the bundle's name, which so travels with the secret.
fn seal_of(bundle: &str) -> Vec<u8> {
    let fingerprint = hex::encode(&sha256::Hash::hash(bundle.as_bytes())[..8]);
    let notice = format!("{WORD} {fingerprint} guards this node. The secret begins at byte {SEAL_BYTES}.");
    [&ZEROS, format!("{notice:95}\n").as_bytes()].concat()
}

/// The seal, which is empty if there is none, and the secret.
fn split(contents: &[u8]) -> (&[u8], &[u8]) {
    let is_sealed = contents.strip_prefix(&ZEROS).is_some_and(|rest| rest.starts_with(WORD.as_bytes()));
    contents.split_at_checked(SEAL_BYTES).filter(|_| is_sealed).unwrap_or((&[], contents))
}

pub fn seal(bundle: &str) -> Result<()> {
    replace_seal(Path::new(FILE), &seal_of(bundle))
        .context("cannot seal hsm_secret, whose folder must be writable for this one start")
}

pub fn unseal() -> Result<()> {
    replace_seal(Path::new(FILE), &[]).context("cannot unseal hsm_secret")
}

pub fn is_sealed_for(bundle: &str) -> Result<bool> {
    read_seal(Path::new(FILE)).map(|seal| seal == seal_of(bundle))
}

pub fn is_sealed(path: &Path) -> Result<bool> {
    read_seal(path).map(|seal| !seal.is_empty())
}

fn read_seal(path: &Path) -> Result<Vec<u8>> {
    Ok(split(&fs::read(path).context("cannot read hsm_secret")?).0.to_vec())
}

fn replace_seal(path: &Path, seal: &[u8]) -> Result<()> {
    // A link stays one, so that the secret stays on the disk that was chosen for it.
    let path = path.canonicalize()?;
    let (folder, contents) = (path.parent().context("it is in no folder")?, fs::read(&path)?);
    let (old, secret) = split(&contents);
    if old == seal {
        return Ok(());
    }
    // One name, so that a crash leaves no copy which the next try does not remove.
    let name = ".hsm_secret.new";
    _ = fs::remove_file(folder.join(name));
    let mut new = tempfile::Builder::new().prefix(name).rand_bytes(0).tempfile_in(folder)?;
    wire::inherit_owner(new.as_file(), Some(&path))?;
    new.write_all(&[seal, secret].concat())?;
    new.as_file().set_permissions(fs::metadata(&path)?.permissions())?;
    new.as_file().sync_all()?;
    ensure!(split(&fs::read(new.path())?) == (seal, secret), "its copy reads back changed");
    new.persist(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}

/// The stock signer reads a sealed secret from memory, through a link in the connector's folder.
pub fn spawn_with_it(mut hsmd: Command) -> Result<Child> {
    let contents = match fs::read(FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        contents => contents.context("cannot read hsm_secret")?,
    };
    let (seal, secret) = split(&contents);
    take_back();
    if seal.is_empty() {
        return Ok(hsmd.spawn()?);
    }
    let mut plain = File::from(memfd_create(FILE, MemfdFlags::empty())?);
    plain.write_all(secret)?;
    symlink(format!("/proc/self/fd/{}", plain.as_raw_fd()), folder::path(FILE))?;
    Ok(hsmd.current_dir(folder::NAME).spawn()?)
}

/// Once it has been read. To any other program the link would show one of its own files.
pub fn take_back() {
    if folder::path(FILE).is_symlink() {
        _ = fs::remove_file(folder::path(FILE));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn every_kind_of_secret_comes_back_whole_and_stays_where_it_was() -> Result<()> {
        let mnemonic = |hash: [u8; 32]| [&hash[..], "abandon ".repeat(23).as_bytes(), b"art"].concat();
        for secret in [vec![7; 32], vec![0; 32], vec![9; 73], mnemonic(ZEROS), mnemonic([5; 32])] {
            let (home, vault) = (tempfile::tempdir()?, tempfile::tempdir()?);
            let (link, file) = (home.path().join(FILE), vault.path().join("secret"));
            fs::write(&file, &secret)?;
            fs::set_permissions(&file, PermissionsExt::from_mode(0o400))?;
            symlink(&file, &link)?;
            fs::write(vault.path().join(".hsm_secret.new"), "what a crash has left")?;
            for seal in [seal_of("one"), seal_of("one"), seal_of("another"), Vec::new(), Vec::new()] {
                replace_seal(&link, &seal)?;
                assert!([0, SEAL_BYTES].contains(&seal.len()));
                assert_eq!(fs::read(&file)?, [&seal[..], &secret].concat());
                assert_eq!(fs::metadata(&file)?.permissions().mode() & 0o777, 0o400);
                assert!(link.is_symlink() && fs::read_dir(&vault)?.count() == 1);
            }
        }
        Ok(())
    }

    #[test]
    fn a_seal_that_cannot_be_written_leaves_the_secret() -> Result<()> {
        let home = tempfile::tempdir()?;
        let file = home.path().join(FILE);
        fs::write(&file, [7; 32])?;
        fs::create_dir(home.path().join(".hsm_secret.new"))?;
        assert!(replace_seal(&file, &seal_of("one")).is_err());
        assert_eq!(fs::read(&file)?, [7; 32]);
        Ok(())
    }
}
