//! The node's values in the log and in checkpoints.

use quorum::{Change, Epoch, Record, Stamp, Value, ValueId};
use quorumwatch_store::{Chore, Sizes, Store, open, sim::Machine};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    files::{Folders, files_in},
    model::Model,
};

pub fn value(id: u32, attempt: u64, bytes: &[u8]) -> Value {
    let stamp = Stamp { epoch: Epoch { counter: 2, random: 3 }, attempt };
    Value { id: ValueId(id), stamp, bytes: bytes.into() }
}

#[test]
fn a_value_is_stored_as_these_bytes_for_ever() {
    let fields: [&[u8]; 6] = [
        &[1, 0, 0, 0],
        &[2, 0, 0, 0],
        &[3, 0, 0, 0, 0, 0, 0, 0],
        &[4, 0, 0, 0, 0, 0, 0, 0],
        &[2, 0, 0, 0],
        b"hi",
    ];
    for (number, change) in
        [(8, Change::PutValue(value(1, 4, b"hi"))), (9, Change::CopyValue(value(1, 4, b"hi")))]
    {
        assert_eq!(borsh::to_vec(&change).unwrap(), [vec![number], fields.concat()].concat());
    }
}

#[test]
fn the_space_of_replaced_values_comes_back() {
    let (folders, mut store, mut model) = Folders::filled(1);
    for attempt in 0..200 {
        store.append([model.apply(Change::PutValue(value(1, attempt, &[attempt as u8; 20_000])))]).unwrap();
        store.flush().unwrap();
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
    // A small table is merged once it has 48 files.
    let files = files_in(&folders.config.data.join("records/tables"));
    let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes < 50 * 21_000, "{bytes} bytes in {} files", files.len());
}

#[test]
fn the_newest_of_each_value_comes_back_from_checkpoints_and_the_log() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 16, checkpoint_bytes: 1 << 16 };
    let mut store = open(&folders.config).unwrap().store;
    let large = vec![7; 100_000];
    for values in [
        [value(1, 5, &large), value(256, 1, b"freed")],
        [value(1, 4, &large[1..]), value(256, 2, b"")],
        [value(2, 6, b"in the log"), value(256, 1, b"freed")],
    ] {
        store.append(model.update(1)).unwrap();
        store.append(values.map(|value| model.apply(Change::PutValue(value)))).unwrap();
        store.flush().unwrap();
        store.upkeep().run(Chore::Checkpoint).unwrap();
    }
    drop(store);
    let image = open(&folders.config).unwrap().image;
    let expected = [value(1, 5, &large), value(2, 6, b"in the log"), value(256, 2, b"")];
    assert_eq!(Vec::from_iter(image.records().skip(1)), expected.map(Record::Value));
    assert_eq!((image.values.in_use(), image.values.bytes()), (2, 100_010));
    assert_eq!(image, model.image);
}

fn put(store: &mut Store, model: &mut Model, values: impl Iterator<Item = Value>) {
    store.append(values.map(|value| model.apply(Change::PutValue(value))).collect::<Vec<_>>()).unwrap();
    store.flush().unwrap();
}

#[test]
fn freed_values_give_their_room_back_with_no_checkpoint_and_no_merge() {
    for kept_one_in in [3, 1000] {
        let (mut folders, mut model) = (Folders::new(), Model::default());
        folders.config.sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 1 << 20 };
        let mut store = open(&folders.config).unwrap().store;
        for batch in 0..4 {
            put(&mut store, &mut model, (0..60).map(|n| value(batch * 60 + n, 1, &[n as u8; 20_000])));
            store.upkeep().run(Chore::Checkpoint).unwrap();
        }
        put(&mut store, &mut model, (0..240).filter(|id| id % kept_one_in != 0).map(|id| value(id, 2, b"")));
        assert!(store.upkeep().is_due(Chore::Reclaim) && !store.upkeep().is_due(Chore::Checkpoint));
        store.upkeep().run(Chore::Reclaim).unwrap();
        assert!(!store.upkeep().is_due(Chore::Reclaim));

        let files = files_in(&folders.config.data.join("records/tables"));
        let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
        assert!(bytes < model.image.values.bytes() + 50_000, "{bytes} bytes in {} files", files.len());
        drop(store);
        assert_eq!(open(&folders.config).unwrap().image, model.image);
    }
}

#[test]
fn a_freed_value_never_takes_the_place_of_a_later_one() {
    for seed in 0..300 {
        let (machine, mut model, rng) =
            (Machine::new(seed, 0), Model::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut store = machine.open().unwrap().store;
        for attempt in 0..60 {
            let bytes = vec![1; rng.random_range(0..2) * 3000];
            put(&mut store, &mut model, [value(rng.random_range(0..4), attempt, &bytes)].into_iter());
            store.upkeep().run(Chore::ALL[rng.random_range(0..Chore::ALL.len())]).unwrap();
            if rng.random_bool(0.1) {
                let opened = machine.open().unwrap();
                assert_eq!(opened.image, model.image, "seed {seed}");
                store = opened.store;
            }
        }
    }
}

/// A disk that had no room for merges ends up with as many runs as a checkpoint may make.
#[test]
fn frees_wait_for_no_merge_at_the_most_runs() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 100_000 };
    let mut store = open(&folders.config).unwrap().store;
    let tables = folders.config.data.join("records/tables");
    let count = 128 - files_in(&tables).len() as u32;
    for id in 0..count {
        put(&mut store, &mut model, [value(id, 1, &[id as u8; 120_000])].into_iter());
        store.upkeep().run(Chore::Checkpoint).unwrap();
    }
    assert_eq!(files_in(&tables).len(), 128);
    put(&mut store, &mut model, (0..count).filter(|id| id % 5 < 3).map(|id| value(id, 2, b"")));
    store.upkeep().run(Chore::Reclaim).unwrap();

    let sizes = Vec::from_iter(files_in(&tables).iter().map(|file| file.metadata().unwrap().len()));
    assert!(sizes.iter().sum::<u64>() < model.image.values.bytes() + 100_000, "{sizes:?}");
    assert!(sizes.iter().all(|size| *size < 5 << 20), "a merge has made one of {sizes:?}");
    drop(store);
    assert_eq!(open(&folders.config).unwrap().image, model.image);
}
