//! A replacement gets a long history in bulk, and holds the state only with all of it.

use crate::bench::prelude::*;
use crate::bench::*;

const UPDATES: usize = 700;

fn with_long_history() -> Bench {
    let mut bench = Bench::new();
    (0..UPDATES).for_each(|_| bench.advance(0, A, 1));
    bench.wait(100);
    bench
}

fn is_shipment(message: &Message) -> bool {
    matches!(message.body, Body::Answer(Answer::Shipment(_)))
}

/// Returns how many rows were shipped.
fn finish_rejoin(bench: &mut Bench) -> usize {
    bench.wait_until(|bench| {
        let has_state = bench.disks[0].image.channels.get(&A).is_some_and(|record| record.saved.is_some());
        assert!(!has_state || bench.disks[0].history == bench.disks[4].history, "a state lacks its history");
        bench.status(0).trust == Trust::Trusted
    });
    assert_eq!((bench.record(0, A), bench.disks[0].history.len()), (bench.record(4, A), UPDATES));
    bench.disks[0].adopted.rows
}

#[test]
fn whatever_goes_wrong_with_shipments_the_history_ends_whole() {
    let mut bench = with_long_history();
    // Each row is shipped once, until too few are left to be worth it.
    bench.restore(0, Disk::default());
    assert_eq!(finish_rejoin(&mut bench), 500);

    // The others step in for peers whose shipments never come.
    bench.pass_only(|from, _, message| from == Address::Replica(4) || !is_shipment(message));
    bench.restore(0, Disk::default());
    assert_eq!(finish_rejoin(&mut bench), 500);

    // With none at all, the rows come with the record.
    bench.pass_only(|_, _, message| !is_shipment(message));
    bench.restore(0, Disk::default());
    assert_eq!(finish_rejoin(&mut bench), 0);

    bench.heal();
    bench.restore(0, Disk::default());
    bench.disks[0].adopted.fails = true;
    assert_eq!(finish_rejoin(&mut bench), 0);
}

#[test]
fn a_fact_does_not_make_a_replacement_fetch_the_history_row_by_row() {
    let mut bench = with_long_history();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Page(_))));
    bench.restore(0, Disk::default());
    bench.wait(100);
    let revocation = bench.peers[&A].state().revocation_of(UPDATES as u64 - 1);
    bench.run(0, Operation::Facts { channel: A, facts: vec![Fact::Revocation(revocation)] }).unwrap();
    bench.wait(100);
    assert_eq!(bench.disks[0].history.len(), 0);
    bench.heal();
    assert_eq!(finish_rejoin(&mut bench), 500);
}

#[test]
fn a_batch_whose_job_is_dropped_is_stored_again() {
    let mut bench = with_long_history();
    bench.sheds = |job| job.is_adoption();
    bench.restore(0, Disk::default());
    bench.wait(2000);
    assert_eq!((bench.disks[0].history.len(), bench.trusted().len()), (0, 4));
    bench.sheds = |_| false;
    assert_eq!(finish_rejoin(&mut bench), 500);
}

#[test]
fn a_doubted_replica_ships_nothing() {
    let mut bench = with_long_history();
    bench.pass_only(|from, to, message| match &message.body {
        Body::Answer(Answer::Page(_)) => to != Address::Replica(1),
        _ => from != Address::Replica(1) || !is_shipment(message),
    });
    bench.restore(1, bench.disks[1].clone());
    bench.restore(0, Disk::default());
    assert_eq!(finish_rejoin(&mut bench), 500);
    assert!(!bench.held.iter().any(|(.., message)| is_shipment(message)));
}
