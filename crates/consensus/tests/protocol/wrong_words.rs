//! The operator's word is believed, so a wrong one can have a revoked state signed.

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

fn replace_wrongly_beside(backup_is: Condition) -> Bench {
    let mut bench = Bench::new();
    let backup = bench.disks[4].clone();
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    revoke(&mut bench, A);
    bench.silence_writers();
    // Their disks are only unmounted.
    [0, 1].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.disks[4] = backup;
    bench.start(4, backup_is);
    bench.wait(1000);
    [0, 1].into_iter().for_each(|index| bench.replace(index));
    bench.wait(5000);
    bench
}

#[test]
fn a_wrong_replace_beside_a_restored_store_signs_nothing_revoked() {
    // As its durable witness finds it.
    assert!(replace_wrongly_beside(Condition::Blank).trusted().is_empty());
}

/// A limit of the window, or of a false `attest`. With a mark, `marks::replace_vouches_for_nothing` holds.
#[test]
fn beside_an_image_that_is_vouched_for_it_does() {
    let mut bench = replace_wrongly_beside(Condition::Unproven);
    assert_eq!(bench.writer_of(A.node).and_then(|writer| bench.close(writer, A)), Ok(0));
}
