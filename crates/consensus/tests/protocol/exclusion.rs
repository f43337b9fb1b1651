//! Doing without replicas that have long been absent.

use std::time::Duration;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::{A, Bench, Disk};

const DELAY_MS: u64 = 2000;
const EXCLUDED_BY_MS: u64 = DELAY_MS + 200;

fn impatient() -> Bench {
    let mut bench = Bench::new();
    let delay = Duration::from_millis(DELAY_MS);
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.set_exclusion_delay(delay));
    bench
}

fn is_trusted(bench: &Bench, index: u8) -> bool {
    bench.status(index).trust == Trust::Trusted
}

fn without(side: &'static [u8]) -> Bench {
    let mut bench = impatient();
    bench.connect_only(side);
    bench.wait(EXCLUDED_BY_MS);
    bench
}

/// Passes what is between these replicas and the clients, if `passes` agrees.
fn connect(
    bench: &mut Bench,
    side: &'static [u8],
    passes: impl Fn(Address, Address, &Message) -> bool + 'static,
) {
    let inside = |address| !matches!(address, Address::Replica(index) if !side.contains(&index));
    bench.pass_only(move |from, to, message| {
        from == to || (inside(from) && inside(to) && passes(from, to, message))
    });
}

fn is_catching_up(message: &Message) -> bool {
    matches!(message.body, Body::Request(Request::Changes(_)))
}

fn is_update(message: &Message) -> bool {
    matches!(message.body, Body::Request(Request::Update(..)))
}

#[test]
fn a_zone_reboots_beside_one_absent_replica_and_a_machine_beside_two() {
    for (side, rebooted) in [(&[1, 2, 3, 4][..], &[2, 3][..]), (&[2, 3, 4], &[4])] {
        let mut bench = without(side);
        // Those that have rejoined exclude the absent in their turn.
        for rebooted in [rebooted, &side[..rebooted.len()], rebooted] {
            rebooted.iter().for_each(|index| bench.start(*index, Condition::Unproven));
            bench.wait(700);
            assert!(side.iter().all(|index| is_trusted(&bench, *index)));
            bench.advance(0, A, 1);
        }
        bench.heal();
        bench.wait(700);
        assert!(replicas().all(|index| is_trusted(&bench, index) && bench.status(index).excluded.is_empty()));
    }
}

#[test]
fn a_replica_is_excluded_after_ten_minutes() {
    let mut bench = Bench::new();
    bench.kill(0);
    bench.idle(Duration::from_secs(595));
    assert!(!bench.disks[1].image.meta.vector.of(0).is_retired());
    bench.idle(Duration::from_secs(10));
    assert!((1..5).all(|index| bench.status(index).excluded == [0]));
}

#[test]
fn a_moment_without_a_majority_does_not_start_the_delay_again() {
    let mut bench = impatient();
    for _ in 0..3 {
        bench.connect_only(&[2, 3, 4]);
        bench.wait(DELAY_MS / 2);
        bench.connect_only(&[2, 3]);
        bench.wait(DELAY_MS / 2);
    }
    assert_eq!(bench.status(2).excluded, [0, 1]);
}

#[test]
fn one_that_returns_after_a_minute_makes_a_majority_with_two_others() {
    let mut bench = Bench::new();
    bench.kill(0);
    bench.idle(Duration::from_secs(60));
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    bench.start(0, Condition::Witnessed);
    bench.wait(100);
    bench.advance(0, A, 1);
}

#[test]
fn the_operator_s_order_excludes_an_absent_replica_and_lapses_for_a_running_one() {
    let mut bench = Bench::new();
    let order =
        |bench: &mut Bench, absent| (1..5).for_each(|index| bench.decide(index, Decision::Exclude(absent)));
    [0, 200].into_iter().for_each(|absent| order(&mut bench, absent));
    bench.wait(1500);
    bench.kill(0);
    bench.wait(3000);
    assert!(!bench.disks[1].image.meta.vector.of(0).is_retired());
    order(&mut bench, 0);
    bench.wait(100);
    assert!((1..5).all(|index| bench.status(index).excluded == [0]));
}

#[test]
fn an_exclusion_outlasts_a_crash() {
    let mut bench = without(&[2, 3, 4]);
    bench.start(2, Condition::Witnessed);
    bench.start(3, Condition::Unproven);
    bench.wait(100);
    assert!(is_trusted(&bench, 3));
}

#[test]
fn one_that_a_peer_still_hears_is_not_excluded() {
    let mut bench = impatient();
    let ends = |a, b| [a, b].map(Address::Replica);
    bench.pass_only(move |from, to, _| {
        (1..4).all(|peer| [from, to] != ends(0, peer) && [to, from] != ends(0, peer))
    });
    bench.wait(2 * EXCLUDED_BY_MS);
    assert!(replicas().all(|index| is_trusted(&bench, index) && bench.status(index).excluded.is_empty()));
}

#[test]
fn what_was_saved_with_the_absent_is_copied_before_they_are_excluded() {
    let mut bench = impatient();
    // Tombstones fill the first page, and the channel is on the second.
    let far = ChannelName::of_first_node(u64::MAX);
    for replica in bench.replicas.iter_mut().flatten() {
        (1000..).take(SCAN_CHANNELS).for_each(|id| replica.prune(ChannelName::of_first_node(id)));
    }
    bench.open(far);
    bench.wait(200);
    let old = bench.disks[2].clone();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, far, 1);
    bench.wait(20);
    connect(&mut bench, &[2, 3, 4], |_, _, message| !is_catching_up(message) && !is_update(message));
    bench.wait(EXCLUDED_BY_MS);
    bench.restore(2, old);
    bench.wait(700);
    assert_eq!(bench.close(0, far), Ok(1));
}

#[test]
fn nobody_is_excluded_on_the_pages_of_the_doubted_or_of_one_peer() {
    let mut bench = impatient();
    let is_page = |message: &Message| matches!(message.body, Body::Answer(Answer::Page(_)));
    connect(&mut bench, &[2, 3, 4], move |from, _, message| from != Address::Replica(2) || !is_page(message));
    bench.wait(EXCLUDED_BY_MS);
    assert_eq!([2, 3, 4].map(|index| bench.status(index).excluded), [vec![0, 1], vec![], vec![]]);

    bench.start(2, Condition::Unproven);
    let is_pong = |message: &Message| matches!(message.body, Body::Answer(Answer::Pong { .. }));
    // The others still take it to be serving.
    connect(&mut bench, &[2, 3, 4], move |from, _, message| from != Address::Replica(2) || !is_pong(message));
    bench.wait(3000);
    assert!(bench.status(3).excluded.is_empty() && !is_trusted(&bench, 2));
}

#[test]
fn one_excluder_is_too_few_and_a_doubted_one_forgets() {
    let mut bench = without(&[1, 2, 3, 4]);
    [1, 2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(2000);
    assert!((1..4).all(|index| !is_trusted(&bench, index) && bench.status(index).excluded.is_empty()));
}

#[test]
fn a_lost_store_waits_for_three_peers() {
    let mut bench = without(&[2, 3, 4]);
    bench.start(2, Condition::Blank);
    bench.wait(2000);
    assert!(!is_trusted(&bench, 2));
    bench.restore(2, Disk::default());
    bench.heal();
    bench.wait_until(|bench| replicas().all(|index| is_trusted(bench, index)));
}

#[test]
fn no_rejoin_relies_on_the_exclusion_of_one_that_votes_again() {
    let mut bench = without(&[1, 2, 3, 4]);
    let old = bench.disks[1].clone();
    // Replica 3 helps 0 to rejoin, and hears nothing more of it. Replica 4 hears nothing at all.
    connect(&mut bench, &[0, 1, 2, 3], |from, to, message| match message.body {
        Body::Answer(Answer::Pong { serving, .. }) => {
            !(serving && [from, to] == [0, 3].map(Address::Replica))
        }
        _ => true,
    });
    bench.wait(400);
    assert!(is_trusted(&bench, 0));
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    bench.restore(1, old);
    bench.connect_only(&[1, 3, 4]);
    bench.wait(2000);
    assert_eq!(bench.status(4).excluded, [0]);
    assert!(!is_trusted(&bench, 1));
}

#[test]
fn a_copy_that_ends_after_the_absent_has_returned_excludes_nobody() {
    let mut bench = impatient();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    let copies_to_4 = |to, message: &Message| {
        to == Address::Replica(4) && matches!(message.body, Body::Answer(Answer::Copies { .. }))
    };
    connect(&mut bench, &[1, 2, 3, 4], move |_, to, message| {
        !copies_to_4(to, message) && !is_update(message)
    });
    bench.wait(EXCLUDED_BY_MS);
    assert_eq!((bench.status(3).excluded, bench.status(4).excluded), (vec![0], vec![]));
    bench.pass_only(move |_, to, message| !copies_to_4(to, message) && !is_update(message));
    bench.wait(400);
    assert!(is_trusted(&bench, 0));
    bench.connect_only(&[1, 2, 3, 4]);
    bench.wait(EXCLUDED_BY_MS / 2);
    assert_eq!(bench.record(4, A).saved_count(), 2);
    assert!(bench.status(4).excluded.is_empty());
}

#[test]
fn one_that_cannot_finish_its_rejoin_leaves_its_exclusion_for_others_to_use() {
    let mut bench = without(&[1, 2, 3, 4]);
    bench.connect_only(&[0, 3, 4]);
    bench.wait(2000);
    assert!(!is_trusted(&bench, 0));
    bench.start(2, Condition::Unproven);
    bench.connect_only(&[0, 2, 3, 4]);
    bench.wait_until(|bench| is_trusted(bench, 0) && is_trusted(bench, 2));
}

#[test]
fn an_excluded_zone_returns_as_a_third_replica_leaves() {
    let mut bench = without(&[2, 3, 4]);
    bench.connect_only(&[0, 1, 2, 3]);
    bench.wait(1000);
    assert!(is_trusted(&bench, 0) && is_trusted(&bench, 1));
}

#[test]
fn no_record_leaves_a_store_trusted_in_a_retired_life() {
    let mut bench = without(&[1, 2, 3, 4]);
    let (now, vector) = (bench.now, bench.disks[1].image.meta.vector);
    let head = Head { birth: bench.status(0).birth, node: None, writer: None, vector, queue_us: 0 };
    let replica = bench.replicas[0].as_mut().unwrap();
    replica.receive(now, Address::Replica(1), Message { id: 0, head, body: Body::Request(Request::Ping) });
    let first = replica.take_effects().writes.remove(0).change;
    assert!(matches!(first, Change::Meta(meta) if meta.vector.of(0).is_retired() && !meta.trusted));
}
