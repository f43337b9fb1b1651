//! Stores that a witness has exposed, or that have none.

use crate::bench::prelude::*;
use crate::bench::*;

fn start_on(bench: &mut Bench, index: u8, disks: &[Disk; 5], condition: Condition) {
    bench.disks[usize::from(index)] = disks[usize::from(index)].clone();
    bench.start(index, condition);
}

/// Returns backups, and the real disks one update later.
fn backed_up() -> (Bench, [Disk; 5], [Disk; 5]) {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.wait(100);
    let real = bench.disks.clone();
    (bench, backups, real)
}

fn attest(bench: &mut Bench, index: u8) {
    bench.decide(index, Decision::Attest { run: bench.status(index).recovery.run.unwrap() });
}

#[test]
fn five_backups_serve_at_no_command_and_the_real_disks_resume_in_any_order() {
    for (condition, order) in [(Condition::Blank, [3, 0, 4, 1, 2]), (Condition::Unwitnessed, [4, 3, 2, 1, 0])]
    {
        let (mut bench, backups, real) = backed_up();
        replicas().for_each(|index| start_on(&mut bench, index, &backups, condition));
        bench.wait(1000);
        replicas().for_each(|index| bench.replace(index));
        for index in order {
            bench.wait(1000);
            assert!(bench.trusted().is_empty() || order[3..].contains(&index));
            start_on(&mut bench, index, &real, Condition::Unproven);
        }
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.wait(200);
        bench.advance(0, A, 2);
    }
}

#[test]
fn backups_take_no_incarnation_so_three_proven_disks_resume_alone() {
    let (mut bench, backups, real) = backed_up();
    replicas().for_each(|index| start_on(&mut bench, index, &backups, Condition::Blank));
    bench.wait(2000);
    (0..3).for_each(|index| start_on(&mut bench, index, &real, Condition::Witnessed));
    bench.wait(200);
    bench.advance(0, A, 2);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!(bench.disks[0].image.meta.vector.of(0), real[0].image.meta.vector.of(0));
}

#[test]
fn original_disks_with_no_witness_serve_once_each_is_attested_in_its_present_run() {
    let (mut bench, _, real) = backed_up();
    replicas().for_each(|index| start_on(&mut bench, index, &real, Condition::Unwitnessed));
    let earlier = bench.status(4).recovery.run.unwrap();
    attest(&mut bench, 4);
    bench.start(4, Condition::Unwitnessed);
    bench.decide(4, Decision::Attest { run: earlier });
    (0..4).for_each(|index| attest(&mut bench, index));
    bench.wait(3000);
    assert!(bench.trusted().is_empty() && bench.status(4).recovery.is_unwitnessed);
    assert!(bench.disks.iter().all(|disk| !disk.image.meta.blank));
    attest(&mut bench, 4);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.wait(200);
    bench.advance(0, A, 2);
}

#[test]
fn attest_lifts_no_other_loss() {
    let (mut bench, backups, _) = backed_up();
    // Its proofs would stop the backups anyway.
    bench.silence_writers();
    replicas().for_each(|index| start_on(&mut bench, index, &backups, Condition::Blank));
    bench.wait(100);
    // They have logged that they are old, and now move to new machines.
    replicas().for_each(|index| bench.start(index, Condition::Unwitnessed));
    replicas().for_each(|index| attest(&mut bench, index));
    bench.wait(3000);
    assert!(bench.trusted().is_empty());
}

#[test]
fn a_backup_does_not_answer_for_what_the_real_disk_had_listed() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    bench.wait(100);
    bench.silence_writers();
    bench.kill(2);
    // Replica 1 is the last holder in reach, and goes back after its page and before its copy.
    let holds_back =
        |wanted: fn(&Request) -> bool| move |_, _, message: &Message| !is_request(message, wanted);
    bench.pass_only(holds_back(|request| matches!(request, Request::Fetch(_))));
    bench.wait(1000);
    bench.restore(0, Disk::default());
    bench.wait(200);
    start_on(&mut bench, 1, &backups, Condition::Blank);
    bench.heal();
    bench.wait(5000);
    assert_ne!(bench.status(0).trust, Trust::Trusted);
}

#[test]
fn a_booted_backup_that_cannot_rejoin_does_not_have_the_real_replica_retired() {
    let (mut bench, backups, _) = backed_up();
    let before = bench.status(4).incarnation;
    let mut twin = Replica::new(
        4,
        new_signer(4),
        backups[4].image.clone(),
        Condition::Unwitnessed,
        99,
        bench.now,
        bench.date(),
    );
    for _ in 0..5000 {
        bench.wait(1);
        twin.tick(bench.now);
        for action in twin.take_effects().now {
            if let Action::Send(Address::Replica(to @ 0..4), message) = action {
                bench.replicas[usize::from(to)].as_mut().unwrap().receive(
                    bench.now,
                    Address::Replica(4),
                    message,
                );
            }
        }
    }
    assert_eq!((bench.status(4).incarnation, bench.status(0).recovery.twins), (before, vec![4]));
}

#[test]
fn every_change_of_trust_is_told_however_brief() {
    let mut bench = Bench::new();
    bench.start(0, Condition::Unproven);
    bench.wait(500);
    let told = bench.replicas[0].as_mut().unwrap().take_trust_changes();
    assert_eq!(told, [TrustState::Unproven, TrustState::Trusted]);
}

#[test]
fn two_unfinished_rejoins_let_no_third_store_disown_its_real_disk() {
    let mut bench = Bench::new();
    bench.run(0, Operation::PutValue { id: ValueId(1), bytes: [1].into() }).unwrap();
    let real = bench.disks.clone();
    let is_last =
        |request: &Request| matches!(request, Request::Page { scope: Scope::From(RecordId::Value(_)), .. });
    bench.pass_only(move |_, _, message| !is_request(message, is_last));
    for index in 0..3 {
        bench.restore(index, Disk::default());
        bench.replace(index);
        bench.wait(1000);
    }
    start_on(&mut bench, 2, &real, Condition::Unproven);
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn real_disks_in_place_of_exposed_stores_need_no_proof_and_fence_no_writer() {
    for is_one_down in [false, true] {
        let mut bench = Bench::new();
        let backups = bench.disks.clone();
        for index in [1, 2, 1, 2] {
            bench.start(index, Condition::Unproven);
            bench.wait_until(|bench| bench.trusted().len() == 5);
        }
        bench.advance(0, A, 1);
        (0..3).for_each(|_| _ = bench.new_writer());
        bench.wait(500);
        let newest = std::mem::replace(&mut bench.disks, backups);
        replicas().for_each(|index| bench.start(index, Condition::Blank));
        if is_one_down {
            bench.kill(2);
        }
        crate::proofs::bring_back(&mut bench, &newest, [0, 3, 4, 1, 2]);
        bench.advance(bench.writers.len() - 1, A, 2);
    }
}
