//! A machine in memory, on which the real log, recovery, checkpoints and witness run with no threads, no
//! clock and only seeded chance.
//!
//! Drive the [`Store`](crate::Store) by hand: `append`, `flush` when it `needs_flush`, and
//! `upkeep().run(chore)` whenever you like. Dropping the store is a process crash. To crash in the middle of
//! something, call [`Machine::fail_after`] first, and drop the store when a call returns an error.

mod parts;
mod state;
mod witness_device;

use std::sync::Arc;

use channel::ChannelName;
use parking_lot::Mutex;
use quorum::{Place, ValueSummary};
use rand::Rng;

use self::{
    parts::FakeParts,
    state::{Files, SECTOR, State},
    witness_device::WitnessDevice,
};
use crate::{
    AfterReboot, Opened, Owner, Result, Sizes,
    checkpoint::{channel_key, value_key},
    medium::TableKind,
    recovery, rows,
    values::Filed,
    witness::Witness,
};

/// How a write goes wrong. Any part of it may have happened, and what did may not be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The process dies.
    Crash,
    /// The disk reports an error.
    FlushError,
}

/// Every file of both devices, as of one instant.
#[derive(Clone)]
pub struct Snapshot(Files, WitnessDevice);

pub struct Machine {
    state: Arc<Mutex<State>>,
    owner: Owner,
    sizes: Sizes,
    pub after_reboot: AfterReboot,
}

impl Machine {
    /// An empty machine, with segments and checkpoints so small that a few updates turn them over.
    pub fn new(seed: u64, replica: u8) -> Self {
        let mut state = State::new(seed);
        let sizes = Sizes {
            // Like a real one, the smallest holds a sealed channel's record without its states.
            segment_bytes: (256 << state.rng.random_range(0..5)).max(512),
            checkpoint_bytes: 1024 << state.rng.random_range(0..5),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            owner: Owner { cluster: [0; 32], replica },
            sizes,
            after_reboot: AfterReboot::Rejoin,
        }
    }

    /// Starts a process. Drop the last one's store first. An armed failure or a full disk can make it fail.
    pub fn open(&self) -> Result<Opened> {
        let random = {
            let mut state = self.state.lock();
            state.dead = false;
            state.rng.random()
        };
        let parts = FakeParts(self.state.clone());
        let mut opened = recovery::open(
            Arc::new(parts.clone()),
            (Box::new(parts.clone()), Box::new(parts), self.after_reboot),
            self.owner,
            self.sizes,
            random,
        )?;
        opened.store.try_first_flush()?;
        let state = &mut *self.state.lock();
        if std::mem::take(&mut state.remaps_at_start) {
            for (segment, start) in std::mem::take(&mut state.files.bad_sectors) {
                let bytes = state.files.segments.get_mut(segment).into_iter().flatten();
                bytes.skip(start).take(SECTOR).for_each(|byte| *byte = 0);
            }
        }
        Ok(opened)
    }

    /// Lets `writes` more writes to the disk or a witness succeed, and fails the next. A flush makes four.
    pub fn fail_after(&self, writes: u32, failure: Failure) {
        self.state.lock().armed = Some((writes, failure));
    }

    /// Lets `after` more reads succeed, and fails the next `count`, though nothing is wrong with what they ask for.
    pub fn fail_reads(&self, after: u32, count: u32) {
        self.state.lock().read_errors = (after, count);
    }

    /// Every sector of the files of values acts as a bad one meanwhile.
    pub fn set_values_unreadable(&self, are_unreadable: bool) {
        self.state.lock().values_are_unreadable = are_unreadable;
    }

    /// Makes the sector that holds this byte of the log unreadable until it is written.
    pub fn spoil_sector(&self, segment: usize, offset: usize) {
        self.state.lock().files.bad_sectors.insert((segment, offset / SECTOR * SECTOR));
    }

    /// A full disk then refuses to overwrite too.
    pub fn set_copies_on_write(&self, copies: bool) {
        self.state.lock().copies_on_write = copies;
    }

    /// No new witness can be made while it is.
    pub fn set_witness_folder_full(&self, full: bool) {
        self.state.lock().witness_folder_is_full = full;
    }

    /// Calls off a failure that has not struck yet.
    pub fn disarm(&self) {
        self.state.lock().armed = None;
    }

    /// It fails no write.
    pub fn set_shows_no_space(&self, shows: bool) {
        self.state.lock().shows_no_space = shows;
    }

    /// While the disk is full, every write that needs new space fails.
    pub fn set_full(&self, full: bool) {
        self.state.lock().full = full;
    }

    /// Changes only what the disk says of itself, since nothing here takes time.
    pub fn set_slow(&self, slow: bool) {
        self.state.lock().slow = slow;
    }

    /// Reboots: the witness in memory is gone, and so is a random part of whatever was written and not flushed.
    pub fn power_loss(&self) {
        self.state.lock().power_loss();
    }

    /// Flips a bit of some file, zeroes a block, spoils a sector, cuts a segment short or removes one. The next
    /// `open` meets it.
    pub fn corrupt(&self) {
        self.state.lock().corrupt();
    }

    /// Makes a row of the history table unreadable, under a running process too. Says whether it was there.
    pub fn rot(&self, channel: ChannelName, place: Place) -> bool {
        self.spoil(TableKind::History, rows::key(channel, place))
    }

    /// Makes a channel's record in the checkpoint unreadable. Says whether it was there.
    pub fn spoil_record(&self, channel: ChannelName) -> bool {
        self.spoil(TableKind::Records, channel_key(channel))
    }

    /// Changes a byte of this put in its file, under a running process too. Says whether a checkpoint had put it there.
    pub fn rot_value(&self, put: ValueSummary) -> bool {
        let Files { tables, values, .. } = &mut self.state.lock().files;
        let record = tables[TableKind::Records as usize].entries.get(&value_key(put.id));
        let filed =
            record.and_then(|record| Filed::decode(record).ok()).filter(|filed| filed.summary() == put);
        let Some(at) = filed.and_then(|filed| filed.location()) else { return false };
        let byte = values.get_mut(&at.file).and_then(|file| Arc::make_mut(file).get_mut(at.offset as usize));
        byte.map(|byte| *byte = byte.wrapping_add(1)).is_some()
    }

    fn spoil(&self, kind: TableKind, key: Vec<u8>) -> bool {
        let table = &mut self.state.lock().files.tables[kind as usize];
        table.entries.contains_key(&key) && table.unreadable.insert(key)
    }

    /// Other threads' writes to the log wait until `meanwhile` has returned.
    pub fn hang<T>(&self, meanwhile: impl FnOnce() -> T) -> T {
        let gate = self.state.lock().log_gate.clone();
        let _shut = gate.lock();
        meanwhile()
    }

    pub fn delete_witness(&self) {
        self.state.lock().witness = None;
    }

    pub fn lose_durable_witness(&self) {
        self.state.lock().witness_device = WitnessDevice::default();
    }

    /// No durable witness can be read or written while it does.
    pub fn set_witness_device_fails(&self, fails: bool) {
        self.state.lock().witness_device_fails = fails;
    }

    /// Writes to a durable witness still reach the page cache meanwhile.
    pub fn set_witness_flushes_fail(&self, fail: bool) {
        self.state.lock().witness_flushes_fail = fail;
    }

    /// No durable witness can grow while it is.
    pub fn set_witness_device_full(&self, full: bool) {
        self.state.lock().witness_device_is_full = full;
    }

    pub fn snapshot(&self) -> Snapshot {
        let state = self.state.lock();
        Snapshot(state.files.clone(), state.witness_device.clone())
    }

    pub fn holds_store_of(&self, snapshot: &Snapshot) -> bool {
        self.state.lock().files.identity == snapshot.0.identity
    }

    /// Rolls back both devices of a stopped replica. Only the witness in memory can tell.
    pub fn restore_image(&self, snapshot: &Snapshot) {
        self.restore(snapshot);
        self.state.lock().witness_device = snapshot.1.clone();
    }

    /// For a stopped replica. The witnesses stay as they are.
    pub fn restore(&self, snapshot: &Snapshot) {
        self.state.lock().replace_files(snapshot.0.clone());
    }

    /// For a stopped replica. The witnesses stay as they are.
    pub fn wipe(&self) {
        self.state.lock().replace_files(Files::default());
    }

    /// Whether an armed crash has struck. A reader of history that meets it tells nobody.
    pub fn has_crashed(&self) -> bool {
        self.state.lock().dead
    }

    /// Whether there is one that could prove a disk current.
    pub fn has_witness(&self) -> bool {
        let testimony = Witness::new(Box::new(FakeParts(self.state.clone()))).read();
        testimony.is_ok_and(|found| found.is_some_and(|testimony| !testimony.is_spent))
    }

    /// The log's files, for a test that damages them in its own way.
    pub fn edit_segments<R>(&self, edit: impl FnOnce(&mut Vec<Vec<u8>>) -> R) -> R {
        edit(&mut self.state.lock().files.segments)
    }
}
