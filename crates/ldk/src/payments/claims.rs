//! The claims of payments to the node. Each is saved before LDK makes it, and a start repeats exactly those.
//!
//! A saved preimage has the cluster collect its payment. So it leaves no sooner than LDK has taken the claim, and LDK
//! takes none that a standby would not know of. The claim's own commit swaps its record for one of the preimage, which
//! stays until the cluster has that. LDK shows its signer no preimage while the payer is away.

use std::{collections::HashMap, sync::Arc};

use bitcoin::hex::DisplayHex;
use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, Htlc, PaymentHash, Preimage};
use client::Error;
use lightning::{
    chain::channelmonitor::HTLC_FAIL_BACK_BUFFER,
    ln::channelmanager::AChannelManager,
    types::payment::{self, PaymentPreimage},
};

use parking_lot::Mutex;

use crate::{
    Notice, StartError,
    desk::Desk,
    node_store::Store,
    payments::collecting::Part,
    signing::outbox::Outbox,
    startup::{migration, survey::Survey},
    store::{Saving, update_bytes},
};

/// The primary namespace of the node's store for claims that LDK has yet to make.
pub const CLAIM_NAMESPACE: &str = "quorumwatch_claims";
/// The same for preimages that are on their way to the cluster.
pub const PREIMAGE_NAMESPACE: &str = "quorumwatch_owed_preimages";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub preimage: Preimage,
    pub knows_custom_tlvs: bool,
    /// The guarded ones that have a part of the payment.
    pub channels: Vec<ChannelId>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Turn {
    /// For its commit, and then for the cluster's word that it could collect the payment.
    Waiting,
    /// It could not, so LDK has to fail it.
    Declined,
    Due,
    /// The cluster had its preimage at the start, so LDK has to take it before it hears how late that is.
    Collected,
}

struct Pending {
    claim: Claim,
    turn: Turn,
    /// The node may ask again, for a payment that has come since.
    serial: u64,
}

#[derive(Default)]
struct Queue {
    by_hash: HashMap<PaymentHash, Pending>,
    last_serial: u64,
}

#[derive(Default)]
pub(crate) struct Claims {
    queue: Mutex<Queue>,
    making: Mutex<Option<Making>>,
}

/// A claim during its call to LDK.
struct Making {
    preimage: Preimage,
    /// The channel of each part that LDK has taken, or `None` for an adopted one.
    taken: Vec<Option<ChannelId>>,
}

/// What a store has of both.
#[derive(Default)]
pub(crate) struct Records {
    pub claims: Vec<Claim>,
    pub owed: Vec<Preimage>,
}

fn key(preimage: Preimage) -> String {
    preimage.hash().0.to_lower_hex_string()
}

fn write(store: &Store, claim: &Claim) {
    store.write(
        CLAIM_NAMESPACE,
        &key(claim.preimage),
        borsh::to_vec(claim).expect("encoding to memory cannot fail"),
    );
}

impl Records {
    pub fn read(store: &Store) -> Result<Self, StartError> {
        let read = || {
            let mut records = migration::announced_claims(store)?;
            records.claims.extend(store.read_decoded::<Claim>(CLAIM_NAMESPACE)?);
            records.owed.extend(store.read_decoded::<Preimage>(PREIMAGE_NAMESPACE)?);
            Ok(records)
        };
        read().map_err(StartError::Store)
    }

    /// Their preimages, and those in the channels' records.
    pub fn preimages<'a>(self, outboxes: impl Iterator<Item = &'a Outbox>) -> HashMap<PaymentHash, Preimage> {
        let own = self.claims.iter().map(|claim| claim.preimage).chain(self.owed);
        own.chain(outboxes.flat_map(|outbox| outbox.preimages.clone())).map(|it| (it.hash(), it)).collect()
    }
}

impl Desk {
    pub fn ask_to_claim(self: &Arc<Self>, preimage: Preimage, knows_custom_tlvs: bool) {
        let channels = self.inbound.lock().channels_with(&preimage.hash()).copied().collect();
        let serial = self.enqueue(Claim { preimage, knows_custom_tlvs, channels }, Turn::Waiting);
        // That commit has the payment's arrival too.
        self.cluster.runtime.spawn(self.clone().await_turn(
            preimage.hash(),
            serial,
            Some(self.commits.save_next()),
        ));
    }

    fn enqueue(&self, claim: Claim, turn: Turn) -> u64 {
        let mut queue = self.claims.queue.lock();
        queue.last_serial += 1;
        let serial = queue.last_serial;
        write(&self.store, &claim);
        queue.by_hash.insert(claim.preimage.hash(), Pending { claim, turn, serial });
        serial
    }

    async fn await_turn(
        self: Arc<Self>,
        hash: PaymentHash,
        serial: u64,
        saving: Option<Saving>,
    ) -> Option<()> {
        if let Some(saving) = saving {
            saving.await.ok()?;
        }
        let parts = self.parts_to_defend(hash);
        let answer = if parts.is_empty() {
            Ok(())
        } else {
            self.cluster.insist(|writer| writer.may_settle(parts.clone())).await
        };
        let turn = match answer {
            Ok(()) => Turn::Due,
            Err(cause @ Error::Refused(_)) => {
                let text = format!("the payment {} is declined: {cause}", payment::PaymentHash(hash.0));
                self.news.tell(Notice::Alarm { text });
                Turn::Declined
            }
            Err(_) => return None,
        };
        self.claims.queue.lock().by_hash.get_mut(&hash).filter(|it| it.serial == serial)?.turn = turn;
        self.news.notifier.notify();
        Some(())
    }

    fn parts_without_preimage(&self, hash: PaymentHash) -> Vec<Part> {
        let channels = self.inbound.lock().waiting_for(&hash);
        self.parts_on(channels, hash)
    }

    /// Those that the cluster would have to collect, and is not collecting yet. LDK has failed any that is past its
    /// deadline, and a closed channel lists such an attempt until it is pruned.
    fn parts_to_defend(&self, hash: PaymentHash) -> Vec<Htlc> {
        let failed_until = self.saved_height().map(|height| height + HTLC_FAIL_BACK_BUFFER);
        let parts = self.parts_without_preimage(hash).into_iter().map(|(_, htlc)| htlc);
        parts.filter(|htlc| Some(htlc.cltv_expiry) > failed_until).collect()
    }

    /// For a start. Returns them with their turns.
    pub fn judge_saved_claims(&self, claims: Vec<Claim>, survey: &Survey) -> Vec<(Claim, Turn)> {
        let records = || survey.channels.iter().map(|(record, _)| record);
        let judge = |claim: Claim| {
            if records().any(|record| record.preimages().any(|it| it == claim.preimage)) {
                return (claim, Turn::Collected);
            }
            if records().any(|record| record.pruned && claim.channels.contains(&record.id.id)) {
                let text = format!(
                    "the node stopped as it claimed the payment {}, and its channel has since been pruned. LDK may not \
                     report it, though the cluster may have collected it: ask its payer",
                    payment::PaymentHash(claim.preimage.hash().0)
                );
                self.news.tell(Notice::Alarm { text });
            }
            (claim, Turn::Waiting)
        };
        claims.into_iter().map(judge).collect()
    }

    /// For a start, once the channels are there. It blocks until the cluster has the preimages that LDK has claimed
    /// with, since LDK is about to report those payments.
    pub fn resume_claims(
        self: &Arc<Self>,
        claims: Vec<(Claim, Turn)>,
        owed: Vec<Preimage>,
    ) -> Result<(), StartError> {
        migration::forget_announced_claims(&self.store).map_err(StartError::Store)?;
        for (claim, turn) in claims {
            let (hash, serial) = (claim.preimage.hash(), self.enqueue(claim, turn));
            if turn == Turn::Waiting {
                self.cluster.runtime.spawn(self.clone().await_turn(hash, serial, None));
            }
        }
        if owed.is_empty() {
            return Ok(());
        }
        owed.into_iter().for_each(|preimage| self.hand_over(preimage));
        let saved = self.barrier.earlier_facts();
        Ok(self.cluster.block_on(async move |cluster| {
            tokio::select! {
                () = saved => Ok(()),
                error = cluster.writer.finished() => Err(error),
            }
        })?)
    }

    /// Makes or fails those whose turn is at least `least`. No commit may begin meanwhile.
    pub fn make_claims(self: &Arc<Self>, manager: &impl AChannelManager, least: Turn) {
        let due = |it: &Pending| (it.turn >= least).then(|| (it.claim.clone(), it.turn, it.serial));
        let due = Vec::from_iter(self.claims.queue.lock().by_hash.values().filter_map(due));
        for (claim, turn, serial) in due {
            match turn {
                Turn::Declined => {
                    manager.get_cm().fail_htlc_backwards(&payment::PaymentHash(claim.preimage.hash().0))
                }
                _ => self.make_claim(manager, &claim),
            }
            let (mut queue, hash) = (self.claims.queue.lock(), claim.preimage.hash());
            if queue.by_hash.get(&hash).is_some_and(|it| it.serial == serial) {
                queue.by_hash.remove(&hash);
                self.store.remove(CLAIM_NAMESPACE, &key(claim.preimage));
            }
        }
    }

    fn make_claim(self: &Arc<Self>, manager: &impl AChannelManager, claim: &Claim) {
        let (manager, preimage) = (manager.get_cm(), PaymentPreimage(claim.preimage.0));
        let mut parts = self.parts_without_preimage(claim.preimage.hash());
        // `collect` has sent the preimage ahead for these.
        for part in self.collecting.asked_with(claim.preimage.hash()) {
            if !parts.contains(&part) {
                parts.push(part);
            }
        }
        *self.claims.making.lock() = Some(Making { preimage: claim.preimage, taken: Vec::new() });
        match claim.knows_custom_tlvs {
            true => manager.claim_funds_with_known_custom_tlvs(preimage),
            false => manager.claim_funds(preimage),
        }
        let taken = self.claims.making.lock().take().map_or_else(Vec::new, |making| making.taken);
        // After a recovery LDK knows nothing of the payment, and so has refused nothing.
        let is_written_off =
            |id: &_| self.with_ledger(*id, |it| Some(it.outbox.is_written_off())) == Some(true);
        if !taken.is_empty() {
            self.note_unasked(parts, &Vec::from_iter(taken.into_iter().flatten()));
        } else if claim.channels.iter().any(is_written_off) {
            self.hand_over(claim.preimage);
        }
    }

    /// For each update of a monitor, before it is staged. Only that shows whether LDK has taken a claim.
    pub fn note_taken_claim(self: &Arc<Self>, update: &[u8], channel: impl FnOnce() -> Option<ChannelId>) {
        let Some(preimage) = update_bytes::claimed_preimage(update) else { return };
        let channel = channel();
        let was_taken = match &mut *self.claims.making.lock() {
            Some(making) if making.preimage == preimage => {
                making.taken.push(channel);
                making.taken.len() > 1
            }
            _ => {
                let text = format!(
                    "the node has claimed the payment {} with `claim_funds`, which a crash or a short fee wallet \
  can lose: call `guard.claim`",
                    payment::PaymentHash(preimage.hash().0)
                );
                self.news.tell(Notice::Alarm { text });
                false
            }
        };
        if !was_taken {
            self.hand_over(preimage);
        }
        self.commits.staged.lock().has_claim = true;
    }

    /// Sends a preimage, and keeps it in the store until the cluster has it.
    pub fn hand_over(self: &Arc<Self>, preimage: Preimage) {
        self.store.write(PREIMAGE_NAMESPACE, &key(preimage), preimage.0.to_vec());
        self.send_preimages_of_claims([preimage]);
        let (saved, store) = (self.barrier.earlier_facts(), self.store.clone());
        self.cluster.runtime.spawn(async move {
            saved.await;
            store.remove(PREIMAGE_NAMESPACE, &key(preimage));
        });
    }
}
