//! A replica with a full disk misses updates, and still follows the chain.

use std::ops::Range;

use channel::{Direction, Preimage};
use counterparty::Routed;
use policy::Undefended;

use crate::bench::prelude::*;
use crate::bench::*;

pub fn fill(bench: &mut Bench, full: Range<usize>) {
    let disk = DiskStatus { is_full: true, ..DiskStatus::default() };
    bench.replicas[full].iter_mut().flatten().for_each(|one| one.set_disk(disk.clone(), &Gaps::default()));
    bench.wait(500);
}

pub fn offer(bench: &mut Bench) -> (Preimage, FailedHtlc) {
    let onward = Routed { payment: 1, direction: Direction::Offered, amount_sat: 10_000, expiry: 1_000 };
    let state = bench.peers[&B].state().next_with(&[onward]);
    bench.save(0, B, state.step(bench.signer().commitment_point(B, 1))).unwrap();
    bench.wait(500);
    let preimage = state.preimages().next().unwrap();
    (preimage, FailedHtlc { payment_hash: preimage.hash(), cltv_expiry: 1_000, is_absent: false })
}

pub fn on_chain(bench: &mut Bench) -> OnChain {
    match bench.run(0, Operation::OnChain { channel: B }) {
        Ok(Reply::OnChain(found)) => found,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_preimage_that_only_a_full_replica_sees_on_chain_reaches_the_others() {
    for is_pruned_at_once in [false, true] {
        let mut bench = Bench::new();
        fill(&mut bench, 4..5);
        let (preimage, _) = offer(&mut bench);
        let full = bench.replicas[4].as_mut().unwrap();
        full.learn_preimages(&[(B, preimage)]);
        if is_pruned_at_once {
            full.prune(B);
        }
        bench.wait(1000);
        for index in replicas() {
            assert!(bench.record(index, B).preimages().eq([preimage]), "{index} {is_pruned_at_once}");
        }
    }
}

#[test]
fn a_replica_that_has_missed_updates_vouches_for_no_fee_wallet() {
    let mut bench = Bench::new();
    fill(&mut bench, 0..2);
    // As if the Bitcoin nodes of the other three were down.
    bench.pass_only(|_, to, message| {
        let asks =
            is_request(message, |request| matches!(request, Request::Inquire(Inquiry::Outlook { .. })));
        !asks || matches!(to, Address::Replica(0 | 1))
    });
    bench.wait(4000);
    assert!(bench.run(0, Operation::MayForward(Vec::new())).is_ok());
    offer(&mut bench);
    bench.wait(7000);
    let declined = Refusal::Forward(Undefended::ChainUnknown).into();
    assert_eq!(bench.run(0, Operation::MayForward(Vec::new())).err(), Some(declined));
}

#[test]
fn five_full_replicas_tell_of_a_failed_htlc_unless_they_have_missed_something() {
    for (reporting, is_absent) in [(0..2, true), (2..5, true), (0..2, false), (2..5, false)] {
        let mut bench = Bench::new();
        fill(&mut bench, 0..2);
        let failed = FailedHtlc { is_absent, ..offer(&mut bench).1 };
        fill(&mut bench, 2..5);
        let now = bench.now;
        let reporters = bench.replicas[reporting.clone()].iter_mut().flatten();
        reporters.for_each(|replica| {
            replica.report_final_close(now, B, Unpaid { failed: vec![failed], ..Unpaid::default() })
        });
        bench.wait(1000);
        let found = on_chain(&mut bench);
        let is_current = reporting.start == 2;
        assert_eq!(
            (found.is_close_final, found.failed_htlcs == [failed]),
            (is_current, is_current || !is_absent)
        );
    }
}

/// The peer's claim was in another replica's mempool only, and our timeout has won.
#[test]
fn a_full_replica_looks_for_a_claim_before_it_tells_of_a_failure() {
    let mut bench = Bench::new();
    fill(&mut bench, 0..1);
    let (preimage, failed) = offer(&mut bench);
    let seer = bench.replicas[4].as_mut().unwrap();
    seer.learn_preimages(&[(B, preimage)]);
    seer.keep_claims(&[(B, preimage.hash())]);
    bench.wait(1000);
    let (now, full) = (bench.now, bench.replicas[0].as_mut().unwrap());
    full.report_final_close(now, B, Unpaid { failed: vec![failed], ..Unpaid::default() });
    bench.wait(1000);
    let Answer::Events { events, .. } =
        bench.replicas[0].as_ref().unwrap().events_after(B.node, Default::default())
    else {
        panic!("no events")
    };
    assert!(!events.iter().any(|event| matches!(event, quorum::Event::HtlcFailed { .. })));
}

#[test]
fn three_full_replicas_stay_current_once_one_of_them_has_stored_a_failure() {
    let mut bench = Bench::new();
    let (_, failed) = offer(&mut bench);
    (0..2).for_each(|index| bench.kill(index));
    fill(&mut bench, 2..5);
    let report = |bench: &mut Bench, index: usize| {
        let (now, unpaid) = (bench.now, Unpaid { failed: vec![failed], ..Unpaid::default() });
        bench.replicas[index].as_mut().unwrap().report_final_close(now, B, unpaid);
        bench.wait(2000);
    };
    report(&mut bench, 2);
    assert!((2..5).all(|index| bench.record(index, B).failed_htlcs() == [failed]));
    // The others' Bitcoin nodes are then the only ones that work.
    bench.start(2, Condition::Witnessed);
    fill(&mut bench, 2..5);
    report(&mut bench, 3);
    let found = on_chain(&mut bench);
    assert!(found.is_close_final && found.failed_htlcs == [failed]);
}

#[test]
fn a_final_close_comes_with_a_preimage_that_no_peer_has_copied_yet() {
    let mut bench = Bench::new();
    let (preimage, _) = offer(&mut bench);
    bench.pass_only(|_, to, message| {
        to != Address::Replica(0) || !is_request(message, |request| matches!(request, Request::Fetch(_)))
    });
    let (now, first) = (bench.now, bench.replicas[0].as_mut().unwrap());
    first.learn_preimages(&[(B, preimage)]);
    first.keep_claims(&[(B, preimage.hash())]);
    first.report_final_close(now, B, Unpaid::default());
    bench.wait(1000);
    let found = on_chain(&mut bench);
    assert!((1..5).all(|index| bench.record(index, B).preimages().next().is_none()));
    assert_eq!((found.is_close_final, found.preimages), (true, vec![preimage]));
}
