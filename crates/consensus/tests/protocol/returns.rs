//! Replicas and standbys that arrive late or slowly shut nobody out.

use std::{collections::VecDeque, time::Duration};

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

fn await_trust(bench: &mut Bench) {
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

/// Delivers what the bench's filter stops, this much later.
struct SlowLine(Duration, VecDeque<(Time, (Address, Address, Message))>);

impl SlowLine {
    fn step(&mut self, bench: &mut Bench) {
        bench.step(Duration::from_millis(5));
        self.1.extend(bench.held.drain(..).map(|held| (bench.now + self.0, held)));
        while let Some((_, held)) = self.1.pop_front_if(|(due, _)| *due <= bench.now) {
            match held {
                (Address::Replica(from), Address::Client(to), message) => {
                    bench.writers[to as usize].receive(bench.now, from, message)
                }
                (from, Address::Replica(to), message) => bench.replicas[usize::from(to)]
                    .iter_mut()
                    .for_each(|it| it.receive(bench.now, from, message.clone())),
                _ => unreachable!(),
            }
        }
    }
}

#[test]
fn a_new_writer_outbids_one_that_the_replicas_have_only_heard_of() {
    let mut bench = Bench::new();
    bench.silence_writers();
    // As real disks hear it from an image that is then switched off.
    let head = Head {
        queue_us: 0,
        writer: Some(Epoch { counter: 50, random: 7 }),
        vector: bench.disks[0].image.meta.vector,
        ..HEAD
    };
    for index in 0..4 {
        let ping = Message { id: 0, head, body: Body::Request(Request::Ping) };
        bench.replicas[index].as_mut().unwrap().receive(bench.now, Address::Replica(4), ping);
    }
    let writer = bench.new_writer();
    bench.advance(writer, A, 1);
}

#[test]
fn a_takeover_does_not_wait_for_clocks_that_are_years_apart() {
    let mut bench = Bench::new();
    for (index, years) in replicas().zip([500, 0, 3, 40, 1]) {
        bench.wall_clock = Duration::from_secs(years * 365 * 86_400);
        bench.start(index, Condition::Unproven);
        await_trust(&mut bench);
        let began = bench.now;
        let writer = bench.new_writer();
        assert!(bench.now - began < Duration::from_millis(500));
        bench.advance(writer, A, 1);
    }
}

#[test]
fn a_standby_takes_over_from_a_busy_writer_at_any_distance() {
    for one_way_ms in [50, 150, 400, 1500] {
        let mut bench = Bench::new();
        let mut line = SlowLine(Duration::from_millis(one_way_ms), VecDeque::new());
        bench.pass_only(|from, to, _| ![from, to].contains(&Address::Client(1)));
        bench.writers.push(Writer::new(Role::FIRST_NODE, 99, bench.now));
        let (give_up, mut ticket) = (bench.now + Duration::from_secs(5) + line.0 * 40, None);
        while !bench.writers[0].is_fenced() {
            assert!(bench.now < give_up, "not at {one_way_ms} ms");
            if ticket.is_none_or(|ticket| bench.has_ended(ticket)) {
                let step = bench.next_step(A, 0);
                ticket = Some(bench.submit(0, Operation::Update { channel: A, step }));
            }
            (0..4).for_each(|_| line.step(&mut bench));
        }
    }
}

#[test]
fn two_excluded_replicas_that_return_together_over_a_slow_line_both_rejoin() {
    let mut bench = Bench::new();
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    bench.idle(EXCLUDE_AFTER + Duration::from_secs(20));
    assert!([0, 1].iter().all(|index| bench.disks[*index].image.meta.excluded.len() == 2));
    bench.kill(4);
    for index in [0, 1] {
        for id in (100..100 + 2 * SCAN_CHANNELS as u64).map(ChannelName::of_first_node) {
            let record = Channel::tombstone(id).into();
            bench.disks[usize::from(index)].image.apply(Change::Merge { record, history: Vec::new() });
        }
        bench.start(index, Condition::Witnessed);
    }
    let mut line = SlowLine(Duration::from_millis(200), VecDeque::new());
    bench.pass_only(|from, to, _| !matches!((from, to), (Address::Replica(from), Address::Replica(to)) if (from < 2) != (to < 2)));
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    let give_up = bench.now + Duration::from_secs(240);
    while !bench.disks[2..4].iter().all(|disk| disk.image.meta.trusted && disk.image.channels.len() > 2) {
        assert!(bench.now < give_up, "{:?}", bench.status(2).trust);
        line.step(&mut bench);
    }
}

#[test]
fn three_stores_count_as_lost_just_while_they_are() {
    let mut bench = Bench::new();
    let real = bench.disks[2].clone();
    (0..3).for_each(|index| bench.start(index, Condition::Blank));
    (3..5).for_each(|index| bench.start(index, Condition::Unproven));
    let alarms = |bench: &mut Bench| {
        bench.wait(3000);
        (0..4)
            .filter(|index| matches!(bench.status(*index).trust, Trust::Doubted { too_many_lost: true, .. }))
            .count()
    };
    assert_eq!(alarms(&mut bench), 4);
    bench.kill(4);
    assert_eq!(alarms(&mut bench), 4);
    bench.restore(2, real);
    assert_eq!(alarms(&mut bench), 0);
}
