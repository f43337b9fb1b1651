//! Reads that fail on the fake machine, and logs that a start finds cut short.

use quorum::Condition;
use quorumwatch_store::{Chore, Error, Store, sim::Machine};

use crate::{
    model::{Model, lost, mend},
    witness::{save, trusted_replica},
};

/// With a checkpoint, some log after it, and spare segments.
fn worked(seed: u64) -> (Machine, Store, Model) {
    let (machine, mut store, mut model) = trusted_replica(seed);
    for _ in 0..40 {
        save(&mut store, &mut model);
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
    (machine, store, model)
}

#[test]
fn a_read_that_fails_anywhere_in_a_start_costs_only_that_start() {
    for seed in 0..10 {
        let (machine, _, model) = worked(seed);
        let fails = |after: &u32| {
            machine.fail_reads(*after, 1);
            machine.open().err().inspect(|error| assert!(matches!(error, Error::ReadFailed { .. }))).is_some()
        };
        assert!((0..).take_while(fails).count() > 5);
        machine.fail_reads(0, 0);
        let opened = machine.open().unwrap();
        assert_eq!(
            (opened.condition, opened.damage, &opened.image),
            (Condition::Witnessed, None, &model.image)
        );
        model.assert_history(&opened.store.history());
    }
}

#[test]
fn reads_that_fail_under_a_running_store_stop_nothing_and_leave_no_gap() {
    let (machine, mut store, mut model) = worked(1);
    machine.fail_reads(0, u32::MAX);
    store.append([model.prune(2)]).unwrap();
    for _ in 0..5 {
        save(&mut store, &mut model);
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
    assert!(store.upkeep().scrub(&mut |_| Ok(())).unwrap_err().is_passing());
    machine.fail_reads(0, 0);
    assert_eq!((mend(&mut store, &model), store.upkeep().status().0.damage_found), (0, 0));
}

#[test]
fn no_bad_sector_stops_a_start_or_passes_for_a_torn_end() {
    let (mut harmless, mut harmful) = (0, 0);
    for seed in 0..6 {
        let (machine, _, model) = worked(seed);
        let (whole, lengths) =
            (machine.snapshot(), machine.edit_segments(|all| Vec::from_iter(all.iter().map(Vec::len))));
        for (segment, len) in lengths.into_iter().enumerate() {
            for offset in (0..len).step_by(112) {
                machine.restore_image(&whole);
                machine.power_loss();
                machine.spoil_sector(segment, offset);
                let opened = machine.open().unwrap();
                assert_eq!(opened.image.meta.birth, model.image.meta.birth);
                assert_eq!(
                    opened.image.meta.vector, model.image.meta.vector,
                    "the checkpoint was thrown away"
                );
                if opened.condition == Condition::Blank {
                    harmful += 1;
                    let again = machine.open().unwrap();
                    assert!(again.image.meta.blank && again.damage.is_none(), "{:?}", again.damage);
                } else {
                    harmless += 1;
                    assert_eq!(opened.image, model.image);
                }
            }
        }
    }
    assert!(harmful > 10 && harmless > harmful, "{harmless} were harmless, and {harmful} were not");
}

#[test]
fn the_scrub_replaces_a_spare_whose_start_is_unreadable() {
    let (machine, store, model) = worked(1);
    let count = machine.edit_segments(|segments| segments.len());
    let mut store = store;
    (0..count).for_each(|segment| machine.spoil_sector(segment, 0));
    store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    for _ in 0..2 {
        store.tend().unwrap();
        store.flush().unwrap();
        store.upkeep().run(Chore::Checkpoint).unwrap();
        store.upkeep().scrub(&mut |_| Ok(())).unwrap();
    }
    machine.power_loss();
    let opened = machine.open().unwrap();
    assert_eq!((opened.condition, opened.image), (Condition::Unproven, model.image));
}

#[test]
fn a_log_that_went_on_behind_a_lost_write_opens_as_lost() {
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

        let opened = machine.open().unwrap();
        assert_eq!((opened.condition, opened.image), (Condition::Blank, lost(&past.image)));
        assert!(opened.damage.unwrap().contains("yet frame"));
        assert!(machine.open().unwrap().image.meta.blank);
    }
}

#[test]
fn with_no_witness_a_bad_sector_does_not_pass_for_a_torn_end_either() {
    let (machine, _, model) = worked(1);
    let (whole, lengths) =
        (machine.snapshot(), machine.edit_segments(|all| Vec::from_iter(all.iter().map(Vec::len))));
    let mut conditions = Vec::new();
    for (segment, len) in lengths.into_iter().enumerate() {
        for offset in (0..len).step_by(112) {
            machine.restore_image(&whole);
            machine.power_loss();
            machine.lose_durable_witness();
            machine.spoil_sector(segment, offset);
            let opened = machine.open().unwrap();
            assert!(
                opened.condition == Condition::Blank || opened.image == model.image,
                "{segment} {offset}"
            );
            conditions.push(opened.condition);
        }
    }
    assert!(conditions.contains(&Condition::Blank) && conditions.contains(&Condition::Unwitnessed));
}
