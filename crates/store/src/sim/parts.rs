//! The store's view of a fake machine.

use std::{collections::BTreeSet, io::ErrorKind, ops::Bound::Included, sync::Arc};

use parking_lot::Mutex;
use rand::Rng;

use super::state::{FakeTable, Files, State, failed};
use crate::{
    Result,
    error::damaged,
    medium::{Disk, Edit, Flaw, Order, Pacer, Salvage, Space, Table, TableKind, Visitor, WitnessMemory},
};

#[derive(Clone)]
pub(super) struct FakeParts(pub Arc<Mutex<State>>);

impl Disk for FakeParts {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        let state = &mut *self.0.lock();
        state.known_identity.clone_from(&state.files.identity);
        Ok(state.files.identity.clone())
    }

    fn write_identity(&self, bytes: &[u8]) -> Result<()> {
        let mut state = self.0.lock();
        state.atomically(true, |state| state.files.identity = Some(bytes.to_vec()))?;
        state.known_identity = Some(bytes.to_vec());
        Ok(())
    }

    fn restore_identity(&self) -> Result<bool> {
        let mut state = self.0.lock();
        let is_damaged = state.files.identity != state.known_identity;
        if is_damaged {
            state.atomically(true, |state| state.files.identity.clone_from(&state.known_identity))?;
        }
        Ok(is_damaged)
    }

    fn set_aside(&self) -> Result<()> {
        let mut state = self.0.lock();
        state.atomically(false, |state| state.files.identity = None)?;
        state.atomically(false, |state| state.replace_files(Files::default()))
    }

    fn segment_count(&self) -> Result<u32> {
        Ok(self.0.lock().files.segments.len() as u32)
    }

    fn read_segment(&self, segment: u32, limit: usize) -> Result<Vec<u8>> {
        let state = &mut *self.0.lock();
        let bytes = &state.files.segments[segment as usize];
        state.bytes_read += limit.min(bytes.len());
        Ok(bytes[..limit.min(bytes.len())].to_vec())
    }

    fn create_segment(&self, segment: u32, len: u64) -> Result<()> {
        self.0.lock().atomically(true, |state| state.files.put_zeros(segment, len))
    }

    fn reread_segment(&self, segment: u32, _: &mut Pacer<'_>) -> Result<Option<Vec<u8>>> {
        Ok(self.0.lock().files.segments.get(segment as usize).cloned())
    }

    fn has_segment(&self, segment: u32) -> Result<bool> {
        Ok((segment as usize) < self.0.lock().files.segments.len())
    }

    fn reserve_count(&self) -> Result<u32> {
        Ok(self.0.lock().files.reserve.len() as u32)
    }

    fn add_reserve(&self, len: u64, _: bool) -> Result<()> {
        self.0.lock().atomically(true, |state| state.files.reserve.push(len))
    }

    fn draw_reserve(&self, segment: u32) -> Result<bool> {
        let mut state = self.0.lock();
        let Some(&len) = state.files.reserve.last() else { return Ok(false) };
        state.atomically(false, |state| {
            state.files.reserve.pop();
            state.files.put_zeros(segment, len);
        })?;
        Ok(true)
    }

    /// As with a quota, only a write shows that the disk is full.
    fn space(&self) -> Result<Space> {
        Ok(Space::default())
    }

    fn write_segment(&self, segment: u32, offset: u64, bytes: &[u8]) -> Result<()> {
        let gate = self.0.lock().log_gate.clone();
        drop(gate.lock());
        let state = &mut *self.0.lock();
        let (segment, start) = (segment as usize, offset as usize);
        let Some(old_len) = state.files.segments.get(segment).map(Vec::len) else {
            return Err(failed(ErrorKind::NotFound));
        };
        let failure = state.begin_write(start + bytes.len() > old_len)?;
        let cut_short = failure.is_some() && state.rng.random();
        let len = if cut_short { state.rng.random_range(0..=bytes.len()) } else { bytes.len() };

        let file = &mut state.files.segments[segment];
        file.resize(old_len.max(start + len), 0);
        let target = &mut file[start..start + len];
        if failure.is_some() {
            for (offset, old) in (start..).zip(&*target) {
                state.unflushed.entry((segment, offset)).or_insert(*old);
            }
        } else {
            state.unflushed.extract_if((segment, start)..(segment, start + len), |_, _| true).for_each(drop);
        }
        target.copy_from_slice(&bytes[..len]);
        failure.map_or(Ok(()), Err)
    }

    fn is_slow(&self) -> bool {
        self.0.lock().slow
    }

    fn open_table(&self, kind: TableKind) -> Result<Arc<dyn Table>> {
        let state = &mut *self.0.lock();
        let table = &state.files.tables[kind as usize];
        state.bytes_read += table.entries.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
        let noted = Mutex::new((table.unreadable.clone(), u64::from(!table.unreadable.is_empty())));
        Ok(Arc::new(TableHandle { state: self.0.clone(), index: kind as usize, noted }))
    }
}

struct TableHandle {
    state: Arc<Mutex<State>>,
    index: usize,
    /// The unreadable keys that this process knows of, which count as one file, and how often it has found some.
    noted: Mutex<(BTreeSet<Vec<u8>>, u64)>,
}

impl TableHandle {
    fn note_flaws(&self) {
        let unreadable = self.state.lock().files.tables[self.index].unreadable.clone();
        let (noted, found) = &mut *self.noted.lock();
        *found += u64::from(!unreadable.is_subset(noted));
        noted.extend(unreadable);
    }
}

impl Table for TableHandle {
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        let edits = edits.collect::<Result<Vec<_>>>()?;
        assert!(edits.is_sorted_by(|a, b| a.0 < b.0), "the real engine needs ascending keys");
        self.state.lock().atomically(true, |state| {
            let FakeTable { entries, unreadable } = &mut state.files.tables[self.index];
            let entries = Arc::make_mut(entries);
            for (key, value) in edits {
                unreadable.remove(&key);
                match value {
                    Some(value) => entries.insert(key, value),
                    None => entries.remove(&key),
                };
            }
        })
    }

    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        let FakeTable { entries, unreadable } = self.state.lock().files.tables[self.index].clone();
        let mut range = entries.range::<[u8], _>((Included(first), Included(last)));
        while let Some((key, value)) = order.next(&mut range) {
            if unreadable.contains(key) {
                self.note_flaws();
                return damaged("a simulated table fails its checksum");
            }
            if !visit(key, value)? {
                break;
            }
        }
        Ok(())
    }

    fn verify(&self, _: &mut Pacer<'_>) -> Result<()> {
        self.note_flaws();
        Ok(())
    }

    fn flaws(&self) -> Vec<Flaw> {
        Vec::from_iter((!self.noted.lock().0.is_empty()).then_some(Flaw::File(0)))
    }

    fn flaws_found(&self) -> u64 {
        self.noted.lock().1
    }

    fn salvage(&self, _: Flaw) -> Salvage {
        Salvage {
            entries: Vec::new(),
            lost: self.noted.lock().0.iter().map(|key| key.clone()..=key.clone()).collect(),
        }
    }

    fn discard(&self, flaws: &[Flaw]) -> Result<()> {
        if flaws.is_empty() {
            return Ok(());
        }
        let noted = &mut self.noted.lock().0;
        self.state.lock().atomically(true, |state| {
            let FakeTable { entries, unreadable } = &mut state.files.tables[self.index];
            for key in noted.iter().filter(|key| unreadable.remove(*key)) {
                Arc::make_mut(entries).remove(key);
            }
        })?;
        noted.clear();
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.state.lock().files.tables[self.index].entries.values().map(|value| value.len() as u64).sum()
    }
}

impl WitnessMemory for FakeParts {
    fn boot_id(&self) -> [u8; 16] {
        self.0.lock().boot_id
    }

    fn read(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(self.0.lock().witness.clone())
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.lock().atomically(false, |state| state.witness = Some(bytes.to_vec()))
    }

    fn restore(&mut self, bytes: &[u8]) -> Result<()> {
        let state = &mut *self.0.lock();
        if !state.dead {
            state.witness = Some(bytes.to_vec());
        }
        Ok(())
    }

    fn remove(&mut self) -> Result<()> {
        self.0.lock().atomically(false, |state| state.witness = None)
    }
}
