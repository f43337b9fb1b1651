//! The channels on which the node may have lost state that the cluster lacks too, so that only their peers can tell.
//!
//! Each has one record in the node's store, whether it is guarded or adopted, and every kind of start reads it alike.
//! While it is there, nothing that the channel was forwarding is refunded, and its own payments are in doubt. If the
//! channel is adopted, its commitment is not signed. Only a record that is not proven can end.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::hex::{DisplayHex, FromHex};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::PaymentHash;
use lightning::ln::channel_state::{ChannelDetails, InboundHTLCStateDetails};

use crate::{contested::Contested, convert, desk::Desk, node_store::Store};

const NAMESPACE: &str = "quorumwatch_lost";
/// Its one key has the number of the last recovery whose doubts the store holds.
const RECOVERY_NAMESPACE: &str = "quorumwatch_recovery";

/// The id of a channel's keys. A peer can give a channel another's id in LDK.
pub(crate) type KeysId = [u8; 32];

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Loss {
    /// Otherwise the store is known to be old, and this channel's peer has not spoken since.
    is_proven: bool,
    /// The incoming HTLCs for which the peer may have been paid, or can still claim.
    claimable: BTreeSet<PaymentHash>,
}

#[derive(Default)]
pub(crate) struct Losses {
    saved: HashMap<KeysId, Loss>,
    /// What each channel from before the start was offering then.
    offered: HashMap<KeysId, HashSet<PaymentHash>>,
    /// What LDK could have refunded at the start.
    incoming: HashSet<PaymentHash>,
    /// Those of them that no channel was offering. They may have been forwarded since the backup.
    waiting: HashSet<PaymentHash>,
    /// The channels that have been shown to be current in this run.
    vouched: HashSet<KeysId>,
    pub logged_recovery: u64,
}

/// Whether a peer that has this many secrets is at our commitment, or lacks only our last revocation.
pub(crate) fn is_in_step(revoked_count: u64, ours: u64) -> bool {
    matches!(ours.checked_sub(revoked_count), Some(0 | 1))
}

impl Losses {
    pub fn read(store: &Store) -> Result<Self, String> {
        let saved = store.read_all(NAMESPACE, |key, bytes| {
            let keys_id = FromHex::from_hex(key).map_err(|_| "its name is not 32 bytes")?;
            let loss = match bytes {
                [] => Loss { is_proven: true, ..Loss::default() },
                bytes => borsh::from_slice(bytes).map_err(|cause| cause.to_string())?,
            };
            Ok((keys_id, loss))
        })?;
        let number = |_: &str, bytes: &[u8]| borsh::from_slice(bytes).map_err(|cause| cause.to_string());
        let logged_recovery = store.read_all(RECOVERY_NAMESPACE, number)?.pop().unwrap_or(0);
        Ok(Self { saved: saved.into_iter().collect(), logged_recovery, ..Self::default() })
    }

    pub fn contains(&self, keys_id: KeysId) -> bool {
        self.saved.contains_key(&keys_id)
    }

    pub fn is_proven(&self, keys_id: KeysId) -> bool {
        self.saved.get(&keys_id).is_some_and(|loss| loss.is_proven)
    }

    /// For each channel that the store had at the start.
    pub fn note_offers(&mut self, keys_id: KeysId, hashes: impl IntoIterator<Item = PaymentHash>) {
        self.offered.entry(keys_id).or_default().extend(hashes);
    }

    fn contest(&self, contested: &mut Contested) {
        contested.lost = self.saved.values().flat_map(|loss| &loss.claimable).copied().collect();
        let proven = self.saved.values().filter(|loss| loss.is_proven);
        contested.maybe_forwarded = proven.flat_map(|loss| &loss.claimable).copied().collect();
    }

    fn write(&self, store: &Store, keys_id: KeysId) {
        let key = keys_id.to_lower_hex_string();
        match self.saved.get(&keys_id) {
            Some(loss) => {
                store.write(NAMESPACE, &key, borsh::to_vec(loss).expect("encoding to memory cannot fail"))
            }
            None => store.remove(NAMESPACE, &key),
        }
    }

    fn doubt(&mut self, desk: &Desk, keys_id: KeysId, is_proven: bool) {
        let offered = self.offered.get(&keys_id).into_iter().flatten();
        desk.doubt_hashes(offered.clone().copied());
        let loss = self.saved.entry(keys_id).or_default();
        loss.is_proven |= is_proven;
        loss.claimable.extend(offered.filter(|hash| self.incoming.contains(hash)));
        loss.claimable.extend(&self.waiting);
        self.write(&desk.store, keys_id);
    }

    fn doubt_unvouched(&mut self, desk: &Desk, is_meant: impl Fn(&KeysId) -> bool) {
        let is_due = |id: &&KeysId| is_meant(id) && !self.vouched.contains(*id) && !self.contains(**id);
        for keys_id in self.offered.keys().filter(is_due).copied().collect::<Vec<_>>() {
            self.doubt(desk, keys_id, false);
        }
    }
}

impl Desk {
    fn change_losses(&self, change: impl FnOnce(&mut Losses)) {
        let mut losses = self.losses.lock();
        change(&mut losses);
        losses.contest(&mut self.contested.lock());
    }

    /// At a start, with the channels that LDK has open. It forgets the payments that are over, or a payer could close
    /// a channel by sending a known hash over it.
    pub fn resume_losses(&self, open: &[ChannelDetails]) {
        use InboundHTLCStateDetails::{AwaitingRemoteRevokeToAdd, Committed};
        let offers = |ldk: &ChannelDetails| -> Vec<_> {
            ldk.pending_outbound_htlcs.iter().map(|htlc| PaymentHash(htlc.payment_hash.0)).collect()
        };
        let mut offered: Vec<_> =
            open.iter().filter_map(|ldk| Some((self.keys_of(ldk)?, offers(ldk)))).collect();
        for (channel, _) in self.all() {
            let ledger = channel.ledger.lock();
            let hashes = (ledger.params.is_some() || ledger.is_cluster_behind)
                .then(|| ledger.offered().into_iter().collect());
            offered.extend(hashes.map(|hashes| (convert::keys_id(channel.id), hashes)));
        }
        let incoming = open.iter().flat_map(|ldk| &ldk.pending_inbound_htlcs);
        self.change_losses(|losses| {
            offered.into_iter().for_each(|(keys_id, hashes)| losses.note_offers(keys_id, hashes));
            let placed: HashSet<_> = losses.offered.values().flatten().copied().collect();
            for htlc in incoming {
                let hash = PaymentHash(htlc.payment_hash.0);
                losses.incoming.insert(hash);
                // The payer's revocation moves no commitment of ours, so its greeting cannot show that it came.
                if matches!(htlc.state, Some(AwaitingRemoteRevokeToAdd | Committed))
                    && !placed.contains(&hash)
                {
                    losses.waiting.insert(hash);
                }
            }
            let mut changed = Vec::new();
            losses.saved.retain(|keys_id, loss| {
                let before = loss.claimable.len();
                loss.claimable.retain(|hash| losses.incoming.contains(hash));
                let is_pruned =
                    convert::channel_of(keys_id).is_some() && !losses.offered.contains_key(keys_id);
                let is_over = is_pruned && loss.claimable.is_empty();
                changed.extend((is_over || loss.claimable.len() < before).then_some(*keys_id));
                !is_over
            });
            changed.into_iter().for_each(|keys_id| losses.write(&self.store, keys_id));
        });
    }

    /// The cluster has no record of these to compare with.
    pub fn doubt_adopted_channels(&self) {
        self.change_losses(|losses| losses.doubt_unvouched(self, |id| convert::channel_of(id).is_none()));
    }

    /// Any start takes up the doubts of a recovery that ended before the store had them.
    pub fn log_recovery(&self, number: u64) {
        if self.losses.lock().logged_recovery < number {
            self.doubt_adopted_channels();
            self.store.write(RECOVERY_NAMESPACE, "last", number.to_le_bytes().to_vec());
        }
    }

    /// One proof shows the whole store to be old, and the other peers may never show theirs. Returns whether it is news.
    pub fn record_loss(&self, keys_id: KeysId) -> bool {
        let mut is_news = false;
        self.change_losses(|losses| {
            is_news = !losses.is_proven(keys_id);
            if is_news {
                // Its own record comes last, so a start after a crash here does it all again.
                losses.doubt_unvouched(self, |id| *id != keys_id);
                losses.doubt(self, keys_id, true);
            }
        });
        is_news
    }

    /// The channel's peer, or the operator, says that the node has its newest commitment.
    pub fn vouch_for(&self, keys_id: KeysId) {
        let mut losses = self.losses.lock();
        losses.vouched.insert(keys_id);
        if losses.contains(keys_id) && !losses.is_proven(keys_id) {
            losses.saved.remove(&keys_id);
            losses.write(&self.store, keys_id);
            losses.contest(&mut self.contested.lock());
        }
    }

    pub fn keys_of(&self, ldk: &ChannelDetails) -> Option<KeysId> {
        let guarded = self.funded_by(&ldk.funding_redeem_script.as_ref()?.to_p2wsh());
        guarded.map(|it| convert::keys_id(it.id)).or_else(|| self.adopted.lock().keys_of(ldk.channel_id))
    }
}
