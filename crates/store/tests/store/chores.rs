//! No chore waits for what only it can bring about, and none holds up what must not wait.

use std::{
    env, fs,
    path::PathBuf,
    process::Command,
    sync::{Arc, LazyLock},
    thread,
};

use channel::ChannelName;
use quorum::{Change, Channel, History};
use quorumwatch_store::{Chore, Flusher, Store};

use crate::{
    ageing::Aged,
    files::{Folders, files_in},
    full::until,
    model::mend,
    read_errors::preloadable,
    scrub::{flip, largest_in, len},
    traffic,
    values::value,
};

/// Runs a test again in a process whose disk can be troubled, and there runs `body`.
pub fn on_a_troubled_disk(body: impl FnOnce()) {
    static LIBRARY: LazyLock<PathBuf> = LazyLock::new(|| preloadable("troubled_disk"));
    if env::var_os("TROUBLES").is_some() {
        return body();
    }
    let (troubles, mut child) = (tempfile::tempdir().unwrap(), Command::new(env::current_exe().unwrap()));
    child.args([thread::current().name().unwrap(), "--exact"]).env("LD_PRELOAD", &*LIBRARY);
    let output = child.env("TROUBLES", troubles.path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
}

pub fn trouble(name: &str) -> PathBuf {
    PathBuf::from(env::var_os("TROUBLES").unwrap()).join(name)
}

pub fn add_rows(aged: &mut Aged, store: &mut Store, channels: impl Iterator<Item = u64>, count: usize) {
    for id in channels {
        let (record, history) =
            (Arc::new(Channel::empty(ChannelName::of_first_node(id))), aged.next_rows(id, count));
        store.append([aged.model.apply(Change::Merge { record, history })]).unwrap();
    }
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
}

fn young_bytes(aged: &Aged) -> u64 {
    files_in(&aged.path("history/tables")).iter().map(|file| len(file)).sum()
}

#[test]
fn more_bad_files_than_the_table_has_runs_are_all_mended() {
    let ((mut aged, mut store), channels) = (Aged::new(1), (100..700).step_by(2));
    add_rows(&mut aged, &mut store, channels.clone(), 150);
    aged.grow(&mut store, 8);
    // A row that has come again, which no move can pass without a look at the file that is salvaged last.
    let last = ChannelName::of_first_node(698);
    let again = Change::Merge {
        record: Arc::new(Channel::empty(last)),
        history: aged.model.rows[&last][..1].to_vec(),
    };
    store.append([aged.model.image.apply(again)]).unwrap();
    aged.checkpoint(&mut store);
    channels.clone().for_each(|id| flip(&aged.file_of(id), 100));
    store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    channels.for_each(|_| store.upkeep().run(Chore::Salvage).unwrap());
    assert!(!store.upkeep().is_due(Chore::Salvage));
    assert!(mend(&mut store, &aged.model) > 300);
    aged.grow(&mut store, 1);
    aged.assert_whole(&store);
}

#[test]
fn an_emptying_that_fails_leaves_no_second_copy_of_the_rows() {
    let (mut aged, mut store) = Aged::new(2);
    add_rows(&mut aged, &mut store, (100..3100).step_by(2), 100);
    (0..8).for_each(|_| aged.checkpoint(&mut store));
    let (file, before) = (largest_in(&aged.path("history/tables")), young_bytes(&aged));
    flip(&file, len(&file) * 9 / 10);
    store.upkeep().run(Chore::Compaction).unwrap();
    assert!(store.upkeep().is_due(Chore::Salvage));
    assert_eq!(young_bytes(&aged), before);
}

#[test]
fn a_pruned_channel_s_young_rows_go_with_no_further_checkpoint() {
    let (mut aged, mut store) = Aged::new(3);
    add_rows(&mut aged, &mut store, [0].into_iter(), 20_000);
    add_rows(&mut aged, &mut store, [2].into_iter(), 10);
    let before = young_bytes(&aged);
    store.append([aged.model.prune(0)]).unwrap();
    store.flush().unwrap();
    Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    assert!(young_bytes(&aged) < before / 20);
    aged.assert_whole(&store);
}

#[test]
fn a_disk_that_is_too_full_for_a_checkpoint_gets_pruned_room_back_and_then_goes_on() {
    on_a_troubled_disk(|| {
        let (mut aged, mut store) = Aged::new(4);
        aged.grow(&mut store, 8);
        (0..8).for_each(|_| aged.checkpoint(&mut store));
        fs::write(trouble("no-room"), "").unwrap();
        let (upkeep, history) = (store.upkeep().clone(), store.history());
        let flusher = Flusher::<()>::start(store, |_| {}, |_| {});
        flusher.submit(aged.model.update(50), [()]);
        until(|| upkeep.is_due(Chore::Checkpoint) && upkeep.status().0.is_full);

        flusher.submit([aged.model.prune(0)], [()]);
        until(|| !aged.file_of(0).exists());
        assert!(upkeep.is_due(Chore::Checkpoint));
        fs::remove_file(trouble("no-room")).unwrap();
        until(|| !upkeep.is_due(Chore::Checkpoint));
        assert_eq!(
            history.rows_from(ChannelName::of_first_node(2), (0, 0), usize::MAX),
            aged.model.rows[&ChannelName::of_first_node(2)]
        );
    });
}

#[test]
fn a_checkpoint_begins_while_freed_values_are_being_reclaimed() {
    on_a_troubled_disk(|| {
        let (_folders, mut store, mut model) = Folders::filled(0);
        for (stamp, bytes) in [(1, &[7; 64 << 10][..]), (2, &[])] {
            store.append([model.apply(Change::PutValue(value(1, stamp, bytes)))]).unwrap();
            store.flush().unwrap();
            store.upkeep().run(Chore::Checkpoint).unwrap();
        }
        let upkeep = store.upkeep().clone();
        fs::write(trouble("stall"), "").unwrap();
        let reclaiming = thread::spawn(move || upkeep.run(Chore::Reclaim).unwrap());
        until(|| trouble("stalled").exists());
        store.append([model.apply(Change::PutValue(value(2, 3, &[7; 20 << 10])))]).unwrap();
        store.flush().unwrap();
        assert!(store.upkeep().is_due(Chore::Checkpoint));
        fs::remove_file(trouble("stall")).unwrap();
        reclaiming.join().unwrap();
    });
}

#[test]
fn a_fact_does_not_wait_for_an_overdue_checkpoint_and_an_update_does() {
    let (folders, mut store, mut model) = Folders::filled(1);
    for stamp in 1..3 {
        let bytes = vec![7; 4 * folders.config.sizes.checkpoint_bytes as usize];
        store.append([model.apply(Change::PutValue(value(1, stamp, &bytes)))]).unwrap();
        store.flush().unwrap();
    }
    store.append([model.apply(traffic::fact(&model.image, ChannelName::of_first_node(1)))]).unwrap();
    assert!(store.upkeep().is_due(Chore::Checkpoint));
    store.append(model.update(1)).unwrap();
    assert!(!store.upkeep().is_due(Chore::Checkpoint));
}
