//! Bringing a backup level with the cluster. A channel leaves it only for a tombstone, never for being absent.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use channel::{ChannelId, ChannelName, ChannelParams, Invalid};
use parking_lot::Mutex;
use quorum::{Birth, Refusal};
use writer::{Operation, Reply};

use super::{BackupError, Origin, file::BackupFile, format::Line};
use crate::{ChannelBrief, Error, NodeId, Operator, Pending, pages::LIST_PAGE, thread::Handle};

/// As many as a replica gives at a time.
const OPENINGS_AT_ONCE: usize = 256;
const READS_AT_ONCE: usize = 32;
const LINES_PER_FLUSH: usize = 4096;
/// A writer lists at most 25,000 channels a second, which leaves updates their turn. The replicas pace an operator.
pub(super) const WRITERS_PAUSE: Duration = Duration::from_millis(20);

/// It keeps no client alive.
pub(super) struct Source {
    pub client: Weak<Handle>,
    pub node: NodeId,
    /// After each page of the list and each round of reads. A quarter of it follows each page of openings.
    pub pause: Duration,
}

impl Source {
    fn ask<T>(&self, question: impl FnOnce(&Operator) -> Pending<T>) -> Result<Pending<T>, Error> {
        Ok(question(&Operator::on(self.client.upgrade().ok_or(Error::Stopped)?).of_node(self.node)))
    }

    pub fn refresh(&self, file: &Mutex<BackupFile>) -> Result<(), BackupError> {
        // While the cluster is away this is tried every second, and must not read the file each time.
        self.ask(|cluster| cluster.list(ChannelId(0), 1))?.wait()?;
        file.lock().tidy()?;
        let (mut obsolete, mut lacking, mut from) = (BTreeSet::new(), Vec::new(), Some(0));
        let named_early = BTreeSet::from_iter(file.lock().unopened());
        while let Some(first) = from {
            let page = self.ask(|cluster| cluster.list(ChannelId(first), LIST_PAGE))?.wait()?;
            from = page.last().and_then(|last| last.id.0.checked_add(1));
            let held = file.lock();
            obsolete.extend(
                page.iter().filter(|brief| brief.pruned && held.mentions(brief.id)).map(|brief| brief.id),
            );
            let is_lacking =
                |brief: &&ChannelBrief| brief.funding.is_some_and(|it| !held.holds(brief.id, &it));
            lacking.extend(page.iter().filter(is_lacking).map(|brief| brief.id));
            // A page that lacks none has ended a run, which must not wait for the rest of the list.
            let is_due =
                lacking.len() >= LINES_PER_FLUSH || from.is_none() || !page.iter().any(|it| is_lacking(&it));
            drop(held);
            if is_due {
                self.copy(file, &mem::take(&mut lacking))?;
            }
            thread::sleep(self.pause);
        }
        let mut file = file.lock();
        obsolete.extend(file.unopened().filter(|id| named_early.contains(id)));
        if obsolete.is_empty() { Ok(()) } else { file.forget(&Vec::from_iter(obsolete)) }
    }

    /// Adds those of these channels that the cluster has.
    pub fn copy(&self, file: &Mutex<BackupFile>, ids: &[ChannelId]) -> Result<(), BackupError> {
        for flushed_together in ids.chunks(2 * LINES_PER_FLUSH) {
            let mut lines = Vec::new();
            let read =
                flushed_together.chunks(OPENINGS_AT_ONCE).try_for_each(|some| self.read(some, &mut lines));
            file.lock().add(&lines)?;
            read?;
        }
        Ok(())
    }

    fn read(&self, ids: &[ChannelId], lines: &mut Vec<Line>) -> Result<(), Error> {
        let mut saved = self.ask(|cluster| cluster.saved_openings(ids))?.wait()?;
        let mut undecided = Vec::new();
        for id in ids {
            match saved.remove(&self.node.channel(*id)) {
                Some(params) => lines.push(Line::Channel(*id, params)),
                None => undecided.push(*id),
            }
        }
        for some in undecided.chunks(READS_AT_ONCE) {
            for read in Vec::from_iter(some.iter().map(|id| self.ask(|cluster| cluster.opening_of(*id)))) {
                match read?.wait() {
                    Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => {}
                    found => lines.extend(found?),
                }
            }
            thread::sleep(self.pause);
        }
        thread::sleep(self.pause / 4);
        Ok(())
    }
}

impl Operator {
    /// The birth that a majority runs on.
    pub fn birth(&self) -> Pending<Birth> {
        self.thread.submit(Operation::Connect, |reply| match reply {
            Reply::Connected(birth) => Some(Ok(birth)),
            _ => None,
        })
    }

    /// Makes the named node's backup in this folder, or brings the one there up to date, and returns its path. It blocks.
    pub fn save_backup(
        &self,
        cluster: wire::ClusterId,
        node: &str,
        folder: &Path,
    ) -> Result<PathBuf, BackupError> {
        let file = Mutex::new(BackupFile::new(folder, Origin::new(cluster, self.birth().wait()?, node)));
        Source { client: Arc::downgrade(&self.thread), node: NodeId::named(node), pause: Duration::ZERO }
            .refresh(&file)?;
        Ok(file.into_inner().path)
    }

    fn saved_openings(&self, ids: &[ChannelId]) -> Pending<BTreeMap<ChannelName, Arc<ChannelParams>>> {
        let names = ids.iter().map(|id| self.node.channel(*id)).collect();
        self.thread.submit(Operation::Openings(names), |reply| match reply {
            Reply::Openings(openings) => Some(Ok(openings)),
            _ => None,
        })
    }

    fn opening_of(&self, channel: ChannelId) -> Pending<Option<Line>> {
        self.thread.submit(
            Operation::Look { channel: self.node.channel(channel) },
            move |reply| match reply {
                Reply::Channel(record) => {
                    Some(Ok(record.current().map(|state| Line::Channel(channel, state.params.clone()))))
                }
                _ => None,
            },
        )
    }
}
