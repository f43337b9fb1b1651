//! What a writer does differently while other nodes load the cluster.

use std::{cell::Cell, rc::Rc, time::Duration};

use channel::{ChannelId, ChannelName, Digest, NodeId, Update};

use crate::bench::prelude::*;
use crate::bench::*;

/// Updates of so many nodes reach every replica in turn, ten in a millisecond. They are too empty to be saved.
pub fn load(bench: &mut Bench, nodes: u64) {
    for number in 0..6000 {
        let channel = NodeId(1 + number % nodes).channel(ChannelId(0));
        let update = Update { channel, seq: 0, previous: Digest::NONE, step: Default::default() }.into();
        let proposal =
            Proposal { update, expiry_delta: 36, stamp: Stamp::default(), receipt: None, is_trial: true };
        let body = Body::Request(Request::Update(proposal, Duties::default()));
        let message = Message { id: 0, head: Head { node: Some(channel.node), ..HEAD }, body };
        for replica in bench.replicas.iter_mut().flatten() {
            replica.receive(bench.now, Address::Client(u64::MAX), message.clone());
        }
        bench.wait(u64::from(number % 10 == 9));
    }
}

/// Returns the revocation that is then due.
fn update_briskly(bench: &mut Bench) -> Operation {
    for _ in 0..24 {
        bench.wait(1);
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
            |request| matches!(request, Request::Facts(set) if set.voucher.is_none() && !set.has_preimage()),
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
fn a_flood_that_meets_a_queue_keeps_few_updates_in_flight_unless_it_is_alone() {
    let in_flight = |nodes| {
        let mut bench = Bench::new();
        let channels = Vec::from_iter((100..400).map(ChannelName::of_first_node));
        channels.iter().for_each(|channel| bench.open(*channel));
        load(&mut bench, nodes);
        let sent = Rc::new(Cell::new(0));
        for _ in 0..2 {
            sent.set(0);
            let count = sent.clone();
            bench.pass_only(move |_, to, message| {
                let is_update = is_request(message, |request| matches!(request, Request::Update(..)));
                count.set(count.get() + usize::from(is_update && to == Address::Replica(0)));
                !is_update
            });
            for &channel in &channels {
                let step = bench.next_step(channel, 0);
                bench.submit(0, Operation::Update { channel, step });
            }
            bench.deliver();
            bench.wait(1);
            bench.heal();
            bench.deliver_held();
            bench.wait(1);
        }
        sent.get()
    };
    assert_eq!([1, 40].map(in_flight), [300, 16]);
}
