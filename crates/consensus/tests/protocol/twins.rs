//! One replica cannot keep voiding the votes of the other four.

use std::time::Duration;

use crate::bench::prelude::*;
use crate::bench::*;

/// A second process of replica 4, on a copy of its disk.
struct Twin(Replica);

impl Twin {
    fn new(bench: &Bench, condition: Condition) -> Self {
        Self(Replica::new(
            4,
            new_signer(4),
            bench.disks[4].image.clone(),
            condition,
            4444,
            bench.now,
            bench.date(),
        ))
    }

    /// It dials the other four. Only those in `dialled_by` reach it at replica 4's address.
    fn run(&mut self, bench: &mut Bench, dialled_by: &'static [u8], milliseconds: u64) {
        bench.pass_only(move |from, to, message| match (from, to, &message.body) {
            (Address::Replica(from), Address::Replica(4), Body::Request(_)) => !dialled_by.contains(&from),
            _ => true,
        });
        for _ in 0..milliseconds {
            bench.wait(1);
            self.0.tick(bench.now);
            bench.held.drain(..).for_each(|(from, _, message)| self.0.receive(bench.now, from, message));
            let Effects { now, after_flush, .. } = self.0.take_effects();
            for action in now.into_iter().chain(after_flush) {
                let Action::Send(Address::Replica(to @ 0..4), message) = action else { continue };
                let peer = bench.replicas[usize::from(to)].as_mut().unwrap();
                // An answer comes back on the stream of its request.
                let head = Head { vector: peer.image().meta.vector, ..HEAD };
                let answer = Message { id: 0, head, body: Body::Answer(Answer::Doubted) };
                self.0.receive(bench.now, Address::Replica(to), answer);
                peer.receive(bench.now, Address::Replica(4), message);
            }
        }
    }
}

/// Each has restarted with a new life, and the answers that would confirm it are lost.
#[test]
fn two_replicas_that_doubt_each_others_life_do_not_answer_ping_with_ping() {
    let bench = Bench::new();
    let start = |index: u8| {
        let mut image = bench.disks[usize::from(index)].image.clone();
        image.meta.vector.0[usize::from(index)].counter += 1;
        Replica::new(
            index,
            new_signer(index),
            image,
            Condition::Witnessed,
            index.into(),
            bench.now,
            bench.date(),
        )
    };
    let mut pair = [start(0), start(1)];
    for (replica, other) in pair.iter_mut().zip([1, 0]) {
        let head = Head { vector: bench.disks[0].image.meta.vector, ..HEAD };
        let earlier = Message { id: 0, head, body: Body::Answer(Answer::Doubted) };
        replica.receive(bench.now, Address::Replica(other), earlier);
        replica.tick(bench.now);
    }
    let mut pings = 0;
    for from in [0, 1].repeat(100) {
        let Effects { now, after_flush, .. } = pair[usize::from(from)].take_effects();
        for action in now.into_iter().chain(after_flush) {
            let Action::Send(Address::Replica(to @ 0..2), message) = action else { continue };
            if to != from && is_request(&message, |asked| matches!(asked, Request::Ping)) {
                pings += 1;
                pair[usize::from(to)].receive(bench.now, Address::Replica(from), message);
            }
        }
    }
    assert!((2..10).contains(&pings), "{pings}");
}

fn life(bench: &Bench, index: u8) -> u32 {
    bench.disks[0].image.meta.vector.of(index).counter
}

#[test]
fn a_disk_image_that_is_booted_elsewhere_is_named_and_changes_nothing() {
    let mut bench = Bench::new();
    let vector = bench.disks[0].image.meta.vector;
    Twin::new(&bench, Condition::Unproven).run(&mut bench, &[], 3000);
    assert_eq!((bench.disks[0].image.meta.vector, bench.status(0).recovery.twins), (vector, vec![4]));
    bench.wait(1000);
    assert_eq!(bench.status(0).recovery.twins, [0_u8; 0]);
}

#[test]
fn a_twin_that_took_the_witness_along_loses_its_trust() {
    let mut bench = Bench::new();
    let mut twin = Twin::new(&bench, Condition::Witnessed);
    twin.run(&mut bench, &[], 3000);
    assert_ne!(twin.0.status(bench.now).trust, Trust::Trusted);
    assert_eq!((bench.trusted().len(), life(&bench, 4)), (5, 2));
}

#[test]
fn twins_that_both_answer_at_the_address_outbid_each_other_ever_more_slowly() {
    let mut bench = Bench::new();
    Twin::new(&bench, Condition::Unproven).run(&mut bench, &[0, 1], 20_000);
    assert!((3..12).contains(&life(&bench, 4)), "{}", life(&bench, 4));
    bench.heal();
    bench.idle(Duration::from_secs(33));
    assert_eq!(bench.trusted().len(), 5);
}

#[test]
fn a_restart_is_no_twin() {
    let mut bench = Bench::new();
    for _ in 0..20 {
        bench.start(4, Condition::Unproven);
        bench.wait(100);
        assert_eq!((bench.trusted().len(), bench.status(0).recovery.twins), (5, vec![]));
    }
}

fn cut_off_from_its_peers(bench: &mut Bench) {
    let delay = Duration::from_secs(2);
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.set_exclusion_delay(delay));
    bench.pass_only(|from, to, _| match (from, to) {
        (Address::Replica(from), Address::Replica(to)) => (from == 4) == (to == 4),
        _ => true,
    });
}

#[test]
fn a_client_carries_a_retirement_to_a_cut_off_replica_and_nothing_back() {
    let mut bench = Bench::new();
    cut_off_from_its_peers(&mut bench);
    bench.wait(10_000);
    assert_eq!((life(&bench, 4), bench.status(4).incarnation, bench.status(0).excluded), (1, 2, vec![4]));
    bench.advance(0, A, 1);
}

#[test]
fn a_client_that_does_carry_its_lives_back_costs_one_for_each_delay() {
    let mut bench = Bench::new();
    cut_off_from_its_peers(&mut bench);
    for _ in 0..200 {
        bench.wait(50);
        for (from, to) in [(4, 0), (0, 4)] {
            let meta = bench.disks[from].image.meta;
            let endorsement = bench.signer().endorse(&channel::Digest::of(&(meta.birth, meta.vector)));
            bench.request(to, Request::Relay(Box::new((meta.vector, endorsement))));
        }
    }
    assert!((2..=6).contains(&life(&bench, 4)), "{}", life(&bench, 4));
}

#[test]
fn pings_in_its_own_name_do_not_make_a_replica_retire_its_life() {
    let mut bench = Bench::new();
    let head = Head {
        queue_us: 0,
        birth: bench.status(0).birth,
        node: None,
        writer: None,
        vector: bench.disks[0].image.meta.vector,
    };
    for _ in 0..60 {
        let ping = Message { id: 4444, head, body: Body::Request(Request::Ping) };
        bench.replicas[0].as_mut().unwrap().receive(bench.now, Address::Replica(0), ping);
        bench.wait(50);
    }
    assert_eq!(bench.disks[0].image.meta.vector, head.vector);
}

#[test]
fn a_store_that_an_earlier_release_left_trusted_in_a_retired_life_rejoins_before_it_votes() {
    let mut bench = Bench::new();
    let own_life = &mut bench.disks[0].image.meta.vector.0[0];
    *own_life = own_life.retired();
    bench.start(0, Condition::Witnessed);
    assert_ne!(bench.status(0).trust, Trust::Trusted);
    bench.wait(1000);
    assert_eq!(bench.trusted().len(), 5);
}

#[test]
fn a_replica_that_is_outbid_again_and_again_waits_between_its_bids() {
    let mut bench = Bench::new();
    let mut bids = 0;
    for _ in 0..100 {
        let replica = bench.replicas[4].as_mut().unwrap();
        let mut vector = replica.image().meta.vector;
        vector.0[4].counter += 1;
        let answer = Message { id: 0, head: Head { vector, ..HEAD }, body: Body::Answer(Answer::Doubted) };
        replica.receive(bench.now, Address::Replica(0), answer);
        bench.wait(100);
        bids += u32::from(life(&bench, 4) >= vector.0[4].counter);
    }
    assert_eq!(bids, 3, "two at once, and one after 4 s");
}
