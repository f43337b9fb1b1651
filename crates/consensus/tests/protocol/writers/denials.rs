//! A read denies a step or a channel only if nothing can bring it back.

use channel::{ChannelName, Step};

use super::tails::{black_out_with, number_in_the_end, read, read_past_old_disks, restart, rivals, strand};
use crate::bench::prelude::*;
use crate::{bench::*, full_replicas::fill};

const C: ChannelName = ChannelName::of_first_node(0xc);

fn is_update(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Update(..)))
}

/// A dead writer's step is on replica 0 alone, whose copies of it are late. Returns the next writer, which hears replica 0
/// last, and a badly signed step for the same place.
fn with_late_copies() -> (Bench, usize, Step) {
    let mut bench = Bench::new();
    let [lone, rival] = rivals(&mut bench);
    bench.pass_only(|from, to, message| {
        !is_late(from, to, message) && (!is_update(message) || to == Address::Replica(0))
    });
    bench.submit(0, Operation::Update { channel: A, step: lone });
    bench.wait(200);
    let writer = restart(&mut bench);
    (bench, writer, with_bad_signature(rival))
}

fn is_late(from: Address, to: Address, message: &Message) -> bool {
    matches!((from, to), (Address::Replica(0), Address::Replica(1..)))
        && matches!(message.body, Body::Answer(Answer::Copies { .. } | Answer::Record { .. }))
}

/// The step takes the lone one's place on replica 0, and is dropped there.
fn overwrite(bench: &mut Bench, writer: usize, step: Step) -> Ticket {
    bench.pass_only(|from, to, message| match &message.body {
        Body::Answer(Answer::Tip { .. } | Answer::Unsettled(_)) => from != Address::Replica(0),
        Body::Request(Request::Veto { .. }) => false,
        _ => !is_late(from, to, message),
    });
    let ticket = bench.submit(writer, Operation::Update { channel: A, step });
    bench.wait_until(|bench| replicas().all(|index| bench.record(index, A).tail.is_none()));
    bench.pass_only(|from, to, message| !is_late(from, to, message));
    ticket
}

fn number_once_the_copies_arrive(bench: &mut Bench) -> u64 {
    bench.silence_writers();
    bench.heal();
    bench.deliver_held();
    number_in_the_end(bench)
}

#[test]
fn a_step_that_an_invalid_one_has_hidden_from_a_read_never_appears() {
    let (mut bench, writer, bad) = with_late_copies();
    let ticket = overwrite(&mut bench, writer, bad);
    bench.deliver_held();
    assert!(matches!(bench.result(ticket), Err(Error::Refused(Refusal::Invalid(_)))));
    assert_eq!(read(&mut bench, writer).seq, 0);
    assert_eq!(number_once_the_copies_arrive(&mut bench), 0);
}

#[test]
fn nor_if_the_invalid_steps_writer_dies_before_its_veto() {
    let (mut bench, writer, bad) = with_late_copies();
    overwrite(&mut bench, writer, bad);
    let writer = restart(&mut bench);
    assert_eq!(read(&mut bench, writer).seq, 0);
    assert_eq!(number_once_the_copies_arrive(&mut bench), 0);
}

#[test]
fn a_denied_step_does_not_come_back_with_an_old_disk_in_a_zone_that_is_cut_off() {
    let neighbours: [fn(&mut Bench, Disk); 4] = [
        |_, _| (),
        |bench, _| bench.start(1, Condition::Unproven),
        |bench, _| bench.restore(1, Disk::default()),
        |bench, old| bench.restore(1, old),
    ];
    for (case, treat_neighbour) in neighbours.into_iter().enumerate() {
        let (mut bench, [old, other]) = read_past_old_disks();
        bench.pass_only(|from, to, _| match (from, to) {
            (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
            _ => false,
        });
        bench.wait(2000);
        bench.restore(0, old);
        treat_neighbour(&mut bench, other);
        bench.wait(4000);
        assert_eq!(bench.trusted().len(), if case == 0 { 4 } else { 3 });
        assert_eq!(number_in_the_end(&mut bench), 0, "{case}");
    }
}

#[test]
fn nor_with_the_copy_that_a_backup_beside_it_has_taken() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let old = bench.disks[0].clone();
    (0..2).for_each(|index| bench.restore(index, Disk::default()));
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.wait(500);
    // It is of the replica's present store, and knows neither the step nor the writer that denies it.
    let backup = bench.disks[1].clone();
    let writer = bench.new_writer();
    bench.wait(500);
    assert_eq!(read(&mut bench, writer).seq, 0);

    bench.pass_only(|from, to, _| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
        _ => false,
    });
    bench.wait(2000);
    bench.restore(0, old);
    bench.restore(1, backup);
    bench.wait(4000);
    assert!(bench.record(1, A).tail.is_some(), "the scene is not set");
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn full_disks_deny_no_opening_that_they_cannot_veto() {
    let mut bench = Bench::new();
    let opening = bench.opening(C);
    strand(&mut bench, C, opening);
    let writer = bench.new_writer();
    fill(&mut bench, 2..5);
    assert_eq!(bench.run(writer, Operation::Read { channel: C }).err(), Some(Refusal::DisksFull.into()));
}

/// The stores hold what they would if the step had never been saved, so no rule may drop it from an old disk here.
#[test]
fn a_real_disk_that_returns_in_a_blackout_keeps_the_update_that_images_have_denied() {
    let mut bench = Bench::new();
    let (images, step) = (bench.disks.clone(), bench.next_step(A, 1));
    assert!(bench.save(0, A, step).unwrap().secret.is_some());
    bench.silence_writers();
    let real = bench.disks[0].clone();
    bench.disks = images;
    black_out_with(&mut bench, &[Disk::default()], 0);
    let writer = bench.new_writer();
    bench.wait(500);
    assert_eq!(read(&mut bench, writer).seq, 0);

    black_out_with(&mut bench, &[real], 0);
    assert_eq!(number_in_the_end(&mut bench), 1);
}
