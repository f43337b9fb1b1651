//! Every put of the store's. None goes on top of values that may have been rolled back since the node last saw them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use client::{Error, Lives, Pending, ValueId, Values, Writer};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use super::{
    ClusterStore,
    appender::{Appender, PAGES_AT_ONCE},
    confirmed::Confirmed,
    eras,
    pages::Sheet,
};
use crate::{Notice, cluster::Cluster};

/// The writer answers from memory.
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Putting {
    /// The replicas' lives when the values were last read. Each try of a put shares the lock.
    checked_under: RwLock<Lives>,
    confirmed: Mutex<Confirmed>,
    /// From a read until all is put back, the writer knows other values than these.
    is_mending: AtomicBool,
    reread_bytes: Mutex<usize>,
}

impl Putting {
    pub fn new(lives: Lives, confirmed: Confirmed) -> Self {
        Self {
            checked_under: lives.into(),
            confirmed: confirmed.into(),
            is_mending: false.into(),
            reread_bytes: 0.into(),
        }
    }
}

impl ClusterStore {
    /// For tests: how much has been fetched again since the start, while every write waited.
    #[doc(hidden)]
    pub fn reread_bytes(&self) -> usize {
        *self.commits.appender.putting.reread_bytes.lock()
    }
}

/// All values, from within one era.
pub(super) async fn read(cluster: &Cluster) -> Result<(Lives, Values), Error> {
    loop {
        let lives = cluster.insist(Writer::tidings).await?.lives;
        let found = cluster.insist(Writer::read_values).await?;
        if still_holds(cluster, lives).await? {
            return Ok((lives, found));
        }
    }
}

pub(super) async fn still_holds(cluster: &Cluster, lives: Lives) -> Result<bool, Error> {
    Ok(eras::lasts(lives, cluster.insist(Writer::tidings).await?.lives))
}

impl Appender {
    /// Tries until it succeeds or fails for good.
    pub(super) async fn put_sheet(
        &self,
        sheet: &Sheet,
        put: fn(&Writer, ValueId, Arc<[u8]>) -> Pending<()>,
    ) -> Result<(), Error> {
        drop(self.holds.subscribe().wait_for(|holds| *holds == 0).await);
        let note = || self.putting.confirmed.lock().note(sheet.clone());
        // A full disk could not take back what an erasure with no answer has freed.
        if sheet.is_empty() {
            note();
        }
        let attempt = || async {
            self.check_values().await?;
            let lives = self.putting.checked_under.read().await;
            put(&self.cluster.writer, sheet.id, sheet.bytes()).await?;
            still_holds(&self.cluster, *lives).await?.then(note).ok_or(Error::Unknown)
        };
        client::insist(attempt).await
    }

    /// An idle node must not wait for its next write, since it may be the only one to have what was lost.
    pub(super) async fn watch_values(&self) -> Result<(), Error> {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.check_values().await?;
        }
    }

    /// At the end of an era, puts back whatever the cluster has lost. Fails if it holds another history.
    async fn check_values(&self) -> Result<(), Error> {
        let lives = *self.putting.checked_under.read().await;
        if still_holds(&self.cluster, lives).await? {
            return Ok(());
        }
        let mut checked_under = self.putting.checked_under.write().await;
        while !still_holds(&self.cluster, *checked_under).await? {
            let lives = self.cluster.insist(Writer::tidings).await?.lives;
            let is_intact = !self.putting.is_mending.load(Ordering::SeqCst)
                && self.cluster.insist(Writer::check_values).await?;
            let lives = if is_intact { lives } else { self.mend().await? };
            self.log().follow_lives(lives);
            *checked_under = lives;
        }
        Ok(())
    }

    /// Returns the lives that it has read under.
    async fn mend(&self) -> Result<Lives, Error> {
        self.putting.is_mending.store(true, Ordering::SeqCst);
        let (lives, found) = read(&self.cluster).await?;
        *self.putting.reread_bytes.lock() += found.values.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        let is_readable = self.log().compare_with(&found.values).is_ok();
        self.log().is_forked |= !is_readable;
        if self.log().is_forked {
            return Err(Error::Stopped);
        }
        let rounds = self.putting.confirmed.lock().mending(&found.values);
        if rounds.iter().flatten().any(|sheet| !sheet.is_empty()) {
            let text = "the cluster has lost confirmed writes, so its machines were rolled back. The node puts \
                            its store back";
            self.news.tell(Notice::Alarm { text: text.to_owned() });
        }
        for round in rounds {
            stream::iter(round)
                .map(Ok)
                .try_for_each_concurrent(PAGES_AT_ONCE, |it| self.put_back(it))
                .await?;
        }
        self.putting.is_mending.store(false, Ordering::SeqCst);
        Ok(lives)
    }

    async fn put_back(&self, sheet: Sheet) -> Result<(), Error> {
        self.cluster.insist(|writer| writer.put_value_in_reserve(sheet.id, sheet.bytes())).await
    }
}
