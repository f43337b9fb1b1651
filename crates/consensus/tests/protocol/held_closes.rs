//! The wait for a proof holds every close that nobody ordered, and loses none.

use std::time::Duration;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

const SECOND: Duration = Duration::from_secs(1);

fn start_on(bench: &mut Bench, disks: [Disk; 5]) -> usize {
    bench.silence_writers();
    replicas().zip(disks).for_each(|(index, disk)| bench.restore(index, disk));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    bench.new_writer()
}

fn after_a_blackout() -> (Bench, usize) {
    let mut bench = Bench::new();
    let disks = bench.disks.clone();
    let writer = start_on(&mut bench, disks);
    (bench, writer)
}

fn peer_sends_error(bench: &mut Bench, writer: usize, channel: ChannelName) -> Option<Error> {
    bench.run(writer, Operation::CloseUnordered { channel, within_blocks: 6 }).err()
}

/// The commitments that the replicas would publish.
fn published(bench: &Bench, id: ChannelName) -> Vec<u64> {
    let is_forced =
        |record: &&Channel| record.seal.as_ref().is_some_and(|seal| !seal.intent.is_cooperative());
    let forced = replicas().map(|index| bench.record(index, id)).filter(is_forced);
    forced.filter_map(|record| record.frozen()?.0.holder_number()).collect()
}

fn seal(disk: &mut Disk, intent: Intent) {
    let seal = Seal { ballot: Ballot::default().next(1), intent, choice: None };
    disk.image.apply(Change::Seal { channel: A, seal });
}

#[test]
fn a_peers_error_on_images_closes_nothing_before_the_proof_or_after() {
    for sealed in [None, Some(Intent::cooperative(HEIGHT + 6)), Some(Intent::unasked(HEIGHT + 6))] {
        let mut bench = Bench::new();
        let mut images = bench.disks.clone();
        sealed.into_iter().for_each(|intent| seal(&mut images[0], intent));
        let [_, proof] = [A, B].map(|id| revoke(&mut bench, id));
        bench.wait(300);
        let real = bench.disks.clone();
        let writer = start_on(&mut bench, images);
        assert_eq!(peer_sends_error(&mut bench, writer, A), Some(Error::Unknown));
        bench.idle(PROOF_WAIT - 2 * SECOND);
        assert_eq!(published(&bench, A), [0; 0], "{sealed:?}");

        assert_eq!(check(&mut bench, writer, B, proof), Verdict::Behind);
        for (index, disk) in replicas().zip(real) {
            bench.wait(600);
            bench.restore(index, disk);
        }
        bench.idle(PROOF_WAIT);
        assert_eq!((behind(&bench).len(), published(&bench, A)), (5, vec![]), "{sealed:?}");
    }
}

#[test]
fn a_held_close_outlasts_its_node_every_process_and_any_two_disks() {
    for lost in replicas() {
        let (mut bench, writer) = after_a_blackout();
        assert_eq!(peer_sends_error(&mut bench, writer, A), Some(Error::Unknown));
        bench.silence_writers();
        replicas().for_each(|index| bench.start(index, Condition::Witnessed));
        [lost, (lost + 1) % 5].into_iter().for_each(|index| bench.restore(index, Disk::default()));
        bench.new_writer();
        bench.idle(PROOF_WAIT - 2 * SECOND);
        assert_eq!(published(&bench, A), [0; 0]);
        bench.idle(4 * SECOND);
        assert_eq!((published(&bench, A), published(&bench, B)), (vec![0; 5], vec![]));
    }
}

#[test]
fn a_held_close_holds_up_no_read_and_no_order() {
    let (mut bench, writer) = after_a_blackout();
    let began = bench.now;
    assert_eq!(peer_sends_error(&mut bench, writer, A), Some(Error::Unknown));
    let writer = bench.new_writer();
    let read = bench.run(writer, Operation::Read { channel: A });
    assert!(matches!(read, Ok(Reply::Channel(view)) if view.held_close().is_some()));
    assert!(replicas().all(|index| bench.status(index).vitals.freezer_stalled_ms == 0));
    assert_eq!(bench.close(writer, A), Ok(0));
    assert_eq!(peer_sends_error(&mut bench, writer, A), None);
    assert!(bench.now < began + SECOND);
}

#[test]
fn a_seal_that_waits_is_read_at_once_as_undecided() {
    let mut bench = Bench::new();
    let mut disks = bench.disks.clone();
    seal(&mut disks[0], Intent::unasked(HEIGHT + 6));
    let writer = start_on(&mut bench, disks);
    let read = bench.run(writer, Operation::Read { channel: A });
    assert!(matches!(read, Ok(Reply::Channel(view)) if view.is_undecided && view.is_closing()));
    bench.idle(PROOF_WAIT + 2 * SECOND);
    assert_eq!(published(&bench, A), [0; 5]);
}
