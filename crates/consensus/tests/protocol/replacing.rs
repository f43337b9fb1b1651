//! Without three trusted peers, a lost store counts only on the operator's word.

use crate::bench::prelude::*;
use crate::bench::*;

fn awaiting(bench: &Bench) -> Vec<u8> {
    replicas().filter(|index| bench.status(*index).recovery.awaits_replace).collect()
}

/// Only replicas 0, 1 and 4 save state 1 of `A`. After a blackout 0 and 1 start on empty stores, and 4 on `third`.
/// Returns the disks as they were.
fn blackout(third: impl Fn(&Disk, &Disk) -> Disk) -> (Bench, [Disk; 5]) {
    let mut bench = Bench::new();
    let backup = bench.disks[4].clone();
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    bench.advance(0, A, 1);
    // The node is down too, so nothing can prove the loss.
    bench.silence_writers();
    let real = bench.disks.clone();
    [0, 1].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.restore(4, third(&backup, &real[4]));
    bench.wait(3000);
    (bench, real)
}

#[test]
fn two_unmounted_disks_beside_a_silently_old_one_freeze_nothing() {
    let (mut bench, real) = blackout(|backup, _| backup.clone());
    assert_eq!((bench.trusted(), awaiting(&bench)), (vec![], vec![0, 1]));
    [0, 1].into_iter().for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
    bench.wait(1000);
    let writer = bench.new_writer();
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn each_dead_disk_needs_its_own_word() {
    let (mut bench, _) = blackout(|_, real| real.clone());
    bench.replace(0);
    bench.wait(3000);
    assert_eq!((bench.trusted(), awaiting(&bench)), (vec![], vec![1]));
    bench.replace(1);
    bench.wait(1000);
    assert_eq!((bench.trusted().len(), bench.status(0).recovery.is_replaced), (5, false));
    let writer = bench.new_writer();
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn the_word_for_one_store_does_not_pass_to_another() {
    let (mut bench, _) = blackout(|_, real| real.clone());
    let late = Decision::Replace { run: bench.status(0).recovery.run.unwrap() };
    bench.decide(0, late);
    bench.restore(0, Disk::default());
    bench.wait(100);
    bench.decide(0, late);
    bench.replace(1);
    bench.wait(3000);
    assert_eq!((bench.trusted(), awaiting(&bench)), (vec![], vec![0]));
}

#[test]
fn a_word_for_a_whole_store_is_not_kept_for_when_it_turns_out_old() {
    let mut bench = Bench::new();
    let old = bench.disks[0].clone();
    bench.start(0, Condition::Unproven);
    bench.wait(200);
    replicas().for_each(|index| bench.kill(index));
    bench.restore(0, old);
    bench.replace(0);
    (1..5).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(3000);
    // Its peers heard of its last rejoin as that ended, and so expose the copy from before it.
    assert_eq!((bench.trusted(), awaiting(&bench)), (vec![], vec![0]));
}

#[test]
fn a_replacement_beside_three_trusted_peers_asks_nothing() {
    let mut bench = Bench::new();
    [0, 1].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    bench.wait_until(|bench| {
        assert_eq!(awaiting(bench), [0_u8; 0]);
        bench.trusted().len() == 5
    });
}

#[test]
fn an_excluded_replica_with_a_lost_store_asks_for_the_word_too() {
    let mut bench = Bench::new();
    bench.kill(0);
    bench.wait(600);
    (1..5).for_each(|index| bench.decide(index, Decision::Exclude(0)));
    bench.wait(200);
    (2..5).for_each(|index| bench.start(index, Condition::Unproven));
    bench.restore(0, Disk::default());
    bench.wait(3000);
    assert_eq!((bench.trusted(), awaiting(&bench)), (vec![1], vec![0]));
    bench.replace(0);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// Replica 0 is emptied and takes a life, but copies nothing. Returns images from before that.
fn begin_a_rebuild(bench: &mut Bench) -> [Disk; 5] {
    let images = bench.disks.clone();
    bench.connect_only(&[0, 2, 3]);
    bench.advance(0, A, 1);
    bench.pass_only(|_, to, message| {
        to != Address::Replica(0) || !matches!(message.body, Body::Answer(Answer::Copies { .. }))
    });
    bench.restore(0, Disk::default());
    bench.wait(300);
    images
}

#[test]
fn two_machines_that_reboot_during_a_rebuild_need_no_word() {
    let mut bench = Bench::new();
    begin_a_rebuild(&mut bench);
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn they_do_if_one_is_an_image_from_before_it_or_a_third_has_restarted() {
    let troubles: [fn(&mut Bench, Disk); 4] = [
        |bench, image| bench.restore(2, image),
        // It has heard of the new life in between, but not as a trusted store.
        |bench, image| {
            bench.restore(2, image);
            bench.wait(300);
            bench.start(2, Condition::Unproven)
        },
        |bench, _| bench.start(0, Condition::Unproven),
        |bench, _| bench.start(4, Condition::Unproven),
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        let mut bench = Bench::new();
        let [_, _, image, ..] = begin_a_rebuild(&mut bench);
        [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
        trouble(&mut bench, image);
        bench.heal();
        bench.wait(3000);
        assert!(bench.status(0).recovery.awaits_replace, "{number}");
    }
}
