//! The channels on which the node may have lost state that the cluster lacks too, so that only their peers can tell.
//!
//! Each has one record in the node's store, whether it is guarded or adopted, and every kind of start reads it alike.
//! It names the incoming HTLCs that the channel may have carried. Each is neither refunded, nor forwarded to the same
//! peer, for as long as any record names it. If the channel is adopted, its commitment is not signed. Only a record
//! that is not proven can end.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::{
    hex::{DisplayHex, FromHex},
    secp256k1::PublicKey,
};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::PaymentHash;
use lightning::ln::channel_state::{ChannelDetails, InboundHTLCStateDetails};

use crate::{
    contested::Carried,
    convert::{self, LdkChannelId},
    desk::{Desk, Guarded},
    node_store::Store,
    spent::Spent,
};

const NAMESPACE: &str = "quorumwatch_lost";
/// Its one key has the number of the last recovery whose doubts the store holds.
const RECOVERY_NAMESPACE: &str = "quorumwatch_recovery";

/// The id of a channel's keys. A peer can give a channel another's id in LDK.
pub(crate) type KeysId = [u8; 32];

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Evidence {
    /// The cluster agrees with the store. That settles it unless the cluster has been restored too.
    #[default]
    Recovery = 2,
    /// The store is known to be old, and this channel's peer has not spoken since.
    OldStore = 0,
    Proof = 1,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Loss {
    evidence: Evidence,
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
    /// Those of them that may have been forwarded since the backup.
    waiting: HashSet<PaymentHash>,
    /// The channels that LDK had open at the start.
    open: HashSet<KeysId>,
    pub peers: HashMap<KeysId, PublicKey>,
    pub ids: HashMap<KeysId, LdkChannelId>,
    pub spent: Spent,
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
                [] => Loss { evidence: Evidence::Proof, ..Loss::default() },
                bytes => borsh::from_slice(bytes).map_err(|cause| cause.to_string())?,
            };
            Ok((keys_id, loss))
        })?;
        let number = |_: &str, bytes: &[u8]| borsh::from_slice(bytes).map_err(|cause| cause.to_string());
        let logged_recovery = store.read_all(RECOVERY_NAMESPACE, number)?.pop().unwrap_or(0);
        let spent = Spent::read(store)?;
        Ok(Self { saved: saved.into_iter().collect(), logged_recovery, spent, ..Self::default() })
    }

    pub fn contains(&self, keys_id: KeysId) -> bool {
        self.saved.contains_key(&keys_id)
    }

    pub fn is_proven(&self, keys_id: KeysId) -> bool {
        self.saved.get(&keys_id).is_some_and(|loss| loss.evidence == Evidence::Proof)
    }

    pub fn is_in_doubt(&self, keys_id: KeysId) -> bool {
        self.contains(keys_id) && !self.is_proven(keys_id)
    }

    pub fn with_id(&self, channel: LdkChannelId) -> Vec<KeysId> {
        self.ids.iter().filter(|(_, id)| **id == channel).map(|(keys_id, _)| *keys_id).collect()
    }

    pub fn doubts_own_payments(&self, keys_id: KeysId) -> bool {
        self.saved.get(&keys_id).is_some_and(|loss| loss.evidence != Evidence::Recovery)
    }

    /// For each channel that the store had at the start.
    pub fn note_offers(&mut self, keys_id: KeysId, hashes: impl IntoIterator<Item = PaymentHash>) {
        self.offered.entry(keys_id).or_default().extend(hashes);
    }

    /// After a change to that channel's record.
    fn contest(&self, desk: &Desk, keys_id: KeysId) {
        let mut contested = desk.contested.lock();
        contested.lost.remove(&keys_id);
        if let Some(loss) = self.saved.get(&keys_id).filter(|loss| !loss.claimable.is_empty()) {
            let (hashes, peer) =
                (loss.claimable.iter().copied().collect(), self.peers.get(&keys_id).copied());
            let (channel, is_proven) = (self.ids.get(&keys_id).copied(), self.is_proven(keys_id));
            contested.lost.insert(keys_id, Carried { hashes, peer, channel, is_proven });
        }
        contested.held.iter().for_each(|name| desk.news.answered(name.clone()));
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

    fn doubt(&mut self, desk: &Desk, keys_id: KeysId, evidence: Evidence) {
        let offered = self.offered.get(&keys_id).into_iter().flatten();
        let forwarded = offered.clone().filter(|hash| self.incoming.contains(hash));
        let may_have_gone =
            |hash: &&PaymentHash| evidence == Evidence::Proof || self.spent.may_have_carried(keys_id, hash);
        let carried: Vec<_> = forwarded.chain(self.waiting.iter().filter(may_have_gone)).copied().collect();
        if evidence != Evidence::Recovery {
            desk.doubt_hashes(offered.copied());
            self.saved.entry(keys_id).or_default().evidence = evidence;
        } else if carried.is_empty() {
            return;
        }
        self.saved.entry(keys_id).or_default().claimable.extend(carried);
        self.write(&desk.store, keys_id);
        self.contest(desk, keys_id);
    }

    /// One that was in doubt at the backup may have been vouched for and used since.
    fn doubt_unvouched(&mut self, desk: &Desk, evidence: Evidence, is_meant: impl Fn(&KeysId) -> bool) {
        let is_due = |id: &&KeysId| is_meant(id) && !self.vouched.contains(*id) && !self.is_proven(**id);
        for keys_id in self.offered.keys().filter(is_due).copied().collect::<Vec<_>>() {
            self.doubt(desk, keys_id, evidence);
        }
    }
}

/// The hashes of the incoming HTLCs that may have no forward yet. LDK does not tell which offer is for which, so the
/// offers have to be enough for all, and none of them the node's own.
fn waiting(open: &[ChannelDetails], own: &HashSet<PaymentHash>) -> HashSet<PaymentHash> {
    use InboundHTLCStateDetails::{AwaitingRemoteRevokeToAdd, Committed};
    let mut offers = HashMap::<_, usize>::new();
    for htlc in open.iter().flat_map(|ldk| &ldk.pending_outbound_htlcs) {
        *offers.entry(PaymentHash(htlc.payment_hash.0)).or_default() += 1;
    }
    let mut waiting = HashSet::new();
    for htlc in open.iter().flat_map(|ldk| &ldk.pending_inbound_htlcs) {
        let hash = PaymentHash(htlc.payment_hash.0);
        match (&htlc.state, offers.get_mut(&hash)) {
            (Some(Committed), Some(left @ 1..)) if !own.contains(&hash) => *left -= 1,
            // The payer's revocation moves no commitment of ours, so its greeting cannot show that it came.
            (Some(Committed | AwaitingRemoteRevokeToAdd), _) => drop(waiting.insert(hash)),
            _ => {}
        }
    }
    waiting
}

impl Desk {
    /// At a start, with the channels that LDK has open. It forgets the payments that are over, or a payer could close
    /// a channel by sending a known hash over it.
    pub fn resume_losses(&self, open: &[ChannelDetails], own: &HashSet<PaymentHash>) {
        let offers = |ldk: &ChannelDetails| -> Vec<_> {
            ldk.pending_outbound_htlcs.iter().map(|htlc| PaymentHash(htlc.payment_hash.0)).collect()
        };
        let named: Vec<_> = open.iter().filter_map(|ldk| Some((self.keys_of(ldk)?, ldk))).collect();
        let mut offered: Vec<_> = named.iter().map(|(keys_id, ldk)| (*keys_id, offers(ldk))).collect();
        let mut ids: Vec<_> = named.iter().map(|(keys_id, ldk)| (*keys_id, ldk.channel_id)).collect();
        for (channel, _) in self.all() {
            let ledger = channel.ledger.lock();
            ids.extend(ledger.ldk_name().map(|(id, _)| (convert::keys_id(channel.id), id)));
            let hashes = (ledger.params.is_some() || ledger.is_cluster_behind)
                .then(|| ledger.offered().into_iter().collect());
            offered.extend(hashes.map(|hashes| (convert::keys_id(channel.id), hashes)));
        }
        let incoming = open.iter().flat_map(|ldk| &ldk.pending_inbound_htlcs);
        let losses = &mut *self.losses.lock();
        offered.into_iter().for_each(|(keys_id, hashes)| losses.note_offers(keys_id, hashes));
        losses.open = named.iter().map(|(keys_id, _)| *keys_id).collect();
        losses.peers.extend(named.iter().map(|(keys_id, ldk)| (*keys_id, ldk.counterparty.node_id)));
        losses.ids.extend(ids);
        losses.incoming = incoming.map(|htlc| PaymentHash(htlc.payment_hash.0)).collect();
        losses.waiting = waiting(open, own);
        let adopted = losses.offered.keys().copied().filter(|id| convert::channel_of(id).is_none());
        losses.spent.note_start(&self.store, adopted, &losses.incoming);
        // A repeat that is held up outlasts the channel on which its payment came in.
        let outgoing: HashSet<_> = open.iter().flat_map(offers).collect();
        let mut changed = Vec::new();
        losses.saved.retain(|keys_id, loss| {
            let before = loss.claimable.len();
            loss.claimable.retain(|hash| losses.incoming.contains(hash) || outgoing.contains(hash));
            let is_pruned = convert::channel_of(keys_id).is_some() && !losses.offered.contains_key(keys_id);
            let is_over = (is_pruned || loss.evidence == Evidence::Recovery) && loss.claimable.is_empty();
            changed.extend((is_over || loss.claimable.len() < before).then_some(*keys_id));
            !is_over
        });
        changed.into_iter().for_each(|keys_id| losses.write(&self.store, keys_id));
        losses.saved.keys().for_each(|keys_id| losses.contest(self, *keys_id));
    }

    /// The cluster has no record of these to compare with.
    pub fn doubt_adopted_channels(&self) {
        self.losses.lock().doubt_unvouched(self, Evidence::OldStore, |id| convert::channel_of(id).is_none());
    }

    /// Nothing tells a restored cluster from a sound one before a peer's proof, which may come late or never.
    pub fn doubt_for_recovery(&self) {
        self.doubt_adopted_channels();
        // Of these the cluster knows more than the node, and their payments are contested already.
        let is_given_up = |channel: &Guarded| channel.ledger.lock().outbox.is_given_up;
        let agreed = self.all().into_iter().filter(|(channel, _)| !is_given_up(channel));
        let agreed: HashSet<_> = agreed.map(|(channel, _)| convert::keys_id(channel.id)).collect();
        let mut losses = self.losses.lock();
        let due = &agreed & &losses.open;
        losses.doubt_unvouched(self, Evidence::Recovery, |id| due.contains(id));
    }

    /// Any start takes up the doubts of a recovery that ended before the store had them.
    pub fn log_recovery(&self, number: u64) {
        if self.losses.lock().logged_recovery < number {
            self.doubt_for_recovery();
            self.store.write(RECOVERY_NAMESPACE, "last", number.to_le_bytes().to_vec());
        }
    }

    /// One proof shows the whole store to be old, and the other peers may never show theirs. Returns whether it is news.
    pub fn record_loss(&self, keys_id: KeysId) -> bool {
        let mut losses = self.losses.lock();
        let is_news = !losses.is_proven(keys_id);
        if is_news {
            // Its own record comes last, so a start after a crash here does it all again.
            losses.doubt_unvouched(self, Evidence::OldStore, |id| *id != keys_id);
            losses.doubt(self, keys_id, Evidence::Proof);
        }
        is_news
    }

    /// The channel's peer, or the operator, says that the node has its newest commitment.
    pub fn vouch_for(&self, keys_id: KeysId) {
        let mut losses = self.losses.lock();
        losses.vouched.insert(keys_id);
        if losses.is_in_doubt(keys_id) {
            losses.saved.remove(&keys_id);
            losses.write(&self.store, keys_id);
            losses.contest(self, keys_id);
        }
    }

    pub fn keys_of(&self, ldk: &ChannelDetails) -> Option<KeysId> {
        let guarded = self.funded_by(&ldk.funding_redeem_script.as_ref()?.to_p2wsh());
        guarded.map(|it| convert::keys_id(it.id)).or_else(|| self.adopted.lock().keys_of(ldk.channel_id))
    }
}
