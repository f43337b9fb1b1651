//! Which certificates are revoked. A certificate states a series, and revokes its member's lower ones.
//!
//! Replicas compare their lists in each handshake, and hang up on each other when either learns more. So a link that
//! is up has carried every revocation that either end knows.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use tracing::info;

use crate::{
    ConfigError, Identity, Link, LinkError, Member,
    files::{read_text, write_private},
};

/// In a replica's data folder, and in the authority's.
pub const REVOKED_FILE: &str = "revoked";

/// For each member that has had a revocation, the lowest series that is still valid.
pub type LeastSeries = BTreeMap<Member, u64>;

/// They only ever grow. The default stores nothing.
#[derive(Default)]
pub(crate) struct Revocations {
    known: Mutex<Known>,
    /// With what it holds. Locked while it is written.
    file: Mutex<Option<(PathBuf, LeastSeries)>>,
}

#[derive(Default)]
struct Known {
    least: LeastSeries,
    links: Vec<(Far, Link)>,
}

/// The other end of a link.
pub(crate) enum Far {
    Client(Identity),
    /// With what both ends knew after the handshake.
    Replica(LeastSeries),
}

impl Far {
    fn check(&self, least: &LeastSeries) -> Result<(), LinkError> {
        match self {
            Self::Client(its) if least.get(&its.member).is_some_and(|least| its.series < *least) => {
                Err(LinkError::Revoked(its.member))
            }
            Self::Replica(shared) if shared != least => Err(LinkError::Closed),
            _ => Ok(()),
        }
    }
}

impl Revocations {
    pub fn kept_in(folder: &Path) -> Self {
        Self { file: Mutex::new(Some((folder.join(REVOKED_FILE), LeastSeries::new()))), ..Self::default() }
    }

    pub fn load(&self) -> Result<(), ConfigError> {
        let mut file = self.file.lock();
        let Some((path, stored)) = file.as_mut().filter(|(path, _)| path.exists()) else { return Ok(()) };
        let text = read_text(path)?;
        let words = Vec::from_iter(text.split_whitespace());
        let entries = words.chunks(2).map(|pair| Member::from_label(pair[0]).zip(pair.get(1)?.parse().ok()));
        let mut entries =
            entries.collect::<Option<Vec<_>>>().ok_or_else(|| ConfigError::new(path, "it is damaged"))?;
        // The operator may have joined several lists, and the last of a member's entries stands.
        entries.sort_unstable();
        stored.extend(entries);
        self.known.lock().least = stored.clone();
        Ok(())
    }

    /// Returns what a restart will find.
    pub fn save(&self) -> Result<LeastSeries, ConfigError> {
        let mut file = self.file.lock();
        let Some((path, stored)) = &mut *file else { return Ok(LeastSeries::new()) };
        let all = self.all();
        if all != *stored {
            let lines = all.iter().map(|(member, series)| format!("{} {series}\n", member.label()));
            write_private(path, &lines.collect::<String>())?;
            stored.clone_from(&all);
        }
        Ok(all)
    }

    /// Returns whether any was news.
    pub fn learn(&self, told: impl IntoIterator<Item = (Member, u64)>) -> bool {
        let Known { least, links } = &mut *self.known.lock();
        let mut has_news = false;
        for (member, series) in told {
            if series > least.get(&member).copied().unwrap_or(0) {
                info!(%member, "its earlier certificates are revoked");
                least.insert(member, series);
                has_news = true;
            }
        }
        if has_news {
            links.extract_if(.., |(far, _)| far.check(least).is_err()).for_each(|(_, link)| link.close());
        }
        has_news
    }

    pub fn all(&self) -> LeastSeries {
        self.known.lock().least.clone()
    }

    pub fn least_series(&self, member: Member) -> u64 {
        self.known.lock().least.get(&member).copied().unwrap_or(0)
    }

    pub fn check(&self, far: &Far) -> Result<(), LinkError> {
        far.check(&self.known.lock().least)
    }

    /// Refuses a link that a revocation has overtaken, and closes it once one does.
    pub fn guard(&self, far: Far, link: Link) -> Result<(), LinkError> {
        let mut known = self.known.lock();
        far.check(&known.least)?;
        known.links.retain(|(_, link)| !link.is_closed());
        known.links.push((far, link));
        Ok(())
    }
}
