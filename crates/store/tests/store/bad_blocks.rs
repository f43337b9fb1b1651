//! Which records a start counts as lost when it finds bad blocks among them.

use std::fs;

use channel::ChannelName;
use quorum::{Change, Condition, Image, RecordId};
use quorumwatch_store::{
    Chore, Opened, Store, open,
    sim::{Failure, Machine},
};

use crate::{
    files::{Folders, copy_folder, files_in},
    model::Model,
    scrub::largest_in,
    traffic,
    witness::{save, trusted_replica},
};

fn checkpoint(store: &mut Store, model: &mut Model, ids: impl Iterator<Item = u64>) {
    store.append(Vec::from_iter(ids.flat_map(|id| model.update(id)))).unwrap();
    store.flush().unwrap();
    Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
}

fn filled() -> (Machine, Store, Model) {
    let (machine, mut store, mut model) = trusted_replica(1);
    (0..2).for_each(|_| checkpoint(&mut store, &mut model, 1..30));
    (machine, store, model)
}

/// The channels that it has lost, or `None` if it is lost for all.
fn lost_by(opened: &Opened) -> Option<Vec<u64>> {
    assert!(opened.image.meta.blank || opened.condition == Condition::Blank);
    let damage = opened.image.damage.as_ref().filter(|_| opened.condition != Condition::Blank)?;
    Some((1..30).filter(|id| damage.reaches(RecordId::Channel(ChannelName::of_first_node(*id)))).collect())
}

fn start_without(machine: &Machine, id: u64) -> Opened {
    machine.power_loss();
    assert!(machine.spoil_record(ChannelName::of_first_node(id)));
    machine.open().unwrap()
}

pub fn assert_whole_elsewhere(found: &Image, real: &Image) {
    assert!(is_whole_elsewhere(found, real));
}

pub fn is_whole_elsewhere(found: &Image, real: &Image) -> bool {
    let damage = found.damage.as_ref().unwrap();
    let elsewhere = |image: &Image| Vec::from_iter(image.records().filter(|one| !damage.reaches(one.id())));
    found.meta.lost() == real.meta.lost() && elsewhere(found) == elsewhere(real)
}

#[test]
fn damage_adds_up_and_outlasts_checkpoints_and_reboots_until_the_rejoin_ends() {
    let (machine, _, real) = filled();
    assert_eq!(lost_by(&start_without(&machine, 5)), Some(vec![5]));
    let mut opened = start_without(&machine, 9);
    assert_whole_elsewhere(&opened.image, &real.image);
    let mut model = Model { image: opened.image, ..Model::default() };
    checkpoint(&mut opened.store, &mut model, 10..30);
    machine.power_loss();
    let mut opened = machine.open().unwrap();
    assert_eq!(lost_by(&opened), Some(vec![5, 9]));

    opened.store.append([model.apply(traffic::admitted(2, true))]).unwrap();
    checkpoint(&mut opened.store, &mut model, 10..30);
    assert_eq!(machine.open().unwrap().image.damage, None);
    assert_eq!(lost_by(&start_without(&machine, 12)), Some(vec![12]));
}

#[test]
fn no_power_cut_in_the_rescue_changes_what_is_lost() {
    for writes in 0..12 {
        let (machine, _, real) = filled();
        machine.spoil_record(ChannelName::of_first_node(5));
        machine.fail_after(writes, Failure::Crash);
        drop(machine.open());
        machine.disarm();
        machine.power_loss();
        let opened = machine.open().unwrap();
        assert_eq!(lost_by(&opened), Some(vec![5]), "after {writes} writes");
        assert_whole_elsewhere(&opened.image, &real.image);
    }
}

#[test]
fn a_damaged_backup_is_lost_for_every_record_whichever_witness_shows_it() {
    for is_image in [false, true] {
        let (machine, mut store, mut model) = filled();
        let backup = machine.snapshot();
        checkpoint(&mut store, &mut model, 1..2);
        store.confirm_last_frame().unwrap();
        if is_image {
            machine.restore_image(&backup);
        } else {
            machine.restore(&backup);
            machine.power_loss();
        }
        machine.spoil_record(ChannelName::of_first_node(5));
        assert_eq!(machine.open().unwrap().image.damage, None);
    }
}

#[test]
fn so_is_a_backup_of_a_rescued_store() {
    let (machine, ..) = filled();
    let (mut store, backup) = (start_without(&machine, 5).store, machine.snapshot());
    store.append([Model::default().apply(traffic::admitted(2, true))]).unwrap();
    store.flush().unwrap();
    machine.restore(&backup);
    for _ in 0..5 {
        machine.power_loss();
        assert_eq!(lost_by(&machine.open().unwrap()), None);
    }
}

#[test]
fn so_is_a_damaged_store_with_no_witness() {
    let (machine, ..) = filled();
    machine.lose_durable_witness();
    assert_eq!(lost_by(&start_without(&machine, 5)), None);
}

#[test]
fn so_is_one_that_was_lost_already() {
    let (machine, mut store, mut model) = filled();
    store.append([model.apply(Change::Meta(model.image.meta.lost()))]).unwrap();
    store.flush().unwrap();
    assert_eq!(lost_by(&start_without(&machine, 5)), None);
}

/// The witness had not been flushed, so it passes what is left of the log.
#[test]
fn so_is_one_whose_log_is_damaged_too() {
    let (machine, mut store, mut model) = filled();
    let (earlier, before) = (machine.snapshot(), machine.edit_segments(|segments| segments.clone()));
    save(&mut store, &mut model);
    let (segment, at) = machine.edit_segments(|segments| {
        let differs =
            |&(n, at): &(usize, usize)| before.get(n).and_then(|old| old.get(at)) != segments[n].get(at);
        (0..segments.len()).flat_map(|n| (0..segments[n].len()).map(move |at| (n, at))).find(differs).unwrap()
    });
    (0..2).for_each(|_| save(&mut store, &mut model));
    let real = machine.snapshot();
    machine.restore_image(&earlier);
    machine.restore(&real);
    machine.edit_segments(|segments| segments[segment][at] ^= 1);
    let opened = start_without(&machine, 5);
    assert_eq!((lost_by(&opened), opened.image.channels.len()), (None, 28));
}

#[test]
fn a_scrub_that_writes_the_records_again_keeps_the_damage() {
    let (folders, mut store, mut model) = Folders::filled(1);
    checkpoint(&mut store, &mut model, 1000..1300);
    drop(store);
    let spoil = || {
        let file = largest_in(&folders.config.data.join("records/tables"));
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    spoil();
    let Opened { mut store, image, .. } = open(&folders.config).unwrap();
    assert!(image.damage.is_some());

    spoil();
    store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    assert!(store.upkeep().wants_every_record());
    store.rewrite(image.records());
    store.tend().unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    assert!(!store.upkeep().wants_every_record());
    drop(store);
    assert_eq!(open(&folders.config).unwrap().image.damage, image.damage);
}

#[test]
fn on_real_files_every_record_outside_the_damage_is_current() {
    let (folders, mut store, mut model) = Folders::filled(1);
    checkpoint(&mut store, &mut model, 1000..1300);
    checkpoint(&mut store, &mut model, (1000..1300).step_by(2));
    checkpoint(&mut store, &mut model, (1000..1300).step_by(60));
    drop(store);
    let data = &folders.config.data;
    let good = data.with_extension("good");
    copy_folder(data, &good);
    let mut confined = 0;
    for file in files_in(&good.join("records/tables")) {
        let bytes = fs::read(&file).unwrap();
        let near_the_end = (1..12).filter_map(|step| bytes.len().checked_sub(150 * step));
        for at in (0..bytes.len()).step_by(40_000).chain(near_the_end) {
            copy_folder(&good, data);
            let mut spoilt = bytes.clone();
            spoilt[at] ^= 1;
            fs::write(data.join(file.strip_prefix(&good).unwrap()), spoilt).unwrap();
            let opened = open(&folders.config).unwrap();
            if lost_by(&opened).is_some() {
                assert_whole_elsewhere(&opened.image, &model.image);
                confined += 1;
            }
        }
    }
    assert!(confined >= 10, "{confined}");
}

#[test]
fn an_added_nodes_promises_and_channels_outlast_the_log_a_checkpoint_and_a_neighbours_damage() {
    let (machine, mut store, mut model) = filled();
    let [paris, lyon] =
        ["paris", "lyon"].map(|name| channel::NodeId::named(name).channel(channel::ChannelId(5)));
    for name in [paris, lyon] {
        let changes =
            [Change::Promises(name.node, quorum::Promises::REMOVED), traffic::accept(&model.image, name)];
        store.append(changes.map(|change| model.apply(change))).unwrap();
    }
    store.flush().unwrap();
    machine.power_loss();
    let mut opened = machine.open().unwrap();
    assert_eq!((&opened.image.added_nodes, model.image.added_nodes.len()), (&model.image.added_nodes, 2));
    (0..2).for_each(|_| checkpoint(&mut opened.store, &mut model, 1..30));
    machine.power_loss();
    assert!(machine.spoil_record(paris));
    for _ in 0..2 {
        let opened = machine.open().unwrap();
        assert_eq!((lost_by(&opened), &opened.image.added_nodes), (Some(vec![]), &model.image.added_nodes));
        let damage = opened.image.damage.as_ref().unwrap();
        assert_eq!([paris, lyon].map(|name| damage.reaches(RecordId::Channel(name))), [true, false]);
        assert_whole_elsewhere(&opened.image, &model.image);
    }
}
