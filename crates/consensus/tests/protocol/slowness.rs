//! Freezes over thin lines, and what a replica says of work that is not getting through.

use std::{cell::RefCell, rc::Rc};

use channel::ChannelName;

use crate::bench::prelude::*;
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
    let is_by_digest = |message: &Message| {
        is_request(message, |request| matches!(request, Request::Peer(PeerRequest::ChooseHeld { .. })))
    };
    bench.pass_only(move |from, to, message| {
        let bytes = borsh::object_length(message).unwrap() as i64;
        let (Address::Replica(sender), true) = (from, from != to && bytes >= BULK_BYTES) else {
            return !(are_peers_old && is_by_digest(message));
        };
        let credit = &mut lines.borrow_mut()[usize::from(sender)];
        let passes = *credit >= 0;
        if passes {
            *credit -= bytes;
            *sent.borrow_mut() += u64::from(is_request(message, |request| {
                matches!(request, Request::Peer(PeerRequest::Choose { .. }))
            }));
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
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Peer(PeerRequest::Choose { .. })))
    });
    bench.submit(0, Operation::Close { channel: A, within_blocks: 6, closing: None });
    bench.wait(5000);
    assert!(replicas().all(|index| bench.status(index).vitals.freezer_stalled_ms > 4900));
    bench.heal();
    bench.wait_until(|bench| replicas().all(|index| bench.status(index).vitals.freezer_stalled_ms == 0));
    assert_eq!(bench.status(0).frozen, 1);
}
