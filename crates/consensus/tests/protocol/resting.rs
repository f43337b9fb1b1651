//! A replica that rests says little, and still notices each failure as soon as a busy one.

use std::{cell::Cell, rc::Rc, time::Duration};

use quorum::{Address, Body, DiskStatus, Request, replicas};

use crate::bench::{A, Bench};

fn resting(bench: &Bench) -> usize {
    bench.replicas.iter().flatten().filter(|one| one.is_resting()).count()
}

/// One for each of several times since the last ping.
fn resting_benches() -> impl Iterator<Item = Bench> {
    [1, 70, 130, 199].into_iter().map(|phase| {
        let mut bench = Bench::new();
        bench.wait(2000);
        bench.wait_until(|bench| resting(bench) == 5);
        bench.wait(400 + phase);
        bench
    })
}

#[test]
fn it_pings_and_lists_five_times_a_second() {
    for mut bench in resting_benches() {
        let count = Rc::new(Cell::new(0));
        let counter = count.clone();
        bench.pass_only(move |from, to, message| {
            let is_counted = matches!(message.body, Body::Request(Request::Ping | Request::Changes(_)));
            let is_on_link = (from, to) == (Address::Replica(0), Address::Replica(1));
            counter.set(counter.get() + u32::from(is_counted && is_on_link));
            true
        });
        bench.wait(2000);
        assert_eq!((count.get(), resting(&bench)), (20, 5));
    }
}

#[test]
fn it_misses_a_majority_within_half_a_second() {
    for mut bench in resting_benches() {
        (1..4).for_each(|peer| bench.kill(peer));
        bench.wait(295);
        assert!(bench.is_saving[0]);
        bench.wait(210);
        assert!(!bench.is_saving[0]);
    }
}

#[test]
fn a_lost_ping_makes_nobody_silent() {
    for mut bench in resting_benches() {
        bench.pass_only(|from, to, _| from == to);
        bench.wait(200);
        bench.heal();
        for _ in 0..500 {
            bench.wait(1);
            assert_eq!(bench.status(0).live_peers.len(), 4);
        }
    }
}

#[test]
fn it_hears_of_disks_that_fill_or_hang_within_a_busy_replicas_ping() {
    for (mut bench, is_full) in resting_benches().zip([true, false, true, false]) {
        for replica in bench.replicas[1..4].iter_mut().flatten() {
            let disk = DiskStatus { is_full, is_hung: !is_full, ..Default::default() };
            replica.set_disk(disk, &Default::default());
        }
        bench.wait(65);
        assert!(!bench.is_saving[0]);
    }
}

#[test]
fn it_copies_the_first_update_that_it_misses_as_soon_as_a_busy_replica() {
    for mut bench in resting_benches() {
        bench.pass_only(|from, to, _| matches!(from, Address::Replica(_)) || to != Address::Replica(2));
        bench.advance(0, A, 1);
        bench.wait(80);
        assert_eq!(bench.record(2, A).tail_digest().is_some() as u64 + bench.record(2, A).saved_count(), 2);
    }
}

#[test]
fn the_gaps_between_pings_add_up_to_no_absence() {
    let mut bench = resting_benches().next().unwrap();
    bench.replicas.iter_mut().flatten().for_each(|one| one.set_exclusion_delay(Duration::from_secs(2)));
    // A busy machine may miss the ticks between the pings.
    (0..50).for_each(|_| bench.step(Duration::from_millis(200)));
    bench.kill(4);
    let excluders =
        |bench: &Bench| replicas().take(4).filter(|one| bench.status(*one).excluded == [4]).count();
    bench.step(Duration::from_millis(200));
    bench.wait(1600);
    assert_eq!(excluders(&bench), 0);
    bench.wait(400);
    assert_eq!(excluders(&bench), 4);
}
