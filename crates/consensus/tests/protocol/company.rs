//! What a writer does differently while other nodes load the cluster.

use std::{collections::HashSet, time::Duration};

use channel::{ChannelId, ChannelName, Digest, NodeId, Update};

use crate::bench::prelude::*;
use crate::bench::*;

/// Updates of so many nodes reach every replica in turn, ten in a millisecond. They are too empty to be saved.
fn load(bench: &mut Bench, nodes: u64) {
    for number in 0..6000 {
        let channel = NodeId(1 + number % nodes).channel(ChannelId(0));
        let update = Update { channel, seq: 0, previous: Digest::NONE, step: Default::default() }.into();
        let proposal =
            Proposal { update, expiry_delta: 36, stamp: Stamp::default(), receipt: None, is_trial: true };
        let body = Body::Request(Request::Node(NodeRequest::Update(proposal, Duties::default())));
        let message = Message { id: 0, head: Head { node: Some(channel.node), ..HEAD }, body };
        for replica in bench.replicas.iter_mut().flatten() {
            replica.receive(bench.now, Address::Client(u64::MAX), message.clone());
        }
        bench.wait(u64::from(number % 10 == 9));
    }
}

/// Returns the revocation that is then due.
fn update_briskly(bench: &mut Bench) -> Operation {
    for _ in 0..8 {
        bench.wait(3);
        bench.advance(0, A, 1);
    }
    let state = bench.peers[&A].state();
    Operation::Facts { channel: A, facts: vec![Fact::Revocation(state.revocation_of(state.number() - 1))] }
}

#[test]
fn only_a_writer_with_frequent_updates_pauses_and_only_in_a_crowd() {
    let pause = |nodes, is_brisk| {
        let mut bench = Bench::new();
        load(&mut bench, nodes);
        if is_brisk {
            drop(update_briskly(&mut bench))
        } else {
            bench.advance(0, A, 1)
        }
        bench.writers[0].pause_after_send().as_millis()
    };
    assert_eq!([pause(40, true), pause(40, false), pause(1, true)], [3, 0, 0]);
}

#[test]
fn in_a_crowd_a_revocation_gets_a_voucher_and_travels_with_updates_but_a_preimage_does_not_wait() {
    let mut bench = Bench::new();
    load(&mut bench, 40);
    let revocation = update_briskly(&mut bench);
    bench.pass_only(|_, _, message| {
        !is_request(
            message,
            |request| matches!(request, Request::Node(NodeRequest::Facts(set)) if set.voucher.is_none() && !set.has_preimage()),
        )
    });
    let (ticket, began) = (bench.submit(0, revocation), bench.now);
    bench.deliver();
    assert!(!bench.has_ended(ticket));
    (0..2).for_each(|_| bench.advance(0, B, 0));
    assert!(bench.has_ended(ticket) && bench.held.is_empty());
    let facts = bench.peers[&A].state().preimages().map(Fact::Preimage).collect();
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    assert_eq!(bench.now, began);

    let (alone, began) = (update_briskly(&mut bench), bench.now);
    bench.run(0, alone).unwrap();
    assert!(bench.now - began <= Duration::from_millis(20));
}

#[test]
fn only_a_flood_that_meets_a_queue_in_company_keeps_few_updates_in_flight() {
    // Each round offers so many updates, and lets those in flight through after 6 ms.
    let in_flight = |(nodes, offered): (u64, usize)| {
        let mut bench = Bench::new();
        let channels = Vec::from_iter((100..700).map(ChannelName::of_first_node));
        channels.iter().for_each(|channel| bench.open(*channel));
        load(&mut bench, nodes);
        let is_update = |message: &Message| {
            is_request(message, |request| matches!(request, Request::Node(NodeRequest::Update(..))))
        };
        let (mut channels, mut sent) = (channels.into_iter().cycle(), HashSet::new());
        for _ in 0..16 {
            bench.pass_only(move |_, _, message| !is_update(message) || sent.contains(&message.id));
            bench.deliver_held();
            for channel in channels.by_ref().take(offered) {
                let step = bench.next_step(channel, 0);
                bench.submit(0, Operation::Update { channel, step });
            }
            bench.deliver();
            bench.wait(6);
            sent = bench.held.iter().map(|(.., message)| message.id).collect();
        }
        sent.len()
    };
    assert_eq!([(1, 300), (40, 300), (40, 100)].map(in_flight), [300, 16, 100]);
}
