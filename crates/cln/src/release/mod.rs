//! Decides whether the connector can run with an installed Core Lightning.
//!
//! The messages between its daemons are internal, and point releases have changed them. So a recording of one
//! `channeld` is played to the installed one, which must answer with the same bytes in the same order.

pub mod profile;
mod replay;

use std::{path::Path, sync::OnceLock};

use anyhow::{Context, Result, bail, ensure};

use self::profile::Profile;
use crate::{
    folder,
    protocol::daemon::Layout,
    stock::{self, Daemon},
};

/// Each line with its first point release. The replay sees neither `lightningd` nor `onchaind`, so a new line has to be read.
const LINES: [(&str, u32); 2] = [("26.06", 10), ("26.12", 0)];

static LAYOUT: OnceLock<Layout> = OnceLock::new();

pub struct Passed {
    pub version: String,
    pub profile: Profile,
}

/// The signer's first act. `lightningd` has not opened its database by then, so a refusal leaves that unmigrated.
pub fn admit_running() -> Result<()> {
    let passed = check(&stock::folder()?, own_profile(Path::new(folder::NAME))?)?;
    _ = LAYOUT.set(passed.profile.layout);
    Ok(())
}

pub fn layout() -> Layout {
    *LAYOUT.get().expect("the signer checks the release first")
}

/// The one that `setup --profile` has put into the connector's folder.
pub fn own_profile(folder: &Path) -> Result<Option<Profile>> {
    let path = folder.join(folder::PROFILE);
    path.exists().then(|| Profile::load(&path)).transpose()
}

/// `stock` is the folder of the daemons.
pub fn check(stock: &Path, own: Option<Profile>) -> Result<Passed> {
    let version = Daemon::Channeld.version(stock)?;
    admit_version(&version)?;
    let mut profiles = Vec::from_iter(own.into_iter().chain(Profile::shipped()));
    // The likeliest first, so that no daemon has to fail on a usual start.
    profiles.sort_by_key(|profile| split(&profile.release).map(|it| it.0) != split(&version).map(|it| it.0));
    let mut failures = Vec::new();
    for profile in profiles {
        match replay::play(&stock.join(Daemon::Channeld.program()), &profile) {
            Ok(()) => return Ok(Passed { version, profile }),
            Err(cause) => failures.push(format!("against the recording of {}, {cause:#}", profile.release)),
        }
    }
    bail!(
        "the channeld of Core Lightning {version} fails the replay: {}. Go back to the earlier release, or give \
         `setup --profile` a recording of this one",
        failures.join("; ")
    )
}

fn admit_version(version: &str) -> Result<()> {
    let known = LINES.map(|(line, first)| format!("{line}.{first} and later {line}.x")).join(", or ");
    let refusal = || {
        format!("Core Lightning {version} needs another release of quorumwatch: this one runs with {known}")
    };
    let (line, point) = split(version).with_context(refusal)?;
    ensure!(LINES.iter().any(|(known, first)| line == *known && point >= *first), refusal());
    Ok(())
}

/// A packager's suffix is passed over. A release candidate has no line.
fn split(version: &str) -> Option<(&str, u32)> {
    let release = version.trim_start_matches('v').split(['-', '+']).next()?;
    match release.rsplit_once('.')? {
        (line, point) if line.contains('.') => Some((line, point.parse().ok()?)),
        _ => Some((release, 0)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lines_that_were_read_are_admitted() {
        for version in ["v26.12", "v26.12.2", "26.12.31", "v26.06.10", "v26.06.12-modded"] {
            admit_version(version).unwrap();
        }
        for version in ["v26.06", "v26.06.9", "v26.04.2", "v26.12rc1", "v26.12.2rc1", "v27.03", "v26.120", ""]
        {
            assert!(admit_version(version).is_err(), "{version}");
        }
    }
}
