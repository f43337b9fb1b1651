//! The node's values: fencing, write-back, catching up and rejoining.

use std::sync::Arc;

use channel::NodeId;

use crate::bench::prelude::*;
use crate::bench::*;

pub fn put_of(id: u32, bytes: &[u8]) -> Operation {
    Operation::PutValue { id: ValueId(id), bytes: bytes.into() }
}

pub fn put(bench: &mut Bench, writer: usize, id: u32, bytes: &[u8]) -> Result<(), Error> {
    bench.run(writer, put_of(id, bytes)).map(drop)
}

pub fn read(bench: &mut Bench, writer: usize) -> Vec<(u32, Vec<u8>)> {
    let Ok(Reply::Values(read)) = bench.run(writer, Operation::ReadValues) else { panic!("not read") };
    read.values.iter().map(|(id, bytes)| (id.0, bytes.to_vec())).collect()
}

pub fn held(bench: &Bench, replica: u8, id: u32) -> Option<&[u8]> {
    bench.disks[usize::from(replica)].values.get(&ValueId(id).into()).map(|value| &*value.bytes)
}

pub fn is_put(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::PutValues { .. }))
}

fn is_put_of(message: &Message, bytes: &[u8]) -> bool {
    matches!(&message.body, Body::Request(Request::PutValues { values, .. }) if *values[0].bytes == *bytes)
}

pub fn is_value_fetch(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::FetchValues(_)))
}

pub fn copies_values_between_replicas(from: Address, message: &Message) -> bool {
    matches!(from, Address::Replica(_)) && is_value_fetch(message)
}

/// Leaves the put on replica 0 alone, and the others unable to copy it.
pub fn put_on_one(bench: &mut Bench, id: u32, bytes: &[u8]) {
    bench.pass_only(|from, to, message| {
        !copies_values_between_replicas(from, message) && (!is_put(message) || to == Address::Replica(0))
    });
    bench.submit(0, put_of(id, bytes));
    bench.deliver();
}

/// More than a page by bytes, and more than a page by count.
fn fill(bench: &mut Bench) -> Vec<(u32, Vec<u8>)> {
    let len = |id| if id < 40 { MAX_VALUE_BYTES } else { 3 };
    let all: Vec<_> = (0..9000).map(|id| (id, vec![id as u8; len(id)])).collect();
    all.iter().for_each(|(id, bytes)| put(bench, 0, *id, bytes).unwrap());
    all
}

#[test]
fn the_next_writer_reads_the_last_put_of_each_value_and_none_is_a_channel() {
    let mut bench = Bench::new();
    for (id, bytes) in [(0xa, &b"old"[..]), (1, b"freed"), (0xa, b"new"), (1, b""), (7, b"x")] {
        put(&mut bench, 0, id, bytes).unwrap();
    }
    let Ok(Reply::Values(first)) = bench.run(0, Operation::ReadValues) else { panic!() };
    let next = bench.new_writer();
    let Ok(Reply::Values(second)) = bench.run(next, Operation::ReadValues) else { panic!() };
    assert_eq!(second.values, [(ValueId(7), Arc::from(&b"x"[..])), (ValueId(0xa), Arc::from(&b"new"[..]))]);
    assert!(second.epoch > first.epoch);
    assert_eq!(put(&mut bench, 0, 7, b"late"), Err(Error::Fenced));

    let status = bench.status(2);
    assert_eq!((status.open, status.values, status.value_bytes), (2, 2, 4));
    // The freed value keeps its stamp.
    assert_eq!(bench.disks[2].image.values.iter().count(), 3);
    let listed = bench.run(next, Operation::List { from: Default::default(), limit: 10 });
    assert!(matches!(listed, Ok(Reply::List(channels)) if channels.len() == 2));
}

#[test]
fn an_operator_can_neither_read_nor_write_a_value() {
    let epoch = Epoch::default();
    let requests = [
        Request::PutValues { epoch, values: Vec::new() },
        Request::ListValues { epoch, from: ValueId(0).into() },
        Request::FetchValues(Vec::new()),
    ];
    assert!(
        requests
            .iter()
            .all(|request| request.allowed_for(Role::FIRST_NODE) && !request.allowed_for(Role::Operator))
    );
}

#[test]
fn a_put_that_was_on_its_way_during_a_takeover_is_never_acknowledged() {
    let mut bench = Bench::new();
    // The old writer hears of no rival, and its replicas have only promised.
    bench.pass_only(|_, _, message| !is_put(message));
    let late = bench.submit(0, put_of(1, b"late"));
    bench.deliver();
    let epoch = Epoch { counter: 9, random: 9 };
    for replica in bench.replicas.iter_mut().flatten() {
        let body = Body::Request(Request::ListValues { epoch, from: ValueId(0).into() });
        replica.receive(bench.now, Address::Client(u64::MAX), Message { id: 0, head: HEAD, body });
    }
    bench.heal();
    bench.deliver_held();
    bench.deliver();
    assert!(!bench.has_ended(late) && replicas().all(|replica| held(&bench, replica, 1).is_none()));
    // That rival never announced itself, so the writer takes a new epoch and goes on.
    bench.result(late).unwrap();
    assert!(bench.disks[0].image.values.get(ValueId(1).into()).unwrap().stamp.epoch > epoch);
}

#[test]
fn a_new_epoch_does_not_rank_a_put_above_a_later_one() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_put(message));
    bench.submit(0, put_of(1, b"first"));
    bench.deliver();
    // Three hold the second, and the writer hears of none.
    bench.pass_only(|from, to, message| match to {
        Address::Replica(index) => !is_put(message) || (index < 3 && is_put_of(message, b"second")),
        _ => !matches!(from, Address::Replica(..3)),
    });
    bench.submit(0, put_of(1, b"second"));
    bench.deliver();
    assert!((0..3).all(|replica| held(&bench, replica, 1) == Some(b"second")));

    // A rival that never announces itself makes the writer take a new epoch, and the second put is then lost on its way.
    let epoch = Epoch { counter: 9, random: 9 };
    replicas().for_each(|index| bench.request(index, Request::ListValues { epoch, from: ValueId(0).into() }));
    bench.pass_only(|_, _, message| !is_put_of(message, b"second"));
    bench.wait_until(|bench| {
        let is_restamped =
            |request: &Request| matches!(request, Request::PutValues { epoch, .. } if epoch.counter > 9);
        bench.held.iter().any(|(.., message)| is_request(message, is_restamped))
    });
    bench.silence_writers();
    bench.heal();
    let next = bench.new_writer();
    assert_eq!(read(&mut bench, next), [(1, b"second".to_vec())]);
}

/// A read counts a page as a disk that holds the put, and as a promise.
#[test]
fn a_page_of_values_waits_for_the_flush() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_put(message));
    bench.submit(0, put_of(1, b"unflushed"));
    bench.deliver();
    let (from, _, put) = bench.held.pop().unwrap();
    let Body::Request(Request::PutValues { epoch, .. }) = put.body else { panic!("no put was held") };
    let list = Body::Request(Request::ListValues { epoch, from: ValueId(0).into() });
    let list = Message { id: put.id + 1, body: list, ..put.clone() };
    let replica = bench.replicas[0].as_mut().unwrap();
    [put, list].into_iter().for_each(|message| replica.receive(bench.now, from, message));
    let Effects { writes, now, after_flush } = replica.take_effects();
    let is_page = |action: &Action| {
        matches!(action, Action::Send(_, Message { body: Body::Answer(Answer::ValuePage { .. }), .. }))
    };
    assert!(writes.iter().any(|write| write.change.needs_flush()));
    assert_eq!((now.iter().any(is_page), after_flush.iter().any(is_page)), (false, true));
}

#[test]
fn what_a_read_finds_on_one_replica_it_leaves_on_three() {
    for bytes in [&b"new"[..], b""] {
        let mut bench = Bench::new();
        put(&mut bench, 0, 1, b"old").unwrap();
        put_on_one(&mut bench, 1, bytes);
        bench.pass_only(|from, _, message| {
            !copies_values_between_replicas(from, message) && from != Address::Client(0)
        });
        let next = bench.new_writer();
        let found = read(&mut bench, next);
        assert_eq!(found.first().map_or(&[][..], |(_, bytes)| bytes), bytes);
        assert!(replicas().filter(|replica| held(&bench, *replica, 1) == Some(bytes)).count() >= MAJORITY);
    }
}

#[test]
fn an_old_put_that_comes_late_replaces_nothing() {
    let mut bench = Bench::new();
    put_on_one(&mut bench, 1, b"first");
    bench.heal();
    put(&mut bench, 0, 1, b"second").unwrap();
    bench.deliver_held();
    bench.wait(500);
    assert!(replicas().all(|replica| held(&bench, replica, 1) == Some(b"second")));
}

#[test]
fn many_pages_are_read_with_two_replicas_dead_and_a_fetch_lost() {
    let mut bench = Bench::new();
    let all = fill(&mut bench);
    [3, 4].into_iter().for_each(|replica| bench.kill(replica));
    let next = bench.new_writer();
    bench.pass_only(|_, to, message| to != Address::Replica(1) || !is_value_fetch(message));
    assert!(read(&mut bench, next) == all);
    assert!(!bench.held.is_empty());
}

#[test]
fn no_value_falls_between_pages_that_end_at_different_ids() {
    let mut bench = Bench::new();
    for (holder, ids) in [(0, 0..40), (1, 100..140)] {
        bench.pass_only(move |from, to, message| {
            let is_holder = [holder, 3, 4].map(Address::Replica).contains(&to);
            !copies_values_between_replicas(from, message) && (is_holder || !is_put(message))
        });
        ids.for_each(|id| put(&mut bench, 0, id, &vec![1; MAX_VALUE_BYTES]).unwrap());
    }
    [3, 4].into_iter().for_each(|replica| bench.kill(replica));
    bench.pass_only(|from, _, message| !copies_values_between_replicas(from, message));
    assert_eq!(read(&mut bench, 0).len(), 80);
}

#[test]
fn a_replica_that_was_away_or_lost_its_disk_copies_every_value() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2, 3]);
    fill(&mut bench);
    bench.heal();
    bench.wait_until(|bench| bench.status(4).values == 9000);
    bench.restore(3, Disk::default());
    bench.wait_until(|bench| bench.status(3).trust == Trust::Trusted);
    assert!(bench.disks.iter().all(|disk| disk.image.values == bench.disks[0].image.values));
}

#[test]
fn a_replica_that_still_copies_values_takes_updates_and_puts_but_lists_no_value() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    put(&mut bench, 0, 1, b"kept").unwrap();
    bench.pass_only(|from, _, message| !copies_values_between_replicas(from, message));
    bench.restore(2, Disk::default());
    bench.wait(400);
    assert!(bench.status(2).trust != Trust::Trusted);
    [0, 1].into_iter().for_each(|replica| bench.kill(replica));
    bench.advance(0, A, 1);
    put(&mut bench, 0, 2, b"new").unwrap();
    // These three have never seen the first value.
    assert_eq!(bench.run(0, Operation::ReadValues).unwrap_err(), Refusal::NoMajority.into());
}

#[test]
fn a_replica_that_may_have_forgotten_a_promise_takes_no_put() {
    let mut bench = Bench::new();
    let old = bench.disks[2].clone();
    bench.connect_only(&[0, 1, 2]);
    bench.restore(2, old);
    let ticket = bench.submit(0, put_of(1, b"x"));
    assert_eq!(bench.result(ticket).unwrap_err(), Error::Unknown);
}

#[test]
fn limits_are_refused_at_once_and_a_value_can_always_be_freed() {
    let mut bench = Bench::new();
    let is_bad = |result| matches!(result, Err(Error::Refused(Refusal::BadRequest(_))));
    assert!(is_bad(put(&mut bench, 0, 0, &vec![0; MAX_VALUE_BYTES + 1])));
    assert!(is_bad(put(&mut bench, 0, MAX_VALUES, b"x")));

    // They share their bytes.
    let bytes: Arc<[u8]> = vec![1; MAX_VALUE_BYTES].into();
    let fitting = (BASE_VALUE_QUOTA / MAX_VALUE_BYTES as u64) as u32;
    for id in (0..fitting).map(ValueId) {
        bench.run(0, Operation::PutValue { id, bytes: bytes.clone() }).unwrap();
    }
    bench.wait(100);
    assert_eq!(put(&mut bench, 0, fitting, b"x"), Err(Refusal::ValuesFull.into()));
    let in_reserve = |id| Operation::PutValueInReserve { id: ValueId(id), bytes: bytes.clone() };
    let reserve = fitting..fitting + (quorum::VALUE_RESERVE_BYTES / MAX_VALUE_BYTES as u64) as u32;
    reserve.clone().for_each(|id| drop(bench.run(0, in_reserve(id)).unwrap()));
    bench.wait(100);
    assert_eq!(bench.run(0, in_reserve(reserve.end)).err(), Some(Refusal::ValuesFull.into()));
    reserve.for_each(|id| put(&mut bench, 0, id, b"").unwrap());
    put(&mut bench, 0, 0, b"smaller").unwrap();
    put(&mut bench, 0, fitting, b"x").unwrap();

    for replica in bench.replicas.iter_mut().flatten() {
        replica.set_disk(DiskStatus { is_full: true, ..DiskStatus::default() }, &Gaps::default());
    }
    bench.wait(100);
    assert_eq!(put(&mut bench, 0, 0, b"over"), Err(Refusal::DisksFull.into()));
    put(&mut bench, 0, 0, b"").unwrap();
}

#[test]
fn a_shrinking_put_that_ended_as_unknown_can_be_sent_again_on_full_disks() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 0, &[1; 100_000]).unwrap();
    let full = DiskStatus { is_full: true, ..DiskStatus::default() };
    (0..5).for_each(|index| crate::disks::set_disk(&mut bench, index, &full));
    bench.wait(100);
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::ValuesSaved)));
    assert_eq!(put(&mut bench, 0, 0, b"small"), Err(Error::Unknown));
    bench.held.clear();
    bench.pass_only(|_, _, _| true);
    assert_eq!(put(&mut bench, 0, 0, b"small"), Ok(()));
}

#[test]
fn a_shrinking_put_that_is_sent_again_after_another_outranks_it() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 0, &[1; 100_000]).unwrap();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::ValuesSaved)));
    assert_eq!(put(&mut bench, 0, 0, b"small"), Err(Error::Unknown));
    bench.held.clear();
    bench.pass_only(|_, _, _| true);
    put(&mut bench, 0, 0, b"other").unwrap();
    put(&mut bench, 0, 0, b"small").unwrap();
    bench.wait(100);
    assert!(replicas().all(|index| held(&bench, index, 0) == Some(b"small")));
}

#[test]
fn a_put_does_not_wait_for_the_puts_that_follow_it_to_the_same_id() {
    let mut bench = Bench::new();
    let put = |byte| Operation::PutValue { id: ValueId(1), bytes: [byte].into() };
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::ValuesSaved)));
    let first = bench.submit(0, put(1));
    bench.deliver();
    let answers = std::mem::take(&mut bench.held);
    let second = bench.submit(0, put(2));
    bench.deliver();
    bench.pass_only(|_, _, _| true);
    let later_answers = std::mem::replace(&mut bench.held, answers);
    bench.deliver_held();
    bench.deliver();
    assert!(bench.has_ended(first) && !bench.has_ended(second));
    bench.held = later_answers;
    bench.deliver_held();
    assert!(bench.result(first).is_ok() && bench.result(second).is_ok());
}

#[test]
fn a_read_waits_for_values_that_take_seconds_to_arrive_and_asks_for_each_once() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"one").unwrap();
    bench.pass_only(|_, _, message| !is_value_fetch(message));
    let ticket = bench.submit(0, Operation::ReadValues);
    bench.wait(5);
    // The pongs wait behind the values.
    bench.pass_only(|_, to, message| match &message.body {
        Body::Answer(Answer::Pong { .. }) => matches!(to, Address::Replica(_)),
        _ => !is_value_fetch(message),
    });
    for _ in 0..30 {
        replicas().for_each(|replica| bench.writers[0].hear_part_of_answer(bench.now, replica));
        bench.wait(100);
    }
    let fetches = bench
        .held
        .iter()
        .filter(|(from, _, sent)| matches!(from, Address::Client(_)) && is_value_fetch(sent));
    assert_eq!(fetches.count(), 1);
    bench.heal();
    bench.deliver_held();
    assert!(matches!(bench.result(ticket), Ok(Reply::Values(read)) if read.values.len() == 1));
}

#[test]
fn a_read_does_not_wait_for_good_for_one_replica_that_sends_slowly() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"one").unwrap();
    bench.pass_only(|_, _, message| !is_value_fetch(message));
    let ticket = bench.submit(0, Operation::ReadValues);
    bench.wait(5);
    let asked = bench.held.iter().find(|(_, _, sent)| is_value_fetch(sent)).map(|(_, to, _)| *to);
    let Some(Address::Replica(slow)) = asked else { panic!("{asked:?}") };
    bench.pass_only(move |_, to, message| to != Address::Replica(slow) || !is_value_fetch(message));
    for _ in 0..110 {
        bench.writers[0].hear_part_of_answer(bench.now, slow);
        bench.wait(100);
    }
    assert!(matches!(bench.result(ticket), Ok(Reply::Values(read)) if read.values.len() == 1));
}

#[test]
fn the_quota_is_half_of_the_room_that_three_replicas_have() {
    let (mut bench, bytes) = (Bench::new(), Arc::<[u8]>::from(vec![1; MAX_VALUE_BYTES]));
    let mut fits = |id: u32, free_gib: [u64; 5]| {
        for (replica, gib) in bench.replicas.iter_mut().flatten().zip(free_gib) {
            replica.set_disk(
                DiskStatus { available_bytes: gib << 30, ..DiskStatus::default() },
                &Gaps::default(),
            );
        }
        bench.wait(if id.is_multiple_of(1 << 10) { 100 } else { 0 });
        bench.run(0, Operation::PutValue { id: ValueId(id), bytes: bytes.clone() }).is_ok()
    };
    let five_gib = 20 << 10;
    assert!((0..five_gib).all(|id| fits(id, [100; 5])));
    assert!(!fits(five_gib, [100, 100, 5, 5, 5]) && fits(five_gib, [100, 100, 6, 5, 5]));
}

/// Takes the bytes from these replicas' disks, and tells them so as their stores would.
pub fn damage(bench: &mut Bench, damaged: &[usize], id: u32) {
    for &at in damaged {
        let mut gaps = Gaps::default();
        gaps.values.push(bench.disks[at].values.remove(&ValueId(id).into()).unwrap().summary());
        bench.disks[at].damaged_values.extend(&gaps.values);
        bench.replicas[at].as_mut().unwrap().set_disk(DiskStatus::default(), &gaps);
    }
}

#[test]
fn a_value_that_is_damaged_on_four_replicas_is_read_and_mended_and_none_loses_its_trust() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"kept").unwrap();
    let lives = replicas().map(|replica| bench.status(replica).incarnation).collect::<Vec<_>>();
    damage(&mut bench, &[0, 1, 2, 4], 1);
    assert_eq!(read(&mut bench, 0), [(1, b"kept".to_vec())]);
    bench.wait_until(|bench| replicas().all(|replica| held(bench, replica, 1) == Some(b"kept")));
    assert!(replicas().map(|replica| bench.status(replica).incarnation).eq(lives));
}

#[test]
fn a_rejoin_does_not_take_a_value_that_its_peers_cannot_read_for_one_that_they_lack() {
    let mut bench = Bench::new();
    [0, 1].into_iter().for_each(|id| put(&mut bench, 0, id, b"kept").unwrap());
    let kept = bench.disks[0].values.clone();
    bench.disks.iter_mut().for_each(|disk| _ = disk.values.remove(&ValueId(1).into()));
    bench.restore(4, Disk::default());
    bench.wait(3000);
    assert_eq!(bench.disks[4].image.values, bench.disks[0].image.values);
    bench.disks[2].values = kept.clone();
    let mut gaps = Gaps::default();
    gaps.values.clone_from(&bench.disks[4].damaged_values);
    bench.replicas[4].as_mut().unwrap().set_disk(DiskStatus::default(), &gaps);
    bench.wait_until(|bench| bench.status(4).trust == Trust::Trusted && bench.disks[4].values == kept);
}

#[test]
fn a_damaged_put_that_no_other_replica_has_is_forgotten_by_way_of_a_rejoin() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    put_on_one(&mut bench, 1, b"never saved");
    bench.silence_writers();
    let life = bench.status(0).incarnation;
    damage(&mut bench, &[0], 1);
    bench.heal();
    bench.wait_until(|bench| held(bench, 0, 1) == Some(b"saved") && bench.status(0).trust == Trust::Trusted);
    assert!(bench.status(0).incarnation > life);
    let next = bench.new_writer();
    assert_eq!(read(&mut bench, next), [(1, b"saved".to_vec())]);
}

#[test]
fn a_replica_that_has_lost_the_bytes_of_every_value_holds_up_a_read_once_and_copies_them_without_a_pause() {
    let mut bench = Bench::new();
    (0..200).for_each(|id| put(&mut bench, 0, id, &vec![1; MAX_VALUE_BYTES]).unwrap());
    let mut gaps = Gaps::default();
    gaps.values.extend(std::mem::take(&mut bench.disks[1].values).values().map(Value::summary));
    let began = bench.now;
    assert_eq!(read(&mut bench, 0).len(), 200);
    assert!(bench.now - began < std::time::Duration::from_millis(500));
    bench.replicas[1].as_mut().unwrap().set_disk(DiskStatus::default(), &gaps);
    bench.wait(10);
    assert_eq!(bench.disks[1].values.len(), 200);
}

pub const PARIS: NodeId = NodeId(0x9a);
const ROME: NodeId = NodeId(0x9b);

pub fn writer_of(bench: &mut Bench, node: NodeId) -> usize {
    let writer = bench.writers.len();
    bench.writers.push(Writer::new(Role::Node(node), writer as u64, bench.now));
    bench.run(writer, Operation::Connect).unwrap();
    writer
}

/// Writers 1 and 2 are those of `PARIS` and `ROME`.
fn three_nodes() -> Bench {
    let mut bench = Bench::new();
    assert_eq!([PARIS, ROME].map(|node| writer_of(&mut bench, node)), [1, 2]);
    bench
}

#[test]
fn each_node_has_its_own_values_through_pages_takeovers_and_a_rejoin() {
    let mut bench = three_nodes();
    let of =
        |writer: usize| Vec::from_iter((0..40).map(|id| (id, vec![writer as u8; MAX_VALUE_BYTES >> writer])));
    for writer in [2, 0, 1] {
        of(writer).iter().for_each(|(id, bytes)| put(&mut bench, writer, *id, bytes).unwrap());
    }
    let paris = writer_of(&mut bench, PARIS);
    assert_eq!(put(&mut bench, 1, 0, b"late"), Err(Error::Fenced));
    bench.restore(3, Disk::default());
    bench.wait_until(|bench| bench.status(3).trust == Trust::Trusted);
    assert_eq!((bench.disks[3].values.len(), &bench.disks[3].values), (120, &bench.disks[0].values));
    [0, 1].into_iter().for_each(|replica| bench.kill(replica));
    for (writer, node) in [(0, 0), (paris, 1), (2, 2)] {
        assert!(read(&mut bench, writer) == of(node), "node {node}");
    }
}

#[test]
fn a_request_that_names_another_nodes_value_means_the_askers_own() {
    let mut bench = three_nodes();
    for (writer, text) in ["first", "paris", "rome"].into_iter().enumerate() {
        put(&mut bench, writer, 1, text.as_bytes()).unwrap();
    }
    let (asker, epoch) = (Address::Client(77), bench.disks[0].image.promises(ROME).promised);
    bench.pass_only(move |_, to, _| to != asker);
    for (attempt, node) in [(u64::MAX - 1, NodeId::FIRST), (u64::MAX, PARIS)] {
        let value = Value {
            id: ValueName { node, id: ValueId(1) },
            stamp: Stamp { epoch, attempt },
            bytes: Arc::from(&b"ROME"[..]),
        };
        for request in [
            Request::FetchValues(vec![value.id]),
            Request::ListValues { epoch, from: value.id },
            Request::PutValues { epoch, values: vec![value] },
        ] {
            let message =
                Message { id: 0, head: Head { node: Some(ROME), ..HEAD }, body: Body::Request(request) };
            bench.replicas[0].as_mut().unwrap().receive(bench.now, asker, message);
            bench.deliver();
        }
    }
    let shown = bench.held.iter().flat_map(|(.., message)| match &message.body {
        Body::Answer(Answer::Copies { values, .. }) => values.iter().map(Value::summary).collect(),
        Body::Answer(Answer::ValuePage { summaries, .. }) => summaries.clone(),
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(shown.map(|value| value.len)), [4; 4]);
    bench.wait(200);
    assert_eq!(
        [0, 1, 2].map(|writer| read(&mut bench, writer).remove(0).1),
        ["first", "paris", "ROME"].map(Vec::from)
    );
}

#[test]
fn a_node_that_fills_its_quota_takes_nothing_from_the_others() {
    let mut bench = three_nodes();
    bench
        .replicas
        .iter_mut()
        .flatten()
        .for_each(|replica| replica.set_disk(DiskStatus::default(), &Gaps::default()));
    bench.wait(500);
    let bytes: Arc<[u8]> = vec![1; MAX_VALUE_BYTES].into();
    let fitted = (0..).map(ValueId).take_while(|&id| {
        bench.wait(1);
        bench.run(1, Operation::PutValue { id, bytes: bytes.clone() }).is_ok()
    });
    // Its third, and what it may borrow.
    let share = (BASE_VALUE_QUOTA / 2) as usize / MAX_VALUE_BYTES;
    assert!((share..share + 500).contains(&fitted.count()));
    assert_eq!(put(&mut bench, 1, 9999, b"x"), Err(Refusal::ValuesFull.into()));
    [0, 2].into_iter().for_each(|writer| put(&mut bench, writer, 9999, b"x").unwrap());
}

fn is_inspection(message: &Message) -> bool {
    matches!(message.body, Body::Request(Request::InspectValues(_)))
}

#[test]
fn nobody_goes_on_seeking_a_put_that_was_forgotten() {
    let mut bench = Bench::new();
    put(&mut bench, 0, 1, b"saved").unwrap();
    put_on_one(&mut bench, 1, b"never saved");
    bench.silence_writers();
    damage(&mut bench, &[0], 1);
    bench.heal();
    bench.wait(15_000);
    bench.held.clear();
    bench.pass_only(|_, _, message| !is_inspection(message));
    bench.wait(2000);
    assert_eq!((held(&bench, 0, 1), bench.held.len()), (Some(&b"saved"[..]), 0));
}

#[test]
fn a_check_fetches_nothing_after_reboots_and_notices_any_put_that_images_lack() {
    for lost in [None, Some((1, &b"newer"[..])), Some((1, b"")), Some((3, b"added"))] {
        let mut bench = Bench::new();
        put(&mut bench, 0, 1, b"read").unwrap();
        let writer = bench.new_writer();
        read(&mut bench, writer);
        put(&mut bench, writer, 2, b"put").unwrap();
        let images = bench.disks.clone();
        lost.iter().for_each(|(id, bytes)| put(&mut bench, writer, *id, bytes).unwrap());
        replicas().for_each(|index| bench.kill(index));
        replicas().zip(images).for_each(|(index, image)| bench.restore(index, image));
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.wait(1000);
        if lost.is_none() {
            bench.pass_only(|_, _, message| !is_value_fetch(message));
        }
        let checked = bench.run(writer, Operation::CheckValues);
        assert!(
            matches!(checked, Ok(Reply::ValuesChecked(it)) if it == lost.is_none()),
            "{lost:?}: {checked:?}"
        );
    }
}

#[test]
fn a_check_allows_for_a_put_under_way_but_not_for_a_dead_writers() {
    for is_own in [true, false] {
        let mut bench = Bench::new();
        put_on_one(&mut bench, 1, b"late");
        let mut writer = 0;
        if !is_own {
            bench.silence_writers();
            bench.connect_only(&[1, 2, 3, 4]);
            writer = bench.new_writer();
            assert_eq!(read(&mut bench, writer), []);
        }
        bench.heal();
        bench.wait(1000);
        let checked = bench.run(writer, Operation::CheckValues);
        assert!(matches!(checked, Ok(Reply::ValuesChecked(it)) if it == is_own), "{checked:?}");
    }
}
