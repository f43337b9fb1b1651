//! A proof is final. Whatever disks come and go afterwards, the cluster serves no more, and each keeps its history.

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

fn put(bench: &mut Bench, writer: usize, byte: u8) {
    bench.run(writer, Operation::PutValue { id: ValueId(1), bytes: vec![byte].into() }).unwrap();
}

/// All that `recover` and a node's store go by.
pub fn history(disk: &Disk) -> impl PartialEq + use<> {
    let states = disk.image.channels.values().map(|record| Vec::from_iter(record.states().cloned()));
    (Vec::from_iter(states), disk.history.clone(), disk.values.clone())
}

/// The real disks and then the images each move `A` and a value in their own way, and `B` proves the loss.
fn two_histories(rebooted: &[u8]) -> (Bench, usize, [Disk; 5]) {
    let mut bench = Bench::new();
    let (images, opened) = (bench.disks.clone(), bench.peers[&A].clone());
    for index in rebooted {
        bench.start(*index, Condition::Unproven);
        bench.wait_until(|bench| bench.trusted().len() == 5);
    }
    let secret = revoke(&mut bench, B);
    (0..2).for_each(|_| bench.advance(0, A, 1));
    put(&mut bench, 0, 1);
    bench.wait(300);
    let real = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    bench.peers.insert(A, opened);
    let writer = bench.new_writer();
    (0..3).for_each(|_| bench.advance(writer, A, 2));
    put(&mut bench, writer, 2);
    bench.wait(300);
    assert_eq!(check(&mut bench, writer, B, secret), Verdict::Behind);
    bench.wait(300);
    (bench, writer, real)
}

fn assert_refuses(bench: &mut Bench, writer: usize) {
    replicas().for_each(|index| bench.replace(index));
    bench.wait(1500);
    assert!(bench.trusted().is_empty());
    assert!(replicas().all(|index| bench.status(index).only_salvages()));
    assert!([A, B].into_iter().all(|id| bench.close(writer, id).is_err()));
}

#[test]
fn real_disks_that_return_one_or_more_at_a_time_serve_no_more_and_neither_history_is_overwritten() {
    let orders: [&[&[u8]]; 3] =
        [&[&[3], &[0], &[4], &[2], &[1]], &[&[0, 1], &[2, 3], &[4]], &[&[0, 1, 2, 3]]];
    for (order, rebooted) in orders.into_iter().zip([&[][..], &[0, 1, 2, 3, 4, 0, 1, 2, 3, 4], &[2, 3, 2, 3]])
    {
        let (mut bench, writer, real) = two_histories(rebooted);
        let mut expected = bench.disks.each_ref().map(history);
        for together in order {
            for &index in *together {
                bench.restore(index, real[usize::from(index)].clone());
                expected[usize::from(index)] = history(&real[usize::from(index)]);
            }
            assert_refuses(&mut bench, writer);
            replicas().for_each(|index| bench.start(index, Condition::Unproven));
            assert_refuses(&mut bench, writer);
            assert!(bench.disks.each_ref().map(history) == expected, "{order:?}");
        }
    }
}

/// Its later lives are none that the loss names, so only its peers' number tells it.
#[test]
fn a_real_disk_that_meets_three_tripped_stores_trips_too() {
    let (mut bench, _, real) = two_histories(&[0, 0, 0]);
    bench.restore(0, real[0].clone());
    bench.wait(1500);
    assert_eq!(behind(&bench).len(), 5);
}

#[test]
fn one_that_missed_the_proven_update_does_not_trip_beside_a_single_image() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    for index in replicas().flat_map(|index| [index; 3]) {
        bench.start(index, Condition::Unproven);
        bench.wait_until(|bench| bench.trusted().len() == 5);
    }
    bench.kill(0);
    let secret = revoke(&mut bench, A);
    bench.wait(100);
    let real = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    assert_eq!(check(&mut bench, writer, A, secret), Verdict::Behind);
    bench.wait(300);
    (0..4).zip(real).for_each(|(index, disk)| bench.restore(index, disk));
    bench.wait(1500);
    assert_eq!(behind(&bench), [4]);
}

#[test]
fn an_image_that_was_down_when_the_proof_came_trips_too() {
    let Rollback { mut bench, writer, secrets, .. } = rollback();
    bench.kill(4);
    check(&mut bench, writer, A, secrets[0]);
    bench.start(4, Condition::Witnessed);
    bench.wait(500);
    assert_eq!(behind(&bench).len(), 5);
}

#[test]
fn stores_that_have_met_one_lagging_real_disk_do_not_resume() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    bench.wait(100);
    bench.kill(0);
    revoke(&mut bench, B);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, secret);
    bring_back(&mut bench, &newest, [0]);
    assert_refuses(&mut bench, writer);
}

/// As release 0.6.0 leaves a cluster whose real disks have taken the place of tripped stores.
fn resumed_by_an_earlier_release() -> (Bench, [Disk; 5]) {
    let Rollback { mut bench, writer, mut newest, secrets } = rollback();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(500);
    let mut tripped = bench.disks.clone();
    for Disk { image, .. } in &mut tripped {
        (image.meta.rejoined, image.meta.last_vote, image.resumptions) = Default::default();
    }
    let loss = tripped[0].image.meta.tripwire.tripped().unwrap();
    for Disk { image: Image { meta, .. }, .. } in &mut newest {
        (meta.tripwire, meta.vector) =
            (Tripwire::Heard(loss), meta.vector.merged(&tripped[0].image.meta.vector));
    }
    bench.silence_writers();
    roll_back(&mut bench, &newest);
    (bench, tripped)
}

#[test]
fn stores_that_once_tripped_do_not_end_a_cluster_that_an_earlier_release_has_resumed() {
    for (copies, is_blackout) in [(4..5, false), (3..5, false), (3..5, true), (2..5, true)] {
        let (mut bench, tripped) = resumed_by_an_earlier_release();
        let real = bench.disks.clone();
        copies.clone().for_each(|index| bench.restore(index, tripped[usize::from(index)].clone()));
        if is_blackout {
            replicas().for_each(|index| bench.start(index, Condition::Unproven));
        }
        bench.wait(2000);
        assert_eq!(behind(&bench), Vec::from_iter(copies.clone()));
        assert_eq!(bench.trusted().len(), if is_blackout { 0 } else { 5 - copies.len() });
        copies.for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
        bench.wait_until(|bench| bench.trusted().len() == 5);
        let writer = bench.new_writer();
        bench.advance(writer, A, 2);
    }
}
