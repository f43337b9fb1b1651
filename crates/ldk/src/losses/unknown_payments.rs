//! The node's own payments whose outcome was lost with its newest state.
//!
//! The cluster cannot tell it, because it keeps no preimage of a payment that was settled off chain.

use std::collections::HashSet;

use bitcoin::hex::{DisplayHex, FromHex};
use lightning::ln::{
    channel_state::ChannelDetails,
    channelmanager::{AChannelManager, RecentPaymentDetails},
};
use memchr::memmem;

use crate::{Notice, desk::Desk, node_store::Store, startup::old_manager};

/// Its keys are the ids and the hashes of such payments.
pub(crate) const NAMESPACE: &str = "quorumwatch_doubts";

#[derive(Default)]
pub(crate) struct UnknownPayments {
    names: HashSet<[u8; 32]>,
    /// They are never loaded, but their bytes name each payment that they had under way.
    old_managers: Vec<Vec<u8>>,
    /// The same, of backups that had missed a prune and have run on.
    doubted_managers: Vec<Vec<u8>>,
}

pub(crate) fn write(store: &Store, name: [u8; 32]) {
    store.write(NAMESPACE, &name.to_lower_hex_string(), Vec::new());
}

impl UnknownPayments {
    pub fn read(store: &Store) -> Result<Self, String> {
        let name =
            |key: &str, _: &[u8]| FromHex::from_hex(key).map_err(|_| "its name is not 32 bytes".to_owned());
        let names = store.read_all(NAMESPACE, name)?.into_iter().collect();
        Ok(Self {
            names,
            old_managers: old_manager::read_all(store)?,
            doubted_managers: old_manager::read_doubted(store)?,
        })
    }

    /// LDK can fail and forget a payment as it catches up with the chain, before the guard can ask it for any.
    pub fn doubt_all_in_manager(&mut self, store: &Store) {
        self.doubted_managers.extend(old_manager::keep_doubted(store));
    }

    pub fn has_had_recovery(&self) -> bool {
        !self.old_managers.is_empty()
    }

    pub fn oldest_backup_height(&self) -> Option<u32> {
        self.old_managers.iter().filter_map(|manager| old_manager::height(manager)).min()
    }

    pub fn contains(&self, id: [u8; 32], hash: Option<[u8; 32]>) -> bool {
        // An id may be mostly zeros, as much of a manager is.
        let name = hash.unwrap_or(id);
        self.names.contains(&id)
            || self.names.contains(&name)
            || self
                .old_managers
                .iter()
                .chain(&self.doubted_managers)
                .any(|manager| memmem::find(manager, &name).is_some())
    }

    pub fn insert(&mut self, store: &Store, name: [u8; 32]) {
        if self.names.insert(name) {
            write(store, name);
        }
    }
}

impl Desk {
    /// Keeps LDK from retrying them, and paying twice. If `has_missed_a_prune`, any unfinished payment may have gone over
    /// that channel, unless it is still waiting on another.
    pub fn abandon_unknown_payments(
        &self,
        manager: &impl AChannelManager,
        open: &[ChannelDetails],
        has_missed_a_prune: bool,
    ) {
        // LDK lists a pruned channel until it has taken up its monitor's news.
        let is_pruned = |ldk: &&ChannelDetails| {
            !self.adopted.lock().contains(ldk.channel_id)
                && ldk
                    .funding_redeem_script
                    .as_ref()
                    .is_none_or(|it| self.funded_by(&it.to_p2wsh()).is_none())
        };
        let offers = |channels: Vec<&ChannelDetails>| -> HashSet<_> {
            channels.iter().flat_map(|ldk| &ldk.pending_outbound_htlcs).map(|it| it.payment_hash.0).collect()
        };
        let (pruned, live) = open.iter().partition(is_pruned);
        let waiting = &offers(live) - &offers(pruned);
        for payment in manager.get_cm().list_recent_payments() {
            let (id, hash) = match payment {
                RecentPaymentDetails::Fulfilled { .. } => continue,
                RecentPaymentDetails::AwaitingInvoice { payment_id } => (payment_id, None),
                RecentPaymentDetails::Pending { payment_id, payment_hash, .. }
                | RecentPaymentDetails::Abandoned { payment_id, payment_hash } => {
                    (payment_id, Some(payment_hash.0))
                }
            };
            let mut unknown = self.unknown_payments.lock();
            if unknown.contains(id.0, hash)
                || has_missed_a_prune && hash.is_none_or(|it| !waiting.contains(&it))
            {
                unknown.insert(&self.store, id.0);
                drop(unknown);
                manager.get_cm().abandon_payment(id);
                let text = format!("payment {id} may have been paid since the node's backup: ask its payee");
                self.news.tell(Notice::Alarm { text });
            }
        }
    }
}
