//! Stores that were put back in time must not start a second history, and one that began unnoticed must do no harm.

use channel::{ChannelId, Step};
use quorumwatch_quorum::*;

use crate::{bench::*, proofs::*};

const REFUSED: Option<Error> = Some(Error::Refused(Refusal::ClusterBehind));
const SPARED: ChannelId = ChannelId(7);

/// Starts each replica on its newer store, as the runbook says.
fn bring_back(bench: &mut Bench, newest: &[Disk; 5], order: impl IntoIterator<Item = u8>) {
    for index in order {
        bench.restore(index, newest[usize::from(index)].clone());
        bench.wait_until(|bench| bench.trusted().len() == 5);
        bench.wait(300);
    }
}

fn theirs_alone(step: &Step) -> Step {
    Step { holder: None, ..step.clone() }
}

#[test]
fn a_cluster_that_is_behind_saves_no_update_until_its_stores_are_back() {
    let Loss { mut bench, writer, newest, secrets } = loss();
    let opening = bench.opening(SPARED);
    bench.save(writer, SPARED, opening).unwrap();
    check(&mut bench, writer, A, secrets[0]);
    // The writer knows where this channel stands, so the step goes out with no read before it.
    let step = bench.next_step(SPARED, 1);
    assert!(bench.save(writer, SPARED, step.clone()).is_err());
    assert_eq!(bench.save(writer, SPARED, step.clone()).err(), REFUSED);
    assert!(replicas().all(|index| bench.record(index, SPARED).states().all(|state| state.seq == 0)));

    bring_back(&mut bench, &newest, 0..3);
    let saved = bench.save(writer, SPARED, step).unwrap();
    bench.check(SPARED, &saved);
    [A, B].into_iter().for_each(|id| bench.advance(writer, id, 2));
}

#[test]
fn a_channel_below_its_proof_takes_no_update_after_the_loss_is_accepted() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let step = bench.next_step(A, 1);
    bench.save(0, A, step.clone()).unwrap();
    roll_back(&mut bench, &backups);
    bench.wait_until(|bench| behind(bench).len() == 5);
    accept_loss(&mut bench);
    let writer = bench.new_writer();
    assert_eq!(bench.save(writer, A, theirs_alone(&step)).err(), REFUSED);
    assert_eq!(bench.close(writer, A), BEHIND);
    bench.advance(writer, B, 1);
}

#[test]
fn returning_stores_do_not_fence_the_writer_with_its_own_earlier_runs() {
    let mut bench = Bench::new();
    let backups = bench.disks.clone();
    let secret = revoke(&mut bench, A);
    (0..3).for_each(|_| _ = bench.new_writer());
    bench.wait(100);
    let newest = bench.disks.clone();
    bench.silence_writers();
    roll_back(&mut bench, &backups);
    let writer = bench.new_writer();
    check(&mut bench, writer, A, secret);
    bench.wait(1000);
    bring_back(&mut bench, &newest, 0..5);
    bench.advance(writer, A, 2);
}
