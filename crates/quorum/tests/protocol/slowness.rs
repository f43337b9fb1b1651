//! Freezes over thin lines, and what a replica says of work that is not getting through.

use std::{cell::RefCell, rc::Rc};

use channel::ChannelName;
use quorumwatch_quorum::*;

use crate::bench::*;

const CHANNELS: u64 = 20;
const HTLCS: usize = 100;
/// A state of that size then takes half a second to each peer.
const BYTES_PER_MS: i64 = 40;
/// Smaller messages overtake the others, as on a real link.
const BULK_BYTES: i64 = 8 << 10;

/// Closes every channel, with each replica's line limited. Returns the seconds that took, and the states sent.
fn close_over_thin_lines(are_peers_old: bool) -> (u64, u64) {
    let mut bench = Bench::new();
    let ids = Vec::from_iter((100..100 + CHANNELS).map(ChannelName::of_first_node));
    for &id in &ids {
        bench.open(id);
        bench.advance(0, id, HTLCS);
    }
    bench.wait(500);

    let (credit, states) = (Rc::new(RefCell::new([0; REPLICAS])), Rc::new(RefCell::new(0)));
    let (lines, sent) = (credit.clone(), states.clone());
    let is_by_digest =
        |message: &Message| is_request(message, |request| matches!(request, Request::ChooseHeld { .. }));
    bench.pass_only(move |from, to, message| {
        let bytes = borsh::object_length(message).unwrap() as i64;
        let (Address::Replica(sender), true) = (from, from != to && bytes >= BULK_BYTES) else {
            return !(are_peers_old && is_by_digest(message));
        };
        let credit = &mut lines.borrow_mut()[usize::from(sender)];
        let passes = *credit >= 0 && !matches!(message.body, Body::Answer(Answer::Copies { .. }));
        if passes {
            *credit -= bytes;
            *sent.borrow_mut() +=
                u64::from(is_request(message, |request| matches!(request, Request::Choose { .. })));
        }
        passes
    });
    for &channel in &ids {
        bench.submit(0, Operation::Close { channel, within_blocks: 6, closing: None });
    }

    let began = bench.now;
    while ids.iter().any(|id| replicas().all(|index| bench.record(index, *id).frozen().is_none())) {
        assert!((bench.now - began).as_secs() < 120, "they never froze");
        credit.borrow_mut().iter_mut().for_each(|credit| *credit = (*credit + 50 * BYTES_PER_MS).min(0));
        for (from, to, message) in bench.held.iter_mut().filter(|(.., message)| is_by_digest(message)) {
            std::mem::swap(from, to);
            *message =
                Message::refusal(message.id, Refusal::BadRequest("the message is malformed".to_owned()));
        }
        // Catching up would share the line, and is tested by itself.
        bench.held.retain(|(.., message)| !matches!(message.body, Body::Answer(Answer::Copies { .. })));
        bench.deliver_held();
        bench.wait(50);
    }
    ((bench.now - began).as_secs(), states.take())
}

#[test]
fn a_freeze_sends_no_large_state_to_a_replica_that_holds_it() {
    assert_eq!(close_over_thin_lines(false), (0, 0));
}

#[test]
fn states_that_a_thin_line_makes_late_still_count() {
    let (seconds, states) = close_over_thin_lines(true);
    assert!(seconds < 30 && states <= 4 * CHANNELS * 2, "{seconds} s, {states} states");
}

#[test]
fn a_freezer_that_is_not_getting_through_says_so() {
    let mut bench = Bench::new();
    bench
        .pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Choose { .. })));
    bench.submit(0, Operation::Close { channel: A, within_blocks: 6, closing: None });
    bench.wait(5000);
    assert!(replicas().all(|index| bench.status(index).vitals.freezer_stalled_ms > 4900));
    bench.heal();
    bench.wait_until(|bench| replicas().all(|index| bench.status(index).vitals.freezer_stalled_ms == 0));
    assert_eq!(bench.status(0).frozen, 1);
}

#[test]
fn a_large_tail_that_several_rounds_ask_about_is_checked_once_and_only_a_valid_one_is_shown() {
    for is_valid in [true, false] {
        let mut bench = Bench::new();
        bench.sheds = |_| true;
        let step = bench.next_step(A, HTLCS);
        let step = if is_valid { step } else { with_bad_signature(step) };
        bench.submit(0, Operation::Update { channel: A, step });
        bench.deliver();
        assert!(bench.record(0, A).tail.is_some());

        let (now, birth) = (bench.now, bench.status(0).birth);
        let replica = bench.replicas[0].as_mut().unwrap();
        let [first, mut second] = [1, 2].map(|asker| {
            let have = Have { summary: Summary::of(&Channel::empty(A)), history_from: None };
            let body = Body::Request(Request::Look { have, trusted_only: false });
            let look = Message { id: 1, head: Head { birth, ..Head::default() }, body };
            replica.receive(now, Address::Replica(asker), look);
            let Effects { now, after_flush, .. } = replica.take_effects();
            let mut actions = now.into_iter().chain(after_flush);
            actions.find_map(|action| if let Action::Run(job) = action { Some(job) } else { None }).unwrap()
        });
        replica.pass_on_verdict(&mut second);
        assert!(second.is_for_round() && second.is_heavy());

        replica.finished(now, first.run(&bench.signers[0], &bench.disks[0]).1.unwrap());
        replica.pass_on_verdict(&mut second);
        assert_eq!(second.is_heavy(), !is_valid);
    }
}

#[test]
fn rounds_in_flight_are_bounded_by_the_bytes_that_they_may_bring() {
    let mut bench = Bench::new();
    bench.advance(0, A, 400);
    bench.wait(500);
    let is_look = |message: &Message| is_request(message, |request| matches!(request, Request::Look { .. }));
    bench.pass_only(move |_, _, message| !is_look(message));
    let now = bench.now;
    (0..200).for_each(|token| bench.replicas[0].as_mut().unwrap().look(now, A, false, token));
    bench.deliver();
    // Each answer may have two lists of 400 HTLCs, so 2 MiB are 26 of them.
    let asked = bench.held.iter().filter(|(_, to, _)| *to == Address::Replica(1)).count();
    assert!((1..=26).contains(&asked), "{asked}");
}
