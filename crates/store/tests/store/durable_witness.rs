//! What the durable witness makes of a store after a reboot.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use channel::ChannelName;
use quorum::{Ballot, Change, Condition, Epoch, Intent, Meta, Seal};
use quorumwatch_store::{
    AfterReboot, Chore, Config, Error, Store, open, require_well_placed,
    sim::{Failure, Machine, Snapshot},
};

use crate::{
    files::{Folders, copy_folder},
    model::Model,
    traffic,
    witness::{save, trusted_replica},
};

pub fn after_reboot(machine: &Machine) -> Condition {
    machine.power_loss();
    machine.open().unwrap().condition
}

pub fn start(machine: &Machine) -> (Store, Model) {
    let opened = machine.open().unwrap();
    (opened.store, Model { image: opened.image, ..Model::default() })
}

/// For a backup that lacks only the last frame, when the power goes just after its answer.
fn assert_exposed_or_completed(machine: &Machine, answered: &Model) {
    machine.power_loss();
    let opened = machine.open().unwrap();
    assert!(opened.is_exposed || (opened.took_copy && opened.image == answered.image));
}

/// Through several checkpoints.
pub fn run_long(store: &mut Store, model: &mut Model) {
    for _ in 0..60 {
        save(store, model);
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
}

/// Returns a backup, and the real disk one update later.
fn backed_up(seed: u64) -> (Machine, Snapshot, Snapshot) {
    let (machine, mut store, mut model) = trusted_replica(seed);
    let backup = machine.snapshot();
    save(&mut store, &mut model);
    store.confirm_last_frame().unwrap();
    let real = machine.snapshot();
    (machine, backup, real)
}

#[test]
fn a_backup_is_exposed_however_long_it_runs_and_the_real_disk_stays_whole() {
    for seed in 0..20 {
        let (machine, backup, real) = backed_up(seed);
        machine.restore(&backup);
        assert_eq!(after_reboot(&machine), Condition::Blank);
        let (mut store, mut model) = start(&machine);
        run_long(&mut store, &mut model);
        assert_eq!(after_reboot(&machine), Condition::Blank);
        machine.restore(&real);
        assert_eq!(after_reboot(&machine), Condition::Unproven);
    }
}

#[test]
fn with_no_reboot_the_real_disk_is_still_proven_after_a_backup_and_an_empty_disk() {
    let (machine, backup, real) = backed_up(1);
    machine.restore(&backup);
    for _ in 0..2 {
        let (mut store, mut model) = start(&machine);
        run_long(&mut store, &mut model);
        machine.wipe();
    }
    machine.restore(&real);
    assert_eq!(machine.open().unwrap().condition, Condition::Witnessed);
}

#[test]
fn a_backup_that_has_been_admitted_takes_the_real_disks_place() {
    let (machine, backup, real) = backed_up(1);
    machine.restore(&backup);
    let (mut store, mut model) = start(&machine);
    store.append([model.apply(traffic::admitted(2, false))]).unwrap();
    store.flush().unwrap();
    assert!(!machine.has_witness());
    machine.restore(&real);
    assert_eq!(after_reboot(&machine), Condition::Blank);
}

#[test]
fn a_current_copy_that_never_voted_disowns_nothing_and_stays_whole_past_its_checkpoints() {
    let (machine, _, real) = backed_up(1);
    machine.power_loss();
    let (mut store, mut model) = start(&machine);
    run_long(&mut store, &mut model);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
    machine.restore(&real);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
}

#[test]
fn a_store_is_witnessed_from_its_first_frame() {
    let machine = Machine::new(1, 0);
    let (mut store, mut model) = start(&machine);
    store.append([model.apply(traffic::meta(1, false))]).unwrap();
    store.flush().unwrap();
    assert_eq!(after_reboot(&machine), Condition::Unproven);
}

#[test]
fn no_power_cut_leaves_a_sound_store_exposed_or_unwitnessed() {
    for (seed, writes) in (0..40).flat_map(|seed| (0..40).map(move |writes| (seed, writes))) {
        let (machine, mut store, mut model) = trusted_replica(seed);
        machine.fail_after(writes, Failure::Crash);
        let mut work = |round: u64| {
            store.append(model.update(1))?;
            store.flush()?;
            if round % 5 == seed % 7 { Ok(()) } else { store.upkeep().run(Chore::Checkpoint) }
        };
        assert!((0..).try_for_each(&mut work).is_err());
        assert_eq!(after_reboot(&machine), Condition::Unproven, "seed {seed}, {writes} writes");
    }
}

#[test]
fn a_seal_and_a_promise_are_witnessed_before_they_are_answered() {
    let seal = Seal { ballot: Ballot { counter: 1, random: 0 }, intent: Intent::ordered(6), choice: None };
    for seed in 0..40 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        let backup = machine.snapshot();
        let change = match seed % 2 {
            0 => Change::Seal { channel: ChannelName::of_first_node(1), seal: seal.clone() },
            _ => Change::Meta(Meta { promised: Epoch::default().next(1), ..model.image.meta }),
        };
        store.append([model.apply(change)]).unwrap();
        store.flush().unwrap();
        machine.restore(&backup);
        assert_exposed_or_completed(&machine, &model);
    }
}

#[test]
fn an_update_is_witnessed_before_it_is_answered_whatever_becomes_of_the_witnesss_flush() {
    for seed in 0..40 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        let backup = machine.snapshot();
        store.append(model.update(1)).unwrap();
        if seed % 2 == 1 {
            machine.set_witness_flushes_fail(true);
            assert!(store.flush().unwrap_err().is_passing() && store.needs_flush());
            machine.set_witness_flushes_fail(false);
        }
        store.flush().unwrap();
        machine.restore(&backup);
        assert_exposed_or_completed(&machine, &model);
    }
}

#[test]
fn no_checkpoint_outruns_a_witness_that_the_last_process_left_unflushed() {
    for seed in 0..10 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        machine.set_witness_flushes_fail(true);
        assert!(store.append(model.update(1)).and_then(|()| store.flush()).is_err());
        machine.set_witness_flushes_fail(false);
        machine.delete_witness();
        let (mut store, mut model) = start(&machine);
        run_long(&mut store, &mut model);
        assert_eq!(after_reboot(&machine), Condition::Unproven, "seed {seed}");
    }
}

#[test]
fn a_store_with_no_witness_stays_unwitnessed_until_it_is_trusted() {
    let (machine, ..) = trusted_replica(1);
    machine.lose_durable_witness();
    assert_eq!([after_reboot(&machine), after_reboot(&machine)], [Condition::Unwitnessed; 2]);
    for (counter, trusted, then) in [(2, false, Condition::Unwitnessed), (3, true, Condition::Unproven)] {
        let (mut store, mut model) = start(&machine);
        store.append([model.apply(traffic::admitted(counter, trusted))]).unwrap();
        run_long(&mut store, &mut model);
        assert_eq!(after_reboot(&machine), then);
    }
}

#[test]
fn a_store_is_whole_again_once_its_witnesss_device_is_back() {
    let (machine, ..) = trusted_replica(1);
    machine.set_witness_device_fails(true);
    assert_eq!(after_reboot(&machine), Condition::Unwitnessed);
    machine.set_witness_device_fails(false);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
}

#[test]
fn a_restart_keeps_its_proof_and_answers_nothing_until_its_witnesss_device_is_back() {
    let (machine, backup, _) = backed_up(1);
    machine.set_witness_device_fails(true);
    let mut opened = machine.open().unwrap();
    assert_eq!(opened.condition, Condition::Witnessed);
    assert!(opened.store.flush().unwrap_err().is_passing() && opened.store.needs_flush());
    drop(opened);
    let (mut store, mut model) = start(&machine);
    machine.set_witness_device_fails(false);
    save(&mut store, &mut model);
    drop(store);
    assert_eq!(machine.open().unwrap().condition, Condition::Witnessed);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
    machine.restore(&backup);
    assert_eq!(after_reboot(&machine), Condition::Blank);
}

#[test]
fn a_proven_store_takes_a_new_witness_and_the_one_left_behind_vouches_for_no_later_backup() {
    let (machine, _, before_the_move) = backed_up(1);
    machine.lose_durable_witness();
    let (mut store, mut model) = start(&machine);
    let later_backup = machine.snapshot();
    save(&mut store, &mut model);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
    machine.restore_image(&before_the_move);
    machine.restore(&later_backup);
    assert_eq!(after_reboot(&machine), Condition::Unwitnessed);
}

#[test]
fn nothing_is_answered_while_the_witness_cannot_be_written() {
    let (machine, mut store, mut model) = trusted_replica(1);
    machine.set_witness_device_fails(true);
    store.append(model.update(1)).unwrap();
    for _ in 0..2 {
        assert!(store.flush().unwrap_err().is_passing() && store.needs_flush());
        assert!(store.upkeep().status().0.is_hung);
    }
    machine.set_witness_device_fails(false);
    store.flush().unwrap();
    assert!(!store.upkeep().status().0.is_hung);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
}

#[test]
fn an_idle_store_writes_a_deleted_witness_again() {
    let (folders, mut store, _) = Folders::filled(3);
    fs::remove_dir_all(&folders.config.durable_witness).unwrap();
    store.tend().unwrap();
    assert!(store.needs_flush());
    store.flush().unwrap();
    drop(store);
    fs::remove_dir_all(&folders.config.witness).unwrap();
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Unproven);
}

/// The store has been backed up, and `leave` has it go on without the folder that it returns. After a reboot, that
/// folder and the backup are back.
fn backup_beside_a_witness_left_behind(leave: impl FnOnce(&Config, Store) -> PathBuf) -> Condition {
    let (folders, store, _) = Folders::filled(3);
    let (config, data) = (&folders.config, folders.config.data.with_file_name("backup"));
    copy_folder(&config.data, &data);
    let durable_witness = leave(config, store);
    fs::remove_dir_all(&config.witness).unwrap();
    open(&Config { data, durable_witness, ..config.clone() }).unwrap().condition
}

fn unmount(config: &Config) -> PathBuf {
    let away = config.durable_witness.with_file_name("unmounted");
    fs::rename(&config.durable_witness, &away).unwrap();
    away
}

#[test]
fn a_store_that_moves_to_a_new_folder_voids_its_old_witness() {
    let by_the_setting = backup_beside_a_witness_left_behind(|config, store| {
        drop(store);
        let durable_witness = config.durable_witness.with_file_name("new");
        assert_eq!(
            open(&Config { durable_witness, ..config.clone() }).unwrap().condition,
            Condition::Witnessed
        );
        config.durable_witness.clone()
    });
    let while_running = backup_beside_a_witness_left_behind(|config, mut store| {
        let away = unmount(config);
        store.tend().and_then(|()| store.flush()).unwrap();
        away
    });
    assert_eq!([by_the_setting, while_running], [Condition::Unwitnessed; 2]);
}

#[test]
fn a_store_that_cannot_reach_its_old_witness_is_not_trusted_with_a_new_one() {
    let (folders, store, _) = Folders::filled(3);
    drop(store);
    unmount(&folders.config);
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Unwitnessed);
}

#[test]
fn a_witness_that_was_copied_along_with_its_store_vouches_for_nothing() {
    let ((folders, store, _), copy) = (Folders::filled(3), Folders::new());
    drop(store);
    // Times of birth are as coarse as the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(20));
    copy_folder(&folders.config.data, &copy.config.data);
    copy_folder(&folders.config.durable_witness, &copy.config.durable_witness);
    let can_tell = fs::metadata(&copy.config.durable_witness).unwrap().created().is_ok();
    let expected = if can_tell { Condition::Unwitnessed } else { Condition::Unproven };
    assert_eq!(open(&copy.config).unwrap().condition, expected);
}

#[test]
fn a_folder_that_a_restore_or_a_reboot_would_take_along_is_refused() {
    let config = &Folders::new().config;
    let place = |durable_witness, needs_second_device| {
        require_well_placed(&Config { durable_witness, needs_second_device, ..config.clone() })
    };
    let refusals = [
        place(config.data.join("witness"), false),
        place(config.durable_witness.clone(), true),
        place(config.witness.clone(), true),
    ];
    assert!(
        refusals.iter().all(|refusal| matches!(refusal, Err(Error::WitnessMisplaced(..)))),
        "{refusals:?}"
    );
    place(config.durable_witness.clone(), false).unwrap();
}

#[test]
fn a_misplaced_witness_is_neither_believed_nor_written_and_stops_only_an_empty_store() {
    let (folders, store, mut model) = Folders::filled(3);
    drop(store);
    fs::remove_dir_all(&folders.config.witness).unwrap();
    let misplaced = Config { needs_second_device: true, ..folders.config.clone() };
    assert_eq!(open(&misplaced).unwrap().condition, Condition::Unwitnessed);
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Unproven);

    let away = unmount(&folders.config);
    let mut store = open(&misplaced).unwrap().store;
    store.append([model.apply(traffic::admitted(2, true))]).unwrap();
    assert!(store.flush().unwrap_err().is_passing() && !misplaced.durable_witness.exists());
    assert!(store.upkeep().status().0.durable_witness_failure.unwrap().contains("cannot expose"));
    drop(store);

    let empty = Config { data: away.with_file_name("empty"), ..misplaced };
    assert!(matches!(open(&empty), Err(Error::WitnessMisplaced(..))));
}

#[test]
fn closing_a_folder_asks_for_no_set_group_id_bit_which_the_unit_forbids() {
    let folders = Folders::new();
    let data = &folders.config.data;
    fs::create_dir(data).unwrap();
    fs::set_permissions(data, fs::Permissions::from_mode(0o2750)).unwrap();
    open(&folders.config).unwrap();
    assert_eq!(fs::metadata(data).unwrap().permissions().mode() & 0o7777, 0o700);
}

/// Its last update was saved with the setting on.
fn trusting_after_reboot(seed: u64) -> (Machine, Snapshot) {
    let (mut machine, ..) = trusted_replica(seed);
    machine.after_reboot = AfterReboot::Trust;
    let (mut store, mut model) = start(&machine);
    let backup = machine.snapshot();
    save(&mut store, &mut model);
    store.confirm_last_frame().unwrap();
    (machine, backup)
}

#[test]
fn trust_after_reboot_proves_the_real_disk_and_no_backup_however_new() {
    for seed in 0..20 {
        let (machine, backup) = trusting_after_reboot(seed);
        let real = machine.snapshot();
        machine.restore(&backup);
        assert_eq!(after_reboot(&machine), Condition::Blank);
        machine.restore(&real);
        assert_eq!(after_reboot(&machine), Condition::Exact);
        // No crash makes up for the claim of its mark.
        assert_eq!(machine.open().unwrap().condition, Condition::Exact);
    }
}

#[test]
fn trust_after_reboot_proves_nothing_after_a_run_without_it_or_on_another_disk() {
    let (mut machine, _) = trusting_after_reboot(1);
    machine.after_reboot = AfterReboot::Rejoin;
    start(&machine);
    machine.after_reboot = AfterReboot::Trust;
    assert_eq!(after_reboot(&machine), Condition::Unproven);

    let (machine, _) = trusting_after_reboot(1);
    let replaced = machine.snapshot();
    machine.wipe();
    let (mut store, mut model) = start(&machine);
    store.append([model.apply(traffic::admitted(2, false))]).unwrap();
    store.flush().unwrap();
    machine.restore(&replaced);
    assert_eq!(after_reboot(&machine), Condition::Unproven);
}
