//! A writer that has saved nothing still shows restarted replicas the secrets that its node has had checked.

use channel::{Revocation, Secret};

use crate::bench::prelude::*;
use crate::bench::*;
use crate::proofs::{behind, check, revoke};

#[test]
fn the_newest_true_secret_stops_images_whatever_is_checked_after_it() {
    let mut bench = Bench::new();
    let older = revoke(&mut bench, A);
    bench.wait(100);
    let images = bench.disks.clone();
    let newest = revoke(&mut bench, A);
    bench.wait(100);
    bench.silence_writers();
    let writer = bench.new_writer();
    let forged = Revocation { number: newest.number + 1, secret: Secret([7; 32]) };
    let verdicts = [newest, older, forged].map(|secret| check(&mut bench, writer, A, secret));
    assert_eq!(verdicts, [Verdict::Current, Verdict::Current, Verdict::NotOurs]);
    bench.wait(1000);
    replicas().for_each(|index| bench.restore(index, images[usize::from(index)].clone()));
    bench.wait(5000);
    assert_eq!(behind(&bench).len(), 5);
}
