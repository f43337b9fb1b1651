//! History that has grown past the young table, on real files.

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use channel::{ChannelName, Direction, HistoryRow, PastHtlc, PaymentHash};
use lsm_tree::{AbstractTree, SequenceNumberCounter};
use quorum::{Change, Channel, Condition, History};
use quorumwatch_store::{Chore, Store, open};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    files::{Folders, copy_folder, files_in},
    model::{Model, mend},
    scrub::{flip, largest_in, len},
    traffic,
};

const CHANNELS: u64 = 6;

pub struct Aged {
    pub folders: Folders,
    pub model: Model,
    rng: ChaCha8Rng,
}

impl Aged {
    /// Each flush of the store begins a checkpoint.
    pub fn new(seed: u64) -> (Self, Store) {
        let (mut folders, mut model) = (Folders::new(), Model::default());
        (folders.config.sizes.segment_bytes, folders.config.sizes.checkpoint_bytes) = (1 << 20, 16);
        let mut store = open(&folders.config).unwrap().store;
        store.append([model.apply(traffic::meta(1, true))]).unwrap();
        (Self { folders, model, rng: ChaCha8Rng::seed_from_u64(seed) }, store)
    }

    /// Odd channels get rows of every size and far apart, and even ones an HTLC for each commitment.
    pub fn next_rows(&mut self, id: u64, count: usize) -> Vec<HistoryRow> {
        let last = self.model.rows.get(&ChannelName::of_first_node(id)).and_then(|rows| rows.last());
        let (mut number, mut seq) = last.map_or((0, 0), |row| (row.number, row.seq));
        let (rng, is_odd) = (&mut self.rng, id % 2 == 1);
        let row = |_| {
            let step = if is_odd { rng.random_range(0..3) << rng.random_range(0..30) } else { 1 };
            (number, seq) = (number + step, seq + step + u64::from(is_odd));
            let htlcs = if is_odd { [1, 2, 4, 5, 7, 9, 130, 966][rng.random_range(0..8)] } else { 1 };
            let htlc = |_| PastHtlc {
                direction: if rng.random() { Direction::Offered } else { Direction::Received },
                payment_hash: PaymentHash(rng.random()),
                cltv_expiry: if is_odd { rng.random() } else { rng.random_range(900_000..902_016) },
            };
            HistoryRow { number, seq, htlcs: (0..htlcs).map(htlc).collect() }
        };
        (0..count).map(row).collect()
    }

    pub fn checkpoint(&mut self, store: &mut Store) {
        for id in 0..CHANNELS {
            let history = self.next_rows(id, [300, 3, 40, 1, 1, 2][id as usize]);
            let record = Arc::new(Channel {
                past_htlcs: self.rng.random(),
                ..Channel::empty(ChannelName::of_first_node(id))
            });
            store.append([self.model.apply(Change::Merge { record, history })]).unwrap();
        }
        store.flush().unwrap();
        store.upkeep().run(Chore::Checkpoint).unwrap();
    }

    pub fn grow(&mut self, store: &mut Store, checkpoints: usize) {
        for _ in 0..checkpoints {
            self.checkpoint(store);
            store.upkeep().run(Chore::Compaction).unwrap();
        }
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.folders.config.data.join(within)
    }

    pub fn file_of(&self, id: u64) -> PathBuf {
        self.path(&format!("history/channels/{id:016x}-0"))
    }

    pub fn reopen(&self) -> Store {
        let opened = open(&self.folders.config).unwrap();
        assert_eq!(opened.condition, Condition::Witnessed);
        opened.store
    }

    pub fn assert_whole(&self, store: &Store) {
        self.model.assert_history(&store.history());
        for (&id, rows) in &self.model.rows {
            let newest_first = store.history().rows_back(id, (u64::MAX, u64::MAX), usize::MAX);
            assert!(newest_first.iter().rev().eq(rows), "channel {id}");
        }
        store.upkeep().scrub(&mut |_| Ok(())).unwrap();
        assert_eq!(store.upkeep().status().0.damaged, [""; 0]);
    }

    /// Finds the damage, mends it, and ages the store further. Returns how many rows were missing.
    fn recover(&mut self, mut store: Store) -> usize {
        store.upkeep().scrub(&mut |_| Ok(())).unwrap();
        store.upkeep().run(Chore::Salvage).unwrap();
        drop(store);
        store = self.reopen();
        let missing = mend(&mut store, &self.model);
        self.grow(&mut store, 9);
        drop(store);
        self.assert_whole(&self.reopen());
        missing
    }

    /// Leaves the history as releases before 0.3.0 did: merged into small files, with no archive.
    pub fn of_an_earlier_release(seed: u64) -> Self {
        let (mut aged, mut store) = Self::new(seed);
        (0..12).for_each(|_| aged.checkpoint(&mut store));
        drop(store);
        let counter = SequenceNumberCounter::default();
        let config = lsm_tree::Config::new(aged.path("history"), counter.clone(), Default::default());
        let tree = config.open().unwrap();
        counter.set(tree.get_highest_seqno().unwrap() + 1);
        tree.major_compact(32 << 10, u64::MAX).unwrap();
        aged
    }
}

#[test]
fn every_row_is_read_from_any_place_through_moves_and_restarts() {
    let (mut aged, mut store) = Aged::new(1);
    for checkpoints in [9, 3, 14] {
        aged.grow(&mut store, checkpoints);
        aged.assert_whole(&store);
        drop(store);
        store = aged.reopen();
    }
    let history = store.history();
    for (&id, rows) in &aged.model.rows {
        for (index, row) in rows.iter().enumerate().step_by(rows.len() / 200 + 1) {
            let (place, after) = ((row.number, row.seq), (row.number, row.seq + 1));
            assert_eq!(history.rows_from(id, place, 1), rows[index..=index]);
            assert_eq!(history.rows_back(id, place, 1), rows[index..=index]);
            assert_eq!(history.rows_from(id, after, 1).first(), rows.get(index + 1));
        }
    }
    assert!(files_in(&aged.path("history/tables")).len() < 12);
    assert_eq!(files_in(&aged.path("history/channels")).len(), 5 + 2, "a file for each that fills a page");
}

#[test]
fn the_archive_takes_under_36_bytes_an_htlc_and_a_pruned_channel_s_file_goes_with_no_more_traffic() {
    let (mut aged, mut store) = Aged::new(2);
    aged.grow(&mut store, 6);
    let (bytes, htlcs) = (len(&aged.file_of(0)), 6 * 300);
    assert!((33 * htlcs..36 * htlcs).contains(&bytes), "{bytes} bytes");

    drop(store);
    aged.folders.config.sizes.checkpoint_bytes = 1 << 20;
    let mut store = aged.reopen();
    store.append([aged.model.prune(0)]).unwrap();
    for _ in 0..=300 {
        store.tend().unwrap();
        store.flush().unwrap();
    }
    [Chore::Checkpoint, Chore::Compaction].into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    assert!(!aged.file_of(0).exists() && aged.file_of(1).exists());
    aged.assert_whole(&store);
    drop(store);
    aged.assert_whole(&aged.reopen());
}

#[test]
fn an_htlc_that_stays_pending_is_listed_again_so_that_a_penalty_need_not_read_far_back() {
    let (mut model, id) = (Model::default(), ChannelName::of_first_node(1));
    model.update(id.id.0);
    let record = Channel { past_htlcs: (1 << 16) - 2, ..Channel::clone(&model.image.channels[&id]) };
    model.image.channels = [(id, Arc::new(record))].into_iter().collect();
    (0..3).for_each(|_| _ = model.update(id.id.0));
    assert_eq!(Vec::from_iter(model.rows[&id].iter().map(|row| row.htlcs.len())), [2, 1, 2, 1]);
    assert_eq!(model.image.channels[&id].past_htlcs, (1 << 16) + 1);
}

#[test]
fn a_reader_misses_no_row_while_rows_move() {
    let mut aged = Aged::of_an_earlier_release(3);
    let (mut store, is_done) = (aged.reopen(), AtomicBool::new(false));
    let history = store.history();
    aged.assert_whole(&store);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let (rows, gap) = history.page_from(ChannelName::of_first_node(2), (0, 0), usize::MAX);
                let is_whole = rows.iter().map(|row| row.number).eq(1..=rows.len() as u64);
                assert!(is_whole && rows.len() >= 12 * 40 && gap.is_none());
            }
        });
        aged.grow(&mut store, 25);
        is_done.store(true, Relaxed);
    });
}

#[test]
fn damage_to_a_channel_s_file_leaves_a_gap_of_no_more_than_it_took() {
    type Spoiler = fn(&std::path::Path);
    let spoilers: [(Spoiler, usize); 5] = [
        (|file| flip(file, 0), 130),
        (|file| flip(file, len(file) / 2), 130),
        (|file| flip(file, len(file) - 1), 130),
        (|file| fs::write(file, &fs::read(file).unwrap()[5000..]).unwrap(), usize::MAX),
        (|file| fs::remove_file(file).unwrap(), usize::MAX),
    ];
    for (seed, (spoil, most_rows)) in (0..).zip(spoilers) {
        let (mut aged, mut store) = Aged::new(seed);
        aged.grow(&mut store, 8);
        [0, 1].into_iter().for_each(|id| spoil(&aged.file_of(id)));
        if seed % 2 == 0 {
            let found = [0, 1]
                .map(|id| store.history().page_from(ChannelName::of_first_node(id), (0, 0), usize::MAX).1);
            assert!(found.iter().all(Option::is_some));
        }
        assert!((2..most_rows).contains(&aged.recover(store)), "spoiler {seed}");
    }
}

#[test]
fn one_copy_of_the_catalog_is_enough_and_an_old_or_missing_archive_is_a_gap() {
    let (mut aged, mut store) = Aged::new(4);
    aged.grow(&mut store, 8);
    let (archive, old) = (aged.path("history/channels"), aged.path("old-archive"));
    copy_folder(&archive, &old);
    aged.grow(&mut store, 8);
    drop(store);
    flip(&archive.join("catalog"), 20);
    assert_eq!(aged.recover(aged.reopen()), 0);

    copy_folder(&old, &archive);
    assert_eq!(aged.reopen().upkeep().status().0.damaged, ["history"]);
    assert!(aged.recover(aged.reopen()) > 0);
    fs::remove_dir_all(&archive).unwrap();
    assert!(aged.recover(aged.reopen()) > 0);
}

#[test]
fn a_young_table_that_is_set_aside_takes_no_archived_row_with_it() {
    let (mut aged, mut store) = Aged::new(5);
    aged.grow(&mut store, 6);
    drop(store);
    fs::remove_file(aged.path("history/current")).unwrap();
    assert_eq!(aged.recover(aged.reopen()), 0);
}

#[test]
fn rows_that_a_crash_leaves_in_both_places_are_archived_once() {
    let (mut aged, mut store) = Aged::new(6);
    (0..8).for_each(|_| aged.checkpoint(&mut store));
    let (history, before) = (aged.path("history"), aged.path("before"));
    copy_folder(&history, &before);
    store.upkeep().run(Chore::Compaction).unwrap();
    drop(store);
    let (bytes, files) = (len(&aged.file_of(0)), files_in(&history.join("channels")).len());
    fs::rename(history.join("channels"), before.join("channels")).unwrap();
    copy_folder(&before, &history);

    let store = aged.reopen();
    aged.assert_whole(&store);
    store.upkeep().run(Chore::Compaction).unwrap();
    aged.assert_whole(&store);
    assert_eq!((len(&aged.file_of(0)), files_in(&history.join("channels")).len()), (bytes, files));
}

#[test]
fn an_earlier_release_s_history_serves_at_once_and_is_moved_in_the_background() {
    let mut aged = Aged::of_an_earlier_release(7);
    aged.assert_whole(&aged.reopen());
    let young = fs::read_dir(aged.path("history/tables")).into_iter().flatten();
    assert_eq!(young.count(), 0, "after a start that failed, the earlier release must find no head");
    let mut store = aged.reopen();
    store.append([aged.model.prune(2)]).unwrap();
    aged.checkpoint(&mut store);
    aged.assert_whole(&store);
    assert!(aged.path("history/earlier").exists());
    aged.grow(&mut store, 1);
    assert!(!aged.path("history/earlier").exists() && !aged.file_of(2).exists());
    aged.grow(&mut store, 8);
    drop(store);
    aged.assert_whole(&aged.reopen());
}

#[test]
fn damage_to_an_earlier_release_s_history_is_a_gap_whenever_it_comes() {
    type Spoiler = fn(PathBuf);
    let spoilers: [Spoiler; 3] = [
        |table| flip(&largest_in(&table), 5000),
        |table| fs::remove_file(largest_in(&table)).unwrap(),
        |table| fs::remove_dir_all(table).unwrap(),
    ];
    for spoil in spoilers {
        let mut aged = Aged::of_an_earlier_release(8);
        aged.reopen().upkeep().run(Chore::Checkpoint).unwrap();
        spoil(aged.path("history/earlier"));
        let store = aged.reopen();
        store.upkeep().run(Chore::Compaction).unwrap();
        assert!(aged.recover(store) > 0);
        assert!(!aged.path("history/earlier").exists());
    }
}
