//! The store's view of a fake machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    ops::{Bound::Included, Range},
    sync::Arc,
};

use channel::ChannelName;
use parking_lot::Mutex;
use quorum::{Place, Shipment};
use rand::Rng;

use super::state::{FakeTable, Files, SECTOR, State, failed};
use crate::{
    Result,
    error::damaged,
    medium::{
        Disk, Edit, Flaw, Order, Pacer, Patience, Remains, Salvage, Sectors, Space, Table, TableKind,
        Visitor, WitnessMemory,
    },
    rows,
    sealed::encode,
};

#[derive(Clone)]
pub(super) struct FakeParts(pub Arc<Mutex<State>>);

impl Disk for FakeParts {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        let state = &mut *self.0.lock();
        state.begin_read()?;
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

    fn read_segment(&self, segment: u32, wanted: Range<usize>, _: Patience) -> Result<Sectors> {
        let state = &mut *self.0.lock();
        state.begin_read()?;
        let segment = segment as usize;
        let file = state.files.segments.get(segment).map_or(&[][..], Vec::as_slice);
        let mut bytes = file[..wanted.end.min(file.len())].to_vec();
        let bad = state.files.bad_sectors.range((segment, 0)..(segment, bytes.len()));
        let unreadable: Vec<_> = bad
            .map(|(_, start)| *start..bytes.len().min(start + SECTOR))
            .filter(|bad| bad.end > wanted.start)
            .collect();
        unreadable.iter().for_each(|bad| bytes[bad.clone()].fill(0));
        bytes.iter_mut().take(wanted.start).for_each(|byte| *byte = 0);
        Ok(Sectors { bytes, unreadable })
    }

    fn create_segment(&self, segment: u32, len: u64) -> Result<()> {
        self.0.lock().atomically(true, |state| state.files.put_zeros(segment, len))
    }

    fn reread_segment(&self, segment: u32, wanted: Range<usize>, _: &mut Pacer<'_>) -> Result<Sectors> {
        self.read_segment(segment, wanted, Patience::Brief)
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

    /// As with a quota, only a write shows that the disk is full, unless a test says otherwise.
    fn space(&self) -> Result<Space> {
        Ok(Space { available: 0, total: if self.0.lock().shows_no_space { u64::MAX } else { 0 } })
    }

    fn write_segment(&self, segment: u32, offset: u64, bytes: &[u8]) -> Result<()> {
        let gate = self.0.lock().log_gate.clone();
        drop(gate.lock());
        let state = &mut *self.0.lock();
        let (segment, start) = (segment as usize, offset as usize);
        let Some(old_len) = state.files.segments.get(segment).map(Vec::len) else {
            return Err(failed(ErrorKind::NotFound));
        };
        let failure = state.begin_write(state.copies_on_write || start + bytes.len() > old_len)?;
        let cut_short = failure.is_some() && state.rng.random();
        let len = if cut_short { state.rng.random_range(0..=bytes.len()) } else { bytes.len() };

        let file = &mut state.files.segments[segment];
        file.resize(old_len.max(start + len), 0);
        // What a bad sector held is gone.
        let touched = (segment, start / SECTOR * SECTOR)..(segment, start + len);
        for (_, bad) in state.files.bad_sectors.extract_if(touched, |_| true) {
            file.iter_mut().skip(bad).take(SECTOR).for_each(|byte| *byte = 0);
        }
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

    fn value_files(&self) -> Result<Vec<(u64, u64)>> {
        Ok(self.0.lock().files.values.iter().map(|(file, bytes)| (*file, bytes.len() as u64)).collect())
    }

    fn write_value_file(&self, file: u64, values: &[&[u8]]) -> Result<()> {
        self.0.lock().atomically(true, |state| _ = state.files.values.insert(file, values.concat().into()))
    }

    fn read_value_file(
        &self,
        file: u64,
        wanted: Range<usize>,
        _: Option<&mut Pacer<'_>>,
    ) -> Result<(Vec<u8>, bool)> {
        let state = &mut *self.0.lock();
        state.begin_read()?;
        let found = state.files.values.get(&file).and_then(|bytes| bytes.get(wanted.clone()));
        let found = found.filter(|_| !state.values_are_unreadable);
        Ok((found.map_or_else(|| vec![0; wanted.len()], <[u8]>::to_vec), state.values_are_unreadable))
    }

    fn remove_value_file(&self, file: u64) -> Result<()> {
        self.0.lock().atomically(false, |state| _ = state.files.values.remove(&file))
    }

    fn is_slow(&self) -> bool {
        self.0.lock().slow
    }

    fn open_table(&self, kind: TableKind) -> Result<Arc<dyn Table>> {
        let state = &mut *self.0.lock();
        state.begin_read()?;
        let table = &state.files.tables[kind as usize];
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
    fn read(&self) -> Result<FakeTable> {
        let state = &mut *self.state.lock();
        state.begin_read().map(|()| state.files.tables[self.index].clone())
    }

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
        let FakeTable { entries, unreadable } = self.read()?;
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
        self.read().map(|_| self.note_flaws())
    }

    fn flaws(&self) -> Vec<Flaw> {
        Vec::from_iter((!self.noted.lock().0.is_empty()).then_some(Flaw::File(0)))
    }

    fn flaws_found(&self) -> u64 {
        self.noted.lock().1
    }

    fn salvage(&self, _: Flaw) -> Result<Salvage> {
        self.read()?;
        let lost = self.noted.lock().0.iter().map(|key| key.clone()..=key.clone()).collect();
        Ok(Salvage { lost, ..Salvage::default() })
    }

    fn remains(&self) -> Result<Remains> {
        let FakeTable { entries, unreadable } = self.read()?;
        self.note_flaws();
        let readable = entries.iter().filter(|(key, _)| !unreadable.contains(*key));
        let entries = readable.map(|(key, value)| (key.clone(), (value.clone(), true))).collect();
        let lost = unreadable.into_iter().map(|key| key.clone()..=key).collect();
        Ok(Remains { entries, lost, is_unexplained: false })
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

    /// A few rows at a time, so that short histories take several shipments.
    fn pack(&self, channel: ChannelName, wanted: Range<Place>, _: usize) -> Result<Shipment> {
        let (mut packed, mut end) = (Vec::new(), wanted.end);
        let [first, last] = [wanted.start, wanted.end].map(|place| rows::key(channel, place));
        self.scan(&first, &last, Order::Ascending, &mut |key, row| {
            match rows::parse_key(key).filter(|(_, place)| *place < end && packed.len() < 3) {
                Some(_) => packed.push((key.to_vec(), Some(row.to_vec()))),
                None => end = rows::parse_key(key).map_or(end, |(_, place)| place.min(end)),
            }
            Ok(true)
        })?;
        Ok(Shipment { channel, from: wanted.start, end, pages: encode(&packed) })
    }

    fn adopt(&self, shipments: &[Shipment]) -> Result<u64> {
        let unpack =
            |shipment: &Shipment| borsh::from_slice::<Vec<Edit>>(&shipment.pages).unwrap_or_default();
        let edits = BTreeMap::from_iter(shipments.iter().flat_map(unpack));
        self.commit(&mut edits.into_iter().map(Ok)).map(|()| 0)
    }

    fn prune(&self, channels: &[ChannelName]) {
        let state = &mut *self.state.lock();
        let FakeTable { entries, unreadable } = &mut state.files.tables[self.index];
        for channel in channels {
            let keys = rows::key(*channel, rows::FIRST)..=rows::key(*channel, rows::LAST);
            if entries.range(keys.clone()).next().is_some() {
                Arc::make_mut(entries).retain(|key, _| !keys.contains(key));
                unreadable.retain(|key| !keys.contains(key));
            }
        }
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
        let state = &mut *self.0.lock();
        state.check_room_for_witness()?;
        state.atomically(false, |state| state.witness = Some(bytes.to_vec()))
    }

    fn restore(&mut self, bytes: &[u8]) -> Result<()> {
        let state = &mut *self.0.lock();
        state.check_room_for_witness()?;
        if !state.dead {
            state.witness = Some(bytes.to_vec());
        }
        Ok(())
    }

    fn remove(&mut self) -> Result<()> {
        self.0.lock().atomically(false, |state| state.witness = None)
    }
}
