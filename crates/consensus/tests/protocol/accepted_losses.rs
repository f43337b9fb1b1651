//! Stores on which an earlier release accepted a loss.

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

const LOST: ChannelName = ChannelName::of_first_node(0xc);
const NEW: ChannelName = ChannelName::of_first_node(0xd);

#[test]
fn a_late_proof_stops_only_its_channel_unless_that_was_opened_since_the_upgrade() {
    let mut bench = Bench::new();
    let mut backups = bench.disks.clone();
    bench.open(LOST);
    let secrets = [A, LOST].map(|id| (id, revoke(&mut bench, id)));
    bench.silence_writers();
    // The other two were away when the loss was accepted.
    backups[..3].iter_mut().for_each(|disk| disk.image.meta.setback = Setback::Accepted);
    roll_back(&mut bench, &backups);
    for index in replicas() {
        bench.restore(index, Disk::default());
        bench.wait_until(|bench| bench.trusted().len() == 5);
    }
    let writer = bench.new_writer();
    secrets.into_iter().for_each(|(id, it)| assert_eq!(check(&mut bench, writer, id, it), Verdict::Behind));
    bench.wait(1000);
    assert_eq!([A, B].map(|id| bench.close(writer, id)), [BEHIND, Ok(0)]);

    let opening = bench.opening(NEW);
    bench.save(writer, NEW, opening).unwrap();
    let backups = bench.disks.clone();
    bench.advance(writer, NEW, 1);
    replicas().for_each(|index| bench.restore(index, backups[usize::from(index)].clone()));
    bench.wait_until(|bench| behind(bench).len() == 5);
}

/// That is how such a channel is meant to end.
#[test]
fn a_peers_close_at_a_lost_commitment_puts_no_channel_in_doubt() {
    let mut bench = Bench::new();
    let mut backups = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.silence_writers();
    backups.iter_mut().for_each(|disk| disk.image.meta.setback = Setback::Accepted);
    roll_back(&mut bench, &backups);
    let (writer, opening) = (bench.new_writer(), bench.opening(NEW));
    bench.save(writer, NEW, opening).unwrap();
    for (closed, is_news) in [(A, false), (NEW, true)] {
        bench.replicas[0].as_mut().unwrap().weigh_commitment(closed, 1);
        bench.wait(1000);
        assert_eq!([B, NEW].map(|id| bench.record(0, id).is_in_doubt()), [is_news; 2]);
    }
}

#[test]
fn a_replica_that_has_missed_the_proof_takes_no_order() {
    for (first, id) in replicas().flat_map(|first| [(first, A), (first, LOST)]) {
        let mut bench = Bench::new();
        let mut backups = bench.disks.clone();
        bench.open(LOST);
        let secret = revoke(&mut bench, id);
        bench.silence_writers();
        backups.iter_mut().for_each(|disk| disk.image.meta.setback = Setback::Accepted);
        roll_back(&mut bench, &backups);
        let (writer, deaf) = (bench.new_writer(), [first, (first + 1) % 5].map(Address::Replica));
        bench.pass_only(move |_, to, message| match message.body {
            Body::Request(Request::Prove(_)) => !deaf.contains(&to),
            _ => !matches!(message.body, Body::Request(Request::Changes(_))),
        });
        assert_eq!(check(&mut bench, writer, id, secret), Verdict::Behind);
        assert_eq!(bench.close(writer, id), BEHIND, "{id}, with {first} deaf");
    }
}
