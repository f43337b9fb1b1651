//! Reading the node's monitors at a start.

use std::{ops::Deref, sync::OnceLock};

use bitcoin::{BlockHash, ScriptBuf, Transaction};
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
        logger::{Logger, Record},
        persist::{
            CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
            CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, KVStoreSync,
            MonitorUpdatingPersister,
        },
        ser::{ReadableArgs, Writeable},
    },
};
use memchr::memmem;
use rayon::prelude::*;

use super::{ClusterStore, keys, update_bytes};
use crate::{Guard, GuardedSigner, convert, losses::KeysId};

impl ClusterStore {
    /// Reads every monitor and replays its updates, on all cores.
    pub fn read_monitors<ES, B, F, L>(
        &self,
        guard: &Guard,
        entropy: ES,
        broadcaster: B,
        fees: F,
        logger: L,
    ) -> io::Result<Vec<(BlockHash, ChannelMonitor<GuardedSigner>)>>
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
            let peer = monitor.get_counterparty_node_id();
            self.desk.losses.lock().peers.extend(signers.keys_id.get().map(|keys_id| (*keys_id, peer)));
            self.desk.losses.lock().ids.extend(signers.keys_id.get().map(|id| (*id, monitor.channel_id())));
            if let Some(&keys_id) = signers.keys_id.get().filter(|id| convert::channel_of(id).is_none()) {
                self.desk.adopted.lock().insert(monitor.channel_id(), keys_id, name.clone(), peer);
                self.desk.losses.lock().note_offers(keys_id, offered_by(&monitor));
                let spent = is_spent(&monitor).then_some(keys_id);
                self.desk.losses.lock().spent.channels.extend(spent);
                self.look_up_number(guard, keys_id, &monitor, &*entropy, &*fees)?;
            }
            if monitor.get_latest_update_id() == 0 {
                self.commits.completions.add_first_of(monitor.channel_id());
            }
            Ok((block, monitor))
        };
        KVStoreSync::list(self, MONITORS, "")?.par_iter().map(read).collect()
    }

    /// LDK tells the number of our commitment only by asking for its signature, so a copy of the monitor is made to.
    /// Nothing is signed before the first `process`.
    fn look_up_number(
        &self,
        guard: &Guard,
        keys_id: KeysId,
        monitor: &ChannelMonitor<GuardedSigner>,
        entropy: &impl EntropySource,
        fees: &(impl FeeEstimator + ?Sized),
    ) -> io::Result<()> {
        let Some(adoption) = guard.adoption().filter(|_| !*self.desk.may_sign.borrow()) else {
            return Ok(());
        };
        let (has_proof, is_closed) = (adoption.has_open_proof(keys_id), monitor.has_pending_claims());
        if has_proof || is_closed {
            let read = <(BlockHash, ChannelMonitor<_>)>::read(&mut &monitor.encode()[..], (entropy, guard));
            let (_, copy) = read.map_err(|cause| keys::invalid(format!("copying a monitor: {cause}")))?;
            copy.rebroadcast_pending_claims(&Nowhere, fees, &&Nowhere);
            if has_proof {
                copy.broadcast_latest_holder_commitment_txn(&&Nowhere, &fees, &&Nowhere);
            }
            adoption.note_start(keys_id, is_closed);
        }
        Ok(())
    }

    /// Whether the log has that monitor with the commitment of ours on which the peer made this signature.
    pub(crate) fn has_holder(&self, monitor: &str, signature: &Signature) -> bool {
        let log = self.commits.appender.log();
        let whole = log.get(&keys::join(MONITORS, "", monitor));
        let prefix = keys::join(UPDATES, monitor, "");
        let updates: Vec<_> =
            log.keys_under(&prefix).filter_map(|id| log.get(&keys::join(UPDATES, monitor, id))).collect();
        drop(log);
        updates.iter().any(|update| update_bytes::has_holder(update, signature))
            || whole.is_some_and(|whole| memmem::find(&whole, &signature.0).is_some())
    }
}

/// The manager lists these only while it has the channel open.
fn offered_by(monitor: &ChannelMonitor<GuardedSigner>) -> impl Iterator<Item = PaymentHash> + use<> {
    monitor.get_claimable_balances().into_iter().filter_map(|balance| match balance {
        Balance::MaybeTimeoutClaimableHTLC { payment_hash, .. } => Some(PaymentHash(payment_hash.0)),
        _ => None,
    })
}

fn is_spent(monitor: &ChannelMonitor<GuardedSigner>) -> bool {
    !monitor.get_claimable_balances().iter().any(|it| matches!(it, Balance::ClaimableOnChannelClose { .. }))
}

struct Nowhere;

impl BroadcasterInterface for Nowhere {
    fn broadcast_transactions(&self, _: &[&Transaction]) {}
}

impl Logger for Nowhere {
    fn log(&self, _: Record<'_>) {}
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
