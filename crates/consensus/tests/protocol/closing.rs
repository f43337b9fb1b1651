//! What a client is told about a close must stay true whichever two replicas are then lost.

use quorum::{Cause, OperatorName};

use crate::bench::prelude::*;
use crate::bench::*;

const FORCED: Operation = Operation::Close { channel: A, within_blocks: 6, closing: None };

fn cooperative(bench: &Bench) -> Operation {
    let closing = bench.peers[&A].state().closing(bench.signer().sweep_script());
    Operation::Close { channel: A, within_blocks: 144, closing: Some(closing.into()) }
}

fn first_in_turn() -> u8 {
    replicas().find(|index| turn(A, *index) == 0).unwrap()
}

fn intent(bench: &Bench, index: u8) -> Intent {
    bench.record(index, A).seal.as_ref().unwrap().intent
}

#[test]
fn a_close_whose_signature_is_dropped_is_not_called_refused() {
    let mut bench = Bench::new();
    bench.sheds = |job| !job.is_for_update();
    assert_eq!(bench.run(0, cooperative(&bench)).unwrap_err(), Error::Unknown);
    assert!(replicas().all(|index| bench.record(index, A).frozen().is_some()));
    bench.sheds = |_| false;
    assert!(matches!(bench.run(0, cooperative(&bench)), Ok(Reply::Frozen { signature: Some(_), .. })));
}

#[test]
fn a_forced_close_after_a_cooperative_one_is_confirmed_only_by_a_majority() {
    let mut bench = Bench::new();
    bench.run(0, cooperative(&bench)).unwrap();
    bench.wait(100);
    // The first replica's seals reach only itself, and nobody copies from it.
    let first = Address::Replica(first_in_turn());
    bench.pass_only(move |from, to, message| {
        let spreads = is_request(message, |request| matches!(request, Request::Seal { .. }))
            || matches!(
                message.body,
                Body::Answer(Answer::Changes(_) | Answer::Record { copy: Some(_), .. })
            );
        !(spreads && from == first && to != first)
    });
    bench.run(0, FORCED).unwrap();
    assert!(replicas().filter(|index| !intent(&bench, *index).is_cooperative()).count() >= MAJORITY);
}

#[test]
fn an_order_sent_before_its_link_was_up_goes_out_again_when_it_is() {
    let mut bench = Bench::new();
    bench.pass_only(|from, _, _| from != Address::Client(0));
    let close = bench.submit(0, FORCED);
    bench.deliver();
    bench.heal();
    bench.writers[0].connected(bench.now, first_in_turn());
    bench.wait(20);
    assert!(bench.record(0, A).frozen().is_some());
    bench.result(close).unwrap();
}

/// A freeze died after sealing replica 0.
fn with_one_seal() -> Bench {
    let mut bench = Bench::new();
    let intent = Intent::ordered(HEIGHT);
    let seal = Seal { ballot: Ballot::default().next(1), intent, choice: None };
    bench.disks[0].image.apply(Change::Seal { channel: A, seal });
    bench.start(0, Condition::Witnessed);
    bench
}

/// The replicas do not reach each other. The writer reaches `side`, and its updates only `updates`.
fn reach(bench: &mut Bench, side: &'static [u8], updates: &'static [u8]) {
    bench.pass_only(move |from, to, message| match (from, to) {
        (Address::Replica(_), Address::Replica(_)) => false,
        (_, Address::Replica(index)) => {
            let is_update = is_request(message, |request| matches!(request, Request::Update(..)));
            if is_update { updates } else { side }.contains(&index)
        }
        _ => true,
    });
}

#[test]
fn no_update_takes_the_place_of_one_that_met_a_seal() {
    let mut bench = with_one_seal();
    reach(&mut bench, &[0, 1, 2], &[0]);
    let before = bench.peers[&A].clone();
    let first = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, first), Err(Error::Unknown));
    reach(&mut bench, &[1, 2, 3, 4], &[1, 2, 3, 4]);
    bench.wait(100);
    bench.peers.insert(A, before);
    let other = bench.next_step(A, 2);
    assert_eq!(bench.save(0, A, other).unwrap().seq, 2, "the first kept its place");
}

#[test]
fn closing_stays_true_when_two_of_the_three_sealed_disks_are_lost() {
    for lost in [[0, 1], [0, 2], [1, 2]] {
        let mut bench = Bench::new();
        bench.connect_only(&[0, 1, 2]);
        bench.wait(1000);
        bench.close(0, A).unwrap();
        let before = bench.peers[&A].clone();
        let first = bench.next_step(A, 1);
        assert_eq!(bench.save(0, A, first), Err(Error::Closing));
        lost.into_iter().for_each(|index| bench.restore(index, Disk::default()));
        bench.heal();
        bench.peers.insert(A, before);
        let other = bench.next_step(A, 2);
        assert!(bench.save(0, A, other.clone()).is_err());
        bench.wait(1500);
        assert_eq!(bench.save(0, A, other), Err(Error::Closing));
    }
}

#[test]
fn one_seal_is_not_enough_to_call_a_channel_closing() {
    let mut bench = with_one_seal();
    bench.pass_only(|from, to, _| match (from, to) {
        (Address::Replica(one), Address::Replica(other)) => one == other,
        (_, Address::Replica(index)) => index < 3,
        _ => true,
    });
    let step = bench.next_step(A, 1);
    assert_eq!(bench.save(0, A, step.clone()), Err(Error::Unknown));

    // The only seal is lost, so nobody will ever close the channel.
    bench.restore(0, Disk::default());
    bench.heal();
    bench.wait(3000);
    let saved = bench.save(0, A, step).unwrap();
    bench.check(A, &saved);
}

#[test]
fn a_replica_that_has_just_started_does_not_count_a_deadline_from_height_zero() {
    for is_cooperative in [false, true] {
        let mut bench = Bench::new();
        let first = Address::Replica(first_in_turn());
        bench.pass_only(move |_, to, message| {
            to != first || !matches!(message.body, Body::Answer(Answer::Pong { .. }))
        });
        bench.start(first_in_turn(), Condition::Witnessed);
        bench.run(0, if is_cooperative { cooperative(&bench) } else { FORCED }).unwrap();
        bench.wait(100);
        let deadline = HEIGHT + if is_cooperative { 144 } else { 6 };
        let sealed = intent(&bench, 0);
        assert_eq!((sealed.is_cooperative(), sealed.height()), (is_cooperative, deadline));
    }
}

#[test]
fn only_a_forced_close_goes_ahead_while_no_replica_has_seen_the_chain() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    assert_eq!(bench.close(0, B), Ok(0));
    let close = bench.submit(0, cooperative(&bench));
    bench.wait(2000);
    bench.show_chain(4, HEIGHT);
    bench.result(close).unwrap();
    assert_eq!(intent(&bench, first_in_turn()), Intent::cooperative(HEIGHT + 144));
}

#[test]
fn a_refusal_that_comes_twice_does_not_answer_for_an_order_that_is_still_on_its_way() {
    let mut bench = Bench::new();
    let mut in_turn = Vec::from_iter(replicas());
    in_turn.sort_by_key(|index| turn(A, *index));
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Close { .. })));
    let ticket = bench.submit(0, FORCED);
    let refuse = |bench: &mut Bench, place: usize, refusal| {
        bench.writers[0].receive(bench.now, in_turn[place], Message::refusal(ticket, refusal));
        bench.deliver();
    };
    // The last is slow to refuse, so the order goes round again.
    (0..4).for_each(|place| refuse(&mut bench, place, Refusal::NoMajority));
    bench.wait_until(|bench| bench.held.len() == 6);
    refuse(&mut bench, 4, Refusal::NoMajority);
    // This repeats the first one's answer to the first order.
    refuse(&mut bench, 0, Refusal::NoMajority);
    assert_eq!(bench.held.len(), 7);
    refuse(&mut bench, 1, Refusal::BadRequest(String::new()));
    assert_eq!(bench.result(ticket).unwrap_err(), Error::Unknown);
}

#[test]
fn a_frozen_channel_answers_the_steps_that_its_state_includes_and_no_later_one() {
    let mut bench = Bench::new();
    let whole = bench.next_step(A, 2);
    let ours = channel::Step { counterparty: None, ..whole.clone() };
    let theirs = channel::Step { holder: None, ..whole };
    let first = bench.save(0, A, ours.clone()).unwrap();
    let second = bench.save(0, A, theirs.clone()).unwrap();
    assert_eq!(bench.close(0, A), Ok(1));

    let later = bench.next_step(A, 1);
    for is_restarted in [false, true] {
        let writer = if is_restarted { bench.new_writer() } else { 0 };
        assert_eq!(bench.save(writer, A, theirs.clone()), Ok(second.clone()));
        assert_eq!(bench.save(writer, A, ours.clone()), Ok(Saved { seq: second.seq, ..first.clone() }));
        let mixed = channel::Step { counterparty: later.counterparty.clone(), ..ours.clone() };
        let ours_later = channel::Step { counterparty: None, ..later.clone() };
        for step in [later.clone(), mixed, ours_later, with_bad_signature(ours.clone()), Default::default()] {
            assert_eq!(bench.save(writer, A, step), Err(Error::Closing));
        }
    }
}

/// Three replicas have neither of the last two steps as saved, and hold the last as the freeze's choice.
#[test]
fn a_frozen_channel_takes_the_revocation_that_only_its_frozen_state_calls_for() {
    let mut bench = Bench::new();
    bench.wait(100);
    let is_catching_up = |message: &Message| {
        is_request(message, |asked| matches!(asked, Request::Fetch(_) | Request::Settle(_)))
    };
    let reach = move |bench: &mut Bench, updated: u8| {
        bench.pass_only(move |_, to, message| {
            let is_update = is_request(message, |asked| matches!(asked, Request::Update(..)));
            !is_catching_up(message) && (!is_update || to < Address::Replica(updated))
        });
    };
    reach(&mut bench, 3);
    bench.advance(0, A, 1);
    reach(&mut bench, 2);
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step: step.clone() });
    bench.wait(50);
    bench.silence_writers();
    bench.request(0, Request::Close { channel: A, within_blocks: 6, kind: CloseKind::Ordered });
    bench.wait(500);
    let writer = bench.new_writer();
    bench.save(writer, A, step).unwrap();
    assert!((2..5).all(|index| bench.record(index, A).saved_count() == 1));

    let revocation = bench.peers[&A].state().revocation_of(1);
    let first = Fact::Revocation(bench.peers[&A].state().revocation_of(0));
    let save = |revocation| Operation::Facts { channel: A, facts: vec![first, Fact::Revocation(revocation)] };
    let forged = channel::Revocation { secret: channel::Secret([1; 32]), ..revocation };
    assert!(bench.run(writer, save(forged)).is_err());
    bench.run(writer, save(revocation)).unwrap();
    assert_eq!(bench.record(4, A).revocation(1), Some(revocation.secret));
}

#[test]
fn a_step_that_meets_a_frozen_channel_late_has_only_the_rest_of_its_time() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    bench.close(0, A).unwrap();
    bench.pass_only(|_, _, message| {
        !is_request(message, |asked| matches!(asked, Request::Update(..) | Request::Read { .. }))
    });
    let ticket = bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(6000);
    assert!(!bench.has_ended(ticket));
    bench.pass_only(|_, _, message| !is_request(message, |asked| matches!(asked, Request::Recall { .. })));
    bench.deliver_held();
    bench.wait(4100);
    assert!(bench.has_ended(ticket));
    assert_eq!(bench.result(ticket).err(), Some(Error::Unknown));
}

#[test]
fn an_order_is_not_counted_from_a_height_that_no_replica_stands_by_any_more() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.show_chain(index, 0));
    bench.wait(2000);
    bench.run(0, FORCED).unwrap();
    bench.wait(100);
    assert_eq!(intent(&bench, 0).dated(HEIGHT + 60).height(), HEIGHT + 66);
}

#[test]
fn a_close_that_nobody_ordered_stays_so_though_no_replica_knows_the_height() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.show_chain(index, 0));
    bench.wait(2000);
    bench.run(0, Operation::CloseUnordered { channel: A, within_blocks: 6 }).unwrap();
    bench.wait(100);
    assert_eq!(intent(&bench, 0).dated(HEIGHT), Intent::unasked(HEIGHT + 6).because(Cause::NodeForPeer));
}

#[test]
fn a_close_is_called_refused_though_one_refusal_is_slow() {
    for slow in replicas() {
        let mut bench = Bench::new();
        bench.pass_only(|_, _, message| {
            !is_request(message, |request| matches!(request, Request::Close { .. }))
        });
        let ticket = bench.submit(0, FORCED);
        for millisecond in 0..=500 {
            let is_due =
                |(_, to, _): &mut (_, Address, _)| *to != Address::Replica(slow) || millisecond == 500;
            for (_, to, _) in Vec::from_iter(bench.held.extract_if(.., is_due)) {
                let Address::Replica(from) = to else { panic!() };
                bench.writers[0].receive(bench.now, from, Message::refusal(ticket, Refusal::NoMajority));
            }
            bench.wait(1);
        }
        assert_eq!(bench.result(ticket).unwrap_err(), Error::Refused(Refusal::NoMajority), "{slow}");
    }
}

/// A secret for the wrong point would be kept for ever, and hide the commitment that the peer can really publish.
#[test]
fn a_choice_that_a_rival_may_replace_vouches_for_no_revocation_of_its_newest_commitment() {
    let mut bench = Bench::new();
    bench.pass_only(|_, to, message| match &message.body {
        Body::Request(Request::Update(..) | Request::Choose { .. }) => to < Address::Replica(2),
        _ => true,
    });
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(50);
    bench.silence_writers();
    bench.request(0, Request::Close { channel: A, within_blocks: 6, kind: CloseKind::Ordered });
    bench.wait(500);
    let chosen = bench.record(0, A).choice().unwrap();
    assert!(chosen.certificate.is_none() && chosen.state.whole().unwrap().seq == 1);

    let writer = bench.new_writer();
    let mut save = |number| {
        let facts = vec![Fact::Revocation(bench.peers[&A].state().revocation_of(number))];
        bench.run(writer, Operation::Facts { channel: A, facts })
    };
    assert!(save(1).is_err());
    save(0).unwrap();
    assert!(replicas().all(|index| bench.record(index, A).revocation_fact(1).is_none()));
}

#[test]
fn a_second_order_while_no_height_is_known_gets_its_own_blocks_and_no_fewer() {
    for (within_blocks, deadline) in [(144, HEIGHT + 144), (6, HEIGHT + 16)] {
        let mut bench = Bench::new();
        bench.run(0, Operation::Close { channel: A, within_blocks: 144, closing: None }).unwrap();
        bench.wait(100);
        replicas().for_each(|index| bench.start(index, Condition::Unproven));
        bench.wait(2000);
        bench.run(0, Operation::Close { channel: A, within_blocks, closing: None }).unwrap();
        bench.wait(5000);
        replicas().for_each(|index| bench.show_chain(index, HEIGHT + 10));
        bench.wait(3000);
        assert!(
            replicas().all(|index| intent(&bench, index).height() == deadline),
            "{:?}",
            intent(&bench, 0)
        );
    }
}

#[test]
fn a_later_order_does_not_replace_the_first_in_the_story() {
    let mut bench = Bench::new();
    bench.run(0, FORCED).unwrap();
    bench.writers.push(Writer::new(Role::Operator, 99, bench.now));
    let operator = bench.writers.len() - 1;
    for replica in bench.replicas.iter_mut().flatten() {
        replica.name_operator(Address::Client(operator as u64), OperatorName::new("alice"));
    }
    bench.wait(200);
    bench.run(operator, Operation::Close { channel: A, within_blocks: 1, closing: None }).unwrap();
    bench.wait(500);
    assert!(replicas().all(|index| {
        let intent = intent(&bench, index);
        intent.height() == HEIGHT + 1 && intent.origin().forced == Some(Cause::Node)
    }));
}

#[test]
fn replicas_come_to_agree_on_one_of_two_orders_that_raced() {
    let mut bench = Bench::new();
    bench.run(0, FORCED).unwrap();
    bench.wait(500);
    let alice = Cause::Operator(OperatorName::new("alice").unwrap());
    let seal = Seal { ballot: Ballot::default(), intent: intent(&bench, 0).because(alice), choice: None };
    bench.kill(0);
    bench.disks[0].image.apply(Change::Seal { channel: A, seal });
    bench.start(0, Condition::Witnessed);
    bench.wait(3000);
    assert!(replicas().all(|index| bench.record(index, A).origin().forced == Some(alice)));
}
