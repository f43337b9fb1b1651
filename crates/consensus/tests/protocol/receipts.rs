//! Tails whose receipts were lost.

use channel::{ChannelName, Step};

use crate::bench::prelude::*;
use crate::bench::*;

fn is_receipt(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Settle(_)))
}

fn tails(bench: &Bench, id: ChannelName) -> usize {
    replicas().filter(|index| bench.record(*index, id).tail.is_some()).count()
}

/// Gives the channel a saved HTLC, and returns the step that removes it.
fn removal(bench: &mut Bench, id: ChannelName) -> Step {
    bench.advance(0, id, 1);
    bench.wait(10);
    bench.next_step(id, 0)
}

/// Writer 0 reaches only replica 0 with the step, and nobody hears from that replica.
fn leave_on_one(bench: &mut Bench, step: Step) {
    bench.connect_only(&[0]);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.deliver();
    assert_eq!(tails(bench, A), 1);
}

fn cut_off_writers(bench: &mut Bench) {
    bench.pass_only(|from, _, _| matches!(from, Address::Replica(_)));
}

/// Whether a look by any replica settles the tail of `A`.
fn a_look_settles(bench: &mut Bench, trusted_only: bool) -> bool {
    for replica in bench.replicas.iter_mut().flatten() {
        replica.look(bench.now, A, trusted_only, 0);
    }
    bench.wait(100);
    replicas().any(|index| bench.record(index, A).saved_count() > 2)
}

#[test]
fn a_new_writer_settles_every_tail_that_holds_up_a_deadline_without_being_asked() {
    let mut bench = Bench::new();
    let ids = Vec::from_iter((100..1124).map(ChannelName::of_first_node));
    ids.iter().for_each(|id| bench.open(*id));
    let steps = Vec::from_iter(ids.iter().map(|id| (*id, removal(&mut bench, *id))));
    steps.into_iter().for_each(|(id, step)| drop(bench.save(0, id, step).unwrap()));
    bench.pass_only(|from, _, _| from != Address::Client(0));
    assert!(ids.iter().all(|id| tails(&bench, *id) == 5));
    let new = bench.new_writer();
    bench.wait(1100);
    for id in ids {
        assert!(replicas().all(|index| bench.record(index, id).saved_count() == 3), "{id}");
        bench.advance(new, id, 0);
    }
}

#[test]
fn a_replica_that_missed_a_receipt_gets_it_from_the_same_writer_or_the_next() {
    for restarts in [false, true] {
        let mut bench = Bench::new();
        let step = removal(&mut bench, A);
        bench.pass_only(|_, to, message| to != Address::Replica(4) || !is_receipt(message));
        bench.save(0, A, step).unwrap();
        bench.wait(1000);
        assert_eq!(tails(&bench, A), 1);
        bench.pass_only(move |from, _, _| !restarts || from != Address::Client(0));
        if restarts {
            bench.new_writer();
        }
        bench.wait(300);
        assert_eq!((tails(&bench, A), bench.record(4, A).saved_count()), (0, 3));
    }
}

#[test]
fn a_tail_that_the_first_read_missed_is_saved_once_it_has_spread() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    leave_on_one(&mut bench, step);
    // Replica 0 tells the new writer that it has a tail, and nothing else.
    bench.pass_only(|from, to, message| match from {
        Address::Client(number) => number == 1,
        Address::Replica(0) => {
            to == from || matches!(message.body, Body::Answer(Answer::Pong { .. } | Answer::Unsettled(_)))
        }
        Address::Replica(_) => true,
    });
    bench.new_writer();
    bench.wait(1000);
    assert_eq!(tails(&bench, A), 1);
    bench.pass_only(|from, _, _| from != Address::Client(0));
    bench.wait_until(|bench| replicas().all(|index| bench.record(index, A).saved_count() == 3));
}

#[test]
fn a_look_settles_a_tail_that_three_accept_unless_it_is_invalid() {
    for valid in [true, false] {
        let mut bench = Bench::new();
        let step = removal(&mut bench, A);
        bench.pass_only(|_, to, _| matches!(to, Address::Replica(_)));
        let step = if valid { step } else { with_bad_signature(step) };
        bench.submit(0, Operation::Update { channel: A, step });
        bench.deliver();
        cut_off_writers(&mut bench);
        assert_eq!(tails(&bench, A), 5);
        assert_eq!(a_look_settles(&mut bench, true), valid);
    }
}

#[test]
fn a_replica_that_missed_the_takeover_does_not_keep_a_look_from_settling() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    bench.connect_only(&[1, 2, 3]);
    let new = bench.new_writer();
    bench.save(new, A, step).unwrap();
    cut_off_writers(&mut bench);
    bench.wait_until(|bench| tails(bench, A) == 5);
    assert!(a_look_settles(&mut bench, true));
}

#[test]
fn a_tail_that_was_copied_under_a_later_writer_is_not_settled_by_a_look() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    leave_on_one(&mut bench, step);
    bench.connect_only(&[2, 3, 4]);
    bench.new_writer();
    cut_off_writers(&mut bench);
    bench.wait_until(|bench| tails(bench, A) == 5);
    assert!(!a_look_settles(&mut bench, true));
    let later = bench.disks[2].image.meta.promised.next(1);
    replicas().for_each(|index| bench.request(index, Request::Promise(later)));
    assert!(!a_look_settles(&mut bench, true));
}

#[test]
fn a_tail_that_was_copied_after_a_freeze_is_not_settled_by_a_look() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    leave_on_one(&mut bench, step);
    bench.writers[0] = Writer::new(Role::Operator, 99, bench.now);
    bench.connect_only(&[2, 3, 4]);
    assert_eq!(bench.close(0, A), Ok(1));
    bench.heal();
    bench.wait_until(|bench| tails(bench, A) == 5);
    assert!(!a_look_settles(&mut bench, true));
}

/// Their old disks have forgotten the later writer, who may have saved a rival.
#[test]
fn doubted_replicas_do_not_settle_a_tail() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    let old = bench.disks.clone();
    leave_on_one(&mut bench, step);
    bench.connect_only(&[1, 2, 3]);
    bench.new_writer();
    bench.writers.fill_with(|| Writer::new(Role::Operator, 99, Time::ZERO));
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    [1, 2].into_iter().for_each(|index| bench.restore(index, old[usize::from(index)].clone()));
    bench.heal();
    bench.wait_until(|bench| tails(bench, A) == 3);
    assert!(!a_look_settles(&mut bench, false));
}

#[derive(Clone, Copy, Debug)]
enum Then {
    AWriterComesAndGoes,
    /// The same, and no replica hears from another until the next event.
    AWriterComesUnheard,
    AllStart(Condition),
}

/// The number that a look finds saved, when the receipt of update 2 was lost.
fn found_saved(events: &[Then]) -> Option<u64> {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    bench.wait(100);
    let settles = |request: &Request| matches!(request, Request::Settle(_) | Request::Unsettled);
    bench.pass_only(move |_, _, message| !is_request(message, settles));
    bench.advance(0, A, 0);
    for &event in events {
        bench.silence_writers();
        bench.pass_only(move |_, _, message| {
            let is_look = is_request(message, |request| matches!(request, Request::Look { .. }));
            !(is_request(message, settles) || is_look && matches!(event, Then::AWriterComesUnheard))
        });
        if let Then::AllStart(condition) = event {
            replicas().for_each(|index| bench.kill(index));
            replicas().for_each(|index| bench.start(index, condition));
            bench.wait_until(|bench| bench.trusted().len() == 5);
        } else {
            bench.new_writer();
        }
        bench.wait(100);
    }
    bench.silence_writers();
    bench.heal();
    bench.replicas[0].as_mut().unwrap().look(bench.now, A, true, 0);
    bench.wait(1000);
    bench.record(0, A).saved.as_ref().unwrap().holder_number()
}

#[test]
fn a_look_finds_an_update_saved_though_a_later_writer_has_come_and_gone() {
    assert_eq!(found_saved(&[Then::AWriterComesUnheard]), Some(2));
}

#[test]
fn a_look_finds_that_update_saved_after_the_replicas_have_restarted() {
    for start in [Condition::Witnessed, Condition::Unproven].map(Then::AllStart) {
        let writer = Then::AWriterComesAndGoes;
        for events in [&[writer, start][..], &[start, writer], &[start, writer, start]] {
            assert_eq!(found_saved(events), Some(2), "{events:?}");
        }
    }
}

#[test]
fn also_if_they_restart_in_the_moment_of_the_takeover() {
    for start in [Condition::Witnessed, Condition::Unproven].map(Then::AllStart) {
        let writer = Then::AWriterComesUnheard;
        for events in [&[writer, start][..], &[start, writer, start]] {
            assert_eq!(found_saved(events), Some(2), "{events:?}");
        }
    }
}

#[test]
fn three_shares_under_two_vectors_settle_nothing() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    let let_update_reach = |bench: &mut Bench, some: &'static [u8]| {
        bench.pass_only(move |_, to, message| match message.body {
            Body::Request(Request::Update(..)) => some.iter().any(|one| to == Address::Replica(*one)),
            Body::Request(Request::Look { .. } | Request::Unsettled) => false,
            _ => true,
        });
        bench.wait(2000);
    };
    leave_on_one(&mut bench, step);
    let_update_reach(&mut bench, &[]);
    bench.kill(4);
    bench.start(4, Condition::Unproven);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let_update_reach(&mut bench, &[1, 2]);
    assert!((0..3).all(|index| bench.record(index, A).shares != Shares::default()));
    bench.silence_writers();
    bench.new_writer();
    bench.wait(100);
    bench.silence_writers();
    replicas().for_each(|index| bench.kill(index));
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.heal();
    bench.wait(1000);
    assert!(!a_look_settles(&mut bench, true));
}

/// One look outlasts the disk of a replica that has answered it. No three replicas ever hold the tail together.
#[test]
fn a_look_does_not_count_the_acceptance_of_a_disk_that_has_been_replaced() {
    let mut bench = Bench::new();
    let step = removal(&mut bench, A);
    // Only replica 0 looks, and nobody copies the tail.
    let let_look_reach = |bench: &mut Bench, peer: u8| {
        bench.pass_only(move |from, to, message| {
            let [looker, replaced] = [0, 1].map(Address::Replica);
            match message.body {
                Body::Request(Request::Update(..)) => to == looker || to == replaced,
                Body::Request(Request::Look { .. }) => {
                    from == looker && (to == looker || to == Address::Replica(peer))
                }
                Body::Request(Request::Page { .. } | Request::Fetch(_)) => {
                    from == replaced && to != looker && peer != 2
                }
                _ => true,
            }
        });
    };
    let_look_reach(&mut bench, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(10);
    bench.silence_writers();
    let is_update = |message: &Message| is_request(message, |request| matches!(request, Request::Update(..)));
    let (writer, _, late) = bench.held.iter().find(|(.., held)| is_update(held)).unwrap().clone();
    bench.replicas[0].as_mut().unwrap().look(bench.now, A, true, 0);
    bench.wait(10);
    assert_eq!(tails(&bench, A), 2);

    let_look_reach(&mut bench, 0);
    bench.restore(1, Disk::default());
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!(tails(&bench, A), 1);
    bench.replicas[2].as_mut().unwrap().receive(bench.now, writer, late);
    let_look_reach(&mut bench, 2);
    bench.wait(5000);
    assert_eq!((tails(&bench, A), bench.record(0, A).saved_count()), (2, 2));
}
