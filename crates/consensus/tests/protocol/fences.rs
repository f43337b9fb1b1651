//! A node that was replaced can do nothing, and no node can keep the next one out.

use crate::bench::prelude::*;
use crate::bench::*;

const OLD: Address = Address::Client(0);

fn tell(bench: &mut Bench, index: u8, vector: Vector, request: Request) {
    let message = Message { id: 1, head: Head { vector, ..HEAD }, body: Body::Request(request) };
    let replica = bench.replicas[usize::from(index)].as_mut().unwrap();
    replica.receive(bench.now, OLD, message);
}

fn is_ping(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Ping))
}

#[test]
fn an_idle_node_learns_that_it_is_fenced() {
    let mut bench = Bench::new();
    let new = bench.new_writer();
    bench.wait(60);
    assert!(bench.writers[0].is_fenced() && !bench.writers[new].is_fenced());
}

#[test]
fn each_first_call_of_a_replaced_node_is_fenced() {
    let announcement = Box::new(channel::Announcement([1; 174]));
    for call in [
        Operation::Confirm,
        Operation::Close { channel: A, within_blocks: 6, closing: None },
        Operation::Keys { channel: A, first: 0, count: 1 },
        Operation::SignAnnouncement { channel: A, announcement },
        Operation::Facts { channel: A, facts: Vec::new() },
        Operation::Read { channel: A },
        Operation::List { from: A, limit: 1 },
    ] {
        let mut bench = Bench::new();
        bench.pass_only(|from, _, message| from != OLD || !is_ping(message));
        let new = bench.new_writer();
        assert_eq!(bench.run(0, call.clone()).err(), Some(Error::Fenced), "{call:?}");
        bench.wait(500);
        bench.advance(new, A, 1);
        assert!(matches!(bench.run(new, Operation::Confirm), Ok(Reply::Confirmed)));
    }
}

#[test]
fn a_replica_that_missed_the_takeover_closes_nothing_for_the_old_node() {
    for unaware in replicas().map(Address::Replica) {
        let mut bench = Bench::new();
        // It hears of the new node only in the answers to its own look.
        bench.pass_only(move |from, to, message| match (from, &message.body) {
            (OLD, _) => to == unaware,
            (_, Body::Answer(Answer::Record { .. } | Answer::Vote(_))) => true,
            _ => to != unaware || from == unaware,
        });
        let new = bench.new_writer();
        assert_eq!(bench.close(0, A), Err(Error::Fenced));
        bench.heal();
        bench.wait(500);
        bench.advance(new, A, 1);
    }
}

#[test]
fn a_vector_that_a_client_makes_up_changes_nothing() {
    let mut bench = Bench::new();
    let before = bench.disks.each_ref().map(|disk| disk.image.meta);
    let mut next = before[0].vector;
    next.0.iter_mut().for_each(|incarnation| incarnation.counter += 1);
    for vector in [next, Vector([Incarnation { counter: u32::MAX, random: u64::MAX }; 5])] {
        tell(&mut bench, 0, vector, Request::Ping);
        tell(&mut bench, 1, vector, Request::Relay(Box::new((vector, signer::Vote([0; 32])))));
    }
    bench.advance(0, A, 1);
    let but_for_votes = |meta| Meta { last_vote: Default::default(), ..meta };
    assert_eq!(bench.disks.each_ref().map(|disk| but_for_votes(disk.image.meta)), before.map(but_for_votes));
}

#[test]
fn the_writer_carries_a_new_vector_to_replicas_that_hear_no_peer() {
    let mut bench = Bench::new();
    let alone = Address::Replica(4);
    bench.pass_only(move |from, to, _| {
        from == to || [from, to].contains(&OLD) || ![from, to].contains(&alone)
    });
    bench.start(0, Condition::Unproven);
    bench.wait_until(|bench| bench.status(0).trust == Trust::Trusted);
    bench.kill(1);
    bench.kill(2);
    bench.advance(0, A, 1);
}

#[test]
fn the_writer_forgets_an_incarnation_that_only_it_has_heard_of() {
    let mut bench = Bench::new();
    let alone = Address::Replica(4);
    bench.pass_only(move |from, to, message| match message.body {
        Body::Request(Request::Relay(_)) => false,
        _ => [from, to].contains(&OLD) || ![from, to].contains(&alone),
    });
    bench.start(4, Condition::Unproven);
    bench.wait(60);
    bench.kill(4);
    bench.advance(0, A, 1);
}

#[test]
fn no_epoch_that_a_node_names_keeps_the_next_node_out() {
    let mut bench = Bench::new();
    // Every size of jump, again and again, at some of the replicas.
    for bits in (0..32).rev().cycle().take(3200) {
        for index in 0..2 {
            let counter =
                bench.disks[usize::from(index)].image.meta.promised.counter.saturating_add(1 << bits);
            for counter in [u32::MAX, counter] {
                tell(
                    &mut bench,
                    index,
                    Vector::default(),
                    Request::Announce(Epoch { counter, random: u64::MAX }),
                );
            }
        }
        bench.deliver();
    }
    let new = bench.new_writer();
    bench.advance(new, A, 1);
    assert!(bench.status(0).epoch < 1 << 17);
}

#[test]
fn a_restart_takes_over_only_from_its_own_earlier_life() {
    let mut bench = Bench::new();
    let start = |bench: &mut Bench, mark, only_after| {
        let (succession, number) =
            (Some(Succession { mark, only_after, or_after: None }), bench.writers.len());
        bench.writers.push(Writer::in_succession(
            succession,
            None,
            Role::FIRST_NODE,
            100 + number as u64,
            bench.now,
        ));
        bench.run(number, Operation::Connect).map(|_| number)
    };
    let first = start(&mut bench, 1, None).unwrap();
    let restarted = start(&mut bench, 1, Some(vec![1])).unwrap();
    bench.advance(restarted, A, 1);
    assert_eq!(bench.close(first, A), Err(Error::Fenced));

    // Two replicas never hear of the standby.
    bench.connect_only(&[0, 1, 2]);
    let standby = start(&mut bench, 2, None).unwrap();
    let promised = bench.disks[2].image.meta.promised;
    bench.connect_only(&[2, 3, 4]);
    assert_eq!(start(&mut bench, 1, Some(vec![1])), Err(Error::Fenced));
    assert!(bench.disks.iter().all(|disk| disk.image.meta.promised <= promised), "it disturbed the standby");
    bench.heal();
    bench.wait(100);
    bench.advance(standby, A, 1);
}

#[test]
fn a_step_that_names_its_place_is_saved_there_or_nowhere() {
    let mut bench = Bench::new();
    let save = |bench: &mut Bench, writer, follows, step: &channel::Step| match bench.run(
        writer,
        Operation::UpdateWith {
            channel: A,
            statement: writer::Order::Follows(follows).into(),
            step: step.clone(),
        },
    )? {
        Reply::Saved(saved) => Ok::<_, Error>(saved.seq),
        other => panic!("{other:?}"),
    };
    let before = bench.peers[&A].clone();
    let late = bench.next_step(A, 1);
    bench.peers.insert(A, before);
    let anew = bench.next_step(A, 2);
    assert_eq!(save(&mut bench, 0, 0, &anew), Ok(1));
    let cold = bench.new_writer();
    for follows in [0, 3, u64::MAX] {
        let refusal = Refusal::from(channel::Invalid::OutOfOrder);
        assert_eq!(save(&mut bench, cold, follows, &late), Err(refusal.into()));
    }
    assert_eq!(save(&mut bench, cold, 0, &anew), Ok(1));
    assert_eq!(save(&mut bench, cold, 1, &late), Ok(2));
}

#[test]
fn only_a_client_that_has_taken_over_is_heard_as_the_writer() {
    let mut bench = Bench::new();
    let is_heard = |bench: &mut Bench, asker| {
        let Ok(Reply::Status(status)) = bench.run(asker, Operation::Status { replica: 0 }) else {
            panic!("no status")
        };
        status.vitals.hears_writer
    };
    let mut held = writer::Writer::new(quorum::Role::Node(channel::NodeId::FIRST), 7, bench.now);
    held.hold_takeover();
    bench.writers.push(held);
    bench.wait(5000);
    assert!(is_heard(&mut bench, 1));
    bench.advance(0, A, 0);
    bench.pass_only(|from, _, _| from != Address::Client(0));
    bench.wait(3100);
    assert!(!is_heard(&mut bench, 1));
    let succession = writer::Succession { mark: 1, only_after: None, or_after: None };
    bench.run(1, Operation::TakeOver(succession)).unwrap();
    bench.run(1, Operation::Connect).unwrap();
    bench.advance(1, A, 0);
}
