//! A value that cannot be read is unknown, and so is one that only lost stores lack.

use crate::{bench::prelude::*, bench::*, values::*};

/// Only replicas 0, 1 and 4 have the last put, and no value is being copied.
fn saved_on_three() -> Bench {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"old").unwrap();
    bench.pass_only(|from, to, message| {
        !copies_values_between_replicas(from, message)
            && (!is_put(message) || matches!(to, Address::Replica(0 | 1 | 4)))
    });
    put(&mut bench, 0, 1, b"saved").unwrap();
    bench.silence_writers();
    bench
}

#[test]
fn the_last_holder_of_a_put_keeps_it_while_its_reads_fail_beside_two_empty_stores() {
    let mut bench = saved_on_three();
    let kept = std::mem::take(&mut bench.disks[4].values);
    let mut gaps = Gaps::default();
    gaps.values.extend(kept.values().map(Value::summary));
    bench.replicas[4].as_mut().unwrap().set_disk(DiskStatus::default(), &gaps);
    [0, 1].into_iter().for_each(|replica| bench.restore(replica, Disk::default()));
    bench.heal();
    bench.wait(8000);
    assert!(bench.disks[4].image.values.iter().eq(&gaps.values));
    bench.disks[4].values = kept;
    bench.wait_until(|bench| bench.trusted().len() == 5 && held(bench, 2, 1) == Some(b"saved"));
    let next = bench.new_writer();
    assert_eq!(read(&mut bench, next), [(1, b"saved".to_vec())]);
}

#[test]
fn a_last_holder_that_reads_again_for_a_moment_is_enough_for_the_others() {
    for moment in (0..1000).step_by(250) {
        let mut bench = saved_on_three();
        let kept = std::mem::take(&mut bench.disks[4].values);
        [0, 1].into_iter().for_each(|replica| bench.restore(replica, Disk::default()));
        bench.heal();
        bench.wait(8000);
        for at in [0, 1] {
            let mut gaps = Gaps::default();
            gaps.values.clone_from(&bench.disks[at].damaged_values);
            assert_eq!(gaps.values.len(), 1);
            bench.replicas[at].as_mut().unwrap().set_disk(DiskStatus::default(), &gaps);
        }
        bench.wait(1000 + moment);
        bench.disks[4].values = kept;
        bench.wait(300);
        assert!((0..4).all(|replica| held(&bench, replica, 1) == Some(b"saved")), "{moment}");
    }
}

#[test]
fn a_rebuild_does_not_take_an_emptied_peers_word_for_what_its_last_store_listed() {
    let mut bench = saved_on_three();
    bench.kill(1);
    bench.restore(0, Disk::default());
    bench.wait(200);
    bench.restore(4, Disk::default());
    bench.heal();
    bench.wait(5000);
    assert!(bench.status(0).trust != Trust::Trusted);
    bench.start(1, Condition::Witnessed);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!(held(&bench, 0, 1), Some(&b"saved"[..]));
}

#[test]
fn a_lone_damaged_put_displaces_nothing_after_a_blackout() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    put_on_one(&mut bench, 1, b"never saved");
    bench.silence_writers();
    replicas().for_each(|replica| bench.start(replica, Condition::Unproven));
    damage(&mut bench, &[0], 1);
    bench.heal();
    bench.wait_until(|bench| {
        assert!(!bench.disks[0].image.meta.blank);
        bench.trusted().len() == 5 && replicas().all(|replica| held(bench, replica, 1) == Some(b"saved"))
    });
}

#[test]
fn a_value_that_is_damaged_everywhere_keeps_no_other_node_from_its_own() {
    let mut bench = Bench::new();
    let paris = writer_of(&mut bench, PARIS);
    [0, paris].into_iter().for_each(|writer| put(&mut bench, writer, 1, b"saved").unwrap());
    damage(&mut bench, &[0, 1, 2, 3, 4], 1);
    for replica in 0..3 {
        bench.restore(replica, Disk::default());
        bench.wait(10_000);
    }
    assert_eq!(read(&mut bench, paris), [(1, b"saved".to_vec())]);
    assert_eq!(bench.trusted().len(), 5);
    // Three stores that never had the bytes must not call the value absent.
    [3, 4].into_iter().for_each(|replica| bench.kill(replica));
    let ticket = bench.submit(0, Operation::ReadValues);
    bench.wait(30_000);
    assert!(bench.result(ticket).is_err());
    put(&mut bench, 0, 1, b"again").unwrap();
    assert_eq!(read(&mut bench, 0), [(1, b"again".to_vec())]);
}

#[test]
fn a_rejoin_does_without_a_values_bytes_only_once_no_peer_has_them() {
    for is_left_on_one in [true, false] {
        let mut bench = Bench::new();
        (0..600).for_each(|id| put(&mut bench, 0, id, b"kept").unwrap());
        (100..500).for_each(|id| damage(&mut bench, &[0, 1, 2, 3][usize::from(is_left_on_one)..], id));
        bench.kill(0);
        bench.restore(4, Disk::default());
        bench.wait(10_000);
        assert!(bench.status(4).trust != Trust::Trusted && bench.disks[4].damaged_values.is_empty());
        bench.start(0, Condition::Witnessed);
        bench.wait_until(|bench| bench.status(4).trust == Trust::Trusted);
        let Disk { image, values, .. } = &bench.disks[4];
        assert_eq!((image.values.in_use(), values.len()), (600, if is_left_on_one { 600 } else { 200 }));
    }
}

#[test]
fn a_value_that_no_peer_can_give_keeps_no_replica_from_catching_up() {
    let mut bench = Bench::new();
    bench.kill(4);
    (0..3).for_each(|id| put(&mut bench, 0, id, b"saved").unwrap());
    damage(&mut bench, &[0, 1, 2, 3], 1);
    bench.start(4, Condition::Witnessed);
    bench.wait(3000);
    bench.connect_only(&[0, 1, 2, 3]);
    bench.advance(0, A, 2);
    put(&mut bench, 0, 3, b"later").unwrap();
    bench.wait(3000);
    bench.heal();
    bench.wait(5000);
    let saved = |at: usize| bench.disks[at].image.channels[&A].saved_count();
    assert_eq!(saved(4), saved(0));
    assert!([0, 2, 3].iter().all(|id| held(&bench, 4, *id).is_some()));
}

fn unsaved_put_damaged_on_two() -> Bench {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    let reaches_two = |to, message: &Message| !is_put(message) || matches!(to, Address::Replica(0 | 1));
    bench.pass_only(move |_, to, message| reaches_two(to, message) && !is_value_fetch(message));
    bench.submit(0, put_of(1, b"never saved"));
    bench.wait(10);
    bench.silence_writers();
    damage(&mut bench, &[0, 1], 1);
    bench.heal();
    bench.wait(3000);
    bench
}

#[test]
fn a_put_that_is_damaged_on_two_stays_unknown_if_a_lost_store_may_have_been_the_third() {
    let mut bench = saved_on_three();
    damage(&mut bench, &[0, 1], 1);
    bench.restore(4, Disk::default());
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    [0, 1].into_iter().for_each(|replica| bench.kill(replica));
    let next = bench.new_writer();
    assert!(bench.run(next, Operation::ReadValues).is_err());
    put(&mut bench, next, 1, b"again").unwrap();
    assert_eq!(read(&mut bench, next), [(1, b"again".to_vec())]);
}

#[test]
fn a_put_that_is_damaged_on_the_only_two_that_have_it_displaces_no_saved_bytes_and_holds_nobody_up() {
    let mut bench = unsaved_put_damaged_on_two();
    bench.connect_only(&[0, 1, 2, 3]);
    let next = bench.new_writer();
    put(&mut bench, next, 2, b"later").unwrap();
    bench.silence_writers();
    bench.heal();
    bench.wait(3000);
    assert_eq!(Vec::from_iter(replicas().map(|replica| held(&bench, replica, 1))), [Some(&b"saved"[..]); 5]);
    assert_eq!(held(&bench, 4, 2), Some(&b"later"[..]));
}

#[test]
fn a_rejoin_does_not_keep_a_lone_damaged_put_from_being_forgotten() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    put_on_one(&mut bench, 1, b"never saved");
    bench.silence_writers();
    // Its store has yet to tell the replica.
    let lone = bench.disks[0].values.remove(&ValueId(1).into()).unwrap();
    bench.disks[0].damaged_values.push(lone.summary());
    bench.heal();
    bench.restore(4, Disk::default());
    bench.wait(3000);
    bench.disks[0].values.insert(lone.id, lone);
    damage(&mut bench, &[0], 1);
    bench.wait(3000);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let next = bench.new_writer();
    assert_eq!(read(&mut bench, next), [(1, b"saved".to_vec())]);
}

#[test]
fn a_lone_damaged_put_holds_up_no_rejoin_if_the_one_before_it_is_damaged_too() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    put_on_one(&mut bench, 1, b"never saved");
    bench.silence_writers();
    damage(&mut bench, &[0, 1, 2, 3, 4], 1);
    let saved = bench.disks[1].damaged_values[0];
    bench.heal();
    bench.restore(4, Disk::default());
    bench.wait(10_000);
    assert_eq!(bench.trusted().len(), 5);
    assert!(bench.disks.iter().all(|disk| disk.image.values.get(saved.id) == Some(&saved)));
}
