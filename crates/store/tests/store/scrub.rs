//! Files that are damaged or removed under a running store.

use std::{
    fs::{self, OpenOptions},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use channel::ChannelName;
use quorum::{Change, Condition, History};
use quorumwatch_store::{Chore, Error, Flusher, Sizes, Store, open};

use crate::{
    files::{Folders, files_in, work},
    model::{Model, mend},
    traffic,
    values::value,
};

pub fn flip(file: &Path, at: u64) {
    let (file, mut byte) = (OpenOptions::new().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

pub fn len(file: &Path) -> u64 {
    file.metadata().unwrap().len()
}

pub fn largest_in(folder: &Path) -> PathBuf {
    files_in(folder).into_iter().max_by_key(|file| len(file)).unwrap()
}

pub fn scrub(store: &Store) -> Vec<String> {
    store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    store.upkeep().status().0.damaged
}

/// Does what the threads and the server would, and proves that a start would find nothing wrong.
fn assert_mends(folders: &Folders, mut store: Store, model: &Model) {
    mend(&mut store, model);
    store.upkeep().run(Chore::Checkpoint).unwrap();
    if store.upkeep().wants_every_record() {
        store.rewrite(model.image.records());
    }
    store.tend().unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    assert_eq!(scrub(&store), [""; 0]);
    drop(store);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
    assert_eq!(opened.store.upkeep().status().0.damage_found, 0);
    assert_eq!(scrub(&opened.store), [""; 0]);
    model.assert_history(&opened.store.history());
}

/// 5,000 rows in one file of about sixty blocks.
pub fn long_history() -> (Folders, Store, Model) {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 1 << 20 };
    let mut store = open(&folders.config).unwrap().store;
    store.append([model.apply(traffic::meta(1, true))]).unwrap();
    store.append((0..5000).flat_map(|n| model.update(n % 10)).collect::<Vec<_>>()).unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    (folders, store, model)
}

#[test]
fn a_flipped_bit_costs_one_block_of_history_whoever_finds_it() {
    for finder in ["scrub", "reader", "start"] {
        let (folders, mut store, model) = long_history();
        let file = largest_in(&folders.config.data.join("history"));
        flip(&file, len(&file) / 2);
        match finder {
            "scrub" => assert_eq!(scrub(&store), ["history"]),
            "reader" => {
                let pages = (0..10)
                    .map(|id| store.history().page_from(ChannelName::of_first_node(id), (0, 0), usize::MAX));
                assert!(pages.filter(|(_, gap)| gap.is_some()).count() > 0);
            }
            _ => {
                drop(store);
                store = open(&folders.config).unwrap().store;
            }
        }
        // The gap outlives the file, and the process.
        store.upkeep().run(Chore::Salvage).unwrap();
        drop(store);
        assert!(!file.exists());
        let mut store = open(&folders.config).unwrap().store;
        assert!((1..200).contains(&mend(&mut store, &model)), "{finder}");
        assert_mends(&folders, store, &model);
    }
}

#[test]
fn a_gap_that_came_with_a_copy_is_kept_by_the_log_and_then_by_the_checkpoint() {
    let (folders, mut store, mut model) = Folders::filled(1);
    let gap = quorum::Gap {
        first: (ChannelName::of_first_node(7), (1, 1)),
        end: (ChannelName::of_first_node(7), (5, 5)),
    };
    store.append([model.apply(Change::Gap(gap))]).unwrap();
    store.flush().unwrap();
    for flushes in [0, 40] {
        work(&mut store, &mut model, flushes);
        drop(store);
        store = open(&folders.config).unwrap().store;
        assert_eq!(store.history().page_from(ChannelName::of_first_node(7), (0, 0), 1).1, Some(gap));
    }
}

#[test]
fn mending_that_began_before_more_damage_closes_no_gap() {
    let (folders, store, _) = long_history();
    let damage = |tenths| {
        let file = largest_in(&folders.config.data.join("history"));
        flip(&file, len(&file) * tenths / 10);
        scrub(&store);
        store.upkeep().run(Chore::Salvage).unwrap();
        store.upkeep().status().1
    };
    let (first, second) = (damage(3), damage(6));
    store.history().mended(first.era, quorum::Gap::EVERYTHING);
    assert_eq!((store.upkeep().status().1, second.list().len()), (second, 2));
}

#[test]
fn any_file_that_is_spoiled_under_a_running_store_is_mended() {
    let spoilers: [fn(&Path); 4] = [
        |file| flip(file, len(file) / 3),
        |file| flip(file, len(file) - 1),
        |file| fs::write(file, [0; 9]).unwrap(),
        |file| fs::remove_file(file).unwrap(),
    ];
    for part in ["identity", "log/0", "records/tables", "records/current", "history/tables", "history/v"] {
        for spoil in spoilers {
            let (folders, mut store, mut model) = Folders::filled(30);
            store.append((0..5).flat_map(|_| model.update(100)).collect::<Vec<_>>()).unwrap();
            store.flush().unwrap();
            assert!(scrub(&store).is_empty());
            let files = files_in(&folders.config.data);
            files.iter().filter(|file| file.to_str().unwrap().contains(part)).for_each(|file| spoil(file));

            scrub(&store);
            // A bit of the log may lie where no start would read it.
            assert!(store.upkeep().status().0.damage_found > 0 || part == "log/0", "{part}");
            assert_mends(&folders, store, &model);
        }
    }
}

#[test]
fn a_value_that_only_a_damaged_table_holds_is_written_again() {
    let (folders, mut store, mut model) = Folders::filled(1);
    store.append([model.apply(Change::PutValue(value(1, 1, b"kept")))]).unwrap();
    work(&mut store, &mut model, 30);
    files_in(&folders.config.data.join("records/tables")).iter().for_each(|file| flip(file, len(file) / 3));
    assert_eq!(scrub(&store), ["records"]);
    assert_mends(&folders, store, &model);
}

#[test]
fn a_merge_that_meets_damage_is_put_off_and_the_store_goes_on() {
    let (folders, mut store, mut model) = long_history();
    let file = largest_in(&folders.config.data.join("history"));
    flip(&file, len(&file) / 2);
    for _ in 0..10 {
        store.append((0..1500).flat_map(|n| model.update(n % 10)).collect::<Vec<_>>()).unwrap();
        store.flush().unwrap();
        [Chore::Checkpoint, Chore::Compaction]
            .into_iter()
            .for_each(|chore| store.upkeep().run(chore).unwrap());
    }
    assert_eq!(scrub(&store), ["history"]);
    assert_mends(&folders, store, &model);
}

#[test]
fn a_folder_that_was_swapped_is_not_written_over() {
    let ((folders, store, _), (other, ..)) = (Folders::filled(1), Folders::filled(1));
    fs::rename(&folders.config.data, folders.config.data.with_extension("away")).unwrap();
    fs::rename(&other.config.data, &folders.config.data).unwrap();
    assert!(matches!(store.upkeep().scrub(&mut |_| Ok(())), Err(Error::Replaced(_))));
}

#[test]
fn a_witness_that_is_deleted_cut_or_replaced_is_written_again_with_no_traffic() {
    let spoilers: [fn(&Path, &[u8]); 5] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, _| fs::remove_dir_all(file.parent().unwrap()).unwrap(),
        |file, _| fs::write(file, []).unwrap(),
        |file, _| fs::write(file, [7; 999]).unwrap(),
        |file, old| {
            fs::write(file.with_extension("old"), old).unwrap();
            fs::rename(file.with_extension("old"), file).unwrap();
        },
    ];
    let (folders, mut store, mut model) = Folders::filled(1);
    let file = folders.config.witness.join("witness");
    let old = fs::read(&file).unwrap();
    work(&mut store, &mut model, 1);
    let (current, flusher) = (fs::read(&file).unwrap(), Flusher::<()>::start(store, |_| {}, |_| {}));
    for spoil in spoilers {
        spoil(&file, &old);
        let mut tries = (0..4000).inspect(|_| std::thread::sleep(Duration::from_millis(10)));
        assert!(tries.any(|_| fs::read(&file).is_ok_and(|found| found == current)));
    }
    flusher.submit(model.update(1), [()]);
    drop(flusher);
    assert_ne!(fs::read(&file).unwrap(), current, "later flushes must reach the new file");
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Witnessed);
}
