//! What a replica or a writer that returns costs the updates.

use std::{cell::Cell, rc::Rc, time::Duration};

use channel::ChannelName;
use quorumwatch_quorum::*;

use crate::bench::*;

fn is_update(request: &Request) -> bool {
    matches!(request, Request::Update(..))
}

#[test]
fn when_one_zone_wakes_as_another_stops_it_asks_the_peer_that_can_answer() {
    let mut bench = Bench::new();
    let ids = (100..120).map(ChannelName::of_first_node);
    ids.clone().for_each(|id| bench.open(id));
    bench.connect_only(&[2, 3, 4]);
    ids.clone().for_each(|id| bench.advance(0, id, 1));
    bench.wait(10);
    // With no listings, each channel is fetched only when its update waits for it.
    let is_inside = |address| !matches!(address, Address::Replica(2 | 3));
    bench.pass_only(move |from, to, message| {
        is_inside(from)
            && is_inside(to)
            && !is_request(message, |request| matches!(request, Request::Changes(_)))
    });
    let wait = |id| {
        let began = bench.now;
        bench.advance(0, id, 2);
        bench.now - began
    };
    let waits = Vec::from_iter(ids.map(wait));
    assert!(waits[10..].iter().all(|wait| *wait <= Duration::from_millis(3)), "{waits:?}");
}

#[test]
fn a_replica_that_is_rejoining_is_seldom_asked_again_while_three_others_will_do() {
    let (mut bench, asked) = (Bench::new(), Rc::new(Cell::new(0)));
    let count = asked.clone();
    bench.pass_only(move |_, to, message| {
        count.set(count.get() + usize::from(to == Address::Replica(0) && is_request(message, is_update)));
        !matches!(message.body, Body::Answer(Answer::Page(_) | Answer::Checked(_)))
    });
    bench.restore(0, bench.disks[0].clone());
    bench.wait(100);
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.deliver();
    bench.wait(25);
    assert_eq!(asked.get(), 1);
}

#[test]
fn a_new_writer_saves_a_tail_once_for_the_caller_that_repeats_it() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    bench.pass_only(|_, to, _| matches!(to, Address::Replica(_)));
    bench.submit(0, Operation::Update { channel: A, step: step.clone() });
    bench.deliver();
    bench.silence_writers();

    let asked = Rc::new(Cell::new(0));
    let count = asked.clone();
    bench.pass_only(move |_, to, message| {
        count.set(count.get() + usize::from(to == Address::Replica(0) && is_request(message, is_update)));
        !is_request(message, |request| matches!(request, Request::Unsettled))
    });
    let writer = bench.new_writer();
    let saved = bench.save(writer, A, step).unwrap();
    bench.check(A, &saved);
    assert_eq!((saved.seq, asked.get()), (1, 1));
}

#[test]
fn a_node_with_few_updates_pings_as_seldom_as_an_idle_one_and_still_misses_a_majority() {
    let (mut bench, pings) = (Bench::new(), Rc::new(Cell::new(0)));
    bench.wait(1000);
    let count = pings.clone();
    bench.pass_only(move |from, to, message| {
        let is_ping = is_request(message, |request| matches!(request, Request::Ping));
        count.set(
            count.get() + usize::from(is_ping && (from, to) == (Address::Client(0), Address::Replica(0))),
        );
        true
    });
    let mut pings_in_3_s = |gap_ms| {
        for _ in 0..3000 / gap_ms {
            bench.advance(0, A, 1);
            bench.wait(gap_ms);
        }
        pings.take()
    };
    assert_eq!(pings_in_3_s(100), 12);
    assert!(pings_in_3_s(10) > 50);
    bench.idle(Duration::from_secs(20));
    (0..3).for_each(|index| bench.kill(index));
    let (step, began) = (bench.next_step(A, 1), bench.now);
    assert!(bench.save(0, A, step).is_err() && bench.now - began < Duration::from_millis(600));
}

#[test]
fn an_update_that_waits_goes_to_no_replica_before_a_majority_serves() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.kill(index));
    let step = bench.next_step(A, 0);
    assert_eq!(bench.save(0, A, step.clone()).err(), Some(Error::Unknown));
    bench.start(0, Condition::Witnessed);
    bench.wait(3000);
    assert!(bench.record(0, A).tail.is_none());
    (1..3).for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(200);
    assert_eq!(bench.record(0, A).saved_count(), 2);
    let saved = bench.save(0, A, step).unwrap();
    bench.check(A, &saved);
}
