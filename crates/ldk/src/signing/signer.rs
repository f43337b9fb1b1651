//! LDK's two signer traits. In the deferred calls, `Err` means "ask again later".

use std::{mem, sync::Arc};

use bitcoin::{
    Transaction, Txid,
    secp256k1::{All, PublicKey, Secp256k1, SecretKey, ecdsa::Signature},
};
use channel::{Preimage, Revocation, Secret};
use client::Fact;
use lightning::{
    ln::{
        chan_utils::{
            ChannelPublicKeys, ChannelTransactionParameters, ClosingTransaction, CommitmentTransaction,
            HTLCOutputInCommitment, HolderCommitmentTransaction,
        },
        msgs::UnsignedChannelAnnouncement,
    },
    sign::{ChannelSigner, HTLCDescriptor, ecdsa::EcdsaChannelSigner},
    types::payment::PaymentPreimage,
};

use crate::{
    convert,
    desk::Lease,
    signing::{
        announcing, durability,
        keys::{self, KEYLESS, NO_POINT},
        ledger::{CloseWish, Ledger, Stage},
        outbox::{Asked, Outbox},
    },
};

/// The number of the point that LDK wants in hand before it sends `channel_ready`.
const READY_POINT: u64 = 2;

/// A guarded channel's signer. It holds public keys only.
#[derive(Clone)]
pub(crate) struct ClusterSigner(Arc<Lease>);

impl ClusterSigner {
    pub(crate) fn new(lease: Arc<Lease>) -> Self {
        Self(lease)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let outcome = change(&mut self.0.channel.ledger.lock());
        self.0.channel.changed.notify_one();
        outcome
    }

    fn ask<T>(&self, answer: impl FnOnce(&mut Ledger) -> Option<T>) -> Result<T, ()> {
        self.change(|ledger| {
            let answer = answer(ledger);
            ledger.is_awaited |= answer.is_none();
            answer.ok_or(())
        })
    }

    /// Changes the outbox and writes it.
    fn record(&self, change: impl FnOnce(&mut Ledger)) {
        let outbox: Outbox = self.change(|ledger| {
            change(ledger);
            ledger.note_released();
            ledger.outbox.clone()
        });
        outbox.write(&self.0.desk.store, self.0.channel.id);
    }

    fn note_call(&self, ledger: &mut Ledger) {
        if durability::retrying_for().is_none() {
            ledger.first_call_at = self.0.desk.connections.now();
        }
    }

    /// Defers the signature on a commitment of theirs until the monitor has it, and LDK would send it only once.
    fn await_monitor(&self, number: u64) -> Result<(), ()> {
        self.ask(|ledger| {
            ledger.durability.signature_asked(number);
            self.note_call(ledger);
            let is_across_a_reconnect = durability::retrying_for()
                .is_some_and(|peer| self.0.desk.connections.has_connected_since(peer, ledger.first_call_at));
            (ledger.durability.has_theirs(number) && !is_across_a_reconnect).then_some(())
        })
    }

    fn stop_as_behind(&self) {
        let name = self.0.channel.ledger.lock().ldk_name();
        name.into_iter().for_each(|(id, _)| self.0.desk.stop_as_behind(id));
    }

    fn refuse<T>(&self, cause: &str) -> Result<T, ()> {
        self.0.desk.refuse(self.0.channel.id, cause.to_owned());
        Err(())
    }
}

pub(crate) fn preimages(ldk: &[PaymentPreimage]) -> impl Iterator<Item = Preimage> {
    ldk.iter().map(|preimage| Preimage(preimage.0))
}

impl ChannelSigner for ClusterSigner {
    /// LDK can wait only for the point after our next commitment's. The handler has fetched the one that a greeting
    /// names, so any other miss comes as LDK is read, and blocks the start.
    fn get_per_commitment_point(&self, index: u64, _: &Secp256k1<All>) -> Result<PublicKey, ()> {
        let (id, number) = (self.0.channel.id, convert::number(index));
        if id == KEYLESS {
            return NO_POINT.parse().map_err(drop);
        }
        let cached = {
            let mut ledger = self.0.channel.ledger.lock();
            // LDK sends `channel_ready` as soon as it has this point. On a zero-conf channel that would be before
            // `funding_signed`. It asks right after showing the first commitment, and again when that is saved.
            let is_withheld = mem::take(&mut ledger.withholds_next_point);
            let cached = ledger.points.get(number);
            let can_wait = ledger.outbox.holder_number().is_some_and(|newest| number == newest + 2);
            let waits = is_withheld || cached.is_none() && can_wait && *self.0.desk.may_sign.borrow();
            if number == READY_POINT {
                ledger.owes_ready_point = waits;
            }
            if waits {
                ledger.is_awaited = true;
                return Err(());
            }
            cached
        };
        let fetch = || {
            tracing::debug!(%id, number, "waiting for a point that was not fetched ahead");
            let cluster = &self.0.desk.cluster;
            let points = cluster
                .block_on(async move |cluster| cluster.insist(|writer| writer.points(id, number, 1)).await);
            points.ok()?.first().copied()
        };
        cached.or_else(fetch).ok_or(())?.parse().map_err(drop)
    }

    fn release_commitment_secret(&self, index: u64) -> Result<[u8; 32], ()> {
        self.0.desk.require_handler()?;
        let call = durability::this_call();
        let (secret, is_unwritten) = self.ask(|ledger| {
            self.note_call(ledger);
            Some((ledger.ask_for_secret(convert::number(index), call)?, ledger.note_released()))
        })?;
        // No other write may follow, and a later start needs it to stop machines that were rolled back.
        if is_unwritten {
            self.record(|_| {});
        }
        Ok(secret.0)
    }

    fn validate_holder_commitment(
        &self,
        tx: &HolderCommitmentTransaction,
        outbound_preimages: Vec<PaymentPreimage>,
    ) -> Result<(), ()> {
        if self.0.channel.id == KEYLESS || !convert::is_supported(tx.trust().channel_type_features()) {
            return Err(());
        }
        let holder = Arc::new(convert::holder_commitment(tx));
        // It would take the place of the first, without which the cluster takes no other.
        if holder.commitment.number > 0 && !self.0.channel.ledger.lock().is_closable {
            return self.refuse("the peer used the channel before the cluster had its first commitment");
        }
        if self.0.channel.ledger.lock().has_forgotten_holder(&holder) {
            // An error would have LDK close the channel. It gets no secret for this commitment.
            self.stop_as_behind();
            return Ok(());
        }
        let preimages: Vec<_> = preimages(&outbound_preimages).collect();
        self.0.desk.inbound.lock().follow(self.0.channel.id, Some(&holder.commitment));
        self.0.desk.send_preimages(preimages.iter().copied());
        self.record(|ledger| {
            ledger.withholds_next_point = holder.commitment.number == 0;
            ledger.is_awaited |= ledger.withholds_next_point;
            ledger.awaits_first_monitor = ledger.withholds_next_point;
            ledger.show_holder(holder);
            ledger.outbox.preimages = preimages;
        });

        Ok(())
    }

    fn validate_counterparty_revocation(&self, index: u64, secret: &SecretKey) -> Result<(), ()> {
        let revocation = Revocation { number: convert::number(index), secret: Secret(secret.secret_bytes()) };
        if !self.0.channel.ledger.lock().may_be_revoked(revocation.number) {
            return self.refuse("the peer revoked a commitment before we had signed the next");
        }
        // No call may ever follow, so it goes at once. The next step to sign carries it again.
        self.0.desk.send_facts(self.0.channel.id, vec![Fact::Revocation(revocation)]);
        self.record(|ledger| {
            ledger.outbox.revocation = Some(revocation);
            ledger.durability.revocation_shown();
        });
        Ok(())
    }

    fn pubkeys(&self, _: &Secp256k1<All>) -> ChannelPublicKeys {
        let ledger = self.0.channel.ledger.lock();
        let keys = ledger.basepoints.or(ledger.params.as_ref().map(|params| params.holder.keys));
        let keys = keys.or((self.0.channel.id == KEYLESS).then(keys::no_keys));
        let keys = keys.expect("LDK asks for a channel's keys only as it creates the channel");
        convert::public_keys(&keys).expect("the cluster's keys are on the curve")
    }

    fn new_funding_pubkey(&self, _: Txid, secp: &Secp256k1<All>) -> PublicKey {
        self.pubkeys(secp).funding_pubkey
    }

    fn channel_keys_id(&self) -> [u8; 32] {
        convert::keys_id(self.0.channel.id)
    }
}

impl EcdsaChannelSigner for ClusterSigner {
    fn sign_counterparty_commitment(
        &self,
        ldk_params: &ChannelTransactionParameters,
        tx: &CommitmentTransaction,
        inbound_preimages: Vec<PaymentPreimage>,
        outbound_preimages: Vec<PaymentPreimage>,
        _: &Secp256k1<All>,
    ) -> Result<(Signature, Vec<Signature>), ()> {
        // The handler aborts a splice before this. Here an error does so too.
        if ldk_params.splice_parent_funding_txid.is_some() {
            return Err(());
        }
        self.0.desk.require_handler()?;
        let params = convert::params(ldk_params).filter(|_| self.0.channel.id != KEYLESS).ok_or(())?;
        let commitment = convert::counterparty_commitment(tx, &params.funding);
        let (desk, collected): (_, Vec<_>) = (&self.0.desk, preimages(&inbound_preimages).collect());
        let has_later_attempt =
            collected.iter().any(|it| !desk.inbound.lock().waiting_for(&it.hash()).is_empty());
        desk.send_preimages(collected.iter().copied().chain(preimages(&outbound_preimages)));
        if has_later_attempt {
            desk.collecting.check_soon();
        }
        if commitment.commitment.number > 0 {
            self.await_monitor(commitment.commitment.number)?;
        }
        if self.0.channel.ledger.lock().has_forgotten_theirs(&commitment) {
            self.stop_as_behind();
            return Err(());
        }
        if !*desk.may_sign.borrow() {
            return Err(());
        }
        if commitment.commitment.number == 0 {
            desk.note_funding(self.0.channel.id, &params);
        }
        let to_write = self.change(|ledger| {
            ledger.params.get_or_insert_with(|| Arc::new(desk.limiting.terms.stated_in(params)));
            ledger.their_base_fee_sat = convert::base_fee_sat(tx);
            if !convert::is_supported(&ldk_params.channel_type_features) {
                return Err("the channel has no anchors: set negotiate_anchors_zero_fee_htlc_tx");
            }

            if let Some(signed) = &ledger.signed {
                let (signed, next) = (&signed.commitment.htlcs, &commitment.commitment.htlcs);
                if let Some(cause) = desk.earned.lock().objection(self.0.channel.id, signed, next, &collected)
                {
                    return Err(cause);
                }
            }
            let asked = Asked::of(&commitment);
            let is_new = ledger.outbox.asked.replace(asked) != Some(asked);
            // The first needs no write, and must be in the step that opens the channel.
            if asked.number == 0 {
                ledger.signing.ask(commitment.clone());
                return Ok(None);
            }
            Ok(is_new.then(|| ledger.outbox.clone()))
        });
        if let Some(outbox) = to_write.or_else(|cause| self.refuse(cause))? {
            outbox.write(&desk.store, self.0.channel.id);
        }
        self.ask(|ledger| ledger.signing.ask(commitment).and_then(convert::signatures))
    }

    /// The node's commitment may be stale, so it gets no signature. The cluster closes at its own state.
    fn sign_holder_commitment(
        &self,
        _: &ChannelTransactionParameters,
        _: &HolderCommitmentTransaction,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        self.change(|ledger| ledger.close_wish = ledger.close_wish.max(CloseWish::Ldks));
        Err(())
    }

    fn sign_closing_transaction(
        &self,
        _: &ChannelTransactionParameters,
        tx: &ClosingTransaction,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        self.ask(|ledger| ledger.closing.ask(convert::closing(tx))?.parse())
    }

    /// On an error LDK asks again at the next block or reconnect.
    fn sign_channel_announcement_with_funding_key(
        &self,
        _: &ChannelTransactionParameters,
        announcement: &UnsignedChannelAnnouncement,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        let is_new = {
            let ledger = self.0.channel.ledger.lock();
            // LDK would send these signatures ahead of `channel_ready`, and the peer would ignore them.
            let is_due = ledger.stage == Stage::Open && !ledger.owes_ready_point;
            is_due.then_some(ledger.basepoints.is_some()).ok_or(())?
        };
        let message = announcing::encode(announcement).ok_or(())?;
        self.0
            .desk
            .announcement_signature(self.0.channel.id, message, is_new)
            .and_then(|it| it.parse())
            .ok_or(())
    }

    /// LDK gets here only with the splice's commitment signed, which is refused.
    fn sign_splice_shared_input(
        &self,
        _: &ChannelTransactionParameters,
        _: &Transaction,
        _: usize,
        _: &Secp256k1<All>,
    ) -> Signature {
        let _ = self.refuse::<()>("a guarded channel cannot be spliced");
        Signature::from_compact(&[0; 64]).expect("zeros parse, and verify for no key")
    }

    // The rest spend a commitment's outputs, which is the cluster's work. LDK's monitor broadcasts nothing
    // that is unsigned, and still follows the chain to settle payments.

    fn sign_justice_revoked_output(
        &self,
        _: &ChannelTransactionParameters,
        _: &Transaction,
        _: usize,
        _: u64,
        _: &SecretKey,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        Err(())
    }

    fn sign_justice_revoked_htlc(
        &self,
        _: &ChannelTransactionParameters,
        _: &Transaction,
        _: usize,
        _: u64,
        _: &SecretKey,
        _: &HTLCOutputInCommitment,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        Err(())
    }

    fn sign_holder_htlc_transaction(
        &self,
        _: &Transaction,
        _: usize,
        _: &HTLCDescriptor,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        Err(())
    }

    fn sign_counterparty_htlc_transaction(
        &self,
        _: &ChannelTransactionParameters,
        _: &Transaction,
        _: usize,
        _: u64,
        _: &PublicKey,
        _: &HTLCOutputInCommitment,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        Err(())
    }

    fn sign_holder_keyed_anchor_input(
        &self,
        _: &ChannelTransactionParameters,
        _: &Transaction,
        _: usize,
        _: &Secp256k1<All>,
    ) -> Result<Signature, ()> {
        Err(())
    }
}
