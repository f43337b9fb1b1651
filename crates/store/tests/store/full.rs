//! A disk that fills, and one that hangs.

use std::{
    sync::{Arc, mpsc},
    thread::sleep,
    time::{Duration, Instant},
};

use channel::ChannelName;
use quorum::{Ballot, Change, Channel, Choice, Condition, History, Intent, Seal};
use quorumwatch_store::{Chore, Flusher, Store, sim::Machine};

use crate::{
    model::Model,
    traffic,
    witness::{save, trusted_replica},
};

fn do_chores(store: &Store) -> bool {
    Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    store.upkeep().status().0.is_full
}

/// Flushes facts, and returns how many went in before the log had no room.
fn use_up_the_log(store: &mut Store, model: &mut Model) -> usize {
    let no_room = |_: &usize| {
        store.append([model.apply(traffic::fact(&model.image, ChannelName::of_first_node(1)))]).unwrap();
        store.flush().inspect_err(|error| assert!(error.is_no_room())).is_err()
    };
    (0..10_000).find(no_room).unwrap()
}

pub fn full_machine(seed: u64) -> (Machine, Store, Model) {
    let (machine, store, model) = trusted_replica(seed);
    assert!(!do_chores(&store));
    machine.set_full(true);
    (machine, store, model)
}

pub fn until(mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(40);
    while !holds() {
        assert!(Instant::now() < give_up, "it never happened");
        sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_store_says_that_it_is_full_while_its_reserve_is_left_and_goes_on_once_there_is_room() {
    for seed in 0..50 {
        let (machine, mut store, mut model) = full_machine(seed);
        while !do_chores(&store) {
            store.append([model.apply(traffic::fact(&model.image, ChannelName::of_first_node(1)))]).unwrap();
            store.flush().unwrap();
        }
        let segments = |machine: &Machine| machine.edit_segments(|segments| segments.len());
        let before = segments(&machine);
        assert!(use_up_the_log(&mut store, &mut model) >= 6);
        assert!(segments(&machine) >= before + 2, "the reserve was not drawn on");
        assert!(store.upkeep().status().0.is_near_reserve);

        machine.set_full(false);
        save(&mut store, &mut model);
        assert!(!do_chores(&store));
        assert!(!store.upkeep().status().0.is_near_reserve);
        drop(store);
        let opened = machine.open().unwrap();
        assert_eq!((opened.condition, opened.image), (Condition::Witnessed, model.image));
    }
}

#[test]
fn a_store_starts_with_no_room_at_all_and_answers_only_once_there_is_some() {
    let (machine, mut store, mut model) = full_machine(1);
    use_up_the_log(&mut store, &mut model);
    drop(store);
    // Each start logs a little, until even that finds no room.
    let opened = (0..100).map(|_| machine.open().unwrap()).find(|opened| opened.store.needs_flush()).unwrap();
    assert_eq!(opened.condition, Condition::Witnessed);
    let (upkeep, (sender, answers)) = (opened.store.upkeep().clone(), mpsc::channel());
    let flusher =
        Flusher::start(opened.store, move |freed| freed.for_each(|()| sender.send(()).unwrap()), |_| {});
    flusher.submit(Vec::new(), [()]);
    assert!(answers.recv_timeout(Duration::from_millis(300)).is_err() && upkeep.status().0.is_full);
    machine.set_full(false);
    answers.recv().unwrap();
    until(|| !upkeep.status().0.is_full);
}

#[test]
fn a_checkpoint_that_found_no_room_is_tried_again_though_the_disk_still_counts_as_full() {
    let (machine, mut store, mut model) = trusted_replica(1);
    while !store.upkeep().is_due(Chore::Checkpoint) {
        save(&mut store, &mut model);
    }
    machine.set_full(true);
    machine.set_shows_no_space(true);
    store.tend().unwrap();
    let (upkeep, _flusher) = (store.upkeep().clone(), Flusher::<()>::start(store, |_| {}, |_| {}));
    sleep(Duration::from_secs(1));
    assert!(upkeep.is_due(Chore::Checkpoint));
    machine.set_full(false);
    until(|| !upkeep.is_due(Chore::Checkpoint));
}

#[test]
fn an_idle_flusher_makes_progress_until_its_disk_hangs() {
    let (machine, store, _) = trusted_replica(1);
    let flusher = Flusher::<()>::start(store, |_| {}, |_| {});
    until(|| flusher.progress() > 2);
    let stuck_at = machine.hang(|| {
        until(|| {
            let before = flusher.progress();
            sleep(Duration::from_millis(700));
            flusher.progress() == before
        });
        flusher.progress()
    });
    until(|| flusher.progress() > stuck_at);
}

#[test]
fn damage_that_a_full_disk_keeps_from_being_salvaged_hides_no_newer_row_from_a_penalty() {
    let (machine, mut store, mut model) = trusted_replica(1);
    while !machine.rot(ChannelName::of_first_node(1), (2, 2)) {
        save(&mut store, &mut model);
        do_chores(&store);
    }
    machine.set_full(true);
    let newest_first =
        store.history().rows_back(ChannelName::of_first_node(1), (u64::MAX, u64::MAX), usize::MAX);
    assert!(model.rows[&ChannelName::of_first_node(1)][3..].iter().all(|row| newest_first.contains(row)));
    assert!(
        !newest_first.is_empty()
            && store.history().page_from(ChannelName::of_first_node(1), (0, 0), 99).1.is_some()
    );
}

#[test]
fn a_store_is_no_longer_full_when_a_checkpoint_has_made_new_segments_needless() {
    let mut came_about = false;
    for seed in 0..50 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        for _ in 0..20 {
            machine.set_full(false);
            store.upkeep().run(Chore::Segments).unwrap();
            save(&mut store, &mut model);
            machine.set_full(true);
            store.upkeep().run(Chore::Segments).unwrap();
            machine.set_full(false);
            came_about |= store.upkeep().status().0.is_full && store.upkeep().is_due(Chore::Checkpoint);
            for chore in [Chore::Checkpoint, Chore::Segments] {
                if store.upkeep().is_due(chore) {
                    store.upkeep().run(chore).unwrap();
                }
            }
            assert!(!store.upkeep().status().0.is_full, "seed {seed}");
        }
    }
    assert!(came_about);
}

#[test]
fn a_store_starts_on_a_full_disk_that_copies_on_write_and_says_at_once_that_it_cannot_flush() {
    let (machine, store, model) = full_machine(1);
    drop(store);
    machine.set_copies_on_write(true);
    let mut opened = machine.open().unwrap();
    assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
    assert!(opened.store.needs_flush() && opened.store.upkeep().status().0.is_hung);
    model.assert_history(&opened.store.history());
    machine.set_full(false);
    opened.store.flush().unwrap();
    assert!(!opened.store.upkeep().status().0.is_hung);
}

#[test]
fn every_channel_can_be_frozen_on_a_full_disk_whatever_its_size_and_after_a_reboot() {
    for seed in 0..10 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        let ids = (10..30).map(ChannelName::of_first_node);
        for id in ids.clone() {
            let accept = model.apply(traffic::accept_with(&model.image, id, 300));
            store.append([accept, model.apply(Change::Settle(id))]).unwrap();
            if id.id.0 % 2 == 0 {
                store.append([model.apply(traffic::accept_with(&model.image, id, 300))]).unwrap();
            }
            store.flush().unwrap();
            do_chores(&store);
        }
        machine.set_full(true);
        machine.power_loss();
        let mut store = machine.open().unwrap().store;
        // Each ballot of a duel names the state, and so does each peer's record.
        for (id, counter) in ids.flat_map(|id| (1..4).map(move |counter| (id, counter))) {
            let held = Channel::clone(&model.image.channels[&id]);
            let (ballot, intent) = (Ballot { counter, random: 0 }, Intent::ordered(6));
            let choice = Some(Choice { ballot, state: held.saved.clone().into(), certificate: None });
            let seal = Seal { ballot, intent, choice };
            let record = Arc::new(Channel { seal: Some(Arc::new(seal.clone())), ..held });
            for change in [Change::Seal { channel: id, seal }, Change::Merge { record, history: Vec::new() }]
            {
                store.append([model.apply(change)]).unwrap();
                store.flush().unwrap();
            }
        }
        assert_eq!(machine.open().unwrap().image, model.image);
    }
}
