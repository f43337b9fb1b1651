use std::array;

use crate::bench::prelude::*;
use crate::bench::*;

/// A bootstrapped cluster in which replicas 3 and 4 hold only state 0 of `A`, which is revoked.
fn with_two_stale() -> Bench {
    let mut bench = Bench::empty();
    bench.bootstrap();
    bench.new_writer();
    bench.open(A);
    bench.wait(100);
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    bench.advance(0, A, 1);
    bench
}

/// Returns the disks that were left unmounted.
fn start_empty(bench: &mut Bench) -> [Disk; 5] {
    let real = bench.disks.clone();
    replicas().for_each(|index| bench.restore(index, Disk::default()));
    bench.wait(1000);
    real
}

/// Brings the disks back, the stale ones first. Until a third is back, every replica tries to freeze `A`.
fn return_one_by_one(bench: &mut Bench, real: &[Disk; 5]) {
    for index in replicas().rev() {
        if index >= 2 {
            assert!(bench.close(0, A).is_err());
            let (now, intent) = (bench.now, Intent::ordered(0));
            bench.replicas.iter_mut().flatten().for_each(|replica| replica.freeze(now, A, intent));
            bench.wait(4000);
        }
        bench.restore(index, real[usize::from(index)].clone());
        bench.wait(1000);
    }
    bench.advance(0, A, 2);
    assert_eq!(bench.close(0, A), Ok(2));
}

#[test]
fn five_empty_stores_do_not_serve_and_the_real_ones_go_on() {
    let mut bench = with_two_stale();
    let real = start_empty(&mut bench);
    assert_eq!(bench.trusted(), [0_u8; 0]);
    return_one_by_one(&mut bench, &real);
}

#[test]
fn a_second_bootstrap_revives_nothing_and_the_node_notices() {
    let mut bench = with_two_stale();
    let (first, keys) = (bench.writers[0].birth(), bench.keys.clone());
    let real = start_empty(&mut bench);
    assert_ne!(Some(bench.bootstrap()), first);
    bench.keys = keys;
    bench.wait(100);
    assert_eq!(bench.run(0, Operation::Read { channel: A }).unwrap_err(), Refusal::OtherBirth.into());
    let mut restarted = Writer::for_birth(first, Role::FIRST_NODE, 99, bench.now);
    let connect = restarted.submit(bench.now, Operation::Connect);
    bench.writers.push(restarted);
    assert_eq!(bench.result(connect).unwrap_err(), Refusal::OtherBirth.into());
    assert!(bench.disks.iter().all(|disk| disk.image.meta.promised == Epoch::default()));
    bench.writers.pop();
    return_one_by_one(&mut bench, &real);
}

#[test]
fn stores_of_two_births_leave_each_other_as_they_are() {
    // This one is of the first release.
    let mut bench = Bench::new();
    let real = start_empty(&mut bench);
    bench.bootstrap();
    bench.writers.clear();
    let node = bench.new_writer();
    bench.open(B);
    [3, 4].into_iter().for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
    bench.wait(10);
    let before = bench.disks.clone();
    bench.advance(node, B, 1);
    bench.wait(3000);
    assert_eq!((bench.trusted(), bench.status(3).live_peers), (vec![0, 1, 2], vec![4]));
    assert!((0..3).all(|index| bench.disks[index].image.channels.get(&A).is_none()));
    assert!((3..5).all(|index| bench.disks[index].image == before[index].image));
}

#[test]
fn another_birth_has_other_keys_for_the_same_channel() {
    let mut bench = with_two_stale();
    let opening = bench.peers[&A].state_at(0).unwrap().step(bench.signer().commitment_point(A, 0));
    start_empty(&mut bench);
    bench.bootstrap();
    let forgetful = bench.new_writer();
    assert!(matches!(bench.save(forgetful, A, opening), Err(Error::Refused(Refusal::Invalid(_)))));
}

#[test]
fn three_empty_stores_and_two_stale_ones_wait_for_a_real_one() {
    let mut bench = with_two_stale();
    let real = start_empty(&mut bench);
    // Not even the opening has reached these two.
    for index in [3, 4] {
        let image = Image { meta: real[usize::from(index)].image.meta, ..Image::default() };
        bench.restore(index, Disk { image, ..Disk::default() });
    }
    bench.wait(3000);
    assert_eq!(bench.trusted(), [0_u8; 0]);
    assert!(matches!(bench.status(0).trust, Trust::Doubted { too_many_lost: true, .. }));
    assert_eq!(Bootstrap::of(&bench.lineages()), Err(NotEmpty::Remnant(3)));
    bench.restore(1, real[1].clone());
    [0, 2].into_iter().for_each(|index| bench.replace(index));
    bench.wait(3000);
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn a_disk_that_returns_after_its_replacement_counts_as_lost() {
    let mut bench = Bench::new();
    let replaced = bench.disks[0].clone();
    bench.restore(0, Disk::default());
    bench.wait(500);
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    bench.advance(0, A, 1);
    let current = bench.disks[1].clone();
    // Only the two stale stores know that the first is not replica 0's newest.
    bench.restore(0, replaced);
    [1, 2].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    [3, 4].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(100);
    (0..3).for_each(|index| bench.replace(index));
    bench.wait(3000);
    assert_eq!(bench.trusted(), [0_u8; 0]);
    bench.restore(1, current);
    bench.wait(3000);
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn a_founding_ends_by_itself_and_a_repeat_draws_no_second_birth() {
    let mut bench = Bench::empty();
    bench.wait(10);
    let Ok(Bootstrap::Found(founders)) = Bootstrap::of(&bench.lineages()) else { panic!("not all empty") };
    // The founder alone hears of it, and then the power fails.
    bench.connect_only(&[FOUNDER]);
    bench.found(founders);
    let birth = bench.status(FOUNDER).birth.unwrap();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    assert_eq!(Bootstrap::of(&bench.lineages()), Ok(Bootstrap::Born(birth)));
    bench.found(founders);
    bench.heal();
    bench.wait(1000);
    assert_eq!(bench.trusted().len(), 5);
    assert_eq!(array::from_fn(|index| bench.status(index as u8).birth), [Some(birth); 5]);
}

#[test]
fn a_late_founding_takes_no_other_empty_store() {
    let mut bench = Bench::empty();
    bench.wait(10);
    let Ok(Bootstrap::Found(founders)) = Bootstrap::of(&bench.lineages()) else { panic!("not all empty") };
    start_empty(&mut bench);
    bench.found(founders);
    bench.wait(1000);
    assert!(replicas().all(|index| bench.status(index).birth.is_none()));
}

#[test]
fn a_cluster_with_channels_is_not_bootstrapped() {
    assert_eq!(Bootstrap::of(&Bench::new().lineages()), Err(NotEmpty::HoldsChannels(0)));
}

#[test]
fn a_node_does_not_take_another_births_replicas_for_trusted_ones() {
    let mut bench = with_two_stale();
    start_empty(&mut bench);
    bench.bootstrap();
    let Ok(Reply::Status(status)) = bench.run(0, Operation::Status { replica: 0 }) else { panic!() };
    assert_ne!(status.trust, Trust::Trusted);
}

#[test]
fn a_replacement_votes_only_once_three_peers_could_expose_the_disk_that_it_replaces() {
    let mut bench = Bench::new();
    let replaced = bench.disks[0].image.meta.rejoined.of(0);
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Rejoined(..))));
    bench.restore(0, Disk::default());
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let knowing = bench.disks[1..].iter().filter(|disk| disk.image.meta.rejoined.of(0) > replaced).count();
    assert!(knowing >= 3, "{knowing}");
}
