//! A fake machine's second device, which holds the durable witnesses.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use rand::Rng;

use super::{
    parts::FakeParts,
    state::{SECTOR, State},
};
use crate::{
    Error, Result,
    medium::{Fingerprint, FoundWitness, WitnessFile, WitnessFolder},
    witness::StoreName,
};

/// Some frames outgrow it.
const LARGE_SLOT_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub(super) struct WitnessDevice(BTreeMap<StoreName, FakeFile>);

#[derive(Clone)]
struct FakeFile {
    fingerprint: Fingerprint,
    flushed: Arc<Vec<u8>>,
    /// By offset.
    unflushed: BTreeMap<usize, Vec<u8>>,
}

impl FakeFile {
    fn write_back(&mut self, mut survives: impl FnMut() -> bool) {
        for (offset, bytes) in std::mem::take(&mut self.unflushed) {
            let target = &mut Arc::make_mut(&mut self.flushed)[offset..offset + bytes.len()];
            let sectors = target.chunks_mut(SECTOR).zip(bytes.chunks(SECTOR));
            sectors.filter(|_| survives()).for_each(|(old, new)| old.copy_from_slice(new));
        }
    }
}

impl WitnessDevice {
    pub fn power_loss(&mut self, rng: &mut impl Rng) {
        let survival = [0.0, 0.0, 0.9, 1.0][rng.random_range(0..4)];
        self.0.values_mut().for_each(|file| file.write_back(|| rng.random_bool(survival)));
    }
}

struct Handle {
    state: Arc<Mutex<State>>,
    store: StoreName,
    fingerprint: Fingerprint,
}

fn device(state: &mut State) -> Result<&mut BTreeMap<StoreName, FakeFile>> {
    match state.witness_device_fails {
        true => Err(Error::WitnessFailed("the simulated device fails".to_owned())),
        false => Ok(&mut state.witness_device.0),
    }
}

fn check_flush(state: &State) -> Result<()> {
    match state.witness_flushes_fail {
        true => Err(Error::WitnessFailed("the simulated flush fails".to_owned())),
        false => Ok(()),
    }
}

impl WitnessFolder for FakeParts {
    fn open(&self, store: StoreName) -> Result<Option<FoundWitness>> {
        let found = device(&mut self.0.lock())?.get(&store).map(|file| file.fingerprint);
        let Some(fingerprint) = found else { return Ok(None) };
        let file = Handle { state: self.0.clone(), store, fingerprint };
        file.read().map(|bytes| Some((Arc::new(file) as _, bytes)))
    }

    fn create(&self, store: StoreName, len: usize) -> Result<Arc<dyn WitnessFile>> {
        let state = &mut *self.0.lock();
        device(state)?;
        check_flush(state)?;
        let fingerprint = state.rng.random();
        let file = FakeFile { fingerprint, flushed: Arc::new(vec![0; len]), unflushed: BTreeMap::new() };
        state.atomically(false, |state| _ = state.witness_device.0.insert(store, file))?;
        Ok(Arc::new(Handle { state: self.0.clone(), store, fingerprint }))
    }

    fn note_in_use(&self) {}

    fn leaves_none_behind(&self, _: StoreName) -> bool {
        !self.0.lock().witness_device_fails
    }
}

impl Handle {
    fn file(&self, state: &mut State) -> Result<FakeFile> {
        let file = device(state)?.get(&self.store).filter(|file| file.fingerprint == self.fingerprint);
        file.cloned().ok_or_else(|| Error::WitnessFailed("the simulated file is gone".to_owned()))
    }

    fn change(&self, change: impl FnOnce(&mut FakeFile)) -> Result<()> {
        let state = &mut *self.state.lock();
        self.file(state)?;
        state.atomically(false, |state| state.witness_device.0.get_mut(&self.store).map_or((), change))
    }
}

impl WitnessFile for Handle {
    fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    fn read(&self) -> Result<Vec<u8>> {
        let mut file = self.file(&mut self.state.lock())?;
        file.write_back(|| true);
        Ok(Arc::unwrap_or_clone(file.flushed))
    }

    fn write(&self, offset: usize, bytes: &[u8]) -> Result<()> {
        self.change(|file| _ = file.unflushed.insert(offset, bytes.to_vec()))
    }

    fn flush(&self) -> Result<()> {
        check_flush(&self.state.lock())?;
        self.change(|file| file.write_back(|| true))
    }

    fn large_slot_bytes(&self) -> usize {
        LARGE_SLOT_BYTES
    }

    fn grow(&self, len: usize) -> Result<()> {
        let state = &mut *self.state.lock();
        self.file(state)?;
        if state.witness_device_is_full {
            return Err(Error::WitnessFailed("the simulated device is full".to_owned()));
        }
        state
            .witness_device
            .0
            .entry(self.store)
            .and_modify(|file| Arc::make_mut(&mut file.flushed).resize(len, 0));
        Ok(())
    }

    /// The log's write falls before, between or after the two steps.
    fn save_beside(&self, offset: usize, bytes: Vec<u8>, meanwhile: &mut dyn FnMut()) -> Result<()> {
        let (turn, mut saved) = (self.state.lock().rng.random_range(0..3), Ok(()));
        let steps: [&dyn Fn() -> Result<()>; 3] =
            [&|| self.write(offset, &bytes), &|| self.flush(), &|| Ok(())];
        for (place, step) in steps.into_iter().enumerate() {
            if place == turn {
                meanwhile();
            }
            saved = saved.and_then(|()| step());
        }
        saved
    }

    fn void(&self) -> Result<()> {
        self.change(|file| {
            (file.flushed, file.unflushed) = (vec![0; file.flushed.len()].into(), BTreeMap::new())
        })
    }
}
