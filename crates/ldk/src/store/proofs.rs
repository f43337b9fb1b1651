//! What peers have proved of adopted channels, for which the replicas have no keys.
//!
//! It is one value beside the log, since an entry would outrank the newer stores if they return. What it says is
//! true of those too. It also counts the recoveries, whose doubts reach the log only a while after their start.

use std::{collections::BTreeMap, sync::Arc};

use client::{MAX_VALUES, ValueId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::pages::Page;
use crate::cluster::Cluster;

/// The log takes the lowest ids, and its bytes run out long before this one.
pub(super) const ID: ValueId = ValueId(MAX_VALUES - 1);
/// No page of the log begins with it, so a release that would overlook the proofs does not start.
const VERSION: u8 = 128;
/// Stands in place of a channel's keys, with the number of the last recovery.
const RECOVERY: [u8; 32] = [u8::MAX; 32];

/// The number of our newest commitment that is proven to be revoked, by the id of each channel's keys.
type Revoked = BTreeMap<[u8; 32], u64>;

pub(crate) struct Proofs {
    revoked: Arc<Mutex<Revoked>>,
    /// The number of saves under way.
    saving: watch::Sender<usize>,
}

impl Proofs {
    /// Leaves the log's pages.
    pub(super) fn take_from(values: &mut Vec<Page>) -> Result<Self, String> {
        let revoked = match values.iter().position(|(id, _)| *id == ID).map(|at| values.remove(at)) {
            None => Revoked::new(),
            Some((_, bytes)) => match borsh::from_slice(&bytes) {
                Ok((VERSION, revoked)) => revoked,
                _ => return Err(format!("value {}: this build cannot read it", ID.0)),
            },
        };
        Ok(Self { revoked: Arc::new(Mutex::new(revoked)), saving: watch::Sender::new(0) })
    }

    pub fn all(&self) -> Revoked {
        let mut all = self.revoked.lock().clone();
        all.remove(&RECOVERY);
        all
    }

    /// Zero if there has been none.
    pub fn last_recovery(&self) -> u64 {
        self.revoked.lock().get(&RECOVERY).copied().unwrap_or(0)
    }

    /// `logged` is the last one that the log knows of.
    pub fn keep_recovery(&self, cluster: &Cluster, logged: u64) {
        self.keep(cluster, RECOVERY, self.last_recovery().max(logged) + 1);
    }

    /// The save goes on for as long as the node runs.
    pub fn keep(&self, cluster: &Cluster, keys_id: [u8; 32], number: u64) {
        self.revoked.lock().entry(keys_id).and_modify(|kept| *kept = number.max(*kept)).or_insert(number);
        self.saving.send_modify(|count| *count += 1);
        let (revoked, saver, saving) = (self.revoked.clone(), cluster.clone(), self.saving.clone());
        cluster.runtime.spawn(async move {
            let put = |writer: &client::Writer| {
                // Puts to one id apply in the order of their calls, so this one is made under the lock.
                let revoked = revoked.lock();
                let bytes = borsh::to_vec(&(VERSION, &*revoked)).expect("encoding to memory cannot fail");
                writer.put_value_in_reserve(ID, bytes.into())
            };
            // It fails for good only once this node can save nothing more.
            drop(saver.insist(put).await);
            saving.send_modify(|count| *count -= 1);
        });
    }

    pub fn saved(&self) -> impl Future<Output = ()> + use<> {
        let mut saving = self.saving.subscribe();
        async move { drop(saving.wait_for(|count| *count == 0).await) }
    }
}
