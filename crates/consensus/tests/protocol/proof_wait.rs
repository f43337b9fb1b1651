//! When closes that nobody ordered wait for a proof, and when they do not.

use std::time::Duration;

use crate::bench::prelude::*;
use crate::bench::*;

const SECOND: Duration = Duration::from_secs(1);

fn waiting(bench: &Bench) -> Vec<u8> {
    replicas().filter(|index| bench.status(*index).recovery.proof_wait_ms.is_some()).collect()
}

#[test]
fn neither_a_bootstrap_nor_a_rolling_restart_starts_it() {
    let mut bench = Bench::empty();
    bench.bootstrap();
    bench.new_writer();
    bench.open(A);
    assert!(waiting(&bench).is_empty());
    for condition in [Condition::Witnessed, Condition::Unproven] {
        for index in replicas() {
            bench.start(index, condition);
            bench.wait(100);
            bench.wait_until(|bench| bench.trusted().len() == 5);
            assert!(waiting(&bench).is_empty());
        }
    }
}

#[test]
fn three_that_restart_while_two_are_cut_off_do_not_wait() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2]);
    (0..3).for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(2000);
    assert_eq!(waiting(&bench), [0; 0]);
}

#[test]
fn it_lasts_for_a_minute_in_which_a_majority_serves_whatever_restarts_meanwhile() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.kill(index));
    (0..4).for_each(|index| bench.start(index, Condition::Unproven));
    bench.idle(2 * PROOF_WAIT);
    bench.start(4, Condition::Unproven);
    bench.idle(PROOF_WAIT / 2);
    bench.start(0, Condition::Witnessed);
    bench.start(1, Condition::Unproven);
    bench.idle(PROOF_WAIT / 2 - SECOND);
    assert_eq!(waiting(&bench).len(), 5);
    bench.idle(2 * SECOND);
    assert!(waiting(&bench).is_empty());
}

#[test]
fn a_restart_of_all_five_neither_starts_it_nor_ends_it_nor_draws_it_out() {
    let mut bench = Bench::new();
    let mut after_starting = |condition, time| {
        replicas().for_each(|index| bench.start(index, condition));
        bench.idle(time);
        waiting(&bench).len()
    };
    assert_eq!(after_starting(Condition::Witnessed, SECOND), 0);
    assert_eq!(after_starting(Condition::Unproven, PROOF_WAIT / 2), 5);
    assert_eq!(after_starting(Condition::Witnessed, PROOF_WAIT / 2 - SECOND), 5);
    assert_eq!(after_starting(Condition::Witnessed, 4 * SECOND), 0);
}

#[test]
fn a_replica_that_missed_every_channel_does_not_take_the_cluster_for_empty() {
    for (has_channel, away) in [(false, 4..5), (true, 4..5), (true, 3..5)] {
        let mut bench = Bench::empty();
        bench.bootstrap();
        bench.new_writer();
        away.for_each(|index| bench.kill(index));
        if has_channel {
            bench.open(A);
        }
        replicas().for_each(|index| bench.kill(index));
        replicas().for_each(|index| bench.start(index, Condition::Unproven));
        bench.wait(1000);
        assert_eq!(waiting(&bench).len(), if has_channel { 5 } else { 0 });
    }
}

#[test]
fn a_pong_from_before_the_blackout_does_not_end_it() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Pong { .. })));
    bench.wait(100);
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.heal();
    bench.deliver_held();
    bench.wait(1000);
    assert_eq!(waiting(&bench).len(), 5);
}
