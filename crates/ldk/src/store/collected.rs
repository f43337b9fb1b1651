//! A flag of one byte beside the log for each HTLC that the node has had the cluster collect. Full disks take those.
//!
//! A flag names no HTLC, and two can share one. So it counts only for an HTLC whose preimage the cluster has.

use std::{collections::HashSet, sync::Arc};

use bitcoin::hashes::{Hash, sha256};
use channel::{ChannelId, Htlc};
use client::{Error, ValueId, Values};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    ClusterStore, Commits,
    tokens::{COLLECTED_IDS, PUTS_AT_ONCE},
};

/// No page, token or other flag is like it.
const FLAG: [u8; 1] = [132];

pub(crate) struct CollectedFlags {
    found: HashSet<ValueId>,
    wanted: watch::Sender<HashSet<ValueId>>,
    saved: Mutex<HashSet<ValueId>>,
}

fn id_of(htlc: &(ChannelId, Htlc)) -> ValueId {
    let bytes = borsh::to_vec(htlc).expect("encoding to memory cannot fail");
    let [high, low, ..] = sha256::Hash::hash(&bytes).to_byte_array();
    ValueId(COLLECTED_IDS.start + u32::from(u16::from_be_bytes([high, low])) % COLLECTED_IDS.len() as u32)
}

impl CollectedFlags {
    pub(super) fn among(read: &Values) -> Self {
        let found = HashSet::from_iter(read.values.iter().filter(|(_, it)| **it == FLAG).map(|(id, _)| *id));
        Self { wanted: watch::Sender::new(found.clone()), saved: Mutex::new(found.clone()), found }
    }

    pub fn had(&self, htlc: &(ChannelId, Htlc)) -> bool {
        !self.found.is_empty() && self.found.contains(&id_of(htlc))
    }

    /// Every other flag is freed.
    pub fn keep_only(&self, htlcs: &[(ChannelId, Htlc)]) {
        let ids = HashSet::from_iter(htlcs.iter().map(id_of));
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, ids) != *wanted);
    }
}

impl ClusterStore {
    /// For tests.
    #[doc(hidden)]
    pub fn has_saved_its_flags(&self) -> bool {
        *self.commits.collected.saved.lock() == *self.commits.collected.wanted.borrow()
    }
}

impl Commits {
    pub async fn put_collected_flags(self: Arc<Self>) -> Result<(), Error> {
        let mut wishes = self.collected.wanted.subscribe();
        loop {
            let (wanted, saved) = (wishes.borrow_and_update().clone(), self.collected.saved.lock().clone());
            let (new, old) = (wanted.difference(&saved), saved.difference(&wanted));
            let pages =
                Vec::from_iter(new.map(|id| (*id, FLAG.into())).chain(old.map(|id| (*id, [].into()))));
            let put = |page| self.appender.put_beside_log(page);
            stream::iter(pages).map(Ok).try_for_each_concurrent(PUTS_AT_ONCE, put).await?;
            *self.collected.saved.lock() = wanted;
            wishes.changed().await.map_err(|_| Error::Stopped)?;
        }
    }
}
