//! Stores that the first release left under mount points, which have the same birth as the real ones.

use crate::bench::prelude::*;
use crate::bench::*;

/// The stores as that release would have left them.
fn as_it_wrote(bench: &Bench) -> [Disk; 5] {
    let mut disks = bench.disks.clone();
    for meta in disks.iter_mut().map(|disk| &mut disk.image.meta) {
        (meta.rejoined, meta.origin) = Default::default();
    }
    disks
}

/// Returns the stores of a cluster that formed before the disks were mounted, and the real ones. Of those, replicas
/// 0 and 1 hold only state 0 of `A`, which is revoked.
fn two_clusters() -> (Bench, [Disk; 5], [Disk; 5]) {
    let mut bench = Bench::empty();
    let mut form = || {
        let mut fresh = Disk::default();
        fresh.image.meta.birth = Some(Birth::FIRST_RELEASE);
        replicas().for_each(|index| bench.restore(index, fresh.clone()));
        bench.wait(200);
        as_it_wrote(&bench)
    };
    let [hidden, _] = [form(), form()];
    bench.new_writer();
    bench.open(A);
    bench.wait(100);
    [0, 1].into_iter().for_each(|index| bench.kill(index));
    bench.advance(0, A, 1);
    bench.silence_writers();
    let real = as_it_wrote(&bench);
    (bench, hidden, real)
}

#[test]
fn hidden_stores_never_take_a_real_one_s_channel() {
    // The first start after the upgrade has all five unmounted, or only some.
    for mounted in 0..3 {
        let (mut bench, hidden, real) = two_clusters();
        for index in replicas() {
            let disks = if index < mounted { &real } else { &hidden };
            bench.restore(index, disks[usize::from(index)].clone());
        }
        bench.wait(1000);
        for index in mounted..5 {
            assert!((index..5).all(|other| bench.status(other).open == 0));
            let strangers = if index == 0 { vec![] } else { Vec::from_iter(0..index) };
            assert_eq!(bench.status(4).recovery.strangers, strangers);
            bench.restore(index, real[usize::from(index)].clone());
            bench.wait(1000);
        }
        let writer = bench.new_writer();
        assert_eq!(bench.close(writer, A), Ok(1));
    }
}

#[test]
fn an_empty_store_joins_three_of_one_cluster_and_not_of_two() {
    let (mut bench, hidden, real) = two_clusters();
    [1, 2].into_iter().for_each(|index| bench.restore(index, hidden[usize::from(index)].clone()));
    [3, 4].into_iter().for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
    bench.restore(0, Disk::default());
    bench.wait(1000);
    assert_eq!(bench.status(0).birth, None);
    bench.restore(2, real[2].clone());
    bench.wait(1000);
    assert_eq!((bench.status(0).open, bench.status(0).recovery.strangers), (1, vec![1]));
}

#[test]
fn a_backup_from_before_every_machine_was_replaced_is_still_kin() {
    let (mut bench, _, real) = two_clusters();
    replicas().for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
    for index in replicas() {
        bench.wait(1000);
        bench.restore(index, Disk::default());
    }
    bench.wait(1000);
    bench.restore(0, real[0].clone());
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// The new stores never meet a life that the backup knows, so only the origin that they took over can show it.
#[test]
fn a_backup_is_kin_to_stores_that_all_joined_while_its_machine_was_down() {
    let (mut bench, _, real) = two_clusters();
    replicas().for_each(|index| bench.restore(index, real[usize::from(index)].clone()));
    bench.wait(1000);
    let backup = bench.disks[0].clone();
    for index in replicas() {
        bench.start(index, Condition::Unproven);
        bench.wait(1000);
    }
    bench.kill(0);
    for index in 1..5 {
        bench.restore(index, Disk::default());
        bench.wait_until(|bench| bench.status(index).trust == Trust::Trusted);
        bench.wait(1000);
    }
    bench.restore(0, backup);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn a_hidden_copy_of_a_real_store_is_exposed_once_the_real_one_is_upgraded() {
    let mut bench = Bench::new();
    let hidden = as_it_wrote(&bench);
    bench.start(0, Condition::Unproven);
    bench.wait(200);
    bench.disks = as_it_wrote(&bench);
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(200);
    bench.restore(0, hidden[0].clone());
    (1..5).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    assert!(bench.status(0).recovery.awaits_replace);
}

#[test]
fn a_store_that_was_upgraded_a_round_of_reboots_before_the_rest_stays_kin() {
    let reboot = |bench: &mut Bench, index| {
        bench.start(index, Condition::Unproven);
        bench.wait(200);
    };
    let mut bench = Bench::new();
    bench.start(0, Condition::Witnessed);
    replicas().for_each(|index| reboot(&mut bench, index));
    let canary = bench.disks[0].clone();
    bench.disks = as_it_wrote(&bench);
    bench.disks[0] = canary;
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(2000);
    replicas().for_each(|index| reboot(&mut bench, index));

    bench.kill(0);
    bench.decide(1, Decision::Exclude(0));
    bench.wait(3000);
    (1..5).for_each(|index| reboot(&mut bench, index));
    bench.start(0, Condition::Unproven);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}
