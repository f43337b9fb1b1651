//! Channels that the node opened before it had the guard. Their keys stay in the node.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bitcoin::{
    ScriptBuf, Transaction, Txid,
    hex::DisplayHex,
    secp256k1::{All, PublicKey, Secp256k1, SecretKey, ecdsa::Signature},
};
use channel::Side;
use lightning::{
    ln::{
        chan_utils::{
            ChannelPublicKeys, ChannelTransactionParameters as Params, ClosingTransaction,
            CommitmentTransaction, HTLCOutputInCommitment, HolderCommitmentTransaction,
        },
        msgs::UnsignedChannelAnnouncement,
    },
    sign::{ChannelSigner, HTLCDescriptor, InMemorySigner, SignerProvider, ecdsa::EcdsaChannelSigner},
    types::payment::PaymentPreimage,
    util::persist::MonitorName,
};
use parking_lot::Mutex;

use crate::{
    ClusterStore, Notice, StartError,
    adopted_proofs::{Finding, Numbers},
    adopted_updates::Updates,
    convert::{self, LdkChannelId},
    desk::Desk,
    losses::KeysId,
    signer::{self, ClusterSigner},
    store::Ticket,
};

/// The adopted channels whose commitment has been signed, by the ids of their keys.
const CLOSING_NAMESPACE: &str = "quorumwatch_closing";
/// After this LDK gets no signature for now. It asks again at each block, and twice a minute.
const CLOSING_PATIENCE: Duration = Duration::from_secs(1);

type Secp = Secp256k1<All>;
/// What made the node's earlier channels, which is usually its `KeysManager`.
pub type EarlierSigner = Arc<dyn SignerProvider<EcdsaSigner = InMemorySigner> + Send + Sync>;

/// The channels whose keys are in the node.
#[derive(Default)]
pub(crate) struct Adopted {
    /// With the id of each one's keys.
    ids: HashMap<LdkChannelId, KeysId>,
    /// The name of each one's monitor, and its peer.
    monitors: HashMap<KeysId, (String, PublicKey)>,
}

impl Adopted {
    pub fn insert(&mut self, id: LdkChannelId, keys_id: KeysId, monitor: String, peer: PublicKey) {
        self.ids.insert(id, keys_id);
        self.monitors.insert(keys_id, (monitor, peer));
    }

    pub fn contains(&self, id: LdkChannelId) -> bool {
        self.ids.contains_key(&id)
    }

    pub fn keys_of(&self, id: LdkChannelId) -> Option<KeysId> {
        self.ids.get(&id).copied()
    }

    pub fn is_with(&self, keys_id: KeysId, peer: PublicKey) -> bool {
        self.monitors.get(&keys_id).is_some_and(|(_, with)| *with == peer)
    }

    pub fn all(&self) -> Vec<(LdkChannelId, KeysId)> {
        self.ids.iter().map(|(id, keys_id)| (*id, *keys_id)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }
}

/// A channel's note in [`CLOSING_NAMESPACE`].
#[derive(Default)]
struct Note {
    /// The peer's signature on the commitment that this node has written it for.
    commitment: Option<Signature>,
    ticket: Ticket,
}

pub(crate) struct Adoption {
    pub provider: EarlierSigner,
    pub store: ClusterStore,
    closing: Mutex<HashMap<String, Note>>,
    pub numbers: Mutex<HashMap<KeysId, Numbers>>,
    pub updates: Mutex<HashMap<KeysId, Updates>>,
    /// Those of which the node has been told that their close waits for the peer.
    withheld: Mutex<HashSet<KeysId>>,
    /// Those that LDK wants to close cooperatively, and whether the store has their shutdown.
    shutdowns: Mutex<HashMap<KeysId, bool>>,
}

impl Adoption {
    pub fn new(provider: EarlierSigner, store: ClusterStore) -> Result<Arc<Self>, StartError> {
        let decode = |key: &str, bytes: &[u8]| {
            let (id, script) = bytes.split_first_chunk().ok_or("it is too short")?;
            Ok((key.to_owned(), (LdkChannelId::from_bytes(*id), ScriptBuf::from(script.to_vec()))))
        };
        let mut closing = HashMap::new();
        for (key, name) in store.desk.store.read_all(CLOSING_NAMESPACE, decode).map_err(StartError::Store)? {
            closing.insert(key, Note::default());
            store.desk.news.close_quietly(name);
        }
        let kept = store.commits.proofs.all().into_iter();
        let numbers = kept.map(|(keys_id, revoked)| (keys_id, Numbers::of_kept_proof(revoked))).collect();
        let (closing, numbers) = (Mutex::new(closing), Mutex::new(numbers));
        Ok(Arc::new(Self {
            provider,
            store,
            closing,
            numbers,
            updates: Mutex::default(),
            withheld: Mutex::default(),
            shutdowns: Mutex::default(),
        }))
    }

    /// Passes for a channel that LDK did not have open at the start, which signs no update.
    fn check(
        &self,
        keys_id: KeysId,
        check: impl FnOnce(&mut Updates, &Desk) -> Result<(), ()>,
    ) -> Result<(), ()> {
        self.updates.lock().get_mut(&keys_id).map_or(Ok(()), |updates| check(updates, &self.store.desk))
    }

    /// A node may have been replaced without knowing it, and its commitment revoked since. So it signs only once
    /// the store has a note that stops every later node from revoking anything on the channel.
    ///
    /// The note follows the commitment into the store. A successor could not sweep one that its monitor lacks.
    fn clear_to_broadcast(
        &self,
        keys_id: [u8; 32],
        params: &Params,
        tx: &HolderCommitmentTransaction,
    ) -> Option<()> {
        let (key, name) = (keys_id.to_lower_hex_string(), convert::ldk_name(&convert::params(params)?));
        let (desk, finding) =
            (&self.store.desk, self.judge(keys_id, convert::number(tx.commitment_number())));
        // LDK also asks while it is being read. The first `process` acts on what is known by then.
        if !*desk.may_sign.borrow() {
            return None;
        }
        if finding == Finding::Revoked {
            self.give_up(name.0, keys_id);
            return None;
        }
        // The doubt can outlast the peer's word for our commitment, if it may have another of its own.
        let is_current = finding == Finding::Current && !desk.losses.lock().is_proven(keys_id);
        if desk.awaits_proof() || !is_current && self.is_withheld(name.0, keys_id) {
            return None;
        }
        let monitor = desk.adopted.lock().monitors.get(&keys_id).map(|(name, _)| name.clone());
        let monitor =
            monitor.or_else(|| Some(MonitorName::V1Channel(params.funding_outpoint?).to_string()))?;
        let (commitment, mut patience) = (Some(tx.counterparty_sig), Duration::ZERO);
        let mut closing = self.closing.lock();
        if closing.get(&key).is_none_or(|note| note.commitment != commitment) {
            if !self.store.has_holder(&monitor, &channel::Signature(tx.counterparty_sig.serialize_compact()))
            {
                return None;
            }
            patience = CLOSING_PATIENCE;
            let ticket = self.store.append(CLOSING_NAMESPACE, &key, [&name.0.0, name.1.as_bytes()].concat());
            closing.insert(key.clone(), Note { commitment, ticket });
        }
        let ticket = closing[&key].ticket;
        drop(closing);
        self.store.is_saved_within(ticket, patience).then_some(())
    }

    /// A close pays out the balances as this node has them. Once a majority has the manager with the shutdown, this node
    /// was the writer until then, and no later one takes a payment on the channel.
    fn clear_to_cooperate(self: &Arc<Self>, keys_id: KeysId, params: &Params) -> Option<()> {
        let (desk, name) = (&self.store.desk, convert::ldk_name(&convert::params(params)?));
        if let Some(is_saved) = self.shutdowns.lock().get(&keys_id) {
            return is_saved.then_some(());
        }
        self.shutdowns.lock().insert(keys_id, false);
        let (adoption, saved) = (self.clone(), self.store.commits.save_next());
        desk.cluster.runtime.spawn(async move {
            if saved.await.is_ok() {
                adoption.shutdowns.lock().insert(keys_id, true);
                adoption.store.desk.news.answered(name);
            }
        });
        None
    }

    fn is_withheld(&self, channel: LdkChannelId, keys_id: KeysId) -> bool {
        let losses = self.store.desk.losses.lock();
        if losses.contains(keys_id) && !losses.is_proven(keys_id) && self.withheld.lock().insert(keys_id) {
            let text = format!(
                "channel {channel} is not closed, because the node's store was a backup and its commitment may be \
                 revoked: have its peer connect, or force-close"
            );
            self.store.desk.news.tell(Notice::Alarm { text });
        }
        losses.contains(keys_id)
    }
}

/// One channel's signer, from a [`Guard`](crate::Guard). It holds public keys only, unless the channel is adopted.
#[derive(Clone)]
pub struct GuardedSigner(pub(crate) Keeper);

#[derive(Clone)]
pub(crate) enum Keeper {
    Cluster(ClusterSigner),
    Node(Arc<InMemorySigner>, Arc<Adoption>),
}

/// Passes each method to whichever signer keeps the channel's keys.
macro_rules! delegate {
    ($(fn $method:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($argument: $type),*) -> $result {
            match &self.0 {
                Keeper::Cluster(signer) => signer.$method($($argument),*),
                Keeper::Node(signer, _) => signer.$method($($argument),*),
            }
        })*
    };
}

impl ChannelSigner for GuardedSigner {
    fn release_commitment_secret(&self, index: u64) -> Result<[u8; 32], ()> {
        match &self.0 {
            Keeper::Cluster(signer) => signer.release_commitment_secret(index),
            Keeper::Node(signer, adoption) => {
                let is_closing =
                    adoption.closing.lock().contains_key(&signer.channel_keys_id().to_lower_hex_string());
                if is_closing { Err(()) } else { signer.release_commitment_secret(index) }
            }
        }
    }

    fn validate_holder_commitment(
        &self,
        tx: &HolderCommitmentTransaction,
        preimages: Vec<PaymentPreimage>,
    ) -> Result<(), ()> {
        match &self.0 {
            Keeper::Cluster(signer) => signer.validate_holder_commitment(tx, preimages),
            Keeper::Node(signer, adoption) => {
                // The payment may have come in over a guarded channel.
                adoption.store.desk.send_preimages(signer::preimages(&preimages));
                signer.validate_holder_commitment(tx, preimages)
            }
        }
    }

    fn validate_counterparty_revocation(&self, index: u64, secret: &SecretKey) -> Result<(), ()> {
        match &self.0 {
            Keeper::Cluster(signer) => signer.validate_counterparty_revocation(index, secret),
            Keeper::Node(signer, adoption) => {
                adoption.check(signer.channel_keys_id(), Updates::may_be_revoked)?;
                signer.validate_counterparty_revocation(index, secret)
            }
        }
    }

    delegate! {
        fn get_per_commitment_point(index: u64, secp: &Secp) -> Result<PublicKey, ()>;
        fn pubkeys(secp: &Secp) -> ChannelPublicKeys;
        fn new_funding_pubkey(parent: Txid, secp: &Secp) -> PublicKey;
        fn channel_keys_id() -> [u8; 32];
    }
}

impl EcdsaChannelSigner for GuardedSigner {
    fn sign_holder_commitment(
        &self,
        params: &Params,
        tx: &HolderCommitmentTransaction,
        secp: &Secp,
    ) -> Result<Signature, ()> {
        match &self.0 {
            Keeper::Cluster(signer) => signer.sign_holder_commitment(params, tx, secp),
            Keeper::Node(signer, adoption) => {
                adoption.clear_to_broadcast(signer.channel_keys_id(), params, tx).ok_or(())?;
                signer.sign_holder_commitment(params, tx, secp)
            }
        }
    }

    fn sign_counterparty_commitment(
        &self,
        params: &Params,
        tx: &CommitmentTransaction,
        inbound: Vec<PaymentPreimage>,
        outbound: Vec<PaymentPreimage>,
        secp: &Secp,
    ) -> Result<(Signature, Vec<Signature>), ()> {
        match &self.0 {
            Keeper::Cluster(signer) => {
                signer.sign_counterparty_commitment(params, tx, inbound, outbound, secp)
            }
            Keeper::Node(signer, adoption) => {
                let next = convert::commitment(tx, Side::Counterparty).htlcs.to_vec();
                let collected: Vec<_> = signer::preimages(&inbound).collect();
                adoption.check(signer.channel_keys_id(), |it, desk| it.may_sign(desk, next, &collected))?;
                signer.sign_counterparty_commitment(params, tx, inbound, outbound, secp)
            }
        }
    }

    fn sign_closing_transaction(
        &self,
        params: &Params,
        tx: &ClosingTransaction,
        secp: &Secp,
    ) -> Result<Signature, ()> {
        match &self.0 {
            Keeper::Cluster(signer) => signer.sign_closing_transaction(params, tx, secp),
            Keeper::Node(signer, adoption) => {
                adoption.clear_to_cooperate(signer.channel_keys_id(), params).ok_or(())?;
                signer.sign_closing_transaction(params, tx, secp)
            }
        }
    }

    delegate! {
        fn sign_channel_announcement_with_funding_key(
            params: &Params, announcement: &UnsignedChannelAnnouncement, secp: &Secp
        ) -> Result<Signature, ()>;
        fn sign_splice_shared_input(params: &Params, tx: &Transaction, input: usize, secp: &Secp) -> Signature;
        fn sign_justice_revoked_output(
            params: &Params, tx: &Transaction, input: usize, amount: u64, key: &SecretKey, secp: &Secp
        ) -> Result<Signature, ()>;
        fn sign_justice_revoked_htlc(
            params: &Params, tx: &Transaction, input: usize, amount: u64, key: &SecretKey,
            htlc: &HTLCOutputInCommitment, secp: &Secp
        ) -> Result<Signature, ()>;
        fn sign_holder_htlc_transaction(
            tx: &Transaction, input: usize, htlc: &HTLCDescriptor, secp: &Secp
        ) -> Result<Signature, ()>;
        fn sign_counterparty_htlc_transaction(
            params: &Params, tx: &Transaction, input: usize, amount: u64, point: &PublicKey,
            htlc: &HTLCOutputInCommitment, secp: &Secp
        ) -> Result<Signature, ()>;
        fn sign_holder_keyed_anchor_input(
            params: &Params, tx: &Transaction, input: usize, secp: &Secp
        ) -> Result<Signature, ()>;
    }
}
