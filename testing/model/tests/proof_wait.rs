//! No close that nobody ordered gets ahead of a proof, or is lost while it waits, unless a rule is dropped.

use quorumwatch_model::{WaitRule::*, explore_proof_wait};

#[test]
fn a_held_close_publishes_nothing_revoked_and_is_kept() {
    let outcome = explore_proof_wait(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_of_the_wait_is_needed() {
    let of_spent_channels = [FreezeOnlyKnownCloses, VoteHoldsClose, HoldCommitment, HoldPruning];
    let of_requests = [HoldRequests, HoldForcing, HoldLoneSeals, StoreHeldClose];
    for rule in [&of_requests[..], &of_spent_channels, &[ReleaseAfterWait, ReleaseOnlyFrozen]].concat() {
        assert!(explore_proof_wait(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
