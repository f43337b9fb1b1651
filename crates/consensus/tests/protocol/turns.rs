//! No page or copy may hold a replica for long, since every update waits meanwhile. These tests count work, not time.

use std::time::Duration;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

const FIRST: u64 = 1000;
const PAGE_ID: u64 = 7;
const PEER: Address = Address::Replica(1);

fn add_tombstones(disk: &mut Disk, count: usize) {
    for id in (FIRST..).take(count).map(ChannelName::of_first_node) {
        *disk.image.channels.slot(id) = Channel::tombstone(id).into();
    }
}

/// These replicas have a page's worth of tombstones besides `A` and `B`.
fn with_ballast(holders: &[u8]) -> Bench {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.kill(index));
    for index in holders {
        add_tombstones(&mut bench.disks[usize::from(*index)], SCAN_CHANNELS);
        bench.start(*index, Condition::Witnessed);
    }
    bench.wait(1);
    bench
}

fn ask_for_page(bench: &mut Bench) {
    let scope = Scope::From(RecordId::default());
    let body = Body::Request(Request::Page { scope, rejoined: Box::default(), readmit: false });
    let head = Head { vector: bench.disks[1].image.meta.vector, ..HEAD };
    receive(bench, 0, PEER, Message { id: PAGE_ID, head, body });
}

/// Plays one replica's turns until it asks for no more, and gives each one's writes and messages.
fn turns(bench: &mut Bench, index: usize) -> Vec<(usize, Vec<Message>)> {
    let replica = bench.replicas[index].as_mut().unwrap();
    let mut turns = Vec::new();
    loop {
        let Effects { writes, now, after_flush } = replica.take_effects();
        let (mut sent, mut outcomes) = (Vec::new(), Vec::new());
        for action in now.into_iter().chain(after_flush) {
            match action {
                Action::Send(_, message) => sent.push(message),
                Action::Run(job) => outcomes.extend(job.run(&bench.signers[index], &bench.disks[index]).1),
                Action::Notify(_) | Action::Mark(_) => {}
            }
        }
        turns.push((writes.len(), sent));
        if outcomes.is_empty() {
            return turns;
        }
        outcomes.into_iter().for_each(|outcome| replica.finished(bench.now, outcome));
    }
}

fn pages_in(turns: Vec<(usize, Vec<Message>)>) -> Vec<Page> {
    let page = |message: Message| match message.body {
        Body::Answer(Answer::Page(page)) => Some(page),
        _ => None,
    };
    turns.into_iter().flat_map(|(_, sent)| sent).filter_map(page).collect()
}

fn receive(bench: &mut Bench, index: usize, from: Address, message: Message) {
    bench.replicas[index].as_mut().unwrap().receive(bench.now, from, message);
}

#[test]
fn a_page_is_listed_over_many_turns_and_once_however_often_it_is_asked_for() {
    let mut bench = with_ballast(&[0, 1]);
    (0..3).for_each(|_| ask_for_page(&mut bench));
    let turns = turns(&mut bench, 0);
    assert!(turns.len() >= SCAN_CHANNELS / TURN_WORK, "{} turns", turns.len());
    let [page] = &pages_in(turns)[..] else { panic!("not one page") };
    let records = bench.disks[0].image.channels.values();
    let expected = records.take(SCAN_CHANNELS).map(|record| RecordSummary::Channel(Summary::of(record)));
    assert!(page.summaries.iter().cloned().eq(expected));
    assert_eq!(
        page.end,
        Some(RecordId::Channel(ChannelName::of_first_node(FIRST + SCAN_CHANNELS as u64 - 2)))
    );
}

#[test]
fn a_page_claims_nothing_that_became_true_while_it_was_listed() {
    let mut bench = with_ballast(&[0, 1]);
    let promised = bench.disks[0].image.meta.promised;
    ask_for_page(&mut bench);
    let later = Epoch { counter: promised.counter + 1, ..promised };
    receive(
        &mut bench,
        0,
        Address::Client(9),
        Message { id: 0, head: HEAD, body: Body::Request(Request::Promise(later)) },
    );
    let [page] = &pages_in(turns(&mut bench, 0))[..] else { panic!("not one page") };
    assert_eq!(
        (
            page.promises[&channel::NodeId::FIRST].promised,
            bench.replicas[0].as_ref().unwrap().image().meta.promised
        ),
        (promised, later)
    );
}

#[test]
fn a_page_that_was_begun_during_a_rejoin_stays_doubted() {
    let mut bench = Bench::new();
    bench.kill(0);
    // A rejoining replica has long turns, and its page must outlast the rejoin.
    add_tombstones(&mut bench.disks[0], 8 * SCAN_CHANNELS);
    bench.start(0, Condition::Unproven);
    bench.pass_only(|_, to, message| {
        to != Address::Replica(0) || !matches!(message.body, Body::Answer(Answer::Page(_)))
    });
    bench.wait(100);
    ask_for_page(&mut bench);
    // The page waits for a job that never comes, while the rejoin ends.
    drop(bench.replicas[0].as_mut().unwrap().take_effects());
    bench.pass_only(|_, _, message| message.id != PAGE_ID);
    bench.deliver_held();
    bench.wait_until(|bench| bench.status(0).trust == Trust::Trusted);
    assert!(bench.held.is_empty());
    bench.wait_until(|bench| !bench.held.is_empty());
    let held = bench.held.drain(..).map(|(_, _, message)| message).collect();
    let [page] = &pages_in(vec![(0, held)])[..] else { panic!("not one page") };
    assert!(page.doubted && page.is_rejoining);
}

#[test]
fn the_pages_of_an_exclusion_are_compared_over_many_turns() {
    let mut bench = with_ballast(&[0, 1, 2]);
    bench.replicas[0].as_mut().unwrap().set_exclusion_delay(Duration::from_millis(200));
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Page(_))));
    bench.wait(1500);
    assert!(bench.status(0).excluded.is_empty());
    for (from, to, page) in std::mem::take(&mut bench.held) {
        if to == Address::Replica(0) {
            receive(&mut bench, 0, from, page);
        }
    }
    assert!(turns(&mut bench, 0).len() >= 2 * SCAN_CHANNELS / TURN_WORK);
    bench.heal();
    bench.wait_until(|bench| bench.status(0).excluded == [3, 4]);
}

#[test]
fn one_turn_lists_one_page_of_channels_for_clients() {
    let mut bench = with_ballast(&[0]);
    let body = Body::Request(Request::List { from: ChannelName::of_first_node(0), limit: u32::MAX });
    (0..3).for_each(|id| {
        receive(&mut bench, 0, Address::Client(9), Message { id, head: HEAD, body: body.clone() })
    });
    let is_refusal =
        |sent: &&Message| matches!(sent.body, Body::Answer(Answer::Refused(Refusal::Overloaded)));
    assert_eq!(turns(&mut bench, 0)[0].1.iter().filter(is_refusal).count(), 2);
}

#[test]
fn copies_are_merged_a_few_in_a_turn() {
    let mut bench = with_ballast(&[1, 2, 3, 4]);
    bench.start(0, Condition::Witnessed);
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Copies { .. })));
    bench.wait(100);
    let (from, _, copies) = bench.held.remove(0);
    receive(&mut bench, 0, from, copies);
    let writes: Vec<_> = turns(&mut bench, 0).into_iter().map(|(writes, _)| writes).collect();
    assert!(writes.iter().sum::<usize>() == 256 && writes.iter().all(|writes| *writes <= 32), "{writes:?}");
}

#[test]
fn a_rejoin_ends_even_if_every_job_that_gives_a_turn_is_dropped() {
    let mut bench = with_ballast(&[0, 1, 2, 3, 4]);
    bench.sheds = |_| true;
    bench.start(0, Condition::Unproven);
    bench.wait_until(|bench| bench.status(0).trust == Trust::Trusted);
}

#[test]
fn a_replica_that_is_slow_to_read_copies_only_what_has_not_come_by_then() {
    let mut bench = Bench::new();
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Client(_), Address::Replica(0))));
    bench.replicas[0].as_mut().unwrap().set_reading_wait(std::time::Duration::from_millis(300));
    bench.advance(0, A, 1);
    let has_it = [300, 500].map(|milliseconds| {
        bench.wait(milliseconds);
        bench.record(0, A).states().any(|state| state.seq == 1)
    });
    assert_eq!(has_it, [false, true]);
}

#[test]
fn a_replica_copies_nothing_while_its_socket_has_a_backlog_unless_that_lasts() {
    let mut bench = Bench::new();
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Client(_), Address::Replica(0))));
    bench.advance(0, A, 1);
    let has_it_after = |bench: &mut Bench, milliseconds| {
        for _ in 0..milliseconds {
            bench.replicas[0].as_mut().unwrap().hear_of_backlog(bench.now);
            bench.wait(1);
        }
        bench.record(0, A).states().any(|state| state.seq == 1)
    };
    assert!(!has_it_after(&mut bench, 900));
    assert!(has_it_after(&mut bench, 200));
}
