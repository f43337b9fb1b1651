//! Core Lightning's own daemons, and what `lightningd` hands to whatever it starts in their place.

use std::{
    os::fd::{FromRawFd, OwnedFd, RawFd},
    path::Path,
    process::Command,
};

use anyhow::{Context, Result, ensure};

use crate::folder;

/// The messages between the daemons are internal, and have changed in a point release.
pub const TESTED_VERSIONS: [&str; 1] = ["v26.12.1"];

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
    pub fn command(self) -> Command {
        let here = std::env::current_dir().unwrap_or_default();
        let mut command = Command::new(here.join(folder::path(folder::STOCK)).join(self.program()));
        command.args(std::env::args_os().skip(1));
        command
    }

    pub fn tested_version(self, stock: &Path) -> Result<String> {
        let program = stock.join(self.program());
        let said = Command::new(&program).arg("--version").output();
        let said = said.with_context(|| format!("cannot run {program:?}"))?.stdout;
        let version = String::from_utf8_lossy(&said).trim().to_owned();
        ensure!(
            TESTED_VERSIONS.contains(&version.as_str()),
            "Core Lightning {version} is untested: this connector runs only with {}",
            TESTED_VERSIONS.join(", ")
        );
        Ok(version)
    }

    /// `lightningd` stops at any answer but its own version, and quotes it.
    pub fn print_version(self) -> Result<()> {
        println!("{}", self.tested_version(&folder::path(folder::STOCK))?);
        Ok(())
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
