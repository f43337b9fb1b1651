//! Nothing revoked can be signed once the real disks are back, and no sound cluster trips, unless a rule is dropped.

use quorumwatch_model::{ProofRule::*, RestoreRule::*, explore_proofs, explore_restores};

#[test]
fn neither_history_s_revoked_commitments_can_be_signed() {
    let outcome = explore_restores(1, None);
    if let Some(violation) = outcome.violation {
        panic!("{violation}");
    }
    assert!(outcome.complete > 0);
}

#[test]
fn every_rule_for_restores_is_needed() {
    for rule in [
        TripOnlyStoresInService,
        ForgetRejoins,
        NoteProgress,
        DigestInSummary,
        MarkForks,
        ThreeDisksReturn,
        CatchUpBeforeEach,
    ] {
        assert!(explore_restores(1, Some(rule)).violation.is_some(), "nothing goes wrong without {rule:?}");
    }
}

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
