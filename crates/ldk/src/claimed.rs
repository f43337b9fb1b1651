//! The preimages of payments that the node itself has claimed, kept in its store until the cluster has them.
//!
//! LDK shows one to its signer only when the payer is connected, and reports the payment as claimed either way. But a
//! saved preimage has the cluster collect the payment, so it goes there only once LDK has taken the claim.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use bitcoin::hex::DisplayHex;
use channel::{ChannelId, PaymentHash, Preimage};
use lightning::ln::{
    channel_state::InboundHTLCStateDetails::{
        AwaitingRemoteRevokeToRemoveFail, AwaitingRemoteRevokeToRemoveFulfill,
    },
    channelmanager::AChannelManager,
};

use crate::{StartError, desk::Desk, node_store::Store, outbox::Outbox};

/// The primary namespace of the node's store for preimages that are on their way to the cluster.
pub const PREIMAGE_NAMESPACE: &str = "quorumwatch_preimages";

fn key(preimage: Preimage) -> String {
    preimage.hash().0.to_lower_hex_string()
}

pub(crate) fn write(store: &Store, preimage: Preimage) {
    store.write(PREIMAGE_NAMESPACE, &key(preimage), preimage.0.to_vec());
}

pub(crate) fn read_all(store: &Store) -> Result<Vec<Preimage>, String> {
    store.read_all(PREIMAGE_NAMESPACE, |_, bytes| {
        bytes.try_into().map(Preimage).map_err(|_| "it is not 32 bytes long".to_owned())
    })
}

/// Those, and the ones in the channels' records.
pub(crate) fn known<'a>(
    store: &Store,
    outboxes: impl Iterator<Item = &'a Outbox>,
) -> Result<HashMap<PaymentHash, Preimage>, StartError> {
    let all = outboxes
        .flat_map(|outbox| outbox.preimages.clone())
        .chain(read_all(store).map_err(StartError::Store)?);
    Ok(all.map(|preimage| (preimage.hash(), preimage)).collect())
}

/// Only a list of all channels tells.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Those that the node has announced, and LDK has yet to take.
#[derive(Default)]
pub(crate) struct Claims {
    expected: Vec<Preimage>,
    looked_at: Option<Instant>,
}

/// A payment's HTLCs on the channels that LDK has open.
#[derive(Default)]
struct Parts {
    guarded: HashSet<ChannelId>,
    is_claimed: bool,
    is_undecided: bool,
}

impl Desk {
    /// For a preimage that is in the store.
    pub fn expect_claim(&self, preimage: Preimage) {
        self.claims.lock().expected.push(preimage);
        self.news.notifier.notify();
    }

    pub fn follow_claims(self: &Arc<Self>, manager: &impl AChannelManager) {
        let expected = {
            let mut claims = self.claims.lock();
            if claims.expected.is_empty() || claims.looked_at.is_some_and(|then| then.elapsed() < LOOK_EVERY)
            {
                return;
            }
            claims.looked_at = Some(Instant::now());
            mem::take(&mut claims.expected)
        };
        let (payments, none) = (self.incoming_payments(manager), Parts::default());
        for preimage in expected {
            let parts = payments.get(&preimage.hash()).unwrap_or(&none);
            // LDK does not say what it makes of such a part, and only the cluster can collect it.
            let has_closed_part =
                self.inbound.lock().channels_with(&preimage.hash()).any(|id| !parts.guarded.contains(id));
            if parts.is_claimed || has_closed_part {
                self.send_claimed(preimage);
            } else if parts.is_undecided {
                self.claims.lock().expected.push(preimage);
            } else {
                self.store.remove(PREIMAGE_NAMESPACE, &key(preimage));
            }
        }
    }

    fn incoming_payments(&self, manager: &impl AChannelManager) -> HashMap<PaymentHash, Parts> {
        let mut payments = HashMap::<_, Parts>::new();
        for ldk in manager.get_cm().list_channels() {
            let script = ldk.funding_redeem_script.filter(|_| !ldk.pending_inbound_htlcs.is_empty());
            let guarded = script.and_then(|script| self.funded_by(&script.to_p2wsh())).map(|it| it.id);
            for htlc in ldk.pending_inbound_htlcs {
                let parts = payments.entry(PaymentHash(htlc.payment_hash.0)).or_default();
                parts.guarded.extend(guarded);
                parts.is_claimed |= htlc.state == Some(AwaitingRemoteRevokeToRemoveFulfill);
                parts.is_undecided |= htlc.state != Some(AwaitingRemoteRevokeToRemoveFail);
            }
        }
        payments
    }

    /// Sends a preimage that is in the store, and removes it from there once it is saved.
    fn send_claimed(self: &Arc<Self>, preimage: Preimage) {
        self.send_preimages_of_claims([preimage]);
        let (saved, store) = (self.barrier.earlier_facts(), self.store.clone());
        self.cluster.runtime.spawn(async move {
            saved.await;
            tokio::task::spawn_blocking(move || store.remove(PREIMAGE_NAMESPACE, &key(preimage)));
        });
    }
}
