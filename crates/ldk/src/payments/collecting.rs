//! Received HTLCs that the cluster collects although LDK has not claimed them.
//!
//! The node asks for that with `collect`, and no refund of those is signed. Others only share their hash with a claim.
//! The cluster cannot tell them from its parts, so the node is told of them.

use std::sync::Arc;

use bitcoin::{
    hashes::{Hash, sha256},
    hex::DisplayHex,
};
use channel::{ChannelId, Direction, Htlc, PaymentHash, Preimage};
use client::Channel;
use lightning::types::payment;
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
    pub fn collect(self: &Arc<Self>, preimage: Preimage) {
        let channels = Vec::from_iter(self.inbound.lock().channels_with(&preimage.hash()).copied());
        self.forbid_refunds(self.parts_on(channels, preimage.hash()));
        self.hand_over(preimage);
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
        for (key, bytes) in parts.iter().map(encode) {
            self.store.write(UNASKED_NAMESPACE, &key, bytes);
        }
        self.collecting.unasked.lock().extend(parts);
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
                        "an HTLC of {} msat that expires at {} has the hash {} of a payment that the node has claimed. \
                         LDK has not taken it, but its channel has closed, so the cluster collects it unless its payer \
                         has taken it back. That payer has then paid twice",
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
