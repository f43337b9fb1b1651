//! What members tell each other of certificates in a handshake: which ones they hold, and which are revoked.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, MutexGuard};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::watch;

use crate::{
    ConfigError, IDENTITY_FILE, Identity, Member, RotationStep, TRUSTED_FILE,
    files::{InFile, read_text, write_private},
};

/// In a replica's data folder, and in the authority's.
const REVOKED_FILE: &str = "revoked";

/// For each member that has had a revocation, the lowest series that is still valid.
pub type LeastSeries = Vec<(Member, u64)>;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    /// Believed only of a replica.
    pub least_series: LeastSeries,
    /// A client's own. In a survey, the replica's own and what its clients have shown it.
    pub holdings: Vec<(Member, Holdings)>,
    /// Tells the caller from others that have a copy of its bundle.
    pub(crate) process: u64,
}

impl Papers {
    pub(crate) fn of_this_process() -> Self {
        static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);
        Self { process: *PROCESS, ..Self::default() }
    }
}

/// The files that callers have shown a replica: an operator's last, and those of each process of a node for as long as
/// it is connected. So a command that is given another copy of a node's bundle says nothing for the node itself.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<HashMap<(Member, Option<u64>), Sighting>>);

/// A connection holds its caller's.
pub(crate) type Sighting = Arc<Mutex<Holdings>>;

impl Sightings {
    pub fn note(&self, member: Member, process: u64, held: Holdings) -> Sighting {
        let mut all = self.current();
        let key = (member, member.node().map(|_| process));
        let sighting = all.entry(key).or_insert_with(|| Arc::new(Mutex::new(held.clone())));
        *sighting.lock() = held;
        sighting.clone()
    }

    pub fn all(&self) -> Vec<(Member, Holdings)> {
        let all = self.current();
        let distinct: HashSet<_> =
            all.iter().map(|((member, _), held)| (*member, held.lock().clone())).collect();
        distinct.into_iter().collect()
    }

    fn current(&self) -> MutexGuard<'_, HashMap<(Member, Option<u64>), Sighting>> {
        let mut all = self.0.lock();
        all.retain(|(_, process), sighting| process.is_none() || Arc::strong_count(sighting) > 1);
        all
    }
}

/// The authorities behind a bundle's two `.pem` files, each by a hash of its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub issuer: [u8; 4],
    /// The oldest first.
    trusted: Vec<[u8; 4]>,
}

impl Holdings {
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        let (identity, trusted) = (bundle.join(IDENTITY_FILE), bundle.join(TRUSTED_FILE));
        let issuer = issuer_of(&CertificateDer::from_pem_file(&identity).in_file(&identity)?, &identity)?;
        let authorities = CertificateDer::pem_file_iter(&trusted).in_file(&trusted)?;
        let authorities = authorities.map(|authority| issuer_of(&authority.in_file(&trusted)?, &trusted));
        Ok(Self { issuer, trusted: authorities.collect::<Result<_, _>>()? })
    }

    /// The last step that they show. Files that were never rotated look as they do after the third.
    pub fn step(&self) -> RotationStep {
        match self.trusted[..] {
            [old, _] if old == self.issuer => RotationStep::Introduced,
            [_, _] => RotationStep::Reissued,
            _ => RotationStep::Retired,
        }
    }

    /// No bundle has more, and a caller must not be able to fill a survey.
    pub(crate) fn is_plausible(&self) -> bool {
        self.trusted.len() <= 3
    }
}

fn issuer_of(certificate: &[u8], path: &Path) -> Result<[u8; 4], ConfigError> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).in_file(path)?;
    let hash = blake3::hash(parsed.issuer().as_raw());
    Ok(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// The revocations that one member knows of. They only ever grow. The default stores nothing.
#[derive(Default)]
pub(crate) struct Revocations {
    least_series: watch::Sender<HashMap<Member, u64>>,
    /// Locked while it is written.
    file: Mutex<Option<PathBuf>>,
}

impl Revocations {
    pub fn kept_in(folder: &Path) -> Self {
        Self { file: Mutex::new(Some(folder.join(REVOKED_FILE))), ..Self::default() }
    }

    pub fn load(&self) -> Result<(), ConfigError> {
        let Some(path) = self.file.lock().clone().filter(|path| path.exists()) else { return Ok(()) };
        for words in Vec::from_iter(read_text(&path)?.split_whitespace()).chunks(2) {
            let entry = Member::from_label(words[0]).zip(words.get(1).and_then(|series| series.parse().ok()));
            self.learn([entry.ok_or_else(|| ConfigError::new(&path, "it is damaged"))?]);
        }
        Ok(())
    }

    pub fn save(&self) -> Result<(), ConfigError> {
        let Some(path) = &*self.file.lock() else { return Ok(()) };
        let lines = self.all().into_iter().map(|(member, series)| format!("{} {series}\n", member.label()));
        write_private(path, &lines.collect::<String>())
    }

    /// Returns those that were news.
    pub fn learn(&self, told: impl IntoIterator<Item = (Member, u64)>) -> Vec<Member> {
        let mut news = Vec::new();
        self.least_series.send_if_modified(|least| {
            for (member, series) in told {
                if series > least.get(&member).copied().unwrap_or(0) {
                    least.insert(member, series);
                    news.push(member);
                }
            }
            !news.is_empty()
        });
        news
    }

    pub fn all(&self) -> LeastSeries {
        self.least_series.borrow().clone().into_iter().collect()
    }

    pub fn least_series(&self, member: Member) -> u64 {
        self.least_series.borrow().get(&member).copied().unwrap_or(0)
    }

    pub fn covers(&self, identity: &Identity) -> bool {
        identity.series < self.least_series(identity.member)
    }

    pub fn subscribe(&self) -> watch::Receiver<HashMap<Member, u64>> {
        self.least_series.subscribe()
    }
}
