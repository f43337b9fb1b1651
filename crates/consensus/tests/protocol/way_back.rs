//! A cluster that has tripped on whole images resumes once its real disks are back, whatever happens on the way.

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

fn reboot(bench: &mut Bench, index: u8) {
    bench.start(index, Condition::Unproven);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

fn black_out(bench: &mut Bench) {
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(1500);
}

/// Loses an update of `A`, and proves it. Returns the new writer and the real disks.
fn lose_since(bench: &mut Bench, writer: usize, images: &[Disk; 5]) -> (usize, [Disk; 5]) {
    let step = bench.next_step(A, 1);
    let (number, secret) = bench.save(writer, A, step).unwrap().secret.unwrap();
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(bench, images);
    let writer = bench.new_writer();
    assert_eq!(check(bench, writer, A, channel::Revocation { number, secret }), Verdict::Behind);
    (writer, newest)
}

/// Gives `replace` for the stores that have tripped, and for no other.
fn replace_the_rest(bench: &mut Bench) {
    behind(bench).into_iter().for_each(|index| bench.replace(index));
    bench.wait(1500);
}

fn assert_it_serves(bench: &mut Bench) {
    assert_eq!((bench.trusted().len(), behind(bench).len()), (5, 0));
    let writer = bench.new_writer();
    bench.advance(writer, A, 2);
}

fn assert_it_takes_three_disks(bench: &mut Bench, newest: &[Disk; 5]) {
    for index in 0..3 {
        assert!(bench.trusted().is_empty(), "with {index} disks back");
        bring_back(bench, newest, [index]);
        replace_the_rest(bench);
    }
    assert_it_serves(bench);
}

#[test]
fn all_five_need_no_word_and_the_writer_forgets_what_it_read_of_the_images() {
    let Rollback { mut bench, writer, newest, secrets } = rollback();
    bench.run(writer, Operation::Read { channel: B }).unwrap();
    check(&mut bench, writer, A, secrets[0]);
    bring_back(&mut bench, &newest, [3, 0, 4, 2, 1]);
    [A, B].into_iter().for_each(|id| bench.advance(writer, id, 2));
}

#[test]
fn three_are_enough_however_often_their_machines_had_rebooted() {
    for rebooted in [&[][..], &[2, 3, 2, 3], &[0, 1, 2, 3, 4, 0, 1, 2, 3, 4], &[0, 0, 0]] {
        let mut bench = Bench::new();
        let images = bench.disks.clone();
        rebooted.iter().for_each(|index| reboot(&mut bench, *index));
        let (_, newest) = lose_since(&mut bench, 0, &images);
        assert_it_takes_three_disks(&mut bench, &newest);
    }
}

#[test]
fn three_are_enough_though_two_missed_the_proven_update() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    [0, 1].into_iter().for_each(|index| bench.kill(index));
    let (_, newest) = lose_since(&mut bench, 0, &images);
    assert_it_takes_three_disks(&mut bench, &newest);
}

#[test]
fn a_second_loss_on_the_same_images_ends_like_the_first() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    for _ in 0..2 {
        let writer = bench.writers.len() - 1;
        let (_, newest) = lose_since(&mut bench, writer, &images);
        assert_it_takes_three_disks(&mut bench, &newest);
    }
}

#[test]
fn later_images_that_lack_another_proven_state_trip_too() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    let earlier = revoke(&mut bench, A);
    bench.wait(100);
    let later_images = bench.disks.clone();
    let later = revoke(&mut bench, B);
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, earlier);
    bench.wait(1000);
    assert_eq!(check(&mut bench, writer, B, later), Verdict::Behind);
    bring_back(&mut bench, &later_images, 0..5);
    assert_it_takes_three_disks(&mut bench, &newest);
}

#[test]
fn a_blackout_after_each_disk_forgets_none() {
    let Rollback { mut bench, writer, newest, secrets } = rollback();
    check(&mut bench, writer, A, secrets[0]);
    for index in 0..3 {
        bring_back(&mut bench, &newest, [index]);
        black_out(&mut bench);
    }
    replace_the_rest(&mut bench);
    assert_it_serves(&mut bench);
}

#[test]
fn three_that_start_together_may_restart_when_only_one_replica_has_rejoined() {
    for first in [0, 4] {
        let Rollback { mut bench, writer, newest, secrets } = rollback();
        check(&mut bench, writer, A, secrets[0]);
        bench.wait(500);
        bench.pass_only(move |_, to, message| {
            to == Address::Replica(first) || !matches!(message.body, Body::Answer(Answer::Page(_)))
        });
        (0..3).for_each(|index| bench.restore(index, newest[usize::from(index)].clone()));
        replace_the_rest(&mut bench);
        (0..3).for_each(|index| bench.start(index, Condition::Unproven));
        bench.heal();
        replace_the_rest(&mut bench);
        assert_it_serves(&mut bench);
    }
}

#[test]
fn an_image_that_was_down_when_the_proof_came_disowns_no_real_disk() {
    for is_excluded in [false, true] {
        let Rollback { mut bench, writer, newest, secrets } = rollback();
        bench.wait(1500);
        bench.kill(4);
        bench.wait(1000);
        if is_excluded {
            (0..4).for_each(|index| bench.decide(index, Decision::Exclude(4)));
            bench.wait_until(|bench| bench.status(0).excluded == [4]);
        }
        check(&mut bench, writer, A, secrets[0]);
        bring_back(&mut bench, &newest, 0..3);
        bench.connect_only(&[0, 1, 2, 4]);
        bench.start(4, Condition::Unproven);
        bench.wait(1500);
        bench.heal();
        bench.wait(500);
        assert_eq!(behind(&bench), [3, 4]);
        replace_the_rest(&mut bench);
        assert_it_serves(&mut bench);
    }
}

#[test]
fn an_empty_machine_takes_the_place_of_one_that_stays_down() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    replicas().chain(replicas()).for_each(|index| reboot(&mut bench, index));
    let (_, newest) = lose_since(&mut bench, 0, &images);
    bench.kill(4);
    bring_back(&mut bench, &newest, 0..3);
    bench.restore(4, Disk::default());
    bench.wait(500);
    bench.replace(4);
    replace_the_rest(&mut bench);
    assert_it_serves(&mut bench);
}

#[test]
fn stores_that_once_tripped_are_no_more_than_lost_to_the_cluster_that_has_resumed() {
    for (copies, is_blackout) in [(4..5, false), (3..5, false), (4..5, true), (3..5, true)] {
        let Rollback { mut bench, writer, newest, secrets } = rollback();
        check(&mut bench, writer, A, secrets[0]);
        bench.wait(500);
        let tripped = bench.disks.clone();
        bring_back(&mut bench, &newest, 0..5);
        bench.advance(writer, A, 2);
        copies.for_each(|index| bench.restore(index, tripped[usize::from(index)].clone()));
        if is_blackout {
            black_out(&mut bench);
            replace_the_rest(&mut bench);
        }
        bench.wait(2000);
        assert_it_serves(&mut bench);
    }
}

#[test]
fn a_preimage_for_an_htlc_of_the_real_disks_can_be_sent_again() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    let (writer, newest) = lose_since(&mut bench, 0, &images);
    let preimage = bench.peers[&A].state().preimages().next().unwrap();
    let save = Operation::Facts { channel: A, facts: vec![Fact::Preimage(preimage)] };
    assert_eq!(bench.run(writer, save.clone()).err(), Some(Error::Unknown));
    bring_back(&mut bench, &newest, 0..5);
    assert!(bench.run(writer, save).is_ok());
}

/// Returns the real disks. Since the backups, machines have rebooted and the node has restarted.
fn restore_after_reboots(bench: &mut Bench, condition: Condition) -> [Disk; 5] {
    let backups = bench.disks.clone();
    [1, 2, 1, 2].into_iter().for_each(|index| reboot(bench, index));
    revoke(bench, A);
    (0..3).for_each(|_| _ = bench.new_writer());
    bench.wait(500);
    let newest = std::mem::replace(&mut bench.disks, backups);
    replicas().for_each(|index| bench.start(index, condition));
    newest
}

#[test]
fn in_place_of_exposed_stores_they_need_no_proof_and_fence_no_writer() {
    for is_one_down in [false, true] {
        let mut bench = Bench::new();
        let newest = restore_after_reboots(&mut bench, Condition::Blank);
        if is_one_down {
            bench.kill(2);
        }
        bring_back(&mut bench, &newest, [0, 3, 4, 1, 2]);
        bench.advance(bench.writers.len() - 1, A, 2);
    }
}

/// Each history's rejoins expose stores of the other.
#[test]
fn in_place_of_images_that_no_proof_has_tripped_they_can_need_one_image_back() {
    let mut bench = Bench::new();
    let newest = restore_after_reboots(&mut bench, Condition::Unproven);
    bench.silence_writers();
    bench.wait(1500);
    let images = bench.disks.clone();
    bring_back(&mut bench, &newest, [0, 3, 4, 1, 2]);
    bench.restore(4, images[4].clone());
    bench.wait(2000);
    let asked = Vec::from_iter(replicas().filter(|index| bench.status(*index).recovery.awaits_replace));
    asked.into_iter().for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_it_serves(&mut bench);
}

#[test]
fn all_five_at_once_lack_what_the_images_saved_and_resume_once_they_have_copied_it() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    bench.advance(writer, B, 1);
    check(&mut bench, writer, A, secret);
    bench.wait(1000);
    let tripped = bench.disks.clone();
    replicas().for_each(|index| bench.restore(index, newest[usize::from(index)].clone()));
    bench.wait(1000);
    assert_eq!(bench.close(writer, B), BEHIND);

    let newest = bench.disks.clone();
    for index in replicas() {
        bring_back(&mut bench, &tripped, [index]);
        bring_back(&mut bench, &newest, [index]);
    }
    replace_the_rest(&mut bench);
    open_bug::expect_failure!("hasty-way-back-trips-the-real-disks", bench.trusted().len(), right: 5, today: 0);
}

#[test]
fn stores_that_have_copied_all_that_is_proven_from_one_lagging_disk_do_not_resume() {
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
    replace_the_rest(&mut bench);
    assert_ne!(bench.close(writer, B), Ok(0));
}

#[test]
fn a_step_that_the_real_disks_had_dropped_as_unsaved_stops_no_channel() {
    let Rollback { mut bench, writer, mut newest, secrets } = rollback();
    let saved = newest[0].image.channels[&B].saved.clone();
    let update = channel::Update::after(B, saved.as_deref(), bench.next_step(B, 2)).into();
    let epoch = newest[0].image.meta.promised;
    newest[0].image.apply(Change::Accept { update, stamp: Stamp { epoch, attempt: 99 } });
    newest[0].image.apply(Change::DropTail(B));
    check(&mut bench, writer, A, secrets[0]);
    bring_back(&mut bench, &newest, 0..5);
    assert_eq!(bench.close(writer, B), Ok(1));
}
