//! The history table, with the gaps that damage has left in it.
//!
//! A row is lost in only one way: its file is discarded. A head that lists the gap is durable before that. A part
//! that could not be read is kept until it can be, or until a checkpoint holds its rows from elsewhere.

use std::{
    collections::BTreeMap,
    iter,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use quorum::{Gap, Gaps};
use rand::seq::IteratorRandom;

use crate::{
    Error, Result,
    frame::Link,
    medium::{Edit, Order, Part, Salvage, Table},
    missing::Missing,
    rows::{self, HEAD},
    sealed::encode,
};

/// Each may add a run to the table, which has room for only so many.
const FLAWS_AT_A_TIME: usize = 64;
/// Salvaged rows are committed together until they take this much memory.
const BYTES_AT_A_TIME: usize = 32 << 20;

pub(crate) struct StoredHistory {
    pub table: Arc<dyn Table>,
    /// The table's generation after the last shipments, or 0 once the log names it.
    pub adopted: AtomicU64,
    /// What stops the whole store.
    pub failure: OnceLock<String>,
    /// The frame in the head. Held while the head is written.
    link: Mutex<Link>,
    missing: Mutex<Lists>,
}

/// Mended rows reach the table with a checkpoint, so a gap closes in the head only then.
struct Lists {
    now: Missing,
    at_last_freeze: Missing,
    in_head: Missing,
}

impl Lists {
    fn each(&mut self) -> impl Iterator<Item = &mut Missing> {
        [&mut self.now, &mut self.at_last_freeze, &mut self.in_head].into_iter()
    }
}

pub(crate) fn head(link: Link, missing: &Missing) -> Edit {
    (HEAD.to_vec(), Some([encode(&link), missing.to_bytes()].concat()))
}

fn read_head(table: &dyn Table) -> Result<Option<(Link, Missing)>> {
    let parse =
        |mut bytes: &[u8]| std::io::Result::Ok((Link::deserialize(&mut bytes)?, Missing::from_bytes(bytes)?));
    let mut head = None;
    let scanned = table.scan(HEAD, HEAD, Order::Ascending, &mut |_, value| {
        head = Some(parse(value).map_err(|cause| Error::Unreadable(format!("the history's head: {cause}")))?);
        Ok(false)
    });
    match scanned {
        Err(Error::Damaged(_)) => Ok(None),
        scanned => scanned.map(|()| head),
    }
}

fn is_batch(salvages: &[Salvage]) -> bool {
    let entries = salvages.iter().flat_map(|salvage| &salvage.entries);
    entries.map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum::<usize>()
        >= BYTES_AT_A_TIME
}

impl StoredHistory {
    /// `chain` is the checkpoint's frame and each one after it. With a head that is not among them, any row may
    /// be missing. Also says whether the head is beyond them, which shows that the log has lost frames.
    pub fn open(table: Arc<dyn Table>, chain: &[Link]) -> Result<(Self, bool)> {
        let head = read_head(&*table)?;
        let link = head.as_ref().map(|(link, _)| *link).filter(|link| link.number >= chain[0].number);
        let is_ahead = link.is_some_and(|link| !chain.contains(&link));
        let mut now = head.map(|(_, missing)| missing).unwrap_or_default();
        let link = link.filter(|_| !is_ahead).unwrap_or_else(|| {
            tracing::error!("the history is old or has lost its head, and will be copied from the others");
            now.open(Gap::EVERYTHING);
            chain[0]
        });
        let lists = Lists { at_last_freeze: now.clone(), in_head: now.clone(), now };
        Ok((
            Self {
                table,
                adopted: AtomicU64::new(0),
                failure: OnceLock::new(),
                link: Mutex::new(link),
                missing: Mutex::new(lists),
            },
            is_ahead,
        ))
    }

    /// For work on shipments. Their rows then go with the record, and meet any damage or full disk in the usual way.
    pub fn unless_failed<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| error.is_fatal().then(|| self.failure.set(error.to_string()))).ok()
    }

    pub fn with_missing<T>(&self, read: impl FnOnce(&Missing) -> T) -> T {
        read(&self.missing.lock().now)
    }

    pub fn gaps(&self) -> Gaps {
        let has_flaws = self.table.has_flaws();
        let mut gaps = self.with_missing(|missing| {
            let mut gaps = missing.gaps().clone();
            gaps.is_provisional = has_flaws || missing.unread_within(Gap::EVERYTHING).next().is_some();
            gaps
        });
        // Read afterwards, so that no file whose damage these gaps reflect is still in use if this is false.
        gaps.is_salvaging = self.table.has_flaws();
        gaps
    }

    /// Whether the head lists what has been mended, so that the next start would mend it again.
    pub fn head_is_outdated(&self) -> bool {
        let Lists { now, at_last_freeze, .. } = &*self.missing.lock();
        now.gaps().list().is_empty() && !at_last_freeze.gaps().list().is_empty()
    }

    /// For a gap that the log holds, which the next checkpoint's head takes over.
    pub fn open_gap(&self, gap: Gap) {
        self.missing.lock().now.open(gap);
    }

    pub fn close(&self, era: u64, gap: Gap) {
        let now = &mut self.missing.lock().now;
        if now.gaps().era == era && !now.gaps().list().is_empty() {
            now.close(gap);
            if now.gaps().list().is_empty() {
                tracing::info!("the history is mended");
            }
        }
    }

    /// Call when a checkpoint takes its rows.
    pub fn freeze(&self) {
        let lists = &mut *self.missing.lock();
        lists.at_last_freeze.clone_from(&lists.now);
    }

    /// Commits a checkpoint's rows.
    pub fn commit(&self, link: Link, rows: impl Iterator<Item = Result<Edit>>) -> Result<()> {
        let mut stored = self.link.lock();
        let missing = self.missing.lock().at_last_freeze.clone();
        self.table.commit(&mut iter::once(Ok(head(link, &missing))).chain(rows))?;
        (*stored, self.missing.lock().in_head) = (link, missing);
        Ok(())
    }

    /// Writes again what can be read of each damaged file, and leaves gaps for the rest.
    pub fn salvage(&self) -> Result<()> {
        let link = self.link.lock();
        let (flaws, mut salvages) =
            (Vec::from_iter(self.table.flaws().into_iter().take(FLAWS_AT_A_TIME)), Vec::new());
        for &flaw in &flaws {
            let salvage = self.table.salvage(flaw)?;
            let (kept, gaps, unread) = (salvage.entries.len(), salvage.lost.len(), salvage.unread.len());
            tracing::warn!(?flaw, kept, gaps, unread, "the history is damaged");
            salvages.push(salvage);
            if is_batch(&salvages) {
                self.commit_salvages(*link, &[], std::mem::take(&mut salvages))?;
            }
        }
        self.commit_salvages(*link, &[], salvages)?;
        // Together and last: this opens the other files again, and one with a damaged index is then lost whole.
        self.table.discard(&flaws)
    }

    /// Takes back some of the unread parts that can be read again, and deletes those that are no longer needed.
    pub fn reread(&self) -> Result<()> {
        let tried = self.with_missing(|missing| {
            missing.unread_within(Gap::EVERYTHING).cloned().choose_multiple(&mut rand::rng(), FLAWS_AT_A_TIME)
        });
        let (mut parts, mut salvages) = (Vec::new(), Vec::new());
        for unread in tried {
            if let Some(salvage) = self.table.reread(&unread)? {
                parts.push(unread.part);
                salvages.push(salvage);
                if is_batch(&salvages) {
                    break;
                }
            }
        }
        let link = self.link.lock();
        if !parts.is_empty() {
            self.table.restore(&parts)?;
            self.commit_salvages(*link, &parts, salvages)?;
            tracing::info!(parts = parts.len(), "history that could not be read is back");
        }
        let spent = Vec::from_iter(self.missing.lock().in_head.spent().cloned());
        for part in spent {
            self.table.forget(&part)?;
            self.missing.lock().each().for_each(|missing| missing.forget(&part));
        }
        Ok(())
    }

    /// For a store with no upkeep: salvages and rereads for as long as that brings anything back.
    pub fn take_back_all(&self) -> Result<()> {
        let left = || {
            let unread = self.with_missing(|missing| missing.unread_within(Gap::EVERYTHING).count());
            (self.table.flaws().len(), unread)
        };
        let mut before = None;
        while left() > (0, 0) && before.replace(left()).is_none_or(|before| left() < before) {
            // A flaw that cannot be salvaged yet must not keep other rows from coming back.
            self.salvage().and(self.reread())?;
        }
        Ok(())
    }

    /// `link` must be locked. Readers hear of the result only once the rows are there.
    fn commit_salvages(&self, link: Link, reread: &[Part], mut salvages: Vec<Salvage>) -> Result<()> {
        if salvages.is_empty() {
            return Ok(());
        }
        let mut in_head = self.missing.lock().in_head.clone();
        in_head.note(reread, &salvages);
        let entries = salvages.iter_mut().flat_map(|salvage| salvage.entries.drain(..));
        let rows = BTreeMap::from_iter(entries.filter(|(key, _)| rows::parse_key(key).is_some()));
        self.table.commit_salvaged(&mut iter::once(head(link, &in_head)).chain(rows).map(Ok))?;
        self.missing.lock().each().for_each(|missing| missing.note(reread, &salvages));
        Ok(())
    }
}
