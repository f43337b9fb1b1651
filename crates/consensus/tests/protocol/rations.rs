//! A flood of payments that fail slows only the channels that it comes by.

use std::{collections::BTreeMap, time::Duration};

use channel::{ChannelId, ChannelName, Direction, NodeId};
use counterparty::{Routed, State};
use policy::BYTES_PER_PAST_HTLC;

use crate::bench::prelude::*;
use crate::bench::{A, B, Bench};

/// Five disks of one size, which the history that the replicas really store fills.
struct Disks {
    bench: Bench,
    bytes: u64,
    states: BTreeMap<ChannelName, State>,
}

impl Disks {
    fn new(bytes: u64, flooded: &[ChannelName]) -> Self {
        let mut bench = Bench::new();
        flooded.iter().for_each(|id| bench.open(*id));
        let states = bench.peers.iter().map(|(id, peer)| (*id, peer.state())).collect();
        Self { bench, bytes, states }
    }

    /// Tells these replicas what is free, had they stored so much before, and returns that in percent.
    fn measure(&mut self, replicas: &[usize], earlier_bytes: u64) -> u64 {
        let htlcs: u64 = self.bench.disks[0].image.channels.values().map(|record| record.past_htlcs).sum();
        let history_bytes = earlier_bytes + htlcs * BYTES_PER_PAST_HTLC;
        let (available_bytes, total_bytes) = (self.bytes.saturating_sub(history_bytes), self.bytes);
        let disk = DiskStatus { available_bytes, history_bytes, total_bytes, ..DiskStatus::default() };
        self.bench.tell(replicas, |replica| replica.set_disk(disk.clone(), &Gaps::default()));
        self.bench.wait(200);
        100 * available_bytes / total_bytes
    }

    /// Fails the channel's HTLCs and takes so many new ones, unless it has to wait.
    fn receive(&mut self, id: ChannelName, count: u32) -> bool {
        self.hold(id, &self.payments(id, count))
    }

    fn payments(&self, id: ChannelName, count: u32) -> Vec<Routed> {
        let first = (id.id.0 * 1000 + self.states[&id].number()) as u32 * 1000;
        let htlc =
            |payment| Routed { payment, direction: Direction::Received, amount_sat: 1_000, expiry: 1_000 };
        (first..first + count).map(htlc).collect()
    }

    fn hold(&mut self, id: ChannelName, htlcs: &[Routed]) -> bool {
        let next = self.states[&id].next_holding(htlcs, 0);
        let writer = usize::from(id.node != NodeId::FIRST);
        match self.bench.save(writer, id, next.step(self.bench.signer().commitment_point(id, next.number())))
        {
            Ok(_) => self.states.insert(id, next).is_some(),
            Err(Error::Refused(Refusal::DisksFull)) => false,
            Err(other) => panic!("{other}"),
        }
    }

    fn settle(&mut self, channel: ChannelName, count: usize) {
        let facts = self.states[&channel].preimages().take(count).map(Fact::Preimage).collect();
        self.bench.run(0, Operation::Facts { channel, facts }).unwrap();
    }
}

const ALL: &[usize] = &[0, 1, 2, 3, 4];

#[test]
fn a_flood_on_48_channels_leaves_a_fifth_of_the_disk_and_holds_up_no_other_channel() {
    let flooded = Vec::from_iter((100..148).map(ChannelName::of_first_node));
    // The flood would fill it in 70 rounds.
    let mut disks = Disks::new(70 * 48 * 50 * BYTES_PER_PAST_HTLC * 2, &flooded);
    let earlier_bytes = disks.bytes / 2;
    disks.measure(ALL, earlier_bytes);
    for _ in 0..80 {
        flooded.iter().for_each(|id| _ = disks.receive(*id, 50));
        // One relays a few probes, and on the other one payment in eight succeeds.
        assert!(disks.receive(A, 5) && disks.receive(B, 48));
        disks.settle(B, 6);
        let percent_free = disks.measure(ALL, earlier_bytes);
        assert!(percent_free >= 20, "{percent_free}%");
    }
    println!("{}% free", disks.measure(ALL, earlier_bytes));
    for id in flooded {
        assert!(!disks.receive(id, 1) && disks.receive(id, 0), "its pending HTLCs can still be failed");
    }
    assert_eq!(disks.bench.status(0).open, 50);
}

#[test]
fn a_channel_waits_only_while_three_disks_are_half_full_and_only_for_its_share() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 0);
    let limit = disks.bench.status(0).history.max_past_htlcs;
    disks.measure(&[0, 1], 70 << 30);
    assert_eq!(disks.bench.status(0).history.max_past_htlcs, limit, "others' history closes no channel");
    assert!((0..25).all(|_| disks.receive(A, 50)));

    // About 22 HTLCs a second.
    disks.measure(&[2], 70 << 30);
    assert_eq!((0..25).take_while(|_| disks.receive(A, 50)).count(), 20);
    disks.bench.idle(Duration::from_secs(10));
    assert!((4..=5).contains(&(0..25).take_while(|_| disks.receive(A, 50)).count()));
    disks.measure(&[2], 0);
    assert!((0..25).all(|_| disks.receive(A, 50)));
}

#[test]
fn the_nodes_divide_the_ration_by_their_open_channels() {
    let mut disks = Disks::new(100 << 30, &[]);
    let (paris, writer) = (NodeId(0x9a), disks.bench.writer_of(NodeId(0x9a)).unwrap());
    for id in (1..=6).map(|id| paris.channel(ChannelId(id))) {
        let step = disks.bench.opening(id);
        disks.bench.save(writer, id, step).unwrap();
        disks.states.insert(id, disks.bench.peers[&id].state());
    }
    // About 22 HTLCs a second.
    disks.measure(ALL, 70 << 30);
    // A quiet node hears of that with its next ping.
    disks.bench.wait(1_000);
    let flood = |disks: &mut Disks| {
        [A, paris.channel(ChannelId(1))].map(|id| (0..25).take_while(|_| disks.receive(id, 50)).count())
    };
    assert_eq!(flood(&mut disks), [20, 20]);
    disks.bench.idle(Duration::from_secs(36));
    assert_eq!(flood(&mut disks), [4, 12]);
}

/// Three full commitments of payments that fail, as any payer can send through an honest peer.
#[test]
fn a_burst_holds_a_channel_up_for_less_than_an_htlc_may_have_to_live() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 75 << 30);
    assert!((0..3).all(|_| disks.receive(A, 483)));
    let waits = |_: &u32| {
        disks.bench.step(Duration::from_secs(595));
        disks.bench.idle(Duration::from_secs(5));
        !disks.receive(A, 1)
    };
    // A forward may come with 36 blocks to live, and once it is paid it calls for a close 18 before its expiry.
    let blocks = (0..100).take_while(waits).count();
    assert!(blocks <= 3, "{blocks} blocks, of which no replica has heard");
}

/// An HTLC is failed three steps on: the one that was waiting, its own, and the one that removes it.
#[test]
fn each_block_lets_three_full_commitments_pass_and_no_more_however_near_their_expiry() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 75 << 30);
    let mut flood_at = |replicas: &[u8], height| {
        replicas.iter().for_each(|replica| disks.bench.show_chain(*replica, height));
        disks.bench.wait(200);
        (0..4).take_while(|_| disks.receive(A, 483)).count()
    };
    assert_eq!(flood_at(&[0, 1, 2, 3, 4], 997), 3);
    assert_eq!(flood_at(&[0, 1], 999), 0, "a minority makes no block");
    assert_eq!(flood_at(&[2], 998), 3);
    assert_eq!(flood_at(&[2, 3, 4], 0), 0);
    assert_eq!(flood_at(&[2, 3, 4], 998), 0, "nor does a height that comes back");
    assert_eq!(flood_at(&[2], 999), 3);
}

#[test]
fn years_at_the_full_ration_leave_the_last_quarter_of_the_disk() {
    let total_bytes = 1 << 40;
    let mut history_bytes = total_bytes / 2 + 1;
    for _ in 0..10 * 365 * 24 {
        let available_bytes = total_bytes - history_bytes;
        let disk = DiskStatus { available_bytes, history_bytes, total_bytes, ..DiskStatus::default() };
        // Each is forwarded, and so stored twice.
        history_bytes += disk.unpaid_htlcs_an_hour().unwrap() * 2 * BYTES_PER_PAST_HTLC;
    }
    assert_eq!(100 * (total_bytes - history_bytes) / total_bytes, 25);
}

#[test]
fn a_step_that_settles_an_htlc_is_never_held_up() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 70 << 30);
    while disks.receive(A, 50) {}
    disks.settle(A, 1);
    // The step that was waiting, the one that signs for the HTLC, and the one that settles it.
    assert_eq!((0..10).take_while(|_| disks.receive(A, 50)).count(), 3);
}

#[test]
fn successes_make_up_for_the_failures_that_follow_them() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 75 << 30);
    for _ in 0..6 {
        assert!(disks.receive(A, 50));
        disks.settle(A, 50);
    }
    assert!((0..6 * 7).all(|_| disks.receive(A, 50)));
    assert!(!(0..25).all(|_| disks.receive(A, 50)));
}

#[test]
fn a_channel_on_which_one_split_payment_in_four_succeeds_is_never_slowed() {
    let mut disks = Disks::new(100 << 30, &[]);
    disks.measure(ALL, 70 << 30);
    let slowed_at = (0..60).find(|_| {
        let in_parts = |one: Routed| (0..4).map(move |part| Routed { amount_sat: 1_000 + part, ..one });
        let htlcs = Vec::from_iter(disks.payments(A, 12).into_iter().flat_map(in_parts));
        let is_taken = disks.hold(A, &htlcs);
        let paid = std::collections::BTreeSet::from_iter(disks.states[&A].preimages());
        let facts = paid.into_iter().take(3).map(Fact::Preimage).collect();
        disks.bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
        !is_taken
    });
    assert_eq!(slowed_at, None);
}
