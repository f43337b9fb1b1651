//! Writer after writer dies at a random page, over values that keep only what the cluster promises.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::store::{confirmed::Confirmed, delta::Chunked};

type Contents = BTreeMap<Key, Bytes>;

struct Registers {
    rng: StdRng,
    saved: BTreeMap<ValueId, Arc<[u8]>>,
    /// Puts that reached only a minority. Any later reader may find one, until its id is written again.
    lingering: BTreeMap<ValueId, Arc<[u8]>>,
    lives: Lives,
    /// How many entries have been confirmed with their marks.
    marked: u32,
}

impl Registers {
    fn new(seed: u64) -> Self {
        let (saved, lingering, lives, marked) = Default::default();
        Self { rng: StdRng::seed_from_u64(seed), saved, lingering, lives, marked }
    }

    fn reboot(&mut self) {
        self.lives = borsh::from_slice(&self.bytes(size_of::<Lives>())).unwrap();
    }

    fn start(&mut self, epoch: u64) -> Log {
        if self.rng.random_ratio(1, 4) {
            self.reboot();
        }
        let mut log = Log::load(self.read(), epoch).unwrap();
        assert!(!log.is_forked);
        log.follow_lives(self.lives);
        log
    }

    /// Writers follow each other until so many more entries are confirmed. Returns the last one's epoch.
    fn run(&mut self, mut epoch: u64, entries: u32) -> u64 {
        let goal = self.marked + entries;
        while self.marked < goal {
            epoch += 2;
            let mut log = self.start(epoch);

            self.live(&mut log, &mut Vec::new());
        }
        epoch
    }

    fn image(&mut self) -> Self {
        let mut image = Self { saved: self.saved.clone(), ..Self::new(self.rng.random()) };
        image.reboot();
        image
    }

    /// `None` if the writer dies with them in flight.
    fn put(&mut self, pages: impl Iterator<Item = Page>) -> Option<()> {
        let dies = self.rng.random_ratio(1, 12);
        for (id, bytes) in pages {
            if dies && self.rng.random() {
                self.lingering.insert(id, bytes);
            } else {
                self.lingering.remove(&id);
                self.saved.insert(id, bytes);
            }
        }
        (!dies).then_some(())
    }

    fn read(&mut self) -> Vec<Page> {
        self.saved.extend(self.lingering.extract_if(.., |_, _| self.rng.random_ratio(1, 3)));
        self.saved
            .iter()
            .filter(|(_, bytes)| !bytes.is_empty())
            .map(|(id, bytes)| (*id, bytes.clone()))
            .collect()
    }

    fn put_bulk(&mut self, log: &mut Log, bytes: &[u8]) -> Option<Blob> {
        let blob = log.space.place(Kind::Bulk, bytes.len());
        self.put(blob.pages(bytes)).map(|()| blob)
    }

    fn bytes(&mut self, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        Arc::new(bytes)
    }

    fn change(&mut self, log: &mut Log, key: Key) -> Option<Change> {
        Some(match self.rng.random_range(0..20) {
            0 => Change::Put(key, self.bytes(300_000)),
            1 | 2 => {
                let bytes = self.bytes(70_000);
                Change::PutLarge(key, bytes.clone(), self.put_bulk(log, &bytes)?)
            }
            3..6 => Change::Remove(key),
            6..12 => {
                let old = log.get(&key).unwrap_or_default();
                let new = Arc::new([&self.bytes(100)[..], &old[..old.len().min(5000)]].concat());
                Change::Patch(key, new.clone(), Chunked::of(old).replace(new))
            }
            _ => Change::Put(key, self.bytes(2000)),
        })
    }

    /// Writes until it dies. `allowed` is the last acknowledged store, and then each that was sent since.
    fn live(&mut self, log: &mut Log, allowed: &mut Vec<Contents>) -> Option<()> {
        let mut snapshot: Option<Snapshot> = None;
        loop {
            let (mut contents, mut changes) = (contents(log), Vec::new());
            let first = self.rng.random_range(0..6);
            for key in (first..first + 2).map(|number| Key::from(format!("app//{number}"))) {
                let change = self.change(log, key.clone())?;
                match &change {
                    Change::Put(_, bytes) | Change::PutLarge(_, bytes, _) | Change::Patch(_, bytes, _) => {
                        contents.insert(key, bytes.clone())
                    }
                    _ => contents.remove(&key),
                };
                changes.push(change);
            }
            if let Some(snapshot) = snapshot.take_if(|_| self.rng.random()) {
                changes.push(Change::Rebase(self.put_bulk(log, &snapshot.encode())?, snapshot.as_of));
            }
            let entry = log.append(changes);
            allowed.push(contents.clone());
            self.put(entry.blob.pages(&entry.bytes))?;
            *allowed = vec![contents];
            self.put(entry.mark.into_iter())?;
            self.marked += 1;
            self.put(entry.obsolete.iter().map(|id| (*id, Arc::from([]))))?;
            log.space.free(entry.obsolete);
            snapshot = snapshot.or_else(|| log.snapshot_if_due());
        }
    }
}

fn contents(log: &Log) -> Contents {
    log.values
        .iter()
        .filter(|(key, _)| ***key != *keys::ERAS)
        .map(|(key, value)| (key.clone(), value.bytes.clone()))
        .collect()
}

#[test]
fn a_writer_finds_every_acknowledged_entry_and_no_part_of_another() {
    for seed in 0..40 {
        let mut registers = Registers::new(seed);
        let mut allowed = vec![Contents::new()];
        for epoch in 0..60 {
            let mut log = registers.start(epoch);

            assert!(allowed.contains(&contents(&log)), "seed {seed}, writer {epoch}");
            let live_bytes: usize = contents(&log).values().map(|bytes| bytes.len()).sum();
            let most = (live_bytes * 4).min(live_bytes * 5 / 2 + LONG_LOG_BYTES * 3 / 4);
            assert!((live_bytes..=most).contains(&log.peak_bytes(0)));
            registers.live(&mut log, &mut allowed);
        }
        assert!(registers.saved.len() < 150, "seed {seed} has used {} ids", registers.saved.len());
    }
}

/// Where both have put since the backup, either may have the higher stamps.
fn merged(
    backup: &BTreeMap<ValueId, Arc<[u8]>>,
    [one, other]: [Registers; 2],
    other_wins: bool,
) -> Registers {
    let (mut merged, winner) = if other_wins { (one, other) } else { (other, one) };
    let is_put = |(id, bytes): &Page| backup.get(id).is_none_or(|old| !Arc::ptr_eq(old, bytes));
    merged.saved.extend(winner.saved.into_iter().filter(is_put));
    merged.lingering.clear();
    merged
}

#[test]
fn two_histories_are_noticed_however_long_each_is_and_whichever_wins() {
    for seed in 0..64 {
        let [real_entries, image_entries] = [1, 2].map(|bit| if seed & bit == 0 { 1 } else { 60 });
        let mut real = Registers::new(seed);
        let epoch = real.run(0, 10);
        let (backup, mut image) = (real.saved.clone(), real.image());
        real.run(epoch, real_entries);
        image.run(epoch + 1, image_entries);
        let mut merged = merged(&backup, [real, image], seed & 4 == 0);
        // Each may have erased what the other builds on, and a recovery must still start from what is left.
        let mut log = Log::load(merged.read(), 1000).unwrap();
        assert!(log.is_forked, "seed {seed}");

        log.follow_lives(merged.lives);

        let entry = log.append(Vec::new());
        merged.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
        merged.saved.retain(|id, _| !entry.obsolete.contains(id));
        merged.run(1000, 1);
    }
}

/// Writes one entry as 0.6.0 did after a blackout, under ids of its own and erasing nothing.
fn write_a_trial(registers: &mut Registers, epoch: u64, key: &str) -> Contents {
    let mut log = Log::load(registers.read(), epoch).unwrap();
    log.follow_lives(registers.lives);
    let mut eras = log.eras.encode().to_vec();
    // The flag comes before an empty set.
    let flag = eras.len() - 5;
    eras[flag] = 1;
    log.eras = borsh::from_slice(&eras).unwrap();
    let mut entry = log.append(vec![Change::Put(key.into(), registers.bytes(10))]);
    entry.blob.ids = vec![ValueId(client::MAX_VALUES / 4 + epoch as u32)];
    registers.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
    contents(&log)
}

#[test]
fn a_trial_of_an_earlier_release_goes_on_alone_and_is_a_fork_beside_another_history() {
    for seed in 0..16 {
        let mut real = Registers::new(seed);
        let epoch = real.run(0, 10);
        real.lingering.clear();
        let (backup, mut image) = (real.saved.clone(), real.image());
        real.run(epoch, [1, 60][seed as usize % 2]);
        let written = write_a_trial(&mut image, epoch + 1, "app//first");
        let mut alone = Registers { saved: image.saved.clone(), lives: image.lives, ..Registers::new(seed) };
        assert!(contents(&alone.start(1000)) == written, "seed {seed}");
        alone.run(1000, 60);
        if seed & 2 == 0 {
            image.reboot();
            write_a_trial(&mut image, epoch + 3, "app//second");
        }
        assert!(
            Log::load(merged(&backup, [real, image], true).read(), 1000).unwrap().is_forked,
            "seed {seed}"
        );
    }
}

#[test]
fn a_mending_that_stops_at_any_put_leaves_the_newest_store_or_one_that_is_known_to_be_old() {
    for seed in 0..20 {
        let mut real = Registers::new(seed);
        let epoch = real.run(0, 10);
        let mut image = real.image();
        real.run(epoch, [1, 60][seed as usize % 2]);
        let entry = real.start(999).append(Vec::new());
        real.lingering.clear();
        real.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
        let values = real.read();
        let newest = contents(&Log::load(values.clone(), 1000).unwrap());
        let rounds = Confirmed::of(values.iter().cloned().map(Sheet::from)).mending(&image.read());
        for sheet in rounds.into_iter().flatten() {
            image.saved.insert(sheet.id, sheet.bytes());
            let log = Log::load(image.read(), 1000).unwrap_or_else(|cause| panic!("seed {seed}: {cause}"));
            assert!(log.is_forked || contents(&log) == newest, "seed {seed}");
        }
        assert!(image.read() == values, "seed {seed}");
    }
}

/// The quota is charged with `peak_bytes`, so what the cluster really holds must stay under it.
#[test]
fn a_store_takes_no_more_than_it_is_charged_and_a_large_one_two_and_a_half_times_its_size() {
    const VALUE_BYTES: usize = 4_000;
    for (keys, most_halves) in [(20, 8), (100, 7), (300, 5), (1_000, 5)] {
        let (mut rng, mut log) = (StdRng::seed_from_u64(0), Log::load(Vec::new(), 1).unwrap());
        let (mut held, mut most_held) = (BTreeMap::new(), 0);
        for turn in 0..6 * keys {
            let bytes = Vec::from_iter((0..VALUE_BYTES).map(|_| rng.random()));
            let mut changes = vec![Change::Put((turn % keys).to_string().into(), bytes.into())];
            if let Some(snapshot) = log.snapshot_if_due() {
                let blob = log.space.place(Kind::Bulk, snapshot.encode().len());
                held.extend(blob.pages(&snapshot.encode()));
                changes.push(Change::Rebase(blob, snapshot.as_of));
            }
            let entry = log.append(changes);
            held.extend(entry.blob.pages(&entry.bytes));
            most_held = most_held.max(held.values().map(|page| page.len()).sum());
            entry.obsolete.iter().for_each(|id| drop(held.remove(id)));
            log.space.free(entry.obsolete);
        }
        let (size, charged) = (keys * VALUE_BYTES, log.peak_bytes(0));
        assert!(2 * size < most_held && most_held <= charged, "{keys} keys take {most_held} of {charged}");
        assert!(charged <= size * most_halves / 2, "{keys} keys are charged {charged}");
    }
}

#[test]
fn format_1_is_read_and_a_later_one_is_refused() {
    let header = [&[1][..], &7u64.to_le_bytes(), &1u64.to_le_bytes(), &[0, 0, 0, 0, 0, 1, 0, 0, 0]].concat();
    let put = [0, 0, 1, 0, 0, 0, 0, 3, 0, 0, 0, b'/', b'/', b'k', 1, 0, 0, 0, 9];
    let mut page = [&header[..], &put].concat();
    assert_eq!(
        Log::load(vec![(ValueId(0), page[..].into())], 8).unwrap().get("//k"),
        Some(Arc::new(vec![9]))
    );
    page[0] = 3;
    let refusal = Log::load(vec![(ValueId(0), page.into())], 8).err();
    assert_eq!(refusal.as_deref(), Some("value 0: this build reads only formats 1 and 2"));
}

/// The pages as a build without compression wrote them.
fn in_format_1(blob: &Blob, packed: &[u8]) -> Vec<Page> {
    let plain = lz4_flex::decompress_size_prepended(packed).unwrap();
    blob.pages(&plain).map(|(id, page)| (id, [&[1], &page[1..]].concat().into())).collect()
}

#[test]
fn a_log_goes_on_in_format_2_from_a_snapshot_and_entries_in_format_1() {
    let put = |key: &str| vec![Change::Put(key.into(), Arc::new(key.repeat(1000).into()))];
    let mut old = Log::load(Vec::new(), 1).unwrap();
    let snapshot =
        std::iter::repeat_with(|| (old.append(put("a")), old.snapshot_if_due()).1).flatten().next().unwrap();
    let blob = old.space.place(Kind::Bulk, snapshot.encode().len());
    let mut pages = in_format_1(&blob, &snapshot.encode());
    let entry = old.append([Change::Rebase(blob, snapshot.as_of)].into_iter().chain(put("b")).collect());
    pages.extend(in_format_1(&entry.blob, &entry.bytes));

    let mut new = Log::load(pages.clone(), 2).unwrap();
    assert_eq!(contents(&new), contents(&old));
    let entry = new.append(put("c"));
    assert!(entry.bytes.len() < 200);
    pages.extend(entry.blob.pages(&entry.bytes));
    assert_eq!(contents(&Log::load(pages, 3).unwrap()), contents(&new));
}
