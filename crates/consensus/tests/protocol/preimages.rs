//! A preimage that is called saved must stay on three replicas while its HTLC lives.

use std::sync::Arc;

use channel::Step;

use crate::bench::prelude::*;
use crate::bench::*;

fn holders(bench: &Bench, fact: &Fact) -> usize {
    replicas().filter(|index| bench.record(*index, A).facts.contains(fact)).count()
}

fn is_copying(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Changes(_) | Request::Fetch(_)))
}

fn avoids(from: Address, to: Address, away: &[u8]) -> bool {
    away.iter().all(|index| ![from, to].contains(&Address::Replica(*index)))
}

/// The next step, but that their commitment has the contents that it had in `like`.
fn theirs(bench: &mut Bench, like: &Step) -> Step {
    theirs_on(bench, A, like)
}

fn theirs_on(bench: &mut Bench, id: channel::ChannelName, like: &Step) -> Step {
    let mut step = bench.next_step(id, 0);
    let commitment = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment;
    let number = commitment.number;
    *commitment = like.counterparty.as_ref().unwrap().commitment.clone();
    commitment.number = number;
    step
}

/// The same payment hash is offered, failed and offered again, as a retried payment's is.
#[test]
fn a_replica_that_knows_a_hash_only_from_an_old_htlc_does_not_count() {
    let mut bench = Bench::new();
    let first = bench.next_step(A, 1);
    let fact = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    bench.save(0, A, first.clone()).unwrap();
    bench.wait(100);

    // Replica 0 gets nothing for now, and its copy of the state with no HTLC is on its way.
    let slow = Address::Replica(0);
    bench.pass_only(move |from, to, message| {
        to != slow || from == slow || is_request(message, |r| matches!(r, Request::Ping))
    });
    bench.advance(0, A, 0);
    bench.advance(0, A, 0);
    bench.wait(20);
    let again = theirs(&mut bench, &first);
    let late = std::mem::take(&mut bench.held);
    bench.save(0, A, again).unwrap();
    bench.wait(20);

    bench.pass_only(|from, to, message| !is_copying(message) && avoids(from, to, &[3, 4]));
    let ticket = bench.submit(0, Operation::Facts { channel: A, facts: vec![fact] });
    bench.wait(20);
    bench.held = late;
    bench.deliver_held();
    bench.wait(20);
    assert_eq!(holders(&bench, &fact), 2, "replica 0 has dropped it");
    assert!(!bench.has_ended(ticket));
    bench.connect_only(&[0, 1, 2]);
    bench.result(ticket).unwrap();
    assert_eq!(holders(&bench, &fact), 3);
}

#[test]
fn nor_does_one_that_is_behind_a_frozen_state_that_was_never_saved() {
    let mut bench = Bench::new();
    let first = bench.next_step(A, 1);
    let fact = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    bench.save(0, A, first.clone()).unwrap();
    bench.advance(0, A, 0);
    bench.wait(100);
    bench.connect_only(&[1, 2, 3, 4]);
    bench.advance(0, A, 0);
    bench.wait(100);

    // The hash returns in a tail on replica 4. Replicas 1 and 3 learn of it only as the freeze's choice.
    let again = theirs(&mut bench, &first);
    bench.pass_only(|from, to, message| match &message.body {
        Body::Request(Request::Update(..)) => to == Address::Replica(4),
        Body::Request(Request::Choose { .. }) => to != Address::Replica(0),
        _ => !is_copying(message) && avoids(from, to, &[0, 3]),
    });
    bench.submit(0, Operation::Update { channel: A, step: again });
    bench.wait(2);
    assert_eq!(bench.close(0, A), Ok(4));
    // A look would bring replica 0 up to date too.
    let is_look = |message: &Message| is_request(message, |request| matches!(request, Request::Look { .. }));
    bench.pass_only(move |from, to, message| {
        !is_copying(message) && !is_look(message) && avoids(from, to, &[2, 4])
    });
    bench.wait(300);
    assert!([0, 1, 3].iter().all(|index| bench.record(*index, A).tail.is_none()));

    let ticket = bench.submit(0, Operation::Facts { channel: A, facts: vec![fact] });
    bench.wait(100);
    assert!(!bench.has_ended(ticket));
    bench.connect_only(&[0, 1, 3]);
    bench.result(ticket).unwrap();
    assert_eq!(holders(&bench, &fact), 3);
}

#[test]
fn a_preimage_that_waits_for_a_replica_to_catch_up_holds_up_no_other_channel() {
    let mut bench = Bench::new();
    let first = bench.next_step(A, 1);
    bench.save(0, A, first.clone()).unwrap();
    bench.advance(0, B, 1);
    let [a, b] = [A, B].map(|id| Fact::Preimage(bench.peers[&id].state().preimages().next().unwrap()));
    bench.wait(100);
    bench.connect_only(&[1, 2, 3, 4]);
    for _ in 0..3 {
        let step = theirs(&mut bench, &first);
        bench.save(0, A, step).unwrap();
    }
    bench.pass_only(|from, to, message| !is_copying(message) && avoids(from, to, &[3, 4]));
    bench.wait(300);
    let batch = [(B, b), (A, a), (B, b)]
        .map(|(channel, fact)| bench.submit(0, Operation::Facts { channel, facts: vec![fact] }));
    bench.wait(2);
    assert_eq!(batch.map(|ticket| bench.has_ended(ticket)), [true, false, true]);
}

/// The tail that had its HTLC may have been replaced, on the way to the saved update that has it too.
#[test]
fn a_copy_takes_away_no_preimage_unless_it_brings_a_later_saved_state() {
    let mut bench = Bench::new();
    let old = bench.record(0, A).clone();
    bench.advance(0, A, 0);
    bench.wait(20);
    let fact = Fact::Preimage(channel::Preimage([1; 32]));
    let ahead = Channel { facts: vec![fact], ..bench.record(0, A).clone() };
    for (mut mine, theirs) in [(ahead.clone(), &old), (old.clone(), &ahead)] {
        mine.merge(theirs);
        assert_eq!(mine, ahead);
    }
    let mut behind = Channel { facts: vec![fact], ..old };
    behind.merge(bench.record(0, A));
    assert_eq!(behind.facts, []);
}

#[test]
fn doubted_replicas_keep_every_true_fact_of_a_set_that_has_false_ones() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    bench.wait(100);
    let state = bench.peers[&A].state();
    let good = [Fact::Revocation(state.revocation_of(0)), Fact::Preimage(state.preimages().next().unwrap())];
    let forged = channel::Revocation { number: 1, secret: channel::Secret([1; 32]) };
    let bad = [Fact::Preimage(channel::Preimage([1; 32])), Fact::Revocation(forged)];
    replicas().for_each(|index| bench.kill(index));
    [0, 2, 4].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(1000);
    let facts = [bad, good].concat();
    assert_eq!(bench.run(0, Operation::Facts { channel: A, facts }).unwrap_err(), Error::Unknown);
    assert_eq!(good.map(|fact| holders(&bench, &fact)), [3, 3]);
    assert_eq!(bad.map(|fact| holders(&bench, &fact)), [0, 0]);
}

#[test]
fn a_replica_that_lacks_the_channel_does_not_name_the_cause_of_a_refusal() {
    for lagging in replicas() {
        let mut bench = Bench::new();
        let (channel, away) = (channel::ChannelName::of_first_node(0xc), Address::Replica(lagging));
        bench.pass_only(move |from, to, message| {
            !is_copying(message)
                && (to != away || from == to || !is_request(message, |r| matches!(r, Request::Update(..))))
        });
        bench.open(channel);
        let facts = vec![Fact::Preimage(channel::Preimage([1; 32]))];
        let refusal = Refusal::from(channel::Invalid::UnknownPaymentHash);
        assert_eq!(bench.run(0, Operation::Facts { channel, facts }).unwrap_err(), refusal.into());
    }
}

#[test]
fn a_fact_that_a_call_repeats_is_sent_once() {
    let mut bench = Bench::new();
    bench.advance(0, A, 0);
    let facts = vec![Fact::Revocation(bench.peers[&A].state().revocation_of(0)); MAX_FACTS];
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Facts(set) if set.facts.len() > 1))
    });
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
}

#[test]
fn nor_does_one_that_only_suspects_the_cluster_to_be_behind() {
    let unused = Refusal::from(channel::Invalid::UnknownPaymentHash);
    for (suspecting, cause) in [(1, unused.clone()), (2, Refusal::ClusterBehind)] {
        let mut bench = Bench::new();
        bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Facts(_))));
        let facts = vec![Fact::Preimage(channel::Preimage([1; 32]))];
        let ticket = bench.submit(0, Operation::Facts { channel: A, facts });
        bench.wait(2);
        let id = bench.held[0].2.id;
        for from in 0..3 {
            let refusal = if from < suspecting { Refusal::ClusterBehind } else { unused.clone() };
            bench.writers[0].receive(bench.now, from, Message::refusal(id, refusal));
        }
        assert_eq!(bench.result(ticket).unwrap_err(), cause.into());
    }
}

#[test]
fn two_replicas_that_lag_do_not_say_that_the_cluster_is_behind() {
    let mut bench = Bench::new();
    bench.connect_only(&[2, 3, 4]);
    (0..3).for_each(|_| bench.advance(0, A, 1));
    bench.pass_only(|from, to, _| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from < 2) == (to < 2),
        _ => true,
    });
    (0..2).for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1000);
    let facts = vec![Fact::Preimage(channel::Preimage([1; 32]))];
    let unused = Refusal::from(channel::Invalid::UnknownPaymentHash);
    assert_eq!(bench.run(0, Operation::Facts { channel: A, facts }).unwrap_err(), unused.into());
}

#[test]
fn a_false_revocation_does_not_cost_the_preimage_beside_it() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let fact = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    let forged = Fact::Revocation(channel::Revocation { number: 0, secret: channel::Secret([1; 32]) });
    let refusal = bench.run(0, Operation::Facts { channel: A, facts: vec![forged, fact] }).unwrap_err();
    assert_eq!(
        (refusal, holders(&bench, &fact)),
        (Error::Refused(channel::Invalid::SecretOffPoint.into()), 5)
    );
}

fn received_part(bench: &mut Bench, id: channel::ChannelName) -> (Step, Fact) {
    let part = bench.next_step(id, 8);
    let mut htlcs = part.counterparty.as_ref().unwrap().commitment.htlcs.iter();
    let hash = htlcs.find(|htlc| htlc.direction == channel::Direction::Received).unwrap().payment_hash;
    (part, Fact::Preimage(bench.peers[&id].state().preimages().find(|it| it.hash() == hash).unwrap()))
}

#[test]
fn nor_do_two_full_disks_that_lack_a_payment_s_other_part() {
    for is_trimmed in [false, true] {
        let mut bench = Bench::new();
        let (part, fact) = received_part(&mut bench, B);
        if !is_trimmed {
            let step = theirs(&mut bench, &part);
            bench.save(0, A, step).unwrap();
            bench.wait(100);
        }
        let full = DiskStatus { is_full: true, ..DiskStatus::default() };
        [2, 3].into_iter().for_each(|index| crate::disks::set_disk(&mut bench, index, &full));
        bench.save(0, B, part).unwrap();
        bench.connect_only(&[2, 3, 4]);
        let save = || Operation::Facts { channel: A, facts: vec![fact] };
        assert_eq!(bench.run(0, save()).err(), Some(Error::Unknown));
        bench.connect_only(&[0, 1, 2, 3, 4]);
        assert_eq!(bench.run(0, save()).is_ok(), !is_trimmed);
        assert!([0, 1, 4].into_iter().all(|index| bench.record(index, B).facts.contains(&fact)));
    }
}

/// Returns another node's writer and channel, the step that gives that channel a part of a payment, and its preimage.
fn neighbours_part(bench: &mut Bench, is_trimmed_on_a: bool) -> (usize, channel::ChannelName, Step, Fact) {
    let other = channel::NodeId(7).channel(B.id);
    let (writer, opening) = (bench.writer_of(other.node).unwrap(), bench.opening(other));
    bench.save(writer, other, opening).unwrap();
    let (part, fact) = received_part(bench, other);
    if !is_trimmed_on_a {
        let step = theirs(bench, &part);
        bench.save(0, A, step).unwrap();
    }
    bench.wait(100);
    (writer, other, part, fact)
}

#[test]
fn a_neighbours_part_neither_gets_a_preimage_nor_holds_it_up() {
    for is_trimmed in [false, true] {
        let mut bench = Bench::new();
        let (writer, other, part, fact) = neighbours_part(&mut bench, is_trimmed);
        bench.connect_only(&[0, 1, 4]);
        bench.save(writer, other, part).unwrap();
        bench.pass_only(|from, to, message| !is_copying(message) && avoids(from, to, &[0, 1]));
        let ticket = bench.submit(0, Operation::Facts { channel: A, facts: vec![fact] });
        bench.wait(2);
        assert!(bench.has_ended(ticket));
        assert_eq!(bench.result(ticket).is_ok(), !is_trimmed);
        bench.connect_only(&[0, 1, 2, 3, 4]);
        bench.wait(1000);
        assert!(replicas().all(|index| !bench.record(index, other).facts.contains(&fact)));
    }
}

/// A payment has a part on `B`, which two replicas have missed. Its part on `A` may be trimmed, and so unknown.
#[test]
fn nor_do_two_that_lack_the_payment_s_part_on_another_channel() {
    for is_trimmed in [false, true] {
        let mut bench = Bench::new();
        let (part, fact) = received_part(&mut bench, B);
        if !is_trimmed {
            let step = theirs(&mut bench, &part);
            bench.save(0, A, step).unwrap();
            bench.wait(100);
        }
        bench.connect_only(&[0, 1, 4]);
        bench.save(0, B, part).unwrap();
        bench.pass_only(|from, to, message| !is_copying(message) && avoids(from, to, &[0, 1]));
        let ticket = bench.submit(0, Operation::Facts { channel: A, facts: vec![fact] });
        bench.wait(300);
        assert!(!bench.has_ended(ticket));
        bench.connect_only(&[2, 3, 4]);
        assert_eq!(bench.result(ticket).is_ok(), !is_trimmed);
        assert!((2..5).all(|index| bench.record(index, B).facts.contains(&fact)));
    }
}

/// Without the preimage, a close of the onward channel would tell a paid forward as failed.
#[test]
fn nor_do_two_that_lack_its_forward() {
    let mut bench = Bench::new();
    let (part, fact) = received_part(&mut bench, A);
    bench.save(0, A, part.clone()).unwrap();
    bench.wait(100);
    let mut forward = theirs_on(&mut bench, B, &part);
    let commitment = &mut Arc::make_mut(forward.counterparty.as_mut().unwrap()).commitment;
    let offered = |htlc: &channel::Htlc| channel::Htlc { direction: channel::Direction::Offered, ..*htlc };
    commitment.htlcs = commitment.htlcs.iter().map(offered).collect();
    bench.connect_only(&[0, 1, 4]);
    bench.save(0, B, forward).unwrap();
    bench.pass_only(|from, to, message| !is_copying(message) && avoids(from, to, &[0, 1]));
    let ticket = bench.submit(0, Operation::Facts { channel: A, facts: vec![fact] });
    bench.wait(300);
    assert!(!bench.has_ended(ticket));
    bench.connect_only(&[2, 3, 4]);
    bench.result(ticket).unwrap();
    assert!((2..5).all(|index| bench.record(index, B).facts.contains(&fact)));
}

#[test]
fn a_claim_that_only_a_lagging_replica_saw_reaches_the_others_with_its_preimage() {
    let mut bench = Bench::new();
    bench.connect_only(&[1, 2, 3, 4]);
    bench.advance(0, A, 0);
    bench.wait(20);
    let on_the_way = bench.record(1, A).clone();
    bench.advance(0, A, 2);
    bench.wait(20);
    let preimage = bench.peers[&A].state().preimages().next().unwrap();
    assert!(!bench.record(0, A).has_htlc_for(&preimage) && bench.record(1, A).has_htlc_for(&preimage));

    let seer = bench.replicas[0].as_mut().unwrap();
    seer.learn_preimages(&[(A, preimage)]);
    seer.keep_claims(&[(A, preimage.hash())]);
    bench.wait(20);
    let mut nearer = bench.record(0, A).clone();
    nearer.merge(&on_the_way);
    assert!(nearer.preimages().eq([preimage]), "a state before the HTLC's must not drop it");

    // What its watcher knew is gone, and so is the claim from the chain.
    bench.start(0, Condition::Witnessed);
    bench.heal();
    bench.wait(3_000);
    assert!(replicas().all(|index| bench.record(index, A).is_claimed(preimage.hash())));
    assert_eq!(holders(&bench, &Fact::Preimage(preimage)), 5);
}
