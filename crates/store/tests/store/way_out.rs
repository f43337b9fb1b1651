//! Whatever a full disk must still do has its room.

use std::{fs, sync::mpsc, time::Duration};

use channel::ChannelName;
use quorumwatch_store::{Chore, FORMAT_VERSION, Flusher, Sizes, open};

use crate::{
    chores::{on_a_troubled_disk, trouble},
    files::{Folders, files_in},
    full::full_machine,
    model::Model,
    scrub::len,
    traffic,
    upgrades::give_version,
    values::{put, value},
};

fn bytes_in(folders: &Folders, part: &str) -> u64 {
    files_in(&folders.config.data.join(part)).iter().map(|file| len(file)).sum()
}

fn fill_disk(folders: &Folders) {
    fs::File::create(trouble("size")).unwrap().set_len(bytes_in(folders, "")).unwrap();
}

#[test]
fn an_earlier_releases_store_is_upgraded_with_no_free_block() {
    on_a_troubled_disk(|| {
        let (folders, store, model) = Folders::filled(3);
        drop(store);
        let identity = || fs::read(folders.config.data.join("identity")).unwrap();
        let current = identity();
        give_version(&folders.config.data, FORMAT_VERSION - 1);
        fill_disk(&folders);
        assert!(open(&folders.config).unwrap().image == model.image && identity() == current);
    });
}

/// Replaces every `nth` value by one of `len` bytes, and takes the last free block after `prepare`.
fn gives_room_back(nth: usize, len: usize, prepare: impl Fn(&Folders)) {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 1 << 20 };
    let mut store = open(&folders.config).unwrap().store;
    for batch in 0..4 {
        put(&mut store, &mut model, (0..60).map(|n| value(batch * 60 + n, 1, &[7; 20_000])));
        store.upkeep().run(Chore::Checkpoint).unwrap();
    }
    put(&mut store, &mut model, (0..240).step_by(nth).map(|id| value(id, 2, &vec![8; len])));
    store.upkeep().run(Chore::Segments).unwrap();
    prepare(&folders);
    fill_disk(&folders);
    store.upkeep().set_budget(1 << 30, 1 << 30);
    store.tend().unwrap();
    store.upkeep().run(Chore::Reclaim).unwrap();
    assert_eq!(bytes_in(&folders, "values"), model.image.values.bytes());
}

#[test]
fn scattered_frees_give_room_back_with_no_free_block() {
    on_a_troubled_disk(|| {
        gives_room_back(3, 0, |folders| assert!(folders.config.data.join("log/headroom").exists()))
    });
}

#[test]
fn frees_give_room_back_on_a_disk_that_filled_with_no_headroom() {
    on_a_troubled_disk(|| {
        gives_room_back(3, 0, |folders| fs::remove_file(folders.config.data.join("log/headroom")).unwrap())
    });
}

#[test]
fn halved_values_that_outweigh_the_headroom_give_room_back() {
    on_a_troubled_disk(|| gives_room_back(1, 10_000, |_| {}));
}

#[test]
fn a_backlog_that_is_longer_than_a_segment_is_flushed_on_a_full_disk() {
    let (machine, store, mut model) = full_machine(1);
    let segment = machine.edit_segments(|segments| segments.iter().map(Vec::len).max().unwrap());
    let (sender, answers) = mpsc::channel();
    let flusher = Flusher::start(store, move |freed| freed.for_each(|()| sender.send(()).unwrap()), |_| {});
    machine.hang(|| {
        let mut bytes = 0;
        while bytes < segment * 3 / 2 {
            let fact = traffic::fact(&model.image, ChannelName::of_first_node(1));
            bytes += borsh::object_length(&fact).unwrap();
            flusher.submit_quietly([model.apply(fact)]);
        }
        flusher.submit(None, [()]);
    });
    answers.recv_timeout(Duration::from_secs(30)).unwrap();
}
