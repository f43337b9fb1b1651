//! Received HTLCs that the cluster collects although LDK has not claimed them.
//!
//! The node asks for that with `collect`, and no refund of those is signed. Others only share their hash with a claim.
//! The cluster cannot tell them from its parts, so the node is told of them.

use std::{collections::HashSet, mem, sync::Arc};

use bitcoin::{
    hashes::{Hash, sha256},
    hex::DisplayHex,
};
use channel::{ChannelId, Direction, Htlc, PaymentHash, Preimage};
use client::Channel;
use lightning::{
    chain::channelmonitor::HTLC_FAIL_BACK_BUFFER,
    ln::{
        channel_state::{ChannelDetails, InboundHTLCDetails, InboundHTLCStateDetails},
        channelmanager::AChannelManager,
    },
    types::payment,
};
use parking_lot::Mutex;

use crate::{
    Notice,
    desk::Desk,
    signing::ledger::{Ledger, Stage},
};

/// The HTLCs that a claim has left out, until each is refunded or told.
const UNASKED_NAMESPACE: &str = "quorumwatch_unasked";

pub(crate) type Part = (ChannelId, Htlc);

#[derive(Default)]
pub(crate) struct Collecting {
    asked: Mutex<Vec<Part>>,
    unasked: Mutex<Vec<Part>>,
    /// Those of `asked` that LDK may have failed before the call, with a height that it had reached by then.
    unchecked: Mutex<Vec<(Part, u32)>>,
    /// LDK's height when its failed HTLCs were last looked at. `None` has that done at once.
    checked_at: Mutex<Option<u32>>,
}

impl Collecting {
    pub fn check_soon(&self) {
        *self.checked_at.lock() = None;
    }

    pub fn asked_with(&self, hash: PaymentHash) -> Vec<Part> {
        self.asked.lock().iter().filter(|(_, htlc)| htlc.payment_hash == hash).copied().collect()
    }
}

fn is_failed(htlc: &InboundHTLCDetails) -> bool {
    htlc.state == Some(InboundHTLCStateDetails::AwaitingRemoteRevokeToRemoveFail)
}

fn encode(part: &Part) -> (String, Vec<u8>) {
    let bytes = borsh::to_vec(part).expect("encoding to memory cannot fail");
    (sha256::Hash::hash(&bytes).as_byte_array().to_lower_hex_string(), bytes)
}

impl Desk {
    /// The received HTLCs with this hash on those channels. After a recovery LDK knows none, so they are left out.
    pub fn parts_on(&self, channels: impl IntoIterator<Item = ChannelId>, hash: PaymentHash) -> Vec<Part> {
        let is_part = |htlc: &&Htlc| (htlc.direction, htlc.payment_hash) == (Direction::Received, hash);
        let parts_of = |id| {
            self.with_ledger(id, |Ledger { outbox, .. }| {
                let parts = outbox.htlcs().filter(is_part).map(|htlc| (id, *htlc));
                (!outbox.is_written_off()).then(|| Vec::from_iter(parts))
            })
        };
        channels.into_iter().filter_map(parts_of).flatten().collect()
    }

    /// It covers the HTLCs that are there now and not their hash, or any payer could close a channel with that.
    pub fn collect(self: &Arc<Self>, preimage: Preimage) -> Vec<Part> {
        let channels = Vec::from_iter(self.inbound.lock().channels_with(&preimage.hash()).copied());
        let parts = self.parts_on(channels, preimage.hash());
        self.forbid_refunds(parts.clone());
        self.hand_over(preimage);
        parts
    }

    /// Only the manager knows which of them the node has refused, so the next `process` lets those go.
    pub fn collect_payment(self: &Arc<Self>, preimage: Preimage) {
        let height = self.saved_height().unwrap_or(0);
        let parts = self.collect(preimage);
        self.collecting.unchecked.lock().extend(parts.into_iter().map(|part| (part, height)));
        self.collecting.check_soon();
        self.news.notifier.notify();
    }

    /// Those on guarded channels that LDK has failed, and whose payers have yet to take the refund.
    fn failed_parts(&self, channels: &[ChannelDetails]) -> Vec<Part> {
        let part = |ldk: &ChannelDetails, it: &InboundHTLCDetails| {
            let id = self.funded_by(&ldk.funding_redeem_script.as_ref()?.to_p2wsh())?.id;
            let is_it =
                |(_, htlc): &Part| (htlc.amount_msat, htlc.cltv_expiry) == (it.amount_msat, it.cltv_expiry);
            self.parts_on([id], PaymentHash(it.payment_hash.0)).into_iter().find(is_it)
        };
        let htlcs = channels.iter().flat_map(|ldk| ldk.pending_inbound_htlcs.iter().map(move |it| (ldk, it)));
        htlcs.filter(|(_, it)| is_failed(it)).filter_map(|(ldk, it)| part(ldk, it)).collect()
    }

    /// At each block, and when a preimage may have gone to an attempt that LDK has failed.
    pub fn check_failed_attempts(&self, manager: &impl AChannelManager) {
        let height = manager.get_cm().current_best_block().height;
        if self.collecting.checked_at.lock().replace(height) == Some(height) {
            return;
        }
        let unchecked = mem::take(&mut *self.collecting.unchecked.lock());
        let channels = manager.get_cm().list_channels();
        // Read again, since a block may have come and failed more.
        let height = manager.get_cm().current_best_block().height;
        let mut failed = self.failed_parts(&channels);
        let htlcs = channels.iter().flat_map(|ldk| &ldk.pending_inbound_htlcs);
        let live: HashSet<_> = htlcs.filter(|it| !is_failed(it)).map(|it| it.payment_hash.0).collect();
        for (part @ (id, htlc), asked_at) in unchecked {
            let deadline = htlc.cltv_expiry.saturating_sub(HTLC_FAIL_BACK_BUFFER);
            let may_have_failed_since = asked_at < deadline && deadline <= height;
            // With no other attempt, it is the one that the node has paid for.
            if failed.contains(&part) && live.contains(&htlc.payment_hash.0) && !may_have_failed_since {
                let mut asked = self.collecting.asked.lock();
                asked.iter().position(|other| *other == part).map(|place| asked.remove(place));
                self.earned.lock().remove(id, &htlc);
                self.commits.collected.keep_only(&asked);
            }
        }
        failed.retain(|(id, htlc)| {
            let is_open = self.with_ledger(*id, |it| Some(it.stage < Stage::Refused)) == Some(true);
            let lacks_preimage = self.inbound.lock().waiting_for(&htlc.payment_hash).contains(id);
            is_open && !lacks_preimage && !self.earned.lock().has(*id, htlc)
        });
        self.note_unasked(failed, &[]);
    }

    fn forbid_refunds(&self, parts: Vec<Part>) {
        let mut asked = self.collecting.asked.lock();
        for (id, htlc) in parts {
            self.earned.lock().add(id, htlc);
            asked.push((id, htlc));
        }
        self.commits.collected.keep_only(&asked);
    }

    /// For a start, which is about to send the `owed` preimages.
    pub fn resume_collecting<'a>(
        &self,
        records: impl Iterator<Item = &'a Channel>,
        owed: &[Preimage],
    ) -> Result<(), String> {
        let mut parts = Vec::new();
        for record in records {
            let htlcs = record.current().into_iter().flat_map(|state| state.live_htlcs());
            let htlcs = htlcs.filter(|htlc| htlc.direction == Direction::Received);
            let flagged = htlcs.map(|htlc| (record.id.id, *htlc)).filter(|it| self.commits.collected.had(it));
            let preimages = || record.preimages().chain(owed.iter().copied());
            parts.extend(flagged.filter(|(_, htlc)| preimages().any(|it| it.hash() == htlc.payment_hash)));
        }
        self.forbid_refunds(parts);
        *self.collecting.unasked.lock() = self.store.read_decoded(UNASKED_NAMESPACE)?;
        Ok(())
    }

    /// A claim has given the cluster the preimage of these `parts`. LDK has `taken` one on each of those channels, and
    /// what it has refused is the older attempt.
    pub fn note_unasked(&self, mut parts: Vec<Part>, taken: &[ChannelId]) {
        parts.sort_by_key(|(_, htlc)| htlc.cltv_expiry);
        for id in taken {
            parts.iter().rposition(|(of, _)| of == id).map(|place| parts.remove(place));
        }
        let mut unasked = self.collecting.unasked.lock();
        parts.retain(|part| !unasked.contains(part));
        for (key, bytes) in parts.iter().map(encode) {
            self.store.write(UNASKED_NAMESPACE, &key, bytes);
        }
        unasked.extend(parts);
    }

    /// Forgets those that have left their channel, and tells of the unasked ones that a close has caught.
    pub fn follow_collecting(&self) {
        let look = |(id, htlc): &Part| {
            self.with_ledger(*id, |it| Some((it.outbox.htlcs().any(|other| other == htlc), it.stage)))
        };
        {
            let mut asked = self.collecting.asked.lock();
            if asked.extract_if(.., |part| !matches!(look(part), Some((true, _)))).count() > 0 {
                self.commits.collected.keep_only(&asked);
            }
        }
        self.collecting.unasked.lock().retain(|part @ (_, htlc)| {
            match look(part) {
                Some((true, stage)) if stage < Stage::Refused => return true,
                Some((false, stage)) if stage < Stage::Refused => {}
                _ => {
                    let text = format!(
                        "an HTLC of {} msat that expires at {} has the hash {} of a payment that the node has claimed \
                         or forwarded. LDK has not taken it, but its channel has closed, so the cluster collects it \
                         unless its payer has taken it back. That payer may then have paid twice",
                        htlc.amount_msat,
                        htlc.cltv_expiry,
                        payment::PaymentHash(htlc.payment_hash.0)
                    );
                    self.news.tell(Notice::Alarm { text });
                }
            }
            self.store.remove(UNASKED_NAMESPACE, &encode(part).0);
            false
        });
    }
}
