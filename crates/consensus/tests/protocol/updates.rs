use channel::{ChannelName, Invalid, Preimage};

use crate::bench::prelude::*;
use crate::bench::*;

#[test]
fn any_three_replicas_save_an_update() {
    let mut bench = Bench::new();
    for side in [&[0, 1, 2], &[2, 3, 4], &[0, 1, 4], &[1, 2, 3]] {
        bench.connect_only(side);
        bench.wait(60);
        (0..4).for_each(|htlcs| bench.advance(0, A, htlcs));
    }
}

#[test]
fn two_replicas_release_nothing_and_the_same_step_goes_through_later() {
    let mut bench = Bench::new();
    // Until a new writer has a measure of the fee wallet, it asks before it sends, and is refused outright.
    bench.wait(200);
    bench.connect_only(&[0, 1]);
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step.clone()), Err(Error::Unknown));
    assert_eq!(bench.save(0, A, step.clone()), Err(Refusal::NoMajority.into()));
    bench.heal();
    bench.wait(100);
    let saved = bench.save(0, A, step).unwrap();
    assert_eq!(saved.seq, 1);
    bench.check(A, &saved);
}

#[test]
fn no_secret_comes_without_a_check() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Checked(_))));
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step), Err(Error::Unknown));
    assert!(replicas().all(|index| bench.record(index, A).saved_count() == 1));
}

#[test]
fn a_wrong_signature_changes_nothing_and_its_neighbour_goes_through() {
    let mut bench = Bench::new();
    let before = bench.record(0, A).clone();
    let (good, neighbour) = (bench.next_step(A, 2), bench.next_step(B, 2));
    let bad = bench.submit(0, Operation::Update { channel: A, step: with_bad_signature(good.clone()) });
    bench.save(0, B, neighbour).unwrap();
    assert!(matches!(bench.result(bad), Err(Error::Refused(Refusal::Invalid(_)))));
    assert!(replicas().all(|index| *bench.record(index, A) == before));
    let saved = bench.save(0, A, good).unwrap();
    bench.check(A, &saved);
}

#[test]
fn a_gap_and_an_unknown_channel_are_refused() {
    let mut bench = Bench::new();
    let (_, second) = (bench.next_step(A, 1), bench.next_step(A, 1));
    assert!(matches!(bench.save(0, A, second.clone()), Err(Error::Refused(Refusal::Invalid(_)))));
    let unknown = Error::Refused(Invalid::UnknownChannel.into());
    assert_eq!(bench.save(0, ChannelName::of_first_node(99), second), Err(unknown.clone()));
    assert_eq!(bench.close(0, ChannelName::of_first_node(99)), Err(unknown));
}

#[test]
fn steps_queue_in_order_and_the_newest_repeats() {
    let mut bench = Bench::new();
    let steps: Vec<_> = (1..=5).map(|htlcs| bench.next_step(A, htlcs)).collect();
    let tickets: Vec<_> = steps
        .iter()
        .map(|step| bench.submit(0, Operation::Update { channel: A, step: step.clone() }))
        .collect();
    let mut newest = None;
    for (seq, ticket) in (1..).zip(tickets) {
        let Ok(Reply::Saved(saved)) = bench.result(ticket) else { panic!() };
        assert_eq!(saved.seq, seq);
        newest = Some(saved);
    }
    assert_eq!(bench.save(0, A, steps[4].clone()).ok(), newest);
}

#[test]
fn facts_are_checked_and_a_frozen_channel_takes_them() {
    let mut bench = Bench::new();
    bench.advance(0, A, 2);
    bench.close(0, A).unwrap();
    let state = bench.peers[&A].state();
    let facts =
        vec![Fact::Revocation(state.revocation_of(0)), Fact::Preimage(state.preimages().next().unwrap())];
    let mut wrong_secret = state.revocation_of(0);
    wrong_secret.secret.0[3] ^= 1;
    for wrong in [Fact::Revocation(wrong_secret), Fact::Preimage(Preimage([1; 32]))] {
        let result = bench.run(0, Operation::Facts { channel: A, facts: vec![wrong] });
        assert!(matches!(result, Err(Error::Refused(Refusal::Invalid(_)))), "{result:?}");
    }
    bench.run(0, Operation::Facts { channel: A, facts: facts.clone() }).unwrap();
    assert!(replicas().all(|index| bench.record(index, A).facts[..] == facts));
}

#[test]
fn a_replica_that_was_cut_off_copies_the_state_and_a_history_of_many_pages() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2, 3]);
    for _ in 0..20 {
        bench.advance(0, A, 966);
        bench.advance(0, A, 0);
    }
    bench.wait(1000);
    bench.heal();
    bench.wait(3000);
    assert_eq!(bench.disks[4].image.channels, bench.disks[0].image.channels);
    assert_eq!(bench.disks[4].history, bench.disks[0].history);
    assert_eq!(bench.disks[4].history.len(), 20);
    assert!(bench.status(4).lag_ms.unwrap() < 200);
}

#[test]
fn a_wrong_fact_fails_alone_in_its_batch() {
    let mut bench = Bench::new();
    [A, B].into_iter().for_each(|id| bench.advance(0, id, 1));
    let fact = Fact::Revocation(bench.peers[&B].state().revocation_of(0));
    let [wrong, right] =
        [A, B].map(|channel| bench.submit(0, Operation::Facts { channel, facts: vec![fact] }));
    assert!(matches!(bench.result(right), Ok(Reply::FactsSaved)));
    assert!(matches!(bench.result(wrong), Err(Error::Refused(Refusal::Invalid(_)))));
    assert!(
        replicas().all(
            |index| bench.record(index, A).facts.is_empty() && bench.record(index, B).facts[..] == [fact]
        )
    );
}

#[test]
fn a_backlog_waits_in_the_writer_and_is_refused_unsent_when_the_majority_goes() {
    let mut bench = Bench::new();
    bench.connect_only(&[]);
    let step = bench.next_step(A, 1);
    let tickets: Vec<_> = (100..3100)
        .map(|id| {
            bench.submit(0, Operation::Update { channel: ChannelName::of_first_node(id), step: step.clone() })
        })
        .collect();
    bench.wait(100);
    let reads = bench.held.iter().filter(|(_, _, message)| {
        is_request(message, |r| matches!(r, Request::Node(NodeRequest::Read { .. })))
    });
    assert_eq!(reads.count(), 1024 * REPLICAS);
    bench.wait(700);
    for ticket in tickets {
        assert!(matches!(bench.result(ticket), Err(Error::Refused(Refusal::NoMajority))));
    }
    bench.heal();
    bench.wait(100);
    let saved = bench.save(0, A, step).unwrap();
    bench.check(A, &saved);
}

#[test]
fn a_failed_zone_costs_an_update_one_late_duty_at_most_and_then_nothing() {
    for survivors in [&[0, 1, 2], &[0, 1, 4], &[2, 3, 4], &[0, 3, 4]] {
        let mut bench = Bench::new();
        bench.advance(0, A, 0);
        bench.connect_only(survivors);
        let mut waits = Vec::new();
        for _ in 0..150 {
            bench.wait(2);
            let before = bench.now;
            bench.advance(0, A, 0);
            waits.push((bench.now - before).as_millis());
        }
        // A duty is late after 2.1 ms, which the third tick sees.
        assert!(waits[0] <= 3 && waits[1..].iter().all(|wait| *wait == 0), "{waits:?}");
    }
}

#[test]
fn a_replica_that_is_behind_does_not_keep_waiting_for_peers_whose_disks_hang() {
    // They answer whatever needs no flush, so they count as live.
    let hangs = |from, message: &Message| {
        matches!(from, Address::Replica(3 | 4))
            && matches!(message.body, Body::Answer(Answer::Accepted(_) | Answer::Copies { .. }))
    };
    let mut bench = Bench::new();
    for round in 0..40 {
        bench.pass_only(|_, to, message| {
            to != Address::Replica(2)
                || !is_request(message, |request| matches!(request, Request::Node(NodeRequest::Update(..))))
        });
        bench.advance(0, A, 1);
        bench.pass_only(move |from, _, message| !hangs(from, message));
        let started = bench.now;
        bench.advance(0, A, 2);
        let took = bench.now - started;
        assert!(took.as_millis() < 50, "update {round} took {took:?}");
        bench.wait(1000);
    }
}

#[test]
fn a_replica_that_is_behind_soon_repeats_the_fetches_that_a_broken_connection_lost() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 3]);
    bench.advance(0, A, 1);
    let is_up = |address| !matches!(address, Address::Replica(3 | 4));
    bench.pass_only(move |from, to, message| {
        is_up(from)
            && is_up(to)
            && !is_request(message, |request| matches!(request, Request::Peer(PeerRequest::Fetch(_))))
    });
    let (started, step) = (bench.now, bench.next_step(A, 2));
    let ticket = bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(16);
    assert_eq!(bench.record(2, A).saved_count(), 1);
    bench.connect_only(&[0, 1, 2]);
    assert!(matches!(bench.result(ticket), Ok(Reply::Saved(_))));
    assert!((bench.now - started).as_millis() < 100, "it took {:?}", bench.now - started);
}

#[test]
fn a_replica_stops_following_two_peers_whose_disks_hang() {
    // Such a peer lists its changes until its writes have piled up, and never sends a copy.
    for lists in [true, false] {
        let mut bench = Bench::new();
        bench.pass_only(move |from, to, message| match &message.body {
            Body::Request(Request::Node(NodeRequest::Update(..))) => to != Address::Replica(2),
            Body::Answer(Answer::Changes(_)) if lists => true,
            Body::Answer(Answer::Changes(_) | Answer::Copies { .. }) => {
                !matches!(from, Address::Replica(3 | 4))
            }
            _ => true,
        });
        for round in 0..20 {
            bench.advance(0, A, 1);
            // At first each of them takes 250 and then 500 ms to time out.
            bench.wait(if round == 0 { 1700 } else { 100 });
            assert_eq!(bench.record(2, A).saved_count(), round + 2);
            assert!(bench.status(2).lag_ms.unwrap() < 200);
        }
    }
}
