//! The checks that a start with no witness leaves for later.

use channel::ChannelId;
use quorum::{Change, Condition};
use quorumwatch_store::{Chore, Error, Store, sim::Machine};

use crate::{
    model::Model,
    traffic,
    witness::{save, trusted_replica},
};

/// A rebooted machine with a long history, a short log and many spare segments.
fn rebooted(seed: u64) -> (Machine, Model) {
    let (machine, mut store, mut model) = trusted_replica(seed);
    for _ in 0..2000 {
        save(&mut store, &mut model);
        store.upkeep().run(Chore::Segments).unwrap();
    }
    store.upkeep().run(Chore::Checkpoint).unwrap();
    save(&mut store, &mut model);
    store.upkeep().run(Chore::Checkpoint).unwrap();
    machine.power_loss();
    machine.take_bytes_read();
    (machine, model)
}

fn rejoin_without_a_vote(store: &mut Store, model: &mut Model) {
    let record = model.image.channels[&ChannelId(1)].clone();
    let changes = [
        traffic::meta(2, false),
        Change::Merge { record, history: Vec::new() },
        Change::Settle(ChannelId(1)),
    ];
    store.append(changes.map(|change| model.apply(change))).unwrap();
    store.flush().unwrap();
}

#[test]
fn history_is_read_without_waiting_for_the_spares() {
    let (machine, model) = rebooted(0);
    let store = machine.open_and_check_later().unwrap().store;
    machine.take_bytes_read();
    model.assert_history(&store.history());
    assert!(machine.take_bytes_read() > 37 * 2000 && !store.upkeep().is_inspected());
}

#[test]
fn history_and_spares_are_read_at_the_first_vote_or_chore() {
    let first_uses: [fn(&mut Store, &mut Model); 3] = [
        save,
        |store, model| store.append([model.apply(traffic::meta(2, true))]).unwrap(),
        |store, _| store.upkeep().run(Chore::Segments).unwrap(),
    ];
    for (seed, first_use) in (0..).zip(first_uses) {
        let (machine, mut model) = rebooted(seed);
        let log_bytes = machine.edit_segments(|segments| segments.iter().map(Vec::len).sum::<usize>());
        let mut store = machine.open_and_check_later().unwrap().store;
        rejoin_without_a_vote(&mut store, &mut model);
        let early = machine.take_bytes_read();
        assert!(early < log_bytes && early < 37 * 2000 / 4, "{early} bytes, with a log of {log_bytes}");
        first_use(&mut store, &mut model);
        assert!(early + machine.take_bytes_read() > log_bytes + 37 * 2000);
    }
}

#[test]
fn a_log_that_went_on_behind_a_lost_write_is_damage_before_any_vote() {
    for seed in 0..20 {
        let (machine, store, mut model) = trusted_replica(seed);
        store.upkeep().run(Chore::Segments).unwrap();
        machine.power_loss();
        let past = model.clone();
        let segments = machine.edit_segments(|segments| segments.clone());

        // The log goes on, and then only a spare shows it: behind a start that was never written.
        let mut store = machine.open().unwrap().store;
        (0..3).for_each(|_| save(&mut store, &mut model));
        machine.power_loss();
        machine.edit_segments(|now| {
            let later = [vec![0; 64], now.concat()].concat();
            *now = segments;
            now.push(later);
        });

        let opened = machine.open_and_check_later().unwrap();
        assert_eq!((opened.condition, &opened.image), (Condition::Unproven, &past.image));
        let (mut store, mut model) = (opened.store, past);
        let refusal = store.append(model.update(1)).unwrap_err();
        assert!(matches!(&refusal, Error::Damaged(what) if what.contains("yet frame")), "{refusal}");
        assert!(store.flush().is_err());
        assert_eq!(machine.open_and_check_later().unwrap().condition, Condition::Blank);
    }
}
