//! What a read or a refusal tells the node of an update that only a minority holds stays true.

use std::{cell::Cell, sync::Arc, time::Duration};

use channel::{ChannelName, ChannelState, Invalid, Step};

use crate::bench::prelude::*;
use crate::{
    bench::*,
    proofs::{Rollback, bring_back, dismiss, rollback},
};

const OUT_OF_ORDER: Error = Error::Refused(Refusal::Invalid(Invalid::OutOfOrder));

/// The step reaches only replicas 0 and 1, and its writer dies. They are then cut off.
pub(super) fn strand(bench: &mut Bench, channel: ChannelName, step: Step) {
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
        (_, Address::Replica(2..)) => !is_request(message, |r| matches!(r, Request::Update(..))),
        _ => true,
    });
    bench.submit(0, Operation::Update { channel, step });
    bench.wait(200);
    bench.silence_writers();
    assert!(bench.record(0, channel).tail.is_some());
    bench.connect_only(&[2, 3, 4]);
}

/// Two versions of the next step. The peer goes on from the second.
pub(super) fn rivals(bench: &mut Bench) -> [Step; 2] {
    let before = bench.peers[&A].clone();
    let first = bench.next_step(A, 1);
    bench.peers.insert(A, before);
    [first, bench.next_step(A, 2)]
}

pub(super) fn restart(bench: &mut Bench) -> usize {
    bench.silence_writers();
    bench.new_writer()
}

pub(super) fn read(bench: &mut Bench, writer: usize) -> Arc<ChannelState> {
    match bench.run(writer, Operation::Read { channel: A }) {
        Ok(Reply::Channel(view)) => view.current().unwrap().clone(),
        other => panic!("{other:?}"),
    }
}

fn save_after(bench: &mut Bench, writer: usize, follows: u64, step: &Step) -> Result<Saved, Error> {
    match bench.run(
        writer,
        Operation::UpdateWith {
            channel: A,
            statement: writer::Order::Follows(follows).into(),
            step: step.clone(),
        },
    )? {
        Reply::Saved(saved) => Ok(saved),
        other => panic!("{other:?}"),
    }
}

/// All five have had time to copy from each other, and a new writer has taken up whatever they hold.
pub(super) fn number_in_the_end(bench: &mut Bench) -> u64 {
    bench.heal();
    bench.wait(1000);
    let writer = restart(bench);
    let number = read(bench, writer).holder_number().unwrap();
    assert_eq!(bench.close(writer, A), Ok(number));
    number
}

#[test]
fn a_step_that_a_read_has_shown_outlasts_the_replicas_that_held_it() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    // Replica 1 is heard by the writer, and copied from by nobody.
    bench.pass_only(|from, to, _| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => from == to || from.min(to) > 1,
        _ => [0, 4].iter().all(|away| ![from, to].contains(&Address::Replica(*away))),
    });
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).holder_number(), Some(1));
    bench.connect_only(&[2, 3, 4]);
    let writer = restart(&mut bench);
    assert_eq!(read(&mut bench, writer).holder_number(), Some(1));
}

#[test]
fn a_step_that_a_read_has_not_shown_never_appears() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).holder_number(), Some(0));
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn nor_does_one_whose_absence_a_refusal_has_shown() {
    let mut bench = Bench::new();
    let [first, second] = [1, 2].map(|htlcs| bench.next_step(A, htlcs));
    strand(&mut bench, A, first);
    let writer = bench.new_writer();
    assert!(matches!(bench.save(writer, A, second), Err(Error::Refused(Refusal::Invalid(_)))));
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn a_read_waits_for_a_step_whose_caller_has_given_up() {
    let mut bench = Bench::new();
    bench.pass_only(|_, to, message| {
        to == Address::Replica(4)
            || !is_request(message, |r| matches!(r, Request::Update(..) | Request::Changes(_)))
    });
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step), Err(Error::Unknown));
    assert_eq!(bench.run(0, Operation::Read { channel: A }).unwrap_err(), Refusal::NoMajority.into());
    bench.heal();
    assert_eq!(read(&mut bench, 0).holder_number(), Some(1));
}

#[test]
fn a_step_that_follows_an_update_which_was_never_saved_is_refused() {
    let mut bench = Bench::new();
    let [lost, next] = rivals(&mut bench);
    strand(&mut bench, A, lost);
    let writer = bench.new_writer();
    assert_eq!(save_after(&mut bench, writer, 1, &next), Err(OUT_OF_ORDER));
    let seq = read(&mut bench, writer).seq;
    assert_eq!(save_after(&mut bench, writer, seq, &next).unwrap().seq, seq + 1);
}

#[test]
fn a_read_that_all_five_answer_saves_nothing() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let writer = restart(&mut bench);
    assert_eq!(read(&mut bench, writer).seq, 1);
    assert!(replicas().all(|index| bench.record(index, A).veto.is_none()));
}

#[test]
fn reads_beside_absent_replicas_change_no_seq_and_no_answer() {
    let mut bench = Bench::new();
    let [newest, next] = [1, 2].map(|htlcs| bench.next_step(A, htlcs));
    let answer = save_after(&mut bench, 0, 0, &newest).unwrap();
    bench.connect_only(&[2, 3, 4]);
    for _ in 0..3 {
        let writer = restart(&mut bench);
        assert_eq!(read(&mut bench, writer).seq, 1);
        assert_eq!(save_after(&mut bench, writer, 0, &newest), Ok(answer.clone()));
    }
    let writer = restart(&mut bench);
    let saved = save_after(&mut bench, writer, 1, &next).unwrap();
    bench.check(A, &saved);
    assert_eq!(saved.seq, 2);
}

#[test]
fn nor_the_answer_to_an_opening() {
    let mut bench = Bench::new();
    let (id, opening) = (ChannelName::of_first_node(0xc), bench.opening(ChannelName::of_first_node(0xc)));
    let answer = bench.save(0, id, opening.clone()).unwrap();
    bench.connect_only(&[2, 3, 4]);
    for _ in 0..2 {
        let writer = restart(&mut bench);
        bench.run(writer, Operation::Read { channel: id }).unwrap();
        assert_eq!(bench.save(writer, id, opening.clone()), Ok(answer.clone()));
    }
}

#[test]
fn a_step_that_a_read_has_not_shown_can_be_sent_again() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step.clone());
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 0);
    assert_eq!(save_after(&mut bench, writer, 0, &step).unwrap().seq, 1);
    assert_eq!(number_in_the_end(&mut bench), 1);
}

/// Its step would lie past the later writer's update, where that writer has no reason to look or to veto.
#[test]
fn a_slow_read_does_not_let_a_replaced_writer_build_on_its_successors_update() {
    let mut bench = Bench::new();
    let [first, second] = [1, 2].map(|htlcs| bench.next_step(A, htlcs));
    let earlier = restart(&mut bench);
    let node = Address::Client(earlier as u64);
    bench.pass_only(move |from, to, _| from != node || matches!(to, Address::Replica(0 | 2)));
    bench.submit(earlier, Operation::Update { channel: A, step: second });
    bench.wait(10);

    bench.pass_only(move |from, to, _| match (from, to) {
        _ if from == node || to == node => false,
        (Address::Replica(0), _) | (_, Address::Replica(0)) => from == to,
        (Address::Client(_), Address::Replica(1)) => false,
        _ => true,
    });
    let later = bench.new_writer();
    bench.save(later, A, first).unwrap();
    assert_eq!(read(&mut bench, later).seq, 1);
    bench.wait_until(|bench| bench.record(1, A).saved_count() == 2);

    // Replica 1 has copied the update, and now forgets that its peers have told it of the later writer.
    let is_aside = move |party| party == node || matches!(party, Address::Replica(0 | 1));
    bench.pass_only(move |from, to, _| is_aside(from) == is_aside(to));
    bench.start(1, Condition::Witnessed);
    bench.held.retain(|(from, to, _)| *from == node && *to == Address::Replica(1));
    bench.deliver_held();
    bench.wait(200);
    assert_eq!(number_in_the_end(&mut bench), 1);
}

#[test]
fn a_veto_that_one_replica_holds_decides_nothing() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let writer = bench.new_writer();
    let copies = |request: &Request| matches!(request, Request::Changes(_) | Request::Fetch(_));
    bench.pass_only(move |from, to, message| match (from, to) {
        (Address::Replica(0 | 1), _) | (_, Address::Replica(0 | 1)) => false,
        (_, Address::Replica(2 | 3)) if is_request(message, |r| matches!(r, Request::Veto { .. })) => false,
        _ => !is_request(message, copies),
    });
    bench.submit(writer, Operation::Read { channel: A });
    bench.wait_until(|bench| bench.record(4, A).veto.is_some());
    bench.silence_writers();
    bench.pass_only(move |_, _, message| !is_request(message, copies));
    let writer = bench.new_writer();
    bench.wait(500);
    assert_eq!(read(&mut bench, writer).seq, 0);
    bench.connect_only(&[0, 1, 2]);
    let writer = restart(&mut bench);
    assert_eq!(read(&mut bench, writer).seq, 0);
}

#[test]
fn a_veto_outlasts_an_invalid_step_and_the_disks_that_took_it() {
    let mut bench = Bench::new();
    let [lost, next] = rivals(&mut bench);
    strand(&mut bench, A, lost);
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 0);
    assert!(bench.save(writer, A, with_bad_signature(next)).is_err());
    bench.kill(0);
    bench.connect_only(&[1, 2, 3, 4]);
    for index in 2..5 {
        bench.restore(index, Disk::default());
        bench.wait_until(|bench| bench.status(index).trust == Trust::Trusted);
    }
    bench.start(0, Condition::Witnessed);
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn a_step_that_may_be_late_replaces_no_commitment_under_any_writer() {
    let mut bench = Bench::new();
    let [late, anew] = rivals(&mut bench);
    bench.save(0, A, anew.clone()).unwrap();
    let halves = [Step { holder: None, ..late.clone() }, Step { counterparty: None, ..late.clone() }];
    for is_cold in [false, true] {
        let writer = if is_cold { restart(&mut bench) } else { 0 };
        let mut send = |step: &Step| {
            bench.run(
                writer,
                Operation::UpdateWith {
                    channel: A,
                    statement: writer::Order::Unknown.into(),
                    step: step.clone(),
                },
            )
        };
        halves.iter().chain([&late]).for_each(|step| assert_eq!(send(step).unwrap_err(), OUT_OF_ORDER));
        assert!(matches!(send(&anew), Ok(Reply::Saved(Saved { seq: 1, .. }))));
    }
}

#[test]
fn the_order_of_a_commitments_htlcs_does_not_make_it_another() {
    let mut bench = Bench::new();
    let mut step = bench.next_step(A, 12);
    let answer = bench.save(0, A, step.clone()).unwrap();
    for turn in 0..11 {
        let ours = &mut Arc::make_mut(step.holder.as_mut().unwrap()).commitment;
        let theirs = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
        [ours, theirs].into_iter().for_each(|commitment| Arc::make_mut(&mut commitment.htlcs).rotate_left(1));
        if turn == 10 {
            bench.close(0, A).unwrap();
        }
        assert_eq!(bench.save(0, A, step.clone()), Ok(answer.clone()), "{turn}");
    }
}

#[test]
fn an_opening_that_a_read_has_not_shown_never_appears() {
    let mut bench = Bench::new();
    let (channel, opening) =
        (ChannelName::of_first_node(0xc), bench.opening(ChannelName::of_first_node(0xc)));
    strand(&mut bench, channel, opening);
    let writer = bench.new_writer();
    let unknown = Error::from(Refusal::from(Invalid::UnknownChannel));
    assert_eq!(bench.run(writer, Operation::Read { channel }).unwrap_err(), unknown);
    bench.heal();
    bench.wait(1000);
    let writer = restart(&mut bench);
    let later = bench.run(writer, Operation::Read { channel });
    assert_eq!(later.err(), Some(unknown));
}

/// Our newest commitment's number and whether it is marked as undecided, in a read and in a list.
fn shown_to(bench: &mut Bench, client: usize) -> [(u64, bool); 2] {
    let Ok(Reply::Channel(view)) = bench.run(client, Operation::Read { channel: A }) else { panic!() };
    let Ok(Reply::List(page)) = bench.run(client, Operation::List { from: A, limit: 1 }) else { panic!() };
    let read = (view.current().unwrap().holder_number().unwrap(), view.is_undecided);
    [read, (page[0].holder_number.unwrap(), page[0].is_undecided)]
}

#[test]
fn lists_and_an_operators_reads_show_nothing_undecided_as_saved() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    bench.pass_only(|from, to, message| {
        let is_away = |address| matches!(address, Address::Replica(0 | 4));
        !is_away(from) && !is_away(to) && !is_request(message, |r| matches!(r, Request::Fetch(_)))
    });
    bench.writers.push(Writer::new(Role::Operator, 99, bench.now));
    bench.run(1, Operation::Connect).unwrap();
    assert_eq!(shown_to(&mut bench, 1), [(1, true); 2]);
    assert!(bench.record(2, A).tail.is_none());
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 1);
    bench.wait(100);
    assert_eq!(shown_to(&mut bench, 1), [(1, false); 2]);
}

#[test]
fn a_read_for_which_full_disks_can_flush_no_veto_says_so() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let writer = bench.new_writer();
    for is_full in [true, false] {
        for replica in bench.replicas[2..].iter_mut().flatten() {
            replica.set_disk(DiskStatus { is_full, ..DiskStatus::default() }, &Gaps::default());
        }
        bench.wait(500);
        assert_eq!(shown_to(&mut bench, writer)[0], (0, is_full));
    }
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn reads_and_refusals_start_no_second_history_on_restored_stores() {
    read_on_restored_stores_after(Duration::ZERO);
    read_on_restored_stores_after(PROOF_WAIT + Duration::from_secs(1));
}

fn read_on_restored_stores_after(time: Duration) {
    let Rollback { mut bench, writer, newest, .. } = rollback();
    bench.idle(time);
    bench.connect_only(&[0, 1, 2, 3]);
    assert_eq!(read(&mut bench, writer).seq, 0);
    let step = bench.next_step(A, 1);
    assert!(save_after(&mut bench, writer, 1, &step).is_err());
    assert!(replicas().all(|index| bench.record(index, A).states().all(|state| state.seq == 0)));
    bench.heal();
    bring_back(&mut bench, &newest, 0..5);
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn a_step_that_a_read_has_not_shown_just_after_a_blackout_never_appears() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).holder_number(), Some(0));
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn one_full_disk_beside_two_absent_replicas_lets_no_read_show_an_unsaved_step() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    bench.connect_only(&[2, 3, 4]);
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    bench.replicas[2].as_mut().unwrap().set_disk(full, &Gaps::default());
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(1000);
    for is_new in [false, true] {
        let writer = if is_new { restart(&mut bench) } else { 0 };
        let Ok(Reply::Channel(view)) = bench.run(writer, Operation::Read { channel: A }) else { panic!() };
        assert!(view.is_undecided && view.awaits_replica && view.states().all(|state| state.seq == 0));
    }
}

#[test]
fn no_read_overtakes_a_step_just_after_a_blackout() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    bench.connect_only(&[2, 3, 4]);
    let (writer, step) = (restart(&mut bench), bench.next_step(A, 1));
    bench.submit(writer, Operation::Read { channel: A });
    bench.submit(writer, Operation::Update { channel: A, step });
    bench.pass_only(|from, to, message| {
        let is_away = |address| matches!(address, Address::Replica(0 | 1));
        !is_away(from) && !is_away(to) && !is_request(message, |r| matches!(r, Request::Update(..)))
    });
    let ticket = bench.submit(writer, Operation::Read { channel: A });
    bench.wait(1000);
    assert!(!bench.has_ended(ticket));
    bench.connect_only(&[2, 3, 4]);
    assert!(matches!(bench.result(ticket), Ok(Reply::Channel(view)) if view.current().unwrap().seq == 1));
}

/// A read that all five have answered, and the disks that hold the step which it has not shown.
pub(super) fn read_past_old_disks() -> (Bench, [Disk; 2]) {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let old = [0, 1].map(|index| bench.disks[index].clone());
    (0..2).for_each(|index| bench.restore(index, Disk::default()));
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    bench.wait(500);
    assert_eq!(read(&mut bench, writer).holder_number(), Some(0));
    assert!(bench.record(2, A).veto.is_none());
    (bench, old)
}

#[test]
fn a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk() {
    for (count, rejoin_ms) in [(1, 0), (2, 0), (2, 5000)] {
        let (mut bench, old) = read_past_old_disks();
        (0..count).zip(old).for_each(|(index, disk)| bench.restore(index, disk));
        bench.pass_only(|_, _, message| !is_request(message, |r| matches!(r, Request::Page { .. })));
        bench.wait(rejoin_ms);
        assert_eq!(number_in_the_end(&mut bench), 0, "{count} disks, {rejoin_ms} ms");
    }
}

/// Starts these disks in a blackout, and the other replicas on their own that much later.
pub(super) fn black_out_with(bench: &mut Bench, disks: &[Disk], others_after_ms: u64) {
    replicas().for_each(|index| bench.kill(index));
    (0..).zip(disks).for_each(|(index, disk)| bench.restore(index, disk.clone()));
    bench.start(2, Condition::Unproven);
    bench.wait(others_after_ms);
    for index in replicas().skip(disks.len()).filter(|index| *index != 2) {
        bench.start(index, Condition::Unproven);
    }
    bench.wait(1000);
    (0..disks.len() as u8).for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

#[test]
fn nor_in_a_blackout() {
    for (count, others_after_ms, blackouts_before) in [(1, 0, 0), (2, 0, 0), (1, 3000, 0), (2, 3000, 2)] {
        let (mut bench, old) = read_past_old_disks();
        (0..blackouts_before).for_each(|_| black_out_with(&mut bench, &[], 0));
        black_out_with(&mut bench, &old[..count], others_after_ms);
        assert_eq!(number_in_the_end(&mut bench), 0, "{count} disks, {others_after_ms} ms");
    }
}

/// The cluster may then have resumed on four images, and this be the last disk with a saved update.
#[test]
fn it_can_if_the_slot_was_lost_in_an_earlier_blackout_but_only_until_the_channels_next_step() {
    for has_moved in [false, true] {
        let before = Bench::new().peers[&A].clone();
        let (mut bench, [old, _]) = read_past_old_disks();
        let unshown = old.image.channels[&A].tail.as_ref().unwrap().state.digest;
        if has_moved {
            bench.peers.insert(A, before);
            bench.advance(1, A, 2);
        }
        black_out_with(&mut bench, &[Disk::default()], 0);
        black_out_with(&mut bench, &[old], 0);
        let writer = restart(&mut bench);
        assert_eq!(read(&mut bench, writer).digest == unshown, !has_moved);
    }
}

/// This is a limit: the step may have been saved, and the word false.
#[test]
fn it_can_with_a_real_disk_whose_contest_the_operator_has_dismissed() {
    let mut bench = Bench::new();
    let (images, step) = (bench.disks.clone(), bench.next_step(A, 1));
    strand(&mut bench, A, step);
    let real = bench.disks[0].clone();
    bench.heal();
    black_out_with(&mut bench, &images[..2], 0);
    let writer = bench.new_writer();
    bench.wait(500);
    assert_eq!(read(&mut bench, writer).holder_number(), Some(0));
    bench.restore(0, real);
    dismiss(&mut bench, 0);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!(number_in_the_end(&mut bench), 1);
}

/// Power is cut as commitment 0 is revoked. Whole images run, and the real machines return one at a time.
fn return_beside_images(on_images: impl FnOnce(&mut Bench)) -> Bench {
    let mut bench = Bench::new();
    let (images, step) = (bench.disks.clone(), bench.next_step(A, 1));
    assert!(bench.save(0, A, step).unwrap().secret.is_some());
    bench.silence_writers();
    let real = bench.disks.clone();
    assert!(real.iter().all(|disk| disk.image.channels[&A].tail.is_some()));
    replicas().zip(images).for_each(|(index, image)| bench.restore(index, image));
    on_images(&mut bench);
    for (index, disk) in replicas().zip(real) {
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.restore(index, disk);
        dismiss(&mut bench, index);
    }
    bench.wait(1000);
    bench
}

#[test]
fn real_disks_keep_their_last_update_beside_images_that_no_node_has_read() {
    let mut bench = return_beside_images(|_| ());
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).holder_number(), Some(1));
}

#[test]
fn real_disks_keep_their_last_update_beside_images_that_a_node_has_connected_to() {
    let mut bench = return_beside_images(|bench| {
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.new_writer();
    });
    let writer = restart(&mut bench);
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn a_saved_update_that_is_a_tail_everywhere_outlasts_every_rejoin() {
    for (rolled_back, rebooted) in [(0..0, 0..2), (0..0, 0..5), (0..2, 0..3)] {
        let mut bench = Bench::new();
        let before = bench.disks.clone();
        bench.pass_only(|from, to, message| {
            let is_away = |address| matches!(address, Address::Replica(3..));
            !is_away(from) && !is_away(to) && !is_request(message, |r| matches!(r, Request::Settle(_)))
        });
        let step = bench.next_step(A, 1);
        assert!(bench.save(0, A, step).unwrap().secret.is_some());
        bench.silence_writers();
        bench.held.clear();
        assert!(bench.record(2, A).tail.is_some());
        // Without a later writer no rejoin drops anything.
        let later = bench.disks[2].image.meta.promised.next(1);
        replicas().for_each(|index| bench.request(index, Request::Promise(later)));
        rolled_back.for_each(|index: usize| bench.disks[index] = before[index].clone());
        rebooted.for_each(|index| bench.start(index, Condition::Unproven));
        bench.pass_only(|_, _, message| !is_request(message, |r| matches!(r, Request::Changes(_))));
        bench.wait_until(|bench| bench.trusted().len() == 5);
        let writer = bench.new_writer();
        assert_eq!(read(&mut bench, writer).holder_number(), Some(1));
    }
}

#[test]
fn a_rejoin_that_three_trusted_replicas_serve_copies_no_tail_from_a_doubted_one() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    bench.kill(1);
    bench.start(0, Condition::Unproven);
    // Replica 0 stays doubted, and replica 4 is asked for a page only after replica 0 has sent its own.
    let has_answered = Cell::new(false);
    bench.pass_only(move |from, to, message| match (from, to, &message.body) {
        (Address::Replica(0), _, Body::Request(Request::Page { .. })) => false,
        (Address::Replica(0), _, Body::Answer(Answer::Page(_))) => {
            has_answered.set(true);
            true
        }
        (_, Address::Replica(4), Body::Request(Request::Page { .. })) => has_answered.take(),
        _ => true,
    });
    bench.wait(500);
    bench.restore(1, Disk::default());
    bench.wait_until(|bench| bench.trusted() == [1, 2, 3, 4]);
    bench.wait(1000);
    assert_eq!(Vec::from_iter(replicas().filter(|index| bench.record(*index, A).tail.is_some())), [0]);
}

#[test]
fn a_new_writer_does_not_take_one_replicas_word_for_where_a_channel_stands() {
    let mut bench = Bench::new();
    let is_copying = |message: &Message| {
        is_request(message, |r| matches!(r, Request::Changes(_) | Request::Fetch(_) | Request::Look { .. }))
    };
    bench.connect_only(&[1, 2, 3, 4]);
    bench.advance(0, A, 1);
    bench.wait(100);
    bench.silence_writers();
    bench.pass_only(move |_, to, message| {
        !is_copying(message)
            && (to == Address::Replica(0) || !is_request(message, |r| matches!(r, Request::Read { .. })))
    });
    let (writer, step) = (bench.new_writer(), bench.next_step(A, 2));
    let ticket = bench.submit(writer, Operation::Update { channel: A, step });
    bench.wait(1000);
    assert_eq!(bench.record(0, A).saved_count(), 1, "the scene is not set");
    bench.heal();
    let Ok(Reply::Saved(saved)) = bench.result(ticket) else { panic!("the step was judged by an old state") };
    bench.check(A, &saved);
}
