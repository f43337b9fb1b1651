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
    convert::{self, LdkChannelId},
    recovery::{IfBehind, LOST},
    signer::{self, ClusterSigner},
    store::Ticket,
};

/// The adopted channels whose commitment has been signed, by the ids of their keys.
const CLOSING_NAMESPACE: &str = "quorumwatch_closing";
/// The same for those whose peer has proved that the commitment is revoked.
const LOST_NAMESPACE: &str = "quorumwatch_lost";
/// After this LDK gets no signature for now. It asks again at each block, and twice a minute.
const CLOSING_PATIENCE: Duration = Duration::from_secs(1);

type Secp = Secp256k1<All>;
/// What made the node's earlier channels, which is usually its `KeysManager`.
pub type EarlierSigner = Arc<dyn SignerProvider<EcdsaSigner = InMemorySigner> + Send + Sync>;

/// The channels whose keys are in the node.
#[derive(Default)]
pub(crate) struct Adopted {
    /// With the id of each one's keys.
    ids: HashMap<LdkChannelId, [u8; 32]>,
    /// The name of each one's monitor, by the id of its keys.
    monitors: HashMap<[u8; 32], String>,
    /// The ids of the keys of those on which LDK may have lost state, though it may still have them open.
    doubted: HashSet<[u8; 32]>,
}

impl Adopted {
    pub fn insert(&mut self, id: LdkChannelId, keys_id: [u8; 32], monitor: String) {
        self.ids.insert(id, keys_id);
        self.monitors.insert(keys_id, monitor);
    }

    pub fn contains(&self, id: LdkChannelId) -> bool {
        self.ids.contains_key(&id)
    }

    pub fn is_current(&self, id: LdkChannelId) -> bool {
        self.ids.get(&id).is_some_and(|keys_id| !self.doubted.contains(keys_id))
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

/// LDK tells a closed channel's commitment number only by asking for its signature, before or after the peer's greeting.
#[derive(Default)]
struct Numbers {
    /// Of the commitment that LDK wants signed.
    asked: Option<u64>,
    /// Of the newest secret of ours that the peer has shown.
    revoked: Option<u64>,
}

impl Numbers {
    fn prove_loss(&self) -> bool {
        self.asked.is_some() && self.asked <= self.revoked
    }
}

pub(crate) struct Adoption {
    pub provider: EarlierSigner,
    store: ClusterStore,
    closing: Mutex<HashMap<String, Note>>,
    lost: Mutex<HashSet<String>>,
    /// By the id of each channel's keys.
    numbers: Mutex<HashMap<[u8; 32], Numbers>>,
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
        let lost = store.desk.store.read_all(LOST_NAMESPACE, |key, _| Ok(key.to_owned()));
        let lost: HashSet<_> = lost.map_err(StartError::Store)?.into_iter().collect();
        let mut numbers = HashMap::new();
        for (keys_id, revoked) in store.commits.proofs.all() {
            numbers.insert(keys_id, Numbers { asked: None, revoked: Some(revoked) });
            // The peer may have closed since, and then LDK never asks for a signature.
            if store.desk.if_behind == IfBehind::Recover && !lost.contains(&keys_id.to_lower_hex_string()) {
                store.desk.adopted.lock().doubted.insert(keys_id);
                store.desk.doubt_payments(std::iter::empty());
            }
        }
        let (closing, lost, numbers) = (Mutex::new(closing), Mutex::new(lost), Mutex::new(numbers));
        Ok(Arc::new(Self { provider, store, closing, lost, numbers }))
    }

    /// Whether that is the channel's secret for our commitment `number`, and LDK has not revoked that. `next` is the
    /// number that LDK expects, if it has the channel open.
    pub fn is_proof(&self, id: LdkChannelId, number: u64, secret: [u8; 32], next: Option<u64>) -> bool {
        let Some(keys_id) = self.keys_of(id).filter(|_| number == convert::number(!number)) else {
            return false;
        };
        let signer = self.provider.derive_channel_signer(keys_id);
        if signer.release_commitment_secret(convert::number(number)) != Ok(secret) {
            return false;
        }
        let mut all = self.numbers.lock();
        let numbers = all.entry(keys_id).or_default();
        numbers.revoked = numbers.revoked.max(Some(number));
        numbers.prove_loss() || next.is_some_and(|next| number + 1 >= next)
    }

    /// No node signs that channel's commitment again. Returns whether this one may go on with the others.
    pub fn give_up(&self, channel: LdkChannelId) -> bool {
        let desk = &self.store.desk;
        if desk.if_behind == IfBehind::Stop && !self.is_given_up(channel) {
            desk.stop_signing();
            // The node may exit as soon as it is told.
            self.keep_proof(channel);
            desk.stop_as_behind(channel);
            return false;
        }
        if let Some(keys_id) = self.keys_of(channel)
            && self.lost.lock().insert(keys_id.to_lower_hex_string())
        {
            self.store.append(LOST_NAMESPACE, &keys_id.to_lower_hex_string(), Vec::new());
            desk.adopted.lock().doubted.insert(keys_id);
            desk.doubt_payments(std::iter::empty());
            desk.news.tell(Notice::Refused { channel, cause: LOST.to_owned() });
            self.keep_proof(channel);
        }
        true
    }

    /// A peer that has closed, or stays away, shows it to no later start.
    fn keep_proof(&self, channel: LdkChannelId) {
        let Some(keys_id) = self.keys_of(channel) else { return };
        let Some(revoked) = self.numbers.lock().get(&keys_id).and_then(|numbers| numbers.revoked) else {
            return;
        };
        let desk = &self.store.desk;
        if let Err(cause) = self.store.commits.proofs.keep(&desk.cluster, keys_id, revoked) {
            let text = format!(
                "the proof that our commitment of channel {channel} is revoked is not saved yet ({cause}): start \
                 the node again only once its peer can greet it, or the peer's close has confirmed"
            );
            desk.news.tell(Notice::Alarm { text });
        }
    }

    fn is_given_up(&self, id: LdkChannelId) -> bool {
        self.keys_of(id).is_some_and(|keys_id| self.lost.lock().contains(&keys_id.to_lower_hex_string()))
    }

    fn is_revoked(&self, keys_id: [u8; 32], tx: &HolderCommitmentTransaction) -> bool {
        let mut all = self.numbers.lock();
        let numbers = all.entry(keys_id).or_default();
        numbers.asked = Some(convert::number(tx.commitment_number()));
        numbers.prove_loss()
    }

    fn keys_of(&self, id: LdkChannelId) -> Option<[u8; 32]> {
        self.store.desk.adopted.lock().ids.get(&id).copied()
    }

    /// Closes the channel if that commitment of theirs would refund or repeat a payment over a guarded channel.
    fn check_contested(
        &self,
        params: &Params,
        tx: &CommitmentTransaction,
        collected: &[PaymentPreimage],
    ) -> Result<(), ()> {
        let desk = &self.store.desk;
        if desk.contested.lock().is_empty() {
            return Ok(());
        }
        let name = convert::ldk_name(&convert::params(params).ok_or(())?);
        let (next, collected): (_, Vec<_>) =
            (convert::commitment(tx, Side::Counterparty), signer::preimages(collected).collect());
        let Some(cause) = desk.contested.lock().objection_on_adopted(name.0, &next.htlcs, &collected) else {
            return Ok(());
        };
        desk.news.tell_ended(name, |channel| Notice::Refused { channel, cause: cause.to_owned() });
        Err(())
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
        if self.is_revoked(keys_id, tx) {
            self.give_up(name.0);
            return None;
        }
        if self.store.desk.awaits_proof() || self.lost.lock().contains(&key) {
            return None;
        }
        let monitor = self.store.desk.adopted.lock().monitors.get(&keys_id).cloned();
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
        (*self.store.desk.may_sign.borrow() && self.store.is_saved_within(ticket, patience)).then_some(())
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

    delegate! {
        fn get_per_commitment_point(index: u64, secp: &Secp) -> Result<PublicKey, ()>;
        fn validate_counterparty_revocation(index: u64, secret: &SecretKey) -> Result<(), ()>;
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
                adoption.check_contested(params, tx, &inbound)?;
                signer.sign_counterparty_commitment(params, tx, inbound, outbound, secp)
            }
        }
    }

    delegate! {
        fn sign_closing_transaction(params: &Params, tx: &ClosingTransaction, secp: &Secp) -> Result<Signature, ()>;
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
