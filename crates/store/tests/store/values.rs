//! The node's values in the log and in checkpoints.

use std::{collections::BTreeMap, fs, path::PathBuf};

use channel::NodeId;
use lsm_tree::{AbstractTree, SequenceNumberCounter};
use quorum::{Change, Epoch, History, Stamp, Unreadable, Value, ValueId, ValueName};
use quorumwatch_store::{
    Chore, Sizes, Store, open,
    sim::{Failure, Machine},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    files::{Folders, files_in},
    model::Model,
    scrub::{flip, scrub},
};

pub fn value(id: u32, attempt: u64, bytes: &[u8]) -> Value {
    let stamp = Stamp { epoch: Epoch { counter: 2, random: 3 }, attempt };
    let node = if id % 5 == 4 { NodeId(u64::MAX - u64::from(id)) } else { NodeId::FIRST };
    Value { id: ValueName { node, id: ValueId(id) }, stamp, bytes: bytes.into() }
}

fn stored_files(folders: &Folders) -> Vec<PathBuf> {
    ["records/tables", "values"]
        .into_iter()
        .flat_map(|part| files_in(&folders.config.data.join(part)))
        .collect()
}

pub fn assert_holds<'a>(store: &Store, values: impl IntoIterator<Item = &'a Value>) {
    for value in values {
        assert_eq!(store.history().value(value.id), Ok(Some(value.clone())));
    }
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
    let files = stored_files(&folders);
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
    let quorumwatch_store::Opened { store, image, .. } = open(&folders.config).unwrap();
    let expected = [value(1, 5, &large), value(2, 6, b"in the log"), value(256, 2, b"")];
    assert_holds(&store, &expected);
    assert_eq!((image.values.in_use(), image.values.bytes()), (2, 100_010));
    assert_eq!(image, model.image);
}

pub fn put(store: &mut Store, model: &mut Model, values: impl Iterator<Item = Value>) {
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
        assert_holds(
            &store,
            &Vec::from_iter(
                (0..240).step_by(kept_one_in as usize).map(|id| value(id, 1, &[(id % 60) as u8; 20_000])),
            ),
        );
        assert!(!store.upkeep().is_due(Chore::Reclaim));

        let files = stored_files(&folders);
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

    let files = files_in(&folders.config.data.join("values"));
    assert_eq!(
        files.iter().map(|file| file.metadata().unwrap().len()).sum::<u64>(),
        model.image.values.bytes()
    );
    assert!(files_in(&tables).len() > 128, "there has been a merge");
    drop(store);
    assert_eq!(open(&folders.config).unwrap().image, model.image);
}

#[test]
fn a_checkpoint_takes_the_bytes_out_of_memory_and_a_start_does_not_read_them() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 16, checkpoint_bytes: 1 << 16 };
    let (mut store, large) = (open(&folders.config).unwrap().store, value(1, 1, &[7; 100_000]));
    put(&mut store, &mut model, [large.clone()].into_iter());
    store.upkeep().run(Chore::Checkpoint).unwrap();
    assert_eq!(std::sync::Arc::strong_count(&large.bytes), 1);
    drop(store);

    let [file] = &files_in(&folders.config.data.join("values"))[..] else { panic!("not one file") };
    fs::write(file, [8; 100_000]).unwrap();
    let opened = open(&folders.config).unwrap();
    assert!(opened.image == model.image && opened.store.upkeep().status().1.values.is_empty());
    opened.store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    let (status, gaps) = opened.store.upkeep().status();
    assert_eq!((status.damaged, gaps.values), (vec!["values".to_owned()], vec![large.summary()]));
    assert_eq!(opened.store.history().value(large.id), Err(Unreadable::Damaged(large.summary())));
    drop(opened);

    fs::remove_file(file).unwrap();
    let mut store = open(&folders.config).unwrap().store;
    assert_eq!(store.upkeep().status().1.values, [large.summary()]);
    store.append([model.apply(Change::CopyValue(large.clone()))]).unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    drop(store);
    let store = open(&folders.config).unwrap().store;
    assert!(store.upkeep().status().0.damaged.is_empty());
    assert_holds(&store, [&large]);
}

#[test]
fn every_value_can_be_read_through_crashes_full_disks_and_rot() {
    for seed in 0..400 {
        let (machine, mut model, rng) =
            (Machine::new(seed, 0), Model::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut store, mut newest) = (machine.open().unwrap().store, BTreeMap::new());
        for attempt in 1..80 {
            let bytes = vec![attempt as u8; rng.random_range(0..3) * rng.random_range(1..1500)];
            let next = value(rng.random_range(0..12), attempt, &bytes);
            newest.insert(next.id, next.clone());
            put(&mut store, &mut model, [next].into_iter());
            machine.set_full(rng.random_bool(0.2));
            if rng.random_bool(0.15) {
                machine.fail_after(rng.random_range(0..4), Failure::Crash);
            }
            let ran = store.upkeep().run([Chore::Checkpoint, Chore::Reclaim][rng.random_range(0..2)]);
            machine.disarm();
            machine.set_full(false);
            if ran.is_err() {
                machine.power_loss();
                store = machine.open().unwrap().store;
            }
            assert_holds(&store, newest.values());
            if attempt == 70 && newest.values().any(|value| machine.rot_value(value.summary())) {
                store.upkeep().scrub(&mut |_| Ok(())).unwrap();
                let damaged = store.upkeep().status().1.values.into_iter();
                let copies = damaged.map(|lost| model.apply(Change::CopyValue(newest[&lost.id].clone())));
                store.append(Vec::from_iter(copies)).unwrap();
                store.flush().unwrap();
                assert_holds(&store, newest.values());
            }
        }
    }
}

#[test]
fn a_damaged_records_table_is_written_again_with_every_value() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 16, checkpoint_bytes: 1 << 16 };
    let (mut store, values) = (
        open(&folders.config).unwrap().store,
        [value(1, 1, &[7; 100_000]), value(2, 2, b""), value(4, 3, b"of an added node")],
    );

    store.append(model.update(5)).unwrap();
    put(&mut store, &mut model, values.clone().into_iter());
    store.upkeep().run(Chore::Checkpoint).unwrap();
    for file in files_in(&folders.config.data.join("records/tables")) {
        flip(&file, 20);
    }
    assert_eq!(scrub(&store), ["records"]);
    store.rewrite(model.image.records());
    store.tend().unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    drop(store);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.damage, opened.image), (None, model.image));
    assert_holds(&opened.store, &values);
}

#[test]
fn a_start_that_meets_a_bad_record_keeps_the_values_of_its_files_and_of_its_log() {
    let (machine, mut store, mut model) = crate::witness::trusted_replica(1);
    let values = [value(1, 1, &[7; 20_000]), value(4, 2, b"in the log")];
    store.append(model.update(5)).unwrap();
    put(&mut store, &mut model, values[..1].iter().cloned());
    store.upkeep().run(Chore::Checkpoint).unwrap();
    put(&mut store, &mut model, values[..1].iter().cloned());
    store.upkeep().run(Chore::Checkpoint).unwrap();
    put(&mut store, &mut model, values[1..].iter().cloned());
    machine.power_loss();
    assert!(machine.spoil_record(channel::ChannelName::of_first_node(5)));
    let opened = machine.open().unwrap();
    assert!(opened.image.damage.is_some() && opened.image.values == model.image.values);
    assert_holds(&opened.store, &values);
}

/// As releases before 0.5.0 stored them.
pub fn put_in_records(folders: &Folders, values: &[Value]) {
    let counter = SequenceNumberCounter::default();
    let config =
        lsm_tree::Config::new(folders.config.data.join("records"), counter.clone(), Default::default());
    let tree = config.open().unwrap();
    counter.set(tree.get_highest_seqno().unwrap() + 1);
    for value in values {
        tree.insert(
            [&[2][..], &value.id.id.0.to_be_bytes()].concat(),
            borsh::to_vec(value).unwrap(),
            counter.next(),
        );
    }
    tree.flush_active_memtable(0).unwrap();
}

#[test]
fn an_earlier_releases_values_leave_the_records_and_give_their_room_back() {
    let (folders, store, _) = Folders::filled(1);
    drop(store);
    let values = Vec::from_iter((0..200).map(|n| value(5 * n, 1, &[n as u8; 250_000])));
    put_in_records(&folders, &values);
    let store = open(&folders.config).unwrap().store;
    while store.upkeep().is_due(Chore::Reclaim) {
        assert_holds(&store, &values);
        store.upkeep().run(Chore::Reclaim).unwrap();
    }
    drop(store);
    let records = files_in(&folders.config.data.join("records/tables"));
    assert!(records.iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() < 100_000);
    assert_holds(&open(&folders.config).unwrap().store, &values);
}

#[test]
fn a_put_without_its_bytes_stays_damaged_across_starts_until_they_are_copied() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 16, checkpoint_bytes: 1 << 16 };
    let (mut store, lost) = (open(&folders.config).unwrap().store, value(1, 2, b"lost"));
    put(&mut store, &mut model, [value(1, 1, b"older")].into_iter());
    let (damaged, copied) = (Change::DamagedValue(lost.summary()), Change::CopyValue(lost.clone()));
    let filler = |attempt| Change::PutValue(value(2, attempt, &[7; 100_000]));
    for (change, is_damaged) in [(damaged, true), (filler(1), true), (copied, false), (filler(2), false)] {
        let check = |store: &Store| {
            let held =
                if is_damaged { Err(Unreadable::Damaged(lost.summary())) } else { Ok(Some(lost.clone())) };
            assert_eq!(store.history().value(lost.id), held);
            assert_eq!(store.upkeep().status().1.values, Vec::from_iter(is_damaged.then(|| lost.summary())));
        };
        store.append([model.apply(change)]).unwrap();
        store.flush().unwrap();
        check(&store);
        store.upkeep().run(Chore::Checkpoint).unwrap();
        check(&store);
        drop(store);
        let opened = open(&folders.config).unwrap();
        assert!(opened.image == model.image);
        store = opened.store;
        check(&store);
    }
}

#[test]
fn the_scrub_comes_back_to_old_values_however_many_new_ones_are_put() {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 12, checkpoint_bytes: 1 << 16 };
    let mut store = open(&folders.config).unwrap().store;
    // Each file is as much as a pass verifies.
    for id in 0..12 {
        put(&mut store, &mut model, [value(id, 1, &[7; quorum::MAX_VALUE_BYTES])].into_iter());
        store.upkeep().run(Chore::Checkpoint).unwrap();
        store.upkeep().scrub(&mut |_| Ok(())).unwrap();
        if id == 1 {
            flip(&folders.config.data.join("values/values-000000000"), 100);
        }
    }
    assert_eq!(store.upkeep().status().0.damaged, ["values"]);
}
