//! Channels that the node opened before it had the guard. Their keys stay in the node.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bitcoin::{
    Transaction, Txid,
    hex::DisplayHex,
    secp256k1::{All, PublicKey, Secp256k1, SecretKey, ecdsa::Signature},
};
use lightning::{
    ln::{
        chan_utils::{
            ChannelPublicKeys, ChannelTransactionParameters as Params, ClosingTransaction,
            CommitmentTransaction, HTLCOutputInCommitment, HolderCommitmentTransaction,
        },
        channel_state::ChannelDetails,
        msgs::UnsignedChannelAnnouncement,
    },
    sign::{ChannelSigner, HTLCDescriptor, InMemorySigner, SignerProvider, ecdsa::EcdsaChannelSigner},
    types::payment::PaymentPreimage,
    util::persist::MonitorName,
};
use parking_lot::Mutex;

use crate::{
    ClusterStore, StartError,
    convert::{self, KeysId, LdkChannelId, LdkName},
    losses::proofs::Numbers,
    signing::signer::{self, ClusterSigner},
    startup::standing::Standing,
    store::{StandIn, Ticket},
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
    /// The name of each one's monitor.
    monitors: HashMap<KeysId, String>,
}

impl Adopted {
    pub fn insert(&mut self, id: LdkChannelId, keys_id: KeysId, monitor: String) {
        self.ids.insert(id, keys_id);
        self.monitors.insert(keys_id, monitor);
    }

    pub fn contains(&self, id: LdkChannelId) -> bool {
        self.ids.contains_key(&id)
    }

    pub fn keys_of(&self, id: LdkChannelId) -> Option<KeysId> {
        self.ids.get(&id).copied()
    }

    pub fn monitor_of(&self, id: LdkChannelId) -> Option<String> {
        self.monitors.get(self.ids.get(&id)?).cloned()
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

fn encode_note((id, script): &LdkName) -> Vec<u8> {
    [&id.0, script.as_bytes()].concat()
}

pub(crate) struct Adoption {
    pub provider: EarlierSigner,
    pub store: ClusterStore,
    closing: Mutex<HashMap<String, Note>>,
    pub numbers: Mutex<HashMap<KeysId, Numbers>>,
    /// Those that an earlier release has left to their peers.
    given_up: HashSet<KeysId>,
    /// The open ones that have yet to be resumed with their peers, until the store is known to be current.
    unresumed: Mutex<Option<HashSet<LdkChannelId>>>,
    /// Those that LDK wants to close cooperatively, and whether the store has their shutdown.
    shutdowns: Mutex<HashMap<KeysId, bool>>,
}

impl Adoption {
    pub fn new(
        provider: EarlierSigner,
        store: ClusterStore,
        standing: Standing,
        given_up: HashSet<KeysId>,
    ) -> Result<Arc<Self>, StartError> {
        // By their keys, since release 0.7.0 misnamed a spliced channel in the note itself.
        let noted = store.desk.store.read_all(CLOSING_NAMESPACE, |key, _| Ok(key.to_owned()));
        let freed = store.commits.read_tokens().map_err(StartError::Store)?.into_iter().map(|it| it.key);
        let keys = noted.map_err(StartError::Store)?.into_iter().chain(freed);
        let closing = keys.map(|key| (key, Note::default())).collect();
        let (closing, (numbers, shutdowns)) = (Mutex::new(closing), Default::default());
        let unresumed = Mutex::new((standing != Standing::Current).then(HashSet::new));
        Ok(Arc::new(Self { provider, store, closing, numbers, given_up, unresumed, shutdowns }))
    }

    /// Whether only the peer may close it, because our commitment may be revoked. None is adopted after a recovery.
    pub fn is_written_off(&self, keys_id: KeysId) -> bool {
        self.given_up.contains(&keys_id) || self.store.desk.unknown_payments.lock().has_had_recovery()
    }

    /// Only their peers can tell whether the store that was moved in was the newest.
    pub fn expect_peers(&self, open: &[ChannelDetails]) {
        let (desk, mut ids) = (&self.store.desk, Vec::new());
        for ldk in open {
            let Some(keys_id) = desk.adopted.lock().keys_of(ldk.channel_id) else { continue };
            let key = keys_id.to_lower_hex_string();
            let is_closing = self.store.commits.was_closed_without_token(&key);
            if is_closing {
                self.closing.lock().entry(key).or_default();
            } else if self.closing.lock().contains_key(&key) {
                convert::name_of(ldk).into_iter().for_each(|name| desk.news.close_quietly(name));
            }
            match convert::name_of(ldk).filter(|_| is_closing || self.is_written_off(keys_id)) {
                Some(name) => desk.news.close_quietly(name),
                None => ids.push(ldk.channel_id),
            }
        }
        self.change_unresumed(|unresumed| unresumed.extend(ids));
        let stand_in = |ldk: &ChannelDetails| {
            let key = desk.adopted.lock().keys_of(ldk.channel_id)?.to_lower_hex_string();
            Some(StandIn { key, note: encode_note(&convert::name_of(ldk)?) })
        };
        if *desk.may_sign.borrow() {
            let stand_ins = Vec::from_iter(open.iter().filter_map(stand_in));
            desk.cluster.runtime.spawn(desk.commits.clone().lay_tokens(stand_ins));
        }
    }

    pub fn awaits_peer(&self, channel: LdkChannelId) -> bool {
        self.unresumed.lock().as_ref().is_some_and(|unresumed| unresumed.contains(&channel))
    }

    pub fn note_resumed(&self, channel: LdkChannelId) {
        self.change_unresumed(|unresumed| unresumed.remove(&channel));
    }

    fn change_unresumed<T>(&self, change: impl FnOnce(&mut HashSet<LdkChannelId>) -> T) {
        let mut unresumed = self.unresumed.lock();
        unresumed.as_mut().map(change);
        if unresumed.take_if(|unresumed| unresumed.is_empty()).is_some() {
            Standing::Current.write(&self.store.desk.store);
        }
    }

    /// A splice changes a channel's funding and not its id, so that comes from its monitor once this has been read.
    fn name_of(&self, keys_id: KeysId, params: &Params) -> Option<LdkName> {
        let (unspliced, script) = convert::ldk_name(&convert::params(params)?);
        let adopted = self.store.desk.adopted.lock();
        let id = adopted.ids.iter().find_map(|(id, keys)| (*keys == keys_id).then_some(*id));
        Some((id.unwrap_or(unspliced), script))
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
        let (key, name) = (keys_id.to_lower_hex_string(), self.name_of(keys_id, params)?);
        let (desk, number) = (&self.store.desk, convert::number(tx.commitment_number()));
        if self.is_written_off(keys_id)
            || self.is_revoked(name.0, keys_id, number)
            || !*desk.may_sign.borrow()
            // The store may be an image's, and the peer gets as long to show that as the replicas give it.
            || desk.tidings.lock().awaits_proof
        {
            return None;
        }
        let monitor = desk.adopted.lock().monitors.get(&keys_id).cloned();
        let monitor =
            monitor.or_else(|| Some(MonitorName::V1Channel(params.funding_outpoint?).to_string()))?;
        let (commitment, mut patience) = (Some(tx.counterparty_sig), Duration::ZERO);
        let signature = channel::Signature(tx.counterparty_sig.serialize_compact());
        let has_holder = |is_saved| self.store.has_holder(&monitor, &signature, is_saved);
        let mut closing = self.closing.lock();
        if closing.get(&key).is_none_or(|note| note.commitment != commitment) {
            if !has_holder(false) {
                return None;
            }
            patience = CLOSING_PATIENCE;

            let ticket = self.store.append(CLOSING_NAMESPACE, &key, encode_note(&name));
            closing.insert(key.clone(), Note { commitment, ticket });
        }
        let ticket = closing[&key].ticket;
        drop(closing);
        let is_noted = self.store.is_saved_within(ticket, patience)
            || has_holder(true) && self.store.commits.spend_token(&key);
        is_noted.then_some(())
    }

    /// A close pays out the balances as this node has them. Once a majority has the manager with the shutdown, this node
    /// was the writer until then, and no later one takes a payment on the channel.
    fn clear_to_cooperate(self: &Arc<Self>, keys_id: KeysId, params: &Params) -> Option<()> {
        let (desk, name) = (&self.store.desk, self.name_of(keys_id, params)?);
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
        fn sign_counterparty_commitment(
            params: &Params, tx: &CommitmentTransaction, inbound: Vec<PaymentPreimage>,
            outbound: Vec<PaymentPreimage>, secp: &Secp
        ) -> Result<(Signature, Vec<Signature>), ()>;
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
