//! Disks that are damaged, full or hung.

use std::ops::Range;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

/// Channel `A` with a row for each of 20 updates, on all five.
fn with_history() -> Bench {
    let mut bench = Bench::new();
    (1..=20).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.wait(200);
    assert!(bench.disks.iter().all(|disk| disk.history.len() == 20));
    bench
}

pub fn lose_rows(bench: &mut Bench, index: usize, seqs: Range<u64>) {
    let disk = &mut bench.disks[index];
    disk.history.retain(|(_, _, seq), _| !seqs.contains(seq));
    doubt_rows(bench, index, seqs);
}

fn doubt_rows(bench: &mut Bench, index: usize, seqs: Range<u64>) {
    let key = |seq| (A, (seq, seq));
    bench.disks[index].gaps.lock().open([Gap { first: key(seqs.start), end: key(seqs.end) }]);
}

pub fn set_disk(bench: &mut Bench, index: usize, status: &DiskStatus) {
    let gaps = bench.disks[index].gaps.lock().clone();
    bench.replicas[index].iter_mut().for_each(|replica| replica.set_disk(status.clone(), &gaps));
}

fn mend_for_two_seconds(bench: &mut Bench) {
    mend_for(bench, 2);
}

fn mend_for(bench: &mut Bench, seconds: u64) {
    for _ in 0..10 * seconds {
        for index in 0..5 {
            let damaged = Vec::from_iter(has_gaps(&bench.disks[index]).then(|| Gaps::PART.to_owned()));
            set_disk(bench, index, &DiskStatus { damaged, ..DiskStatus::default() });
        }
        bench.wait(100);
    }
}

/// The replicas whose status says that history of channel `A` is lost.
fn alarmed(bench: &Bench) -> Vec<u8> {
    let alarm = Replica::lost_history_alarm(A);
    let running = replicas().filter(|index| bench.replicas[usize::from(*index)].is_some());
    running.filter(|index| bench.status(*index).chain.alarms.contains(&alarm)).collect()
}

fn has_gaps(disk: &Disk) -> bool {
    !disk.gaps.lock().list().is_empty()
}

#[test]
fn gaps_on_four_replicas_are_filled_and_a_fifth_is_rebuilt_through_them() {
    let mut bench = with_history();
    let whole = bench.disks[0].history.clone();
    for (index, seqs) in [1..9, 5..15, 12..21, 3..4].into_iter().enumerate() {
        lose_rows(&mut bench, index, seqs);
    }
    bench.restore(4, Disk::default());
    // Until a peer is mended, no copy of the channel is whole.
    bench.wait(1000);
    assert_eq!(bench.record(4, A).saved_count(), 0);
    mend_for_two_seconds(&mut bench);
    assert!(bench.disks.iter().all(|disk| disk.history == whole && !has_gaps(disk)));
    assert_eq!(bench.status(4).trust, Trust::Trusted);
}

#[test]
fn a_rebuild_goes_round_a_peer_with_a_gap() {
    for damaged in 0..4 {
        let mut bench = with_history();
        let whole = bench.disks[0].history.clone();
        lose_rows(&mut bench, damaged, 1..5);
        bench.restore(4, Disk::default());
        bench.wait_until(|bench| bench.status(4).trust == Trust::Trusted);
        assert_eq!(bench.disks[4].history, whole);
    }
}

#[test]
fn a_peer_that_is_behind_does_not_close_a_gap() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    (1..=5).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.wait(200);
    let whole = bench.disks[0].history.clone();
    lose_rows(&mut bench, 0, 2..4);
    bench.connect_only(&[0, 3, 4]);
    mend_for_two_seconds(&mut bench);
    assert!(has_gaps(&bench.disks[0]));
    bench.heal();
    mend_for_two_seconds(&mut bench);
    assert!(bench.disks.iter().all(|disk| disk.history == whole && !has_gaps(disk)));
}

#[test]
fn a_stretch_that_is_whole_nowhere_is_put_together_from_all_five() {
    let mut bench = with_history();
    let whole = bench.disks[0].history.clone();
    for index in 0..5 {
        bench.disks[index].history.retain(|(_, _, seq), _| seq % 5 == index as u64);
        doubt_rows(&mut bench, index, 0..30);
        std::sync::Arc::make_mut(bench.disks[index].image.channels.slot(A)).past_rows = None;
        bench.start(index as u8, Condition::Witnessed);
    }
    mend_for_two_seconds(&mut bench);
    // The channel is older than the count of rows, so nothing can show that none is missing.
    assert!(bench.disks.iter().all(|disk| disk.history == whole && has_gaps(disk)));
    assert_eq!(alarmed(&bench), [0, 1, 2, 3, 4]);

    mend_for(&mut bench, 5);
    let written = |bench: &Bench| bench.disks.each_ref().map(|disk| disk.rows_written);
    let before = written(&bench);
    mend_for(&mut bench, 10);
    assert_eq!(written(&bench), before, "asking again must not write the same rows again");
}

#[test]
fn no_channel_is_condemned_while_each_of_its_rows_is_left_on_four() {
    let mut bench = with_history();
    let whole = bench.disks[0].history.clone();
    for (index, seq) in (0..5).zip(1..) {
        lose_rows(&mut bench, index, seq..seq + 1);
        // A bad block spans whole channels, though it held only one checkpoint's rows of each.
        doubt_rows(&mut bench, index, 0..30);
    }
    for _ in 0..5 {
        mend_for(&mut bench, 1);
        assert_eq!(alarmed(&bench), [0; 0]);
    }
    assert!(bench.disks.iter().all(|disk| disk.history == whole && !has_gaps(disk)));
}

#[test]
fn peers_that_cannot_read_just_now_close_no_gap_and_raise_no_alarm() {
    for failing in 1..=4 {
        let mut bench = with_history();
        let whole = bench.disks[0].history.clone();
        (0..5 - failing).for_each(|index| lose_rows(&mut bench, index, 5..9));
        bench.disks[5 - failing..].iter_mut().for_each(|disk| disk.reads_fail = true);
        mend_for(&mut bench, 10);
        assert!(has_gaps(&bench.disks[0]) && alarmed(&bench).is_empty(), "{failing} cannot read");
        assert_eq!(bench.status(0).disk.damaged, [Gaps::PART]);
        bench.disks.iter_mut().for_each(|disk| disk.reads_fail = false);
        mend_for(&mut bench, 3);
        assert!(bench.disks.iter().all(|disk| disk.history == whole && !has_gaps(disk)));
    }
}

#[test]
fn a_gap_that_waits_for_an_absent_replica_holds_up_no_other_and_is_an_alarm_after_ten_minutes() {
    let mut bench = with_history();
    let whole = bench.disks[0].history.clone();
    (0..4).for_each(|index| lose_rows(&mut bench, index, 2..4));
    lose_rows(&mut bench, 0, 4..9);
    bench.kill(4);
    mend_for(&mut bench, 5);
    assert!(bench.disks[0].history == bench.disks[1].history && alarmed(&bench).is_empty());
    bench.step(std::time::Duration::from_secs(600));
    mend_for(&mut bench, 2);
    assert_eq!(alarmed(&bench), [0, 1, 2, 3]);
    bench.start(4, Condition::Witnessed);
    mend_for(&mut bench, 3);
    assert!(bench.disks.iter().all(|disk| disk.history == whole) && alarmed(&bench).is_empty());
}

#[test]
fn lost_history_stays_an_alarm_through_restarts_and_new_disks_until_a_whole_copy_returns() {
    let mut bench = with_history();
    let backup = bench.disks[0].clone();
    (0..5).for_each(|index| lose_rows(&mut bench, index, 5..9));
    mend_for(&mut bench, 1);
    for index in replicas() {
        bench.restore(index, Disk::default());
        mend_for(&mut bench, 9);
        bench.start(index, Condition::Witnessed);
        mend_for(&mut bench, 2);
        assert_eq!((bench.trusted().len(), alarmed(&bench).len()), (5, 5), "after disk {index}");
    }
    let lost = Gap { first: (A, (5, 5)), end: (A, (9, 9)) };
    for (index, disk) in replicas().zip(&bench.disks) {
        assert_eq!((disk.gaps.lock().list(), disk.history.len()), (&[lost][..], 16));
        assert_eq!(bench.status(index).disk.damaged, [""; 0], "no mending is to be waited for");
    }

    bench.restore(0, backup.clone());
    mend_for(&mut bench, 5);
    assert!(bench.disks.iter().all(|disk| disk.history == backup.history && !has_gaps(disk)));
    assert!(alarmed(&bench).is_empty());
}

#[test]
fn a_row_that_no_disk_has_does_not_stop_every_rejoin() {
    let mut bench = Bench::new();
    let early = bench.disks.clone();
    (1..=5).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.wait(200);
    lose_rows(&mut bench, 0, 2..4);
    // Two never had the rows, two have lost their disks, and all four must copy the channel from the fifth.
    for (index, mut disk) in (0..).zip(early).skip(1) {
        disk.image.meta.blank = index > 2;
        bench.restore(index, disk);
    }
    (3..5).for_each(|index| bench.replace(index));
    bench.wait(1000);
    assert!((1..5).all(|index| bench.status(index).trust != Trust::Trusted));
    mend_for_two_seconds(&mut bench);
    bench.wait_until(|bench| replicas().all(|index| bench.status(index).trust == Trust::Trusted));
    assert!(bench.disks.iter().all(has_gaps));
}

#[test]
fn four_empty_disks_do_not_close_a_gap() {
    let mut bench = with_history();
    lose_rows(&mut bench, 0, 5..9);
    let mut empty = Disk::default();
    (empty.image.meta.birth, empty.image.meta.blank) = (HEAD.birth, true);
    (1..5).for_each(|index| bench.restore(index, empty.clone()));
    bench.wait(100);
    mend_for_two_seconds(&mut bench);
    assert!(has_gaps(&bench.disks[0]));
}

#[test]
fn full_disks_refuse_updates_at_once_and_still_take_facts_and_closes() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    (0..2).for_each(|index| set_disk(&mut bench, index, &full));
    bench.advance(0, A, 2);
    bench.wait(200);
    assert!(
        (0..2)
            .all(|index| bench.record(index, A).saved_count() == 2 && bench.record(index, A).tail.is_none())
    );

    (2..5).for_each(|index| set_disk(&mut bench, index, &full));
    bench.wait(100);
    let (step, before) = (bench.next_step(B, 1), bench.now);
    assert_eq!(bench.save(0, B, step.clone()).unwrap_err(), Refusal::DisksFull.into());
    assert_eq!(bench.now, before);
    let facts = vec![Fact::Revocation(bench.peers[&A].state_at(1).unwrap().revocation())];
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    assert_eq!(bench.close(0, A), Ok(2));

    (0..3).for_each(|index| set_disk(&mut bench, index, &DiskStatus::default()));
    bench.wait(100);
    let saved = bench.save(0, B, step).unwrap();
    bench.check(B, &saved);
}

#[test]
fn three_hung_replicas_complete_a_penalty_s_look_with_nothing_flushed() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    bench.wait(200);
    (2..5).for_each(|index| {
        set_disk(&mut bench, index, &DiskStatus { is_hung: true, ..DiskStatus::default() })
    });
    let now = bench.now;
    let replicas = bench.replicas.each_mut().map(|replica| replica.as_mut().unwrap());
    replicas[4].look(now, A, false, 7);
    let mut views = Vec::new();
    for index in (2..5).cycle().take(30) {
        for action in replicas[index].take_effects().now {
            let sent = match action {
                Action::Send(to, message) => Some((to, message)),
                Action::Run(job) => job.run(&bench.signers[index], &Disk::default()).0,
                Action::Notify(Notice::Looked { token: 7, view, .. }) => {
                    views.extend(view);
                    None
                }
                Action::Notify(_) | Action::Mark(_) => None,
            };
            if let Some((Address::Replica(to @ 2..), message)) = sent {
                replicas[usize::from(to)].receive(now, Address::Replica(index as u8), message);
            }
        }
    }
    assert_eq!(Vec::from_iter(views.iter().map(|view| view.saved_count())), [2]);
    assert_eq!(replicas[4].image().channels[&A].saved_count(), 1, "a state was taken without its history");
}

/// Restarts these replicas with no witness, on disks that are full.
fn reboot_full(bench: &mut Bench, full: Range<u8>) {
    for index in full {
        bench.start(index, Condition::Unproven);
        set_disk(bench, index.into(), &DiskStatus { is_full: true, ..DiskStatus::default() });
    }
    bench.wait(1500);
}

#[test]
fn a_full_disk_copies_nothing_while_three_others_have_room() {
    let mut bench = Bench::new();
    reboot_full(&mut bench, 0..1);
    assert_eq!(bench.status(0).trust, Trust::Trusted, "there was nothing to copy");
    (1..4).for_each(|htlcs| bench.advance(0, A, htlcs));
    let facts = vec![Fact::Revocation(bench.peers[&A].state_at(2).unwrap().revocation())];
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    reboot_full(&mut bench, 0..1);
    bench.advance(0, A, 1);
    bench.wait(200);
    assert_eq!((bench.record(0, A).saved_count(), bench.trusted()), (1, vec![1, 2, 3, 4]));
    set_disk(&mut bench, 0, &DiskStatus::default());
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn after_a_blackout_full_disks_copy_a_little_and_not_a_lot() {
    let mut bench = Bench::new();
    bench.connect_only(&[1, 2, 3, 4]);
    (100..1200).for_each(|id| bench.open(channel::ChannelName::of_first_node(id)));
    bench.wait(200);
    bench.connect_only(&[2, 3, 4]);
    bench.advance(0, A, 1);
    replicas().for_each(|index| bench.kill(index));
    bench.heal();
    reboot_full(&mut bench, 0..5);
    assert_eq!((bench.status(0).open, bench.trusted()), (2, vec![1, 2, 3, 4]));
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn a_gap_is_not_given_up_while_two_disks_may_only_be_unmounted() {
    let mut bench = with_history();
    (2..5).for_each(|index| lose_rows(&mut bench, index, 5..9));
    (2..5).for_each(|index| bench.start(index, Condition::Unproven));
    (0..2).for_each(|index| bench.restore(index, Disk::default()));
    bench.wait(100);
    mend_for_two_seconds(&mut bench);
    assert!(bench.disks[2..].iter().all(has_gaps));
}

#[test]
fn checkpoints_that_lag_put_off_values_and_then_updates_but_no_fact_or_freeze() {
    let mut bench = Bench::new();
    (1..4).for_each(|htlcs| bench.advance(0, A, htlcs));
    let set_all = |bench: &mut Bench, is_behind, is_far_behind| {
        let status = DiskStatus { is_behind, is_far_behind, ..DiskStatus::default() };
        (0..5).for_each(|index| set_disk(bench, index, &status));
    };
    set_all(&mut bench, true, false);
    let put = bench.submit(0, Operation::PutValue { id: ValueId(1), bytes: b"value"[..].into() });
    bench.advance(0, A, 1);

    set_all(&mut bench, true, true);
    let facts = vec![Fact::Revocation(bench.peers[&A].state_at(3).unwrap().revocation())];
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    let step = bench.opening(ChannelName::of_first_node(77));
    let update = bench.submit(0, Operation::Update { channel: ChannelName::of_first_node(77), step });
    bench.close(0, A).unwrap();
    bench.wait(200);
    assert!(!bench.has_ended(put) && !bench.has_ended(update));

    set_all(&mut bench, false, false);
    assert!(bench.result(put).is_ok() && bench.result(update).is_ok());
}

#[test]
fn a_full_replica_copies_the_frees_that_it_missed_and_the_rest_once_it_has_room() {
    let mut bench = Bench::new();
    let put = |bench: &mut Bench, id, bytes: &[u8]| {
        bench.run(0, Operation::PutValue { id: ValueId(id), bytes: bytes.into() }).unwrap();
    };
    (0..9).for_each(|id| put(&mut bench, id, b"old"));
    bench.wait(200);
    bench.kill(0);
    (0..9).for_each(|id| put(&mut bench, id, if id == 0 { &b"newer"[..] } else { b"" }));
    bench.wait(5000);
    bench.start(0, Condition::Witnessed);
    set_disk(&mut bench, 0, &DiskStatus { is_full: true, ..DiskStatus::default() });
    bench.wait(2000);
    assert_eq!((bench.status(0).values, bench.status(0).value_bytes), (1, 3));
    set_disk(&mut bench, 0, &DiskStatus::default());
    bench.wait_until(|bench| bench.status(0).value_bytes == 5);
}

#[test]
fn after_a_blackout_a_full_disk_copies_a_few_small_values() {
    let mut bench = Bench::new();
    bench.connect_only(&[1, 2, 3, 4]);
    for id in 0..9 {
        bench.run(0, Operation::PutValue { id: ValueId(id), bytes: b"small"[..].into() }).unwrap();
    }
    replicas().for_each(|index| bench.kill(index));
    bench.heal();
    reboot_full(&mut bench, 0..5);
    assert_eq!((bench.status(0).values, bench.trusted().len()), (9, 5));
}

/// Replicas 0 and 1 are full, and have missed 20 updates of channel `A`.
fn two_full_and_behind() -> Bench {
    let mut bench = Bench::new();
    (0..2).for_each(|index| {
        set_disk(&mut bench, index, &DiskStatus { is_full: true, ..DiskStatus::default() })
    });
    (1..=20).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.wait(200);
    bench
}

fn look(bench: &mut Bench, index: usize) {
    let now = bench.now;
    bench.replicas[index].as_mut().unwrap().look(now, A, true, 1);
    bench.wait(200);
}

#[test]
fn a_close_logs_no_history_on_full_disks_which_mend_it_once_they_have_room() {
    for is_third_full in [false, true] {
        let mut bench = two_full_and_behind();
        set_disk(&mut bench, 2, &DiskStatus { is_full: is_third_full, ..DiskStatus::default() });
        bench.kill(4);
        bench.wait(3000);
        (0..2).for_each(|index| look(&mut bench, index));
        assert_eq!(bench.close(0, A), Ok(20));
        bench.wait(500);
        assert!(bench.disks[..2].iter().all(|disk| disk.rows_written == 0 && !has_gaps(disk)));
        mend_for_two_seconds(&mut bench);
        assert!(
            bench.disks[..2].iter().all(|disk| disk.history == bench.disks[2].history && !has_gaps(disk))
        );
    }
}

#[test]
fn a_look_logs_no_newer_state_on_a_full_disk_while_three_others_have_room() {
    let mut bench = two_full_and_behind();
    look(&mut bench, 0);
    assert_eq!((bench.record(0, A).saved_count(), bench.disks[0].rows_written), (1, 0));
}

#[test]
fn values_are_read_though_three_disks_filled_under_a_put() {
    let mut bench = Bench::new();
    (2..5).for_each(|index| {
        set_disk(&mut bench, index, &DiskStatus { is_full: true, ..DiskStatus::default() })
    });
    // The writer has yet to hear of it.
    bench.submit(0, Operation::PutValue { id: ValueId(1), bytes: b"under way"[..].into() });
    bench.wait(200);
    assert_eq!(replicas().map(|index| bench.status(index).values).sum::<u64>(), 2);
    bench.silence_writers();
    let writer = bench.new_writer();
    let read = bench.run(writer, Operation::ReadValues);
    assert!(read.is_ok(), "{read:?}");
    assert!(replicas().filter(|index| bench.status(*index).values == 1).count() >= MAJORITY);
}

#[test]
fn frees_that_give_a_full_replica_no_room_take_none_of_its_reserve() {
    let put = |bench: &mut Bench, id, bytes: &[u8]| {
        bench.run(0, Operation::PutValue { id: ValueId(id), bytes: bytes.into() })
    };
    let holds =
        |bench: &Bench, id| bench.disks[4].image.values.get(ValueId(id).into()).map(|value| value.len);
    let mut bench = Bench::new();
    (1..=2).for_each(|id| drop(put(&mut bench, id, b"held").unwrap()));
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    (3..5).for_each(|index| set_disk(&mut bench, index, &full));
    bench.wait(1000);
    for (id, bytes) in [(3, &b"missed"[..]), (3, b""), (1, b"")] {
        put(&mut bench, id, bytes).unwrap();
    }
    bench.wait(1000);
    assert_eq!([holds(&bench, 1), holds(&bench, 3)], [Some(0), None]);

    // With a third disk full it is needed, but not at the cost of its reserve.
    set_disk(&mut bench, 2, &full);
    bench.wait(1000);
    put(&mut bench, 4, b"").unwrap();
    (2..5)
        .for_each(|index| set_disk(&mut bench, index, &DiskStatus { is_near_reserve: true, ..full.clone() }));
    put(&mut bench, 2, b"").unwrap();
    assert!(put(&mut bench, 5, b"").is_err());
    assert_eq!(holds(&bench, 5), None);
}

/// An LDK node's start waits for both answers.
#[test]
fn a_new_writer_reads_and_checks_a_secret_beside_two_full_disks_that_missed_it_and_an_absent_replica() {
    let mut bench = two_full_and_behind();
    let revocation = crate::proofs::revoke(&mut bench, A);
    bench.wait(200);
    bench.kill(4);
    bench.wait(4000);
    bench.silence_writers();
    let writer = bench.new_writer();
    for _ in 0..3 {
        bench.run(writer, Operation::Read { channel: A }).unwrap();
        assert_eq!(crate::proofs::check(&mut bench, writer, A, revocation), Verdict::Current);
        bench.wait(3000);
    }
}

#[test]
fn full_disks_call_no_secret_current_that_the_cluster_has_lost() {
    for full in [2, 5] {
        let mut bench = with_history();
        let backups = bench.disks.clone();
        let revocation = crate::proofs::revoke(&mut bench, A);
        bench.silence_writers();
        crate::proofs::roll_back(&mut bench, &backups);
        (0..full).for_each(|index| {
            set_disk(&mut bench, index, &DiskStatus { is_full: true, ..DiskStatus::default() })
        });
        bench.kill(4);
        let writer = bench.new_writer();
        assert_eq!(crate::proofs::check(&mut bench, writer, A, revocation), Verdict::Behind);
    }
}
