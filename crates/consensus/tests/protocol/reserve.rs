//! A full disk logs no more of a channel's states than it has reserved for.

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::{bench::*, disks::set_disk};

fn fill(bench: &mut Bench, index: usize) {
    set_disk(bench, index, &DiskStatus { is_full: true, ..DiskStatus::default() });
}

/// Replicas 0 and 1 fill, and miss that every channel comes to hold 100 HTLCs.
fn with_states_that_outgrew_a_full_zone() -> (Bench, Vec<ChannelName>) {
    let (mut bench, ids) = (Bench::new(), Vec::from_iter((100..110).map(ChannelName::of_first_node)));
    ids.iter().for_each(|id| bench.open(*id));
    bench.wait(200);
    (0..2).for_each(|index| fill(&mut bench, index));
    bench.wait(1000);
    ids.iter().for_each(|id| bench.advance(0, *id, 100));
    (bench, ids)
}

fn has_logged_a_grown_state(bench: &Bench, ids: &[ChannelName]) -> bool {
    (0..2).any(|index| ids.iter().any(|id| bench.record(index, *id).states().any(|state| state.seq > 0)))
}

#[test]
fn closes_take_no_reserve_from_full_replicas_that_are_not_needed() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    let (last, ids) = ids.split_last().unwrap();
    ids.iter().for_each(|id| assert_eq!(bench.close(0, *id), Ok(1)));
    bench.wait(5000);
    assert!(!has_logged_a_grown_state(&bench, ids));
    bench.kill(4);
    assert_eq!(bench.close(0, *last), Ok(1));
}

#[test]
fn a_full_replica_votes_if_the_others_cannot_reach_each_other() {
    let mut bench = Bench::new();
    fill(&mut bench, 4);
    bench.wait(1000);
    bench.advance(0, A, 2);
    bench.pass_only(|from, to, _| {
        !matches!((from, to), (Address::Replica(from @ ..4), Address::Replica(to @ ..4)) if from / 2 != to / 2)
    });
    bench.wait(1000);
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn closes_take_no_more_from_a_needed_replica_than_it_had_reserved() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    bench.kill(4);
    ids.iter().for_each(|id| assert_eq!(bench.close(0, *id), Ok(1)));
    assert!(!has_logged_a_grown_state(&bench, &ids));
    // Nor does a restart, or the look of a watcher that has seen the close.
    bench.start(1, Condition::Witnessed);
    fill(&mut bench, 1);
    ids.iter().for_each(|id| bench.replicas[0].as_mut().unwrap().look(bench.now, *id, true, id.id.0));
    bench.wait(10_000);
    assert!(!has_logged_a_grown_state(&bench, &ids));
    assert!((0..2).all(|index| bench.status(index).vitals.freezer_stalled_ms == 0));

    (0..2).for_each(|index| set_disk(&mut bench, index, &DiskStatus::default()));
    bench.wait(5000);
    assert!(ids.iter().all(|id| bench.record(0, *id).frozen() == bench.record(2, *id).frozen()));
}

#[test]
fn facts_take_no_more_from_a_needed_replica_than_it_had_reserved() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    bench.wait(200);
    bench.kill(4);
    bench.wait(1000);
    for &channel in &ids {
        let state = bench.peers[&channel].state();
        let facts =
            vec![Fact::Revocation(state.revocation()), Fact::Preimage(state.preimages().next().unwrap())];
        bench.run(0, Operation::Facts { channel, facts: facts.clone() }).unwrap();
        let holds = |disk: &&Disk| disk.image.channels[&channel].facts.starts_with(&facts);
        assert!(bench.disks.iter().filter(holds).count() >= MAJORITY);
    }
    bench.wait(1000);
    assert!(!has_logged_a_grown_state(&bench, &ids));
}

#[test]
fn a_freeze_that_only_its_name_is_left_of_ends_at_the_same_state() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    let id = ids[0];
    bench.wait(200);
    // Only replica 4 gets the next update, which a freeze that saw no choice would take.
    bench.pass_only(|from, to, message| match &message.body {
        Body::Request(Request::Node(NodeRequest::Update(..))) => to == Address::Replica(4),
        _ => from != Address::Replica(4),
    });
    let step = bench.next_step(id, 100);
    bench.submit(0, Operation::Update { channel: id, step });
    bench.wait(20);
    assert!(bench.record(4, id).tail.is_some());
    bench.kill(4);
    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Node(NodeRequest::Update(..))))
    });
    assert_eq!(bench.close(0, id), Ok(1));
    assert!(!has_logged_a_grown_state(&bench, &[id]));

    (2..4).for_each(|index| bench.kill(index));
    bench.start(4, Condition::Witnessed);
    bench.wait(2000);
    assert_eq!(bench.close(0, id), Ok(1));
}

#[test]
fn a_full_replica_stores_a_chosen_state_that_may_be_on_no_majority() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    let id = ids[0];
    bench.kill(4);
    let step = bench.next_step(id, 100);
    bench.submit(0, Operation::Update { channel: id, step });
    bench.wait(20);
    assert_eq!(bench.close(0, id), Ok(2));
    (2..4).for_each(|index| bench.kill(index));
    bench.start(4, Condition::Witnessed);
    bench.wait(2000);
    assert_eq!(bench.close(0, id), Ok(2));
}

#[test]
fn a_preimage_outlasts_the_older_states_that_its_full_replica_copies_later() {
    let mut bench = Bench::new();
    fill(&mut bench, 0);
    (0..2).for_each(|_| bench.advance(0, A, 0));
    bench.wait(200);
    fill(&mut bench, 1);
    bench.advance(0, A, 100);
    bench.wait(200);
    [1, 4].into_iter().for_each(|index| bench.kill(index));
    bench.wait(1000);
    let preimage = bench.peers[&A].state().preimages().next().unwrap();
    bench.run(0, Operation::Facts { channel: A, facts: vec![Fact::Preimage(preimage)] }).unwrap();

    (2..4).for_each(|index| bench.kill(index));
    bench.start(0, Condition::Witnessed);
    for (index, saved_count) in [(1, 3), (4, 4)] {
        bench.start(index, Condition::Witnessed);
        bench.wait(2000);
        assert_eq!(bench.record(0, A).saved_count(), saved_count);
    }
    assert!([0, 1, 4].iter().all(|index| bench.record(*index, A).facts[..] == [Fact::Preimage(preimage)]));
}

#[test]
fn a_false_fact_is_refused_and_not_stored() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    bench.kill(4);
    bench.wait(1000);
    let revocation = bench.peers[&ids[0]].state_at(0).unwrap().revocation();
    let wrong = [
        Fact::Revocation(channel::Revocation { number: 1, ..revocation }),
        Fact::Preimage(channel::Preimage([9; 32])),
    ];
    for fact in wrong.repeat(3) {
        let result = bench.run(0, Operation::Facts { channel: ids[0], facts: vec![fact] });
        assert!(matches!(result, Err(Error::Refused(Refusal::Invalid(_)))), "{result:?}");
        bench.wait(100);
    }
    assert!((0..4).all(|index| bench.record(index, ids[0]).facts.is_empty()));
}

#[test]
fn with_three_disks_full_a_freeze_is_led_from_memory() {
    let (mut bench, ids) = with_states_that_outgrew_a_full_zone();
    bench.wait(200);
    fill(&mut bench, 2);
    bench.kill(4);
    bench.wait(1000);
    bench.pass_only(|_, to, message| {
        to == Address::Replica(0) || !is_request(message, |request| matches!(request, Request::Close { .. }))
    });
    ids.iter().for_each(|id| assert_eq!(bench.close(0, *id), Ok(1)));
    bench.wait(10_000);
    assert!(!has_logged_a_grown_state(&bench, &ids));
    assert!((2..4).all(|index| bench.status(index).frozen == 10));
    assert!((0..4).all(|index| bench.status(index).vitals.freezer_stalled_ms == 0));
}

#[test]
fn a_state_that_fits_is_logged_once_and_without_its_history() {
    let mut bench = Bench::new();
    (0..2).for_each(|_| bench.advance(0, A, 40));
    bench.wait(200);
    (0..2).for_each(|index| fill(&mut bench, index));
    let rows = bench.disks[0].rows_written;
    for token in 0..3 {
        [0, 30, 30].into_iter().for_each(|htlcs| bench.advance(0, A, htlcs));
        bench.wait(200);
        bench.kill(4);
        bench.wait(1000);
        bench.replicas[0].as_mut().unwrap().look(bench.now, A, true, token);
        bench.wait(200);
        assert_eq!((bench.record(0, A).saved_count(), bench.disks[0].rows_written), (6, rows));
        bench.start(4, Condition::Witnessed);
        bench.wait(1000);
    }
}

#[test]
fn after_a_blackout_a_full_disk_copies_only_so_many_grown_states() {
    let (mut bench, ids) = (Bench::new(), Vec::from_iter((100..180).map(ChannelName::of_first_node)));
    ids.iter().for_each(|id| bench.open(*id));
    bench.wait(200);
    fill(&mut bench, 0);
    ids.iter().for_each(|id| bench.advance(0, *id, 966));
    bench.wait(500);
    for index in replicas() {
        bench.start(index, Condition::Unproven);
        fill(&mut bench, index.into());
    }
    bench.wait(5000);
    let states = ids.iter().filter_map(|id| bench.record(0, *id).saved.clone());
    let bytes: usize = states.map(|state| borsh::object_length(&state).unwrap()).sum();
    assert!(bytes < 9 << 20, "{bytes}");
    assert_eq!(bench.trusted(), [1, 2, 3, 4]);
    set_disk(&mut bench, 0, &DiskStatus::default());
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert!(ids.iter().all(|id| bench.record(0, *id).saved_count() == 2));
}

#[test]
fn a_backlog_of_steps_leaves_no_more_tails_than_were_in_flight() {
    let (mut bench, ids) = (Bench::new(), Vec::from_iter((100..130).map(ChannelName::of_first_node)));
    ids.iter().for_each(|id| bench.open(*id));
    (0..2).for_each(|index| fill(&mut bench, index));
    ids.iter().for_each(|id| bench.advance(0, *id, 0));
    bench.wait(1000);
    bench.kill(4);
    for &channel in &ids {
        let step = bench.next_step(channel, 400);
        bench.submit(0, Operation::Update { channel, step });
    }
    let tails = |bench: &Bench| ids.iter().filter(|id| bench.record(2, **id).tail.is_some()).count();
    bench.wait(50);
    let in_flight = tails(&bench);
    bench.wait(3000);
    assert!(
        (1..10).contains(&in_flight) && tails(&bench) == in_flight,
        "{in_flight}, then {}",
        tails(&bench)
    );
}
