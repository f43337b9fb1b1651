//! LDK's monitors in the cluster's store, laid out as its `MonitorUpdatingPersister` has them.

use std::{collections::HashMap, sync::Arc};

use channel::{CounterpartyCommitment, Preimage};
use lightning::{
    chain::{
        ChannelMonitorUpdateStatus,
        chainmonitor::Persist,
        channelmonitor::{Balance, ChannelMonitor, ChannelMonitorUpdate},
    },
    util::{
        persist::{
            ARCHIVED_CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as ARCHIVE,
            CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
            CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES,
            MONITOR_UPDATING_PERSISTER_PREPEND_SENTINEL, MonitorName,
        },
        ser::Writeable,
    },
};
use parking_lot::Mutex;

use super::{appender::LARGE_BYTES, commits::Commits, keys, log::Key, update_bytes};
use crate::{
    GuardedSigner, Notice,
    convert::{self, LdkChannelId},
    desk::{Desk, Guarded},
    signing::outbox::Asked,
};

/// A monitor grows with every commitment for ever, and a peer can make it grow fast. While the store is crowded, a
/// channel that adds to a monitor past this size is closed.
const HEAVY_MONITOR_BYTES: usize = 1 << 20;

type Monitor = ChannelMonitor<GuardedSigner>;

/// The `ChainMonitor`'s persister, from [`ClusterStore::persister`](crate::ClusterStore::persister).
///
/// It never blocks. [`Guard::process`](crate::Guard::process) saves each update with a manager that covers it.
pub struct MonitorPersister {
    pub(super) desk: Arc<Desk>,
    pub(super) commits: Arc<Commits>,
    pub(super) stored: Mutex<HashMap<MonitorName, Stored>>,
}

/// What the store holds of a monitor.
#[derive(Default)]
pub(super) struct Stored {
    whole_bytes: usize,
    /// Those since then.
    updates: Vec<Key>,
    update_bytes: usize,
}

impl Stored {
    /// The updates do not count. Each is many times what it adds to the monitor.
    fn is_heavy(&self) -> bool {
        self.whole_bytes > HEAVY_MONITOR_BYTES
    }
}

/// What LDK will ask its signer for once an update is saved. The cluster starts on it then, without waiting for LDK.
pub(crate) struct Prepared {
    channel: Arc<Guarded>,
    holder_number: Option<u64>,
    their_number: Option<u64>,
    /// That commitment, unless it has to wait for LDK to ask.
    theirs: Option<Arc<CounterpartyCommitment>>,
}

impl Prepared {
    pub fn send(&self) {
        self.channel.ledger.lock().monitor_saved(self.holder_number, self.their_number, self.theirs.clone());
        self.channel.changed.notify_one();
    }
}

impl MonitorPersister {
    /// An update after `last_id` is [deferred](super::deferred), and must outlast the next whole monitor.
    fn take_stored(&self, name: MonitorName, last_id: u64) -> Stored {
        let known = self.stored.lock().remove(&name);
        known.unwrap_or_else(|| {
            let (log, name) = (self.commits.appender.log(), name.to_string());
            let length = |key: &Key| log.get(key).map_or(0, |bytes| bytes.len());
            let prefix = keys::join(UPDATES, &name, "");
            let applied = log.keys_under(&prefix).filter(|id| !id.parse().is_ok_and(|id: u64| id > last_id));
            let updates: Vec<_> = applied.map(|id| keys::join(UPDATES, &name, id)).collect();
            let whole_bytes = length(&keys::join(MONITORS, "", &name));
            Stored { whole_bytes, update_bytes: updates.iter().map(length).sum(), updates }
        })
    }

    fn persist(
        &self,
        name: MonitorName,
        monitor: &Monitor,
        update: Option<&ChannelMonitorUpdate>,
        awaited: Option<u64>,
    ) {
        let (mut stored, text) = (self.take_stored(name, monitor.get_latest_update_id()), name.to_string());
        let encoded = update.map(Writeable::encode);
        encoded.iter().for_each(|encoded| self.pass_on_new_preimages(monitor, encoded));
        let step = match update.zip(encoded.as_deref()) {
            Some((update, encoded)) => self.prepare(monitor, update, encoded),
            None => awaited.and_then(|_| self.prepare_first(monitor)),
        };
        stored.update_bytes += encoded.as_ref().map_or(0, Vec::len);
        if update.is_some() && stored.is_heavy() {
            self.close_if_crowded(monitor);
        }
        // So the updates to replay at a start are few, and a large monitor is written seldom.
        let is_whole_due = update.is_none() || stored.update_bytes > stored.whole_bytes;
        let whole =
            is_whole_due.then(|| [MONITOR_UPDATING_PERSISTER_PREPEND_SENTINEL, &monitor.encode()].concat());

        // LDK panics if a channel that it has funded reaches its depth with an update in flight, and only this one can
        // come so early. The `shutdown` and the closing signature wait for its commit by themselves.
        let is_early_close =
            awaited == Some(1) && encoded.as_deref().is_some_and(update_bytes::is_shutdown_script);

        let mut staged = self.commits.staged.lock();
        if let Some((update, encoded)) = update.zip(encoded.map(Arc::new)) {
            let key = keys::join(UPDATES, &text, &update.update_id.to_string());
            staged.writes.insert(key.clone(), Some(encoded));
            stored.updates.push(key);
        }
        if let Some(whole) = whole {
            let replaced =
                std::mem::replace(&mut stored, Stored { whole_bytes: whole.len(), ..Stored::default() });
            let key = keys::join(MONITORS, "", &text);
            let mut updates = staged.large.remove(&key).map_or_else(Vec::new, |(_, updates)| updates);
            updates.extend(replaced.updates);
            if whole.len() > LARGE_BYTES && (update.is_some() || awaited.is_none()) {
                staged.large.insert(key, (Arc::new(whole), updates));
            } else {
                staged.writes.insert(key, Some(Arc::new(whole)));
                staged.writes.extend(updates.into_iter().map(|key| (key, None)));
            }
        }
        match awaited {
            Some(id) if is_early_close => self.commits.completions.add_at_once(monitor.channel_id(), id),
            _ => staged.updates.extend(awaited.map(|id| (monitor.channel_id(), id))),
        }
        staged.steps.extend(step);
        staged.is_urgent = true;
        drop(staged);
        self.stored.lock().insert(name, stored);
        self.desk.news.notifier.notify();
    }

    fn prepare_first(&self, monitor: &Monitor) -> Option<Prepared> {
        let channel = self.desk.funded_by(&monitor.get_funding_script())?;
        Some(Prepared { channel, holder_number: None, their_number: None, theirs: None })
    }

    fn prepare(&self, monitor: &Monitor, update: &ChannelMonitorUpdate, encoded: &[u8]) -> Option<Prepared> {
        let channel = self.desk.funded_by(&monitor.get_funding_script())?;
        let theirs = monitor.counterparty_commitment_txs_from_update(update).pop();
        let their_number = theirs.as_ref().map(|tx| convert::number(tx.commitment_number()));
        // Whether a commitment refunds an earned payment shows only when LDK asks for it.
        let theirs = theirs.filter(|_| !self.desk.earned.lock().may_object_on(channel.id));
        let mut ledger = channel.ledger.lock();
        let funding = ledger.params.as_ref()?.funding;
        theirs.iter().for_each(|tx| ledger.their_base_fee_sat = convert::base_fee_sat(tx));
        let theirs = theirs.map(|tx| convert::counterparty_commitment(&tx, &funding));
        let theirs = theirs.filter(|theirs| !ledger.has_forgotten_theirs(theirs));
        if let Some(theirs) = &theirs {
            ledger.outbox.asked = Some(Asked::of(theirs));
            ledger.outbox.write(&self.desk.store, channel.id);
        }
        // LDK can hold back the update with our commitment, and let another pass it. Only the bytes tell which this is.
        let holder = ledger.outbox.holder.as_ref().filter(|holder| {
            !ledger.durability.has_holder()
                && update_bytes::has_holder(encoded, &holder.counterparty_signatures.commitment)
        });
        let holder_number = holder.map(|holder| holder.commitment.number);
        drop(ledger);
        Some(Prepared { channel, holder_number, their_number, theirs })
    }

    /// A full store would stop every channel.
    fn close_if_crowded(&self, monitor: &Monitor) {
        if !self.commits.appender.room().is_crowded() {
            return;
        }
        let cause = "the node's store is nearly full, and this channel's monitor is large";
        match self.desk.funded_by(&monitor.get_funding_script()) {
            Some(channel) => self.desk.refuse(channel.id, cause.to_owned()),
            None => self
                .desk
                .news
                .tell(Notice::Alarm { text: format!("close channel {}: {cause}", monitor.channel_id()) }),
        }
    }

    /// A preimage that an adopted channel learns on chain reaches no signer, and the cluster does not watch there.
    /// LDK shows it only in the bytes of the incoming channel's update.
    fn pass_on_new_preimages(&self, monitor: &Monitor, update: &[u8]) {
        self.desk.note_taken_claim(update, || Some(self.desk.funded_by(&monitor.get_funding_script())?.id));
        if !self.desk.adopted.lock().is_empty() {
            self.desk.send_preimages_of_claims(update_bytes::possible_preimages(update));
        }
    }

    /// Once a channel has closed, LDK names its preimages. That makes good one that a crash kept from the cluster.
    fn pass_on_preimages(&self, monitor: &Monitor) {
        if monitor.has_pending_claims() {
            self.desk.send_preimages(monitor.get_claimable_balances().into_iter().filter_map(|balance| {
                match balance {
                    Balance::ContentiousClaimable { payment_preimage, .. } => {
                        Some(Preimage(payment_preimage.0))
                    }
                    _ => None,
                }
            }));
        }
    }
}

impl Persist<GuardedSigner> for MonitorPersister {
    fn persist_new_channel(&self, name: MonitorName, monitor: &Monitor) -> ChannelMonitorUpdateStatus {
        self.persist(name, monitor, None, Some(monitor.get_latest_update_id()));
        ChannelMonitorUpdateStatus::InProgress
    }

    fn update_persisted_channel(
        &self,
        name: MonitorName,
        update: Option<&ChannelMonitorUpdate>,
        monitor: &Monitor,
    ) -> ChannelMonitorUpdateStatus {
        self.pass_on_preimages(monitor);
        // LDK replays no update with this id.
        let replayable = update.filter(|update| update.update_id != update_bytes::CLOSED_ID);
        self.persist(name, monitor, replayable, update.map(|update| update.update_id));
        ChannelMonitorUpdateStatus::InProgress
    }

    fn archive_persisted_channel(&self, name: MonitorName) {
        let (stored, name) = (self.take_stored(name, u64::MAX), name.to_string());
        let key = keys::join(MONITORS, "", &name);
        let whole = self.commits.appender.log().get(&key);
        let mut staged = self.commits.staged.lock();
        staged.large.remove(&key);
        staged.writes.insert(keys::join(ARCHIVE, "", &name), whole);
        staged.writes.extend(stored.updates.into_iter().chain([key]).map(|key| (key, None)));
        drop(staged);
        self.commits.commit_soon();
    }

    fn get_and_clear_completed_updates(&self) -> Vec<(LdkChannelId, u64)> {
        self.commits.collect_completed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_monitor_is_heavy_only_by_its_own_size() {
        let stored = |whole_bytes| Stored { whole_bytes, updates: Vec::new(), update_bytes: whole_bytes };
        assert!(!stored(1 << 20).is_heavy() && stored((1 << 20) + 1).is_heavy());
    }
}
