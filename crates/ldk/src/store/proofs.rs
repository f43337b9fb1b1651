//! What peers have proved of adopted channels, for which the replicas have no keys.
//!
//! It is one value beside the log, since an entry would outrank the newer stores if they return. What it says is
//! true of those too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use client::{Error, MAX_VALUES, ValueId};
use parking_lot::Mutex;

use super::pages::Page;
use crate::cluster::Cluster;

/// The log takes the lowest ids, and its bytes run out long before this one.
pub(super) const ID: ValueId = ValueId(MAX_VALUES - 1);
/// No page of the log begins with it, so a release that would overlook the proofs does not start.
const VERSION: u8 = 128;
/// The peer's messages wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(2);

/// The number of our newest commitment that is proven to be revoked, by the id of each channel's keys.
type Revoked = BTreeMap<[u8; 32], u64>;

pub(crate) struct Proofs(Arc<Mutex<Revoked>>);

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
        Ok(Self(Arc::new(Mutex::new(revoked))))
    }

    pub fn all(&self) -> Revoked {
        self.0.lock().clone()
    }

    /// Waits a little for the save, which goes on for as long as the node runs.
    pub fn keep(&self, cluster: &Cluster, keys_id: [u8; 32], number: u64) -> Result<(), Error> {
        self.0.lock().entry(keys_id).and_modify(|kept| *kept = number.max(*kept)).or_insert(number);
        let (revoked, saver) = (self.0.clone(), cluster.clone());
        let saving = cluster.runtime.spawn(async move {
            let put = |writer: &client::Writer| {
                // Puts to one id apply in the order of their calls, so this one is made under the lock.
                let revoked = revoked.lock();
                let bytes = borsh::to_vec(&(VERSION, &*revoked)).expect("encoding to memory cannot fail");
                writer.put_value_in_reserve(ID, bytes.into())
            };
            saver.insist(put).await
        });
        cluster.block_on_within(PATIENCE, async { saving.await.unwrap_or(Err(Error::Stopped)) })
    }
}
