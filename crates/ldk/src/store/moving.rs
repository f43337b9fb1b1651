//! Moving a node's own store into the cluster.
//!
//! No write spans both stores, so the cluster's is marked first and unmarked last. While the mark is there no node
//! opens it, and the old store is retired only once the cluster has all of it. A move that is killed can always be
//! run again, and at no moment can both stores start a node.

use std::{thread, time::Duration};

use client::{Error, MAJORITY, Trust, Writer};
use futures_util::future::try_join_all;
use lightning::util::persist::MigratableKVStore;

use super::{
    Commits,
    appender::LARGE_BYTES,
    delta::Bytes,
    eras, keys,
    log::Change,
    old_store::{Contents, OldStore},
    putting::still_holds,
    room::Room,
    wait,
};
use crate::{StartError, cluster::Cluster};

/// Catches a busy node before the move connects, which would fence it if it is guarded.
const FIRST_LOOK: Duration = Duration::from_millis(300);
/// A node that has payments under way writes many times in this, even on a slow disk.
const QUIET: Duration = Duration::from_secs(2);

/// A stopped node's store, as far as a first look can tell.
pub(crate) struct Move<'a, S> {
    source: OldStore<'a, S>,
    contents: Contents,
}

impl<'a, S: MigratableKVStore + 'static> Move<'a, S> {
    pub fn of(source: &'a S) -> Result<Self, StartError> {
        let source = OldStore(source);
        let this = Self { contents: source.read()?, source };
        this.expect_no_change_within(FIRST_LOOK)?;
        Ok(this)
    }

    /// Replaces the cluster's store with the old one. Returns how many keys that is.
    pub fn carry_out(self, commits: &Commits) -> Result<usize, StartError> {
        replace_store(commits, &self.contents, || self.expect_no_change_within(QUIET), || self.retire())
    }

    fn retire(&self) -> Result<(), StartError> {
        self.expect_no_change_within(Duration::ZERO)?;
        let patience = if self.source.can_be_locked() { Duration::ZERO } else { QUIET };
        let retired =
            self.source.retire(&self.contents).and_then(|()| self.expect_no_change_within(patience));
        if let Err(cause) = retired {
            self.source.reinstate()?;
            return Err(cause);
        }
        Ok(())
    }

    fn expect_no_change_within(&self, time: Duration) -> Result<(), StartError> {
        thread::sleep(time);
        if self.source.read()? == self.contents { Ok(()) } else { Err(StartError::StillRunning) }
    }
}

/// Both checks run while the cluster's store is marked, and a failure leaves it so.
pub(super) fn replace_store(
    commits: &Commits,
    contents: &Contents,
    before_copy: impl FnOnce() -> Result<(), StartError>,
    after_copy: impl FnOnce() -> Result<(), StartError>,
) -> Result<usize, StartError> {
    if commits.is_in_use() {
        return Err(StartError::Moved);
    }
    let peak_bytes =
        |bytes: &Bytes| if bytes.len() > LARGE_BYTES { bytes.len() } else { bytes.len() * 5 / 2 };
    let needed_bytes = contents.values().map(peak_bytes).sum::<usize>() as u64;
    if !Room::empty().fits(needed_bytes) {
        let cause =
            format!("it would take {} MiB in the cluster, which is more than fits", needed_bytes >> 20);
        return Err(StartError::Store(cause));
    }
    let notes = commits.appender.cluster.block_on(notes_if_no_channel)?;
    let save = |changes| wait(commits.appender.saved(commits.appender.append(changes)));
    let mark = || Change::Put(keys::MOVING.into(), Bytes::default());
    save(vec![mark()])?;
    before_copy()?;

    let stale =
        commits.appender.log().keys_under("").map(|key| Change::Remove(key.into())).collect::<Vec<_>>();
    save(stale.into_iter().chain([mark()]).collect())?;
    let copies = contents.iter().map(|(key, value)| commits.appender.put(key.clone(), value.clone()));
    wait(try_join_all(copies))?;

    after_copy()?;
    save(notes.into_iter().chain([Change::Remove(keys::MOVING.into())]).collect())?;
    Ok(contents.len())
}

/// `None` unless three trusted replicas answer.
async fn last_cold_start(cluster: &Cluster) -> Option<Bytes> {
    let trusted = cluster.writer.status().await.into_iter().flatten().filter(|it| it.trust == Trust::Trusted);
    let starts = Vec::from_iter(trusted.map(|it| it.recovery.cold_start));
    starts.iter().max().filter(|_| starts.len() >= MAJORITY).map(|last| eras::encode(last).into())
}

/// What a rollback from now on would change.
async fn notes_if_no_channel(cluster: Cluster) -> Result<Vec<Change>, Error> {
    let lives = cluster.insist(Writer::tidings).await?.lives;
    let mut notes = vec![Change::Put(keys::MOVED_UNDER.into(), eras::encode(&lives).into())];
    notes.extend(last_cold_start(&cluster).await.map(|last| Change::Put(keys::MOVED_AFTER.into(), last)));
    let channels = cluster.insist(|_| cluster.writer.list_all()).await?;
    Ok(if channels.iter().all(|brief| brief.pruned) { notes } else { Vec::new() })
}

impl Commits {
    /// False if the guarded channels are all newer than the move, and no rollback can have come since.
    pub async fn may_be_rolled_back(&self) -> Result<bool, Error> {
        let moved_under = self.appender.log().get(keys::MOVED_UNDER);
        let Some(lives) = moved_under.and_then(|bytes| borsh::from_slice(&bytes).ok()) else {
            return Ok(true);
        };
        // The writer may not have heard from the replicas since a pause.
        self.appender.cluster.insist(Writer::confirm).await?;
        if still_holds(&self.appender.cluster, lives).await? {
            return Ok(false);
        }
        // Machines that have rebooted in turn each rejoined from trusted peers.
        let moved_after = self.appender.log().get(keys::MOVED_AFTER);
        Ok(moved_after.is_none() || moved_after != last_cold_start(&self.appender.cluster).await)
    }
}
