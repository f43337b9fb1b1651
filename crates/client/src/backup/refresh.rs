//! Bringing a backup level with the cluster. A channel leaves it only for a tombstone, never for being absent.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use channel::{ChannelId, Invalid};
use parking_lot::Mutex;
use quorum::{Birth, Refusal, Status, replicas};
use tokio::time::{Instant, timeout_at};
use writer::{Operation, Reply};

use super::{BackupError, Origin, file::BackupFile, format::Line};
use crate::{Error, NodeId, Operator, Pending, operator::LIST_PAGE, thread::Handle};

/// With the pause, at most 25,000 channels a second are listed and 1,600 read, which leaves updates their turn.
const READS_AT_ONCE: usize = 32;
const PAUSE: Duration = Duration::from_millis(20);
const WAIT_FOR_STATUSES: Duration = Duration::from_secs(2);

/// It keeps no client alive.
#[derive(Clone)]
pub(super) struct Source(pub Weak<Handle>, pub NodeId);

impl Source {
    fn ask<T>(&self, question: impl FnOnce(&Operator) -> Pending<T>) -> Result<Pending<T>, Error> {
        Ok(question(&Operator::on(self.0.upgrade().ok_or(Error::Stopped)?).of_node(self.1)))
    }

    /// Of the replicas that answer soon. To be called on one of the backups' threads.
    pub fn statuses(&self) -> Vec<Status> {
        let asked =
            Vec::from_iter(replicas().flat_map(|replica| self.ask(|cluster| cluster.status_of(replica))));
        let (runtime, deadline) = (tokio::runtime::Handle::current(), Instant::now() + WAIT_FOR_STATUSES);
        asked
            .into_iter()
            .filter_map(|status| runtime.block_on(timeout_at(deadline, status)).ok()?.ok())
            .collect()
    }

    pub fn refresh(&self, file: &Mutex<BackupFile>) -> Result<(), BackupError> {
        // While the cluster is away this is tried every second, and must not read the file each time.
        self.ask(|cluster| cluster.list(ChannelId(0), 1))?.wait()?;
        file.lock().tidy()?;
        let (mut obsolete, mut from) = (BTreeSet::new(), Some(0));
        let named_early = BTreeSet::from_iter(file.lock().unopened());
        while let Some(first) = from {
            let page = self.ask(|cluster| cluster.list(ChannelId(first), LIST_PAGE))?.wait()?;
            from = page.last().and_then(|last| last.id.0.checked_add(1));
            let held = file.lock();
            obsolete.extend(
                page.iter().filter(|brief| brief.pruned && held.mentions(brief.id)).map(|brief| brief.id),
            );
            let lacking =
                page.iter().filter(|brief| brief.funding.is_some_and(|it| !held.holds(brief.id, &it)));
            let lacking = Vec::from_iter(lacking.map(|brief| brief.id));
            drop(held);
            self.copy(file, &lacking)?;
            thread::sleep(PAUSE);
        }
        let mut file = file.lock();
        obsolete.extend(file.unopened().filter(|id| named_early.contains(id)));
        if obsolete.is_empty() { Ok(()) } else { file.forget(&Vec::from_iter(obsolete)) }
    }

    /// Adds those of these channels that the cluster has.
    pub fn copy(&self, file: &Mutex<BackupFile>, ids: &[ChannelId]) -> Result<(), BackupError> {
        for some in ids.chunks(READS_AT_ONCE) {
            let mut lines = Vec::new();
            for read in Vec::from_iter(some.iter().map(|id| self.ask(|cluster| cluster.opening_of(*id)))) {
                match read?.wait() {
                    Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => {}
                    found => lines.extend(found?),
                }
            }
            file.lock().add(&lines)?;
            thread::sleep(PAUSE);
        }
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
        Source(Arc::downgrade(&self.thread), NodeId::named(node)).refresh(&file)?;
        Ok(file.into_inner().path)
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
