//! The keys that derive from the seed.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use bitcoin::{Script, ScriptBuf};
use channel::{ChannelName, Cores, NodeId, Point, Revocation, Side, SideSecrets};
use zeroize::Zeroizing;

use crate::{NodeSecrets, REPLICAS, Seed, onchain::FeeKey, upcoming::UpcomingByChannel};

pub(crate) type Key = Zeroizing<[u8; 32]>;

/// The keys of all that can prove a cluster to be behind. No two births share them.
#[derive(Clone, PartialEq)]
pub(crate) struct BirthKeys {
    birth: Option<[u8; 16]>,
    pub channels: Key,
    pub receipts: Key,
}

/// One replica's signer. Each use of the seed has its own key, so that no output can stand in for another.
pub struct Signer {
    pub(crate) replica: u8,
    pub(crate) sweep_script: ScriptBuf,
    is_sweep_agreed: bool,
    pub(crate) close_script_nodes: BTreeSet<NodeId>,
    /// Those of a cluster that drew no birth.
    root_keys: BirthKeys,
    birth_keys: Arc<OnceLock<BirthKeys>>,
    pub(crate) fixed_payment_key: Key,
    node_secrets: NodeSecrets,
    pub(crate) share_key: Key,
    pub(crate) signatures_key: Key,
    pub(crate) vote_key: Key,
    pub(crate) voucher_key: Key,
    pub(crate) fee_key: FeeKey,
    pub(crate) upcoming: UpcomingByChannel,
    pub(crate) cores: Cores,
}

impl Signer {
    /// `sweep_script` is where the holder's funds go when a channel closes.
    ///
    /// # Panics
    /// If `replica` is not 0 to 4.
    pub fn new(seed: &Seed, replica: u8, sweep_script: ScriptBuf) -> Self {
        assert!(replica < REPLICAS, "there is no replica {replica}");
        let derive = |label| Key::new(blake3::derive_key(label, &seed.0));
        Self {
            replica,
            sweep_script,
            is_sweep_agreed: true,
            close_script_nodes: BTreeSet::new(),
            // Changing the label of the channel keys or the payment keys loses the funds of every open channel.
            root_keys: BirthKeys {
                birth: None,
                channels: derive("quorumwatch v1 channel keys"),
                receipts: derive("quorumwatch v1 receipts"),
            },
            birth_keys: Arc::default(),
            fixed_payment_key: derive("quorumwatch v1 fixed payment keys"),
            node_secrets: NodeSecrets::new(seed),
            share_key: derive("quorumwatch v1 release shares"),
            signatures_key: derive("quorumwatch v1 locked signatures"),
            vote_key: derive("quorumwatch v1 freeze votes"),
            voucher_key: derive("quorumwatch v1 revocation vouchers"),
            fee_key: FeeKey::derive(seed),
            upcoming: UpcomingByChannel::default(),
            cores: Cores::default(),
        }
    }

    /// From now on every channel's keys depend on this birth too. It must come before any use of them.
    ///
    /// # Panics
    /// If the signer is bound to another birth.
    pub fn bind_to_birth(&self, birth: [u8; 16]) {
        let material = Zeroizing::new([&self.root_keys.channels[..], &birth].concat());
        let derive = |label| Key::new(blake3::derive_key(label, &material));
        let keys = BirthKeys {
            birth: Some(birth),
            channels: derive("quorumwatch v1 channel keys of a birth"),
            receipts: derive("quorumwatch v1 receipts of a birth"),
        };
        assert!(*self.birth_keys.get_or_init(|| keys.clone()) == keys, "a signer serves one birth");
    }

    pub fn node_secrets(&self) -> &NodeSecrets {
        &self.node_secrets
    }

    pub(crate) fn birth_keys(&self) -> &BirthKeys {
        self.birth_keys.get().unwrap_or(&self.root_keys)
    }

    /// Makes a signer that takes another's place share its threads and its birth, even one that it is bound to later.
    pub fn with_birth_of(self, other: &Self) -> Self {
        Self { birth_keys: other.birth_keys.clone(), cores: other.cores.clone(), ..self }
    }

    pub fn with_cores(self, cores: Cores) -> Self {
        Self { cores, ..self }
    }

    pub fn sweep_script(&self) -> &Script {
        &self.sweep_script
    }

    /// For a replica that knows of no sweep address that three name. Nothing that it signs pays its own.
    pub fn without_agreed_sweep(self) -> Self {
        Self { is_sweep_agreed: false, ..self }
    }

    /// The nodes whose cooperative closes may pay the script that each channel was opened with.
    pub fn with_close_script_nodes(self, close_script_nodes: BTreeSet<NodeId>) -> Self {
        Self { close_script_nodes, ..self }
    }

    pub fn is_sweep_agreed(&self) -> bool {
        self.is_sweep_agreed
    }

    /// Where claims pay. A penalty cannot wait for an agreement, and the fee wallet is ours by the seed alone.
    pub fn payout_script(&self) -> &Script {
        if self.is_sweep_agreed { &self.sweep_script } else { self.fee_script() }
    }

    pub fn commitment_point(&self, channel: ChannelName, number: u64) -> Point {
        self.secrets(channel).commitment_point(number)
    }

    /// Whether this is the holder's secret for that commitment. A counterparty may have chosen both.
    pub fn is_own_revocation(&self, channel: ChannelName, revocation: &Revocation) -> bool {
        // A larger number would wrap round, and pass an old secret off as a later one.
        let is_numbered = revocation.number < 1 << 48;
        // Hashes compare in constant time.
        let [ours, shown] = [self.secrets(channel).commitment_secret(revocation.number), revocation.secret];
        is_numbered && blake3::hash(&ours.0) == blake3::hash(&shown.0)
    }

    /// Its payment key is the channel's own, which a new channel does not use.
    pub(crate) fn secrets(&self, channel: ChannelName) -> SideSecrets {
        if channel.node != NodeId::FIRST {
            return self.node_secrets.of_channel(self.birth_keys().birth, channel);
        }
        let key = &self.birth_keys().channels;
        let output = blake3::Hasher::new_keyed(key).update(channel.encoded(&mut [0; _])).finalize_xof();
        SideSecrets::from_hash(Side::Holder, output)
    }
}
