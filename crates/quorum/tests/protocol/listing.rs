use channel::ChannelId;
use quorumwatch_quorum::*;

use crate::bench::*;

const C: ChannelId = ChannelId(0xc);

/// No replica learns that a tail is saved, as when all five crash before their next flush.
fn without_receipts() -> Bench {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Settle(_) | Request::Withdraw(_)))
    });
    bench
}

fn list(bench: &mut Bench, limit: u32) -> Vec<(ChannelId, Option<u64>)> {
    match bench.run(0, Operation::List { from: ChannelId(0), limit }).unwrap() {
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
fn an_invalid_opening_is_not_listed_and_does_not_end_the_list() {
    let (mut bench, first) = (without_receipts(), ChannelId(1));
    let opening = with_bad_signature(bench.opening(first));
    bench.save(0, first, opening).unwrap_err();
    assert!(replicas().all(|index| bench.record(index, first).tail.is_some()));
    assert_eq!(list(&mut bench, 1), [(A, Some(0))]);
}
