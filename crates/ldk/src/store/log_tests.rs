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
    /// Its writers move no channel.
    is_idle: bool,
}

impl Registers {
    fn new(seed: u64) -> Self {
        let (saved, lingering, lives, marked, is_idle) = Default::default();
        Self { rng: StdRng::seed_from_u64(seed), saved, lingering, lives, marked, is_idle }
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
        log.follow_lives(self.lives, true);
        log
    }

    /// Writers follow each other until so many more entries are confirmed. Returns the last one's epoch.
    fn run(&mut self, mut epoch: u64, entries: u32) -> u64 {
        let goal = self.marked + entries;
        while self.marked < goal {
            epoch += 2;
            let mut log = self.start(epoch);
            if !self.is_idle {
                log.end_trial();
            }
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
            log.end_trial();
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
fn a_short_run_on_images_loses_no_write_and_is_a_fork_if_it_has_acted() {
    for seed in 0..64 {
        let mut real = Registers::new(seed);
        let epoch = real.run(0, 10);
        let (backup, mut image) = (real.saved.clone(), real.image());
        real.run(epoch, [1, 60][seed as usize % 2]);
        real.lingering.clear();
        let mut expected = contents(&Log::load(real.read(), 1000).unwrap());
        for turn in 0..3 {
            let mut log = Log::load(image.read(), epoch + 1 + 2 * turn).unwrap();
            log.follow_lives(image.lives, true);
            let ([large, gone], bytes) =
                ([turn, turn + 3].map(|key| Key::from(format!("app//{key}"))), image.bytes(70_000));
            let blob = log.space.place(Kind::Bulk, bytes.len());
            image.saved.extend(blob.pages(&bytes));
            expected.insert(large.clone(), bytes.clone());
            expected.remove(&gone);
            let manager = Change::Put(keys::manager(), image.bytes(10));
            if seed >= 32 && turn == seed % 3 {
                log.note_act();
            }
            let entry = log.append(vec![Change::PutLarge(large, bytes, blob), Change::Remove(gone), manager]);
            image.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
            assert!(entry.obsolete.is_empty());
        }
        let mut merged = merged(&backup, [real, image], seed & 2 == 0);
        if seed >= 32 {
            let log = Log::load(merged.read(), 1000).unwrap();
            assert!(log.is_forked && contents(&log) == expected, "seed {seed}");
            continue;
        }
        assert!(contents(&merged.start(1000)) == expected, "seed {seed}");
        merged.is_idle = seed & 4 == 0;
        merged.run(1000, 30);
    }
}

#[test]
fn a_trial_that_has_acted_is_no_fork_on_sound_disks_and_ends_soon() {
    let mut registers = Registers::new(0);
    let first = registers.run(0, 10) + 1;
    registers.lingering.clear();
    registers.reboot();
    for epoch in first..first + 6 {
        let mut log = Log::load(registers.read(), epoch).unwrap();
        log.follow_lives(registers.lives, true);
        assert!(!log.is_forked && log.bytes_on_trial().is_some());
        for _ in 0..100 {
            log.note_act();
            let entry = log.append(Vec::new());
            registers.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
        }
    }
    assert!(!Log::load(registers.read(), 1000).unwrap().eras.is_on_trial);
}

#[test]
fn of_two_trials_the_later_one_has_the_last_word() {
    for seed in 0..32 {
        let mut real = Registers::new(seed);
        let epoch = real.run(0, 10);
        real.lingering.clear();
        let (backup, mut image) = (real.saved.clone(), real.image());
        real.reboot();
        let mut expected = contents(&Log::load(real.read(), 1000).unwrap());
        for (epoch, registers) in [(epoch + 1, &mut real), (epoch + 2, &mut image)] {
            let mut log = Log::load(registers.read(), epoch).unwrap();
            log.follow_lives(registers.lives, true);
            let puts = ["app//both".into(), format!("app//only{epoch}")]
                .map(|key| (Key::from(key), registers.bytes(10)));
            expected.extend(puts.clone());
            let entry = log.append(puts.map(|(key, bytes)| Change::Put(key, bytes)).into());
            registers.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
        }
        let log = Log::load(merged(&backup, [real, image], true).read(), 1000).unwrap();
        // The two may have drawn the same ids.
        assert!(log.is_forked || contents(&log) == expected, "seed {seed}");
    }
}

/// One writer's single entry, which gives a key of its own and a shared one new values.
fn put_two_keys(registers: &mut Registers, epoch: u64, acts: bool, expected: &mut Contents) {
    let mut log = Log::load(registers.read(), epoch).unwrap();
    log.follow_lives(registers.lives, true);
    if acts {
        log.note_act();
    }
    let puts =
        ["app//both".into(), format!("app//only{epoch}")].map(|key| (Key::from(key), registers.bytes(10)));
    expected.extend(puts.clone());
    let entry = log.append(puts.map(|(key, bytes)| Change::Put(key, bytes)).into());
    registers.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
}

/// Whether the keys of both histories have their last values, after one entry in each boot on the images.
fn keeps_both_histories(seed: u64, is_real_on_trial: bool, boots: u64, acts: bool) -> bool {
    let mut real = Registers::new(seed);
    let epoch = real.run(0, 10);
    real.lingering.clear();
    let (backup, mut image) = (real.saved.clone(), real.image());
    if is_real_on_trial {
        real.reboot();
    }
    let mut expected = contents(&Log::load(real.read(), 1000).unwrap());
    put_two_keys(&mut real, epoch + 1, false, &mut expected);
    for boot in 0..boots {
        image.reboot();
        put_two_keys(&mut image, epoch + 2 + boot, acts, &mut expected);
    }
    let log = Log::load(merged(&backup, [real, image], true).read(), 1000).unwrap();
    expected.iter().all(|(key, bytes)| log.get(key).as_ref() == Some(bytes))
}

#[test]
fn a_second_boot_on_images_loses_no_write() {
    for acts in [false, true] {
        let kept = |boots| (0..8).filter(|seed| keeps_both_histories(*seed, false, boots, acts)).count();
        assert_eq!(kept(1), 8);
        open_bug::expect_failure!("ldk-second-boot-on-images-loses-history", kept(2), right: 8, today: 0);
    }
}

#[test]
fn a_later_trial_that_has_acted_has_the_last_word_too() {
    let kept = |acts| (0..8).filter(|seed| keeps_both_histories(*seed, true, 1, acts)).count();
    assert_eq!(kept(false), 8);
    open_bug::expect_failure!("ldk-idle-trial-outranks-a-later-one", kept(true), right: 8, today: 0);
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
        // Each may have erased what the other builds on.
        let Ok(mut log) = Log::load(merged.read(), 1000) else { continue };
        assert!(log.is_forked, "seed {seed}");

        log.follow_lives(merged.lives, true);
        log.end_trial();
        let entry = log.append(Vec::new());
        merged.saved.extend(entry.blob.pages(&entry.bytes).chain(entry.mark));
        merged.saved.retain(|id, _| !entry.obsolete.contains(id));
        merged.run(1000, 1);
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
