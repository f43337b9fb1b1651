//! The ways out of a setback work as the runbook says, and each ends only the setback that it is for.

use quorumwatch_quorum::*;

use crate::{bench::*, proofs::*};

fn reboot(bench: &mut Bench, index: u8) {
    bench.start(index, Condition::Unproven);
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// Loses an update of `A`, and proves it. Returns the new writer and the stores that were lost.
fn lose_since(bench: &mut Bench, writer: usize, backups: &[Disk; 5]) -> (usize, [Disk; 5]) {
    let step = bench.next_step(A, 1);
    let (number, secret) = bench.save(writer, A, step).unwrap().secret.unwrap();
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(bench, backups);
    let writer = bench.new_writer();
    assert_eq!(check(bench, writer, A, channel::Revocation { number, secret }), Verdict::Behind);
    bench.wait(500);
    (writer, newest)
}

fn assert_it_takes_three_stores(bench: &mut Bench, newest: &[Disk; 5]) {
    for index in 0..3 {
        assert_eq!(behind(bench).len(), 5, "with {index} stores back");
        bring_back(bench, newest, [index]);
    }
    assert!(behind(bench).is_empty());
}

#[test]
fn returning_stores_do_not_fence_the_writer_with_its_own_earlier_runs() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    (0..3).for_each(|_| _ = bench.new_writer());
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, secret);
    bench.wait(1000);
    bring_back(&mut bench, &newest, 0..5);
    bench.advance(writer, A, 2);
}

#[test]
fn stores_return_however_often_their_machines_rebooted_after_the_backup() {
    for rebooted in [&[2, 3, 2, 3][..], &[0, 1, 2, 3, 4, 0, 1, 2, 3, 4], &[0, 0, 0]] {
        let mut bench = Bench::new();
        let backups = bench.disks.clone();
        rebooted.iter().for_each(|index| reboot(&mut bench, *index));
        let (writer, newest) = lose_since(&mut bench, 0, &backups);
        assert_it_takes_three_stores(&mut bench, &newest);
        bring_back(&mut bench, &newest, 3..5);
        bench.advance(writer, A, 2);
    }
}

#[test]
fn a_store_returns_though_its_stand_in_s_witness_speaks_against_it() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    for index in 0..3 {
        bench.disks[usize::from(index)] = newest[usize::from(index)].clone();
        bench.start(index, Condition::Blank);
        bench.wait(1000);
    }
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn the_end_of_an_earlier_setback_does_not_come_back_to_end_this_one() {
    for is_accepted in [true, false] {
        let mut bench = Bench::new();
        let backups = bench.disks.clone();
        let secret = revoke(&mut bench, B);
        bench.wait(100);
        let newest = bench.disks.clone();
        bench.silence_writers();
        roll_back(&mut bench, &backups);
        let writer = bench.new_writer();
        check(&mut bench, writer, B, secret);
        bench.wait(500);
        let during = bench.disks.clone();
        if is_accepted {
            accept_loss(&mut bench)
        } else {
            bring_back(&mut bench, &newest, 0..3)
        }

        let (_, newest) = lose_since(&mut bench, writer, &backups);
        assert_it_takes_three_stores(&mut bench, &newest);
        // Nor does it end the setback that a backup holds.
        bench.silence_writers();
        roll_back(&mut bench, &during);
        bench.wait(500);
        bring_back(&mut bench, &newest, [0]);
        assert_eq!(behind(&bench).len(), 5);
    }
}

#[test]
fn stores_that_lack_another_proven_state_do_not_end_it() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let earlier = revoke(&mut bench, A);
    bench.wait(100);
    let newer = bench.disks.clone();
    let later = revoke(&mut bench, B);
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, earlier);
    check(&mut bench, writer, B, later);
    bring_back(&mut bench, &newer, 0..5);
    assert_it_takes_three_stores(&mut bench, &newest);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [Ok(1), Ok(1)]);
}

#[test]
fn a_stand_in_that_reboots_is_never_taken_for_a_store_that_has_returned() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bring_back(&mut bench, &newest, [0]);
    let running = bench.disks.clone();
    roll_back(&mut bench, &running);
    bench.wait(1000);
    assert_eq!(behind(&bench).len(), 5);
    bring_back(&mut bench, &newest, 1..4);
    assert!(behind(&bench).is_empty());
}

#[test]
fn a_preimage_for_an_htlc_of_the_lost_stores_can_be_sent_again() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let (writer, newest) = lose_since(&mut bench, 0, &backups);
    let preimage = bench.peers[&A].state().preimages().next().unwrap();
    let save = Operation::Facts { channel: A, facts: vec![Fact::Preimage(preimage)] };
    assert_eq!(bench.run(writer, save.clone()).err(), Some(Refusal::ClusterBehind.into()));
    bring_back(&mut bench, &newest, 0..3);
    assert!(bench.run(writer, save).is_ok());
}

#[test]
fn three_newer_stores_end_it_though_two_missed_the_last_update() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    bench.advance(0, A, 2);
    bench.wait(100);
    [0, 1].into_iter().for_each(|index| bench.kill(index));
    let (_, newest) = lose_since(&mut bench, 0, &backups);
    bring_back(&mut bench, &newest, 0..3);
    open_bug::expect_failure("lagging-stores-do-not-count-as-returned", || {
        assert!(behind(&bench).is_empty())
    });
    bring_back(&mut bench, &newest, 3..5);
    assert!(behind(&bench).is_empty());
}

#[test]
fn a_fact_that_the_stores_cannot_place_takes_no_good_one_with_it() {
    let mut bench = Bench::new();
    bench.advance(0, A, 2);
    bench.wait(100);
    let good = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    let backups = bench.disks.clone();
    bench.advance(0, A, 2);
    let (writer, _) = lose_since(&mut bench, 0, &backups);
    let facts = vec![Fact::Revocation(bench.peers[&A].state().revocation_of(2)), good];
    let result = bench.run(writer, Operation::Facts { channel: A, facts });
    bench.wait(100);
    assert!(replicas().all(|index| bench.record(index, A).facts.contains(&good)));
    assert_eq!(result.err(), Some(Error::Unknown));
}

#[test]
fn one_old_store_from_a_setback_that_has_ended_does_not_open_it_again() {
    for is_accepted in [false, true] {
        let Loss { mut bench, writer, newest, secrets } = loss();
        check(&mut bench, writer, A, secrets[0]);
        bench.wait(500);
        let during = bench.disks.clone();
        // A second blackout gives the setback another name.
        roll_back(&mut bench, &during);
        bench.wait(500);
        if is_accepted {
            accept_loss(&mut bench)
        } else {
            bring_back(&mut bench, &newest, 0..5)
        }
        bench.start(1, Condition::Unproven);
        bring_back(&mut bench, &during, [0]);
        bench.wait(1000);
        assert!(behind(&bench).is_empty());
        assert!(bench.close(writer, B).is_ok());
    }
}

/// A cluster that was behind and has got over it, and its stores from that time.
fn after_a_setback(is_renamed: bool, is_accepted: bool) -> (Bench, usize, [Disk; 5]) {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(500);
    let during = bench.disks.clone();
    if is_renamed {
        roll_back(&mut bench, &during);
        bench.wait(500);
    }
    if is_accepted {
        accept_loss(&mut bench)
    } else {
        bring_back(&mut bench, &newest, 0..5)
    }
    bench.wait(500);
    (bench, writer, during)
}

fn blackout_with_one_old_store(bench: &mut Bench, old: &[Disk; 5]) {
    replicas().for_each(|index| bench.kill(index));
    bench.restore(4, old[4].clone());
    (0..4).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
}

#[test]
fn nor_does_one_change_the_other_four_after_a_blackout() {
    let (mut bench, _, during) = after_a_setback(true, false);
    let sound = bench.disks.clone();
    blackout_with_one_old_store(&mut bench, &during);
    let kept = |disk: &Disk| (disk.image.meta.blank, disk.image.meta.setback, disk.image.meta.announced);
    (0..4).for_each(|index| assert_eq!(kept(&bench.disks[index]), kept(&sound[index])));
}

#[test]
fn such_a_copy_counts_as_lost_and_the_cluster_goes_on_once_it_is_replaced() {
    for is_accepted in [false, true] {
        let (mut bench, writer, during) = after_a_setback(true, is_accepted);
        blackout_with_one_old_store(&mut bench, &during);
        let waiting: Vec<_> =
            replicas().filter(|index| bench.status(*index).recovery.awaits_replace).collect();
        assert_eq!(waiting, [4]);
        bench.replace(4);
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.wait(1000);
        assert!(behind(&bench).is_empty());
        assert!(bench.close(writer, B).is_ok());
    }
}

#[test]
fn nor_does_a_copy_from_a_history_that_an_accepted_loss_has_given_up() {
    let backups = Bench::new().disks;
    let (mut bench, writer, during) = after_a_setback(false, false);
    lose_since(&mut bench, writer, &backups);
    accept_loss(&mut bench);
    bench.wait(500);
    blackout_with_one_old_store(&mut bench, &during);
    bench.replace(4);
    bench.wait(2000);
    open_bug::expect_failure("unheard-of-setback-reopens", || assert!(behind(&bench).is_empty()));
}

/// A recovered cluster, with its stores from before a blackout in the setback, and from after some had returned.
fn after_a_setback_with_two_names(returned: u8) -> (Bench, usize, [[Disk; 5]; 2]) {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(500);
    let earlier = bench.disks.clone();
    roll_back(&mut bench, &earlier);
    bench.wait(500);
    bring_back(&mut bench, &newest, 0..returned);
    let later = bench.disks.clone();
    bring_back(&mut bench, &newest, returned..5);
    (bench, writer, [earlier, later])
}

#[test]
fn two_copies_that_hear_each_other_first_stop_no_cluster() {
    let (mut bench, _, [earlier, later]) = after_a_setback_with_two_names(1);
    replicas().for_each(|index| bench.kill(index));
    bench.restore(3, later[3].clone());
    bench.restore(4, earlier[4].clone());
    bench.wait(1000);
    (0..3).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    (3..5).for_each(|index| bench.replace(index));
    bench.wait(2000);
    assert_eq!((bench.trusted().len(), behind(&bench).len()), (5, 0));
}

#[test]
fn copies_from_two_moments_of_a_setback_are_not_let_off_by_its_ending() {
    for (returned, with_later) in (0..3).flat_map(|returned| replicas().map(move |index| (returned, index))) {
        let (mut bench, _, [mut copies, later]) = after_a_setback_with_two_names(returned);
        let newest = bench.disks.clone();
        copies[usize::from(with_later)] = later[usize::from(with_later)].clone();
        bench.silence_writers();
        roll_back(&mut bench, &copies);
        bench.wait(500);
        assert_it_takes_three_stores(&mut bench, &newest);
    }
}

#[test]
fn nor_is_a_setback_that_only_the_last_copy_to_rejoin_holds() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    let mut copies = bench.disks.clone();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(500);
    copies[4] = bench.disks[4].clone();
    bring_back(&mut bench, &newest, 0..5);
    let newest = bench.disks.clone();
    bench.silence_writers();
    replicas().for_each(|index| bench.kill(index));
    bench.pass_only(|_, to, message| {
        to != Address::Replica(4) || !matches!(message.body, Body::Answer(Answer::Page(_)))
    });
    replicas().for_each(|index| bench.restore(index, copies[usize::from(index)].clone()));
    bench.wait_until(|bench| bench.trusted().len() == 4);
    bench.request(0, Request::Prove(vec![Proof::Secret { channel: B, revocation: secrets[1] }]));
    bench.wait(500);
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.wait(500);
    assert_it_takes_three_stores(&mut bench, &newest);
}

#[test]
fn three_such_copies_are_not_made_good_by_the_two_stores_that_know_the_end() {
    for is_accepted in [false, true] {
        let (mut bench, _, during) = after_a_setback(true, is_accepted);
        replicas().for_each(|index| bench.kill(index));
        (0..3).for_each(|index| bench.restore(index, during[usize::from(index)].clone()));
        (3..5).for_each(|index| bench.start(index, Condition::Unproven));
        bench.wait(2000);
        replicas().for_each(|index| bench.replace(index));
        bench.wait(2000);
        assert!(bench.trusted().is_empty());
    }
}

/// The first `returning` replicas start on their newer stores after a blackout. Only replica 4 has rejoined.
/// Also returns a way to put replica 0 back on its restored store.
fn return_in_a_blackout(returning: u8) -> (Bench, impl FnOnce(&mut Bench)) {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bench.wait(500);
    replicas().for_each(|index| bench.kill(index));
    let stand_in = bench.disks[0].clone();
    // Only replica 4 gets the others' pages at first. They hear of the setback from its own.
    bench.pass_only(|from, to, message| {
        let is_page = is_request(message, |request| matches!(request, Request::Page { .. }));
        !is_page || from == Address::Replica(4) || to == Address::Replica(4)
    });
    (0..returning).for_each(|index| bench.restore(index, newest[usize::from(index)].clone()));
    (returning..5).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    if returning == 3 {
        (0..3).for_each(|index| bench.replace(index));
    }
    bench.wait(2000);
    assert_eq!(bench.trusted(), [4]);
    (bench, |bench: &mut Bench| bench.restore(0, stand_in))
}

#[test]
fn stores_that_return_in_a_blackout_rejoin_though_one_replica_is_far_ahead_of_the_rest() {
    for returning in 1..=3 {
        let (mut bench, _) = return_in_a_blackout(returning);
        bench.heal();
        bench.wait(3000);
        assert_eq!(bench.trusted().len(), 5, "with {returning} back");
    }
}

#[test]
fn three_such_stores_rejoin_though_they_restart_before_they_have_finished() {
    let (mut bench, put_back_stand_in) = return_in_a_blackout(3);
    (0..3).for_each(|index| bench.start(index, Condition::Unproven));
    bench.heal();
    bench.wait(3000);
    (0..3).for_each(|index| bench.replace(index));
    bench.wait(3000);
    open_bug::expect_failure("restart-forgets-a-return", || assert_eq!(bench.trusted().len(), 5));

    // The runbook's way out.
    put_back_stand_in(&mut bench);
    bench.wait(2000);
    (1..3).for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn nor_does_one_from_an_accepted_loss_once_a_later_setback_has_ended() {
    let (mut bench, writer, during) = after_a_setback(false, true);
    let (backups, id) = (bench.disks.clone(), channel::ChannelId(0xc));
    bench.new_writer();
    let opening = bench.opening(id);
    let writer = writer + 1;
    bench.save(writer, id, opening).unwrap();
    let step = bench.next_step(id, 1);
    let (number, secret) = bench.save(writer, id, step).unwrap().secret.unwrap();
    bench.wait(500);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    assert_eq!(check(&mut bench, writer, id, channel::Revocation { number, secret }), Verdict::Behind);
    bench.wait(500);
    bring_back(&mut bench, &newest, 0..5);
    assert!(behind(&bench).is_empty());
    bring_back(&mut bench, &during, [4]);
    bench.wait(1000);
    assert!(behind(&bench).is_empty());
}

#[test]
fn one_backup_from_a_setback_that_has_ended_does_not_cut_the_wait_for_a_proof_short() {
    let (mut bench, _, during) = after_a_setback(false, true);
    blackout_with_one_old_store(&mut bench, &during);
    bench.replace(4);
    bench.wait(3000);
    assert_eq!(bench.trusted().len(), 5);
    assert!(replicas().all(|index| bench.status(index).recovery.proof_wait_ms.is_some()));
}

#[test]
fn three_stores_that_return_together_from_a_second_setback_wait_for_the_operator() {
    for backups_know_the_first in [false, true] {
        let first = Bench::new().disks;
        let (mut bench, writer, _) = after_a_setback(true, false);
        let backups = if backups_know_the_first { bench.disks.clone() } else { first };
        let (_, newest) = lose_since(&mut bench, writer, &backups);
        replicas().for_each(|index| bench.kill(index));
        (0..3).for_each(|index| bench.restore(index, newest[usize::from(index)].clone()));
        (3..5).for_each(|index| bench.start(index, Condition::Unproven));
        bench.wait(3000);
        assert!(bench.trusted().is_empty(), "{backups_know_the_first}");
    }
}

#[test]
fn three_newer_stores_end_it_though_a_blackout_came_between_them() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    check(&mut bench, writer, A, secrets[0]);
    bring_back(&mut bench, &newest, [0]);
    let running = bench.disks.clone();
    roll_back(&mut bench, &running);
    bench.wait(1000);
    bring_back(&mut bench, &newest, 1..3);
    open_bug::expect_failure("blackout-forgets-returned-stores", || assert!(behind(&bench).is_empty()));
    accept_loss(&mut bench);
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn newer_stores_return_before_any_proof_though_machines_had_rebooted() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    [1, 2, 1, 2].into_iter().for_each(|index| reboot(&mut bench, index));
    revoke(&mut bench, A);
    bench.wait(500);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    bench.wait(1500);
    let stand_ins = bench.disks.clone();
    for index in [0, 3, 4, 1, 2] {
        bench.restore(index, newest[usize::from(index)].clone());
        bench.wait(3000);
    }
    open_bug::expect_failure("unproven-return-counts-as-lost", || assert_eq!(bench.trusted().len(), 5));

    // The runbook's way out.
    bench.restore(4, stand_ins[4].clone());
    bench.wait(2000);
    [0, 3].into_iter().for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn a_setback_that_only_one_replica_has_stored_outlasts_its_reboot() {
    let Loss { mut bench, secrets, .. } = loss();
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Setback(_))));
    bench.request(0, Request::Prove(vec![Proof::Secret { channel: A, revocation: secrets[0] }]));
    bench.wait_until(|bench| behind(bench) == [0]);
    bench.heal();
    reboot(&mut bench, 0);
    bench.wait_until(|bench| behind(bench).len() == 5);
}

#[test]
fn stores_that_return_after_a_second_accepted_loss_do_not_fence_the_writer() {
    // Either of the two setbacks may rank higher, by the luck of its name.
    let is_fenced = |restarts| {
        let mut bench = Bench::new();
        let backups = bench.disks.clone();
        let (writer, _) = lose_since(&mut bench, 0, &backups);
        accept_loss(&mut bench);
        let step = bench.next_step(B, 1);
        let (number, secret) = bench.save(writer, B, step).unwrap().secret.unwrap();
        (0..restarts).for_each(|_| _ = bench.new_writer());
        let newest = bench.disks.clone();
        bench.silence_writers();
        roll_back(&mut bench, &backups);
        let writer = bench.new_writer();
        check(&mut bench, writer, B, channel::Revocation { number, secret });
        accept_loss(&mut bench);
        bench.wait(1000);
        bring_back(&mut bench, &newest, 0..5);
        bench.writers[writer].is_fenced()
    };
    let fenced = (1..12).find(|restarts| is_fenced(*restarts));
    open_bug::expect_failure("second-accepted-loss-fences-gateway", || assert_eq!(fenced, None));
}

#[test]
fn three_newer_stores_end_it_though_a_machine_is_down() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    replicas().chain(replicas()).for_each(|index| reboot(&mut bench, index));
    let (_, newest) = lose_since(&mut bench, 0, &backups);
    bench.kill(4);
    for index in 0..3 {
        bench.restore(index, newest[usize::from(index)].clone());
        bench.wait(2000);
    }
    let status = bench.status(0);
    open_bug::expect_failure("way-back-needs-all-five", || {
        assert!(status.trust == Trust::Trusted && status.recovery.setback.is_none())
    });
}
