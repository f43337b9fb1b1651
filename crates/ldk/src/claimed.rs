//! The preimages of payments that the node itself has claimed, kept in its store until the cluster has them.
//!
//! LDK shows one to its signer only when the payer is connected, and reports the payment as claimed either way. But a
//! saved preimage has the cluster collect the payment, so it goes there as soon as LDK has taken the claim. Where LDK
//! cannot be asked, a claim that came before LDK's deadline counts as taken.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use bitcoin::hex::DisplayHex;
use channel::{ChannelId, Direction, PaymentHash, Preimage};
use lightning::{
    chain::channelmonitor::HTLC_FAIL_BACK_BUFFER,
    ln::{
        channel_state::InboundHTLCStateDetails::{
            AwaitingRemoteRevokeToRemoveFail, AwaitingRemoteRevokeToRemoveFulfill,
        },
        channelmanager::AChannelManager,
    },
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

/// On a node's own store nothing tells the guard that `claim_funds` has run, so it has `process` look, ever more seldom.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A loop that does not wake within this may have ended, and the node may be about to.
const TIME_TO_WAKE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct Claim {
    preimage: Preimage,
    /// LDK was at least there when the node announced it.
    height: u32,
}

/// Those that the node has announced, and LDK has yet to take.
#[derive(Default)]
pub(crate) struct Claims {
    expected: HashMap<PaymentHash, Claim>,
    /// LDK's height at the last `process`, and the thread of that.
    height: u32,
    looker: Option<ThreadId>,
    /// The first wake-up since then.
    woken_at: Option<Instant>,
    next_look: Option<Instant>,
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
    pub fn expect_claim(self: &Arc<Self>, preimage: Preimage) {
        let mut claims = self.claims.lock();
        let claim = Claim { preimage, height: claims.height };
        claims.expected.entry(preimage.hash()).or_insert(claim);
        // On the cluster's store LDK reports no claim without the loop.
        let may_outlive_loop =
            self.commits.is_none() && claims.looker.is_some_and(|it| it != thread::current().id());
        drop(claims);
        self.cluster.runtime.spawn(self.clone().ask_for_looks(claim, may_outlive_loop));
    }

    async fn ask_for_looks(self: Arc<Self>, claim: Claim, may_outlive_loop: bool) {
        let mut pause = FIRST_PAUSE;
        while self.claims.lock().expected.contains_key(&claim.preimage.hash()) {
            let unanswered = self.claims.lock().woken_at.get_or_insert_with(Instant::now).elapsed();
            if may_outlive_loop && unanswered > TIME_TO_WAKE && self.was_in_time(claim, &HashSet::new()) {
                return self.send_claimed(claim.preimage);
            }
            self.news.notifier.notify();
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 5 / 4);
        }
    }

    /// For the preimages in a monitor's update, before that is saved.
    pub fn note_taken_claims(self: &Arc<Self>, preimages: impl Iterator<Item = Preimage>) {
        if !self.claims.lock().expected.is_empty() {
            preimages.for_each(|preimage| self.send_claimed(preimage));
        }
    }

    pub fn follow_claims(self: &Arc<Self>, manager: &impl AChannelManager) {
        let (height, began) = (manager.get_cm().current_best_block().height, Instant::now());
        let expected = {
            let mut claims = self.claims.lock();
            (claims.height, claims.looker, claims.woken_at) = (height, Some(thread::current().id()), None);
            if claims.expected.is_empty() || Some(began) < claims.next_look {
                return;
            }
            claims.expected.clone()
        };
        let (payments, none) = (self.incoming_payments(manager), Parts::default());
        // Only a list of all channels tells, so a large node spends at most half of its time on that.
        self.claims.lock().next_look = Some(Instant::now() + began.elapsed());
        for (hash, claim) in expected {
            let parts = payments.get(&hash).unwrap_or(&none);
            // LDK does not say what it makes of a part on a closed channel, and only the cluster can collect that.
            if parts.is_claimed || self.was_in_time(claim, &parts.guarded) {
                self.send_claimed(claim.preimage);
            } else if !parts.is_undecided && self.claims.lock().expected.remove(&hash).is_some() {
                self.store.remove(PREIMAGE_NAMESPACE, &key(claim.preimage));
            }
        }
    }

    /// Whether a guarded channel other than these has a part that LDK had not failed for its expiry.
    fn was_in_time(&self, claim: Claim, but: &HashSet<ChannelId>) -> bool {
        let hash = claim.preimage.hash();
        let channels = Vec::from_iter(self.inbound.lock().channels_with(&hash).copied());
        let has_part = |outbox: &Outbox| {
            let mut parts =
                outbox.htlcs().filter(|it| (it.direction, it.payment_hash) == (Direction::Received, hash));
            // After a recovery LDK knows nothing of the payment, and so fails nothing.
            outbox.is_written_off() || parts.any(|it| claim.height + HTLC_FAIL_BACK_BUFFER < it.cltv_expiry)
        };
        let mut others = channels.into_iter().filter(|id| !but.contains(id));
        others.any(|id| self.with_ledger(id, |ledger| Some(has_part(&ledger.outbox))) != Some(false))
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

    /// Sends a preimage if it is expected, and removes it from the store once it is saved.
    fn send_claimed(self: &Arc<Self>, preimage: Preimage) {
        // Held throughout, so that the update of the claim joins no commit that would not wait.
        let mut claims = self.claims.lock();
        if claims.expected.remove(&preimage.hash()).is_none() {
            return;
        }
        self.send_preimages_of_claims([preimage]);
        self.commits.iter().for_each(|commits| commits.staged.lock().has_claim = true);
        drop(claims);
        let (saved, store) = (self.barrier.earlier_facts(), self.store.clone());
        self.cluster.runtime.spawn(async move {
            saved.await;
            tokio::task::spawn_blocking(move || store.remove(PREIMAGE_NAMESPACE, &key(preimage)));
        });
    }
}
