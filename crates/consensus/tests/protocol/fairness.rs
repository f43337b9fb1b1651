//! A slow, heavy, stuck or flooded channel takes only its share of the writer.

use channel::{ChannelName, Step};

use crate::bench::prelude::*;
use crate::bench::*;

const CROWD: std::ops::Range<u64> = 100..4100;

/// The channel that a writer's request is for.
fn channel_of(message: &Message) -> Option<ChannelName> {
    match &message.body {
        Body::Request(
            Request::Node(NodeRequest::Read { channel, .. })
            | Request::Node(NodeRequest::Keys { channel, .. }),
        ) => Some(*channel),
        Body::Request(Request::Node(NodeRequest::Update(proposal, _))) => Some(proposal.update.channel),
        Body::Request(Request::Node(NodeRequest::Facts(set))) => Some(set.channel),
        _ => None,
    }
}

/// Only channel `A` gets answers. The others each have this step waiting.
fn beside_a_crowd(bench: &mut Bench, step: &Step) {
    bench.pass_only(|_, _, message| channel_of(message).is_none_or(|channel| channel == A));
    for channel in CROWD.map(ChannelName::of_first_node) {
        bench.submit(0, Operation::Update { channel, step: step.clone() });
    }
    bench.deliver();
}

fn held(bench: &Bench, wanted: fn(&Request) -> bool) -> usize {
    bench.held.iter().filter(|(.., message)| is_request(message, wanted)).count()
}

fn assert_a_is_saved_at_once(bench: &mut Bench, htlcs: usize) {
    let before = bench.now;
    bench.advance(0, A, htlcs);
    assert_eq!(bench.now, before);
}

#[test]
fn heavy_channels_have_little_in_flight_and_hold_up_none_of_another_size() {
    for (theirs, ours) in [(12, 2), (100, 2), (100, 30), (966, 100), (2, 100)] {
        let mut bench = Bench::new();
        let step = bench.next_step(B, theirs);
        beside_a_crowd(&mut bench, &step);
        let in_flight =
            held(&bench, |request| matches!(request, Request::Node(NodeRequest::Read { .. }))) / REPLICAS;
        assert!(in_flight * theirs < 3000, "{in_flight} of {theirs} HTLCs");
        assert_a_is_saved_at_once(&mut bench, ours);
    }
}

#[test]
fn stuck_channels_give_up_their_places() {
    let mut bench = Bench::new();
    let step = bench.next_step(B, 1);
    beside_a_crowd(&mut bench, &step);
    for _ in 0..50 {
        for (_, to, Message { id, head, .. }) in std::mem::take(&mut bench.held) {
            let Address::Replica(replica) = to else { continue };
            let behind = Message { id, head, body: Body::Answer(Answer::Behind) };
            bench.writers[0].receive(bench.now, replica, behind);
        }
        bench.wait(1);
    }
    assert_a_is_saved_at_once(&mut bench, 1);
}

#[test]
fn a_backlog_of_cold_channels_asks_for_no_more_points_than_it_has_updates_in_flight() {
    let mut bench = Bench::new();
    let step = bench.next_step(B, 2);
    beside_a_crowd(&mut bench, &step);
    let reads = held(&bench, |request| matches!(request, Request::Node(NodeRequest::Read { .. }))) / REPLICAS;
    assert_eq!(held(&bench, |request| matches!(request, Request::Node(NodeRequest::Keys { .. }))), reads);
    assert!((1000..1100).contains(&reads), "{reads}");
}

#[test]
fn flooded_channels_are_refused_and_no_other_is() {
    let floods: [fn(ChannelName) -> Operation; 3] = [
        |channel| Operation::Update { channel, step: Step::default() },
        |channel| Operation::Facts { channel, facts: Vec::new() },
        |channel| Operation::Keys { channel, first: 0, count: 1 },
    ];
    for flood in floods {
        let mut writer = Writer::new(Role::FIRST_NODE, 0, Time::ZERO);
        let mut is_refused = |id| {
            writer.submit(Time::ZERO, flood(ChannelName::of_first_node(id)));
            writer.take_sends();
            let result = writer.take_results().pop();
            result
                .inspect(|(_, result)| assert!(matches!(result, Err(Error::Refused(Refusal::Overloaded)))))
                .is_some()
        };
        assert!((0..100_000).any(|_| is_refused(0)));
        assert!((0..1000).all(|_| !is_refused(1)), "another channel may still have a long queue");
        assert!((2..30).all(|id| (0..100_000).any(|_| is_refused(id))));
        assert!((30..5000).all(|id| !is_refused(id)));
    }
}

#[test]
fn an_update_that_is_saved_is_not_called_refused_for_want_of_its_point() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let (cold, step) = (bench.new_writer(), bench.next_step(A, 1));
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Node(NodeRequest::Keys { .. })))
    });
    assert_eq!(bench.save(cold, A, step.clone()), Err(Error::Unknown));
    bench.heal();
    let saved = bench.save(cold, A, step).unwrap();
    bench.check(A, &saved);
}
