//! Reading the node's monitors at a start.

use std::{ops::Deref, sync::OnceLock};

use bitcoin::ScriptBuf;
use channel::{PaymentHash, Signature};
use lightning::{
    chain::{
        chaininterface::{BroadcasterInterface, FeeEstimator},
        channelmonitor::{Balance, ChannelMonitor},
    },
    io,
    ln::script::ShutdownScript,
    sign::{EntropySource, SignerProvider},
    util::{
        logger::Logger,
        persist::{
            CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
            CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, KVStoreSync,
            MonitorUpdatingPersister,
        },
    },
};
use memchr::memmem;
use rayon::prelude::*;

use super::{ClusterStore, Commits, keys, update_bytes};
use crate::{Guard, GuardedSigner, SavedMonitors, convert};

impl ClusterStore {
    /// Reads every monitor and replays its updates, on all cores.
    pub fn read_monitors<ES, B, F, L>(
        &self,
        guard: &Guard,
        entropy: ES,
        broadcaster: B,
        fees: F,
        logger: L,
    ) -> io::Result<SavedMonitors<B, F, L>>
    where
        ES: Deref<Target: EntropySource + Sized> + Send + Sync,
        B: Deref<Target: BroadcasterInterface> + Send + Sync,
        F: Deref<Target: FeeEstimator> + Send + Sync,
        L: Deref<Target: Logger> + Send + Sync,
    {
        let read = |name: &String| {
            let signers = NotingKeys { guard, keys_id: OnceLock::new() };
            let reader =
                MonitorUpdatingPersister::new(self, &*logger, 0, &*entropy, &signers, &*broadcaster, &*fees);
            let (block, monitor) = reader.read_channel_monitor_with_updates(name)?;
            if let Some(&keys_id) = signers.keys_id.get().filter(|id| convert::channel_of(id).is_none()) {
                self.desk.adopted.lock().insert(monitor.channel_id(), keys_id, name.clone());
                if self.desk.unknown_payments.lock().has_had_recovery() {
                    // From here on its updates have no order, so the guard can add some beside the manager's.
                    if monitor.get_latest_update_id() != update_bytes::CLOSED_ID {
                        let close = update_bytes::force_close(monitor.channel_id());
                        let closed = monitor.update_monitor(&close, &broadcaster, &fees, &logger);
                        closed.map_err(|()| keys::invalid(format!("LDK cannot close the monitor {name}")))?;
                    }
                    self.await_preimages(&monitor);
                }
            }
            self.note_unknown_payments(&monitor);
            if monitor.get_latest_update_id() == 0 {
                self.commits.completions.add_first_of(monitor.channel_id());
            }
            Ok((block, monitor))
        };
        self.desk.offer_held_fundings(&*broadcaster);
        let monitors =
            KVStoreSync::list(self, MONITORS, "")?.par_iter().map(read).collect::<io::Result<_>>()?;
        Ok(SavedMonitors { monitors, broadcaster, fees, logger })
    }

    fn await_preimages(&self, monitor: &ChannelMonitor<GuardedSigner>) {
        for balance in monitor.get_claimable_balances() {
            if let Balance::MaybePreimageClaimableHTLC { payment_hash, .. } = balance {
                self.desk.chain_scan.await_preimage(PaymentHash(payment_hash.0), Some(monitor.channel_id()));
            }
        }
    }

    /// In a backup that was moved in to be recovered, a monitor may have payments that the manager lacked.
    fn note_unknown_payments(&self, monitor: &ChannelMonitor<GuardedSigner>) {
        if self.commits.has_run() || !self.desk.unknown_payments.lock().has_had_recovery() {
            return;
        }
        for balance in monitor.get_claimable_balances() {
            if let Balance::MaybeTimeoutClaimableHTLC { payment_hash, .. } = balance {
                self.desk.unknown_payments.lock().insert(&self.desk.store, payment_hash.0);
            }
        }
    }

    /// Whether the log has that monitor with the commitment of ours on which the peer made this signature.
    /// The entry in flight counts too, unless `is_saved`.
    pub(crate) fn has_holder(&self, monitor: &str, signature: &Signature, is_saved: bool) -> bool {
        let under = |prefix: &str| self.commits.appender.values_under(prefix, is_saved);
        under(&keys::join(UPDATES, monitor, ""))
            .iter()
            .any(|update| update_bytes::has_holder(update, signature))
            || under(&keys::join(MONITORS, "", monitor))
                .iter()
                .any(|whole| memmem::find(whole, &signature.0).is_some())
    }
}

impl Commits {
    pub fn is_in_a_monitor(&self, bytes: &[u8]) -> bool {
        let values = [MONITORS, UPDATES].map(|it| self.appender.values_under(&format!("{it}/"), false));
        values.iter().flatten().any(|value| memmem::find(value, bytes).is_some())
    }
}

/// A monitor shows whose keys its channel has only by the signer that it asks for.
struct NotingKeys<'a> {
    guard: &'a Guard,
    keys_id: OnceLock<[u8; 32]>,
}

impl SignerProvider for NotingKeys<'_> {
    type EcdsaSigner = GuardedSigner;

    fn derive_channel_signer(&self, keys_id: [u8; 32]) -> GuardedSigner {
        self.keys_id.get_or_init(|| keys_id);
        self.guard.derive_channel_signer(keys_id)
    }

    fn generate_channel_keys_id(&self, inbound: bool, user_channel_id: u128) -> [u8; 32] {
        self.guard.generate_channel_keys_id(inbound, user_channel_id)
    }

    fn get_destination_script(&self, keys_id: [u8; 32]) -> Result<ScriptBuf, ()> {
        self.guard.get_destination_script(keys_id)
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        self.guard.get_shutdown_scriptpubkey()
    }
}
