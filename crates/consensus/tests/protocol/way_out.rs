//! Values do not fill a disk, and a full one has a way out.

use std::sync::Arc;

use crate::{bench::prelude::*, bench::*, disks::set_disk, values::*};

fn fill(bench: &mut Bench, full: impl IntoIterator<Item = usize>) {
    let disk = DiskStatus { is_full: true, is_near_reserve: true, ..DiskStatus::default() };
    full.into_iter().for_each(|index| set_disk(bench, index, &disk));
}

/// How many replicas are trusted, when three full ones lack so many of the largest puts.
fn trusted_after_a_blackout_beside(count: u32) -> usize {
    let mut bench = Bench::new();
    bench.pass_only(|_, to, message| {
        !is_value_fetch(message) && (!is_put(message) || matches!(to, Address::Replica(3..)))
    });
    for id in 0..count {
        let ticket = bench.submit(0, put_of(id, &vec![1; MAX_VALUE_BYTES]));
        if id % 16 == 15 {
            assert_eq!(bench.result(ticket).err(), Some(Error::Unknown));
        }
    }
    bench.silence_writers();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    fill(&mut bench, 0..3);
    bench.heal();
    bench.wait(5000);
    assert_eq!(bench.status(4).values, u64::from(count));
    assert!(bench.status(0).value_bytes <= 9 << 20, "the rejoin has used up the reserve");
    bench.trusted().len()
}

#[test]
fn full_disks_rejoin_after_a_blackout_beside_a_writers_window_of_puts() {
    assert_eq!(trusted_after_a_blackout_beside(32), 5);
}

#[test]
fn and_beside_those_of_several_writers() {
    let trusted = trusted_after_a_blackout_beside(64);
    open_bug::expect_failure!("many-writers-strand-full-disks", trusted, right: 5, today: 2);
}

#[test]
fn a_rejoin_on_a_full_disk_keeps_the_history_of_the_update_that_it_had_flushed() {
    for missed in 0..3 {
        let mut bench = Bench::new();
        bench.pass_only(|_, to, message| {
            let may_settle = matches!(message.body, Body::Request(Request::Settle(_)) | Body::Answer(_));
            to != Address::Replica(0) || !may_settle
        });
        bench.advance(0, A, 2);
        assert!(bench.record(0, A).tail.is_some());
        bench.kill(0);
        (0..missed).for_each(|more| bench.advance(0, A, 3 + more));
        bench.wait(500);
        bench.start(0, Condition::Unproven);
        fill(&mut bench, 0..3);
        bench.heal();
        bench.wait_until(|bench| bench.trusted().len() == 5);
        let first_row = |at: usize| bench.disks[at].history.values().find(|row| row.seq == 1).cloned();
        assert!(first_row(4).is_some() && first_row(0) == first_row(4), "{missed} missed");
    }
}

#[test]
fn a_full_replica_gives_up_values_that_short_ones_have_replaced() {
    let mut bench = Bench::new();
    (0..3).for_each(|id| put(&mut bench, 0, id, &vec![1; MAX_VALUE_BYTES]).unwrap());
    fill(&mut bench, [0, 1]);
    bench.connect_only(&[0, 2, 3, 4]);
    (0..2).for_each(|id| put(&mut bench, 0, id, b"short").unwrap());
    // This one would take too much of the reserve.
    put(&mut bench, 0, 2, &vec![2; MAX_VALUE_BYTES / 2]).unwrap();
    bench.heal();
    bench.wait(5000);
    assert_eq!([0, 1].map(|index| bench.status(index).value_bytes), [MAX_VALUE_BYTES as u64 + 10; 2]);
}

#[test]
fn a_nodes_values_are_freed_only_on_the_operators_word_after_its_removal() {
    let mut bench = Bench::new();
    let paris = writer_of(&mut bench, PARIS);
    [0, paris].into_iter().for_each(|writer| put(&mut bench, writer, 1, b"kept").unwrap());
    fill(&mut bench, 2..5);
    let (free, remove) = (Decision::FreeValues(PARIS), Decision::RemoveNode(PARIS));
    for (decision, left) in [(free, 2), (remove, 2), (free, 1)] {
        (0..3).for_each(|index| bench.decide(index, decision));
        bench.wait(2000);
        assert!(replicas().all(|index| bench.status(index).values == left), "{decision:?}");
    }
    assert_eq!(read(&mut bench, 0), [(1, b"kept".to_vec())]);
}

/// Adds nodes in turn, each of which fills its quota and its reserve. Returns how many values each has put.
fn fill_in_turn(nodes: u8, room_in_values: u64) -> Vec<u64> {
    let (mut bench, bytes) = (Bench::new(), Arc::<[u8]>::from(vec![1; MAX_VALUE_BYTES]));
    let total_bytes = room_in_values * MAX_VALUE_BYTES as u64;
    let fill = |node: u8| {
        let writer = if node == 0 { 0 } else { writer_of(&mut bench, channel::NodeId(node.into())) };
        let fits = |id: &u32| {
            let available_bytes = total_bytes - bench.status(0).value_bytes;
            for replica in bench.replicas.iter_mut().flatten() {
                let disk = DiskStatus { available_bytes, total_bytes, ..DiskStatus::default() };
                replica.set_disk(disk, &Gaps::default());
            }
            bench.wait(100);
            let put = Operation::PutValueInReserve { id: ValueId(*id), bytes: bytes.clone() };
            available_bytes > 0 && bench.run(writer, put).is_ok()
        };
        (0..).take_while(fits).count() as u64
    };
    (0..nodes).map(fill).collect()
}

#[test]
fn nodes_within_their_quotas_cannot_fill_a_disk() {
    let taken = fill_in_turn(4, 1600);
    assert!(taken.iter().sum::<u64>() <= 1200, "{taken:?}");
    assert!(taken[0] >= 800 && !taken.contains(&0), "{taken:?}");
}

/// How many of the largest values a node can still put in its reserve, once other data has left it so much room.
fn reserve_beside(held: u32, neighbours: u32, free: u64) -> usize {
    let (mut bench, bytes) = (Bench::new(), Arc::<[u8]>::from(vec![1; MAX_VALUE_BYTES]));
    let paris = writer_of(&mut bench, PARIS);
    for (writer, count) in [(0, held), (paris, neighbours)] {
        (0..count).for_each(|id| put(&mut bench, writer, id, &bytes).unwrap());
    }
    let room = bench.status(0).value_bytes + free * MAX_VALUE_BYTES as u64;
    let fits = |id: &u32| {
        let available_bytes = room - bench.status(0).value_bytes;
        let disk = DiskStatus { available_bytes, total_bytes: 1 << 40, ..DiskStatus::default() };
        (0..5).for_each(|index| set_disk(&mut bench, index, &disk));
        bench.wait(100);
        let put = Operation::PutValueInReserve { id: ValueId(*id), bytes: bytes.clone() };
        available_bytes > 0 && bench.run(0, put).is_ok()
    };
    (held..).take_while(fits).count()
}

#[test]
fn a_quota_that_shrinks_leaves_the_node_its_reserve_and_no_more() {
    assert_eq!(reserve_beside(400, 0, 480), 50, "an eighth of what it holds");
    assert!((20..=25).contains(&reserve_beside(400, 0, 100)), "a quarter of what is free");
    assert!((30..=36).contains(&reserve_beside(0, 400, 300)), "a small node beside a large one");
}

#[test]
fn nodes_that_go_to_their_hard_limits_leave_a_quarter_of_any_disk() {
    for room in [400 << 20, 4 << 30, 400 << 30] {
        let limit = |nodes, taken| {
            quorum::ValueQuota::of_one(nodes, room, taken).within(room, room, taken).hard_limit()
        };
        assert!((1..=1000).fold(0, |taken, nodes| taken + limit(nodes, taken)) <= room / 4 * 3);
    }
}

#[test]
fn full_disks_take_a_put_that_shrinks_a_value() {
    let mut bench = Bench::new();
    bench.run(0, put_of(1, &vec![1; MAX_VALUE_BYTES])).unwrap();
    fill(&mut bench, 0..3);
    bench.wait(500);
    bench.run(0, put_of(1, &[1; 100])).unwrap();
    assert_eq!(bench.run(0, put_of(1, &[2; 100])).err(), Some(Refusal::DisksFull.into()));
}

#[test]
fn the_reserve_takes_one_page_of_small_frees_and_every_large_one() {
    const PAGE: u32 = quorum::VALUES_PER_PAGE as u32;
    for by_operator in [true, false] {
        let mut bench = Bench::new();
        let paris = writer_of(&mut bench, PARIS);
        (0..PAGE + 2).for_each(|id| put(&mut bench, paris, id, b"x").unwrap());
        put(&mut bench, paris, PAGE + 2, &vec![1; MAX_VALUE_BYTES]).unwrap();
        fill(&mut bench, 0..3);
        if by_operator {
            for decision in
                [Decision::RemoveNode(PARIS), Decision::FreeValues(PARIS), Decision::FreeValues(PARIS)]
            {
                replicas().for_each(|index| bench.decide(index, decision));
                bench.wait(1000);
            }
        } else {
            (0..PAGE + 3).for_each(|id| _ = put(&mut bench, paris, id, b""));
        }
        bench.wait(2000);
        assert_eq!([0, 1, 2].map(|index| bench.status(index).value_bytes), [2; 3]);
    }
}

#[test]
fn one_nodes_small_frees_leave_another_its_own() {
    const PAGE: u32 = quorum::VALUES_PER_PAGE as u32;
    let mut bench = Bench::new();
    let paris = writer_of(&mut bench, PARIS);
    put(&mut bench, 0, 1, b"x").unwrap();
    (0..PAGE).for_each(|id| put(&mut bench, paris, id, b"x").unwrap());
    fill(&mut bench, 0..5);
    for decision in [Decision::RemoveNode(PARIS), Decision::FreeValues(PARIS)] {
        replicas().for_each(|index| bench.decide(index, decision));
        bench.wait(1000);
    }
    put(&mut bench, 0, 1, b"").unwrap();
}
