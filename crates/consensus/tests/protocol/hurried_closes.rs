//! A close waits for no slow replica, and a mass of them waits in the client.

use std::time::Duration;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

fn close(channel: ChannelName) -> Operation {
    Operation::Close { channel, within_blocks: 6, closing: None }
}

fn is_close(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Close { .. }))
}

#[test]
fn two_replicas_that_hang_at_any_step_of_a_freeze_delay_it_little() {
    let hangs: [fn(&Message) -> bool; 4] = [
        |message| is_request(message, |request| matches!(request, Request::Look { .. })),
        |message| is_request(message, |request| matches!(request, Request::Seal { .. })),
        |message| is_request(message, |request| matches!(request, Request::Choose { .. })),
        |message| matches!(message.body, Body::Answer(Answer::Frozen { .. })),
    ];
    for (step, hangs_at) in hangs.into_iter().enumerate() {
        let mut bench = Bench::new();
        bench.pass_only(move |from, _, message| {
            !(matches!(from, Address::Replica(index) if turn(A, index) < 2) && hangs_at(message))
        });
        let ordered = bench.now;
        assert_eq!(bench.close(0, A), Ok(0));
        assert!(bench.now - ordered <= Duration::from_millis(200), "{step}: {:?}", bench.now - ordered);
    }
}

#[test]
fn a_mass_close_goes_out_a_window_at_a_time_and_every_order_ends() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_close(message));
    let unknown: Vec<_> =
        (100..3100).map(|id| bench.submit(0, close(ChannelName::of_first_node(id)))).collect();
    let last = bench.submit(0, close(A));
    bench.wait(10);
    assert_eq!(bench.held.len(), 512);
    bench.heal();
    bench.deliver_held();
    assert!(matches!(bench.result(last), Ok(Reply::Frozen { .. })));
    for ticket in unknown {
        assert_eq!(bench.result(ticket).err(), Some(Error::Refused(channel::Invalid::UnknownChannel.into())));
    }
}

#[test]
fn repeating_one_close_keeps_no_other_waiting() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Close { channel: A, .. }))
    });
    (0..2000).for_each(|_| _ = bench.submit(0, close(A)));
    let ordered = bench.now;
    assert_eq!((bench.close(0, B), bench.now), (Ok(0), ordered));
}

#[test]
fn a_close_that_a_slow_replica_and_its_stand_in_both_refuse_is_refused() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Refused(_))));
    let ticket = bench.submit(0, close(ChannelName::of_first_node(99)));
    bench.wait(70);
    assert_eq!(bench.held.len(), 2);
    bench.heal();
    bench.deliver_held();
    assert_eq!(bench.result(ticket).err(), Some(Error::Refused(channel::Invalid::UnknownChannel.into())));
}

#[test]
fn a_refused_close_names_its_cause_whichever_refusal_comes_last() {
    let cause = Refusal::from(channel::Invalid::UnknownChannel);
    for refusals in [[cause.clone(), Refusal::NoMajority], [Refusal::NoMajority, cause.clone()]] {
        let mut bench = Bench::new();
        bench.pass_only(|_, _, message| !is_close(message));
        let ticket = bench.submit(0, close(A));
        bench.wait(70);
        assert_eq!(bench.held.len(), 2);
        for ((_, to, _), refusal) in std::mem::take(&mut bench.held).into_iter().zip(refusals) {
            let Address::Replica(from) = to else { panic!() };
            bench.writers[0].receive(bench.now, from, Message::refusal(ticket, refusal));
        }
        assert_eq!(bench.result(ticket).err(), Some(Error::Refused(cause.clone())));
    }
}
