//! Core Lightning's own daemons, and what `lightningd` hands to whatever it starts in their place.

use std::{
    os::fd::{FromRawFd, OwnedFd, RawFd},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

use crate::folder;

#[derive(Clone, Copy)]
pub enum Daemon {
    Hsmd,
    Channeld,
    Onchaind,
    Openingd,
}

impl Daemon {
    pub const ALL: [Self; 4] = [Self::Hsmd, Self::Channeld, Self::Onchaind, Self::Openingd];

    pub fn name(self) -> &'static str {
        match self {
            Self::Hsmd => "hsmd",
            Self::Channeld => "channeld",
            Self::Onchaind => "onchaind",
            Self::Openingd => "openingd",
        }
    }

    pub fn program(self) -> String {
        format!("lightning_{}", self.name())
    }

    /// The stock daemon, with this process's arguments.
    pub fn command(self) -> Result<Command> {
        let mut command = Command::new(folder()?.join(self.program()));
        command.args(std::env::args_os().skip(1));
        Ok(command)
    }

    pub fn version(self, stock: &Path) -> Result<String> {
        let program = stock.join(self.program());
        let said = Command::new(&program).arg("--version").output();
        let said = said.with_context(|| format!("cannot run {program:?}"))?.stdout;
        Ok(String::from_utf8_lossy(&said).trim().to_owned())
    }

    /// `lightningd` stops at any answer but its own version.
    pub fn print_version(self) -> Result<()> {
        println!("{}", self.version(&folder()?)?);
        Ok(())
    }
}

/// Where that `lightningd` looks for its daemons.
pub fn folder_of(lightningd: &Path) -> Option<PathBuf> {
    let places = [".", "../libexec/c-lightning"].map(|place| lightningd.with_file_name(place));
    places.into_iter().find(|place| place.join(Daemon::Hsmd.program()).is_file())?.canonicalize().ok()
}

/// That of the `lightningd` which has started this process, so that an upgrade may go into another folder. Under a
/// wrapper it is the one that `setup` found.
pub fn folder() -> Result<PathBuf> {
    let parent = std::fs::read_link(format!("/proc/{}/exe", std::os::unix::process::parent_id()));
    match parent.ok().and_then(|program| folder_of(&program)) {
        Some(found) => Ok(found),
        None => folder::path(folder::STOCK)
            .canonicalize()
            .context("cannot find Core Lightning's own daemons: run `quorumwatch-cln setup` again"),
    }
}

/// Takes a descriptor that `lightningd` has passed. Call it once for each, before anything is opened.
#[allow(unsafe_code)]
pub(crate) fn inherited(number: RawFd) -> Result<OwnedFd> {
    let is_open = Path::new("/proc/self/fd").join(number.to_string()).is_symlink();
    ensure!(is_open, "only lightningd starts the program under this name");
    // SAFETY: it is open, and nothing else in this process knows of it yet.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}
