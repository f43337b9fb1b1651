//! The preimages of payments that the node itself has claimed, kept in its store until the cluster has them.
//!
//! LDK shows one to its signer only when the payer is connected, and reports the payment as claimed either way. But a
//! saved preimage has the cluster collect the payment, so it goes there as soon as LDK has taken the claim. Where the
//! manager cannot be asked, the monitors in the store tell.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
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

use crate::{StartError, desk::Desk, ledger::Ledger, node_store::Store, outbox::Outbox, stored_monitors};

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
/// A monitor may be large, and one that lacks the preimage is read until its channel is pruned.
const LONGEST_PAUSE_OF_READS: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Claim {
    preimage: Preimage,
    /// LDK was at least there when the node announced it.
    height: u32,
    /// The manager does not say what it makes of a part on a closed channel.
    has_closed_part: bool,
}

/// Those that the node has announced, and LDK has yet to take.
#[derive(Default)]
pub(crate) struct Claims {
    expected: HashMap<PaymentHash, Claim>,
    /// LDK's height at the last `process`.
    height: u32,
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
        let claim = Claim { preimage, height: claims.height, has_closed_part: false };
        claims.expected.entry(preimage.hash()).or_insert(claim);
        drop(claims);
        self.cluster.runtime.spawn(self.clone().ask_for_looks(preimage.hash()));
    }

    async fn ask_for_looks(self: Arc<Self>, hash: PaymentHash) {
        let (mut pause, began) = (FIRST_PAUSE, Instant::now());
        let (mut next_read, expected) = (began, || self.claims.lock().expected.get(&hash).copied());
        while let Some(claim) = expected() {
            let unanswered = self.claims.lock().woken_at.get_or_insert_with(Instant::now).elapsed();
            // On the cluster's store LDK reports no claim without the loop.
            let may_outlive_loop = self.commits.is_none() && unanswered > TIME_TO_WAKE;
            if (claim.has_closed_part || may_outlive_loop) && Instant::now() >= next_read {
                let desk = self.clone();
                drop(tokio::task::spawn_blocking(move || desk.ask_monitors(claim)).await);
                next_read = Instant::now() + LONGEST_PAUSE_OF_READS.min(began.elapsed() / 8);
            }
            self.news.notifier.notify();
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 5 / 4);
        }
    }

    /// A doubt is settled by collecting.
    fn ask_monitors(self: &Arc<Self>, claim: Claim) {
        let parts = self.timely_parts(claim);
        let may_be_taken = |id: &ChannelId| {
            // After a recovery LDK knows nothing of the payment, and so refuses nothing.
            let known =
                |ledger: &mut Ledger| ledger.params.clone().filter(|_| !ledger.outbox.is_written_off());
            let params = self.with_ledger(*id, known);
            params.and_then(|it| stored_monitors::has_preimage(&self.store, &it.funding, claim.preimage))
                != Some(false)
        };
        if parts.iter().any(may_be_taken) {
            self.send_claimed(claim.preimage);
        } else if parts.is_empty() && claim.has_closed_part {
            self.forget_claim(claim.preimage);
        }
    }

    fn forget_claim(&self, preimage: Preimage) {
        if self.claims.lock().expected.remove(&preimage.hash()).is_some() {
            self.store.remove(PREIMAGE_NAMESPACE, &key(preimage));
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
            (claims.height, claims.woken_at) = (height, None);
            let open = Vec::from_iter(claims.expected.values().copied().filter(|it| !it.has_closed_part));
            if open.is_empty() || Some(began) < claims.next_look {
                return;
            }
            open
        };
        let (payments, none) = (self.incoming_payments(manager), Parts::default());
        // Only a list of all channels tells, so a large node spends at most half of its time on that.
        self.claims.lock().next_look = Some(Instant::now() + began.elapsed());
        for claim in expected {
            let hash = claim.preimage.hash();
            let parts = payments.get(&hash).unwrap_or(&none);
            if parts.is_claimed {
                self.send_claimed(claim.preimage);
            } else if !self.timely_parts(claim).is_subset(&parts.guarded) {
                self.claims.lock().expected.entry(hash).and_modify(|claim| claim.has_closed_part = true);
            } else if !parts.is_undecided {
                self.forget_claim(claim.preimage);
            }
        }
    }

    /// The guarded channels that have a part which LDK had not failed for its expiry.
    fn timely_parts(&self, claim: Claim) -> HashSet<ChannelId> {
        let hash = claim.preimage.hash();
        let mut channels = HashSet::from_iter(self.inbound.lock().channels_with(&hash).copied());
        let has_part = |Ledger { outbox, .. }: &mut Ledger| {
            let mut parts =
                outbox.htlcs().filter(|it| (it.direction, it.payment_hash) == (Direction::Received, hash));
            Some(
                outbox.is_written_off()
                    || parts.any(|it| claim.height + HTLC_FAIL_BACK_BUFFER < it.cltv_expiry),
            )
        };
        channels.retain(|id| self.with_ledger(*id, has_part) != Some(false));
        channels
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
