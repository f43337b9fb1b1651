//! No sound cluster trips, unless a rule is dropped.

use quorumwatch_model::{ProofRule::*, explore_proofs};

#[test]
fn no_client_trips_a_sound_cluster() {
    let outcome = explore_proofs(None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_proofs_is_needed() {
    for rule in [
        LookAtThree,
        KeepDisplaced,
        KeepBesideUnchecked,
        MergeDisplaced,
        AcceptedInSummary,
        ReceiptNamesItsUpdate,
    ] {
        assert!(explore_proofs(Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}
