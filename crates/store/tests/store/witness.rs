//! What the witness does and does not prove.

use quorum::Condition;
use quorumwatch_store::{
    Store,
    sim::{Failure, Machine},
};

use crate::{model::Model, traffic};

pub fn trusted_replica(seed: u64) -> (Machine, Store, Model) {
    let (machine, mut model) = (Machine::new(seed, 0), Model::default());
    let mut store = machine.open().unwrap().store;
    store.append([model.apply(traffic::meta(1, true))]).unwrap();
    save(&mut store, &mut model);
    (machine, store, model)
}

pub fn save(store: &mut Store, model: &mut Model) {
    store.append(model.update(1)).unwrap();
    store.flush().unwrap();
}

fn condition(machine: &Machine) -> Condition {
    machine.open().unwrap().condition
}

#[test]
fn a_crash_keeps_the_proof_and_a_reboot_loses_it() {
    let (machine, ..) = trusted_replica(1);
    assert_eq!(condition(&machine), Condition::Witnessed);
    machine.power_loss();
    assert_eq!(condition(&machine), Condition::Unproven);
}

#[test]
fn an_old_disk_cannot_vouch_for_itself_by_flushing_and_restarting() {
    let (machine, mut store, mut model) = trusted_replica(1);
    let (old, mut old_model) = (machine.snapshot(), model.clone());
    save(&mut store, &mut model);
    machine.restore(&old);
    let mut opened = machine.open().unwrap();
    assert_eq!(opened.condition, Condition::Blank);
    assert!(opened.image.meta.trusted);
    save(&mut opened.store, &mut old_model);
    let again = machine.open().unwrap();
    assert!(again.condition != Condition::Witnessed && again.image.meta.blank);
}

#[test]
fn a_copy_as_long_as_the_log_but_from_another_life_is_exposed() {
    let (machine, mut store, mut model) = trusted_replica(1);
    let before = machine.snapshot();
    store.append(model.update(2)).unwrap();
    machine.fail_after(0, Failure::Crash);
    store.flush().unwrap_err();
    let rival = machine.snapshot();
    machine.restore(&before);
    assert_eq!(condition(&machine), Condition::Witnessed);
    machine.restore(&rival);
    assert_eq!(condition(&machine), Condition::Blank);
}

#[test]
fn the_witness_of_another_store_does_not_make_this_one_old() {
    let (machine, ..) = trusted_replica(1);
    let real = machine.snapshot();
    machine.wipe();
    let (mut store, mut model) = (machine.open().unwrap().store, Model::default());
    store.append([model.apply(traffic::meta(2, true))]).unwrap();
    (0..5).for_each(|_| save(&mut store, &mut model));
    machine.restore(&real);
    assert_eq!(condition(&machine), Condition::Unproven);
}

#[test]
fn what_recovery_found_unflushed_survives_a_power_loss() {
    for seed in 0..100 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        store.append(model.update(2)).unwrap();
        machine.fail_after(0, Failure::FlushError);
        store.flush().unwrap_err();
        let found = machine.open().unwrap().image;
        machine.power_loss();
        assert_eq!(machine.open().unwrap().image, found);
    }
}

#[test]
fn doubt_removes_the_witness() {
    let (machine, mut store, mut model) = trusted_replica(1);
    store.append([model.apply(traffic::meta(1, false))]).unwrap();
    store.flush().unwrap();
    assert!(!machine.has_witness());
    assert_eq!(condition(&machine), Condition::Unproven);
}

#[test]
fn a_wiped_disk_stays_blank_until_it_is_written() {
    let (machine, ..) = trusted_replica(1);
    machine.wipe();
    assert_eq!([condition(&machine), condition(&machine)], [Condition::Blank; 2]);
}

#[test]
fn no_failed_start_makes_a_disk_that_is_known_to_be_old_a_silent_one() {
    for (seed, writes) in (0..20).flat_map(|seed| (0..5).map(move |writes| (seed, writes))) {
        let (machine, mut store, mut model) = trusted_replica(seed);
        let old = machine.snapshot();
        save(&mut store, &mut model);
        machine.restore(&old);
        for _ in 0..3 {
            machine.fail_after(writes, Failure::Crash);
            drop(machine.open());
        }
        machine.disarm();
        let opened = machine.open().unwrap();
        assert!(opened.condition == Condition::Blank || opened.image.meta.blank);
        machine.power_loss();
        assert!(machine.open().unwrap().image.meta.blank);
    }
}

#[test]
fn the_witness_exposes_an_old_copy_after_an_empty_disk_a_second_restore_and_a_rejoin() {
    let (machine, mut store, mut model) = trusted_replica(1);
    let old = machine.snapshot();
    store.append([model.apply(traffic::meta(2, true))]).unwrap();
    save(&mut store, &mut model);
    machine.wipe();
    drop(machine.open().unwrap());
    for _ in 0..2 {
        machine.restore(&old);
        assert_eq!(condition(&machine), Condition::Blank);
    }
}

#[test]
fn a_full_witness_folder_is_no_full_disk_and_holds_up_no_flush() {
    let (machine, ..) = trusted_replica(1);
    machine.power_loss();
    machine.set_witness_folder_full(true);
    let opened = machine.open().unwrap();
    let (mut store, mut model) = (opened.store, Model { image: opened.image, ..Model::default() });
    store.append([model.apply(traffic::meta(2, true))]).unwrap();
    let mut lacks_witness = |store: &mut Store| {
        save(store, &mut model);
        store.tend().unwrap();
        let status = store.upkeep().status().0;
        assert!(!status.is_full && status.witness_folder_is_full == status.lacks_witness);
        status.lacks_witness
    };
    assert!(lacks_witness(&mut store));
    machine.set_witness_folder_full(false);
    assert!(!lacks_witness(&mut store) && !lacks_witness(&mut store));
    assert_eq!(condition(&machine), Condition::Witnessed);
}
