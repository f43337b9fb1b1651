//! An idle replica says little, and still notices each failure as soon as a busy one.

use std::{cell::Cell, rc::Rc, time::Duration};

use quorum::{Address, Body, DiskStatus, PeerRequest, Request, replicas};

use crate::bench::{A, Bench};

/// One for each of several places in the beat.
fn idle_benches() -> impl Iterator<Item = Bench> {
    [1, 70, 130, 199].into_iter().map(|phase| {
        let mut bench = Bench::new();
        bench.wait(3000 - bench.now.as_millis() as u64 % 200 + phase);
        bench
    })
}

fn count_requests(bench: &mut Bench, is_counted: fn(&Request) -> bool) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    bench.pass_only(move |from, to, message| {
        if let (Address::Replica(0), Address::Replica(1), Body::Request(request)) = (from, to, &message.body)
        {
            counter.set(counter.get() + u32::from(is_counted(request)));
        }
        true
    });
    count
}

#[test]
fn it_pings_and_lists_five_times_a_second_and_needs_ten_ticks() {
    for mut bench in idle_benches() {
        let requests = count_requests(&mut bench, |one| {
            matches!(one, Request::Ping | Request::Peer(PeerRequest::Changes(_)))
        });
        let mut deadlines = Vec::from_iter((0..=1000).map(|step| {
            bench.wait(step.min(1));
            bench.replicas[0].as_mut().unwrap().poll_timeout()
        }));
        deadlines.dedup();
        assert_eq!((requests.get(), deadlines.len() - 1), (10, 10));
    }
}

#[test]
fn it_misses_a_majority_within_half_a_second() {
    for mut bench in idle_benches() {
        (1..4).for_each(|peer| bench.kill(peer));
        bench.wait(300);
        assert!(bench.is_saving[0]);
        bench.wait(200);
        assert!(!bench.is_saving[0]);
    }
}

#[test]
fn a_lost_ping_is_repeated_before_the_next_beat() {
    let mut bench = idle_benches().last().unwrap();
    bench.pass_only(|_, _, _| false);
    bench.wait(10);
    let pings = count_requests(&mut bench, |one| matches!(one, Request::Ping));
    bench.wait(150);
    assert_eq!(pings.get(), 2);
}

#[test]
fn it_hears_at_once_of_disks_that_fill_or_hang() {
    for (mut bench, is_full) in idle_benches().zip([true, false, true, false]) {
        for replica in bench.replicas[1..4].iter_mut().flatten() {
            replica.set_disk(
                DiskStatus { is_full, is_hung: !is_full, ..Default::default() },
                &Default::default(),
            );
        }
        bench.wait(15);
        assert!(!bench.is_saving[0]);
    }
}

#[test]
fn it_copies_the_first_update_that_it_misses_within_50_ms() {
    for mut bench in idle_benches() {
        bench.pass_only(|from, to, _| matches!(from, Address::Replica(_)) || to != Address::Replica(2));
        bench.advance(0, A, 1);
        bench.wait(50);
        assert_eq!(bench.record(2, A).saved_count(), 2);
    }
}

#[test]
fn the_gaps_between_pings_add_up_to_no_absence() {
    let mut bench = Bench::new();
    bench.replicas.iter_mut().flatten().for_each(|one| one.set_exclusion_delay(Duration::from_secs(2)));
    // A busy machine may miss the ticks between the pings.
    (0..50).for_each(|_| bench.step(quorum::IDLE_BEAT));
    bench.kill(4);
    let excluders =
        |bench: &Bench| replicas().take(4).filter(|one| bench.status(*one).excluded == [4]).count();
    bench.step(quorum::IDLE_BEAT);
    bench.wait(1700);
    assert_eq!(excluders(&bench), 0);
    bench.wait(250);
    assert_eq!(excluders(&bench), 4);
}
