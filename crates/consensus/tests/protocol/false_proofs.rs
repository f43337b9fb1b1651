//! No node or peer can stop a sound cluster with a proof.

use std::sync::Arc;

use channel::{Revocation, Secret, Step, Update};

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

#[test]
fn nothing_that_a_peer_holds_or_makes_up_stops_a_current_cluster() {
    let mut bench = Bench::new();
    // These two lag, and must only catch up.
    bench.connect_only(&[0, 1, 2]);
    let [older, newest] = [(); 2].map(|()| revoke(&mut bench, A));
    bench.pass_only(|from, to, message| {
        let lists = is_request(message, |request| matches!(request, Request::Peer(PeerRequest::Changes(_))));
        !lists && [from, to].iter().all(|end| !matches!(end, Address::Replica(0 | 1)))
    });
    bench.wait(600);
    for (channel, number, secret, verdict) in [
        (A, 1, newest.secret, Verdict::Current),
        (A, 0, older.secret, Verdict::Current),
        (A, 2, newest.secret, Verdict::NotOurs),
        (A, 1 + (1 << 48), newest.secret, Verdict::NotOurs),
        (A, u64::MAX, Secret([0; 32]), Verdict::NotOurs),
        (B, 1, newest.secret, Verdict::NotOurs),
    ] {
        assert_eq!(check(&mut bench, 0, channel, Revocation { number, secret }), verdict);
    }
    assert_eq!((behind(&bench), bench.close(0, A)), (vec![], Ok(2)));
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.prune(A));
    assert_eq!(check(&mut bench, 0, A, newest), Verdict::Current);
}

#[test]
fn a_replica_that_only_lags_tells_the_node_of_no_lost_state() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    let newest = revoke(&mut bench, A);
    // The laggards learn of the state only by the look that the proof sets off.
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| {
            matches!(request, Request::Peer(PeerRequest::Changes(_)) | Request::Node(NodeRequest::Update(..)))
        })
    });
    assert_eq!(check(&mut bench, 0, A, newest), Verdict::Current);
    bench.wait(1000);
    for index in replicas() {
        let replica = bench.replicas[usize::from(index)].as_ref().unwrap();
        let Answer::Events { events, .. } = replica.events_after(A.node, Cursor::default()) else {
            unreachable!()
        };
        assert!(!events.iter().any(|event| matches!(event, Event::Alarm { .. })), "{events:?}");
    }
}

fn assert_sound(bench: &mut Bench, proofs: &[Proof]) {
    replicas().for_each(|index| bench.request(index, Request::Node(NodeRequest::Prove(proofs.to_vec()))));
    bench.wait(500);
    bench.heal();
    bench.wait(1000);
    assert_eq!((behind(bench).len(), bench.trusted().len()), (0, 5));
    let writer = bench.new_writer();
    bench.advance(writer, B, 1);
    assert_eq!(bench.close(writer, B), Ok(1));
}

#[test]
fn a_receipt_proves_nothing_of_another_channel_or_place_though_no_writer_has_spoken() {
    let mut bench = Bench::new();
    bench.silence_writers();
    bench.start(0, Condition::Witnessed);
    let state = bench.record(0, A).saved.clone().unwrap();
    let (digest, receipt) = (state.digest, bench.signer().receipt(&state));
    let named = [(A, 1000), (B, 1000), (channel::ChannelName::of_first_node(7), 0)];
    assert_sound(&mut bench, &named.map(|(channel, seq)| Proof::Receipt { channel, seq, digest, receipt }));
}

#[test]
fn nor_does_one_of_another_birth() {
    let mut bench = Bench::new();
    bench.silence_writers();
    let (other, digest) = (new_signer(0), channel::Digest([1; 32]));
    other.bind_to_birth([9; 16]);
    let receipt = other.receipt_for(A, 5, &digest);
    assert_sound(&mut bench, &[Proof::Receipt { channel: A, seq: 5, digest, receipt }]);
}

#[derive(Clone, Copy, Debug)]
enum Eraser {
    Veto,
    Rival,
    SavedRival,
    Freeze,
}

/// Replicas 0 to 2 save an update of `A`, and get no receipt. Returns what the client then holds.
fn withhold_a_receipt(bench: &mut Bench) -> [Proof; 2] {
    let saved = bench.record(0, A).saved.clone();
    let update = Arc::new(Update::after(A, saved.as_deref(), bench.next_step(A, 1)));
    bench.pass_only(|_, to, message| match &message.body {
        Body::Request(Request::Node(NodeRequest::Update(..))) => to < Address::Replica(3),
        Body::Request(
            Request::Node(NodeRequest::Settle(_))
            | Request::Peer(PeerRequest::Changes(_))
            | Request::Node(NodeRequest::Prove(_)),
        ) => false,
        _ => true,
    });
    let (number, secret) = bench.save(0, A, update.step.clone()).unwrap().secret.unwrap();
    bench.silence_writers();
    let (digest, receipt) = (update.digest(), bench.signer().receipt_for(A, 1, &update.digest()));
    let secret = Proof::Secret { channel: A, revocation: Revocation { number, secret } };
    [secret, Proof::Receipt { channel: A, seq: 1, digest, receipt }]
}

fn erase_the_tail(bench: &mut Bench, eraser: Eraser, rival: Step, on: std::ops::Range<u8>) {
    let saved = bench.record(0, A).saved.clone().unwrap();
    let epoch = bench.disks[0].image.meta.promised.next(1);
    let (digest, previous, receipt) = (saved.digest, saved.previous, bench.signer().receipt(&saved));
    let update = Arc::new(Update::after(A, Some(&saved), rival));
    let settle =
        Request::Node(NodeRequest::Settle(vec![(A, bench.signer().receipt_for(A, 1, &update.digest()))]));
    let proposal = Proposal {
        update: update.into(),
        expiry_delta: 36,
        stamp: Stamp { epoch, attempt: 1 },
        receipt: None,
        is_trial: false,
    };
    let propose = Request::Node(NodeRequest::Update(proposal, Duties::default()));
    let tip = Some(Position { seq: 0, digest, previous, receipt }.into());
    let veto = Request::Node(NodeRequest::Veto { channel: A, epoch, tip });
    let requests = match eraser {
        Eraser::Veto => vec![veto],
        Eraser::Rival => vec![propose],
        Eraser::SavedRival => vec![propose, settle],
        Eraser::Freeze => {
            vec![veto, Request::Close { channel: A, within_blocks: 6, kind: CloseKind::Ordered }]
        }
    };
    requests.iter().for_each(|request| on.clone().for_each(|index| bench.request(index, request.clone())));
}

#[test]
fn a_client_that_has_a_saved_tail_dropped_stops_only_that_channel() {
    for eraser in [Eraser::Veto, Eraser::Rival, Eraser::SavedRival, Eraser::Freeze] {
        for (first_erased, emptied) in [(0, 0..0), (0, 0..5), (2, 2..3)] {
            let mut bench = Bench::new();
            let opened = bench.peers[&A].clone();
            let proofs = withhold_a_receipt(&mut bench);
            bench.peers.insert(A, opened);
            let rival = Step { holder: None, ..bench.next_step(A, 2) };
            erase_the_tail(&mut bench, eraser, rival, first_erased..5);
            for index in emptied {
                bench.restore(index, Disk::default());
                bench.wait_until(|bench| bench.trusted().len() == 5);
            }
            bench.connect_only(&[2, 3, 4]);
            assert_sound(&mut bench, &proofs);
            let writer = bench.new_writer();
            assert_ne!(bench.close(writer, A), Ok(0), "{eraser:?}");
        }
    }
}
