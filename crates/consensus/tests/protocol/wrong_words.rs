//! The operator's word is believed, so a wrong one can have a revoked state signed.

use crate::bench::prelude::*;
use crate::{bench::*, proofs::*};

#[test]
fn a_wrong_replace_beside_a_restored_store_signs_nothing_revoked() {
    let mut bench = Bench::new();
    let backup = bench.disks[4].clone();
    [2, 3].into_iter().for_each(|index| bench.kill(index));
    revoke(&mut bench, A);
    bench.silence_writers();
    // Their disks are only unmounted.
    [0, 1].into_iter().for_each(|index| bench.restore(index, Disk::default()));
    [2, 3].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.disks[4] = backup;
    // As its durable witness finds it.
    bench.start(4, Condition::Blank);
    bench.wait(1000);
    [0, 1].into_iter().for_each(|index| bench.replace(index));
    bench.wait(5000);
    assert!(bench.trusted().is_empty());
}
