//! The log and the durable witness are flushed side by side, and either may land alone.

use std::fs;

use channel::{ChannelName, NodeId, Preimage};
use quorum::{Change, Condition, Epoch, Fact, Meta, Promises, Token, Tokens};
use quorumwatch_store::{
    AfterReboot, Chore, Lag, Store, open,
    sim::{Failure, Machine},
};

use crate::{
    durable_witness::{after_reboot, run_long, start},
    files::{Folders, copy_folder, files_in},
    model::Model,
    traffic,
    values::value,
    witness::{save, trusted_replica},
};

fn facts(channel: u64, byte: u8, count: usize) -> Change {
    let facts = vec![Fact::Preimage(Preimage([byte; 32])); count];
    Change::Facts { channel: ChannelName::of_first_node(channel), facts }
}

fn flush(store: &mut Store, model: &mut Model, change: Change) {
    store.append([model.apply(change)]).unwrap();
    store.flush().unwrap();
}

/// The power has gone with an update in the witness and not in the log. The model has it.
fn witness_ahead(seed: u64) -> (Machine, Model) {
    let (machine, mut store, mut model) = trusted_replica(seed);
    for _ in 0..seed % 7 {
        save(&mut store, &mut model);
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
    let before = machine.snapshot();
    save(&mut store, &mut model);
    machine.restore(&before);
    machine.power_loss();
    (machine, model)
}

fn assert_whole(machine: &Machine, model: &Model) {
    machine.power_loss();
    let opened = machine.open().unwrap();
    assert_eq!((opened.condition, opened.damage, &opened.image), (Condition::Unproven, None, &model.image));
    model.assert_history(&opened.store.history());
}

#[test]
fn a_power_cut_in_which_either_flush_lands_alone_leaves_a_whole_store_with_its_tokens() {
    let (mut log_alone, mut witness_alone) = (0, 0);
    for (seed, writes) in (0..100).flat_map(|seed| (0..4).map(move |writes| (seed, writes))) {
        let (machine, mut store, mut model) = trusted_replica(seed);
        let old = Tokens { new: Token([1; 2]), ..Tokens::OF_FOUNDER };
        flush(&mut store, &mut model, Change::Tokens(old));
        let (answered, new) = (model.clone(), Tokens { old: old.new, new: Token([2; 2]), ..old });
        store.append(model.update(1).into_iter().chain([model.apply(Change::Tokens(new))])).unwrap();
        machine.fail_after(writes, Failure::Crash);
        store.flush().unwrap_err();
        machine.power_loss();
        let opened = machine.open().unwrap();
        let (has_frame, has_tokens) =
            (opened.image.channels == model.image.channels, opened.image.tokens == new);
        assert_eq!((opened.condition, &opened.damage), (Condition::Unproven, &None), "seed {seed}");
        assert!(has_frame || opened.image == answered.image);
        assert!(has_tokens || opened.image.tokens == old);
        log_alone += usize::from(has_frame && !has_tokens);
        witness_alone += usize::from(opened.took_copy);
        assert!(!opened.took_copy || opened.image == model.image);
    }
    assert!(log_alone > 20 && witness_alone > 20, "{log_alone} and {witness_alone}");
}

#[test]
fn a_store_that_loses_its_power_and_its_witness_holds_all_that_it_answered_for() {
    for seed in 0..40 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        save(&mut store, &mut model);
        machine.power_loss();
        machine.lose_durable_witness();
        assert_eq!(machine.open().unwrap().image, model.image);
    }
}

#[test]
fn the_copy_reaches_the_log_whatever_cuts_the_starts_short() {
    for (seed, writes) in (0..30).flat_map(|seed| (0..4).map(move |writes| (seed, writes))) {
        let (machine, model) = witness_ahead(seed);
        for _ in 0..3 {
            machine.fail_after(writes, Failure::Crash);
            drop(machine.open());
            machine.disarm();
            machine.power_loss();
        }
        assert_whole(&machine, &model);
        machine.power_loss();
        machine.lose_durable_witness();
        assert_eq!(machine.open().unwrap().image, model.image);
    }
}

#[test]
fn a_full_disk_takes_the_copy_too() {
    for seed in 0..20 {
        let (machine, model) = witness_ahead(seed);
        machine.set_copies_on_write(seed % 2 == 0);
        machine.set_full(true);
        assert_whole(&machine, &model);
    }
}

#[test]
fn a_witness_keeps_its_copy_while_the_log_has_no_room_for_the_frame() {
    let (machine, mut store, mut model) = trusted_replica(1);
    machine.set_copies_on_write(true);
    machine.set_full(true);
    store.append(model.update(1)).unwrap();
    let first = model.clone();
    for _ in 0..3 {
        assert!(store.flush().unwrap_err().is_no_room());
        store.tend().unwrap();
        store.append(model.update(1)).unwrap();
    }
    machine.set_full(false);
    assert_whole(&machine, &first);
}

#[test]
fn a_backup_that_lacks_one_frame_is_exposed_once_the_store_is_idle_or_with_no_reboot() {
    for (is_idle, reboots) in [(true, true), (false, false)] {
        let (machine, mut store, mut model) = trusted_replica(1);
        let backup = machine.snapshot();
        save(&mut store, &mut model);
        (0..2).filter(|_| is_idle).for_each(|_| store.tend().unwrap());
        machine.restore(&backup);
        reboots.then(|| machine.power_loss());
        assert!(machine.open().unwrap().is_exposed);
        assert_eq!(after_reboot(&machine), Condition::Blank);
    }
}

#[test]
fn a_backup_that_lacks_two_frames_or_a_large_one_is_exposed_at_once() {
    for sizes in [&[1, 1][..], &[1000]] {
        let (machine, mut store, mut model) = trusted_replica(1);
        let backup = machine.snapshot();
        sizes.iter().for_each(|count| flush(&mut store, &mut model, facts(1, 7, *count)));
        machine.restore(&backup);
        machine.power_loss();
        assert!(machine.open().unwrap().is_exposed);
    }
}

#[test]
fn a_witness_with_no_room_for_copies_follows_the_log() {
    let machine = Machine::new(1, 0);
    machine.set_witness_device_full(true);
    let (mut store, mut model) = start(&machine);
    flush(&mut store, &mut model, traffic::meta(1, true));
    save(&mut store, &mut model);
    let backup = machine.snapshot();
    save(&mut store, &mut model);
    assert_whole(&machine, &model);
    machine.restore(&backup);
    assert_eq!(after_reboot(&machine), Condition::Blank);
}

#[test]
fn a_start_that_cannot_reach_the_witness_costs_the_store_neither_that_frame_nor_what_it_logs() {
    for seed in 0..40 {
        let (machine, mut expected) = witness_ahead(seed);
        machine.set_witness_device_fails(true);
        let (mut store, mut model) = start(&machine);
        let Change::Meta(Meta { vector, .. }) = traffic::meta(5, false) else { unreachable!() };
        let in_new_life = Change::Meta(Meta { trusted: false, vector, ..model.image.meta });
        // Enough for a checkpoint.
        for change in [in_new_life].into_iter().chain((0..20).map(|byte| facts(1, byte, 30))) {
            expected.apply(change.clone());
            flush(&mut store, &mut model, change);
            store.tend().unwrap();
            store.upkeep().run(Chore::Checkpoint).unwrap();
        }
        machine.set_witness_device_fails(false);
        for _ in 0..2 {
            assert_whole(&machine, &expected);
        }
        let (mut store, mut model) = start(&machine);
        run_long(&mut store, &mut model);
        assert_eq!(after_reboot(&machine), Condition::Unproven);
    }
}

/// A lag stops the replica's copying, so one that no checkpoint ends would stop it for good.
#[test]
fn a_store_that_cannot_rejoin_without_its_witness_never_stops_copying_from_its_peers() {
    for seed in 0..10 {
        let (machine, _) = witness_ahead(seed);
        machine.set_witness_device_fails(true);
        let (mut store, mut model) = start(&machine);
        flush(&mut store, &mut model, facts(1, 9, 30));
        let record = model.image.channels[&ChannelName::of_first_node(1)].clone();
        let copied = Change::Merge { record, history: Vec::new() };
        let own_writes = (0..40).map(|byte| facts(2, byte, 30));
        let mut has_checkpointed = false;
        for change in own_writes.chain(vec![copied; 400]) {
            flush(&mut store, &mut model, change);
            has_checkpointed |= store.upkeep().is_due(Chore::Checkpoint);
            for _ in 0..2 {
                Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
                store.tend().unwrap();
                store.flush().unwrap();
            }
            assert_eq!(store.upkeep().lag(), Lag::None, "seed {seed}");
        }
        assert_eq!(machine.open().unwrap().image, model.image);
        assert!(has_checkpointed, "seed {seed}: its log and memory grow without bound");
    }
}

#[test]
fn a_copy_brings_no_trust_back_to_a_store_that_was_doubted_without_it() {
    let (mut machine, _) = witness_ahead(1);
    machine.after_reboot = AfterReboot::Trust;
    machine.set_witness_device_fails(true);
    let (mut store, mut model) = start(&machine);
    let doubted = Change::Meta(Meta { trusted: false, ..model.image.meta });
    flush(&mut store, &mut model, doubted);
    machine.set_witness_device_fails(false);
    let opened = machine.open().unwrap();
    assert!(opened.took_copy && !opened.image.meta.trusted);
}

#[test]
fn no_receipt_or_peers_record_keeps_a_late_copy_out_or_settles_its_tail() {
    let ((machine, mut store, mut expected), id) = (trusted_replica(1), ChannelName::of_first_node(1));
    store.append([expected.apply(traffic::accept(&expected.image, id))]).unwrap();
    store.flush().unwrap();
    let before = machine.snapshot();
    store.append([expected.apply(Change::Settle(id))]).unwrap();
    let next = traffic::accept(&expected.image, id);
    flush(&mut store, &mut expected, next);
    machine.restore(&before);
    machine.power_loss();
    machine.set_witness_device_fails(true);
    let (mut store, mut model) = start(&machine);
    let copied = Change::Merge { record: model.image.channels[&id].clone(), history: Vec::new() };
    for change in [copied.clone(), Change::Settle(id), facts(1, 9, 1)] {
        flush(&mut store, &mut model, change);
    }
    for change in [copied, facts(1, 9, 1)] {
        expected.apply(change);
    }
    machine.set_witness_device_fails(false);
    assert_whole(&machine, &expected);
}

#[test]
fn a_copy_is_not_taken_once_its_record_has_changed_without_it() {
    let (machine, _) = witness_ahead(1);
    machine.set_witness_device_fails(true);
    let (mut store, mut model) = start(&machine);
    let another = traffic::accept(&model.image, ChannelName::of_first_node(1));
    flush(&mut store, &mut model, another);
    machine.set_witness_device_fails(false);
    let opened = machine.open().unwrap();
    assert_eq!((opened.condition, opened.image), (Condition::Unwitnessed, model.image));
}

#[test]
fn no_copy_is_taken_by_a_store_that_has_rejoined_beside_another_witness() {
    let (machine, _) = witness_ahead(1);
    let with_old_witness = machine.snapshot();
    machine.lose_durable_witness();
    let (mut store, mut model) = start(&machine);
    flush(&mut store, &mut model, traffic::admitted(2, false));
    flush(&mut store, &mut model, facts(1, 9, 1));
    let rejoined = machine.snapshot();
    machine.restore_image(&with_old_witness);
    machine.restore(&rejoined);
    let opened = machine.open().unwrap();
    assert_eq!((opened.condition, opened.image), (Condition::Unwitnessed, model.image));
}

#[test]
fn a_kill_that_leaves_the_witness_ahead_costs_no_proof_though_the_witness_is_slow_to_answer() {
    for seed in 0..40 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        store.append(model.update(1)).unwrap();
        machine.fail_after(1, Failure::Crash);
        store.flush().unwrap_err();
        machine.set_witness_device_fails(true);
        let (mut store, mut model) = start(&machine);
        machine.set_witness_device_fails(false);
        save(&mut store, &mut model);
        assert_eq!(machine.open().unwrap().condition, Condition::Witnessed);
        assert_eq!(after_reboot(&machine), Condition::Unproven);
    }
}

#[test]
fn a_store_with_a_bad_record_takes_the_copy_and_is_lost_only_for_that_record() {
    for seed in 0..20 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        store.append(model.update(2)).unwrap();
        run_long(&mut store, &mut model);
        let before = machine.snapshot();
        save(&mut store, &mut model);
        machine.restore(&before);
        assert!(machine.spoil_record(ChannelName::of_first_node(2)));
        for _ in 0..2 {
            machine.power_loss();
            let (image, kept) = (machine.open().unwrap().image, ChannelName::of_first_node(1));
            assert!(image.damage.is_some() && image.channels[&kept] == model.image.channels[&kept]);
        }
    }
}

#[test]
fn real_files_give_the_copy_back_and_show_nothing_of_it() {
    let (folders, mut store, mut model) = Folders::filled(3);
    let (config, backup) = (&folders.config, folders.config.data.with_file_name("backup"));
    copy_folder(&config.data, &backup);
    flush(&mut store, &mut model, facts(1, 0x5e, 1));
    drop(store);
    for file in files_in(&config.durable_witness) {
        assert!(!fs::read(file).unwrap().windows(32).any(|bytes| bytes == [0x5e; 32]));
    }
    copy_folder(&backup, &config.data);
    fs::remove_dir_all(&config.witness).unwrap();
    let opened = open(config).unwrap();
    assert_eq!((opened.took_copy, opened.condition, opened.image), (true, Condition::Unproven, model.image));
}

/// The power has gone with a tail in the log, and a preimage of its channel in the witness alone.
fn tail_and_then_witness_ahead(id: ChannelName) -> (Machine, Model) {
    let (machine, mut store, mut model) = trusted_replica(1);
    let tail = traffic::accept(&model.image, id);
    flush(&mut store, &mut model, tail);
    let before = machine.snapshot();
    flush(&mut store, &mut model, facts(1, 9, 1));
    machine.restore(&before);
    machine.power_loss();
    machine.set_witness_device_fails(true);
    (machine, model)
}

#[test]
fn a_receipt_that_a_late_copy_drops_leaves_its_history() {
    let id = ChannelName::of_first_node(1);
    let (machine, mut expected) = tail_and_then_witness_ahead(id);
    let (mut store, mut model) = start(&machine);
    flush(&mut store, &mut model, Change::Settle(id));
    expected.apply(Change::Settle(id));
    // The store has the rows up to this record, so no peer sends them.
    let copied = Change::Merge { record: expected.image.channels[&id].clone(), history: Vec::new() };
    flush(&mut store, &mut model, copied);
    machine.set_witness_device_fails(false);
    for _ in 0..2 {
        assert_whole(&machine, &expected);
    }
}

#[test]
fn a_peers_record_that_a_full_disk_has_abridged_keeps_no_late_copy_out() {
    let id = ChannelName::of_first_node(1);
    let (machine, mut expected) = tail_and_then_witness_ahead(id);
    let (mut store, mut model) = start(&machine);
    machine.set_shows_no_space(true);
    store.tend().unwrap();
    assert!(store.upkeep().status().0.is_full);
    let copied = Change::Merge { record: model.image.channels[&id].clone(), history: Vec::new() };
    expected.apply(copied.clone());
    flush(&mut store, &mut model, copied);
    machine.set_shows_no_space(false);
    machine.set_witness_device_fails(false);
    assert_whole(&machine, &expected);
}

/// Whether the store takes a late copy of `copied` once it has logged `later` without it.
fn takes_late_copy(copied: Change, later: Change) -> bool {
    let (machine, mut store, mut expected) = trusted_replica(1);
    let before = machine.snapshot();
    flush(&mut store, &mut expected, copied);
    machine.restore(&before);
    machine.power_loss();
    machine.set_witness_device_fails(true);
    let (mut store, mut model) = start(&machine);
    flush(&mut store, &mut model, later.clone());
    machine.set_witness_device_fails(false);
    let opened = machine.open().unwrap();
    expected.apply(later);
    assert_eq!(opened.image, if opened.took_copy { expected.image } else { model.image });
    opened.took_copy
}

#[test]
fn a_peers_value_keeps_no_late_copy_out_and_the_later_stamp_stands() {
    for (id, attempt) in [(1, 1), (1, 2), (1, 3), (2, 1)] {
        let (put, copied) = (value(1, 2, &[2]), value(id, attempt, &[attempt as u8]));
        assert!(takes_late_copy(Change::PutValue(put), Change::CopyValue(copied)));
    }
}

#[test]
fn only_the_same_nodes_promises_keep_a_late_copy_of_promises_out() {
    let promises = |node, counter| {
        let epoch = Epoch { counter, random: 0 };
        Change::Promises(NodeId(node), Promises { promised: epoch, announced: epoch })
    };
    assert!(!takes_late_copy(promises(1, 3), promises(1, 2)));
    assert!(takes_late_copy(promises(1, 3), promises(2, 2)));
    assert!(takes_late_copy(Change::PutValue(value(1, 2, &[2])), promises(2, 2)));
}
