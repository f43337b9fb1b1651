use std::{cell::Cell, rc::Rc};

use channel::ChannelName;
use quorumwatch_quorum::*;

use crate::bench::*;

/// Saves a revocation of channel `A`, and says whether that took a tick of the clock.
fn a_revocation_waits(bench: &mut Bench) -> bool {
    let state = bench.peers[&A].state();
    let (facts, before) = (vec![Fact::Revocation(state.revocation_of(state.number() - 1))], bench.now);
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    bench.now > before
}

#[test]
fn a_fact_waits_for_company_only_amid_many_updates() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    assert!(!a_revocation_waits(&mut bench));
    (0..100).for_each(|_| bench.advance(0, A, 1));
    assert!(a_revocation_waits(&mut bench));
    bench.advance(0, A, 1);
    bench.wait(10);
    assert!(!a_revocation_waits(&mut bench));
}

#[test]
fn only_a_writer_with_much_in_flight_pauses_between_packets_and_only_briefly() {
    let mut bench = Bench::new();
    let pauses = (100..1100).map(ChannelName::of_first_node).map(|channel| {
        bench.submit(0, Operation::Update { channel, step: Default::default() });
        bench.writers[0].pause_after_send().as_micros()
    });
    let pauses: Vec<_> = pauses.collect();
    assert_eq!(pauses[..10], [0; 10]);
    assert!((200..500).contains(&pauses[100]) && pauses[999] == 500, "{pauses:?}");
}

/// Counts those requests from now on.
fn count(bench: &mut Bench, is_wanted: fn(Address, &Request) -> bool) -> Rc<Cell<usize>> {
    let counted = Rc::new(Cell::new(0));
    let counter = counted.clone();
    bench.pass_only(move |from, _, message| {
        let is_one = matches!(&message.body, Body::Request(request) if is_wanted(from, request));
        counter.set(counter.get() + usize::from(is_one));
        true
    });
    counted
}

fn all_rest(bench: &Bench) -> bool {
    bench.replicas.iter().flatten().all(|replica| replica.rests_until().is_some())
}

#[test]
fn an_idle_cluster_and_writer_rest_even_with_a_zone_down_and_work_waits_for_no_ping() {
    for gone in [&[][..], &[0, 1]] {
        let mut bench = Bench::new();
        gone.iter().for_each(|replica| bench.kill(*replica));
        bench.wait(2000);
        let pings =
            count(&mut bench, |from, request| matches!((from, request), (Address::Client(_), Request::Ping)));
        bench.wait(10_000);
        assert!(all_rest(&bench));
        assert_eq!(pings.get(), 40 * REPLICAS);
        let before = bench.now;
        bench.advance(0, A, 1);
        assert_eq!(bench.now, before);
    }
}

#[test]
fn a_preimage_that_has_gone_with_its_htlc_is_seldom_fetched() {
    let mut bench = Bench::new();
    bench.wait(1000);
    let fetches = count(&mut bench, |_, request| matches!(request, Request::Fetch(_)));
    for _ in 0..50 {
        bench.advance(0, A, 1);
        bench.wait(7);
        let fact = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
        bench.run(0, Operation::Facts { channel: A, facts: vec![fact] }).unwrap();
        for _ in 0..3 {
            bench.wait(7);
            bench.advance(0, A, 0);
        }
    }
    // One may go while the listing is on its way.
    assert!(fetches.get() < 50, "{} fetches", fetches.get());
}
