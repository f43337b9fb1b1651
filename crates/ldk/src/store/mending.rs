//! Putting back the pages that a cluster has lost by being restored under a running node.
//!
//! Each entry builds on the last, so one more on top of a gap would leave a log that no node can read. The pages go
//! back as they were and where they were, so nothing changes if the newer stores return.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use client::{Error, ValueId, Writer};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{
    delta::Bytes,
    gate::Gate,
    pages::{Blob, Page},
};
use crate::{
    cluster::Cluster,
    runs::{Continuity, Runs},
};

const ASK_EVERY: Duration = Duration::from_millis(500);
const PAGES_AT_ONCE: usize = 16;

/// All that the cluster should hold or is about to, by the id of each first page.
#[derive(Default)]
pub(super) struct Written(Mutex<BTreeMap<ValueId, (Blob, Bytes)>>);

impl Written {
    pub fn insert(&self, blob: &Blob, bytes: &Bytes) {
        self.0.lock().extend(blob.ids.first().map(|id| (*id, (blob.clone(), bytes.clone()))));
    }

    pub fn erase(&self, ids: &[ValueId]) {
        let mut written = self.0.lock();
        ids.iter().for_each(|id| drop(written.remove(id)));
    }

    /// `runs` are from before the store was read.
    pub async fn keep_whole(&self, cluster: &Cluster, gate: &Gate, mut runs: Runs) -> Result<(), Error> {
        loop {
            drop(tokio::time::timeout(ASK_EVERY, gate.unchecked()).await);
            let ask = async || cluster.statuses().await.inspect_err(|_| gate.set_unchecked(true));
            let continuity = runs.follow(&cluster.insist(|_| ask()).await?);
            gate.set_unchecked(continuity != Continuity::Unbroken);
            if continuity == Continuity::Broken {
                gate.released().await;
                self.put_back(cluster).await?;
            }
        }
    }

    async fn put_back(&self, cluster: &Cluster) -> Result<(), Error> {
        let found: HashMap<_, _> = cluster.insist(Writer::read_values).await?.values.into_iter().collect();
        let mut all: Vec<_> = self.0.lock().values().cloned().collect();
        // So the newest whole entry has what it builds on, at nearly any moment.
        all.sort_by_key(|(blob, _)| blob.name);
        let pages = all.iter().flat_map(|(blob, bytes)| blob.pages(bytes).map(move |page| (blob, page)));
        let mut puts = Vec::new();
        for (blob, page) in pages.filter(|(_, (id, page))| found.get(id) != Some(page)) {
            puts.push(self.put_unless_erased(cluster, blob, page).boxed());
        }
        stream::iter(puts).buffered(PAGES_AT_ONCE).try_collect().boxed().await
    }

    async fn put_unless_erased(&self, cluster: &Cluster, blob: &Blob, (id, page): Page) -> Result<(), Error> {
        let put = |writer: &Writer| {
            // Puts to one id apply in the order of their calls, so this one is made under the lock.
            let written = self.0.lock();
            let is_wanted = written.get(&blob.ids[0]).is_some_and(|(kept, _)| kept.name == blob.name);
            let put = is_wanted.then(|| writer.put_value_in_reserve(id, Arc::clone(&page)));
            async move { if let Some(put) = put { put.await } else { Ok(()) } }
        };
        match cluster.insist(put).await {
            // Even the reserve is full, which the next entry reports.
            Err(Error::Refused(_)) => Ok(()),
            outcome => outcome,
        }
    }
}
