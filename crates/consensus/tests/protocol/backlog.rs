//! Replicas whose workers have a long queue. Holding back their answers stands for the time in it.

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

fn hold_duties(bench: &mut Bench) {
    bench.pass_only(|_, _, message| {
        !matches!(message.body, Body::Answer(Answer::Checked(_) | Answer::Signed(_)))
    });
}

fn count_held(bench: &Bench, wanted: fn(&Answer) -> bool) -> usize {
    let is_wanted = |message: &Message| matches!(&message.body, Body::Answer(answer) if wanted(answer));
    bench.held.iter().filter(|(_, _, message)| is_wanted(message)).count()
}

fn open_many(bench: &mut Bench, ids: std::ops::Range<u64>) -> Vec<Ticket> {
    let open = |channel| {
        let step = bench.opening(channel);
        bench.submit(0, Operation::Update { channel, step })
    };
    ids.map(ChannelName::of_first_node).map(open).collect()
}

/// Offers B's revocation for these two channels in one batch.
fn revoke_twice(bench: &mut Bench, channels: [ChannelName; 2]) -> [Ticket; 2] {
    let fact = Fact::Revocation(bench.peers[&B].state().revocation_of(0));
    channels.map(|channel| bench.submit(0, Operation::Facts { channel, facts: vec![fact] }))
}

#[test]
fn a_burst_is_not_asked_for_twice_while_it_queues() {
    let mut bench = Bench::new();
    hold_duties(&mut bench);
    open_many(&mut bench, 100..1100);
    bench.wait(40);
    assert_eq!(count_held(&bench, |answer| matches!(answer, Answer::Checked(_))), 1000);
}

#[test]
fn the_writer_learns_how_long_duties_take_from_those_that_it_asked_for_twice() {
    let mut bench = Bench::new();
    let mut checks = Vec::new();
    for first in [100, 200] {
        hold_duties(&mut bench);
        open_many(&mut bench, first..first + 20);
        bench.wait(12);
        checks.push(count_held(&bench, |answer| matches!(answer, Answer::Checked(_))));
        bench.heal();
        bench.deliver_held();
        bench.wait(1);
    }
    assert!(checks[0] > 20 && checks[1] == 20, "{checks:?}");
}

#[test]
fn a_replica_that_stops_in_a_backlog_does_not_keep_its_duties() {
    let mut bench = Bench::new();
    for first in (100..200).step_by(10) {
        hold_duties(&mut bench);
        open_many(&mut bench, first..first + 10);
        bench.wait(400);
        bench.heal();
        bench.deliver_held();
        bench.wait(1);
    }
    bench.wait(200);
    bench.connect_only(&[0, 1, 2]);
    let before = bench.now;
    for ticket in open_many(&mut bench, 200..210) {
        bench.result(ticket).unwrap();
    }
    assert!((bench.now - before).as_millis() < 250, "it took {:?}", bench.now - before);
}

#[test]
fn a_rejoining_replica_does_not_have_facts_sent_again_to_those_that_will_save_them() {
    let mut bench = Bench::new();
    let before_b =
        Disk { image: Image { meta: bench.disks[4].image.meta, ..Image::default() }, ..Disk::default() };
    bench.advance(0, B, 1);
    // It lacks the channel and cannot fetch it, so it objects.
    let copies_nothing =
        |message: &Message| !is_request(message, |request| matches!(request, Request::Fetch(_)));
    bench.pass_only(move |_, _, message| copies_nothing(message));
    bench.restore(4, before_b);
    bench.wait(100);
    bench.pass_only(move |_, _, message| {
        copies_nothing(message) && !matches!(message.body, Body::Answer(Answer::FactsSaved(..)))
    });
    revoke_twice(&mut bench, [B, B]);
    bench.wait(200);
    assert_eq!(count_held(&bench, |answer| matches!(answer, Answer::FactsSaved(..))), 2 * 4);
}

#[test]
fn a_false_fact_does_not_hold_up_one_that_came_with_it() {
    for up in [3, 5] {
        let mut bench = Bench::new();
        [A, B].into_iter().for_each(|id| bench.advance(0, id, 1));
        (up..5).for_each(|index| bench.kill(index));
        bench.wait(200);
        bench.pass_only(|from, _, message| {
            from == Address::Replica(0) || !matches!(message.body, Body::Answer(Answer::Refused(_)))
        });
        let (before, [_, right]) = (bench.now, revoke_twice(&mut bench, [A, B]));
        assert!(matches!(bench.result(right), Ok(Reply::FactsSaved)));
        assert_eq!(bench.now, before);
    }
}

#[test]
fn a_replica_that_catches_up_makes_its_peers_check_no_tail_but_one_that_it_wants() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Settle(_))));
    (1..3).for_each(|htlcs| bench.advance(0, A, htlcs));
    let source =
        replicas().find(|index| bench.record(*index, A).tail.as_ref().is_some_and(|tail| !tail.checked));
    let (source, asker) = (source.unwrap(), Address::Client(7));
    bench.pass_only(move |_, to, _| to != asker);
    for (updates_wanted, has_tail) in [(2, false), (3, true)] {
        let have = Have { summary: Summary::of(&Channel::empty(A)), history_from: None };
        let body = Body::Request(Request::Fetch(vec![(have, updates_wanted)]));
        let replica = bench.replicas[usize::from(source)].as_mut().unwrap();
        replica.receive(bench.now, asker, Message { id: 1, head: HEAD, body });
        bench.deliver();
        let Some((.., Message { body: Body::Answer(Answer::Copies { copies, .. }), .. })) = bench.held.pop()
        else {
            panic!("no copy came");
        };
        assert_eq!((copies[0].record.saved_count(), copies[0].record.tail.is_some()), (2, has_tail));
    }
}

#[test]
fn channels_that_have_no_majority_leave_room_for_one_that_has() {
    save_beside_stuck_channels(1000);
    save_beside_stuck_channels(20_000);
}

/// Replicas 3 and 4 are away, and replica 2 is trusted for `A` and not yet for the rest.
fn save_beside_stuck_channels(burst: usize) {
    let mut bench = Bench::new();
    bench.pass_only(|from, to, message| {
        let is_up = |address| !matches!(address, Address::Replica(3..));
        let is_doubted =
            matches!(&message.body, Body::Request(Request::Read { .. }) if to == Address::Replica(2));
        is_up(from) && is_up(to) && !is_doubted
    });
    let (step, stuck) = (bench.next_step(A, 0), bench.opening(ChannelName::of_first_node(100)));
    bench.wait(600);
    let mut ids = 1000..21_000;
    for _ in 0..20 {
        for id in ids.by_ref().take(burst) {
            bench.submit(
                0,
                Operation::Update { channel: ChannelName::of_first_node(id), step: stuck.clone() },
            );
        }
        bench.wait(1);
        for (_, to, Message { id, .. }) in std::mem::take(&mut bench.held) {
            if to == Address::Replica(2) {
                bench.writers[0].receive(
                    bench.now,
                    2,
                    Message { id, head: HEAD, body: Body::Answer(Answer::Doubted) },
                );
            }
        }
    }
    bench.save(0, A, step).unwrap();
}
