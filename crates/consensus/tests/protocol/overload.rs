//! A crowd of small nodes offers more than the replicas' workers can do.

use std::{collections::VecDeque, time::Duration};

use channel::{ChannelId, ChannelName, NodeId};

use crate::bench::prelude::*;
use crate::bench::*;

const NODES: u64 = 60;

#[derive(Debug, Default)]
struct Tally {
    duties: usize,
    pings: usize,
    longest_queue: usize,
}

/// Holding back a duty's answers stands for its time in the queue.
#[derive(Default)]
struct Shells {
    duty_ms: u64,
    queues: [VecDeque<(Address, Message)>; REPLICAS],
    tally: Tally,
}

impl Shells {
    fn millisecond(&mut self, bench: &mut Bench) {
        bench.wait(1);
        if (bench.now.as_millis() as u64).is_multiple_of(self.duty_ms) {
            for replica in replicas() {
                let Some((to, answer)) = self.queues[usize::from(replica)].pop_front() else { continue };
                self.send(bench, replica, to, answer);
            }
        }
        while !bench.held.is_empty() {
            for (from, to, answer) in std::mem::take(&mut bench.held) {
                let Address::Replica(replica) = from else { unreachable!() };
                self.tally.pings += usize::from(matches!(answer.body, Body::Answer(Answer::Pong { .. })));
                if let Body::Answer(Answer::Checked(_)) = answer.body {
                    let queue = &mut self.queues[usize::from(replica)];
                    queue.push_back((to, answer));
                    self.tally.duties += 1;
                    self.tally.longest_queue = self.tally.longest_queue.max(queue.len());
                } else {
                    self.send(bench, replica, to, answer);
                }
            }
            bench.deliver();
        }
    }

    fn send(&self, bench: &mut Bench, replica: u8, to: Address, mut answer: Message) {
        answer.head.queue_us = (self.queues[usize::from(replica)].len() as u64 * self.duty_ms * 1000) as u32;
        bench.hand_over(Address::Replica(replica), to, answer);
    }
}

#[derive(Debug)]
struct Outcome {
    /// As a part of what the workers need for one duty an update.
    took: f64,
    duties_an_update: f64,
    pings_a_second: f64,
    longest_queue: Duration,
    /// By the time that all had been offered.
    least_saved: usize,
}

fn surge(channels_each: u64, duty_ms: u64) -> Outcome {
    let mut bench = Bench::new();
    let writers = Vec::from_iter((1..=NODES).map(|node| bench.writer_of(NodeId(node)).unwrap()));
    let channel = |number: u64| NodeId(1 + number % NODES).channel(ChannelId(number / NODES));
    let writer_of = |channel: ChannelName| writers[channel.node.0 as usize - 1];
    let channels = Vec::from_iter((0..NODES * channels_each).map(channel));
    for &channel in &channels {
        let step = bench.opening(channel);
        bench.save(writer_of(channel), channel, step).unwrap();
    }
    bench.wait(1000);
    bench.pass_only(|_, to, _| matches!(to, Address::Replica(_)));

    let (mut shells, mut tickets, began) = (Shells { duty_ms, ..Shells::default() }, Vec::new(), bench.now);
    for &channel in &channels {
        let step = bench.next_step(channel, 0);
        tickets.push((channel.node, bench.submit(writer_of(channel), Operation::Update { channel, step })));
        (0..4).for_each(|_| shells.millisecond(&mut bench));
    }
    let saved =
        |node| tickets.iter().filter(|(of, ticket)| *of == NodeId(node) && bench.has_ended(*ticket)).count();
    let least_saved = (1..=NODES).map(saved).min().unwrap();
    while !tickets.iter().all(|(_, ticket)| bench.has_ended(*ticket)) {
        shells.millisecond(&mut bench);
    }
    let (took, tally) = (bench.now - began, shells.tally);
    tickets.iter().for_each(|(_, ticket)| drop(bench.result(*ticket).unwrap()));

    let at_best = Duration::from_millis(channels.len() as u64 * duty_ms) / REPLICAS as u32;
    Outcome {
        took: took.div_duration_f64(at_best),
        duties_an_update: tally.duties as f64 / channels.len() as f64,
        pings_a_second: tally.pings as f64 / took.as_secs_f64() / NODES as f64,
        longest_queue: Duration::from_millis(tally.longest_queue as u64 * duty_ms),
        least_saved,
    }
}

/// The five do 125 duties a second, so one from each node fills their queues for half a second.
#[test]
fn a_surge_is_saved_with_few_repeats_few_pings_and_a_share_for_each_node() {
    let got = surge(8, 40);
    assert!(got.took < 10.0 / 9.0 && got.duties_an_update <= 1.05, "{got:?}");
    assert!(got.longest_queue < Duration::from_secs(1) && got.pings_a_second < 10.0, "{got:?}");
    assert!(got.least_saved >= 2, "{got:?}");
}

#[test]
fn a_round_of_the_nodes_that_takes_seconds_brings_few_repeats() {
    let got = surge(2, 250);
    assert!(got.duties_an_update < 1.1 && got.took < 1.2, "{got:?}");
}
