//! The node's own payments whose outcome was lost with its newest state.
//!
//! LDK takes a commitment that it does not know for one without HTLCs, and fails their payments with no call to its
//! signer or its store. The cluster cannot tell it better: it keeps no preimage of a payment that was settled off chain.

use std::collections::HashSet;

use bitcoin::hex::{DisplayHex, FromHex};
use channel::{Direction, Htlc, PaymentHash};
use lightning::ln::{
    channel_state::ChannelDetails,
    channelmanager::{AChannelManager, RecentPaymentDetails},
};

use crate::{Notice, contested, convert, desk::Desk, ledger::Stage, node_store::Store};

/// Its keys are the ids and the hashes of those payments.
const NAMESPACE: &str = "quorumwatch_doubts";
/// A key for as long as LDK has yet to be asked which payments it had under way.
const UNLISTED: &str = "unlisted";

#[derive(Default)]
pub(crate) struct Doubts {
    names: HashSet<[u8; 32]>,
    is_unlisted: bool,
}

impl Doubts {
    pub fn read(store: &Store) -> Result<Self, String> {
        let names = store.read_all(NAMESPACE, |key, _| match key {
            UNLISTED => Ok(None),
            name => FromHex::from_hex(name).map(Some).map_err(|_| "its name is not 32 bytes".to_owned()),
        })?;
        Ok(Self { is_unlisted: names.contains(&None), names: names.into_iter().flatten().collect() })
    }

    pub fn contains(&self, name: &[u8; 32]) -> bool {
        self.names.contains(name)
    }

    fn insert(&mut self, store: &Store, name: [u8; 32]) {
        if self.names.insert(name) {
            store.write(NAMESPACE, &name.to_lower_hex_string(), Vec::new());
        }
    }
}

pub(crate) fn own_hashes(manager: &impl AChannelManager) -> HashSet<PaymentHash> {
    let hashes = manager.get_cm().list_recent_payments().into_iter().filter_map(|payment| match payment {
        RecentPaymentDetails::AwaitingInvoice { .. } => None,
        RecentPaymentDetails::Fulfilled { payment_hash, .. } => payment_hash,
        RecentPaymentDetails::Pending { payment_hash, .. }
        | RecentPaymentDetails::Abandoned { payment_hash, .. } => Some(payment_hash),
    });
    hashes.map(|hash| PaymentHash(hash.0)).collect()
}

impl Desk {
    /// The node may have lost state of a channel, which is known to have had these HTLCs.
    pub fn doubt_payments<'a>(&self, htlcs: impl Iterator<Item = &'a Htlc>) {
        self.doubt_hashes(contested::hashes(htlcs, Direction::Offered));
    }

    pub fn doubt_hashes(&self, offered: impl IntoIterator<Item = PaymentHash>) {
        let mut doubts = self.doubts.lock();
        offered.into_iter().for_each(|hash| doubts.insert(&self.store, hash.0));
        if !std::mem::replace(&mut doubts.is_unlisted, true) {
            self.store.write(NAMESPACE, UNLISTED, Vec::new());
        }
    }

    /// Any unfinished payment may have gone over the lost channel since, unless it is still waiting on another.
    pub fn list_doubts(&self, manager: &impl AChannelManager) {
        // Taken first, so that a loss which is proven meanwhile gets a list of its own.
        if !std::mem::take(&mut self.doubts.lock().is_unlisted) {
            return;
        }
        let manager = manager.get_cm();
        let current = manager.list_channels().into_iter().filter(|channel| self.is_current_on(channel));
        let waiting: HashSet<_> = current
            .flat_map(|channel| channel.pending_outbound_htlcs)
            .map(|htlc| htlc.payment_hash)
            .collect();
        for payment in manager.list_recent_payments() {
            let id = match payment {
                RecentPaymentDetails::Fulfilled { .. } => continue,
                RecentPaymentDetails::AwaitingInvoice { payment_id } => payment_id,
                RecentPaymentDetails::Pending { payment_id, payment_hash, .. }
                | RecentPaymentDetails::Abandoned { payment_id, payment_hash } => {
                    if waiting.contains(&payment_hash) && !self.doubts.lock().contains(&payment_hash.0) {
                        continue;
                    }
                    payment_id
                }
            };
            self.doubts.lock().insert(&self.store, id.0);
            // Or LDK would retry it, and pay twice.
            manager.abandon_payment(id);
            let text = format!("payment {id} may have been paid since the node's backup: ask its payee");
            self.news.tell(Notice::Alarm { text });
        }
        let doubts = self.doubts.lock();
        if !doubts.is_unlisted {
            self.store.remove(NAMESPACE, UNLISTED);
        }
    }

    fn is_current_on(&self, channel: &ChannelDetails) -> bool {
        let guarded = convert::name_of(channel).and_then(|(_, script)| self.funded_by(&script.to_p2wsh()));
        let has_ended = guarded.is_some_and(|guarded| {
            let ledger = guarded.ledger.lock();
            ledger.stage > Stage::Cooperating || ledger.outbox.is_given_up
        });
        !has_ended
            && self.keys_of(channel).is_some_and(|keys_id| !self.losses.lock().doubts_own_payments(keys_id))
    }
}
