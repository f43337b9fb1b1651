//! What a fake machine holds, and what goes wrong with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Failure, witness_device::WitnessDevice};
use crate::{Error, Result};

/// What survives or is lost as a whole. Far smaller than a real sector, so that small frames tear too.
pub(super) const SECTOR: usize = 16;

#[derive(Clone, Default)]
pub(super) struct FakeTable {
    /// Shared, so that a snapshot is cheap.
    pub entries: Arc<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// The keys whose blocks the engine would find to fail their checksums.
    pub unreadable: BTreeSet<Vec<u8>>,
}

#[derive(Clone, Default)]
pub(super) struct Files {
    pub identity: Option<Vec<u8>>,
    pub segments: Vec<Vec<u8>>,
    /// The length of each file.
    pub reserve: Vec<u64>,
    pub tables: [FakeTable; 2],
    pub values: BTreeMap<u64, Arc<[u8]>>,
    /// The segment and first byte of each sector that cannot be read until it is written.
    pub bad_sectors: BTreeSet<(usize, usize)>,
}

impl Files {
    pub fn put_zeros(&mut self, segment: u32, len: u64) {
        self.segments.resize(self.segments.len().max(segment as usize + 1), Vec::new());
        self.segments[segment as usize] = vec![0; len as usize];
        self.bad_sectors.retain(|(bad, _)| *bad != segment as usize);
    }
}

pub(super) struct State {
    pub rng: ChaCha8Rng,
    /// As reads see them.
    pub files: Files,
    /// What the platter holds at each (segment, offset) where it differs. Only writing there again mends it.
    pub unflushed: BTreeMap<(usize, usize), u8>,
    /// What the running process last read or wrote as the identity.
    pub known_identity: Option<Vec<u8>>,
    pub witness: Option<Vec<u8>>,
    pub witness_device: WitnessDevice,
    pub witness_device_fails: bool,
    pub witness_flushes_fail: bool,
    pub witness_device_is_full: bool,
    pub boot_id: [u8; 16],
    pub armed: Option<(u32, Failure)>,
    pub full: bool,
    pub shows_no_space: bool,
    pub slow: bool,
    pub log_gate: Arc<Mutex<()>>,
    /// Overwriting takes space too.
    pub copies_on_write: bool,
    pub witness_folder_is_full: bool,
    /// How many more reads succeed, and how many then fail.
    pub read_errors: (u32, u32),
    pub values_are_unreadable: bool,
    /// The bad sectors go once a start has met them, so that one fault costs the store at most once.
    pub remaps_at_start: bool,
    /// The process has crashed, so nothing more that it tries takes effect.
    pub dead: bool,
}

pub(super) fn failed(cause: io::ErrorKind) -> Error {
    Error::Io { action: "write to the simulated disk".to_owned(), cause: cause.into() }
}

impl State {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let boot_id = rng.random();
        Self {
            rng,
            files: Files::default(),
            unflushed: BTreeMap::new(),
            known_identity: None,
            log_gate: Arc::default(),
            witness: None,
            witness_device: WitnessDevice::default(),
            witness_device_fails: false,
            witness_flushes_fail: false,
            witness_device_is_full: false,
            boot_id,
            armed: None,
            full: false,
            shows_no_space: false,
            slow: false,
            copies_on_write: false,
            witness_folder_is_full: false,
            read_errors: (0, 0),
            values_are_unreadable: false,
            remaps_at_start: false,
            dead: false,
        }
    }

    pub fn check_room_for_witness(&self) -> Result<()> {
        let lacks_room = self.witness_folder_is_full && self.witness.is_none();
        if lacks_room { Err(failed(io::ErrorKind::StorageFull)) } else { Ok(()) }
    }

    /// Counts a read.
    pub fn begin_read(&mut self) -> Result<()> {
        match &mut self.read_errors {
            (_, 0) => {}
            (0, failures) => {
                *failures -= 1;
                return Err(Error::ReadFailed {
                    path: "the simulated disk".into(),
                    cause: io::ErrorKind::Other.into(),
                });
            }
            (successes, _) => *successes -= 1,
        }
        Ok(())
    }

    /// Counts a write. An error means that it does not start, and `Some` that it fails midway.
    pub fn begin_write(&mut self, needs_space: bool) -> Result<Option<Error>> {
        if self.dead {
            return Err(failed(io::ErrorKind::Interrupted));
        }
        if self.full && needs_space {
            return Err(failed(io::ErrorKind::StorageFull));
        }
        match self.armed.take() {
            Some((0, failure)) => {
                self.dead = failure == Failure::Crash;
                return Ok(Some(failed(if self.dead {
                    io::ErrorKind::Interrupted
                } else {
                    io::ErrorKind::Other
                })));
            }
            armed => self.armed = armed.map(|(writes, failure)| (writes - 1, failure)),
        }
        Ok(None)
    }

    /// A write that happens whole or not at all, even when it fails.
    pub fn atomically(&mut self, needs_space: bool, write: impl FnOnce(&mut Self)) -> Result<()> {
        let failure = self.begin_write(needs_space)?;
        if failure.is_none() || self.rng.random() {
            write(self);
        }
        failure.map_or(Ok(()), Err)
    }

    pub fn power_loss(&mut self) {
        let survival = [0.0, 0.5, 0.95, 1.0][self.rng.random_range(0..4)];
        let mut sector = None;
        for ((segment, offset), old) in std::mem::take(&mut self.unflushed) {
            let here = (segment, offset / SECTOR);
            let survives = match sector {
                Some((at, survives)) if at == here => survives,
                _ => sector.insert((here, self.rng.random_bool(survival))).1,
            };
            if !survives
                && let Some(byte) = self.files.segments.get_mut(segment).and_then(|s| s.get_mut(offset))
            {
                *byte = old;
            }
        }
        self.witness_device.power_loss(&mut self.rng);
        (self.witness, self.boot_id, self.dead) = (None, self.rng.random(), true);
    }

    pub fn replace_files(&mut self, files: Files) {
        self.files = files;
        self.unflushed.clear();
    }

    pub fn corrupt(&mut self) {
        let Self { rng, files, remaps_at_start, .. } = self;
        let segment = rng.random_range(0..files.segments.len().max(1));
        let kind = rng.random_range(0..14);
        let bytes = match kind {
            0 => {
                let FakeTable { entries, unreadable } = &mut files.tables[rng.random_range(0..2)];
                let keys = entries.keys().skip(rng.random_range(0..entries.len().max(1)));
                return unreadable.extend(keys.take(rng.random_range(1..20)).cloned());
            }
            1 => return drop(files.segments.pop()),
            2 => files.identity.as_mut(),
            _ => files.segments.get_mut(segment),
        };
        if let Some(bytes) = bytes.filter(|bytes| !bytes.is_empty()) {
            let at = rng.random_range(0..bytes.len());
            match kind {
                3 => bytes.truncate(at),
                4 | 5 => bytes
                    .iter_mut()
                    .skip(at / SECTOR * SECTOR)
                    .take(SECTOR << rng.random_range(0..8))
                    .for_each(|byte| *byte = 0),
                6 | 7 => {
                    files.bad_sectors.insert((segment, at / SECTOR * SECTOR));
                    *remaps_at_start = true;
                }
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
        }
    }
}
