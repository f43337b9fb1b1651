//! While updates wait for trust, any three connected replicas still take facts.

use channel::{Invalid, Revocation, Secret};

use crate::bench::prelude::*;
use crate::bench::*;

/// Replicas 3 and 4 are away, and these have rebooted.
fn stall(bench: &mut Bench, rebooted: &[u8]) {
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    rebooted.iter().for_each(|index| bench.start(*index, Condition::Unproven));
    bench.wait(1000);
    assert_eq!(bench.close(0, B), Err(Refusal::NoMajority.into()));
}

fn save(bench: &mut Bench, writer: usize, fact: Fact) -> Result<(), Error> {
    bench.run(writer, Operation::Facts { channel: A, facts: vec![fact] }).map(drop)
}

fn holders(bench: &Bench, fact: Fact) -> usize {
    replicas().filter(|index| bench.record(*index, A).facts.contains(&fact)).count()
}

#[test]
fn doubted_replicas_keep_a_revocation_and_a_preimage_but_do_not_call_them_saved() {
    for rebooted in [&[2][..], &[0, 1, 2]] {
        let mut bench = Bench::new();
        let revocation = Fact::Revocation(bench.peers[&A].state().revocation());
        bench.advance(0, A, 1);
        let preimage = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
        stall(&mut bench, rebooted);
        for fact in [revocation, preimage] {
            assert_eq!(save(&mut bench, 0, fact), Err(Error::Unknown));
            assert_eq!(holders(&bench, fact), 3);
        }
    }
}

#[test]
fn one_on_an_old_disk_fetches_the_channel_and_then_keeps_the_revocation() {
    let mut bench = Bench::new();
    let old = bench.disks[2].clone();
    (1..4).for_each(|htlcs| bench.advance(0, A, htlcs));
    let revocation = Fact::Revocation(bench.peers[&A].state().revocation());
    bench.advance(0, A, 1);
    bench.disks[2] = old;
    stall(&mut bench, &[2]);
    assert_eq!(save(&mut bench, 0, revocation), Err(Error::Unknown));
    assert_eq!(holders(&bench, revocation), 3);
}

#[test]
fn a_false_revocation_is_not_kept_and_only_trusted_replicas_refuse_it() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let lie = Fact::Revocation(Revocation { number: 0, secret: Secret([9; 32]) });
    assert_eq!(save(&mut bench, 0, lie), Err(Error::Refused(Invalid::SecretOffPoint.into())));
    stall(&mut bench, &[0, 1, 2]);
    assert_eq!(save(&mut bench, 0, lie), Err(Error::Unknown));
    assert_eq!(holders(&bench, lie), 0);
}

#[test]
fn a_preimage_for_a_channel_that_nobody_can_date_is_kept_but_not_called_saved() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    bench.wait(20);
    let preimage = Fact::Preimage(bench.peers[&A].state().preimages().next().unwrap());
    let cold = bench.new_writer();
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    bench.start(2, Condition::Unproven);
    assert_eq!(save(&mut bench, cold, preimage), Err(Error::Unknown));
    assert_eq!(holders(&bench, preimage), 3);
}
