//! The keys that derive from the seed.

use std::sync::{Arc, OnceLock};

use bitcoin::{Script, ScriptBuf};
use channel::{ChannelId, Cores, Point, Revocation, Side, SideSecrets};
use zeroize::Zeroizing;

use crate::{REPLICAS, Seed, onchain::FeeKey, upcoming::UpcomingByChannel};

type Key = Zeroizing<[u8; 32]>;

/// One replica's signer. Each use of the seed has its own key, so that no output can stand in for another.
pub struct Signer {
    pub(crate) replica: u8,
    pub(crate) sweep_script: ScriptBuf,
    is_sweep_agreed: bool,
    channel_key: Key,
    /// Takes the place of `channel_key` in a cluster that drew a birth.
    birth_key: Arc<OnceLock<Key>>,
    pub(crate) fixed_payment_key: Key,
    pub(crate) share_key: Key,
    pub(crate) receipt_key: Key,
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
            // Changing either of the first two labels loses the funds of every open channel.
            channel_key: derive("quorumwatch v1 channel keys"),
            fixed_payment_key: derive("quorumwatch v1 fixed payment keys"),
            birth_key: Arc::default(),
            share_key: derive("quorumwatch v1 release shares"),
            receipt_key: derive("quorumwatch v1 receipts"),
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
        let material = Zeroizing::new([&self.channel_key[..], &birth].concat());
        let key = Key::new(blake3::derive_key("quorumwatch v1 channel keys of a birth", &material));
        assert!(*self.birth_key.get_or_init(|| key.clone()) == key, "a signer serves one birth");
    }

    /// Makes a signer that takes another's place share its threads and its birth, even one that it is bound to later.
    pub fn with_birth_of(self, other: &Self) -> Self {
        Self { birth_key: other.birth_key.clone(), cores: other.cores.clone(), ..self }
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

    pub fn is_sweep_agreed(&self) -> bool {
        self.is_sweep_agreed
    }

    /// Where claims pay. A penalty cannot wait for an agreement, and the fee wallet is ours by the seed alone.
    pub fn payout_script(&self) -> &Script {
        if self.is_sweep_agreed { &self.sweep_script } else { self.fee_script() }
    }

    pub fn commitment_point(&self, channel: ChannelId, number: u64) -> Point {
        self.secrets(channel).commitment_point(number)
    }

    /// Whether this is the holder's secret for that commitment. A counterparty may have chosen both.
    pub fn is_own_revocation(&self, channel: ChannelId, revocation: &Revocation) -> bool {
        // A larger number would wrap round, and pass an old secret off as a later one.
        let is_numbered = revocation.number < 1 << 48;
        // Hashes compare in constant time.
        let [ours, shown] = [self.secrets(channel).commitment_secret(revocation.number), revocation.secret];
        is_numbered && blake3::hash(&ours.0) == blake3::hash(&shown.0)
    }

    /// Its payment key is the channel's own, which a new channel does not use.
    pub(crate) fn secrets(&self, channel: ChannelId) -> SideSecrets {
        let key = self.birth_key.get().unwrap_or(&self.channel_key);
        let output = blake3::Hasher::new_keyed(key).update(&channel.0.to_le_bytes()).finalize_xof();
        SideSecrets::from_hash(Side::Holder, output)
    }
}
