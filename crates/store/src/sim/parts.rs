//! The store's view of a fake machine.

use std::{io::ErrorKind, ops::Bound::Included, sync::Arc};

use parking_lot::Mutex;
use rand::Rng;

use super::state::{Files, State, failed};
use crate::{
    Result,
    error::damaged,
    medium::{Disk, Edit, Order, Table, TableKind, Visitor, WitnessMemory},
};

#[derive(Clone)]
pub(super) struct FakeParts(pub Arc<Mutex<State>>);

impl Disk for FakeParts {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.0.lock().files.identity.clone())
    }

    fn write_identity(&self, bytes: &[u8]) -> Result<()> {
        self.0.lock().atomically(true, |state| state.files.identity = Some(bytes.to_vec()))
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
        self.0.lock().atomically(true, |state| {
            state.files.segments.resize(segment as usize, Vec::new());
            state.files.segments.push(vec![0; len as usize]);
        })
    }

    fn write_segment(&self, segment: u32, offset: u64, bytes: &[u8]) -> Result<()> {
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
        if table.damaged {
            return damaged("a simulated table fails its checksum");
        }
        Ok(Arc::new(TableHandle { state: self.0.clone(), index: kind as usize }))
    }
}

struct TableHandle {
    state: Arc<Mutex<State>>,
    index: usize,
}

impl Table for TableHandle {
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        let edits = edits.collect::<Result<Vec<_>>>()?;
        assert!(edits.is_sorted_by(|a, b| a.0 < b.0), "the real engine needs ascending keys");
        self.state.lock().atomically(true, |state| {
            let entries = Arc::make_mut(&mut state.files.tables[self.index].entries);
            for (key, value) in edits {
                match value {
                    Some(value) => entries.insert(key, value),
                    None => entries.remove(&key),
                };
            }
        })
    }

    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        let entries = self.state.lock().files.tables[self.index].entries.clone();
        let mut range = entries.range::<[u8], _>((Included(first), Included(last)));
        while let Some((key, value)) = order.next(&mut range)
            && visit(key, value)?
        {}
        Ok(())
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

    fn remove(&mut self) -> Result<()> {
        self.0.lock().atomically(false, |state| state.witness = None)
    }
}
