//! A replica that may have missed something does not take "I have none" for "there is none".

use channel::{Basepoints, ChannelName};
use counterparty::Peer;

use crate::bench::prelude::*;
use crate::{
    bench::*,
    full_replicas::{fill, offer, on_chain},
};

const OLD: ChannelName = ChannelName::of_first_node(0xc);

#[test]
fn a_restored_backup_does_not_vouch_that_a_paid_htlc_has_failed() {
    for full in [0..0, 0..2] {
        let mut bench = Bench::new();
        let (preimage, failed) = offer(&mut bench);
        let backup = bench.disks[4].clone();
        (0..2).for_each(|index| bench.kill(index));
        bench.run(0, Operation::Facts { channel: B, facts: vec![Fact::Preimage(preimage)] }).unwrap();
        (2..4).for_each(|index| bench.kill(index));
        bench.restore(4, backup);
        (0..2).for_each(|index| bench.start(index, Condition::Witnessed));
        fill(&mut bench, full);

        bench.writers[0].subscribe();
        let unpaid = Unpaid { failed: vec![failed], ..Unpaid::default() };
        bench.replicas[0].as_mut().unwrap().report_final_close(bench.now, B, unpaid);
        bench.wait(3000);
        assert_eq!(bench.writers[0].take_events(), []);
    }
}

#[test]
fn a_final_close_is_told_beside_two_that_cannot_rejoin() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Page { .. })));
    (0..2).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(5000);
    bench.replicas[2].as_mut().unwrap().report_final_close(bench.now, B, Unpaid::default());
    bench.wait(500);
    assert!(on_chain(&mut bench).is_close_final);
}

/// Only a reorg of over six blocks lets its own close show it.
#[test]
fn an_htlc_that_was_taken_back_yields_only_to_a_preimage_in_its_own_close() {
    let mut bench = Bench::new();
    let (preimage, failed) = offer(&mut bench);
    let failed = vec![quorum::FailedHtlc { is_absent: false, ..failed }];
    for replica in bench.replicas.iter_mut().flatten() {
        replica.report_final_close(bench.now, B, Unpaid { failed: failed.clone(), ..Unpaid::default() });
    }
    let outcome = |bench: &mut Bench| {
        bench.wait(500);
        let found = on_chain(bench);
        (found.failed_htlcs, found.preimages)
    };
    bench.wait(500);
    bench.run(0, Operation::Facts { channel: B, facts: vec![Fact::Preimage(preimage)] }).unwrap();
    assert_eq!(outcome(&mut bench), (failed, vec![]));
    bench.replicas[0].as_mut().unwrap().keep_claims(&[(B, preimage.hash())]);
    assert_eq!(outcome(&mut bench), (vec![], vec![preimage]));
}

/// With its own payment key, as release 0.4.0 opened it.
fn open_old(bench: &mut Bench) -> Basepoints {
    let keys = bench.signer().original_basepoints(OLD);
    let step = Peer::named(OLD.id.0, OLD, keys, true).state().step(bench.signer().commitment_point(OLD, 0));
    bench.save(0, OLD, step).unwrap();
    bench.wait(100);
    keys
}

/// Of enough requests that each replica is the first to be asked.
fn wrong_answers(bench: &mut Bench, keys: Basepoints) -> usize {
    let answers = (0..40).map(|_| bench.run(0, Operation::Keys { channel: OLD, first: 0, count: 3 }));
    answers
        .filter(|answer| !matches!(answer, Ok(Reply::Keys { basepoints, .. }) if **basepoints == keys))
        .count()
}

#[test]
fn a_replica_that_missed_an_opening_before_the_upgrade_gives_no_other_keys() {
    let mut bench = Bench::new();
    bench.kill(0);
    let keys = open_old(&mut bench);
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Replica(1..), Address::Replica(0))));
    bench.start(0, Condition::Witnessed);
    bench.wait(3000);
    assert_eq!(wrong_answers(&mut bench, keys), 0);
}

#[test]
fn a_channel_keeps_its_keys_once_it_is_pruned() {
    let mut bench = Bench::new();
    let keys = open_old(&mut bench);
    bench.close(0, OLD).unwrap();
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.prune(OLD));
    assert_eq!(wrong_answers(&mut bench, keys), 0);
}

#[test]
fn a_close_gives_the_same_number_once_the_channel_is_pruned() {
    let mut bench = Bench::new();
    bench.kill(0);
    bench.advance(0, A, 1);
    assert_eq!(bench.close(0, A), Ok(1));
    bench.wait(500);
    bench.replicas[1].as_mut().unwrap().prune(A);
    bench.wait(500);
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1000);
    for index in replicas() {
        bench.kill(index);
        bench.wait(2000);
        assert_eq!(bench.close(0, A), Ok(1));
        bench.start(index, Condition::Witnessed);
    }
}
