//! A real disk that is started beside its serving images stops the cluster, and no old disk does.

use crate::bench::prelude::*;
use crate::{
    bench::*,
    bucket::Bucket,
    forks::{Branch, fork},
    proofs::*,
    tripped::history,
};

fn put(bench: &mut Bench, writer: usize, byte: u8) {
    bench.run(writer, Operation::PutValue { id: ValueId(1), bytes: vec![byte].into() }).unwrap();
    bench.wait(300);
}

fn black_out(bench: &mut Bench) {
    roll_back(bench, &bench.disks.clone());
}

/// Starts the real disks in turn. Neither `replace` nor a blackout then makes the cluster serve or copy.
fn assert_refused(bench: &mut Bench, writer: usize, real: &[Disk; 5], order: &[u8]) {
    let mut expected = bench.disks.each_ref().map(history);
    for &index in order {
        bench.restore(index, real[usize::from(index)].clone());
        expected[usize::from(index)] = history(&real[usize::from(index)]);
        for condition in [Condition::Witnessed, Condition::Unproven] {
            bench.wait(200);
            replicas().for_each(|index| bench.replace(index));
            bench.wait(1500);
            for status in replicas().map(|index| bench.status(index)) {
                assert!(status.only_salvages() && status.recovery.contested.contains(&index), "{status:?}");
                assert!(status.chain.alarms.iter().any(|alarm| alarm.contains("newer disk")));
            }
            assert!([A, B].into_iter().all(|id| bench.close(writer, id).is_err()));
            assert!(bench.disks.each_ref().map(history) == expected);
            replicas().for_each(|index| bench.start(index, condition));
        }
    }
}

#[test]
fn a_value_that_was_put_on_images_is_not_overwritten_by_an_earlier_put() {
    for real_writers in [0, 3] {
        let mut bench = Bench::new();
        let images = bench.disks.clone();
        let writer = (0..real_writers).fold(0, |_, _| bench.new_writer());
        put(&mut bench, writer, 1);
        let real = bench.disks.clone();
        bench.silence_writers();
        roll_back(&mut bench, &images);
        let writer = bench.new_writer();
        put(&mut bench, writer, 2);
        assert_refused(&mut bench, writer, &real, &[3, 0, 4, 2]);
        assert_eq!([1, 3].map(|at| bench.disks[at].values[&ValueId(1).into()].bytes[0]), [2, 1]);
    }
}

#[test]
fn two_histories_that_are_far_apart_are_known_for_two() {
    for blackouts in [0, 3] {
        let (mut bench, writer, real) = fork(Branch::Theirs(1), Branch::Both(3));
        (0..blackouts).for_each(|_| black_out(&mut bench));
        assert_refused(&mut bench, writer, &real, &[4, 1, 0, 2, 3]);
    }
}

#[test]
fn so_they_are_if_the_real_disk_returns_in_a_blackout() {
    let (mut bench, writer, real) = fork(Branch::Theirs(1), Branch::Both(3));
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    assert_refused(&mut bench, writer, &real, &[2]);
}

#[test]
fn the_cluster_stays_stopped_once_the_real_disk_is_gone_again() {
    let (mut bench, _, real) = fork(Branch::Theirs(1), Branch::Both(3));
    bench.restore(0, real[0].clone());
    bench.wait(100);
    bench.restore(0, Disk::default());
    bench.replace(0);
    bench.wait(3000);
    assert!(replicas().all(|index| bench.status(index).recovery.contested == [0]));
    assert!(bench.trusted().is_empty());
}

#[test]
fn a_real_disk_that_only_copied_from_its_peers_counts_too() {
    let mut bench = Bench::new();
    let images = bench.disks.clone();
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Client(_), Address::Replica(4))));
    put(&mut bench, 0, 1);
    bench.wait_until(|bench| !bench.disks[4].values.is_empty());
    let real = bench.disks.clone();
    bench.silence_writers();
    bench.heal();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    assert_refused(&mut bench, writer, &real, &[4]);
}

#[test]
fn so_does_one_whose_image_was_trusted_with_no_rejoin() {
    let mut bench = Bench::new();
    bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1_100);
    let images = bench.disks.clone();
    put(&mut bench, 0, 1);
    let real = bench.disks.clone();
    bench.silence_writers();
    bench.disks = images;
    replicas().for_each(|index| bench.start(index, Condition::Exact));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    (2..5).for_each(|byte| put(&mut bench, writer, byte));
    assert_refused(&mut bench, writer, &real, &[1]);
}

#[test]
fn and_one_whose_image_had_no_mark_to_show_beside_four_that_passed() {
    let mut bench = Bench::new();
    bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1_100);
    let mut images = bench.disks.clone();
    images[4].image.tokens.is_proven = false;
    let writer = (0..3).fold(0, |_, _| bench.new_writer());
    put(&mut bench, writer, 1);
    let real = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &images);
    let writer = bench.new_writer();
    put(&mut bench, writer, 2);
    assert_refused(&mut bench, writer, &real, &[4]);
}

#[test]
fn old_and_replaced_disks_contest_nothing_however_many_blackouts_they_missed() {
    let mut bench = Bench::new();
    let mut old = Vec::new();
    for round in 0..20 {
        old.push(bench.disks[0].clone());
        bench.advance(0, A, 1);
        old.push(bench.disks[0].clone());
        if round % 7 == 3 {
            bench.restore(0, Disk::default());
            bench.wait_until(|bench| bench.trusted().len() == 5);
        }
        black_out(&mut bench);
        bench.wait(200);
    }
    for disk in old {
        bench.restore(0, disk);
        bench.wait_until(|bench| bench.trusted().len() == 5);
    }
    assert!(bench.disks.iter().all(|disk| !disk.image.resumptions.were_ever_contested()));
}

#[test]
fn nor_does_the_real_disk_of_an_image_that_the_operator_has_passed_over() {
    let mut bench = Bench::new();
    let image = bench.disks[4].clone();
    bench.advance(0, A, 1);
    let real = std::mem::replace(&mut bench.disks[4], image);
    bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    for index in 0..3 {
        bench.decide(index, Decision::Attest { run: bench.status(index).recovery.run.unwrap() });
    }
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.restore(4, real);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn a_cluster_that_had_one_image_goes_on_at_the_operators_word() {
    let mut bench = Bench::new();
    let image = bench.disks[0].clone();
    bench.advance(0, A, 1);
    let real = bench.disks.clone();
    bench.disks[0] = image;
    black_out(&mut bench);
    bench.wait(500);
    bench.advance(0, A, 2);
    bench.wait(300);
    assert_refused(&mut bench, 0, &real, &[0]);
    dismiss(&mut bench, 0);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.wait(500);
    assert_eq!(bench.close(0, A), Ok(2));
}

#[test]
fn a_vote_that_a_power_cut_took_contests_nothing_however_late_its_news_arrives() {
    let mut bench = Bench::new();
    bench.pass_only(|_, to, _| to != Address::Replica(4));
    put(&mut bench, 0, 1);
    bench.wait(1_000);
    let (mut replica, mut unflushed_news) = (bench.replicas[4].take().unwrap(), Vec::new());
    for (from, _, message) in std::mem::take(&mut bench.held) {
        replica.receive(bench.now, from, message);
        unflushed_news.append(&mut replica.effects().now);
    }
    assert!(replica.image().meta.last_vote > bench.disks[4].image.meta.last_vote);
    bench.silence_writers();
    bench.heal();
    black_out(&mut bench);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    for action in unflushed_news {
        if let Action::Send(to @ Address::Replica(_), message) = action {
            bench.hand_over(Address::Replica(4), to, message);
        }
    }
    bench.wait(100);
    assert!(bench.disks.iter().all(|disk| !disk.image.resumptions.were_ever_contested()));
}

/// That release kept no count, so a store's would be the length of its log, which a checkpoint cuts.
#[test]
fn nor_does_a_backup_from_0_6_0_whose_log_is_longer_than_its_stores() {
    let mut bench = Bench::new();
    let as_replayed = |disk: &Disk, votes_in_log: usize| {
        let mut disk = disk.clone();
        (disk.image.meta.last_vote, disk.image.resumptions) = Default::default();
        let (id, stamp) = (ValueId(1).into(), Stamp::default());
        let vote = Change::PutValue(Value { id, stamp, bytes: [].into() });
        (0..votes_in_log).for_each(|_| disk.image.meta.follow(&vote));
        disk
    };
    let backup = as_replayed(&bench.disks[0], 50);
    bench.advance(0, A, 1);
    bench.disks = bench.disks.each_ref().map(|disk| as_replayed(disk, 1));
    black_out(&mut bench);
    bench.restore(0, backup);
    bench.wait(2000);
    assert_eq!(bench.trusted().len(), 5);
}

/// The word is true, but its store missed the put, and the two others that count are images.
#[test]
fn one_attested_store_does_not_excuse_an_image_without_a_mark() {
    let mut bench = Bench::new();
    bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1_100);
    let mut images = bench.disks.clone();
    images[2..].iter_mut().for_each(|disk| disk.image.tokens.is_proven = false);
    bench.connect_only(&[0, 1, 4]);
    put(&mut bench, 0, 1);
    let real = bench.disks.clone();
    bench.silence_writers();
    replicas().zip(images).for_each(|(index, image)| bench.restore(index, image));
    bench.heal();
    bench.wait(200);
    bench.decide(2, Decision::Attest { run: bench.status(2).recovery.run.unwrap() });
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    put(&mut bench, writer, 2);
    assert_refused(&mut bench, writer, &real, &[4]);
}
