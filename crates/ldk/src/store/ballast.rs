//! Saving an adopted channel's newest commitment on full disks, which take no entry but still halve a value.
//!
//! LDK asks to sign only that commitment, and no node could sweep it if it were not saved. So the node keeps a *ballast*
//! beside the log, and puts the unsaved updates of each closing channel's monitor in its place. The next start adds them
//! to the log. They fit only the log that their writer left, so they are void once a later writer has added to it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Signature;
use client::{Error, MAX_VALUE_BYTES, ValueId, Values};
use lightning::util::persist::{
    CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
    CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    Commits,
    delta::Bytes,
    eras::{self, MARKS},
    keys,
    log::{Change, Log},
    update_bytes,
};

/// Between the flags and the tokens.
const ID: ValueId = ValueId(MARKS.end + (1 << 16));
/// No page begins like either.
const WHOLE: u8 = 132;
const SPENT: u8 = 133;

/// A monitor's name, and an update's id.
pub(super) type UpdateName = (String, u64);
type Updates = BTreeMap<UpdateName, Bytes>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    epoch: u64,
    updates: Updates,
}

#[derive(Default)]
struct State {
    /// Of the adopted monitors, until their commits are saved.
    unsaved: Updates,
    /// The monitors that have to close, and when each first asked.
    closing: HashMap<String, Instant>,
    /// What a majority has in the ballast's place.
    kept: Updates,
}

pub(crate) struct Ballast {
    epoch: u64,
    found_bytes: usize,
    state: Mutex<State>,
    wanted: Notify,
}

impl Ballast {
    /// For a start. It adds to `log` what the last writer has left in the ballast's place.
    pub(super) fn among(read: &Values, log: &mut Log) -> Result<Self, String> {
        let found = read.values.iter().find(|(id, _)| *id == ID).map_or(&[][..], |(_, bytes)| bytes);
        if let Some(mut padded) = found.strip_prefix(&[SPENT]) {
            let record =
                Record::deserialize(&mut padded).map_err(|cause| format!("value {}: {cause}", ID.0))?;
            let is_valid = log.last_writer() == Some(record.epoch);
            for ((monitor, id), update) in record.updates {
                if is_valid && log.get(&keys::join(MONITORS, "", &monitor)).is_some() {
                    log.make_ahead(Change::Put(keys::join(UPDATES, &monitor, &id.to_string()), update));
                }
            }
        }
        Ok(Self {
            epoch: read.epoch,
            found_bytes: found.len(),
            state: Mutex::default(),
            wanted: Notify::new(),
        })
    }

    pub(super) fn note_staged(&self, name: UpdateName, update: Bytes) {
        self.state.lock().unsaved.insert(name, update);
    }

    pub(super) fn note_saved(&self, names: &[UpdateName]) {
        let mut state = self.state.lock();
        names.iter().for_each(|name| drop(state.unsaved.remove(name)));
    }

    /// Whether a majority has that monitor's update with the commitment on which the peer made this signature.
    pub fn has_holder(&self, monitor: &str, signature: &Signature) -> bool {
        let state = self.state.lock();
        state
            .kept
            .iter()
            .any(|((name, _), update)| name == monitor && update_bytes::has_holder(update, signature))
    }

    /// Begins to save that monitor's updates. Returns how long ago that was first asked for.
    pub fn spend_on(&self, monitor: &str) -> Duration {
        self.wanted.notify_one();
        self.state.lock().closing.entry(monitor.to_owned()).or_insert_with(Instant::now).elapsed()
    }

    /// `None` if the ballast has them all, or so many bytes cannot hold them.
    fn record(&self, bytes: usize) -> Option<(Updates, Arc<[u8]>)> {
        let state = self.state.lock();
        let of_closing = state.unsaved.iter().filter(|((monitor, _), _)| state.closing.contains_key(monitor));
        let updates: Updates = of_closing.map(|(name, update)| (name.clone(), update.clone())).collect();
        let is_news = updates.keys().any(|name| !state.kept.contains_key(name));
        let record = Record { epoch: self.epoch, updates };
        let mut value =
            Some(eras::encode(&(SPENT, &record))).filter(|value| is_news && value.len() <= bytes)?;
        // The next channel to close halves it again.
        value.resize(bytes, 0);
        Some((record.updates, value.into()))
    }
}

impl Commits {
    /// Makes every put of the ballast's. It frees that unless the node `has_adopted` channels that are open.
    pub async fn keep_ballast(self: Arc<Self>, has_adopted: bool) -> Result<(), Error> {
        let (ballast, mut held_bytes) = (&self.ballast, self.ballast.found_bytes);
        let whole_bytes = if has_adopted { MAX_VALUE_BYTES } else { 0 };
        if held_bytes + whole_bytes == 0 {
            return Ok(());
        }
        // From here the log has whatever the start has found, and no earlier writer's entry can take its place.
        self.next_is_saved().await?;
        loop {
            let is_spent = held_bytes != whole_bytes;
            let renew = async {
                self.next_is_saved().await?;
                ballast.state.lock().kept.clear();
                self.appender.put_beside_log((ID, vec![WHOLE; whole_bytes].into())).await
            };
            tokio::select! {
                outcome = renew, if is_spent => held_bytes = outcome.map(|()| whole_bytes)?,
                () = ballast.wanted.notified() => if let Some((updates, value)) = ballast.record(held_bytes / 2) {
                    self.appender.put_beside_log((ID, value)).await?;
                    (ballast.state.lock().kept, held_bytes) = (updates, held_bytes / 2);
                },
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_updates_count_only_while_their_writer_is_the_logs_last() {
        let (monitor, update) = (keys::join(MONITORS, "", "m"), keys::join(UPDATES, "m", "7"));
        let updates =
            [("m", 7), ("archived", 8)].map(|(name, id)| ((name.to_owned(), id), Bytes::default())).into();
        let value = eras::encode(&(SPENT, Record { epoch: 2, updates }, [0u8; 9]));
        for (last_writer, counts) in [(2, true), (3, false)] {
            let mut log = Log::load(Vec::new(), last_writer).unwrap();
            log.append(vec![Change::Put(monitor.clone(), Bytes::default())]);
            Ballast::among(&Values { epoch: 4, values: vec![(ID, value.clone().into())] }, &mut log).unwrap();
            assert_eq!(log.get(&update).is_some(), counts);
            assert_eq!(log.keys_under(UPDATES).count(), usize::from(counts));
        }
    }
}
