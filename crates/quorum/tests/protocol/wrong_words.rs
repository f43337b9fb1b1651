//! The operator's word is believed, so a wrong one can have a revoked state signed.

use quorumwatch_quorum::*;

use crate::{bench::*, proofs::*};

#[test]
fn a_wrong_replace_beside_a_silently_old_disk_signs_nothing_revoked() {
    let mut bench = Bench::new();
    let backup = bench.disks[4].clone();
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    let revoked = revoke(&mut bench, A).number;
    bench.silence_writers();
    // Their disks are only unmounted.
    [0, 1].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.restore(4, backup);
    bench.wait_until(|bench| (0..2).all(|index| bench.status(index).recovery.awaits_replace));
    [0, 1].into_iter().for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let writer = bench.new_writer();
    let frozen = bench.close(writer, A);
    open_bug::expect_failure("wrong-replace-publishes-a-revoked-state", || assert_ne!(frozen, Ok(revoked)));
}
