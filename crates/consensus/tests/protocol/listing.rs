use std::{cell::Cell, rc::Rc};

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

const C: ChannelName = ChannelName::of_first_node(0xc);

/// No replica learns that a tail is saved, as when all five crash before their next flush.
fn without_receipts() -> Bench {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| {
            matches!(request, Request::Node(NodeRequest::Settle(_)) | Request::Node(NodeRequest::Withdraw(_)))
        })
    });
    bench
}

fn list(bench: &mut Bench, limit: u32) -> Vec<(ChannelName, Option<u64>)> {
    match bench.run(0, Operation::List { from: ChannelName::of_first_node(0), limit }).unwrap() {
        Reply::List(briefs) => briefs.iter().map(|brief| (brief.id, brief.holder_number)).collect(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_list_shows_saved_updates_whose_receipts_were_lost() {
    let mut bench = without_receipts();
    bench.open(C);
    bench.advance(0, A, 1);
    bench.wait(1000);
    assert_eq!(list(&mut bench, 10), [(A, Some(1)), (B, Some(0)), (C, Some(0))]);
}

#[test]
fn openings_are_given_only_where_a_replica_knows_them_to_be_saved() {
    let mut bench = without_receipts();
    bench.open(C);
    bench.advance(0, A, 1);
    let asked = Operation::Openings(vec![A, C, ChannelName::of_first_node(0xd)]);
    let Ok(Reply::Openings(openings)) = bench.run(0, asked) else { panic!() };
    assert_eq!(openings, [(A, bench.record(0, A).current().unwrap().params.clone())].into());
}

#[test]
fn an_invalid_opening_is_not_listed_and_does_not_end_the_list() {
    let (mut bench, first) = (without_receipts(), ChannelName::of_first_node(1));
    let opening = with_bad_signature(bench.opening(first));
    // Earlier releases stored an opening before it was checked.
    let (update, epoch) =
        (channel::Update::after(first, None, opening).into(), bench.disks[0].image.meta.promised);
    let stamp = Stamp { epoch, attempt: 9 };
    let proposal = Proposal { update, expiry_delta: 36, stamp, receipt: None, is_trial: false };
    replicas().for_each(|index| {
        bench.request(index, Request::Node(NodeRequest::Update(proposal.clone(), Duties::default())))
    });
    assert!(replicas().all(|index| bench.record(index, first).tail.is_some()));
    assert_eq!(list(&mut bench, 1), [(A, Some(0))]);
}

#[test]
fn an_invalid_opening_leaves_no_record() {
    for present in [&[0, 1, 2, 3, 4][..], &[0, 2, 4]] {
        let (mut bench, id) = (Bench::new(), ChannelName::of_first_node(1));
        bench.connect_only(present);
        let opening = with_bad_signature(bench.opening(id));
        assert_eq!(
            bench.save(0, id, opening),
            Err(Refusal::from(channel::Invalid::BadCommitmentSignature).into())
        );
        bench.wait(5000);
        assert!(bench.disks.iter().all(|disk| disk.image.channels.get(&id).is_none()));
    }
}

#[test]
fn a_list_has_the_channels_that_some_replicas_missed_or_it_fails() {
    let mut bench = Bench::new();
    let is_copy = |message: &Message| {
        is_request(message, |asked| {
            matches!(asked, Request::Peer(PeerRequest::Changes(_)) | Request::Peer(PeerRequest::Fetch(_)))
        })
    };
    // Each opening misses another two replicas, and none of them catches up.
    for id in 1..10 {
        let missed = [id % 5, (id + 1) % 5].map(Address::Replica);
        bench.pass_only(move |_, to, message| {
            !(is_copy(message)
                || missed.contains(&to)
                    && is_request(message, |asked| matches!(asked, Request::Node(NodeRequest::Update(..)))))
        });
        bench.open(ChannelName::of_first_node(id.into()));
    }
    for limit in [1, 2, 3, 100] {
        let mut listed = Vec::new();
        loop {
            let from = ChannelName::of_first_node(listed.last().map_or(0, |last| last + 1));
            let Ok(Reply::List(page)) = bench.run(0, Operation::List { from, limit }) else { panic!() };
            assert!(page.len() <= limit as usize);
            if page.is_empty() {
                break;
            }
            listed.extend(page.iter().map(|brief| brief.id.id.0));
        }
        assert_eq!(listed, Vec::from_iter(1..=B.id.0), "in pages of {limit}");
    }
    bench.connect_only(&[3, 4]);
    assert_eq!(bench.run(0, Operation::List { from: A, limit: 9 }).err(), Some(Refusal::NoMajority.into()));
}

/// As a replica's outbox does, this drops all but three of the large answers that come at one time.
#[test]
fn many_reads_of_large_channels_are_all_answered() {
    let mut bench = Bench::new();
    bench.advance(0, A, 966);
    bench.wait(100);
    let has_room = Rc::new(Cell::new(false));
    let passes = has_room.clone();
    bench.pass_only(move |_, _, message| match &message.body {
        Body::Answer(Answer::Record { copy: Some(copy), .. }) if copy.record.id == A => passes.take(),
        _ => true,
    });
    // The small ones open the window wide.
    let channels = [[B; 1000], [A; 1000]].concat();
    let reads: Vec<_> =
        channels.into_iter().map(|channel| bench.submit(0, Operation::Look { channel })).collect();
    while !reads.iter().all(|read| bench.has_ended(*read)) {
        let waiting = std::mem::take(&mut bench.held);
        for replica in replicas().map(Address::Replica) {
            for answer in waiting.iter().filter(|(from, ..)| *from == replica).take(3) {
                let later = std::mem::replace(&mut bench.held, vec![answer.clone()]);
                has_room.set(true);
                bench.deliver_held();
                bench.held = later;
                bench.deliver();
            }
        }
        bench.wait(10);
    }
    assert_eq!(reads.into_iter().filter(|read| bench.result(*read).is_err()).count(), 0);
}
