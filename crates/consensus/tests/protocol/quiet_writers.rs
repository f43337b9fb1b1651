//! A writer that is one of many spends few packets, and misses nothing for long.

use std::{cell::RefCell, rc::Rc, time::Duration};

use crate::bench::prelude::*;
use crate::bench::*;

fn quiet() -> Bench {
    let mut bench = Bench::new();
    bench.writers[0].be_one_of_many();
    bench.wait(1000);
    bench
}

/// The pings that replica 0 gets in a second with that many updates, and the milliseconds in which it gets anything.
fn second_of(bench: &mut Bench, updates: u64) -> (usize, usize) {
    let sent = Rc::new(RefCell::new(Vec::new()));
    let seen = sent.clone();
    bench.pass_only(move |from, to, message| {
        if (from, to) == (Address::Client(0), Address::Replica(0)) {
            seen.borrow_mut().push(is_request(message, |request| matches!(request, Request::Ping)));
        }
        true
    });
    let (mut pings, mut packets) = (0, 0);
    for millisecond in 0..1000 {
        if updates > 0 && millisecond % (1000 / updates) == 0 {
            bench.advance(0, A, 0);
        }
        bench.wait(1);
        let sent = sent.take();
        pings += sent.iter().filter(|is_ping| **is_ping).count();
        packets += usize::from(!sent.is_empty());
    }
    (pings, packets)
}

#[test]
fn it_pings_each_replica_once_a_second_except_while_it_is_in_demand() {
    let mut bench = quiet();
    assert_eq!(second_of(&mut bench, 0), (1, 1));
    assert_eq!([10, 200, 0, 0].map(|updates| second_of(&mut bench, updates).0), [1; 4]);
    assert_eq!([200; 5].map(|updates| second_of(&mut bench, updates).0)[4], 20);
    assert_eq!([0; 8].map(|updates| second_of(&mut bench, updates).0)[7], 1);
}

#[test]
fn two_replicas_that_stop_during_a_rest_cost_an_update_only_milliseconds() {
    for side in [&[0, 1, 2], &[2, 3, 4], &[0, 3, 4]] {
        for stopped_for in [0, 100, 300, 600, 2000] {
            let mut bench = quiet();
            bench.connect_only(side);
            bench.wait(stopped_for);
            let began = bench.now;
            bench.advance(0, A, 1);
            assert!(bench.now - began <= Duration::from_millis(20), "{side:?} after {stopped_for} ms");
        }
    }
}

#[test]
fn a_closed_connection_costs_an_update_no_wait_and_its_spare_is_no_sign_of_life() {
    for gone in replicas() {
        let mut bench = quiet();
        bench.kill(gone);
        let (step, began) = (bench.next_step(A, 1), bench.now);
        let ticket = bench.submit(0, Operation::Update { channel: A, step });
        bench.deliver();
        bench.writers[0].disconnected(bench.now, gone);
        bench.step(Duration::ZERO);
        assert!(bench.has_ended(ticket) && bench.now == began);
    }
    let mut bench = quiet();
    bench.connect_only(&[0, 1]);
    bench.wait(2000);
    (2..5).for_each(|replica| bench.writers[0].changed_stream(bench.now, replica));
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step), Err(Refusal::NoMajority.into()));
}

#[test]
fn it_misses_a_majority_within_a_second_and_a_half_and_finds_it_back() {
    let mut bench = quiet();
    bench.connect_only(&[0, 1]);
    bench.wait(1510);
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step.clone()), Err(Refusal::NoMajority.into()));
    bench.heal();
    bench.wait(260);
    bench.save(0, A, step).unwrap();
}

#[test]
fn it_learns_at_rest_that_it_is_fenced() {
    let mut bench = quiet();
    bench.new_writer();
    bench.wait(260);
    assert!(bench.writers[0].is_fenced());
}
