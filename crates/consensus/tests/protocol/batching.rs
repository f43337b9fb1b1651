use std::{cell::Cell, rc::Rc, time::Duration};

use channel::ChannelName;
use writer::Stage;

use crate::bench::prelude::*;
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
    assert!((200..=500).contains(&pauses[100]) && pauses[999] == 1000, "{pauses:?}");
}

#[test]
fn an_idle_writer_pings_five_times_a_second_and_a_busy_one_twenty() {
    let mut bench = Bench::new();
    bench.wait(2100);
    let pings = Rc::new(Cell::new(0));
    let count = pings.clone();
    bench.pass_only(move |from, to, message| {
        let is_ping = matches!(from, Address::Client(_))
            && is_request(message, |request| matches!(request, Request::Ping));
        count.set(count.get() + usize::from(is_ping && to == Address::Replica(0)));
        true
    });
    for _ in 0..20 {
        bench.run(0, Operation::Limits).unwrap();
        bench.wait(50);
    }
    assert_eq!(pings.take(), 5);
    bench.advance(0, A, 1);
    bench.wait(1000);
    assert!((20..=21).contains(&pings.get()));
}

#[test]
fn the_stages_count_each_step_once_and_add_up_to_its_wait() {
    let mut bench = Bench::new();
    let totals = |bench: &Bench| {
        let waits = bench.writers[0].stage_waits();
        let count = |stage| waits.buckets(stage).map(|(_, count)| count).sum::<u64>();
        [Stage::Queue, Stage::Shares, Stage::Check, Stage::Signatures]
            .map(|stage| (count(stage), waits.sum(stage).as_millis()))
    };
    bench.wait(10);
    let (before, step) = (totals(&bench), bench.next_step(A, 1));
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Accepted(_))));
    let (now, called_at) = (bench.now, bench.now - Duration::from_millis(3));
    bench.writers[0].submit_called_at(now, called_at, Operation::Update { channel: A, step });
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.deliver();
    bench.wait(7);
    bench.heal();
    bench.deliver_held();
    bench.deliver();
    // An opening goes out twice.
    bench.open(ChannelName::of_first_node(77));
    let added = totals(&bench).into_iter().zip(before).map(|(now, then)| (now.0 - then.0, now.1 - then.1));
    assert_eq!(Vec::from_iter(added), [(3, 3 + 7), (3, 7), (3, 0), (3, 0)]);
}

#[test]
fn each_answer_of_a_batch_is_judged_by_its_own_head() {
    for is_stranger in [[false, false], [false, true], [true, false], [true, true]] {
        let mut bench = Bench::new();
        // A first update also waits for a point.
        [A, B].into_iter().for_each(|channel| bench.advance(0, channel, 0));
        bench.pass_only(|_, to, _| !matches!(to, Address::Client(_)));
        let mut answers = Vec::new();
        let tickets = [(A, is_stranger[0]), (B, is_stranger[1])].map(|(channel, is_stranger)| {
            let step = bench.next_step(channel, 0);
            let ticket = bench.submit(0, Operation::Update { channel, step });
            bench.deliver();
            for (from, _, mut message) in bench.held.drain(..) {
                message.head.birth.take_if(|_| is_stranger);
                answers.push((from, message));
            }
            ticket
        });
        for replica in 0..5 {
            let batch = answers.iter().filter(|(from, _)| *from == Address::Replica(replica));
            bench.writers[0].receive_all(bench.now, replica, batch.map(|(_, message)| message.clone()));
        }
        bench.deliver();
        assert_eq!(tickets.map(|ticket| !bench.has_ended(ticket)), is_stranger);
    }
}
