//! The stories of a span of blocks.

use std::sync::Arc;

use channel::ChannelName;
use quorum::{
    Confirmed, ConfirmedClose, Origin, PackedStory, Spender, Story, StoryCursor, StoryQuery, TransactionKind,
};

use crate::bench::{Bench, prelude::*};

/// Closed in block `closed`, and swept 144 blocks later.
fn tombstone(number: u64, closed: u32) -> Channel {
    let funding = channel::Funding { txid: [1; 32], vout: 0, value_sat: 10_000 };
    let (by, txid) = (Spender::Counterparty, [2; 32]);
    let close = ConfirmedClose {
        swept_sat: 900,
        fees_sat: Some(100),
        by,
        number: None,
        txid,
        height: closed,
        funding,
    };
    let (kind, height) = (TransactionKind::Sweep, closed + 144);
    let sweep =
        Confirmed { height, kind, txid: [3; 32], claimed_sat: 1000, swept_sat: 900, fee_sat: Some(100) };
    let story = Story { close, transactions: [sweep].into(), holder_is_funder: None };
    let story = PackedStory::of(Origin::default(), Some(&story));
    Channel { story, ..Channel::tombstone(ChannelName::of_first_node(number)) }
}

#[test]
fn a_period_brings_its_own_tombstones_and_no_others() {
    let mut bench = Bench::new();
    bench.kill(0);
    for number in 1000..21_000 {
        let record = Arc::new(tombstone(number, (number / 100) as u32));
        bench.disks[0].image.apply(Change::Merge { record, history: Vec::new() });
    }
    bench.start(0, Condition::Witnessed);
    bench.writers.push(Writer::new(Role::Operator, 99, bench.now));
    let operator = bench.writers.len() - 1;
    bench.wait(200);

    let (mut told, mut pages, mut next) = (Vec::new(), 0, Some(StoryCursor::Buried(160, ChannelName::MIN)));
    while let Some(from) = next {
        let query = StoryQuery { first: 160, last: 179, from };
        let Ok(Reply::Stories(page)) = bench.run(operator, Operation::Stories { replica: 0, query }) else {
            panic!("no page")
        };
        told.extend(page.stories.iter().map(|(channel, _)| channel.id.0));
        (next, pages) = (page.next, pages + 1);
    }
    told.sort_unstable();
    assert_eq!(told, Vec::from_iter((1600..3600).chain(16_000..18_000)));
    assert!(pages > 1);
}
