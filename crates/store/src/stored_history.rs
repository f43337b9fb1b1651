//! The history table, with the gaps that damage has left in it.
//!
//! A row is lost in only one way: its file is discarded. A head that lists the gap is durable before that.

use std::{
    iter,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use quorum::{Gap, Gaps};

use crate::{
    Error, Result,
    frame::Link,
    medium::{Edit, Order, Table},
    rows::{self, HEAD},
    sealed::encode,
};

/// Each adds a run to the table, which has room for only so many.
const FLAWS_AT_A_TIME: usize = 64;

pub(crate) struct StoredHistory {
    pub table: Arc<dyn Table>,
    /// The table's generation after the last shipments, or 0 once the log names it.
    pub adopted: AtomicU64,
    /// What stops the whole store.
    pub failure: OnceLock<String>,
    /// The frame in the head. Held while the head is written.
    link: Mutex<Link>,
    gaps: Mutex<GapLists>,
}

/// Mended rows reach the table with a checkpoint, so a gap closes in the head only then.
struct GapLists {
    now: Gaps,
    at_last_freeze: Gaps,
    in_head: Gaps,
}

pub(crate) fn head(link: Link, gaps: &[Gap]) -> Edit {
    let listed = gaps.iter().flat_map(encode);
    (HEAD.to_vec(), Some(encode(&link).into_iter().chain(listed).collect()))
}

fn read_head(table: &dyn Table) -> Result<Option<(Link, Vec<Gap>)>> {
    let parse = |mut bytes: &[u8]| {
        let (link, mut gaps) = (Link::deserialize(&mut bytes)?, Vec::new());
        while !bytes.is_empty() {
            gaps.push(Gap::deserialize(&mut bytes)?);
        }
        std::io::Result::Ok((link, gaps))
    };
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

impl StoredHistory {
    /// `chain` is the checkpoint's frame and each one after it. With a head that is not among them, any row may
    /// be missing. Also says whether the head is beyond them, which shows that the log has lost frames.
    pub fn open(table: Arc<dyn Table>, chain: &[Link]) -> Result<(Self, bool)> {
        let mut head = read_head(&*table)?.filter(|(link, _)| link.number >= chain[0].number);
        let is_ahead = head.take_if(|(link, _)| !chain.contains(link)).is_some();
        let (link, listed) = head.unwrap_or_else(|| {
            tracing::error!("the history is old or has lost its head, and will be copied from the others");
            (chain[0], vec![Gap::EVERYTHING])
        });
        let mut now = Gaps::default();
        if !listed.is_empty() {
            now.open(listed);
        }
        let gaps = GapLists { at_last_freeze: now.clone(), in_head: now.clone(), now };
        Ok((
            Self {
                table,
                adopted: AtomicU64::new(0),
                failure: OnceLock::new(),
                link: Mutex::new(link),
                gaps: Mutex::new(gaps),
            },
            is_ahead,
        ))
    }

    /// For work on shipments. Their rows then go with the record, and meet any damage or full disk in the usual way.
    pub fn unless_failed<T>(&self, result: Result<T>) -> Option<T> {
        let is_lasting = |error: &Error| !error.is_passing() && !matches!(error, Error::Damaged(_));
        result.map_err(|error| is_lasting(&error).then(|| self.failure.set(error.to_string()))).ok()
    }

    pub fn with_gaps<T>(&self, read: impl FnOnce(&Gaps) -> T) -> T {
        read(&self.gaps.lock().now)
    }

    pub fn is_damaged(&self) -> bool {
        self.table.has_flaws() || self.with_gaps(|gaps| !gaps.list().is_empty())
    }

    /// Whether the head lists gaps though all are mended, so that the next start would mend them again.
    pub fn head_is_outdated(&self) -> bool {
        let gaps = self.gaps.lock();
        gaps.now.list().is_empty() && !gaps.at_last_freeze.list().is_empty()
    }

    pub fn close(&self, era: u64, gap: Gap) {
        let now = &mut self.gaps.lock().now;
        if now.era == era && !now.list().is_empty() {
            now.close(gap);
            if now.list().is_empty() {
                tracing::info!("the history is mended");
            }
        }
    }

    /// Call when a checkpoint takes its rows.
    pub fn freeze(&self) {
        let gaps = &mut *self.gaps.lock();
        gaps.at_last_freeze.clone_from(&gaps.now);
    }

    /// Commits a checkpoint's rows.
    pub fn commit(&self, link: Link, rows: impl Iterator<Item = Result<Edit>>) -> Result<()> {
        let mut stored = self.link.lock();
        let gaps = self.gaps.lock().at_last_freeze.clone();
        self.table.commit(&mut iter::once(Ok(head(link, gaps.list()))).chain(rows))?;
        (*stored, self.gaps.lock().in_head) = (link, gaps);
        Ok(())
    }

    /// Writes again what can be read of each damaged file, and leaves gaps for the rest.
    pub fn salvage(&self) -> Result<()> {
        let link = self.link.lock();
        let flaws = Vec::from_iter(self.table.flaws().into_iter().take(FLAWS_AT_A_TIME));
        for &flaw in &flaws {
            let salvage = self.table.salvage(flaw)?;
            let lost: Vec<_> = salvage.lost.iter().filter_map(rows::gap).collect();
            tracing::warn!(?flaw, kept = salvage.entries.len(), gaps = lost.len(), "the history is damaged");
            let head = {
                let GapLists { now, at_last_freeze, in_head } = &mut *self.gaps.lock();
                [now, at_last_freeze, &mut *in_head].into_iter().for_each(|gaps| gaps.open(lost.clone()));
                head(*link, in_head.list())
            };
            let rows = salvage.entries.into_iter().filter(|(key, _)| key != HEAD);
            self.table.commit(&mut iter::once(head).chain(rows).map(Ok))?;
        }
        // Together and last: this opens the other files again, and one with a damaged index is then lost whole.
        self.table.discard(&flaws)
    }
}
