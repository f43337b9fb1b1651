//! Nodes that share a cluster have their own writers, and cannot reach each other's channels.

use std::time::Duration;

use channel::{ChannelId, ChannelName, NodeId};
use quorumwatch_quorum::*;

use crate::bench::*;

const PARIS: NodeId = NodeId(0x9a);
/// It has the same id as `A`.
const P: ChannelName = PARIS.channel(ChannelId(0xa));

/// Writer 1 is that of `PARIS`, and has opened `P`.
fn two_nodes() -> Bench {
    let mut bench = Bench::new();
    bench.nodes.insert(Address::Client(0), NodeId::FIRST);
    assert!(matches!(bench.writer_of(PARIS), (1, Ok(_))));
    let step = bench.opening(P);
    bench.save(1, P, step).unwrap();
    bench
}

#[test]
fn one_id_is_two_channels_with_their_own_keys() {
    let mut bench = two_nodes();
    assert_ne!(bench.signer().basepoints(A), bench.signer().basepoints(P));
    bench.advance(1, P, 3);
    bench.close(0, A).unwrap();
    bench.advance(1, P, 1);
}

#[test]
fn a_takeover_fences_only_its_own_node() {
    let mut bench = two_nodes();
    let (new, _) = bench.writer_of(PARIS);
    bench.wait(500);
    assert_eq!([0, 1, new].map(|writer| bench.writers[writer].is_fenced()), [false, true, false]);
    bench.advance(0, A, 1);
    let (first, _) = bench.writer_of(NodeId::FIRST);
    bench.wait(500);
    assert_eq!([0, new, first].map(|writer| bench.writers[writer].is_fenced()), [true, false, false]);
    bench.advance(new, P, 1);
}

#[test]
fn no_node_reaches_the_channel_of_another() {
    let mut bench = two_nodes();
    for (writer, channel) in [(0, P), (1, A)] {
        let (announcement, step) = (Box::new(channel::Announcement([1; 174])), bench.opening(channel));
        for call in [
            Operation::Close { channel, within_blocks: 6, closing: None },
            Operation::Keys { channel, first: 0, count: 1 },
            Operation::SignAnnouncement { channel, announcement },
            Operation::Facts { channel, facts: Vec::new() },
            Operation::Read { channel },
            Operation::OnChain { channel },
            Operation::List { from: channel, limit: 1 },
            Operation::Update { channel, step },
        ] {
            assert_eq!(bench.run(writer, call.clone()).err(), Some(Refusal::Forbidden.into()), "{call:?}");
        }
    }
    let Ok(Reply::List(page)) = bench.run(0, Operation::List { from: A, limit: 9 }) else { panic!() };
    assert_eq!(Vec::from_iter(page.iter().map(|brief| brief.id)), [A, B]);
}

#[test]
fn a_replica_that_missed_the_takeover_closes_nothing_for_the_old_writer() {
    for unaware in replicas().map(Address::Replica) {
        let mut bench = two_nodes();
        bench.pass_only(move |from, to, message| match (from, &message.body) {
            (Address::Client(1), _) => to == unaware,
            (_, Body::Answer(Answer::Record { .. } | Answer::Vote(_))) => true,
            _ => to != unaware || from == unaware,
        });
        let (new, _) = bench.writer_of(PARIS);
        assert_eq!(bench.close(1, P), Err(Error::Fenced));
        bench.heal();
        bench.wait(500);
        bench.advance(new, P, 1);
    }
}

#[test]
fn a_rejoin_brings_back_every_nodes_promises() {
    let mut bench = two_nodes();
    bench.writer_of(NodeId(0x9b)).1.unwrap();
    let promises = bench.disks[0].image.promises.clone();
    // Pongs would bring them too, but only in time.
    bench.pass_only(|_, to, message| {
        to != Address::Replica(4)
            || !matches!(message.body, Body::Answer(Answer::Pong { promises: Some(_), .. }))
    });
    let mut old = bench.disks[4].clone();
    old.image.promises.clear();
    bench.restore(4, old);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!((&bench.disks[4].image.promises, promises.len()), (&promises, 2));
}

#[test]
fn a_removed_node_stays_out_and_a_replica_that_was_away_learns_of_it() {
    let mut bench = two_nodes();
    bench.connect_only(&[0, 1, 2]);
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    bench.heal();
    bench.wait(1000);
    assert!(bench.disks.iter().all(|disk| disk.image.promises[&PARIS].is_removed()));
    assert!(bench.writers[1].is_fenced());
    assert_eq!(bench.writer_of(PARIS).1.err(), Some(Refusal::NodeRemoved.into()));
    bench.advance(0, A, 1);
}

#[test]
fn a_second_node_waits_until_every_replica_is_known_to_be_upgraded() {
    let mut bench = Bench::new();
    bench.kill(4);
    (0..4).for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait_until(|bench| (0..4).all(|index| bench.status(index).trust == Trust::Trusted));
    assert_eq!(bench.writer_of(PARIS).1.err(), Some(Refusal::UpgradeUnfinished.into()));
    bench.start(4, Condition::Witnessed);
    bench.wait(1000);
    bench.writer_of(PARIS).1.unwrap();
}

#[test]
fn a_replica_that_missed_the_removal_closes_nothing_for_an_order_with_no_epoch() {
    let mut bench = two_nodes();
    bench.wait(100);
    bench.silence_writers();
    bench.pass_only(|_, to, message| {
        to != Address::Replica(4) || !matches!(message.body, Body::Answer(Answer::Pong { .. }))
    });
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    let body = Body::Request(Request::Close { channel: P, within_blocks: 6, closing: None });
    let (now, order) = (bench.now, Message { id: 0, head: HEAD, body });
    bench.replicas[4].as_mut().unwrap().receive_as(now, Address::Client(1), Some(PARIS), order);
    bench.wait(300);
    assert!(replicas().all(|index| !bench.record(index, P).is_closing()));
}

#[test]
fn a_removal_is_confirmed_only_by_three_trusted_replicas_with_one_vector() {
    let report = |bench: &Bench, index: usize| {
        let mut reports = bench.replicas[index].as_ref().unwrap().nodes(bench.now).into_iter();
        reports.find(|report| report.node == PARIS).unwrap()
    };
    let are_proof = |reports: &[NodeReport]| NodeReport::prove_removal(reports.iter());
    let mut bench = two_nodes();
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    let before = [0, 1, 2].map(|index| report(&bench, index));
    assert!(are_proof(&before) && !are_proof(&before[1..]));

    bench.connect_only(&[0, 1, 2]);
    bench.start(0, Condition::Unproven);
    bench.wait(1000);
    assert!(!are_proof(&[0, 1, 2].map(|index| report(&bench, index))));
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert!(!are_proof(&[before[0].clone(), report(&bench, 1), report(&bench, 2)]));
    assert!(are_proof(&[0, 1, 2].map(|index| report(&bench, index))));
}

#[test]
fn a_release_that_knows_no_nodes_gets_no_page_once_there_are_two() {
    for (mut bench, gets_a_page) in [(Bench::new(), true), (two_nodes(), false)] {
        let (scope, rejoined) = (Scope::From(RecordId::default()), Default::default());
        let body = Body::Request(Request::Page { scope, rejoined, readmit: false, knows_nodes: false });
        bench.pass_only(|_, _, _| false);
        let (now, request) = (bench.now, Message { id: 77, head: HEAD, body });
        bench.replicas[0].as_mut().unwrap().receive(now, Address::Replica(4), request);
        bench.wait(20);
        let mut answers = bench.held.iter().filter(|(.., message)| message.id == 77);
        let (.., answer) = answers.next().unwrap();
        assert_eq!(matches!(answer.body, Body::Answer(Answer::Page(_))), gets_a_page);
    }
}

#[test]
fn a_busy_node_pauses_between_packets_only_while_others_load_the_cluster() {
    let mut bench = two_nodes();
    // Each update has 16 HTLCs, so one a millisecond needs about one and a half workers.
    let mut pause_after = |ms, others_each_ms, own_every_ms| {
        for now in 0..ms {
            (0..others_each_ms).for_each(|_| bench.advance(0, A, 16));
            if now % own_every_ms == 0 {
                bench.advance(1, P, 0);
            }
            bench.step(Duration::from_millis(1));
        }
        [0, 1].map(|writer| bench.writers[writer].pause_after_send().as_millis())
    };
    assert_eq!(pause_after(150, 3, 100), [0, 0], "a quiet node does not pause, nor does the one that floods");
    assert_eq!(pause_after(400, 0, 1), [0, 0]);
    assert!(matches!(pause_after(150, 3, 1), [0, 1..=3]));
}

/// A replica on an empty disk knows of no second node until it has heard from its peers.
#[test]
fn a_replica_that_does_not_know_the_node_yet_adds_nothing_to_two_that_lag() {
    let mut bench = two_nodes();
    bench.advance(1, P, 1);
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Facts(_))));
    let facts = vec![Fact::Revocation(bench.peers[&P].state().revocation_of(0))];
    let ticket = bench.submit(1, Operation::Facts { channel: P, facts });
    bench.wait_until(|bench| !bench.held.is_empty());
    let (id, lagging) = (bench.held[0].2.id, Refusal::from(channel::Invalid::UnknownCommitment));
    for (from, refusal) in replicas().zip([Refusal::UpgradeUnfinished, lagging.clone(), lagging]) {
        bench.writers[1].receive(bench.now, from, Message::refusal(id, refusal));
    }
    bench.heal();
    assert!(matches!(bench.result(ticket), Ok(Reply::FactsSaved)));
}
